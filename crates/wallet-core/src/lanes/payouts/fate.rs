//! What becomes of a payout: whether to believe in one, when to ask about it, and how it ends.

use std::ops::RangeInclusive;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Money, PaidTo, Payee, Refund, Salt, void_ages};
use serde::{Deserialize, Serialize};

use crate::lanes::{
    Attempt, Earlier, Job, Lane, Lanes, Look, Millis, Purpose, Scene, Settled, Status, elapsed,
    lane_of,
};
use crate::limits;

/// A change in what has been paid out. The payee is unknown if another copy chose it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PayoutNews {
    Made(Option<Payee>, u64),
    Lapsed(Option<Payee>, u64),
}

/// A claim on one of the wallet's tickets whose state, as a payout's does, leaves nothing in the lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmptyClaim {
    pub salt: Salt,
    pub epoch: Epoch,
    /// Its salt says that it is a payout's, and can tell for which payee. Those of 0.3.0 do not.
    pub is_marked: bool,
}

/// Whether a lane's ticket has been paid out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::lanes) enum PayoutState {
    None,
    /// A gateway has said so, and has not shown it. All of the lane counts as pending.
    Rumoured,
    /// It was settled as a payout, and has no refund ticket yet (W1).
    Open(OpenPayout),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(in crate::lanes) struct OpenPayout {
    /// The epoch in which a gateway last answered about it.
    pub asked_in: Epoch,
    /// The ledger's answer to the last question about it has not come.
    pub is_unanswered: bool,
    pub counterfoil: Option<Counterfoil>,
    pub renewed_in: Option<Epoch>,
}

/// What gateways have shown of a payout, which can tell whose it is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(in crate::lanes) struct PayoutSigns {
    pub claim: Option<EmptyClaim>,
    pub paid_to: Option<PaidTo>,
}

/// A payout that has been redeemed, perhaps for a reference that only another copy has given it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::lanes) struct Redeemed {
    pub(super) ticket: TicketId,
    pub(super) amount: Money,
    pub(super) claim: EmptyClaim,
    #[serde(default)]
    pub(super) paid_to: Option<PaidTo>,
}

impl Lanes {
    /// Takes in a gateway's word that `ticket` was paid out, with the claim that it showed.
    ///
    /// That word is not signed, and a provider can echo any claim that this wallet has sent it. So it
    /// holds only for a payout that the wallet asked for, or with a claim that only a copy could have
    /// made. `None` otherwise: the ticket is undecided, and its lane alone waits for another look.
    pub fn paid_out(
        &mut self,
        ticket: TicketId,
        shown: Option<EmptyClaim>,
        (epoch, now): (Epoch, Millis),
    ) -> Option<Settled> {
        let Some(lane) = self.at(ticket) else { return Some(Settled::default()) };
        let is_own = lane.attempts.iter().any(|attempt| attempt.purpose == Purpose::Payout);
        if !lane.is_paid_out() && !is_own && shown.is_none_or(|claim| lane.has_sent(claim.salt)) {
            // Catching up goes on without it, or one lie would stop every lane.
            (lane.payout, lane.unchecked, lane.failed_at) =
                (PayoutState::Rumoured, false, Some(now));
            lane.look = Some(Look { in_progress: true, ..Look::at(now) });
            self.tidy_up();
            return None;
        }
        let is_news = !lane.is_paid_out();
        let (amount, by_a_copy) = (lane.funds(), is_news && !is_own);
        let known = lane.open_payout().copied().unwrap_or_default();
        lane.payout = PayoutState::Open(OpenPayout { asked_in: epoch, renewed_in: None, ..known });
        lane.signs = PayoutSigns { claim: lane.signs.claim.or(shown), paid_to: None };
        let fell_behind = by_a_copy && !lane.unchecked;
        self.pass.has_news |= by_a_copy;
        if fell_behind {
            self.fall_behind();
        }
        let lane = self.at(ticket).expect("it was just there");
        (lane.unchecked, lane.failed_at, lane.hold) = (false, None, None);
        lane.look = Some(Look::at(now));
        lane.set_left_behind(false);
        // It will send nothing.
        self.end_holds_for(ticket);
        self.tidy_up();
        let payout = is_news.then(|| PayoutNews::Made(self.payee_of(ticket), amount));
        Some(Settled { payout, fell_behind, ..Settled::default() })
    }

    pub fn is_paid_out(&self, ticket: TicketId) -> bool {
        self.holding(ticket).is_some_and(|lane| lane.is_paid_out())
    }

    /// Save `true` before a look-up of a payout leaves. If the payout was closed unpaid, that question
    /// decides when its refund expires, whether or not the answer arrives (W9).
    pub fn set_unanswered(&mut self, ticket: TicketId, is_unanswered: bool) {
        if let Some(open) = self.at(ticket).and_then(Lane::open_payout_mut) {
            open.is_unanswered = is_unanswered;
        }
    }

