//! Noticing that the saved purses are out of date, as after a disk snapshot was put back (F19).
//!
//! Nothing on the disk can tell, and whatever went on from these records may have paid from any lane. So each is looked
//! up. It then needs a renewal before it pays for a call, which costs a fee only once a call needs that lane.

use super::lanes::{Lane, Place};
use super::pace::Progress;
use super::{Purses, Tick, limits};
use crate::{Millis, after};

#[derive(Debug, Default)]
pub(super) struct Live {
    was_asked_at_start: bool,
    /// Until when calls wait for the answers.
    awaited_until: Option<Millis>,
}

impl Purses {
    /// Looks up the lanes that pay for calls. A process that has lately paid does not, or one that shows its balance
    /// after each call would pay twice for each, and the look-ups would link them.
    pub(super) fn ask_witnesses(&mut self, since: Tick) -> Progress {
        if self.calls.least_need(self.now).is_some() {
            return Progress::Done;
        }
        self.look_once(since, |lane| {
            matches!(lane.place, Place::Held(_)) && lane.attempts.is_empty()
        })
    }

    /// Whether a check would have met any copy that has paid from the purses of this wallet's processes.
    pub fn has_asked_witnesses(&self, is_thorough: bool) -> bool {
        let has_paid = !self.held.is_empty() && self.calls.least_need(self.now).is_some();
        self.others.neighbours.is_empty() && (is_thorough || !has_paid)
    }

    /// For a device that stays. No command can ask about its lanes while it has them.
    pub(super) fn ask_witnesses_once(&mut self) {
        if self.stays && !std::mem::replace(&mut self.witness.was_asked_at_start, true) {
            let tick = self.tick();
            self.ask_witnesses(tick);
            self.witness.awaited_until = Some(after(self.now, limits::WITNESS_TIME));
        }
    }

    /// Calls wait a moment for those look-ups. Otherwise they would draw another purse.
    pub(super) fn await_witnesses(&mut self) -> Progress {
        self.ask_witnesses_once();
        let Some(until) = self.witness.awaited_until else { return Progress::Done };
        let is_asked =
            |it: &Lane| it.is_unchecked && it.live.pause.setbacks == 0 && !it.live.is_running;
        let waits = self.held_lanes().any(is_asked) && !self.has_come(until);
        self.witness.awaited_until = waits.then_some(until);
        Progress::working_if(waits)
    }
}
