//! The owner's visits to its allowances (L3, L6).
//!
//! A *visitor* is a second [`Purses`] under the allowance's key. It is never saved, and shares no lane with the owner's.
//! So whatever a holder writes, all that reaches the owner is notes that were read under the owner's own key.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;
use rand::RngExt;

use super::{
    Allowance, AllowanceId, AllowanceOrder, Errand, Lapse, Live, Report, Tended, receipt_of,
    vetting,
};
use crate::purses::jobs::Cause;
use crate::purses::pace::{Backoff, Progress};
use crate::purses::repair::Sign;
use crate::purses::{Effect, Ending, Goal, JobId, Note, Notes, Purses, Setup, Tick};

/// Visitors number their jobs from here on, each in a range of its own.
const FIRST_JOB: JobId = 1 << 63;
const JOB_BITS: u32 = 32;
/// How many visitors in a row must find an allowance altered. One could have met a faulty gateway.
const STRIKES: u8 = 3;
/// The answers that one visitor takes in. An honest fleet's purses need far fewer.
const ANSWERS: u32 = if cfg!(test) { 2_000 } else { 200_000 };

#[derive(Debug, Default)]
pub(super) struct Visits {
    under_way: BTreeMap<AllowanceId, Visit>,
    begun: u64,
    repeated: u64,
    /// When each allowance's last whole visit began.
    last: BTreeMap<AllowanceId, Tick>,
    pauses: BTreeMap<AllowanceId, Backoff>,
    /// The grants that a visit has set out to deliver. One that is too small for a page stays undelivered.
    tried: BTreeSet<TicketId>,
}

#[derive(Debug)]
struct Visit {
    errand: Errand,
    began: Tick,
    epoch: Epoch,
    key: u64,
    /// The allowance's newest grant then.
    last: TicketId,
    visitor: Purses,
    taken: Vec<Note>,
    answers: u32,
    /// It has met what no honest holder leaves behind.
    is_altered: bool,
    /// Why a job of it has failed, if not through the holder's doing.
    failure: Option<Cause>,
    strikes: u8,
}

impl Purses {
    fn visit_of(&self, job: JobId) -> Option<&Visit> {
        let mut visits = self.allowances.visits.under_way.values();
        visits.find(|it| it.visitor.ticks >> JOB_BITS == job >> JOB_BITS)
    }

    fn visit_mut(&mut self, job: JobId) -> Option<&mut Visit> {
        let mut visits = self.allowances.visits.under_way.values_mut();
        visits.find(|it| it.visitor.ticks >> JOB_BITS == job >> JOB_BITS)
    }

    /// How many visits were begun again because an allowance seemed altered. Each is a step towards a goal, though
    /// it may settle no spend.
    pub fn repeated_visits(&self) -> u64 {
        self.allowances.visits.repeated
    }

    /// What the key is derived from under which a job is to be done, if that is an allowance's.
    pub fn allowance_of(&self, job: JobId) -> Option<u64> {
        self.visit_of(job).map(|it| it.key)
    }

    pub(in crate::purses) fn visitor(&self, job: JobId) -> Option<&Self> {
        self.visit_of(job).map(|it| &it.visitor)
    }

    pub(in crate::purses) fn visitor_mut(&mut self, job: JobId) -> Option<&mut Self> {
        self.visit_mut(job).map(|it| &mut it.visitor)
    }

    /// The visitor whose job has been answered, if the answer `is_fit` to give it.
    fn visitor_if(&mut self, job: JobId, is_fit: impl FnOnce() -> bool) -> Option<&mut Self> {
        let is_trusting = planted!(self, TrustsAHolder);
        let visit = self.visit_mut(job)?;
        visit.answers += 1;
        visit.is_altered |= !is_trusting && (visit.answers > ANSWERS || !is_fit());
        (!visit.is_altered).then_some(&mut visit.visitor)
    }

