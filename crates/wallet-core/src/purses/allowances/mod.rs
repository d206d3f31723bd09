//! Allowances: money that a holder can spend without the secret (docs/spec/wallet.md).
//!
//! An allowance is an account of its own, with its own key, common purse and pages. Its holders are that account's
//! devices. The owner [grants](granting) money to it, and [visits](visits) it as one more of its devices, to run an
//! [errand](errands). This file has what the owner's pages say of allowances.

mod errands;
mod granting;
mod names;
mod recalls;
mod repeats;
mod tending;
mod vetting;
mod visits;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Generation, Money};
use serde::{Deserialize, Serialize};

pub use self::errands::Errand;
use self::errands::Run;
use self::granting::Grant;
pub use self::names::OrderName;
pub(super) use self::recalls::Lagging;
pub use self::repeats::Begun;
use self::repeats::Repeats;
use self::tending::Tended;
use self::visits::Visits;
use super::amending::Amendment;
use super::lanes::Place;
use super::pace::Progress;
use super::pages::Listing;
use super::{Note, Opening, PurseId, Purses, Tick, limits};

/// The allowances that a wallet can have at once.
pub const ALLOWANCES: usize = 32;

/// What the owner calls an allowance. They count from 1.
pub type AllowanceId = u32;

/// What the owner can ask for. One order runs at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AllowanceOrder {
    /// Puts money into an allowance, or into a new one.
    Allow(Money, Option<AllowanceId>),
    /// Has a page say what the owner has been [told of](Purses::tell_of).
    Conclude,
    /// Reads what each allowance's pages show to be left. It pays no fee.
    Count,
    /// Ends an allowance, and takes in what is left of it.
    TakeBack(AllowanceId),
    /// Forgets an allowance. Its holders keep what is left.
    WriteOff(AllowanceId),
    /// Only the rules themselves give this one, to a visitor.
    #[doc(hidden)]
    Run(Errand),
}

/// Why an order was not carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotAllowed {
    #[error("there is no allowance {0}. `quietmeter wallet allowances` lists them")]
    Unknown(AllowanceId),
    #[error(
        "allowance {0} has been taken back, so this amount returns to the balance. Make a new one"
    )]
    Ended(AllowanceId),
    #[error("allowance {0} has been altered by its holder. Take it back, and make a new one")]
    Altered(AllowanceId),
    #[error(
        "a wallet has at most {ALLOWANCES} allowances. Take one back, or let workers share one"
    )]
    TooMany,
    #[error("an allowance pays fees of its own, so the least amount is {0}")]
    TooSmall(Money),
    #[error("the balance is too small for this allowance and its fees")]
    Short,
    #[error(
        "another device has changed the allowances meanwhile. See with `quietmeter wallet allowances` \
         whether this amount was added"
    )]
    InDoubt,
    #[error("an order of this name has put {0} into allowance {1}. Give a new order another name")]
    NameTaken(Money, AllowanceId),
}

/// One allowance, in nano-dollars.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct AllowanceStatus {
    pub number: AllowanceId,
    /// All that the owner has allowed, top-ups included.
    pub allowed: u64,
    /// No more than this is left, unless it is `altered`.
    pub left: u64,
    /// Its holder has broken the rules of pages, so what is left cannot be taken back.
    pub altered: bool,
    /// Its key is derived from this.
    #[doc(hidden)]
    #[serde(skip)]
    pub key: u64,
}

/// Money that has expired in an allowance, in nano-dollars.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapse {
    /// The allowance's newest grant.
    pub grant: TicketId,
    pub expired: u64,
    /// The most that is still left.
    pub left: u64,
}

/// What a common page says of allowances.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Allowances {
    open: BTreeMap<AllowanceId, Allowance>,
    last: AllowanceId,
    /// Lanes that were split off for a grant. Nobody spends one until a page binds it or frees it (L2).
    set_aside: Vec<Note>,
    /// All that pages have bound, in nano-dollars.
    pub granted: u64,
    /// In an allowance's own page: the owner is taking it back (L4).
    pub is_ended: bool,
    /// Likewise: the last tickets of common lanes that were spent under another key (L5).
    taken: Vec<Note>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Allowance {
    key: u64,
    allowed: u64,
    left: u64,
    /// The ticket of its newest grant.
    last: TicketId,
    /// The grants that its own pages are not known to list.
    undelivered: Vec<Note>,
    /// An epoch of the generation that all its money is in, unless that has been recalled.
    born: Option<Epoch>,
    /// Its money of all earlier generations has been recalled.
    generation: Generation,
    /// What those recalls brought, and has yet to be granted again (L7).
    owed: u64,
    tended: Tended,
    is_altered: bool,
    /// An epoch of each recalled generation that its holders' calls still had money of, with what has been counted as
    /// owed of that generation. Pages and records have it beside their rooms.
    #[serde(skip)]
    lagging: BTreeMap<Epoch, u64>,
}

