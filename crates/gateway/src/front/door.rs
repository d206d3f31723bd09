//! Refuses a new paid call, before any work on its proof, when there is no room for its stream.

use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::{Gauge, gauge};
use parking_lot::Mutex;
use quietmeter_protocol::api::OWN_PATHS;
use tokio::sync::Semaphore;

use super::Upload;
use crate::Gateway;
use crate::exchange::Refusal;
use crate::http::RequestHead;
use crate::limits::{
    LEAST_CALLS_ON_A_LINK, LEAST_OPEN_CALLS, LEAST_SEALED_BYTES, WAITING_FOR_MEMORY,
};
use crate::load::admission::{Admission, Times};
use crate::load::budget::Budget;
use crate::load::io_thread::Lateness;
use crate::load::uploads::Uploads;

/// The limits that the memory and the I/O threads' time set.
pub struct Door {
    admission: Mutex<Admission>,
    pub threads: Vec<Arc<Lateness>>,
    limit: Gauge,
    /// The places of requests that wait for memory.
    waiting: Semaphore,
    pub uploads: Arc<Uploads>,
}

/// The limit that one connection's line sets. A slow relay then costs no other relay's callers anything.
pub struct LinkDoor(Mutex<Admission>);

impl Door {
    pub fn new(threads: usize, budget: &Arc<Budget>) -> Self {
        Self {
            admission: Admission::new(LEAST_OPEN_CALLS, Instant::now()).into(),
            threads: (0..threads).map(|_| Arc::default()).collect(),
            limit: gauge!("quietmeter_gateway_open_calls_limit"),
            waiting: Semaphore::new(WAITING_FOR_MEMORY),
            uploads: Uploads::new(budget.clone()),
        }
    }

    /// Runs a request's wait for memory, unless too many wait. A relay's requests come on whether or not
    /// they are served. With no limit they would fill the memory that they are waiting for.
    pub(super) async fn let_wait(
        &self,
        caller: &mut impl Upload,
        wait: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<(), Refusal> {
        let too_many = async {
            let place = caller.holder().is_among_paid_calls().then(|| self.waiting.try_acquire());
            if let Ok(_place) = place.transpose() {
                match caller.count_unread().await {}
            }
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            () = too_many => Err(Refusal::overloaded("memory")),
        }
    }

    /// Whether to refuse a sealed request of so many bytes unopened. One of the least size may be a resume.
    pub fn is_shut_to(&self, gateway: &Gateway, bytes: usize) -> bool {
        bytes > LEAST_SEALED_BYTES
            && self.admission.lock().is_besieged(gateway.budget.paying(), Instant::now())
    }

    /// The gateway's own routes always pass, since running calls need them to resume and to stop.
    pub(super) fn admit(
        &self,
        gateway: &Gateway,
        head: &RequestHead,
        caller: &impl Upload,
    ) -> Result<(), Refusal> {
        if head.spend.is_none() || head.target.starts_with(OWN_PATHS) {
            return Ok(());
        }
        gateway.budget.count_rows(gateway.rows.memory());
        let (open, room) = (gateway.budget.paying(), gateway.budget.room_for_calls());
        if room == 0 {
            return Err(Refusal::overloaded("memory"));
        } else if !caller.has_room_on_its_line() {
            return Err(Refusal::overloaded("room on this connection"));
        }
        let mean = |time: fn(&Lateness) -> Duration| {
            self.threads.iter().map(|it| time(it)).sum::<Duration>() / self.threads.len() as u32
        };
        let times = || Times { late: mean(Lateness::total), idle: mean(Lateness::idle) };
        let mut admission = self.admission.lock();
        let is_admitted = admission.admits(open, Instant::now(), times);
        self.limit.set(admission.limit().unwrap_or(f64::MAX).min((open + room) as f64).round());
        is_admitted.then_some(()).ok_or_else(|| Refusal::overloaded("time for streams"))
    }
}

impl LinkDoor {
    pub fn new() -> Arc<Self> {
        Self(Admission::new(LEAST_CALLS_ON_A_LINK, Instant::now()).into()).into()
    }

    pub fn admits(&self, open: usize, lateness: impl FnOnce() -> Duration) -> bool {
        self.0.lock().admits(open, Instant::now(), lateness)
    }
}
