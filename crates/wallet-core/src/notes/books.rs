//! The one source of what `balance` and `history` say of the purses (F20).
//!
//! A charge is entered as its slot reports it. All else is news that several slots may bring, each from its own view of
//! the common purse. So its amount comes from the totals of all slots, and the news only says why money is missing.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;

use super::fundings;
use crate::money::{PayoutNews, Purpose as Fee};
use crate::once::Input;
use crate::purses::{Begun, Effect, Lapse, Own, Purpose, Purses, Totals};
use crate::stored::State;
use crate::stored::history::{Event, Remarks};
use crate::stored::reading::Reading;

/// The recalls and the expiries in allowances that are remembered, so that none is entered again.
const REMEMBERED: usize = 64;

/// It is entered in the write that saves the purses' own change, so a crash neither loses nor repeats it.
#[derive(Clone, Debug)]
pub enum News {
    /// A spend of this device's is settled. It `is_unrun` if its charge says that no backend had it.
    Spent {
        ticket: TicketId,
        own: Own,
        remarks: Remarks,
        is_unrun: bool,
    },
    /// See [`Input::MayHaveRun`].
    MayHaveRun(TicketId),
    Payout(PayoutNews),
    Granting(Begun),
    AllowanceLapsed(Lapse),
    PagesLapsed,
    /// A lane is gone, with so many nano-dollars.
    Lost {
        expired: u64,
        unresolved: u64,
        dust: u64,
    },
}

impl From<Purpose> for Fee {
    fn from(purpose: Purpose) -> Self {
        match purpose {
            Purpose::Call => Self::Call,
            Purpose::Signed => Self::Signed,
            Purpose::Enter | Purpose::Renew => Self::Renew,
            Purpose::Draw | Purpose::Split => Self::Split,
            Purpose::Merge | Purpose::Return | Purpose::TakeBack => Self::Merge,
            Purpose::Cancel => Self::Cancel,
            Purpose::Page => Self::Page,
            Purpose::Cross => Self::Cross,
            Purpose::Payout => Self::Payout,
        }
    }
}

impl News {
    /// For an effect that is nothing but news.
    pub fn of(effect: Effect) -> Option<Self> {
        Some(match effect {
            Effect::Lost { expired, unresolved, dust, .. } => {
                Self::Lost { expired, unresolved, dust }
            }
            Effect::Payout(news) => Self::Payout(news),
            Effect::Granting(begun) => Self::Granting(begun),
            Effect::AllowanceLapsed(lapse) => Self::AllowanceLapsed(lapse),
            Effect::PagesLapsed => Self::PagesLapsed,
            _ => return None,
        })
    }

    /// Whether it can be entered only beside the totals. No call's news needs them, since they take long to add up.
    pub fn needs_totals(&self, is_a_holder: bool) -> bool {
        match self {
            Self::Payout(_) | Self::AllowanceLapsed(_) | Self::PagesLapsed => true,
            Self::Lost { expired, .. } => *expired > 0,
            // A holder learns of a top-up before it draws on that.
            Self::Spent { own, .. } => is_a_holder && own.purpose == Purpose::Draw,
            Self::MayHaveRun(_) | Self::Granting(_) => false,
        }
    }
}

/// All of a wallet's slots, as they are saved.
#[derive(Clone, Copy)]
pub struct Saved<'a> {
    pub slots: &'a [Purses],
    pub is_a_holder: bool,
}

/// Enters one write's `news`. The `saved` slots include that write, and are there if some of it [needs
/// them](News::needs_totals).
pub fn enter(state: &mut State, news: &[News], saved: Option<Saved>, now: &Reading) {
    let totals = saved.map(|it| Totals::of(&Vec::from_iter(it.slots))).unwrap_or_default();
    saved.inspect(|saved| enter_allowances(state, *saved, now));
    news.iter().for_each(|news| enter_one(state, news, &totals, now));
    if let Some(totals) = saved.map(|it| self::totals(state, it.slots)).filter(|it| !it.is_torn)
        && state.slots.books.lapsing > Some(0)
    {
        enter_unheard_payouts(state, &totals, now);
        // Lanes that only look expired wait for a check, since another copy may have renewed them.
        let reported = Totals { lapsed: 0, ..totals };
        enter_expiry(state, &reported, now);
    }
}

