//! Loses, delays, repeats and reorders messages, and cuts links.

use std::collections::BTreeMap;

use quietmeter_shardmap::{Command, MarkReport, NodeId};
use quietmeter_store_core::Tick;

use super::process::{Input, Pid};
use super::{Event, World};

/// Late enough to outlive several restarts and horizons.
const LATEST: Tick = 16_000;

#[derive(Default)]
pub(super) struct Network {
    /// Until when nothing gets from the first process to the second.
    pub cuts: BTreeMap<(Pid, Pid), Tick>,
    /// Until when a process and the ledger do not hear each other.
    pub ledger_cuts: BTreeMap<Pid, Tick>,
    pub ledger_down_until: Tick,
}

impl World {
    /// After how long each copy of a message arrives.
    pub(super) fn fates(&mut self) -> impl Iterator<Item = Tick> + use<> {
        let rough = !self.healing;
        let lost = rough && self.dice.percent(self.profile.lost);
        let late = rough && self.dice.percent(self.profile.late);
        let repeated = rough && self.dice.percent(self.profile.repeated);
        let delay =
            if late { self.dice.span(LATEST) } else { self.dice.between(1..=self.profile.latency) };
        (!lost).then_some(delay).into_iter().chain(repeated.then(|| self.dice.span(LATEST)))
    }

    pub(super) fn is_cut(&self, from: Pid, to: Pid) -> bool {
        self.network.cuts.get(&(from, to)).is_some_and(|until| *until > self.now)
    }

    pub(super) fn send(&mut self, from: Pid, to: Pid, input: Input) {
        if !self.is_cut(from, to) {
            let is_far = self.profile.has_homes() && self.region_of(from) != self.region_of(to);
            let distance = if is_far { self.dice.between(0..=self.profile.distance) } else { 0 };
            for delay in self.fates() {
                self.schedule(distance + delay, Event::Input(to, input.clone()));
            }
        }
    }

    /// A node's address may lead to any process that runs under its name.
    pub(super) fn send_to_node(&mut self, from: Pid, to: NodeId, input: Input) {
        let zombies = self.zombies.iter().copied().filter(|pid| self.node_of(*pid) == Some(to));
        let mut reachable: Vec<Pid> = zombies.collect();
        reachable.extend(self.machine(to).running.as_ref().ok());
        reachable.retain(|pid| !self.is_cut(from, *pid));
        if !reachable.is_empty() {
            let to = self.dice.pick(&reachable);
            self.send(from, to, input);
        }
    }

    pub(super) fn hears_ledger(&self, pid: Pid) -> bool {
        let until = self.network.ledger_cuts.get(&pid).copied().unwrap_or(0);
        until.max(self.network.ledger_down_until) <= self.now
    }

    pub(super) fn send_to_ledger(&mut self, from: Pid, command: &Command) {
        // A zombie that started again would be a second clone, outside the budget's control.
        let starts = matches!(command, Command::Start { .. } | Command::Show { .. });
        let revives = starts && self.zombies.contains(&from);
        if self.hears_ledger(from) && !revives {
            for delay in self.fates() {
                self.schedule(delay, Event::Ledger(command.clone()));
            }
        }
    }

    pub(super) fn send_mark(&mut self, from: Pid, report: MarkReport) {
        if self.hears_ledger(from) {
            self.fates().for_each(|delay| self.schedule(delay, Event::Mark(from, report)));
        }
    }

    pub(super) fn send_from_ledger(&mut self, to: Pid, input: Input) {
        if self.hears_ledger(to) {
            self.fates().for_each(|delay| self.schedule(delay, Event::Input(to, input.clone())));
        }
    }

    /// Offers the map to every process that lacks it.
    pub(super) fn publish_map(&mut self) {
        for pid in self.pids() {
            if self.ledger.is_some() {
                self.offer_map(pid);
            } else if self.process(pid).map.version() < self.map.version() {
                self.send_from_ledger(pid, Input::Map(self.map.clone().into()));
            }
        }
    }

    /// Amid faults, no process has measured how far another region is.
    fn as_measured(&mut self, by: Pid, peer: Option<Pid>, near: Tick) -> Tick {
        let is_far = peer.is_some_and(|peer| self.region_of(peer) != self.region_of(by));
        match self.healing && self.profile.has_homes() && is_far {
            true => (near + self.profile.distance) * self.process(by).rate / 100,
            false => near,
        }
    }

    /// Tells a process which links are up, as its transport would sooner or later.
    pub(super) fn report_links(&mut self, pid: Pid) {
        for node in self.nodes() {
            let zombie = self.zombies.iter().any(|pid| self.node_of(*pid) == Some(node));
            let peer = self.machine(node).running.as_ref().ok().copied();
            let up = zombie || peer.is_some_and(|peer| !self.is_cut(peer, pid));
            let round_trip = up.then(|| self.dice.between(0..=2 * self.profile.latency));
            let round_trip = round_trip.map(|near| self.as_measured(pid, peer, near));
            if peer != Some(pid) {
                self.schedule(0, Event::Input(pid, Input::Link(node, round_trip)));
            }
        }
    }
}
