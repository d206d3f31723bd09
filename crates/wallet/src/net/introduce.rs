//! Meeting a deployment. Only the provider's own gateways or a pinned id can introduce one (P3).

use std::path::Path;

use bytes::Bytes;
use futures_util::future::join_all;
use quietmeter_client::address::Address;
use quietmeter_protocol::api::{DEPLOYMENT_PATH, key_path};
use quietmeter_protocol::{Deployment, DeploymentId, Generation, Notices, Statement};
use quietmeter_scheme::{KeyError, PublicKeys};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::options::Options;

use crate::disk::files::Files;
use crate::disk::identity::Identity;
use crate::disk::lock::Lock;
use crate::net::gateways::Gateways;
use crate::net::near::RoundTrips;
use crate::net::relays;
use crate::net::round::Miss;
use crate::net::route::{Route, Setup, Via, is_at};
use crate::net::way::Hop;
use crate::platform::proving;
use crate::wallet::Wallet;
use crate::{clock, limits};

/// What a new wallet learns of its deployment, all of it checked.
pub(crate) struct Introduction {
    pub deployment: Deployment,
    pub route: Route,
    /// They follow `route`.
    pub gateways: Gateways,
    pub proving_key: Bytes,
}

impl Introduction {
    pub async fn get(setup: &Setup, options: &Options) -> Result<Self> {
        let route = Route::new(setup, None)?;
        let (deployment, route) = meet(route, setup.deployment, true, options).await?;
        let gateways = Gateways::new(&route, Some(&deployment), options)?;
        let proving_key = checked_proving_key(
            &gateways,
            &deployment,
            (&Notices::default(), 0, Statement::Spend),
            options,
        )
        .await?;
        Ok(Self { deployment, route, gateways, proving_key })
    }
}

impl Wallet {
    /// Changes how the wallet in `dir` reaches its deployment, also for processes that are running.
    /// What `setup` leaves open is kept, unless `afresh` is set: then only the gateways are.
    ///
    /// A wallet that uses listed relays connects to gateways only if `setup` names some, or with `afresh`,
    /// which accepts the present list as [`Self::init`] does.
    pub async fn reroute(dir: &Path, setup: Setup, afresh: bool, options: Options) -> Result<()> {
        let files = Files::at(dir);
        let identity = Identity::load(&files)?;
        let kept = match identity.route.clone() {
            kept if afresh => Route {
                socks5: None,
                ca_pem: None,
                via: Via::Listed,
                relays: None,
                accepted: None,
                near: None,
                ..kept
            },
            kept => kept,
        };
        let (route, may_go_direct) =
            (Route::new(&setup, Some(kept))?, afresh || !setup.gateways.is_empty());
        let (_, route) = meet(route, Some(identity.id), may_go_direct, &options).await?;
        files.prepare()?;
        let _held = Lock::new(&files, &options).take()?;
        let chosen_at = clock::wall().max(route.chosen_at + 1);
        Identity { route: Route { chosen_at, ..route }, ..identity }.save(&files)
    }
}

