//! The arithmetic that takes seconds, in another worker, so that answers go on beside it.
//!
//! That worker has an instance of this module too. It is sent a key only when it says that it lacks one.

use std::collections::BTreeMap;
use std::future::{Ready, ready};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use js_sys::Uint8Array;
use parking_lot::Mutex;
use quietmeter_credit::tree::Path;
use quietmeter_credit::{Membership, TicketId, WalletSecret};
use quietmeter_notes::{Crossing, Prover, Standing, TreeProof};
use quietmeter_protocol::{
    Deployment, Epoch, Generation, Money, Notices, Scheme, SchnorrTicket, Statement,
};
use quietmeter_scheme::PublicKeys;
use quietmeter_wallet_core::error::{Error, Result};
use serde::{Deserialize, Serialize};
use wasm_bindgen::JsValue;
use zeroize::Zeroizing;

use super::host;
use super::run::awaited;
use crate::wallet::Wallet;

/// That of the last generation which this worker has proved for, and of the one before.
static PROVERS: Mutex<BTreeMap<Generation, Prover>> = Mutex::new(BTreeMap::new());

#[derive(Serialize, Deserialize)]
struct Task {
    deployment: Deployment,
    notices: Vec<u8>,
    generation: Generation,
    work: Work,
}

#[derive(Serialize, Deserialize)]
enum Work {
    CheckPart(usize),
    CheckCrossings,
    Member([u8; 32], TicketId, Path),
    Granted(Vec<u8>, Path),
    Deposit([u8; 32], TicketId, Path, [Epoch; 2]),
    Crossing([u8; 32], TicketId, Path, [Epoch; 2], Money, Box<Option<(TicketId, SchnorrTicket)>>),
}

/// Refuses work that takes proofs of the first scheme. Each would take seconds, and all pages would download its code.
pub(crate) fn by_groth16<T>(_: impl Future<Output = Result<T>>) -> Ready<Result<T>> {
    let advice = "this package pays only by notes. Use `quietmeter wallet` with a provider that has none, \
        or to bring credit from before them across";
    ready(Err(Error::Input(advice.into())))
}

/// Has at hand what [`prove_crossing`] needs.
pub(crate) async fn ready_to_cross(wallet: &Wallet, generation: Generation) -> Result<()> {
    static READY: AtomicU32 = AtomicU32::new(0);
    if READY.load(Relaxed) != generation {
        wallet.provers.keep(generation, Statement::Bridge).await?;
        READY.store(generation, Relaxed);
    }
    Ok(())
}

pub(crate) async fn prove_standing(
    wallet: &Wallet,
    generation: Generation,
    standing: Standing,
    is_ahead: bool,
) -> Result<impl Future<Output = Result<TreeProof>> + use<>> {
    let work = match standing {
        Standing::Member { secret, ticket, path } => Work::Member(*secret.to_bytes(), ticket, path),
        Standing::Granted { membership, path } => {
            Work::Granted(membership.to_bytes().to_vec(), path)
        }
        Standing::Deposit { secret, ticket, path, epoch, floor } => {
            Work::Deposit(*secret.to_bytes(), ticket, path, [epoch, floor])
        }
    };
    let step = if is_ahead { "prove-ahead" } else { "prove" };
    Ok(prove(wallet.clone(), (generation, Statement::Spend), work, step))
}

pub(crate) async fn prove_crossing(
    wallet: &Wallet,
    generation: Generation,
    Crossing { secret, deposit_ticket, path, switch, epoch, sent, old }: Crossing,
) -> Result<TreeProof> {
    let work =
        Work::Crossing(*secret.to_bytes(), deposit_ticket, path, [switch, epoch], sent, old.into());
    prove(wallet.clone(), (generation, Statement::Bridge), work, "prove").await
}

async fn prove(
    wallet: Wallet,
    (generation, statement): (Generation, Statement),
    work: Work,
    step: &'static str,
) -> Result<TreeProof> {
    let deployment = wallet.home.identity.deployment.clone();
    let notices = wallet.home.notices(generation).await?.to_bytes();
    let task = Task { deployment, notices, generation, work };
    let mut proof = task.send(step, None).await?.map_err(Error::Proof)?;
    if proof.is_empty() {
        let key = wallet.provers.key(generation, statement).await?;
        proof = task.send(step, Some(&key)).await?.map_err(Error::Proof)?;
    }
    Ok(TreeProof::from_bytes(&proof).expect("this module wrote it").with_tables())
}

