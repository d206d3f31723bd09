//! How far a ledger has come, in a few numbers that only rise. No clock, socket or disk.

use quietmeter_protocol::{Extent, Head};
use quietmeter_shardmap::Version;
use serde::{Deserialize, Serialize};

use crate::payouts::Tally;
use crate::state::State;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub history: u64,
    forebears: Vec<u64>,
    /// The history's first version, once its restore has ended.
    settled_from: Option<Version>,
    pub head: Head,
    pub tally: Tally,
    settings: u64,
    notices: Extent,
    map: Version,
}

impl Milestone {
    pub fn of(state: &State) -> Self {
        Self {
            history: state.history,
            forebears: state.added.forebears.clone(),
            settled_from: (!state.map.is_restoring()).then_some(state.first_version),
            head: state.head(),
            tally: state.added.payouts.tally,
            settings: state.added.payout_settings,
            notices: state.added.chain.extent(),
            map: state.map.version(),
        }
    }

    /// What `other` had that a ledger at this milestone should have too, and has not. Nothing of an
    /// earlier history counts, since a restore accounts for what it loses.
    pub fn lacks(&self, other: &Self) -> Option<&'static str> {
        let (ours, theirs) = (self.tally, other.tally);
        Some(match () {
            _ if other.history != self.history => {
                return other.replaces(self).then_some("a restore");
            }
            _ if !self.head.may_follow(&other.head) => "a head",
            _ if ours.count <= theirs.count && ours != theirs => "a redemption or a void",
            _ if self.settings < other.settings => "a setting of payouts",
            _ if other.notices.exceeds(self.notices) => "a notice",
            _ if self.map < other.map => "a change of the shard map",
            _ => return None,
        })
    }

    /// Two restores of one backup know nothing of each other, and their dates may have been wrong. But
    /// a restore ends above every version that the store nodes have held, so above an earlier one's first.
    fn replaces(&self, other: &Self) -> bool {
        self.forebears.contains(&other.history)
            || (other.settled_from.is_some() && self.settled_from > Some(other.map))
    }
}

impl State {
    /// As [`Milestone::lacks`]. The window also shows a head that another has taken the place of.
    pub fn lacks(&self, other: &Milestone) -> Option<&'static str> {
        let has_rival = self.history == other.history && !self.has_passed(&other.head);
        Milestone::of(self).lacks(other).or(has_rival.then_some("a head"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::simulated::unstarted;

    /// A history that began at `first`, and whose restore has ended if it has come to a later version.
    fn history(history: u64, forebears: &[u64], first: Version, map: Version) -> Milestone {
        let (forebears, settled_from) = (forebears.to_vec(), (map > first).then_some(first));
        Milestone { history, forebears, settled_from, map, ..Milestone::of(&unstarted().state) }
    }

    #[test]
    fn a_history_gives_way_to_a_later_one_and_never_to_an_earlier_whatever_their_dates() {
        let (founded, first) = (history(0, &[], 1, 9), history(1, &[0], 1000, 1009));
        let (unfinished, backdated) = (history(1, &[0], 1000, 1000), history(2, &[0], 500, 500));
        for (earlier, later, is_noticed) in [
            (&founded, &first, true),
            (&founded, &unfinished, true),
            (&first, &history(2, &[0], 2000, 2009), true),
            (&first, &history(2, &[0, 1], 2000, 2000), true),
            // One of the two restores had a wrong date.
            (&first, &backdated, false),
            (&first, &history(2, &[0], 500, 1020), false),
            (&unfinished, &history(2, &[0], 500, 509), false),
        ] {
            assert_eq!(later.lacks(earlier), None, "{later:?} gives way to {earlier:?}");
            assert_eq!(earlier.lacks(later).is_some(), is_noticed, "{earlier:?} and {later:?}");
        }
    }
}
