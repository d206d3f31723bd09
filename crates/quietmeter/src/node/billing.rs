//! A billing node's settings, from its bundle.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use quietmeter_billing::{Certificate, Config};
use quietmeter_deploy::{Address, BillingSettings, Bundle, Stablecoin};
use quietmeter_gateway::PublicTls;
use tokio::sync::watch;

use super::{reload, roles, standing};

pub fn of_bundle(bundle: &Bundle, data_dir: PathBuf) -> Result<Config> {
    let (node, settings) = (&bundle.settings.node, settings_of(bundle)?);
    let addresses = |it: &BillingSettings| it.ledger.iter().map(Address::to_string).collect();
    let ((moved, ledger), directory) =
        (watch::channel(addresses(settings)), bundle.path(Path::new("")));
    reload::follow("settings", vec![bundle.settings_path()], move || {
        moved.send_replace(addresses(settings_of(&Bundle::open(&directory)?)?));
        Ok(())
    });
    let stablecoin =
        settings.stablecoin.clone().map(|Stablecoin { terms, facilitator, rpc, confirmations }| {
            quietmeter_billing::Stablecoin { terms, facilitator, rpc, confirmations }
        });
    Ok(Config {
        listen: roles::listen(bundle),
        url: node.url(),
        tls: node
            .tls
            .as_ref()
            .map(|tls| roles::public_tls(bundle, tls))
            .transpose()?
            .map(certificate),
        data_dir,
        deployment: bundle.deployment()?.id(),
        credentials: standing::credentials(bundle)?,
        ledger,
        deposits: bundle.deposits()?.into_inner().into(),
        stablecoin,
    })
}

fn settings_of(bundle: &Bundle) -> Result<&BillingSettings> {
    bundle.settings.billing.as_ref().context("a billing node's settings need `billing`")
}

fn certificate(tls: PublicTls) -> Certificate {
    Arc::new(move || {
        let mut config = Arc::unwrap_or_clone(tls.for_relay());
        config.alpn_protocols = vec![b"http/1.1".into()];
        config.into()
    })
}
