//! Plays the operator who gives up lost disks, and holds the shards to what the command says (S16).

use std::collections::BTreeMap;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{Command, NodeId};
use quietmeter_store_core::reopening::{Prospect, prospect};
use quietmeter_store_core::wide::is_wide;
use quietmeter_store_core::{Kind, ReplicaAnswer, Reply, Slot, Storage, Trust};

use super::World;
use super::healing::QUIET;
use super::network::Network;
use super::process::{Input, Pid};
use crate::checker::{Checker, Ticket, Verdict, ensure};
use crate::disk::SimDisk;
use crate::profile::Weather;

impl World {
    /// Loses a majority of the disks, soon after the survivors have had their chance to copy them. Or it loses the
    /// ledger with them, and the survivors start only once that is restored.
    pub(super) fn collapse(&mut self) -> Verdict {
        let lull = self.dice.between(0..=self.profile.outage);
        if self.dice.percent(50) {
            for pid in self.pids() {
                self.process(pid).paused_until = self.now + lull;
            }
        }
        self.pass(lull)?;
        let loses_ledger = self.dice.clone().percent(30);
        if !loses_ledger {
            self.network = Network::default();
            let chance = self.dice.between(0..=QUIET);
            self.pass(chance)?;
        }
        let (count, first) = (self.profile.nodes, self.dice.below(self.profile.nodes));
        for node in (first..=first + count / 2).map(|at| NodeId((at % count) as u32)) {
            self.kill_store(node, 100);
            *self.disk(node) = SimDisk::blank(self.dice.fork());
            self.mark_damaged(node);
        }
        if loses_ledger {
            self.nodes().for_each(|node| self.kill_store(node, 100));
            self.restore_now();
            self.network = Network::default();
            self.wait_for("the store nodes to show their views", |it| !it.map.awaits_nodes())?;
            self.pass(QUIET)?;
            for shard in self.map.unwitnessed() {
                self.apply(&Command::Reopen { shard, view: 0, lost: Vec::new() });
            }
        }
        Ok(())
    }