fn enter_one(state: &mut State, news: &News, totals: &Totals, now: &Reading) {
    let State { slots, history, once, .. } = state;
    match *news {
        News::Spent { ticket, ref own, remarks, is_unrun } => {
            let ran = Input::Decided(ticket, Some((own.salt, own.charge)));
            once.handle(now.steady, if is_unrun { Input::NeverRan(ticket) } else { ran });
            history.tabs.decided(ticket, Some((own.salt, own.charge)));
            let event = match own.purpose {
                Purpose::Payout => return,
                purpose if purpose.is_call() => Event::Call { path: own.label.path.clone() },
                purpose => Event::Fee { purpose: purpose.into() },
            };
            history.record_charge(
                event,
                own.charge.nanos(),
                (own.label.model.clone(), remarks),
                now,
            );
            slots.books.held -= own.charge.nanos() as i64;
        }
        News::MayHaveRun(ticket) => _ = once.handle(now.steady, Input::MayHaveRun(ticket)),
        News::Payout(ref news) => enter_payout(state, news, totals.withdrawn, now),
        News::AllowanceLapsed(lapse) => enter_lapse(state, lapse, now),
        News::PagesLapsed => *lapsing(state, totals) = state.slots.books.held,
        News::Granting(begun) => {
            slots.books.finish_grant(begun.amount, begun.to);
            // An owner who gives an allowance another amount has moved on from the last order.
            slots.books.grants.retain(|it| it.key != begun.key);
            slots.books.grants.push(begun);
        }
        News::Lost { expired, unresolved, dust } => {
            if expired > 0 {
                *lapsing(state, totals) += expired as i64;
            }
            state.slots.books.dust += post(state, Event::Expired, dust, now);
            state.slots.books.unresolved += post(state, Event::Unresolved, unresolved, now);
        }
    }
}

/// Enters money that has come into the purses or left them, and returns its `amount`.
fn post(state: &mut State, event: Event, amount: u64, now: &Reading) -> u64 {
    if amount > 0 {
        state.slots.books.held += if event.is_credit() { amount as i64 } else { -(amount as i64) };
        state.history.record(event, amount, now);
    }
    amount
}

/// Each slot hears of each payout, so only news that the history lacks is entered.
fn enter_payout(state: &mut State, news: &PayoutNews, withdrawn: u64, now: &Reading) {
    let books = &mut state.slots.books;
    let (event, change) = match *news {
        PayoutNews::Made(ref payee, amount) if books.withdrawn + amount <= withdrawn => {
            (Event::Payout { payee: payee.clone() }, amount as i64)
        }
        PayoutNews::Lapsed(ref payee, amount) if books.withdrawn >= withdrawn + amount => {
            (Event::Lapsed { payee: payee.clone() }, -(amount as i64))
        }
        _ => return,
    };
    books.withdrawn = books.withdrawn.saturating_add_signed(change);
    post(state, event, change.unsigned_abs(), now);
}

fn enter_unheard_payouts(state: &mut State, totals: &Totals, now: &Reading) {
    let unheard = match totals.withdrawn as i64 - state.slots.books.withdrawn as i64 {
        0 => None,
        more @ 1.. => Some(PayoutNews::Made(None, more.unsigned_abs())),
        less => Some(PayoutNews::Lapsed(None, less.unsigned_abs())),
    };
    unheard.inspect(|news| enter_payout(state, news, totals.withdrawn, now));
}

