//! The dates on which epochs began, as the ledger's leaders have noted them.

use std::collections::BTreeMap;

use quietmeter_protocol::Epoch;
use serde::{Deserialize, Serialize};

/// Dates come from machines' clocks, so no replicated rule may depend on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    pub epoch_ms: u64,
    /// In milliseconds since 1970. Other epochs are counted from the nearest before them.
    pub starts: BTreeMap<Epoch, u64>,
}

impl Calendar {
    /// In place of a date, from the first epoch whose date was lost in a restore.
    pub const UNKNOWN: u64 = 0;

    /// When `epoch` began, or will. An epoch before the first note is counted back from that.
    pub fn start_ms(&self, epoch: Epoch) -> Option<u64> {
        let nearest = self.starts.range(..=epoch).next_back().or(self.starts.first_key_value());
        let (noted, start) = nearest.filter(|(_, start)| **start != Self::UNKNOWN)?;
        let epochs = i64::from(epoch) - i64::from(*noted);
        start.checked_add_signed(epochs.checked_mul(self.epoch_ms.try_into().ok()?)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_moves_only_the_epochs_after_it() {
        let calendar = Calendar { epoch_ms: 10, starts: [(3, 130), (5, 175)].into() };
        let starts = [1, 3, 4, 5, 6].map(|epoch| calendar.start_ms(epoch).unwrap());
        assert_eq!(starts, [110, 130, 140, 175, 185]);
        assert_eq!(Calendar::default().start_ms(1), None);
    }
}
