//! Apps that repeat their requests, and proxies that pay for them in the model's [`World`] and ask
//! [`Once`] first. Proxies overlap, drain and are killed, the machine crashes, and the date jumps. Outages
//! leave answers to repeats, which give up, are killed, and find gateways away.

use std::collections::BTreeSet;

use quietmeter_protocol::{Nullifier, Token};
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::*;
use crate::limits;
use crate::once::repeat::Search;
use crate::once::{Bill, Effect, Loss, LostCall, Roll, Spends, Stub, Visit};
use crate::{after, elapsed};

/// Each breaks one rule, by what the proxies tell the machine or make of its answers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    EntriesAreNotSynced,
    GoesByTheDigest,
    TakesARefundForUnrun,
    LeavesBeforeTheEnd,
    TakesAStopForAHangUp,
    TakesFromARunningProxy,
    IgnoresTheLastRoll,
    ForgetsCuts,
    ForgetsRefusals,
    DoesNotAskTheStore,
    DropsAnEntryAsItRefuses,
    AgesByTheDate,
    ForgetsLosses,
    TakesAGoneRepeatForDone,
    TakesOutOfReachForGone,
    TakesAMissingCallForUnrun,
    LosesADeliveredAnswer,
}

/// An app that wants one run of a request. It repeats that until it has an answer or a final refusal.
#[derive(Clone, Copy)]
struct App {
    request: Element,
    failed_at: Option<Millis>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asking,
    /// The world's task with this id pays for it.
    Paying(u64),
    /// It has taken a lost call.
    Collecting,
    /// An answer is on its way to the app.
    Answering,
    /// So is a final refusal.
    Refusing,
    /// The app has either, and the proxy has yet to say so.
    Delivered,
}

#[derive(Clone)]
struct Guest {
    app: App,
    visit: Visit,
    stage: Stage,
    spends: Vec<(TicketId, Salt)>,
    is_cut: bool,
    /// If it has taken a lost call.
    block: u16,
    /// The spend whose answer it is getting.
    answer: Option<(TicketId, Salt)>,
}

fn stub((ticket, salt): (TicketId, Salt)) -> Stub {
    let (nullifier, token) = (Nullifier(0.into()), Token(u128::from(salt).to_le_bytes()));
    let bill = Bill { ticket, salt, nullifier, generation: None, epoch: 1, reserve: money(FEE) };
    Stub { token, bill: Some(bill) }
}

#[derive(Default)]
struct Proxy {
    roll: Roll,
    /// Each that it has written. A crash leaves any of them, or none.
    written: Vec<Roll>,
    has_gone: bool,
}

struct Machine {
    world: World,
    mistake: Option<Mistake>,
    once: Once,
    proxies: Vec<Proxy>,
    guests: Vec<Guest>,
    /// Those that are about to send their requests.
    apps: Vec<App>,
    /// The request of each app that there has been.
    wishes: Vec<Element>,
    /// The guests that may rightly cause a refusal, if they were cut or their own spends were accepted.
    losses: Vec<Guest>,
    /// The guests that have left since the rolls were last saved.
    unsaved: Vec<Guest>,
    /// The tickets of spends that were refused for now.
    refused: Vec<TicketId>,
    booted_at: Millis,
    date_offset: Millis,
    refusals: Vec<Loss>,
    false_refusals: usize,
    /// The spends whose answers an app has had, as its proxy has said, and as no crash has made it forget.
    delivered: BTreeSet<Salt>,
    collected: usize,
    /// A promise about collecting.
    broken: Option<&'static str>,
}

