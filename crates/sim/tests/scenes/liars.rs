//! S19: what the holder of one store node's certificate cannot do to the others.

use quietmeter_shardmap::NodeId;
use quietmeter_store_core::{Fetch, Fetched, Output, PeerMessage, Pruned, Question, Request};

use crate::stage::{A, Pid, SHARD, Stage, charged, proof, slot};

const X: Pid = 0;
const SEATED: NodeId = NodeId(2);
const SPARE: NodeId = NodeId(3);

impl Stage {
    fn with_a_settlement() -> Self {
        let mut stage = Self::new(3, 1);
        stage.tell(X, Request::Decided { slot: slot(1), settlement: charged(proof(A)) });
        stage
    }

    fn hears(&mut self, from: NodeId, message: PeerMessage) -> Vec<Output> {
        let now = self.now;
        self.node(X).on_peer(now, from, message);
        self.outputs(X)
    }

    fn assert_unharmed(&mut self) {
        self.talk(&[0, 1, 2], 5_000);
        assert!(self.holds(X, slot(1)).is_some() && self.grants(X, A));
    }
}

#[test]
fn a_node_with_no_seat_in_a_shard_can_neither_write_to_it_nor_read_it() {
    let mut stage = Stage::with_a_settlement();
    let (settlement, question) = (charged(proof(A)), Question::Claim(proof(7)));
    stage.hears(
        SPARE,
        PeerMessage::Request(Request::Decided { slot: slot(0), settlement: settlement.clone() }),
    );
    stage.hears(SPARE, PeerMessage::Request(Request::Ask { tag: 7, slot: slot(0), question }));
    let fetch = Fetch::Settled { epoch: settlement.epoch, arrivals: 0..9, after: None };
    let said = stage.hears(SPARE, PeerMessage::Fetch { tag: 7, shard: SHARD, fetch });
    let [Output::Peer(SPARE, PeerMessage::Fetched { fetched, .. })] = &said[..] else {
        panic!("{said:?}");
    };
    assert_eq!(*fetched, Fetched::OtherView(None));
    stage.assert_unharmed();
}

#[test]
fn a_peer_cannot_raise_the_horizon_past_the_announced_one() {
    let mut stage = Stage::with_a_settlement();
    let mut view = stage.map.shard(SHARD).unwrap().clone();
    view.horizon = 1_000;
    let fetched = Fetched::OtherView(Some(view.clone()));
    stage.hears(SEATED, PeerMessage::Fetched { tag: 7, shard: SHARD, fetched });
    let fetch = Fetch::Open { view, after: None };
    stage.hears(SEATED, PeerMessage::Fetch { tag: 7, shard: SHARD, fetch });
    stage.assert_unharmed();
}

#[test]
fn a_peer_cannot_have_records_pruned_past_the_announced_horizon() {
    let mut stage = Stage::with_a_settlement();
    stage.now += 20_000;
    let now = stage.now;
    stage.node(X).tick(now);
    for output in stage.outputs(X) {
        if let Output::Peer(SEATED, fetch) = output {
            stage.node(2).on_peer(now, NodeId(0), fetch);
        }
    }
    let lie = stage.outputs(2).into_iter().find_map(|output| match output {
        Output::Peer(
            _,
            PeerMessage::Fetched {
                tag,
                shard,
                fetched: Fetched::Summary(mut summary, order, rest),
            },
        ) => {
            summary.pruned = Some(Pruned { below: 1_000, ..Pruned::default() });
            Some(PeerMessage::Fetched {
                tag,
                shard,
                fetched: Fetched::Summary(summary, order, rest),
            })
        }
        _ => None,
    });
    stage.hears(SEATED, lie.unwrap());
    stage.assert_unharmed();
}
