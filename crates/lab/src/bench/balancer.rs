//! Which gateway gets a call, chosen as a balancer with health checks would.

use anyhow::{Result, ensure};
use quietmeter_deploy::{Node, NodeRole, Topology};
use quietmeter_protocol::Sector;
use rand::seq::IteratorRandom;
use rand_distr::{Distribution, Zipf};

use crate::caller::{Health, Route};

pub struct Gateway {
    pub node: Node,
    pub route: Route,
    health: Health,
    /// The gateways of its region, itself included, in the topology's order.
    region: Vec<usize>,
}

/// Where a request is meant to go. Behind a relay, it decides only the region.
#[derive(Clone, Copy)]
pub struct Aim {
    pub gateway: usize,
    /// It is to avoid the gateway that got the same spend before.
    pub is_repeat: bool,
    /// The relay that has just failed it.
    pub shuns: Option<usize>,
    /// That one has told of a rush, so its whole region is shunned.
    pub flees: bool,
}

/// Gateways are named by their position in `gateways`.
pub struct Balancer {
    /// Those that take this load come first.
    pub gateways: Vec<Gateway>,
    near: usize,
    choice: Zipf<f64>,
    by_sector: bool,
}

impl Balancer {
    /// With a `region`, only repeats go to gateways outside it. With a `skew`, sectors are ignored.
    pub fn start(topology: &Topology, region: Option<&str>, skew: Option<f64>) -> Result<Self> {
        let mut balancer = Self::new(topology, region, skew)?;
        for gateway in &mut balancer.gateways[..balancer.near] {
            gateway.health = Health::watch(&gateway.node);
        }
        Ok(balancer)
    }

    fn new(topology: &Topology, region: Option<&str>, skew: Option<f64>) -> Result<Self> {
        let is_near = |node: &&Node| region.is_none_or(|region| *node.region == *region);
        let (mut nodes, far): (Vec<_>, Vec<_>) =
            topology.with_role(NodeRole::Gateway).partition(is_near);
        let near = nodes.len();
        ensure!(near > 0, "that region has no gateway");
        nodes.extend(far);
        let gateway = |node: &&Node| -> Result<_> {
            Ok(Gateway {
                node: (*node).clone(),
                route: Route::to(node)?,
                health: Health::fixed(true),
                region: (0..nodes.len()).filter(|at| nodes[*at].region == node.region).collect(),
            })
        };
        Ok(Self {
            gateways: nodes.iter().map(gateway).collect::<Result<_>>()?,
            near,
            choice: Zipf::new(near as f64, skew.unwrap_or(0.0))?,
            by_sector: skew.is_none(),
        })
    }

    pub fn near(&self) -> &[Gateway] {
        &self.gateways[..self.near]
    }

    pub fn aim(&self, sector: Sector) -> Aim {
        Aim { gateway: self.draw(sector), is_repeat: false, shuns: None, flees: false }
    }

    pub fn aim_repeat(&self, first: Aim, sector: Sector) -> Aim {
        Aim {
            gateway: self.other_than(first.gateway, sector),
            is_repeat: true,
            shuns: None,
            flees: false,
        }
    }

    fn draw(&self, sector: Sector) -> usize {
        let drawn = self.in_region_of(self.choice.sample(&mut rand::rng()) as usize - 1, sector);
        let instead = || (0..self.near).filter(|at| self.is_ready(*at)).choose(&mut rand::rng());
        Some(drawn).filter(|at| self.is_ready(*at)).or_else(instead).unwrap_or(drawn)
    }

    /// Where a repeat goes: to another region if there is one, and else to another gateway.
    fn other_than(&self, first: usize, sector: Sector) -> usize {
        let all = 0..self.gateways.len();
        let elsewhere = all.filter(|at| !self.gateways[first].region.contains(at));
        let drawn = elsewhere.choose(&mut rand::rng()).map(|at| self.in_region_of(at, sector));
        drawn.unwrap_or((first + 1) % self.gateways.len())
    }

    /// The gateway that takes this sector. The sectors of one that is not ready are dealt out.
    fn in_region_of(&self, drawn: usize, sector: Sector) -> usize {
        if !self.by_sector {
            return drawn;
        }
        let region = &self.gateways[drawn].region;
        let owner = region[sector.run_among(region.len())];
        if self.is_ready(owner) {
            return owner;
        }
        let ready = region.iter().copied().filter(|at| self.is_ready(*at));
        ready.cycle().nth(sector.number()).unwrap_or(owner)
    }

    fn is_ready(&self, gateway: usize) -> bool {
        self.gateways[gateway].health.is_ready()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quietmeter::local::Shape;

    use super::*;

    fn balancer(skew: Option<f64>) -> Balancer {
        let directory = tempfile::tempdir().unwrap();
        Shape { gateways: 12, ..Shape::default() }.write(directory.path()).unwrap();
        let topology = Topology::read(&directory.path().join("topology.toml")).unwrap();
        let region = topology.with_role(NodeRole::Gateway).nth(1).unwrap().region.clone();
        Balancer::new(&topology, Some(&region), skew).unwrap()
    }

    #[test]
    fn a_sector_has_one_gateway_in_each_region() {
        let balancer = balancer(None);
        for sector in Sector::all() {
            let first = balancer.draw(sector);
            assert_eq!(first, sector.run_among(4));
            let other = balancer.other_than(first, sector);
            assert!(other >= 4 && balancer.gateways[other].region[first] == other);
        }
    }

    #[test]
    fn only_the_sectors_of_a_gateway_that_is_not_ready_move() {
        let mut balancer = balancer(None);
        balancer.gateways[2].health = Health::fixed(false);
        let (moved, kept): (Vec<_>, Vec<_>) = Sector::all().partition(|it| it.run_among(4) == 2);
        assert!(kept.into_iter().all(|sector| balancer.draw(sector) == sector.run_among(4)));
        let heirs: BTreeSet<_> = moved.into_iter().map(|sector| balancer.draw(sector)).collect();
        assert_eq!(heirs, [0, 1, 3].into());
    }

    #[test]
    fn a_skew_sends_one_sector_everywhere() {
        let (balancer, sector) = (balancer(Some(0.0)), Sector::all().next().unwrap());
        let drawn: BTreeSet<_> = (0..1000).map(|_| balancer.draw(sector)).collect();
        assert_eq!(drawn, [0, 1, 2, 3].into());
    }
}
