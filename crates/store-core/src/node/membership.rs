//! What a node asks of the ledger, and what it takes from the map (S7, S9, S12 to S15, M2, M5).

mod notes;

use std::collections::btree_map::Entry;
use std::sync::Arc;

use quietmeter_shardmap::{Command, Duty, Member, Outlook, ShardMap, Standing};

pub(super) use self::notes::Stop;
pub use self::notes::{last_rejoin, noted_mark, noted_milestone, subtotals_of};
use super::marking::Marking;
use super::replica::{Replica, Role};
use super::tenancy::Right;
use super::{Node, Output};
use crate::limits::{REPORT_DELAY, REPORT_INTERVAL};
use crate::{Saved, Storage, Tick};

#[derive(Clone, Copy)]
pub(super) enum Identity {
    /// It has asked the ledger for an incarnation, under this nonce.
    Starting(u64),
    /// It has its incarnation, and asks the ledger for its node's latest mark (S18).
    Checking(Member),
    Started(Member),
    Superseded,
}

impl<S: Storage> Node<S> {
    pub(super) fn member(&self) -> Option<Member> {
        if let Identity::Started(member) = self.identity { Some(member) } else { None }
    }

    pub fn on_map(&mut self, now: Tick, map: Arc<ShardMap>) {
        if map.version() > self.map.version() && self.check_descent(&map) {
            self.set_time(now);
            // A restored ledger may lack this node, or give its number to another.
            let name = |map: &ShardMap| map.node(self.io.me).map(|node| node.spec.name.clone());
            if name(&map) != name(&self.map) {
                self.end();
            }
            self.coordinator.on_map(map.clone());
            self.map = map;
            self.follow_map();
            self.settle_down();
        }
    }

    /// M2. The ledger has checked the milestone that this node showed. But a view that a peer passed on
    /// came with none, and nor did one of 0.3.1.
    pub(super) fn check_descent(&mut self, map: &ShardMap) -> bool {
        let views = self.replicas.values().map(|replica| replica.view.view_number);
        let mut held = views.chain(self.last_seen).chain([self.map.version()]);
        let is_fork = held.any(|version| map.has_skipped(version));
        if is_fork && !self.is_forked {
            self.io.send(Output::Forked);
        }
        self.is_forked = is_fork;
        !is_fork
    }

    pub(super) fn follow_map(&mut self) {
        let (now, id) = (self.io.now, self.io.me);
        let newest = self.map.node(id).map(|node| node.incarnation);
        match self.identity {
            Identity::Starting(_) if self.is_forked => {}
            Identity::Starting(nonce) => match self.map.started(id, nonce) {
                Some(member) => {
                    self.tenancy.hold(member.incarnation);
                    (self.identity, self.marking) =
                        (Identity::Checking(member), Marking::default());
                }
                None if self.right() == Right::Replaced => self.end(),
                // Another process has run since, so this disk may be a copy that lacks its votes.
                None => drop(self.stop.take_if(|stop| newest != Some(stop.incarnation))),
            },
            Identity::Checking(member) | Identity::Started(member)
                if newest != Some(member.incarnation) =>
            {
                self.end()
            }
            _ => {}
        }
        let me = self.member();
        if me.is_some() {
            self.note_roster();
            let is_listed =
                self.map.node(id).is_some_and(|it| self.tenancy.is_at(&it.spec.address));
            self.witnesses.begin_wait(now, is_listed);
        }
        self.note_milestone();
        self.io.is_start_kept = me.is_some_and(|me| self.map.is_kept(me.incarnation));
        for (shard, view) in self.map.shards_of(id) {
            let blank = || Replica::new(now, shard, view.clone(), Saved::default());
            self.replicas.entry(shard).or_insert_with(blank);
        }
        for (&shard, _) in self.map.heirs().iter().filter(|(_, it)| it.to == id && me.is_some()) {
            if let (Some(view), Entry::Vacant(entry)) =
                (self.map.shard(shard), self.replicas.entry(shard))
            {
                self.io.note_heir(shard, self.map.version());
                entry.insert(Replica::new(now, shard, view.clone(), Saved::default()));
            }
        }
        let is_drained = self.map.node(id).is_some_and(|node| node.duty == Duty::Draining);
        let overloading = self.map.homes_overloading(id);
        for (&shard, replica) in &mut self.replicas {
            let Some(view) = self.map.shard(shard) else { continue };
            replica.adopt(&mut self.io, me, view);
            let is_heir = me.is_some() && self.map.is_heir(shard, id);
            if std::mem::replace(&mut replica.is_heir, is_heir) != is_heir && replica.seat.is_none()
            {
                replica.follow_members(&mut self.io);
            }
            replica.benching.is_to_move = is_drained
                || overloading.contains(&shard.home())
                || self.map.heirs().get(&shard).is_some_and(|heir| heir.from == id);
            replica.is_outdated &= !me.is_some_and(|me| view.is_reopened_from(me));
            if let Some(seat) = view.seat_of(id) {
                replica.heed_vouch(seat);
            }
            // A ledger that forgot this start would give the next one to a copy of the stopped disk (M5).
            let stop = self.stop.as_ref().filter(|_| self.io.is_start_kept);
            if stop.is_some_and(|stop| stop.shards.contains(&shard)) {
                replica.trust_disk();
            }
            replica.finish_if_read(&mut self.io);
            if self.map.announced_horizon_of(shard) > replica.horizon() {
                replica.hasten(now + REPORT_INTERVAL);
            }
        }
        self.due = now;
    }

