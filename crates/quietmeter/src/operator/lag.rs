//! Gateways and relays that do not follow the ledger. They stay ready, and refuse every new deposit.

use std::time::Duration;

use quietmeter_deploy::NodeRole;
use quietmeter_protocol::Head;
use quietmeter_shardmap::Concern;
use tokio::time::{Instant, sleep};

use super::page::Page;
use super::status::{degraded, some_of};

/// A root reaches every gateway within this time (promise 3).
const PROMISED: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);

/// `head` must have been published before this is called.
pub async fn concern(pages: &[Page<'_>], head: Head) -> Option<Concern> {
    let is_behind = |page: &&Page| {
        let gauges: &[_] = match page.node.role {
            NodeRole::Gateway => &[
                ("quietmeter_gateway_root_height", head.height as f64),
                ("quietmeter_gateway_epoch", head.epoch.into()),
            ],
            NodeRole::Relay => &[("quietmeter_relay_root_height", head.height as f64)],
            _ => &[],
        };
        gauges.iter().any(|(gauge, least)| page.figure(gauge).is_some_and(|it| it < *least))
    };
    let until = Instant::now() + PROMISED;
    let mut behind: Vec<_> = pages.iter().filter(is_behind).map(|page| page.node).collect();
    while !behind.is_empty() && Instant::now() < until {
        sleep(POLL).await;
        behind =
            Page::of(behind.into_iter()).await.iter().filter(is_behind).map(|it| it.node).collect();
    }
    let names = some_of(&Vec::from_iter(behind.iter().map(|node| &*node.name)));
    let advice = "New deposits cannot be spent there. Check a gateway's way to the ledger, and a \
                  relay's to its gateways.";
    (!behind.is_empty())
        .then(|| degraded(format!("behind the ledger's newest head: {names}"), advice))
}
