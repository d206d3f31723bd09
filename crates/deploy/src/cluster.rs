//! The operator's directory: the topology, the keys, and the bundles made from them.

pub(crate) mod issued;

use std::fs::File;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quietmeter_circuit::Trapdoor;
use quietmeter_protocol::{Deployment, Scheme};
use quietmeter_scheme::Recipe;
use quietmeter_shardmap::ShardMap;
use quietmeter_transport::{Credentials, Role};

use self::issued::Issued;
use crate::custody::{self, Estate, FOUNDED, OWNER, Survey};
use crate::keys::{self, AUTHORITY, DEPLOYMENT, SECRETS};
use crate::record::{self, Founding, Owner};
use crate::{
    Bundle, CredentialFiles, Credit, NodeRole, Offline, Topology, bundle, files, generations,
    kubernetes, relays, routing,
};

pub(crate) const NODES: &str = "nodes";
const TOPOLOGY: &str = "topology.toml";
/// Empty, in `operator/`.
const REBUILT: &str = "rebuilt";
/// Empty, in `operator/` and `secrets/`: the bundles reach their nodes by manifests.
const ON_KUBERNETES: &str = "on-kubernetes";
const LOCK: &str = ".lock";
const PROVISION_MENDS: &str = "`quietmeter provision` mends that, or says how to";

/// A cluster's directory whose files agree on whose they are.
#[derive(Clone)]
pub struct Cluster {
    pub directory: PathBuf,
    pub topology: Topology,
    pub deployment: Deployment,
    /// Set by [`Self::provision`] if it could not bring `secrets/` up to date.
    pub warning: Option<String>,
}

/// What the operator can ask of [`Cluster::provision_with`].
#[derive(Default)]
pub struct Provision {
    /// Everyone gets a new certificate.
    pub renews_all: bool,
    /// Manifests will be written. A directory remembers that.
    pub is_for_kubernetes: bool,
    /// The revoked nodes whose pods are clean again.
    pub readmitted: Vec<String>,
}

/// Keeps other commands from writing the directory.
pub(crate) struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        // A process that another thread is spawning shares the open file, and would keep the lock.
        let _ = self.0.unlock();
    }
}

impl Cluster {
    pub fn topology_path(directory: &Path) -> PathBuf {
        directory.join(TOPOLOGY)
    }

    /// Whether a deployment's keys, or anything made from them, is in `directory`.
    pub fn is_begun(directory: &Path) -> Result<bool> {
        Ok(!Survey::of(directory)?.is_blank())
    }

    /// Reads the topology. If that fails, the error says where the last good one is.
    pub fn read_topology(directory: &Path) -> Result<Topology> {
        Topology::read(&Self::topology_path(directory))
            .map_err(|cause| with_spare(cause, &directory.join(SECRETS).join(TOPOLOGY)))
    }

    /// Fails if the price file leaves open what only the operator can say, and returns the questions that
    /// can wait. Any other fault in the files is for [`Self::provision`] to name.
    pub fn check_declarations(directory: &Path) -> Result<Vec<String>> {
        let Ok(Topology { prices, .. }) = Self::read_topology(directory) else { return Ok(vec![]) };
        let Ok(table) = crate::bundle::read_prices(&prices) else { return Ok(vec![]) };
        table
            .check_declarations()
            .with_context(|| format!("{} lacks a setting", prices.display()))?;
        Ok(table.open_questions())
    }

    /// Makes the keys if the directory shows no trace of any, and puts back lost copies of them. It
    /// then writes every bundle and each region's routing, and deletes what an earlier topology needed
    /// and this one does not. It never replaces a key, nor a certificate that has a year left.
    ///
    /// Whoever keeps `trapdoor` can prove anything to this deployment. Only the lab passes one.
    pub fn provision(directory: &Path, trapdoor: Option<&Trapdoor>) -> Result<Self> {
        Self::write_all(directory, trapdoor, &Provision::default(), Credit::recipe)
    }

    /// As [`Self::provision`], with the operator's options.
    pub fn provision_with(directory: &Path, options: &Provision) -> Result<Self> {
        Self::write_all(directory, None, options, Credit::recipe)
    }