    fn right(&self) -> Right {
        let listed = self.map.node(self.io.me);
        listed.map_or(Right::Waits, |listed| self.tenancy.right(listed, self.last_seen))
    }

    fn end(&mut self) {
        self.identity = Identity::Superseded;
        self.io.send(Output::Superseded);
    }

    /// Tells the ledger whatever the map does not show yet, and returns when to come back.
    pub(super) fn report(&mut self) -> Tick {
        let (outlooks, due) = self.outlooks();
        let commands: Vec<Command> =
            self.unreported().into_iter().chain(outlooks).chain(self.unbenchings()).collect();
        if commands.is_empty() {
            self.reported.clear();
            return due;
        }
        let now = self.io.now;
        if commands != self.reported && self.member().is_some() {
            self.report_due = self.report_due.min(self.reported_at + REPORT_DELAY);
        }
        if now >= self.report_due {
            (self.reported_at, self.report_due) = (now, now + REPORT_INTERVAL);
            for command in &commands {
                self.io.send_when_synced(Output::Ledger(command.clone()));
            }
            self.reported = commands;
            self.note_promise();
        }
        self.report_due.min(due)
    }

    /// S12: the outlooks that the map does not show, and when one may next change by itself.
    fn outlooks(&mut self) -> (Option<Command>, Tick) {
        let Some(member) = self.member() else { return (None, Tick::MAX) };
        let (mut shards, mut due) = (Vec::new(), Tick::MAX);
        for (&id, replica) in &mut self.replicas {
            // If a peer has passed on a newer view, the ledger is about to bring it too.
            let listed = self.map.shard(id).filter(|it| it.view_number == replica.view.view_number);
            let Some(listed) = listed.filter(|it| self.map.may_bench(it)) else { continue };
            let Some(seat) = replica.seat.and(listed.seat_of(member.node)) else { continue };
            let (outlook, changes) = replica.outlook(self.io.now, listed, &self.coordinator);
            due = due.min(changes);
            if outlook
                != (Outlook { misses: seat.misses, has_copied: seat.has_copied, returns: false })
            {
                shards.push((id, listed.view_number, outlook));
            }
        }
        ((!shards.is_empty()).then_some(Command::Observe { member, shards }), due)
    }

    fn unreported(&self) -> Vec<Command> {
        let node = self.io.me;
        let member = match self.identity {
            Identity::Started(member) => member,
            Identity::Checking(_) | Identity::Superseded => return Vec::new(),
            Identity::Starting(_) if self.is_forked => return Vec::new(),
            Identity::Starting(_) if self.right() != Right::Starts => return Vec::new(),
            Identity::Starting(nonce) => {
                let after = self.map.node(node).map_or(0, |entry| entry.incarnation);
                return vec![Command::Show { node, nonce, after, showing: self.showing().into() }];
            }
        };
        let (mut caught_up, mut closed) = (Vec::new(), Vec::new());
        for (&id, replica) in &self.replicas {
            let Some(listed) = self.map.shard(id).and_then(|s| s.seat_of(node)) else { continue };
            let view = replica.view.view_number;
            if matches!(replica.role, Role::Founded | Role::Voting)
                && listed.standing != Standing::CaughtUp
            {
                caught_up.push((id, view));
            }
            let recorded = listed.closed.max(replica.horizon());
            closed.extend(replica.closed().filter(|h| *h > recorded).map(|h| (id, view, h)));
        }
        let caught_up =
            (!caught_up.is_empty()).then_some(Command::CaughtUp { member, shards: caught_up });
        let closed = (!closed.is_empty()).then_some(Command::Closed { member, shards: closed });
        let awaited = self.map.heirs().iter().filter(|(_, heir)| heir.to == node && !heir.is_ready);
        let has_inherited = |id: &_| self.replicas.get(id).is_some_and(Replica::has_inherited);
        let shards = Vec::from_iter(awaited.map(|(id, _)| *id).filter(has_inherited));
        let ready = (!shards.is_empty()).then_some(Command::Ready { member, shards });
        caught_up.into_iter().chain(closed).chain(ready).collect()
    }

    /// The node votes in all its shards, and the ledger knows.
    pub fn is_ready(&self) -> bool {
        // Each seat in the map has a replica. Walking the map would cost more in a larger cluster.
        self.member().is_some()
            && !self.is_forked
            && self.replicas.iter().all(|(&shard, replica)| {
                let listed = self.map.shard(shard).and_then(|view| view.seat_of(self.io.me));
                listed.is_none_or(|seat| replica.votes() && seat.votes())
            })
    }
}
