//! Following a lane: what a refund ticket changes, whichever copy of the wallet made its spend.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, Refund};

use super::jobs::{Cause, Task};
use super::lanes::{Lane, Place};
use super::note::{Address, Tip, lane_of};
use super::pages::{Gate, Listed, Start};
use super::repair::Sign;
use super::spend::Own;
use super::{Effect, JobId, Key, Mark, Note, Notes, Purpose, Purses, Spent};
use crate::Millis;

/// A signed refund ticket that does not settle the spend which it names.
#[derive(Debug, PartialEq, Eq)]
pub struct Mismatch;

impl Purses {
    /// Takes in the checked refund ticket that ends a spend or a look-up, and the notes in it. The
    /// result is `None` unless this device had spent that ticket, or was about to.
    pub fn settled(
        &mut self,
        id: JobId,
        refund: &Refund,
        notes: Notes,
        now: Millis,
    ) -> Result<Option<Spent>, Mismatch> {
        self.now = now;
        if let Some(visitor) = self.visitor_for_notes(id, &notes) {
            return visitor.settled(id, refund, notes, now);
        }
        let Some(job) = self.take(id) else { return Ok(None) };
        let own = match &job.task {
            Task::Spend(key, _) | Task::Look(key) => self.own_spend(*key, refund, &notes),
            Task::Trace(_) | Task::Seed(_) | Task::Count(..) => Ok(None),
            Task::Read(..) | Task::Signpost(_) | Task::Adopt => Err(Mismatch),
        };
        let Ok(own) = own else {
            self.refuse(job);
            return Err(Mismatch);
        };
        Ok(match job.task {
            Task::Spend(key, spending) => {
                let has_won = own.as_ref().is_some_and(|own| Some(own.salt) == spending.salt);
                // An allowance's pages are its holders' word, and may give a lane a false value.
                if let Some(own) = own.as_ref().filter(|_| has_won && self.has_deposits()) {
                    self.lanes.assert_conserved(key, own.charge, &notes);
                }
                let (home, born) = (self.lanes[key].home(), self.lanes[key].born());
                let has_won_its_home = has_won && spending.is_answered;
                if has_won_its_home {
                    self.home_works(home);
                }
                // A home has forgotten the calls that only a longer lookback reaches.
                let is_first = has_won_its_home
                    && (spending.epoch <= born.saturating_add(1)
                        || planted!(self, TrustsALongLookback));
                let spent = match own.is_none() && self.must_look_up(key, &notes) {
                    true => self.collide(key),
                    false => self.advance(key, self.spent(key, own, is_first), notes, has_won),
                };
                if let Some(filing) = spending.filing.filter(|_| has_won) {
                    self.end_filing(*filing, spending.epoch);
                }
                Some(spent)
            }
            Task::Look(key) => {
                let was_tried = !self.lanes[key].attempts.is_empty();
                Some(self.advance(key, self.spent(key, own, false), notes, false))
                    .filter(|_| was_tried)
            }
            Task::Trace(key) => {
                self.source_settled(key, &notes);
                None
            }
            Task::Count(purse, began, question) => {
                self.counted_one((purse, began, question), Ok(notes));
                None
            }
            Task::Seed(purse) => {
                self.seed_found(purse, notes);
                None
            }
            Task::Read(..) | Task::Signpost(_) | Task::Adopt => None,
        })
    }

    /// Which of this device's spends a refund ticket settles. Only the very state that was sent is
    /// believed (C11).
    fn own_spend(&self, key: Key, refund: &Refund, notes: &Notes) -> Result<Option<Own>, Mismatch> {
        let (lane, schedule) = (&self.lanes[key], &self.scene.schedule);
        let born = lane.born();
        // The epoch says whose key signed it, and an earlier generation's may have been stolen.
        let is_in_time = refund.epoch >= born && schedule.of(refund.epoch) == schedule.of(born);
        if !is_in_time || Some(notes.next.ticket) != lane.ticket().next() {
            return Err(Mismatch);
        }
        let Some(attempt) = lane.attempts.iter().find(|it| it.salt == refund.salt) else {
            return Ok(None);
        };
        // A payout that has come back may name a later epoch than its proof did (W12).
        let is_renewed = attempt.purpose == Purpose::Payout && refund.epoch > attempt.named;
        let is_it = attempt.state == refund.state && (attempt.named == refund.epoch || is_renewed);
        let charge =
            attempt.reserve.checked_sub(refund.amount).filter(|_| is_it).ok_or(Mismatch)?;
        let (salt, purpose, digest) = (attempt.salt, attempt.purpose, attempt.digest);
        Ok(Some(Own { salt, purpose, digest, label: attempt.label.clone(), charge }))
    }

