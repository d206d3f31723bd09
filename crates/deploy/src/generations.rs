//! The seeds, setups and notices of each generation, and when gateways are given them (K1).
//!
//! All that comes after generation 0 is derived from the authority's key, which no node has. So a
//! backup of `secrets/` never goes out of date, and two copies of a directory cannot sign two notices
//! with one number. Only the switches and a change of scheme cannot be made again, and the ledger has those.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quietmeter_circuit::Trapdoor;
use quietmeter_credit::to_scalar;
use quietmeter_protocol::{
    Deployment, Element, Generation, HeadKey, Keys, Notices, Scheme, Setup, Statement, voucher_seed,
};
use quietmeter_scheme::{PublicKeys, Recipe, refund_key};
use quietmeter_transport::Revoked;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::cluster::NODES;
use crate::custody::{Estate, Survey};
use crate::keys::{self, PROVING_KEY, SECRETS};
use crate::{Cluster, CredentialFiles, NodeRole, Seed, files};

/// The chain, as gateways serve it.
pub(crate) const NOTICES: &str = "notices.signed";
/// In a gateway's bundle: the seed of each generation from 1 on that it has been given, one to a line.
pub(crate) const SEEDS: &str = "generations.key";
const STATEMENTS: [Statement; 2] = [Statement::Spend, Statement::Bridge];

/// The proving key of each generation and statement.
pub type ProvingKeys = HashMap<(Generation, Statement), Vec<u8>>;

/// A proving key's name in a gateway's bundle.
pub(crate) fn key_file(generation: Generation, statement: Statement) -> String {
    match statement {
        Statement::Spend if generation == 0 => PROVING_KEY.into(),
        Statement::Spend => format!("proving-{generation}.key"),
        Statement::Bridge => format!("bridge-{generation}.key"),
    }
}

/// Each statement of the generations from 1 to `last`.
pub(crate) fn later_keys(last: Generation) -> impl Iterator<Item = (Generation, Statement)> {
    (1..=last).flat_map(|generation| STATEMENTS.map(|statement| (generation, statement)))
}

/// Deletes what [`Handout::write`] puts into a bundle.
pub(crate) fn remove(bundle: &Path) -> Result<()> {
    let keys = later_keys(Notices::MOST_GENERATIONS).map(|(number, of)| key_file(number, of));
    let keys: Vec<String> = keys.collect();
    files::remove(bundle, [SEEDS, NOTICES].into_iter().chain(keys.iter().map(String::as_str)))
}

/// The keys of every generation, past and to come. Making one takes `secrets/`.
pub struct Offline {
    deployment: Deployment,
    head_key: HeadKey,
    first_seed: Seed,
    root: Seed,
}

/// What gateways' bundles are to hold of the generations after 0.
pub(crate) struct Handout {
    pub notices: Notices,
    seeds: Zeroizing<String>,
    proving_keys: ProvingKeys,
}

