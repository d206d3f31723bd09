//! Holds a history against the promises. It calls no server code: it only compares what was recorded.

mod calm;
mod ledger;
mod payouts;
mod spends;
#[cfg(test)]
mod tests;

use std::collections::HashMap;

use quietmeter_protocol::{Epoch, Head, Nullifier, RefundTicket};
use serde::Serialize;

pub use self::spends::shows_forgetting;
use super::history::{Ask, Ending, Event, Exchange, Loss, Mark, Micros, Offer, Span, Totals};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    RunsOnce,
    NeedsMajority,
    RightAnswer,
    /// No call is turned away or dropped, unless there is a fault that is not survived.
    NoRefusal,
    /// The same for the real wallet, which also never gives up for good.
    WalletPays,
    /// Sealed calls reach a gateway and come back, whatever other relays do and as keys turn over.
    RelayServes,
    /// A backend's death fails only the calls that it was running.
    PoolServes,
    RevokedStaysOut,
    RootWindow,
    RootInTime,
    TicketInTime,
    OneTicket,
    RightTicket,
    RightCharge,
    NeverForgotten,
    NoStrandedRefund,
    HeadsNeverFork,
    DepositsKept,
    /// A voucher is paid once or refunded, never both, and never for a served call.
    PaidOnce,
    AuditExact,
    /// Heals by itself, never crashes, and stores nothing that names a payment.
    NoTrouble,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Default)]
struct Findings(Vec<Violation>);

impl Findings {
    fn require(&mut self, holds: bool, promise: Promise, evidence: impl FnOnce() -> String) {
        if !holds {
            self.0.push(Violation { promise, evidence: evidence() });
        }
    }
}

pub fn all(index: &Index<'_>) -> Vec<Violation> {
    let mut findings = Findings::default();
    for event in index.events {
        match event {
            Event::Trouble(what) => findings.require(false, Promise::NoTrouble, || what.clone()),
            Event::TookRevoked { at, node, holder } => {
                let evidence = || format!("{node} took a revoked certificate of {holder} at {at}");
                findings.require(false, Promise::RevokedStaysOut, evidence);
            }
            _ => {}
        }
    }
    spends::check(index, &mut findings);
    calm::check(index, &mut findings);
    let payouts = payouts::check(index, &mut findings);
    ledger::check(index, &payouts, &mut findings);
    findings.0
}

/// All that happened to one nullifier.
#[derive(Default)]
pub struct Story<'a> {
    offers: Vec<&'a Offer>,
    /// In the order in which they ended.
    pub exchanges: Vec<&'a Exchange>,
    /// The most runs that the backend has reported of each offer, and when it first reported any.
    ran: HashMap<Mark, (u32, Micros)>,
}

impl Story<'_> {
    pub fn runs(&self) -> u32 {
        self.ran.values().map(|(runs, _)| runs).sum()
    }

    pub fn has_home(&self) -> bool {
        self.offers.iter().any(|offer| offer.home != 0)
    }

    /// The exchanges that had ended before `time`.
    fn before(&self, time: Micros) -> impl Iterator<Item = &Exchange> {
        self.exchanges.iter().copied().filter(move |it| it.span.to < time)
    }

    /// Each different ticket that it got.
    pub fn tickets(&self) -> Vec<RefundTicket> {
        self.tickets_before(Micros::MAX)
    }

    fn tickets_before(&self, time: Micros) -> Vec<RefundTicket> {
        let mut tickets = Vec::new();
        for ticket in self.before(time).filter_map(|it| it.ticket.clone()) {
            if !tickets.contains(&ticket) {
                tickets.push(ticket);
            }
        }
        tickets
    }

    /// The most that any run of it was charged, or should have been.
    fn highest_charge(&self) -> u64 {
        let reserve = self.offers.iter().map(|offer| offer.claim.reserve.nanos()).max();
        let least_refund = self.tickets().iter().map(|it| it.refund.amount.nanos()).min();
        let seen = reserve.zip(least_refund).map_or(0, |(reserve, it)| reserve.saturating_sub(it));
        self.offers.iter().map(|offer| offer.price).fold(seen, u64::max)
    }

    /// The first ticket, and when it arrived.
    pub fn settled(&self) -> Option<(Micros, RefundTicket)> {
        self.exchanges.iter().find_map(|it| Some((it.span.to, it.ticket.clone()?)))
    }

    /// From its first request until its first ticket.
    fn life(&self) -> Option<Span> {
        let from = self.exchanges.iter().map(|it| it.span.from).min()?;
        Some(Span { from, to: self.settled()?.0 })
    }

    /// The offer whose every field the ticket signs.
    fn winner(&self) -> Option<&Offer> {
        let refund = self.settled()?.1.refund;
        let signed = (refund.nullifier, refund.salt, refund.state, refund.epoch);
        self.offers.iter().copied().find(|Offer { claim, last_epoch, .. }| {
            (claim.nullifier, claim.salt, claim.state, last_epoch.unwrap_or(claim.epoch)) == signed
        })
    }

    pub fn charge(&self) -> Option<u64> {
        self.winner()?.claim.reserve.nanos().checked_sub(self.settled()?.1.refund.amount.nanos())
    }

    fn sends(&self, mark: Mark) -> impl Iterator<Item = &Exchange> {
        self.exchanges.iter().copied().filter(move |it| matches!(it.ask, Ask::Pay(m) if m == mark))
    }
}