    /// Whether another copy's spend, which one of this device's has run into, is taken in only from a look-up.
    ///
    /// It may be filed in an epoch that this device has yet to hear of. Look-ups would then miss the other
    /// half of its merge, and a source would pass for dust. So all merges and splits that a device knows of
    /// are ones that its look-ups can reach (F11).
    fn must_look_up(&self, key: Key, notes: &Notes) -> bool {
        matches!(self.lanes[key].place, Place::Common | Place::Closing(_))
            && (notes.hold().is_some() || notes.mark() == Some(Mark::SamePurse))
            && !planted!(self, FollowsPastItsHead)
    }

    /// `is_first` says that no spend had reached the ticket's home before this one.
    fn spent(&self, key: Key, own: Option<Own>, is_first: bool) -> Spent {
        let lane = &self.lanes[key];
        let has_run =
            own.as_ref().is_some_and(|it| it.purpose.is_call() && it.charge > Money::ZERO);
        let is_clear = lane.home() == 0 || is_first || has_run || planted!(self, TrustsAnyCancel);
        Spent { ticket: lane.ticket(), own, may_hide_a_run: !is_clear }
    }

    fn collide(&mut self, key: Key) -> Spent {
        let (spent, now) = (self.spent(key, None, false), self.now);
        self.effects.push(Effect::Spent(spent.clone()));
        self.end_call_on(key);
        self.lanes.edit(key, |lane| {
            lane.attempts.clear();
            // The last look-up has missed it, so a newer head is needed.
            if std::mem::replace(&mut lane.live.has_collided, true) {
                lane.live.pause.fail(now);
            }
        });
        self.doubt(key);
        spent
    }

    /// Moves a lane on. If this device `has_won` its ticket just now, nobody has had the next.
    fn advance(&mut self, key: Key, spent: Spent, notes: Notes, has_won: bool) -> Spent {
        let lane = &self.lanes[key];
        let (place, ticket, is_head) = (lane.place, lane.ticket(), lane.is_head());
        let (was_tried, is_entry) = (!lane.attempts.is_empty(), lane.tip.is_entry());
        let address = lane.tip.address();
        let purpose = spent.own.as_ref().map(|own| own.purpose);
        if was_tried {
            // A payout is news of its own.
            let is_news = purpose != Some(Purpose::Payout);
            self.effects.extend(is_news.then(|| Effect::Spent(spent.clone())));
            self.lanes.edit(key, |lane| lane.attempts.clear());
        }
        self.end_call_on(key);
        spent.own.as_ref().inspect(|own| self.count_charge(own));

        self.is_stirred |= !matches!(place, Place::Held(_));
        let is_foreign = purpose.is_none();
        let goes_on = match place {
            Place::Loose if is_foreign => false,
            Place::Loose => {
                self.mind(Sign::Spent(key, &notes));
                false
            }
            Place::Stray => !is_foreign,
            Place::Payout => {
                self.lanes.remove(key);
                self.payout_settled(ticket, notes.next);
                return spent;
            }
            // A slot that was adopted may have been closing it.
            Place::Held(purse) if is_foreign || notes.mark() == Some(Mark::Common) => {
                self.lose(purse);
                false
            }
            Place::Held(_) => true,
            Place::Closing(purse) => {
                if is_foreign && notes.lead.is_none() {
                    self.count_walk(purse);
                }
                self.closing_met(purse, is_head, is_foreign, has_won)
            }
            Place::Common | Place::Arriving(..) | Place::Returning(_) => {
                // All else shows that a page lists the lane by now, and only that page knows the rest.
                let is_listed = notes.lead.is_some() && !is_entry && place != Place::Common;
                if is_listed && self.list_if_forgotten(key) {
                    return spent;
                }
                self.common_met(place == Place::Common, is_foreign);
                if is_listed || !self.knows_the_gate_of(&notes) {
                    let now = self.now;
                    self.lanes.touch(key, |live| live.pause.fail(now));
                    if self.lanes[key].live.pause.setbacks > 2 {
                        self.fail(Cause::Passing, true);
                    }
                    self.doubt(key);
                    return spent;
                }
                true
            }
        };
        let drawn =
            notes.lanes.first().map(|head| head.ticket).filter(|_| purpose == Some(Purpose::Draw));
        if let (Some(address), true) = (address, goes_on && place == Place::Common) {
            self.list_purse(address, &notes);
            let granted = notes.lanes.first().filter(|_| notes.mark() == Some(Mark::Grant));
            granted.inspect(|note| self.was_set_aside(note, has_won));
        }
        if let Some(purse) = drawn.filter(|_| notes.mark() == Some(Mark::NewPurse)) {
            self.take_purse(purse, &notes.lanes);
        }
        if goes_on {
            // In a held purse nobody else is expected, and a look-up would link the next call.
            let is_sure = has_won || matches!(place, Place::Held(_));
            self.follow(key, notes, is_sure, purpose.is_some_and(Purpose::is_call));
        } else if self.lanes.get(key).is_some() {
            self.lanes.remove(key);
        }
        spent
    }