/// What a common page changes about allowances.
#[derive(Clone, Debug, Default)]
pub(super) struct Changes {
    bound: Option<(Grant, Note)>,
    pub freed: Vec<Note>,
    /// The grants whose references it takes off.
    told: Vec<TicketId>,
    reports: BTreeMap<AllowanceId, Report>,
}

/// What a visit has brought. It counts once a page says so.
#[derive(Clone, Debug)]
struct Report {
    /// The allowance's newest grant when the visit began.
    last: TicketId,
    /// The generation that was recalled. `None` if the allowance is over.
    recalled: Option<Generation>,
    /// Holders' calls still have some of that generation's money.
    is_partial: bool,
    /// The notes that it has taken, each now under the owner's key.
    taken: Vec<Note>,
}

/// What is known only while the process runs.
#[derive(Debug, Default)]
pub(super) struct Live {
    grant: Option<Grant>,
    repeats: Repeats,
    /// How the order that began then has ended.
    outcome: Option<(Tick, Result<AllowanceId, NotAllowed>)>,
    /// The allowance that was last ordered back, and the amounts that this has brought, by their receipts. `None` is what was owed.
    returns: (AllowanceId, BTreeMap<Option<TicketId>, u64>),
    /// Those of them that a page of this device's has listed, or may have.
    own_returns: BTreeSet<Option<TicketId>>,
    reports: BTreeMap<AllowanceId, Report>,
    visits: Visits,
    /// The last whole visit to each that has paid for its upkeep: its errand, and when it began.
    tendings: BTreeMap<AllowanceId, (Errand, Tick, Epoch)>,
    /// Of a visitor.
    run: Run,
}

impl AllowanceOrder {
    pub(super) fn may_pay(self) -> bool {
        !matches!(self, Self::Count | Self::Run(Errand::Count))
    }
}

impl Allowance {
    /// The most that is left of it.
    fn most(&self) -> u64 {
        (self.left + self.owed).min(self.allowed)
    }
}

impl Allowances {
    /// The most that it takes of a page.
    pub fn bytes(&self) -> usize {
        let undelivered = self.open.values().map(|it| it.undelivered.len()).sum::<usize>();
        (undelivered + self.set_aside.len() + self.taken.len()) * limits::TIP_BYTES
            + self.open.values().map(|it| 80 + 16 * it.lagging.len()).sum::<usize>()
    }

    /// The most that is left in all of them.
    pub fn left(&self) -> u64 {
        self.open.values().map(Allowance::most).sum()
    }

    /// The same, by the lowest count of each that any of these `slots` has made since its last grant.
    pub fn left_by<'a>(&self, slots: impl Iterator<Item = &'a Self> + Clone) -> u64 {
        let least = |(number, own): (&AllowanceId, &Allowance)| {
            let known = slots.clone().filter_map(|it| it.open.get(number));
            known.filter(|it| it.last == own.last).map(Allowance::most).fold(own.most(), u64::min)
        };
        self.open.iter().map(least).sum()
    }

    /// Takes in the lower counts of another slot, or of an earlier page.
    pub fn learn_from(&mut self, other: &Self) {
        for (number, own) in &mut self.open {
            let known =
                other.open.get(number).filter(|it| (it.last, it.born) == (own.last, own.born));
            own.left = known.map_or(own.left, |it| it.left.min(own.left));
        }
    }

    /// The part of that which is to be granted again.
    pub fn owed(&self) -> u64 {
        self.open.values().map(|it| it.owed).sum()
    }

    pub fn has_key(&self, key: u64) -> bool {
        self.open.values().any(|it| it.key == key)
    }

    pub fn set_aside(&self) -> u64 {
        self.set_aside.iter().map(|it| it.amount.nanos()).sum()
    }

    /// Each one's newest grant, with its key.
    #[cfg(test)]
    pub fn newest_grants(&self) -> impl Iterator<Item = (TicketId, u64)> {
        self.open.values().map(|it| (it.last, it.key))
    }

    /// The births of the money that must come back before its generation can cross (L7).
    pub fn births(&self) -> impl Iterator<Item = Epoch> {
        let open = self.open.values().flat_map(|it| it.lagging.keys().copied().chain(it.born));
        open.chain(self.set_aside.iter().map(|it| it.born))
    }
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.bound.is_none()
            && self.freed.is_empty()
            && self.told.is_empty()
            && self.reports.is_empty()
    }
}