    /// A shard with any whole disk left serves again. It still has all that that disk had filed, and
    /// every call that ended before its window or that a gateway has handed over (S29).
    pub(super) fn reopen(&mut self) -> Verdict {
        self.finish_calls()?;
        self.pass(QUIET)?;
        let (map, mut commands, mut kept) = (self.map.clone(), Vec::new(), Vec::new());
        let (mut filed, mut reopened) = (Vec::new(), BTreeMap::new());
        for (id, shard) in map.shards() {
            let mut said = BTreeMap::new();
            for node in shard.nodes() {
                let Ok(pid) = self.machine(node).running else { continue };
                let now = self.now;
                let now = self.process(pid).clock(now);
                let store = self.store(node).expect("it runs");
                said.extend(store.inspect(now, id).map(|inspection| (node, inspection)));
            }
            match prospect(id, shard, |node| said.get(&node)) {
                Prospect::Recovers => {}
                Prospect::Reopens { command, survivors, window } => {
                    commands.push(command);
                    reopened.insert(id, survivors);
                    // A slow clock makes the window too short.
                    let window = window.filter(|_| !self.profile.skew).unwrap_or(self.now);
                    let promised = self.checker.tickets.iter().filter(|ticket| {
                        ticket.slot.shard == id
                            && ticket.ended.is_some_and(|at| at + window < self.now)
                    });
                    filed.extend(promised.filter_map(|it| Some((it.slot, it.settlement.clone()?))));
                }
                Prospect::Unknown(_) | Prospect::Gone => return Ok(()),
            }
            let whole = said.iter().filter(|(_, inspection)| inspection.trust > Trust::Blank);
            kept.extend(whole.map(|(node, _)| (id, *node)));
        }
        // Rot that has yet to be found would take a survivor too.
        let rots = self.nodes().any(|node| self.disk(node).has_rot());
        if commands.is_empty() || rots || !self.profile.benching {
            return Ok(());
        }
        let mut claimed = Vec::new();
        for (&id, survivors) in &reopened {
            let is_lossless = self.call_roll(survivors)? && !self.profile.skew;
            self.counts.lossless += u64::from(is_lossless);
            // Amid other faults, a survivor may have passed notices over while it was being filled.
            let has_told = |pid: &Pid| {
                self.profile.weather == Weather::Collapse && self.gateways.contains(pid)
            };
            for ticket in self.checker.tickets.iter().filter(|it| it.slot.shard == id) {
                if ticket.signed && (is_lossless || ticket.signers.iter().any(has_told)) {
                    filed.extend(ticket.settlement.clone().map(|it| (ticket.slot, it)));
                } else if let Some(terms) = &ticket.ran
                    && terms.kind == Kind::Call
                    && !is_wide(&(terms.floor..=terms.epoch))
                    && (is_lossless || ticket.winner.iter().any(has_told))
                {
                    claimed.push((ticket.slot, terms.floor));
                }
            }
        }
        self.counts.remembered += filed.len() as u64;
        for slot in self.checker.tickets.iter().map(|ticket| ticket.slot).collect::<Vec<_>>() {
            for &(_, node) in kept.iter().filter(|(shard, _)| *shard == slot.shard) {
                let found = self.disk(node).find(slot, 0..=Epoch::MAX).expect("nothing has rot");
                filed.extend(found.map(|settlement| (slot, settlement)));
            }
        }
        let mut given_up = Vec::new();
        for ticket in &mut self.checker.tickets {
            ticket.is_given_up = reopened.contains_key(&ticket.slot.shard)
                && filed.iter().all(|(slot, _)| *slot != ticket.slot);
            given_up.extend(ticket.is_given_up.then_some(ticket.slot));
        }
        self.nodes().for_each(|node| self.disk(node).given_up = given_up.clone());
        commands.iter().for_each(|command| self.apply(command));
        self.counts.reopened += commands.len() as u64;
        self.wait_for("the reopened shards to catch up", Self::is_healthy)?;
        self.pass(QUIET)?;
        for (slot, settlement) in filed {
            let shard = self.map.shard(slot.shard).expect("it exists").clone();
            let holds = |node: &NodeId| {
                self.disk(*node).find(slot, 0..=Epoch::MAX) == Ok(Some(settlement.clone()))
            };
            let is_kept = shard.nodes().filter(holds).count() >= shard.majority();
            ensure(is_kept || settlement.epoch < self.map.announced_horizon(), || {
                format!("a reopened shard forgot ticket {}", Checker::number(slot))
            })?;
        }
        for (slot, floor) in claimed {
            let is_kept = self.is_filed(slot) || floor < self.map.announced_horizon();
            ensure(is_kept, || format!("a reopened shard forgot run {}", Checker::number(slot)))?;
        }
        for number in 0..self.checker.tickets.len() {
            let Ticket { slot, signed, is_given_up, .. } = self.checker.tickets[number];
            let is_due = signed && is_given_up && !self.is_expired(number);
            self.counts.forgotten += u64::from(is_due && !self.is_filed(slot));
        }
        self.pids().into_iter().for_each(|pid| self.report_links(pid));
        self.try_everything_again()?;
        self.check_service()
    }

    /// Has every gateway hand its backlog to these nodes, and returns whether all are sure of them.
    fn call_roll(&mut self, survivors: &[NodeId]) -> Result<bool, String> {
        self.present.clear();
        for pid in self.gateways.clone() {
            self.report_links(pid);
            for &node in survivors {
                let call = Reply { tag: 0, view: 0, answer: ReplicaAnswer::RollCall };
                self.deliver(pid, Input::Reply(node, call))?;
            }
        }
        let all = self.gateways.len() * survivors.len();
        self.wait_for("the gateways to hand over", |world| world.present.len() == all)?;
        Ok(all > 0 && self.present.values().all(|is_sure| *is_sure))
    }

    fn is_filed(&mut self, slot: Slot) -> bool {
        let nodes = Vec::from_iter(self.map.shard(slot.shard).expect("it exists").nodes());
        nodes.into_iter().any(|it| matches!(self.disk(it).find(slot, 0..=Epoch::MAX), Ok(Some(_))))
    }
}
