//! H7: how much of a node's silence counts against its home.
//!
//! An outage of the ledger must not look like a lost region, so the clock stops while the ledger hears
//! nothing. It never goes back, or a ledger that stalls every few seconds would close no home at all.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Liveness, NodeId};

/// One ledger node's count.
#[derive(Default)]
pub struct Silences {
    now: Duration,
    /// When each node fell silent, by that clock.
    since: BTreeMap<NodeId, Duration>,
}

impl Silences {
    /// The ledger has listened for so much longer. Returns for how long it has in all.
    pub fn listened(&mut self, time: Duration) -> Duration {
        self.now += time;
        self.now
    }

    /// Leaves of each silence only the part that the ledger has listened to.
    pub fn discount(&mut self, liveness: &mut Liveness) {
        for (node, silence) in &mut liveness.silent {
            let since = self.since.entry(*node).or_default();
            *since = self.now.saturating_sub(*silence).max(*since);
            *silence = self.now - *since;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_of_the_ledger_neither_adds_to_a_silence_nor_ends_it() {
        let (mut silences, seconds) = (Silences::default(), Duration::from_secs);
        let mut counted = |listened, silent| {
            silences.listened(seconds(listened));
            let silent = [(NodeId(0), seconds(silent))].into();
            let mut liveness = Liveness { silent, replace_after: Duration::MAX };
            silences.discount(&mut liveness);
            liveness.silent[&NodeId(0)].as_secs()
        };
        assert_eq!(counted(100, 3), 3);
        assert_eq!(counted(1, 64), 4, "after a stall of a minute");
        assert_eq!(counted(6, 130), 10, "and another");
        assert_eq!(counted(1, 0), 0);
        assert_eq!(counted(2, 2), 2);
    }
}
