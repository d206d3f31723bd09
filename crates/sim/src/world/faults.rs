//! Breaks things, as far as the fault budget allows.

use quietmeter_ledger_core::keeping::KEEPERS;
use quietmeter_shardmap::{Bench, Command, Member, NodeId, Outlook, ShardId, Standing};
use quietmeter_store_core::Tick;
use quietmeter_store_core::limits::RETURN_PATIENCE;

use super::process::{Input, Pid};
use super::{Event, World};
use crate::checker::Verdict;
use crate::disk::SimDisk;
use crate::profile::{Fault, Weather};

const YEAR: Tick = 365 * 24 * 3_600_000;
/// A longer run loses disks only so near its end.
const LOSING_DISKS: Tick = 20_000;
const MAX_BACKUPS: usize = 3;
const MAX_ZOMBIES: usize = 3;

impl World {
    pub(super) fn inject(&mut self) {
        let waits = match self.profile.weather {
            Weather::Rolling => !self.is_healthy(),
            Weather::Frayed => self.was_just_cut(),
            _ => false,
        };
        if waits || self.profile.faults.is_empty() {
            return;
        }
        let fault = self.dice.pick(&self.profile.faults);
        let node = NodeId(self.dice.below(self.profile.nodes) as u32);
        let outage = self.dice.between(0..=self.profile.outage);
        let happened = match fault {
            Fault::EmptyDisk | Fault::OutdatedDisk
                if self.now + LOSING_DISKS < self.profile.duration =>
            {
                false
            }
            Fault::EmptyDisk
            | Fault::StaleDisk
            | Fault::OutdatedDisk
            | Fault::Zombie
            | Fault::FlippedBitInTable
            | Fault::FlippedBitInLog => self.may_damage(node) && self.damage(fault, node, outage),
            Fault::FalseAlarm => self.raise_false_alarm(node, outage),
            Fault::Death => self.kill_for_good(node),
            Fault::MoveShard => self.move_shard(node).is_some(),
            Fault::Stranding => self.strand_newcomer(node, outage),
            Fault::Drain => self.drain_or_add(node),
            Fault::Vouch => self.vouch(node).is_some(),
            Fault::LedgerRestore => self.restore_ledger(),
            _ if Fault::OF_REGIONS.contains(&fault) => self.strike_region(fault, node, outage),
            _ => {
                self.disturb(fault, node, outage);
                true
            }
        };
        if happened {
            self.note(format_args!("FAULT {fault:?}, node {node}, for {outage} ms"));
            *self.counts.faults.entry(fault).or_default() += 1;
        }
    }

    /// The faults that come free.
    fn disturb(&mut self, fault: Fault, node: NodeId, outage: Tick) {
        let (pids, until) = (self.pids(), self.now + outage);
        let pid = self.dice.pick(&pids);
        match fault {
            Fault::Crash => self.kill_store(node, outage),
            Fault::CleanStop => {
                self.stop_store(node, outage);
                // The disk of a stopped node is the one that operators copy.
                if self.dice.percent(50) {
                    self.back_up(node);
                }
            }
            Fault::FullDisk => self.machine(node).full_until = until,
            Fault::HungSync => self.machine(node).hung_until = until,
            Fault::NoRoom => self.machine(node).cramped_until = until,
            Fault::PowerCut => {
                for node in self.nodes() {
                    let outage = self.dice.between(0..=outage);
                    self.kill_store(node, outage);
                }
            }
            Fault::OneWayCut => {
                let inward = self.dice.percent(50);
                for other in pids {
                    if self.dice.percent(60) {
                        let link = if inward { (other, pid) } else { (pid, other) };
                        self.network.cuts.insert(link, until);
                    }
                }
            }
            Fault::Partition => self.partition(&pids, until),
            Fault::Pause => self.process(pid).paused_until = until,
            Fault::ClockJump => {
                let jump = if self.dice.percent(20) { YEAR } else { self.dice.span(30_000) };
                self.process(pid).offset += jump;
                self.schedule(0, Event::Input(pid, Input::Tick));
            }
            Fault::Overload => {
                self.schedule(0, Event::Input(pid, Input::Overloaded(true)));
                self.schedule(outage + 1, Event::Input(pid, Input::Overloaded(false)));
            }
            Fault::LedgerOutage => self.network.ledger_down_until = until,
            Fault::LedgerRestart => {
                let (marks, disk) = (self.marks.clone(), self.ledger().disk.clone());
                self.restart_ledger(disk);
                self.marks = marks;
            }
            Fault::LedgerRollback => self.roll_ledger_back(),
            Fault::KeeperOutage => self.cut_keepers(75, until),
            Fault::LostLists => self.lose_lists(),
            Fault::CutLink => self.cut_link(pid, node, outage),
            Fault::ShortCut => self.cut_gateway_off(outage),
            _ => self.crash_gateway(),
        }
    }