    pub(in crate::purses) fn visitor_for_notes(
        &mut self,
        job: JobId,
        notes: &Notes,
    ) -> Option<&mut Self> {
        self.visitor_if(job, || vetting::are_fit_notes(notes))
    }

    pub(in crate::purses) fn visitor_for_page(
        &mut self,
        job: JobId,
        page: Option<&(Epoch, Vec<u8>)>,
    ) -> Option<&mut Self> {
        self.visitor_if(job, || {
            page.is_none_or(|(epoch, text)| vetting::is_a_fit_page(*epoch, text))
        })
    }

    /// The visitor whose job may have met a `failure` of the provider's or this machine's.
    pub(in crate::purses) fn visitor_after(
        &mut self,
        job: JobId,
        failure: Option<Cause>,
    ) -> Option<&mut Self> {
        let visit = self.visit_mut(job)?;
        visit.failure = failure.or(visit.failure);
        Some(&mut visit.visitor)
    }

    /// Call before the end of a job whose note is false, or whose refund ticket cannot be read.
    pub fn disbelieve(&mut self, job: JobId) {
        self.visit_mut(job).into_iter().for_each(|visit| visit.is_altered = true);
    }

    /// Takes in a note that a visit has put under the owner's key.
    pub(super) fn brought(&mut self, job: JobId, note: Note) {
        let ordered = self.allowances.visits.under_way.get(&self.allowances.returns.0);
        if ordered.map(|it| it.key) == self.allowance_of(job) && !self.lists(receipt_of(&note)) {
            self.allowances.returns.1.insert(Some(receipt_of(&note)), note.amount.nanos());
        }
        // The visit may be cut off, and the money must not count in both places.
        let (key, is_new) = (self.allowance_of(job), !self.has_received(&note));
        let source = self.edit_book().open.values_mut().filter(|it| Some(it.key) == key && is_new);
        source.for_each(|it| it.left = it.left.saturating_sub(note.amount.nanos()));
        self.receive(&note);
        let taken = &mut self.visit_mut(job).expect("it is a visitor's").taken;
        taken.retain(|it| it.ticket != note.ticket);
        taken.push(note);
    }

    /// Begins a visit, unless one with such an errand is under way.
    pub(super) fn visit(&mut self, number: AllowanceId, errand: Errand) -> Progress {
        let visits = &self.allowances.visits;
        match visits.under_way.get(&number).filter(|it| it.errand >= errand) {
            Some(visit) if visit.visitor.allowances.run.is_blocked => return Progress::Blocked,
            Some(_) => {}
            None => {
                if self.is_over(visits.pauses.get(&number).copied().unwrap_or_default()) {
                    self.begin_visit(number, errand, 0);
                }
            }
        }
        Progress::Working
    }

    fn begin_visit(&mut self, number: AllowanceId, errand: Errand, strikes: u8) {
        let Some(Allowance { key, last, undelivered, .. }) = self.book().open.get(&number).cloned()
        else {
            return;
        };
        let (patience, seed) = (self.patience, self.random.random());
        let setup = Setup { created: None, stays: false, patience, seed };
        let (mut visitor, began) = (Self::new(setup, self.scene.clone(), self.now), self.tick());
        self.allowances.visits.begun += 1;
        visitor.ticks = FIRST_JOB + (self.allowances.visits.begun << JOB_BITS);
        #[cfg(test)]
        (visitor.mistake = self.mistake);
        undelivered.iter().for_each(|note| visitor.receive(note));
        visitor.allowances.run.delivered = self.delivered_to(number);
        visitor.want(0, Goal::Allowances(AllowanceOrder::Run(errand)), self.now);
        let (taken, answers, is_altered, failure) = Default::default();
        let visit = Visit {
            errand,
            began,
            epoch: self.scene.epoch,
            key,
            last,
            visitor,
            taken,
            answers,
            is_altered,
            failure,
            strikes,
        };
        self.allowances.visits.under_way.insert(number, visit);
    }

