//! Replaces a leader that keeps its lead and gets nothing done.
//!
//! Raft elects only when the leader falls silent. One on a slow link, or with a clock that has stopped,
//! is still heard from, and cannot be trusted to notice. So followers that agree that it fails ignore
//! its appends for a while, and Raft then elects as it would after a cut. No safety rests on this.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use quietmeter_ledger_core::state::Change;
use quietmeter_shardmap::majority;
use tokio::time::{sleep, timeout};

use crate::duties::clock::longest_count;
use crate::limits::{
    DEPOSE_PAUSE, PEER_CALL, SHUN_FOR, SLOW_SYNC, SUSPECT_AFTER, TOUCH_EVERY, TRIAL_WRITE,
};
use crate::node::Node;
use crate::raft::peers::{PeerAnswer, PeerRequest};
use crate::raft::replica::Replica;

/// What this node holds against the leader.
#[derive(Default)]
pub struct Doubts {
    has_failed_write: AtomicBool,
    is_overdue: AtomicBool,
    /// The term whose appends are refused, and until when.
    shunned: Mutex<Option<(u64, Instant)>>,
}

impl Doubts {
    pub fn note_failed_write(&self) {
        self.has_failed_write.store(true, Ordering::Relaxed);
    }

    pub fn shuns(&self, term: u64) -> bool {
        self.shunned.lock().is_some_and(|(it, until)| it == term && Instant::now() < until)
    }

    fn shun(&self, term: u64, time: Duration) {
        tracing::warn!(
            term,
            "the leader makes no progress: ignoring it, so that another is elected"
        );
        *self.shunned.lock() = Some((term, Instant::now() + time));
    }
}

#[derive(Clone, Copy)]
struct Moment {
    term: Option<u64>,
    now: Instant,
    /// For how long this node has been applying entries, in all.
    worked: Duration,
}

impl Replica {
    fn moment(&self) -> Moment {
        Moment {
            term: self.followed_term(),
            now: Instant::now(),
            worked: self.intake.effort.total(),
        }
    }

    /// `None` unless this node follows a leader.
    fn followed_term(&self) -> Option<u64> {
        self.leader().ok()??;
        Some(self.raft.server_metrics().borrow_watched().vote.leader_id.term)
    }

    /// By this node's own lights. With a slow disk, or while it is itself busy applying what the leader has
    /// committed, it cannot tell whose the delay is, and would do no better itself.
    async fn finds_leader_failing(&self, term: u64) -> bool {
        // No tick is ever 0, so this changes nothing.
        let limit = self.paced(self.beside_syncs(TRIAL_WRITE));
        let fails_trial = async || {
            let (began, worked) = (Instant::now(), self.intake.effort.total());
            !matches!(timeout(limit, self.propose(Change::Tick(0))).await, Ok(Ok(_)))
                && self.intake.effort.total() - worked <= began.elapsed().max(limit) / 2
        };
        let can_judge = || self.followed_term() == Some(term) && self.disk.sync_time() < SLOW_SYNC;
        can_judge()
            && (self.doubts.is_overdue.load(Ordering::Relaxed) || fails_trial().await)
            && can_judge()
    }

    /// Answers a follower that suspects the leader of `term`.
    pub async fn second(&self, term: u64) -> bool {
        let agrees = self.finds_leader_failing(term).await;
        if agrees {
            self.doubts.shun(term, self.paced(SHUN_FOR));
        }
        agrees
    }
}

/// Times how long one piece of work has been due, while this node had nothing to apply. Otherwise the work
/// may be done, and only wait its turn in the log.
#[derive(Default)]
struct Due(Option<((u64, u64), Instant, Duration)>);

impl Due {
    /// `work` tells one piece from the next. Each leader gets the whole time for it.
    fn waited(&mut self, Moment { term, now, worked }: Moment, work: Option<u64>) -> Duration {
        let owed = term.zip(work);
        let new = owed.map(|it| (it, now, worked));
        self.0 = self.0.filter(|(it, ..)| Some(*it) == owed).or(new);
        self.0
            .map_or(Duration::ZERO, |(_, since, then)| (now - since).saturating_sub(worked - then))
    }
}

