//! What becomes of a payout: whether to believe in one, when to ask about it, and how it ends.

use std::ops::RangeInclusive;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Money, PaidTo, Payee, Salt, void_ages};
use serde::{Deserialize, Serialize};

use crate::core::lanes::{
    Attempt, Earlier, Job, Lane, Lanes, Look, Millis, Purpose, Scene, Settled, Status, elapsed,
    lane_of,
};
use crate::limits;

/// A change in what has been paid out. The payee is unknown if another copy chose it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum PayoutNews {
    Made(Option<Payee>, u64),
    Lapsed(Option<Payee>, u64),
}

/// A claim on one of the wallet's tickets whose state, as a payout's does, leaves nothing in the lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EmptyClaim {
    pub salt: Salt,
    pub epoch: Epoch,
    /// Its salt says that it is a payout's, and can tell for which payee. Those of 0.3.0 do not.
    pub is_marked: bool,
}

/// What a lane knows about a payout of its ticket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(in crate::core::lanes) struct PayoutNotes {
    /// A gateway has said that it was paid out, and has not shown that. All of it counts as pending.
    pub is_rumoured: bool,
    pub(super) claim: Option<EmptyClaim>,
    /// Another copy made it or has had it, and may have given it references that this one has not heard of.
    pub(super) is_anothers: bool,
    paid_to: Option<PaidTo>,
    /// The epoch in which a gateway last answered about it.
    asked_in: Epoch,
    /// The ledger's answer to the last question about it has not come.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_unanswered: bool,
    pub(super) counterfoil: Option<Counterfoil>,
    pub(super) renewed_in: Option<Epoch>,
}

impl PayoutNotes {
    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }
}

