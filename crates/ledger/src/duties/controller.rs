//! Notices which store nodes are up, and moves seats as a [`Mover`] says.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use quietmeter_ledger_core::state::Change;
use quietmeter_shardmap::limits::{MAX_NODES, SILENCE};
use quietmeter_shardmap::{Command, Liveness, Move, Mover, Severity, ShardMap, concerns};
use tokio::task::spawn_blocking;

use crate::disk::Applied;
use crate::duties::calendar::date;
use crate::limits::{CONTROL_EVERY, PEER_POLL};
use crate::node::Node;
use crate::raft::peers::{PeerAnswer, PeerRequest};
use crate::raft::replica::Replica;

/// When each store node last called this ledger node, or one that it has asked since.
#[derive(Default)]
pub struct Heard(Mutex<HashMap<String, Instant>>);

impl Heard {
    pub fn note(&self, name: &str, ago: Duration) {
        let Some(at) = Instant::now().checked_sub(ago) else { return };
        let mut heard = self.0.lock();
        if let Some(known) = heard.get_mut(name) {
            *known = at.max(*known);
        } else if heard.len() < 2 * MAX_NODES {
            heard.insert(name.to_owned(), at);
        }
    }

    pub fn list(&self) -> Vec<(String, Duration)> {
        self.0.lock().iter().map(|(name, at)| (name.clone(), at.elapsed())).collect()
    }
}

/// Each store node watches through one ledger node, so all of them are asked. No silence counts for
/// longer than `at_most`.
pub async fn liveness(
    node: &Node,
    replica: &Replica,
    map: &ShardMap,
    at_most: Duration,
) -> Liveness {
    let asked = Instant::now();
    let mut answers = node.peers.poll(replica.members(), &PeerRequest::Heard, PEER_POLL);
    while let Some((_, answer)) = answers.next().await {
        if let PeerAnswer::Heard(heard) = answer {
            // Erring on the old side, or news passed back and forth would never age.
            heard.iter().for_each(|(name, ago)| node.heard.note(name, *ago + asked.elapsed()));
        }
    }
    let heard = node.heard.0.lock();
    // Far members' news is old when it arrives.
    let delay = replica.paced(SILENCE) - SILENCE;
    let age = |at: &Instant| at.elapsed().saturating_sub(delay).min(at_most);
    let silence = |name| heard.get(name).map_or(at_most, age);
    Liveness {
        silent: map.nodes().map(|(id, store)| (id, silence(&store.spec.name))).collect(),
        replace_after: node.config.replace_after,
    }
}

pub async fn control(node: &Node, replica: &Replica) {
    // Silence counts only for as long as this node has been leading and listening. Otherwise an outage
    // or a pause of the ledger would look like the death of store nodes.
    let (mut listening_since, mut last_round) = (Instant::now(), Instant::now());
    // Planning for hundreds of nodes takes too long to repeat while nothing changes.
    let mut at_rest_with = None;
    let (mut mover, began) = (Mover::default(), Instant::now());
    loop {
        tokio::time::sleep(CONTROL_EVERY).await;
        let leading = replica.raft.is_leader() && replica.was_current_within(SILENCE);
        if !leading || last_round.elapsed() > replica.paced(SILENCE) {
            listening_since = Instant::now();
        }
        last_round = Instant::now();
        if !leading {
            at_rest_with = None;
            report(None);
        } else if listening_since.elapsed() > SILENCE {
            let map = replica.applied().state.map.clone();
            let liveness = liveness(node, replica, &map, listening_since.elapsed()).await;
            let extras = replica.applied().state.next_extras(&liveness);
            if let Some(entry) = extras.filter(|_| !replica.keepers.are_awaited()) {
                let _ = replica.commit(Change::Keeping(entry)).await;
            }
            let state = |(id, _)| (liveness.is_up(id), liveness.is_dead(id));
            let facts = Some((map.version(), map.nodes().map(state).collect::<Vec<_>>()));
            if facts != at_rest_with {
                report(Some((&map, &liveness)));
                // For a thousand nodes it takes long enough to hold a root up.
                let (planned, now) = (map.clone(), began.elapsed());
                let plan = move || (mover.plan(&planned, &liveness, now), mover);
                let steps;
                (steps, mover) = spawn_blocking(plan).await.expect("planning does not panic");
                at_rest_with = facts.filter(|_| steps.is_empty() && mover.is_idle());
                if !steps.is_empty() && replica.check_map_is_open().await.is_ok() {
                    take(replica, &map, steps).await;
                }
            }
        }
    }
}

async fn take(replica: &Replica, before: &ShardMap, moves: Vec<Move>) {
    let command = Command::Move { moves: moves.clone(), date: date().as_secs() };
    let _ = replica.commit(Change::Map(command)).await;
    // They are only announced at first (M4).
    let are_made = |it: &Applied| moves.iter().all(|step| !it.state.map.is_announced(step.shard));
    replica.applied_when(CONTROL_EVERY, are_made).await;
    let map = &replica.applied().state.map;
    for Move { shard, from, to, .. } in moves {
        if map.shard(shard).is_some_and(|it| it.seat_of(to).is_some()) {
            let name = |id| before.node(id).map(|store| store.spec.name.as_str());
            tracing::info!(%shard, from = name(from), to = name(to), "moved a seat");
            counter!("quietmeter_ledger_seats_moved_total").increment(1);
        }
    }
}

/// Only the leader's gauges are ever above zero.
fn report(store: Option<(&ShardMap, &Liveness)>) {
    let worst = store.and_then(|(map, liveness)| Some(concerns(map, liveness).first()?.severity));
    let down = store.map_or(0, |(map, liveness)| {
        let loads = map.nodes().zip(map.loads());
        loads.filter(|((id, _), seats)| *seats > 0 && !liveness.is_up(*id)).count()
    });
    gauge!("quietmeter_ledger_store_nodes_down").set(down as f64);
    gauge!("quietmeter_ledger_store_refusing").set(u8::from(worst == Some(Severity::Refusing)));
    gauge!("quietmeter_ledger_store_degraded").set(u8::from(worst == Some(Severity::Degraded)));
}
