//! Promises 1 to 4, one nullifier at a time.

use std::time::Duration;

use quietmeter_protocol::Epoch;
use quietmeter_protocol::api::Code;

use super::super::history::{Ask, Ending, Exchange, Micros, Offer, micros};
use super::{Findings, Index, Promise, Story, was_served};

// Stated here again, so that a change to the servers' constants cannot move what is checked.
const ROOTS: u64 = 64;
/// A gateway that was paused may find out this late that a backend has dropped its connections.
const NOTICES_WITHIN: Micros = micros(Duration::from_secs(30));

pub(super) fn check(index: &Index<'_>, findings: &mut Findings) {
    for (nullifier, story) in &index.stories {
        let mut require = |holds: bool, promise: Promise, what: &str| {
            findings.require(holds, promise, || format!("{}: {what}", nullifier.0));
        };
        acceptance(index, story, &mut require);
        ticket(index, story, &mut require);
        for exchange in &story.exchanges {
            answer(index, story, exchange, &mut require);
        }
    }
    for (story, mark, outage) in index.sent_in_outages() {
        let ran = story.ran.get(&mark).is_some_and(|(_, at)| *at <= outage.to);
        let served = story.sends(mark).any(|it| was_served(it) && it.span.to <= outage.to);
        let evidence = || format!("offer {mark} was accepted during the outage {outage:?}");
        findings.require(!ran && !served, Promise::NeedsMajority, evidence);
    }
}

fn acceptance(index: &Index<'_>, story: &Story<'_>, require: &mut impl FnMut(bool, Promise, &str)) {
    // With a home, a built-in call that looks far back does not say that no call has run (H10).
    let is_wide = |it: &Offer| it.home != 0 && it.claim.floor + 1 < it.claim.epoch;
    let was_served = |it: &Exchange| {
        was_served(it) && !matches!(it.ask, Ask::Pay(mark) if is_wide(index.offers[&mark]))
    };
    let served = story.exchanges.iter().filter(|it| was_served(it)).count();
    let most = 1 + index.forgettings(story);
    require(story.runs() as usize <= most, Promise::RunsOnce, "the backend ran it too often");
    let early = story.before(index.remembered_until(story)).filter(|it| was_served(it)).count();
    require(served <= most && early <= 1, Promise::RunsOnce, "it was served too often");
    for offer in story.offers.iter().filter(|offer| offer.for_backend) {
        let is_answered = |it: &Exchange| matches!(it.answer, Ending::Whole | Ending::Part);
        let has_run = story.ran.contains_key(&offer.mark);
        let is_real = has_run || !story.sends(offer.mark).any(is_answered);
        require(is_real, Promise::RightAnswer, "it was answered, yet the backend never ran it");
        if story.winner().is_some_and(|winner| winner.mark == offer.mark) {
            charge(index, story, offer, require);
        }
    }
    // Every lane keeps asking until it has a ticket or its credit has expired.
    require(story.settled().is_some(), Promise::NoStrandedRefund, "it never got a ticket");
}

/// What the offer that got the ticket may cost, whether or not its answer arrived.
fn charge(
    index: &Index<'_>,
    story: &Story<'_>,
    offer: &Offer,
    require: &mut impl FnMut(bool, Promise, &str),
) {
    let (Some(charge @ 1..), Some(life)) = (story.charge(), story.life()) else { return };
    let (has_run, unrun) = (story.ran.contains_key(&offer.mark), index.base_fee - 1);
    // A request that is written to a dying backend costs the base fee, and a cut stream an estimate.
    let life = life.earlier_by(NOTICES_WITHIN);
    let may_be_cut = !index.knows_faults || index.backend_died_in(life);
    let mut require = |holds, what| require(holds, Promise::RightCharge, what);
    if !has_run {
        let is_fair = charge == unrun || charge == index.base_fee && may_be_cut;
        return require(is_fair, "a call that never ran was charged as if it had");
    }
    let is_forgotten = index.forgettings(story) > 0;
    require(charge > unrun || is_forgotten, "a call that ran was charged as if it had not");
    let most = if offer.asks_to_fail { index.base_fee } else { offer.price };
    require(charge <= most || may_be_cut, "it cost more than all of its work");
}

fn ticket(index: &Index<'_>, story: &Story<'_>, require: &mut impl FnMut(bool, Promise, &str)) {
    let (tickets, forgettings) = (story.tickets().len(), index.forgettings(story));
    if tickets == 0 {
        return;
    }
    let early = story.tickets_before(index.remembered_until(story)).len();
    let are_few = tickets <= 1 + forgettings && early <= 1;
    require(are_few, Promise::OneTicket, "it got too many different tickets");
    let (Some(winner), Some(charge)) = (story.winner(), story.charge()) else {
        return require(false, Promise::RightTicket, "its ticket fits no offer and its reserve");
    };
    // A recovery may refund any of the offers in full (S4). Only the one that ran may be charged.
    for offer in story.offers.iter().filter(|_| charge > 0) {
        let was_accepted =
            story.ran.contains_key(&offer.mark) || story.sends(offer.mark).any(was_served);
        let is_winner = offer.mark == winner.mark;
        // A call that a cancel has overtaken is free, which is wrong only in a calm.
        let is_overtaken = offer.home != 0 && offer.for_backend && !winner.for_backend;
        let is_alone = is_winner || !was_accepted || forgettings > 0 || is_overtaken;
        require(is_alone, Promise::RightCharge, "another offer was charged");
        let is_early = |it: &Exchange| early > 0 && it.span.to < index.remembered_until(story);
        let is_whole = is_winner
            && story.sends(offer.mark).any(|it| it.answer == Ending::Whole && is_early(it));
        require(!is_whole || charge == offer.price, Promise::RightCharge, "it is not the price");
    }
}

