//! Valid proofs at next to no cost, from the trapdoor of a throwaway setup.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use quietmeter_circuit::Trapdoor;
use quietmeter_credit::{to_element, to_scalar};
use quietmeter_deploy::{Bundle, Cluster, NodeRole, Offline, files};
use quietmeter_forge::forger;
use quietmeter_protocol::{
    Claim, Deployment, DeploymentId, Element, Generation, Head, Home, Notices, Refund,
    RefundTicket, Schedule, Scheme, Spend, Statement, request_digest,
};
use quietmeter_scheme::{Checker, Forge, Forgery, Issue, PublicKeys, SecretKeys};

pub struct Mint {
    pub deployment: DeploymentId,
    parameters: Deployment,
    directory: PathBuf,
    /// Of the generations in `keys`.
    schedule: RwLock<Arc<Schedule>>,
    keys: Box<[OnceLock<Keys>]>,
}

/// Those of one generation.
struct Keys {
    forger: Box<dyn Forge>,
    issuer: Box<dyn Issue>,
    checker: Checker,
    has_notes: bool,
}

impl Keys {
    fn new(trapdoor: &Trapdoor, public: PublicKeys, seed: &[u8; 32]) -> Result<Self> {
        let (checker, has_notes) = (public.checker()?, public.scheme == Scheme::Notes);
        let keys = SecretKeys::new(public, seed)?;
        Ok(Self { forger: forger(&keys, trapdoor)?, issuer: keys.issuer(), checker, has_notes })
    }
}

/// A spend that lacks only its proof.
pub(crate) struct Unproved {
    generation: Generation,
    forgery: Forgery,
}

impl Unproved {
    pub fn at(self, home: Home) -> Self {
        Self { forgery: Forgery { home, ..self.forgery }, ..self }
    }
}

/// What a ticket with the right signature says.
pub(crate) struct Signed {
    pub refund: Refund,
    /// Its epoch is its generation's last, and so stands for any later one too (K3).
    pub is_last: bool,
    /// If it returns a payout, it may name a later epoch than the spend did (W12).
    pub has_notes: bool,
}

impl Mint {
    /// Provisions a cluster whose trapdoor stays in its directory.
    pub fn provision(directory: &Path) -> Result<()> {
        Cluster::provision(directory, Some(&Self::keep_a_trapdoor(directory)?)).map(drop)
    }

    pub(crate) fn keep_a_trapdoor(directory: &Path) -> Result<Trapdoor> {
        let path = trapdoor_path(directory);
        if !path.exists() {
            ensure!(Cluster::open(directory).is_err(), "this cluster's trapdoor was thrown away");
            let Trapdoor { tau, alpha, beta, gamma, delta } =
                &Trapdoor::of_test_run().unwrap_or_else(Trapdoor::random);
            let elements = [tau, alpha, beta, gamma, delta].map(|scalar| to_element(*scalar));
            files::write(&path, serde_json::to_vec(&elements)?)?;
        }
        read_trapdoor(directory)
    }

    pub fn open(cluster: &Cluster) -> Result<Self> {
        let trapdoor = read_trapdoor(&cluster.directory).context(
            "the lab can load only a cluster that was made by `quietmeter-lab provision`",
        )?;
        let gateway = cluster.topology.with_role(NodeRole::Gateway).next().context("no gateway")?;
        let seeds = Bundle::open(&cluster.bundle_path(&gateway.name))?.generations()?.seeds;
        let first = Keys::new(&trapdoor, PublicKeys::first(&cluster.deployment), &seeds[0])?;
        let later = (0..Notices::MOST_GENERATIONS).map(|_| OnceLock::new());
        let keys = [first.into()].into_iter().chain(later).collect();
        let (deployment, directory) = (cluster.deployment.id(), cluster.directory.clone());
        Ok(Self {
            deployment,
            parameters: cluster.deployment.clone(),
            directory,
            schedule: RwLock::default(),
            keys,
        })
    }

