//! Wallet processes that run the real planner on a model store, one small step at a time. A seed decides every
//! interleaving and every fault. Processes of one copy take no lock here, since none is needed for safety.

mod old_wallet;
mod payouts;
mod store;

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{Claim, Element, Epoch, Generation, Money, Nullifier, Salt};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub use self::old_wallet::{Act, payee};
pub use self::payouts::Gateways;
use self::store::Record;
pub use self::store::{Message, Store};
use crate::*;

pub const FEE: u64 = 1_000;

pub fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).unwrap()
}

#[derive(Clone, Copy)]
pub enum Goal {
    Follow,
    Import,
    /// What an earlier release does, once nothing is left to import.
    Old(Act),
}

enum Phase {
    Planning,
    Doing(Job),
    Proving(Job, Draft),
    Sent(Job, Message),
}

struct Task {
    goal: Goal,
    run: Run,
    phase: Phase,
    /// It has begun the act of its goal.
    is_acting: bool,
}

/// The lanes, and the deposits that they know of.
pub type Backup = (Lanes, Vec<TicketId>);

/// A second copy of the wallet and its process, suspended while the first one runs.
#[derive(Default)]
pub struct Twin {
    saved: Backup,
    tasks: Vec<Task>,
    may_cross_in: Option<Generation>,
}

