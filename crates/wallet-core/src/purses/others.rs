//! What a device finds out about the purses that others hold, short of closing them.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;

use super::count::Count;
use super::jobs::Task;
use super::note::Tip;
use super::pace::Progress;
use super::pages::{Listed, Text};
use super::search::Subject;
use super::{Effect, PurseId, Purses, Scene, Tick, limits};
use crate::{Millis, elapsed};

#[derive(Debug, Default)]
pub(super) struct Others {
    /// When the newest search for each purse's last page began.
    pub surveyed: BTreeMap<PurseId, Tick>,
    pub counts: BTreeMap<PurseId, Count>,
    /// The purses of this wallet's other processes, and the tickets that they are drawing from.
    pub neighbours: BTreeSet<TicketId>,
    /// When the driver last took over the wallet's free slots.
    pub adopted_at: Option<Millis>,
}

/// The lanes of a page, but for those that had expired before it was filed.
fn unexpired(tips: &[Tip], scene: &Scene) -> Vec<Tip> {
    let filed = tips.iter().map(Tip::born).max().unwrap_or(0);
    tips.iter().filter(|it| it.born().saturating_add(scene.lifetime) >= filed).cloned().collect()
}

impl Purses {
    /// The purses that this device neither holds nor is closing.
    pub(super) fn others(&self) -> impl Iterator<Item = (PurseId, &Listed)> {
        let all = self.common.listing.purses.iter().map(|(id, listed)| (*id, listed));
        all.filter(|(id, _)| !self.held.contains_key(id) && !self.closings.contains_key(id))
    }

    /// Whether the driver has lately taken over the wallet's free slots, whose purses need no closing.
    pub(super) fn has_adopted(&mut self) -> bool {
        let has =
            self.others.adopted_at.is_some_and(|at| elapsed(at, self.now) < limits::SLOT_MEMORY);
        if !has && !self.jobs.chores().any(|task| matches!(task, Task::Adopt)) {
            let job = self.start(Task::Adopt);
            self.effects.push(Effect::WantsMore { job });
        }
        has
    }

    /// Reads the newest page of another's purse, unless that has been done `since` then.
    pub(super) fn survey(&mut self, purse: PurseId, since: Tick) -> Progress {
        let has_pages = self.common.listing.purses[&purse].basis().is_none();
        let is_due =
            has_pages && self.others.surveyed.get(&purse).is_none_or(|began| *began < since);
        if is_due
            && !self.searches.contains_key(&Subject::Purse(purse))
            && self.searches.len() < limits::LOOKS
        {
            self.search(Subject::Purse(purse));
        }
        Progress::working_if(is_due)
    }

    /// Takes in the end of a search for a purse's newest page.
    pub(super) fn purse_found(&mut self, purse: PurseId, text: Option<Text>, began: Tick) {
        let tips = if let Some(Text::Purse(tips)) = text { Some(tips) } else { None };
        self.others.surveyed.insert(purse, began);
        if self.is_counting() {
            self.count_from(purse, tips.as_ref().map(|it| unexpired(it, &self.scene)).as_deref());
        }
        let (scene, has_lanes) = (self.scene.clone(), self.has_lanes(purse));
        let is_closing = self.closings.contains_key(&purse);
        let Some(listed) = self.edit_common().listing.purses.get_mut(&purse) else {
            return self.discard(purse);
        };
        if let Some(tips) = tips.as_ref().filter(|_| listed.basis().is_none()) {
            let alive = unexpired(tips, &scene);
            let [all, most] =
                [tips, &alive].map(|it| listed.most.min(it.iter().map(Tip::value).sum()));
            let worthy = alive.iter().filter(|tip| tip.value() > scene.merge_cost());
            listed.fresh = worthy.map(Tip::born).min().unwrap_or(0).max(listed.fresh);
            // A closing writes them off lane by lane.
            let expired = if is_closing { 0 } else { all - most };
            listed.most = all - expired;
            self.report_loss(purse, expired, 0, 0);
        } else if listed.basis().is_none() && scene.is_beyond_recall(listed.born) && !has_lanes {
            let expired = std::mem::take(&mut listed.most);
            self.report_loss(purse, expired, 0, 0);
        }
        self.closing_found(purse, tips);
    }
}
