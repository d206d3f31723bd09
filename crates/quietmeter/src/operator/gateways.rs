//! What the gateways' metrics say that their readiness does not: their backends, and their prices.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use quietmeter_deploy::{Node, NodeRole, Topology};
use quietmeter_shardmap::Concern;

use super::status::{PATIENCE, degraded, some_of};
use crate::fetch;

/// A gauge about one backend, the value at which it is a concern, what that means, and what to do.
const BACKEND_GAUGES: [(&str, &str, &str, &str); 2] = [
    (
        "quietmeter_gateway_backend_up{",
        " 0",
        "is down for",
        "Start it, or check the network to it. Its pool's other servers take its calls meanwhile.",
    ),
    (
        "quietmeter_gateway_backend_key_refused{",
        " 1",
        "refuses the key of",
        "Put the right key in its key file, run `quietmeter provision`, and restart the gateways.",
    ),
];

pub async fn concerns(topology: &Topology) -> Vec<Concern> {
    let gateways: Vec<_> = topology.with_role(NodeRole::Gateway).collect();
    let pages = join_all(gateways.iter().map(|gateway| metrics(gateway))).await;
    let (mut backends, mut prices) =
        (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (gateway, page) in gateways.iter().zip(&pages) {
        for line in page.iter().flat_map(|page| page.lines()) {
            if let Some(table) = line.strip_prefix("quietmeter_gateway_prices_id ") {
                prices.entry(table).or_default().push(&*gateway.name);
            }
            for (gauge, value, what, advice) in BACKEND_GAUGES {
                let labels = line.strip_prefix(gauge).filter(|_| line.ends_with(value));
                if let Some(backend) =
                    labels.and_then(|it| label(it, "backend").zip(label(it, "pool")))
                {
                    backends.entry((backend, what, advice)).or_default().insert(&*gateway.name);
                }
            }
        }
    }
    let describe = |(((backend, pool), what, advice), names): (_, BTreeSet<_>)| {
        let names = some_of(&Vec::from_iter(names));
        degraded(format!("the backend {backend} of pool {pool} {what} {names}"), advice)
    };
    let mut concerns: Vec<_> = backends.into_iter().map(describe).collect();
    if prices.len() > 1 {
        let groups: Vec<_> = prices.values().map(|names| some_of(names)).collect();
        let advice =
            "Wallets take that for an attempt to mark them. Copy one price file to every gateway.";
        concerns.push(degraded(
            format!("gateways have different prices: {}", groups.join(" against ")),
            advice,
        ));
    }
    concerns
}

async fn metrics(gateway: &Node) -> Option<String> {
    let url = format!("http://{}/metrics", gateway.admin);
    let reply = tokio::time::timeout(PATIENCE, fetch::get(&url)).await.ok()?.ok()?;
    String::from_utf8(reply.into_body().into()).ok()
}

fn label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    labels.split_once(&format!("{name}=\""))?.1.split('"').next()
}
