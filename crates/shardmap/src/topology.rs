//! What the operator says about the store nodes.

use std::time::Duration;

use quietmeter_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::limits::{
    EPOCH_PER_SHARD, MAX_NAME_BYTES, MAX_SHARDS, SEALED_FILES_PER_NODE, SEATS_PER_NODE,
    SHARDS_TO_GROW,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeSpec {
    /// The name in the node's certificate.
    pub name: String,
    pub region: String,
    /// `host:port`.
    pub address: String,
}

impl NodeSpec {
    pub fn check(&self) -> Result<(), Refusal> {
        let fields = [("name", &self.name), ("region", &self.region), ("address", &self.address)];
        match fields.iter().find(|(_, text)| !(1..=MAX_NAME_BYTES).contains(&text.len())) {
            Some((field, _)) => Err(Refusal::Invalid(format!(
                "a store node's {field} must be 1 to {MAX_NAME_BYTES} bytes long"
            ))),
            None => Ok(()),
        }
    }
}

/// The round-trip time between two regions, in either direction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundTrip {
    pub between: [String; 2],
    pub millis: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// A node's position here becomes its [`NodeId`](crate::NodeId).
    pub nodes: Vec<NodeSpec>,
    /// 3 or 5.
    pub replicas: u8,
    /// Fixed for the life of the cluster. Without it there are [`least_shards`].
    pub shards: Option<u32>,
    /// A pair that is left out counts as the farthest apart.
    pub round_trips: Vec<RoundTrip>,
}

/// Enough shards for about four times as many nodes.
pub fn least_shards(nodes: usize, replicas: u8) -> u32 {
    (nodes as u32 * SEATS_PER_NODE).div_ceil(replicas.max(1).into())
}

/// Enough shards for a thousand nodes, or as many as three nodes can keep files for.
pub fn shards_to_grow(epoch: Duration, lifetime: Epoch) -> u32 {
    let by_epoch = (epoch.as_secs() / EPOCH_PER_SHARD.as_secs()).try_into().unwrap_or(u32::MAX);
    SHARDS_TO_GROW.min(SEALED_FILES_PER_NODE / lifetime.max(1)).min(by_epoch)
}

impl Topology {
    pub(crate) fn shard_count(&self) -> Result<u32, Refusal> {
        let (nodes, replicas) = (self.nodes.len() as u32, u32::from(self.replicas));
        if replicas != 3 && replicas != 5 {
            return Err(Refusal::Invalid(format!("replicas must be 3 or 5, not {replicas}")));
        }
        if nodes < replicas {
            return Err(Refusal::Invalid(format!(
                "{replicas} replicas need at least {replicas} store nodes, and there are {nodes}"
            )));
        }
        let shards = self.shards.unwrap_or(least_shards(self.nodes.len(), self.replicas));
        if !(1..=MAX_SHARDS).contains(&shards) {
            return Err(Refusal::Invalid(format!("shards must be 1 to {MAX_SHARDS}")));
        }
        Ok(shards)
    }
}
