//! The route in a wallet's files, which its running processes follow.

use parking_lot::Mutex;
use quietmeter_client::net::gateways::StoredRoute;
use quietmeter_client::net::route::Route;
use quietmeter_client::{Error, Result};

use crate::disk::files::{Files, Name};
use crate::disk::identity::Identity;
use crate::platform::Version;

pub(crate) struct RouteInFiles {
    files: Files,
    /// The versions of the two files that were read last.
    read: Mutex<Option<[Option<Version>; 2]>>,
}

impl RouteInFiles {
    pub fn new(files: &Files) -> Self {
        Self { files: files.clone(), read: Mutex::default() }
    }
}

impl StoredRoute for RouteInFiles {
    fn if_changed(&self, adopt: &mut dyn FnMut(Route) -> Result<()>) -> Result<()> {
        let versions = [Name::Wallet, Name::Public].map(|name| Version::at(&self.files.path(name)));
        let mut read = self.read.lock();
        if *read != Some(versions) {
            adopt(Identity::load(&self.files).map_err(|cause| Error::Wallet(cause.into()))?.route)?;
            *read = Some(versions);
        }
        Ok(())
    }
}
