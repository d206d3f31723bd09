//! The client's thread: it feeds the coordinator and carries out its effects.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, Gauge, counter, gauge};
use quietmeter_protocol::{Annex, Claim, Epoch, Home, Money, Record};
use quietmeter_shardmap::{ShardId, ShardMap, Version};
use quietmeter_store_core::{
    BACKLOGS_SINCE, Coordinator, Crowds, Effect, HomeKey, Homed, Job, Kind, Noted, Outcome, Permit,
    ReplicaAnswer, Reply, Request, ShardAudit, Slot, Terms, Tick, Turn, Unavailable,
};
use quietmeter_store_link::{Clock, Mesh, MeshEvent};
use quietmeter_transport::{Load, Rest, Role};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::client::Untaken;
use crate::homes::SilentHomes;
use crate::limits::{
    CROWD, FIRST_CONTACT, FULL_RATE, HOMES_GAP, LAST_CONFIRMATIONS, POLL_GAP, SETTLE_SLACK,
    URGENT_POLL_GAP,
};
use crate::mask::Masked;
use crate::{AtHome, ClaimOutcome, Claimed, Config, LookUp, Named, Urgency};

pub type Responder<T> = oneshot::Sender<Result<T, Unavailable>>;

#[derive(Debug)]
pub enum Command {
    Claim(Claiming, OwnedSemaphorePermit, Responder<ClaimOutcome>),
    LookUp(Slot, Masked, RangeInclusive<Epoch>, OwnedSemaphorePermit, Responder<LookUp>),
    LookUpAtHome(Home, HomeKey, Epoch, OwnedSemaphorePermit, Responder<AtHome>),
    PayOut(Slot, Masked, Claim, OwnedSemaphorePermit, Responder<LookUp>),
    Settle(Masked, Permit, Money, Urgency, Responder<Record>),
    Page(Slot, PageJob, OwnedSemaphorePermit, Responder<Named>),
    Abandon(Permit),
    ConfirmMap(Version, Instant),
    Audit(ShardId, Responder<ShardAudit>),
    Drain(oneshot::Sender<()>),
}

#[derive(Debug)]
pub struct Claiming {
    pub slot: Slot,
    pub masked: Masked,
    pub claim: Claim,
    pub annex: Annex,
    pub homed: Option<Homed>,
}

#[derive(Debug)]
pub enum PageJob {
    File(Terms),
    Read(Epoch),
    AskRoom,
}

/// Who waits for a job. A job keeps its share of the client's room until it ends.
enum Waiter {
    Claim {
        claim: Claim,
        masked: Masked,
        asked: Tick,
        responder: Responder<ClaimOutcome>,
        _room: OwnedSemaphorePermit,
    },
    /// Or a payout.
    LookUp {
        masked: Masked,
        responder: Responder<LookUp>,
        _room: OwnedSemaphorePermit,
    },
    AtHome {
        responder: Responder<AtHome>,
        _room: OwnedSemaphorePermit,
    },
    Settle {
        masked: Masked,
        urgency: Urgency,
        responder: Responder<Record>,
    },
    Page {
        responder: Responder<Named>,
        _room: OwnedSemaphorePermit,
    },
    Audit(Responder<ShardAudit>),
}

/// What the client's thread tells the others.
#[derive(Default)]
pub struct Bulletins {
    pub ready: watch::Sender<bool>,
    pub silent_homes: watch::Sender<SilentHomes>,
    pub crowds: watch::Sender<Crowds>,
}

pub struct Driver {
    coordinator: Coordinator,
    mesh: Mesh<Reply>,
    clock: Clock,
    last_job: Job,
    waiters: FxHashMap<Job, Waiter>,
    /// How many of those are settlements that hold up no reply's first byte.
    can_wait: usize,
    effects: Vec<Effect>,
    draining: Vec<oneshot::Sender<()>>,
    drained_by: Option<Instant>,
    commands: mpsc::WeakUnboundedSender<Vec<Command>>,
    rest: Rest,
    load: Load,
    requests_sent: Counter,
    links_down: Gauge,
    backlog_bytes: Gauge,
    turns: [Counter; Turn::ALL.len()],
    map_version: Version,
    /// The ledger's word, until the map that it is about has come.
    confirmed: Option<(Version, Instant)>,
}

