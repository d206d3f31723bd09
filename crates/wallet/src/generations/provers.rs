//! The proving key of each generation's statements: fetched when first needed, checked once (P3),
//! and kept while the wallet has money that needs it.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_notes::CrossingProver;
use quietmeter_protocol::{Generation, Statement};
use quietmeter_scheme::Prove;
use quietmeter_wallet_core::error::{Error, Result};
use tokio::sync::OnceCell;

use crate::disk::files::Name;
use crate::disk::repair::fetch_the_first_key_again;
use crate::home::{Home, blocking, saving};
use crate::net::introduce::checked_proving_key;
use crate::platform::fs;
use crate::platform::private::Draft;
use crate::platform::proving::by_groth16;

type Slot = Arc<OnceCell<Prover>>;

/// What a key file makes, which depends on its generation's scheme and on its statement.
#[derive(Clone)]
enum Prover {
    Groth16(Arc<dyn Prove>),
    Notes(Arc<quietmeter_notes::Prover>),
    Crossings(Arc<CrossingProver>),
}

pub(crate) struct Provers {
    home: Home,
    loaded: Mutex<HashMap<(Generation, Statement), Slot>>,
    /// One for each statement, held while a key is fetched, so that it is not fetched and checked twice.
    fetching: [tokio::sync::Mutex<()>; 2],
}

impl Provers {
    pub fn new(home: Home) -> Self {
        Self { home, loaded: Mutex::default(), fetching: <_>::default() }
    }

    /// Loads the one for paid calls.
    pub async fn load_current(&self) -> Result<()> {
        let generation = self.home.state.snapshot().await?.generation();
        // The heads that are on their way may show that it has ended.
        if self.home.keys(generation).await?.notes().is_ok() {
            self.load(generation, Statement::Spend).await?;
        }
        Ok(())
    }

    /// For a generation before notes.
    pub async fn of_groth16(
        &self,
        generation: Generation,
        statement: Statement,
    ) -> Result<Arc<dyn Prove>> {
        let Prover::Groth16(it) = self.load(generation, statement).await? else {
            return other_scheme();
        };
        Ok(it)
    }

    pub async fn of_notes(&self, generation: Generation) -> Result<Arc<quietmeter_notes::Prover>> {
        let Prover::Notes(it) = self.load(generation, Statement::Spend).await? else {
            return other_scheme();
        };
        Ok(it)
    }

    /// For the gates into a generation of notes.
    pub async fn of_crossings(&self, generation: Generation) -> Result<Arc<CrossingProver>> {
        let Prover::Crossings(it) = self.load(generation, Statement::Bridge).await? else {
            return other_scheme();
        };
        Ok(it)
    }

    async fn load(&self, generation: Generation, statement: Statement) -> Result<Prover> {
        let slot = self.loaded.lock().entry((generation, statement)).or_default().clone();
        let load = async || {
            let (files, bytes) = (self.home.files.clone(), self.key(generation, statement).await?);
            let keys = self.home.keys(generation).await?;
            let prover = match (keys.notes().is_ok(), statement) {
                (false, _) => {
                    let read =
                        async { Ok::<_, Error>(blocking(move || keys.prover(&bytes)).await) };
                    by_groth16(read).await?.map(Prover::Groth16)
                }
                (true, Statement::Spend) => blocking(move || keys.note_prover(&bytes))
                    .await
                    .map(|it| Prover::Notes(it.into())),
                (true, Statement::Bridge) => blocking(move || keys.crossing_prover(&bytes))
                    .await
                    .map(|it| Prover::Crossings(it.into())),
            };
            prover.map_err(|cause| files.damaged(files.of_key(generation, statement), cause))
        };
        slot.get_or_try_init(load).await.cloned()
    }

    /// The bytes of a key that has passed its check.
    pub async fn key(&self, generation: Generation, statement: Statement) -> Result<Vec<u8>> {
        if generation > 0 {
            return self.keep(generation, statement).await;
        }
        let (files, identity) = (self.home.files.clone(), self.home.identity.clone());
        match blocking(move || identity.proving_key(&files).map(|it| it.to_vec())).await {
            // The package has no `repair` for its owner to run.
            Err(Error::Damaged { .. }) if cfg!(target_family = "wasm") => {
                Box::pin(fetch_the_first_key_again(&self.home)).await
            }
            key => key,
        }
    }

    /// Has a key of a generation after 0 on disk, and returns it. Only a key that has passed its check
    /// is written, so a file with the right hash needs no other.
    pub async fn keep(&self, generation: Generation, statement: Statement) -> Result<Vec<u8>> {
        let _turn = self.fetching[usize::from(statement == Statement::Bridge)].lock().await;
        let Home { identity, gateways, options, .. } = &self.home;
        let (notices, name) =
            (self.home.notices(generation).await?, Name::of_new_key(generation, statement));
        let setup = notices.setup(&identity.deployment, generation, statement);
        let (setup, files) = (setup.expect("a switch follows its notice"), self.home.files.clone());
        let load = move || files.load(files.of_key(generation, statement)).ok();
        let stored = blocking(move || load().filter(|it| setup.made(&it.body))).await;
        if let Some(stored) = stored {
            return Ok(stored.body.to_vec());
        }
        let which = (&*notices, generation, statement);
        let key = checked_proving_key(gateways, &identity.deployment, which, options).await?;
        let (home, saved) = (self.home.clone(), key.clone());
        saving(move || {
            home.state.locked(|| {
                let _ = Draft::remove_leftovers(&home.files.path(name));
                home.files.write(name, |_| saved)
            })
        })
        .await?;
        Ok(key.into())
    }

    /// Frees the memory and the files of the keys that brought money into `current`. A late deposit
    /// fetches them again. Generation 0's file stays, since the deployment's id covers it.
    pub fn drop_all_before(&self, current: Generation) {
        let is_needed =
            |key: &(Generation, Statement)| key.0 > current || *key == (current, Statement::Spend);
        self.loaded.lock().retain(|key, _| is_needed(key));
        let keys = (1..=current).flat_map(|it| [(it, Statement::Spend), (it, Statement::Bridge)]);
        for (generation, statement) in keys.filter(|key| !is_needed(key)) {
            for name in [Name::Key(generation, statement), Name::WebKey(generation, statement)] {
                let _ = fs::remove_file(self.home.files.path(name));
            }
        }
    }
}

fn other_scheme<T>() -> Result<T> {
    Err(Error::Proof("the provider has changed to a scheme that this money cannot move to".into()))
}
