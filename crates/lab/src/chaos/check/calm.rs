//! What must hold while nothing is wrong, or only something that is survived: every call is taken,
//! keeps its charge, and meets the deadlines.

use std::time::Duration;

use quietmeter_protocol::Head;
use quietmeter_protocol::api::Code;

use super::super::history::{Ask, Ending, Event, Exchange, Failing, Loss, Micros, Span, micros};
use super::{Findings, Index, Promise, Story, was_served};

// Stated here again, so that a change to the servers' constants cannot move what is checked.
const ROOT_WITHIN: Micros = micros(Duration::from_secs(3));
const ORPHAN_WITHIN: Micros = micros(Duration::from_secs(10));
const CLOSING_HEEDED_AFTER: Micros = micros(Duration::from_secs(5));
/// The longest call of the load, and the time that its settling may take.
const CALL_WITHIN: Micros = micros(Duration::from_secs(10 + 3));
/// How long a relay may take to find its gateways again, and their newest key.
const RELAY_WITHIN: Micros = micros(Duration::from_secs(3));
/// A stall can end links and bench nodes, which takes a while to mend.
const AFTER_STALL: Micros = micros(Duration::from_secs(10));

pub(super) fn check(index: &Index<'_>, findings: &mut Findings) {
    if index.is_alone {
        check_stalls(index, findings);
    }
    for (nullifier, story) in &index.stories {
        let evidence = || format!("{}: it ran and was refunded in full", nullifier.0);
        findings.require(!is_robbed(index, story), Promise::RightCharge, evidence);
        for exchange in &story.exchanges {
            if let Some(promise) = broken_by(index, story, exchange) {
                findings.require(false, promise, || format!("{}: {exchange}", nullifier.0));
            }
        }
    }
    for event in index.events {
        match event {
            Event::Window { gateway, newest, span, .. } if index.is_alone => {
                let due = index.due_head(gateway, *span);
                let is_in_time = due.is_none_or(|due| due.height <= newest.height);
                let evidence = || format!("{gateway} was at {newest:?} and not {due:?}, {span:?}");
                findings.require(is_in_time, Promise::RootInTime, evidence);
            }
            Event::WalletFailed { span, cause, failing } => {
                let is_excused = match failing {
                    // On a busy machine a real proof can take longer than its epoch lasts.
                    Failing::Transient if !index.is_alone => true,
                    Failing::Transient | Failing::Lost => {
                        !index.is_well(*span, None)
                            || index.may_meet_a_death(*span)
                            || index.backend_died_in(*span)
                    }
                    Failing::Final => false,
                };
                let evidence = || format!("the real wallet's call failed, {span:?}: {cause}");
                findings.require(is_excused, Promise::WalletPays, evidence);
            }
            _ => {}
        }
    }
}

/// With no other work on the machine, stalls are the cluster's own doing, or the run has proved little.
fn check_stalls(index: &Index<'_>, findings: &mut Findings) {
    let second = micros(Duration::from_secs(1)) as usize;
    let moments = || index.calms.iter().flat_map(|calm| (calm.from..calm.to).step_by(second));
    let calm = moments().count();
    let excused = moments().filter(|&at| !index.is_steady(Span { from: at, to: at })).count();
    let evidence = || format!("stalls excuse {excused} of {calm} calm seconds, despite --alone");
    findings.require(2 * excused <= calm, Promise::NoTrouble, evidence);
}

/// Whether a call ran for nothing, though its gateway lived and could reach its shard (S5).
fn is_robbed(index: &Index<'_>, story: &Story<'_>) -> bool {
    let is_unpaid = story.charge() == Some(0) || story.winner().is_some_and(|it| !it.for_backend);
    let is_free = story.runs() > 0 && is_unpaid && index.forgettings(story) == 0;
    // A gateway that sent the ticket with the answer had outlived the call.
    let has_ended = |it: &&Exchange| was_served(it) && it.ticket.is_some();
    let may_be_orphan =
        |life| index.may_meet_a_death(life) && !story.exchanges.iter().any(has_ended);
    is_free && story.life().is_some_and(|life| index.is_steady(life) && !may_be_orphan(life))
}