    fn kill_for_good(&mut self, node: NodeId) -> bool {
        let dead = self.machines.iter().filter(|machine| machine.is_dead).count();
        if dead >= self.profile.replicas / 2 || self.machine(node).is_dead {
            return false;
        }
        self.kill_store(node, 0);
        self.machine(node).is_dead = true;
        true
    }

    fn raise_false_alarm(&mut self, node: NodeId, outage: Tick) -> bool {
        if let Ok(pid) = self.machine(node).running
            && self.dice.percent(70)
        {
            self.network.ledger_cuts.insert(pid, self.now + outage);
        }
        let map = self.map.clone();
        for (id, shard) in map.all_shards() {
            let Some(at) = shard.nodes().position(|seated| seated == node) else { continue };
            let outlook = Outlook { misses: 1 << at, ..Outlook::default() };
            for seat in shard.seats.iter().filter(|seat| seat.member.node != node) {
                let shards = vec![(id, shard.view_number, outlook)];
                self.apply(&Command::Observe { member: seat.member, shards });
            }
        }
        self.map.version() > map.version()
    }

    /// Two sides, of which one has the ledger.
    fn partition(&mut self, pids: &[Pid], until: Tick) {
        let (far, near): (Vec<Pid>, Vec<Pid>) = pids.iter().partition(|_| self.dice.percent(40));
        self.separate(&far, &near, until);
    }

    /// The ledger is `near`.
    pub(super) fn separate(&mut self, far: &[Pid], near: &[Pid], until: Tick) {
        for &a in far {
            self.network.ledger_cuts.insert(a, until);
            self.network.cuts.extend(near.iter().flat_map(|&b| [((a, b), until), ((b, a), until)]));
        }
    }

    fn damage(&mut self, fault: Fault, node: NodeId, outage: Tick) -> bool {
        let disk = match fault {
            Fault::FlippedBitInTable => {
                self.disk(node).rot_one();
                return self.disk(node).has_rot();
            }
            Fault::Zombie => return self.clone_process(node, outage),
            Fault::EmptyDisk => SimDisk::blank(self.dice.fork()),
            _ => {
                let at = self.dice.below(MAX_BACKUPS);
                let Some((copied_at, mut old)) = self.machine(node).backups.get(at).cloned() else {
                    return false;
                };
                old.kill();
                if fault == Fault::OutdatedDisk && !self.is_outdated(node, copied_at, &old) {
                    return false;
                }
                if fault == Fault::FlippedBitInLog {
                    old.forget_progress();
                }
                old
            }
        };
        self.kill_store(node, outage);
        *self.disk(node) = disk;
        self.mark_damaged(node);
        true
    }

