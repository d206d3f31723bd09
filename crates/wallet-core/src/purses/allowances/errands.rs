//! What happens inside an allowance: a visitor's errand, and what any device does at a spend that it cannot read.

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Generation;

use crate::purses::amending::Amendment;
use crate::purses::jobs::{Cause, Task};
use crate::purses::lanes::{Lane, Place, keys};
use crate::purses::pace::Progress;
use crate::purses::{Ending, JobId, Key, Note, Purpose, PurseId, Purses, Tick, Unpaid};
use crate::{Millis, after};

/// The taken lanes that an allowance's pages remember.
pub(super) const TAKEN: usize = 16;
/// How often a visitor closes all purses. Only a holder that breaks the rules draws again after the first.
const ROUNDS: usize = 16;

/// Why the owner visits an allowance. A later one takes the place of an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// To read what is left.
    Count,
    /// To wait for the calls that a recall of this generation has left running, and take their money (L7).
    Collect(Generation),
    /// To list its grants in its pages, and keep its money alive (L3).
    Tend,
    /// The same, so that all of it lasts for a lifetime from the start of this period.
    Renew,
    /// The same, and to take about so many nano-dollars for the owner's own pages (L8).
    Levy(u64),
    /// To take its money of this generation, which has ended, but for what calls have (L7).
    Recall(Generation),
    /// To stop its holders, and take all (L4).
    End,
}

/// How far a visitor has got.
#[derive(Debug, Default)]
pub(super) struct Run {
    /// Each page that it files says so.
    pub is_ending: bool,
    /// It waits for a holder's call.
    pub is_blocked: bool,
    /// The tickets that it has seen spent under another key.
    pub seen: BTreeSet<TicketId>,
    /// The grants that earlier visits have delivered, until the newest page has been read.
    pub delivered: Vec<Note>,
    rounds: usize,
    /// Since when it has waited with no call running, as for a note of a later epoch.
    stalled: Option<Millis>,
}

impl Purses {
    /// Whether this is an allowance that its owner is taking back, or has.
    pub fn is_ended(&self) -> bool {
        self.book().is_ended
    }

    /// Whether it has money from before a change of key, which only the owner can move.
    pub fn awaits_its_owner(&self) -> bool {
        // A recall has taken it, and no grant of this generation has come yet.
        let mut grants = self.common.listing.leaves.keys();
        let is_granted = grants.any(|it| self.scene.is_current(it.opened()));
        let is_owed = self
            .book()
            .taken
            .last()
            .is_some_and(|it| it.amount.nanos() > self.least_grant() + self.scene.cost(0));
        self.has_old_money() || is_owed && !is_granted
    }

    pub(in crate::purses) fn stop_calls_if_ended(&mut self) {
        for need in if self.is_ended() { self.calls.needs() } else { Vec::new() } {
            while let Some((call, _)) = self.calls.oldest(need) {
                self.turn_away(call, Unpaid::Short);
            }
        }
    }

    /// Whether a page is due for no other reason than to say that.
    pub(in crate::purses) fn has_to_end(&self) -> bool {
        self.allowances.run.is_ending && !self.book().is_ended
    }

    pub(super) fn run_errand(
        &mut self,
        errand: Errand,
        purses: &mut Option<Vec<PurseId>>,
        since: Tick,
    ) -> Progress {
        std::mem::take(&mut self.allowances.run.delivered).iter().for_each(|it| self.receive(it));
        let progress = match errand {
            Errand::Count => self.check(since, false),
            Errand::Tend | Errand::Renew | Errand::Levy(_) if !self.book().is_ended => {
                self.tend_as_a_visitor(errand, since)
            }
            Errand::Recall(generation) | Errand::Collect(generation) if !self.book().is_ended => {
                match self.tend_common() {
                    Progress::Done => self.take_all(generation),
                    Progress::Blocked if errand == Errand::Recall(generation) => {
                        self.take_all(generation).max(Progress::Blocked)
                    }
                    progress => progress,
                }
            }
            _ => self.end_it(purses, since),
        };
        let is_stalled =
            progress == Progress::Blocked && !self.lanes.iter().any(|it| it.live.is_running);
        // A goal ends at a blocked visit. If it did at a stalled one, no short command would ever see that fail.
        self.allowances.run.is_blocked =
            progress == Progress::Blocked && (!is_stalled || planted!(self, LeavesAStalledVisit));
        let stalled = is_stalled.then(|| self.allowances.run.stalled.unwrap_or(self.now));
        self.allowances.run.stalled = stalled;
        if stalled.is_some_and(|since| self.has_come(after(since, self.patience))) {
            self.fail(Cause::Lasting, false);
        }
        let waits = match errand {
            Errand::Recall(_) => is_stalled,
            errand => matches!(errand, Errand::Collect(_)),
        } || self.allowances.run.is_ending;
        Progress::working_if(
            progress == Progress::Working || progress == Progress::Blocked && waits,
        )
    }