    /// Saves a gateway's word of whom `ticket` has paid. It is not signed, and moves no money: a lie can
    /// only call another copy's spend a payout, or have one reference refused.
    pub fn was_paid_to(&mut self, ticket: TicketId, paid_to: PaidTo) {
        if let Some(lane) = self.at(ticket) {
            lane.signs.paid_to = Some(paid_to);
        }
    }

    /// Call before `settle`, for a refund ticket of nothing. Only the claim's mark or a gateway's word
    /// tells another copy's redeemed payout from a call that used up its whole lane.
    pub fn was_redeemed(&mut self, ticket: TicketId, claim: EmptyClaim) {
        let is_a_payout = |lane: &&mut Lane| {
            lane.is_paid_out() || claim.is_marked || lane.signs.paid_to.is_some()
        };
        if let Some(lane) = self.at(ticket).filter(is_a_payout) {
            lane.signs.claim = Some(claim);
        }
    }

    /// Takes in that a ticket is not found, if it was paid out. After a lifetime that is as it should
    /// be. Before, the word that it was paid out counts for nothing unless a voucher came with it.
    pub fn payout_not_found(&mut self, ticket: TicketId, scene: &Scene) -> Option<PayoutNews> {
        let payee = self.payee_of(ticket);
        let has_voucher =
            self.payouts.withdrawals.iter().any(|it| it.ticket == ticket && it.voucher.is_some());
        let lane = self.at(ticket)?;
        if !lane.is_paid_out()
            || !has_voucher && scene.epoch <= lane.born.saturating_add(scene.lifetime)
        {
            let was_believed = lane.is_paid_out();
            (lane.payout, lane.signs) = (PayoutState::None, PayoutSigns::default());
            return was_believed.then(|| PayoutNews::Lapsed(payee, lane.funds()));
        }
        (lane.unchecked, lane.look) = (false, Some(Look::at(scene.now)));
        let open = lane.open_payout_mut().expect("it is paid out");
        (open.asked_in, open.is_unanswered) = (scene.epoch, false);
        // In an ended generation it would otherwise hold up the crossing for good.
        if !lane.is_current(scene) || !lane.can_be_asked_about_in(scene.epoch, scene) {
            let amount = self.lanes.remove(&lane_of(ticket)).map_or(0, |it| it.funds());
            self.payouts.closed += amount;
            self.payouts.in_doubt += amount;
        }
        self.tidy_up();
        None
    }

    /// For `settle`, before it moves the lane on to a ticket that holds `left`.
    pub(in crate::lanes) fn close_payout(
        &mut self,
        spent: TicketId,
        own: Option<&(Attempt, Money)>,
        left: Money,
    ) -> Option<PayoutNews> {
        let (lane, payee) = (self.holding(spent)?, self.payee_of(spent));
        let PayoutSigns { claim, paid_to } = lane.signs;
        let taken = lane.funds().saturating_sub(left.nanos());
        let redeemed = match own {
            _ if lane.is_paid_out() => taken,
            Some((attempt, charge)) if attempt.purpose == Purpose::Payout => charge.nanos(),
            None if claim.is_some() => taken,
            _ => 0,
        };
        let news = match lane.is_paid_out() {
            true => (left > Money::ZERO).then_some(PayoutNews::Lapsed(payee.clone(), left.nanos())),
            false => (redeemed > 0).then_some(PayoutNews::Made(payee.clone(), redeemed)),
        };
        if redeemed > 0 && own.is_none() && lane.incoming.is_none() {
            self.pass.closed_as_payouts.insert(spent);
        }
        self.payouts.closed += redeemed;
        self.payouts.withdrawals.retain(|it| it.ticket != spent || redeemed > 0);
        let amount = Money::from_nanos(redeemed).filter(|_| redeemed > 0);
        if let Some((amount, claim)) = amount.zip(claim) {
            self.payouts.redeemed.push(Redeemed { ticket: spent, amount, claim, paid_to });
        }
        news
    }

    /// For `settle`, with a transfer that it has found. Catching up may have reached a payout of its target
    /// first, and counted only the target's own money.
    pub(in crate::lanes) fn add_to_payout(
        &mut self,
        target: TicketId,
        sent: Money,
    ) -> Option<PayoutNews> {
        let is_redeemed = self.pass.closed_as_payouts.remove(&target);
        self.payouts.closed += if is_redeemed { sent.nanos() } else { 0 };
        let is_open =
            self.holding(target).is_some_and(|it| it.is_paid_out() && it.incoming.is_none());
        (is_redeemed || is_open).then(|| PayoutNews::Made(self.payee_of(target), sent.nanos()))
    }

