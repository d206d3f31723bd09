//! One run of `withdraw`: which payout it means, and the next step towards that payout's voucher (F10).
//!
//! A voucher is asked for only once a common page binds its reference to the payout. Pages are in one
//! order for all copies, and a reference is freed only by its payout's refund ticket. So all copies
//! together have one payout for a reference.

use quietmeter_protocol::{Money, PAYOUT_UNIT, Payee, Voucher};

use super::amending::Amendment;
use super::goals::Aim;
use super::lanes::Place;
use super::note::{MOST, money};
use super::pace::Progress;
use super::payouts::{Reference, name_of};
use super::{CallId, Effect, Mark, Purpose, PurseId, Purses, Tick, limits};
use crate::money::{Order, Refusal};
use crate::{Millis, after};

/// How a withdrawal has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Withdrawn {
    Voucher(Voucher),
    /// It has made no payout.
    Refused(Refusal),
    /// A new payout is needed, so ask the provider how large one may be, and begin again.
    NeedsOffer,
    /// Its jobs kept failing. The same order goes on where this one stopped.
    Failed,
}

#[derive(Clone, Debug)]
pub(super) struct Withdrawal {
    pub order: Order,
    /// The largest payout that the provider makes.
    most: Option<Money>,
    /// The amount that it has drawn a payout for.
    drawn: Option<Money>,
    /// The purses that it closes for all of the balance.
    purses: Option<Vec<PurseId>>,
    /// How often it has closed some of this device's.
    closed_own: usize,
}

impl Withdrawal {
    pub fn has_drawn(&self) -> bool {
        self.drawn.is_some()
    }
}

/// `Err` is the end, or with `None` a wait for some job.
type Flow<T> = Result<T, Option<Withdrawn>>;

fn refuse<T>(refusal: Refusal) -> Flow<T> {
    Err(Some(Withdrawn::Refused(refusal)))
}

fn await_work(progress: Progress) -> Flow<()> {
    if progress == Progress::Working { Err(None) } else { Ok(()) }
}

impl Purses {
    /// Works towards a voucher until [`Effect::Withdrawn`], or until `id` is released. `most` is the largest
    /// payout that the provider makes, if it has been asked.
    pub fn withdraw(&mut self, id: CallId, order: Order, most: Option<Money>, now: Millis) {
        let withdrawal = Withdrawal { order, most, drawn: None, purses: None, closed_own: 0 };
        self.wish(id, Aim::Withdraw(Box::new(withdrawal)), now);
    }

    pub(super) fn is_withdrawing(&self) -> bool {
        self.wishes.values().any(|it| matches!(it.aim, Aim::Withdraw(_)))
    }

    /// `None` while it goes on.
    pub(super) fn advance_withdrawal(
        &mut self,
        run: &mut Withdrawal,
        tick: Tick,
        since: Millis,
    ) -> Option<Withdrawn> {
        self.voucher_for(run, tick, since).map_or_else(|end| end, |it| Some(Withdrawn::Voucher(it)))
    }

    fn reference(&self, payee: &Payee) -> Option<Reference> {
        self.common.listing.references.get(&name_of(payee)).copied()
    }

    fn voucher_for(&mut self, run: &mut Withdrawal, tick: Tick, since: Millis) -> Flow<Voucher> {
        await_work(self.catch_up(tick))?;
        let Order { amount, payee, instead_of, .. } = run.order.clone();
        let (own, former) =
            (self.reference(&payee), instead_of.as_ref().and_then(|it| self.reference(it)));
        // Its voucher may be void by now. One that this run has drawn needs no asking.
        for open in
            own.iter().chain(&former).filter(|it| it.closed_in.is_none() && run.drawn.is_none())
        {
            await_work(self.check_payout(open.payout, tick))?;
        }
        // This also files the page that keeps a new payout's counterfoil.
        let tending = self.tend_common();
        await_work(tending)?;
        if own.zip(former).is_some_and(|(own, former)| own.payout != former.payout) {
            return refuse(Refusal::HasAnother);
        }
        let Some((reference, named)) =
            own.map(|it| (it, &payee)).or(former.zip(instead_of.as_ref()))
        else {
            return match instead_of {
                Some(former) => refuse(Refusal::NoPayout(former)),
                None => self.begin_payout(run, tick, since, tending).and(Err(None)),
            };
        };
        let payout = self.common.listing.payouts.get(&reference.payout);
        let is_made = payout.is_none_or(|it| it.paid.is_some());
        let is_provable = payout.is_some_and(|it| {
            self.scene.is_alive(it.note.born) && self.scene.is_current(it.note.born)
        });
        let is_other = amount.is_some_and(|it| it != reference.amount);
        if !is_made {
            // A proof for a further reference must not be what makes the payout.
            if let Some(former) = instead_of.as_ref().filter(|_| own.is_none()) {
                return refuse(Refusal::NoPayout(former.clone()));
            }
            if is_other || !is_provable {
                return if self.cancel_payout(reference.payout) {
                    Err(None)
                } else {
                    refuse(Refusal::UsedUp(payee))
                };
            }
        } else if is_other {
            return refuse(Refusal::OtherAmount(named.clone(), reference.amount));
        } else if let Some(voucher) = self.voucher(&payee) {
            return Ok(voucher.clone());
        } else if !is_provable {
            return refuse(Refusal::Closed(named.clone()));
        }
        if own.is_none() {
            return self.bind(&payee, reference).and(Err(None));
        }
        self.ask_for_voucher(reference.payout, payee);
        Err(None)
    }

