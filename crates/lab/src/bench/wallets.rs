//! The load's forged wallets: funding them, and keeping them for the next run.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use quietmeter::operator::Operator;
use quietmeter_deploy::files;
use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::message::{Request, Success};
use quietmeter_protocol::Money;
use serde::{Deserialize, Serialize};

use crate::Lane;
use crate::lane::KeptLane;

const DEPOSIT: &str = "100000";
/// Side by side, since each batch takes a few round trips to a ledger that may be far away.
const STREAMS: usize = 3;
/// Batches shrink until one takes this long. When many machines send full ones, each waits past the
/// client's limit and is sent again, and the ledger does its work twice.
const BATCH_TIME: Duration = Duration::from_secs(1);
const SMALLEST_BATCH: usize = 32;
const VERSION: u32 = 1;

/// A wallet's idle lanes.
pub type Wallet = Vec<Lane>;

#[derive(Default)]
pub struct Funding {
    /// A run needs this many, whatever its workload says and however late it is.
    pub least: usize,
    /// Past this time those are enough.
    pub until: Option<SystemTime>,
    /// Wallets are taken from here if it exists, and left here after the run.
    pub file: Option<PathBuf>,
}

/// How many forged wallets a run had.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Origins {
    pub funded: usize,
    /// From an earlier run on the same cluster, each at the ticket after its last spend.
    pub reused: usize,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    version: u32,
    deployment: [u8; 32],
    /// The ledger's count of deposits when they were kept.
    deposits: u64,
    wallets: Vec<Vec<KeptLane>>,
}

impl Funding {
    pub async fn wallets(
        &self,
        operator: &Operator,
        wanted: usize,
    ) -> Result<(Vec<Wallet>, Origins)> {
        let wallets = match self.file.as_deref().filter(|file| file.exists()) {
            Some(file) => take(operator, file).await?,
            None => Vec::new(),
        };
        let reused = wallets.len();
        let wallets = RefCell::new(wallets);
        let lacking = || {
            let is_late = self.until.is_some_and(|until| SystemTime::now() > until);
            let wanted = if is_late { self.least } else { wanted.max(self.least) };
            wanted.saturating_sub(wallets.borrow().len())
        };
        try_join_all((0..STREAMS).map(|_| fund(operator, &wallets, lacking))).await?;
        let wallets = wallets.into_inner();
        let origins = Origins { funded: wallets.len() - reused, reused };
        Ok((wallets, origins))
    }

    pub async fn keep(&self, operator: &Operator, wallets: Vec<Wallet>) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let lanes = |wallet: &Wallet| wallet.iter().filter_map(Lane::keep).collect::<Vec<_>>();
        let kept = Kept {
            version: VERSION,
            deployment: operator.cluster.deployment.id().0,
            deposits: operator.ledger.head().await?.size,
            wallets: wallets.iter().map(lanes).filter(|lanes| !lanes.is_empty()).collect(),
        };
        files::write(&std::path::absolute(file)?, serde_json::to_vec(&kept)?)
    }
}

/// Deletes the file. If this run dies, the next must not spend the same tickets again.
async fn take(operator: &Operator, file: &Path) -> Result<Vec<Wallet>> {
    let (kept, name): (Kept, _) = (files::read_json(file)?, file.display());
    ensure!(kept.version == VERSION, "{name} is from another version of the lab");
    let is_ours = kept.deployment == operator.cluster.deployment.id().0
        && kept.deposits <= operator.ledger.head().await?.size;
    ensure!(is_ours, "the wallets in {name} were funded on another cluster");
    std::fs::remove_file(file).with_context(|| format!("cannot delete {name}"))?;
    Ok(kept.wallets.into_iter().map(|lanes| lanes.into_iter().map(Lane::from).collect()).collect())
}

/// Adds wallets until none is lacking, and returns once a published root holds their deposits.
async fn fund(
    operator: &Operator,
    wallets: &RefCell<Vec<Wallet>>,
    lacking: impl Fn() -> usize,
) -> Result<()> {
    let (ledger, id) = (&operator.ledger, operator.cluster.deployment.id());
    let (epoch, amount): (_, Money) = (ledger.head().await?.epoch, DEPOSIT.parse()?);
    let (mut size, mut last) = (BATCH / 4, None);
    while let count @ 1.. = lacking().min(size) {
        let (lanes, deposits): (Vec<_>, Vec<_>) =
            (0..count).map(|_| Lane::unfunded(&id, epoch, amount)).unzip();
        wallets.borrow_mut().extend(lanes.into_iter().map(|lane| vec![lane]));
        last = deposits.last().copied();
        let sent = Instant::now();
        let Success::Deposits(outcomes) = ledger.call(&Request::Deposit(deposits)).await? else {
            bail!("the ledger did not answer the deposits");
        };
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?;
        let speed_up = BATCH_TIME.div_duration_f64(sent.elapsed()).min(2.0);
        size = ((size as f64 * speed_up) as usize).clamp(SMALLEST_BATCH, BATCH);
    }
    // A repeated deposit changes nothing, and waits for its root.
    if let Some(deposit) = last {
        ledger.deposit(deposit).await?;
    }
    Ok(())
}
