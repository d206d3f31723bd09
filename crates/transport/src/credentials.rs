//! A node's certificate, its key, and the authority that it trusts.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::RwLock;
use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::{Certificate, CertificateError, Identity, Revocation, Revoked};

/// Offered in TLS. Without it, a peer of the last release would swap no revocations.
pub(crate) const WITH_REVOCATIONS: &[u8] = b"quietmeter/2";

/// Clones share one certificate, so [`Credentials::renew`] reaches every part of a process.
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    tls: Arc<RwLock<Tls>>,
    revoked: Arc<Revoked>,
}

struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    server_by_address: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
    key: CertifiedKey,
    certificate: Certificate,
}

impl Credentials {
    /// `authority_pem` may hold several certificates, while one authority replaces another.
    pub fn from_pem(
        authority_pem: &str,
        certificate_pem: &str,
        key_pem: &str,
    ) -> Result<Self, CertificateError> {
        let tls = load(authority_pem, certificate_pem, key_pem)?;
        let (identity, revoked) =
            (tls.certificate.identity.clone(), Revoked::new(tls.verifier.clone()));
        Ok(Self { identity, tls: Arc::new(RwLock::new(tls)), revoked })
    }

    /// New connections use the new certificate, and open ones go on. On error nothing changes.
    pub fn renew(
        &self,
        authority_pem: &str,
        certificate_pem: &str,
        key_pem: &str,
    ) -> Result<(), CertificateError> {
        let tls = load(authority_pem, certificate_pem, key_pem)?;
        let new = tls.certificate.identity.clone();
        if new != self.identity {
            return Err(CertificateError::OtherIdentity { old: self.identity.clone(), new });
        }
        self.revoked.trust(tls.verifier.clone());
        *self.tls.write() = tls;
        Ok(())
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn expires(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(self.certificate().expires)
    }

    /// What the certificate in use states.
    pub fn certificate(&self) -> Certificate {
        self.tls.read().certificate.clone()
    }

    /// The certificates that this process refuses.
    pub fn revoked(&self) -> &Arc<Revoked> {
        &self.revoked
    }

    /// Refuses the certificates issued for `name` up to `through`, here and wherever a link leads.
    /// Only the operator's credentials can.
    pub fn revoke(&self, name: &str, through: u64) -> Result<(), CertificateError> {
        let revocation = Revocation::sign(name, through, &self.tls.read().key)?;
        self.revoked.adopt(vec![revocation])?;
        let is_listed = self.revoked.list().iter().any(|it| it.name == name);
        is_listed.then_some(()).ok_or(CertificateError::TooManyRevoked)
    }

    pub fn client(&self) -> Arc<ClientConfig> {
        self.tls.read().client.clone()
    }

    pub fn server(&self) -> Arc<ServerConfig> {
        self.tls.read().server.clone()
    }

    /// The same with the certificate of [`crate::Authority::add_address`], if there is one.
    pub fn server_by_address(&self) -> Arc<ServerConfig> {
        self.tls.read().server_by_address.clone()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "credentials of {}", self.identity)
    }
}

pub(crate) fn without_bom(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

fn unusable(what: &'static str) -> impl Fn(pem::Error) -> CertificateError {
    move |error| CertificateError::Pem { what, cause: error.to_string() }
}

fn roots(authority_pem: &str) -> Result<Arc<RootCertStore>, CertificateError> {
    let unusable = unusable("authority's certificate");
    let mut roots = RootCertStore::empty();
    for root in CertificateDer::pem_slice_iter(without_bom(authority_pem).as_bytes()) {
        roots.add(root.map_err(&unusable)?)?;
    }
    if roots.is_empty() {
        return Err(unusable(pem::Error::NoItemsFound));
    }
    Ok(Arc::new(roots))
}

fn load(
    authority_pem: &str,
    certificate_pem: &str,
    key_pem: &str,
) -> Result<Tls, CertificateError> {
    let roots = roots(authority_pem)?;
    let certificate = CertificateDer::from_pem_slice(without_bom(certificate_pem).as_bytes())
        .map_err(unusable("certificate"))?;
    let key = PrivateKeyDer::from_pem_slice(without_bom(key_pem).as_bytes())
        .map_err(unusable("private key"))?;
    let stated = Certificate::read(&certificate).ok_or(CertificateError::NoIdentity)?;

    let provider = Arc::new(aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
        .build()
        .expect("there is a root, and no revocation list to parse");
    // Refuse here what every peer would refuse later, with less to say about the cause.
    verifier
        .verify_client_cert(&certificate, &[], UnixTime::now())
        .map_err(CertificateError::Untrusted)?;

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
        .map_err(|error| match error {
            rustls::Error::InconsistentKeys(_) => CertificateError::WrongKey,
            other => other.into(),
        })?;
    let signing = CertifiedKey::from_der(vec![certificate.clone()], key.clone_key(), &provider)?;
    // A resumed session would skip the check that a certificate is still valid.
    client.resumption = Resumption::disabled();
    let server = |certificate| {
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate], key.clone_key())?;
        server.send_tls13_tickets = 0;
        Ok::<_, rustls::Error>(Arc::new(server))
    };
    // Any later certificate that is not for this key, such as the authority's, is passed over.
    let mut later =
        CertificateDer::pem_slice_iter(without_bom(certificate_pem).as_bytes()).skip(1).flatten();
    let (by_address, server) = (later.find_map(|it| server(it).ok()), server(certificate)?);
    Ok(Tls {
        client: client.into(),
        server_by_address: by_address.unwrap_or_else(|| server.clone()),
        server,
        verifier,
        key: signing,
        certificate: stated,
    })
}
