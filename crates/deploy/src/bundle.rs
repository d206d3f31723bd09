//! A bundle: all that one node needs to start, and no secret that its role can do without.

mod draft;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quietmeter_credit::RefundKey;
use quietmeter_ledger_client::Peer;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{
    Deployment, DeploymentId, Generation, HeadKey, Money, Notices, RelayList, Statement, store_key,
};
use quietmeter_transport::{Credentials, Role};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use self::draft::Draft;
use crate::cluster::with_spare;
use crate::custody::{Estate, Survey};
use crate::generations::{self, NOTICES, ProvingKeys, SEEDS};
use crate::keys::{self, DEPLOYMENT, PROVING_KEY};
use crate::relays::RELAYS;
use crate::{
    BillingSettings, CredentialFiles, DEFAULT_POOL, Deposits, Node, NodeRole, Pool, Route, Secret,
    Seed, Tls, Topology, field, files,
};

/// The proving keys may lie here, on another volume. They are large, and no secret.
const PUBLIC: &str = "public";
const SETTINGS: &str = "node.toml";
/// How the first line of the settings begins.
const LABEL: &str = "# A node of Quietmeter deployment ";
const COPY_AGAIN: &str = "run `quietmeter provision`, and copy the bundle again";
const PRICES: &str = "prices.toml";
/// What follows from the base fee is kept apart from the settings, which the operator typed.
const DEPOSITS: &str = "deposits.toml";
/// A gateway's list of the others. It is no part of the settings, where 0.3.1 would refuse it.
const GATEWAYS: &str = "gateways.toml";
const BACKEND_KEY: &str = "backend.key";
const BACKEND_CA: &str = "backend.pem";
const GATEWAYS_CA: &str = "gateways.pem";
const TLS_CHAIN: &str = "tls.pem";
const TLS_KEY: &str = "tls.key";

/// Every file that some bundle holds, but for its settings.
fn contents() -> impl Iterator<Item = &'static str> {
    let keys = [Secret::Refund.file(), Secret::Head.file(), BACKEND_KEY, TLS_KEY];
    let public = [
        DEPLOYMENT,
        PROVING_KEY,
        PRICES,
        DEPOSITS,
        RELAYS,
        GATEWAYS,
        BACKEND_CA,
        GATEWAYS_CA,
        TLS_CHAIN,
    ];
    keys.into_iter().chain(CredentialFiles::NAMES).chain(public)
}

/// On Kubernetes a proving key comes in pieces.
pub(crate) fn piece_file(key: &str, number: usize) -> String {
    format!("{key}.{number}")
}

/// The names of a pool's key and of its authority.
fn pool_files(pool: &str) -> [String; 2] {
    ["key", "pem"].map(|ending| format!("pool-{pool}.{ending}"))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    #[serde(deserialize_with = "field::version")]
    version: u8,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub root_interval: Duration,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub replace_after: Duration,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "field::interval")]
    pub scrub_interval: Duration,
    pub simulate: Option<String>,
    backend_key_header: Option<String>,
    backend_ca: Option<PathBuf>,
    backend_key: Option<PathBuf>,
    backend_health: Option<Route>,
    backend_max_calls: Option<std::num::NonZeroU32>,
    /// Gateways only: those of their region.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pools: Vec<Pool>,
    /// Ledger and billing nodes only, and only what the topology sets.
    #[serde(default, skip_serializing_if = "Deposits::is_default")]
    deposits: Deposits,
    /// Relays only.
    pub upstream: Option<Upstream>,
    /// The billing node only.
    pub billing: Option<BillingSettings>,
    pub node: Node,
    pub ledger: Vec<Peer>,
}

