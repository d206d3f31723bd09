//! What must come of homes and their tickets once the faults have stopped.

use quietmeter_shardmap::{HomeState, ShardId, home_horizon};
use quietmeter_store_core::limits::CLOSING_HEEDED_AFTER;

use super::WATCH_HOLD;
use crate::checker::{Verdict, ensure};
use crate::world::World;

impl World {
    /// Each region has a home whose replicas agree and prune, and no money is stuck at any.
    pub(in crate::world) fn heal_homes(&mut self) -> Verdict {
        self.wait_for("each region to have a home", Self::has_all_homes)?;
        self.wait_for("the homes' replicas to agree, and prune", Self::homes_have_converged)?;
        // Each gateway times a closing by its own clock (H7).
        let rates = self.gateways.clone().into_iter().map(|it| self.process(it).rate);
        let slowest = rates.fold(100, u64::min);
        self.pass(CLOSING_HEEDED_AFTER * 100 / slowest + 2 * WATCH_HOLD)?;
        // As a wallet does: it sends its last spend again, and then cancels.
        for cancels in [false, true] {
            for ticket in self.stuck_tickets() {
                let last = self.homes.residents[&ticket].spends.last().cloned();
                let (terms, work) =
                    last.filter(|_| !cancels).unwrap_or_else(|| self.prove(ticket, false));
                self.offer(ticket, terms, work)?;
            }
            self.finish_calls()?;
        }
        let stuck = self.stuck_tickets();
        ensure(stuck.is_empty(), || format!("tickets {stuck:?} cannot get their refunds"))?;

        let (ticket, early) = (self.issue(ShardId(0), self.epoch), self.counts.homes.early);
        let home = self.dice.pick(&Vec::from_iter(self.map.homes().map(|(name, _)| name)));
        self.house(ticket, home);
        let (terms, work) = self.prove(ticket, true);
        self.offer(ticket, terms, work)?;
        self.finish_calls()?;
        let is_served =
            self.homes.residents[&ticket].runs == 1 && self.checker.tickets[ticket].signed;
        // The first call after a failed second claim waits (H4).
        let is_quick = self.counts.homes.early > early || !self.profile.refuses_nothing();
        ensure(is_served && is_quick, || "a healed home did not start a fresh call".into())
    }

    /// Those with a home that are within their lifetime, and have no refund ticket. A wallet that makes
    /// up a name must wait until the map has passed it.
    fn stuck_tickets(&self) -> Vec<usize> {
        let is_stuck = |number: &usize| {
            let ticket = &self.checker.tickets[*number];
            let is_ahead = self.map.home(self.homes.residents[number].home) == HomeState::Unseen;
            !ticket.signed && !is_ahead && ticket.born >= self.map.announced_horizon()
        };
        self.homes.residents.keys().copied().filter(is_stuck).collect()
    }

    fn homes_have_converged(&mut self) -> bool {
        let (map, horizon) = (self.map.clone(), home_horizon(self.epoch));
        map.homes().flat_map(|(_, site)| site.shards()).all(|(id, shard)| {
            let censuses = Vec::from_iter(shard.nodes().map(|node| self.disk(node).census(id)));
            let is_pruned = censuses[0].as_ref().is_some_and(|(_, below)| *below == horizon);
            is_pruned && censuses.iter().all(|census| *census == censuses[0])
        })
    }
}