    /// Provisions a deployment as releases before notes did. No gateway serves it until it has rotated to notes,
    /// so it is of use only to the tests of that step and of the wallet's importer.
    #[doc(hidden)]
    pub fn provision_before_notes(directory: &Path, trapdoor: &Trapdoor) -> Result<Self> {
        Self::write_all(directory, Some(trapdoor), &Provision::default(), |it| {
            Ok(it.recipe_of(Scheme::Groth16))
        })
    }

    /// As [`Self::provision`], with a new certificate for everyone.
    pub fn renew(directory: &Path) -> Result<Self> {
        Self::provision_with(directory, &Provision { renews_all: true, ..Provision::default() })
    }

    /// While `secrets/` is offline, brings the bundles' prices up to date, which takes no key. Returns
    /// the bundles that changed, or `None` where it is for [`Self::provision`] to act: `secrets/` is
    /// here, or no price has changed and something else has.
    pub fn reprice_without_secrets(directory: &Path) -> Result<Option<Vec<PathBuf>>> {
        let is_here =
            std::fs::read_dir(directory.join(SECRETS)).is_ok_and(|mut it| it.next().is_some());
        let Some(cluster) = Self::open(directory).ok().filter(|_| !is_here) else {
            return Ok(None);
        };
        let _lock = Self::lock(directory)?;
        let changed = Bundle::reprice(&directory.join(NODES), &cluster.topology)?;
        Ok((!changed.is_empty() || cluster.is_provisioned()?).then_some(changed))
    }

    /// Whether nothing waits for `secrets/`.
    fn is_provisioned(&self) -> Result<bool> {
        Ok(Bundle::are_current(&self.directory.join(NODES), &self.topology)?
            && relays::is_current(&self.directory, &self.topology, &self.deployment)
            && !self.needs_a_certificate()?)
    }

    /// Two first runs at once would each keep some of the other's keys.
    pub(crate) fn lock(directory: &Path) -> Result<Lock> {
        quietmeter_files::open_private(&directory.join(LOCK))
            .and_then(|lock| lock.lock().map(|()| Lock(lock)))
            .with_context(|| format!("cannot write in {}", directory.display()))
    }

    fn write_all(
        directory: &Path,
        trapdoor: Option<&Trapdoor>,
        options: &Provision,
        first: fn(&Credit) -> Result<Recipe>,
    ) -> Result<Self> {
        let topology = Self::read_topology(directory)?;
        let nodes = directory.join(NODES);
        options.readmitted.iter().try_for_each(|name| topology.node(name).map(drop))?;
        bundle::check_inputs(&topology, &nodes)?;
        ShardMap::found(&topology.placement())?;
        let _lock = Self::lock(directory)?;
        let was_begun = Self::is_begun(directory)?;
        if !was_begun {
            let (credit, recipe) = (&topology.credit, first(&topology.credit)?);
            keys::generate(directory, credit, &recipe, trapdoor.unwrap_or(&Trapdoor::random()))?;
        }
        let survey = Survey::of(directory)?;
        let mut estate = Estate { renews_all: options.renews_all, ..survey.judge()? };
        check_unchanged(directory, &topology, &mut estate)?;
        let (notices, released) = generations::so_far(directory, &estate.deployment)?;
        let handout = Offline::of(&estate).handout(directory, &notices, released, None)?;
        let operator = directory.join(Role::Operator.as_str());
        if was_begun && !operator.exists() {
            files::write(&operator.join(REBUILT), "")?;
        }
        let mut unwritten = survey.fill(&estate)?;
        unwritten = unwritten.or(generations::record(directory, &handout.notices)?);
        let issued = Issued::default().with_those_in(directory)?;
        // Applying hands every bundle to whoever has its pod. Elsewhere the operator chooses the machine for each.
        let marks = [&operator, &directory.join(SECRETS)].map(|home| home.join(ON_KUBERNETES));
        let is_on_kubernetes = options.is_for_kubernetes
            || marks.iter().chain([&nodes.join(kubernetes::MANIFESTS)]).any(|it| it.exists());
        if is_on_kubernetes {
            files::write(&marks[0], "")?;
            unwritten = unwritten.or(files::write(&marks[1], "").err());
        }
        let is_withheld = |name: &str| {
            is_on_kubernetes
                && issued.is_shut_out(directory, name, &estate.revoked)
                && !options.readmitted.iter().any(|it| it == name)
        };

        for role in Role::OF_PEOPLE {
            let files = CredentialFiles::at(&directory.join(role.as_str()));
            files.issue(&estate, role.as_str(), role, None)?;
        }
        let relays = relays::sign(directory, &topology, &estate.deployment, &estate.head_key)?;
        for node in topology.nodes.iter().filter(|node| !is_withheld(&node.name)) {
            let bundle = nodes.join(&*node.name);
            match node.role {
                NodeRole::Gateway => handout.write(&bundle)?,
                _ => generations::remove(&bundle)?,
            }
            Bundle::write(&survey, &estate, &relays, &bundle, &topology, node)?;
        }
        let unrecorded = issued.with_those_in(directory)?.write(directory, &estate.revoked)?;
        unwritten = unwritten.or(unrecorded);
        Bundle::remove_retired(&nodes, &topology)?;
        let mut cluster = Self::open(directory)?;
        routing::write(&cluster.routing_path(""), &topology)?;

        let typed = files::read(&Self::topology_path(directory))?;
        unwritten =
            unwritten.or(files::write(&directory.join(SECRETS).join(TOPOLOGY), typed).err());
        cluster.warning = unwritten.map(|cause| {
            format!("secrets/ alone is not a whole backup, so keep the whole directory: {cause:#}")
        });
        Ok(cluster)
    }

