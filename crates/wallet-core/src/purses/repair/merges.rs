//! Making up for a merge whose target a reopened store has forgotten (F23).
//!
//! Whoever follows such a merge sees the money leave its source, and never reaches the ticket that it went to. Only a
//! device that had that ticket can still spend it. So pages say how much is *missing*, and each device keeps the last
//! lanes that it has given up, its *strays*. Nearly all of them are spent, and none is looked up unless money is missing.

use quietmeter_protocol::Nullifier;
use serde::{Deserialize, Serialize};

use crate::purses::annex::Half;
use crate::purses::lanes::{Lane, Place};
use crate::purses::note::Tip;
use crate::purses::pace::Progress;
use crate::purses::pages::TEXT_BYTES;
use crate::purses::{Key, Mark, Notes, Purpose, PurseId, Purses, limits};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Stray {
    pub purse: Option<PurseId>,
    pub tip: Tip,
}

impl Purses {
    /// Takes in that a `source` has `sent` to no known ticket, or else that a target has found an unknown source's money.
    pub(super) fn met_half(&mut self, place: Place, source: Nullifier, sent: Option<u64>) {
        if !matches!(place, Place::Common | Place::Closing(_)) {
            return;
        }
        let half = Half { purse: place.purse(), epoch: self.scene.epoch, sent };
        // A fee could hide that its target has taken it.
        let is_small = sent.is_some_and(|it| it <= self.common_page_cost());
        let halves = &mut self.edit_repair().annex.halves;
        let other = halves.insert(source, half);
        if is_small || other.is_some_and(|it| it.sent.is_some() != sent.is_some()) {
            halves.remove(&source);
        }
    }

    pub(super) fn watch_spend(&mut self, key: Key, notes: &Notes) {
        let place = self.lanes[key].place;
        if place == Place::Loose {
            return self.follow_stray(key, notes);
        }
        self.watch_merge(key, notes);
        self.drop_stray(Some(notes.next.nullifier));
        if place == Place::Stray && notes.mark() == Some(Mark::Common) {
            self.made_up(notes.lanes.iter().map(|it| it.amount.nanos()).sum());
        }
    }

    /// If the store forgets a merge's second half, another device may spend the target
    /// without its transfer. The source is then unspent again.
    fn watch_merge(&mut self, key: Key, notes: &Notes) {
        let Lane { place, ref tip, .. } = self.lanes[key];
        let incoming = tip.incoming.as_ref().map_or(0, |it| it.amount.nanos());
        let left = notes.total();
        let is_left_out =
            incoming > self.scene.page_cost(TEXT_BYTES) && left + incoming <= tip.value();
        let target = tip.nullifier().filter(|_| is_left_out);
        let source = notes.merged().filter(|_| place == Place::Common).map(|_| tip.clone());
        if let Some(held_for) = tip.hold.filter(|_| left > tip.value()) {
            self.met_half(place, held_for.nullifier, None);
        }
        if notes.merged().is_some() || is_left_out {
            target.inspect(|target| self.met_half(place, *target, Some(incoming)));
            self.keep_strays(None, source.into_iter().collect());
            self.mark_fragile(place);
        }
    }

    /// Whether no lane is left to follow that could lead to its other end.
    fn is_alone(&self, half: &Half) -> bool {
        self.scene.is_alive(half.epoch)
            && half.purse.is_none_or(|it| !self.common.listing.purses.contains_key(&it))
    }

    /// It is known once the common purse has been followed.
    pub(in crate::purses) fn missing(&self) -> u64 {
        let halves = self.common.repair.annex.halves.values().filter(|it| self.is_alone(it));
        halves.filter_map(|it| it.sent).fold(0, u64::saturating_add)
    }

    /// The part of that which this device can make up for.
    pub(in crate::purses) fn found(&self) -> u64 {
        let unspent = self.lanes.at(Place::Stray).filter(|it| !it.is_unchecked);
        self.missing().min(unspent.map(Lane::value).sum())
    }

    /// Keeps the richest of some lanes that are given up.
    pub(super) fn keep_strays(&mut self, purse: Option<PurseId>, mut tips: Vec<Tip>) {
        let scene = self.scene.clone();
        tips.retain(|it| !it.is_entry() && scene.is_worth_moving(it));
        tips.sort_by_key(Tip::value);
        for tip in tips.split_off(tips.len().saturating_sub(limits::STRAYS / 3)) {
            let strays = &mut self.edit_repair().strays;
            strays.retain(|it| {
                it.tip.nullifier() != tip.nullifier() && scene.is_alive(it.tip.born())
            });
            strays.push(Stray { purse, tip });
            strays.drain(..strays.len().saturating_sub(limits::STRAYS));
        }
    }

