//! The processes of gateways that have called this ledger node lately. Nothing here is stored.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_ledger_client::{Presence, Presences};
use quietmeter_protocol::Home;

use super::complaints::Complaints;
use crate::limits::{PRESENCE_LASTS, PROCESSES_PER_GATEWAY};

#[derive(Default)]
pub struct Attendance {
    processes: Mutex<BTreeMap<String, BTreeMap<u64, Seen>>>,
    pub complaints: Complaints,
}

struct Seen {
    first: Instant,
    last: Instant,
    said: Presence,
}

impl Attendance {
    pub fn note(&self, name: &str, process: u64, said: Presence) {
        let (mut all, now) = (self.processes.lock(), Instant::now());
        let processes = all.entry(name.to_owned()).or_default();
        let first = processes.remove(&process).map_or(now, |seen| seen.first);
        if first == now {
            processes.retain(|_, seen| seen.last.elapsed() < PRESENCE_LASTS);
        }
        if processes.len() < PROCESSES_PER_GATEWAY {
            processes.insert(process, Seen { first, last: now, said });
        }
    }

    /// H7: the homes that most gateways have missed for so `long`.
    pub fn unreached_homes(&self, long: Duration) -> Vec<Home> {
        self.complaints.upheld(&self.list(), long, Instant::now())
    }

    /// One that has not called since another of its name began is taken to have restarted as that.
    pub fn list(&self) -> Presences {
        let mut listed = Presences::new();
        for (name, processes) in self.processes.lock().iter() {
            let newest = processes.values().map(|seen| seen.first).max();
            let runs =
                |seen: &Seen| seen.last.elapsed() < PRESENCE_LASTS && Some(seen.last) >= newest;
            let running = processes.iter().filter(|(_, seen)| runs(seen));
            listed.extend(running.map(|(process, seen)| ((name.clone(), *process), seen.said)));
        }
        listed
    }
}