/// Whether the gateway acted on this very request as on a spend that it had accepted.
fn was_served(exchange: &Exchange) -> bool {
    let backend_failed = Ending::Refused(quietmeter_protocol::api::Code::BackendFailed);
    matches!(exchange.ask, Ask::Pay(_))
        && [Ending::Whole, Ending::Part, backend_failed].contains(&exchange.answer)
}

/// A history, sorted for the checks.
#[derive(Default)]
pub struct Index<'a> {
    events: &'a [Event],
    pub lifetime: Epoch,
    began_unix_ms: u64,
    is_alone: bool,
    /// Whether the faults were the lab's own, so that it knows of each.
    knows_faults: bool,
    base_fee: u64,
    before: Totals,
    offers: HashMap<Mark, &'a Offer>,
    pub stories: HashMap<Nullifier, Story<'a>>,
    /// One after another, so they are in order by both ends of their spans.
    ledger: Vec<(Span, Head)>,
    /// Each head that was newer than any before, and when it was first seen.
    shown: Vec<(Micros, Head)>,
    outages: Vec<(Span, Option<&'a str>)>,
    calms: Vec<Span>,
    pub survived: Vec<(Span, &'a Loss)>,
    pub stalls: Vec<Span>,
    switches: Vec<Epoch>,
    /// By when each home had closed.
    pub closings: HashMap<u64, Micros>,
    partitions: Vec<(Span, &'a [String])>,
    downs: Vec<(Span, &'a str)>,
    backend_deaths: Vec<Span>,
    /// For each reopening, from the time that it reported until the disks were lost.
    pub windows: Vec<Span>,
}

impl<'a> Index<'a> {
    pub fn new(events: &'a [Event]) -> Self {
        let mut index = Self { events, ..Self::default() };
        for event in events {
            match event {
                &Event::Begin { lifetime, base_fee, before, unix_ms, .. } => {
                    index.began_unix_ms = unix_ms;
                    (index.lifetime, index.base_fee, index.before) = (lifetime, base_fee, before);
                }
                Event::Offer(offer) => {
                    index.offers.insert(offer.mark, offer);
                    index.stories.entry(offer.claim.nullifier).or_default().offers.push(offer);
                }
                Event::Exchange(exchange) => {
                    let story = match exchange.ask {
                        Ask::Pay(mark) => index.story_of(mark),
                        Ask::LookUp(nullifier) => index.stories.get_mut(&nullifier),
                    };
                    story.into_iter().for_each(|story| story.exchanges.push(exchange));
                }
                Event::Ran { at, runs } => {
                    for &(mark, count) in runs {
                        if let Some(story) = index.story_of(mark) {
                            let (most, _) = story.ran.entry(mark).or_insert((0, *at));
                            *most = count.max(*most);
                        }
                    }
                }
                Event::Ledger { span, head } => {
                    index.ledger.push((*span, *head));
                    index.shown.push((span.to, *head));
                }
                Event::Window { span, newest, .. } => index.shown.push((span.to, *newest)),
                Event::Outage { span, gateway } => index.outages.push((*span, gateway.as_deref())),
                // Callers that learn of a switch at the same moment each record it.
                Event::Switch(epoch) if !index.switches.contains(epoch) => {
                    index.switches.push(*epoch)
                }
                &Event::Closed { at, home } => _ = index.closings.insert(home, at),
                Event::Apart { span, nodes } => index.partitions.push((*span, nodes)),
                Event::Calm(span) => index.calms.push(*span),
                Event::Survived { span, loss } => index.survived.push((*span, loss)),
                Event::Stall(span) => index.stalls.push(*span),
                Event::Alone => index.is_alone = true,
                Event::Fault { .. } => index.knows_faults = true,
                Event::Down { span, relay } => index.downs.push((*span, relay)),
                Event::BackendDied(span) => index.backend_deaths.push(*span),
                &Event::Reopened { remembers_before_unix_ms, lost_at } => {
                    let from = index.time_of(remembers_before_unix_ms);
                    index.windows.push(Span { from, to: lost_at });
                }
                _ => {}
            }
        }
        index.stories.values_mut().for_each(|it| it.exchanges.sort_by_key(|it| it.span.to));
        index.shown.sort_by_key(|(at, _)| *at);
        index.shown.dedup_by(|(_, next), (_, kept)| {
            (next.height, next.epoch) <= (kept.height, kept.epoch)
        });
        index
    }

    fn time_of(&self, unix_ms: u64) -> Micros {
        unix_ms.saturating_sub(self.began_unix_ms) * 1000
    }

    fn story_of(&mut self, mark: Mark) -> Option<&mut Story<'a>> {
        self.stories.get_mut(&self.offers.get(&mark)?.claim.nullifier)
    }

    /// How many reopenings may have forgotten this spend: it was sent before their disks were lost,
    /// and had no ticket by the time that they reported (S16).
    pub fn forgettings(&self, story: &Story<'_>) -> usize {
        self.losses(story).count()
    }

    /// Until the first of those losses, nothing about the spend is excused.
    fn remembered_until(&self, story: &Story<'_>) -> Micros {
        self.losses(story).min().unwrap_or(Micros::MAX)
    }

    fn losses(&self, story: &Story<'_>) -> impl Iterator<Item = Micros> {
        let began = story.exchanges.iter().map(|it| it.span.from).min();
        let ended = story.settled().map_or(Micros::MAX, |(at, _)| at);
        let is_inside =
            move |it: &&Span| began.is_some_and(|began| began <= it.to) && ended >= it.from;
        self.windows.iter().filter(is_inside).map(|it| it.to)
    }

    /// Whether two of its requests were under way at once, on the two sides of a partition.
    pub fn raced_across_a_cut(&self, story: &Story<'_>) -> bool {
        self.partitions.iter().any(|(cut, nodes)| {
            let is_during = |it: &&Exchange| cut.from < it.span.from && it.span.from < cut.to;
            let sends = story.offers.iter().flat_map(|it| story.sends(it.mark)).filter(is_during);
            let (inside, outside): (Vec<_>, Vec<_>) =
                sends.partition(|it| nodes.contains(&it.gateway));
            inside.iter().any(|one| outside.iter().any(|other| one.span.overlaps(other.span)))
        })
    }

    fn backend_died_in(&self, span: Span) -> bool {
        self.backend_deaths.iter().any(|death| death.overlaps(span))
    }

    /// No node can have known a newer head than this at `time`.
    pub fn ledger_after(&self, time: Micros) -> Option<Head> {
        self.ledger.get(self.ledger.partition_point(|(span, _)| span.from < time)).map(|it| it.1)
    }

    /// The newest head that the ledger or any gateway had shown by `time`.
    fn published_by(&self, time: Micros) -> Option<Head> {
        self.shown[..self.shown.partition_point(|(at, _)| *at <= time)].last().map(|it| it.1)
    }

    /// Each offer that was sent during an outage, and until that ended only to gateways in it.
    pub fn sent_in_outages(&self) -> impl Iterator<Item = (&Story<'a>, Mark, Span)> {
        self.offers.values().flat_map(move |offer| {
            let story = &self.stories[&offer.claim.nullifier];
            self.outages.iter().filter_map(move |(outage, gateway)| {
                let mut sends =
                    story.sends(offer.mark).filter(|it| it.span.from < outage.to).peekable();
                let is_inside = |it: &Exchange| {
                    it.span.from > outage.from && gateway.is_none_or(|name| name == it.gateway)
                };
                (sends.peek().is_some() && sends.all(is_inside))
                    .then_some((story, offer.mark, *outage))
            })
        })
    }
}
