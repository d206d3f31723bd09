//! One backend's health and load, as this gateway sees them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use metrics::{Counter, Gauge, counter, gauge};
use tokio::time::{sleep, timeout};

use super::link::{Link, Tried};
use super::{Backend, BackendPool};
use crate::http::{Fault, RequestHead};
use crate::limits;
use crate::load::quota::Rate;

pub struct Server {
    pub backend: Backend,
    /// Its place among the servers of all pools.
    pub number: usize,
    health: Option<String>,
    check_period: Duration,
    running: AtomicUsize,
    is_down: AtomicBool,
    /// Since the last check.
    has_answered: AtomicBool,
    /// Calls in a row that got no reply, or one that blames the server.
    failures: AtomicUsize,
    up: Gauge,
    key_refused: Gauge,
    failures_total: Counter,
    warnings: Rate,
}

/// Counts a call against its server until it is dropped.
pub struct Running(pub Arc<Server>);

impl Server {
    pub fn new(backend: Backend, number: usize, pool: &BackendPool) -> Self {
        let labels = [("pool", pool.name.clone()), ("backend", backend.address().to_owned())];
        let up = gauge!("quietmeter_gateway_backend_up", &labels);
        up.set(1);
        Self {
            backend,
            number,
            health: pool.health.clone(),
            check_period: pool.check_period,
            running: 0.into(),
            is_down: false.into(),
            has_answered: false.into(),
            failures: 0.into(),
            up,
            key_refused: gauge!("quietmeter_gateway_backend_key_refused", &labels),
            failures_total: counter!("quietmeter_gateway_backend_failures_total", &labels),
            warnings: Rate::per_second(1),
        }
    }

    /// Lower is better. A server that fails at once has no load, and must not draw calls by that.
    pub fn rank(&self) -> (bool, bool, usize) {
        let is_failing = self.failures.load(Relaxed) >= limits::FAILURES_IN_A_ROW;
        (self.is_down.load(Relaxed), is_failing, self.running.load(Relaxed))
    }

    pub fn run(self: &Arc<Self>) -> Running {
        self.running.fetch_add(1, Relaxed);
        Running(self.clone())
    }

    /// `None` is a call that got no reply.
    pub fn replied(&self, status: Option<u16>) {
        if status == Some(401) {
            self.key_refused.set(1);
            if self.warnings.allows(Instant::now()) {
                let backend = self.backend.address();
                tracing::warn!(backend, "the backend refuses the gateway's key");
            }
        }
        if status.is_none_or(|status| status == 401 || status >= 500) {
            self.failures.fetch_add(1, Relaxed);
            self.failures_total.increment(1);
        } else if !self.has_answered.load(Relaxed) || self.failures.load(Relaxed) > 0 {
            self.has_answered.store(true, Relaxed);
            self.failures.store(0, Relaxed);
            self.key_refused.set(0);
        }
    }

    /// It is passed over until a check finds it well.
    pub fn is_down(&self, error: &io::Error) {
        self.up.set(0);
        if !self.is_down.swap(true, Relaxed) {
            tracing::warn!(backend = self.backend.address(), %error, "cannot reach the backend");
        }
    }

    /// It never returns.
    pub async fn keep_checking(self: &Arc<Self>) {
        loop {
            sleep(self.check_period).await;
            let is_proven = self.has_answered.swap(false, Relaxed) && !self.is_down.load(Relaxed);
            if is_proven && self.health.is_none() {
                continue;
            }
            match timeout(limits::CHECK_TIME, self.check())
                .await
                .unwrap_or_else(|it| Err(it.into()))
            {
                Ok(()) => self.is_well(),
                Err(error) => self.is_down(&error),
            }
        }
    }

    async fn check(self: &Arc<Self>) -> io::Result<()> {
        let connection = self.backend.connect().await?;
        let Some(path) = &self.health else { return Ok(()) };
        let request = RequestHead::new("GET", path, &[]).map_err(io::Error::other)?;
        let mut tried = Tried::default();
        let sent =
            Link::new(self.run(), connection).send_parts(&request, false, &[], &mut tried).await;
        let mut sent = sent.and_then(|sent| sent.ok_or(Fault::Closed)).map_err(io::Error::other)?;
        match sent.line.head(&[]).await.map_err(io::Error::other)? {
            head if head.is_success() => Ok(()),
            head => Err(io::Error::other(format!("its health check answers {}", head.status))),
        }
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
