//! The certificate that a gateway shows the public.

use std::sync::Arc;

use anyhow::Context;
use arc_swap::ArcSwap;
use quietmeter_budget::{Records, Tls};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{Acceptor, NoServerSessionStorage};
use rustls::{CipherSuite, NamedGroup, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;

use crate::load::io_thread;
use crate::load::source::Source;

/// Clones share one certificate, so [`PublicTls::renew`] reaches a running gateway.
#[derive(Clone)]
pub struct PublicTls(Arc<ArcSwap<Configs>>);

/// Rustls picks P-384 over X25519 and P-256, even if it has to ask for a second hello. A caller without
/// ML-KEM would lose a round trip and cost far more, so P-384 is only for those that put it first.
struct Configs {
    usual: Arc<ServerConfig>,
    with_p384: Arc<ServerConfig>,
}

impl Configs {
    fn new(chain_pem: &str, key_pem: &str) -> anyhow::Result<Self> {
        let config = |takes_p384| configure(chain_pem, key_pem, takes_p384).map(Arc::new);
        Ok(Self { usual: config(false)?, with_p384: config(true)? })
    }

    fn for_groups(&self, offered: &[NamedGroup]) -> Arc<ServerConfig> {
        use NamedGroup::{X25519, secp256r1, secp384r1};
        match offered.iter().find(|group| matches!(group, X25519 | secp256r1 | secp384r1)) {
            Some(secp384r1) => self.with_p384.clone(),
            _ => self.usual.clone(),
        }
    }
}

impl PublicTls {
    pub fn from_pem(chain_pem: &str, key_pem: &str) -> anyhow::Result<Self> {
        Ok(Self(Arc::new(ArcSwap::from_pointee(Configs::new(chain_pem, key_pem)?))))
    }

    /// New connections get this certificate. On an error, they keep getting the old one.
    pub fn renew(&self, chain_pem: &str, key_pem: &str) -> anyhow::Result<()> {
        self.0.store(Arc::new(Configs::new(chain_pem, key_pem)?));
        Ok(())
    }

    /// The present settings for a relay, whose callers are meant to share connections.
    pub fn for_relay(&self) -> Arc<ServerConfig> {
        let mut config = ServerConfig::clone(&self.0.load().usual);
        config.alpn_protocols.reverse();
        config.into()
    }

    /// `turn` is awaited between the caller's hello and the costly answer to it.
    pub(crate) async fn accept(
        &self,
        socket: TcpStream,
        turn: impl Future<Output = std::io::Result<()>>,
    ) -> std::io::Result<Tls<Source>> {
        let hello = LazyConfigAcceptor::new(Acceptor::default(), Records::new(socket)).await?;
        turn.await?;
        io_thread::count_read();
        let config = self.0.load().for_groups(hello.client_hello().named_groups().unwrap_or(&[]));
        Ok(Tls::new(hello.into_stream(config).await?))
    }
}

fn configure(chain_pem: &str, key_pem: &str, takes_p384: bool) -> anyhow::Result<ServerConfig> {
    let [chain, key] =
        [chain_pem, key_pem].map(|pem| pem.trim_start_matches('\u{feff}').as_bytes());
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>();
    let chain = chain.context("the public certificate chain is not PEM")?;
    // The parser's own error could quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(key).ok().context("the public TLS key is not PEM")?;
    // Every client has this suite, and processors have instructions for SHA-256 but not for SHA-384.
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider.kx_groups.retain(|group| takes_p384 || group.name() != NamedGroup::secp384r1);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("the public certificate and its key cannot be used together")?;
    config.ignore_client_order = true;
    // Only a client that asks for nothing else, as a relay does, gets a connection that calls share.
    config.alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];
    // A resumed session would link two calls (P2), even for a client that does not know better.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    use rustls::{ClientConfig, HandshakeKind, RootCertStore};
    use tokio::net::TcpListener;
    use tokio_rustls::TlsConnector;

    use super::*;

    #[tokio::test]
    async fn a_caller_gets_its_first_choice_of_key_exchange_with_one_hello() {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let tls = PublicTls::from_pem(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for kx_groups in [
            vec![X25519MLKEM768, SECP384R1, X25519],
            vec![X25519, SECP256R1, SECP384R1],
            vec![SECP256R1, SECP384R1],
            vec![SECP384R1, SECP256R1, X25519],
            vec![SECP384R1],
        ] {
            let first = kx_groups[0].name();
            let mut provider = rustls::crypto::aws_lc_rs::default_provider();
            provider.kx_groups = kx_groups;
            let config = ClientConfig::builder_with_provider(provider.into());
            let config = config.with_safe_default_protocol_versions().unwrap();
            let config = config.with_root_certificates(roots.clone()).with_no_client_auth();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (caller, _served) = tokio::try_join!(
                TlsConnector::from(Arc::new(config))
                    .connect("localhost".try_into().unwrap(), socket),
                tls.accept(listener.accept().await.unwrap().0, async { Ok(()) })
            )
            .unwrap();
            let session = caller.get_ref().1;
            assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), first);
            assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full), "{first:?}");
        }
    }
}