/// Notes whether a tick or a root is overdue, which only the leader can make.
pub async fn watch_progress(node: &Node, replica: &Replica) {
    let (mut tick, mut root) = (Due::default(), Due::default());
    loop {
        sleep(TOUCH_EVERY).await;
        let state = &replica.applied().state;
        // No leader can do without the keepers, nor publish a root in a dispute.
        let needs_tick = replica.clock.lock().read(Instant::now()) >= state.next_tick()
            && !state.added.is_stepped
            && !replica.stands_still();
        let needs_root = state.frontier.size() > state.head().size
            && !replica.agreement.is_disputed()
            && !replica.stands_still()
            && !state.added.keeping.is_withholding();
        let tick = tick.waited(replica.moment(), needs_tick.then_some(state.time));
        let root = root.waited(replica.moment(), needs_root.then_some(state.head().height));
        // The leader goes by its own clock, which may be behind this one.
        let tick = tick.saturating_sub(longest_count(state.tick_ms()));
        let is_overdue = tick.max(root.saturating_sub(node.config.root_interval))
            >= replica.paced(SUSPECT_AFTER);
        replica.doubts.is_overdue.store(is_overdue, Ordering::Relaxed);
    }
}

/// Asks the other followers whenever this one has a doubt.
pub async fn watch_leader(replica: &Replica) {
    let (doubts, mut pause, mut asked) = (&replica.doubts, DEPOSE_PAUSE.start, Instant::now());
    let mut behind = Due::default();
    loop {
        sleep(TOUCH_EVERY).await;
        let term = replica.followed_term();
        let is_behind = !replica.was_current_within(SUSPECT_AFTER / 2);
        let has_doubt = (behind.waited(replica.moment(), is_behind.then_some(0))
            >= SUSPECT_AFTER / 2)
            | doubts.has_failed_write.swap(false, Ordering::Relaxed)
            | doubts.is_overdue.load(Ordering::Relaxed);
        let Some(term) = term.filter(|_| has_doubt) else { continue };
        if !replica.finds_leader_failing(term).await {
            sleep(DEPOSE_PAUSE.start).await;
            continue;
        }
        if asked.elapsed() > 2 * pause + replica.paced(SHUN_FOR) {
            pause = DEPOSE_PAUSE.start;
        }
        if has_majority(replica, term).await {
            doubts.shun(term, replica.paced(SHUN_FOR));
            // Where every link is slow, no other leader would do better.
            pause = DEPOSE_PAUSE.end.min(2 * pause);
        }
        asked = Instant::now();
        sleep(pause).await;
    }
}

async fn has_majority(replica: &Replica, term: u64) -> bool {
    let (members, question) = (replica.members(), PeerRequest::Suspect(term));
    let others = majority(members.len()) - 1;
    let answers =
        replica.peers.poll(members, &question, replica.beside_syncs(TRIAL_WRITE + PEER_CALL));
    let agrees = |(_, answer): &(_, PeerAnswer)| {
        std::future::ready(matches!(answer, PeerAnswer::Seconded(true)))
    };
    answers.filter(agrees).take(others).count().await == others
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_overdue_only_for_the_time_in_which_this_node_had_nothing_to_apply() {
        let (mut root, start, seconds) = (Due::default(), Instant::now(), Duration::from_secs);
        let mut waited = |term, at, worked| {
            let at = Moment { term: Some(term), now: start + seconds(at), worked: seconds(worked) };
            root.waited(at, Some(7)).as_secs()
        };
        let waits = [waited(1, 0, 3), waited(1, 9, 11), waited(1, 14, 11), waited(2, 15, 11)];
        assert_eq!(waits, [0, 1, 6, 0]);
    }
}
