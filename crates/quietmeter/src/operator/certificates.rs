//! Certificates that need the operator: those left behind, those revoked, and those about to expire.

use quietmeter_shardmap::{Concern, Severity};
use quietmeter_transport::Certificate;

/// For a certificate whose holder has left the topology.
pub fn stray(certificate: &Certificate) -> Concern {
    let (holder, name) = (&certificate.identity, &certificate.identity.name);
    Concern {
        severity: Severity::Note,
        problem: format!("{holder} has left the topology, and its certificate is still valid"),
        advice: format!("Once it has stopped, run `quietmeter revoke --cluster DIR {name}`."),
    }
}
