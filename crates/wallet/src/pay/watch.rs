//! When the wait for an answer is over.
//!
//! A model may think for minutes and a line may be slow, and an answer that is dropped is still paid
//! for. So no wait ends by the clock while there is progress. It ends when its connection is dead, or
//! when the store says that the call is over and nothing more is on its way.

use std::future::{pending, ready};
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_protocol::Sector;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::deliver::Sent;
use crate::error::{Error, Result};
use crate::limits;
use crate::net::gateways::{Found, Gateways, Line, Named};

/// Why a wait ends if the gateway that should have its call is silent.
pub(crate) const FROZEN: &str = "its gateway has stopped answering";
const TOO_LONG: &str = "it has been silent for longer than any gateway waits";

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
        let Line { hop, pulse, .. } = self.line;
        // Whatever is in between may take a whole upload at once. A second one would then halve the
        // pace of the first.
        let upload = |rate: u64| Duration::from_secs(bytes as u64 / rate);
        let longest = upload(limits::PROXIED_UPLOAD).min(limits::ARRIVAL_TIME);
        let is_suspect = async {
            let unseen = match hop.connector.has_a_proxy_for(&hop.address) {
                true => longest,
                false => Duration::ZERO,
            };
            let allowance = upload(limits::SLOW_UPLOAD).max(unseen);
            if timeout(allowance, self.until_relay_is_down()).await.is_ok() {
                pulse.retire();
                return hop.failed();
            }
            tokio::select! {
                () = pulse.lost(hop.hedge) => hop.failed(),
                _ = timeout(limits::ARRIVAL_TIME, pulse.has_uploaded(limits::SILENCE)) => {}
            }
        };
        tokio::select! {
            cause = self.until_dead(longest) => cause,
            cause = async { is_suspect.await; self.until_over(Some(overdue)).await } => cause,
        }
    }

    /// For a reply that has begun.
    pub async fn answer(self) -> &'static str {
        tokio::select! {
            cause = self.until_dead(Duration::ZERO) => cause,
            cause = async { sleep(limits::SILENCE).await; self.until_over(None).await } => cause,
            cause = self.until_orphaned() => cause,
        }
    }

    /// For a free request that is leaving. No store knows of it, and a balancer or a relay answers for
    /// a frozen gateway, so the gateway of its sector is asked whether it has the `call`. It tells
    /// `overdue` if not, and goes on: the pings may have gone another way than the call.
    pub async fn free_call(self, call: Named, overdue: &Notify) -> &'static str {
        let pulse = &self.line.pulse;
        let is_silent = || async {
            let mut is_silent = pin!(self.until_a_ping_is_lost());
            if timeout(limits::DEAD_TIME, &mut is_silent).await.is_err() {
                overdue.notify_one();
                is_silent.await;
            }
        };
        let is_frozen = async {
            sleep(limits::SILENCE / 2).await;
            loop {
                let is_found = tokio::select! {
                    biased;
                    is_found = Box::pin(self.is_found(call)) => is_found,
                    () = is_silent() => return FROZEN,
                };
                if !is_found {
                    // It may be over, with its reply waiting for its turn on the line.
                    let _ = timeout(limits::SILENCE, pulse.is_drained(limits::SILENCE / 10)).await;
                    overdue.notify_one();
                }
                sleep(limits::SILENCE).await;
            }
        };
        tokio::select! {
            cause = self.until_dead(Duration::ZERO) => cause,
            cause = is_frozen => cause,
            () = sleep(limits::LONGEST_SILENCE) => TOO_LONG,
        }
    }

    async fn is_found(self, call: Named) -> bool {
        let began = Instant::now();
        for _ in 0..limits::VAIN_PINGS {
            if self.gateways.ping(&self.line.hop, call).await {
                return true;
            } else if began.elapsed() > limits::VAIN_PING_TIME {
                break;
            }
        }
        false
    }

    /// Ends once a ping that leaves now should have been answered, and is not waiting for its turn.
    async fn until_a_ping_is_lost(self) {
        sleep(limits::DEAD_TIME - limits::SILENCE * 3 / 2).await;
        self.line.pulse.is_drained(limits::SILENCE / 2).await
    }

    /// For an answer of which the store has nothing to tell. It cannot be asked for again, so it ends
    /// only if the gateway that should have it is silent, and no other has it. That a gateway lacks it
    /// shows nothing: one that is being stopped finishes its answers, and others get its pings.
    async fn until_orphaned(self) -> &'static str {
        let Some(call) = self.line.call.filter(|_| self.sent.is_none()) else {
            return pending().await;
        };
        let mut asked = call;
        loop {
            sleep(limits::SILENCE).await;
            let may_have_it = tokio::select! {
                biased;
                may_have_it = Box::pin(self.gateways.ping(&self.line.hop, asked)) => Some(may_have_it),
                () = self.until_a_ping_is_lost() => None,
            };
            asked = match may_have_it {
                Some(true) => asked,
                Some(false) => call,
                None if let Some(found) = Box::pin(self.search(call)).await => found,
                None => return FROZEN,
            };
        }
    }

    /// A sector whose gateway may have the call, as after a balancer has taken it to a back-up.
    async fn search(self, call: Named) -> Option<Named> {
        let ask = |sector: Sector| async move {
            sleep(limits::SEARCH_PACE * sector.number() as u32).await;
            let call = Named { sector, ..call };
            self.gateways.ping(&self.line.hop, call).await.then_some(call)
        };
        let mut found = FuturesUnordered::from_iter(Sector::all().map(ask)).filter_map(ready);
        let is_over = async {
            sleep(limits::SEARCH_PACE * Sector::COUNT as u32).await;
            self.until_a_ping_is_lost().await
        };
        tokio::select! {
            biased;
            found = found.next() => found,
            () = is_over => None,
        }
    }

    /// For an upload that may be hidden in a proxy, with the connection's pings behind it. It ends once
    /// the relay is silent on a new connection too, while another relay shows that the line is free.
    async fn until_relay_is_down(self) {
        let Line { hop, pulse, .. } = self.line;
        if !pulse.has_pings() || !hop.connector.has_a_proxy_for(&hop.address) {
            return pending().await;
        }
        let is_overtaken = || async {
            sleep(limits::PROXIED_HEDGE).await;
            let others = self.gateways.shuffled().into_iter().flatten();
            for other in others.filter(|other| other.address != hop.address) {
                let began = Instant::now();
                if self.gateways.is_reached(&other).await {
                    return sleep(2 * began.elapsed()).await;
                }
            }
            pending().await
        };
        loop {
            pulse.is_mute(limits::PROXIED_HEDGE).await;
            tokio::select! {
                biased;
                () = Box::pin(self.gateways.probe(hop)) => {}
                () = Box::pin(is_overtaken()) => return,
            }
        }
    }

    async fn look_up(self) -> Option<Result<Found>> {
        let (sent, suspect) = (self.sent?, Some(&self.line.hop));
        let epochs = (sent.claim.epoch, sent.claim.epoch);
        Some(self.gateways.look_up_besides(suspect, sent.sought(), epochs).await)
    }

    /// For as long as an `upload` may be hidden in a tunnel, other requests may be stuck behind it too.
    async fn until_dead(self, upload: Duration) -> &'static str {
        let (Line { hop, pulse, .. }, began) = (self.line, Instant::now());
        loop {
            pulse.dead(|| Box::pin(self.gateways.probe(hop))).await;
            let may_be_hidden = began.elapsed() < upload;
            match if pulse.has_pings() { None } else { Box::pin(self.look_up()).await } {
                // A gateway may be too busy for new connections, and still be running this call.
                Some(Ok(Found::InProgress)) => {}
                Some(Err(Error::Unreachable(_))) if may_be_hidden => {}
                _ => return "it has stopped answering",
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
            sleep_until(deadline.min(Instant::now() + pause)).await;
        }
        TOO_LONG
    }
}