    /// Needs neither `secrets/` nor `nodes/`, so those can be kept offline.
    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(
            directory.join(DEPLOYMENT).exists() || Self::is_begun(directory)?,
            "{} holds no cluster: `quietmeter dev` or `quietmeter provision` makes one",
            directory.display()
        );
        let deployment = keys::read_deployment(directory).map_err(mendable)?;
        let founding = std::fs::read(directory.join(FOUNDED)).ok();
        let founding = founding.and_then(|bytes| Founding::parse(&bytes));
        let named =
            [(OWNER, owner(directory).map(|it| it.id)), (FOUNDED, founding.map(|it| it.id))];
        for (file, id) in named {
            if id.is_some_and(|id| id != deployment.id()) {
                let [one, other] = [DEPLOYMENT, file].map(|file| directory.join(file));
                let (one, other) = (one.display(), other.display());
                return Err(mendable(anyhow!("{one} and {other} are not of one deployment")));
            }
        }
        Ok(Self {
            directory: std::path::absolute(directory)
                .context("cannot find the current directory")?,
            topology: Self::read_topology(directory)?,
            deployment,
            warning: None,
        })
    }

    pub fn bundle_path(&self, node: &str) -> PathBuf {
        self.directory.join(NODES).join(node)
    }

    /// Where the settings for a region's balancer or DNS are.
    pub fn routing_path(&self, region: &str) -> PathBuf {
        self.directory.join("routing").join(region)
    }

    /// The credentials of one of [`Role::OF_PEOPLE`].
    pub fn credentials(&self, role: Role) -> Result<Credentials> {
        let directory = self.directory.join(role.as_str());
        let load = || {
            let path = directory.join(AUTHORITY);
            let held = files::read_text(&path)?;
            ensure!(
                owner(&self.directory).is_none_or(|it| custody::same_pem(&it.authority, &held)),
                "{} is not this deployment's",
                path.display()
            );
            CredentialFiles::at(&directory).load_as(role.as_str(), role)
        };
        load().map_err(mendable)
    }

    /// Whether `operator/` was made anew for keys that existed, and so lacks what commands had noted there.
    pub fn is_rebuilt(&self) -> bool {
        self.directory.join(Role::Operator.as_str()).join(REBUILT).exists()
    }

    /// Kept here, off the nodes: a ledger that has lost every disk must not be founded again.
    pub fn is_founded(&self) -> bool {
        self.founding_paths().iter().any(|path| path.exists())
    }

    /// Records that the ledger was founded, with the topology's replicas and shards.
    pub fn mark_founded(&self) -> Result<()> {
        let shards = NonZeroU32::new(ShardMap::found(&self.topology.placement())?.shard_count());
        self.record_founding(Some(self.topology.store.replicas), shards)
    }

    /// Records that the ledger was founded at some earlier time, perhaps from another topology.
    pub fn mark_founded_earlier(&self) -> Result<()> {
        self.record_founding(None, None)
    }

    fn record_founding(&self, replicas: Option<u8>, shards: Option<NonZeroU32>) -> Result<()> {
        let text = record::to_text(&Founding { id: self.deployment.id(), replicas, shards });
        let [top, operator, secrets] = self.founding_paths();
        files::write(&top, &text)?;
        files::write(&operator, &text)?;
        // It may be offline or read-only. The next `provision` then makes this copy.
        let _ = quietmeter_files::create(&secrets, text);
        Ok(())
    }

    fn founding_paths(&self) -> [PathBuf; 3] {
        ["", Role::Operator.as_str(), SECRETS].map(|home| self.directory.join(home).join(FOUNDED))
    }
}