/// The money had left the balance, so it comes back before it expires. It counts as dust, which no slot writes off.
fn enter_lapse(state: &mut State, lapse: Lapse, now: &Reading) {
    let lapses = &mut state.slots.books.lapses;
    let known = lapses.iter().filter(|it| it.grant == lapse.grant).map(|it| it.left).min();
    if let expired @ 1.. = lapse.expired.min(known.unwrap_or(u64::MAX).saturating_sub(lapse.left)) {
        remember(lapses, lapse);
        post(state, Event::TakenBack, expired, now);
        state.slots.books.dust += post(state, Event::Expired, expired, now);
    }
}

fn remember<T>(list: &mut Vec<T>, item: T) {
    list.push(item);
    list.drain(..list.len().saturating_sub(REMEMBERED));
}

/// Enters what has gone into allowances and come out of them. For a holder, what comes in is a deposit.
pub fn enter_allowances(state: &mut State, Saved { slots, is_a_holder }: Saved, now: &Reading) {
    let (totals, books) = (Totals::of(&Vec::from_iter(slots)), &mut state.slots.books);
    let ([mut granted, mut received], owed) =
        (books.allowances.unwrap_or_default(), books.owed.unwrap_or(0));
    // Release 0.4.0 has entered the recalls that it met as another copy's spending.
    let is_upgraded = books.allowances.is_some() && books.lineage.is_none();
    // Pages that have begun again may lack what the old ones had.
    if let Some((_, newest)) =
        books.lineage.filter(|it| totals.lineage.is_some_and(|now| now != it.0))
        && let Some(view) = slots.iter().find(|it| it.lineage() == totals.lineage)
    {
        received = received.min(view.receipts().filter(|it| it.0 <= newest).map(|it| it.1).sum());
        granted = if totals.granted < granted { 0 } else { granted };
    }
    let newest = slots.iter().flat_map(Purses::receipts).map(|it| it.0).max().unwrap_or(0);
    let lineage = totals.lineage.or(books.lineage.map(|it| it.0)).unwrap_or(0);
    let sums = [granted.max(totals.granted), received.max(totals.received)];
    books.allowances = Some(sums).filter(|it| *it != [0; 2]);
    books.lineage = books.allowances.map(|_| (lineage, newest));
    books.owed = Some(totals.owed).filter(|it| *it > 0);
    let (was_out, is_out) = (granted + owed, sums[0] + totals.owed);
    let came = sums[1] - received + was_out.saturating_sub(is_out);
    post(state, if is_a_holder { Event::Deposit } else { Event::TakenBack }, came, now);
    post(state, Event::Allowed, is_out.saturating_sub(was_out), now);
    for (ticket, amount) in slots.iter().flat_map(Purses::recalled) {
        if !state.slots.books.recalled.contains(&ticket) {
            remember(&mut state.slots.books.recalled, ticket);
            let most = if is_upgraded { missing(state, &totals) } else { amount };
            post(state, Event::Allowed, amount.min(most), now);
        }
    }
}

/// What the history takes the purses to hold, less what they do.
fn gap(state: &State, totals: &Totals) -> i64 {
    state.slots.books.held - (totals.balance + totals.pending + totals.unfunded) as i64
}

/// What has surely left the purses with no entry. A slot will enter its own charges once it hears of them.
fn missing(state: &State, totals: &Totals) -> u64 {
    u64::try_from(gap(state, totals)).unwrap_or(0).saturating_sub(totals.unheard)
}

/// The part of that which has been seen to expire.
fn newly_expired(state: &State, totals: &Totals) -> u64 {
    let seen = totals.lapsed.saturating_add_signed(state.slots.books.lapsing.unwrap_or(0));
    seen.min(missing(state, totals))
}

/// What has been entered as expired, but for dust. Release 0.4.0 entered it once for each slot.
fn entered_as_expired(state: &State, totals: &Totals) -> u64 {
    let books = &state.slots.books;
    if books.lapsing.is_some() { books.expired } else { books.expired.min(totals.written_off) }
}

fn lapsing<'a>(state: &'a mut State, totals: &Totals) -> &'a mut i64 {
    state.slots.books.expired = entered_as_expired(state, totals);
    state.slots.books.lapsing.get_or_insert(0)
}

