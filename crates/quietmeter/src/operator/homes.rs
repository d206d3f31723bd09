//! `quietmeter home`, and what `status` says of homes.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use quietmeter_ledger_client::Status as Reported;
use quietmeter_protocol::{Epoch, Home};
use quietmeter_shardmap::{
    Command as Change, Concern, HomePolicy, HomeState, ShardMap, home_concerns,
};
use serde::Serialize;

use super::Operator;
use super::command::{At, Report};
use super::status::note;
use crate::output::print;

#[derive(Subcommand)]
pub enum HomeCommand {
    /// Show every home, the closed ones too
    List(Report),
    /// Tell the ledger what the topology says of homes and zones
    Apply(At),
    /// Give a region a new home now, on all its store nodes. Any that it has closes two epochs later
    #[command(visible_alias = "reshape")]
    Found {
        #[command(flatten)]
        at: At,
        region: String,
    },
    /// Close a home now. No money is lost, but each lane there pays a base fee to move
    Close {
        #[command(flatten)]
        at: At,
        /// A home's name, or a region for all of its homes
        name: String,
    },
}

/// One home, as the operator is shown it.
#[derive(Clone, Debug, Serialize)]
pub struct HomeStatus {
    pub name: Home,
    pub region: String,
    pub stage: HomeStage,
    /// None, once it has closed.
    pub shards: usize,
    /// The lowest of its shards'.
    pub horizon: Option<Epoch>,
}

/// Where a home is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HomeStage {
    /// It has yet to be listed.
    Opening,
    Open,
    /// It works, but wallets give new tickets to its successor.
    Retiring,
    Closed,
}

#[derive(Serialize)]
struct Table(Vec<HomeStatus>);

impl HomeStatus {
    /// Those that are in the map.
    pub(super) fn all_in(map: &ShardMap) -> Vec<Self> {
        let list = map.home_list();
        let homes = map.homes().map(|(name, site)| Self {
            name,
            region: site.region.clone(),
            stage: match list.get(name) {
                None => HomeStage::Opening,
                Some(_) if list.open().any(|home| home.name == name) => HomeStage::Open,
                Some(_) => HomeStage::Retiring,
            },
            shards: site.shards().count(),
            horizon: site.shards().map(|(_, shard)| shard.horizon).min(),
        });
        homes.collect()
    }
}

impl HomeCommand {
    pub(super) async fn run(self) -> Result<()> {
        match self {
            Self::List(report) => {
                let map = report.at.reader()?.ledger.status().await?.map;
                let listed = map.home_list().homes.into_iter();
                let closed = listed.filter(|it| map.home(it.name) == HomeState::Closed);
                let (stage, shards, horizon) = (HomeStage::Closed, 0, None);
                let closed = closed.map(|it| HomeStatus {
                    name: it.name,
                    region: it.region,
                    stage,
                    shards,
                    horizon,
                });
                report.print(&Table(closed.chain(HomeStatus::all_in(&map)).collect()))
            }
            Self::Apply(at) => {
                let operator = at.operator()?;
                print(match operator.send_home_policy().await? {
                    true => "homes are on; `quietmeter status` follows them",
                    false => "homes are off, and any that are open close now",
                })
            }
            Self::Found { at, region } => {
                let name = u64::from(at.operator()?.found_home(&region).await?);
                print(format!("founded home {name} in {region}; it is listed once it has opened"))
            }
            Self::Close { at, name } => {
                let ledger = at.operator()?.ledger;
                let mut homes = HomeStatus::all_in(&ledger.status().await?.map);
                homes.retain(|it| it.region == name || u64::from(it.name).to_string() == name);
                ensure!(
                    !homes.is_empty(),
                    "{name:?} is no open home, nor a region with one: see `quietmeter home list`"
                );
                for HomeStatus { name, region, .. } in homes {
                    ledger.change_map(Change::CloseHome(name)).await?;
                    print(format!("closed home {} in {region}", u64::from(name)))?;
                }
                Ok(())
            }
        }
    }
}

impl Operator {
    /// For a ledger whose homes `are_on` so far, or not.
    pub(super) fn home_policy(&self, are_on: bool) -> HomePolicy {
        let topology = &self.cluster.topology;
        topology.home_policy(are_on || topology.suits_homes())
    }

    /// Tells the ledger what the topology says of homes and zones, if that is news. Returns whether homes are on.
    pub async fn send_home_policy(&self) -> Result<bool> {
        let map = self.ledger.status().await?.map;
        let policy @ HomePolicy { is_on, .. } = self.home_policy(map.home_policy().is_on);
        if *map.home_policy() != policy {
            let sent = self.ledger.change_map(Change::SetHomes(policy)).await;
            sent.context(
                "the ledger was not told of homes and zones: run `quietmeter home apply`",
            )?;
        }
        Ok(is_on)
    }

    /// Founds a home in `region` at once, and returns its name.
    pub async fn found_home(&self, region: &str) -> Result<Home> {
        let are_on = self.ledger.status().await?.map.home_policy().is_on;
        ensure!(self.home_policy(are_on).is_on, "set `store.homes = true` in the topology first");
        self.send_home_policy().await?;
        let after = self.ledger.status().await?.map.home_of(region);
        self.ledger.change_map(Change::FoundHome { region: region.into(), after }).await?;
        match self.ledger.status().await?.map.home_of(region) {
            name if name > after => Ok(name),
            _ => {
                bail!("a home in {region} has just closed: see `quietmeter status`, and try again")
            }
        }
    }

    /// `has_notes` is of the present generation.
    pub(super) fn home_concerns(&self, reported: &Reported, has_notes: bool) -> Vec<Concern> {
        let mut concerns = home_concerns(&reported.map, &reported.liveness, has_notes);
        let policy = reported.map.home_policy();
        if *policy != self.cluster.topology.home_policy(policy.is_on) {
            let problem = "the ledger has other zones, or another `store.homes`, than the topology";
            concerns.push(note(problem.into(), "Run `quietmeter home apply`."));
        }
        concerns
    }
}

impl fmt::Display for HomeStage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Opening => "opening",
            Self::Open => "open",
            Self::Retiring => "retiring",
            Self::Closed => "closed",
        })
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return f.write_str("this cluster has never had a home");
        }
        write!(f, "{:<17} {:<16} {:<9} shards", "home", "region", "stage")?;
        self.0.iter().try_for_each(|HomeStatus { name, region, stage, shards, .. }| {
            write!(f, "\n{:<17} {region:<16} {stage:<9} {shards}", u64::from(*name))
        })
    }
}
