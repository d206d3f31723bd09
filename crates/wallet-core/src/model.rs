//! A model of the store, and a wallet process that makes [`Call`]s on it one small step at a time. A seed decides
//! every interleaving and every fault. Its lanes never run out: `purses::model` has the money.

mod proxies;

use std::collections::BTreeMap;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Epoch, Money, Salt};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::Millis;
use crate::delivery::{Call, Delivery, Heard, Move, Verdict};
use crate::once::{Asker, Input, Once, Spends};

pub const FEE: u64 = 1_000;

pub fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).unwrap()
}

#[derive(Clone, Copy)]
pub struct Message {
    pub ticket: TicketId,
    pub salt: Salt,
    /// That of its call. A cancel has none.
    pub digest: Option<Element>,
    epoch: Epoch,
}

#[derive(Default)]
pub struct Store {
    /// The spend that has won each ticket, and its charge once it is settled.
    records: BTreeMap<TicketId, (Message, Option<Money>)>,
    /// The digest of each call that was charged, or was refunded after its reply was lost.
    pub runs: Vec<Element>,
    /// The spends whose gateway went on to the backend, and was not heard from.
    unheard: Vec<TicketId>,
}

impl Store {
    /// Whether this message won the ticket.
    pub fn claim(&mut self, message: &Message, epoch: Epoch) -> bool {
        let wins = !self.records.contains_key(&message.ticket) && message.epoch + 1 >= epoch;
        self.records.extend(wins.then_some((message.ticket, (*message, None))));
        wins
    }

    pub fn settle(&mut self, ticket: TicketId, charge: u64) {
        let (message, charged) = self.records.get_mut(&ticket).unwrap();
        *charged = Some(money(charge));
        self.runs.extend(message.digest.filter(|_| charge > 0 || self.unheard.contains(&ticket)));
    }

    pub fn running(&self) -> Vec<TicketId> {
        self.records.iter().filter(|(_, it)| it.1.is_none()).map(|(ticket, _)| *ticket).collect()
    }

    /// What it has charged for each call, by its digest, and for each cancel.
    pub fn charges(&self) -> impl Iterator<Item = (Option<Element>, u64)> {
        self.records
            .values()
            .filter_map(|(message, charge)| Some((message.digest, (*charge)?.nanos())))
    }

    pub fn runs_of(&self, digest: Element) -> usize {
        self.runs.iter().filter(|run| **run == digest).count()
    }