impl Driver {
    pub async fn run(
        config: Config,
        (mut inbox, untaken): (mpsc::UnboundedReceiver<Vec<Command>>, Arc<Untaken>),
        commands: mpsc::WeakUnboundedSender<Vec<Command>>,
        rest: Rest,
        Bulletins { ready, silent_homes, crowds }: Bulletins,
    ) {
        let Config { credentials, mut maps, .. } = config;
        let map = maps.borrow_and_update().clone();
        let mut coordinator = Coordinator::new(rand::random(), map.clone());
        if credentials.identity().role == Role::Gateway {
            coordinator.seek_assurance();
        }
        let mut driver = Self {
            coordinator,
            mesh: Mesh::new(credentials),
            clock: Clock::start(),
            last_job: 0,
            waiters: FxHashMap::default(),
            can_wait: 0,
            effects: Vec::new(),
            draining: Vec::new(),
            drained_by: None,
            commands,
            rest,
            load: Load::new(FULL_RATE),
            requests_sent: counter!("quietmeter_gateway_store_requests_total"),
            links_down: gauge!("quietmeter_gateway_store_links_down"),
            backlog_bytes: gauge!("quietmeter_gateway_store_backlog_bytes"),
            turns: Turn::ALL.map(|turn| {
                let turn = format!("{turn:?}").to_lowercase();
                counter!("quietmeter_gateway_home_spends_total", "turn" => turn)
            }),
            map_version: 0,
            confirmed: None,
        };
        driver.on_map(map);

        let mut ready_by = Some(Instant::now() + FIRST_CONTACT);
        let mut alarm = std::pin::pin!(sleep_until(Instant::now()));
        let (mut has_users, mut has_homes, mut homes_due) = (true, false, Instant::now());
        while has_users || !driver.coordinator.is_idle() {
            let mut batch = None;
            tokio::select! {
                biased;
                Ok(()) = maps.changed() => driver.on_map(maps.borrow_and_update().clone()),
                received = inbox.recv(), if has_users => {
                    has_users = received.is_some();
                    batch = received;
                }
                () = driver.mesh.wait() => {}
                () = &mut alarm => {}
            }
            let now = Instant::now();
            *untaken.lock() = None;
            let more = std::iter::from_fn(|| inbox.try_recv().ok());
            let mut next = driver.step(now, batch.into_iter().chain(more).flatten());
            let found = driver.coordinator.crowds();
            if found != *crowds.borrow() {
                crowds.send_replace(found);
            }
            if now >= homes_due {
                homes_due = now + HOMES_GAP;
                let map = maps.borrow().clone();
                let (tick, hail) = (driver.clock.tick_at(now), |node| driver.mesh.hail(now, node));
                let silent = SilentHomes::of(&mut driver.coordinator, &map, tick, hail);
                silent_homes.send_if_modified(|it| std::mem::replace(it, silent) != *it);
                has_homes = map.homes().next().is_some();
            }
            if has_homes || !silent_homes.borrow().is_empty() {
                next = next.min(homes_due);
            }
            if ready_by.take_if(|by| now >= *by || driver.mesh.has_tried_all()).is_some() {
                ready.send_replace(true);
            }
            driver.rest.until((now + driver.poll_gap()).into_std());
            alarm.as_mut().reset(ready_by.map_or(next, |by| next.min(by)));
        }
        driver.say_last_words().await;
    }

    /// As much of `wait` as the load makes worth while.
    fn if_busy(&self, wait: Duration) -> Duration {
        if self.coordinator.running_calls() >= CROWD { wait } else { self.load.scale(wait) }
    }

    fn poll_gap(&self) -> Duration {
        let is_urgent = self.waiters.len() > self.can_wait;
        if is_urgent { self.load.scale(URGENT_POLL_GAP) } else { self.if_busy(POLL_GAP) }
    }

    fn on_map(&mut self, map: Arc<ShardMap>) {
        let seats = map.all_shards().flat_map(|(_, shard)| &shard.seats);
        self.mesh.follow(&map, &seats.map(|seat| seat.member.node).collect());
        self.map_version = map.version();
        self.coordinator.on_map(map);
    }