impl NodeSettings {
    fn write(&self, bundle: &Path, deployment: &Deployment) -> Result<()> {
        let text = format!("{LABEL}{}\n{}", deployment.id(), toml::to_string(self)?);
        files::write(&bundle.join(SETTINGS), text)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Gateways {
    gateways: Vec<Peer>,
}

/// Where a relay sends its calls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upstream {
    pub gateways: Vec<String>,
    pub spares: Vec<String>,
    /// The gateways' own certificates, which may be from a private authority.
    pub ca: Option<PathBuf>,
}

/// What a gateway's bundle holds of the generations, each part checked against the others.
pub struct Generations {
    /// Empty in a bundle from 0.2.0.
    pub notices: Notices,
    /// From generation 0 on.
    pub seeds: Vec<Seed>,
    /// Of generation 0, which every new wallet asks for, and of the last three that are
    /// announced. [`Bundle::proving_key`] reads any other.
    pub proving_keys: ProvingKeys,
}

#[derive(Clone)]
pub struct Bundle {
    directory: PathBuf,
    pub settings: NodeSettings,
    /// Whose the settings say they are. Those of 0.2.0 do not say.
    label: Option<DeploymentId>,
}

impl Bundle {
    pub(crate) fn write(
        survey: &Survey,
        estate: &Estate,
        relays: &[u8],
        directory: &Path,
        topology: &Topology,
        node: &Node,
    ) -> Result<()> {
        let mut written = Vec::new();
        if certified(node.role).is_some() {
            written.extend(CredentialFiles::NAMES.map(String::from));
        }
        let mut put = |bytes: &[u8], name: &str| {
            written.push(name.to_owned());
            files::write(&directory.join(name), bytes)
        };
        // A store node only ever sees keyed hashes, so it gets no key that could test a nullifier.
        let keys: &[&str] = match node.role {
            NodeRole::Gateway => &[Secret::Refund.file(), PROVING_KEY],
            NodeRole::Ledger => &[Secret::Head.file()],
            NodeRole::Store | NodeRole::Relay | NodeRole::Backend | NodeRole::Billing => &[],
        };
        for key in keys {
            put(survey.file(key), key)?;
        }
        if let Some(role) = certified(node.role) {
            CredentialFiles::at(directory).issue(
                estate,
                &node.name,
                role,
                node.billing.as_ref(),
            )?;
        }
        if node.role != NodeRole::Backend {
            put(&serde_json::to_vec_pretty(&estate.deployment)?, DEPLOYMENT)?;
        }
        if node.role == NodeRole::Gateway {
            put(relays, RELAYS)?;
        }
        let Draft { settings, copies } = Draft::of(topology, node)?;
        let earlier = Self::open(directory).map(|old| old.pool_files()).unwrap_or_default();
        for (name, bytes) in &copies {
            put(bytes, name)?;
        }
        settings.write(directory, &estate.deployment)?;
        match node.role {
            // After the settings, where a running gateway looks for the pools that these prices may need.
            NodeRole::Gateway => put(&files::read(&topology.prices)?, PRICES)?,
            NodeRole::Ledger | NodeRole::Billing => {
                let base_fee = read_prices(&topology.prices)?.base_fee();
                put(topology.deposits.covering(base_fee)?.to_file().as_bytes(), DEPOSITS)?
            }
            _ => {}
        }
        // The name may have had another role before, or other settings.
        let possible = earlier.iter().map(String::as_str).chain(contents().map(|it| it as &str));
        files::remove(directory, possible.filter(|name| !written.iter().any(|it| it == name)))
    }

