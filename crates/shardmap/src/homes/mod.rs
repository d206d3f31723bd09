//! Homes: sets of shards in one region, which decide only who may run a ticket (H1, H2, H7).
//!
//! No money rests on a home, so one that is in doubt is dropped from the map, and never mended.

mod attention;
mod founder;
mod list;
mod silences;

use std::collections::BTreeMap;

use quietmeter_protocol::{Epoch, Home, HomeList, Relay, Sector};
use serde::{Deserialize, Serialize};

pub use self::attention::home_concerns;
pub use self::founder::{Founder, Patience};
use self::list::Listing;
pub use self::silences::Silences;
use crate::limits::{HOME_EPOCHS, HOME_SHARDS, HOMES_PER_REGION};
use crate::placement::{self, Regions};
use crate::{
    Bench, Duty, Layout, Member, NodeId, Refusal, Seat, Shard, ShardId, ShardMap, Standing,
    Version, least_shards,
};

/// What a map says of a home's name (H7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HomeState<'a> {
    /// The name is above the map's version, so a later map may have it.
    Unseen,
    /// It is in the map. Its shards may have yet to open.
    Open(&'a Site),
    /// It was dropped or never founded, and no later map has it.
    Closed,
}

/// A home that is in the map.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    name: Home,
    /// That of all its nodes.
    pub region: String,
    /// The homes' horizon when it was founded.
    founded: Epoch,
    shards: Vec<Shard>,
}

/// What the operator's topology says of homes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HomePolicy {
    /// Whether regions are to have them.
    pub is_on: bool,
    /// By the nodes' names. Nodes that are left out share one zone.
    pub zones: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Homes {
    pub announced: Epoch,
    sites: BTreeMap<Home, Site>,
    /// A watcher's copy has none of the rest.
    policy: HomePolicy,
    listings: BTreeMap<Home, Listing>,
    /// How often each region has been left with no home. An epoch with an open one forgives one time.
    setbacks: BTreeMap<String, u32>,
}

/// Every home of a map, with what changed in it after some version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HomesDelta {
    announced: Epoch,
    founded: Vec<Site>,
    older: Vec<(Home, Vec<(u8, Shard)>)>,
}

/// The horizon that homes may take in `epoch`. Gateways take spends of the epoch before, whose floors at a
/// home lie one further back (H2). One more lets the calls that they took before the turn finish.
pub fn home_horizon(epoch: Epoch) -> Epoch {
    epoch.saturating_sub(HOME_EPOCHS)
}

/// The shards of a new home on so many nodes.
fn shards_for(nodes: usize, replicas: usize) -> usize {
    (least_shards(nodes, replicas as u8) as usize).min(HOME_SHARDS)
}

impl Site {
    /// Whether all its shards have opened.
    pub fn is_open(&self) -> bool {
        self.shards.iter().all(|shard| shard.open)
    }

    /// In the order of their numbers.
    pub fn shards(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        (0..=u8::MAX).map(|index| ShardId::at_home(self.name, index)).zip(&self.shards)
    }

    /// The shard for a nullifier of this sector. `draw` is a keyed hash of the nullifier.
    pub fn shard_for(&self, sector: Sector, draw: u64) -> ShardId {
        ShardId::at_home(self.name, Layout::of(self.shards.len() as u32).place(sector, draw) as u8)
    }
}

impl Homes {
    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        self.sites.get(&id.home())?.shards.get(id.index())
    }

    pub fn shard_mut(&mut self, id: ShardId) -> Option<&mut Shard> {
        self.sites.get_mut(&id.home())?.shards.get_mut(id.index())
    }

    pub fn shards_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.sites.values_mut().flat_map(|site| &mut site.shards)
    }

    pub fn for_watchers(&self) -> Self {
        Self { announced: self.announced, sites: self.sites.clone(), ..Self::default() }
    }

    /// Returns whether it is news. Homes that were turned off return at once.
    pub fn set_policy(&mut self, policy: &HomePolicy) -> bool {
        if policy.is_on && !self.policy.is_on {
            self.setbacks.clear();
        }
        std::mem::replace(&mut self.policy, policy.clone()) != *policy
    }

    /// Returns whether the horizon rose.
    pub fn announce(&mut self, horizon: Epoch) -> bool {
        if horizon <= self.announced {
            return false;
        }
        self.announced = horizon;
        self.setbacks.retain(|region, times| {
            *times -= u32::from(self.sites.values().any(|it| it.region == *region && it.is_open()));
            *times > 0
        });
        true
    }

    pub fn delta_since(&self, since: Version) -> HomesDelta {
        let mut delta = HomesDelta { announced: self.announced, ..HomesDelta::default() };
        for (&name, site) in &self.sites {
            if Version::from(name) > since {
                delta.founded.push(site.clone());
            } else {
                let changed = (0..=u8::MAX).zip(&site.shards).filter(|(_, it)| it.changed > since);
                delta.older.push((name, changed.map(|(at, shard)| (at, shard.clone())).collect()));
            }
        }
        delta
    }

    /// `None` if `delta` does not fit.
    pub fn patch(&mut self, delta: HomesDelta) -> Option<()> {
        let mut sites = BTreeMap::from_iter(delta.founded.into_iter().map(|it| (it.name, it)));
        for (name, changed) in delta.older {
            let mut site = self.sites.remove(&name)?;
            for (at, shard) in changed {
                *site.shards.get_mut(usize::from(at))? = shard;
            }
            sites.insert(name, site);
        }
        (self.announced, self.sites) = (delta.announced, sites);
        Some(())
    }
}

