//! The payouts that earlier releases made from lanes: whether to believe in one, and how it ends (W1 to W3, W8).
//!
//! A payout spent a lane that held exactly its amount, and that lane is worth nothing until a look-up closes it.
//! At a switch every voucher lapses that billing has not redeemed, and its money comes back.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Money, PaidTo, Payee, Refund, Salt, Voucher};
use serde::{Deserialize, Serialize};

use crate::lanes::{Lane, Look};
use crate::{Attempt, Lanes, Purpose, Scene, Settled, lane_of};

/// What is known of payouts, besides the lanes of those that are open.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Payouts {
    pub withdrawals: Vec<Withdrawal>,
    /// The payouts whose lanes are gone, in nano-dollars.
    pub closed: u64,
    /// The part of those whose fate the wallet never learnt.
    pub in_doubt: u64,
    pub redeemed: Vec<Redeemed>,
}

/// What the owner had asked for. It is forgotten if its ticket turns out not to have been redeemed. One ticket
/// has several if its payout was given other references.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub payee: Payee,
    pub amount: Money,
    pub ticket: TicketId,
    pub voucher: Option<Voucher>,
}

/// What the lanes know against a new payout for a reference.
#[derive(Clone, Debug, PartialEq)]
pub enum Use {
    /// It has one of this amount, which did not come back. This copy may have its voucher.
    Paid(Money, Option<Voucher>),
    /// It may have one, and no gateway has said what became of that.
    Undecided,
}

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
pub(crate) enum PayoutState {
    None,
    /// A gateway has said so, and has not shown it. All of the lane counts as pending.
    Rumoured,
    /// It was settled as a payout, and has no refund ticket yet (W1).
    Open(OpenPayout),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct OpenPayout {
    pub counterfoil: Option<Counterfoil>,
    pub renewed_in: Option<Epoch>,
}

/// What gateways have shown of a payout, which can tell whose it is.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct PayoutSigns {
    pub claim: Option<EmptyClaim>,
    pub paid_to: Option<PaidTo>,
}

/// A payout that has been redeemed, perhaps for a reference that only another copy has given it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Redeemed {
    pub(super) ticket: TicketId,
    pub(super) amount: Money,
    pub(super) claim: EmptyClaim,
    #[serde(default)]
    pub(super) paid_to: Option<PaidTo>,
}

impl Lanes {
    /// Every payout that has not lapsed, in nano-dollars.
    pub fn withdrawn(&self) -> u64 {
        let open = self.lanes.values().filter(|lane| lane.is_paid_out());
        self.payouts.closed + open.map(Lane::funds).sum::<u64>()
    }

    /// The part of that which may have lapsed or been voided, and which nobody can be asked about.
    pub fn withdrawn_in_doubt(&self) -> u64 {
        self.payouts.in_doubt
    }

    pub fn withdrawal(&self, payee: &Payee) -> Option<&Withdrawal> {
        self.payouts.withdrawals.iter().find(|it| it.payee == *payee)
    }

    /// `is_for` tells from a payout's salt whether it was made for `payee`.
    pub fn use_of(
        &self,
        payee: &Payee,
        is_for: impl Fn(TicketId, &EmptyClaim) -> bool,
    ) -> Option<Use> {
        let names_it = |ticket, claim: Option<EmptyClaim>, paid_to: Option<PaidTo>| {
            claim.is_some_and(|it| it.is_marked && is_for(ticket, &it))
                || paid_to.is_some_and(|it| it.is(payee))
        };
        let own = self.withdrawal(payee);
        let is_undecided = |lane: &Lane| {
            (lane.is_paid_out() || lane.may_be_claimed() || lane.unchecked)
                && (own.is_some_and(|it| it.ticket == lane.ticket)
                    || names_it(lane.ticket, lane.signs.claim, lane.signs.paid_to))
        };
        if self.lanes.values().any(is_undecided) {
            return Some(Use::Undecided);
        }
        let own = own.filter(|it| !self.is_next(it.ticket));
        own.map(|it| Use::Paid(it.amount, it.voucher.clone())).or_else(|| {
            let mut redeemed = self.payouts.redeemed.iter();
            let found = redeemed.find(|it| names_it(it.ticket, Some(it.claim), it.paid_to));
            found.map(|it| Use::Paid(it.amount, None))
        })
    }

    /// The latest of its references.
    fn payee_of(&self, ticket: TicketId) -> Option<Payee> {
        self.payouts.withdrawals.iter().rfind(|it| it.ticket == ticket).map(|it| it.payee.clone())
    }

