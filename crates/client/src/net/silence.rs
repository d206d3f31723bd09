//! Going round a relay or a region that has fallen silent, long before any timeout would say so.

use std::future::pending;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_client_core::trips::should_ask_first;
use quietmeter_protocol::Sector;

use super::gateways::{Gateways, Line};
use super::way::Hop;
use crate::limits;
use crate::platform::{now, sleep, timeout};

/// Whether a spend may leave for its home's region.
pub enum Passage {
    Unquestioned,
    /// This relay has just answered.
    By(Hop),
    Shut,
}

impl Gateways {
    /// Once a spend has left for a lost region, its ticket is stuck until its home closes (F17). A call that
    /// `may_act` would then end in doubt, which is worth a round trip at any distance.
    pub async fn passage_to(&self, region: &str, sector: Sector, may_act: bool) -> Passage {
        let way = self.last_way();
        if !may_act
            && !should_ask_first(&Vec::from_iter(way.hops_in(region).map(Hop::trips)), now())
        {
            return Passage::Unquestioned;
        }
        let relays = way.relays(Some(region), sector);
        // The last that is asked may need a new connection.
        let longest = relays.iter().map(Hop::patience).max().unwrap_or_default();
        let time = limits::REGION_SILENCE.max(4 * longest);
        // A wallet whose own line or processor is stalling would gain nothing by another lane.
        let is_alone_silent = async {
            sleep(time / 2).await;
            let mut others = way.relays(None, sector);
            others.retain(|it| !it.is_in(region));
            let other = timeout(limits::SILENCE, self.first_alive(&others));
            tokio::join!(other, sleep(time / 2))
        };
        tokio::select! {
            biased;
            alive = self.first_alive(&relays) => alive.map_or(Passage::Shut, Passage::By),
            _ = Box::pin(is_alone_silent) => Passage::Shut,
        }
    }

    /// Ends if the relay of an offer that is leaving on `line` is silent while another is not, with that other.
    /// That one's answer also shows that the wallet's own line is free. No pong is expected for the `upload`'s time.
    pub async fn way_round(
        &self,
        Line { hop, pulse, .. }: &Line,
        upload: Duration,
        (region, sector): (Option<&str>, Sector),
    ) -> Hop {
        if !pulse.has_pings() {
            return pending().await;
        }
        let is_answered = pulse.ping();
        loop {
            pulse.is_silent_for(hop.patience() + upload).await;
            if is_answered() {
                return pending().await;
            }
            let mut others = self.last_way().relays(region, sector);
            others.retain(|other| other.address != hop.address);
            let other = async {
                let Some(other) = self.first_alive(&others).await else { return pending().await };
                // Calls that have waited for the same answer must not leave together (P2).
                sleep(limits::HEDGE_SPREAD.mul_f64(rand::random())).await;
                other
            };
            tokio::select! {
                biased;
                () = pulse.next_sign() => {}
                other = Box::pin(other) => return (hop.failed(), other).1,
            }
        }
    }

    /// The first to show life from now on. Each is asked once the one before is late, which is then shunned.
    async fn first_alive(&self, relays: &[Hop]) -> Option<Hop> {
        let mut asked = FuturesUnordered::new();
        for (at, relay) in relays.iter().enumerate() {
            asked.push(async move { self.shows_life(relay).await.then_some(at) });
            let patience = if at + 1 < relays.len() { relay.patience() } else { Duration::MAX };
            while let Ok(Some(outcome)) = timeout(patience, asked.next()).await {
                if let Some(alive) = outcome {
                    relays[..alive].iter().for_each(Hop::failed);
                    return Some(relays[alive].clone());
                }
            }
        }
        None
    }
}
