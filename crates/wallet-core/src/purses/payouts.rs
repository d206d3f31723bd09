//! What becomes of a payout: whether it was made, when to ask about it, and how it ends (W1, W6, W8, F10).
//!
//! A payout is a purse of one ticket, which holds exactly its amount. It has no refund ticket while its
//! voucher may be redeemed. It is looked up only when that could bring its money back, since the provider
//! knows whose it is.

use quietmeter_protocol::{Counterfoil, Epoch, Money, Payee, Voucher, void_ages};

use super::common::{Common, Heard};
use super::jobs::Task;
use super::lanes::Place;
use super::pace::{Backoff, Progress};
use super::pages::{Listed, Listing, Paid, Payout, RETURNED, Start};
use super::{Effect, JobId, Key, Note, Purpose, PurseId, Purses, Tick, limits};
use crate::Millis;
use crate::money::PayoutNews;

/// A gateway's word that a ticket was paid out, with a claim that this account has made.
#[derive(Clone, Debug)]
pub struct PaidOut {
    /// That of the claim.
    pub epoch: Epoch,
    pub counterfoil: Option<Counterfoil>,
    /// Checked, if one came with it.
    pub voucher: Option<Voucher>,
}

/// How pages name a reference.
pub(super) fn name_of(payee: &Payee) -> [u8; 16] {
    let hash = blake3::derive_key("quietmeter reference 1", payee.as_str().as_bytes());
    *hash.first_chunk().expect("it is longer")
}

impl Purses {
    /// Notes a payout's ticket that a spend of the common purse has issued.
    pub(super) fn list_payout(&mut self, note: &Note) {
        let payout = Payout { note: note.clone(), paid: None, asked_in: 0 };
        self.edit_common().listing.payouts.insert(note.ticket, payout);
        self.put(Place::Payout, note.clone().into(), true);
    }

    /// Fits what this device knows of payouts to a listing that has changed.
    pub(super) fn review_payouts(&mut self) {
        self.abandon(Place::Payout);
        for note in Vec::from_iter(self.common.listing.payouts.values().map(|it| it.note.clone())) {
            self.put(Place::Payout, note.into(), true);
        }
        let common = &mut self.common;
        for (ticket, heard) in std::mem::take(&mut common.heard) {
            let is_bound = common.listing.references.values().any(|it| it.payout == ticket);
            if let Some(payout) = common.listing.payouts.get_mut(&ticket) {
                payout.paid = payout
                    .paid
                    .filter(|it| it.counterfoil.is_some())
                    .or(heard.paid)
                    .or(payout.paid);
            } else if !is_bound && heard.paid.is_some() {
                let news = PayoutNews::Lapsed(heard.payee(), heard.amount.nanos());
                self.effects.push(Effect::Payout(news));
                continue;
            } else if !is_bound && !self.scene.is_alive(ticket.opened()) {
                // A younger one may have come from another slot, ahead of the page that lists it.
                continue;
            }
            let paid = heard.paid.filter(|_| common.listing.payouts.contains_key(&ticket));
            common.heard.insert(ticket, Heard { paid, ..heard });
        }
        // The crossing waits for the ledger to close these, and their new lanes do not know to keep asking.
        for payout in common.listing.payouts.values_mut() {
            let is_awaited = payout.paid.is_some() && !self.scene.is_current(payout.note.born);
            if is_awaited && !planted!(self, AsksOnceAfterASwitch) {
                payout.asked_in = 0;
            }
        }
        self.edit_common();
    }

    /// Takes in what another slot has heard of payouts. Asking again would name the customer again.
    pub(super) fn learn_payouts_from(&mut self, other: &Common) {
        for (ticket, theirs) in &other.heard {
            let heard = self.common.heard.entry(*ticket).or_insert_with(|| theirs.clone());
            let new =
                Vec::from_iter(theirs.vouchers.iter().filter(|it| !heard.vouchers.contains(it)));
            heard.vouchers.extend(new.into_iter().cloned());
            // This slot may have yet to read the page that lists it.
            if !self.common.listing.payouts.contains_key(ticket) {
                heard.paid = None;
            }
        }
        self.keep_returns(&other.listing);
    }

