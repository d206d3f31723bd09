//! Certificates that need the operator: those left behind, those revoked, and those about to expire.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use quietmeter_deploy::Cluster;
use quietmeter_ledger_client::Reissued;
use quietmeter_shardmap::Concern;
use quietmeter_transport::{Certificate, Role};

use super::Operator;
use super::page::Page;
use super::status::{degraded, note, some_of};

const DAY: f64 = 86_400.0;
const WARNING_DAYS: f64 = Cluster::EXPIRY_WARNING.as_secs() as f64 / DAY;
const PROVISION: &str = "Run `quietmeter provision`, and copy the new files. No restart is needed.";

/// A gauge of expiry, whose certificate that is, the days of warning, and what to do. Public
/// authorities' tools renew with 30 days left, so an earlier warning would always be on.
const EXPIRIES: [(&str, &str, f64, &str); 2] = [
    (OWN_EXPIRY, "the certificate", WARNING_DAYS, PROVISION),
    (
        "quietmeter_public_certificate_expiry_timestamp_seconds",
        "the public certificate",
        14.0,
        "Renew it with its authority, run `quietmeter provision`, and copy the bundles.",
    ),
];
const OWN_EXPIRY: &str = "quietmeter_certificate_expiry_timestamp_seconds";
const IS_REVOKED: &str = "quietmeter_certificate_revoked";
const BILLING_EXPIRY: &str = "quietmeter_ledger_billing_certificate_expiry_timestamp_seconds";

/// For a certificate whose holder has left the topology.
pub fn stray(certificate: &Certificate) -> Concern {
    let (holder, name) = (&certificate.identity, &certificate.identity.name);
    note(
        format!("{holder} has left the topology, and its certificate is still valid"),
        &format!("Once it has stopped, run `quietmeter revoke --cluster DIR {name}`."),
    )
}

/// Whether its node runs on another certificate, as one that a copy of the directory has issued.
fn is_replaced(listed: &Certificate, pages: &[Page]) -> bool {
    pages.iter().any(|page| {
        *page.node.name == listed.identity.name
            && page.figure(IS_REVOKED) == Some(0.0)
            && page.figure(OWN_EXPIRY) > Some(listed.expires as f64)
    })
}

impl Operator {
    /// Whether `listed` is revoked, and its holder is not known to have a good one from another copy of the directory.
    pub(super) fn is_shut_out(
        &self,
        listed: &Certificate,
        pages: &[Page],
        reissued: &Reissued,
    ) -> bool {
        let issued =
            reissued.get(&listed.identity.name).map_or(listed.issued, |it| listed.issued.max(*it));
        self.credentials.revoked().refuses(&Certificate { issued, ..listed.clone() })
            && !is_replaced(listed, pages)
    }

    /// Call it after the ledger has been asked something, so that its revocations are known.
    pub(super) fn certificate_concerns(
        &self,
        pages: &[Page],
        reissued: &Reissued,
    ) -> Result<Vec<Concern>> {
        let revoked = self.credentials.revoked();
        let mut concerns: Vec<_> = self.cluster.strays(revoked)?.iter().map(stray).collect();
        for certificate in self.cluster.certificates()? {
            let holder = &certificate.identity;
            let says_so = |page: &Page| {
                *page.node.name == holder.name && page.figure(IS_REVOKED) == Some(1.0)
            };
            if self.cluster.employs(holder)
                && (self.is_shut_out(&certificate, pages, reissued) || pages.iter().any(says_so))
            {
                // The nodes are whole without billing, and an upgrade that waits for that must go on.
                let concern = if holder.role == Role::Billing { note } else { degraded };
                concerns
                    .push(concern(format!("the certificate of {holder} is revoked"), PROVISION));
            }
        }
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        concerns.extend(expiring(pages, self.credentials.certificate().expires as f64, now));
        Ok(concerns)
    }
}

/// Times are seconds since 1970.
fn expiring(pages: &[Page], operators: f64, now: f64) -> Vec<Concern> {
    let mut concerns = Vec::new();
    let mut check = |what: &str, days: f64, advice, holders: Vec<(&str, f64)>| {
        let due = holders.into_iter().filter(|(_, expiry)| *expiry < now + days * DAY);
        let (names, expiries): (Vec<_>, Vec<_>) = due.unzip();
        let (names, first) = (some_of(&names), expiries.into_iter().reduce(f64::min));
        concerns.extend(first.map(|first| match ((first - now) / DAY).ceil() {
            ..=0.0 => degraded(format!("{what} of {names} has expired"), advice),
            days => note(format!("{what} of {names} expires within {days} days"), advice),
        }));
    };
    let shown =
        |gauge| pages.iter().filter_map(move |page| Some((&*page.node.name, page.figure(gauge)?)));
    for (gauge, what, days, advice) in EXPIRIES {
        check(what, days, advice, shown(gauge).collect());
    }
    // A ledger node that billing has not called since a renewal still shows the old date.
    let billings = shown(BILLING_EXPIRY).map(|(_, expiry)| expiry).reduce(f64::max);
    let people = billings.map(|expiry| ("billing", expiry)).into_iter();
    let (_, what, days, advice) = EXPIRIES[0];
    check(what, days, advice, people.chain([("the operator", operators)]).collect());
    concerns
}
