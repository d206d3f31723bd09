//! Who a node is, and how its certificate says so.

use std::fmt;

use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use x509_parser::asn1_rs::Oid;
use x509_parser::extensions::GeneralName;

use crate::CertificateError;
use crate::credentials::without_bom;
use crate::limits::CLOCK_SLACK;

pub(crate) const DOMAIN: &str = "quietmeter.internal";
/// The subject's `generationQualifier`. Where it is present, it gives [`Certificate::issued`].
pub(crate) const ISSUED_OID: [u64; 4] = [2, 5, 4, 44];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Gateway,
    Store,
    Ledger,
    Operator,
    Billing,
    /// May run `status` and `audit`, and change nothing.
    Observer,
}

impl Role {
    pub const ALL: [Self; 6] =
        [Self::Gateway, Self::Store, Self::Ledger, Self::Operator, Self::Billing, Self::Observer];
    /// Those that no node has.
    pub const OF_PEOPLE: [Self; 3] = [Self::Operator, Self::Billing, Self::Observer];

    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Store => "store",
            Self::Ledger => "ledger",
            Self::Operator => "operator",
            Self::Billing => "billing",
            Self::Observer => "observer",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    pub name: String,
    pub role: Role,
}

impl Identity {
    /// Name and role travel as one DNS name, so TLS's own host check covers both.
    pub(crate) fn dns_name(&self) -> Result<String, CertificateError> {
        let Self { name, role } = self;
        let allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        let is_label = (1..=63).contains(&name.len())
            && name.bytes().all(allowed)
            && name.trim_matches('-') == name;
        if !is_label {
            return Err(CertificateError::Name(name.clone()));
        }
        Ok(format!("{name}.{role}.{DOMAIN}"))
    }
}

/// What a certificate states. Times are seconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub identity: Identity,
    /// By the clock of the machine that made it, or else just past a revocation of its name.
    pub issued: u64,
    pub expires: u64,
}

impl Certificate {
    /// Reads it without checking who signed it.
    pub fn read(certificate: &CertificateDer) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let [GeneralName::DNSName(dns_name)] = names.as_slice() else { return None };
        let (name, role) = dns_name.strip_suffix(DOMAIN)?.strip_suffix('.')?.split_once('.')?;
        let role = Role::ALL.into_iter().find(|known| known.as_str() == role)?;
        let validity = parsed.validity();
        let dated = u64::try_from(validity.not_before.timestamp()).ok()? + CLOCK_SLACK.as_secs();
        let oid = Oid::from(&ISSUED_OID).ok()?;
        let stated =
            parsed.subject().iter_by_oid(&oid).find_map(|it| it.as_str().ok()?.parse().ok());
        Some(Self {
            identity: Identity { name: name.to_owned(), role },
            issued: stated.unwrap_or(dated),
            expires: validity.not_after.timestamp().try_into().ok()?,
        })
    }

    /// Likewise, for the first certificate in PEM text.
    pub fn read_pem(pem: &str) -> Option<Self> {
        Self::read(&CertificateDer::from_pem_slice(without_bom(pem).as_bytes()).ok()?)
    }
}

/// When the first certificate in PEM text expires, whoever issued it, in seconds since 1970.
pub fn expiry_of(pem: &str) -> Option<u64> {
    let certificate = CertificateDer::from_pem_slice(without_bom(pem).as_bytes()).ok()?;
    let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
    parsed.validity().not_after.timestamp().try_into().ok()
}

/// Whether some certificate in PEM text is for `host`, whoever issued it.
pub fn names_host(pem: &str, host: &str) -> bool {
    let Ok(name) = ServerName::try_from(host.trim_matches(['[', ']'])) else { return false };
    CertificateDer::pem_slice_iter(without_bom(pem).as_bytes()).flatten().any(|certificate| {
        ParsedCertificate::try_from(&certificate)
            .is_ok_and(|it| verify_server_name(&it, &name).is_ok())
    })
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.name, self.role)
    }
}