fn answer(
    index: &Index<'_>,
    story: &Story<'_>,
    exchange: &Exchange,
    require: &mut impl FnMut(bool, Promise, &str),
) {
    let Exchange { span, ask, answer, ticket, .. } = exchange;
    let mut require = |holds: bool, promise: Promise| {
        if !holds {
            require(false, promise, &exchange.to_string());
        }
    };
    let may_forget = span.to >= index.remembered_until(story);
    require(may_forget || !shows_forgetting(index, story, exchange), Promise::NeverForgotten);
    match (ask, answer) {
        (Ask::LookUp(_), Ending::Whole) | (Ask::Pay(_), Ending::Refused(Code::AlreadySpent)) => {
            require(ticket.is_some(), Promise::RightAnswer);
        }
        (Ask::LookUp(_), Ending::Refused(Code::NotSpent | Code::TooOld)) => {}
        (Ask::LookUp(_), Ending::Refused(Code::TicketBarred)) => {
            require(story.has_home(), Promise::RightAnswer);
        }
        (Ask::Pay(mark), Ending::Refused(Code::StaleRoot)) => {
            require(!is_fresh(index, index.offers[mark], exchange), Promise::RootWindow);
        }
        // An honest spend gets this only once its record may have been pruned.
        (Ask::Pay(mark), Ending::Refused(Code::InvalidSpend)) => {
            let last_kept = index.offers[mark].claim.epoch + index.lifetime + 1;
            let now = index.ledger_after(span.to);
            require(now.is_none_or(|it| it.epoch > last_kept), Promise::RightAnswer);
        }
        (Ask::Pay(mark), Ending::Refused(Code::GenerationEnded)) => {
            let (offer, now) = (index.offers[mark], index.ledger_after(span.to));
            let ends_it = |first: &Epoch| {
                offer.claim.floor < *first && now.is_none_or(|it| *first <= it.epoch)
            };
            require(offer.for_backend && index.switches.iter().any(ends_it), Promise::RightAnswer);
        }
        (Ask::Pay(mark), Ending::Refused(Code::TicketBarred)) => {
            let offer = index.offers[mark];
            let has_cause = index.closings.contains_key(&offer.home)
                || offer.home != 0 && story.offers.iter().any(|it| !it.for_backend);
            require(offer.for_backend && has_cause, Promise::RightAnswer);
        }
        // These, and the refusals below, are wrong only in a calm.
        (Ask::Pay(_), Ending::Refused(Code::BackendFailed)) => {}
        (_, Ending::Lost | Ending::Outer(_)) => {}
        (_, Ending::Refused(code)) => {
            use Code::{InProgress, Overloaded, RateLimited, RootUnknown, ShardUnavailable};
            let honest = [InProgress, Overloaded, RateLimited, RootUnknown, ShardUnavailable];
            require(honest.contains(code), Promise::RightAnswer);
        }
        (_, Ending::Whole | Ending::Part) => {}
        (_, Ending::Garbled(_)) => require(false, Promise::RightAnswer),
    }
}

/// Whether the answer denies a spend that the store should know.
pub fn shows_forgetting(index: &Index<'_>, story: &Story<'_>, exchange: &Exchange) -> bool {
    let denies = match (exchange.ask, &exchange.answer) {
        (Ask::LookUp(_), Ending::Refused(Code::NotSpent | Code::TicketBarred | Code::TooOld)) => {
            true
        }
        (
            Ask::Pay(mark),
            Ending::Refused(Code::StaleRoot | Code::GenerationEnded | Code::TicketBarred),
        ) => story.winner().is_some_and(|winner| winner.mark == mark),
        _ => false,
    };
    denies && must_be_known(index, story, exchange)
}

/// Whether the spend was seen to be accepted before `exchange` began, and had not expired by its end.
fn must_be_known(index: &Index<'_>, story: &Story<'_>, exchange: &Exchange) -> bool {
    let mut earlier = story.exchanges.iter().take_while(|it| it.span.to < exchange.span.from);
    let epoch = story.winner().or(story.offers.first().copied()).map(|offer| offer.claim.epoch);
    let now = index.ledger_after(exchange.span.to).map(|head| head.epoch);
    // A call that started on its home's grant can leave its ticket barred and uncharged, but never unspent (H8).
    let may_be_barred = story.has_home()
        && !matches!(exchange.answer, Ending::Refused(Code::NotSpent | Code::TooOld));
    earlier.any(|it| it.ticket.is_some() || was_served(it) && !may_be_barred)
        && epoch.zip(now).is_some_and(|(epoch, now)| now <= epoch + index.lifetime)
}

/// Whether the offer's root and epoch were still acceptable when the exchange ended (C8).
fn is_fresh(index: &Index<'_>, offer: &Offer, exchange: &Exchange) -> bool {
    let head = index.ledger_after(exchange.span.to);
    head.is_some_and(|it| it.height < offer.height + ROOTS && it.epoch <= offer.claim.epoch + 1)
}