    /// Keeps the payouts that `listing` has seen come back, since a page may still list them as open.
    pub(super) fn keep_returns(&mut self, listing: &Listing) {
        let returned = listing.purses.iter().filter_map(|(ticket, it)| match &it.start {
            Start::Rest(RETURNED, tips) => Some((*ticket, tips.first()?.funds.note()?.clone())),
            _ => None,
        });
        self.edit_common().live.returned.extend(returned);
    }

    /// Takes in the payouts that another slot has seen come back, as soon as this one knows of them.
    pub(super) fn take_in_returns(&mut self) {
        for (ticket, note) in std::mem::take(&mut self.common.live.returned) {
            if self.common.listing.payouts.contains_key(&ticket) {
                self.payout_settled(ticket, note.clone());
            }
            // A page that has yet to be read may list it as open again.
            if !self.is_caught_up() {
                self.common.live.returned.insert(ticket, note);
            }
        }
    }

    pub(super) fn payout_lane(&self, ticket: PurseId) -> Key {
        self.lanes.find(ticket).expect("each listed payout has a lane")
    }

    /// The lane of a spend or a look-up, if its ticket may be a payout's.
    fn payout_in(&self, task: &Task) -> Option<Key> {
        let (Task::Spend(key, _) | Task::Look(key)) = *task else { return None };
        Some(key).filter(|_| matches!(self.lanes[key].place, Place::Payout | Place::Loose))
    }

    /// Whether a job spends a ticket that another copy may have made a payout of.
    pub fn may_meet_a_payout(&self, id: JobId) -> bool {
        let task = self.jobs.get(id).map(|job| &job.task);
        task.is_some_and(|it| matches!(it, Task::Spend(..)) && self.payout_in(it).is_some())
    }

    /// Ends a spend or a look-up whose ticket a gateway says was paid out.
    pub fn paid_out(
        &mut self,
        id: JobId,
        PaidOut { epoch, counterfoil, voucher }: PaidOut,
        now: Millis,
    ) {
        self.now = now;
        let Some(job) = self.take(id) else { return };
        // Only a payout's lane is ever proved as one.
        let Some(key) = self.payout_in(&job.task) else { return self.refuse(job) };
        let (ticket, scene) = (self.lanes[key].ticket(), self.scene.clone());
        self.lanes.edit(key, |lane| {
            (lane.attempts, lane.is_unchecked, lane.live.is_running) = (Vec::new(), false, false);
        });
        let common = self.edit_common();
        let Some(payout) = common.listing.payouts.get_mut(&ticket) else { return };
        let (amount, born, known) = (payout.note.amount, payout.note.born, payout.paid);
        // Only gateways can check one, so a later one never takes the place of the first.
        let shown = counterfoil.filter(|it| it.payout().amount == amount);
        let counterfoil = known.and_then(|it| it.counterfoil).or(shown);
        let paid = Some(Paid { epoch: epoch.clamp(born, scene.epoch.max(born) + 1), counterfoil });
        (payout.paid, payout.asked_in) = (paid, scene.epoch);
        if known.map(|it| it.counterfoil) != Some(counterfoil) {
            common.spends = common.spends.max(limits::COMMON_SPENDS);
        }
        self.hear_of(ticket, amount, voucher).paid = paid;
        self.jobs.trouble.since = None;
        match scene.is_current(born) {
            true => self.lanes.touch(key, |live| live.pause = Backoff::default()),
            // The ledger has yet to close it, and the crossing waits for that.
            false => self.is_running(key),
        }
    }

