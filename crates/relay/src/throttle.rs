//! How many of its calls a gateway gets while it refuses most of them. No clock or socket is involved.
//!
//! Even a plain 503 costs a gateway the reading of its request. Far past its capacity that takes all of
//! its time, and the calls that it has accepted starve. So it gets only twice as many as it takes.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use crate::limits::{JUDGED_BYTES, OFFERS_PER_CALL, SHORT_REQUEST_BYTES, UNTHROTTLED_CALLS};

/// Short requests may be resumes and stops, which a full gateway still takes, so they are counted apart.
#[derive(Default)]
pub struct Throttle([Counts; 2]);

/// Those of about the last second.
#[derive(Default)]
struct Counts {
    wanted: AtomicI32,
    /// Sent, and not refused. An answer may be minutes away, so none is waited for.
    taken: AtomicI32,
}

impl Throttle {
    fn of(&self, bytes: usize) -> &Counts {
        &self.0[usize::from(bytes > SHORT_REQUEST_BYTES)]
    }

    /// Whether to send it a request of so many `bytes`.
    pub fn admits(&self, bytes: usize) -> bool {
        let Counts { wanted, taken } = self.of(bytes);
        let most = OFFERS_PER_CALL * taken.load(Relaxed).max(0) + UNTHROTTLED_CALLS;
        let wanted = wanted.fetch_add(1, Relaxed);
        let admits = wanted <= most || rand::random_range(0..wanted) < most;
        taken.fetch_add(admits.into(), Relaxed);
        admits
    }

    /// A caller can get a large request refused at will, so that says nothing of others' calls.
    pub fn refused(&self, bytes: usize) {
        self.of(bytes).taken.fetch_sub((bytes <= JUDGED_BYTES).into(), Relaxed);
    }

    pub fn tick(&self) {
        for count in self.0.iter().flat_map(|it| [&it.wanted, &it.taken]) {
            count.fetch_sub(count.load(Relaxed) / 4, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is sent in each tick of 1,000 calls, to a gateway with `room` whose refusals take a tick.
    fn sent(throttle: &Throttle, bytes: usize, room: usize) -> Vec<usize> {
        let mut excess = 0;
        let tick = |_| {
            let offer = |call: &usize| {
                (call * excess % 1000 < excess).then(|| throttle.refused(bytes));
                throttle.admits(bytes)
            };
            let sent = (0..1000).filter(offer).count();
            excess = sent.saturating_sub(room);
            throttle.tick();
            sent
        };
        (0..60).map(tick).collect()
    }

    #[test]
    fn a_gateway_gets_twice_what_it_takes_and_all_again_soon_after_it_has_room() {
        let throttle = Throttle::default();
        assert_eq!(sent(&throttle, 20_000, 600), [1000; 60]);
        let besieged = sent(&throttle, 20_000, 100)[30..].iter().sum::<usize>() / 30;
        assert!((150..300).contains(&besieged), "{besieged}");
        assert!((0..999).all(|_| throttle.admits(SHORT_REQUEST_BYTES)));
        assert_eq!(sent(&throttle, 20_000, 1000)[16..], [1000; 44]);
        assert_eq!(sent(&throttle, JUDGED_BYTES + 1, 0), [1000; 60]);
    }
}