/// Finds the deployment and its relays, and makes sure that the route leads there.
async fn meet(
    mut route: Route,
    id: Option<DeploymentId>,
    may_go_direct: bool,
    options: &Options,
) -> Result<(Deployment, Route)> {
    // What a relay says of a deployment counts only if an id from elsewhere confirms it (R5).
    let is_confirmed = id.is_some() && (matches!(route.via, Via::Chosen(_)) || !may_go_direct);
    let first = if is_confirmed { route.clone() } else { route.direct() };
    let gateways = Gateways::new(&first, None, options)?;
    let deployment = agreed_deployment(&gateways, id, options).await?;
    let shown = match relays::lists(&gateways, &deployment).await {
        Err(_) if !route.is_relayed() => Vec::new(),
        shown => shown?,
    };
    if let Some(newest) = shown.last() {
        route.learn_provider(newest);
        // A relay may introduce the deployment, but must never be sent a call that is not sealed.
        let is_a_relay = |to: Vec<Address>| newest.relays.iter().any(|relay| is_at(relay, &to[0]));
        route.gateways.retain(|url| !Address::all_of(url).is_ok_and(is_a_relay));
    }
    if route.gateways.is_empty() && (id.is_none() || !route.is_relayed()) {
        return Err(Error::Input(String::from(match route.is_relayed() {
            true => "that is a relay, which could make a deployment up. Add `--deployment ID`",
            false => "that is a relay. Give it as `--relay URL`, or name a gateway",
        })));
    }
    if route.is_relayed() {
        shown
            .into_iter()
            .rfind(relays::names_a_relay)
            .into_iter()
            .for_each(|it| route.learn_relays(it));
        if route.urls().is_empty() {
            return Err(Error::NoRelay);
        }
        match Gateways::new(&route, Some(&deployment), options)?.renew_key().await {
            // The owner can accept a relay only from a list that has been saved.
            Err(cause) if route.offered().next().is_some() => options.say(cause),
            outcome => outcome?,
        }
    }
    if route.near.is_some() {
        let gateways = Gateways::new(&route, Some(&deployment), options)?;
        route.near = Some(RoundTrips::time(&gateways).await?);
    }
    Ok((deployment, route))
}

/// Every gateway that answers must show the same deployment.
async fn agreed_deployment(
    gateways: &Gateways,
    mut expected: Option<DeploymentId>,
    options: &Options,
) -> Result<Deployment> {
    let ask = async |gateway: &Hop| {
        let json = gateways.fetch(gateway, DEPLOYMENT_PATH, limits::DOCUMENT_BYTES).await?;
        let unreadable = |cause: String| format!("its deployment cannot be read: {cause}");
        let deployment: Deployment =
            serde_json::from_slice(&json).map_err(|cause| unreadable(cause.to_string()))?;
        deployment.check().map_err(|cause| unreadable(cause.to_string()))?;
        Ok::<_, Miss>(deployment)
    };
    let mut round = gateways.shuffled()?;
    let all: Vec<_> = round.by_ref().filter(|hop| !hop.is_hurried).collect();
    let answers = join_all(all.iter().map(ask)).await;
    let mut agreed = None;
    for (gateway, answer) in all.iter().zip(answers) {
        match answer {
            Ok(deployment) => {
                let (found, gateway) = (deployment.id(), gateway.address.url.clone());
                let expected = *expected.get_or_insert(found);
                if found != expected {
                    return Err(Error::WrongDeployment { gateway, expected, found });
                }
                agreed = Some(deployment);
            }
            Err(miss) => round.missed(gateway, miss),
        }
    }
    let deployment = agreed.ok_or_else(|| round.error())?;
    round.causes().iter().for_each(|cause| options.say(format_args!("going on without {cause}")));
    Ok(deployment)
}

/// Fetches the key of a statement that `notices` announce, and checks it (P3).
pub(crate) async fn checked_proving_key(
    gateways: &Gateways,
    deployment: &Deployment,
    (notices, generation, statement): (&Notices, Generation, Statement),
    options: &Options,
) -> Result<Bytes> {
    let which = match statement {
        Statement::Spend if generation == 0 => "the proving key".into(),
        Statement::Spend => format!("the proving key of generation {generation}"),
        Statement::Bridge => format!("the proving key of the bridge to generation {generation}"),
    };
    options.say(format_args!("fetching {which}"));
    let path = &key_path(generation, statement);
    let keys = PublicKeys::of(deployment, notices, generation).expect("it is announced");
    let refused = |cause: KeyError| Error::ProvingKey(cause.to_string());
    let most = keys.most_proving_key_bytes().map_err(refused)?;
    let named = keys.setup(statement).map_err(refused)?;
    let fetch = |hop| async move {
        let key = gateways.fetch(&hop, path, most).await?;
        let other = "the proving key is refused: it sent one that the deployment does not name";
        if named.made(&key) { Ok(key) } else { Err(other.into()) }
    };
    let key = gateways.shuffled()?.first(fetch).await?;
    options.say(format_args!("checking that {which} cannot leak the secret"));
    proving::check_key(deployment, (notices, generation, statement), key.clone()).await?;
    Ok(key)
}
