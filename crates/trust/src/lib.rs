//! Which servers' certificates a wallet, a relay or a gateway accepts.
//!
//! A file of certificates may hold authorities, and servers' own. TLS libraries take any root for an
//! authority, so among the roots a server's key could sign a certificate for any other name.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_parser::x509::X509Version;

/// The usual checks, and a server may also present a certificate that the user has named itself.
#[derive(Debug)]
pub struct Trust {
    roots: RootCertStore,
    named: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Trust {
    /// Trusts each of `named` as itself, and as an issuer only if it is an authority's.
    pub fn new(named: Vec<CertificateDer<'static>>, system: Vec<CertificateDer<'static>>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(
            named.iter().filter(|it| may_sign(it)).cloned().chain(system),
        );
        let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
        Self { roots, named, algorithms }
    }

    /// Whether the user has named this very certificate.
    pub fn names(&self, certificate: &CertificateDer) -> bool {
        self.named.iter().any(|named| named == certificate)
    }
}

/// As OpenSSL judges a root. A private one may say so only by its key's usage, and the first version
/// of X.509 cannot say at all.
fn may_sign(certificate: &CertificateDer) -> bool {
    x509_parser::parse_x509_certificate(certificate).is_ok_and(|(_, it)| match it.key_usage() {
        Ok(Some(usage)) => {
            usage.value.key_cert_sign()
                && (it.is_ca() || matches!(it.basic_constraints(), Ok(None)))
        }
        Ok(None) => it.is_ca() || (it.version() == X509Version::V1 && it.subject() == it.issuer()),
        Err(_) => false,
    })
}

/// Whether all that is wrong with a certificate is that nobody vouches for it. `openssl req -x509`
/// marks a server's as an authority's, and that is found before its issuer is looked for.
pub fn lacks_an_issuer(flaw: &CertificateError) -> bool {
    match flaw {
        CertificateError::Other(it) => {
            it.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
        }
        _ => *flaw == CertificateError::UnknownIssuer,
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (parsed, all) = (ParsedCertificate::try_from(own)?, self.algorithms.all);
        let verify = |roots, chain| {
            verify_server_cert_signed_by_trust_anchor(&parsed, roots, chain, now, all)
        };
        let nobody = RootCertStore::empty();
        match self.names(own) {
            false => verify(&self.roots, chain)?,
            true => match verify(&nobody, &[]) {
                // Its dates are checked first, so they are good.
                Err(Error::InvalidCertificate(flaw)) if lacks_an_issuer(&flaw) => {}
                other => other?,
            },
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls12_signature(message, certificate, signed, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
    use rcgen::{BasicConstraints, Certificate, CertificateParams, DnType, IsCa, Issuer, KeyPair};

    use super::*;

    fn settings(name: &str) -> CertificateParams {
        let mut settings = CertificateParams::new([name.into()]).unwrap();
        settings.distinguished_name.push(DnType::CommonName, name);
        settings
    }

    fn accepts(named: &Certificate, shown: &Certificate, name: &str) -> bool {
        let (trust, name) =
            (Trust::new(vec![named.der().clone()], vec![]), name.try_into().unwrap());
        trust.verify_server_cert(shown.der(), &[], &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn only_an_authority_vouches_for_others() {
        let authority = IsCa::Ca(BasicConstraints::Unconstrained);
        for (role, usage, signs) in [
            (IsCa::NoCa, None, false),
            (IsCa::NoCa, Some(DigitalSignature), false),
            (IsCa::NoCa, Some(KeyCertSign), true),
            (IsCa::ExplicitNoCa, None, false),
            (IsCa::ExplicitNoCa, Some(KeyCertSign), false),
            (authority, None, true),
            (authority, Some(KeyCertSign), true),
            (authority, Some(DigitalSignature), false),
        ] {
            let (mut one, key) = (settings("one"), KeyPair::generate().unwrap());
            (one.is_ca, one.key_usages) = (role, Vec::from_iter(usage));
            let named = one.self_signed(&key).unwrap();
            let other =
                settings("other").signed_by(&key, &Issuer::from_params(&one, &key)).unwrap();
            assert!(accepts(&named, &named, "one") && !accepts(&named, &named, "other"));
            assert_eq!(accepts(&named, &other, "other"), signs);
            assert!(accepts(&other, &other, "other"));
            one.not_after = rcgen::date_time_ymd(2001, 1, 1);
            let expired = one.self_signed(&key).unwrap();
            assert!(!accepts(&expired, &expired, "one"));
        }
    }
}
