//! TLS 1.3 with nothing kept from one connection to the next, and whom to trust.

use std::sync::{Arc, OnceLock};

use quietmeter_client_core::address::Address;
use quietmeter_client_core::error::{Error, Result};
use quietmeter_trust::{Trust, lacks_an_issuer};
use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{CertificateError, ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

use super::{Io, describe};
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
            let system = match self.private.is_none() || self.is_for_relays {
                true => rustls_native_certs::load_native_certs().certs,
                false => Vec::new(),
            };
            let trust = Trust::new(self.private.clone().unwrap_or_default(), system);
            let provider = Arc::new(aws_lc_rs::default_provider());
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
        _ if lacks_an_issuer(flaw) => {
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
