//! S1: of one proof that is sent to many distant gateways at once, exactly one runs.

use std::collections::BTreeMap;

use quietmeter_shardmap::NodeId;
use quietmeter_sim::Dice;
use quietmeter_store_core::limits::{DEADLINE, REASK};
use quietmeter_store_core::{Coordinator, Effect, Outcome, ReplicaAnswer, Reply, Request, Tick};

use crate::stage::{A, Stage, proof, slot};

const GATEWAYS: usize = 36;
const FAR: Tick = 125;

enum Message {
    Request(Request),
    Reply(Reply),
}

/// Each replica has a region of its own, and the gateways are spread over them.
fn winners(stage: &mut Stage, replicas: usize, number: u64) -> usize {
    let (mut dice, start) = (Dice::new(number), stage.now);
    let way = |gateway: usize, node: usize| if gateway % replicas == node { 1 } else { FAR };
    let mut gateways: Vec<Coordinator> = (0..GATEWAYS).map(|_| stage.coordinator()).collect();
    let begins: Vec<Tick> = (0..GATEWAYS).map(|_| start + dice.between(0..=20)).collect();
    let mut under_way: BTreeMap<Tick, Vec<(usize, usize, Message)>> = BTreeMap::new();
    let mut winners = 0;
    for now in start..start + DEADLINE + FAR {
        stage.now = now;
        for (gateway, node, message) in under_way.remove(&now).unwrap_or_default() {
            match message {
                Message::Request(request) => {
                    let reply = stage.tell(node, request).map(Message::Reply);
                    let arriving = under_way.entry(now + way(gateway, node)).or_default();
                    arriving.extend(reply.map(|reply| (gateway, node, reply)));
                }
                Message::Reply(it) => gateways[gateway].on_reply(now, NodeId(node as u32), it),
            }
        }
        for (at, gateway) in gateways.iter_mut().enumerate() {
            if now == begins[at] {
                for node in 0..replicas {
                    gateway.on_link(now, NodeId(node as u32), Some(2 * way(at, node)));
                }
                gateway.claim(now, 0, slot(number), proof(A));
            }
            gateway.tick(now);
            for effect in gateway.effects() {
                match effect {
                    Effect::Send { to, request, .. } => {
                        let node = to.0 as usize;
                        let arriving = under_way.entry(now + way(at, node)).or_default();
                        arriving.push((at, node, Message::Request(request)));
                    }
                    Effect::Done { outcome: Outcome::Won(_), .. } => winners += 1,
                    Effect::Done { outcome: Outcome::InProgress, .. } => {}
                    Effect::Done { outcome, .. } => panic!("race {number}: {outcome:?}"),
                }
            }
        }
    }
    winners
}

#[test]
fn a_race_of_dozens_of_distant_gateways_has_one_winner() {
    for replicas in [3, 5] {
        let mut stage = Stage::new(replicas, 0);
        let races = (0..200).filter(|number| winners(&mut stage, replicas.into(), *number) != 1);
        assert_eq!(races.collect::<Vec<_>>(), [0; 0], "with {replicas} replicas");
    }
}

/// As in a move: the third seat has left, and says nothing. A claim that lingers is copied, and so barred, by the newcomer.
#[test]
fn grants_in_two_views_are_asked_for_again_without_waiting_for_a_silent_seat() {
    for silent in 0..3 {
        let (mut gateway, mut views) = (Stage::new(3, 0).coordinator(), [100, 101].into_iter());
        gateway.claim(0, 0, slot(0), proof(A));
        let won = (0..1000).find(|now| {
            gateway.tick(*now);
            Vec::from_iter(gateway.effects()).into_iter().any(|effect| {
                if let Effect::Send { to, request: Request::Ask { tag, .. }, .. } = effect
                    && to.0 != silent
                {
                    let view = views.next().unwrap_or(101);
                    gateway.on_reply(*now, to, Reply { tag, view, answer: ReplicaAnswer::Yes });
                }
                matches!(effect, Effect::Done { outcome: Outcome::Won(_), .. })
            })
        });
        assert!(won.is_some_and(|it| it < 3 * REASK), "beside seat {silent} it won after {won:?}");
    }
}