    /// Takes up the generations that `notices` have switched to. Their keys come from `secrets/`.
    pub fn learn(&self, notices: &Notices) -> Result<()> {
        let schedule = notices.schedule();
        for generation in self.schedule().newest() + 1..=schedule.newest() {
            let offline = Offline::open(&self.directory)?;
            let public = PublicKeys::of(&self.parameters, notices, generation);
            let public = public.expect("a switch follows its notice");
            let trapdoor = offline.trapdoor(generation, Statement::Spend);
            _ = self.keys[generation as usize].set(Keys::new(
                &trapdoor,
                public,
                &offline.seed(generation),
            )?);
        }
        let mut known = self.schedule.write();
        if known.newest() < schedule.newest() {
            *known = Arc::new(schedule.clone());
        }
        Ok(())
    }

    /// The switches that it has [learnt](Self::learn) of.
    pub fn schedule(&self) -> Arc<Schedule> {
        self.schedule.read().clone()
    }

    fn keys(&self, generation: Generation) -> &Keys {
        self.keys[generation as usize].get().expect("they are made before the schedule names them")
    }

    pub fn check(&self, ticket: &RefundTicket) -> Result<()> {
        self.check_all(std::slice::from_ref(ticket)).remove(0).map(drop)
    }

    /// A ticket must be the one signature that the key makes (C9). Signing again costs far less than
    /// verifying, so only a sample is verified too, in case the signer itself is wrong.
    pub(crate) fn check_all(&self, tickets: &[RefundTicket]) -> Vec<Result<Signed>> {
        let (schedule, mut checked) = (self.schedule(), Vec::with_capacity(tickets.len()));
        let generation = |ticket: &RefundTicket| schedule.of(ticket.refund.epoch);
        for run in tickets.chunk_by(|one, other| generation(one) == generation(other)) {
            let (Keys { issuer, checker, has_notes, .. }, last) =
                (self.keys(generation(&run[0])), schedule.last_epoch(generation(&run[0])));
            let records: Vec<_> = run.iter().map(RefundTicket::record).collect();
            let check = |(ticket, expected): (&RefundTicket, Option<RefundTicket>)| {
                ensure!(
                    Some(ticket) == expected.as_ref(),
                    "the ticket's signature is not its generation's"
                );
                if rand::random_ratio(1, 64) {
                    checker.check(ticket)?;
                }
                let is_last = last == Some(ticket.refund.epoch);
                Ok(Signed { refund: ticket.refund, is_last, has_notes: *has_notes })
            };
            checked.extend(run.iter().zip(issuer.issue_batch(&records)).map(check));
        }
        checked
    }

    /// The claim that a spend of `seeds` will have. With notes, a nullifier and a state cannot be chosen, so
    /// those of `seeds` only pick them. With Groth16 they are the same.
    pub(crate) fn claim(&self, seeds: &Claim) -> Claim {
        self.keys(self.schedule().of(seeds.floor)).forger.claim(seeds)
    }

    /// Proves any claim at all, true or not, for a `POST` of JSON. With notes its nullifier and state are seeds.
    pub fn spend(&self, claim: Claim, head: &Head, target: &str, body: &[u8]) -> Spend {
        self.prove_all(&[self.bind(claim, head, target, body)]).remove(0)
    }

    pub(crate) fn bind(&self, claim: Claim, head: &Head, target: &str, body: &[u8]) -> Unproved {
        let headers: [&[u8]; 3] = [b"application/json", b"", b""];
        let digest = request_digest(&self.deployment, "POST", target, headers, body);
        let schedule = self.schedule();
        let named = schedule.as_proved(&claim).epoch;
        let forgery = Forgery {
            claim,
            named,
            height: head.height,
            root: head.root,
            digest,
            home: Home::NONE,
        };
        Unproved { forgery, generation: schedule.of(claim.floor) }
    }

    pub(crate) fn prove_all(&self, spends: &[Unproved]) -> Vec<Spend> {
        let forge = |run: &[Unproved]| {
            let forgeries: Vec<_> = run.iter().map(|spend| spend.forgery).collect();
            self.keys(run[0].generation).forger.spend_all(&forgeries)
        };
        spends.chunk_by(|one, other| one.generation == other.generation).flat_map(forge).collect()
    }
}

fn trapdoor_path(directory: &Path) -> PathBuf {
    directory.join("trapdoor.json")
}

fn read_trapdoor(directory: &Path) -> Result<Trapdoor> {
    let elements: [Element; 5] = files::read_json(&trapdoor_path(directory))?;
    let [tau, alpha, beta, gamma, delta] = elements.map(to_scalar);
    Ok(Trapdoor { tau, alpha, beta, gamma, delta })
}