impl Purses {
    fn book(&self) -> &Allowances {
        &self.common.listing.allowances
    }

    fn edit_book(&mut self) -> &mut Allowances {
        self.tick();
        &mut self.edit_common().listing.allowances
    }

    /// The allowances that are open, as far as this device has caught up.
    pub fn allowances(&self) -> Vec<AllowanceStatus> {
        // The owner's calls may have spent what is owed, or it may have expired.
        let mut covered = if self.book().owed() > 0 { self.totals().owed } else { 0 };
        let status = |(&number, it): (&AllowanceId, &Allowance)| {
            let left = it.most().saturating_sub(it.owed.saturating_sub(covered));
            covered = covered.saturating_sub(it.owed);
            AllowanceStatus {
                number,
                allowed: it.allowed,
                left,
                altered: it.is_altered,
                key: it.key,
            }
        };
        self.book().open.iter().map(status).collect()
    }

    /// How the last order has ended, if it got so far. An allowance can be made, and its delivery fail.
    pub fn take_outcome(&mut self) -> Option<Result<AllowanceId, NotAllowed>> {
        self.allowances.outcome.take().map(|it| it.1)
    }

    /// The nano-dollars that the last order to take an allowance back has brought. Of several devices' orders, each
    /// amount counts for the one whose page has listed it.
    pub fn taken_back(&self) -> u64 {
        let Live { returns: (number, amounts), own_returns, .. } = &self.allowances;
        let is_listed = |it: Option<TicketId>| {
            it.map_or(!self.book().open.contains_key(number), |receipt| self.lists(receipt))
        };
        amounts
            .iter()
            .filter(|it| own_returns.contains(it.0) || !is_listed(*it.0))
            .map(|it| it.1)
            .sum()
    }

    /// For a page with these `changes` and `deposits` that was not refused.
    pub(super) fn may_have_filed(&mut self, changes: &Changes, deposits: &[(TicketId, Money)]) {
        let Live { returns: (number, _), own_returns, .. } = &mut self.allowances;
        let ending = changes.reports.get(number).filter(|it| it.recalled.is_none());
        own_returns.extend(ending.map(|_| None));
        own_returns.extend(deposits.iter().filter(|it| it.0.index() > 0).map(|it| Some(it.0)));
    }

    /// For a holder: the last notes that the owner has taken, with their nano-dollars.
    pub fn recalled(&self) -> impl Iterator<Item = (TicketId, u64)> {
        self.book().taken.iter().map(|it| (it.ticket, it.amount.nanos()))
    }

    /// Takes in a note from another account, as if it were a deposit. It has no gate.
    fn receive(&mut self, note: &Note) {
        if !self.has_received(note) {
            self.put(Place::Arriving(receipt_of(note), note.amount), note.clone().into(), false);
            self.is_stirred = true;
        }
    }

    fn has_received(&self, note: &Note) -> bool {
        self.lists(receipt_of(note))
            || self.lanes.sum(Place::Arriving(receipt_of(note), note.amount)).lanes > 0
    }

    pub(super) fn pursue_allowances(
        &mut self,
        order: AllowanceOrder,
        purses: &mut Option<Vec<PurseId>>,
        since: Tick,
    ) -> Progress {
        if self.catch_up(since) == Progress::Working {
            return Progress::Working;
        }
        match order {
            AllowanceOrder::Allow(amount, to) => self.allow(amount, to, since),
            AllowanceOrder::Conclude => self.conclude(),
            AllowanceOrder::Count => self.count_allowances(since),
            AllowanceOrder::TakeBack(number) => self.end_allowance(number, false, since),
            AllowanceOrder::WriteOff(number) => self.end_allowance(number, true, since),
            AllowanceOrder::Run(errand) => self.run_errand(errand, purses, since),
        }
    }

    fn outcome_since(&self, since: Tick) -> Option<Result<AllowanceId, NotAllowed>> {
        self.allowances.outcome.filter(|it| it.0 == since).map(|it| it.1)
    }

