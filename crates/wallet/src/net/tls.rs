//! TLS 1.3 with nothing kept from one connection to the next, and whom to trust.

use std::sync::{Arc, OnceLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use tokio_rustls::TlsConnector;

use super::{Address, Io, describe};
use crate::error::{Error, Result};
use crate::net::round::Miss;

const HTTP2: &[u8] = b"h2";

pub(super) struct Tls {
    /// The certificates of `--ca`, which replace the system's.
    private: Option<Vec<CertificateDer<'static>>>,
    /// A relay speaks HTTP/2, and is another party, whose certificate `--ca` need not cover.
    is_for_relays: bool,
    connector: OnceLock<TlsConnector>,
}

impl Tls {
    pub fn new(ca_pem: Option<&str>, is_for_relays: bool) -> Result<Self> {
        let read = |pem: &str| {
            let pem = pem.trim_start_matches('\u{feff}').as_bytes();
            let found: Vec<_> = CertificateDer::pem_slice_iter(pem).flatten().collect();
            match RootCertStore::empty().add_parsable_certificates(found.clone()) {
                (0, _) => Err(Error::Input("the CA file holds no certificate in PEM form".into())),
                _ => Ok(found),
            }
        };
        Ok(Self {
            private: ca_pem.map(read).transpose()?,
            is_for_relays,
            connector: OnceLock::new(),
        })
    }

    fn connector(&self) -> &TlsConnector {
        self.connector.get_or_init(|| {
            let (mut roots, named) =
                (RootCertStore::empty(), self.private.clone().unwrap_or_default());
            roots.add_parsable_certificates(named.clone());
            if self.private.is_none() || self.is_for_relays {
                roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            }
            let provider = Arc::new(aws_lc_rs::default_provider());
            let algorithms = provider.signature_verification_algorithms;
            let trust = Trust { roots, named, algorithms };
            let mut config = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("the provider has TLS 1.3")
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(trust))
                .with_no_client_auth();
            // A session ticket would tie each connection to the one before.
            config.resumption = Resumption::disabled();
            config.alpn_protocols.extend(self.is_for_relays.then(|| HTTP2.to_vec()));
            config.alpn_protocols.push(b"http/1.1".to_vec());
            Arc::new(config).into()
        })
    }

    /// The first use reads the system's certificates and seeds a generator, which takes about as long
    /// as TCP's handshake, and can be done during it.
    pub fn get_ready(&self) {
        let _ = self.connector().config().crypto_provider().secure_random.fill(&mut [0]);
    }

    /// Also says whether HTTP/2 was agreed on.
    pub async fn secure(
        &self,
        stream: Box<dyn Io>,
        to: &Address,
    ) -> Result<(Box<dyn Io>, bool), Miss> {
        let name = ServerName::try_from(to.host.clone()).map_err(describe)?;
        match self.connector().connect(name, stream).await {
            Ok(stream) => {
                let is_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2);
                Ok((Box::new(stream), is_http2))
            }
            Err(cause) => Err(match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(flaw)) => {
                    Miss::Distrusted(explain(flaw, to))
                }
                _ => describe(cause).into(),
            }),
        }
    }
}

fn explain(flaw: &CertificateError, to: &Address) -> String {
    match flaw {
        _ if *flaw == CertificateError::UnknownIssuer || is_an_authority(flaw) => {
            "its certificate is from nobody whom the wallet trusts. If you do, name that \
             certificate or its issuer's with --ca"
                .into()
        }
        CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. } => {
            format!("its certificate does not have {} as a subjectAltName", to.host)
        }
        _ => format!("its certificate is refused: {flaw}"),
    }
}

fn is_an_authority(flaw: &CertificateError) -> bool {
    matches!(flaw, CertificateError::Other(other)
        if other.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity))
}

/// The usual checks, with one exception. `openssl req -x509` marks its certificate as an
/// authority's, and a server may present such a one if the owner has named that very certificate.
#[derive(Debug)]
struct Trust {
    roots: RootCertStore,
    named: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let (parsed, all) = (ParsedCertificate::try_from(own)?, self.algorithms.all);
        match verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, chain, now, all) {
            // Its dates are checked before its role, so they are good.
            Err(rustls::Error::InvalidCertificate(flaw))
                if is_an_authority(&flaw) && self.named.contains(own) => {}
            other => other?,
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
