//! S21: a covered seat votes once every other has waived its cover.
//!
//! Here any covered seat may ask, at any time. Production lets only a newcomer, which is one such case.

use super::setting::{Bug, Setting};
use super::state::{At, Listing, State, View};
use super::steps::{Step, Steps};

impl<const N: usize> State<N> {
    /// The only benched seat of `view`, if it is covered.
    fn lone_cover(&self, view: View) -> Option<usize> {
        let is_alone = Self::count(|n| self.listing(n, view).is_benched) == 1;
        (0..N).find(|n| is_alone && self.listing(*n, view).is_covered)
    }

    pub fn is_waived(&self, setting: &Setting, number: usize, view: View) -> bool {
        let needed = if setting.has(Bug::OneWaiverSuffices) { 1 } else { N - 1 };
        Self::count(|n| n != number && self.seats[n].waived >> view & 1 == 1) >= needed
            && self.lone_cover(view) == Some(number)
    }

    /// The view and the seat of the process's waiver.
    fn waiver(&self, at: At) -> Option<(View, usize)> {
        let view = self.node(at).processes[at.2].as_ref()?.memory.waiver?;
        Some((view, self.lone_cover(view).expect("the history goes back to every waiver")))
    }

    pub fn refuses(&self, setting: &Setting, at: At, view: View) -> bool {
        self.waiver(at).is_some_and(|(waived, number)| {
            let (then, now) = (self.listing(number, waived), self.listing(number, view));
            let is_ignored = setting.has(Bug::WaiverBindsNobody)
                || setting.has(Bug::WaiverEndsAtMove) && now.seated != then.seated;
            view > waived && now.is_covered && !is_ignored
        })
    }

    pub fn can_unbench(&self, setting: &Setting, number: usize) -> bool {
        let asks = |n| self.waiver(self.seated(n)).is_some_and(|(_, seat)| seat == number);
        self.is_ledger_up()
            && self.current(number).is_covered
            && (0..N).any(asks)
            && !setting.has(Bug::LedgerKeepsWaivedCover)
    }

    pub fn unbench(&mut self, number: usize) {
        let listing = Listing { is_benched: false, is_covered: false, ..self.current(number) };
        self.change_seat(number, listing);
    }

    pub fn waiver_steps(&self, setting: &Setting, step: Steps<N>) {
        for at in self.processes() {
            let held = self.get(at).memory.waiver;
            for view in self.views_of(setting, at) {
                // A process that skips the view that ends a cover refuses the next cover.
                if held.is_some_and(|waived| waived < view) {
                    step(Step::Adopt(at, view), &|next| next.adopt(setting, at, view));
                }
                let Some(number) = self.lone_cover(view) else { continue };
                let is_caught_up = |at| self.is_named(at, view) && self.get(at).is_voter;
                let is_asked = self.processes().any(|it| it.0 == number && is_caught_up(it));
                // The covered seat writes it down too, once all the others have.
                let is_due = at.0 != number || self.is_waived(setting, number, view);
                if is_asked && is_due && is_caught_up(at) && held != Some(view) {
                    step(Step::Waive(at, view), &|next| next.waive(setting, at, number, view));
                }
            }
        }
        for number in (0..N).filter(|number| self.can_unbench(setting, *number)) {
            step(Step::Unbench(self.seated(number)), &|next| next.unbench(number));
        }
    }

    fn waive(&mut self, setting: &Setting, at: At, number: usize, view: View) {
        self.adopt(setting, at, view);
        self.get_mut(at).memory.waiver = Some(view);
        if !setting.has(Bug::WaiverBeforeSync) {
            self.acknowledge(at);
        }
        self.seats[at.0].waived |= u16::from(at.0 != number) << view;
        self.seats[number].is_exposed |= self.is_waived(setting, number, view);
    }
}
