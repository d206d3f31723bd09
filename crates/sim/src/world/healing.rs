//! The end of a run: the faults stop, and everything must finish without help.

use quietmeter_shardmap::{Bench, Command, NodeId, ShardId};
use quietmeter_store_core::{Node, Tick};

use super::World;
use super::network::Network;
use super::process::Input;
use crate::checker::{Verdict, ensure};
use crate::disk::SimDisk;
use crate::profile::Weather;

/// Long enough for a slow clock to wait out the longest back-off, and a round of sealed epochs.
const PATIENCE: Tick = 400_000;
/// Outlasts every late message.
pub(super) const QUIET: Tick = 17_000;

impl World {
    pub(super) fn heal(&mut self) -> Verdict {
        self.note(format_args!("HEALING"));
        self.healing = true;
        if self.profile.weather == Weather::Collapse {
            self.collapse()?;
        }
        self.network = Network::default();
        self.keepers.cuts.clear();
        self.zombies.clone().into_iter().for_each(|pid| self.end_zombie(pid));
        self.pass(QUIET.max(self.profile.outage))?;
        for pid in self.pids() {
            self.deliver(pid, Input::Overloaded(false))?;
        }
        self.finish_calls()?;
        self.serve_without_the_dead()?;
        if self.ledger.is_some() {
            self.heal_ledger()?;
        }
        let may_stay_shut = matches!(self.profile.weather, Weather::Ruin | Weather::Collapse)
            || (self.restores.met_benching && self.map.is_restoring());
        if may_stay_shut && !self.is_healthy() {
            self.try_everything_again()?;
            return self.reopen();
        }
        self.wait_for("every node to catch up", Self::is_healthy)?;
        self.wait_for("every heir to copy", |world| {
            world.map.heirs().values().all(|it| it.is_ready)
        })?;
        for (shard, heir) in self.map.heirs().clone() {
            self.invite(shard, heir.from, heir.to);
        }
        self.wait_for("every claim to be decided, though nobody asks", Self::is_at_rest)?;
        self.check_outcomes()?;

        self.apply(&Command::AnnounceHorizon(self.epoch - self.profile.lifetime));
        self.wait_for("the replicas to agree, and prune", Self::has_converged)?;
        self.pids().into_iter().for_each(|pid| self.report_links(pid));
        self.pass(1)?;
        self.check_refunds()?;
        if self.profile.has_homes() {
            self.heal_homes()?;
        }
        self.try_everything_again()?;
        self.check_service()
    }

    /// S12 and S13: dead nodes are covered wherever a majority votes. If they all are, the others
    /// can lose power and still come back with no help. Then the dead are started after all.
    fn serve_without_the_dead(&mut self) -> Verdict {
        let (dead, living): (Vec<NodeId>, Vec<NodeId>) =
            self.nodes().partition(|node| self.machine(*node).is_dead);
        if dead.is_empty() {
            return Ok(());
        }
        let are_ready = |world: &mut Self| {
            let is_ready =
                |store: &mut Node<SimDisk>| store.is_ready() && !store.storage().has_rot();
            living.iter().all(|node| world.store(*node).is_some_and(is_ready))
        };
        let are_covered = |world: &mut Self| {
            let mut seats = world.map.shards().flat_map(|(_, shard)| &shard.seats);
            seats.all(|seat| seat.bench == Bench::Covered || !dead.contains(&seat.member.node))
        };
        if matches!(self.profile.weather, Weather::Moving | Weather::Bereft) {
            self.wait_for("the living to serve beside the dead", are_ready)?;
        }
        let may_bench = self.map.shards().all(|(_, it)| it.has_view() && self.map.may_bench(it));
        if self.profile.benching && may_bench && self.ledger_is_at_rest() && are_ready(self) {
            self.wait_for("the dead to be covered", are_covered)?;
            living.iter().for_each(|node| self.kill_store(*node, 10));
            self.wait_for("the others to restart beside the dead", are_ready)?;
            self.counts.restarts_beside_the_dead += 1;
        }
        for node in dead {
            self.machine(node).is_dead = false;
            self.start_store(node)?;
        }
        self.pass(QUIET)
    }

    pub(super) fn pass(&mut self, time: Tick) -> Verdict {
        let end = self.now + time;
        while self.now < end {
            self.step()?;
        }
        Ok(())
    }