/// A payout that has been redeemed, perhaps for a reference that only another copy has given it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::core::lanes) struct RedeemedElsewhere {
    pub(super) ticket: TicketId,
    pub(super) amount: Money,
    pub(super) claim: EmptyClaim,
    #[serde(default)]
    pub(super) paid_to: Option<PaidTo>,
    /// Nobody has said whom it paid, and there is no sign yet of a copy that gave it another reference.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_presumed_own: bool,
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
        if !lane.paid_out && !is_own && shown.is_none_or(|claim| lane.has_sent(claim.salt)) {
            // Gateways of 0.3.0 show no claim, and catching up must get past their true word too.
            (lane.payout.is_rumoured, lane.unchecked, lane.failed_at) = (true, false, Some(now));
            lane.look = Some(Look { in_progress: true, ..Look::at(now) });
            self.tidy_up();
            return None;
        }
        let is_news = !std::mem::replace(&mut lane.paid_out, true);
        let (amount, by_a_copy) = (lane.funds(), is_news && !is_own);
        let (claim, is_anothers) =
            (lane.payout.claim.or(shown), lane.payout.is_anothers || by_a_copy);
        let PayoutNotes { counterfoil, is_unanswered, .. } = lane.payout;
        lane.payout = PayoutNotes {
            claim,
            is_anothers,
            counterfoil,
            asked_in: epoch,
            is_unanswered,
            ..PayoutNotes::default()
        };
        let fell_behind = by_a_copy && !lane.unchecked;
        self.news_in_pass |= by_a_copy;
        if by_a_copy {
            self.doubt_references();
        }
        if fell_behind {
            self.fall_behind();
        }
        let lane = self.at(ticket).expect("it was just there");
        (lane.unchecked, lane.failed_at, lane.held_for) = (false, None, None);
        (lane.left_behind, lane.look) = (false, Some(Look::at(now)));
        // It will send nothing.
        self.end_holds_for(ticket);
        self.tidy_up();
        let payout = is_news.then(|| PayoutNews::Made(self.payee_of(ticket), amount));
        Some(Settled { payout, fell_behind, ..Settled::default() })
    }

    pub fn is_paid_out(&self, ticket: TicketId) -> bool {
        self.holding(ticket).is_some_and(|lane| lane.paid_out)
    }

    /// Save `true` before a look-up of a payout leaves. If the payout was closed unpaid, that question
    /// decides when its refund expires, whether or not the answer arrives (W9).
    pub fn set_unanswered(&mut self, ticket: TicketId, is_unanswered: bool) {
        if let Some(lane) = self.at(ticket).filter(|lane| lane.paid_out) {
            lane.payout.is_unanswered = is_unanswered;
        }
    }

    /// For a backup, and at any sign of another copy. That one may have given the payouts more references.
    pub fn doubt_references(&mut self) {
        let is_named =
            |lane: &&mut Lane| self.withdrawals.iter().any(|it| it.ticket == lane.ticket);
        self.lanes.values_mut().filter(is_named).for_each(|lane| lane.payout.is_anothers = true);
        self.redeemed_elsewhere.iter_mut().for_each(|it| it.is_presumed_own = false);
    }

    /// Saves a gateway's word of whom `ticket` has paid. It is not signed, and moves no money: a lie can
    /// only call another copy's spend a payout, or have one reference refused.
    pub fn was_paid_to(&mut self, ticket: TicketId, paid_to: PaidTo) {
        if let Some(lane) = self.at(ticket) {
            lane.payout.paid_to = Some(paid_to);
        }
    }

    /// Call before `settle`, for a refund ticket of nothing. Only the claim's mark or a gateway's word
    /// tells another copy's redeemed payout from a call that used up its whole lane.
    pub fn was_redeemed(&mut self, ticket: TicketId, claim: EmptyClaim) {
        let is_a_payout =
            |lane: &&mut Lane| lane.paid_out || claim.is_marked || lane.payout.paid_to.is_some();
        if let Some(lane) = self.at(ticket).filter(is_a_payout) {
            lane.payout.claim = Some(claim);
        }
    }

    /// Takes in that a ticket is not found, if it was paid out. After a lifetime that is as it should
    /// be. Before, the word that it was paid out counts for nothing unless a voucher came with it.
    pub fn payout_not_found(&mut self, ticket: TicketId, scene: &Scene) -> Option<PayoutNews> {
        let payee = self.payee_of(ticket);
        let has_voucher =
            self.withdrawals.iter().any(|it| it.ticket == ticket && it.voucher.is_some());
        let lane = self.at(ticket)?;
        if !lane.paid_out || !has_voucher && scene.epoch <= lane.born.saturating_add(scene.lifetime)
        {
            lane.payout = PayoutNotes::default();
            let was_believed = std::mem::take(&mut lane.paid_out);
            return was_believed.then(|| PayoutNews::Lapsed(payee, lane.funds()));
        }
        (lane.unchecked, lane.look) = (false, Some(Look::at(scene.now)));
        (lane.payout.asked_in, lane.payout.is_unanswered) = (scene.epoch, false);
        // In an ended generation it would otherwise hold up the crossing for good.
        if !lane.is_current(scene) || !lane.can_be_asked_about_in(scene.epoch, scene) {
            let amount = self.lanes.remove(&lane_of(ticket)).map_or(0, |it| it.funds());
            self.closed_payouts += amount;
            self.payouts_in_doubt += amount;
        }
        self.tidy_up();
        None
    }

    /// For `settle`, before it moves the lane on to a ticket that holds `left`.
    pub(in crate::core::lanes) fn close_payout(
        &mut self,
        spent: TicketId,
        own: Option<&(Attempt, Money)>,
        left: Money,
    ) -> Option<PayoutNews> {
        let (lane, payee) = (self.holding(spent)?, self.payee_of(spent));
        let PayoutNotes { claim, is_anothers, paid_to, .. } = lane.payout;
        let taken = lane.funds().saturating_sub(left.nanos());
        let redeemed = match own {
            _ if lane.paid_out => taken,
            Some((attempt, charge)) if attempt.purpose == Purpose::Payout => charge.nanos(),
            None if claim.is_some() => taken,
            _ => 0,
        };
        let news = match lane.paid_out {
            true => (left > Money::ZERO).then_some(PayoutNews::Lapsed(payee.clone(), left.nanos())),
            false => (redeemed > 0).then_some(PayoutNews::Made(payee.clone(), redeemed)),
        };
        if redeemed > 0 && own.is_none() && lane.incoming.is_none() {
            self.closed_as_payouts.insert(spent);
        }
        if matches!(news, Some(PayoutNews::Lapsed(..))) {
            self.doubt_witnesses();
        }
        self.closed_payouts += redeemed;
        self.withdrawals.retain(|it| it.ticket != spent || redeemed > 0);
        let is_to_keep = |claim: &EmptyClaim| match paid_to {
            Some(paid_to) => !self.withdrawals.iter().any(|it| paid_to.is(&it.payee)),
            None => payee.is_some() || claim.is_marked,
        };
        let amount = Money::from_nanos(redeemed).filter(|_| redeemed > 0);
        if let Some((amount, claim)) = amount.zip(claim.filter(is_to_keep)) {
            self.redeemed_elsewhere.push(RedeemedElsewhere {
                ticket: spent,
                amount,
                claim,
                paid_to,
                is_presumed_own: paid_to.is_none() && payee.is_some() && !is_anothers,
            });
        }
        news
    }

    /// For `settle`, with a transfer that it has found. Catching up may have reached a payout of its target
    /// first, and counted only the target's own money.
    pub(in crate::core::lanes) fn add_to_payout(
        &mut self,
        target: TicketId,
        sent: Money,
    ) -> Option<PayoutNews> {
        let is_redeemed = self.closed_as_payouts.remove(&target);
        self.closed_payouts += if is_redeemed { sent.nanos() } else { 0 };
        let is_open = self.holding(target).is_some_and(|it| it.paid_out && it.incoming.is_none());
        (is_redeemed || is_open).then(|| PayoutNews::Made(self.payee_of(target), sent.nanos()))
    }

    /// The next epochs in which the wallet must run to be sure of a payout that nobody has redeemed. Before
    /// them a void would take a voucher out of billing's hold, and afterwards it comes back only while its
    /// generation lasts.
    pub fn time_to_reclaim(&self, epoch: Epoch, lifetime: Epoch) -> Option<RangeInclusive<Epoch>> {
        let ages = void_ages(lifetime);
        let made = self.lanes.values().filter(|lane| lane.paid_out).map(Lane::paid_in);
        let spans =
            made.map(|made| made.saturating_add(ages.start)..=made.saturating_add(ages.end) - 1);
        spans.filter(|span| !span.is_empty() && *span.end() >= epoch).min_by_key(|span| *span.end())
    }

    /// Asks about a payout that is old enough to be voided, so that its money is back before it would
    /// expire (W6). Such a look-up names the customer. So a wallet that `may_wait` makes it in an epoch of
    /// chance and away from its calls, until half of the time for it has gone.
    pub(in crate::core::lanes) fn reclaim(&self, may_wait: bool, scene: &Scene) -> Option<Job> {
        let is_due =
            |lane: &&Lane| self.is_to_reclaim(lane, may_wait, scene) && !lane.is_resting(scene);
        self.lanes.values().find(is_due).map(|lane| Job::Look { lane: lane.id() })
    }

    /// The same for a command that began at `since`, and may be the last before the money expires.
    /// It asks once, and lets no lane rest.
    pub(in crate::core::lanes) fn reclaim_now(&self, since: Millis, scene: &Scene) -> Option<Job> {
        let is_due = |lane: &&Lane| {
            (self.is_to_reclaim(lane, false, scene) || self.is_voidable(lane, scene))
                && !lane.was_asked_about(since, scene)
        };
        self.lanes.values().find(is_due).map(|lane| Job::Look { lane: lane.id() })
    }

    /// Repeats an unanswered question, once from `since` on. Only the owner's renewal does, or a provider
    /// that never answered could have the customer named beside each call.
    pub(in crate::core::lanes) fn ask_again(&self, since: Millis, scene: &Scene) -> Option<Job> {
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
        lane.payout.is_unanswered
            && self.status(lane, scene) == Status::PaidOut
            && lane.is_current(scene)
    }

    fn is_voidable(&self, lane: &Lane, scene: &Scene) -> bool {
        self.status(lane, scene) == Status::PaidOut
            && lane.is_current(scene)
            && void_ages(scene.lifetime).contains(&scene.epoch.saturating_sub(lane.paid_in()))
    }

    pub(in crate::core::lanes) fn is_to_reclaim(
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
        lane.paid_out
                && self.status(lane, scene) == Status::PaidOut
                && lane.is_current(scene)
                // Once more after its lifetime, when the last answer may have been lost.
                && lane.payout.asked_in < scene.epoch
                && lane.can_be_asked_about_in(lane.payout.asked_in, scene)
                && scene.epoch >= lane.paid_in().saturating_add(start(lane))
    }
}