fn enter_expiry(state: &mut State, totals: &Totals, now: &Reading) {
    if let expired @ 1.. = newly_expired(state, totals) {
        let lapsing = lapsing(state, totals);
        *lapsing = (*lapsing - expired as i64).max(0);
        state.slots.books.expired += post(state, Event::Expired, expired, now);
    }
}

/// All that has expired or was too small to move, in nano-dollars. After a check the history has just as much.
pub fn expired(state: &State, totals: &Totals) -> u64 {
    entered_as_expired(state, totals) + newly_expired(state, totals) + state.slots.books.dust
}

/// The totals of all of a wallet's `slots`, without the dust that one of them has dropped and another still lists.
pub fn totals(state: &State, slots: &[Purses]) -> Totals {
    let mut totals = Totals::of(&Vec::from_iter(slots));
    let unknown =
        Vec::from_iter(fundings(state).filter(|it| !slots.iter().any(|slot| slot.knows(it))));
    totals.deposits += unknown.len() + state.deposits.unfunded_codes();
    totals.unheard +=
        unknown.into_iter().map(|it| it.bridged.map_or(it.leaf, |it| it.sent).nanos()).sum::<u64>();
    let surplus = u64::try_from(-gap(state, &totals)).unwrap_or(0);
    let dropped = surplus.min(state.slots.books.dust).min(totals.undropped);
    Totals { balance: totals.balance.saturating_sub(dropped), ..totals }
}

/// Enters all that is missing or has been found, by the `totals` of all slots just after a check. Of what is elsewhere,
/// so much was `counted` exactly.
pub fn reconcile(state: &mut State, totals: &Totals, counted: u64, now: &Reading) {
    if totals.is_torn {
        return;
    }
    enter_unheard_payouts(state, totals, now);
    enter_expiry(state, totals, now);
    // What is left of the slots' reports was reported twice, and must not explain a copy's spending later.
    if let (Some(lapsing), 0) = (&mut state.slots.books.lapsing, totals.unheard) {
        *lapsing = 0;
    }
    // The pages can count too much: a holder may have dropped that dust already, or another slot paid a fee from it.
    let paged = totals.dust.saturating_sub(state.slots.books.paged_dust);
    let dust = post(state, Event::Expired, paged.min(missing(state, totals)), now);
    state.slots.books.dust += dust;
    state.slots.books.paged_dust += dust;
    post(state, Event::OtherCopy, missing(state, totals), now);

    // An upper bound is no money found.
    let unsure = totals.elsewhere.saturating_sub(counted) + totals.closing;
    let found = u64::try_from(-gap(state, totals)).unwrap_or(0).saturating_sub(unsure);
    post(state, Event::Recovered, found, now);
    // Pages can show money that the lanes of an older generation had to write off.
    if state.lanes.recover(found) == 0 {
        let books = &mut state.slots.books;
        let written_off =
            [&mut books.dust, &mut books.expired].into_iter().find(|it| **it >= found);
        written_off.into_iter().for_each(|it| *it -= found);
    }
}

/// For a copy from before notes that is too old to follow its lanes, after a check. Once the pages show that all has
/// crossed that ever can, the rest was another copy's spending, and no newer state has it.
pub fn close_the_lanes(state: &mut State, slots: &[Purses], lifetime: Epoch, now: &Reading) {
    let Some(since) = state.notes_since else { return };
    let old = state.deposits.paths.iter().map(|it| it.1).filter(|it| it.opened() < since);
    let crossed = Vec::from_iter(old.map(|it| slots.iter().any(|slot| slot.lists(it))));
    let can_cross = crossed.contains(&false) && state.deposits.epoch() <= since + lifetime + 1;
    if crossed.contains(&true) && !can_cross {
        let spent = state.lanes.recover_all();
        post(state, Event::Recovered, spent, now);
        post(state, Event::OtherCopy, spent, now);
    }
}
