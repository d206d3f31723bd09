//! S12 and S13: asking for a peer to be benched, covering it, and coming back from the bench.
//!
//! The times here decide only when that happens. It is safe to bench any seat at any moment.

use std::collections::BTreeMap;

use quietmeter_shardmap::{Bench, NodeId, Outlook, Seat, Shard, Standing, ViewNumber};

use super::io::Io;
use super::replica::{Replica, Role};
use crate::limits::{
    BENCH_BEHIND, BENCH_UNREACHABLE, COVER_LEASE, FIRST_BENCH_PAUSE, LAST_BENCH_PAUSE,
    MOVING_BENCH_PAUSE,
};
use crate::{Coordinator, Damaged, Key, Record, Storage, Tick, Trust, rules};

#[derive(Default)]
pub(super) struct Benching {
    /// The last view in which this replica has copied a majority for a cover.
    copied_in: ViewNumber,
    /// Since when each peer has been out of reach or behind.
    missed_since: BTreeMap<NodeId, Tick>,
    /// While this replica is benched, when it may ask to return.
    returns_at: Option<Tick>,
    /// When it was last benched, and for how long it will stay if that soon happens again.
    flapping: Option<(Tick, Tick)>,
    /// The map has this node drained, or with too many of this home's seats, or names an heir to this one.
    pub is_to_move: bool,
}

impl Replica {
    /// Whether this process has a vote in its view.
    pub fn votes(&self) -> bool {
        self.role == Role::Voting && self.seat.is_some_and(|seat| seat.bench == Bench::Active)
    }

    /// Whether a cover waits for this replica to copy its peers.
    pub fn owes_copy(&self) -> bool {
        self.votes() && self.view.awaits_cover() && self.benching.copied_in != self.view.view_number
    }

    /// After a round. The report waits for a sync, like any other.
    pub fn note_copies(&mut self) {
        if self.owes_copy() && self.majority_read(|reading| reading.covers).is_some() {
            self.benching.copied_in = self.view.view_number;
        }
    }

    /// Takes in an active voter's undecided record.
    pub fn cover<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        key: Key,
        source: &Record,
    ) -> Result<(), Damaged> {
        // What lies behind the horizon has been cleared away here, and would not be again.
        match source.terms.floor < self.tidied {
            true => Ok(()),
            false => self.merge(io, key, source, COVER_LEASE),
        }
    }

    /// S9, in which by S13 a covered seat counts as a caught-up source, whether or not it was read.
    /// A start that is not kept relies on no cover, so that a majority of the others knows of it (M5).
    pub fn has_enough_sources(&self, me: NodeId, is_start_kept: bool) -> bool {
        let (mut sources, mut is_covered) = (Vec::new(), false);
        for seat in &self.view.seats {
            match (seat.member.node == me, is_start_kept && seat.bench == Bench::Covered) {
                (true, covered) => is_covered = covered,
                (false, true) => sources.push(Trust::Voting),
                (false, false) => sources.extend(self.reading(seat.member.node).map(|it| it.trust)),
            }
        }
        rules::sources_suffice(self.view.seats.len(), &sources, is_covered)
    }

    /// What to tell the ledger, and when that may next change with no news. `listed` is the map's shard.
    pub fn outlook(&mut self, now: Tick, listed: &Shard, links: &Coordinator) -> (Outlook, Tick) {
        let (mut outlook, mut due) = (Outlook::default(), Tick::MAX);
        let mut has_passed = |when: Tick| {
            due = if now < when { due.min(when) } else { due };
            now >= when
        };
        let me = self.seat.map(|seat| seat.member.node);
        let has_say = self.votes() && me.and_then(|me| listed.seat_of(me)).is_some_and(Seat::votes);
        let peers = listed.seats.iter().enumerate();
        let peers =
            peers.filter(|(_, seat)| Some(seat.member.node) != me && seat.bench == Bench::Active);
        let (before, mut reached) = (std::mem::take(&mut self.benching.missed_since), 0);
        for (at, seat) in peers {
            let node = seat.member.node;
            let patience = match (links.is_down(node), seat.standing) {
                (false, Standing::CaughtUp) => {
                    reached += 1;
                    continue;
                }
                (true, _) => BENCH_UNREACHABLE,
                (false, _) => BENCH_BEHIND,
            };
            let since = before.get(&node).copied().unwrap_or(now);
            self.benching.missed_since.insert(node, since);
            outlook.misses |= u8::from(has_passed(since + patience) && has_say) << at;
        }
        outlook.has_copied = self.benching.copied_in == self.view.view_number;

        if self.seat.is_none_or(|seat| seat.bench == Bench::Active) {
            self.benching.returns_at = None;
        } else {
            // A shard that lacks a majority takes any vote. Otherwise one that comes and goes must wait.
            let has_waited = has_passed(self.benching.return_time(now));
            let majority = listed.majority();
            // With five seats it may take two from the bench, so each counts on the other.
            let could_vote = listed.seats.iter().filter(|seat| {
                let node = seat.member.node;
                Some(node) == me || seat.standing == Standing::CaughtUp && !links.is_down(node)
            });
            // A peer that was out of reach before the benching, and that no voter misses, is only cut
            // off from here. To return for its sake would undo every cover, and so stop a move (S17).
            let benched_at = self.benching.flapping.map_or(now, |(at, _)| at);
            let is_only_cut = |(at, seat): &(usize, &Seat)| {
                let since = self.benching.missed_since.get(&seat.member.node);
                seat.votes()
                    && since.is_some_and(|since| *since <= benched_at)
                    && listed.seats.iter().all(|voter| voter.misses >> at & 1 == 0)
            };
            let cut = listed.seats.iter().enumerate().filter(is_only_cut).count();
            let is_welcome = (has_waited || reached + cut < majority)
                && (reached >= majority || could_vote.count() >= majority);
            outlook.returns = self.role == Role::Voting && is_welcome;
        }
        (outlook, due)
    }
}

impl Benching {
    fn return_time(&mut self, now: Tick) -> Tick {
        *self.returns_at.get_or_insert_with(|| {
            let recent = self.flapping.filter(|(last, _)| now < last + 2 * LAST_BENCH_PAUSE);
            let pause = recent.map_or(0, |(_, pause)| pause);
            let pause = if self.is_to_move { pause.max(MOVING_BENCH_PAUSE) } else { pause };
            self.flapping = Some((now, (2 * pause).clamp(FIRST_BENCH_PAUSE, LAST_BENCH_PAUSE)));
            now + pause
        })
    }
}
