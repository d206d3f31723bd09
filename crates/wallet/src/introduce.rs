//! Meeting a deployment. Only the provider's own gateways or a pinned id can introduce one (P3).

use bytes::Bytes;
use futures_util::future::join_all;
use quietmeter_circuit::ProvingKey;
use quietmeter_credit::RefundPublicKey;
use quietmeter_protocol::api::{DEPLOYMENT_PATH, PROVING_KEY_PATH};
use quietmeter_protocol::{Deployment, DeploymentId};
use quietmeter_verifier::VerifyingKey;
use sha2::{Digest, Sha256};

use crate::error::{Error, Result};
use crate::gateways::{Gateway, Gateways};
use crate::limits;
use crate::round::Miss;
use crate::route::{Route, Setup};
use crate::wallet::{Options, blocking};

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
        let route = Route::new(setup)?;
        let gateways = Gateways::new(&route, options)?;
        let deployment = agreed_deployment(&gateways, setup.deployment, options).await?;
        let proving_key = checked_proving_key(&gateways, &deployment, options).await?;
        Ok(Self { deployment, route, gateways, proving_key })
    }
}

/// Every gateway that answers must show the same deployment.
pub(crate) async fn agreed_deployment(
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
        Ok::<_, Miss>(deployment)
    };
    let mut round = gateways.shuffled()?;
    let all: Vec<_> = round.by_ref().collect();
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

pub(crate) async fn checked_proving_key(
    gateways: &Gateways,
    deployment: &Deployment,
    options: &Options,
) -> Result<Bytes> {
    options.say("fetching the proving key");
    let fetch = |gateway| async move {
        Ok((gateways.fetch(&gateway, PROVING_KEY_PATH, ProvingKey::BYTES).await?, gateway))
    };
    let (key, gateway) = gateways.shuffled()?.first(fetch).await?;
    if Sha256::digest(&key)[..] != deployment.proving_key_sha256 {
        let url = &gateway.address.url;
        return Err(Error::ProvingKey(format!("{url} sent one that the deployment does not name")));
    }
    options.say("checking that the proving key cannot leak the secret");
    let deployment = deployment.clone();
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
