//! Keeping allowances alive, and with them the owner's pages, which alone have their keys (L3, L8).

use quietmeter_protocol::Epoch;
use serde::{Deserialize, Serialize};

use super::{Allowance, AllowanceId, Allowances, Errand};
use crate::purses::lanes::Place;
use crate::purses::pace::Progress;
use crate::purses::{Mark, Purpose, Purses, Scene, Tick, Totals};

/// How old an allowance's money is. Release 0.4.0 stores the epoch of its last visit, which leaves notes of the two
/// periods before alone. So this one stores the epoch of a visit that would promise as much.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tended(Epoch);

impl Tended {
    pub fn new(oldest: Epoch, scene: &Scene) -> Self {
        Self(oldest + 2 * scene.period_length() - 1)
    }

    /// Neither its notes nor the pages that lead to them are older than this.
    pub fn oldest(self, scene: &Scene) -> Epoch {
        (self.0 + 1).saturating_sub(2 * scene.period_length())
    }
}

impl Allowances {
    /// Those that have money which the owner can keep alive.
    pub(super) fn kept(&self) -> impl Iterator<Item = (&AllowanceId, &Allowance)> {
        self.open.iter().filter(|(_, it)| it.left > 0 && !it.is_altered)
    }

    /// What a visit by release 0.4.0 in `epoch` stores.
    #[cfg(test)]
    pub fn tend_as_of_old(&mut self, epoch: Epoch) {
        self.open.values_mut().for_each(|it| it.tended = Tended(epoch));
    }

    /// The epoch from which all of their money lasts a lifetime.
    pub fn oldest(&self, scene: &Scene) -> Option<Epoch> {
        let set_aside = self.set_aside.iter().map(|it| it.born);
        self.kept()
            .map(|it| it.1.tended.oldest(scene))
            .chain(set_aside)
            .filter(|it| scene.is_alive(*it))
            .min()
    }

    /// One that does not last a lifetime from `epoch`.
    pub fn older_than(&self, epoch: Epoch, scene: &Scene) -> Option<AllowanceId> {
        self.kept().find(|it| it.1.tended.oldest(scene) < epoch).map(|it| *it.0)
    }
}

impl Purses {
    pub(super) fn make_due_visits(&mut self) -> Progress {
        let due = |(number, it): (&AllowanceId, &Allowance)| {
            let scene = &self.scene;
            let collection =
                it.lagging.keys().next().map(|it| Errand::Collect(scene.schedule.of(*it)));
            let last = self.allowances.tendings.get(number);
            let renewed = last.filter(|it| it.0 >= Errand::Renew).map(|it| it.1);
            let is_ageing = it.tended.oldest(scene) < scene.two_periods_ago()
                && last.is_none_or(|it| it.2 < scene.epoch)
                && !planted!(self, NeglectsAllowances);
            let errand = match it.born.map(|born| scene.schedule.of(born)) {
                _ if self.allowances.reports.contains_key(number) => None,
                Some(generation) if generation < scene.generation() => {
                    Some(Errand::Recall(generation))
                }
                None => collection,
                _ if it.is_altered => collection,
                _ if renewed < self.renewing_since() => Some(Errand::Renew),
                _ if self.calls.waiting() > 0 => collection,
                _ => (is_ageing || self.has_to_deliver(it)).then_some(Errand::Tend).or(collection),
            };
            Some((*number, errand?))
        };
        let due = Vec::from_iter(self.book().open.iter().filter_map(due));
        Progress::of(due.into_iter().map(|(number, errand)| self.visit(number, errand)))
    }

    /// For an owner who cannot pay for a page. Each allowance is asked once in an epoch, the richest first.
    pub(in crate::purses) fn levy(&mut self) -> Progress {
        let (amount, scene) = (2 * self.kept_in_common(), &self.scene);
        let can_pay = |(number, it): &(&AllowanceId, &Allowance)| {
            let last = self.allowances.tendings.get(number);
            it.left > 4 * amount
                && it.born.is_some_and(|born| scene.is_current(born))
                && !matches!(last, Some(&(Errand::Levy(_), _, epoch)) if epoch == scene.epoch)
        };
        let richest = self.book().kept().filter(can_pay).max_by_key(|it| it.1.left);
        richest.map(|it| *it.0).map_or(Progress::Done, |it| self.visit(it, Errand::Levy(amount)))
    }

    pub(super) fn tend_as_a_visitor(&mut self, errand: Errand, since: Tick) -> Progress {
        let (start, common) = (self.scene.period_start(), self.tend_common());
        self.rescue();
        if common == Progress::Working {
            return common;
        }
        let old = if errand == Errand::Tend { self.scene.two_periods_ago() } else { start };
        match (common.max(self.keep(since, start, old)), errand) {
            (Progress::Done | Progress::Blocked, Errand::Levy(amount)) => self.pay_levy(amount),
            (progress, _) => progress,
        }
    }

    fn pay_levy(&mut self, amount: u64) -> Progress {
        let turning = self.progress_at(Place::Common);
        if turning == Progress::Working || !self.allowances.run.seen.is_empty() {
            return turning;
        }
        let lanes = self.lanes.at(Place::Common).filter(|it| it.is_movable(&self.scene));
        match lanes.map(|lane| (lane.value(), lane.key)).filter(|it| it.0 >= amount / 2).min() {
            Some((value, key)) if value <= 2 * amount => self.take_lane(key),
            Some((_, key)) => _ = self.split(key, Purpose::Return, (1, amount), Mark::SamePurse),
            None => return self.close_for(2 * amount),
        }
        Progress::Working
    }

    /// For a visitor with these `totals`: the epoch from which its money can be found and spent for a lifetime. Its
    /// pages are `known` to be no older than that.
    pub(super) fn lasts_from(&self, totals: &Totals, known: Epoch) -> Epoch {
        let scene = &self.scene;
        // A visitor is never saved, so the next one has only the signposts to begin from.
        let paged = self.signposted_in().max(known);
        match totals.last_epoch {
            Some(last) if totals.balance > 3 * self.common_page_cost() => {
                paged.min(last.saturating_sub(scene.lifetime))
            }
            // What cannot pay for its own pages is dust.
            _ => scene.period_start(),
        }
    }
}