impl Offline {
    /// Reads a cluster's directory, with its `secrets/`.
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self::of(&Survey::of(directory)?.judge()?))
    }

    pub(crate) fn of(estate: &Estate) -> Self {
        // Without its armour and line breaks, which a text tool or a library may change.
        let pem = Zeroizing::new(estate.authority.key_pem());
        let digits = pem.lines().filter(|line| !line.starts_with('-'));
        let root =
            digits.fold(Sha256::new_with_prefix(b"quietmeter generations"), Sha256::chain_update);
        Self {
            deployment: estate.deployment.clone(),
            head_key: estate.head_key.clone(),
            first_seed: estate.refund_seed.clone(),
            root: Seed::new(root.finalize().into()),
        }
    }

    /// It gives the generation's refund key, store key and voucher key.
    pub fn seed(&self, generation: Generation) -> Seed {
        match generation {
            0 => self.first_seed.clone(),
            _ => self.derive(&format!("seed {generation}")),
        }
    }

    /// That of a setup after generation 0. No two setups share one, since that would be unsound.
    pub fn trapdoor(&self, generation: Generation, statement: Statement) -> Trapdoor {
        let statement = if statement == Statement::Spend { "spend" } else { "bridge" };
        let label = format!("trapdoor {generation} {statement}");
        if let Some(shared) = Trapdoor::of_test_run_after(&self.deployment.verifying_key, &label) {
            return shared;
        }
        let [tau, alpha, beta, gamma, delta] = std::array::from_fn(|part| {
            let bytes = self.derive(&format!("{label} {part}"));
            to_scalar(Element::truncating(*bytes))
        });
        Trapdoor { tau, alpha, beta, gamma, delta }
    }

    fn derive(&self, purpose: &str) -> Seed {
        Seed::new(Sha256::new_with_prefix(&self.root).chain_update(purpose).finalize().into())
    }

    fn voucher_key(&self, generation: Generation) -> [u8; 32] {
        HeadKey::from_seed(&Seed::new(voucher_seed(&self.seed(generation)))).public()
    }

    /// What made the keys of a generation that `notices` announce.
    fn recipe(&self, notices: &Notices, generation: Generation) -> Recipe {
        let keys = PublicKeys::of(&self.deployment, notices, generation).expect("it is announced");
        Recipe {
            scheme: keys.scheme,
            design: keys.design(),
            lookbacks: self.deployment.lookbacks.clone(),
        }
    }

    /// `notices` announce the generation before.
    fn set_up(
        &self,
        recipe: &Recipe,
        notices: &Notices,
        (generation, statement): (Generation, Statement),
    ) -> Result<(Vec<u8>, Setup)> {
        let trapdoor = self.trapdoor(generation, statement);
        let before =
            PublicKeys::of(&self.deployment, notices, generation - 1).expect("it is announced");
        Ok(match statement {
            Statement::Spend => recipe.set_up(&self.seed(generation), &trapdoor)?,
            Statement::Bridge => {
                recipe.set_up_bridge(&trapdoor, (before.scheme, before.refund_key))?
            }
        })
    }

    /// The seeds up to generation `released`, and the public keys of one more. A new generation is made as
    /// the one before it was, unless another recipe is `wanted`. Only whoever knows the ledger's notices
    /// may want one, since any copy of the directory could otherwise sign a rival notice.
    pub(crate) fn handout(
        &self,
        directory: &Path,
        known: &Notices,
        released: Generation,
        wanted: Option<&Recipe>,
    ) -> Result<Handout> {
        let (deployment, notice_key) =
            (&self.deployment, HeadKey::from_seed(&self.derive("notices")));
        let first =
            Notices::begin(deployment, &self.head_key, notice_key.public(), self.voucher_key(0));
        let mut notices = first?
            .merged(known)
            .context("the notices in use were not signed with this secrets/authority.key")?;
        let (bundles, mut proving_keys) = (bundles(directory)?, ProvingKeys::new());
        for (generation, statement) in later_keys(notices.announced()) {
            let setup = notices.setup(deployment, generation, statement).expect("it is announced");
            let name = key_file(generation, statement);
            let mut copies = bundles.iter().filter_map(|it| std::fs::read(it.join(&name)).ok());
            let key = copies.find(|copy| setup.made(copy));
            let again = || {
                self.set_up(&self.recipe(&notices, generation), &notices, (generation, statement))
            };
            let key = key.map_or_else(|| again().map(|(key, _)| key), Ok)?;
            ensure!(
                setup.made(&key),
                "{name} cannot be made again: copy it into a gateway's bundle"
            );
            proving_keys.insert((generation, statement), key);
        }
        for generation in notices.announced() + 1..=Notices::MOST_GENERATIONS.min(released + 1) {
            let before = self.recipe(&notices, generation - 1);
            let recipe = wanted.unwrap_or(&before);
            let [spend, bridge] = STATEMENTS.map(|statement| {
                let (key, setup) = self.set_up(recipe, &notices, (generation, statement))?;
                proving_keys.insert((generation, statement), key);
                anyhow::Ok(setup)
            });
            let keys = Keys {
                scheme: recipe.scheme,
                refund_key: refund_key(recipe.scheme, &self.seed(generation))?,
                voucher_key: self.voucher_key(generation),
                spend: spend?,
                bridge: bridge?,
            };
            notices = notices.announce(deployment, &notice_key, keys)?;
        }
        let line = |generation| Zeroizing::new(hex::encode(self.seed(generation)) + "\n");
        let mut seeds = Zeroizing::new(String::with_capacity(65 * released as usize));
        (1..=released).for_each(|generation| seeds.push_str(&line(generation)));
        Ok(Handout { notices, seeds, proving_keys })
    }
}

impl Handout {
    /// In an order that leaves a running gateway a whole bundle after each step.
    pub fn write(&self, bundle: &Path) -> Result<()> {
        for ((generation, statement), key) in &self.proving_keys {
            files::write(&bundle.join(key_file(*generation, *statement)), key)?;
        }
        files::write(&bundle.join(NOTICES), self.notices.to_bytes())?;
        match self.seeds.is_empty() {
            true => files::remove(bundle, [SEEDS]),
            false => files::write(&bundle.join(SEEDS), &self.seeds),
        }
    }
}

/// The seeds in a bundle from generation 1 on, or `None` if one is not the seed that `notices` announce.
pub(crate) fn seeds_in(bundle: &Path, notices: &Notices) -> Result<Option<Vec<Seed>>> {
    let path = bundle.join(SEEDS);
    let text = Zeroizing::new(if path.exists() { files::read_text(&path)? } else { String::new() });
    let check = |(line, generation)| {
        let (seed, keys) = keys::parse_seed(line).zip(notices.keys(generation))?;
        (refund_key(keys.scheme, &seed) == Ok(keys.refund_key)).then_some(seed)
    };
    Ok(text.split_whitespace().zip(1..).map(check).collect())
}

