//! One backend's health and load, as this gateway sees them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use metrics::{Counter, Gauge, counter, gauge};
use rustix::io::Errno;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use super::affinity::Seat;
use super::backend::Connection;
use super::early::EarlyRoom;
use super::invitation::Habit;
use super::link::{Link, Tried};
use super::rest::Rest;
use super::{Backend, BackendPool, Name, Tags};
use crate::call::models;
use crate::http::{Fault, RequestHead};
use crate::limits;

pub struct Server {
    pub backend: Backend,
    /// Its place among the servers of all pools.
    pub number: usize,
    pub name: Name,
    pub(super) habit: Habit,
    pub(super) rest: Rest,
    /// Those that have outlived their calls.
    pub(super) uploads: TaskTracker,
    health: Option<String>,
    check_period: Duration,
    running: AtomicUsize,
    is_down: AtomicBool,
    /// It spoke HTTP/2 on the last connection.
    is_multiplexed: AtomicBool,
    /// Since the last check.
    has_answered: AtomicBool,
    /// Calls in a row that got no reply, or one that blames the server.
    failures: AtomicUsize,
    /// A call got a 401 since the last check and the last good reply. Its caller may have caused that.
    is_key_doubted: AtomicBool,
    /// A check has borne out the doubt.
    is_key_refused: AtomicBool,
    up: Gauge,
    key_refused: Gauge,
    failures_total: Counter,
}

/// Counts a call against its server until it is dropped.
pub struct Running(pub Arc<Server>, pub(super) Option<Seat>);

impl Server {
    pub fn new(backend: Backend, number: usize, pool: &BackendPool, tags: &Tags) -> Self {
        let labels = [("pool", pool.name.clone()), ("backend", backend.address().to_owned())];
        let up = gauge!("quietmeter_gateway_backend_up", &labels);
        up.set(1);
        Self {
            is_multiplexed: backend.is_h2c.into(),
            name: tags.name(backend.place()),
            backend,
            number,
            habit: Habit::default(),
            rest: Rest::new(),
            uploads: TaskTracker::new(),
            health: pool.health.clone(),
            check_period: pool.check_period,
            running: 0.into(),
            is_down: false.into(),
            has_answered: false.into(),
            failures: 0.into(),
            is_key_doubted: false.into(),
            is_key_refused: false.into(),
            up,
            key_refused: gauge!("quietmeter_gateway_backend_key_refused", &labels),
            failures_total: counter!("quietmeter_gateway_backend_failures_total", &labels),
        }
    }

    /// Lower is better. A server that fails at once has no load, and must not draw calls by that.
    pub fn rank(&self) -> (bool, bool, usize) {
        let is_failing = self.failures.load(Relaxed) >= limits::FAILURES_IN_A_ROW;
        (self.is_down.load(Relaxed), is_failing || self.rest.lasts(), self.running.load(Relaxed))
    }

    pub fn run(self: &Arc<Self>) -> Running {
        self.running.fetch_add(1, Relaxed);
        Running(self.clone(), None)
    }

    pub(super) fn connected(&self, connection: &Connection) {
        self.is_multiplexed.store(matches!(connection, Connection::Shared(_)), Relaxed);
    }

    pub fn is_multiplexed(&self) -> bool {
        self.is_multiplexed.load(Relaxed)
    }

    /// `None` is a call that got no reply.
    pub fn replied(&self, status: Option<u16>) {
        if status == Some(401) {
            self.is_key_doubted.store(true, Relaxed);
            self.failures.fetch_add(self.is_key_refused.load(Relaxed).into(), Relaxed);
            self.failures_total.increment(1);
        } else if status.is_none_or(|status| status >= 500) {
            self.failures.fetch_add(1, Relaxed);
            self.failures_total.increment(1);
        } else if !self.has_answered.load(Relaxed)
            || self.failures.load(Relaxed) > 0
            || self.is_key_doubted.load(Relaxed)
        {
            self.has_answered.store(true, Relaxed);
            self.failures.store(0, Relaxed);
            self.is_key_doubted.store(false, Relaxed);
            self.set_key_refused(false);
        }
    }

    fn set_key_refused(&self, is_refused: bool) {
        self.is_key_refused.store(is_refused, Relaxed);
        self.key_refused.set(u8::from(is_refused));
    }

    /// It is passed over until a check finds it well, unless the error is this machine's own.
    pub fn is_down(&self, error: &io::Error) {
        if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) {
            return;
        }
        self.up.set(0);
        if !self.is_down.swap(true, Relaxed) {
            tracing::warn!(backend = self.backend.address(), %error, "cannot reach the backend");
        }
    }

    /// It never returns.
    pub async fn keep_checking(self: &Arc<Self>) {
        loop {
            sleep(self.check_period).await;
            self.habit.checked();
            let is_proven = self.has_answered.swap(false, Relaxed) && !self.is_down.load(Relaxed);
            if is_proven && self.health.is_none() && !self.is_key_doubted.load(Relaxed) {
                continue;
            }
            match timeout(limits::CHECK_TIME, self.check())
                .await
                .unwrap_or_else(|it| Err(it.into()))
            {
                Ok(()) => self.is_well(),
                Err(error) => self.is_down(&error),
            }
            if self.is_key_doubted.swap(false, Relaxed) {
                self.check_key().await;
            }
        }
    }

    async fn check(self: &Arc<Self>) -> io::Result<()> {
        let Some(path) = &self.health else { return self.backend.connect().await.map(drop) };
        match self.status_of(path, &self.backend).await? {
            200..300 => Ok(()),
            status => Err(io::Error::other(format!("its health check answers {status}"))),
        }
    }

    /// The key is good if a request that no caller wrote is turned away without it, and not with it.
    /// Where that request needs no key, the calls' 401s are all that there is to go by.
    async fn check_key(self: &Arc<Self>) {
        let is_good = async {
            let with = self.status_of(models::PATH, &self.backend).await?;
            let without = self.status_of(models::PATH, &self.backend.without_key()).await?;
            io::Result::Ok(with != 401 && matches!(without, 401 | 403) && with != without)
        };
        let is_refused = !matches!(timeout(limits::CHECK_TIME, is_good).await, Ok(Ok(true)));
        self.set_key_refused(is_refused);
        if is_refused {
            self.failures.fetch_max(limits::FAILURES_IN_A_ROW, Relaxed);
            let backend = self.backend.address();
            tracing::warn!(backend, "the backend refuses the gateway's key");
        }
    }

    /// What a `GET` with `backend`'s key is answered, on a new connection.
    async fn status_of(self: &Arc<Self>, path: &str, backend: &Backend) -> io::Result<u16> {
        let request = RequestHead::new("GET", path, &[]).map_err(io::Error::other)?;
        let connection = backend.connect().await?;
        let (link, mut tried) = (Link::new(self.run(), connection), Tried::default());
        let sent = link
            .send_parts(Some(backend), &request, false, &[], EarlyRoom::new(None), &mut tried)
            .await;
        let mut sent = sent.and_then(|sent| sent.ok_or(Fault::Closed)).map_err(io::Error::other)?;
        Ok(sent.line.head(&[], || ()).await.map_err(io::Error::other)?.status)
    }

    fn is_well(&self) {
        // One that has been failing gets one more call.
        self.failures.fetch_min(limits::FAILURES_IN_A_ROW - 1, Relaxed);
        self.up.set(1);
        if self.is_down.swap(false, Relaxed) {
            tracing::info!(backend = self.backend.address(), "the backend is back");
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.running.fetch_sub(1, Relaxed);
    }
}
