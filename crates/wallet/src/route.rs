//! The way to a deployment: what the owner chose, and what is kept of that in the `wallet` file.

use std::path::{Path, PathBuf};

use quietmeter_protocol::DeploymentId;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::files::{Files, failed};
use crate::gateways::Gateways;
use crate::identity::Identity;
use crate::introduce::agreed_deployment;
use crate::lock::Lock;
use crate::wallet::{Options, Wallet};

/// How a new wallet reaches its deployment.
#[derive(Clone, Debug, Default)]
pub struct Setup {
    /// URLs of gateways of one deployment.
    pub gateways: Vec<String>,
    /// The id that the deployment must have, if it is known from elsewhere (P3).
    pub deployment: Option<DeploymentId>,
    /// `host:port` of a SOCKS5 proxy, such as Tor's, for every connection (P4).
    pub socks5: Option<String>,
    /// PEM certificates to trust in place of the system's.
    pub ca_file: Option<PathBuf>,
}

impl Setup {
    pub fn new(gateways: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { gateways: gateways.into_iter().map(Into::into).collect(), ..Self::default() }
    }
}

/// The way to the gateways.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Route {
    pub gateways: Vec<String>,
    pub socks5: Option<String>,
    pub ca_pem: Option<String>,
}

impl Route {
    pub fn new(setup: &Setup) -> Result<Self> {
        let read = |path: &Path| std::fs::read(path).map_err(failed("read", path));
        let ca = setup.ca_file.as_deref().map(read).transpose()?;
        let ca_pem = ca.map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        Ok(Self { gateways: setup.gateways.clone(), socks5: setup.socks5.clone(), ca_pem })
    }
}

impl Wallet {
    /// Changes how the wallet in `dir` reaches its deployment, also for processes that are running.
    /// A proxy or a CA that `setup` does not name is kept, unless `afresh` is set.
    pub async fn reroute(dir: &Path, setup: Setup, afresh: bool, options: Options) -> Result<()> {
        let files = Files::at(dir);
        let (mut identity, mut route) = (Identity::load(&files)?, Route::new(&setup)?);
        if !afresh {
            route.socks5 = route.socks5.or(identity.route.socks5.take());
            route.ca_pem = route.ca_pem.or(identity.route.ca_pem.take());
        }
        agreed_deployment(&Gateways::new(&route, &options)?, Some(identity.id), &options).await?;
        files.prepare()?;
        let _held = Lock::new(&files, &options).take()?;
        Identity { route, ..identity }.save(&files)
    }
}
