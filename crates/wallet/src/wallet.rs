//! The wallet, and those of its commands that pay for no call.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_protocol::{DeploymentId, DepositCode, Epoch, Money};
use serde::Serialize;
use tokio::time::sleep;

use crate::clock::{now, wall};
use crate::core::deposits::Rescan;
use crate::core::lanes::{Plan, Purpose};
use crate::disk::desk::Desk;
use crate::disk::files::{Files, Name};
use crate::disk::identity::Identity;
use crate::disk::state::State;
use crate::disk::state_file::StateFile;
use crate::error::{Error, Result};
use crate::history::Entry;
use crate::ledger::Freshness;
use crate::limits;
use crate::net::gateways::Gateways;
use crate::pay::proofs::Proofs;

type Progress = Arc<dyn Fn(&str) + Send + Sync>;

/// The owner's choices, which last as long as the [`Wallet`] value.
#[derive(Clone, Default)]
pub struct Options {
    /// Calls may overlap, so pay a base fee now and then to keep money free for the next one.
    /// Without this, the wallet starts doing so when it sees a call wait.
    pub parallel: bool,
    /// The most that one call may be charged.
    pub max_call: Option<Money>,
    /// No call is made that could take the charges of a day in UTC above this.
    pub max_day: Option<Money>,
    /// Fields of a model request to send besides those that the wallet knows to be harmless.
    pub allow_fields: Vec<String>,
    /// Removes the fields that the wallet does not know, in place of refusing their request.
    pub drop_unknown_fields: bool,
    /// Hears about slow work and about anything odd, a sentence at a time.
    pub progress: Option<Progress>,
}

/// Amounts are nano-dollars. All but `out_of_reach` add up, with the charges, to the deposits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Balance {
    pub balance: u64,
    /// The reserves of open spends.
    pub pending: u64,
    /// Credit that went unused for longer than its lifetime.
    pub expired: u64,
    /// The reserves of spends whose refunds were not collected before their lanes expired. Each was
    /// either charged or has expired, and the provider no longer knows which.
    pub unresolved: u64,
    /// The part of those two that a newer state may still be able to spend. It is zero unless this
    /// state is a backup older than the credit lifetime, or was rebuilt from the secret.
    pub out_of_reach: u64,
    pub lanes: usize,
    /// The last epoch in which all of the balance can be spent, unless it is renewed.
    pub last_epoch: Option<Epoch>,
    /// When that epoch begins, at the earliest, in seconds of Unix time.
    pub expires_at: Option<u64>,
    /// False if a gateway could not be asked, or another copy of the wallet is in mid-call.
    pub current: bool,
    /// False if another copy of the wallet could have spent or been paid unnoticed.
    /// [`Wallet::assume_copied`] rules that out.
    pub exhaustive: bool,
}

/// A handle on a wallet's directory. Clones share their work, and other processes may use it too.
#[derive(Clone)]
pub struct Wallet(pub(crate) Arc<Inner>);

#[doc(hidden)]
pub struct Inner {
    pub(crate) identity: Identity,
    pub(crate) options: Options,
    pub(crate) files: Files,
    pub(crate) state: StateFile,
    pub(crate) gateways: Gateways,
    pub(crate) desk: Arc<Desk>,
    pub(crate) proofs: Proofs,
    pub(crate) freshness: Freshness,
    /// The notes that are given only once, and have been.
    pub(crate) mentioned: Mutex<BTreeSet<String>>,
}

impl Deref for Wallet {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}

impl Options {
    pub(crate) fn say(&self, news: impl fmt::Display) {
        if let Some(progress) = &self.progress {
            progress(&news.to_string());
        }
    }
}

/// Runs slow or blocking work off the async threads. It finishes even if the caller is dropped.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work)).await
}

pub(crate) async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

impl Wallet {
    pub fn open(dir: &Path) -> Result<Self> {
        Self::open_with(dir, Options::default())
    }

    pub fn open_with(dir: &Path, options: Options) -> Result<Self> {
        let wallet = Self::open_unchecked(dir, options)?;
        let files = &wallet.files;
        wallet.state.read(|_| {
            files.sweep();
            // Another process may have changed the gateways since they were read.
            Identity::load(files)?.check_public(files, &wallet.options)
        })?;
        Ok(wallet)
    }

    pub(crate) fn open_unchecked(dir: &Path, options: Options) -> Result<Self> {
        let identity = Identity::load(&Files::at(dir))?;
        let files = Files::at(dir).of(identity.owner());
        files.prepare()?;
        Ok(Self(Arc::new(Inner {
            gateways: Gateways::following(&files, &identity, &options)?,
            state: StateFile::new(&files, &identity, &options),
            desk: Arc::new(Desk::new(files.clone())),
            proofs: Proofs::default(),
            freshness: Freshness::default(),
            mentioned: Mutex::default(),
            identity,
            options,
            files,
        })))
    }

    /// The id to compare with other users' (P3).
    pub fn deployment_id(&self) -> DeploymentId {
        self.identity.id
    }

