//! The arithmetic that takes seconds, on other threads.

use std::sync::LazyLock;

use bytes::Bytes;
use quietmeter_notes::{Crossing, Standing, TreeProof};
use quietmeter_protocol::{Deployment, Generation, Notices, Statement};
use quietmeter_scheme::PublicKeys;
use quietmeter_wallet_core::error::{Error, Result};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::home::blocking;
use crate::wallet::Wallet;

/// Proofs that no call waits for take one core, so that spends go on beside them. At a low priority they
/// would not be ready in time on a busy machine.
static AHEAD: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(1).build().expect("the system has threads")
});

/// Marks `work` that takes proofs of the first scheme.
pub(crate) fn by_groth16<F>(work: F) -> F {
    work
}

/// Has at hand what [`prove_crossing`] needs.
pub(crate) async fn ready_to_cross(wallet: &Wallet, generation: Generation) -> Result<()> {
    wallet.provers.of_crossings(generation).await.map(drop)
}

pub(crate) async fn prove_standing(
    wallet: &Wallet,
    generation: Generation,
    standing: Standing,
    is_ahead: bool,
) -> Result<impl Future<Output = Result<TreeProof>> + use<>> {
    let prover = wallet.provers.of_notes(generation).await?;
    let prove = move || prover.prove_tree(&standing).map_err(|it| Error::Proof(it.to_string()));
    Ok(blocking(move || if is_ahead { AHEAD.install(prove) } else { prove() }))
}

pub(crate) async fn prove_crossing(
    wallet: &Wallet,
    generation: Generation,
    crossing: Crossing,
) -> Result<TreeProof> {
    let prover = wallet.provers.of_crossings(generation).await?;
    blocking(move || prover.prove_tree(&crossing).map_err(|it| Error::Proof(it.to_string()))).await
}

/// Fails if proofs that are made with `key` could leak the secret (P3).
pub(crate) async fn check_key(
    deployment: &Deployment,
    (notices, generation, statement): (&Notices, Generation, Statement),
    key: Bytes,
) -> Result<()> {
    let keys = PublicKeys::of(deployment, notices, generation).expect("it is announced");
    let verdict = blocking(move || keys.check_proving_key(statement, &key)).await;
    verdict.map_err(|cause| Error::ProvingKey(cause.to_string()))
}
