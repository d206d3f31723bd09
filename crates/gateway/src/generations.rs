//! The keys of each generation, kept apart (K1, K3).
//!
//! A record is looked for under one generation's store key and signed with that generation's refund
//! key. Both come from one [`Era`], so no record that an old key could have written meets a newer one.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use bytes::Bytes;
use metrics::gauge;
use parking_lot::Mutex;
use quietmeter_ledger_client::{LedgerClient, Presence, Window};
use quietmeter_protocol::{
    Deployment, Generation, Notices, Scheme, Statement, VoucherKey, store_key, voucher_seed,
};
use quietmeter_scheme::{Issue, KeyError, PublicKeys, SecretKeys, Tables, Verify};
use quietmeter_store_client::StoreClient;
use tokio::sync::watch;
use zeroize::Zeroizing;

/// What a gateway has been given of the generations.
pub struct Generations {
    /// It passes them on to the ledger, and goes by the ledger's.
    pub notices: Notices,
    /// From generation 0 on.
    pub seeds: Vec<Zeroizing<[u8; 32]>>,
    /// Those that many wallets ask for.
    pub proving_keys: HashMap<(Generation, Statement), Bytes>,
    /// Reads and checks any other. Each rotation adds 14 MB of them.
    pub read_key: KeyReader,
}

pub type KeyReader = Arc<dyn Fn(Generation, Statement) -> anyhow::Result<Vec<u8>> + Send + Sync>;

/// All that serving one generation takes.
pub struct Era {
    pub issuer: Box<dyn Issue>,
    pub voucher_key: VoucherKey,
    /// Under this generation's store key.
    pub store: StoreClient,
    keys: SecretKeys,
    /// By statement. A full one takes 4 MB, so an ended generation has a lean one or none.
    verifiers: [Mutex<Option<Arc<dyn Verify>>>; 2],
}

impl Era {
    pub fn has_notes(&self) -> bool {
        self.keys.public().scheme == Scheme::Notes
    }

    /// # Panics
    ///
    /// For the bridge of generation 0, which has no floor and so is never admitted.
    pub fn verifier(&self, statement: Statement) -> Arc<dyn Verify> {
        let lean = || self.keys.verifier(statement, Tables::Lean).expect("its setup was checked");
        self.verifiers[statement as usize].lock().get_or_insert_with(lean).clone()
    }

    fn drop_verifiers(&self) {
        self.verifiers.iter().for_each(|verifier| *verifier.lock() = None);
    }
}

/// The generations that this gateway can serve. It never forgets one, and reading takes no lock.
pub struct Eras(Box<[OnceLock<Era>]>);

impl Generations {
    /// Fails unless each seed and proving key is the one that is named for it. Tickets under any other
    /// key could never be spent, and every caller would lose its lane.
    pub(crate) fn check(&self, deployment: &Deployment) -> anyhow::Result<()> {
        ensure!(!self.seeds.is_empty(), "there is no refund key");
        for generation in 0..self.seeds.len() as Generation {
            self.keys(deployment, generation)?;
        }
        for (&(generation, statement), key) in &self.proving_keys {
            let is_named = |keys: &PublicKeys| keys.setup(statement).is_ok_and(|it| it.made(key));
            let keys = PublicKeys::of(deployment, &self.notices, generation).filter(is_named);
            let keys = keys.with_context(|| {
                format!("the proving key is not the one that the deployment names for generation {generation}")
            })?;
            keys.check_setup(statement).context("a verifying key cannot be used")?;
        }
        Ok(())
    }

    fn keys(&self, deployment: &Deployment, number: Generation) -> anyhow::Result<SecretKeys> {
        let public = PublicKeys::of(deployment, &self.notices, number).ok_or(KeyError::OtherSeed);
        let keys = public.and_then(|public| SecretKeys::new(public, &self.seeds[number as usize]));
        let keys = match number.checked_sub(1) {
            Some(before) => keys.and_then(|keys| keys.after(&self.seeds[before as usize])),
            None => keys,
        };
        keys.with_context(|| format!("the seed of generation {number} cannot be used"))
    }