    fn clone_process(&mut self, node: NodeId, outage: Tick) -> bool {
        let Ok(pid) = self.machine(node).running else { return false };
        // A start of the old process that reached the ledger later would make the new one the zombie.
        let nonce = self.process(pid).nonce;
        if nonce.and_then(|nonce| self.map.started(node, nonce)).is_none() {
            return false;
        }
        if self.zombies.len() == MAX_ZOMBIES {
            self.end_zombie(*self.zombies.first().expect("there are some"));
        }
        self.leave_keeper_behind(node);
        let mut copy = self.disk(node).clone();
        copy.kill();
        self.machine(node).running = Err(copy);
        self.zombies.insert(pid);
        if self.dice.percent(80) {
            self.network.ledger_cuts.insert(pid, Tick::MAX);
        }
        self.mark_damaged(node);
        self.schedule(outage / 4, Event::StartStore(node));
        true
    }

    fn move_shard(&mut self, to: NodeId) -> Option<()> {
        let shard = ShardId(self.dice.below(self.profile.shards as usize) as u64);
        let seat = self.dice.below(self.profile.replicas);
        let from = self.map.shard(shard).expect("it exists").seats[seat].member.node;
        let heir = self.map.heirs().get(&shard).copied();
        self.counts.heirs += u64::from(heir.is_some_and(|heir| heir.is_ready));
        let to = heir.filter(|_| self.dice.percent(70)).map_or(to, |heir| heir.to);
        let moved = self.move_seat(shard, from, to);
        let next = NodeId(self.dice.below(self.profile.nodes) as u32);
        let seats = &self.map.shard(shard).expect("it exists").seats;
        self.invite(shard, seats[seat].member.node, next);
        moved
    }

    fn strand_newcomer(&mut self, node: NodeId, outage: Tick) -> bool {
        let covered = self.map.shards().find_map(|(id, shard)| {
            Some((id, shard.seats.iter().find(|seat| seat.bench == Bench::Covered)?.member.node))
        });
        let Some((shard, from)) = covered else { return self.raise_false_alarm(node, outage) };
        let has_moved = self.move_seat(shard, from, node).is_some();
        if has_moved {
            self.network.ledger_down_until = self.now + 2 * RETURN_PATIENCE + outage;
        }
        has_moved
    }

    fn move_seat(&mut self, shard: ShardId, from: NodeId, to: NodeId) -> Option<()> {
        // Damage that has yet to take effect would hit the new seat after it had been counted as sound.
        let incarnation = self.map.node(to)?.incarnation;
        let ailing = self.disk(to).has_rot() || incarnation <= self.machine(to).damaged_at;
        let is_spared = shard != KEEPERS || self.keepers_can_spare(from);
        if ailing || !is_spared || self.damaged_beside(shard, from) >= self.profile.budget() {
            return None;
        }
        let before = self.map.version();
        self.apply(&Command::Replace { shard, from, to });
        self.has_unkept_move |= self.map.is_announced(shard);
        (self.map.version() > before).then_some(())
    }

    fn vouch(&mut self, node: NodeId) -> Option<()> {
        let shards = self.restores.shards_of(node);
        let incarnation = self.map.node(node)?.incarnation;
        let before = self.map.version();
        if self.map.is_kept(incarnation)
            && shards.into_iter().all(|shard| !self.is_damaged(shard, node))
        {
            self.apply(&Command::Vouch(Member { node, incarnation }));
        }
        (self.map.version() > before).then_some(())
    }

    pub(super) fn mark_damaged(&mut self, node: NodeId) {
        self.machine(node).damaged = self.restores.shards_of(node).into_iter().collect();
        // A restore that is put back serves lower versions than those in which the node last caught up.
        let shards = self.restores.shards_of(node).into_iter();
        let views = shards.map(|shard| self.restores.seating(shard).view_number);
        self.machine(node).damaged_at = views.fold(self.served_map().version(), u64::max);
        self.damage_keeper(node);
    }