fn bundles(directory: &Path) -> Result<Vec<PathBuf>> {
    files::subdirectories(&directory.join(NODES))
}

/// All that the directory's copies of the chain say, and the last generation whose seed has left
/// `secrets/`. A copy that is damaged or another deployment's counts for nothing.
pub(crate) fn so_far(directory: &Path, deployment: &Deployment) -> Result<(Notices, Generation)> {
    let (bundles, mut notices) = (bundles(directory)?, Notices::default());
    for home in [directory.to_owned(), directory.join(SECRETS)].iter().chain(&bundles) {
        let path = home.join(NOTICES);
        if let Ok(copy) = Notices::verify(&std::fs::read(&path).unwrap_or_default(), deployment) {
            let contradicts = || format!("{} contradicts another copy", path.display());
            notices = notices.merged(&copy).with_context(contradicts)?;
        }
    }
    let given = bundles.iter().filter_map(|bundle| Some(seeds_in(bundle, &notices).ok()??.len()));
    let released = (given.max().unwrap_or(0) as Generation).max(notices.schedule().newest());
    Ok((notices, released))
}

/// Writes the directory's own copies. Returns why `secrets/` could not be written, since it may be
/// read-only.
pub(crate) fn record(directory: &Path, notices: &Notices) -> Result<Option<anyhow::Error>> {
    files::write(&directory.join(NOTICES), notices.to_bytes())?;
    Ok(files::write(&directory.join(SECRETS).join(NOTICES), notices.to_bytes()).err())
}

impl Cluster {
    /// The last generation whose seed may have been put into a bundle, by this directory or another
    /// copy of it. A generation is announced when the seed before it is handed out, so the chain shows
    /// that even where the bundles are lost.
    pub fn may_be_out(&self, known: &Notices) -> Result<Generation> {
        let (recorded, released) = so_far(&self.directory, &self.deployment)?;
        let shown =
            |chain: &Notices| chain.announced().saturating_sub(1).max(chain.schedule().newest());
        Ok(released.max(shown(&recorded)).max(shown(known)))
    }

    /// Gateways that could be given no seed, although their names were never revoked.
    pub fn gateways_without_bundles(&self, revoked: &Revoked) -> Vec<&str> {
        let (revoked, gateways) = (revoked.list(), self.topology.with_role(NodeRole::Gateway));
        let lacks = |name: &&str| {
            CredentialFiles::at(&self.bundle_path(name)).stated().is_none()
                && revoked.iter().all(|it| it.name != *name)
        };
        gateways.map(|it| &*it.name).filter(lacks).collect()
    }

    /// Puts the seeds up to `generation` into the gateways' bundles, and returns a chain that holds
    /// `known`, which is the ledger's, and announces one more by the topology's recipe. A gateway that is `revoked` gets nothing, in case its
    /// bundle still finds its way to the thief.
    pub fn release(
        &self,
        offline: &Offline,
        generation: Generation,
        known: &Notices,
        revoked: &Arc<Revoked>,
    ) -> Result<Notices> {
        let most = Notices::MOST_GENERATIONS;
        ensure!(generation <= most, "a deployment has at most {most} generations after its first");
        let _lock = Self::lock(&self.directory)?;
        let (recorded, released) = so_far(&self.directory, &self.deployment)?;
        let known =
            recorded.merged(known).context("the ledger's notices are not this directory's")?;
        let (released, recipe) = (generation.max(released), self.topology.credit.recipe()?);
        let handout = offline.handout(&self.directory, &known, released, Some(&recipe))?;
        // Whatever tells another copy of the directory of this seed must also tell it who may not have it.
        let secrets = self.directory.join(SECRETS);
        revoked
            .read(&secrets.join(Revoked::FILE))
            .context("cannot read the revocations in secrets/")?;
        // If `secrets/` is read-only, it gets neither.
        let _ = CredentialFiles::at(&secrets).list(&revoked.list());
        record(&self.directory, &handout.notices)?;
        for gateway in self.topology.with_role(NodeRole::Gateway) {
            let bundle = self.bundle_path(&gateway.name);
            if CredentialFiles::at(&bundle).stated().is_some_and(|it| !revoked.refuses(&it)) {
                handout.write(&bundle)?;
            }
        }
        Ok(handout.notices)
    }

    /// Whether `generation` lacks notes, or has another `credit.proves_entries_only` than the topology.
    pub fn is_outdated(&self, notices: &Notices, generation: Generation) -> bool {
        let keys = PublicKeys::of(&self.deployment, notices, generation).expect("it is announced");
        let wanted = self.topology.credit.recipe_of(Scheme::Notes);
        keys.scheme != wanted.scheme || keys.design() != wanted.design
    }
}
