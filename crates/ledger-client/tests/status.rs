//! When the store counts as healthy.

use std::time::Duration;

use quietmeter_ledger_client::{Status, Totals};
use quietmeter_protocol::{Element, Head, Root};
use quietmeter_shardmap::{Command, Liveness, NodeId, NodeSpec, ShardMap, Topology};

#[test]
fn the_store_is_not_healthy_while_a_seat_is_about_to_move() {
    let spec =
        |n: u32| NodeSpec { name: format!("s{n}"), region: format!("r{n}"), address: "a:1".into() };
    let nodes = (0..3).map(spec).collect();
    let topology = Topology { nodes, replicas: 3, shards: None, round_trips: Vec::new() };
    let root = Root(Element::truncating([0; 32]));
    let mut status = Status {
        head: Head { height: 0, root, size: 0, epoch: 0, checkpoint: 0, ahead: 0 },
        totals: Totals::default(),
        members: Vec::new(),
        map: ShardMap::found(&topology).unwrap(),
        liveness: Liveness { silent: [].into(), replace_after: Duration::MAX },
    };
    for number in 0..4 {
        let (map, node) = (&mut status.map, NodeId(number));
        map.apply(&Command::Add(spec(number))).unwrap();
        map.apply(&Command::Start { node, nonce: 1, after: 0 }).unwrap();
        let shards = map.shards_of(node).map(|(id, shard)| (id, shard.view_number)).collect();
        map.apply(&Command::CaughtUp { member: map.started(node, 1).unwrap(), shards }).unwrap();
        // The third node opens the shards. The fourth has no seats yet, and is due some.
        assert_eq!(status.store_is_healthy(), number == 2);
    }
    assert!(status.concerns()[0].problem.contains("about to move"));
}
