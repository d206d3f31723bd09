//! One run of `withdraw`: which payout it means, and the next step towards that payout's voucher (F10).
//!
//! A voucher is asked for only once a common page binds its reference to the payout. Pages are in one
//! order for all copies, and a reference is freed only by its payout's refund ticket. So all copies
//! together have one payout for a reference.

use quietmeter_protocol::{Money, PAYOUT_UNIT, Payee, Voucher};

use super::amending::Amendment;
use super::note::{MOST, money};
use super::pace::Progress;
use super::pages::Reference;
use super::payouts::name_of;
use super::{Effect, Mark, Purpose, PurseId, Purses, Tick, limits};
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
    pub fn new(order: Order, most: Option<Money>) -> Self {
        Self { order, most, drawn: None, purses: None, closed_own: 0 }
    }

    pub fn has_drawn(&self) -> bool {
        self.drawn.is_some()
    }
}

/// Where an order stands by the newest page.
enum Stage {
    /// No payout has its reference.
    New,
    /// This payout has it and was never made. It is for another amount, or too old to prove.
    Unfit(PurseId),
    /// The payout of its former reference is made, and a page must bind this one to it too.
    Unbound(Reference),
    /// Its voucher can be asked for.
    Bound(PurseId),
    Paid(Voucher),
}

/// `Err` is the end, or with `None` a wait for some job.
pub(super) type Flow<T> = Result<T, Option<Withdrawn>>;

fn refuse<T>(refusal: Refusal) -> Flow<T> {
    Err(Some(Withdrawn::Refused(refusal)))
}

fn await_work(progress: Progress) -> Flow<()> {
    if progress == Progress::Working { Err(None) } else { Ok(()) }
}

impl Purses {
    fn reference(&self, payee: &Payee) -> Option<Reference> {
        self.common.listing.references.get(&name_of(payee)).copied()
    }

    pub(super) fn advance_withdrawal(
        &mut self,
        run: &mut Withdrawal,
        tick: Tick,
        since: Millis,
    ) -> Flow<()> {
        await_work(self.catch_up(tick))?;
        let Order { payee, instead_of, .. } = run.order.clone();
        let references = [Some(&payee), instead_of.as_ref()].map(|it| self.reference(it?));
        // Its voucher may be void by now. One that this run has drawn needs no asking.
        for open in
            references.iter().flatten().filter(|it| it.closed_in.is_none() && !run.has_drawn())
        {
            await_work(self.check_payout(open.payout, tick))?;
        }
        // This also files the page that keeps a new payout's counterfoil.
        let tending = self.tend_common();
        await_work(tending)?;
        match self.stage_of_order(&run.order, references)? {
            Stage::New => self.begin_payout(run, tick, since, tending),
            Stage::Unfit(payout) if self.cancel_payout(payout) => Ok(()),
            Stage::Unfit(_) => refuse(Refusal::UsedUp(payee)),
            Stage::Unbound(reference) => self.bind(&payee, reference),
            Stage::Bound(payout) => self.ask_for_voucher(payout, payee),
            Stage::Paid(voucher) => Err(Some(Withdrawn::Voucher(voucher))),
        }
    }

    /// By what pages say of its `own` reference, and of the `former` one that it is to replace.
    fn stage_of_order(&self, order: &Order, [own, former]: [Option<Reference>; 2]) -> Flow<Stage> {
        let (reference, named) = match (own, former, &order.instead_of) {
            (Some(own), Some(former), _) if own.payout != former.payout => {
                return refuse(Refusal::HasAnother);
            }
            (Some(own), ..) => (own, &order.payee),
            (None, Some(former), Some(named)) => (former, named),
            (None, None, Some(named)) => return refuse(Refusal::NoPayout(named.clone())),
            (None, _, None) => return Ok(Stage::New),
        };
        let payout = self.common.listing.payouts.get(&reference.payout);
        let is_made = payout.is_none_or(|it| it.paid.is_some());
        let is_provable = payout.is_some_and(|it| self.scene.is_usable(it.note.born));
        let is_other = order.amount.is_some_and(|it| it != reference.amount);
        match self.voucher(&order.payee) {
            // A proof for a further reference must not be what makes the payout.
            _ if !is_made && own.is_none() => refuse(Refusal::NoPayout(named.clone())),
            _ if !is_made && (is_other || !is_provable) => Ok(Stage::Unfit(reference.payout)),
            _ if is_other => refuse(Refusal::OtherAmount(named.clone(), reference.amount)),
            Some(voucher) if is_made => Ok(Stage::Paid(voucher.clone())),
            _ if !is_provable => refuse(Refusal::Closed(named.clone())),
            _ if own.is_none() => Ok(Stage::Unbound(reference)),
            _ => Ok(Stage::Bound(reference.payout)),
        }
    }

    fn ask_for_voucher(&mut self, ticket: PurseId, payee: Payee) -> Flow<()> {
        let key = self.payout_lane(ticket);
        if self.lanes[key].is_free(&self.scene) {
            let draft = self.draft(key, Purpose::Payout, self.lanes[key].value(), None);
            self.effects.push(Effect::PayOut { draft, payee });
        }
        Ok(())
    }

    fn bind(&mut self, payee: &Payee, reference: Reference) -> Flow<()> {
        if planted!(self, PaysOutBeforeThePage) {
            self.ask_for_voucher(reference.payout, payee.clone())?;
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
        let largest = self.drawable().filter(|it| it.is_movable(&self.scene));
        let (value, key) = largest.map(|lane| (lane.value(), lane.key)).max().unwrap_or_default();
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
