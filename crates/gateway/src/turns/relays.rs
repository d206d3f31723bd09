//! Whose word is taken that a call has had its turn. Anyone can run a relay, or claim to be one.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use quietmeter_protocol::RelayList;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use crate::Gateway;
use crate::load::source::Source;

const LOOK_UP_PERIOD: Duration = Duration::from_secs(10);

/// The names of the sources that the hosts of the listed relays have.
#[derive(Default)]
pub(super) struct Relays(Mutex<Vec<u64>>);

/// Such an address is the provider's own relay, or its balancer.
pub fn is_private(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(it) => it.is_private() || it == Ipv4Addr::LOCALHOST,
        IpAddr::V6(it) => it.is_unique_local() || it.is_loopback(),
    }
}

async fn addresses_of(url: &str) -> Option<Vec<IpAddr>> {
    let url: http::Uri = url.parse().ok()?;
    let found = lookup_host((url.host()?.trim_matches(['[', ']']), 0));
    Some(timeout(LOOK_UP_PERIOD, found).await.ok()?.ok()?.map(|it| it.ip()).collect())
}

impl Relays {
    pub fn include(&self, source: &Source) -> bool {
        source.is_private || self.0.lock().binary_search(&source.name).is_ok()
    }

    /// It never returns.
    pub async fn follow(&self, gateway: &Gateway) {
        let mut known = HashMap::new();
        loop {
            let (signed, key) = (gateway.relays.borrow().clone(), &gateway.deployment.head_key);
            let list = signed.and_then(|it| RelayList::verify(&it, &gateway.id, key).ok());
            let relays = list.unwrap_or_default().relays;
            let found = join_all(relays.iter().map(|it| addresses_of(&it.url))).await;
            // A relay keeps its addresses while its name server is away.
            known =
                HashMap::from_iter(relays.into_iter().zip(found).filter_map(|(relay, found)| {
                    found.or_else(|| known.remove(&relay.url)).map(|it| (relay.url, it))
                }));
            let mut names =
                Vec::from_iter(known.values().flatten().map(|it| gateway.budget.name_of(*it)));
            names.sort_unstable();
            *self.0.lock() = names;
            sleep(LOOK_UP_PERIOD).await;
        }
    }
}
