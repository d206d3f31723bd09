//! What the purses' news means for the history, and for the requests that must not be paid for again.

use quietmeter_credit::TicketId;

use crate::lanes::{PayoutNews, Purpose as Fee};
use crate::once::Input;
use crate::purses::{Begun, Own, Purpose, Purses, Totals};
use crate::stored::State;
use crate::stored::history::{Event, Remarks};
use crate::stored::reading::Reading;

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

/// Only news of a payout needs `withdrawn`, which is what all slots together now count as paid out.
pub fn enter(state: &mut State, news: &News, withdrawn: u64, now: &Reading) {
    let State { slots, history, once, .. } = state;
    match *news {
        News::Spent { ticket, ref own, remarks, is_unrun } => {
            let ran = Some((own.salt, own.charge)).filter(|_| !is_unrun);
            once.handle(now.steady, Input::Decided(ticket, ran));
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
        News::Payout(ref news) => enter_payout(state, news, withdrawn, now),
        News::Granting(begun) => {
            slots.books.finish_grant(begun.amount, begun.to);
            // An owner who gives an allowance another amount has moved on from the last order.
            slots.books.grants.retain(|it| it.key != begun.key);
            slots.books.grants.push(begun);
        }
        News::Lost { expired, unresolved, dust } => {
            // Each slot that has a common lane reports its expiry.
            let expired = expired.min(slots.books.held.try_into().unwrap_or(0));
            let parts = [(Event::Expired, expired + dust), (Event::Unresolved, unresolved)];
            for (event, amount) in parts.into_iter().filter(|part| part.1 > 0) {
                history.record(event, amount, now);
            }
            let books = &mut slots.books;
            books.held -= (expired + dust + unresolved) as i64;
            books.expired += expired;
            books.dust += dust;
            books.unresolved += unresolved;
        }
    }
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
    books.held -= change;
    state.history.record(event, change.unsigned_abs(), now);
}

/// Enters what has gone into allowances and come out of them, by the `totals` of all slots. For a holder, what comes
/// in is a deposit.
pub fn enter_allowances(state: &mut State, totals: &Totals, is_a_holder: bool, now: &Reading) {
    let (books, sums) = (&mut state.slots.books, [totals.granted, totals.received]);
    let received = if is_a_holder { Event::Deposit } else { Event::TakenBack };
    for (at, event) in [Event::Allowed, received].into_iter().enumerate() {
        if let amount @ 1.. = sums[at].saturating_sub(books.allowances.unwrap_or_default()[at]) {
            books.allowances.get_or_insert_default()[at] = sums[at];
            books.held += if event.is_credit() { amount as i64 } else { -(amount as i64) };
            state.history.record(event, amount, now);
        }
    }
}

/// What the history takes the purses to hold, less what they do.
fn gap(state: &State, totals: &Totals) -> i64 {
    let unbooked = totals.expired.saturating_sub(state.slots.books.expired);
    state.slots.books.held - (totals.balance + totals.pending + totals.unfunded + unbooked) as i64
}

/// The totals of all of a wallet's `slots`, without the dust that one of them has dropped and another still lists.
pub fn totals(state: &State, slots: &[&Purses]) -> Totals {
    let totals = Totals::of(slots);
    let surplus = u64::try_from(-gap(state, &totals)).unwrap_or(0);
    let dropped = surplus.min(state.slots.books.dust).min(totals.undropped);
    Totals { balance: totals.balance.saturating_sub(dropped), ..totals }
}

/// Enters what other copies of the wallet have spent, by the `totals` of all slots just after a check. Of what
/// is elsewhere, so much was `counted` exactly.
pub fn reconcile(state: &mut State, totals: &Totals, counted: u64, now: &Reading) {
    if totals.is_torn {
        return;
    }
    let unheard = match totals.withdrawn as i64 - state.slots.books.withdrawn as i64 {
        0 => None,
        more @ 1.. => Some(PayoutNews::Made(None, more.unsigned_abs())),
        less => Some(PayoutNews::Lapsed(None, less.unsigned_abs())),
    };
    unheard.inspect(|news| enter_payout(state, news, totals.withdrawn, now));
    let (books, gap) = (&state.slots.books, gap(state, totals));
    // A slot will enter its own charges once it hears of them, and an upper bound is no money found.
    let unsure = totals.elsewhere.saturating_sub(counted) + totals.closing;
    let missing = u64::try_from(gap).unwrap_or(0).saturating_sub(totals.unheard);
    let found = u64::try_from(-gap).unwrap_or(0).saturating_sub(unsure);

    // The pages can count too much: a holder may have dropped that dust already, or another slot paid a fee from it.
    let paged = totals.dust.saturating_sub(books.paged_dust);
    let dust = paged.min(missing);
    enter(state, &News::Lost { expired: 0, unresolved: 0, dust }, 0, now);
    let books = &mut state.slots.books;
    books.paged_dust += dust;

    books.held += found as i64 - (missing - dust) as i64;
    // Pages can show money that the lanes of an older generation had to write off.
    if state.lanes.recover(found) == 0 && found <= books.dust {
        books.dust -= found;
    }
    let entries = [(Event::OtherCopy, missing - dust), (Event::Recovered, found)];
    for (event, amount) in entries.into_iter().filter(|it| it.1 > 0) {
        state.history.record(event, amount, now);
    }
}
