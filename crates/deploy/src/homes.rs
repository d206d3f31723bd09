//! Whether a deployment has homes.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use quietmeter_shardmap::HomePolicy;
use quietmeter_shardmap::limits::HOME_REGIONS;

use crate::{Node, NodeRole, Topology};

/// Regions that are all nearer than this are the zones of one, where a home would save nothing.
const FAR: Duration = Duration::from_millis(10);

impl Topology {
    /// What the ledger founds homes by. They are as `unsaid` if the topology does not say.
    pub fn home_policy(&self, unsaid: bool) -> HomePolicy {
        let zone = |node: &Node| Some((node.name.to_string(), node.zone.as_ref()?.to_string()));
        let zones = self.nodes.iter().filter_map(zone).collect();
        HomePolicy { is_on: self.store.homes.unwrap_or(unsaid), zones }
    }

    /// Whether some region could hold a home, and calls would wait less for it.
    pub fn suits_homes(&self) -> bool {
        let (mut sizes, mut hosts) = (HashMap::new(), HashSet::new());
        for node in self.with_role(NodeRole::Store) {
            *sizes.entry(&node.region).or_insert(0) += 1;
            hosts.insert(node.address.host());
        }
        let longest = self.round_trips.iter().map(|trip| trip.time).max();
        longest.map_or(hosts.len() > 1, |time| time >= FAR)
            && sizes.len() >= HOME_REGIONS
            && sizes.values().any(|size| *size >= usize::from(self.store.replicas))
    }
}
