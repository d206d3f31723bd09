//! Keeping the money alive, and keeping it findable from the secret alone (F7).

use quietmeter_protocol::Epoch;

use super::amending::Amendment;
use super::jobs::Task;
use super::lanes::{Place, keys};
use super::pace::{Backoff, Progress};
use super::pages::{Sheet, TEXT_BYTES, Text};
use super::{Effect, PageId, Paper, Purses, Tick, limits};
use crate::{Millis, after};

impl Purses {
    /// For a device that stays.
    pub(super) fn tend(&mut self) {
        self.ask_witnesses_once();
        // No call is paid at a fee that is refused, so nothing is got ready for one.
        if !self.is_fee_refused {
            self.file_due_pages(true);
            self.merge_worn();
            self.leave_closed_homes();
        }
        if self.is_stirred && self.may_scan() {
            self.is_stirred = false;
            self.upkeep(self.scene.period_start());
            self.wake(after(self.now, limits::TENDING));
            if self.is_fee_refused {
                return;
            }
            self.merge_idle();
            // No command can reach this device's lanes, so their fees would stay pending until it next needs them.
            self.cancel_built_ins(self.now.saturating_sub(limits::TENDING.as_millis() as Millis));
            // The first call then waits for no draw, and no time ties it to the deposit's entry.
            // Beside another's purse it does wait, or recovering a wallet only to look at it would cost fees.
            let is_without = self.held.is_empty()
                && self.closings.is_empty()
                && self.wishes.is_empty()
                && self.common.listing.purses.is_empty();
            if is_without && !self.common.live.has_drawn && self.calls.waiting() == 0 {
                self.draw(0, 0);
            }
            if self.calls.waiting() == 0 && self.wishes.is_empty() {
                self.move_in();
            }
        }
    }

    /// All that is due in the period that began with the epoch `before`.
    pub(super) fn upkeep(&mut self, before: Epoch) -> Progress {
        self.review_held(!self.is_fee_refused);
        if self.spares_pages(0) {
            return Progress::Done;
        }
        self.rescue();
        let (own, common) = (self.renew_held(before), self.tend_common());
        let period = self.scene.period();
        if self.common.signposted >= Some(period) || common == Progress::Working {
            return own.max(common);
        }
        let signpost = match self.common.live.upkeep.filter(|it| it.0 == period) {
            Some((_, since)) => self.keep(since, before, self.scene.two_periods_ago()),
            None => self.read_signpost(period),
        };
        Progress::of([own, common, signpost])
    }

    /// Renews the lanes that are past half of their lifetime. This waits for nothing else, so that it is done
    /// even if all else fails, or the process never lives long.
    pub(super) fn rescue(&mut self) {
        let before = (self.scene.epoch + 1).saturating_sub(self.scene.lifetime.div_ceil(2));
        let lanes = self.lanes.at(Place::Common).chain(self.held_lanes());
        self.renew_among(keys(lanes), before);
    }

    pub(super) fn merge_common(&mut self) -> Progress {
        let scene = self.scene.clone();
        self.merge_all(Place::Common, |lane| scene.is_current(lane.born()));
        self.progress_at(Place::Common)
    }

    /// Whether the pages that lead to the money are ageing. Only upkeep files signposts, so a wallet that does nothing
    /// but allow or withdraw needs that too, or its words would find nothing.
    pub fn needs_a_signpost(&self) -> bool {
        self.common.last.is_some() && self.signposted_in() < self.scene.two_periods_ago()
    }

    /// The first epoch of the last period that is known to have a signpost.
    pub(super) fn signposted_in(&self) -> Epoch {
        self.common.signposted.map_or(0, |period| period * self.scene.period_length())
    }

    fn read_signpost(&mut self, period: u32) -> Progress {
        let is_out = self.jobs.chores().any(|task| matches!(task, Task::Signpost(_)));
        if !is_out && self.is_over(self.common.live.pause) {
            let (job, page) = (self.start(Task::Signpost(period)), PageId::Signpost { period });
            self.effects.push(Effect::Read { job, page, from: self.scene.period_start() });
        }
        Progress::Working
    }

    pub(super) fn signpost_read(&mut self, period: u32, page: Option<Option<Text>>) {
        self.common.live.pause = Backoff::default();
        let Some(text) = page else { return self.common.live.upkeep = Some((period, self.tick())) };
        self.saw_signpost(period);
        if let Some(Text::Common(Sheet { lineage, number, .. })) = text {
            let last = self.common.last;
            if last.is_none_or(|last| last.0 != lineage) {
                self.edit_common().floor = None;
            }
            if last.is_none_or(|last| last.0 != lineage || last.1 < number) {
                self.fall_behind();
            }
        }
    }

