//! Devices, the network between them and the store, and the checks that hold at every step.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::replace;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Claim, Element, Epoch, Payee};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::allowances::{Accounts, name_of};
use super::device::{Call, Device, Records};
use super::directory::Directory;
use super::homes::is_a_job;
use super::store::{Answer, Packet, Store, nullifier};
use super::{Mistake, number};
use crate::Millis;
use crate::money::Order;
use crate::notes::books::News;
use crate::purses::note::money;
use crate::purses::*;

/// In place of the job of a call that has been let go.
const LET_GO: JobId = 0;

/// How far a job has got.
#[derive(Clone, Debug)]
enum Leg {
    Proving(Box<Draft>),
    Out(Box<Packet>),
    /// Its call runs.
    Open(TicketId),
    Look(TicketId, (Epoch, Epoch), bool),
    Read(PageId, Epoch),
    Back(Answer),
    Over(Ending),
}

#[derive(Clone, Debug)]
pub struct Flight {
    device: usize,
    run: u64,
    job: JobId,
    call: Option<CallId>,
    /// The ticket of its spend.
    pub ticket: Option<TicketId>,
    payee: Option<Payee>,
    leg: Leg,
}

pub struct World {
    pub random: StdRng,
    pub now: Millis,
    pub store: Store,
    pub devices: Vec<Device>,
    pub deposits: Vec<Funding>,
    pub accounts: Accounts,
    pub created: Epoch,
    flights: Vec<Flight>,
    /// Spends that a relay holds back, or that someone else is to send.
    pub held_back: Vec<Packet>,
    /// What each history has shown each ticket with: a call's request, or something else.
    shown: BTreeMap<(u64, TicketId), Option<Element>>,
    /// One in so many legs goes wrong. With 0 none does.
    pub luck: u32,
    /// Whether calls end as soon as they begin.
    pub calls_are_short: bool,
    pub keeps_old_heads: bool,
    /// Whether equal spends of two devices that send nothing get one salt, as real ones do once in 60,000 times.
    pub salts_collide: bool,
    pub looks: usize,
    /// What all devices would enter in a history.
    pub news: Vec<News>,
    pub directories: Vec<Directory>,
    pub seen: BTreeMap<String, u64>,
    pub mistake: Option<Mistake>,
    pub numbers: u64,
    is_traced: bool,
    digest: Option<Digest>,
}

/// A hash of a world's trace and of all that its devices have saved.
struct Digest {
    seed: u64,
    hash: RefCell<DefaultHasher>,
}

impl Drop for Digest {
    fn drop(&mut self) {
        println!("digest {} {:016x}", self.seed, self.hash.get_mut().finish());
    }
}

impl World {
    pub fn new(seed: u64, lifetime: Epoch, fee: u64, mistake: Option<Mistake>) -> Self {
        let store = Store::new(lifetime, fee);
        Self {
            random: StdRng::seed_from_u64(seed),
            now: 1,
            created: store.scene.epoch - 3,
            store,
            devices: Vec::new(),
            deposits: Vec::new(),
            accounts: Accounts::default(),
            flights: Vec::new(),
            held_back: Vec::new(),
            shown: BTreeMap::new(),
            luck: 0,
            calls_are_short: true,
            keeps_old_heads: false,
            salts_collide: false,
            looks: 0,
            news: Vec::new(),
            directories: Vec::new(),
            seen: BTreeMap::new(),
            mistake,
            numbers: 0,
            is_traced: number("QUIETMETER_SEED").is_some(),
            digest: number("QUIETMETER_DIGESTS").map(|_| Digest { seed, hash: <_>::default() }),
        }
    }

