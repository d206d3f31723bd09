//! The one file in which an operator describes a cluster.

use std::collections::HashSet;
use std::fmt;
use std::net::IpAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::{Checkout, Epoch, Money, Relay, RelayList, Scheme};
use quietmeter_scheme::{Design, Recipe};
use quietmeter_shardmap::{NodeSpec, shards_to_grow};
use serde::{Deserialize, Serialize};

use crate::{Address, Backend, Deposits, Memory, Name, Pool, Stablecoin, Urls, field, files};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    #[serde(deserialize_with = "field::version")]
    pub version: u8,
    /// The price table's file.
    pub prices: PathBuf,
    /// The name that wallets show.
    #[serde(default, deserialize_with = "field::provider")]
    pub provider: Option<String>,
    /// Where customers pay.
    #[serde(default, deserialize_with = "field::checkout")]
    pub checkout: Option<Checkout>,
    pub backend: Backend,
    /// A call goes to the first that takes it, and otherwise to `backend`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pools: Vec<Pool>,
    #[serde(default)]
    pub credit: Credit,
    #[serde(default)]
    pub store: Store,
    #[serde(default, skip_serializing_if = "Deposits::is_default")]
    pub deposits: Deposits,
    /// What the billing node takes besides gifts.
    pub stablecoin: Option<Stablecoin>,
    pub nodes: Vec<Node>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub round_trips: Vec<RoundTrip>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<OutsideRelay>,
}

/// The epoch, the lifetime and the tiers are fixed for the life of a deployment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Credit {
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::epoch")]
    pub epoch: Duration,
    #[serde(deserialize_with = "field::lifetime")]
    pub lifetime: Epoch,
    #[serde(
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "field::root_interval"
    )]
    pub root_interval: Duration,
    #[serde(with = "field::tiers")]
    pub reserve_tiers: Vec<Money>,
    /// Earlier releases had a choice. One that still says `groth16` can neither be founded nor rotated.
    #[serde(deserialize_with = "field::scheme")]
    pub scheme: Option<Scheme>,
    // It halves a gateway's work for a spend of notes, and spares wallets a proof for each root. Off
    // because a spend then shows no funded deposit, so a thief of the key needs none. Turn it on where
    // that is worth the saving. See journal/notes-at-the-gateway.md.
    /// Likewise: only the first spend of a deposit or a gate proves anything against the tree.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub proves_entries_only: bool,
}

impl Default for Credit {
    fn default() -> Self {
        // From $0.001 to $100 in steps of 1, 3, 10: few enough to hide in, and a reserve ties up at
        // most about three times what the call can cost.
        let decades = (6..=11).map(|exponent| 10u64.pow(exponent));
        let tiers = decades.flat_map(|nanos| [nanos, 3 * nanos]).take(11);
        Self {
            epoch: Duration::from_secs(86_400),
            lifetime: 365,
            // 64 roots then last over two minutes.
            root_interval: Duration::from_secs(2),
            reserve_tiers: tiers.filter_map(Money::from_nanos).collect(),
            scheme: None,
            proves_entries_only: false,
        }
    }
}

impl Credit {
    /// The menu of floors: the ordinary one, one for a short absence, and the whole lifetime.
    pub fn lookbacks(&self) -> Vec<Epoch> {
        let mut menu = vec![1, self.lifetime.div_ceil(12), self.lifetime];
        menu.dedup();
        menu
    }

    /// What the keys of a new generation are made by.
    pub(crate) fn recipe(&self) -> Result<Recipe> {
        ensure!(
            self.scheme != Some(Scheme::Groth16),
            "Groth16 is retired, and every new generation has notes: set `credit.scheme = \"notes\"`"
        );
        Ok(self.recipe_of(Scheme::Notes))
    }