    fn hear_of(&mut self, ticket: PurseId, amount: Money, voucher: Option<Voucher>) -> &mut Heard {
        if !self.common.heard.contains_key(&ticket) {
            let payee = voucher.as_ref().map(|it| it.payee().clone());
            self.effects.push(Effect::Payout(PayoutNews::Made(payee, amount.nanos())));
        }
        let heard = self.edit_common().heard.entry(ticket);
        let heard = heard.or_insert(Heard { amount, paid: None, vouchers: Vec::new() });
        heard.vouchers.extend(voucher.filter(|it| !heard.vouchers.contains(it)));
        heard
    }

    /// Takes in a payout's refund ticket, whose `next` note has nothing if the voucher was redeemed. Like
    /// any spend that is followed, it tells each device the same.
    pub(super) fn payout_settled(&mut self, ticket: PurseId, next: Note) {
        if next.amount == Money::ZERO {
            return self.close_payout(ticket, false);
        }
        self.edit_common().spends += 1;
        let listing = &mut self.common.listing;
        listing.payouts.remove(&ticket);
        listing.references.retain(|_, it| it.payout != ticket);
        let (born, most, fresh) = (ticket.opened(), next.amount.nanos(), next.born);
        let start = Start::Rest(RETURNED, vec![next.into()]);
        listing.purses.insert(ticket, Listed { born, most, fresh, start });
        self.review_payouts();
        self.close_other(ticket);
    }

    fn close_payout(&mut self, ticket: PurseId, is_in_doubt: bool) {
        let (epoch, listing) = (self.scene.epoch, &mut self.edit_common().listing);
        let amount = listing.payouts.remove(&ticket).expect("it has a lane").note.amount;
        listing.withdrawn += amount.nanos();
        listing.in_doubt += if is_in_doubt { amount.nanos() } else { 0 };
        let bound = listing.references.values_mut().filter(|it| it.payout == ticket);
        bound.for_each(|it| it.closed_in = Some(epoch));
        self.hear_of(ticket, amount, None).paid = None;
        self.review_payouts();
    }

    /// For a look-up that began in `epoch`. After a lifetime it is as it should be that none is found.
    /// Before, the word that it was paid out counts for nothing unless a voucher came with it.
    pub(super) fn payout_not_found(&mut self, ticket: PurseId, epoch: Epoch) {
        let (lifetime, common) = (self.scene.lifetime, self.edit_common());
        let has_voucher = common.heard.get(&ticket).is_some_and(|it| !it.vouchers.is_empty());
        let is_bound = common.listing.references.values().any(|it| it.payout == ticket);
        let payout = common.listing.payouts.get_mut(&ticket).expect("it has a lane");
        let (born, amount) = (payout.note.born, payout.note.amount.nanos());
        payout.asked_in = epoch;
        if epoch <= born.saturating_add(lifetime) {
            if !has_voucher && payout.paid.take_if(|it| it.epoch <= epoch).is_some() {
                let heard = common.heard.remove(&ticket);
                self.effects
                    .extend(heard.map(|it| Effect::Payout(PayoutNews::Lapsed(it.payee(), amount))));
            }
        } else if epoch > payout.paid.map_or(born, |it| it.epoch).saturating_add(lifetime + 1) {
            if is_bound {
                return self.close_payout(ticket, true);
            }
            common.listing.payouts.remove(&ticket);
            self.review_payouts();
            self.report_loss(ticket, amount, 0, 0);
        }
    }

    /// For every look-up (W8). The store forgets a payout after a lifetime, and a reopened shard at any age.
    pub(super) fn counterfoil_to_show(&self, ticket: PurseId) -> Option<Counterfoil> {
        self.common.listing.payouts.get(&ticket)?.paid?.counterfoil
    }

    fn payout_of(&self, counterfoil: &Counterfoil) -> Option<PurseId> {
        let mut notes = self.common.listing.payouts.values().map(|it| &it.note);
        notes.find(|it| it.nullifier == counterfoil.payout().nullifier).map(|it| it.ticket)
    }

    /// Whether its payout has no refund ticket yet.
    pub fn awaits_payout(&self, counterfoil: &Counterfoil) -> bool {
        self.payout_of(counterfoil).is_some()
    }

