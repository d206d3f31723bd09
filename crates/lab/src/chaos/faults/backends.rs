//! The death of one backend of a pool.
//!
//! A simulated backend that was killed would forget what it had run, and the checks need that. So its
//! proxy dies in its place, which to a gateway is the same: connections end, and new ones are refused.

use anyhow::Result;
use quietmeter_deploy::NodeRole::Backend;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::super::history::{Event, Recorder};
use super::super::kinds::Kind;
use super::super::until_at_rest;
use super::{Faults, TAKES_EFFECT, record};

impl Faults {
    /// Kills one backend at a time and nothing else, so only the calls that it was running may fail.
    pub async fn run_on_backends(&mut self, history: &Recorder, end: Instant) -> Result<()> {
        until_at_rest(&self.cluster.operator).await?;
        let calm = history.now();
        while Instant::now() < end {
            self.wait(1.0, 3.0).await;
            self.kill_backend(history).await;
            self.wait(2.0, 7.0).await;
            self.note_crashes(history);
            self.undo().await?;
            until_at_rest(&self.cluster.operator).await?;
        }
        history.record(Event::Calm(history.since(calm)));
        Ok(())
    }

    /// Beside one in four other faults. So now and then the whole pool is down.
    pub(super) async fn perhaps_kill_backend(&mut self, history: &Recorder) {
        if self.for_backends.random_ratio(1, 4) {
            self.kill_backend(history).await;
        }
    }

    async fn kill_backend(&mut self, history: &Recorder) {
        let (names, from) = (self.names(&[Backend]), history.now());
        let backend = names.choose(&mut self.for_backends).expect("there are two").clone();
        record(history, Kind::KillBackend, std::slice::from_ref(&backend));
        self.network.closed.send_modify(|closed| _ = closed.insert(backend));
        sleep(TAKES_EFFECT).await;
        history.record(Event::BackendDied(history.since(from)));
    }
}
