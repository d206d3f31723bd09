//! S19: what the holder of one store node's certificate cannot do to the others.

use quietmeter_protocol::Money;
use quietmeter_shardmap::NodeId;
use quietmeter_store_core::{
    Effect, Fetch, Fetched, Outcome, Output, PeerMessage, Pruned, Question, ReplicaAnswer, Reply,
    Request, Settlement, Tag,
};

use crate::stage::{A, B, Pid, SHARD, Stage, charged, proof, slot};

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

    /// What a gateway signs that reaches only the `honest` replicas, and one that says yes to all.
    fn sign_beside_a_liar(&mut self, attempt: Tag, honest: &[Pid]) -> Option<Settlement> {
        let (mut gateway, view) = (self.coordinator(), self.map.shard(SHARD)?.view_number);
        gateway.claim(self.now, 0, slot(0), proof(attempt));
        loop {
            let effects = Vec::from_iter(gateway.effects());
            if effects.is_empty() {
                self.now = gateway.next_tick()?.max(self.now);
                gateway.tick(self.now);
            }
            for effect in effects {
                match effect {
                    Effect::Done { outcome: Outcome::Won(permit), .. } => {
                        gateway.settle(self.now, 0, permit, Money::ZERO, 0)
                    }
                    Effect::Done { outcome: Outcome::Settled(signed), .. } => return Some(signed),
                    Effect::Done { .. } => return None,
                    Effect::Send { to: SEATED, request: Request::Ask { tag, .. }, .. } => {
                        let answer = ReplicaAnswer::Yes;
                        gateway.on_reply(self.now, SEATED, Reply { tag, view, answer });
                    }
                    Effect::Send { to, request, .. } if honest.contains(&(to.0 as Pid)) => {
                        if let Some(reply) = self.tell(to.0 as Pid, request) {
                            gateway.on_reply(self.now, to, reply);
                        }
                    }
                    Effect::Send { .. } => {}
                }
            }
        }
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

/// Known issue. The liar forges no record, and each gateway sees only a fault that it must serve through.
#[test]
#[should_panic(expected = "one ticket has two refund tickets: [3, 5]")]
fn a_replica_that_grants_every_claim_doubles_no_lane() {
    let sides: [(u8, &[Pid], &[Pid]); 2] = [(3, &[0], &[1]), (5, &[0, 1], &[3, 4])];
    let doubled = Vec::from_iter(sides.into_iter().filter_map(|(replicas, one, other)| {
        let mut stage = Stage::new(replicas, 0);
        (stage.sign_beside_a_liar(A, one)? != stage.sign_beside_a_liar(B, other)?)
            .then_some(replicas)
    }));
    assert!(
        doubled.is_empty(),
        "with so many replicas, one ticket has two refund tickets: {doubled:?}"
    );
}
