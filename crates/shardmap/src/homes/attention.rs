//! What an operator should know about homes, and what to do about it.

use std::collections::BTreeSet;

use quietmeter_protocol::Home;

use super::founder::{has_majority, lacks_room, regions, serving_in, up_in};
use crate::attention::list;
use crate::limits::HOME_REGIONS;
use crate::{Concern, Duty, Liveness, NodeId, Patience, Severity, ShardMap};

impl ShardMap {
    /// The serving nodes that are up, and have yet to report their disks. A home would leave them out, so none is founded.
    pub fn unfit_for_homes(&self, liveness: &Liveness) -> BTreeSet<NodeId> {
        let serving = self.nodes().filter(|(_, it)| it.duty == Duty::Serving && it.incarnation > 0);
        serving
            .map(|(id, _)| id)
            .filter(|id| liveness.is_up(*id) && self.room(*id).is_none())
            .collect()
    }

    /// The regions that are large enough for a home, and have no open one.
    pub fn homeless(&self) -> Vec<&String> {
        let mut regions = regions(self);
        let are_enough = regions.len() >= HOME_REGIONS;
        regions.retain(|it| are_enough && serving_in(self, it) >= self.replicas());
        regions.into_iter().filter(|it| !self.homes_in(it).any(|site| site.is_open())).collect()
    }
}

/// A region that has lost its home gets only a note, so that the wait for the next holds up no repair.
pub fn home_concerns(map: &ShardMap, liveness: &Liveness, has_notes: bool) -> Vec<Concern> {
    let mut concerns = Vec::new();
    let mut add = |severity, problem: String, advice: &str| {
        concerns.push(Concern { severity, problem, advice: advice.into() })
    };
    let listed = map.home_list();
    for (name, site) in map.homes() {
        let home = format!("home {} in {}", u64::from(name), site.region);
        let seats = site.shards.iter().flat_map(|shard| &shard.seats);
        let lacking = seats.filter(|seat| !seat.votes() || !liveness.is_up(seat.member.node));
        let nodes = list(map, lacking.map(|seat| seat.member.node).collect());
        if listed.get(name).is_none() {
            add(Severity::Degraded, format!("{home} is opening"), "wait");
        } else if !site.shards.iter().all(|shard| has_majority(shard, liveness)) {
            let advice =
                "bring those nodes back; otherwise it closes in seconds, and loses no money";
            add(Severity::Refusing, format!("{home} has no majority without {nodes}"), advice);
        } else if !nodes.is_empty() {
            let advice = "restart no other node of that region meanwhile, or the home may close";
            add(Severity::Degraded, format!("{home} lacks the votes of {nodes}"), advice);
        }
        let seated = site.shards.iter().flat_map(|shard| shard.nodes());
        let leaving = seated.filter(|id| map.nodes[id.0 as usize].duty == Duty::Draining);
        let leaving = list(map, leaving.collect());
        if !leaving.is_empty() {
            let advice = "keep those nodes running until they hold no seats; a node of that region \
                          in maintenance holds the moves up";
            add(Severity::Note, format!("{home} has yet to move off {leaving}"), advice);
        }
    }
    let (regions, unfit) = (regions(map), map.unfit_for_homes(liveness));
    if !map.homes.policy.is_on || map.is_restoring() {
    } else if !has_notes {
        let advice = "set `credit.scheme = \"notes\"`, and run `quietmeter rotate`";
        add(Severity::Note, "homes wait for a generation of notes".into(), advice);
    } else if regions.len() < HOME_REGIONS {
        let problem = format!("homes need store nodes in {HOME_REGIONS} regions");
        add(Severity::Note, problem, "add regions, or turn `store.homes` off");
    } else {
        for region in map.homeless().into_iter().filter(|it| map.home_of(it) == Home::NONE) {
            if !unfit.is_empty() {
                let nodes = list(map, unfit.clone());
                let problem =
                    format!("{region} gets no home while {nodes} have yet to report their disks");
                add(Severity::Note, problem, "wait, or drain those nodes");
            } else if lacks_room(map, region) {
                let problem = format!("{region} gets no home while its disks are full");
                add(Severity::Note, problem, "give its store nodes more disk");
            } else if let Some(wait) = Patience::default().after_setbacks(map, region) {
                let advice = format!(
                    "it gets a new one after {} healthy minutes, or by `quietmeter home found {region}`",
                    wait.as_secs() / 60
                );
                add(Severity::Note, format!("{region} has lost its home"), &advice);
            } else if up_in(map, liveness, region) < map.replicas() {
                add(
                    Severity::Note,
                    format!("{region} has too few nodes up for a home"),
                    "start them",
                );
            } else {
                add(Severity::Degraded, format!("{region} is about to get a home"), "wait");
            }
        }
        for region in regions.into_iter().filter(|it| serving_in(map, it) < map.replicas()) {
            let advice = format!("give it {} store nodes", map.replicas());
            add(Severity::Note, format!("{region} is too small for a home"), &advice);
        }
    }
    concerns
}
