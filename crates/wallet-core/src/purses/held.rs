//! The purses that this device pays calls from: their pages, and keeping them tidy (F4).

use quietmeter_protocol::{Epoch, FilingOutcome};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::amending::Amendment;
use super::encoding::encode;
use super::jobs::Cause;
use super::lanes::{Lane, Place, Shelf};
use super::pace::{Backoff, Progress};
use super::pages::{TEXT_BYTES, Text};
use super::repair::Sign;
use super::{Key, Note, PageId, Paper, Purpose, PurseId, Purses, limits};
use crate::limits::IDLE;
use crate::{Millis, after, elapsed};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Held {
    /// The calls that its last page lacks.
    calls: u32,
    /// The period of that page, and the count of the next one in that period.
    next: (u32, u64),
    pub paged_at: Millis,
    /// The birth of the oldest note in that page.
    pub paged_oldest: Epoch,
    pub used_at: Millis,
    /// The most that a call has needed of a lane, for as long as the purse has so much.
    pub need: u64,
    #[serde(skip)]
    pub key: Key,
    #[serde(skip)]
    live: Live,
}

#[derive(Clone, Copy, Debug, Default)]
struct Live {
    /// When the page that is due is to be filed.
    moment: Option<Millis>,
    /// The calls that the page which is on its way has.
    covered: u32,
    pause: Backoff,
}

impl Held {
    /// Whether it has had some calls, and too few for its first page.
    pub fn has_paid_for_few_calls(&self) -> bool {
        self.next == (0, 0) && (1..limits::LEAST_CALLS).contains(&self.calls)
    }

    pub fn end_pause(&mut self) {
        self.live.pause.end();
    }
}

/// The calls after which the page of a purse with so many lanes is due.
pub(super) fn calls_per_page(lanes: u32) -> u32 {
    limits::LEAST_CALLS.max(limits::CALLS_PER_LANE * lanes)
}

impl Purses {
    pub(super) fn edit_held(&mut self, purse: PurseId) -> Option<&mut Held> {
        let held = self.held.get_mut(&purse)?;
        self.dirty.insert(held.key, Some(purse));
        Some(held)
    }

    /// For a draw that this device has won. That spend stands for the purse's first page.
    pub(super) fn take_purse(&mut self, purse: PurseId, lanes: &[Note]) {
        if self.held.contains_key(&purse) || self.closings.contains_key(&purse) {
            return;
        }
        let (now, key, paged_oldest) = (self.now, self.new_key(), lanes[0].born);
        let held = Held { paged_at: now, used_at: now, paged_oldest, key, ..Held::default() };
        self.held.insert(purse, held);
        self.edit_held(purse);
        lanes.iter().for_each(|note| _ = self.put(Place::Held(purse), note.clone().into(), true));
        self.mind(Sign::Drawn(purse));
        self.common.live.has_drawn = true;
    }

    /// Stops holding a purse, and tells the common purse what is known of it.
    pub(super) fn let_go(&mut self, purse: PurseId) {
        self.edit_held(purse);
        let Some(held) = self.held.remove(&purse) else { return };
        let value = self.lanes.sum(Place::Held(purse)).value;
        self.mind(Sign::LetGo(purse));
        if let Some(listed) =
            self.edit_common().listing.purses.get_mut(&purse).filter(|it| it.basis().is_none())
        {
            (listed.most, listed.fresh) =
                (listed.most.min(value), listed.fresh.max(held.paged_oldest));
        }
    }

    /// F6: another copy has been in the purse, or may have been. It is closed when its money is needed.
    pub(super) fn lose(&mut self, purse: PurseId) {
        self.let_go(purse);
        self.abandon(Place::Held(purse));
    }

    /// For an expired lane. While the head is alive and unspent, no page can know more about that lane.
    pub(super) fn expire_in(&mut self, purse: PurseId, key: Key) {
        let (head, now) = (self.lanes.head_of(purse, Place::Held(purse)), self.now);
        let Some(head) = head.filter(|it| self.scene.is_alive(self.lanes[*it].born())) else {
            return self.close_own(purse);
        };
        if self.lanes[head].live.doubted == 0 {
            self.doubt(head);
        }
        match self.lanes[head].is_unchecked {
            true => self.lanes.touch(key, |live| live.pause.fail(now)),
            false => self.write_off(key, true),
        }
    }

    pub(super) fn unlisted_purses(&self) -> Vec<PurseId> {
        self.held
            .keys()
            .copied()
            .filter(|it| !self.common.listing.purses.contains_key(it))
            .collect()
    }

    pub(super) fn count_call(&mut self, purse: PurseId, need: u64) {
        let (now, value) = (self.now, self.lanes.sum(Place::Held(purse)).value);
        if let Some(held) = self.edit_held(purse) {
            let need = if held.need <= value { held.need.max(need) } else { need };
            (held.calls, held.used_at, held.need) = (held.calls.saturating_add(1), now, need);
        }
    }

