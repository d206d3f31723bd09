//! A node's place among the others: its certificate, and the ledger's members. Both can change while
//! it runs.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use metrics::gauge;
use quietmeter_deploy::Bundle;
use quietmeter_ledger_client::{LedgerClient, Peer};
use quietmeter_transport::{CertificateError, Credentials};
use tokio::sync::watch;

use super::reload;

const REPORT_EVERY: Duration = Duration::from_millis(250);

/// Credentials that follow their files, so a certificate is renewed without a restart.
pub fn credentials(bundle: &Bundle) -> Result<Credentials> {
    let files = bundle.credential_files();
    let credentials = bundle.credentials()?;
    let followed = credentials.clone();
    reload::follow("certificate", files.paths().map(Path::to_owned).into(), move || {
        files.renew(&followed)
    });
    tokio::spawn(report(credentials.clone()));
    Ok(credentials)
}

async fn report(credentials: Credentials) {
    let (revoked, mut was_refused) = (credentials.revoked(), false);
    loop {
        let own = credentials.certificate();
        let is_refused = revoked.refuses(&own);
        gauge!("quietmeter_certificate_expiry_timestamp_seconds").set(own.expires as f64);
        gauge!("quietmeter_certificate_revoked").set(u8::from(is_refused));
        gauge!("quietmeter_revoked_names").set(revoked.names() as f64);
        if is_refused && !was_refused {
            tracing::error!("{}", CertificateError::Revoked(own.identity));
        }
        was_refused = is_refused;
        tokio::time::sleep(REPORT_EVERY).await;
    }
}

/// A client that follows the ledger's members. A node that has missed their whole replacement
/// finds the new ones when its bundle is copied.
pub fn ledger(bundle: &Bundle, credentials: &Credentials) -> LedgerClient {
    let client = LedgerClient::new(credentials.clone(), bundle.settings.ledger.clone());
    tokio::spawn(client.clone().follow_members());
    let followed = client.clone();
    follow_ledger_nodes(bundle, move |nodes| followed.configure(nodes));
    client
}

/// The ledger nodes that the settings name, for a ledger node to find the others by.
pub fn ledger_nodes(bundle: &Bundle) -> watch::Receiver<Vec<Peer>> {
    let (changed, nodes) = watch::channel(bundle.settings.ledger.clone());
    follow_ledger_nodes(bundle, move |nodes| drop(changed.send_replace(nodes)));
    nodes
}

fn follow_ledger_nodes(bundle: &Bundle, take: impl Fn(Vec<Peer>) + Send + 'static) {
    let directory = bundle.path(Path::new(""));
    reload::follow("settings", vec![bundle.settings_path()], move || {
        take(Bundle::open(&directory)?.settings.ledger);
        Ok(())
    });
}
