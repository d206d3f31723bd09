//! The time as the cores count it.

use std::time::Duration;

use quietmeter_store_core::Tick;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn tick_at(self, instant: Instant) -> Tick {
        (instant - self.0).as_millis() as Tick
    }

    pub fn instant_of(self, tick: Tick) -> Instant {
        self.0 + Duration::from_millis(tick)
    }
}
