//! The load's side of TLS. A gateway does for it what it does for a wallet.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use quietmeter_deploy::files;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// Trusts the very certificates in `chain`, and never resumes a session.
pub fn config(chain: &Path) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&files::read(chain)?) {
        roots.add(certificate?)?;
    }
    // The group that a wallet ends up with. The default list also makes a P-384 key, never used.
    let kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519];
    let provider = Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() });
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let builder =
        builder.dangerous().with_custom_certificate_verifier(Arc::new(Sampling(verifier.build()?)));
    let mut config = builder.with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// Checks one certificate and one handshake's signature in 64, since all would be a quarter of the
/// load's work. It guards no secret, and real wallets check every one.
#[derive(Debug)]
struct Sampling(Arc<WebPkiServerVerifier>);

fn sample<T>(check: impl FnOnce() -> Result<T, Error>, passed: fn() -> T) -> Result<T, Error> {
    if rand::random_ratio(1, 64) { check() } else { Ok(passed()) }
}

impl ServerCertVerifier for Sampling {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        sample(
            || self.0.verify_server_cert(own, chain, name, ocsp, now),
            ServerCertVerified::assertion,
        )
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        sample(
            || self.0.verify_tls13_signature(message, own, signed),
            HandshakeSignatureValid::assertion,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
