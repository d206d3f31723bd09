//! Fair turns at pools with a `max_calls`: sets their pace, and holds the calls that no relay has paced.
//!
//! Nothing here runs for a call to another pool.

mod loads;
mod relays;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::Mutex;
use quietmeter_protocol::api::PACE_HEADER;
use quietmeter_turns::{Governor, Line, Load, PERIOD};
use tokio::time::MissedTickBehavior;

pub use self::loads::{Loads, Report};
use self::relays::Relays;
pub use self::relays::is_private;
use crate::Gateway;
use crate::exchange::Refusal;
use crate::http::Header;
use crate::load::source::Source;

/// What a pool has if its calls take turns.
pub struct Scarce {
    /// Its place among such pools.
    pub number: u16,
    /// For each server.
    max_calls: u32,
    line: Line,
    /// Paid calls, since the last count. Anyone could make free ones, and the mean call seem short.
    ended: AtomicU32,
    is_swamped: AtomicBool,
    pace: Gauge,
    unpaced: Counter,
}

#[derive(Default)]
pub struct Turns {
    relays: Relays,
    paces: Mutex<Option<Header>>,
}

/// A paid call's dealings with a scarce pool.
pub struct Turn<'a> {
    scarce: &'a Scarce,
    /// Its address, if it has yet to wait for it.
    due_from: Option<u64>,
}

/// Counts a call as ended once it is dropped.
pub struct Taken<'a>(&'a Scarce);

impl Scarce {
    pub fn new(number: u16, max_calls: u32, pool: &str) -> Self {
        let (line, ended, is_swamped) = Default::default();
        let labels = [("pool", pool.to_owned())];
        let pace = gauge!("quietmeter_gateway_pace", &labels);
        let unpaced = counter!("quietmeter_gateway_unpaced_calls_total", &labels);
        Self { number, max_calls, line, ended, is_swamped, pace, unpaced }
    }
}

impl Turns {
    /// Comes before the claim. `stamp` is the line in which the request is said to have had its turn.
    pub fn admit<'a>(
        &self,
        scarce: &'a Scarce,
        stamp: Option<u16>,
        source: &Source,
    ) -> Result<Turn<'a>, Refusal> {
        if scarce.is_swamped.load(Relaxed) {
            return Err(Refusal::overloaded("room in this model's queue"));
        }
        let has_had_it = stamp == Some(scarce.number) && self.relays.include(source);
        Ok(Turn { scarce, due_from: (!has_had_it).then_some(source.name) })
    }

    /// What relays are told with the heads, if any pool is scarce.
    pub fn paces(&self) -> Option<Header> {
        self.paces.lock().clone()
    }

    /// Keeps the paces current, if there are any. Once it is dropped, the calls that wait soon go on.
    pub async fn follow(&self, gateway: &Gateway) {
        if gateway.pools.all().iter().any(|pool| pool.scarce.is_some()) {
            tokio::join!(self.govern(gateway), self.relays.follow(gateway));
        }
    }

    async fn govern(&self, gateway: &Gateway) {
        let pools = gateway.pools.all().iter().filter_map(|it| Some((it, it.scarce.as_ref()?)));
        let mut pools = Vec::from_iter(pools.map(|it| (it, Governor::default())));
        let (mut ticks, mut was_idle) = (tokio::time::interval(PERIOD), true);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let (peers, mut report, mut paces) = (gateway.rows.peers.all(), Vec::new(), Vec::new());
            for ((pool, scarce), governor) in &mut pools {
                let (name, open, servers) = pool.census();
                let own = Load { open, ended: scarce.ended.swap(0, Relaxed) };
                report.push((name, own.open, own.ended));
                let all = peers.iter().map(|it| it.loads.take(name)).fold(own, Load::plus);
                governor.count(all, scarce.max_calls.saturating_mul(servers.max(1)));
                scarce.line.follow(Some(governor.pace()));
                scarce.is_swamped.store(governor.is_swamped(), Relaxed);
                scarce.pace.set(governor.pace());
                paces.push(format!("{:.2e}", governor.pace()));
            }
            *self.paces.lock() = Some((PACE_HEADER.into(), paces.join(" ").into_bytes().into()));
            let is_idle = report.iter().all(|(_, open, ended)| (*open, *ended) == (0, 0));
            if !(std::mem::replace(&mut was_idle, is_idle) && is_idle) {
                peers.iter().for_each(|it| it.report(&report));
            }
        }
    }
}

impl<'a> Turn<'a> {
    /// Comes after the claim. A spent ticket still makes true proofs, and would take others' turns for nothing.
    pub async fn take(self) -> Taken<'a> {
        if let Some(address) = self.due_from {
            self.scarce.unpaced.increment(1);
            self.scarce.line.turn(address).await;
        }
        Taken(self.scarce)
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, Relaxed);
    }
}
