//! The store and the statement, which refuse to see a transfer destroyed.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{Claim, Epoch, Generation, Money, Refund, Salt, Schedule, SchnorrTicket};

use super::{FEE, money};
use crate::meetings::is_meeting;
use crate::{Bridge, Draft, Purpose, Sought, Transfer};

#[derive(Clone)]
pub struct Message {
    pub draft: Draft,
    pub claim: Claim,
}

pub struct Record {
    pub message: Message,
    pub state: State,
    pub ticket: Option<SchnorrTicket>,
    pub is_paid_out: bool,
}

impl Record {
    pub fn sign(&mut self, schedule: &Schedule, charge: Money) {
        let refund = Refund::after(&schedule.as_proved(&self.message.claim), charge).unwrap();
        self.ticket = Some(SchnorrTicket { refund, signature: [0; 64] });
    }
}

#[derive(Default)]
pub struct Store {
    pub deposits: BTreeMap<TicketId, u64>,
    /// The same in the order of the tree.
    pub leaves: Vec<(TicketId, Money)>,
    pub records: BTreeMap<TicketId, Record>,
    /// Every ticket that was ever spent, and what each was sent. A real store knows neither.
    pub spent: BTreeSet<TicketId>,
    pub sent: BTreeMap<TicketId, Money>,
    /// The payouts that have lapsed at a switch, and whose refund tickets nobody has asked for yet.
    pub untold: BTreeSet<TicketId>,
    /// The salts of the spends that were made as 0.3.0 makes them.
    pub unmarked: BTreeSet<Salt>,
    /// The tickets at which no rule can save a transfer. See [`Self::is_beyond_saving`].
    at_risk: BTreeSet<TicketId>,
    /// Those of them at which one was destroyed.
    pub collisions: BTreeSet<TicketId>,
    /// What copies sent to a meeting ticket that another copy took.
    pub lost_at_meetings: u64,
    /// What purses have taken from gates.
    pub bridged: u64,
    pub deposited: u64,
    pub charged: u64,
    pub fees: BTreeMap<String, u64>,
    pub schedule: Schedule,
    /// The amount of each payout that has not lapsed.
    pub payouts: BTreeMap<TicketId, u64>,
    pub lapses: usize,
    /// As after a reopening, only their counterfoils find them.
    pub has_lost_payouts: bool,
    /// Payouts from before this are kept only for their counterfoils to find.
    horizon: Epoch,
}

impl Store {
    fn settled(&self, id: TicketId, shown: SchnorrTicket) -> &Record {
        let record = &self.records[&id];
        assert_eq!(record.ticket, Some(shown), "a ticket that was never signed");
        record
    }

    /// A refund ticket that is read must be signed with the key of `generation`.
    fn read(&self, id: TicketId, shown: SchnorrTicket, generation: Generation) -> State {
        assert_eq!(self.schedule.of(shown.refund.epoch), generation, "another generation's key");
        self.settled(id, shown).state
    }

    /// K5 and K6: the credit of a gate.
    fn passed(&self, draft: &Draft, floor: Epoch) -> u64 {
        let generation = self.schedule.of(floor);
        assert_eq!(self.schedule.first_epoch(generation), Some(floor), "K6");
        let mut leaves = self.deposits.iter();
        let (_, leaf) = leaves.find(|(it, _)| it.gate(floor) == Some(draft.ticket)).expect("K5");
        let transfer = draft.incoming.expect("K6");
        let state = self.read(transfer.from, transfer.ticket, generation - 1);
        assert!(state.to == Some(draft.ticket) && state.sent.nanos() <= *leaf, "K6");
        state.sent.nanos()
    }

    /// K6 and K7, for a gate into notes.
    pub fn bridge(&mut self, Bridge { gate, transfer, .. }: Bridge) {
        let Some(Transfer { amount, .. }) = transfer.filter(|_| self.spent.insert(gate)) else {
            return;
        };
        let mut leaves = self.deposits.iter();
        let (_, leaf) = leaves.find(|(it, _)| it.gate(gate.opened()) == Some(gate)).expect("K5");
        assert!(self.sent.get(&gate) == Some(&amount) && amount.nanos() <= *leaf, "K6");
        self.bridged += amount.nanos();
    }

