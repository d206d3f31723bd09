//! No chore stays out for ever, and whoever waits can be told what for (F14).

use std::collections::BTreeMap;
use std::fmt;

use super::jobs::{Cause, Ending, Reach, Task};
use super::{Effect, Purpose, Purses, limits};
use crate::{Millis, after};

/// Something that calls may be waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Awaited {
    /// The proof of a built-in call, which may need a proving key first.
    Proof,
    /// The answer to a built-in call.
    Answer(Purpose),
    LookUp,
    Page,
    /// The purses of processes that have ended.
    Slots,
    /// A call that has a lane.
    Call,
    /// A spend that the store calls running.
    Spend,
    /// The end of a pause after a failure.
    Retry,
    Crossing,
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Proof => "a proof or its proving key",
            Self::Answer(Purpose::Draw | Purpose::Split) => "the answer to a split",
            Self::Answer(Purpose::Merge | Purpose::Return) => "the answer to a merge",
            Self::Answer(Purpose::Page) => "the filing of a page",
            Self::Answer(Purpose::Payout) => "a voucher",
            Self::Answer(_) => "the answer to a built-in call",
            Self::LookUp => "the look-up of a ticket",
            Self::Page => "the reading of a page",
            Self::Slots => "the wallet's files",
            Self::Call => "the end of another call",
            Self::Spend => "a spend that is still running",
            Self::Retry => "another try after a failure",
            Self::Crossing => "the move to the provider's new refund key",
        })
    }
}

impl Task {
    fn awaited(&self) -> Awaited {
        match self {
            Self::Spend(_, spending) if spending.salt.is_none() => Awaited::Proof,
            Self::Spend(_, spending) => Awaited::Answer(spending.purpose),
            Self::Read(..) | Self::Signpost(_) => Awaited::Page,
            Self::Adopt => Awaited::Slots,
            _ => Awaited::LookUp,
        }
    }
}

impl Purses {
    /// When a chore is given up that has just reached this stage. Each one in a row that was given up doubles
    /// the time, so a line that is merely slow gets through in the end.
    pub(super) fn due(&self, task: &Task) -> Millis {
        let is_proving = task.awaited() == Awaited::Proof;
        let time = if is_proving { limits::PROVING_TIME } else { limits::CHORE_TIME };
        after(self.now, time * (1 << self.jobs.trouble.overdue.min(limits::CHORE_DOUBLINGS)))
    }

    /// Ends the chores whose time is up, as if their answers were lost.
    pub(super) fn stop_overdue(&mut self) {
        // A call must itself hear how its cancel ended, or it might run again (C13).
        let is_a_calls =
            |task: &Task| task.lane().is_some_and(|it| self.lanes[it].live.call.is_some());
        let chores = self.jobs.deadlines().filter(|it| !is_a_calls(it.2));
        let (late, others): (Vec<_>, Vec<_>) = chores
            .map(|(job, due, task)| (job, due, task.awaited()))
            .partition(|it| it.1 <= self.now && !planted!(self, WaitsForEver));
        self.jobs.trouble.overdue += u32::from(!late.is_empty());
        self.jobs.next_due = others.into_iter().map(|it| it.1).filter(|due| *due > self.now).min();
        for (job, _, awaited) in late {
            let lost = Ending::Failed { reach: Reach::InDoubt, cause: Cause::Unreachable };
            self.ended(job, lost, self.now);
            self.effects.push(Effect::Stop { job, awaited });
            self.tick();
        }
    }

    /// What is under way, with the number of each. This reads every lane, so it is not for the paying path.
    pub fn awaited(&self) -> BTreeMap<Awaited, usize> {
        let lanes = self.lanes.iter().filter_map(|lane| match &lane.live {
            live if live.paying.is_some() => Some(Awaited::Call),
            live if live.is_running || lane.is_promised() => Some(Awaited::Spend),
            live => live.pause.is_on().then_some(Awaited::Retry),
        });
        let crossing = self.has_old_money().then_some(Awaited::Crossing);
        let mut all = BTreeMap::new();
        for awaited in self.jobs.chores().map(Task::awaited).chain(lanes).chain(crossing) {
            *all.entry(awaited).or_default() += 1;
        }
        all
    }
}