impl Machine {
    fn new(seed: u64, mistake: Option<Mistake>) -> Self {
        // With one lane, calls queue and twins meet on one ticket.
        let mut world = World::new(seed, if seed.is_multiple_of(3) { 1 } else { 4 });
        world.has_hostile_relay = seed.is_multiple_of(2);
        let (once, guests, apps, wishes, losses, unsaved, refusals) = Default::default();
        let (booted_at, date_offset, false_refusals) = Default::default();
        let proxies = vec![Proxy::default()];
        Self {
            world,
            mistake,
            once,
            proxies,
            guests,
            apps,
            wishes,
            losses,
            unsaved,
            refused: Vec::new(),
            booted_at,
            date_offset,
            refusals,
            false_refusals,
            delivered: BTreeSet::new(),
            collected: 0,
            broken: None,
        }
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn clock(&self) -> Millis {
        match self.makes(Mistake::AgesByTheDate) {
            true => self.world.now + self.date_offset,
            false => self.world.now - self.booted_at,
        }
    }

    fn tell(&mut self, input: Input) -> Option<Effect> {
        self.once.handle(self.clock(), input)
    }

    fn running(&self) -> Vec<usize> {
        (0..self.proxies.len()).filter(|at| !self.proxies[*at].has_gone).collect()
    }

    fn call_the_rolls(&mut self, caller: u64) {
        for proxy in self.once.proxies() {
            let Proxy { written, has_gone, .. } = &self.proxies[proxy as usize];
            let is_read = !(*has_gone && self.makes(Mistake::IgnoresTheLastRoll));
            let roll = written.last().filter(|_| is_read).cloned().unwrap_or_default();
            let is_robbed = proxy != caller && self.makes(Mistake::TakesFromARunningProxy);
            self.tell(Input::Roll { proxy, roll, is_running: !has_gone && !is_robbed });
        }
        self.tell(Input::Tick);
    }

    fn write(&mut self, visit: Visit, change: fn(&mut Roll, u64, Millis)) {
        let now = self.clock();
        let Proxy { roll, written, .. } = &mut self.proxies[visit.proxy as usize];
        change(roll, visit.number, now);
        written.push(roll.clone());
    }

    fn new_app(&mut self) {
        let rng = &mut self.world.rng;
        let twin = self.wishes.last().copied().filter(|_| rng.random_ratio(1, 3));
        let request = twin.unwrap_or_else(|| rng.random::<u64>().into());
        self.wishes.push(request);
        self.apps.push(App { request, failed_at: None });
    }

    fn arrive(&mut self, proxy: usize) {
        let app = self.apps.remove(self.world.rng.random_range(0..self.apps.len()));
        let number = self.proxies[proxy].roll.arrive();
        let visit = Visit { proxy: proxy as u64, number, has_heirs: true };
        let (spends, is_cut, block, answer) = Default::default();
        self.guests.push(Guest { app, visit, stage: Stage::Asking, spends, is_cut, block, answer });
    }

    fn leave(&mut self, guest: Guest) {
        self.drop_task(&guest);
        self.write(guest.visit, Roll::leave);
        self.unsaved.push(guest);
    }

    fn drop_task(&mut self, guest: &Guest) {
        self.world.tasks.retain(|task| guest.stage != Stage::Paying(task.id));
    }

    fn repeat(&mut self, app: App) {
        self.apps.push(App { failed_at: app.failed_at.or(Some(self.world.now)), ..app });
    }

    /// The app gets a reset or a 502.
    fn cut(&mut self, guest: Guest) {
        if !self.makes(Mistake::ForgetsCuts) {
            self.write(guest.visit, Roll::cut);
        }
        self.losses.push(Guest { is_cut: true, ..guest.clone() });
        self.repeat(guest.app);
        self.leave(guest);
    }

    /// The app is told to send its request again, or has given up while no gateway was heard.
    fn lose(&mut self, guest: Guest) {
        if !self.makes(Mistake::ForgetsLosses) {
            self.write(guest.visit, |roll, number, _| roll.lose(number));
            self.save_the_loss(&guest);
        }
        self.losses.push(Guest { is_cut: true, ..guest.clone() });
        self.repeat(guest.app);
        self.leave(guest);
    }

    /// Now and then the disk is full, and only the roll has it.
    fn save_the_loss(&mut self, guest: &Guest) {
        let Some(&(ticket, _)) = guest.spends.last().or(guest.answer.as_ref()) else { return };
        if self.world.rng.random_ratio(1, 4) {
            return;
        }
        let own = guest.spends.iter().chain(&guest.answer).filter(|it| it.0 == ticket).copied();
        let salts = own.clone().map(|(_, salt)| salt).collect();
        let spends = self.world.tickets.contains(&ticket).then_some(Spends {
            ticket,
            salts,
            may_repeat: false,
        });
        let stubs = own.map(stub).collect();
        let call = LostCall { spends, stubs, gateway: None, block: guest.block, was_left: false };
        self.tell(Input::Lost(Self::asker(guest), call));
    }

    /// One gateway in four loses each answer that it has.
    fn is_kept(&self, (ticket, salt): (TicketId, Salt)) -> bool {
        let has_won = self.world.store.records.get(&ticket).is_some_and(|it| it.0.salt == salt);
        has_won && !salt.is_multiple_of(4)
    }

    fn collect(&mut self, mut guest: Guest) {
        let Some(taken) = self.once.taken(guest.visit) else {
            return self.broken = Some("a repeat has been robbed of the call that it took");
        };
        let spend @ (ticket, _) = taken.stub.bill.map(|it| (it.ticket, it.salt)).unwrap();
        if taken.open.is_some() {
            self.start_a_cancel();
        }
        let is_sure = taken.open.is_none() || self.makes(Mistake::TakesAMissingCallForUnrun);
        let search = match self.world.rng.random_range(0..6) {
            0 => Search::Unheard,
            1 if self.makes(Mistake::TakesOutOfReachForGone) => Search::Gone,
            1 => Search::OutOfReach,
            _ if self.is_kept(spend) => {
                self.collected += 1;
                if self.delivered.contains(&spend.1) {
                    self.broken = Some("a new call has had a delivered answer");
                }
                return self.guests.push(Guest {
                    stage: Stage::Answering,
                    answer: Some(spend),
                    ..guest
                });
            }
            _ if is_sure => Search::Gone,
            _ => Search::NotMade,
        };
        // Only by that mistake: a spend that no gateway has may yet arrive.
        let is_early = search == Search::Gone && taken.open.is_some() && is_sure;
        is_early.then(|| self.tell(Input::NeverRan(ticket)));
        guest.stage = match self.tell(Input::Searched(guest.visit, search)).unwrap() {
            Effect::Collect => Stage::Collecting,
            Effect::Pay => Stage::Asking,
            Effect::Refuse(_) => {
                let charged = self.world.store.settled(ticket).filter(|it| it.1 != Money::ZERO);
                if charged.is_some_and(|(winner, _)| self.is_kept((ticket, winner.salt))) {
                    self.broken = Some("a charged answer that was kept has been given up");
                }
                Stage::Refusing
            }
            _ => {
                self.repeat(guest.app);
                return self.leave(guest);
            }
        };
        self.guests.push(guest);
    }

    fn start_a_cancel(&mut self) {
        if !self.world.tasks.iter().any(|it| it.goal == Goal::Cancel) {
            self.world.start(Goal::Cancel);
        }
    }

    fn stop(&mut self, proxy: usize) {
        let own: Vec<_> = self.guests.extract_if(.., |it| it.visit.proxy == proxy as u64).collect();
        for guest in own {
            self.drop_task(&guest);
            if self.makes(Mistake::TakesAStopForAHangUp) {
                self.write(guest.visit, Roll::leave);
            }
            if guest.stage != Stage::Delivered {
                self.repeat(guest.app);
            }
            self.losses.push(guest);
        }
        self.proxies[proxy].has_gone = true;
    }

    /// The apps are on other machines, or keep their own work on disk.
    fn crash(&mut self) {
        self.running().into_iter().for_each(|proxy| self.stop(proxy));
        self.world.kill();
        for Proxy { written, .. } in &mut self.proxies {
            written.truncate(self.world.rng.random_range(0..=written.len()));
        }
        for (_, salt) in self.unsaved.iter().filter(|it| it.block > 0).filter_map(|it| it.answer) {
            self.delivered.remove(&salt);
        }
        self.losses.append(&mut self.unsaved);
        self.booted_at = self.world.now;
        self.once = match self.makes(Mistake::EntriesAreNotSynced) {
            true => Once::default(),
            false => serde_json::from_slice(&serde_json::to_vec(&self.once).unwrap()).unwrap(),
        };
    }

    fn asker(Guest { app, visit, .. }: &Guest) -> Asker {
        Asker { inherits: true, ..Asker::of(app.request, Some(*visit)) }
    }

    fn ask(&mut self, guest: &mut Guest) -> Stage {
        let (saved, digest) = (self.once.clone(), guest.app.request);
        self.call_the_rolls(guest.visit.proxy);
        let visit = Some(guest.visit).filter(|_| !self.makes(Mistake::DropsAnEntryAsItRefuses));
        let effect = self.tell(Input::Asks(Asker { visit, ..Self::asker(guest) })).unwrap();
        if let Effect::Refuse(loss) = effect {
            let records = &self.world.store.records;
            let won = |(ticket, salt): &(TicketId, Salt)| {
                records.get(ticket).is_some_and(|(winner, _)| winner.salt == *salt)
            };
            let mut losses = self.losses.iter().filter(|it| it.app.request == digest);
            let has_cause = losses.any(|it| it.is_cut || it.spends.iter().any(won));
            self.false_refusals += usize::from(!has_cause);
            self.refusals.push(loss);
            return Stage::Refusing;
        }
        if let Some(taken) = self.once.taken(guest.visit) {
            guest.block = taken.block;
            return Stage::Collecting;
        }
        (self.once, guest.block) = (saved, 0);
        if let Effect::Decide(ticket) = effect
            && self.world.store.running().contains(&ticket)
        {
            self.call_the_rolls(guest.visit.proxy);
            self.tell(Input::StillRunning(ticket));
        }
        if effect != Effect::Pay && !self.makes(Mistake::DoesNotAskTheStore) {
            self.start_a_cancel();
            return Stage::Asking;
        }
        self.world.start(Goal::Pay(digest));
        Stage::Paying(self.world.tasks.last().unwrap().id)
    }

    /// Takes a guest one step on, unless that is the world's to do.
    fn attend(&mut self, mut guest: Guest) {
        let has_given_up = |at| elapsed(at, self.world.now) >= limits::CUT_MEMORY;
        guest.stage = match guest.stage {
            Stage::Asking if guest.app.failed_at.is_some_and(has_given_up) => {
                return self.leave(guest);
            }
            Stage::Asking => match self.ask(&mut guest) {
                Stage::Refusing if self.refusals.last() != Some(&Loss::Known) => {
                    return self.cut(guest);
                }
                stage => stage,
            },
            Stage::Paying(_) if !guest.spends.is_empty() && self.world.rng.random_ratio(1, 8) => {
                return self.lose(guest);
            }
            paying @ Stage::Paying(_) => paying,
            Stage::Collecting => return self.collect(guest),
            Stage::Answering if self.world.rng.random_ratio(1, 5) => return self.lose(guest),
            Stage::Answering if self.world.rng.random_ratio(1, 5) => return self.cut(guest),
            Stage::Answering | Stage::Refusing => Stage::Delivered,
            Stage::Delivered => {
                self.delivered.extend(guest.answer.map(|(_, salt)| salt));
                self.makes(Mistake::LosesADeliveredAnswer).then(|| self.save_the_loss(&guest));
                return self.leave(guest);
            }
        };
        self.guests.push(guest);
    }

    /// One step of one task. What it does to the lanes and to the machine is one write.
    fn work(&mut self, at: usize) {
        let world = &mut self.world;
        let (id, tickets) = (world.tasks[at].id, world.tickets.clone());
        let (sent, told, paid) = (world.network.len(), world.verdicts.len(), world.paid.len());
        world.step(at);
        tickets.into_iter().for_each(|ticket| self.note_a_decision(ticket));
        let Some(at) = self.guests.iter().position(|it| it.stage == Stage::Paying(id)) else {
            return;
        };
        let mut guest = self.guests.remove(at);
        if let Some(&Message { ticket, salt, digest: Some(_), .. }) = self.world.network.get(sent) {
            guest.spends.push((ticket, salt));
            let spends = Spends { ticket, salts: vec![salt], may_repeat: false };
            self.call_the_rolls(guest.visit.proxy);
            self.unsaved.clear();
            self.tell(Input::Spends(Self::asker(&guest), spends, Some(stub((ticket, salt)))));
        }
        match self.world.verdicts.get(told).map(|(_, verdict)| *verdict) {
            None if self.world.paid.len() > paid => {
                if self.makes(Mistake::LeavesBeforeTheEnd) {
                    self.write(guest.visit, Roll::leave);
                }
                return self.guests.push(Guest {
                    stage: Stage::Answering,
                    answer: guest.spends.last().copied(),
                    ..guest
                });
            }
            None if self.world.tasks.iter().any(|it| it.id == id) => {
                return self.guests.push(guest);
            }
            Some(Verdict::InDoubt) => return self.lose(guest),
            Some(Verdict::Ran(_) | Verdict::Refunded) => return self.cut(guest),
            Some(Verdict::Refused) if !self.makes(Mistake::ForgetsRefusals) => {
                let spends @ Spends { ticket, .. } = self.world.refused.take().unwrap();
                let stubs = spends.salts.iter().map(|salt| stub((ticket, *salt))).collect();
                self.tell(Input::Refused(Self::asker(&guest), spends, stubs));
                self.refused.push(ticket);
                self.losses.push(guest.clone());
            }
            _ => {}
        }
        self.repeat(guest.app);
        self.leave(guest);
    }

    fn note_a_decision(&mut self, ticket: TicketId) {
        let World { tickets, store, network, .. } = &self.world;
        let Some((winner, charge)) = store.settled(ticket).filter(|_| !tickets.contains(&ticket))
        else {
            return;
        };
        let twin = network.iter().rfind(|it| (it.ticket, it.digest) == (ticket, winner.digest));
        let salt = twin.filter(|_| self.makes(Mistake::GoesByTheDigest)).unwrap_or(&winner).salt;
        let counts = charge != Money::ZERO || !self.makes(Mistake::TakesARefundForUnrun);
        self.tell(Input::Decided(ticket, counts.then_some((salt, charge))));
    }

    fn step(&mut self) {
        let running = self.running();
        let World { rng, now, store, network, epoch, tasks, .. } = &mut self.world;
        *now += rng.random_range(0..100);
        let Some(&proxy) = running.choose(rng) else { return self.proxies.push(Proxy::default()) };
        let guest = (!self.guests.is_empty()).then(|| rng.random_range(0..self.guests.len()));
        match (rng.random_range(0..1000), guest) {
            (0..40, _) if self.apps.len() + self.guests.len() < 6 => self.new_app(),
            (40..140, _) if !self.apps.is_empty() => self.arrive(proxy),
            (140..150, _) if running.len() < 3 => self.proxies.push(Proxy::default()),
            (150..160, _) => self.stop(proxy),
            (160..163, _) => self.crash(),
            (163..170, _) => self.date_offset = rng.random_range(0..86_400_000),
            (170..180, _) => {
                self.call_the_rolls(proxy as u64);
                self.unsaved.clear();
            }
            (180..185, _) => self.world.start(Goal::Upkeep),
            (185..240, _) => {
                let recent = &network[network.len().saturating_sub(8)..];
                recent.choose(rng).map(|message| store.claim(message, *epoch));
            }
            (240..400, _) => {
                if let Some(&id) = store.running().choose(rng) {
                    store.settle(id, if rng.random_ratio(1, 8) { 0 } else { FEE });
                }
            }
            (draw @ 400..650, Some(at)) => {
                let guest = self.guests.remove(at);
                match guest.stage {
                    _ if draw >= 412 => self.attend(guest),
                    Stage::Collecting if self.makes(Mistake::TakesAGoneRepeatForDone) => {
                        self.repeat(guest.app);
                        self.leave(guest)
                    }
                    Stage::Collecting => self.lose(guest),
                    _ => self.leave(guest),
                }
            }
            _ if !tasks.is_empty() => {
                let at = rng.random_range(0..tasks.len());
                self.work(at);
            }
            _ => {}
        }
    }
}

/// The refusals that were given and how many answers were collected, or the promise that was broken.
fn run(seed: u64, mistake: Option<Mistake>) -> Result<(Vec<Loss>, usize), String> {
    let mut machine = Machine::new(seed, mistake);
    (0..1500).for_each(|_| machine.step());
    machine.running().into_iter().for_each(|proxy| machine.stop(proxy));
    machine.call_the_rolls(0);
    // A refused spend can run, and so keeps its entry, until its ticket is used for something else.
    for ticket in machine.world.tickets.clone() {
        if machine.refused.contains(&ticket) {
            machine.tell(Input::Decided(ticket, None));
        }
    }
    machine.world.now = after(machine.world.now, limits::COLLECTING_TIME);
    machine.tell(Input::Tick);
    let Machine { world: World { mut store, network, epoch, .. }, wishes, .. } = machine;
    network.iter().for_each(|message| _ = store.claim(message, epoch));
    store.running().into_iter().for_each(|id| store.settle(id, FEE));
    let wanted = |request: &Element| wishes.iter().filter(|it| *it == request).count();
    let broken = if wishes.iter().any(|request| store.runs_of(*request) > wanted(request)) {
        "a repeat has run"
    } else if machine.false_refusals > 0 {
        "a request was refused that repeated no lost answer"
    } else if let Some(broken) = machine.broken {
        broken
    } else if !machine.once.is_empty() {
        "an entry stays for ever"
    } else {
        return Ok((machine.refusals, machine.collected));
    };
    Err(format!("seed {seed}: {broken}"))
}

#[test]
fn whatever_befalls_the_proxies_no_repeat_runs_and_no_new_call_is_refused() {
    let seeds = std::env::var("WALLET_SEEDS").map_or(2000, |seeds| seeds.parse().unwrap());
    let (refusals, collected): (Vec<_>, Vec<_>) =
        (0..seeds).into_par_iter().map(|it| run(it, None).unwrap()).unzip();
    let (refusals, collected) = (refusals.concat(), collected.iter().sum::<usize>());
    println!("{collected} repeats collected an answer");
    assert!(collected as u64 > seeds, "the faults left too little to check");
    for kind in [Loss::Known, Loss::Charged(money(FEE)), Loss::MayHaveRun] {
        let count = refusals.iter().filter(|loss| **loss == kind).count();
        println!("{count} repeats were refused as {kind:?}");
        assert!(count as u64 > seeds / 20, "the faults left too little to check");
    }
}

#[test]
fn each_planted_mistake_is_caught() {
    use Mistake::*;
    for mistake in [
        EntriesAreNotSynced,
        GoesByTheDigest,
        TakesARefundForUnrun,
        LeavesBeforeTheEnd,
        TakesAStopForAHangUp,
        TakesFromARunningProxy,
        IgnoresTheLastRoll,
        ForgetsCuts,
        ForgetsRefusals,
        DoesNotAskTheStore,
        DropsAnEntryAsItRefuses,
        AgesByTheDate,
        ForgetsLosses,
        TakesAGoneRepeatForDone,
        TakesOutOfReachForGone,
        TakesAMissingCallForUnrun,
        LosesADeliveredAnswer,
    ] {
        let caught = (0..20_000).find_map(|seed| run(seed, Some(mistake)).err());
        println!("{mistake:?}: {}", caught.unwrap_or_else(|| panic!("{mistake:?} goes unseen")));
    }
}
