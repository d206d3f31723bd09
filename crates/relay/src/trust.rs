//! Which certificates the relay accepts from gateways.
//!
//! A provider's own relay reaches gateways by inner addresses, which their public certificates do
//! not name. So a certificate that the relay was given is good for any gateway, and so is a renewed
//! one that an authority has issued for the same name.

use std::sync::Arc;

use anyhow::{Result, ensure};
use arc_swap::ArcSwap;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tokio_rustls::TlsConnector;
use x509_parser::extensions::GeneralName;

/// Whom a relay trusts in gateways. Clones share a [renewal](Self::renew).
#[derive(Clone)]
pub struct GatewayTrust(Arc<ArcSwap<ClientConfig>>);

impl GatewayTrust {
    /// The system's authorities, and the authorities and certificates in `pem`.
    pub fn new(pem: Option<&str>) -> Result<Self> {
        Ok(Self(Arc::new(ArcSwap::from_pointee(config(pem)?))))
    }

    /// Has new connections go by `pem` instead.
    pub fn renew(&self, pem: &str) -> Result<()> {
        config(Some(pem)).map(|config| self.0.store(config.into()))
    }

    pub(crate) fn connector(&self) -> TlsConnector {
        self.0.load_full().into()
    }
}

#[derive(Debug)]
struct Trust {
    usual: quietmeter_trust::Trust,
    /// A name of each certificate that was given.
    names: Vec<ServerName<'static>>,
}

fn config(pem: Option<&str>) -> Result<ClientConfig> {
    let text = pem.unwrap_or_default().trim_start_matches('\u{feff}');
    let given: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).flatten().collect();
    let (readable, _) = RootCertStore::empty().add_parsable_certificates(given.clone());
    ensure!(pem.is_none() || readable > 0, "the CA file holds no certificate in PEM form");
    let names = given.iter().filter_map(first_name).collect();
    let system = rustls_native_certs::load_native_certs().certs;
    let trust = Trust { usual: quietmeter_trust::Trust::new(given, system), names };
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut config = builder
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(trust))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(config)
}

fn first_name(certificate: &CertificateDer) -> Option<ServerName<'static>> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    parsed.subject_alternative_name().ok()??.value.general_names.iter().find_map(
        |name| match name {
            // A wildcard stands for the name of a sector.
            GeneralName::DNSName(name) => name.replace('*', "g00").try_into().ok(),
            _ => None,
        },
    )
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        host: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.usual.names(shown) {
            return Ok(ServerCertVerified::assertion());
        }
        let verify =
            |name: &ServerName| self.usual.verify_server_cert(shown, chain, name, ocsp, now);
        verify(host)
            .or_else(|cause| self.names.iter().find_map(|name| verify(name).ok()).ok_or(cause))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
    use rustls::ServerConfig;

    use super::*;

    /// Whether a relay that was given `pem` connects to a gateway at an inner address.
    async fn connects(pem: &str, shown: &rcgen::Certificate, key: &KeyPair) -> bool {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = ServerConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let key = key.serialize_der().try_into().unwrap();
        let config = config.with_single_cert(vec![shown.der().clone()], key).unwrap();
        let (near, far) = tokio::io::duplex(64 << 10);
        tokio::spawn(tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(far));
        GatewayTrust::new(Some(pem))
            .unwrap()
            .connector()
            .connect("inner".try_into().unwrap(), near)
            .await
            .is_ok()
    }

    #[tokio::test]
    async fn a_given_certificate_and_its_renewal_are_good_at_any_address_and_no_other_is() {
        let mut settings = CertificateParams::default();
        settings.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        settings.distinguished_name.push(DnType::CommonName, "an authority");
        let authority =
            CertifiedIssuer::self_signed(settings, KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap();
        let named = |name: &str| CertificateParams::new([name.into()]).unwrap();
        let [first, renewed, other] = ["*.eu.example", "*.eu.example", "other.example"]
            .map(|name| named(name).signed_by(&key, &authority).unwrap());
        let stranger_key = KeyPair::generate().unwrap();
        let stranger = named("*.eu.example").self_signed(&stranger_key).unwrap();

        assert!(connects(&first.pem(), &first, &key).await);
        let chain = first.pem() + &authority.pem();
        assert!(connects(&chain, &renewed, &key).await);
        assert!(!connects(&chain, &other, &key).await);
        assert!(!connects(&chain, &stranger, &stranger_key).await);
    }
}
