//! The files with which a node, an operator or a billing system proves who it is.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use quietmeter_transport::{Certificate, Credentials, Revocation, Revoked, Role, names_host};
use zeroize::Zeroizing;

use crate::custody::Estate;
use crate::keys::AUTHORITY;
use crate::{Address, files};

/// A certificate with less than this left is renewed.
const RENEWED_WITHIN: Duration = Duration::from_hours(365 * 24);

pub struct CredentialFiles {
    authority: PathBuf,
    /// Certificate and key in one file, so that a renewal replaces both at once.
    identity: PathBuf,
    /// There is none until something is revoked.
    revoked: PathBuf,
}

impl CredentialFiles {
    pub(crate) const NAMES: [&str; 3] = [AUTHORITY, "identity.pem", Revoked::FILE];

    pub(crate) fn at(directory: &Path) -> Self {
        let [authority, identity, revoked] = Self::NAMES.map(|name| directory.join(name));
        Self { authority, identity, revoked }
    }

    /// Keeps a certificate that is still good. `billing` is where the holder serves ordinary HTTPS clients, if it does.
    pub(crate) fn issue(
        &self,
        estate: &Estate,
        name: &str,
        role: Role,
        billing: Option<&Address>,
    ) -> Result<()> {
        // A gateway keeps no list, and could otherwise start by dialling a revoked ledger node.
        self.list(&estate.revoked)?;
        files::write(&self.authority, estate.authority.certificate_pem())?;
        if !estate.renews_all && self.is_good(name, role, billing) {
            return Ok(());
        }
        let revocation = estate.revoked.iter().find(|it| it.name == name);
        let mut issued =
            estate.authority.issue_after(name, role, revocation.map_or(0, |it| it.through))?;
        if let Some(address) = billing {
            estate.authority.add_address(&mut issued, address.host())?;
        }
        files::write(&self.identity, Zeroizing::new(issued.certificate_pem + &issued.key_pem))
    }

    fn is_good(&self, name: &str, role: Role, billing: Option<&Address>) -> bool {
        let Ok(held) = self.load_as(name, role) else { return false };
        let (certificate, pem) = (held.certificate(), files::read_text(&self.identity));
        let pem = Zeroizing::new(pem.unwrap_or_default());
        UNIX_EPOCH + Duration::from_secs(certificate.expires) > SystemTime::now() + RENEWED_WITHIN
            && !held.revoked().refuses(&certificate)
            && billing.is_none_or(|address| names_host(&pem, address.host()))
    }

    pub(crate) fn list(&self, revoked: &[Revocation]) -> Result<()> {
        match revoked {
            [] => Ok(()),
            _ => files::write(&self.revoked, Revocation::to_text(revoked)),
        }
    }

    /// What the certificate says, unchecked, if there is one.
    pub fn stated(&self) -> Option<Certificate> {
        Certificate::read_pem(&Zeroizing::new(files::read_text(&self.identity).ok()?))
    }

    pub fn paths(&self) -> [&Path; 3] {
        [&self.authority, &self.identity, &self.revoked]
    }

    pub fn load(&self) -> Result<Credentials> {
        let credentials = self.parse(|authority, identity| {
            Ok(Credentials::from_pem(authority, identity, identity)?)
        })?;
        self.read_revoked(&credentials)?;
        Ok(credentials)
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
        self.parse(|authority, identity| Ok(credentials.renew(authority, identity, identity)?))?;
        self.read_revoked(credentials)
    }

    fn read_revoked(&self, credentials: &Credentials) -> Result<()> {
        let read = credentials.revoked().read(&self.revoked).map(drop);
        read.with_context(|| format!("cannot read {}", self.revoked.display()))
    }

    fn parse<T>(&self, parse: impl FnOnce(&str, &str) -> Result<T>) -> Result<T> {
        let identity = Zeroizing::new(files::read_filled(&self.identity)?);
        parse(&files::read_filled(&self.authority)?, &identity).with_context(|| {
            format!("cannot use {} with {}", self.identity.display(), self.authority.display())
        })
    }
}
