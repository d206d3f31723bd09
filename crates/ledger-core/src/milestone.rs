//! How far a ledger has come, in a few numbers that only rise. No clock, socket or disk.

use std::time::Duration;

use quietmeter_protocol::{Extent, Head};
use quietmeter_shardmap::Version;
use serde::{Deserialize, Serialize};

use crate::payouts::{Pause, Tally};
use crate::state::State;
use crate::trail::Step;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub history: u64,
    forebears: Vec<u64>,
    /// After a restore, this is its date in microseconds, unless that was plainly wrong.
    first_version: Version,
    is_restoring: bool,
    pub head: Head,
    pub tally: Tally,
    settings: u64,
    notices: Extent,
    map: Version,
    step: Option<Step>,
}

impl Milestone {
    pub fn of(state: &State) -> Self {
        Self {
            history: state.history,
            forebears: state.added.forebears.clone(),
            first_version: state.first_version,
            is_restoring: state.map.is_restoring(),
            head: state.head(),
            tally: state.added.payouts.tally,
            settings: state.added.payout_settings,
            notices: state.added.chain.extent(),
            map: state.map.version(),
            step: state.added.trail.last(),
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
            || (!self.is_restoring && !other.is_restoring && self.first_version > other.map)
    }
}

impl State {
    /// As [`Milestone::lacks`]. The window and the trail also show what others have taken the place of.
    pub fn lacks(&self, other: &Milestone) -> Option<&'static str> {
        Milestone::of(self).lacks(other).or(match () {
            _ if self.history != other.history => None,
            _ if !self.has_passed(&other.head) => Some("a head"),
            _ if other.step.is_some_and(|step| self.added.trail.contradicts(step)) => {
                Some("a change of the shard map, a setting of payouts or a notice")
            }
            _ => None,
        })
    }

    /// Whether this is a restore that was given up for `other`, and lacks its deposits. Only their dates
    /// can say so, and a date may have been wrong. So that this halts no honest ledger for good, the other's
    /// must lie before `date`, which is the present: one more restore then comes after both.
    ///
    /// A snapshot cannot resume payouts before it has met a witness, so a ledger that has is left alone.
    pub fn was_given_up_for(&self, other: &Milestone, date: Duration) -> bool {
        self.added.payouts.pause == Some(Pause::Restored)
            && self.first_version < other.first_version
            && u128::from(other.first_version) <= date.as_micros()
            && !self.heads_since(None).any(|own| own.root == other.head.root)
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Element, Root};
    use quietmeter_shardmap::Restoration;

    use super::*;
    use crate::memory::founded;

    /// A history that began at `first`, and whose restore has ended if it has come to a later version.
    fn history(history: u64, forebears: &[u64], first: Version, map: Version) -> Milestone {
        let (forebears, is_restoring) = (forebears.to_vec(), map == first);
        let founded = Milestone::of(&founded(3));
        Milestone { history, forebears, first_version: first, is_restoring, map, ..founded }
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

    #[test]
    fn a_paused_restore_gives_way_only_to_one_of_a_later_date_that_has_passed_and_has_other_deposits()
     {
        let (backup, now) = (founded(3), Duration::from_micros(3000));
        let restoration = Restoration { version: 1000, ..Default::default() };
        let mut ours = backup.clone().restored(1, &restoration, &[backup.head()]).unwrap();
        let funded = |first| {
            let mut other = history(2, &[0], first, first + 9);
            (other.head.height, other.head.root) = (1, Root(Element::from(7u64)));
            other
        };
        for (date, gives_way) in [(500, false), (2000, true), (4000, false)] {
            assert_eq!(ours.was_given_up_for(&funded(date), now), gives_way, "{date}");
        }
        assert!(!ours.was_given_up_for(&history(2, &[0], 2000, 2009), now));
        ours.added.payouts.pause = None;
        assert!(!ours.was_given_up_for(&funded(2000), now));
    }
}