fn broken_by(index: &Index<'_>, story: &Story<'_>, exchange: &Exchange) -> Option<Promise> {
    let Exchange { span, gateway, ask, answer, key, .. } = exchange;
    let offer = if let Ask::Pay(mark) = ask { Some(index.offers[mark]) } else { None };
    // Replays and look-ups search old files, and may be told to come back later.
    let is_new = offer.is_some_and(|it| it.for_backend) && story.before(span.from).next().is_none();
    let is_well = index.is_well(*span, Some(gateway));
    let (is_broken, promise) = match (answer, offer) {
        (Ending::Lost | Ending::Outer(_), _) if key.is_some() => {
            (is_well && !index.may_meet_a_death(*span), Promise::RelayServes)
        }
        (Ending::Refused(Code::ShardUnavailable), Some(offer))
            if let Some(&closed) = index.closings.get(&offer.home) =>
        {
            // A gateway waits from when it hears of the closing, or from its own start (H7).
            let since = span.earlier_by(CLOSING_HEEDED_AFTER);
            let news = Span { from: closed, to: closed + ROOT_WITHIN }.earlier_by(ROOT_WITHIN);
            (index.is_well(since, Some(gateway)) && !since.overlaps(news), Promise::NoRefusal)
        }
        (Ending::Lost, _) | (Ending::Refused(Code::ShardUnavailable), _) => {
            (is_well, Promise::NoRefusal)
        }
        (Ending::Refused(Code::RateLimited), _) => (is_well && is_new, Promise::NoRefusal),
        (Ending::Refused(Code::Overloaded), _) => {
            (is_well && is_new && index.is_alone, Promise::NoRefusal)
        }
        (Ending::Refused(Code::InProgress), _) => match story.last_chance(exchange) {
            None => (is_well, Promise::NoRefusal),
            Some(began) => (is_late(index, began, span.from), Promise::TicketInTime),
        },
        (Ending::Refused(Code::RootUnknown), Some(offer)) => {
            let due = index.due_head(gateway, *span);
            let is_due =
                due.is_some_and(|it| it.height >= offer.height && it.epoch >= offer.claim.epoch);
            (is_due, Promise::RootInTime)
        }
        (Ending::Refused(Code::BackendFailed), Some(offer)) => {
            let has_cause =
                offer.asks_to_fail || index.backend_died_in(*span) || !index.is_steady(*span);
            (!has_cause, Promise::PoolServes)
        }
        _ => return None,
    };
    is_broken.then_some(promise)
}

/// Whether a call that was accepted no later than `began` should have had its ticket by `now`.
fn is_late(index: &Index<'_>, began: Micros, now: Micros) -> bool {
    let life = Span { from: began, to: now };
    let deaths = index.gateway_deaths().filter(|death| life.overlaps(*death));
    let due = deaths.map(|death| death.from + ORPHAN_WITHIN).fold(began + CALL_WITHIN, Micros::max);
    index.is_alone && index.is_steady(life) && now > due
}

impl Story<'_> {
    /// When the last request left that may have been accepted before `exchange` was answered.
    fn last_chance(&self, exchange: &Exchange) -> Option<Micros> {
        let others = self.exchanges.iter().filter(|it| !std::ptr::eq(**it, exchange));
        let sent: Vec<_> = others.filter(|it| it.span.from < exchange.span.to).collect();
        let first = sent.iter().map(|it| it.span.from).min()?;
        let was_turned_away = |it: &Exchange| it.answer == Ending::Refused(Code::InProgress);
        let chances =
            sent.iter().filter(|it| matches!(it.ask, Ask::Pay(_)) && !was_turned_away(it));
        Some(chances.map(|it| it.span.from).fold(first, Micros::max))
    }
}

impl Index<'_> {
    /// Whether nothing was wrong throughout, apart from relays, backends and what is survived.
    fn is_calm(&self, span: Span) -> bool {
        self.calms.iter().any(|calm| calm.from <= span.from && span.to <= calm.to)
    }

    /// Whether it was calm, and the machine kept time.
    fn is_steady(&self, span: Span) -> bool {
        let since = span.earlier_by(AFTER_STALL);
        self.is_calm(span) && !self.stalls.iter().any(|stall| stall.overlaps(since))
    }

    /// Whether this first hop, or else every relay, was up for the span and for 3 s before.
    fn is_up(&self, span: Span, hop: Option<&str>) -> bool {
        let span = span.earlier_by(RELAY_WITHIN);
        let is_down =
            |(down, name): (Span, &str)| down.overlaps(span) && hop.is_none_or(|it| it == name);
        let gateways = self.survived.iter().filter_map(|(span, loss)| match loss {
            Loss::Gateway(name) if hop.is_some() => Some((*span, &**name)),
            _ => None,
        });
        !self.downs.iter().copied().chain(gateways).any(is_down)
    }

    /// Whether a request met only nodes that had been well for 3 s, and stayed so until its end.
    pub fn is_well(&self, span: Span, hop: Option<&str>) -> bool {
        self.is_steady(span.earlier_by(RELAY_WITHIN)) && self.is_up(span, hop)
    }

    /// The same for a sealed one, whether or not the machine stalled.
    pub fn is_sealed_in_calm(&self, Exchange { span, gateway, key, .. }: &Exchange) -> bool {
        key.is_some()
            && self.is_calm(span.earlier_by(RELAY_WITHIN))
            && self.is_up(*span, Some(gateway))
    }

    /// From each killing of a gateway until the relays know of it.
    fn gateway_deaths(&self) -> impl Iterator<Item = Span> {
        let deaths = self.survived.iter().filter(|(_, loss)| matches!(loss, Loss::Gateway(_)));
        deaths.map(|(span, _)| Span { to: span.from + RELAY_WITHIN, ..*span })
    }

    /// Whether a relay may have handed the request to a gateway that died with it.
    fn may_meet_a_death(&self, span: Span) -> bool {
        self.gateway_deaths().any(|death| span.overlaps(death))
    }

    /// A head that this hop has had its 3 s to learn. A survived fault can use up most of those, so
    /// beside one that is asked only of a machine with no other work.
    fn due_head(&self, hop: &str, span: Span) -> Option<Head> {
        let since = span.earlier_by(ROOT_WITHIN);
        let delays = |(fault, loss): &(Span, &Loss)| {
            fault.overlaps(since) && (!self.is_alone || **loss == Loss::Ledger)
        };
        let is_due = self.is_well(span, Some(hop)) && !self.survived.iter().any(delays);
        self.published_by(since.from).filter(|_| is_due)
    }
}