/// Fails if proofs that are made with `key` could leak the secret (P3). Whoever serves this code could take the secret
/// anyway, so their word for a key that they have checked is enough.
pub(crate) async fn check_key(
    deployment: &Deployment,
    (notices, generation, statement): (&Notices, Generation, Statement),
    key: Bytes,
) -> Result<()> {
    let setup = notices.setup(deployment, generation, statement).expect("it is announced");
    // A wallet keeps the key of generation 0 even if it makes no proof with that.
    let is_used = notices.scheme(deployment, generation) == Some(Scheme::Notes);
    if !is_used || host::is_key_checked(&hex::encode(setup.proving_key_sha256)) {
        return Ok(());
    }
    let all = match statement {
        Statement::Spend => (0..quietmeter_notes::PublicKeys::PARTS).map(Work::CheckPart).collect(),
        Statement::Bridge => vec![Work::CheckCrossings],
    };
    let task = |work| Task {
        deployment: deployment.clone(),
        notices: notices.to_bytes(),
        generation,
        work,
    };
    let checks =
        Vec::from_iter(all.into_iter().map(|work| task(work).send("check-key", Some(&key))));
    for check in checks {
        check.await?.map_err(Error::ProvingKey)?;
    }
    Ok(())
}

impl Task {
    /// It leaves at once, before the result is awaited. The outer error is the worker's, and another may not have it.
    fn send(
        &self,
        step: &str,
        key: Option<&[u8]>,
    ) -> impl Future<Output = Result<Result<Vec<u8>, String>>> + use<> {
        let task = Zeroizing::new(serde_json::to_vec(self).expect("it is plain data"));
        let read =
            |it: JsValue| it.as_string().map_or_else(|| Ok(Uint8Array::from(it).to_vec()), Err);
        let outcome = awaited(host::in_prover(step, &task, key.map(Into::into)), read);
        let failed =
            |cause| Error::Unreachable(format!("the worker for proofs did not run: {cause}"));
        async move { outcome.await.map_err(failed) }
    }
}

/// Does a task that another instance has sent. A proof's result is empty if it needs a `key` and has none.
pub fn work_as_prover(task: &[u8], key: Option<&[u8]>) -> anyhow::Result<Vec<u8>> {
    let Task { deployment, notices, generation, work } = serde_json::from_slice(task)?;
    let notices = match generation {
        0 => Notices::default(),
        _ => Notices::verify(&notices, &deployment)?,
    };
    let keys = PublicKeys::of(&deployment, &notices, generation).expect("it is announced");
    let read = |secret| WalletSecret::from_bytes(&secret).expect("it was one");
    let standing = match work {
        Work::CheckPart(number) => {
            keys.notes()?.check_part(key.unwrap_or_default(), number)?;
            return Ok(Vec::new());
        }
        Work::CheckCrossings => {
            keys.check_crossing_key(key.unwrap_or_default())?;
            return Ok(Vec::new());
        }
        Work::Crossing(secret, deposit_ticket, path, [switch, epoch], sent, old) => {
            let Some(key) = key else { return Ok(Vec::new()) };
            let crossing = Crossing {
                secret: read(secret),
                deposit_ticket,
                path,
                switch,
                epoch,
                sent,
                old: *old,
            };
            return Ok(keys.crossing_prover(key)?.prove_tree(&crossing)?.to_bytes().to_vec());
        }
        Work::Member(secret, ticket, path) => {
            Standing::Member { secret: read(secret), ticket, path }
        }
        Work::Granted(membership, path) => {
            let membership = Membership::from_bytes(membership[..].try_into()?);
            Standing::Granted { membership: membership.expect("it was one"), path }
        }
        Work::Deposit(secret, ticket, path, [epoch, floor]) => {
            Standing::Deposit { secret: read(secret), ticket, path, epoch, floor }
        }
    };
    let mut provers = PROVERS.lock();
    if let Some(key) = key.filter(|_| !provers.contains_key(&generation)) {
        provers.retain(|other, _| other + 1 >= generation);
        provers.insert(generation, keys.note_prover(key)?);
    }
    let proof = provers.get(&generation).map(|it| it.prove_tree(&standing)).transpose()?;
    Ok(proof.map_or(Vec::new(), |it| it.to_bytes().to_vec()))
}