    pub(crate) fn recipe_of(&self, scheme: Scheme) -> Recipe {
        let design =
            if self.proves_entries_only { Design::EntriesOnly } else { Design::EverySpend };
        Recipe { scheme, design, lookbacks: self.lookbacks() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Store {
    #[serde(deserialize_with = "field::replicas")]
    pub replicas: u8,
    /// Fixed at founding. [`Topology::placement`] has the default.
    pub shards: Option<NonZeroU32>,
    /// How long a store node is silent before its shards move to other nodes.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub replace_after: Duration,
    /// How often a store node reads all its files through, looking for damage.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub scrub_interval: Duration,
    /// Whether each region gets a home, while spends are notes. With none, `found` and `home apply` turn
    /// them on if the topology [suits them](Topology::suits_homes), and nothing turns them off.
    pub homes: Option<bool>,
}

impl Default for Store {
    fn default() -> Self {
        Self {
            replicas: 3,
            shards: None,
            // Longer than a reboot, since a replacement copies whole shards.
            replace_after: Duration::from_mins(5),
            scrub_interval: Duration::from_hours(24),
            homes: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Gateway,
    Store,
    Ledger,
    /// A relay that the provider runs itself. It holds no certificate and none of the keys.
    Relay,
    /// The simulated backend, for trials. It holds no certificate.
    Backend,
    /// Turns stablecoin payments and gifts into deposits.
    Billing,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Gateway => "gateway",
            Self::Store => "store",
            Self::Ledger => "ledger",
            Self::Relay => "relay",
            Self::Backend => "backend",
            Self::Billing => "billing",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: Name,
    pub role: NodeRole,
    pub region: Name,
    /// Store nodes only: the part of its region that fails together. A home spreads its seats over these.
    pub zone: Option<Name>,
    /// Where clients reach a gateway or a relay, and where other nodes reach a store or ledger node.
    pub address: Address,
    /// Health, readiness and metrics, in plain HTTP.
    pub admin: Address,
    /// The one interface on which `address` listens.
    pub bind: Option<IpAddr>,
    // Lets a node start whose private addresses are not its own; nothing to measure. Unset because
    // a wider interface may be public. Set it behind NAT or in a container. See journal/bugs/admin-
    // on-public-address.md.
    /// The interface on which `admin` and `billing` listen, where their addresses are not the machine's own.
    pub private_bind: Option<IpAddr>,
    pub threads: Option<NonZeroUsize>,
    /// Gateways, relays and the billing node only: serve TLS instead of plain HTTP.
    pub tls: Option<Tls>,
    /// Gateways only: a nearer backend than `backend.url`.
    pub backend_url: Option<Urls>,
    /// Gateways only: the most that the process takes, whatever its callers do.
    pub memory: Option<Memory>,
    /// Ledger nodes only: where a billing system deposits.
    pub billing: Option<Address>,
    /// Relays only: how many new calls one address may have at the gateways at once.
    pub calls_per_address: Option<NonZeroUsize>,
}

impl Node {
    pub fn new(name: Name, role: NodeRole, region: Name, address: Address, admin: Address) -> Self {
        let (bind, threads, tls, backend_url, memory, billing, calls_per_address) =
            Default::default();
        Self {
            name,
            role,
            region,
            zone: None,
            address,
            admin,
            bind,
            private_bind: None,
            threads,
            tls,
            backend_url,
            memory,
            billing,
            calls_per_address,
        }
    }

    /// Where the node answers HTTP: its public side if it has one, or else its admin side.
    pub fn url(&self) -> String {
        match self.role {
            _ if self.tls.is_some() => format!("https://{}", self.address),
            NodeRole::Gateway | NodeRole::Relay | NodeRole::Backend | NodeRole::Billing => {
                format!("http://{}", self.address)
            }
            NodeRole::Store | NodeRole::Ledger => format!("http://{}", self.admin),
        }
    }

    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        [&self.address, &self.admin].into_iter().chain(&self.billing)
    }

    pub fn peer(&self) -> Peer {
        Peer { name: self.name.to_string(), address: self.address.to_string() }
    }

    pub fn spec(&self) -> NodeSpec {
        let (name, region) = (self.name.to_string(), self.region.to_string());
        NodeSpec { name, region, address: self.address.to_string() }
    }
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub chain: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundTrip {
    pub between: [Name; 2],
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::round_trip")]
    pub time: Duration,
}

/// A relay that runs without a bundle, and that wallets are told of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutsideRelay {
    #[serde(deserialize_with = "field::relay_url")]
    pub url: String,
    /// Who runs it.
    #[serde(deserialize_with = "field::operator")]
    pub operator: String,
    #[serde(default)]
    pub run_by_provider: bool,
    /// The region that it is nearest to. Wallets send it the tickets whose home is there.
    pub region: Option<Name>,
}

/// A setting that is wrong only beside the others.
enum Conflict {
    Node(usize, String),
    RoundTrip(usize, String),
    Pool(usize, String),
    Whole(String),
}

/// The file once more, for the positions of its tables.
#[derive(Deserialize)]
struct Positions {
    nodes: Vec<toml::Spanned<toml::Table>>,
    #[serde(default)]
    round_trips: Vec<toml::Spanned<toml::Table>>,
    #[serde(default)]
    pools: Vec<toml::Spanned<toml::Table>>,
}

impl Topology {
    /// Reads and checks a file. Paths inside it count from the file's own directory.
    pub fn read(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let mut topology: Self = files::parse_toml(&text, path)?;
        if let Err(conflict) = topology.check() {
            let positions: Positions = files::parse_toml(&text, path)?;
            let (table, cause) = match conflict {
                Conflict::Node(index, cause) => (&positions.nodes[index], cause),
                Conflict::RoundTrip(index, cause) => (&positions.round_trips[index], cause),
                Conflict::Pool(index, cause) => (&positions.pools[index], cause),
                Conflict::Whole(cause) => bail!("{}: {cause}", path.display()),
            };
            let line = text[..table.span().start].matches('\n').count() + 1;
            bail!("{}, line {line}: {cause}", path.display());
        }
        let absolute = std::path::absolute(path).context("cannot find the current directory")?;
        let directory = absolute.parent().expect("a file's path has a parent");
        let tls = topology.nodes.iter_mut().flat_map(|node| &mut node.tls);
        let paths = tls.flat_map(|tls| [&mut tls.chain, &mut tls.key]);
        let Backend { key_file, ca_file, .. } = &mut topology.backend;
        let of_pools = topology.pools.iter_mut().flat_map(|it| [&mut it.key_file, &mut it.ca_file]);
        for path in
            paths.chain([&mut topology.prices]).chain(of_pools.chain([key_file, ca_file]).flatten())
        {
            *path = directory.join(&path);
        }
        Ok(topology)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::write(path, toml::to_string(self).context("a path is not UTF-8")?)
    }

    pub fn with_role(&self, role: NodeRole) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        let node = self.nodes.iter().find(|node| *node.name == *name);
        node.with_context(|| format!("the topology has no node named {name:?}"))
    }

    pub fn ledger_peers(&self) -> Vec<Peer> {
        self.with_role(NodeRole::Ledger).map(Node::peer).collect()
    }

    /// The relays that wallets are told of.
    pub fn listed_relays(&self) -> Vec<Relay> {
        let outside = self.relays.iter().cloned();
        let outside = outside.map(|OutsideRelay { url, operator, run_by_provider, region }| {
            Relay { url, operator, run_by_provider, region: region.as_ref().map(Name::to_string) }
        });
        let own = self.with_role(NodeRole::Relay).map(|node| Relay {
            url: node.url(),
            operator: "the provider".into(),
            run_by_provider: true,
            region: Some(node.region.to_string()),
        });
        outside.chain(own).collect()
    }

    /// The gateways that a relay shares its calls among, and its spares. It takes those of its own
    /// region, and of regions that have no relay.
    pub(crate) fn gateways_of(&self, relay: &Node) -> (Vec<&Node>, Vec<&Node>) {
        let has_relay =
            |region: &Name| self.with_role(NodeRole::Relay).any(|it| it.region == *region);
        let gateways = self.with_role(NodeRole::Gateway);
        let (usual, spares): (Vec<_>, _) =
            gateways.partition(|it| it.region == relay.region || !has_relay(&it.region));
        if usual.is_empty() { (spares, usual) } else { (usual, spares) }
    }

    /// What the ledger places shards by.
    pub fn placement(&self) -> quietmeter_shardmap::Topology {
        let round_trips = self.round_trips.iter().map(|trip| quietmeter_shardmap::RoundTrip {
            between: trip.between.each_ref().map(Name::to_string),
            millis: trip.time.as_millis().try_into().unwrap_or(u32::MAX),
        });
        let nodes = Vec::from_iter(self.with_role(NodeRole::Store).map(Node::spec));
        let for_now = quietmeter_shardmap::least_shards(nodes.len(), self.store.replicas);
        let by_default = for_now.max(shards_to_grow(self.credit.epoch, self.credit.lifetime));
        quietmeter_shardmap::Topology {
            nodes,
            replicas: self.store.replicas,
            shards: Some(self.store.shards.map_or(by_default, NonZeroU32::get)),
            round_trips: round_trips.collect(),
        }
    }

    fn check(&self) -> Result<(), Conflict> {
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
        for (index, node) in self.nodes.iter().enumerate() {
            let refuse = |cause: &str| Err(Conflict::Node(index, format!("{} {cause}", node.name)));
            if !names.insert(&node.name) {
                return refuse("is the name of an earlier node");
            }
            if let Some(taken) = node.addresses().find(|address| !addresses.insert(*address)) {
                return refuse(&format!("uses {taken}, which is already taken"));
            }
            use NodeRole::{Billing, Gateway, Ledger, Relay, Store};
            for (setting, is_set, roles) in [
                ("tls", node.tls.is_some(), &[Gateway, Relay, Billing][..]),
                ("backend_url", node.backend_url.is_some(), &[Gateway]),
                ("memory", node.memory.is_some(), &[Gateway, Relay]),
                ("zone", node.zone.is_some(), &[Store]),
                ("billing", node.billing.is_some(), &[Ledger]),
                ("calls_per_address", node.calls_per_address.is_some(), &[Relay]),
            ] {
                if is_set && !roles.contains(&node.role) {
                    return refuse(&format!("is a {} node, so it takes no `{setting}`", node.role));
                }
            }
        }
        let is_empty = |region: &&Name| self.nodes.iter().all(|node| node.region != **region);
        for (index, trip) in self.round_trips.iter().enumerate() {
            if let Some(region) = trip.between.iter().find(is_empty) {
                return Err(Conflict::RoundTrip(index, format!("no node is in region {region}")));
            }
        }
        let regions: Vec<_> = self.with_role(NodeRole::Gateway).map(|it| &it.region).collect();
        for (index, pool) in self.pools.iter().enumerate() {
            if let Some(cause) = pool.flaw(&self.pools[..index], &regions) {
                return Err(Conflict::Pool(index, cause));
            }
        }
        let count = |role| self.with_role(role).count();
        let (stores, replicas) = (count(NodeRole::Store), self.store.replicas);
        let (relays, mut urls) = (self.listed_relays(), HashSet::new());
        let cause = if let Some(twice) = relays.iter().find(|relay| !urls.insert(&relay.url)) {
            format!("the relay {} is listed twice", twice.url)
        } else if let Some(region) = self.relays.iter().flat_map(|it| &it.region).find(is_empty) {
            format!("a relay names region {region}, and no node is in that")
        } else if relays.len() > RelayList::MOST {
            format!("a cluster names at most {} relays", RelayList::MOST)
        } else if let Some(url) = self.uncertified_url() {
            format!(
                "{url} has no certificate for `ca_file` to vouch for: write https://, or drop the setting"
            )
        } else if let Some(flaw) = self.billing_flaw() {
            flaw.into()
        } else if count(NodeRole::Gateway) == 0 {
            "a cluster needs a gateway".into()
        // One more is a node that is about to replace another.
        } else if !(3..=6).contains(&count(NodeRole::Ledger)) {
            format!("a cluster has 3 or 5 ledger nodes, not {}", count(NodeRole::Ledger))
        } else if stores < replicas.into() {
            format!("{replicas} replicas need at least {replicas} store nodes, not {stores}")
        } else {
            return Ok(());
        };
        Err(Conflict::Whole(cause))
    }

    /// A backend without TLS in a pool that names an authority. No gateway would start with it.
    fn uncertified_url(&self) -> Option<&String> {
        let gateways = self.with_role(NodeRole::Gateway);
        let usual = gateways.map(|it| it.backend_url.as_ref().unwrap_or(&self.backend.url));
        let usual = usual.filter(|_| self.backend.ca_file.is_some());
        let pooled = self.pools.iter().filter(|it| it.ca_file.is_some()).map(|it| &it.url);
        usual.chain(pooled).flat_map(|urls| &urls.0).find(|url| !url.starts_with("https://"))
    }
}