    fn count_charge(&mut self, own: &Own) {
        if own.purpose.is_call() {
            self.scene.room = self.scene.room.saturating_sub(own.charge);
        } else if own.charge > Money::ZERO && own.purpose != Purpose::Payout {
            self.paid_a_fee(own);
        }
        if own.purpose != Purpose::Page {
            (self.jobs.trouble.since, self.jobs.trouble.overdue) = (None, 0);
        }
    }

    fn follow(&mut self, key: Key, notes: Notes, is_sure: bool, was_a_call: bool) {
        let (mark, tip, is_a_merge) = (notes.mark(), notes.tip(), notes.merged().is_some());
        self.mind(Sign::Spent(key, &notes));
        self.doubt_source_of(key);
        let (lane, now) = (&self.lanes[key], self.now);
        let (place, spent, address) = (lane.place, lane.ticket(), lane.tip.address());
        let next = if self.lanes.find(tip.ticket()).is_some() {
            self.lanes.remove(key);
            self.put(place, tip, is_sure)
        } else {
            let tick = self.tick();
            self.lanes.advance(key, tip, is_sure, tick);
            if was_a_call {
                self.lanes.touch(key, |live| live.used_at = now);
            }
            key
        };
        let opened_in = match (mark, place) {
            (Some(Mark::SamePurse), _) => Some(place),
            // A copy with an old head may have taken a common ticket for a stray, and never file a page (F23).
            (Some(Mark::Common), Place::Common | Place::Stray) => Some(Place::Common),
            (Some(Mark::Common), Place::Closing(purse)) => Some(Place::Returning(purse)),
            _ => None,
        };
        if let Some(place) = opened_in {
            notes.lanes.iter().for_each(|note| _ = self.put(place, note.clone().into(), is_sure));
        }
        self.follow_crossing(spent, &notes, is_sure);
        if is_a_merge && place == Place::Common {
            let emptied = Gate::GivenTo(lane_of(spent));
            self.edit_common().listing.gates.retain(|_, gate| *gate != emptied);
        }
        address.into_iter().for_each(|source| self.end_holds(place, source, Some(&notes)));
        self.drop_if_dust(next);
    }

    /// Adds a lane. One that has its ticket already takes its place, with the spends that it has out.
    pub(super) fn put(&mut self, place: Place, tip: Tip, is_sure: bool) -> Key {
        let has_room = self.make_room_for(place, &tip);
        let key = match self.lanes.find(tip.ticket()) {
            Some(twin) if !has_room => return twin,
            Some(key) => {
                self.lanes.meet_again(key, place, tip);
                key
            }
            None => {
                let key = self.new_key();
                self.lanes.insert(key, Lane::new(place, tip, self.now));
                key
            }
        };
        if !is_sure {
            self.doubt(key);
        }
        key
    }

    /// Forgets the lanes in `place`, but for those on which this device has something open.
    pub(super) fn abandon(&mut self, place: Place) {
        self.mind(Sign::GivenUp(place));
        for key in self.lanes.keys_at(place) {
            let lane = &self.lanes[key];
            let keeps = !lane.attempts.is_empty() && !planted!(self, ForgetsOpenSpends);
            if lane.is_busy() || keeps {
                self.lanes.move_to(key, Place::Loose);
            } else {
                self.lanes.remove(key);
            }
        }
        self.is_stirred = true;
        self.tick();
    }