    /// Checks C1 to C5, K3, K5 and K6 from the store's own knowledge. Returns whether this message won the ticket.
    pub fn claim(&mut self, message: &Message, epoch: Epoch) -> bool {
        let (draft, claim) = (&message.draft, message.claim);
        let generation = self.schedule.of(claim.floor);
        // A gateway that has yet to hear of a switch serves the epoch before it.
        let is_served = !draft.purpose.is_call() || generation == self.schedule.of(claim.epoch);
        assert!(is_served, "an ended generation buys nothing");
        if self.records.contains_key(&draft.ticket) || claim.epoch + 1 < epoch {
            return false;
        }
        assert_eq!(draft.named, self.schedule.as_proved(&claim).epoch, "K3");
        let mut total = if draft.is_deposit { self.deposits[&draft.ticket] } else { 0 };
        let mut born = draft.ticket.opened();
        if let Some(previous) = draft.ticket.previous() {
            let carried = draft.carried.expect("C2");
            total += self.read(previous, carried, generation).left.nanos()
                + carried.refund.amount.nanos();
            born = carried.refund.epoch;
        }
        if draft.is_gate {
            assert!(!draft.purpose.is_call(), "K6");
            total = self.passed(draft, claim.floor);
        } else if let Some(transfer) = draft.incoming {
            let state = self.read(transfer.from, transfer.ticket, generation);
            assert_eq!(state.to, Some(draft.ticket), "C3");
            total += state.sent.nanos();
        }
        assert!((claim.floor..=draft.named).contains(&born), "C5");
        let sent = draft.send.map_or(Money::ZERO, |(_, amount)| amount);
        let left = money(total.checked_sub(claim.reserve.nanos() + sent.nanos()).expect("C4"));
        let state = State { left, sent, to: draft.send.map(|(to, _)| to) };
        self.check_transfers(message);
        self.records.insert(
            draft.ticket,
            Record { message: message.clone(), state, ticket: None, is_paid_out: false },
        );
        true
    }

    /// C12 and K7, which no proof shows: a spend that is accepted destroys no transfer.
    fn check_transfers(&mut self, Message { draft, claim, .. }: &Message) {
        assert!(self.spent.insert(draft.ticket), "a ticket is spent twice");
        let taken = draft.incoming.map(|transfer| transfer.amount);
        if taken != self.sent.get(&draft.ticket).copied() && !is_meeting(draft.ticket) {
            assert!(self.at_risk.contains(&draft.ticket), "a transfer is left behind");
            self.collisions.insert(draft.ticket);
        }
        let Some((to, amount)) = draft.send.filter(|(_, amount)| *amount > Money::ZERO) else {
            return;
        };
        let is_taken = self.sent.contains_key(&to) || self.spent.contains(&to);
        if is_meeting(to) {
            assert!(amount.nanos() <= 4 * FEE + 2, "too much is staked on a meeting");
            let earlier = self.sent.get(&to).copied().unwrap_or_default();
            self.sent.insert(to, amount.max(earlier));
            self.lost_at_meetings += if is_taken { amount.max(earlier).nanos() } else { 0 };
            return;
        }
        if self.is_beyond_saving(draft, claim.salt) {
            self.at_risk.insert(to);
        }
        self.sent.insert(to, amount);
        if is_taken {
            let is_at_risk = self.at_risk.contains(&to);
            assert!(is_at_risk, "money is sent to a ticket that is spent or has been sent some");
            self.collisions.insert(to);
        }
    }

    /// Whether this is the second half of an unmarked merge whose source looks as much like a target as
    /// its target does.
    fn is_beyond_saving(&self, draft: &Draft, salt: Salt) -> bool {
        let issuer = |ticket: TicketId| self.records.get(&ticket.previous()?);
        let looks_held =
            |Record { message: Message { claim, draft, .. }, state, ticket, .. }: &Record| {
                let refund = ticket.map(|ticket| ticket.refund.amount);
                let is_built_in = [Some(Money::ZERO), Some(claim.reserve)].contains(&refund);
                let is_unmarked = self.unmarked.contains(&claim.salt) && state.sent == Money::ZERO;
                (is_built_in && is_unmarked).then_some(draft.named)
            };
        let [source, target] = [Some(draft.ticket), draft.send.map(|(to, _)| to)]
            .map(|ticket| ticket.and_then(issuer).and_then(looks_held));
        self.unmarked.contains(&salt) && source.is_some() && source == target
    }