    /// Handles all that has arrived, and says when to look again.
    fn step(&mut self, now: Instant, commands: impl Iterator<Item = Command>) -> Instant {
        let tick = self.clock.tick_at(now);
        while let Some(event) = self.mesh.next_event(now) {
            match event {
                MeshEvent::Message(node, reply) => self.coordinator.on_reply(tick, node, reply),
                MeshEvent::Distance(node, distance) => {
                    self.coordinator.on_link(tick, node, distance);
                    self.links_down.set(self.mesh.links_down() as f64);
                }
            }
        }
        let mut claims = 0;
        for command in commands {
            claims += u32::from(matches!(command, Command::Claim(..)));
            self.on_command(tick, command);
        }
        self.load.count(now.into_std(), claims);
        if let Some((_, at)) = self.confirmed.take_if(|(version, _)| *version <= self.map_version) {
            self.coordinator.on_map_confirmed(tick, self.clock.tick_at(at));
        }
        self.coordinator.tick(tick);
        if !self.draining.is_empty() && self.coordinator.is_idle() {
            self.coordinator.close_tills();
        }

        let (mut effects, mut sent) = (std::mem::take(&mut self.effects), 0);
        effects.extend(self.coordinator.effects());
        while !effects.is_empty() {
            for effect in effects.drain(..) {
                match effect {
                    // It would end the link. Such a node reads what it lacks from its peers.
                    Effect::Send { to, request: Request::Notices { tag, .. }, .. }
                        if self.mesh.version(to).is_some_and(|it| it < BACKLOGS_SINCE) =>
                    {
                        let answer = ReplicaAnswer::Noted(Noted::PassedOver);
                        self.coordinator.on_reply(tick, to, Reply { tag, view: 0, answer });
                    }
                    Effect::Send { to, request, within } => {
                        let mut within = Duration::from_millis(within);
                        if matches!(request, Request::Notices { .. }) {
                            within = self.load.scale(within);
                        }
                        self.mesh.send(now, to, &request, within);
                        sent += 1;
                    }
                    Effect::Done { job, outcome } => self.finish(tick, job, outcome),
                }
            }
            // Those of payouts and pages that have just won their claims.
            effects.extend(self.coordinator.effects());
        }
        self.effects = effects;
        self.requests_sent.increment(sent);
        let turns = self.turns.iter().zip(self.coordinator.take_turns());
        turns.filter(|(_, taken)| *taken > 0).for_each(|(counter, taken)| counter.increment(taken));
        self.backlog_bytes.set(self.coordinator.backlog_bytes() as f64);
        let drained_by = self.finish_drain(now);
        let next_flush = self.mesh.flush(now);
        let next_flush = drained_by.map_or(next_flush, |by| by.min(next_flush));
        let next_tick = self.coordinator.next_tick().map(|tick| self.clock.instant_of(tick));
        next_tick.map_or(next_flush, |next_tick| next_tick.min(next_flush))
    }

    /// Ends a drain once the backlog is confirmed too. Otherwise it says when it will wait for that no longer.
    fn finish_drain(&mut self, now: Instant) -> Option<Instant> {
        if self.draining.is_empty() || !self.coordinator.is_idle() {
            return None;
        }
        self.mesh.flush_all();
        let by = *self.drained_by.get_or_insert(now + LAST_CONFIRMATIONS);
        if now < by && self.coordinator.awaits_confirmation() {
            return Some(by);
        }
        // A task spawned now runs after the writers that were just woken.
        let draining = std::mem::take(&mut self.draining);
        tokio::spawn(async move { drop(draining) });
        self.drained_by = None;
        None
    }

    fn on_command(&mut self, tick: Tick, command: Command) {
        self.last_job += 1;
        let job = self.last_job;
        let waiter = match command {
            Command::Claim(Claiming { slot, masked, claim, annex, homed }, _room, responder) => {
                let terms = masked.terms(&claim, &annex);
                match homed {
                    Some(homed) => self.coordinator.claim_at_home(tick, job, slot, terms, homed),
                    None => self.coordinator.claim(tick, job, slot, terms),
                }
                Waiter::Claim { claim, masked, asked: tick, responder, _room }
            }
            Command::LookUp(slot, masked, epochs, _room, responder) => {
                self.coordinator.look_up(tick, job, slot, epochs);
                Waiter::LookUp { masked, responder, _room }
            }
            Command::LookUpAtHome(home, key, epoch, _room, responder) => {
                self.coordinator.look_up_at_home(tick, job, home, key, epoch);
                Waiter::AtHome { responder, _room }
            }
            Command::PayOut(slot, masked, claim, _room, responder) => {
                self.coordinator.claim(
                    tick,
                    job,
                    slot,
                    Terms { kind: Kind::Payout, ..(&claim).into() },
                );
                Waiter::LookUp { masked, responder, _room }
            }
            Command::Settle(masked, permit, charge, urgency, responder) => {
                let slack = match urgency {
                    Urgency::Now => Duration::ZERO,
                    Urgency::Unhurried => self.if_busy(SETTLE_SLACK),
                };
                self.coordinator.settle(tick, job, permit, charge, slack.as_millis() as Tick);
                self.can_wait += usize::from(urgency == Urgency::Unhurried);
                Waiter::Settle { masked, urgency, responder }
            }
            Command::Page(slot, page_job, _room, responder) => {
                match page_job {
                    PageJob::File(terms) => self.coordinator.claim(tick, job, slot, terms),
                    PageJob::Read(from) => self.coordinator.read_page(tick, job, slot, from),
                    PageJob::AskRoom => self.coordinator.ask_room_for_page(tick, job, slot),
                }
                Waiter::Page { responder, _room }
            }
            Command::Audit(shard, responder) => {
                self.coordinator.audit(tick, job, shard);
                Waiter::Audit(responder)
            }
            Command::Abandon(permit) => return self.coordinator.abandon(tick, permit),
            Command::ConfirmMap(version, at) => return self.confirmed = Some((version, at)),
            Command::Drain(responder) => return self.draining.push(responder),
        };
        self.waiters.insert(job, waiter);
    }