    fn settled(&self, ticket: TicketId) -> Option<(Message, Money)> {
        self.records.get(&ticket).and_then(|(message, charge)| Some((*message, (*charge)?)))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Goal {
    Pay(Element),
    /// Collects the refund tickets that nobody waits for.
    Upkeep,
    /// Has each ticket decided that a spend has left for.
    Cancel,
}

enum Phase {
    Planning,
    Proving(TicketId, Option<Element>),
    Sent(Message, Delivery),
}

struct Task {
    id: u64,
    goal: Goal,
    phase: Phase,
    call: Call,
}

impl Task {
    /// The one whose lane is its alone.
    fn ticket(&self) -> Option<TicketId> {
        match self.phase {
            Phase::Planning => None,
            Phase::Proving(ticket, _) | Phase::Sent(Message { ticket, .. }, _) => Some(ticket),
        }
    }
}

pub struct World {
    pub rng: StdRng,
    pub store: Store,
    /// The next one of each lane.
    tickets: Vec<TicketId>,
    pub epoch: Epoch,
    pub now: Millis,
    /// Every spend that has left the wallet.
    pub network: Vec<Message>,
    tasks: Vec<Task>,
    /// The digest of each call that has had its answer.
    pub paid: Vec<Element>,
    /// The charges in the refund tickets that the wallet has collected.
    pub spent: u64,
    /// The calls of which a relay has said, unproved, that it had not passed them on.
    pub met_hearsay: Vec<Element>,
    /// Gateways refuse many spends, and replies are lost. The relay still has each in `network`.
    pub has_hostile_relay: bool,
    /// What the app was told of each call that got no answer.
    pub verdicts: Vec<(Element, Verdict)>,
    pub once: Once,
    /// Those of the last call that ended as [`Verdict::Refused`].
    refused: Option<Spends>,
}

impl World {
    pub fn new(seed: u64, lanes: u64) -> Self {
        let (store, now, network, tasks, paid, has_hostile_relay, verdicts, once) =
            Default::default();
        let tickets = (0..lanes).map(|lane| TicketId::first(1, lane)).collect();
        let (rng, epoch) = (StdRng::seed_from_u64(seed), 1);
        Self {
            rng,
            store,
            tickets,
            epoch,
            now,
            network,
            tasks,
            paid,
            spent: 0,
            met_hearsay: Vec::new(),
            has_hostile_relay,
            verdicts,
            once,
            refused: None,
        }
    }

    pub fn kill(&mut self) {
        self.tasks.clear();
    }

    pub fn start(&mut self, goal: Goal) {
        let call = Call::new(false);
        self.tasks.push(Task { id: self.rng.random(), goal, phase: Phase::Planning, call });
    }

    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    /// Takes one step of one task.
    pub fn step(&mut self, at: usize) {
        let mut task = self.tasks.remove(at);
        let phase = match task.phase {
            Phase::Planning => self.plan(task.goal),
            Phase::Proving(ticket, digest) => Some(self.send(ticket, digest)),
            Phase::Sent(message, delivery) => self.hear(&mut task, message, delivery),
        };
        if let Some(phase) = phase {
            self.tasks.insert(at, Task { phase, ..task });
        }
    }

    fn plan(&mut self, goal: Goal) -> Option<Phase> {
        let is_free = |ticket: &TicketId| self.tasks.iter().all(|it| it.ticket() != Some(*ticket));
        let free = Vec::from_iter(self.tickets.iter().copied().filter(is_free));
        let has_left = |ticket: &TicketId| self.network.iter().any(|it| it.ticket == *ticket);
        match goal {
            // It takes a ticket that is in doubt as readily as any other.
            Goal::Pay(digest) => {
                let ticket = free.into_iter().choose(&mut self.rng);
                Some(ticket.map_or(Phase::Planning, |it| Phase::Proving(it, Some(digest))))
            }
            Goal::Cancel => free.into_iter().find(has_left).map(|it| Phase::Proving(it, None)),
            Goal::Upkeep => {
                free.into_iter().for_each(|ticket| _ = self.collect(ticket));
                None
            }
        }
    }

    fn collect(&mut self, ticket: TicketId) -> Option<(Message, Money)> {
        let (winner, charge) = self.store.settled(ticket)?;
        *self.tickets.iter_mut().find(|it| **it == ticket).unwrap() = ticket.next().unwrap();
        self.spent += charge.nanos();
        self.once.handle(self.now, Input::Decided(ticket, Some((winner.salt, charge))));
        Some((winner, charge))
    }

    fn send(&mut self, ticket: TicketId, digest: Option<Element>) -> Phase {
        let message = Message { ticket, salt: self.rng.random(), digest, epoch: self.epoch };
        let mut delivery = Delivery::new(ticket, message.salt, self.now);
        delivery.saved();
        delivery.leaves(self.has_hostile_relay);
        self.network.push(message);
        Phase::Sent(message, delivery)
    }

    fn hear(&mut self, task: &mut Task, message: Message, mut delivery: Delivery) -> Option<Phase> {
        let ticket = message.ticket;
        let [is_refused, is_lost, is_for_good] =
            [2, 4, 3].map(|odds| self.has_hostile_relay && self.rng.random_ratio(1, odds));
        // A hedged offer is taken, refused late, or lost with its relay.
        if self.has_hostile_relay && self.rng.random_ratio(1, 6) {
            delivery.hedged();
            match self.rng.random_range(0..3) {
                0 if self.store.claim(&message, self.epoch) => self.store.unheard.push(ticket),
                1 => {
                    let is_taken = self.store.records.contains_key(&ticket);
                    delivery.refused_late(is_taken.then_some(Heard::InProgress), self.now)
                }
                _ => {}
            }
        }
        // A relay says that it is overloaded, and may pass the spend on all the same.
        if self.has_hostile_relay && self.rng.random_ratio(1, 6) {
            if self.rng.random() && self.store.claim(&message, self.epoch) {
                self.store.unheard.push(ticket);
            }
            delivery.heard(Heard::Hearsay, self.now);
            self.met_hearsay.extend(message.digest);
            // Unless that ends its delivery, it is offered again.
            let is_rushed = match self.rng.random_range(0..3) {
                0 => return Some(Phase::Sent(message, delivery)),
                draw => draw == 1,
            };
            return self.go_on(task, ticket, |call| {
                call.left_open(&delivery);
                if is_rushed { call.rushed() } else { call.failed(!is_for_good) }
            });
        }
        if !is_refused && self.store.claim(&message, self.epoch) && is_lost {
            self.store.unheard.push(ticket);
        }
        if is_lost {
            delivery.heard(Heard::Silence, self.now);
            return Some(Phase::Sent(message, delivery));
        }
        if is_refused || !self.store.records.contains_key(&ticket) {
            return self.go_on(task, ticket, |call| {
                call.left_open(&delivery);
                call.failed(!is_for_good)
            });
        }
        let Some((winner, charge)) = self.collect(ticket) else {
            return Some(Phase::Sent(message, delivery));
        };
        let is_heard = !delivery.is_unanswered() && !delivery.met_hearsay();
        if winner.salt == message.salt && is_heard && message.digest.is_some() {
            self.paid.extend(message.digest);
            return None;
        }
        let is_own = winner.digest.map(Goal::Pay) == Some(task.goal);
        self.go_on(task, ticket, |call| {
            call.ended(&delivery);
            call.charged(is_own.then_some(charge))
        })
    }

    /// What follows a spend of `ticket` that brought no answer.
    fn go_on(
        &mut self,
        task: &mut Task,
        ticket: TicketId,
        next: impl FnOnce(&mut Call) -> Move,
    ) -> Option<Phase> {
        let (Goal::Pay(digest), call) = (task.goal, &mut task.call) else {
            return Some(Phase::Planning);
        };
        match next(call) {
            Move::AnyTicket => Some(Phase::Planning),
            Move::SameTicket => Some(Phase::Proving(ticket, Some(digest))),
            Move::Close => Some(Phase::Proving(ticket, None)),
            Move::Report(verdict) => {
                if verdict == Verdict::Refused {
                    let refused =
                        Input::Refused(Asker::of(digest, None), call.refused(), Vec::new());
                    self.once.handle(self.now, refused);
                    self.refused = Some(call.refused());
                }
                self.verdicts.push((digest, verdict));
                None
            }
        }
    }

    /// Runs without faults until every task is done.
    pub fn finish(&mut self) {
        for _ in 0..1000 {
            (0..self.tasks.len()).rev().for_each(|at| self.step(at));
            self.store.running().into_iter().for_each(|ticket| self.store.settle(ticket, FEE));
            if self.tasks.is_empty() {
                return;
            }
        }
        panic!("the tasks never finish");
    }
}
