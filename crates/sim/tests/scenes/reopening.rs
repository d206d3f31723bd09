//! S16: what `reopen` says that a shard remembers, it does.

use quietmeter_store_core::reopening::{Prospect, prospect};
use quietmeter_store_core::{Request, Tick};

use crate::stage::{A, Pid, SHARD, Stage, accept, charged, proof, slot};

const X: Pid = 0;
const Y: Pid = 1;
const Z: Pid = 2;

impl Stage {
    /// Loses the disks of `lost`, and returns the time before which Z is said to remember every call.
    fn promised_after_losing(&mut self, lost: [Pid; 2]) -> Tick {
        let [x, y] = lost.map(|pid| self.wipe(pid));
        self.talk(&[x, y, Z], 1_000);
        let now = self.now;
        let said = [x, y, Z].map(|pid| self.node(pid).inspect(now, SHARD).unwrap());
        match prospect(SHARD, self.map.shard(SHARD).unwrap(), |node| said.get(node.0 as usize)) {
            Prospect::Reopens { window, .. } => now.saturating_sub(window.unwrap_or(now)),
            other => panic!("{other:?}"),
        }
    }

    /// X and Y settle and seal a call while Z is paused. Returns when it ended.
    fn seal_behind_the_survivor(&mut self) -> Tick {
        let (ended, settlement) = (self.now, charged(proof(A)));
        for pid in [X, Y] {
            self.tell(pid, Request::Decided { slot: slot(0), settlement: settlement.clone() });
            self.node(pid).storage().seal_one();
        }
        self.talk(&[X, Y], 20_000);
        ended
    }
}

#[test]
fn a_call_that_was_sealed_while_the_survivor_slept_is_copied_or_not_promised() {
    for awake in [0, 20_000] {
        let mut stage = Stage::new(3, 0);
        let ended = stage.seal_behind_the_survivor();
        stage.talk(&[X, Y, Z], awake);
        let is_promised = stage.promised_after_losing([X, Y]) > ended;
        assert_eq!(is_promised, awake > 0);
        assert!(!is_promised || stage.holds(Z, slot(0)).is_some());
    }
}

/// The gateway has signed, and died before its marks left. Both its replicas then stall.
#[test]
fn a_call_that_no_sweep_has_filed_yet_is_not_promised() {
    let mut stage = Stage::new(3, 0);
    for pid in [X, Y] {
        assert!(stage.grants(pid, A));
        stage.ask(pid, 0, accept(0, proof(A), charged(proof(A))));
    }
    stage.talk(&[X, Y, Z], 1_000);
    let ended = stage.now;
    stage.now += 60_000;
    stage.talk(&[X, Y, Z], 1_000);
    assert!(stage.promised_after_losing([X, Y]) <= ended);
    assert_eq!(stage.holds(Z, slot(0)), None);
}