    /// Notes the purse that the spend of `draw` has opened, if any.
    fn list_purse(&mut self, draw: Address, notes: &Notes) {
        if let (Some(note), Some(Mark::Payout)) = (notes.lanes.first(), notes.mark()) {
            return self.list_payout(note);
        }
        let (Some(Note { ticket, born, .. }), Some(Mark::NewPurse)) =
            (notes.lanes.first(), notes.mark())
        else {
            return;
        };
        let most = notes.lanes.iter().map(|note| note.amount.nanos()).sum();
        let listed = Listed { born: *born, most, fresh: *born, start: Start::Draw(draw) };
        self.edit_common().listing.purses.insert(*ticket, listed);
    }

    /// Whether moving it would cost all that it holds. Only a fee that this device has paid counts, or
    /// a provider could name one for a moment, and have the wallet forget its money (F12).
    pub(super) fn is_dust(&self, lane: &Lane) -> bool {
        let most = self.scene.merge_cost().min(3 * self.common.paid_fee.nanos());
        lane.value() <= most && lane.is_still() && lane.tip.hold.is_none()
    }

    /// A head may be smaller than what is merged into it, so it is never dropped early. Nor is a lane of
    /// a closing, which may be one, nor any by a fee that the owner has refused, which may fall again.
    pub(super) fn drop_if_dust(&mut self, key: Key) {
        let lane = &self.lanes[key];
        let is_empty = lane.value() == 0 && lane.tip.hold.is_none() && !lane.is_busy();
        let may_go = matches!(lane.place, Place::Common | Place::Held(_))
            && !lane.is_head()
            && !self.is_fee_refused;
        if lane.attempts.is_empty() && (is_empty || may_go && self.is_dust(lane)) {
            self.write_off(key, false);
        }
    }

    /// Drops a lane whose money can no longer be moved.
    pub(super) fn write_off(&mut self, key: Key, has_expired: bool) {
        let lane = self.lanes.remove(key);
        if lane.place == Place::Common {
            // A lower fee could wake it, so its gates are given to no other.
            let given = Gate::GivenTo(lane_of(lane.ticket()));
            let gates = self.edit_common().listing.gates.values_mut();
            gates.filter(|gate| **gate == given).for_each(|gate| *gate = Gate::Used);
        }
        let unresolved = if has_expired { lane.reserved() } else { 0 };
        let rest = lane.value() - unresolved;
        let (mut expired, mut dust) = if has_expired { (rest, 0) } else { (0, rest) };
        // With no money for a page the purse stays listed, and the next closing must not write it off again.
        if let (Place::Closing(purse), true) = (lane.place, has_expired) {
            let left = self.left_in(purse).unwrap_or(u64::MAX);
            if let Some(listed) = self.edit_common().listing.purses.get_mut(&purse) {
                (expired, listed.most) = (expired.min(listed.most), listed.most.min(left));
            }
        }
        // Every device may drop this lane, or take a page that lacks it, so its dust is counted on the pages.
        if lane.place == Place::Common {
            self.edit_common().listing.dust += std::mem::take(&mut dust);
        }
        self.report_loss(lane.ticket(), expired, unresolved, dust);
    }

    pub(super) fn report_loss(
        &mut self,
        ticket: TicketId,
        expired: u64,
        unresolved: u64,
        dust: u64,
    ) {
        if expired > 0 {
            self.edit_common().expired += expired;
        }
        if expired + unresolved + dust > 0 {
            self.effects.push(Effect::Lost { ticket, expired, unresolved, dust });
        }
    }

    /// For a lane that was not found spent after its last chance.
    pub(super) fn expire(&mut self, key: Key) {
        match self.lanes[key].place {
            Place::Loose | Place::Stray => drop(self.lanes.remove(key)),
            // This copy may be old, and the store may have forgotten how the money moved on.
            Place::Held(purse) if !planted!(self, TrustsAnOldCopy) => self.expire_in(purse, key),
            Place::Closing(purse)
                if self.closings[&purse].is_own() && !planted!(self, TrustsAnOldCopy) =>
            {
                self.distrust(purse)
            }
            Place::Closing(purse) if !self.closings[&purse].is_sweeping() => {}
            Place::Arriving(deposit, _) => {
                self.edit_common().lapsed.insert(deposit);
                self.write_off(key, true);
            }
            _ => self.write_off(key, true),
        }
    }
}
