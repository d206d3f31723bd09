//! Making a wallet, and rebuilding the files that can be rebuilt.

use std::path::Path;

use quietmeter_credit::{RefundPublicKey, WalletSecret};

use crate::deposits::Rescan;
use crate::error::{Error, Result};
use crate::files::{Files, Name};
use crate::heads;
use crate::identity::{Identity, Mark};
use crate::introduce::{Introduction, checked_proving_key};
use crate::route::Setup;
use crate::state::{State, StateFile};
use crate::wallet::{Options, Wallet, blocking};

impl Wallet {
    pub async fn init(dir: &Path, setup: Setup) -> Result<Self> {
        Self::init_with(dir, setup, Options::default()).await
    }

    /// Makes a wallet in `dir`, pinned to the deployment behind the gateways (P3).
    pub async fn init_with(dir: &Path, setup: Setup, options: Options) -> Result<Self> {
        let files = Files::at(dir);
        check_vacant(&files)?;
        let Introduction { deployment, route, gateways, proving_key: key } =
            Introduction::get(&setup, &options).await?;
        let id = deployment.id();
        let refund_key = RefundPublicKey::from_bytes(&deployment.refund_key)
            .map_err(|cause| Error::ProvingKey(cause.to_string()))?;
        let window = heads::fetch(&gateways, &deployment).await??;
        let head = window.newest().head();
        let created = Mark { epoch: head.epoch, frontier: heads::frontier(&gateways, head).await? };

        let secret = WalletSecret::random();
        let identity = Identity { secret, deployment, id, refund_key, route, created };
        // Without this head, the next gateway's could be older than the tree that the wallet starts at.
        let head = Some(heads::to_hex(window.newest()));
        blocking(move || {
            files.prepare()?;
            let _lock = files.lock()?;
            check_vacant(&files)?;
            files.write(Name::ProvingKey, |_| key)?;
            StateFile::new(files.clone())
                .create(State { head, ..State::new(&identity.created) })?;
            identity.save(&files)
        })
        .await?;
        Self::open_with(dir, options)
    }

    /// Rebuilds a damaged state from the secret, fetches a damaged proving key again, and goes on
    /// after contradictory heads or one from the future. Returns what it did.
    pub async fn repair(dir: &Path, options: Options) -> Result<Vec<&'static str>> {
        let wallet = Self::open_unchecked(dir, options)?;
        let (files, identity) = (&wallet.files, &wallet.identity);
        let mut done = Vec::new();
        let key = files.open(Name::ProvingKey).and_then(|file| files.read(Name::ProvingKey, &file));
        if let Err(Error::Damaged { .. }) = key {
            let key = checked_proving_key(&wallet.gateways, &identity.deployment, &wallet.options);
            let key = key.await?;
            let _lock = files.lock()?;
            files.write(Name::ProvingKey, |_| key)?;
            done.push("fetched the proving key again");
        }
        match wallet.snapshot().await {
            Ok(state) if state.fork.is_none() && !wallet.holds_a_head_from_the_future().await => {}
            Ok(_) => {
                let forget = |state: &mut State, wallet: &Wallet| {
                    (state.fork, state.head) = (None, None);
                    state.deposits.start_over(&wallet.identity.created);
                    Ok(())
                };
                wallet.change(forget).await?;
                done.push("forgot the deposit tree seen so far");
            }
            Err(Error::Damaged { .. }) => {
                let _lock = files.lock()?;
                // Unlike a backup, it cannot reach credit whose early spends have been pruned.
                let path = files.path(Name::State);
                let _ = std::fs::rename(&path, path.with_extension("damaged"));
                let mut state = State::new(&identity.created);
                state.fall_behind(Rescan::Everything);
                wallet.state.create(state)?;
                done.push("started a new state, and kept any old one as state.damaged");
            }
            Err(other) => return Err(other),
        }
        Ok(done)
    }
}

fn check_vacant(files: &Files) -> Result<()> {
    match files.path(Name::Wallet).exists() {
        true => Err(Error::AlreadyExists(files.dir().to_owned())),
        false => Ok(()),
    }
}