    /// Takes in a gateway's word that `ticket` was paid out, with the claim that it showed.
    ///
    /// That word is not signed, and a provider can echo any claim that this wallet has sent it. So it
    /// holds only for a payout that the wallet asked for, or with a claim that only a copy could have
    /// made. `None` otherwise: the ticket is undecided, and its lane alone waits for another look.
    pub fn paid_out(&mut self, ticket: TicketId, shown: Option<EmptyClaim>) -> Option<Settled> {
        let Some(lane) = self.at(ticket) else { return Some(Settled::default()) };
        let is_own = lane.attempts.iter().any(|attempt| attempt.purpose == Purpose::Payout);
        if !lane.is_paid_out() && !is_own && shown.is_none_or(|claim| lane.has_sent(claim.salt)) {
            // Catching up goes on without it, or one lie would stop every lane.
            (lane.payout, lane.unchecked) = (PayoutState::Rumoured, false);
            lane.look = Some(Look::Running);
            self.tidy_up();
            return None;
        }
        let is_news = !lane.is_paid_out();
        let (amount, by_a_copy) = (lane.funds(), is_news && !is_own);
        let known = lane.open_payout().copied().unwrap_or_default();
        lane.payout = PayoutState::Open(OpenPayout { renewed_in: None, ..known });
        lane.signs = PayoutSigns { claim: lane.signs.claim.or(shown), paid_to: None };
        let fell_behind = by_a_copy && !lane.unchecked;
        self.pass.has_news |= by_a_copy;
        if fell_behind {
            self.fall_behind();
        }
        let lane = self.at(ticket).expect("it was just there");
        (lane.unchecked, lane.hold, lane.look) = (false, None, Some(Look::Unspent));
        lane.set_left_behind(false);
        // It will send nothing.
        self.end_holds_for(ticket);
        self.tidy_up();
        let payout = is_news.then(|| PayoutNews::Made(self.payee_of(ticket), amount));
        Some(Settled { payout, fell_behind, ..Settled::default() })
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
        (lane.unchecked, lane.look) = (false, Some(Look::Unspent));
        // It would otherwise hold up the crossing for good.
        if !lane.is_current(scene) {
            let amount = self.lanes.remove(&lane_of(ticket)).map_or(0, |it| it.funds());
            self.payouts.closed += amount;
            self.payouts.in_doubt += amount;
        }
        self.tidy_up();
        None
    }

    /// For `settle`, before it moves the lane on to a ticket that holds `left`.
    pub(crate) fn close_payout(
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
    pub(crate) fn add_to_payout(&mut self, target: TicketId, sent: Money) -> Option<PayoutNews> {
        let is_redeemed = self.pass.closed_as_payouts.remove(&target);
        self.payouts.closed += if is_redeemed { sent.nanos() } else { 0 };
        let is_open =
            self.holding(target).is_some_and(|it| it.is_paid_out() && it.incoming.is_none());
        (is_redeemed || is_open).then(|| PayoutNews::Made(self.payee_of(target), sent.nanos()))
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
}

impl Lane {
    pub(crate) fn open_payout(&self) -> Option<&OpenPayout> {
        let PayoutState::Open(open) = &self.payout else { return None };
        Some(open)
    }

    fn open_payout_mut(&mut self) -> Option<&mut OpenPayout> {
        let PayoutState::Open(open) = &mut self.payout else { return None };
        Some(open)
    }

    pub(crate) fn is_paid_out(&self) -> bool {
        self.open_payout().is_some()
    }

    pub(crate) fn is_rumoured(&self) -> bool {
        self.payout == PayoutState::Rumoured
    }

    fn counterfoil(&self) -> Option<Counterfoil> {
        self.open_payout()?.counterfoil
    }

    /// `refund` with the epoch of its spend, so that it can be checked against that (C11).
    pub(crate) fn before_renewal(&self, refund: Refund) -> Refund {
        let renewed = self.open_payout().filter(|open| open.renewed_in == Some(refund.epoch));
        let counterfoil = renewed.and_then(|open| open.counterfoil);
        Refund { epoch: counterfoil.map_or(refund.epoch, |it| it.payout().epoch), ..refund }
    }

    /// Whether a payout of it is known to have been redeemed, given a refund ticket of this `amount`.
    /// No copy can then have gone on from it, so that ticket is no reason to catch up.
    pub(crate) fn ends_with(&self, amount: Money) -> bool {
        self.is_paid_out() && amount == Money::ZERO
    }
}
