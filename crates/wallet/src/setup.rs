//! Making a wallet, and rebuilding the files that can be rebuilt.

use std::path::Path;

use bytes::Bytes;
use futures_util::future::join_all;
use quietmeter_circuit::ProvingKey;
use quietmeter_credit::{RefundPublicKey, WalletSecret};
use quietmeter_protocol::api::{DEPLOYMENT_PATH, PROVING_KEY_PATH};
use quietmeter_protocol::{Deployment, DeploymentId};
use quietmeter_verifier::VerifyingKey;
use sha2::{Digest, Sha256};

use crate::deposits::Rescan;
use crate::error::{Error, Result};
use crate::files::{Files, Name, failed};
use crate::gateways::{Gateway, Gateways};
use crate::identity::{Identity, Mark, Route, Setup};
use crate::state::{State, StateFile};
use crate::wallet::{Options, Wallet, blocking};
use crate::{follow, heads, limits};

impl Wallet {
    pub async fn init(dir: &Path, setup: Setup) -> Result<Self> {
        Self::init_with(dir, setup, Options::default()).await
    }

    /// Makes a wallet in `dir`, pinned to the deployment behind the gateways (P3).
    pub async fn init_with(dir: &Path, setup: Setup, options: Options) -> Result<Self> {
        let files = Files::at(dir);
        check_vacant(&files)?;
        let route = route(&setup)?;
        let gateways = Gateways::new(&route)?;

        let deployment = agreed_deployment(&gateways, setup.deployment, &options).await?;
        let id = deployment.id();
        let refund_key = RefundPublicKey::from_bytes(&deployment.refund_key)
            .map_err(|cause| Error::ProvingKey(cause.to_string()))?;
        let key = checked_proving_key(&gateways, &deployment, &options).await?;
        let window = heads::fetch(&gateways, &deployment, None).await??;
        let head = window.newest().head();
        let created =
            Mark { epoch: head.epoch, frontier: follow::frontier(&gateways, head).await? };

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

    /// Changes how the wallet in `dir` reaches its deployment, from the next time it is opened.
    /// A proxy or a CA that `setup` does not name is kept, unless `afresh` is set.
    pub async fn reroute(dir: &Path, setup: Setup, afresh: bool, options: Options) -> Result<()> {
        let files = Files::at(dir);
        let (mut identity, mut route) = (Identity::load(&files)?, route(&setup)?);
        if !afresh {
            route.socks5 = route.socks5.or(identity.route.socks5.take());
            route.ca_pem = route.ca_pem.or(identity.route.ca_pem.take());
        }
        agreed_deployment(&Gateways::new(&route)?, Some(identity.id), &options).await?;
        files.prepare()?;
        let _lock = files.lock()?;
        Identity { route, ..identity }.save(&files)
    }

    /// Rebuilds a damaged state from the secret, fetches a damaged proving key again, and goes on
    /// after contradictory heads. Returns what it did.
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
            Ok(state) if state.fork.is_none() => {}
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

fn route(setup: &Setup) -> Result<Route> {
    let read = |path: &Path| std::fs::read_to_string(path).map_err(failed("read", path));
    let ca_pem = setup.ca_file.as_deref().map(read).transpose()?;
    Ok(Route { gateways: setup.gateways.clone(), socks5: setup.socks5.clone(), ca_pem })
}

fn check_vacant(files: &Files) -> Result<()> {
    match files.path(Name::Wallet).exists() {
        true => Err(Error::AlreadyExists(files.dir().to_owned())),
        false => Ok(()),
    }
}

/// Every gateway that answers must show the same deployment.
async fn agreed_deployment(
    gateways: &Gateways,
    mut expected: Option<DeploymentId>,
    options: &Options,
) -> Result<Deployment> {
    let ask = async |gateway: &Gateway| {
        let json = gateways.fetch(gateway, DEPLOYMENT_PATH, limits::DOCUMENT_BYTES).await?;
        let unreadable = |cause: String| format!("its deployment cannot be read: {cause}");
        let deployment: Deployment =
            serde_json::from_slice(&json).map_err(|cause| unreadable(cause.to_string()))?;
        deployment.check().map_err(|cause| unreadable(cause.to_string()))?;
        Ok::<_, String>(deployment)
    };
    let all = gateways.shuffled();
    let answers = join_all(all.iter().map(|gateway| ask(gateway))).await;
    let (mut agreed, mut causes) = (None, Vec::new());
    for (gateway, answer) in all.into_iter().zip(answers) {
        match answer {
            Ok(deployment) => {
                let (found, gateway) = (deployment.id(), gateway.address.url.clone());
                let expected = *expected.get_or_insert(found);
                if found != expected {
                    return Err(Error::WrongDeployment { gateway, expected, found });
                }
                agreed = Some(deployment);
            }
            Err(cause) => causes.push(gateway.failed(cause)),
        }
    }
    let deployment = agreed.ok_or_else(|| Error::Unreachable(causes.join("; ")))?;
    causes.iter().for_each(|cause| options.say(format_args!("going on without {cause}")));
    Ok(deployment)
}

async fn checked_proving_key(
    gateways: &Gateways,
    deployment: &Deployment,
    options: &Options,
) -> Result<Bytes> {
    options.say("fetching the proving key");
    let mut outcome = Err(Error::Unreachable(String::new()));
    for gateway in gateways.shuffled() {
        outcome = match gateways.fetch(gateway, PROVING_KEY_PATH, ProvingKey::BYTES).await {
            Ok(key) if Sha256::digest(&key)[..] == deployment.proving_key_sha256 => Ok(key),
            Ok(_) => {
                let url = &gateway.address.url;
                return Err(Error::ProvingKey(format!(
                    "{url} sent one that the deployment does not name"
                )));
            }
            Err(cause) => Err(Error::Unreachable(gateway.failed(cause))),
        };
        if outcome.is_ok() {
            break;
        }
    }
    let (key, deployment) = (outcome?, deployment.clone());
    options.say("checking that the proving key cannot leak the secret");
    blocking(move || {
        let check = || {
            let verifying_key = VerifyingKey::from_bytes(&deployment.verifying_key)?;
            let refund_key = RefundPublicKey::from_bytes(&deployment.refund_key)?;
            anyhow::Ok(ProvingKey::from_bytes(&key)?.check(&verifying_key, &refund_key)?)
        };
        check().map_err(|cause| Error::ProvingKey(cause.to_string()))?;
        Ok(key)
    })
    .await
}
