//! Finding the nearest region, for an owner who does not mind showing it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::Request;
use quietmeter_client_core::error::Result;
use quietmeter_protocol::api::SEALING_KEYS_PATH;
use serde::{Deserialize, Serialize};

use crate::limits;
use crate::net::gateways::Gateways;
use crate::net::way::Hop;
use crate::platform::{Instant, timeout};

/// The microseconds to a gateway and back, by each URL of a route that has answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundTrips(BTreeMap<String, u32>);

impl RoundTrips {
    /// The requests are sealed, so a relay that is near the owner and far from its gateways counts as far.
    pub async fn time(gateways: &Gateways) -> Result<Self> {
        let way = gateways.way()?;
        let times = join_all(way.urls.iter().map(|names| quickest(gateways, &names[0]))).await;
        let micros = |time: Duration| u32::try_from(time.as_micros()).ok();
        let timed = way.route.urls().into_iter().zip(times);
        let timed = timed.filter_map(|(url, time)| Some((url.to_owned(), micros(time?)?)));
        Ok(Self(timed.collect()))
    }

    /// 0 for the nearest among `urls`, which share the calls. The others follow by their distance, and one
    /// that was not timed comes last.
    pub fn rank(&self, url: &str, urls: &[&str]) -> u32 {
        let Some(least) = urls.iter().filter_map(|url| self.0.get(*url)).min() else { return 0 };
        let near = least.saturating_add(least / 4 + limits::NEAR_MARGIN.as_micros() as u32);
        self.0.get(url).map_or(u32::MAX, |time| time.saturating_sub(near))
    }

    pub fn nearest(&self, urls: &[&str]) -> Vec<String> {
        urls.iter().filter(|url| self.rank(url, urls) == 0).map(|url| url.to_string()).collect()
    }
}

async fn quickest(gateways: &Gateways, hop: &Hop) -> Option<Duration> {
    let mut times = Vec::new();
    let ask = async {
        for _ in 0..limits::TIMINGS {
            let channel = gateways.connect(hop, 0).await.ok()?;
            let request = Request::get(SEALING_KEYS_PATH).body(Bytes::new()).expect("it is valid");
            let began = Instant::now();
            channel.send(request, None).await.ok()?;
            times.push(began.elapsed());
        }
        Some(())
    };
    let _ = timeout(limits::READ_TIME, ask).await;
    times.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_regions_relays_share_the_calls_and_the_rest_follow_by_distance() {
        let times = [("a", 11), ("b", 14), ("c", 36), ("d", 90)];
        let trips = RoundTrips(times.map(|(url, ms)| (url.into(), ms * 1000)).into());
        let urls = ["new", "d", "c", "b", "a"];
        assert_eq!(trips.nearest(&urls), ["b", "a"]);
        assert!(["c", "d", "new"].map(|url| trips.rank(url, &urls)).is_sorted_by(|a, b| a < b));
        assert_eq!(trips.nearest(&urls[..3]), ["c"], "the nearest have left the list");
        assert_eq!(trips.nearest(&["new", "newer"]), ["new", "newer"]);
    }
}
