//! Going round a relay or a region that has fallen silent, long before any timeout would say so.

use std::future::pending;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quietmeter_client_core::lookout::{Suspicion, may_leave};
use quietmeter_protocol::{Home, Sector};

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
    /// Once a spend has left for a lost `home`, its ticket is stuck until that closes (F17).
    pub async fn passage_to(&self, home: Home, region: &str, sector: Sector) -> Passage {
        let way = self.last_way();
        let trips = Vec::from_iter(way.hops_in(region).map(Hop::trips));
        let Some(suspicion) = self.lookout.lock().suspects(home, &trips, now()) else {
            return Passage::Unquestioned;
        };
        let relays = way.relays(Some(region), sector);
        let longest = relays.iter().map(Hop::patience).max().unwrap_or_default();
        let is_given_up = async {
            if suspicion == Suspicion::Named {
                return sleep(2 * longest).await;
            }
            // The last that is asked may need a new connection.
            let time = limits::REGION_SILENCE.max(4 * longest);
            sleep(time / 2).await;
            // A wallet whose own line or processor is stalling would gain nothing by another lane.
            let mut others = way.relays(None, sector);
            others.retain(|it| !it.is_in(region));
            let other = first_to(&others, |it| self.shows_life(it));
            _ = tokio::join!(timeout(limits::SILENCE, other), sleep(time / 2));
        };
        let answer = tokio::select! {
            biased;
            answer = Box::pin(first_to(&relays, |it| self.word_of(it, None))) => answer,
            () = Box::pin(is_given_up) => None,
        };
        let (relay, word) = answer.map(|(relay, word)| (relay, word.unwrap_or_default())).unzip();
        if let Some(relay) = relay.filter(|_| may_leave(home, word.as_ref())) {
            return Passage::By(relay);
        }
        // Their gateways are likely to be lost too, and would hold up the spends that open other lanes.
        relays.iter().for_each(Hop::failed);
        Passage::Shut
    }

    /// For an offer that has left by a relay in `region`, whatever its own home. Ends, with a relay elsewhere, if that
    /// region's home is named and its relays do not deny it.
    pub async fn way_out(&self, region: &str, sector: Sector) -> Hop {
        loop {
            sleep(limits::RESUME_PACE.mul_f64(rand::random_range(0.5..1.0))).await;
            if let Some(home) = self.named_home_in(region)
                && let Passage::Shut = Box::pin(self.passage_to(home, region, sector)).await
                && let Some(other) =
                    self.last_way().relays(None, sector).into_iter().find(|it| !it.is_in(region))
            {
                return other;
            }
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
            // Any gateway serves any home, but those of its own region are the quickest.
            let mut others = self.last_way().relays(None, sector);
            others.retain(|other| other.address != hop.address);
            others.sort_by_key(|it| (it.is_shunned(), region.is_some_and(|own| !it.is_in(own))));
            let other = async {
                let Some((other, ())) = first_to(&others, |it| self.shows_life(it)).await else {
                    return pending().await;
                };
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
}

/// The first that has an `answer`, and that. Each is asked once the one before is late, which is then shunned.
async fn first_to<'a, T, F: Future<Output = Option<T>>>(
    relays: &'a [Hop],
    answer: impl Fn(&'a Hop) -> F,
) -> Option<(Hop, T)> {
    let mut asked = FuturesUnordered::new();
    for (at, relay) in relays.iter().enumerate() {
        asked.push(answer(relay).map(move |said| Some((at, said?))));
        let patience = if at + 1 < relays.len() { relay.patience() } else { Duration::MAX };
        while let Ok(Some(outcome)) = timeout(patience, asked.next()).await {
            if let Some((alive, said)) = outcome {
                relays[..alive].iter().for_each(Hop::failed);
                return Some((relays[alive].clone(), said));
            }
        }
    }
    None
}
