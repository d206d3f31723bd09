//! H7: the homes that gateways say they cannot reach. No clock is involved, and nothing is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_ledger_client::Presences;
use quietmeter_protocol::{Home, HomeList};
use quietmeter_shardmap::limits::SILENCE;
use quietmeter_shardmap::majority;

use crate::limits::PROCESSES_PER_GATEWAY;

/// By each gateway's name, and its process.
#[derive(Default)]
pub struct Complaints(Mutex<BTreeMap<String, BTreeMap<u64, Complaint>>>);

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
    pub fn note(&self, gateway: &str, process: u64, homes: BTreeSet<Home>, now: Instant) {
        let mut all = self.0.lock();
        let processes = all.entry(gateway.into()).or_default();
        processes.retain(|_, complaint| complaint.stands(now));
        let earlier = processes.remove(&process).map(|it| it.homes).unwrap_or_default();
        let since = |home| (home, *earlier.get(&home).unwrap_or(&now));
        let homes = homes.into_iter().take(HomeList::MOST).map(since).collect();
        if processes.len() < PROCESSES_PER_GATEWAY {
            processes.insert(process, Complaint { last: now, homes });
        }
    }

    /// Those that most gateways have named for so `long`, each by most of its `running` processes. A
    /// name has one say, or whoever stole one bundle could close every home.
    pub fn upheld(&self, running: &Presences, long: Duration, now: Instant) -> Vec<Home> {
        let (all, mut named) = (self.0.lock(), BTreeMap::<_, Vec<_>>::new());
        for (gateway, process) in running.keys() {
            let complaint = all.get(gateway).and_then(|it| it.get(process));
            let homes = complaint
                .filter(|it| it.stands(now))
                .into_iter()
                .flat_map(|it| it.homes.iter().filter(|(_, since)| it.last >= **since + long));
            named.entry(gateway).or_default().push(homes.map(|(home, _)| *home).collect());
        }
        in_most(named.into_values().map(in_most).collect())
    }
}

fn in_most(lists: Vec<Vec<Home>>) -> Vec<Home> {
    let mut counts = BTreeMap::<Home, usize>::new();
    lists.iter().flatten().for_each(|home| *counts.entry(*home).or_default() += 1);
    counts.retain(|_, count| *count >= majority(lists.len()));
    counts.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use quietmeter_shardmap::limits::HOME_CLOSES_AFTER;

    use super::*;

    type Process = (&'static str, u64);

    /// Says whether a home is given up, once some of the `running` have named it for so many more seconds.
    fn among(running: &[Process]) -> impl FnMut(u32, &[Process]) -> bool + use<> {
        let present = |&(name, process): &Process| ((name.into(), process), Default::default());
        let running: Presences = running.iter().map(present).collect();
        let (complaints, home) = (Complaints::default(), Home::try_from(7).unwrap());
        let mut now = Instant::now();
        move |seconds, processes| {
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                processes.iter().for_each(|it| complaints.note(it.0, it.1, [home].into(), now));
            }
            complaints.upheld(&running, HOME_CLOSES_AFTER, now) == [home]
        }
    }

    #[test]
    fn a_home_is_given_up_only_after_ten_unbroken_seconds_at_enough_gateways() {
        let [a, b, c] = [("a", 0), ("b", 0), ("c", 0)];
        let mut is_lost_after = among(&[a, b, c]);
        assert!(!is_lost_after(9, &[a, b]) && !is_lost_after(60, &[a]));
        assert!(!is_lost_after(10, &[a, b]) && is_lost_after(1, &[a, b]));
        assert!(!is_lost_after(4, &[]));
    }

    #[test]
    fn one_machine_does_not_speak_for_its_bundle_nor_one_bundle_for_the_others() {
        let all = [("a", 0), ("a", 1), ("a", 2), ("b", 0), ("c", 0)];
        let mut is_lost_after = among(&all[..3]);
        assert!(!is_lost_after(60, &all[..1]) && is_lost_after(11, &all[..2]));
        assert!(!among(&all)(60, &all[..3]));
    }
}