    fn finish(&mut self, tick: Tick, job: Job, outcome: Outcome) {
        match self.waiters.remove(&job).expect("a job ends once") {
            Waiter::Claim { claim, masked, asked, responder, .. } => {
                let result = match (outcome, self.commands.upgrade()) {
                    (Outcome::Won(permit), Some(commands)) => {
                        let (asked, rest) =
                            (self.clock.instant_of(asked).into_std(), self.rest.clone());
                        Ok(ClaimOutcome::Won(Claimed::new(
                            (claim, masked),
                            asked,
                            permit,
                            commands,
                            rest,
                        )))
                    }
                    (Outcome::Won(permit), None) => return self.coordinator.abandon(tick, permit),
                    (Outcome::InProgress, _) => Ok(ClaimOutcome::InProgress),
                    (Outcome::Barred(None), _) => Ok(ClaimOutcome::Barred(None)),
                    (Outcome::Barred(Some(own)), _) => {
                        masked.decided(Outcome::Settled(own)).map(|it| {
                            it.map(Some).map_or_else(ClaimOutcome::PaidOut, ClaimOutcome::Barred)
                        })
                    }
                    (other, _) => masked
                        .decided(other)
                        .map(|it| it.map_or_else(ClaimOutcome::PaidOut, ClaimOutcome::Settled)),
                };
                let _ = responder.send(result);
            }
            Waiter::LookUp { masked, responder, _room } => {
                let result = match outcome {
                    Outcome::Won(permit) => {
                        self.coordinator.settle(tick, job, permit, Money::ZERO, 0);
                        self.waiters.insert(job, Waiter::LookUp { masked, responder, _room });
                        return;
                    }
                    Outcome::NotFound => Ok(LookUp::NotFound),
                    Outcome::InProgress => Ok(LookUp::InProgress),
                    other => masked
                        .decided(other)
                        .map(|it| it.map_or_else(LookUp::PaidOut, LookUp::Settled)),
                };
                let _ = responder.send(result);
            }
            Waiter::AtHome { responder, .. } => {
                let _ = responder.send(match outcome {
                    Outcome::NotFound => Ok(AtHome::Unused),
                    Outcome::InProgress => Ok(AtHome::Running),
                    Outcome::Settled(_) | Outcome::Barred(_) => Ok(AtHome::Barred),
                    other => Err(refusal(other)),
                });
            }
            Waiter::Settle { masked, urgency, responder } => {
                self.can_wait -= usize::from(urgency == Urgency::Unhurried);
                // Only a shard that has lost its records can decide a payout for a call's permit.
                let refund =
                    masked.decided(outcome).and_then(|it| it.or(Err(Unavailable::NoMajority)));
                let _ = responder.send(refund);
            }
            Waiter::Page { responder, _room } => {
                let result = match outcome {
                    Outcome::Won(permit) => {
                        self.coordinator.settle(tick, job, permit, Money::ZERO, 0);
                        self.waiters.insert(job, Waiter::Page { responder, _room });
                        return;
                    }
                    Outcome::NotFound => Ok(Named::Free),
                    Outcome::InProgress => Ok(Named::InProgress),
                    Outcome::Settled(it) => {
                        it.page().map(Named::Page).ok_or(Unavailable::OtherKind)
                    }
                    other => Err(refusal(other)),
                };
                let _ = responder.send(result);
            }
            Waiter::Audit(responder) => {
                let _ = responder.send(match outcome {
                    Outcome::Audited(audit) => Ok(audit),
                    other => Err(refusal(other)),
                });
            }
        }
    }

    /// Lets the writers send the decided marks that still wait, which spares the store a recovery.
    async fn say_last_words(mut self) {
        self.mesh.flush_all();
        tokio::task::yield_now().await;
    }
}

pub fn refusal(outcome: Outcome) -> Unavailable {
    match outcome {
        Outcome::Unavailable(cause) => cause,
        _ => unreachable!("the coordinator ends a job with an outcome of its own kind"),
    }
}
