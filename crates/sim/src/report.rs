//! What a range of seeds did, and what it found.

use std::collections::BTreeMap;
use std::fmt;

use quietmeter_store_core::Turn;
use serde::Serialize;

use crate::profile::Fault;

/// Shows that the runs reached what they are meant to test.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    pub events: u64,
    pub jobs: u64,
    /// Claims that won.
    pub accepted: u64,
    /// Tickets that were signed with a full refund.
    pub refunded: u64,
    pub payouts: u64,
    pub pages: u64,
    /// Times that a replica filed the record of one.
    pub closed_tills: u64,
    pub refused: u64,
    pub audits: u64,
    /// Those whose count and charges differ by a call that was settled meanwhile.
    pub torn_audits: u64,
    /// Wide searches that a node had read elsewhere.
    pub searches: u64,
    /// Rises of a shard's horizon.
    pub horizons: u64,
    /// Settlements, and whole sealed files, that went from one replica to another.
    pub copied: u64,
    pub files: u64,
    /// Benchings that became covers, and runs in which all living nodes then restarted at once.
    pub covers: u64,
    pub restarts_beside_the_dead: u64,
    pub planned_moves: u64,
    /// Times that a replica waived a newcomer's cover.
    pub waivers: u64,
    pub reopened: u64,
    /// Calls that had ended before a reopening's window, and were seen to be kept.
    pub remembered: u64,
    /// Reopenings that were said to lose nothing, and signed tickets that the others forgot.
    pub lossless: u64,
    pub forgotten: u64,
    /// Times that the ledger went back, and that it was halted for that.
    pub rollbacks: u64,
    pub halts: u64,
    /// Maps that it served while some process had one that it had lost.
    pub forks: u64,
    /// Restores that took a keeper's list, and waits that the operator's word ended.
    pub adoptions: u64,
    pub vouchings: u64,
    /// Heirs that had copied their shard when one of its seats was to move.
    pub heirs: u64,
    pub waits_ended_by_roll: u64,
    pub homes: HomeCounts,
    pub faults: BTreeMap<Fault, u64>,
}

/// The same for runs with homes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct HomeCounts {
    /// As [`Turn`] has them. A ticket of a closed home counts as barred.
    pub early: u64,
    pub waited: u64,
    pub unclaimed: u64,
    pub barred: u64,
    /// Homes that were closed.
    pub closed: u64,
    /// Second runs at homes that were rolled back unseen.
    pub ran_twice: u64,
}

impl HomeCounts {
    pub(crate) fn add_turns(&mut self, turns: [u64; Turn::ALL.len()]) {
        let taken = |turn: Turn| turns[turn as usize];
        self.early += taken(Turn::Early);
        self.waited += taken(Turn::Waited);
        self.unclaimed += taken(Turn::Unclaimed);
        self.barred += taken(Turn::Barred) + taken(Turn::Closed);
    }

    fn add(&mut self, more: Self) {
        self.early += more.early;
        self.waited += more.waited;
        self.unclaimed += more.unclaimed;
        self.barred += more.barred;
        self.closed += more.closed;
        self.ran_twice += more.ran_twice;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub seed: u64,
    pub what: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    pub seeds: u64,
    #[serde(flatten)]
    pub counts: Counts,
    /// The same whenever the same seeds are run on the same code.
    pub history: u64,
    pub violations: Vec<Violation>,
}

impl Report {
    pub(crate) fn merge(mut self, other: Self) -> Self {
        let (sum, more) = (&mut self.counts, other.counts);
        sum.events += more.events;
        sum.jobs += more.jobs;
        sum.accepted += more.accepted;
        sum.refunded += more.refunded;
        sum.payouts += more.payouts;
        sum.pages += more.pages;
        sum.closed_tills += more.closed_tills;
        sum.refused += more.refused;
        sum.audits += more.audits;
        sum.torn_audits += more.torn_audits;
        sum.horizons += more.horizons;
        sum.copied += more.copied;
        sum.files += more.files;
        sum.reopened += more.reopened;
        sum.remembered += more.remembered;
        sum.lossless += more.lossless;
        sum.forgotten += more.forgotten;
        sum.planned_moves += more.planned_moves;
        sum.waivers += more.waivers;
        sum.rollbacks += more.rollbacks;
        sum.halts += more.halts;
        sum.forks += more.forks;
        sum.adoptions += more.adoptions;
        sum.vouchings += more.vouchings;
        sum.heirs += more.heirs;
        sum.waits_ended_by_roll += more.waits_ended_by_roll;
        sum.homes.add(more.homes);
        sum.covers += more.covers;
        sum.searches += more.searches;
        sum.restarts_beside_the_dead += more.restarts_beside_the_dead;
        for (fault, count) in more.faults {
            *sum.faults.entry(fault).or_default() += count;
        }
        self.seeds += other.seeds;
        self.history = self.history.wrapping_add(other.history);
        self.violations.extend(other.violations);
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 10;
        let Counts { events, accepted, refunded, refused, audits, horizons, copied, files, .. } =
            self.counts;
        writeln!(f, "{} seeds, {events} events, history {:016x}", self.seeds, self.history)?;
        writeln!(f, "{accepted} spends accepted, {refunded} refunded in full, {refused} refusals")?;
        writeln!(
            f,
            "{audits} audits, {horizons} horizons, {copied} settlements and {files} sealed files copied"
        )?;
        let Counts { covers, restarts_beside_the_dead: restarts, reopened, searches, .. } =
            self.counts;
        writeln!(
            f,
            "{covers} covers, {restarts} power cuts beside a dead node, {reopened} shards reopened, {searches} wide searches"
        )?;
        if let Counts { rollbacks: rollbacks @ 1.., halts, forks, adoptions, vouchings, .. } =
            self.counts
        {
            writeln!(
                f,
                "{rollbacks} rollbacks, {halts} halts, {forks} maps of forks, {adoptions} lists handed back, {vouchings} vouchings"
            )?;
        }
        if let HomeCounts { early: early @ 1.., waited, unclaimed, barred, closed, ran_twice } =
            self.counts.homes
        {
            writeln!(
                f,
                "{early} early starts, {waited} waits, {unclaimed} lost second claims, {barred} barred spends, {closed} homes closed, {ran_twice} second runs at rolled-back homes"
            )?;
        }
        let faults: Vec<_> =
            self.counts.faults.iter().map(|(fault, n)| format!("{fault:?} {n}")).collect();
        writeln!(f, "faults: {}", faults.join(", "))?;
        for Violation { seed, what } in self.violations.iter().take(SHOWN) {
            writeln!(f, "seed {seed}: {what}")?;
        }
        write!(f, "{} violations", self.violations.len())
    }
}