    /// Gives the gateways' bundles under `nodes` the topology's prices, and the ledger's the smallest
    /// deposit that follows from them. Returns those that changed.
    pub(crate) fn reprice(nodes: &Path, topology: &Topology) -> Result<Vec<PathBuf>> {
        let deposits = topology.deposits.covering(check_prices(topology, nodes)?.base_fee())?;
        let (prices, mut changed) = (files::read(&topology.prices)?, Vec::new());
        let opened =
            files::subdirectories(nodes)?.into_iter().filter_map(|it| Self::open(&it).ok());
        let bundles: Vec<_> = opened.collect();
        for NodeSettings { node, pools, .. } in bundles.iter().map(|it| &it.settings) {
            let typed = topology.node(&node.name).ok().and_then(|it| it.backend_url.as_ref());
            let typed = typed.unwrap_or(&topology.backend.url);
            let is_listed = topology.node(&node.name).is_ok();
            ensure!(
                Pool::route_alike(pools, &Draft::pools_of(topology, node))
                    && node.backend_url.as_ref().is_none_or(|url| url == typed || !is_listed),
                "the backends or pools of {} have changed, and new prices may need them: bring secrets/ back",
                node.name
            );
        }
        for mut bundle in bundles {
            let directory = bundle.directory.clone();
            match bundle.settings.node.role {
                NodeRole::Gateway
                    if files::read(&bundle.prices_path()).ok().as_ref() != Some(&prices) =>
                {
                    files::write(&bundle.prices_path(), &prices)?
                }
                NodeRole::Ledger | NodeRole::Billing
                    if bundle.deposits().ok() != Some(deposits.range()) =>
                {
                    files::write(&directory.join(DEPOSITS), deposits.to_file())?;
                    bundle.settings.deposits = topology.deposits;
                    bundle.settings.write(&directory, &bundle.deployment()?)?
                }
                _ => continue,
            }
            changed.push(directory);
        }
        Ok(changed)
    }

