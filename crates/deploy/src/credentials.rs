//! The two files with which a node, an operator or a billing system proves who it is.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quietmeter_transport::{Credentials, Role};
use zeroize::Zeroizing;

use crate::custody::Estate;
use crate::files;
use crate::keys::AUTHORITY;

pub struct CredentialFiles {
    authority: PathBuf,
    /// Certificate and key in one file, so that a renewal replaces both at once.
    identity: PathBuf,
}

impl CredentialFiles {
    pub(crate) const NAMES: [&str; 2] = [AUTHORITY, "identity.pem"];

    pub(crate) fn at(directory: &Path) -> Self {
        let [authority, identity] = Self::NAMES.map(|name| directory.join(name));
        Self { authority, identity }
    }

    pub(crate) fn issue(&self, estate: &Estate, name: &str, role: Role) -> Result<()> {
        let issued = estate.authority.issue(name, role)?;
        files::write(&self.authority, estate.authority.certificate_pem())?;
        files::write(&self.identity, Zeroizing::new(issued.certificate_pem + &issued.key_pem))
    }

    pub fn paths(&self) -> [&Path; 2] {
        [&self.authority, &self.identity]
    }

    pub fn load(&self) -> Result<Credentials> {
        self.parse(|authority, identity| Ok(Credentials::from_pem(authority, identity, identity)?))
    }

    /// Loads them, and checks that they are not those of a neighbour in the same deployment.
    pub(crate) fn load_as(&self, name: &str, role: Role) -> Result<Credentials> {
        let credentials = self.load()?;
        let (found, path) = (credentials.identity(), self.identity.display());
        ensure!(found.name == name && found.role == role, "{path} is for {found}, not for {name}");
        Ok(credentials)
    }

    /// Moves running `credentials` to what the files hold now.
    pub fn renew(&self, credentials: &Credentials) -> Result<()> {
        self.parse(|authority, identity| Ok(credentials.renew(authority, identity, identity)?))
    }

    fn parse<T>(&self, parse: impl FnOnce(&str, &str) -> Result<T>) -> Result<T> {
        let identity = Zeroizing::new(files::read_filled(&self.identity)?);
        parse(&files::read_filled(&self.authority)?, &identity).with_context(|| {
            format!("cannot use {} with {}", self.identity.display(), self.authority.display())
        })
    }
}