impl ShardMap {
    /// [`Home::NONE`] is in no map, and so counts as closed.
    pub fn home(&self, name: Home) -> HomeState<'_> {
        match self.homes.sites.get(&name) {
            Some(site) => HomeState::Open(site),
            None if Version::from(name) > self.version => HomeState::Unseen,
            None => HomeState::Closed,
        }
    }

    /// Those that are in the map, oldest first.
    pub fn homes(&self) -> impl Iterator<Item = (Home, &Site)> {
        self.homes.sites.iter().map(|(name, site)| (*name, site))
    }

    /// The newest of them in `region`, or else [`Home::NONE`].
    pub fn home_of(&self, region: &str) -> Home {
        self.homes_in(region).last().map_or(Home::NONE, |site| site.name)
    }

    fn homes_in<'a>(&'a self, region: &'a str) -> impl Iterator<Item = &'a Site> {
        self.homes.sites.values().filter(move |site| site.region == region)
    }

    /// A watcher's copy does not say.
    pub fn home_policy(&self) -> &HomePolicy {
        &self.homes.policy
    }

    /// The nodes of `region` that may be given a seat in a home.
    pub(crate) fn hosts(&self, region: &str) -> Vec<NodeId> {
        let here = self.nodes().filter(|(_, node)| node.spec.region == region);
        let hosts = here.filter(|(_, node)| node.duty == Duty::Serving && node.incarnation > 0);
        // One that has not reported its disk, as others have, gets no seat. Stored logs replay by this rule.
        let is_fit = |id: &NodeId| self.room(*id).is_some() || self.moves.rooms.is_empty();
        hosts.map(|(id, _)| id).filter(is_fit).collect()
    }

    /// The homes in which `node` has at least two seats more than another that could take them.
    pub fn homes_overloading(&self, node: NodeId) -> Vec<Home> {
        let is_uneven = |site: &Site| {
            let mut loads = vec![0; self.nodes.len()];
            site.shards.iter().flat_map(Shard::nodes).for_each(|it| loads[it.0 as usize] += 1);
            let load = |node: NodeId| loads.get(node.0 as usize).copied().unwrap_or(0);
            let own = load(node);
            own > 1 && self.hosts(&site.region).into_iter().any(|other| load(other) + 1 < own)
        };
        self.homes().filter(|(_, site)| is_uneven(site)).map(|(name, _)| name).collect()
    }

    /// The nodes' zones, between which seats are spread as they otherwise are between regions.
    pub(crate) fn zones(&self) -> Regions {
        let zones = &self.homes.policy.zones;
        Regions::side_by_side(self.nodes.iter().map(|node| zones.get(&node.spec.name)).collect())
    }

    pub(crate) fn found_home(
        &mut self,
        region: &str,
        after: Home,
        next: Version,
    ) -> Result<bool, Refusal> {
        let (hosts, replicas) = (self.hosts(region), self.replicas());
        let refuse = |cause: &str| Err(Refusal::Invalid(format!("no home is founded: {cause}")));
        if self.home_of(region) != after {
            return Ok(false);
        } else if self.is_restoring() {
            return refuse("the ledger is being restored");
        } else if hosts.len() < replicas || !Relay::is_plain(region) {
            return refuse(&format!("{region:?} is no region with {replicas} serving store nodes"));
        } else if self.homes_in(region).count() >= HOMES_PER_REGION {
            return refuse("the region has too many, so close its oldest first");
        } else if self.homes.listings.len() + self.homes.sites.len() >= HomeList::MOST {
            return refuse("the list of homes is full");
        }
        let seat = |node: NodeId| {
            let member = Member { node, incarnation: self.nodes[node.0 as usize].incarnation };
            Seat::new(member, next, Standing::Founding, Bench::Active)
        };
        let horizon = self.homes.announced;
        let shard = |nodes: Vec<NodeId>| Shard {
            view_number: next,
            seats: nodes.into_iter().map(seat).collect(),
            open: false,
            horizon,
            changed: next,
        };
        let count = shards_for(hosts.len(), replicas);
        let placed = placement::initial(&self.zones(), &hosts, count, replicas);
        let shards = placed.into_iter().map(shard).collect();
        let name = Home::try_from(next).expect("a name has as many bits as a version");
        let site = Site { name, region: region.into(), founded: horizon, shards };
        let is_new = self.homes.sites.insert(name, site).is_none();
        assert!(is_new && !self.homes.listings.contains_key(&name), "no name comes twice (H1)");
        Ok(true)
    }

    /// It needs no announcement (M4). If a rollback brings the home back, a disk that has deleted its
    /// shards counts as empty, and too many of those close it again.
    pub(crate) fn close_home(&mut self, name: Home, next: Version) -> bool {
        let Some(site) = self.homes.sites.remove(&name) else { return false };
        self.announcements.retain(|shard, _| shard.home() != name);
        self.moves.heirs.retain(|shard, _| shard.home() != name);
        self.homes.listings.entry(name).and_modify(|listing| listing.close(next));
        if self.home_of(&site.region) == Home::NONE {
            *self.homes.setbacks.entry(site.region).or_default() += 1;
        }
        true
    }

    /// A backup's homes have old views, and no disk shows a newer one (S15). That is no region's fault.
    pub(crate) fn close_all_homes(&mut self, next: Version) {
        self.homes.sites.clear();
        self.homes.setbacks.clear();
        self.homes.listings.values_mut().for_each(|listing| listing.close(next));
    }
}