    pub fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        odds > 0 && self.random.random_ratio(1, odds)
    }

    pub fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.random.random_range(0..among.len())]
    }

    pub fn note(&mut self, what: &str) {
        self.trace(|| what.to_owned());
        match self.seen.get_mut(what) {
            Some(count) => *count += 1,
            None => _ = self.seen.insert(what.to_owned(), 1),
        }
    }

    pub fn trace(&self, what: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{} e{} {}", self.now, self.store.scene.epoch, what());
        } else if let Some(Digest { hash, .. }) = &self.digest {
            what().hash(&mut *hash.borrow_mut());
        }
    }

    /// A deposit whose code was made `age` epochs ago, of which no device knows yet.
    pub fn deposit(&mut self, amount: u64, age: Epoch) {
        let deposit = TicketId::first(self.store.scene.epoch - age, self.number());
        self.store.leaves.insert(deposit, amount);
        self.store.unspent.insert(deposit, (amount, deposit.opened()));
        self.deposits.push(Funding { deposit, leaf: money(amount), bridged: None });
    }

    /// Old money that has been sent to its gate, at a switch in this epoch.
    pub fn bridge(&mut self, amount: u64) {
        let (epoch, leaf) = (self.store.scene.epoch, money(amount));
        let deposit = TicketId::first(epoch - 9, self.number());
        let gate = deposit.gate(epoch).unwrap();
        self.store.leaves.insert(deposit, amount);
        self.store.unspent.insert(gate, (amount, epoch));
        let bridged = Some(Bridged { gate, sent: leaf, opening: Opening::default() });
        self.deposits.push(Funding { deposit, leaf, bridged });
    }

    /// Starts a process in place of device `at`, or a further one. One with no `history` begins its own.
    pub fn start(
        &mut self,
        at: usize,
        records: Records,
        history: Option<u64>,
        (is_restored, stays): (bool, bool),
    ) {
        let names = (self.number(), history.unwrap_or(self.numbers));
        let (created, scene) =
            (Some(self.created).filter(|_| !is_restored), self.store.scene.clone());
        self.trace(|| {
            format!("d{at} starts as {names:?}, stays {stays}, with {} records", records.len())
        });
        let device = Device::open(records, names, (created, stays), scene, self.mistake, self.now);
        self.remove(at);
        match self.devices.get_mut(at) {
            Some(old) => *old = device,
            None => self.devices.push(device),
        }
    }

    /// What has left device `at` may still arrive.
    pub fn remove(&mut self, at: usize) {
        for flight in self.flights.extract_if(.., |it| it.device == at) {
            if let Leg::Out(packet) = flight.leg {
                self.held_back.push(*packet);
            }
        }
    }

    /// A power cut can lose the mark of a look-up, which is not worth a sync.
    pub fn forget_look_ups(&mut self, history: u64) {
        self.shown.retain(|(it, _), with| *it != history || with.is_some());
    }

    pub fn fund(&mut self, at: usize) {
        self.deposits.iter().for_each(|it| self.devices[at].purses.fund(it.clone()));
    }

    pub fn refresh(&mut self, at: usize) {
        let room = self.devices[at].purses.scene.room;
        self.devices[at].purses.observe(Scene { room, ..self.store.scene.clone() });
    }

    pub fn call(&mut self, at: usize, demand: Demand, charge: u64) -> CallId {
        let id = self.number();
        self.trace(|| {
            format!("d{at} asks {id} for {} of {}", demand.price.nanos(), demand.tier.nanos())
        });
        self.devices[at]
            .calls
            .insert(id, Call { demand: demand.clone(), charge, bound: None, tries: 0 });
        self.devices[at].purses.ask(id, demand, self.now);
        id
    }

    pub fn want(&mut self, at: usize, goal: Goal) -> CallId {
        let id = self.number();
        self.trace(|| format!("d{at} wants {id} {goal:?}"));
        self.devices[at].goals.insert(id, None);
        self.devices[at].purses.want(id, goal, self.now);
        id
    }

    pub fn withdraw(
        &mut self,
        at: usize,
        amount: Option<u64>,
        payee: &str,
        instead_of: Option<&str>,
    ) -> CallId {
        let (id, instead_of) = (self.number(), instead_of.map(|it| it.parse().unwrap()));
        let order = Order {
            amount: amount.map(money),
            payee: payee.parse().unwrap(),
            instead_of,
            since: self.now,
        };
        self.trace(|| format!("d{at} wants {id} {order:?}"));
        self.devices[at].goals.insert(id, None);
        self.devices[at].purses.withdraw(id, order, Some(money(note::MOST)), self.now);
        id
    }

    pub fn hang_up(&mut self, at: usize, call: CallId) {
        self.devices[at].calls.remove(&call);
        self.devices[at].purses.release(call, self.now);
    }

    fn fly(&mut self, device: usize, job: JobId, call: Option<CallId>, leg: Leg) {
        let ticket = if let Leg::Proving(draft) = &leg { Some(draft.funds.ticket()) } else { None };
        self.flights.push(Flight {
            device,
            run: self.devices[device].run,
            job,
            call,
            ticket,
            payee: None,
            leg,
        });
    }

    fn prove(&mut self, at: usize, call: Option<CallId>, draft: Draft) {
        self.trace(|| {
            let (ticket, page) = (draft.funds.ticket(), draft.page.as_ref().map(|it| it.id));
            let send = match &draft.send {
                Some(Send::Hold { source }) => format!("hold for {:?}", source.ticket),
                Some(Send::Merge { target, amount }) => {
                    format!("{amount:?} to {:?}", target.ticket)
                }
                other => format!("{other:?}"),
            };
            let value = note::Tip {
                funds: draft.funds.clone(),
                incoming: draft.incoming.clone(),
                hold: None,
            }
            .value();
            format!(
                "d{at} j{} {:?} {call:?} {ticket:?} ={value} {send} {page:?}",
                draft.job, draft.purpose
            )
        });
        self.fly(at, draft.job, call, Leg::Proving(Box::new(draft)));
    }

    pub fn poll(&mut self, at: usize) {
        for _ in 0..30 {
            self.carry_out(at);
            if self.devices[at].purses.wake_at().is_none_or(|at| at > self.now) {
                return;
            }
        }
        self.store.blame("the rules do not come to rest");
    }

    fn carry_out(&mut self, at: usize) {
        let known = self.news.len();
        for effect in self.devices[at].purses.poll(self.now) {
            if !matches!(effect, Effect::Pay { .. } | Effect::Spend(_) | Effect::PayOut { .. }) {
                self.trace(|| format!("d{at} {effect:?}"));
            }
            let device = &mut self.devices[at];
            match effect {
                Effect::Pay { call, draft } => self.prove(at, Some(call), draft),
                Effect::Spend(draft) => self.prove(at, None, draft),
                Effect::Look { job, ticket, nullifier: named, from, to, counterfoil, .. } => {
                    let ticket = self.store.forks.in_the_store(ticket, named);
                    self.fly(at, job, None, Leg::Look(ticket, (from, to), counterfoil.is_some()));
                }
                Effect::Read { job, page, from } => self.fly(
                    at,
                    job,
                    None,
                    Leg::Read(name_of(page, self.account_of(at, job)), from),
                ),
                Effect::WantsMore { job } => self.fly(at, job, None, Leg::Over(Ending::NotFound)),
                Effect::Unpaid { call, why } => {
                    device.calls.remove(&call);
                    device.unpaid.push(why);
                    self.note(&format!("{why:?}"));
                }
                Effect::Done { goal, is_whole } => _ = device.goals.insert(goal, Some(is_whole)),
                Effect::Spent(Spent { ticket, own, .. }) => {
                    let (remarks, is_unrun) = Default::default();
                    self.news.extend(own.map(|own| News::Spent { ticket, own, remarks, is_unrun }));
                    device.in_doubt.remove(&ticket);
                    device.decided.insert(ticket);
                }
                Effect::PayOut { draft, payee } => {
                    self.prove(at, None, draft);
                    self.flights.last_mut().unwrap().payee = Some(payee);
                }
                Effect::Withdrawn { goal, result } => {
                    device.goals.insert(goal, Some(matches!(result, Withdrawn::Voucher(_))));
                    device.withdrawn.push(result);
                }
                // Its work goes on, as it may for a moment, and whatever it then reports must do no harm.
                Effect::Stop { .. } => self.note("overdue"),
                news => self.news.push(News::of(news).unwrap()),
            }
        }
        self.keep_the_books(at, known);
        let device = &mut self.devices[at];
        device.write();
        if let Some(Digest { hash, .. }) = &self.digest {
            (device.unsynced.last(), device.purses.wake_at()).hash(&mut *hash.borrow_mut());
        }
        let scene = &device.purses.scene;
        let is_forgotten = |(ticket, epoch): (&TicketId, &Epoch)| {
            scene.is_alive(*epoch - 1) && !device.purses.is_next(*ticket)
        };
        if device.in_doubt.iter().any(is_forgotten) {
            self.store.blame("a call in doubt was forgotten");
        }
    }

    /// Polls the devices whose time has come.
    pub fn pass(&mut self, time: Millis) {
        self.now += time;
        for at in 0..self.devices.len() {
            if self.devices[at].speed > 0
                && self.devices[at].purses.wake_at().is_some_and(|it| it <= self.now)
            {
                self.poll(at);
            }
        }
    }

    /// Takes a job of chance one leg on.
    pub fn step(&mut self) {
        if !self.flights.is_empty() {
            let at = self.random.random_range(0..self.flights.len());
            if self.random.random_range(0..4) < self.devices[self.flights[at].device].speed {
                let flight = self.flights.swap_remove(at);
                self.advance(flight);
            }
        }
    }

    /// The same, but one job in so many is a hundred times slower than the rest.
    pub fn step_unevenly(&mut self, odds: u32) {
        if !self.flights.is_empty() {
            let at = self.random.random_range(0..self.flights.len());
            let Flight { run, job, .. } = self.flights[at];
            let is_slow = StdRng::seed_from_u64(run << 32 | job).random_ratio(1, odds);
            if !is_slow || self.one_in(100) {
                let flight = self.flights.swap_remove(at);
                self.advance(flight);
            }
        }
    }

    /// One round trip for all jobs of the devices that move. False if there were none.
    pub fn round(&mut self) -> bool {
        let devices = &self.devices;
        let mut moving =
            Vec::from_iter(self.flights.extract_if(.., |it| devices[it.device].speed > 0));
        let (jobs, mut has_moved) =
            (BTreeSet::from_iter(moving.iter().map(|it| (it.run, it.job))), false);
        for _ in 0..4 {
            for flight in moving {
                has_moved |= !matches!(flight.leg, Leg::Open(ticket) if self.store.running.contains(&ticket));
                self.advance(flight);
            }
            moving = self.flights.extract_if(.., |it| jobs.contains(&(it.run, it.job))).collect();
        }
        self.flights.extend(moving);
        self.pass(10);
        has_moved
    }

    /// Rounds pass over the calls that are running, until this is given to [`Self::resume`].
    pub fn park(&mut self) -> Vec<Flight> {
        self.flights.extract_if(.., |it| matches!(it.leg, Leg::Open(_))).collect()
    }

    pub fn resume(&mut self, parked: impl IntoIterator<Item = Flight>) {
        self.flights.extend(parked);
    }

    /// Ends a running call, with the charge that its app expects. A dead gateway's is refunded in full.
    pub fn end_call(&mut self, ticket: TicketId) {
        let call = self.store.records[&ticket].packet.call;
        let known = self.devices.iter().find_map(|it| it.calls.get(&call?));
        let charge = known.map_or(50, |it| it.charge);
        let is_refunded = self.one_in(self.luck);
        self.store.settle(ticket, if is_refunded { 0 } else { charge });
    }

    pub fn end_calls(&mut self) {
        self.store.running.clone().into_iter().for_each(|ticket| self.end_call(ticket));
    }

    pub fn deliver(&mut self, packet: Packet) -> Answer {
        let (ticket, page) =
            (packet.draft.funds.ticket(), (self.one_in(self.luck), self.one_in(2)));
        let answer = self.store.offer(packet, page);
        if matches!(answer, Answer::Started) && self.calls_are_short {
            self.end_call(ticket);
        }
        answer
    }

    fn show(&mut self, at: usize, ticket: TicketId, request: Option<Element>) {
        let first = *self.shown.entry((self.devices[at].history, ticket)).or_insert(request);
        if request.is_some() && first != request {
            self.store.blame("a ticket that had been shown paid for another call");
        }
    }

    fn advance(&mut self, mut flight: Flight) {
        let (at, goes_wrong) = (flight.device, self.one_in(self.luck));
        let failed = |reach, cause| Leg::Over(Ending::Failed { reach, cause });
        // A driver can hang at any stage, and then never reports the job's end.
        if goes_wrong && flight.call.is_none() && self.one_in(12) {
            return self.note("hung");
        }
        flight.leg = match flight.leg.clone() {
            Leg::Proving(_) if goes_wrong && self.one_in(4) => {
                failed(Reach::NeverLeft, Cause::Passing)
            }
            Leg::Proving(draft) if !self.can_prove(at, &draft) => {
                failed(Reach::NeverLeft, Cause::Lasting)
            }
            Leg::Proving(draft) => match self.begin(&flight, *draft) {
                Some(leg) => leg,
                None => return self.go_on(&flight, None, None),
            },
            Leg::Out(packet) if goes_wrong => match self.random.random_range(0..4) {
                0 => failed(Reach::Refused, Cause::Passing),
                1 => failed(Reach::InDoubt, Cause::Unreachable),
                2 => {
                    self.held_back.push(*packet);
                    failed(Reach::InDoubt, Cause::Passing)
                }
                _ => {
                    self.deliver(*packet);
                    failed(Reach::InDoubt, Cause::Passing)
                }
            },
            Leg::Out(packet) => match self.deliver((*packet).clone()) {
                Answer::Started => Leg::Open(packet.draft.funds.ticket()),
                Answer::Refused(cause) => {
                    failed(self.pick(&[Reach::Refused, Reach::InDoubt]), cause)
                }
                answer => Leg::Back(answer),
            },
            // A driver lets go of a call whose answer is not read, and may still get its ticket.
            Leg::Open(ticket) if goes_wrong && self.one_in(8) && flight.call.is_some() => {
                let ending = Ending::Failed { reach: Reach::InDoubt, cause: Cause::Passing };
                self.devices[at].purses.ended(replace(&mut flight.job, LET_GO), ending, self.now);
                self.hang_up(at, flight.call.take().unwrap());
                self.poll(at);
                Leg::Open(ticket)
            }
            Leg::Back(Answer::Settled(refund, notes, _)) if flight.job == LET_GO => {
                let (purses, ticket) = (&mut self.devices[at].purses, flight.ticket.unwrap());
                let Some(job) = purses.job_for_a_late_refund(ticket, refund.salt) else { return };
                let mut notes = *notes;
                self.store.forks.receive(&mut notes);
                purses.settled(job, &refund, notes, self.now).unwrap();
                self.note("late refunds");
                return self.poll(at);
            }
            Leg::Open(ticket) => {
                match self.store.records.get(&ticket).map(|it| self.store.answer(it, None)) {
                    Some(Answer::Running) => Leg::Open(ticket),
                    Some(answer) => Leg::Back(answer),
                    None => failed(Reach::InDoubt, Cause::Passing),
                }
            }
            Leg::Look(..) | Leg::Read(..) | Leg::Back(_) if goes_wrong => {
                failed(Reach::InDoubt, Cause::Passing)
            }
            Leg::Look(ticket, epochs, has_counterfoil) => {
                self.looks += 1;
                // A spend that has been saved may have left, in this history or the one before.
                let lanes = &self.devices[at].purses.lanes;
                let saved = lanes.find(ticket).and_then(|key| lanes[key].attempts.first());
                let with = saved.filter(|it| it.purpose.is_call()).map(|it| it.digest);
                self.shown.entry((self.devices[at].history, ticket)).or_insert(with);
                Leg::Back(self.store.look(ticket, epochs, has_counterfoil))
            }
            Leg::Read(page, from) => Leg::Back(self.store.read(page, from)),
            Leg::Back(Answer::Settled(refund, notes, _))
                if !self.can_read(at, flight.job, &refund, &notes) =>
            {
                return self.go_on(&flight, None, None);
            }
            Leg::Back(Answer::Settled(refund, mut notes, outcome)) => {
                self.store.forks.receive(&mut notes);
                self.trace(|| {
                    format!("d{at} j{} settled {outcome:?} salt {}", flight.job, refund.salt)
                });
                let purses = &mut self.devices[at].purses;
                outcome.inspect(|outcome| purses.answered(flight.job, *outcome));
                let spent = purses.settled(flight.job, &refund, *notes, self.now).unwrap();
                if spent.as_ref().is_some_and(|it| it.own.is_none())
                    && !self.keeps_old_heads
                    && self.one_in(8)
                {
                    self.refresh(at);
                }
                return self.go_on(&flight, spent, None);
            }
            Leg::Back(Answer::PaidOut(paid)) => {
                self.trace(|| format!("d{at} j{} paid out", flight.job));
                self.devices[at].purses.paid_out(flight.job, *paid, self.now);
                return self.poll(at);
            }
            Leg::Back(Answer::Page(page)) => {
                self.trace(|| format!("d{at} j{} page {}", flight.job, page.is_some()));
                self.devices[at].purses.page_read(flight.job, page, self.now);
                return self.poll(at);
            }
            Leg::Back(Answer::Refused(cause)) => failed(Reach::Refused, cause),
            Leg::Back(Answer::Lost) => failed(Reach::InDoubt, Cause::Passing),
            Leg::Back(Answer::NotFound) => Leg::Over(Ending::NotFound),
            Leg::Back(Answer::Running | Answer::Started) => Leg::Over(Ending::Running),
            Leg::Over(ending) => {
                self.trace(|| format!("d{at} j{} {ending:?}", flight.job));
                // A driver fetches heads and prices after a refusal.
                if matches!(ending, Ending::Failed { .. }) {
                    self.refresh(at);
                }
                self.devices[at].purses.ended(flight.job, ending, self.now);
                return self.go_on(&flight, None, Some(ending));
            }
        };
        self.flights.push(flight);
    }

    pub fn claim(&mut self, draft: &Draft) -> Claim {
        let (ticket, mut salt) = (draft.funds.ticket(), self.number());
        if self.salts_collide && draft.send.is_none() {
            let plan = blake3::hash(format!("{:?}", Draft { job: 0, ..draft.clone() }).as_bytes());
            salt = u64::from_le_bytes(*plan.as_bytes().first_chunk().unwrap());
        }
        let (reserve, epoch, floor) = (draft.reserve, draft.epoch, draft.born);
        Claim { nullifier: nullifier(ticket), salt, state: salt.into(), reserve, epoch, floor }
    }

    fn begin(&mut self, flight: &Flight, mut draft: Draft) -> Option<Leg> {
        let (at, ticket, claim) = (flight.device, draft.funds.ticket(), self.claim(&draft));
        let salt = claim.salt;
        let device = &mut self.devices[at];
        if !device.purses.begin(flight.job, &claim, self.now) {
            return None;
        }
        device.sync_all();
        let call = flight.call.filter(|_| draft.purpose.is_call());
        let lane = || &device.purses.lanes[device.purses.lanes.find(ticket).unwrap()];
        let request = call.map(|_| lane().attempts.last().unwrap().digest);
        self.trace(|| format!("d{at} j{} leaves with salt {salt}", flight.job));
        self.store.forks.send(&mut draft);
        self.show(at, draft.funds.ticket(), request);
        self.write_under_its_key(at, &mut draft, salt);
        let packet = Packet { draft, claim, call, payee: flight.payee.clone() };
        if packet.draft.purpose == Purpose::Signed {
            self.held_back.push(packet);
            return Some(Leg::Over(Ending::Failed {
                reach: Reach::InDoubt,
                cause: Cause::Passing,
            }));
        }
        Some(Leg::Out(Box::new(packet)))
    }

    /// What a call does once its job has ended (C13).
    fn go_on(&mut self, flight: &Flight, spent: Option<Spent>, ending: Option<Ending>) {
        let (at, now, closes) = (flight.device, self.now, self.one_in(2));
        let device = &mut self.devices[at];
        if let Some((id, call)) = flight.call.and_then(|id| Some((id, device.calls.get_mut(&id)?)))
        {
            let is_in_doubt = matches!(
                ending,
                Some(Ending::Running | Ending::Failed { reach: Reach::InDoubt, .. })
            );
            let has_left = flight.ticket.is_some_and(|it| {
                device
                    .purses
                    .lanes
                    .find(it)
                    .is_some_and(|key| device.purses.lanes[key].open_calls().next().is_some())
            });
            let was_in_doubt = call.bound.is_some();
            call.bound = call
                .bound
                .or(flight.ticket.filter(|_| is_in_doubt && has_left))
                .filter(|_| spent.is_none());
            call.tries += 1;
            let charge = spent.as_ref().and_then(|it| it.charge_for(call.demand.digest));
            let is_hidden = was_in_doubt && spent.is_some_and(|it| it.may_hide_a_run);
            let ran = charge.is_some_and(|it| it.nanos() > 0)
                || is_a_job(id) && (charge.is_some() || is_hidden);
            let (is_over, demand) =
                (ran || call.demand.is_signed || call.tries > 6, call.demand.clone());
            if let Some(ticket) = call.bound {
                device.in_doubt.insert(
                    ticket,
                    device.purses.scene.epoch.min(
                        device.purses.lanes[device.purses.lanes.find(ticket).unwrap()].born() + 1,
                    ),
                );
            }
            let next = match call.bound {
                _ if is_over => None,
                None => {
                    device.purses.ask(id, demand, now);
                    return self.poll(at);
                }
                Some(_) if closes => device.purses.close(id, now),
                Some(_) => device.purses.again(id, now).or_else(|| device.purses.close(id, now)),
            };
            match next {
                Some(draft) => self.prove(at, Some(id), draft),
                None => self.hang_up(at, id),
            }
        }
        self.poll(at);
    }

    /// Rounds until `is_over`, with the clock put forward whenever nothing moves. False if it never is.
    pub fn run_until(&mut self, is_over: impl Fn(&Self) -> bool) -> bool {
        for _ in 0..3000 {
            if is_over(self) {
                return true;
            }
            if !self.round() {
                if !self.store.running.is_empty() {
                    self.end_calls();
                    continue;
                }
                let moving = self.devices.iter().filter(|it| it.speed > 0);
                let next = moving.filter_map(|it| it.purses.wake_at()).min();
                self.pass(next.map_or(1000, |at| at.saturating_sub(self.now)).min(60_000));
            }
        }
        false
    }

    /// Whether a goal ends whole.
    pub fn reach(&mut self, at: usize, goal: Goal) -> bool {
        let id = self.want(at, goal);
        self.poll(at);
        self.run_until(|it| it.devices[at].goals[&id].is_some())
            && self.devices[at].goals[&id] == Some(true)
    }

    /// The money that neither a charge nor this device accounts for, and that is more than dust.
    pub fn lost_to(&self, at: usize, dust: u64) -> u64 {
        let (purses, store) = (&self.devices[at].purses, &self.store);
        let tip = |ticket| purses.lanes.find(ticket).map(|key| &purses.lanes[key].tip);
        let is_usable = |tip: &&note::Tip| {
            store.scene.is_alive(tip.born()) && store.scene.is_current(tip.born())
        };
        let notes =
            store.unspent.iter().filter(|(ticket, _)| tip(**ticket).filter(is_usable).is_none());
        let is_taken = |to, amount| {
            tip(to)
                .filter(is_usable)
                .and_then(|it| it.incoming.as_ref())
                .is_some_and(|it| it.amount.nanos() == amount)
        };
        let transfers = store.sent.iter().filter(|it| !is_taken(it.0, it.1)).map(|it| (it.0, it.1));
        let lost =
            notes.map(|(ticket, it)| (*ticket, it.0)).chain(transfers).filter(|it| it.1 > dust);
        let lost =
            lost.chain(store.unpaid_payouts().filter(|it| tip(it.0).filter(is_usable).is_none()));
        lost.inspect(|it| self.trace(|| format!("lost {it:?}"))).map(|it| it.1).sum()
    }
}
