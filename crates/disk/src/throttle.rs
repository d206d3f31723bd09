//! Holds background work to a rate, and ends it promptly when the disk is closed.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use quietmeter_rate::Rate;

#[derive(Default)]
pub(crate) struct Closing {
    closed: Mutex<bool>,
    changed: Condvar,
}

impl Closing {
    pub fn close(&self) {
        *self.closed.lock() = true;
        self.changed.notify_all();
    }

    pub fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        let mut closed = self.closed.lock();
        self.changed.wait_while_until(&mut closed, |closed| !*closed, deadline);
        if *closed { Err(io::Error::other("the disk is being closed")) } else { Ok(()) }
    }
}

pub(crate) struct Throttle {
    closing: Arc<Closing>,
    rate: Cell<Rate<Instant>>,
}

impl Throttle {
    pub const UNLIMITED: u64 = u64::MAX;

    pub fn new(closing: Arc<Closing>, bytes_per_second: u64) -> Self {
        Self { closing, rate: Cell::new(Rate::per_second(bytes_per_second)) }
    }

    /// Waits until the bytes before these have been paid for. Idle time earns no burst.
    pub fn spend(&self, bytes: u64) -> io::Result<()> {
        let (mut rate, now) = (self.rate.get(), Instant::now());
        self.closing.sleep_until(now + rate.backlog(now))?;
        rate.spend(Instant::now(), bytes);
        self.rate.set(rate);
        Ok(())
    }
}