pub struct World {
    pub rng: StdRng,
    pub store: Store,
    pub lanes: Lanes,
    pub epoch: Epoch,
    pub lifetime: Epoch,
    /// Spends that have left the wallet and not arrived.
    pub network: Vec<Message>,
    tasks: Vec<Task>,
    pub paid: usize,
    pub looks: usize,
    /// The generation in which this process has caught up in order to cross.
    may_cross_in: Option<Generation>,
    /// The payouts that have been begun. Each has a reference of its own.
    pub payees: u64,
    pub gateways: Gateways,
    pub lies: usize,
    /// Its spends look to other copies like those of 0.3.0.
    pub spends_unmarked: bool,
    /// As in a large tree. It is still told of every deposit.
    pub may_miss_a_deposit: bool,
    /// Its owner gives up at once whatever is out of reach.
    pub accepts_losses: bool,
    /// Their shards take no spend.
    pub are_gates_down: bool,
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
            network: Vec::new(),
            tasks: Vec::new(),
            paid: 0,
            looks: 0,
            may_cross_in: None,
            payees: 0,
            gateways: Gateways::Honest,
            lies: 0,
            spends_unmarked: false,
            may_miss_a_deposit: false,
            accepts_losses: false,
            are_gates_down: false,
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
        self.lanes.deposit(ticket, money(amount));
    }

    /// Puts back a backup, which finds the deposits made since as the real wallet does.
    pub fn restore(&mut self, (lanes, known): &Backup) {
        self.kill();
        self.lanes = lanes.clone();
        for (ticket, amount) in self.store.deposits.iter().filter(|(id, _)| !known.contains(id)) {
            self.lanes.deposit(*ticket, money(*amount));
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

    pub fn backup(&self) -> Backup {
        (self.lanes.clone(), self.store.deposits.keys().copied().collect())
    }

    /// Loses all that is not in the lanes, and passes those through their stored form.
    pub fn kill(&mut self) {
        self.tasks.clear();
        self.may_cross_in = None;
        self.lanes = serde_json::from_value(serde_json::to_value(&self.lanes).unwrap()).unwrap();
    }

    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    pub fn totals(&self) -> Totals {
        self.lanes.totals(self.epoch, self.lifetime)
    }

    /// Settles `spent`. The hold of an unmarked merge is known only to a copy that has its attempt.
    pub fn take_in(&mut self, spent: TicketId, sent: Option<Salt>) -> Settled {
        self.store.untold.remove(&spent);
        let news @ (_, ticket, state) = self.store.ticket(spent).unwrap();
        if !self.store.unmarked.contains(&ticket.refund.salt) {
            return self.lanes.settle(news, sent).unwrap();
        }
        let is_own = self.lanes.clone().settle(news, sent).unwrap().own.is_some();
        let state = State { to: state.to.filter(|_| is_own || state.sent > Money::ZERO), ..state };
        let news = (spent, ticket, state);
        self.lanes.settle_unmarked(news, sent, money(FEE)).unwrap()
    }

    pub fn start(&mut self, goal: Goal) {
        let (run, phase) = (Run::default(), Phase::Planning);
        self.tasks.push(Task { goal, run, phase, is_acting: false });
    }

    pub fn scene(&self) -> Scene {
        let Store { schedule, leaves, .. } = &self.store;
        Scene {
            epoch: self.epoch,
            lifetime: self.lifetime,
            fee: money(FEE),
            schedule: schedule.clone(),
            notes_since: self.notes_since,
            code_lifetime: self.code_lifetime(),
            leaves: leaves.clone(),
            may_miss_a_deposit: self.may_miss_a_deposit,
            may_cross: self.may_cross_in == Some(schedule.of(self.epoch)),
        }
    }

    /// Takes one step of one task. With `lose`, it gets no reply.
    pub fn step(&mut self, at: usize, lose: bool) {
        if self.accepts_losses {
            self.lanes.accept_loss();
        }
        self.lanes.hand_over(self.notes_since);
        let (scene, mut task) = (self.scene(), self.tasks.remove(at));
        let (job, phase) = match std::mem::replace(&mut task.phase, Phase::Planning) {
            Phase::Planning => match self.plan(&mut task, &scene) {
                Some(phase) => return self.tasks.insert(at, Task { phase, ..task }),
                None => return,
            },
            Phase::Doing(job) => (job, self.carry_out(job, &mut task.run, &scene, lose)),
            Phase::Proving(job, draft) => (job, self.send(&task, job, draft)),
            Phase::Sent(job, _) if lose => (job, None),
            Phase::Sent(job, message) => (job, self.hear(&task, job, message, &scene)),
        };
        if phase.is_none() {
            task.run.pass_over(job);
        }
        self.tasks.insert(at, Task { phase: phase.unwrap_or(Phase::Planning), ..task });
    }

    fn plan(&mut self, task: &mut Task, scene: &Scene) -> Option<Phase> {
        let plan = match task.goal {
            _ if task.is_acting => return None,
            Goal::Follow => self.lanes.follow(&task.run, scene),
            Goal::Import | Goal::Old(_) => self.lanes.import(&task.run, scene),
        };
        match (plan, task.goal) {
            (Plan::Do(job @ Job::Spend(step)), _) => {
                let draft = self.lanes.draft(step, scene);
                Some(Phase::Proving(job, draft.unwrap_or_else(|| panic!("{job:?} has no draft"))))
            }
            (Plan::Do(job), _) => Some(Phase::Doing(job)),
            (_, Goal::Old(act)) if !self.lanes.is_behind() => {
                task.is_acting = true;
                self.begin_act(act, scene).map(|(step, it)| Phase::Proving(Job::Spend(step), it))
            }
            _ => None,
        }
    }

    /// `None` if the job has come to nothing, as for the next two.
    fn carry_out(&mut self, job: Job, run: &mut Run, scene: &Scene, lose: bool) -> Option<Phase> {
        match job {
            Job::Look(lane) => {
                let sought = self.lanes.look_up(lane, scene)?;
                run.asks_about(sought.ticket);
                self.look(sought, scene, lose)?;
            }
            Job::Trace(target) => {
                let sought = self.lanes.trace(target, scene)?;
                run.asks_about(sought.ticket);
                let found = match self.store.find(sought) {
                    _ if lose => return None,
                    None | Some(Record { ticket: None, is_paid_out: true, .. }) => Traced::NotFound,
                    Some(Record { ticket: None, .. }) => Traced::Running,
                    Some(Record { ticket: Some(it), state, .. }) => Traced::Settled(*it, *state),
                };
                self.lanes.traced(target, sought.ticket, found, scene);
            }
            Job::Bridge(gate) => {
                let bridge = self.lanes.bridges().iter().find(|it| it.gate == gate).copied();
                bridge.into_iter().for_each(|bridge| self.store.bridge(bridge));
                (!lose).then(|| self.lanes.bridge_is_spent(gate))?;
            }
            Job::CatchUp => {
                self.lanes.catch_up_to_cross(scene);
                self.may_cross_in = Some(scene.generation());
            }
            Job::Spend(_) => unreachable!("it is drafted as it is planned"),
        }
        Some(Phase::Planning)
    }

    fn send(&mut self, task: &Task, job: Job, draft: Draft) -> Option<Phase> {
        let salt = self.rng.random();
        let message = self.begin(draft, salt)?;
        (!(message.draft.is_gate && self.are_gates_down)).then_some(())?;
        self.network.push(message.clone());
        match task.goal {
            Goal::Old(Act::Sign(_)) if task.is_acting => Some(Phase::Planning),
            _ => Some(Phase::Sent(job, message)),
        }
    }

    fn hear(&mut self, task: &Task, job: Job, message: Message, scene: &Scene) -> Option<Phase> {
        let (ticket, salt) = (message.draft.ticket, message.claim.salt);
        self.store.claim(&message, self.epoch);
        self.close_payout(ticket);
        match self.store.records.get(&ticket)? {
            Record { ticket: None, is_paid_out: true, .. } => {
                return self.say_paid_out(ticket).map(|_| Phase::Planning);
            }
            Record { ticket: None, .. } => return Some(Phase::Sent(job, message)),
            _ => {}
        }
        let settled = self.take_in(ticket, Some(salt));
        self.paid += usize::from(settled.own.is_some_and(|it| it.0.purpose == Purpose::Call));
        let Some(step) = settled.hold.map(Step::Merge) else { return Some(Phase::Planning) };
        let mut draft = self.lanes.draft(step, scene)?;
        if let (Goal::Old(Act::Merge(most)), true) = (task.goal, task.is_acting) {
            draft.send = draft.send.map(|(to, all)| (to, all.min(money(most))));
        }
        Some(Phase::Proving(job, draft))
    }

    /// Saves a spend, unless it must not leave.
    pub fn begin(&mut self, draft: Draft, salt: Salt) -> Option<Message> {
        let first = self.store.schedule.first_epoch(draft.generation).unwrap();
        let claim = Claim {
            nullifier: Nullifier(draft.ticket.lane().into()),
            salt,
            state: salt.into(),
            reserve: draft.reserve,
            epoch: draft.epoch,
            floor: draft.epoch.saturating_sub(self.lifetime).max(first),
        };
        self.lanes.begin(&draft, claim, Element::default()).then_some(())?;
        self.store.unmarked.extend(self.spends_unmarked.then_some(salt));
        self.name_a_payout(&draft);
        Some(Message { draft, claim })
    }

    fn look(
        &mut self,
        sought @ Sought { ticket, .. }: Sought,
        scene: &Scene,
        lose: bool,
    ) -> Option<()> {
        self.looks += 1;
        if scene.is_of_notes(ticket) && self.store.spent.contains(&ticket) && !lose {
            self.lanes.found_a_bridge(ticket, self.store.sent[&ticket]);
            return Some(());
        }
        if self.lies_about(ticket) {
            return Some(());
        }
        self.close_payout(ticket);
        let forgotten = self.look_up_by_counterfoil(ticket, scene).then_some(ticket);
        self.store.untold.remove(&ticket);
        let forgotten = forgotten.map(|ticket| &self.store.records[&ticket]);
        match forgotten.or(self.store.find(sought)) {
            _ if lose => return None,
            None => {
                self.lanes.payout_not_found(ticket, scene);
                self.lanes.not_spent(ticket, scene);
            }
            Some(Record { ticket: None, is_paid_out: true, .. }) => drop(self.say_paid_out(ticket)),
            Some(Record { ticket: None, .. }) => self.lanes.in_progress(ticket),
            Some(_) => drop(self.take_in(ticket, None)),
        }
        Some(())
    }

    /// The first task takes a step, and then every spend that is running ends.
    pub fn round(&mut self) {
        if !self.tasks.is_empty() {
            self.step(0, false);
        }
        for (id, reserve, is_call) in self.store.running() {
            self.store.settle(id, if is_call { (reserve / 10).max(FEE) } else { FEE });
        }
    }

    /// Runs without faults until every task is done.
    pub fn finish(&mut self) {
        for _ in 0..200_000 {
            self.round();
            if self.tasks.is_empty() {
                return;
            }
        }
        panic!("the tasks never finish: {:#?}", self.lanes);
    }

    pub fn run(&mut self, goal: Goal) {
        self.start(goal);
        self.finish();
    }
}
