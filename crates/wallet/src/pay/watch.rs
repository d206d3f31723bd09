//! When the wait for an answer is over.
//!
//! A model may think for minutes and a line may be slow, and an answer that is dropped is still paid
//! for. So no wait ends by the clock while there is progress. It ends when its connection is dead, or
//! when the store says that the call is over and nothing more is on its way.

use std::time::Duration;

use quietmeter_protocol::Sector;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::deliver::Sent;
use crate::error::Result;
use crate::limits;
use crate::net::gateways::{Found, Gateways, Line};

/// Why [`Watch::free_call`] ends if the gateway of its sector is silent.
pub(crate) const FROZEN: &str = "its gateway has stopped answering";

/// The wait for the next bytes of one request's reply.
#[derive(Clone, Copy)]
pub(crate) struct Watch<'a> {
    pub gateways: &'a Gateways,
    pub line: &'a Line,
    /// The spend, until its refund ticket has come. After that the store has nothing to tell.
    pub sent: Option<&'a Sent>,
}

impl Watch<'_> {
    /// For a request of so many `bytes` that is leaving. It tells `overdue` if the spend should have
    /// arrived and has not, and goes on: the look-up may merely have overtaken it.
    pub async fn offer(self, bytes: usize, overdue: &Notify) -> &'static str {
        let Line { hop, pulse } = self.line;
        let is_suspect = async {
            // Whatever is in between may take a whole upload at once. A second one would then halve
            // the pace of the first.
            let upload = |rate: u64| Duration::from_secs(bytes as u64 / rate);
            let unseen = match hop.connector.has_a_proxy_for(&hop.address) {
                true => upload(limits::PROXIED_UPLOAD).min(limits::ARRIVAL_TIME),
                false => Duration::ZERO,
            };
            sleep(upload(limits::SLOW_UPLOAD).max(unseen)).await;
            tokio::select! {
                () = pulse.lost(hop.hedge) => hop.failed(),
                _ = timeout(limits::ARRIVAL_TIME, pulse.has_uploaded(limits::SILENCE)) => {}
            }
        };
        tokio::select! {
            cause = self.until_dead() => cause,
            cause = async { is_suspect.await; self.until_over(Some(overdue)).await } => cause,
        }
    }

    /// For a reply that has begun.
    pub async fn answer(self) -> &'static str {
        tokio::select! {
            cause = self.until_dead() => cause,
            cause = async { sleep(limits::SILENCE).await; self.until_over(None).await } => cause,
        }
    }

    /// For a free request that was sent in `sector`. No store knows of it, and a balancer or a relay
    /// answers for a frozen gateway, so that very gateway is asked for signs of life.
    pub async fn free_call(self, sector: Sector) -> &'static str {
        let Line { hop, pulse } = self.line;
        let is_frozen = async {
            loop {
                sleep(limits::SILENCE).await;
                let is_overdue = async {
                    sleep(limits::DEAD_TIME - limits::SILENCE * 3 / 2).await;
                    pulse.is_drained(limits::SILENCE / 2).await
                };
                tokio::select! {
                    biased;
                    () = Box::pin(self.gateways.ping(hop, sector)) => {}
                    () = is_overdue => return FROZEN,
                }
            }
        };
        tokio::select! {
            cause = self.answer() => cause,
            cause = is_frozen => cause,
        }
    }

    async fn look_up(self) -> Option<Result<Found>> {
        let (sent, suspect) = (self.sent?, Some(&self.line.hop));
        let epochs = (sent.claim.epoch, sent.claim.epoch);
        Some(self.gateways.look_up_besides(suspect, sent.sought(), epochs).await)
    }

    async fn until_dead(self) -> &'static str {
        let Line { hop, pulse } = self.line;
        loop {
            pulse.dead(|| Box::pin(self.gateways.probe(hop))).await;
            // A gateway may be too busy for new connections, and still be running this call.
            if pulse.has_pings()
                || !matches!(Box::pin(self.look_up()).await, Some(Ok(Found::InProgress)))
            {
                return "it has stopped answering";
            }
        }
    }

    async fn until_over(self, overdue: Option<&Notify>) -> &'static str {
        let (began, pulse, mut pause) = (Instant::now(), &self.line.pulse, limits::SILENCE);
        let mut deadline = began + limits::LONGEST_SILENCE;
        while Instant::now() < deadline {
            match (Box::pin(self.look_up()).await, overdue) {
                (Some(Ok(Found::InProgress)), _) => {
                    deadline = Instant::now() + limits::LONGEST_SILENCE;
                }
                (Some(Ok(Found::NotSpent)), Some(overdue)) => {
                    if began.elapsed() >= limits::ARRIVAL_TIME {
                        return "it did not act on the spend";
                    }
                    overdue.notify_one();
                }
                (Some(Ok(_)), _) => {
                    // Without pings, a connection that others crowd off the line looks drained.
                    let time = match pulse.has_pings() {
                        true => limits::SILENCE / 2,
                        false => limits::DEAD_TIME - limits::SILENCE,
                    };
                    let _ = timeout(limits::LONGEST_SILENCE, pulse.is_drained(time)).await;
                    return "it did not send the answer";
                }
                (None | Some(Err(_)), _) => {}
            }
            pause = (2 * pause).min(6 * limits::SILENCE);
            sleep(pause).await;
        }
        "it has been silent for longer than any gateway waits"
    }
}