    /// The next epochs in which the wallet must run to be sure of a payout that nobody has redeemed. Before
    /// them a void would take a voucher out of billing's hold, and afterwards it comes back only while its
    /// generation lasts.
    pub fn time_to_reclaim(&self, epoch: Epoch, lifetime: Epoch) -> Option<RangeInclusive<Epoch>> {
        let ages = void_ages(lifetime);
        let made = self.lanes.values().filter(|lane| lane.is_paid_out()).map(Lane::paid_in);
        let spans =
            made.map(|made| made.saturating_add(ages.start)..=made.saturating_add(ages.end) - 1);
        spans.filter(|span| !span.is_empty() && *span.end() >= epoch).min_by_key(|span| *span.end())
    }

    /// Asks about a payout that is old enough to be voided, so that its money is back before it would
    /// expire (W6). Such a look-up names the customer. So a wallet that `may_wait` makes it in an epoch of
    /// chance and away from its calls, until half of the time for it has gone.
    pub(in crate::lanes) fn reclaim(&self, may_wait: bool, scene: &Scene) -> Option<Job> {
        let is_due =
            |lane: &&Lane| self.is_to_reclaim(lane, may_wait, scene) && !lane.is_resting(scene);
        self.lanes.values().find(is_due).map(|lane| Job::Look { lane: lane.id() })
    }

    /// The same for a command that began at `since`, and may be the last before the money expires.
    /// It asks once, and lets no lane rest.
    pub(in crate::lanes) fn reclaim_now(&self, since: Millis, scene: &Scene) -> Option<Job> {
        let is_due = |lane: &&Lane| {
            (self.is_to_reclaim(lane, false, scene) || self.is_voidable(lane, scene))
                && !lane.was_asked_about(since, scene)
        };
        self.lanes.values().find(is_due).map(|lane| Job::Look { lane: lane.id() })
    }

    /// Repeats an unanswered question, once from `since` on. Only the owner's renewal does, or a provider
    /// that never answered could have the customer named beside each call.
    pub(in crate::lanes) fn ask_again(&self, since: Millis, scene: &Scene) -> Option<Job> {
        let is_due =
            |lane: &&Lane| self.may_be_told(lane, scene) && !lane.was_asked_about(since, scene);
        self.lanes.values().find(is_due).map(|lane| Job::Look { lane: lane.id() })
    }

    /// The payouts that a look-up would close, or may have closed, in nano-dollars. If one is left after
    /// another, the gateway could not reach the ledger, or one of the two would not void it.
    pub fn unreclaimed(&self, scene: &Scene) -> u64 {
        let is_due = |lane: &&Lane| self.is_voidable(lane, scene) || self.may_be_told(lane, scene);
        self.lanes.values().filter(is_due).map(Lane::funds).sum()
    }

    /// A crossing asks about those of ended generations.
    fn may_be_told(&self, lane: &Lane, scene: &Scene) -> bool {
        lane.open_payout().is_some_and(|open| open.is_unanswered)
            && self.status(lane, scene) == Status::PaidOut
            && lane.is_current(scene)
    }

    fn is_voidable(&self, lane: &Lane, scene: &Scene) -> bool {
        self.status(lane, scene) == Status::PaidOut
            && lane.is_current(scene)
            && void_ages(scene.lifetime).contains(&scene.epoch.saturating_sub(lane.paid_in()))
    }

    pub(in crate::lanes) fn is_to_reclaim(
        &self,
        lane: &Lane,
        may_wait: bool,
        scene: &Scene,
    ) -> bool {
        let (first, slack) = (void_ages(scene.lifetime).start, scene.lifetime / 4);
        let is_unused = |lane: &Lane| elapsed(lane.used_at, scene.now) >= limits::IDLE;
        let start = |lane: &Lane| match may_wait {
            false => first,
            true if slack > 0 && scene.busy.is_empty() && self.lanes.values().all(is_unused) => {
                first + 1 + (lane.ticket.lane() % u64::from(slack)) as Epoch
            }
            true => first + slack,
        };
        // Once more after its lifetime, when the last answer may have been lost.
        let is_due = |open: &OpenPayout| {
            open.asked_in < scene.epoch && lane.can_be_asked_about_in(open.asked_in, scene)
        };
        lane.open_payout().is_some_and(is_due)
            && self.status(lane, scene) == Status::PaidOut
            && lane.is_current(scene)
            && scene.epoch >= lane.paid_in().saturating_add(start(lane))
    }
}

/// Asking about a payout that the store has forgotten, and taking it back as new credit (W8).
impl Lanes {
    /// Only gateways can check one, so a later one never takes the place of the first.
    pub fn keep_counterfoil(&mut self, ticket: TicketId, counterfoil: Counterfoil) {
        let amount = counterfoil.payout().amount.nanos();
        let lane = self.at(ticket).filter(|lane| lane.funds() == amount);
        if let Some(open) = lane.and_then(Lane::open_payout_mut) {
            open.counterfoil.get_or_insert(counterfoil);
        }
    }

