//! One store process, with all its shards.

mod admission;
mod audit;
mod benching;
mod download;
mod holes;
mod horizon;
mod io;
mod lateness;
mod leases;
mod leaving;
mod marking;
mod membership;
mod notices;
mod peers;
mod pull;
mod repair;
mod replica;
mod round;
mod searching;
mod source;
mod tenancy;
mod tills;
mod waiver;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::Arc;

use quietmeter_protocol::{Epoch, Home, Schedule};
use quietmeter_shardmap::{Command, Incarnation, MarkReport, NodeId, Shard, ShardId, ShardMap};

use self::admission::Admission;
use self::io::{Asker, Io};
use self::lateness::Lateness;
use self::marking::Marking;
use self::membership::{Identity, Stop};
pub use self::membership::{last_rejoin, noted_mark, noted_milestone, subtotals_of};
use self::replica::{Replica, Role};
pub use self::tenancy::Tenancy;
use self::witnesses::Witnesses;
use crate::limits::{
    PULL_BUSY, PULL_IDLE, REASK, REPLICAS_PER_TICK, ROUTINE_REPLICAS_PER_TICK, SWEEP_INTERVAL,
};
use crate::reopening::Inspection;
use crate::wide::{Searches, WideSearch};
use crate::{
    Coordinator, Damaged, Effect, Fetch, Fetched, PeerMessage, Question, ReplicaAnswer, Reply,
    Request, Slot, Storage, Tag, Tick, Trust,
};

/// The driver's name for a gateway's or operator's connection.
pub type Caller = u64;

/// Stands for all writes up to some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Barrier(u64);

/// To be carried out at once. Any of the messages may be dropped.
#[derive(Debug)]
pub enum Output {
    Reply(Caller, Reply),
    /// Never addressed to the node itself.
    Peer(NodeId, PeerMessage),
    /// Repeated until the map shows it.
    Ledger(Command),
    /// For the ledger. Repeated until its answer has come to [`Node::on_mark`].
    Mark(MarkReport),
    /// Unlike the others, it must not be dropped.
    Search(WideSearch),
    /// For the log. The node repairs it by itself.
    Damaged(Damaged),
    /// For the log. The disk is an earlier copy, and counts as empty (S18).
    Outdated,
    /// For the log. The ledger has lost a change that this disk holds, so its map is not taken (M2).
    Forked,
    /// A newer process runs as this node. This one must end.
    Superseded,
}

pub struct Node<S> {
    io: Io<S>,
    identity: Identity,
    tenancy: Tenancy,
    /// The latest version of the map in which an earlier process on this disk had the name.
    last_seen: Option<Incarnation>,
    /// The last clean stop, for as long as no other start can have come between it and this one (S14).
    stop: Option<Stop>,
    marking: Marking,
    witnesses: Witnesses,
    map: Arc<ShardMap>,
    /// Whether the ledger's last map was a fork's.
    is_forked: bool,
    replicas: BTreeMap<ShardId, Replica>,
    /// For the sweep.
    coordinator: Coordinator,
    /// What the last sweep has found and not yet begun on.
    orphans: Vec<(Tick, Slot)>,
    admission: Admission,
    searches: Searches,
    /// When the replicas next need attention, and when they were last swept.
    due: Tick,
    swept: Tick,
    lateness: Lateness,
    /// Counts the times that they have had it.
    attended: u64,
    /// [`Self::open_records`] as of the last.
    open_lately: usize,
    /// [`Self::oldest_copy`] as of the last.
    copied_at: Option<Tick>,
    /// In all replicas.
    named_calls: usize,
    reported: Vec<Command>,
    reported_at: Tick,
    report_due: Tick,
    /// When this process last asked to start again after damage, and how long it will wait next time.
    restarted_at: Option<Tick>,
    restart_delay: Tick,
    /// When it will ask, if it has found damage since.
    restart_due: Option<Tick>,
    /// `None` until the ledger has told it.
    schedule: Option<Schedule>,
}

