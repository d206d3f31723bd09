//! Maps that earlier releases stored must open whole, and lead every spend to the shard that has it.
//!
//! The code of each release wrote its map of 12 nodes and 48 shards, and the description beside it.

use std::fs;

use quietmeter_protocol::{Element, Nullifier};
use quietmeter_shardmap::{NodeSpec, ShardMap, StoreKey};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn description(map: &ShardMap) -> Vec<String> {
    let mut lines = vec![format!("version {}, horizon {}", map.version(), map.announced_horizon())];
    for (_, node) in map.nodes() {
        let NodeSpec { name, region, address } = &node.spec;
        lines.push(format!("{name} in {region} at {address}, process {}", node.incarnation));
    }
    for (id, shard) in map.shards() {
        let nodes = Vec::from_iter(shard.nodes().map(|it| it.0));
        lines.push(format!("shard {}: view {}, nodes {nodes:?}", id.0, shard.view_number));
    }
    let key = StoreKey::new(&[1; 32]);
    let spends = (0..64).map(|sector: u64| Nullifier(Element::from(sector << 10)));
    let shards = Vec::from_iter(spends.map(|it| key.shard_of(&it, map.layout()).0));
    lines.push(format!("a spend of each sector: {shards:?}"));
    lines
}

#[test]
fn maps_of_versions_1_and_2_keep_their_nodes_their_seats_and_the_place_of_each_spend() {
    for (release, cells) in [("0.1.0", 1), ("0.2.0", 4)] {
        let stored = fs::read(format!("{FIXTURES}/{release}.map")).unwrap();
        let map: ShardMap = postcard::from_bytes(&stored).unwrap();
        let described = fs::read_to_string(format!("{FIXTURES}/{release}.txt")).unwrap();
        assert_eq!(description(&map), Vec::from_iter(described.lines()));
        assert_eq!((map.layout().cells, postcard::to_stdvec(&map).unwrap()), (cells, stored));
    }
}
