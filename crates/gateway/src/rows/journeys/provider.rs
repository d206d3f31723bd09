//! Six gateways in three regions. Each runs calls, keeps their rows, parks them and searches the others.

use std::collections::{BTreeMap, VecDeque};

use quietmeter_client_core::Millis;
use quietmeter_protocol::{
    Element, GatewayName, Money, Nullifier, RESUME_TIME, Refund, RefundTicket, Resume, STALL_TIME,
    Signature,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::truth::{Excuse, Record, TARIFF};
use super::{Line, Mistake, SECOND, World};
use crate::call::finality::{Event, Finality, Step};
use crate::cause::{Cause, Progress};
use crate::exchange::Ending;
use crate::limits::{HANDOVER_TIME, RESUMED_PIECE_BYTES, TAIL_BYTES};
use crate::rows::deed::{End, Head};
use crate::rows::places::{self, COPIES, Host, Region};
use crate::rows::row::{Extent, Handover, Part, Row, Stored};
use crate::rows::search::{self, Search};
use crate::rows::waybills::{Name, Word};
use crate::rows::{Wish, cellar};

const HANDOVER: Millis = HANDOVER_TIME.as_millis() as Millis;
const STALL: Millis = STALL_TIME.as_millis() as Millis;
/// The parts that a relay and its line hold for a caller that does not read.
const PARTS_ON_A_LINE: usize = 6;

/// An answer's encoded deed, and its body.
type Parked = (Vec<u8>, Vec<u8>);

pub struct Provider {
    gateways: Vec<Gateway>,
    /// Every link there has been, by its number.
    pub links: Vec<Link>,
}

struct Gateway {
    host: Host,
    phase: Phase,
    /// By their spends, as on the shelf.
    rows: BTreeMap<usize, Kept>,
    /// The newest copy of each comes last.
    shelf: BTreeMap<usize, Vec<Parked>>,
    full_until: Millis,
    short_until: Millis,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Serving,
    /// It comes back after so long, with an empty disk if it `is_replaced`.
    Stopping {
        away: Millis,
        is_replaced: bool,
    },
    Down {
        until: Millis,
    },
}

struct Kept {
    row: Row,
    /// Until it is settled.
    call: Option<Call>,
    /// When it is parked, unless it has been confirmed.
    due_at: Option<Millis>,
    /// When it last had a link.
    linked_at: Millis,
}

struct Call {
    finality: Finality,
    answers_at: Millis,
    bytes_a_tick: usize,
    pushed: usize,
    /// Once it waits for word of its last byte.
    unheard_at: Option<Millis>,
}

/// A request that has taken an answer.
pub struct Link {
    gateway: usize,
    spend: usize,
    pub owner: GatewayName,
    pub asked: Resume,
    has_its_head: bool,
    /// Of its next byte.
    offset: usize,
    /// What the relay holds for the caller. A break is its last part.
    pub parts: VecDeque<Part>,
    /// Its gateway writes to it no more.
    is_over: bool,
}

/// What a request about a row gets.
pub enum Found {
    Link(usize),
    Running(GatewayName),
    Stopped,
    Gone,
    /// With whether a gateway that may have it is out of reach.
    Missing(bool),
    Nothing,
}

impl Provider {
    pub fn new() -> Self {
        let gateway = |at: usize| Gateway {
            host: Host {
                name: GatewayName::of(&format!("gateway-{at}")),
                region: Some(Region::of(&format!("region-{}", at % 3))),
            },
            phase: Phase::Serving,
            rows: BTreeMap::new(),
            shelf: BTreeMap::new(),
            full_until: 0,
            short_until: 0,
        };
        Self { gateways: (0..6).map(gateway).collect(), links: Vec::new() }
    }

    fn any_serving(&self, world: &mut World) -> Option<usize> {
        (0..6).filter(|at| self.gateways[*at].phase == Phase::Serving).choose(&mut world.random)
    }

    pub fn is_serving(&self) -> bool {
        self.gateways.iter().any(|it| it.phase == Phase::Serving)
    }

    /// Claims a spend and runs its call, if any gateway takes requests. Returns its first link.
    pub fn offer(&mut self, world: &mut World, spend: usize, asked: Resume) -> Option<usize> {
        let at = self.any_serving(world)?;
        let truth = &mut world.truth.spends[spend];
        assert_eq!(truth.record, Record::Unspent, "each spend is offered once");
        (truth.record, truth.has_run) = (Record::Running, true);
        let mut finality = Finality::default();
        finality.step(&TARIFF, Event::Sent);
        let answers_at = world.after(&[0, 2, 10, 40, 100]);
        let bytes_a_tick = world.random.random_range(5_000..200_000);
        let call = Some(Call { finality, answers_at, bytes_a_tick, pushed: 0, unheard_at: None });
        let mut row = Row::new(asked.turn, true);
        // Nothing is lowered here, so what is due for the cellar stays in the row.
        row.cellar.state = cellar::State::Open;
        let kept = Kept { row, call, due_at: None, linked_at: world.now };
        self.gateways[at].rows.insert(spend, kept);
        world.trace(format_args!("spend {spend} runs at gateway {at}"));
        Some(self.link(at, spend, asked))
    }

    fn link(&mut self, gateway: usize, spend: usize, asked: Resume) -> usize {
        let (owner, parts) = (self.gateways[gateway].host.name, VecDeque::new());
        self.links.push(Link {
            gateway,
            spend,
            owner,
            asked,
            has_its_head: false,
            offset: asked.offset as usize,
            parts,
            is_over: false,
        });
        self.links.len() - 1
    }

    /// What a relay reports of a link.
    pub fn hear(&mut self, link: usize, word: Word) {
        let Link { gateway, spend, asked, .. } = self.links[link];
        if let Some(kept) = self.gateways[gateway].rows.get_mut(&spend) {
            kept.row.hear(asked.turn, word);
        }
    }

    /// The relay has seen the caller's end of a link close.
    pub fn close(&mut self, world: &World, link: usize) {
        let has_left_whole = matches!(self.links[link].parts.back(), Some(Part::End(_)));
        let is_mistaken = has_left_whole && world.errs(Mistake::CloseConfirms);
        self.hear(link, if is_mistaken { Word::Arrived } else { Word::Left });
        self.links[link].parts.clear();
        self.break_off(world, link);
    }

    fn break_off(&mut self, world: &World, link: usize) {
        let link = &mut self.links[link];
        if let Some(kept) = self.gateways[link.gateway].rows.get_mut(&link.spend) {
            kept.row.leave(link.asked.turn, world.instant(), RESUME_TIME);
        }
        link.is_over = true;
        link.parts.push_back(Part::Broken);
    }

    /// A request to resume or stop, at any gateway that takes requests.
    pub fn find(&mut self, world: &mut World, wish: Wish, asked: Resume) -> Found {
        let Some(own) = self.any_serving(world) else { return Found::Nothing };
        let is_down = |it: &&Gateway| matches!(it.phase, Phase::Down { .. });
        let linked =
            Vec::from_iter(self.gateways.iter().filter(|it| !is_down(it)).map(|it| it.host));
        let absent = self.gateways.iter().find(is_down).map(|it| it.host.name);
        let mut search =
            Search::new(Name::of(asked.token), asked.gateway, self.gateways[own].host.name);
        for round in 0.. {
            if round == 2 && asked.gateway.is_some() && world.errs(Mistake::AsksOnlyTheLikely) {
                return Found::Gone;
            }
            match search.next(&linked, || Some(absent)) {
                search::Step::Ask(names) => {
                    for name in names {
                        let at = self.gateways.iter().position(|it| it.host.name == name).unwrap();
                        if is_down(&&self.gateways[at]) {
                            search.doubt(name);
                        } else if let Some(found) = self.ask(world, at, wish, asked) {
                            return found;
                        }
                    }
                }
                search::Step::Gone => return Found::Gone,
                search::Step::Nowhere => return Found::Missing(false),
                search::Step::OutOfReach(_) => return Found::Missing(true),
                search::Step::TooMany => break,
            }
        }
        Found::Nothing
    }

    /// `None` if this gateway lacks the answer.
    fn ask(&mut self, world: &mut World, at: usize, wish: Wish, asked: Resume) -> Option<Found> {
        let (spend, now) = (world.truth.named(asked.token), world.instant());
        let Gateway { rows, shelf, host, .. } = &mut self.gateways[at];
        let lacks = |it: &Kept| wish != Wish::Stop && it.row.lacks(asked.turn, asked.offset);
        if rows.get(&spend).is_none_or(lacks)
            && let Some((deed, body)) = shelf.get(&spend).and_then(|it| it.last())
        {
            let row = Row::unparked(postcard::from_bytes(deed).unwrap(), body, now);
            if !rows.contains_key(&spend) || row.keeps(asked.offset) {
                rows.insert(spend, Kept { row, call: None, due_at: None, linked_at: world.now });
            }
        }
        let row = &mut rows.get_mut(&spend)?.row;
        if wish == Wish::Stop {
            return Some(if row.stop(asked.turn) {
                Found::Stopped
            } else {
                Found::Running(host.name)
            });
        }
        Some(match row.ask(asked.turn, asked.offset, wish == Wish::Await, now) {
            Part::Unknown => return None,
            Part::Taken { .. } => Found::Link(self.link(at, spend, asked)),
            Part::Running { .. } => Found::Running(host.name),
            Part::Gone => Found::Gone,
            _ => panic!("a caller has more of an answer than was sent"),
        })
    }

    pub fn tick(&mut self, world: &mut World) {
        for spend in &mut world.truth.spends {
            if matches!(spend.record, Record::Abandoned(at) if at <= world.now) {
                spend.record = Record::Settled(Money::ZERO);
            }
        }
        for link in 0..self.links.len() {
            self.carry(world, link);
        }
        for at in 0..6 {
            for spend in Vec::from_iter(self.gateways[at].rows.keys().copied()) {
                let mut kept = self.gateways[at].rows.remove(&spend).unwrap();
                self.run_call(world, at, spend, &mut kept);
                if self.keeps(world, at, spend, &mut kept) {
                    self.gateways[at].rows.insert(spend, kept);
                }
            }
            self.hand_on(world, at);
            self.stop_or_start(world, at);
        }
    }

    /// Moves a link's next parts from its row to the relay, which takes them whatever has become of its line.
    fn carry(&mut self, world: &mut World, number: usize) {
        let link = &mut self.links[number];
        if world.line == (Line::Closed, world.now)
            && !matches!(link.parts.back(), Some(Part::Broken))
        {
            return self.close(world, number);
        } else if link.is_over {
            return;
        }
        let kept = self.gateways[link.gateway].rows.get_mut(&link.spend);
        let is_given_up = !world.is_up() && world.now > world.line.1 + 60 * SECOND;
        let Some(kept) = kept.filter(|it| it.row.is_held_by(link.asked.turn) && !is_given_up)
        else {
            return self.break_off(world, number);
        };
        let (row, spend) = (&mut kept.row, &mut world.truth.spends[link.spend]);
        kept.linked_at = world.now;
        if let Some(head) = row.head().filter(|_| !link.has_its_head) {
            link.has_its_head = true;
            link.parts.push_back(Part::Head(head.clone()));
        }
        while link.has_its_head && link.parts.len() < PARTS_ON_A_LINE {
            match row.read() {
                None => break,
                Some(Part::HandOver | Part::LastHandOver) => row.handover = Handover::Done,
                Some(Part::Body(piece)) => {
                    link.offset += piece.len();
                    spend.sent = spend.sent.max(link.offset);
                    link.parts.push_back(Part::Body(piece));
                }
                Some(last) => {
                    link.parts.push_back(last);
                    link.is_over = true;
                    return row.leave(link.asked.turn, world.instant(), RESUME_TIME);
                }
            }
        }
    }

    fn run_call(&mut self, world: &mut World, at: usize, spend: usize, kept: &mut Kept) {
        let (Kept { row, call: Some(call), .. }, gateway) = (&mut *kept, &self.gateways[at]) else {
            return;
        };
        let (answer, price) = (world.truth.answer(spend), TARIFF.abandoned());
        let is_short = world.now < gateway.short_until;
        let event = match (row.closed_by(), call.unheard_at) {
            (_, Some(_)) if row.handover == Handover::Done => Event::HandedOver,
            (_, Some(at)) if at <= world.now || row.has_no_reader() => Event::Unheard,
            (_, Some(_)) => return,
            (Some(cause), _) if row.head().is_none() => Event::Stopped(cause),
            (Some(cause), _) => {
                let (sent, length) = (row.reach(), Some(answer.len() as u64));
                Event::Ended(cause.cost(&TARIFF, Progress::Priced { price, sent, length }))
            }
            _ if world.now < call.answers_at => return,
            _ if row.head().is_none() => {
                row.begin(
                    Head { status: 200, headers: vec![], ticket: None, ending: Ending::Plain }
                        .into(),
                );
                Event::Answering(Some(price))
            }
            _ if call.pushed == answer.len() => Event::Ended(price),
            _ => {
                let allowance = if is_short { RESUMED_PIECE_BYTES } else { TAIL_BYTES };
                if row.has_room(allowance) {
                    let end = answer.len().min(call.pushed + call.bytes_a_tick);
                    row.push(&answer[std::mem::replace(&mut call.pushed, end)..end], allowance);
                } else if is_short && world.now < gateway.full_until && row.has_no_reader() {
                    // The rest can go neither to its row nor to a disk.
                    let is_blamed = world.errs(Mistake::BlamesTheCaller);
                    row.close(if is_blamed { Cause::Caller } else { Cause::Gateway });
                }
                return;
            }
        };
        let mut step = call.finality.step(&TARIFF, event);
        if step == Step::Park {
            let end = if row.is_closed() { End::Broken } else { End::Whole(Default::default()) };
            self.park(world, at, spend, row, end);
            step = call.finality.step(&TARIFF, Event::Parked);
        }
        match step {
            Step::HandOver => {
                (row.handover, row.has_its_body) = (Handover::Due, true);
                call.unheard_at = Some(world.now + HANDOVER);
            }
            Step::Settle(charge, _) => {
                world.trace(format_args!("spend {spend} is charged {}", charge.amount));
                world.truth.settle(spend, charge.amount);
                row.ticket = Some(Some(Box::new(some_ticket())));
                row.end(Some(Default::default()).filter(|_| !row.is_closed()), world.instant());
                kept.call = None;
            }
            _ => {}
        }
    }

    /// Parks a row that is due, and says whether its time is not yet up.
    fn keeps(&mut self, world: &mut World, at: usize, spend: usize, kept: &mut Kept) -> bool {
        let (row, now) = (&mut kept.row, world.instant());
        if row.becomes_due() {
            kept.due_at = Some(world.now + HANDOVER);
        }
        if kept.due_at.take_if(|due| *due <= world.now).is_some() {
            let is_parked = self.park(world, at, spend, row, End::Broken);
            row.stored = match is_parked {
                true => Stored::Parked,
                false if row.is_worth_parking() => Stored::Refused,
                false => Stored::No,
            };
            let tries_again = row.stored == Stored::Refused && !world.errs(Mistake::ParksOnlyOnce);
            kept.due_at = tries_again.then_some(world.now);
        }
        if row.goes_at().is_some_and(|at| at <= now) {
            let used = if world.now < self.gateways[at].short_until { 1 << 30 } else { 0 };
            if row.overtime(now, [used, 1 << 30]).is_none() {
                if world.now >= kept.linked_at + STALL && !self.has_a_copy(spend) {
                    world.truth.excuse(spend, Excuse::AwayTooLong);
                }
                row.close(Cause::Caller);
                kept.call
                    .is_none()
                    .then(|| world.trace(format_args!("gateway {at} drops row {spend}")));
                return kept.call.is_some();
            }
        }
        true
    }

    fn has_a_copy(&self, spend: usize) -> bool {
        self.gateways.iter().any(|it| it.shelf.contains_key(&spend))
    }

    /// Returns whether a disk has taken it.
    fn park(&mut self, world: &World, at: usize, spend: usize, row: &mut Row, end: End) -> bool {
        let Some((deed, body)) =
            row.head().is_some().then(|| row.copy(Extent::Kept(end))).flatten()
        else {
            return false;
        };
        let copy = (postcard::to_stdvec(&deed).unwrap(), body.to_vec());
        let is_here = self.gateways[at].full_until <= world.now;
        is_here.then(|| self.gateways[at].shelf.entry(spend).or_default().push(copy.clone()));
        let holders = Vec::from_iter(is_here.then_some(self.gateways[at].host));
        self.copy(world, at, (spend, &copy), holders) > 0
    }

    /// Has others take a copy until it is on enough disks, and returns on how many.
    fn copy(
        &mut self,
        world: &World,
        from: usize,
        (spend, copy): (usize, &Parked),
        mut holders: Vec<Host>,
    ) -> usize {
        let (name, from) =
            (Name::of(world.truth.spends[spend].token), self.gateways[from].host.name);
        while holders.len() < COPIES {
            let may_take = |it: &&mut Gateway| {
                it.phase == Phase::Serving
                    && it.full_until <= world.now
                    && !holders.contains(&it.host)
            };
            let mut others = Vec::from_iter(self.gateways.iter_mut().filter(may_take));
            let hosts = Vec::from_iter(others.iter().map(|it| it.host));
            let Some(next) = places::next(name, from, &holders, &hosts) else { break };
            others[next].shelf.entry(spend).or_default().push(copy.clone());
            holders.push(hosts[next]);
            world.trace(format_args!("spend {spend} is copied to {}", hosts[next].name));
        }
        holders.len()
    }

    /// Has enough gateways that stay keep each of this one's records.
    fn hand_on(&mut self, world: &World, at: usize) {
        let is_due = match self.gateways[at].phase {
            Phase::Serving => world.now.is_multiple_of(10 * SECOND),
            Phase::Stopping { .. } => true,
            Phase::Down { .. } => false,
        };
        if !is_due || world.errs(Mistake::KeepsItsShelf) {
            return;
        }
        for spend in Vec::from_iter(self.gateways[at].shelf.keys().copied()) {
            let has_it =
                |it: &&Gateway| it.phase == Phase::Serving && it.shelf.contains_key(&spend);
            let holders = Vec::from_iter(self.gateways.iter().filter(has_it).map(|it| it.host));
            if holders.len() < COPIES {
                let copy = self.gateways[at].shelf[&spend].last().unwrap().clone();
                self.copy(world, at, (spend, &copy), holders);
            }
        }
    }

    fn stop_or_start(&mut self, world: &mut World, at: usize) {
        let (is_a_way_in, now) = (self.is_serving(), world.instant());
        let has_room =
            self.gateways.iter().any(|it| it.phase == Phase::Serving && it.full_until <= world.now);
        let gateway = &mut self.gateways[at];
        match gateway.phase {
            Phase::Down { until } if until <= world.now => gateway.phase = Phase::Serving,
            Phase::Stopping { away, is_replaced } => {
                if !is_a_way_in && world.errs(Mistake::DrainClosesRows) {
                    let lost = gateway.rows.values_mut().filter(|it| it.row.has_no_reader());
                    lost.for_each(|it| it.row.close(Cause::Caller));
                }
                let is_needed =
                    |it: &Kept| it.call.is_some() || it.row.holds_up_a_drain(now, is_a_way_in);
                if gateway.rows.values().any(is_needed) {
                    return;
                }
                // Its last words tell the operator of answers that no other gateway could take.
                let is_wiped = is_replaced && has_room;
                let had_no_room = gateway.full_until > world.now && !has_room;
                is_wiped.then(|| gateway.shelf.clear());
                self.end_process(world, at, world.now + away, had_no_room);
            }
            _ => {}
        }
    }

    fn end_process(&mut self, world: &mut World, at: usize, until: Millis, is_excused: bool) {
        world.trace(format_args!("gateway {at} is down until {}", until / SECOND));
        self.gateways[at].phase = Phase::Down { until };
        for (spend, kept) in std::mem::take(&mut self.gateways[at].rows) {
            if kept.call.is_some() {
                world.truth.spends[spend].record = Record::Abandoned(world.now + 8 * SECOND);
            } else if is_excused && !self.has_a_copy(spend) {
                world.truth.excuse(spend, Excuse::NoCopyLeft);
            }
        }
    }

    pub fn kill_one(&mut self, world: &mut World) {
        let Some(at) = self.any_serving(world) else { return };
        let until = world.after(&[2, 20, 100, 300]);
        self.end_process(world, at, until, true);
    }

    /// One, which may be replaced by an empty machine, or all at once.
    pub fn stop_some(&mut self, world: &mut World) {
        let (are_all, one) = (world.random.random_ratio(1, 8), self.any_serving(world));
        for (at, gateway) in self.gateways.iter_mut().enumerate() {
            if gateway.phase == Phase::Serving && (are_all || one == Some(at)) {
                let away = world.after(&[2, 20, 100]) - world.now;
                let is_replaced = !are_all && world.random.random();
                gateway.phase = Phase::Stopping { away, is_replaced };
                world.trace(format_args!("gateway {at} stops, and is replaced: {is_replaced}"));
            }
        }
    }

    pub fn fill_disks(&mut self, world: &mut World) {
        let (are_all, until) = (world.random.random_ratio(1, 3), world.after(&[10, 40]));
        for gateway in self.gateways.iter_mut().filter(|_| are_all || world.random.random()) {
            gateway.full_until = until;
        }
        world.trace(format_args!("disks are full until {}, all: {are_all}", until / SECOND));
    }

    pub fn shorten_memory(&mut self, world: &mut World) {
        let until = world.after(&[10, 60, 150]);
        for gateway in self.gateways.iter_mut().filter(|_| world.random.random()) {
            gateway.short_until = until;
        }
        world.trace(format_args!("memory is short until {}", until / SECOND));
    }
}

/// No rule here reads one.
fn some_ticket() -> RefundTicket {
    let (nullifier, state) =
        (Nullifier(Element::truncating([0; 32])), Element::truncating([0; 32]));
    let refund = Refund { nullifier, salt: 0, state, amount: Money::ZERO, epoch: 0 };
    RefundTicket { refund, signature: Signature::Schnorr([0; _]) }
}