    pub(super) fn wait_for(&mut self, what: &str, done: impl Fn(&mut Self) -> bool) -> Verdict {
        let end = self.now + PATIENCE + self.profile.call;
        while !done(self) {
            ensure(self.now < end, || format!("waited in vain for {what}"))?;
            self.pass(100)?;
        }
        Ok(())
    }

    pub(super) fn finish_calls(&mut self) -> Verdict {
        self.wait_for("every call to end", |world| {
            world.calls.is_empty() && world.errands.is_empty()
        })
    }

    fn finish_errands(&mut self) -> Verdict {
        self.wait_for("every job to end", |world| world.errands.is_empty())
    }

    pub(super) fn is_healthy(&mut self) -> bool {
        self.map.nodes().count() == self.profile.nodes && !self.map.is_restoring() && self.serves()
    }

    /// Whether the nodes that have been added so far are healthy.
    pub(super) fn serves(&mut self) -> bool {
        let (version, listed) = (self.map.version(), self.map.nodes().count());
        self.pids().into_iter().all(|pid| self.process(pid).map.version() == version)
            && self.ledger_is_at_rest()
            && self.nodes().take(listed).all(|node| {
                self.store(node).is_some_and(|store| store.is_ready() && !store.storage().has_rot())
            })
    }

    fn is_at_rest(&mut self) -> bool {
        // A node keeps a shard that has moved away until its holders say that it is not needed.
        self.is_healthy()
            && self.nodes().all(|node| self.store(node).is_some_and(|s| s.open_records() == 0))
    }

    fn has_converged(&mut self) -> bool {
        let (map, nodes) = (self.map.clone(), Vec::from_iter(self.nodes()));
        map.shards().all(|(id, shard)| {
            let census = |node| {
                let store = self.store(node);
                let is_aside =
                    store.is_some_and(|it| it.shards_set_aside().any(|aside| aside == id));
                self.disk(node).census(id).filter(|_| !(is_aside && self.restores.has_happened()))
            };
            let censuses: Vec<_> = nodes.iter().copied().filter_map(census).collect();
            censuses.len() == shard.seats.len()
                && censuses.iter().all(|census| *census == censuses[0])
                && censuses[0].1 == map.announced_horizon()
        })
    }

    fn check_outcomes(&self) -> Verdict {
        for (number, ticket) in self.checker.tickets.iter().enumerate() {
            ensure(ticket.ran.is_none() || ticket.settlement.is_some(), || {
                format!("ticket {number} ran and was never settled")
            })?;
            let must_run = self.profile.weather == Weather::Calm
                && !ticket.interrupted
                && !self.has_home(number);
            ensure(!must_run || ticket.ran.is_some(), || format!("ticket {number} never ran"))?;
        }
        Ok(())
    }

    /// Every settlement within the lifetime can be fetched, and an audit counts them all.
    fn check_refunds(&mut self) -> Verdict {
        let (refused, mut due) = (self.counts.refused, Vec::new());
        for number in 0..self.checker.tickets.len() {
            if self.checker.tickets[number].settlement.is_some() {
                // A settlement on a disk is as binding as one that was signed.
                self.checker.tickets[number].signed = true;
                due.push(number);
            }
        }
        due.into_iter().try_for_each(|number| self.look_up(number))?;
        self.read_every_page()?;
        self.shards().try_for_each(|shard| self.audit(shard))?;
        self.finish_errands()?;
        ensure(self.counts.refused == refused, || {
            "a healed cluster refused a look-up or audit".into()
        })
    }

    pub(super) fn try_everything_again(&mut self) -> Verdict {
        for number in 0..self.checker.tickets.len() {
            if !self.checker.tickets[number].is_given_up {
                self.look_up(number)?;
                self.spend(number)?;
            }
        }
        self.finish_errands()
    }

    pub(super) fn check_service(&mut self) -> Verdict {
        for shard in self.shards() {
            let number = self.issue(shard, self.epoch);
            self.spend(number)?;
            self.wait_for("a fresh spend to be served", |world| {
                let ticket = &world.checker.tickets[number];
                ticket.ran.is_some() && ticket.signed
            })?;
        }
        Ok(())
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.profile.shards.into()).map(ShardId)
    }
}
