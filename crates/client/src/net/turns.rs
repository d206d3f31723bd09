//! Waiting at a relay for a turn at a scarce model.
//!
//! This comes before the call has a lane or a proof. So a long wait holds no money, and no old root marks the call.
//! A call without a turn is served all the same, since its gateway then makes it wait.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, Request};
use parking_lot::Mutex;
use quietmeter_protocol::api::{TURN_HEADER, TURN_PATH};
use tokio::sync::Semaphore;

use super::gateways::Gateways;
use super::round::Miss;
use super::way::Hop;
use crate::limits;
use crate::platform::timeout;

/// The requests for turns in one line that are open at once. A browser may have only six connections.
const ASKED: usize = if cfg!(target_family = "wasm") { 2 } else { 32 };
/// A relay is then drawn anew, so that one cannot hold a call for good. Turns come at random, so nothing is lost.
const ASKING_TIME: Duration = Duration::from_secs(20);
/// A relay sends a byte each second.
const SILENCE: Duration = Duration::from_secs(4);

/// A wallet's calls ask in the order in which they came.
#[derive(Default)]
pub struct Lines(Mutex<HashMap<u16, Arc<Semaphore>>>);

/// It is good for one offer at its relay, within a few seconds.
pub struct Turn {
    pub relay: Hop,
    line: u16,
    is_used: AtomicBool,
}

impl Lines {
    /// `None` if there is no relay that gives turns.
    pub async fn turn(&self, line: u16, gateways: &Gateways) -> Option<Turn> {
        let asking =
            self.0.lock().entry(line).or_insert_with(|| Semaphore::new(ASKED).into()).clone();
        let (_place, mut silences) = (asking.acquire().await, 0);
        loop {
            let relay = gateways.shuffled().ok()?.next().filter(|it| it.relay.is_some())?;
            match timeout(ASKING_TIME, ask(&relay, line)).await {
                Ok(Ok(is_granted)) => {
                    return is_granted.then(|| Turn { relay, line, is_used: false.into() });
                }
                Ok(Err(_)) => (relay.failed(), silences += 1).0,
                Err(_) => {}
            }
            // The call itself finds out what is wrong, and says so.
            if silences >= gateways.last_way().urls.len().min(2) {
                return None;
            }
        }
    }
}

/// False if the relay knows no such line.
async fn ask(relay: &Hop, line: u16) -> Result<bool, Miss> {
    let request =
        Request::get(format!("{TURN_PATH}{line}")).body(Bytes::new()).expect("it is valid");
    let pool = relay.relay.as_ref().expect("it is a relay");
    let connection = timeout(relay.connect_time(), pool.connection(0)).await;
    let reply =
        timeout(SILENCE, connection.map_err(|_| "connecting timed out")??.send(request)).await;
    let (mut head, body) = reply.map_err(|_| "it did not reply")??.into_parts();
    body.whole(&mut head, limits::REFUSAL_BYTES, SILENCE).await?;
    Ok(head.status.is_success())
}

impl Turn {
    pub fn is_used(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    /// Claims it in the `headers` of the first offer that goes `to` its relay.
    pub fn claim(&self, to: &Hop, headers: &mut HeaderMap) {
        if to.address == self.relay.address && !self.is_used.swap(true, Relaxed) {
            headers.insert(TURN_HEADER, self.line.into());
        }
    }
}
