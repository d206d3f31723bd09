//! A model of the store and the statement, and a wallet process that runs the real planner on it
//! one small step at a time. A seed decides every interleaving and every fault.

mod payouts;
mod proxies;
mod slips;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{
    Claim, DeploymentId, Element, Epoch, Generation, Money, Nullifier, PAYOUT_UNIT, Payee, Refund,
    Salt, Schedule, SchnorrTicket, Voucher, VoucherKey,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub use self::payouts::Gateways;
pub use self::slips::SlipMistake;
use self::slips::{Run, Slips};
use super::Millis;
use super::delivery::{Call, Delivery, Heard, Move, Verdict};
use super::lanes::*;
use super::once::{Asker, Input, Once};

pub const FEE: u64 = 1_000;

pub fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).unwrap()
}

pub fn payee(number: u64) -> Payee {
    number.to_string().parse().unwrap()
}

#[derive(Clone)]
pub struct Message {
    pub draft: Draft,
    pub claim: Claim,
    pub digest: Element,
}

pub struct Record {
    message: Message,
    state: State,
    ticket: Option<SchnorrTicket>,
    is_paid_out: bool,
}

impl Record {
    fn sign(&mut self, schedule: &Schedule, charge: Money) {
        let refund = Refund::after(&schedule.as_proved(&self.message.claim), charge).unwrap();
        self.ticket = Some(SchnorrTicket { refund, signature: [0; 64] });
    }
}

#[derive(Default)]
pub struct Store {
    deposits: BTreeMap<TicketId, u64>,
    /// The same in the order of the tree.
    leaves: Vec<(TicketId, Money)>,
    records: BTreeMap<TicketId, Record>,
    /// Every ticket that was ever spent, and what each was sent. A real store knows neither.
    spent: BTreeSet<TicketId>,
    sent: BTreeMap<TicketId, Money>,
    /// The payouts that have lapsed at a switch, and whose refund tickets nobody has asked for yet.
    untold: BTreeSet<TicketId>,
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
    /// The digest of each call that was charged, or was refunded after its reply was lost.
    pub runs: Vec<Element>,
    /// The spends whose gateway went on to the backend, and was not heard from.
    unheard: Vec<TicketId>,
    pub schedule: Schedule,
    /// The digest and the amount of each payout that has not lapsed.
    pub payouts: BTreeMap<TicketId, (Element, u64)>,
    pub lapses: usize,
    slips: Slips,
    /// Billing redeems nothing unless a test has it do so.
    pub holds_vouchers: bool,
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
    fn bridge(&mut self, Bridge { gate, transfer, .. }: Bridge) {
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
        let Message { claim, digest, draft: Draft { purpose, .. } } = record.message;
        if record.ticket.is_some() || record.is_paid_out {
            return;
        }
        if purpose == Purpose::Payout && charge > 0 {
            record.is_paid_out = true;
            self.payouts.insert(id, (digest, claim.reserve.nanos()));
            // Billing redeems half of them at once, and the others never.
            let is_current = record.message.draft.generation == self.schedule.newest();
            if claim.salt.is_multiple_of(2) && is_current && !self.holds_vouchers {
                record.sign(&self.schedule, claim.reserve);
            }
            self.lapse();
            if is_current {
                self.name_payout(digest, id);
            }
        } else {
            record.sign(&self.schedule, money(charge));
            self.charged += charge;
            if !purpose.is_call() {
                *self.fees.entry(format!("{purpose:?}")).or_default() += 1;
            } else if charge > 0 || self.unheard.contains(&id) {
                self.runs.push(record.message.digest);
            }
        }
    }

