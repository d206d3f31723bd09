//! What the gateways' metrics say that their readiness does not: their backends, their prices and their disks.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_shardmap::Concern;

use super::page::Page;
use super::status::{degraded, some_of};

/// A gauge about one backend, the value at which it is a concern, what that means, and what to do.
const BACKEND_GAUGES: [(&str, &str, &str, &str); 2] = [
    (
        "quietmeter_gateway_backend_up{",
        " 0",
        "is down for",
        "Start it. If it runs, a gateway's log says why its check fails: see BackendDown in \
         docs/recover.md. A pool with no server left answers 502, free of charge.",
    ),
    (
        "quietmeter_gateway_backend_key_refused{",
        " 1",
        "refuses the key of",
        "Put the right key in its key file, run `quietmeter provision`, and restart the gateways.",
    ),
];

const BACKEND: &str = "the backend ";

pub fn is_of_a_backend(concern: &Concern) -> bool {
    concern.problem.starts_with(BACKEND)
}

pub fn concerns(pages: &[Page]) -> Vec<Concern> {
    let (mut backends, mut prices) =
        (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for Page { node: gateway, text } in pages {
        for line in text.lines() {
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
        degraded(format!("{BACKEND}{backend} of pool {pool} {what} {names}"), advice)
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
    concerns.extend(cannot_park(pages));
    concerns
}

fn cannot_park(pages: &[Page]) -> Option<Concern> {
    let cannot = pages.iter().filter(|it| it.figure("quietmeter_gateway_cannot_park") == Some(1.0));
    let names = Vec::from_iter(cannot.map(|it| &*it.node.name));
    let advice = "Its disk is full, fails or hangs, so a paid answer that it cannot deliver has only other \
                  gateways' disks. Its log says why: see CannotPark in docs/recover.md.";
    (!names.is_empty())
        .then(|| degraded(format!("{} cannot park answers", some_of(&names)), advice))
}

fn label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    labels.split_once(&format!("{name}=\""))?.1.split('"').next()
}
