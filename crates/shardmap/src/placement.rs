//! Where seats go: across regions first, evenly second, with a majority near the gateways third, and
//! with neighbouring shards on the same nodes fourth.

use std::collections::BTreeSet;

use crate::{NodeId, ShardMap, majority};

/// The regions of a map's nodes, numbered, and the distances between them.
pub(crate) struct Regions {
    of_node: Vec<usize>,
    millis: Vec<Vec<u32>>,
}

impl Regions {
    pub(crate) fn new(map: &ShardMap) -> Self {
        let names: BTreeSet<&String> = map.nodes.iter().map(|node| &node.spec.region).collect();
        let number = |name: &String| names.iter().position(|known| *known == name);
        let farthest = map.round_trips.iter().map(|trip| trip.millis).max().unwrap_or(1);
        let mut millis = vec![vec![farthest; names.len()]; names.len()];
        for trip in &map.round_trips {
            if let [Some(a), Some(b)] = trip.between.each_ref().map(number) {
                (millis[a][b], millis[b][a]) = (trip.millis, trip.millis);
            }
        }
        (0..names.len()).for_each(|region| millis[region][region] = 0);
        let of_node = map.nodes.iter().filter_map(|node| number(&node.spec.region)).collect();
        Self { of_node, millis }
    }

    /// Places that are no distance apart, given each node's.
    pub(crate) fn side_by_side(places: Vec<impl Ord>) -> Self {
        let names = Vec::from_iter(BTreeSet::from_iter(&places));
        let of_node = places.iter().filter_map(|place| names.binary_search(&place).ok()).collect();
        Self { of_node, millis: Vec::new() }
    }

    pub(crate) fn of(&self, node: NodeId) -> usize {
        self.of_node[node.0 as usize]
    }

    /// How many of `nodes` are in `region`.
    pub(crate) fn held(&self, nodes: &[NodeId], region: usize) -> usize {
        nodes.iter().filter(|node| self.of(**node) == region).count()
    }

    /// The round trip to the nearest majority of `nodes`, summed over a gateway in each region.
    pub(crate) fn wait(&self, nodes: &[NodeId]) -> u64 {
        let from = |row: &Vec<u32>| {
            let mut trips: Vec<u32> = nodes.iter().map(|node| row[self.of(*node)]).collect();
            trips.sort_unstable();
            u64::from(trips[majority(nodes.len()) - 1])
        };
        self.millis.iter().map(from).sum()
    }
}

/// The nodes of each shard of a new cluster or home, from among `hosts`.
pub(crate) fn initial(
    regions: &Regions,
    hosts: &[NodeId],
    shards: usize,
    replicas: usize,
) -> Vec<Vec<NodeId>> {
    let mut load = vec![0; regions.of_node.len()];
    let mut placed = Vec::with_capacity(shards);
    for shard in 0..shards {
        let mut nodes: Vec<NodeId> = Vec::with_capacity(replicas);
        while nodes.len() < replicas {
            let free = hosts.iter().copied().filter(|id| !nodes.contains(id));
            let rank = |id: &NodeId| {
                (regions.held(&nodes, regions.of(*id)), load[id.0 as usize], scatter(shard, *id))
            };
            let node = free.min_by_key(rank).expect("a topology has a node for each replica");
            load[node.0 as usize] += 1;
            nodes.push(node);
        }
        placed.push(nodes);
    }
    shorten_waits(regions, &mut placed);
    for region in BTreeSet::from_iter(hosts.iter().map(|node| regions.of(*node))) {
        gather(regions, region, &mut placed);
    }
    placed
}

/// Deals a region's seats out again, so that each of its nodes has one run of neighbouring shards.
/// Every shard keeps its regions, and every node its load.
fn gather(regions: &Regions, region: usize, placed: &mut [Vec<NodeId>]) {
    let mut seats = Vec::new();
    let mut holders = Vec::new();
    for (shard, nodes) in placed.iter().enumerate() {
        let here = nodes.iter().enumerate().filter(|(_, node)| regions.of(**node) == region);
        for (nth, (seat, node)) in here.enumerate() {
            seats.push((nth, shard, seat));
            holders.push(*node);
        }
    }
    // A shard's second seat in this region comes after all the first ones, and so goes to another node.
    seats.sort_unstable();
    holders.sort_unstable();
    let dealt = seats.iter().zip(holders);
    let distinct: BTreeSet<_> = dealt.clone().map(|((_, shard, _), node)| (shard, node)).collect();
    // That can fail only where a few nodes hold most shards each, and then there is nothing to gain.
    if distinct.len() == seats.len() {
        dealt.for_each(|(&(_, shard, seat), node)| placed[shard][seat] = node);
    }
}

/// Breaks ties differently for each shard.
pub(crate) fn scatter(shard: usize, node: NodeId) -> u64 {
    let mixed = ((shard as u64) << 32 | u64::from(node.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Trades seats between shards while that brings majorities nearer. A trade leaves every node's load
/// as it was, and is made only if it crowds no region more than before.
fn shorten_waits(regions: &Regions, placed: &mut [Vec<NodeId>]) {
    const ROUNDS: usize = 64;
    for stride in 1..placed.len().min(ROUNDS) {
        for first in 0..placed.len() {
            let pair = placed.get_disjoint_mut([first, (first + stride) % placed.len()]);
            let [a, b] = pair.expect("the stride is less than the length");
            trade(regions, a, b);
        }
    }
}

fn trade(regions: &Regions, a: &mut [NodeId], b: &mut [NodeId]) {
    let fits = |nodes: &[NodeId], out: NodeId, new: NodeId| {
        let held = |node| regions.held(nodes, regions.of(node));
        !nodes.contains(&new) && held(new) < held(out)
    };
    for i in 0..a.len() {
        for j in 0..b.len() {
            if fits(a, a[i], b[j]) && fits(b, b[j], a[i]) {
                let before = regions.wait(a) + regions.wait(b);
                std::mem::swap(&mut a[i], &mut b[j]);
                if regions.wait(a) + regions.wait(b) >= before {
                    std::mem::swap(&mut a[i], &mut b[j]);
                }
            }
        }
    }
}