    /// W3, for the payouts of ended generations.
    fn lapse(&mut self) {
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

    fn find(&self, id: TicketId, of: Generation, search: Filed, now: Epoch) -> Option<&Record> {
        let epochs = match search {
            Filed::Between(first, last) => first..=last,
            Filed::Since(born) => born..=now,
        };
        let is_found = |Claim { epoch, floor, .. }| {
            epochs.contains(&epoch) && epoch >= self.horizon && self.schedule.of(floor) == of
        };
        let kept = self.records.get(&id).filter(|it| !(it.is_paid_out && self.has_lost_payouts));
        kept.filter(|record| is_found(record.message.claim))
    }

    pub fn runs_of(&self, digest: Element) -> usize {
        self.runs.iter().filter(|run| **run == digest).count()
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

#[derive(Clone)]
pub enum Goal {
    Pay(Demand, Purpose),
    /// Opens the lanes for so many calls with this reserve.
    Ahead(Money, usize),
    Upkeep,
    Renew(Millis, Epoch),
    Cancel(Millis),
    Check(Millis),
    /// The number names the payee, and is the digest of its request.
    Withdraw(u64, Money, Millis),
    /// Gets a voucher for the first payee, for the payout of the second.
    InsteadOf(u64, u64, Millis),
}

enum Phase {
    Planning,
    Looking(LaneId),
    Tracing(LaneId),
    Bridging(TicketId),
    Reading(Payee),
    Filing(Draft, Slip, usize),
    Proving(Draft),
    Sent(Message, Delivery),
}

/// With a goal, it plans until that is met. Without, it is one job of the task `parent`.
struct Task {
    id: u64,
    parent: u64,
    goal: Option<Goal>,
    phase: Phase,
    leases: Vec<(LaneId, Busy)>,
    job: Option<Job>,
    withdrawal: Option<Box<Run>>,
    /// If the goal is a call that the wallet sends itself.
    call: Option<(Element, Call)>,
}

/// A second copy of the wallet and its process, suspended while the first one runs.
#[derive(Default)]
pub struct Twin {
    saved: (Lanes, Vec<TicketId>),
    tasks: Vec<Task>,
    may_cross_in: Option<Generation>,
}

pub struct World {
    pub rng: StdRng,
    pub store: Store,
    pub lanes: Lanes,
    pub epoch: Epoch,
    pub lifetime: Epoch,
    pub now: Millis,
    /// Spends that have left the wallet and not arrived.
    pub network: Vec<Message>,
    tasks: Vec<Task>,
    pub paid: usize,
    pub short: usize,
    pub looks: usize,
    /// Gateways refuse many spends, and replies are lost. The relay still has each in `network`.
    pub has_hostile_relay: bool,
    /// What the app was told of each call that got no answer.
    pub verdicts: Vec<(Element, Verdict)>,
    pub once: Once,
    /// The generation in which this process has caught up in order to cross.
    may_cross_in: Option<Generation>,
    /// Each call makes the wallet get ready for one more than it has.
    pub works_ahead: bool,
    /// It does so even while calls are waiting, as when they come just after it has looked.
    pub races_ahead: bool,
    pub jobs_ahead: usize,
    /// Some calls come with a withdrawal, for one of so many payees.
    pub payees: u64,
    /// How each withdrawal has ended that did not fail on the way.
    pub withdrawals: Vec<Result<Voucher, Refusal>>,
    pub mistake: Option<SlipMistake>,
    pub gateways: Gateways,
    pub lies: usize,
    /// The most lanes that are sought at once, as when the prover is busy.
    pub most_opened: usize,
    /// Its spends look to other copies like those of 0.3.0.
    pub spends_unmarked: bool,
    /// As in a large tree. It is still told of every deposit.
    pub may_miss_a_deposit: bool,
    /// Its owner gives up at once whatever is out of reach.
    pub accepts_losses: bool,
    pub notes_since: Option<Epoch>,
}

impl World {
    pub fn new(seed: u64, lifetime: Epoch) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            store: Store::default(),
            lanes: Lanes::default(),
            epoch: 1,
            lifetime,
            now: 0,
            network: Vec::new(),
            tasks: Vec::new(),
            paid: 0,
            short: 0,
            looks: 0,
            has_hostile_relay: false,
            verdicts: Vec::new(),
            once: Once::default(),
            may_cross_in: None,
            works_ahead: false,
            races_ahead: false,
            jobs_ahead: 0,
            payees: 0,
            withdrawals: Vec::new(),
            mistake: None,
            gateways: Gateways::Honest,
            lies: 0,
            most_opened: usize::MAX,
            spends_unmarked: false,
            may_miss_a_deposit: false,
            accepts_losses: false,
            notes_since: None,
        }
    }

    /// Begins the next epoch, and with it the next generation.
    pub fn switch(&mut self) {
        self.epoch += 1;
        self.store.schedule = self.store.schedule.clone().then(self.epoch).unwrap();
        self.store.lapse();
    }

    /// The purses of that generation only spend its gates.
    pub fn switch_to_notes(&mut self) {
        self.switch();
        self.notes_since = Some(self.epoch);
    }

    pub fn deposit(&mut self, amount: u64) {
        self.fund_a_code_of(self.epoch, amount);
    }

    pub fn code_lifetime(&self) -> Epoch {
        (self.lifetime / 2).min(30)
    }

    pub fn fund_a_code_of(&mut self, opened: Epoch, amount: u64) {
        let ticket = TicketId::first(opened, self.rng.random());
        if self.notes_since.is_some_and(|since| since <= opened) {
            return;
        }
        self.store.deposits.insert(ticket, amount);
        self.store.leaves.push((ticket, money(amount)));
        self.store.deposited += amount;
        self.lanes.deposit(ticket, money(amount), self.now);
    }

    /// Puts back a backup, which finds the deposits made since as the real wallet does.
    pub fn restore(&mut self, (lanes, known): &(Lanes, Vec<TicketId>)) {
        self.kill();
        self.lanes = lanes.clone();
        for (ticket, amount) in self.store.deposits.iter().filter(|(id, _)| !known.contains(id)) {
            self.lanes.deposit(*ticket, money(*amount), self.now);
            self.lanes.fall_behind();
        }
    }

    /// Suspends this copy of the wallet wherever it is, and resumes the other.
    pub fn swap(&mut self, other: &mut Twin) {
        let (saved, tasks) = (self.backup(), std::mem::take(&mut self.tasks));
        let other =
            std::mem::replace(other, Twin { saved, tasks, may_cross_in: self.may_cross_in });
        self.restore(&other.saved);
        (self.tasks, self.may_cross_in) = (other.tasks, other.may_cross_in);
    }

    pub fn backup(&self) -> (Lanes, Vec<TicketId>) {
        (self.lanes.clone(), self.store.deposits.keys().copied().collect())
    }

    /// Loses all that is not in the lanes, and passes those through their stored form.
    pub fn kill(&mut self) {
        self.tasks.clear();
        self.may_cross_in = None;
        self.lanes = serde_json::from_value(serde_json::to_value(&self.lanes).unwrap()).unwrap();
    }

    pub fn start(&mut self, goal: Goal) {
        let id = self.rng.random();
        let call = match &goal {
            Goal::Pay(Demand { digest, .. }, Purpose::Call) => {
                Some((*digest, Call::new(*digest, false)))
            }
            _ => None,
        };
        let withdrawal = match goal {
            Goal::Withdraw(number, amount, since) => {
                Some(Run::new(number, Some(amount), None, since))
            }
            Goal::InsteadOf(number, former, since) => {
                Some(Run::new(number, None, Some(former), since))
            }
            _ => None,
        };
        self.tasks.push(Task {
            id,
            parent: 0,
            goal: Some(goal),
            phase: Phase::Planning,
            leases: vec![],
            job: None,
            withdrawal: withdrawal.map(Box::new),
            call,
        });
    }

    pub fn call(&mut self, price: u64, tier: u64, shares: bool, purpose: Purpose) {
        let (price, tier, digest) = (money(price), money(tier), self.rng.random::<u64>().into());
        let demand = Demand {
            price,
            tier,
            digest,
            since: self.now,
            shares,
            queue: 0,
            crowd: 1,
            prepared: vec![],
        };
        self.start(Goal::Pay(demand, purpose));
        if self.payees > 0 && self.rng.random_ratio(1, 4) {
            let number = self.rng.random_range(1..=self.payees);
            self.start(Goal::Withdraw(
                number,
                money(PAYOUT_UNIT.nanos() * (1 + number % 4)),
                self.now,
            ));
        }
        if self.works_ahead {
            let calls = self.tasks.iter().filter(|task| task.call.is_some()).count();
            self.start(Goal::Ahead(tier, calls + 1));
        }
    }

    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    pub fn scene(&self) -> Scene {
        let busy = self.tasks.iter().flat_map(|task| task.leases.clone()).collect();
        let Store { schedule, leaves, .. } = &self.store;
        Scene {
            epoch: self.epoch,
            lifetime: self.lifetime,
            fee: money(FEE),
            now: self.now,
            busy,
            schedule: schedule.clone(),
            notes_since: self.notes_since,
            code_lifetime: self.code_lifetime(),
            leaves: leaves.clone(),
            works_ahead: self.works_ahead,
            may_miss_a_deposit: self.may_miss_a_deposit,
            may_cross: self.may_cross_in == Some(schedule.of(self.epoch)),
        }
    }

    pub fn totals(&self) -> Totals {
        self.lanes.totals(self.epoch, self.lifetime)
    }

    /// Takes one step of one task. With `lose`, a task that is waiting for a reply gives up.
    pub fn step(&mut self, at: usize, lose: bool) {
        if self.accepts_losses {
            self.lanes.accept_loss();
        }
        self.lanes.hand_over(self.notes_since);
        let scene = self.scene();
        let waits = |task: &&Task| {
            matches!((&task.goal, &task.phase), (Some(Goal::Pay(..)), Phase::Planning))
        };
        let queue = self.tasks.iter().filter(waits).count();
        let mut task = self.tasks.remove(at);
        let phase = match std::mem::replace(&mut task.phase, Phase::Planning) {
            Phase::Planning if self.tasks.iter().any(|job| job.parent == task.id) => {
                Some(Phase::Planning)
            }
            Phase::Planning => self.plan(&mut task, &scene, queue),
            Phase::Looking(lane) => {
                self.look(lane, &scene, lose);
                None
            }
            Phase::Tracing(target) => {
                self.trace(target, &scene, lose);
                None
            }
            Phase::Bridging(gate) => {
                let bridge = self.lanes.bridges().iter().find(|it| it.gate == gate).copied();
                bridge.into_iter().for_each(|bridge| self.store.bridge(bridge));
                if !lose {
                    self.lanes.bridge_is_spent(gate);
                }
                None
            }
            Phase::Reading(payee) => self.read_slips(&mut task, payee, lose),
            Phase::Filing(draft, slip, place) => {
                self.file_slip(&mut task, (draft, slip, place), lose)
            }
            Phase::Proving(draft) => self.send(&mut task, draft, &scene),
            Phase::Sent(..) if lose => None,
            Phase::Sent(message, delivery) => self.hear(&mut task, message, delivery, &scene),
        };
        match phase {
            Some(Phase::Planning) if task.goal.is_none() => {}
            Some(phase) => {
                if matches!(phase, Phase::Planning) {
                    task.leases.clear();
                }
                self.tasks.insert(at, Task { phase, ..task });
            }
            None => {}
        }
    }

    fn draft(&mut self, step: Step, scene: &Scene) -> Phase {
        let new_lane = TicketId::first(self.epoch, self.rng.random());
        self.lanes.draft(step, scene, new_lane).map_or(Phase::Planning, Phase::Proving)
    }

    fn plan(&mut self, task: &mut Task, scene: &Scene, queue: usize) -> Option<Phase> {
        let (plan, purpose) = match task.goal.clone()? {
            Goal::Pay(demand, purpose) => (
                self.lanes.plan(
                    &Demand { queue: queue.min(self.most_opened), crowd: queue, ..demand },
                    scene,
                ),
                Some(purpose),
            ),
            Goal::Ahead(..) if queue > 0 && !self.races_ahead => (Plan::Wait, None),
            Goal::Ahead(tier, calls) => {
                let (digest, since, prepared) = (Element::default(), scene.now, vec![]);
                let demand = Demand {
                    price: tier,
                    tier,
                    digest,
                    since,
                    shares: true,
                    queue,
                    crowd: 1,
                    prepared,
                };
                let paying = scene.busy.values().filter(|busy| **busy == Busy::Paying).count();
                let plan =
                    self.lanes.head_start(calls.saturating_sub(paying), scene, |queue, scene| {
                        self.lanes.plan(&Demand { queue, ..demand.clone() }, scene)
                    });
                self.jobs_ahead += usize::from(plan != Plan::Nothing);
                (plan, None)
            }
            Goal::Withdraw(..) | Goal::InsteadOf(..) => match self.withdraw(task, scene) {
                Ok(phase) => return phase,
                Err(plan) => (plan, None),
            },
            Goal::Upkeep => (self.lanes.upkeep(true, scene), None),
            Goal::Renew(since, epoch) => {
                let plan = self.lanes.renew((since, epoch), scene);
                let left = self.lanes.left_to_renew((since, epoch), scene);
                let kept = self.lanes.kept_back(scene.epoch, scene.lifetime, &scene.schedule);
                assert!(plan != Plan::Nothing || left <= kept, "a renewal has left {left}");
                (plan, None)
            }
            Goal::Check(since) => {
                let plan = self.lanes.check(since, scene);
                if plan == Plan::Nothing {
                    self.lanes.checked(since);
                }
                (plan, None)
            }
            Goal::Cancel(since) => (self.lanes.cancel(since, scene), None),
        };
        match plan {
            Plan::Pay { lane, reserve } => {
                assert!(!scene.busy.contains_key(&lane));
                let is_a_deposit = self.lanes.unspent_deposits().any(|it| lane_of(it) == lane);
                assert!(!is_a_deposit, "a deposit's ticket pays for a call");
                task.leases = vec![(lane, Busy::Paying)];
                let phase =
                    self.draft(Step::Pay { lane, reserve, purpose: purpose.unwrap() }, scene);
                assert!(matches!(phase, Phase::Proving(_)), "the plan could not be drafted");
                return Some(phase);
            }
            Plan::Run(jobs) => jobs.into_iter().for_each(|job| self.spawn(task.id, job, scene)),
            Plan::Wait => {}
            Plan::Nothing => {
                self.short += usize::from(purpose.is_some());
                return None;
            }
        }
        Some(Phase::Planning)
    }

    fn spawn(&mut self, parent: u64, job: Job, scene: &Scene) {
        assert!(job.lanes().iter().all(|(lane, _)| !self.scene().busy.contains_key(lane)));
        let phase = match job.start() {
            Start::Spend(step) => self.draft(step, scene),
            Start::Look(lane) => Phase::Looking(lane),
            Start::Trace(target) => Phase::Tracing(target),
            Start::Bridge(gate) => Phase::Bridging(gate),
            Start::CatchUp => {
                self.lanes.catch_up_to_cross(scene);
                self.may_cross_in = Some(scene.generation());
                return;
            }
        };
        assert!(!matches!(phase, Phase::Planning), "{job:?} could not be drafted");
        self.tasks.push(Task {
            id: self.rng.random(),
            parent,
            goal: None,
            phase,
            leases: job.lanes(),
            job: Some(job),
            withdrawal: None,
            call: None,
        });
    }

    fn trace(&mut self, target: LaneId, scene: &Scene, lose: bool) {
        let Some((source, generation, search)) = self.lanes.trace(target, scene) else { return };
        self.looks += 1;
        let found = match self.store.find(source, generation, search, scene.epoch) {
            _ if lose => return self.lanes.trace_failed(target, self.now),
            None | Some(Record { ticket: None, is_paid_out: true, .. }) => Traced::NotFound,
            Some(Record { ticket: None, .. }) => Traced::Running,
            Some(Record { ticket: Some(ticket), state, .. }) => Traced::Settled(*ticket, *state),
        };
        self.lanes.traced(target, source, found, scene);
    }

    fn look(&mut self, lane: LaneId, scene: &Scene, lose: bool) {
        let Some((ticket, generation, search)) = self.lanes.look_up(lane, scene) else { return };
        self.looks += 1;
        if scene.is_of_notes(ticket) && self.store.spent.contains(&ticket) && !lose {
            self.lanes.found_a_bridge(ticket, self.store.sent[&ticket]);
            return;
        }
        self.lanes.set_unanswered(ticket, true);
        if self.lies_about(ticket) {
            return;
        }
        self.close_payout(ticket);
        let forgotten = self.look_up_by_counterfoil(ticket, scene).then_some(ticket);
        self.store.untold.remove(&ticket);
        let forgotten = forgotten.map(|ticket| &self.store.records[&ticket]);
        match forgotten.or(self.store.find(ticket, generation, search, scene.epoch)) {
            _ if lose => self.lanes.unreachable(ticket, self.now),
            None => {
                self.lanes.payout_not_found(ticket, scene);
                self.lanes.not_spent(ticket, search, scene);
            }
            Some(Record { ticket: None, is_paid_out: true, .. }) => drop(self.say_paid_out(ticket)),
            Some(Record { ticket: None, .. }) => self.lanes.in_progress(ticket, self.now),
            Some(_) => {
                let settled = self.take_in(ticket, None);
                self.once.handle(self.now, Input::decided(ticket, &settled));
            }
        }
    }

    /// Settles `spent`. The hold of an unmarked merge is known only to a copy that has its attempt.
    pub fn take_in(&mut self, spent: TicketId, sent: Option<Salt>) -> Settled {
        self.store.untold.remove(&spent);
        let news @ (_, ticket, state) = self.store.ticket(spent).unwrap();
        if !self.store.unmarked.contains(&ticket.refund.salt) {
            return self.lanes.settle(news, sent, self.now).unwrap();
        }
        let is_own = self.lanes.clone().settle(news, sent, self.now).unwrap().own.is_some();
        let state = State { to: state.to.filter(|_| is_own || state.sent > Money::ZERO), ..state };
        let news = (spent, ticket, state);
        self.lanes.settle_unmarked(news, sent, money(FEE), self.now).unwrap()
    }

    fn claim_for(&self, draft: &Draft, salt: Salt) -> Claim {
        let floor = if draft.purpose.is_call() {
            draft.epoch - 1
        } else {
            draft.epoch.saturating_sub(self.lifetime)
        };
        let first = self.store.schedule.first_epoch(draft.generation).unwrap();
        let floor = floor.max(first);
        let nullifier = Nullifier(draft.ticket.lane().into());
        Claim {
            nullifier,
            salt,
            state: salt.into(),
            reserve: draft.reserve,
            epoch: draft.epoch,
            floor,
        }
    }

    fn send(&mut self, task: &mut Task, draft: Draft, scene: &Scene) -> Option<Phase> {
        let salt = self.rng.random();
        let salt = task.withdrawal.as_ref().map_or(salt, |run| run.salt(salt));
        let claim = self.claim_for(&draft, salt);
        let digest = match &task.goal {
            Some(Goal::Pay(demand, _)) if draft.purpose.is_call() => demand.digest,
            Some(Goal::Withdraw(number, ..) | Goal::InsteadOf(number, ..)) => (*number).into(),
            _ => Element::default(),
        };
        if !self.lanes.begin(&draft, claim, ("", None, digest), self.now) {
            return self.go_on(task, &draft, scene, Call::overtaken);
        }
        self.store.unmarked.extend(self.spends_unmarked.then_some(salt));
        let mut delivery = Delivery::new(draft.ticket, salt, self.now);
        delivery.saved();
        delivery.leaves(self.has_hostile_relay);
        let message = Message { draft, claim, digest };
        self.network.push(message.clone());
        (message.draft.purpose != Purpose::Signed).then_some(Phase::Sent(message, delivery))
    }

    fn hear(
        &mut self,
        task: &mut Task,
        message: Message,
        mut delivery: Delivery,
        scene: &Scene,
    ) -> Option<Phase> {
        let (ticket, salt) = (message.draft.ticket, message.claim.salt);
        let [is_refused, is_lost, is_for_good] =
            [2, 4, 3].map(|odds| self.has_hostile_relay && self.rng.random_ratio(1, odds));
        let is_a_lie = !is_refused && self.lies_about(ticket);
        // As a relay can, a liar may yet deliver the spend.
        delivery.leaves(is_a_lie);
        let is_refused = is_refused || is_a_lie;
        if !is_refused && self.store.claim(&message, self.epoch) && is_lost {
            self.store.unheard.push(ticket);
        }
        if is_lost {
            delivery.heard(Heard::Silence, self.now);
            return Some(Phase::Sent(message, delivery));
        }
        if is_refused || !self.store.records.contains_key(&ticket) {
            delivery.give_up(&mut self.lanes, self.now);
            return self.go_on(task, &message.draft, scene, |call| {
                call.left_open(&delivery);
                call.failed(!is_for_good)
            });
        }
        self.close_payout(ticket);
        let Record { is_paid_out, ticket: signed, .. } = self.store.records[&ticket];
        if let Some(number) = task.withdrawal.as_ref().map(|run| run.number())
            && self.store.payouts.contains_key(&ticket)
        {
            let (key, Claim { nullifier, reserve, .. }) =
                (VoucherKey::new(0, [0; 32]), message.claim);
            let voucher = key.sign(&DeploymentId([0; 32]), nullifier, reserve, payee(number));
            self.vouch(message.digest, ticket);
            self.lanes.keep_voucher(ticket, &voucher);
            self.lanes.paid_out(ticket, None, (self.epoch, self.now));
            self.give_counterfoil(ticket);
            return Some(Phase::Planning);
        }
        if is_paid_out && signed.is_none() {
            let Some(settled) = self.say_paid_out(ticket) else {
                delivery.give_up(&mut self.lanes, self.now);
                return self.go_on(task, &message.draft, scene, |call| call.failed(false));
            };
            return self.go_on(task, &message.draft, scene, |call| call.decided(&settled));
        }
        let Some(news) = self.store.ticket(ticket) else {
            return Some(Phase::Sent(message, delivery));
        };
        let settled = self.take_in(ticket, Some(salt));
        self.once.handle(self.now, Input::decided(ticket, &settled));
        let is_answered = news.1.refund.salt == salt && !delivery.is_unanswered();
        if is_answered && message.draft.purpose == Purpose::Call {
            self.paid += 1;
            return None;
        }
        match settled.hold {
            Some(hold) => Some(self.draft(task.job.expect("only jobs merge").finish(hold), scene)),
            None => self.go_on(task, &message.draft, scene, |call| {
                call.ended(&delivery);
                call.decided(&settled)
            }),
        }
    }

    /// What follows a spend of `draft` that brought no answer.
    fn go_on(
        &mut self,
        task: &mut Task,
        draft: &Draft,
        scene: &Scene,
        next: impl FnOnce(&mut Call) -> Move,
    ) -> Option<Phase> {
        let Some((digest, call)) = &mut task.call else { return Some(Phase::Planning) };
        let lane = lane_of(draft.ticket);
        let step = match next(call) {
            Move::AnyTicket => return Some(Phase::Planning),
            Move::SameTicket => Step::Pay { lane, reserve: draft.reserve, purpose: Purpose::Call },
            Move::Close => Step::Turn { lane, purpose: Purpose::Cancel },
            Move::Report(verdict) => {
                if verdict == Verdict::Refused {
                    let (likeness, digest) = (*digest, *digest);
                    let asker =
                        Asker { likeness, step: None, digest, visit: None, inherits: false };
                    self.once.handle(self.now, Input::Refused(asker, call.refused()));
                }
                self.verdicts.push((*digest, verdict));
                return None;
            }
        };
        match self.draft(step, scene) {
            Phase::Planning => self.go_on(task, draft, scene, Call::overtaken),
            proving => Some(proving),
        }
    }

    /// Every task takes a step, and then built-in calls end. So do paid calls, with `calls_end`.
    pub fn round(&mut self, calls_end: bool) {
        for at in (0..self.tasks.len()).rev() {
            self.step(at, false);
        }
        for (id, reserve, is_call) in self.store.running() {
            if calls_end || !is_call {
                self.store.settle(id, if is_call { (reserve / 10).max(FEE) } else { FEE });
            }
        }
        self.now += 100;
    }

    /// Runs without faults until every task is done.
    pub fn finish(&mut self) {
        for _ in 0..20_000 {
            self.round(true);
            if self.tasks.is_empty() {
                return;
            }
        }
        panic!("the tasks never finish: {:#?}", self.lanes);
    }
}
