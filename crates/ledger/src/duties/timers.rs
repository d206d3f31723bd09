//! The work that time sets off: roots, checkpoints, ticks, and staying sure of being current.
//!
//! Every node keeps the timers and only the leader acts on them, so a new leader keeps the same pace.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use metrics::gauge;
use quietmeter_ledger_client::{Pause, Phase};
use quietmeter_ledger_core::state::Change;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::duties::agree::DISPUTED;
use crate::duties::clock::agreed;
use crate::limits::{ANNOUNCED_FOR, CHECKPOINT_AGE, PEER_POLL, READY_LASTS, RETRY, TOUCH_EVERY};
use crate::node::Node;
use crate::raft::peers::{PeerAnswer, PeerRequest};
use crate::raft::replica::Replica;

/// Publishes a root when deposits wait, at most once in each interval, so that a rush of deposits
/// cannot empty the window (C8).
pub async fn publish_roots(node: &Node, replica: &Replica) {
    let mut height = replica.applied().state.head().height;
    loop {
        sleep(node.config.root_interval).await;
        loop {
            let applied = replica.applied();
            let (head, tree) = (applied.state.head(), &applied.state.frontier);
            if head.height != height {
                height = head.height;
                break;
            }
            let is_due = tree.size() > head.size
                && !applied.state.added.keeping.is_withholding()
                && replica.raft.is_leader();
            if is_due
                && replica.hear_witnesses().await.is_ok()
                && replica.agree(applied.index()).await.is_ok()
            {
                let publish =
                    Change::Publish { after: height, size: tree.size(), root: tree.root() };
                // Whatever the outcome, the state says what is left to do.
                let _ = replica.commit(publish).await;
            }
            replica.applied_when(TOUCH_EVERY, |newer| newer.last != applied.last).await;
        }
    }
}

/// Marks the newest root every 30 s: as the checkpoint (P2), or with notes as the next one, which it
/// stays for 20 s (N16).
pub async fn mark_checkpoints(replica: &Replica) {
    let mut marked = (replica.applied().state.head().next_checkpoint(), Instant::now());
    loop {
        sleep(PEER_POLL).await;
        let applied = replica.applied();
        let (state, head) = (&applied.state, applied.state.head());
        if head.next_checkpoint() != marked.0 {
            marked = (head.next_checkpoint(), Instant::now());
        }
        let change = match marked.1.elapsed() {
            age if head.ahead > 0 && age >= ANNOUNCED_FOR => Change::Checkpoint,
            age if marked.0 == head.height || age < CHECKPOINT_AGE => continue,
            _ if state.has_notes(state.generation()) => Change::Announce,
            _ => Change::Checkpoint,
        };
        if !replica.stands_still() && replica.raft.is_leader() {
            let _ = replica.commit(change).await;
        }
    }
}

/// Moves the ledger's time on when a majority's clocks say so (S11).
pub async fn keep_time(node: &Node, replica: &Replica) {
    loop {
        let applied = replica.applied();
        if applied.state.added.is_stepped {
            drop(applied);
            return std::future::pending().await;
        }
        let (time, next) = (applied.state.time, applied.state.next_tick());
        let mut reached = {
            let mut clock = replica.clock.lock();
            clock.observe(time, applied.state.tick_ms(), Instant::now());
            if replica.stands_still() {
                clock.hold(applied.state.tick_ms(), Instant::now());
            }
            clock.read(Instant::now())
        };
        if reached >= next && replica.raft.is_leader() && !replica.stands_still() {
            reached = majority_time(node, replica, next).await.unwrap_or(next);
        }
        let wait = if reached < next { Duration::from_millis(next - reached) } else { RETRY };
        let wait = if replica.stands_still() { wait.min(RETRY) } else { wait };
        replica.applied_when(wait, |newer| newer.state.time != time).await;
    }
}

/// Ticks if a majority have reached `next`.
async fn majority_time(node: &Node, replica: &Replica, next: u64) -> Option<u64> {
    let members = replica.members();
    let mut readings = vec![replica.clock.lock().read(Instant::now())];
    let mut answers = node.peers.poll(members.clone(), &PeerRequest::Clock, PEER_POLL);
    // A silent member must not delay a tick that the others have agreed to.
    while agreed(readings.clone(), members.len()) < Some(next) {
        match answers.next().await {
            Some((_, PeerAnswer::Clock(reading))) => readings.push(reading),
            Some(_) => {}
            None => return agreed(readings, members.len()),
        }
    }
    replica.commit(Change::Tick(next)).await.ok().map(|_| next)
}

/// Keeps confirming that this node is current, and reports how it stands.
pub async fn keep_in_touch(node: &Node, replica: &Replica, ready: &watch::Sender<bool>) {
    loop {
        let pause = if replica.current().await.is_ok() { TOUCH_EVERY } else { RETRY };
        report(node, replica, ready);
        sleep(pause).await;
    }
}

fn report(node: &Node, replica: &Replica, ready: &watch::Sender<bool>) {
    let (disputed, leading) = (replica.agreement.is_disputed(), replica.raft.is_leader());
    let serving = replica.was_current_within(READY_LASTS) && !disputed;
    node.enter(match (serving, leading) {
        _ if disputed => Phase::Halted(DISPUTED.into()),
        (false, _) => Phase::CutOff,
        (true, false) => Phase::Following,
        (true, true) => Phase::Leading,
    });
    ready.send_if_modified(|ready| std::mem::replace(ready, serving) != serving);

    if let Ok(disk) = rustix::fs::statvfs(&node.config.data_dir) {
        gauge!("quietmeter_ledger_disk_free_bytes").set((disk.f_bavail * disk.f_frsize) as f64);
        gauge!("quietmeter_ledger_disk_size_bytes").set((disk.f_blocks * disk.f_frsize) as f64);
    }
    gauge!("quietmeter_ledger_disputed").set(u8::from(disputed));
    let state = &replica.applied().state;
    gauge!("quietmeter_ledger_leader").set(u8::from(serving && leading));
    gauge!("quietmeter_ledger_format").set(state.format);
    gauge!("quietmeter_ledger_epoch").set(state.head().epoch);
    gauge!("quietmeter_ledger_generation").set(state.generation());
    gauge!("quietmeter_ledger_root_height").set(state.head().height as f64);
    let age = |then| Duration::from_millis(state.time.saturating_sub(then));
    gauge!("quietmeter_ledger_backup_age_seconds").set(age(state.added.backed_up));
    gauge!("quietmeter_ledger_audit_age_seconds").set(age(state.added.audited));
    gauge!("quietmeter_ledger_audit_failed").set(u8::from(state.added.audit_failed));
    let payouts = &state.added.payouts;
    // Payouts may have been turned on since the backup, and their vouchers wait for the replay.
    let is_paused =
        payouts.pause.is_some_and(|it| it == Pause::Restored || payouts.daily_limit.is_some());
    gauge!("quietmeter_ledger_payouts_paused").set(u8::from(is_paused));
    let dollars = |nanos: u128| nanos as f64 / 1e9;
    gauge!("quietmeter_ledger_deposited_dollars").set(dollars(state.totals().deposited));
    gauge!("quietmeter_ledger_redeemed_dollars").set(dollars(payouts.redeemed.values().sum()));
    gauge!("quietmeter_ledger_deposits").set(state.frontier.size() as f64);
    gauge!("quietmeter_ledger_deposits_waiting")
        .set((state.frontier.size() - state.shown_size()) as f64);
}