    /// Those of an allowance that no recall has taken back.
    pub(super) fn delivered_to(&self, number: AllowanceId) -> Vec<Note> {
        let (scene, open) = (&self.scene, self.book().open.get(&number));
        let Some(&Allowance { key, born: Some(born), .. }) = open else { return Vec::new() };
        let own = self.common.repair.delivered_to(key);
        let is_in_it = |it: &&Note| {
            scene.is_alive(it.born) && scene.schedule.of(it.born) == scene.schedule.of(born)
        };
        own.filter(is_in_it).cloned().collect()
    }

    pub(super) fn is_being_ended(&self, number: AllowanceId) -> bool {
        let Live { visits, reports, .. } = &self.allowances;
        visits.under_way.get(&number).is_some_and(|it| it.errand == Errand::End)
            || reports.get(&number).is_some_and(|it| it.recalled.is_none())
    }

    /// Whether all of these generations' money that has yet to come back from allowances waits for holders' calls.
    pub(in crate::purses) fn are_recalls_blocked(&self, is_of_it: impl Fn(Epoch) -> bool) -> bool {
        let is_blocked = |number| {
            let visit = self.allowances.visits.under_way.get(number);
            visit.is_some_and(|it| it.visitor.allowances.run.is_blocked)
        };
        let mut due = self.book().open.iter().filter(|it| it.1.born.is_some_and(&is_of_it));
        due.all(|it| is_blocked(it.0)) && !self.book().set_aside.iter().any(|it| is_of_it(it.born))
    }

    pub(super) fn has_to_deliver(&self, allowance: &Allowance) -> bool {
        let is_tried = self.allowances.visits.tried.contains(&allowance.last);
        !allowance.undelivered.is_empty() && !allowance.is_altered && !is_tried
    }

    pub(super) fn count_allowances(&mut self, since: Tick) -> Progress {
        self.count_these(self.book().open.keys().copied().collect(), since)
    }

    /// Counts those whose money may have expired.
    pub(in crate::purses) fn count_lapsed_allowances(&mut self, since: Tick) -> Progress {
        let lapsed =
            self.book().kept().filter(|it| !self.scene.is_alive(it.1.tended.oldest(&self.scene)));
        self.count_these(lapsed.map(|it| *it.0).collect(), since)
    }

    fn count_these(&mut self, mut due: Vec<AllowanceId>, since: Tick) -> Progress {
        due.retain(|number| self.allowances.visits.last.get(number) < Some(&since));
        Progress::of(due.into_iter().map(|number| self.visit(number, Errand::Count)))
    }

    /// Takes each visit one step on, and passes its jobs to the driver.
    pub(in crate::purses) fn poll_visitors(&mut self) {
        let now = self.now;
        for (number, mut visit) in std::mem::take(&mut self.allowances.visits.under_way) {
            visit.is_altered |= !vetting::are_fit_lanes(&visit.visitor);
            let (visitor, mut end) = (&mut visit.visitor, visit.is_altered.then_some(false));
            let was_blocked = visitor.allowances.run.is_blocked;
            visitor.observe(self.scene.clone());
            for effect in if end.is_none() { visitor.poll(now) } else { Vec::new() } {
                match effect {
                    Effect::Spend(_) | Effect::Look { .. } | Effect::Read { .. } => {
                        self.effects.push(effect)
                    }
                    Effect::WantsMore { job } => {
                        visitor.ended(job, Ending::NotFound, now);
                        self.tick();
                    }
                    Effect::Stop { .. } => {
                        visit.failure = Some(Cause::Unreachable);
                        self.effects.push(effect);
                    }
                    Effect::Done { is_whole, .. } => end = Some(is_whole),
                    _ => {}
                }
            }
            if end.is_some() || was_blocked != visitor.allowances.run.is_blocked {
                self.is_stirred = true;
                self.tick();
            }
            match end {
                Some(is_whole) => self.end_visit(number, visit, is_whole),
                None => {
                    visitor.wake_at().inspect(|at| self.wake(*at));
                    self.allowances.visits.under_way.insert(number, visit);
                }
            }
        }
    }

