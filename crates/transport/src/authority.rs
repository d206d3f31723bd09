//! A deployment's own certificate authority.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use crate::credentials::without_bom;
use crate::identity::{DOMAIN, ISSUED_OID};
use crate::limits::{AUTHORITY_LIFETIME, CERTIFICATE_LIFETIME, CLOCK_SLACK};
use crate::{Certificate, CertificateError, Credentials, Identity, Role};

/// Whoever holds this can act in any role, so it stays with the operator and off the nodes.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

/// A node's certificate and its private key.
pub struct Issued {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Authority {
    pub fn generate() -> Result<Self, CertificateError> {
        let key = new_key()?;
        let mut params =
            params("Quietmeter authority", Vec::new(), SystemTime::now(), AUTHORITY_LIFETIME)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate_pem = params.self_signed(&key)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(params, key) })
    }

    pub fn from_pem(certificate_pem: &str, key_pem: &str) -> Result<Self, CertificateError> {
        let unusable = |what| {
            move |error: rcgen::Error| CertificateError::Pem { what, cause: error.to_string() }
        };
        let certificate_pem = without_bom(certificate_pem).to_owned();
        let key = KeyPair::from_pem(without_bom(key_pem)).map_err(unusable("authority's key"))?;
        let issuer = Issuer::from_ca_cert_pem(&certificate_pem, key)
            .map_err(unusable("authority's certificate"))?;
        let authority = Self { certificate_pem, issuer };
        // A key from another authority would sign certificates that no node accepts.
        authority.credentials("trial", Role::Operator)?;
        Ok(authority)
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Makes a fresh key and a certificate that lasts two years.
    pub fn issue(&self, name: &str, role: Role) -> Result<Issued, CertificateError> {
        self.issue_for(name, role, CERTIFICATE_LIFETIME)
    }

    pub fn issue_for(
        &self,
        name: &str,
        role: Role,
        lifetime: Duration,
    ) -> Result<Issued, CertificateError> {
        self.issue_at(name, role, SystemTime::now(), lifetime)
    }

    /// As [`Self::issue`], but dated past a revocation `through` that time, even in the same second.
    pub fn issue_after(
        &self,
        name: &str,
        role: Role,
        through: u64,
    ) -> Result<Issued, CertificateError> {
        let time = SystemTime::now().max(UNIX_EPOCH + Duration::from_secs(through + 1));
        self.issue_at(name, role, time, CERTIFICATE_LIFETIME)
    }

    fn issue_at(
        &self,
        name: &str,
        role: Role,
        time: SystemTime,
        lifetime: Duration,
    ) -> Result<Issued, CertificateError> {
        let dns_name = Identity { name: name.to_owned(), role }.dns_name()?;
        let key = new_key()?;
        // A revocation may name a time that is far ahead, if the clock was wrong. A certificate that
        // began then would be of no use yet, so it begins now and states its place in the order.
        let now = SystemTime::now();
        let start = if time < now + CLOCK_SLACK / 2 { time } else { now };
        let mut params = params(name, vec![dns_name], start, lifetime.min(AUTHORITY_LIFETIME))?;
        if start < time {
            let seconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            params.distinguished_name.push(DnType::from_oid(&ISSUED_OID), seconds.to_string());
        }
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate_pem = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Issued { certificate_pem, key_pem: key.serialize_pem() })
    }

    /// Adds a second certificate for the same key, which also names `host`, so that an ordinary HTTPS
    /// client accepts it. Nodes never see it, and take a certificate with two names for nobody's.
    pub fn add_address(&self, issued: &mut Issued, host: &str) -> Result<(), CertificateError> {
        let stated = Certificate::read_pem(&issued.certificate_pem);
        let identity = stated.ok_or(CertificateError::NoIdentity)?.identity;
        // Such a name is an identity, and perhaps another node's.
        if host.trim_end_matches('.').ends_with(DOMAIN) {
            return Ok(());
        }
        let names = vec![identity.dns_name()?, host.trim_matches(['[', ']']).to_owned()];
        let mut params = params(&identity.name, names, SystemTime::now(), CERTIFICATE_LIFETIME)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let key = KeyPair::from_pem(&issued.key_pem)?;
        issued.certificate_pem += &params.signed_by(&key, &self.issuer)?.pem();
        Ok(())
    }

    /// Issues a certificate and loads it, for a node that needs no files.
    pub fn credentials(&self, name: &str, role: Role) -> Result<Credentials, CertificateError> {
        let issued = self.issue(name, role)?;
        Credentials::from_pem(&self.certificate_pem, &issued.certificate_pem, &issued.key_pem)
    }
}

/// Billing systems use these keys too, and OpenSSL 3.0 cannot read Ed25519 ones as they are written.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn params(
    subject: &str,
    dns_names: Vec<String>,
    now: SystemTime,
    lifetime: Duration,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(dns_names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = (now - CLOCK_SLACK).into();
    params.not_after = (now + lifetime).into();
    Ok(params)
}