    /// For every look-up of `ticket`, since a reopened shard can have forgotten a payout of any age.
    pub fn counterfoil_to_show(&self, ticket: TicketId) -> Option<Counterfoil> {
        self.holding(ticket)?.counterfoil()
    }

    /// Whether a refund ticket for `ticket` may name `epoch` as that of a renewed payout. One of another
    /// generation could come from a stolen key, and could never be spent.
    pub fn is_renewal(&self, ticket: TicketId, epoch: Epoch, scene: &Scene) -> bool {
        let (lane, shown) = (self.holding(ticket), self.counterfoil_to_show(ticket));
        lane.zip(shown).is_some_and(|(lane, shown)| {
            (shown.payout().epoch + 1..=scene.epoch).contains(&epoch)
                && scene.schedule.of(epoch) == lane.generation(scene)
        })
    }

    /// Call before `settle`, if it [is one](Self::is_renewal).
    pub fn was_renewed(&mut self, ticket: TicketId, epoch: Epoch) {
        if let Some(open) = self.at(ticket).and_then(Lane::open_payout_mut) {
            open.renewed_in = Some(epoch);
        }
    }

    /// Whether the lane that `spent` was on can no longer be spent from.
    pub fn has_outlived(&self, spent: TicketId, epoch: Epoch, lifetime: Epoch) -> bool {
        let lane = self.lanes.get(&lane_of(spent));
        lane.is_some_and(|lane| epoch > lane.born.saturating_add(lifetime))
    }

    /// A payout that 0.3.0 made has none, and the owner's renewal may be the last run in its lifetime.
    pub(in crate::lanes) fn fetch_counterfoil(&self, since: Millis, scene: &Scene) -> Option<Job> {
        let mut open = self.with_status(Status::PaidOut, scene);
        let lacks_one =
            |lane: &&Lane| lane.counterfoil().is_none() && !lane.was_asked_about(since, scene);
        open.find(lacks_one).map(|lane| Job::Look { lane: lane.id() })
    }
}

impl Lane {
    pub(in crate::lanes) fn open_payout(&self) -> Option<&OpenPayout> {
        let PayoutState::Open(open) = &self.payout else { return None };
        Some(open)
    }

    fn open_payout_mut(&mut self) -> Option<&mut OpenPayout> {
        let PayoutState::Open(open) = &mut self.payout else { return None };
        Some(open)
    }

    pub(in crate::lanes) fn is_paid_out(&self) -> bool {
        self.open_payout().is_some()
    }

    pub(in crate::lanes) fn is_rumoured(&self) -> bool {
        self.payout == PayoutState::Rumoured
    }

    fn counterfoil(&self) -> Option<Counterfoil> {
        self.open_payout()?.counterfoil
    }

    /// `refund` with the epoch of its spend, so that it can be checked against that (C11).
    pub(in crate::lanes) fn before_renewal(&self, refund: Refund) -> Refund {
        let renewed = self.open_payout().filter(|open| open.renewed_in == Some(refund.epoch));
        let counterfoil = renewed.and_then(|open| open.counterfoil);
        Refund { epoch: counterfoil.map_or(refund.epoch, |it| it.payout().epoch), ..refund }
    }

    /// Whether a payout of it is known to have been redeemed, given a refund ticket of this `amount`.
    /// No copy can then have gone on from it, so that ticket is no reason to catch up.
    pub(in crate::lanes) fn ends_with(&self, amount: Money) -> bool {
        self.is_paid_out() && amount == Money::ZERO
    }

    pub(in crate::lanes) fn has_sent(&self, salt: Salt) -> bool {
        let is_it = |(Earlier::Claim(it, ..) | Earlier::Salt(it)): &Earlier| *it == salt;
        self.attempts.iter().any(|it| it.claim.salt == salt || it.earlier.iter().any(is_it))
    }

    fn can_be_asked_about_in(&self, epoch: Epoch, scene: &Scene) -> bool {
        self.counterfoil().is_some() || epoch <= self.paid_in().saturating_add(scene.lifetime)
    }

    /// The epoch of its payout, or an earlier one where the wallet cannot be sure.
    pub(super) fn paid_in(&self) -> Epoch {
        let own = self.attempts.iter().filter(|attempt| attempt.purpose == Purpose::Payout);
        // A slip's proof may be of an earlier epoch than the payout's.
        let first = own.map(|attempt| (attempt.refused, attempt.claim.epoch)).min().map(|it| it.1);
        let made = self.signs.claim.map(|claim| claim.epoch).or(first);
        made.unwrap_or(0).max(self.born)
    }
}