    pub(in crate::purses) fn is_on_a_lane(&self, tip: &Tip) -> bool {
        let lane = self.lanes.find(tip.ticket());
        lane.is_some_and(|key| self.lanes[key].tip.nullifier() == tip.nullifier())
    }

    /// For a ticket that is on a lane again, or is spent.
    fn drop_stray(&mut self, nullifier: Option<Nullifier>) -> Option<Stray> {
        let at = self.common.repair.strays.iter().position(|it| it.tip.nullifier() == nullifier)?;
        Some(self.edit_repair().strays.remove(at))
    }

    /// For this device's spend of a lane that it had given up meanwhile.
    fn follow_stray(&mut self, key: Key, notes: &Notes) {
        if let Some(Stray { purse, .. }) = self.drop_stray(self.lanes[key].tip.nullifier()) {
            let stays = matches!(notes.mark(), Some(Mark::SamePurse | Mark::Common));
            let opened = notes.lanes.iter().filter(|_| stays).cloned().map(Tip::from);
            self.keep_strays(purse, opened.chain([notes.tip()]).collect());
        }
    }

    /// A forgotten spend can be made again, and its lane then has two branches with the same numbers. If `tip` meets such
    /// a twin, one of them becomes a stray. False if that is `tip`.
    pub(in crate::purses) fn make_room_for(&mut self, place: Place, tip: &Tip) -> bool {
        self.drop_stray(tip.nullifier());
        let twin = self.lanes.find(tip.ticket()).map(|key| &self.lanes[key]);
        let Some(twin @ &Lane { key, .. }) =
            twin.filter(|it| it.tip.nullifier() != tip.nullifier())
        else {
            return true;
        };
        if place == Place::Stray || twin.reserved() > 0 || twin.live.call.is_some() {
            self.keep_strays(place.purse(), vec![tip.clone()]);
            return false;
        }
        twin.live.job.map(|job| self.take(job));
        let Lane { place, tip, .. } = self.lanes.remove(key);
        self.keep_strays(place.purse(), vec![tip]);
        true
    }

    /// Takes what is missing from the strays that are unspent. The rest of them is money that the store has doubled.
    pub(in crate::purses) fn make_up(&mut self) -> Progress {
        let is_idle = |it: &Half| {
            !self.scene.is_alive(it.epoch)
                || it.sent.is_none() && self.is_alone(it) && self.is_caught_up()
        };
        let idle = self.common.repair.annex.halves.iter().filter(|it| is_idle(it.1));
        for source in Vec::from_iter(idle.map(|it| *it.0)) {
            self.edit_repair().annex.halves.remove(&source);
        }
        let missing = self.missing();
        if missing <= self.scene.merge_cost() {
            if self.lanes.sum(Place::Stray).lanes > 0 {
                self.abandon(Place::Stray);
            }
            return Progress::Done;
        }
        if !self.is_caught_up() || self.lanes.at(Place::Common).any(|it| self.is_tracing(it)) {
            return Progress::Working;
        }
        let mut twins = Vec::new();
        for Stray { purse, tip } in self.common.repair.strays.clone() {
            match self.lanes.find(tip.ticket()) {
                _ if purse.is_some_and(|it| self.common.listing.purses.contains_key(&it)) => {}
                Some(key) => twins.push(key),
                None => _ = self.put(Place::Stray, tip, false),
            }
        }
        let progress = self.progress_at(Place::Stray);
        if progress == Progress::Working || !self.may_pay() {
            return Progress::working_if(progress == Progress::Working);
        }
        let unspent = self.lanes.at(Place::Stray).filter(|it| it.is_movable(&self.scene));
        if let Some((value, key)) = unspent.map(|it| (it.value(), it.key)).max() {
            let amount = missing.min(value - self.scene.cost(1));
            self.split(key, Purpose::Return, (1, amount), Mark::Common);
            return Progress::Working;
        }
        twins.retain(|key| self.lanes[*key].place == Place::Common);
        Progress::of(twins.into_iter().map(|key| {
            if self.can_turn(&self.lanes[key]) {
                self.turn(key);
            }
            Progress::working_if(self.progress_of(&self.lanes[key]) == Progress::Working)
        }))
    }

    /// For when a stray has sent `amount` to the common purse, where only the next page can lead others to it.
    fn made_up(&mut self, mut amount: u64) {
        let mut halves = std::mem::take(&mut self.edit_repair().annex.halves);
        for sent in halves.values_mut().filter(|it| self.is_alone(it)).flat_map(|it| &mut it.sent) {
            (*sent, amount) = (sent.saturating_sub(amount), amount.saturating_sub(*sent));
        }
        halves.retain(|_, it| it.sent != Some(0));
        self.common.repair.annex.halves = halves;
        self.common.spends = self.common.spends.max(limits::COMMON_SPENDS);
    }
}