    fn end_allowance(&mut self, number: AllowanceId, writes_off: bool, since: Tick) -> Progress {
        let last = self.book().open.get(&number).map(|it| it.last);
        if self.outcome_since(since).is_none() {
            self.allowances.outcome =
                Some((since, last.map(|_| number).ok_or(NotAllowed::Unknown(number))));
            let owed =
                self.book().open.get(&number).map(|it| (None, it.owed.min(self.totals().owed)));
            self.allowances.returns = (number, owed.into_iter().collect());
            self.allowances.own_returns.clear();
        }
        let Some(last) = last else {
            // A change of key may have recalled the others, whose holders are waiting.
            let is_over = self.outcome_since(since) == Some(Ok(number)) && !writes_off;
            return Progress::working_if(is_over && self.tend_common() == Progress::Working);
        };
        if self.allowances.reports.get(&number).is_none_or(|it| it.recalled.is_some()) {
            if writes_off {
                self.allowances.reports.insert(
                    number,
                    Report { last, recalled: None, is_partial: false, taken: Vec::new() },
                );
            } else {
                self.visit(number, Errand::End);
            }
        }
        // With no lane to pay for the page, the allowance stays listed, and empty.
        match self.tend_common() {
            Progress::Done if self.allowances.reports.contains_key(&number) => Progress::Done,
            _ => Progress::Working,
        }
    }

    /// All that is due for allowances. The `crossing` has got so far.
    pub(super) fn tend_allowances(&mut self, crossing: Progress) -> Progress {
        let mut reports = std::mem::take(&mut self.allowances.reports);
        reports.retain(|number, it| {
            self.book().open.get(number).is_some_and(|of| self.is_news(it, of))
        });
        self.allowances.reports = reports;
        let progress = self.make_due_visits().max(self.grant_what_is_owed(crossing));
        if self.changes_to_allowances(&self.arrivals()).is_empty() {
            return progress;
        }
        progress
            .max(self.file_common(Amendment::default()).unwrap_or_else(|| self.close_for_fees()))
    }

    /// Whether no page has a report like this yet, or a grant that its visit has missed.
    fn is_news(&self, report: &Report, allowance: &Allowance) -> bool {
        let lagging = allowance.lagging.keys().copied().filter(|_| !report.is_partial);
        let mut generations = lagging.chain(allowance.born).map(|it| self.scene.schedule.of(it));
        (report.last == allowance.last || planted!(self, EndsDespiteATopUp))
            && report.recalled.is_none_or(|recalled| generations.any(|it| it == recalled))
    }

    /// What a page can say that also lists these `deposits`.
    pub(super) fn changes_to_allowances(&self, deposits: &[(TicketId, Money)]) -> Changes {
        let bound = self.binding();
        let is_free = |it: &&Note| bound.as_ref().is_none_or(|bound| bound.1 != **it);
        let freed = self.book().set_aside.iter().filter(is_free).cloned().collect();
        let is_listed = |note: &Note| {
            self.lists(receipt_of(note))
                || deposits.iter().any(|it| it.0 == receipt_of(note))
                || !self.scene.is_worth_moving(&note.clone().into())
                || self.lanes.sum(Place::Arriving(receipt_of(note), note.amount)).lanes == 0
        };
        let mut reports = self.allowances.reports.clone();
        reports.retain(|_, it| it.taken.iter().all(is_listed));
        Changes { bound, freed, told: self.told_in_vain(), reports }
    }

    pub(super) fn amend_allowances(&self, listing: &mut Listing, changes: &Changes) {
        changes.bound.iter().for_each(|(grant, note)| self.bind_grant(listing, grant, note));
        self.name_the_told(listing, &changes.told);
        let Listing { allowances: book, references, .. } = listing;
        references.retain(|_, it| !changes.told.contains(&it.payout));
        book.set_aside.retain(|it| !changes.freed.contains(it));
        // A holder that has slept for longer still needs the amounts.
        let expired = book.taken.iter_mut().filter(|it| !self.scene.is_alive(it.born));
        expired.for_each(|it| it.opening = Opening::default());
        book.is_ended |= self.allowances.run.is_ending;
        for (number, report) in &changes.reports {
            let Some(allowance) = book.open.get_mut(number).filter(|it| self.is_news(report, it))
            else {
                continue;
            };
            let Some(generation) = report.recalled else {
                references.remove(&repeats::name_of(allowance.key));
                book.open.remove(number);
                continue;
            };
            self.count_a_recall(allowance, generation, report);
        }
    }
}

/// What a page lists in place of a deposit's ticket, for a note from another account. It is no lane's first.
fn receipt_of(note: &Note) -> TicketId {
    note.ticket.next().unwrap_or(note.ticket)
}