impl<S: Storage> Node<S> {
    /// `seed` must be fresh.
    pub fn new(
        now: Tick,
        id: NodeId,
        seed: [u8; 32],
        map: Arc<ShardMap>,
        storage: S,
        mut tenancy: Tenancy,
    ) -> Self {
        let mut io = Io::new(now, id, seed, storage);
        let replicas = io.storage.load().into_iter().filter_map(|(shard, saved)| {
            // A home's shard waits for a map that has it, or that shows its home closed.
            let unlisted = (shard.home() != Home::NONE).then(Shard::default);
            Some((shard, Replica::new(now, shard, map.shard(shard).cloned().or(unlisted)?, saved)))
        });
        let mut node = Self {
            replicas: replicas.collect(),
            identity: Identity::Starting(tenancy.ask(io.draw())),
            tenancy,
            last_seen: io.last_seen(),
            stop: io.last_stop(),
            marking: Marking::default(),
            witnesses: Witnesses::default(),
            coordinator: Coordinator::new(io.seed(), map.clone()),
            io,
            map,
            is_forked: false,
            orphans: Vec::new(),
            admission: Admission::new(),
            searches: Searches::new(),
            due: now,
            swept: now,
            lateness: Lateness::default(),
            attended: 0,
            open_lately: 0,
            copied_at: None,
            named_calls: 0,
            reported: Vec::new(),
            reported_at: now,
            report_due: now,
            restarted_at: None,
            restart_delay: 0,
            restart_due: None,
            schedule: None,
        };
        node.date_earlier_rejoins();
        // The last process may have died between a write and dropping what that replaced.
        while let Err(damaged) = node.replicas.values_mut().try_for_each(|replica| {
            replica.drop_included(&mut node.io, 0..=Epoch::MAX)?;
            replica.drop_settled(&mut node.io)
        }) {
            node.repair(damaged);
        }
        node.check_descent(&node.map.clone());
        node.follow_map();
        node.settle_down();
        node
    }

    /// The round trip to a peer in milliseconds, or `None` while its link is down.
    pub fn on_link(&mut self, now: Tick, node: NodeId, round_trip: Option<Tick>) {
        self.set_time(now);
        if round_trip.is_some() && self.coordinator.is_down(node) {
            self.replicas.values_mut().for_each(|replica| replica.on_link_up(now, node));
            self.due = now;
        }
        if round_trip.is_none() && !self.coordinator.is_down(node) {
            self.due = now;
        }
        self.coordinator.on_link(now, node, round_trip);
        self.settle_down();
    }

    pub fn on_peer(&mut self, now: Tick, from: NodeId, message: PeerMessage) {
        self.set_time(now);
        if self.believes(from, &message) {
            self.hear(from, message);
        } else if let PeerMessage::Fetch { tag, shard, .. } = message {
            // It may only be ahead of this node's map, and then soon asks again.
            let fetched = Fetched::OtherView(None);
            self.io.send(Output::Peer(from, PeerMessage::Fetched { tag, shard, fetched }));
        }
        self.settle_down();
    }

    /// While set, new claims are refused and everything else goes on.
    pub fn set_overloaded(&mut self, overloaded: bool) {
        self.admission.overloaded = overloaded;
    }

    /// Cheap when nothing is due.
    pub fn tick(&mut self, now: Tick) {
        self.set_time(now);
        if now >= self.next_tick() {
            self.coordinator.tick(now);
            self.settle_down();
        }
    }

    pub fn next_tick(&self) -> Tick {
        self.coordinator.next_tick().unwrap_or(Tick::MAX).min(self.attends_at())
    }

    fn attends_at(&self) -> Tick {
        self.due.max(self.lateness.rests_until)
    }

    pub fn synced(&mut self, now: Tick, barrier: Barrier) {
        self.set_time(now);
        self.io.synced(barrier);
        self.witnesses.on_synced(barrier);
        self.settle_down();
    }

