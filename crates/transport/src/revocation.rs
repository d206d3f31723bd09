//! The operator's signed word that a name's certificates are refused (K2).
//!
//! It carries its own proof, so any node can pass it on, and no node's certificate can make one up.

use std::time::Duration;

use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use crate::{Certificate, CertificateError, Role};

const HEADER: &str =
    "# Revoked Quietmeter certificates, format 1: name, last time of issue, proof\n";

/// Refuses every certificate that was issued for `name` up to a time. The operator's are exempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// A node's name, or `billing`.
    pub name: String,
    /// In seconds since 1970. It is compared with [`Certificate::issued`], and with no node's clock.
    pub through: u64,
    signer: Vec<u8>,
    signature: Vec<u8>,
}

impl Revocation {
    pub(crate) fn sign(
        name: &str,
        through: u64,
        key: &CertifiedKey,
    ) -> Result<Self, CertificateError> {
        let signer = key.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
        let signature = signer.ok_or(CertificateError::Revocation)?.sign(&words(name, through))?;
        let signer = key.end_entity_cert()?.to_vec();
        Ok(Self { name: name.to_owned(), through, signer, signature })
    }

    /// Whether an operator of this deployment signed it. The signer must have been valid at the time
    /// that it names, so it outlasts that certificate, and an expired one cannot touch later ones.
    pub(crate) fn is_genuine(&self, verifier: &dyn ClientCertVerifier) -> bool {
        let signer = CertificateDer::from(&self.signer[..]);
        let then = UnixTime::since_unix_epoch(Duration::from_secs(self.through));
        let is_signed = |signer: webpki::EndEntityCert| {
            let (algorithm, words) =
                (webpki::aws_lc_rs::ECDSA_P256_SHA256, words(&self.name, self.through));
            signer.verify_signature(algorithm, &words, &self.signature).is_ok()
        };
        Certificate::read(&signer).is_some_and(|it| it.identity.role == Role::Operator)
            && verifier.verify_client_cert(&signer, &[], then).is_ok()
            && webpki::EndEntityCert::try_from(&signer).is_ok_and(is_signed)
    }

    /// Whether this refuses `certificate`.
    pub fn covers(&self, certificate: &Certificate) -> bool {
        let Certificate { identity, issued, .. } = certificate;
        identity.name == self.name && identity.role != Role::Operator && *issued <= self.through
    }

    /// A file's text, with a line for each.
    pub fn to_text(list: &[Self]) -> String {
        let line = |Self { name, through, signer, signature }: &Self| {
            format!("{name} {through} {} {}\n", hex::encode(signer), hex::encode(signature))
        };
        list.iter().map(line).fold(HEADER.to_owned(), |text, line| text + &line)
    }

    /// The lines of a file, unchecked. One that is damaged is `None`.
    pub(crate) fn lines(text: &str) -> impl Iterator<Item = Option<Self>> {
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(|line| {
            let words: Vec<_> = line.split_whitespace().collect();
            let [name, through, signer, signature] = words[..] else { return None };
            Some(Self {
                name: name.to_owned(),
                through: through.parse().ok()?,
                signer: hex::decode(signer).ok()?,
                signature: hex::decode(signature).ok()?,
            })
        })
    }
}

/// What TLS has the same key sign begins with spaces, so neither signature can pass for the other.
fn words(name: &str, through: u64) -> Vec<u8> {
    format!("quietmeter revokes {name} through {through}").into_bytes()
}