    fn ask_for_voucher(&mut self, ticket: PurseId, payee: Payee) {
        let key = self.payout_lane(ticket);
        if self.lanes[key].is_free(&self.scene) {
            let draft = self.draft(key, Purpose::Payout, self.lanes[key].value(), None);
            self.effects.push(Effect::PayOut { draft, payee });
        }
    }

    fn bind(&mut self, payee: &Payee, reference: Reference) -> Flow<()> {
        if planted!(self, PaysOutBeforeThePage) {
            self.ask_for_voucher(reference.payout, payee.clone());
        }
        let amendment = Amendment::binding(name_of(payee), reference);
        match self.file_common(amendment).unwrap_or_else(|| self.close_for_fees()) {
            Progress::Done => refuse(Refusal::Short(money(self.common_page_cost().min(MOST)))),
            _ => Ok(()),
        }
    }

    /// For a reference that has no payout. No fee is paid for one that cannot be made.
    fn begin_payout(
        &mut self,
        run: &mut Withdrawal,
        tick: Tick,
        since: Millis,
        tending: Progress,
    ) -> Flow<()> {
        let most = run.most.ok_or(Some(Withdrawn::NeedsOffer))?.min(money(MOST / 2));
        if run.order.amount.is_some_and(|it| it > most) {
            return refuse(Refusal::TooLarge(most));
        }
        let listing = &self.common.listing;
        let is_unbound =
            |ticket: &PurseId| listing.references.values().all(|it| it.payout != *ticket);
        let unbound = Vec::from_iter(
            listing.payouts.iter().filter(|it| is_unbound(it.0)).map(|it| it.1.note.clone()),
        );
        // Every copy takes the first, so that two do not take back each other's in turn.
        let wanted = run.order.amount.or(run.drawn);
        if let Some(note) =
            unbound.iter().find(|it| Some(it.amount) == wanted && self.scene.is_fresh(it.born))
        {
            return self.bind(
                &run.order.payee,
                Reference { payout: note.ticket, amount: note.amount, closed_in: None },
            );
        }
        if listing.payouts.len() >= limits::PAYOUTS {
            let all = Vec::from_iter(listing.payouts.keys().copied());
            await_work(Progress::of(all.into_iter().map(|it| self.check_payout(it, tick))))?;
            return refuse(Refusal::HeldUp);
        }
        if self.jobs.count(Purpose::Draw) > 0 {
            return Ok(());
        }

        // The payout's two pages, and some for its further references and for upkeep.
        let kept = self.scene.cost(1) + 2 * self.kept_in_common();
        let is_enough = |it: &Self| {
            run.order.amount.is_some_and(|amount| it.in_common() >= amount.nanos() + kept)
        };
        if !is_enough(self) {
            let cancelled = unbound.iter().filter(|it| self.cancel_payout(it.ticket)).count();
            await_work(Progress::working_if(cancelled > 0))?;
            let held = self.held.len();
            let closing = match run.order.amount {
                // Calls would draw again whatever it closed.
                _ if self.calls.waiting() > 0 || run.closed_own > limits::OWN_CLOSINGS => {
                    Progress::Blocked
                }
                Some(amount) => self.close_for(amount.nanos() + kept),
                None => self.gather(&mut run.purses, tick),
            };
            run.closed_own += usize::from(self.held.len() < held);
            await_work(closing)?;
            if closing == Progress::Blocked || tending == Progress::Blocked && self.has_old_money()
            {
                return if self.has_come(after(since, self.patience)) {
                    refuse(Refusal::HeldUp)
                } else {
                    Ok(())
                };
            }
        }
        let lanes =
            self.lanes.at(Place::Common).filter(|it| self.scene.is_current(it.1.tip.born()));
        let largest = lanes.filter(|it| it.1.is_movable(&self.scene) && !it.1.tip.is_entry());
        let (value, key) = largest.map(|(key, lane)| (lane.value(), key)).max().unwrap_or_default();
        let all = value.saturating_sub(kept) / PAYOUT_UNIT.nanos() * PAYOUT_UNIT.nanos();
        let amount = run.order.amount.unwrap_or(money(all).max(PAYOUT_UNIT));
        if amount > most {
            return refuse(Refusal::TooLarge(most));
        }
        if value < amount.nanos() + kept {
            let is_merging = is_enough(self) && self.merge_common() == Progress::Working;
            return if is_merging { Ok(()) } else { refuse(Refusal::Short(amount)) };
        }
        run.drawn = Some(amount);
        self.split(key, Purpose::Draw, (1, amount.nanos()), Mark::Payout);
        Ok(())
    }
}