    pub(crate) async fn snapshot(&self) -> Result<Arc<State>> {
        let wallet = self.clone();
        blocking(move || wallet.state.read(|state| Ok(state.clone()))).await
    }

    pub(crate) async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut State, &Wallet) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let wallet = self.clone();
        blocking(move || wallet.state.write(|state| change(state, &wallet))).await
    }

    /// A code that has never been funded, for the operator's billing.
    pub async fn deposit_code(&self) -> Result<DepositCode> {
        self.refresh(Duration::ZERO).await?;
        let code = self.change(|state, _| state.deposits.offer()).await?;
        Ok(DepositCode::new(&self.identity.id, self.commitment(code), code.0))
    }

    /// Collects waiting deposits and refunds, and adds up. It spends nothing.
    ///
    /// It shows a gateway one unspent ticket, and catches up if another copy has spent that.
    pub async fn balance(&self) -> Result<Balance> {
        let since = now();
        let collected = self.collect().await;
        let state = self.snapshot().await?;
        let current = match collected {
            Ok(()) if state.lanes.is_in_use_by_a_copy() => {
                self.options.say("these figures are out of date: another copy is making a call");
                false
            }
            Ok(()) => true,
            // A copy's own figures could be wrong by any amount.
            Err(cause) if cause.is_transient() && !state.is_behind() => {
                self.options.say(format_args!("these figures may be out of date: {cause}"));
                false
            }
            Err(cause) => return Err(cause),
        };
        let (deployment, epoch) = (&self.identity.deployment, state.deposits.epoch());
        let totals = state.lanes.totals(epoch, deployment.lifetime());
        let expires_at = totals.last_epoch.map(|last| {
            let epochs = u64::from(last.saturating_sub(epoch));
            wall().saturating_add(epochs.saturating_mul(deployment.epoch_ms)) / 1000
        });
        Ok(Balance {
            balance: totals.balance,
            pending: totals.pending,
            expired: totals.expired,
            unresolved: totals.unresolved,
            out_of_reach: totals.out_of_reach,
            lanes: totals.lanes,
            last_epoch: totals.last_epoch,
            expires_at,
            current,
            exhaustive: current
                && totals.out_of_reach == 0
                && state.lanes.unconfirmed(since) == 0
                && state.deposits.has_searched_all(),
        })
    }

    async fn collect(&self) -> Result<()> {
        let found = self.find_deposits().await?;
        if found == 0 && self.snapshot().await?.deposits.expects_one() {
            // The deposit may have been confirmed a moment ago, with its root still on the way.
            sleep(limits::DEPOSIT_MOMENT).await;
            self.refresh(Duration::ZERO).await?;
        }
        let since = now();
        self.work_through(move |lanes, scene| lanes.check(since, scene)).await.map(drop)
    }

    /// Makes the next command look up every lane and search for deposits, as a restored backup does.
    /// Use it after a disk snapshot was restored, or a copy was in use. Gateways can link those look-ups.
    pub async fn assume_copied(&self) -> Result<()> {
        self.change(|state, _| {
            state.fall_behind(Rescan::Everything);
            Ok(())
        })
        .await
    }

    /// Takes back the spends that never arrived, for a base fee each, and says how many there were.
    pub async fn cancel(&self) -> Result<usize> {
        self.refresh(Duration::ZERO).await?;
        let since = now();
        let done = self.work_through(move |lanes, scene| lanes.cancel(since, scene)).await?;
        Ok(done.into_iter().filter(|purpose| *purpose == Purpose::Cancel).count())
    }

    /// Collects lost refunds, takes back abandoned spends and renews ageing lanes. Call it now and
    /// then, or have [`Self::keep_warm`] do so. Returns the number of base fees paid.
    pub async fn upkeep(&self) -> Result<usize> {
        self.up_to_date().await?;
        if self.may_overlook_a_deposit(&*self.snapshot().await?) {
            self.read_backlog().await?;
        }
        Ok(self.work_through(|lanes, scene| lanes.upkeep(false, scene)).await?.len())
    }

    /// Whether [`Self::upkeep`] had work at the last heads. Once prices are known it asks no gateway.
    pub(crate) async fn needs_upkeep(&self) -> Result<bool> {
        let (fee, state) = (self.prices(Duration::MAX).await?.base_fee(), self.snapshot().await?);
        let has_chores = state.lanes.upkeep(false, &self.scene(&state, fee)) != Plan::Nothing;
        Ok(has_chores || self.may_overlook_a_deposit(&state))
    }

    /// A deposit that nobody looks for is not renewed, so the search cannot be put off for good.
    fn may_overlook_a_deposit(&self, state: &State) -> bool {
        state.deposits.backlog_age() >= Some(self.identity.deployment.lifetime() / 4)
    }

    /// Every deposit, charge and fee, oldest first.
    pub async fn history(&self) -> Result<Vec<Entry>> {
        let wallet = self.clone();
        blocking(move || wallet.state.read(|state| state.history.entries(&wallet.files))).await
    }

    pub(crate) fn missing_path(&self) -> Error {
        self.files.damaged(Name::State, "it has no path to the deposit tree")
    }
}