    /// Whether the last common page, or a note in it, is from `before` that epoch.
    pub(super) fn is_page_stale(&self, before: Epoch) -> bool {
        self.common.last.is_none()
            || self.common.floor.unwrap_or(0).min(self.common.paged_oldest) < before
    }

    /// Closes the purses with notes from before the epoch `old`, renews the common lanes from `before`
    /// that one, files a page, and then this period's signpost.
    pub(super) fn keep(&mut self, since: Tick, before: Epoch, old: Epoch) -> Progress {
        if self.catch_up(since) == Progress::Working {
            return Progress::Working;
        }
        let is_old =
            |it: &Self, fresh: Epoch, born: Epoch| fresh < old && it.scene.is_current(born);
        let aged = self.others().filter(|(_, it)| is_old(self, it.fresh, it.born));
        let mut progress = Progress::Done;
        for purse in Vec::from_iter(aged.map(|(id, _)| id)) {
            if self.has_adopted() && self.survey(purse, since) == Progress::Done {
                self.close_other(purse);
            }
            progress = Progress::Working;
        }
        let listed = &self.common.listing.purses;
        let is_closing = self
            .closings
            .keys()
            .filter_map(|id| listed.get(id))
            .any(|it| is_old(self, it.fresh, it.born));
        let is_holding =
            self.held.iter().any(|(id, it)| is_old(self, it.paged_oldest, id.opened()));
        if (is_closing || is_holding) && !planted!(self, SignpostsFirst) {
            progress = progress.max(Progress::Blocked);
        }
        progress = progress.max(self.renew(Place::Common, before));
        if progress != Progress::Done && !planted!(self, SignpostsFirst) {
            return progress;
        }
        let filing = match self.is_page_stale(before) || self.needs_a_page(Place::Common) {
            true => self.file_common(Amendment::renewal()),
            false if self.common.signposted >= Some(self.scene.period()) => Some(Progress::Done),
            false => self.file_signpost(),
        };
        filing.unwrap_or_else(|| match self.close_for_fees() {
            Progress::Done => self.levy(),
            closing => closing,
        })
    }

    fn file_signpost(&mut self) -> Option<Progress> {
        let is_out = self.jobs.is_filing(|page| !matches!(page, PageId::Purse { .. }));
        if is_out || !self.is_over(self.common.live.pause) {
            return Some(Progress::Working);
        }
        let ((lineage, number), epoch) = self.common.last.zip(self.common.floor)?;
        let id = PageId::Signpost { period: self.scene.period() };
        self.file_a_copy(id, self.scene.period_start(), (lineage, number, epoch))
    }

    /// Files what this device knows of the common purse under `id`, as the page of that lineage, number and epoch.
    pub(super) fn file_a_copy(
        &mut self,
        id: PageId,
        floor: Epoch,
        (lineage, number, epoch): (u64, u64, Epoch),
    ) -> Option<Progress> {
        let (tips, listing) = (self.lanes.tips_at(Place::Common), self.common.listing.clone());
        let annex = self.annex_for(&listing);
        let sheet = Sheet { lineage, number, epoch, tips, listing, annex, overflow: Vec::new() };
        let text = match self.after_overflow(sheet.into_pages(self.scene.epoch)) {
            Ok(text) => text,
            Err(progress) => return progress,
        };
        let payer = match self.payer(self.scene.page_cost(text.len())) {
            Ok(payer) if text.len() <= TEXT_BYTES => payer,
            Ok(_) => return None,
            Err(progress) => return progress,
        };
        self.file(payer, Paper { id, floor, text }, epoch, Amendment::default());
        Some(Progress::Working)
    }

    /// For when no lane at hand can pay for a page.
    pub(super) fn close_for_fees(&mut self) -> Progress {
        let enough = 2 * self.common_page_cost();
        let own =
            self.held.keys().find(|id| self.lanes.sum(Place::Held(**id)).value > enough).copied();
        let other =
            self.others().filter(|(_, it)| it.most > enough).map(|(id, it)| (it.born, id)).min();
        match (own, other) {
            _ if self.closings.values().any(|it| !it.is_finished()) => return Progress::Blocked,
            (Some(purse), _) => self.close_own(purse),
            (None, Some((_, purse))) => self.close_other(purse),
            (None, None) => return self.merge_common(),
        }
        Progress::Working
    }
}
