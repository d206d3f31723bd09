//! How late a stream's events and its ticket came, by the times that the backend wrote into them.
//!
//! A backend that is slow to make an event stamps it late too, so its lateness is not counted.

use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use quietmeter_deploy::{NodeRole, Topology};

/// Whether the backend's times can be set against the load's.
#[derive(Clone, Copy)]
pub enum Clock {
    /// The backend is on this machine, so a delay is all the time from it to the caller.
    Shared,
    /// A delay is what an event took beyond the quickest of its stream.
    Apart,
}

impl Clock {
    pub fn of(topology: &Topology) -> Self {
        let mut backends = topology.with_role(NodeRole::Backend);
        let is_here = backends.all(|node| node.address.to_string().starts_with("127."));
        if is_here { Self::Shared } else { Self::Apart }
    }
}

/// Something that the backend finished at `made`, in Unix microseconds, and the caller had at `came`.
#[derive(Clone, Copy)]
pub struct Stamped {
    pub made: i64,
    pub came: Instant,
}

/// What the wall clock showed at `time`, unless it has been set since this was first asked.
pub fn unix_micros(time: Instant) -> i64 {
    static FIRST: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default()));
    let (then, unix) = *FIRST;
    (unix + (time - then) - (then - time)).as_micros() as i64
}

/// One stream's times.
#[derive(Default)]
pub struct Timeline {
    pub events: Vec<Stamped>,
    /// Counted from the backend's last event.
    pub ticket: Option<Stamped>,
}

impl Timeline {
    /// Gives the delay of any of this stream's events, or of its ticket.
    pub fn delays(&self, clock: Clock) -> impl Fn(&Stamped) -> Duration + use<> {
        let apparent = |it: &Stamped| unix_micros(it.came) - it.made;
        let least = match clock {
            Clock::Shared => 0,
            Clock::Apart => self.events.iter().map(apparent).min().unwrap_or(0),
        };
        move |it| Duration::from_micros((apparent(it) - least).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_backend_and_a_clock_that_is_off_add_no_delay() {
        let start = Instant::now() - Duration::from_secs(1);
        // The second event was made 400 ms late, and the third was held for 50 ms on its way.
        let events = [(0, 5), (420, 425), (440, 495)].map(|(made, came)| Stamped {
            made: 77_000_000 + made * 1000,
            came: start + Duration::from_millis(came),
        });
        let delay = Timeline { events: events.into(), ticket: None }.delays(Clock::Apart);
        assert_eq!(events.each_ref().map(|it| (delay(it).as_micros() + 500) / 1000), [0, 0, 50]);
    }
}
