//! H7: the homes that gateways say they cannot reach. No clock is involved, and nothing is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use parking_lot::Mutex;
use quietmeter_protocol::{Home, HomeList};
use quietmeter_shardmap::limits::{HOME_CLOSES_AFTER, SILENCE};

/// By the gateways' names.
#[derive(Default)]
pub struct Complaints(Mutex<BTreeMap<String, Complaint>>);

struct Complaint {
    last: Instant,
    /// Since when it has named each without a break.
    homes: BTreeMap<Home, Instant>,
}

impl Complaint {
    fn stands(&self, now: Instant) -> bool {
        now < self.last + SILENCE
    }
}

impl Complaints {
    pub fn note(&self, gateway: &str, homes: BTreeSet<Home>, now: Instant) {
        let mut all = self.0.lock();
        let earlier = all.get(gateway).filter(|it| it.stands(now));
        let since = |home| (home, *earlier.and_then(|it| it.homes.get(&home)).unwrap_or(&now));
        let homes = homes.into_iter().take(HomeList::MOST).map(since).collect();
        all.insert(gateway.into(), Complaint { last: now, homes });
    }

    /// Those that so many `gateways` have named for long enough.
    pub fn upheld_by(&self, gateways: usize, now: Instant) -> Vec<Home> {
        let mut counts = BTreeMap::<Home, usize>::new();
        for Complaint { last, homes } in self.0.lock().values().filter(|it| it.stands(now)) {
            for (home, since) in homes {
                *counts.entry(*home).or_default() +=
                    usize::from(*last >= *since + HOME_CLOSES_AFTER);
            }
        }
        counts.into_iter().filter(|(_, count)| *count >= gateways).map(|(home, _)| home).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_home_is_given_up_only_after_ten_unbroken_seconds_at_enough_gateways() {
        let (complaints, home) = (Complaints::default(), Home::try_from(7).unwrap());
        let mut now = Instant::now();
        let mut is_lost_after = |seconds, gateways: &[&str]| {
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                gateways.iter().for_each(|it| complaints.note(it, [home].into(), now));
            }
            complaints.upheld_by(2, now) == [home]
        };
        assert!(!is_lost_after(9, &["a", "b"]) && !is_lost_after(60, &["a"]));
        assert!(!is_lost_after(10, &["a", "b"]) && is_lost_after(1, &["a", "b"]));
        assert!(!is_lost_after(4, &[]));
    }
}