    fn era(
        &self,
        deployment: &Deployment,
        number: Generation,
        has_ended: bool,
        store: &StoreClient,
    ) -> anyhow::Result<Era> {
        let (keys, seed) = (self.keys(deployment, number)?, &self.seeds[number as usize]);
        let verifier = |statement| {
            let made = match keys.public().check_setup(statement) {
                Err(KeyError::NoBridge) => Ok(None),
                Ok(()) if !has_ended => keys.verifier(statement, Tables::Full).map(Some),
                checked => checked.map(|()| None),
            };
            made.map(Mutex::new).context("a verifying key cannot be used")
        };
        let store_key = Zeroizing::new(store_key(seed));
        let store = match keys.public().scheme {
            Scheme::Notes => store.masked_under(&store_key),
            _ => store.under(&store_key),
        };
        Ok(Era {
            issuer: keys.issuer(),
            voucher_key: VoucherKey::new(number, voucher_seed(seed)),
            store,
            verifiers: [verifier(Statement::Spend)?, verifier(Statement::Bridge)?],
            keys,
        })
    }
}

impl Default for Eras {
    fn default() -> Self {
        Self((0..=Notices::MOST_GENERATIONS).map(|_| OnceLock::new()).collect())
    }
}

impl Eras {
    /// `None` if the gateway has not been given its seed.
    pub fn get(&self, generation: Generation) -> Option<&Era> {
        self.0.get(generation as usize)?.get()
    }

    /// How many it has. They are loaded in order.
    fn count(&self) -> Generation {
        self.0.partition_point(|era| era.get().is_some()) as Generation
    }
}

/// Keeps [`Eras`] up with the bundle and the ledger.
pub struct Loader {
    pub eras: Arc<Eras>,
    pub deployment: Deployment,
    pub given: watch::Receiver<Arc<Generations>>,
    pub window: watch::Receiver<Arc<Window>>,
    pub store: StoreClient,
    /// The generations before this have had their quick verifiers dropped.
    pub current: Generation,
    /// What the ledger is told of this process.
    pub presence: watch::Sender<Presence>,
}

impl Loader {
    /// Fails if no call could be paid for, since the ledger is in a generation before notes.
    pub fn check_has_notes(&self) -> anyhow::Result<()> {
        let window = self.window.borrow();
        let (generation, notices) = (window.generation(), window.notices());
        ensure!(
            notices.scheme(&self.deployment, generation) != Some(Scheme::Groth16),
            "generation {generation} pays by Groth16, which this release has retired. Set \
             `credit.scheme = \"notes\"` in the topology, run `quietmeter rotate --now`, and start this \
             gateway with its new bundle"
        );
        Ok(())
    }

    /// Adds each generation whose seed is here, once the ledger has announced the very same keys.
    pub async fn load(&mut self) -> anyhow::Result<()> {
        let (given, window) =
            (self.given.borrow_and_update().clone(), self.window.borrow_and_update().clone());
        gauge!("quietmeter_gateway_generation").set(window.generation());
        let current = window.generation();
        let ended = std::mem::replace(&mut self.current, current)..current;
        ended.filter_map(|number| self.eras.get(number)).for_each(Era::drop_verifiers);
        for number in self.eras.count()..given.seeds.len() as Generation {
            if given.notices.keys(number) != window.notices().keys(number) {
                break;
            }
            let (given, deployment, store) =
                (given.clone(), self.deployment.clone(), self.store.clone());
            let make = move || {
                given
                    .check(&deployment)
                    .and_then(|()| given.era(&deployment, number, number < current, &store))
            };
            let era = tokio::task::spawn_blocking(make).await??;
            _ = self.eras.0[number as usize].set(era);
            gauge!("quietmeter_gateway_newest_seed").set(number);
            tracing::info!(generation = number, "holding a generation's keys");
        }
        let newest_seed = self.eras.count().saturating_sub(1);
        self.presence.send_replace(Presence { generation: current, newest_seed });
        Ok(())
    }

    /// It never returns.
    pub async fn follow(mut self) {
        loop {
            tokio::select! {
                Ok(()) = self.given.changed() => {}
                Ok(()) = self.window.changed() => {}
                else => std::future::pending().await,
            }
            if let Err(error) = self.load().await {
                tracing::error!("cannot use a generation's keys: {error:#}");
            }
        }
    }
}

/// Gives the ledger each chain that arrives in the bundle. That is how the first notices get there.
/// It never returns.
pub async fn announce(mut given: watch::Receiver<Arc<Generations>>, ledger: &LedgerClient) {
    loop {
        let generations = given.borrow_and_update().clone();
        ledger.insist_on_notices(generations.notices.chain()).await;
        drop(generations);
        if given.changed().await.is_err() {
            std::future::pending().await
        }
    }
}