    /// Whether the bundles under `nodes` are those of `topology`, apart from what [`Self::reprice`] writes.
    pub(crate) fn are_current(nodes: &Path, topology: &Topology) -> Result<bool> {
        let bundles =
            files::subdirectories(nodes)?.into_iter().filter_map(|it| Self::open(&it).ok());
        if bundles.into_iter().any(|it| topology.node(&it.settings.node.name).is_err()) {
            return Ok(false);
        }
        for node in &topology.nodes {
            let Ok(bundle) = Self::open(&nodes.join(&*node.name)) else { return Ok(false) };
            let Draft { settings, copies } = Draft::of(topology, node)?;
            let is_held = |(name, bytes): &(String, Vec<u8>)| {
                files::read(&bundle.directory.join(name)).is_ok_and(|held| held == *bytes)
            };
            let settings = NodeSettings { deposits: bundle.settings.deposits, ..settings };
            if settings != bundle.settings || !copies.iter().all(is_held) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn pool_files(&self) -> Vec<String> {
        self.settings.pools.iter().flat_map(|pool| pool_files(&pool.name)).collect()
    }

    /// Deletes the bundles under `nodes` whose nodes have left the topology, secrets and all.
    pub(crate) fn remove_retired(nodes: &Path, topology: &Topology) -> Result<()> {
        for directory in files::subdirectories(nodes)? {
            let Ok(bundle) = Self::open(&directory) else { continue };
            let name = &*bundle.settings.node.name;
            if directory.ends_with(name) && topology.node(name).is_err() {
                // The settings go last, so that an interrupted run leaves what the next one finds.
                generations::remove(&directory)?;
                files::remove(&directory, bundle.pool_files().iter().map(String::as_str))?;
                files::remove(&directory, contents().chain([SETTINGS]))?;
            }
        }
        Ok(())
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(SETTINGS);
        let text = files::read_text(&path).with_context(|| {
            format!("{} is not a bundle: `quietmeter provision` makes them", directory.display())
        })?;
        let settings: NodeSettings = files::parse_toml(&text, &path)?;
        let label = text.lines().next().and_then(|line| line.strip_prefix(LABEL)?.parse().ok());
        ensure!(!settings.ledger.is_empty(), "{} names no ledger node", path.display());
        Ok(Self { directory: directory.to_owned(), settings, label })
    }

    pub fn settings_path(&self) -> PathBuf {
        self.directory.join(SETTINGS)
    }

    pub fn credential_files(&self) -> CredentialFiles {
        CredentialFiles::at(&self.directory)
    }

    /// Fails if the certificate is another node's.
    pub fn credentials(&self) -> Result<Credentials> {
        let node = &self.settings.node;
        let role = certified(node.role).context("this role has no certificate")?;
        self.credential_files().load_as(&node.name, role)
    }

    pub fn deployment(&self) -> Result<Deployment> {
        let deployment = keys::read_deployment(&self.directory)?;
        ensure!(
            self.label.is_none_or(|id| id == deployment.id()),
            "{} and {SETTINGS} are not of one deployment: {COPY_AGAIN}",
            self.directory.join(DEPLOYMENT).display()
        );
        Ok(deployment)
    }

    /// That of generation 0, if its tickets are signed by Schnorr's scheme.
    pub fn refund_key(&self) -> Result<RefundKey> {
        Ok(RefundKey::from_seed(&*self.seed(Secret::Refund)?))
    }

    pub fn head_key(&self) -> Result<HeadKey> {
        Ok(HeadKey::from_seed(&*self.seed(Secret::Head)?))
    }

    /// That of generation 0.
    pub fn store_key(&self) -> Result<Seed> {
        Ok(Seed::new(store_key(&*self.seed(Secret::Refund)?)))
    }

    /// The files that change when a gateway is given a generation.
    pub fn generation_paths(&self) -> [PathBuf; 2] {
        [NOTICES, SEEDS].map(|name| self.directory.join(name))
    }

    /// A gateway with another seed would sign tickets that no wallet can spend. It would also look for
    /// every nullifier in the wrong place, and find each one unspent.
    pub fn generations(&self) -> Result<Generations> {
        let (deployment, path) = (self.deployment()?, self.directory.join(NOTICES));
        let notices = match path.exists() {
            true => self.own(NOTICES, Notices::verify(&files::read(&path)?, &deployment).ok())?,
            false => Notices::default(),
        };
        let mut seeds = vec![self.seed(Secret::Refund)?];
        seeds.extend(self.own(SEEDS, generations::seeds_in(&self.directory, &notices)?)?);
        let mut proving_keys = ProvingKeys::new();
        for of in generations::later_keys(notices.announced()).chain([(0, Statement::Spend)]) {
            let key = self.proving_key(&notices, of)?;
            if of.0 == 0 || of.0 + 3 > notices.announced() {
                proving_keys.insert(of, key);
            }
        }
        Ok(Generations { notices, seeds, proving_keys })
    }

    /// From the bundle, whole or in pieces, or its `public/`. Fails unless it is the one that `notices` name.
    pub fn proving_key(
        &self,
        notices: &Notices,
        (generation, statement): (Generation, Statement),
    ) -> Result<Vec<u8>> {
        let name = generations::key_file(generation, statement);
        let apart = self.directory.join(PUBLIC).join(&name);
        let pieces = (0..).map(|number| self.directory.join(piece_file(&name, number)));
        let mut paths = Vec::from_iter(pieces.take_while(|path| path.exists()));
        if paths.is_empty() {
            paths.push(if apart.exists() { apart } else { self.directory.join(&name) });
        }
        let key = paths.iter().map(|path| files::read(path)).collect::<Result<Vec<_>>>()?.concat();
        let setup = notices.setup(&self.deployment()?, generation, statement);
        self.own(&name, setup.filter(|it| it.made(&key)).map(|_| key))
    }

    pub fn prices_path(&self) -> PathBuf {
        self.directory.join(PRICES)
    }

    pub fn prices(&self) -> Result<PriceTable> {
        read_prices(&self.prices_path())
    }

    /// The amounts that a ledger node takes. The settings of a bundle from 0.3.0 have them all.
    pub fn deposits(&self) -> Result<RangeInclusive<Money>> {
        let (typed, path) = (self.settings.deposits, self.directory.join(DEPOSITS));
        let derived = path.exists().then(|| Deposits::read_file(&path)).transpose()?;
        Ok(Deposits { min: typed.min.or(derived.and_then(|it| it.min)), ..typed }.range())
    }

    /// The file that [`Self::gateways`] reads.
    pub fn gateways_path(&self) -> PathBuf {
        self.directory.join(GATEWAYS)
    }

    /// The gateways, in a gateway's bundle. One from 0.4.0 leaves itself out, and one from 0.3.1 names none.
    pub fn gateways(&self) -> Result<Vec<Peer>> {
        let path = self.gateways_path();
        let read = || files::parse_toml::<Gateways>(&files::read_text(&path)?, &path);
        Ok(path.exists().then(read).transpose()?.unwrap_or_default().gateways)
    }

    pub fn relays_path(&self) -> PathBuf {
        self.directory.join(RELAYS)
    }

    /// The signed list of relays, checked. A bundle from 0.2.0 has none.
    pub fn relays(&self) -> Result<Option<Vec<u8>>> {
        if !self.relays_path().exists() {
            return Ok(None);
        }
        let (list, deployment) = (files::read(&self.relays_path())?, self.deployment()?);
        let is_right = RelayList::verify(&list, &deployment.id(), &deployment.head_key).is_ok();
        self.own(RELAYS, is_right.then_some(Some(list)))
    }

    pub fn backend_key(&self) -> Result<Option<String>> {
        self.key_in(self.settings.backend_key.as_deref())
    }

    /// The key in a file that the settings name, if they do.
    pub fn key_in(&self, file: Option<&Path>) -> Result<Option<String>> {
        file.map(|file| read_backend_key(&self.path(file))).transpose()
    }

    /// A gateway's pools in the order in which they are offered a call. The last takes any.
    pub fn pools(&self) -> Result<Vec<Pool>> {
        let settings = &self.settings;
        let (models, routes, regions) = Default::default();
        let last = Pool {
            name: DEFAULT_POOL.to_owned().try_into().expect("it is a name"),
            url: settings
                .node
                .backend_url
                .clone()
                .context("a gateway's settings need `backend_url`")?,
            models,
            routes,
            regions,
            key_file: settings.backend_key.clone(),
            key_header: settings.backend_key_header.clone(),
            ca_file: settings.backend_ca.clone(),
            health: settings.backend_health.clone(),
            max_calls: settings.backend_max_calls,
        };
        Ok(settings.pools.iter().cloned().chain([last]).collect())
    }

    /// Where a file is that the settings name.
    pub fn path(&self, file: &Path) -> PathBuf {
        self.directory.join(file)
    }

    fn seed(&self, secret: Secret) -> Result<Seed> {
        let text = Zeroizing::new(files::read_text(&self.directory.join(secret.file()))?);
        let deployment = self.deployment()?;
        self.own(secret.file(), keys::parse_seed(&text).filter(|it| secret.is_of(it, &deployment)))
    }

    fn own<T>(&self, file: &str, checked: Option<T>) -> Result<T> {
        let path = self.directory.join(file);
        checked
            .with_context(|| format!("{} is not this deployment's: {COPY_AGAIN}", path.display()))
    }
}

/// The role in a node's certificate, if it has one.
fn certified(role: NodeRole) -> Option<Role> {
    match role {
        NodeRole::Gateway => Some(Role::Gateway),
        NodeRole::Ledger => Some(Role::Ledger),
        NodeRole::Store => Some(Role::Store),
        NodeRole::Billing => Some(Role::Billing),
        NodeRole::Relay | NodeRole::Backend => None,
    }
}

/// Reads each file that the topology names, so that a wrong one stops `provision` before it writes.
pub(crate) fn check_inputs(topology: &Topology, nodes: &Path) -> Result<()> {
    let spare = |node: &Node, name| {
        let path = nodes.join(&*node.name).join(name);
        move |cause| with_spare(cause, &path)
    };
    let gateway = topology.with_role(NodeRole::Gateway).next().expect("a topology has a gateway");
    check_prices(topology, nodes)?;
    for Pool { name, key_file, ca_file, .. } in &topology.pools {
        let [key, ca] = pool_files(name).map(|file| nodes.join(&*gateway.name).join(file));
        key_file
            .iter()
            .try_for_each(|it| check_backend_key(it))
            .map_err(|it| with_spare(it, &key))?;
        ca_file
            .iter()
            .try_for_each(|it| check_pem::<CertificateDer>(it, "certificate"))
            .map_err(|it| with_spare(it, &ca))?;
    }
    if let Some(file) = &topology.backend.key_file {
        check_backend_key(file).map_err(spare(gateway, BACKEND_KEY))?;
    }
    if let Some(file) = &topology.backend.ca_file {
        check_pem::<CertificateDer>(file, "certificate").map_err(spare(gateway, BACKEND_CA))?;
    }
    for (node, tls) in topology.nodes.iter().filter_map(|node| Some((node, node.tls.as_ref()?))) {
        check_pem::<CertificateDer>(&tls.chain, "certificate").map_err(spare(node, TLS_CHAIN))?;
        check_pem::<PrivateKeyDer>(&tls.key, "private key").map_err(spare(node, TLS_KEY))?;
        check_pair(tls)?;
    }
    Ok(())
}

fn check_prices(topology: &Topology, nodes: &Path) -> Result<PriceTable> {
    let gateway = topology.with_role(NodeRole::Gateway).next().expect("a topology has a gateway");
    let spare = nodes.join(&*gateway.name).join(PRICES);
    let prices = read_prices(&topology.prices).map_err(|cause| with_spare(cause, &spare))?;
    for Pool { name, models, .. } in &topology.pools {
        // Most likely a slip, which would send that model's calls to another backend.
        if let Some(model) = models.iter().find(|it| !it.ends_with('*') && !prices.sells(it)) {
            bail!(
                "the pool {name} takes the model {model:?}, which {} does not price",
                topology.prices.display()
            );
        }
    }
    Ok(prices)
}

/// With the parser that the node will use.
fn check_pem<T: PemObject>(path: &Path, what: &str) -> Result<()> {
    let text = Zeroizing::new(files::read_filled(path)?);
    let found: Result<Vec<_>, _> = T::pem_slice_iter(text.as_bytes()).collect();
    let is_indented = |line: &str| line.trim_start().starts_with("-----") && !line.starts_with('-');
    ensure!(!text.lines().any(is_indented), "{} is indented: take the spaces out", path.display());
    ensure!(found.is_ok_and(|it| !it.is_empty()), "{} holds no {what} in PEM form", path.display());
    Ok(())
}

/// After a renewal with a new key, it is easy to bring only one of the two files.
fn check_pair(Tls { chain, key }: &Tls) -> Result<()> {
    let first = CertificateDer::from_pem_slice(files::read_text(chain)?.as_bytes())?;
    let private = PrivateKeyDer::from_pem_slice(Zeroizing::new(files::read_text(key)?).as_bytes())?;
    let pair = CertifiedKey::from_der(vec![first], private, &aws_lc_rs::default_provider());
    pair.map(drop).with_context(|| {
        format!("{} is not the key of the first certificate in {}", key.display(), chain.display())
    })
}

/// Anything around the key would go to the backend with it, and every call would be a charged 502.
fn check_backend_key(path: &Path) -> Result<()> {
    let key = Zeroizing::new(read_backend_key(path)?);
    let is_name = |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    let unpadded = key.trim_end_matches('=');
    let extra = if key.starts_with('#') || key.contains(" #") {
        "a comment"
    } else if key.contains('\n') {
        "more than one line"
    } else if unpadded.split_once('=').is_some_and(|(name, _)| is_name(name)) {
        "a name and `=` before the key"
    } else if key.contains(['"', '\'', '`', '“', '‘']) {
        "quotes"
    } else if key.contains(char::is_whitespace) {
        "a word such as `Bearer` beside the key"
    } else if !key.bytes().all(|byte| byte.is_ascii_graphic()) {
        "a character that is not plain ASCII"
    } else {
        return Ok(());
    };
    bail!("{} has {extra}, and must hold the backend's key alone", path.display())
}

/// With an empty key, users would pay the base fee for calls that the backend refuses.
fn read_backend_key(path: &Path) -> Result<String> {
    Ok(files::read_filled(path)?.trim().to_owned())
}

pub(crate) fn read_prices(path: &Path) -> Result<PriceTable> {
    PriceTable::from_toml(&files::read_text(path)?)
        .with_context(|| format!("{} has a wrong setting", path.display()))
}