    fn end_visit(&mut self, number: AllowanceId, visit: Visit, is_whole: bool) {
        let Visit { epoch: then, errand, began, last, failure, strikes, .. } = visit;
        let Visit { visitor, taken, is_altered, .. } = visit;
        let (now, epoch) = (self.now, self.scene.epoch);
        // A visit that fails with no job failing has been led in circles, unless its head was old.
        let failure = failure.or((then != epoch).then_some(Cause::Passing));
        match failure.filter(|_| !is_altered && !planted!(self, WritesOffAtAnyFailure)) {
            _ if is_whole => {}
            Some(cause) => {
                self.allowances.visits.pauses.entry(number).or_default().fail(now);
                return self.fail(cause, matches!(errand, Errand::Recall(_)));
            }
            None if strikes + 1 < STRIKES => {
                self.allowances.visits.repeated += 1;
                return self.begin_visit(number, errand, strikes + 1);
            }
            None => {}
        }
        let visits = &mut self.allowances.visits;
        visits.pauses.remove(&number);
        visits.last.insert(number, began);
        visits.tried.extend((errand >= Errand::Tend).then_some(last));
        if errand >= Errand::Tend {
            self.allowances.tendings.insert(number, (errand, began, then));
        }
        // A store forgets only its last moments.
        let is_safe = |note: &Note| note.born + 1 < then && visitor.lists(receipt_of(note));
        self.mind(Sign::Safe(&is_safe));
        if let Some(Allowance { key, undelivered, .. }) = self.book().open.get(&number).cloned() {
            let delivered = undelivered.iter().filter(|it| visitor.lists(receipt_of(it)));
            delivered.for_each(|note| self.mind(Sign::Delivered(key, note)));
        }
        let delivered = if is_whole { self.delivered_to(number) } else { Vec::new() };
        let is_current = self.common.live.caught_up > 0 && !self.common.is_behind;
        let Some(allowance) = self.edit_book().open.get_mut(&number) else { return };
        allowance.is_altered = !is_whole;
        allowance.undelivered.retain(|note| !delivered.contains(note));
        allowance.undelivered.extend(delivered);
        allowance.undelivered.retain(|note| !visitor.lists(receipt_of(note)));
        if is_whole && allowance.last == last {
            let (totals, oldest) = (visitor.totals(), allowance.tended.oldest(&visitor.scene));
            let left = (totals.balance + totals.pending).min(allowance.allowed);
            // A merge that is half followed lacks its transfer.
            let left = if totals.is_torn { left.max(allowance.left) } else { left };
            let gone = allowance.left.saturating_sub(left);
            // Once its pages are gone, nothing shows how much of it was spent.
            let expired = match visitor.common.last {
                _ if visitor.scene.is_alive(oldest) => 0,
                None => gone,
                Some(_) => gone.min(totals.lapsed + totals.written_off),
            };
            // A page that this device has yet to read may say that the money was recalled.
            if expired > 0 && !is_current {
                return;
            }
            (allowance.left, allowance.tended) =
                (left, Tended::new(visitor.lasts_from(&totals, oldest), &visitor.scene));
            let lapse = Lapse { grant: last, expired, left };
            self.effects.extend((expired > 0).then_some(Effect::AllowanceLapsed(lapse)));
        }
        let recalled = match errand {
            _ if visitor.allowances.run.is_ending => None,
            Errand::Count | Errand::Tend | Errand::Renew | Errand::Levy(_) => return,
            Errand::Recall(generation) | Errand::Collect(generation) => {
                is_whole.then_some(generation)
            }
            Errand::End => None,
        };
        let is_partial = visitor.allowances.run.is_blocked;
        self.allowances.reports.insert(number, Report { last, recalled, is_partial, taken });
    }
}