    pub fn outputs(&mut self) -> std::vec::Drain<'_, Output> {
        self.io.outputs.drain(..)
    }

    /// Rises soon after anything changes that takes a walk over all shards to tell, such as readiness.
    pub fn attended(&self) -> u64 {
        self.attended
    }

    /// For the node that follows this one in the same process.
    pub fn tenancy(&self) -> &Tenancy {
        &self.tenancy
    }

    /// The generations' first epochs. Until they are known, no pruned epochs are added together.
    pub fn on_schedule(&mut self, schedule: Schedule) {
        self.schedule = Some(schedule);
    }

    /// Those of a shard that is set aside do not count, since nothing will decide them.
    pub fn open_records(&self) -> usize {
        let in_use = self.replicas.values().filter(|it| !it.is_set_aside(&self.io, &self.map));
        in_use.map(|replica| replica.open.len()).sum()
    }

    /// The same without a walk over all shards, and so up to a sweep's interval old.
    pub fn open_records_lately(&self) -> usize {
        self.open_lately
    }

    /// S16: what this process holds of a shard, if it has a seat there.
    pub fn inspect(&self, now: Tick, shard: ShardId) -> Option<Inspection> {
        let replica = self.replicas.get(&shard).filter(|replica| replica.seat.is_some())?;
        let copies =
            replica.pulls.iter().filter_map(|(id, pull)| Some((*id, now - pull.copied.at?)));
        let (view, trust) = (replica.view.view_number, replica.trust());
        let is_outdated = replica.is_outdated && replica.was_whole();
        Some(Inspection { view, trust, copied_ago: copies.collect(), is_outdated })
    }

    pub fn storage(&mut self) -> &mut S {
        &mut self.io.storage
    }

    pub fn into_storage(self) -> S {
        self.io.storage
    }

    fn serve(&mut self, asker: Asker, request: Request) -> Result<(), Damaged> {
        let now = self.io.now;
        match request {
            Request::Ask { tag, slot, question } => self.ask(asker, tag, slot, &question)?,
            Request::Release { slot, attempt } => {
                if let Some(replica) = self.replicas.get_mut(&slot.shard) {
                    replica.release(&mut self.io, slot.key, attempt);
                }
            }
            Request::Decided { slot, settlement } => {
                // A mark must not start an epoch that a rejoin could otherwise import whole.
                let replica = self.replicas.get_mut(&slot.shard);
                if let Some(replica) = replica.filter(|replica| replica.role == Role::Voting) {
                    replica.learn(&mut self.io, slot.key, &settlement)?;
                }
            }
            Request::Running(slots) => self.on_heartbeat(slots),
            Request::Notices { tag, notices } => self.on_notices(asker, tag, notices)?,
            // Whoever has the links passes these on.
            Request::RollCall | Request::Present { .. } => {}
            Request::Inspect { tag, shard } => {
                let said = self.inspect(now, shard);
                let answer = said.map_or(ReplicaAnswer::NotVoting, Inspection::into_answer);
                self.io.send(asker.reply(Reply { tag, view: 0, answer }));
            }
            Request::Audit { tag, shard } => {
                let replica = self.replicas.get_mut(&shard);
                match replica
                    .map_or(Some(ReplicaAnswer::NotVoting), |r| r.begin_audit(now, asker, tag))
                {
                    Some(answer) => self.io.send(asker.reply(Reply { tag, view: 0, answer })),
                    None => self.due = now,
                }
            }
        }
        Ok(())
    }

    fn ask(
        &mut self,
        asker: Asker,
        tag: Tag,
        slot: Slot,
        question: &Question,
    ) -> Result<(), Damaged> {
        let io = &mut self.io;
        let (view, answer) = match self.replicas.get_mut(&slot.shard) {
            Some(replica) if replica.answers(io) => {
                assert!(replica.seat.is_some(), "a process votes only in views that name it (S7)");
                let admitted = self.admission.admits(io, replica, slot.key, tag, question);
                let answer = if admitted {
                    replica.ask(io, slot.key, tag, question)?
                } else {
                    ReplicaAnswer::Busy
                };
                self.admission.note_answer(io.now, question, &answer);
                (replica.view.view_number, answer)
            }
            _ => (0, ReplicaAnswer::NotVoting),
        };
        let is_vote = answer.is_vote();
        let output = asker.reply(Reply { tag, view, answer });
        if is_vote {
            io.send_when_synced(output);
            self.note_vote();
        } else {
            io.send(output);
        }
        Ok(())
    }

    fn hear(&mut self, from: NodeId, message: PeerMessage) {
        let result = match message {
            PeerMessage::Request(request) => self.serve(Asker::Node(from), request),
            PeerMessage::Reply(reply) => {
                self.on_inspected(from, &reply);
                self.coordinator.on_reply(self.io.now, from, reply);
                Ok(())
            }
            PeerMessage::Fetch { tag, shard, fetch } => self.on_fetch(from, tag, shard, fetch),
            PeerMessage::Fetched { tag, shard, fetched } => {
                self.on_fetched(from, tag, shard, fetched)
            }
            PeerMessage::Copied { shard, view, horizon } => {
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.on_copied(from, view, horizon);
                    self.attend_within(0);
                }
                Ok(())
            }
            PeerMessage::Waive { shard, view } => {
                if let Some(replica) = self.replicas.get(&shard) {
                    replica.on_waive(&mut self.io, from, view);
                    self.attend_within(0);
                }
                Ok(())
            }
            PeerMessage::Waived { shard, view } => {
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.on_waived(&mut self.io, from, view);
                }
                Ok(())
            }
        };
        if let Err(damaged) = result {
            self.repair(damaged);
        }
    }

    fn on_fetch(
        &mut self,
        from: NodeId,
        tag: Tag,
        shard: ShardId,
        fetch: Fetch,
    ) -> Result<(), Damaged> {
        if let Fetch::Open { view, .. } | Fetch::Summary { view, .. } = &fetch {
            self.attend_within(if self.is_routine(shard, Some(view)) {
                self.routine_gap().max(REASK)
            } else {
                REASK
            });
        }
        let (me, io) = (self.member(), &mut self.io);
        let mut fetched = Fetched::OtherView(None);
        if let Some(replica) = self.replicas.get_mut(&shard) {
            if let Fetch::Open { view, .. } | Fetch::Summary { view, .. } = &fetch {
                replica.adopt(io, me, view);
            }
            // The reader asks again. It could otherwise rejoin from an earlier copy (S28).
            if replica.trust() == Trust::Whole && self.witnesses.awaited_until(io.now).is_some() {
                return Ok(());
            }
            fetched = replica.serve(io, fetch, self.map.announced_horizon_of(shard))?;
        }
        // A cursor that ran ahead of this disk would cost the reader a full copy after a crash.
        let counts = fetched.summary().is_some();
        let output = Output::Peer(from, PeerMessage::Fetched { tag, shard, fetched });
        if counts {
            io.send_when_synced(output)
        } else {
            io.send(output)
        }
        Ok(())
    }

    fn on_fetched(
        &mut self,
        from: NodeId,
        tag: Tag,
        shard: ShardId,
        fetched: Fetched,
    ) -> Result<(), Damaged> {
        let view = match &fetched {
            Fetched::OtherView(view) => view.as_ref(),
            fetched => fetched.summary().map(|summary| &summary.view),
        };
        self.attend_within(if self.is_routine(shard, view) { self.routine_gap() } else { 0 });
        let (me, io) = (self.member(), &mut self.io);
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        view.into_iter().for_each(|view| replica.adopt(io, me, view));
        replica.on_fetched(io, from, tag, fetched)
    }

    /// Whether a round of this shard, which has brought `view`, only keeps it up to date.
    fn is_routine(&self, shard: ShardId, view: Option<&Shard>) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| {
            let is_known = |it: &Shard| it.view_number <= replica.view.view_number;
            replica.is_routine() && view.is_none_or(is_known)
        })
    }

    /// With many shards, their routine rounds go in a few bursts a second, and share packets and syncs.
    fn routine_gap(&self) -> Tick {
        (self.replicas.len() as Tick / ROUTINE_REPLICAS_PER_TICK).min(SWEEP_INTERVAL)
    }

    /// Attending walks every replica. Done for each answer, it would make a rejoin cost their square.
    fn attending_gap(&self) -> Tick {
        self.replicas.len() as Tick / REPLICAS_PER_TICK
    }

    fn attend_within(&mut self, wait: Tick) {
        self.due = self.due.min(self.io.now + wait.max(self.attending_gap()));
    }

    /// Runs whatever is due, and passes messages between the replicas and the coordinator.
    fn settle_down(&mut self) {
        loop {
            if self.io.now >= self.attends_at()
                && let Err(damaged) = self.attend()
            {
                self.repair(damaged);
                continue;
            }
            self.sweep_on();
            for effect in self.coordinator.effects() {
                if let Effect::Send { to, request, .. } = effect {
                    self.io.send(Output::Peer(to, PeerMessage::Request(request)));
                }
            }
            let Some(message) = self.io.loopback.pop_front() else { return };
            self.hear(self.io.me, message);
        }
    }

    fn attend(&mut self) -> Result<(), Damaged> {
        let now = self.io.now;
        let next_routine = now + self.routine_gap();
        self.attended += 1;
        let sweeps = now >= self.swept + SWEEP_INTERVAL;
        if sweeps {
            (self.swept, self.orphans) = (now, Vec::new());
            self.admission.recount_pages(self.replicas.values());
            for Slot { shard, key } in self.coordinator.turned_away() {
                self.replicas.entry(shard).and_modify(|replica| replica.sweep_again(now, key));
            }
        }
        let mut due = self.restart_if_due().min(self.leave());
        for (&shard, replica) in &mut self.replicas {
            let announced = self.map.announced_horizon_of(shard);
            if sweeps {
                replica.sweep(now, &mut self.orphans);
                let listed = self.map.shard(shard).and_then(|view| view.seat_of(self.io.me));
                replica.begin_closing(announced, listed.map_or(0, |seat| seat.closed));
            }
            if replica.has_leases() || announced > replica.lowest_floor() {
                due = due.min(self.swept + SWEEP_INTERVAL);
            }
            if !replica.open.is_empty() || announced > replica.tidied {
                replica.hasten(now + PULL_BUSY);
            }
            replica.tidy(&mut self.io, self.schedule.as_ref());
            replica.take_held(&mut self.io)?;
            replica.advance_audits(&mut self.io, &mut self.coordinator)?;
            if !replica.audits.is_empty() {
                due = due.min(now + REASK);
            }
            let is_put_off =
                !self.lateness.has_time_for(shard, self.attended) && replica.is_routine();
            let next_round = if is_put_off { now } else { replica.pull(&mut self.io, announced) };
            due = due.min(if replica.is_routine() {
                next_round.max(next_routine)
            } else {
                next_round
            });
            due = due.min(replica.seek_waiver(&mut self.io, &self.coordinator));
        }
        sweeps.then(|| self.order_orphans());
        self.lateness.rest(now, self.replicas.len());
        self.open_lately = self.open_records();
        self.admission.open_records = self.open_lately;
        self.copied_at = self.oldest_copy();
        self.named_calls = self.replicas.values().map(|replica| replica.named.len()).sum();
        self.due = due
            .min(self.report())
            .min(self.mark())
            .min(now + PULL_IDLE)
            .max(now + self.attending_gap().max(1));
        Ok(())
    }
}
