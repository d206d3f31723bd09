//! The part of a call's wait that no design can avoid: one round trip to the nearest majority.

use std::time::Duration;

use anyhow::Result;
use quietmeter::operator::Operator;
use quietmeter_deploy::Bundle;
use quietmeter_protocol::Nullifier;
use quietmeter_shardmap::{Layout, Shard, StoreKey};

use super::balancer::Gateway;

pub struct Distances {
    key: StoreKey,
    layout: Layout,
    /// By gateway, then by shard.
    trips: Vec<Vec<Duration>>,
}

impl Distances {
    /// From the topology's `round_trips` and the shard map as it is now. `None` if it gives none.
    pub async fn find(operator: &Operator, gateways: &[Gateway]) -> Result<Option<Self>> {
        let cluster = &operator.cluster;
        if cluster.topology.round_trips.is_empty() {
            return Ok(None);
        }
        let map = operator.ledger.status().await?.map;
        let between = |one: &str, other: &str| {
            let trip = cluster.topology.round_trips.iter().find(|trip| {
                let [a, b] = trip.between.each_ref().map(|region| &**region);
                (a, b) == (one, other) || (b, a) == (one, other)
            });
            trip.map_or(Duration::ZERO, |trip| trip.time)
        };
        let to_majority = |from: &str, shard: &Shard| {
            let nodes = shard.nodes().filter_map(|id| map.node(id));
            let mut trips: Vec<_> = nodes.map(|node| between(from, &node.spec.region)).collect();
            trips.sort();
            trips[shard.majority() - 1]
        };
        let from = |gateway: &Gateway| {
            map.shards().map(|(_, shard)| to_majority(&gateway.node.region, shard)).collect()
        };
        let key = Bundle::open(&cluster.bundle_path(&gateways[0].node.name))?.store_key()?;
        Ok(Some(Self {
            key: StoreKey::new(&key),
            layout: map.layout(),
            trips: gateways.iter().map(from).collect(),
        }))
    }

    pub fn round_trip(&self, gateway: usize, nullifier: &Nullifier) -> Duration {
        self.trips[gateway][self.key.shard_of(nullifier, self.layout).0 as usize]
    }
}