    pub(super) fn is_page_due(&self, purse: PurseId) -> bool {
        let Held { calls, paged_at, used_at, .. } = self.held[&purse];
        calls >= calls_per_page(self.lanes.sum(Place::Held(purse)).lanes as u32)
            || calls > 0 && elapsed(paged_at, used_at) >= limits::PAGE_AGE
    }

    /// Files the pages that calls have made due. A device that `stays` picks a random moment for each.
    pub(super) fn file_due_pages(&mut self, stays: bool) -> Progress {
        let mut progress = Progress::Done;
        for purse in Vec::from_iter(self.held.keys().copied()) {
            if !self.is_page_due(purse) {
                continue;
            }
            let most = calls_per_page(self.lanes.sum(Place::Held(purse)).lanes as u32);
            let (Held { calls, live, .. }, now) = (&self.held[&purse], self.now);
            if stays && *calls < most + most / 2 {
                let spread = limits::PAGE_SPREAD.as_millis() as Millis;
                let moment =
                    live.moment.unwrap_or_else(|| now + self.random.random_range(0..=spread));
                self.held.get_mut(&purse).expect("it was just there").live.moment = Some(moment);
                if !self.has_come(moment) || self.calls.waiting() > 0 {
                    continue;
                }
            }
            progress = progress.max(self.file_purse(purse));
        }
        progress
    }

    /// Only the head pays, so a copy that has missed a page cannot write one.
    fn file_purse(&mut self, purse: PurseId) -> Progress {
        let place = Place::Held(purse);
        let head = self.lanes.head_of(purse, place);
        let Some(mut head) = head.filter(|key| self.scene.is_alive(self.lanes[*key].born())) else {
            self.close_own(purse);
            return Progress::Working;
        };
        if planted!(self, AnyLanePaysForAPursePage) {
            let others = self.lanes.at(place).filter(|it| it.is_movable(&self.scene));
            head = others.map(|it| it.key).last().unwrap_or(head);
        }
        if !self.lanes[head].is_free(&self.scene) {
            return self.progress_of(&self.lanes[head]);
        }
        if self.jobs.is_filing(|it| matches!(it, PageId::Purse { purse: it, .. } if it == purse))
            || !self.is_over(self.held[&purse].live.pause)
        {
            return Progress::Working;
        }
        let text = encode(&Text::Purse(self.lanes.tips_at(place)));
        let cost = self.scene.page_cost(text.len());
        if text.len() > TEXT_BYTES {
            return Progress::working_if(self.merge_all(place, |lane| !lane.is_head()) > 0);
        }
        if self.lanes[head].value() <= cost + self.scene.merge_cost() {
            return self.refill_head(purse, head, cost);
        }
        let (period, oldest) = (self.scene.period(), self.oldest_in(place));
        let held = self.held.get_mut(&purse).expect("it was just there");
        held.live.covered = held.calls;
        let count = if held.next.0 == period { held.next.1 } else { 0 };
        let paper = Paper {
            id: PageId::Purse { purse, period, count },
            floor: self.scene.period_start(),
            text,
        };
        self.file(head, paper, oldest, Amendment::default());
        Progress::Working
    }

    /// A lane that has just begun to pay for a call is renewed by that call.
    pub(super) fn oldest_in(&self, place: Place) -> Epoch {
        let is_excused = |lane: &Lane| {
            self.progress_of(lane) == Progress::Blocked && lane.born() + 2 >= self.scene.epoch
        };
        self.oldest_of(self.lanes.at(place).filter(|it| !is_excused(it)).map(|it| &it.tip))
    }

    fn refill_head(&mut self, purse: PurseId, head: Key, cost: u64) -> Progress {
        let is_rich =
            |lane: &Lane| !lane.is_head() && lane.value() > 2 * (cost + self.scene.merge_cost());
        let rich = self.lanes.at(Place::Held(purse)).filter(|it| is_rich(it));
        let free = rich.clone().filter(|it| it.is_free(&self.scene));
        let free = free.min_by_key(|it| (it.home() != 0, it.value()));
        let free = free.filter(|it| it.home() == 0 || self.jobs.count(Purpose::Merge) == 0);
        let waiting = Progress::of(rich.map(|it| self.progress_of(it)));
        match free.map(|it| it.key) {
            _ if self.lanes[head].value() <= self.scene.cost(1) => self.close_own(purse),
            Some(source) => self.hold(head, source),
            None if waiting != Progress::Done => return waiting,
            None => self.close_own(purse),
        }
        Progress::Working
    }

    pub(super) fn purse_page_ended(
        &mut self,
        purse: PurseId,
        (period, count): (u32, u64),
        oldest: Epoch,
        outcome: FilingOutcome,
    ) {
        let now = self.now;
        if outcome == FilingOutcome::Unknown {
            self.fail(Cause::Passing, false);
        }
        let Some(held) = self.edit_held(purse) else { return };
        match outcome {
            // It is tried again under the same name, since a search stops at the first that is free.
            FilingOutcome::Unknown => held.live.pause.fail(now),
            FilingOutcome::Taken => held.next = (period, count + 1),
            FilingOutcome::Filed => {
                (held.next, held.paged_at, held.paged_oldest) = ((period, count + 1), now, oldest);
                (held.calls, held.live) =
                    (held.calls.saturating_sub(held.live.covered), Live::default());
                self.mind(Sign::Paged(Place::Held(purse)));
            }
        }
    }

