//! Which seats of homes to move next. They stay in their region, and spread over its zones.
//!
//! They hold only a few epochs, so they need no heir (S25). Any one shard's outage closes the home, so to
//! move them in turn would only prolong that risk.

use std::cmp::Reverse;

use super::Planner;
use crate::limits::{HOME_COPIES_PER_NODE, MOVES_PER_PLAN};
use crate::{Move, NodeId, Site, Standing};

impl Planner<'_> {
    /// Off dead and draining nodes, and if all `is_calm`, across zones and towards even loads.
    pub(super) fn tend_home(&mut self, site: &Site, is_calm: bool) {
        let (zones, mut hosts) = (self.map.zones(), self.map.hosts(&site.region));
        hosts.retain(|node| self.targets.contains(node) && !self.is_full(*node));
        let mut loads = vec![0_usize; self.map.nodes.len()];
        let mut copies = loads.clone();
        for seat in site.shards().flat_map(|(_, shard)| &shard.seats) {
            let node = seat.member.node.0 as usize;
            loads[node] += 1;
            copies[node] += usize::from(seat.standing == Standing::Copying);
        }
        // Those that are halfway go first.
        let mut shards = Vec::from_iter(site.shards());
        shards.sort_by_key(|(_, shard)| !shard.has_benched());
        for (id, shard) in shards {
            let is_up = |node| self.liveness.is_up(node);
            let is_tidy = is_calm && shard.is_caught_up() && shard.nodes().all(is_up);
            let step_from = |from: NodeId| {
                let others = Vec::from_iter(shard.nodes().filter(|node| *node != from));
                let crowd = |node| zones.held(&others, zones.of(node));
                let load = |node: NodeId| loads[node.0 as usize];
                let free = hosts.iter().copied().filter(|node| shard.seat_of(*node).is_none());
                let to = free.min_by_key(|node| (crowd(*node), load(*node)))?;
                let is_better = (crowd(to), load(to) + 1) < (crowd(from), load(from));
                let is_due = self.is_leaving(from)
                    || !shard.open && !is_up(from)
                    || is_tidy && is_better && !(shard.has_benched() && shard.is_active(from));
                let may_go = self.may_move(shard, from)
                    && (!is_up(from) || self.may_begin(shard))
                    && !(shard.open && copies[to.0 as usize] >= HOME_COPIES_PER_NODE);
                let step = self.step(id, from, to).filter(|_| is_due && may_go)?;
                Some(Move { step, shard: id, from, to })
            };
            // A node that is down goes first, since a move of any other would stop the shard.
            let seated = Vec::from_iter(shard.nodes());
            let mut nodes = seated.clone();
            nodes.sort_by_key(|&node| {
                let load = Reverse(loads[node.0 as usize]);
                let crowd = Reverse(zones.held(&seated, zones.of(node)));
                (is_up(node), shard.is_active(node), !self.is_leaving(node), crowd, load)
            });
            let next = nodes.into_iter().find_map(step_from);
            if let Some(step) = next.filter(|_| self.moves.len() < MOVES_PER_PLAN) {
                let [from, to] = [step.from, step.to].map(|node| node.0 as usize);
                (loads[from], loads[to]) = (loads[from] - 1, loads[to] + 1);
                copies[to] += 1;
                self.moves.push(step);
            }
        }
    }
}