fn owner(directory: &Path) -> Option<Owner> {
    record::parse(&std::fs::read(directory.join(OWNER)).ok()?)
}

fn mendable(cause: anyhow::Error) -> anyhow::Error {
    anyhow!("{cause:#}: {PROVISION_MENDS}")
}

/// Adds to an error about one of the operator's own files where a copy of it is, if one is.
pub(crate) fn with_spare(cause: anyhow::Error, spare: &Path) -> anyhow::Error {
    if !spare.exists() {
        return cause;
    }
    let cause = format!("{cause:#}");
    anyhow!("{}\nThe one that was last provisioned is {}", cause.trim_end(), spare.display())
}

/// Refuses a topology that changes what cannot change, or that describes another cluster.
fn check_unchanged(directory: &Path, topology: &Topology, estate: &mut Estate) -> Result<()> {
    let refuse = |cause| Err(with_spare(cause, &directory.join(SECRETS).join(TOPOLOGY)));
    let (credit, store, fixed) = (&topology.credit, &topology.store, &estate.deployment);
    for (setting, is_same) in [
        ("epoch", credit.epoch.as_millis() == fixed.epoch_ms.into()),
        ("lifetime", credit.lifetime == fixed.lifetime()),
        ("reserve_tiers", credit.reserve_tiers == fixed.reserve_tiers),
    ] {
        if !is_same {
            return refuse(anyhow!(
                "`credit.{setting}` is part of the deployment id that wallets pin, so it cannot \
                 change: {} has the value in force",
                directory.join(DEPLOYMENT).display()
            ));
        }
    }
    let Some(founding) = &mut estate.founding else { return Ok(()) };
    // Settings that were not recorded are taken to be those that are typed now.
    if founding.replicas.is_none() {
        (founding.replicas, founding.shards) = (Some(store.replicas), store.shards);
    }
    if let Some(replicas) = founding.replicas.filter(|fixed| *fixed != store.replicas) {
        return refuse(anyhow!(
            "`store.replicas` was fixed at {replicas} when the cluster was founded"
        ));
    }
    if store.shards.is_some() && store.shards != founding.shards {
        let at = founding.shards.map_or(String::new(), |shards| format!(" at {shards}"));
        bail!("`store.shards` was fixed{at} when the cluster was founded: take the setting out");
    }

    let bundles = files::subdirectories(&directory.join(NODES))?;
    let earlier = bundles.iter().filter_map(|path| Bundle::open(path).ok()).next();
    let is_listed = |name: &str| topology.node(name).is_ok_and(|it| it.role == NodeRole::Ledger);
    if earlier.is_some_and(|it| !it.settings.ledger.iter().any(|peer| is_listed(&peer.name))) {
        return refuse(anyhow!(
            "{} names none of this cluster's ledger nodes, so it seems to be another cluster's. \
             If they are all to go at once, first move {} away",
            Cluster::topology_path(directory).display(),
            directory.join(NODES).display()
        ));
    }
    Ok(())
}