    fn end_it(&mut self, purses: &mut Option<Vec<PurseId>>, since: Tick) -> Progress {
        self.allowances.run.is_ending = true;
        if self.has_to_end()
            && let Some(progress) = self.file_common(Amendment::default())
        {
            return progress;
        }
        let gathering = self.gather(purses, since);
        if gathering != Progress::Done {
            return gathering;
        }
        if !self.others().any(|it| self.may_hold_money(it.1)) {
            return self.take_all(Generation::MAX);
        }
        (*purses, self.allowances.run.rounds) = (None, self.allowances.run.rounds + 1);
        match self.allowances.run.rounds > ROUNDS {
            true => self.fail(Cause::Lasting, false),
            false => _ = self.tick(),
        }
        Progress::Working
    }

    /// Spends each lane up to that `generation` under the owner's key, and looks up those that other visits took.
    fn take_all(&mut self, generation: Generation) -> Progress {
        let is_new = |it: &&Note| {
            !self.allowances.run.seen.contains(&it.ticket)
                && !self.is_next(it.ticket)
                && self.scene.is_worth_moving(&Note::clone(it).into())
                && !planted!(self, OverlooksTakenLanes)
        };
        for note in Vec::from_iter(self.book().taken.iter().filter(is_new).cloned()) {
            self.put(Place::Common, note.into(), false);
        }
        let is_due = |lane: &&Lane| {
            matches!(lane.place, Place::Common | Place::Arriving(..))
                && self.scene.schedule.of(lane.born()) <= generation
        };
        let mut progress = Progress::Done;
        for key in keys(self.lanes.iter().filter(is_due)) {
            if self.lanes[key].is_movable(&self.scene) {
                self.take_lane(key);
            }
            progress = progress.max(self.progress_of(&self.lanes[key]));
        }
        progress
    }

    /// Takes a step towards spending a free lane under the owner's key.
    pub(super) fn take_lane(&mut self, key: Key) {
        // A transfer names its ticket's number, which the last move changes.
        let has_a_transfer = self.lanes[key].tip.incoming.is_some();
        self.built_in(key, if has_a_transfer { Purpose::Renew } else { Purpose::TakeBack }, None);
    }

    /// The lane of a job whose ticket the allowance's owner could have taken, and whether that is its hold's source.
    fn takeable_lane(&self, job: JobId) -> Option<(&Lane, bool)> {
        if let Some(visitor) = self.visitor(job) {
            return visitor.takeable_lane(job);
        }
        let task = &self.jobs.get(job)?.task;
        let lane = &self.lanes[task.lane()?];
        let is_common = !matches!(lane.place, Place::Held(_) | Place::Closing(_) | Place::Payout);
        (is_common && !lane.tip.is_entry()).then_some((lane, matches!(task, Task::Trace(_))))
    }

    /// Whether the allowance's owner could have taken the ticket that a job is about.
    pub fn is_takeable(&self, job: JobId) -> bool {
        self.takeable_lane(job).is_some() || self.is_a_count(job)
    }

    /// A holder's count of a closed purse follows its money into the common one.
    fn is_a_count(&self, job: JobId) -> bool {
        self.jobs.get(job).is_some_and(|it| matches!(it.task, Task::Count(..)))
    }

    /// The note of that ticket. That of a merge's source is known only to whoever follows its own lane.
    pub fn takeable_note(&self, job: JobId) -> Option<&Note> {
        self.takeable_lane(job).filter(|(_, is_a_source)| !is_a_source)?.0.tip.funds.note()
    }

    /// Ends a job whose [takeable](Self::is_takeable) ticket was spent under another key than the allowance's. If that
    /// is the owner's, a visitor's driver gives the `next` note.
    pub fn was_taken(&mut self, job: JobId, next: Option<Note>, now: Millis) {
        self.now = now;
        if self.is_a_count(job) {
            return self.ended(job, Ending::Running, now);
        }
        let Some((lane, is_a_source)) = self.takeable_lane(job) else { return };
        let note = lane.tip.funds.note().expect("it is no entry").clone();
        if let Some(visitor) = self.visitor_mut(job) {
            visitor.was_taken(job, None, now);
            return next.into_iter().for_each(|next| self.brought(job, next));
        }
        self.take(job);
        let key = self.lanes.find(note.ticket).expect("it was just there");
        if is_a_source {
            // The spend that takes a lane sends nothing.
            return self.lanes.end_hold(key, None);
        }
        self.fall_behind();
        let place = self.lanes[key].place;
        if let Place::Returning(_) = place {
            // A page lists it by now, and only that page knows the rest.
            self.lanes.touch(key, |live| live.pause.fail(now));
            self.fail(Cause::Passing, true);
            return self.doubt(key);
        }
        let source = self.lanes.remove(key).tip.address().expect("it is no entry");
        self.end_holds(place, source, None);
        self.allowances.run.seen.insert(note.ticket);
        if place == Place::Common && !planted!(self, ForgetsATakenLane) {
            let taken = &mut self.edit_book().taken;
            taken.retain(|it| it.ticket != note.ticket);
            taken.drain(..taken.len().saturating_sub(TAKEN - 1));
            taken.push(note);
        }
    }
}
