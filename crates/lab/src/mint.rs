//! Valid proofs at next to no cost, from the trapdoor of a throwaway setup.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quietmeter_circuit::Trapdoor;
use quietmeter_credit::{
    PUBLIC_INPUTS, RefundKey, RefundPublicKey, Scalar, public_inputs, to_element, to_scalar,
};
use quietmeter_deploy::{Bundle, Cluster, NodeRole, files};
use quietmeter_forge::{Forger, Secrets};
use quietmeter_protocol::{
    Claim, DeploymentId, Element, Head, Refund, RefundTicket, Spend, request_digest,
};

pub struct Mint {
    pub deployment: DeploymentId,
    pub refund_key: RefundPublicKey,
    pub forger: Forger,
    signer: RefundKey,
}

/// A spend that lacks only its proof.
pub(crate) struct Unproved {
    head: Head,
    claim: Claim,
    inputs: [Scalar; PUBLIC_INPUTS],
}

/// What a ticket with the right signature says.
pub(crate) struct Signed(Refund);

impl Signed {
    pub fn refund(&self) -> Refund {
        self.0
    }
}

impl Mint {
    /// Provisions a cluster whose trapdoor stays in its directory.
    pub fn provision(directory: &Path) -> Result<()> {
        let path = trapdoor_path(directory);
        if !path.exists() {
            ensure!(Cluster::open(directory).is_err(), "this cluster's trapdoor was thrown away");
            let Trapdoor { tau, alpha, beta, gamma, delta } = &Trapdoor::random();
            let elements = [tau, alpha, beta, gamma, delta].map(|scalar| to_element(*scalar));
            files::write(&path, serde_json::to_vec(&elements)?)?;
        }
        Cluster::provision(directory, Some(&read_trapdoor(directory)?)).map(drop)
    }

    pub fn open(cluster: &Cluster) -> Result<Self> {
        let trapdoor = read_trapdoor(&cluster.directory).context(
            "the lab can load only a cluster that was made by `quietmeter-lab provision`",
        )?;
        let refund_key = RefundPublicKey::from_bytes(&cluster.deployment.refund_key)?;
        let Trapdoor { alpha, beta, gamma, delta, .. } = trapdoor;
        let rows = trapdoor.rows(&refund_key);
        let forger = Forger::new(&Secrets { alpha, beta, gamma, delta, rows });
        let gateway = cluster.topology.with_role(NodeRole::Gateway).next().context("no gateway")?;
        let signer = Bundle::open(&cluster.bundle_path(&gateway.name))?.refund_key()?;
        Ok(Self { deployment: cluster.deployment.id(), refund_key, forger, signer })
    }

    pub fn check(&self, ticket: &RefundTicket) -> Result<()> {
        self.check_all(&[*ticket]).remove(0).map(drop)
    }

    /// A ticket must be the one signature that the key makes (C9). Signing again costs far less than
    /// verifying, so only a sample is verified too, in case the signer itself is wrong.
    pub(crate) fn check_all(&self, tickets: &[RefundTicket]) -> Vec<Result<Signed>> {
        let refunds: Vec<_> = tickets.iter().map(|ticket| ticket.refund).collect();
        let check = |(ticket, expected): (&RefundTicket, RefundTicket)| {
            ensure!(*ticket == expected, "the ticket's signature is not this deployment's");
            if rand::random_ratio(1, 64) {
                self.refund_key.verify(ticket)?;
            }
            Ok(Signed(ticket.refund))
        };
        tickets.iter().zip(self.signer.sign_batch(&self.deployment, &refunds)).map(check).collect()
    }

    /// Proves any claim at all, true or not, for a `POST` of JSON.
    pub fn spend(&self, claim: Claim, head: &Head, target: &str, body: &[u8]) -> Spend {
        self.prove_all(&[self.bind(claim, head, target, body)]).remove(0)
    }

    pub(crate) fn bind(&self, claim: Claim, head: &Head, target: &str, body: &[u8]) -> Unproved {
        let headers: [&[u8]; 3] = [b"application/json", b"", b""];
        let digest = request_digest(&self.deployment, "POST", target, headers, body);
        Unproved { inputs: public_inputs(&claim, head.root, digest), head: *head, claim }
    }

    pub(crate) fn prove_all(&self, spends: &[Unproved]) -> Vec<Spend> {
        let inputs: Vec<_> = spends.iter().map(|spend| &spend.inputs).collect();
        let finish = |(Unproved { head, claim, .. }, proof): (&Unproved, _)| Spend {
            height: head.height,
            claim: *claim,
            proof,
        };
        spends.iter().zip(self.forger.forge_batch(&inputs)).map(finish).collect()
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