    /// Has it looked up, which the next goal waits for.
    pub fn ask_about_payout(&mut self, counterfoil: &Counterfoil) {
        if let Some(ticket) = self.payout_of(counterfoil) {
            self.doubt(self.payout_lane(ticket));
        }
    }

    /// Whether a look-up would void it (W6), or would have by now.
    pub(super) fn is_voidable(&self, payout: &Payout) -> bool {
        let age = |paid: Paid| self.scene.epoch.saturating_sub(paid.epoch);
        payout.paid.is_some_and(|paid| age(paid) >= void_ages(self.scene.lifetime).start)
    }

    /// Asks, once in each epoch, about the payouts whose money may come back, and takes back those that
    /// were begun long ago and never made. A device that stays asks in an epoch of chance.
    pub(super) fn reclaim(&mut self) -> Progress {
        let mut progress = Progress::Done;
        for (ticket, payout) in self.common.listing.payouts.clone() {
            let (scene, key, born) = (&self.scene, self.payout_lane(ticket), payout.note.born);
            let is_hurried = self.calls.waiting() > 0 || !self.wishes.is_empty();
            let slack =
                if is_hurried { 0 } else { (ticket.lane() >> 6) as Epoch % scene.period_length() };
            let is_due = match payout.paid {
                _ if born > scene.epoch => false,
                _ if !scene.is_current(born) => true,
                Some(paid) => self.is_voidable(&Payout {
                    paid: Some(Paid { epoch: paid.epoch + slack, ..paid }),
                    ..payout
                }),
                None => scene.epoch >= born + 2 * scene.period_length(),
            };
            if is_due && payout.asked_in < scene.epoch && self.lanes[key].is_still() {
                self.doubt(key);
            } else if is_due {
                self.cancel_payout(ticket);
            }
            progress = progress.max(self.payout_progress(key));
        }
        progress
    }

    pub(super) fn payout_progress(&self, key: Key) -> Progress {
        let lane = &self.lanes[key];
        if lane.is_still() { Progress::Done } else { lane.progress(&self.scene) }
    }

    /// Spends the ticket of a payout that is not known to have been made. Whether it could.
    pub(super) fn cancel_payout(&mut self, ticket: PurseId) -> bool {
        let (key, is_paid) =
            (self.payout_lane(ticket), self.common.listing.payouts[&ticket].paid.is_some());
        let can = !is_paid && self.may_pay() && self.can_turn(&self.lanes[key]);
        if can {
            self.built_in(key, Purpose::Cancel, None);
        }
        can
    }

    /// Takes back all payouts that were begun and not made, unless this device is withdrawing.
    pub(super) fn cancel_payouts(&mut self) -> Progress {
        let mut progress = Progress::Done;
        let unpaid = self
            .common
            .listing
            .payouts
            .iter()
            .filter(|it| it.1.paid.is_none() && !self.is_withdrawing());
        for ticket in Vec::from_iter(unpaid.map(|it| *it.0)) {
            self.cancel_payout(ticket);
            progress = progress.max(self.payout_progress(self.payout_lane(ticket)));
        }
        progress
    }

    /// Asks once, from `since` on, whether a payout has ended.
    pub(super) fn check_payout(&mut self, ticket: PurseId, since: Tick) -> Progress {
        let key = self.payout_lane(ticket);
        if self.lanes[key].live.doubted < since && !self.lanes[key].is_busy() {
            self.doubt(key);
        }
        self.payout_progress(key)
    }

    /// The voucher that this device has for `payee`, unless its payout is known to have come back.
    pub fn voucher(&self, payee: &Payee) -> Option<&Voucher> {
        let reference = self.common.listing.references.get(&name_of(payee))?;
        self.common.heard.get(&reference.payout)?.vouchers.iter().find(|it| it.payee() == payee)
    }
}

impl Heard {
    /// The latest of its references.
    fn payee(&self) -> Option<Payee> {
        self.vouchers.last().map(|it| it.payee().clone())
    }
}