    /// Damage ends when a process that started after it has caught up.
    pub(super) fn note_repairs(&mut self) {
        for (node, machine) in self.nodes().zip(&mut self.machines) {
            machine.damaged.retain(|shard| {
                let seat = self.restores.seating(*shard).seat_of(node);
                seat.is_some_and(|s| {
                    s.standing != Standing::CaughtUp || s.member.incarnation <= machine.damaged_at
                })
            });
        }
    }

    /// A waiver says nothing of the next cover.
    pub(super) fn note_ended_covers(&mut self) {
        self.waived.retain(|shard| {
            self.restores.seating(*shard).seats.iter().any(|seat| seat.bench == Bench::Covered)
        });
    }

    fn is_damaged(&mut self, shard: ShardId, node: NodeId) -> bool {
        let seat = self.restores.seating(shard).seat_of(node);
        seat.is_some_and(|seat| seat.standing == Standing::Copying)
            || self.machine(node).damaged.contains(&shard)
            || self.disk(node).has_rot()
    }

    /// S13: a covered seat's damage does not count, unless a process that has not met it could still
    /// end the cover, or another seat has waived it (S21).
    fn is_excused(&mut self, shard: ShardId, node: NodeId) -> bool {
        let seat = *self.restores.seating(shard).seat_of(node).expect("it has a seat");
        seat.bench == Bench::Covered
            && !self.waived.contains(&shard)
            && seat.member.incarnation > self.machine(node).damaged_at
            && !self.disk(node).has_rot()
            && !self.map.is_restoring()
            && self.map.is_kept(self.restores.seating(shard).view_number)
    }

    fn damaged_beside(&mut self, shard: ShardId, node: NodeId) -> usize {
        let seats = self.restores.seating(shard).seats.clone();
        let others = seats.iter().map(|seat| seat.member.node).filter(|other| *other != node);
        others.filter(|it| self.is_damaged(shard, *it) && !self.is_excused(shard, *it)).count()
    }

    pub(super) fn may_damage(&mut self, node: NodeId) -> bool {
        self.may_damage_in(node, |_| true)
    }

    /// Whether the shards that `count` can bear it.
    pub(super) fn may_damage_in(&mut self, node: NodeId, count: fn(&ShardId) -> bool) -> bool {
        let mut shards = self.restores.shards_of(node);
        shards.retain(count);
        self.has_unkept_move &= !self.ledger_is_at_rest();
        shards.into_iter().all(|shard| self.damaged_beside(shard, node) < self.profile.budget())
            && self.keepers_can_spare(node)
            && !self.has_unkept_move
    }

    fn back_up(&mut self, node: NodeId) {
        let (backup, at) = ((self.now, self.disk(node).clone()), self.dice.below(MAX_BACKUPS));
        let backups = &mut self.machine(node).backups;
        backups.resize(MAX_BACKUPS, backup.clone());
        backups[at] = backup;
    }

    /// What goes on in the background of a real cluster.
    pub(super) fn upkeep(&mut self) -> Verdict {
        if self.ledger.is_some() {
            self.attend_ledger();
        }
        self.publish_map();
        if self.profile.faults.contains(&Fault::LedgerRestore) {
            self.operate();
        }
        if self.profile.has_homes() {
            self.tend_homes();
        }
        if self.profile.weather == Weather::Moving && !self.healing {
            self.control();
        }
        let pid = self.dice.pick(&self.pids());
        self.report_links(pid);
        let node = NodeId(self.dice.below(self.profile.nodes) as u32);
        if self.dice.percent(30) && !self.healing {
            self.back_up(node);
        }
        let Ok(pid) = self.machine(node).running else { return Ok(()) };
        if self.dice.percent(30) {
            self.disk(node).seal_one();
        }
        if self.dice.percent(30) {
            let writes = self.disk(node).writes();
            self.disk(node).sync(writes);
        }
        let now = self.now;
        let clock = self.process(pid).clock(now);
        if let Some(damaged) = self.disk(node).rot() {
            self.store(node).expect("it runs").on_damage(clock, damaged);
        }
        self.drain(pid)
    }
}
