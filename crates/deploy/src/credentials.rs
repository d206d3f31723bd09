//! The two files with which a node, an operator or a billing system proves who it is.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quietmeter_transport::{Authority, Credentials, Role};
use zeroize::Zeroizing;

use crate::files;

pub struct CredentialFiles {
    authority: PathBuf,
    /// Certificate and key in one file, so that a renewal replaces both at once.
    identity: PathBuf,
}

impl CredentialFiles {
    pub(crate) const NAMES: [&str; 2] = ["authority.pem", "identity.pem"];

    pub(crate) fn at(directory: &Path) -> Self {
        let [authority, identity] = Self::NAMES.map(|name| directory.join(name));
        Self { authority, identity }
    }

    pub(crate) fn issue(&self, authority: &Authority, name: &str, role: Role) -> Result<()> {
        let issued = authority.issue(name, role)?;
        files::write(&self.authority, authority.certificate_pem())?;
        files::write(&self.identity, Zeroizing::new(issued.certificate_pem + &issued.key_pem))
    }

    pub fn paths(&self) -> [&Path; 2] {
        [&self.authority, &self.identity]
    }

    pub fn load(&self) -> Result<Credentials> {
        self.parse(|authority, identity| Ok(Credentials::from_pem(authority, identity, identity)?))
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
