//! Gives a client with little patience longer while the ledger is far away.
//!
//! A patience that allowed for any distance would be spent in full in every outage.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::ready;
use futures_util::stream::FuturesUnordered;
use quietmeter_shardmap::majority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::LedgerClient;
use crate::client::attempt;
use crate::limits::{ATTEMPT, DISTANCE_POLL, MOST_LEEWAY, TRIPS_PER_ANSWER};
use crate::message::Request;

impl LedgerClient {
    /// A client that allows for the distance on top of its patience, and the work of measuring that, which
    /// never ends.
    pub fn allowing_for_distance(self) -> (Self, impl Future<Output = ()>) {
        let (measured, leeway) = watch::channel(Duration::ZERO);
        let mut client = self.clone();
        client.leeway = leeway;
        let measure = async move {
            loop {
                let trip = self.round_trip().await.unwrap_or_default();
                measured.send_replace(MOST_LEEWAY.min(TRIPS_PER_ANSWER * trip));
                sleep(DISTANCE_POLL).await;
            }
        };
        (client, measure)
    }

    /// To the nearest majority. `None` if none answers.
    async fn round_trip(&self) -> Option<Duration> {
        let (nodes, asked) = (self.members.connections(), Instant::now());
        // A node answers this from memory.
        let answers: FuturesUnordered<_> =
            nodes.iter().map(|node| attempt(node, &Request::Phase, ATTEMPT)).collect();
        let mut rest = answers.filter(|it| ready(it.is_ok())).skip(majority(nodes.len()) - 1);
        rest.next().await.map(|_| asked.elapsed())
    }
}