impl Lane {
    /// Whether a payout of it is known to have been redeemed, given a refund ticket of this `amount`.
    /// No copy can then have gone on from it, so that ticket is no reason to catch up.
    pub(in crate::core::lanes) fn ends_with(&self, amount: Money) -> bool {
        self.paid_out && amount == Money::ZERO
    }

    pub(in crate::core::lanes) fn has_sent(&self, salt: Salt) -> bool {
        let is_it = |(Earlier::Claim(it, ..) | Earlier::Salt(it)): &Earlier| *it == salt;
        self.attempts.iter().any(|it| it.claim.salt == salt || it.earlier.iter().any(is_it))
    }

    fn can_be_asked_about_in(&self, epoch: Epoch, scene: &Scene) -> bool {
        self.payout.counterfoil.is_some() || epoch <= self.paid_in().saturating_add(scene.lifetime)
    }

    /// The epoch of its payout, or an earlier one where the wallet cannot be sure.
    fn paid_in(&self) -> Epoch {
        let own = self.attempts.iter().filter(|attempt| attempt.purpose == Purpose::Payout);
        let first = own.map(|attempt| attempt.claim.epoch).min();
        let made = self.payout.claim.map(|claim| claim.epoch).or(first);
        made.unwrap_or(0).max(self.born)
    }
}