    /// The money that a wallet which knew everything could still spend, once no spend is running.
    pub fn alive(&self, epoch: Epoch, lifetime: Epoch) -> u64 {
        self.unspent().filter(|(born, _)| epoch <= born + lifetime).map(|(_, value)| value).sum()
    }

    /// The birth and the value of each ticket that has not been spent.
    pub fn unspent(&self) -> impl Iterator<Item = (Epoch, u64)> {
        let opened = self.deposits.keys().chain(self.sent.keys()).filter(|it| it.index() == 0);
        let opened = opened.map(|it| (*it, it.opened(), self.deposits.get(it).map_or(0, |it| *it)));
        let carried = self.records.iter().filter_map(|(id, record)| {
            let refund = record.ticket?.refund;
            Some((id.next()?, refund.epoch, record.state.left.nanos() + refund.amount.nanos()))
        });
        (opened.chain(carried))
            .filter(|(id, ..)| !self.spent.contains(id))
            .map(|(id, born, own)| (born, own + self.sent.get(&id).map_or(0, |sent| sent.nanos())))
    }

    pub fn settle(&mut self, id: TicketId, charge: u64) {
        let record = self.records.get_mut(&id).unwrap();
        let Message { claim, draft: Draft { purpose, .. } } = record.message;
        if record.ticket.is_some() || record.is_paid_out {
            return;
        }
        if purpose == Purpose::Payout && charge > 0 {
            record.is_paid_out = true;
            self.payouts.insert(id, claim.reserve.nanos());
            // Billing redeems half of them at once, and the others never.
            let is_current = record.message.draft.generation == self.schedule.newest();
            if claim.salt.is_multiple_of(2) && is_current {
                record.sign(&self.schedule, claim.reserve);
            }
            self.lapse();
        } else {
            record.sign(&self.schedule, money(charge));
            self.charged += charge;
            if !purpose.is_call() {
                *self.fees.entry(format!("{purpose:?}")).or_default() += 1;
            }
        }
    }

    /// W3, for the payouts of ended generations.
    pub fn lapse(&mut self) {
        for (id, record) in &mut self.records {
            let has_ended = record.message.draft.generation < self.schedule.newest();
            if record.is_paid_out && record.ticket.is_none() && has_ended {
                record.sign(&self.schedule, Money::ZERO);
                self.payouts.remove(id);
                self.untold.insert(*id);
                self.lapses += 1;
            }
        }
    }

    pub fn find(&self, Sought { ticket, generation, since, .. }: Sought) -> Option<&Record> {
        let is_found = |Claim { epoch, floor, .. }| {
            epoch >= since.max(self.horizon) && self.schedule.of(floor) == generation
        };
        let kept =
            self.records.get(&ticket).filter(|it| !(it.is_paid_out && self.has_lost_payouts));
        kept.filter(|record| is_found(record.message.claim))
    }

    pub fn forget_before(&mut self, horizon: Epoch) {
        self.records.retain(|_, it| it.message.claim.epoch >= horizon || it.is_paid_out);
        self.horizon = self.horizon.max(horizon);
    }

    /// Each running spend, with its reserve and whether it is a paid call.
    pub fn running(&self) -> Vec<(TicketId, u64, bool)> {
        let open = self.records.iter().filter(|(_, it)| it.ticket.is_none() && !it.is_paid_out);
        open.map(|(id, Record { message, .. })| {
            (*id, message.claim.reserve.nanos(), message.draft.purpose.is_call())
        })
        .collect()
    }

    pub fn ticket(&self, id: TicketId) -> Option<(TicketId, SchnorrTicket, State)> {
        let record = self.records.get(&id)?;
        Some((id, record.ticket?, record.state))
    }
}