    /// Renews the lanes of held purses that were born `before` that epoch, and then files their pages (F7).
    pub(super) fn renew_held(&mut self, before: Epoch) -> Progress {
        let mut progress = Progress::Done;
        for purse in Vec::from_iter(self.held.keys().copied()) {
            let place = Place::Held(purse);
            let is_paged = self.held[&purse].paged_oldest >= before && !self.needs_a_page(place);
            if is_paged || !self.scene.is_current(purse.opened()) {
                continue;
            }
            let renewing = self.renew(place, before);
            let is_renewed = renewing != Progress::Working && self.oldest_in(place) >= before;
            progress = progress.max(if is_renewed { self.file_purse(purse) } else { renewing });
        }
        progress
    }

    /// Renews the lanes in `place` that were born `before` that epoch.
    pub(super) fn renew(&mut self, place: Place, before: Epoch) -> Progress {
        self.renew_among(self.lanes.keys_at(place), before)
    }

    /// The oldest go first, and renewals of younger lanes do not hold them up. Otherwise a device that cannot renew all
    /// within a period would begin again with the same lanes in each, and let the others expire.
    pub(super) fn renew_among(&mut self, mut lanes: Vec<Key>, before: Epoch) -> Progress {
        let is_old = |key: &Key| self.oldest_of([&self.lanes[*key].tip]) < before;
        let out =
            self.jobs.built_ins().filter(|it| it.1.purpose == Purpose::Renew && is_old(&it.0));
        let mut room = limits::CHORES.saturating_sub(out.count());
        lanes.retain(is_old);
        lanes.sort_by_key(|key| self.lanes[*key].born());
        let mut progress = Progress::Done;
        for key in lanes {
            let is_free = self.lanes[key].is_free(&self.scene);
            if is_free && room > 0 {
                self.built_in(key, Purpose::Renew, None);
                room -= 1;
            }
            progress = progress.max(match is_free {
                true => Progress::Working,
                false => self.progress_of(&self.lanes[key]),
            });
        }
        progress
    }

    /// Gives up the purses that another device has closed, or that have expired lanes, and closes idle ones.
    pub(super) fn review_held(&mut self, may_close: bool) {
        let is_caught_up = self.is_caught_up();
        let mut purses = Vec::from_iter(
            self.held.keys().map(|id| (self.lanes.sum(Place::Held(*id)).value, *id)),
        );
        purses.sort();
        for (rank, (_, purse)) in purses.into_iter().rev().enumerate() {
            let is_still = self.lanes.at(Place::Held(purse)).all(Lane::is_still);
            let is_idle =
                elapsed(self.held[&purse].used_at, self.now) >= IDLE && rank >= limits::KEPT_PURSES;
            if is_caught_up && !self.common.listing.purses.contains_key(&purse) {
                self.lose(purse);
            } else if may_close && is_idle && is_still {
                self.close_own(purse);
            }
        }
    }

    /// Merges lanes that are too worn for any recent call, so that they pay again. This reads only a few.
    pub(super) fn merge_worn(&mut self) {
        let Some(need) = self.calls.least_need(self.now) else { return };
        let worn = |shelf| {
            self.lanes
                .shelf(shelf, 0)
                .take_while(move |it| it.0 < need)
                .take(2 * limits::WORN_LANES)
        };
        let worn =
            [Shelf::Ready, Shelf::Spare, Shelf::Dull].into_iter().flat_map(worn).map(|it| it.1);
        let mut worn = Vec::from_iter(worn.filter(|key| self.lanes[*key].is_movable(&self.scene)));
        if worn.len() >= limits::WORN_LANES && self.jobs.count(Purpose::Merge) < limits::CHORES {
            worn.sort_by_key(|key| self.lanes[*key].place);
            let purses =
                worn.chunk_by(|one, other| self.lanes[*one].place == self.lanes[*other].place);
            Vec::from_iter(purses.map(<[Key]>::to_vec))
                .into_iter()
                .for_each(|it| _ = self.merge(it, limits::CHORES));
        }
    }

    /// Merges the lanes that a burst has left, which would make every page large.
    pub(super) fn merge_idle(&mut self) {
        let now = self.now;
        for purse in Vec::from_iter(self.held.keys().copied()) {
            if self.lanes.sum(Place::Held(purse)).lanes > 2 * limits::DRAW_LANES {
                let is_idle =
                    |lane: &Lane| !lane.is_head() && now >= after(lane.live.used_at, IDLE);
                self.merge_all(Place::Held(purse), is_idle);
            }
        }
    }
}
