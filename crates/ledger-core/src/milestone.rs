//! How far a ledger has come, in a few numbers that only rise. No clock, socket or disk.

use std::io;
use std::time::Duration;

use quietmeter_protocol::{Deployment, DeploymentId, Document, Extent, Head, HeadKey, Root};
use quietmeter_shardmap::Version;
use serde::{Deserialize, Serialize};

use crate::keeping::{KEPT_SINCE, Rank, first_head};
use crate::limits::YOUNG_RESTORE_MS;
use crate::payouts::{Pause, Stub, Stubs, Tally};
use crate::state::{Leaves, State};
use crate::trail::{ShortStep, Step, Steps};

/// What a ledger has lost whose trail lacks a step.
pub const TRAILED: &str = "a change of the shard map, a setting of payouts or a notice";
const OUTRANKED: &str = "the end of a restore, or a vouching";

/// Fields are only ever added at the end, where 0.3.1 passes them by.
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
    pub notices: Extent,
    pub map: Version,
    step: Option<ShortStep>,
    /// The last of the tally, which shows a loss even after others have made up the number.
    last_stub: Option<Stub>,
    keepsake: Option<Keepsake>,
}

/// What format 4 adds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Keepsake {
    /// `None` until a restore has finished.
    rank: Option<Rank>,
    /// Deposits are confirmed before a head holds them.
    deposits: u64,
    root: Root,
    step: Step,
}

impl Milestone {
    /// Without its [last stub](Self::ending_in).
    pub fn of(state: &State) -> Self {
        // A restore may yet put the keepers' lists, heads and notices in place of its own.
        let (keeping, is_settled) = (&state.added.keeping, !state.is_recovering());
        let head = if is_settled { state.head() } else { first_head(1) };
        let keepsake = || Keepsake {
            rank: is_settled.then_some((keeping.began, keeping.facts)),
            deposits: if is_settled { state.frontier.size() } else { 0 },
            root: if is_settled { state.root() } else { head.root },
            step: state.added.whole_trail.last,
        };
        Self {
            history: state.history,
            forebears: state.added.forebears.clone(),
            first_version: state.first_version,
            is_restoring: state.map.is_restoring(),
            head,
            tally: if is_settled { state.added.payouts.tally } else { Tally::default() },
            settings: state.added.payout_settings,
            notices: if is_settled { state.added.chain.extent() } else { Extent::default() },
            map: state.map.version(),
            step: state.added.trail.last(),
            last_stub: None,
            keepsake: (state.format >= KEPT_SINCE).then(keepsake),
        }
    }

    /// Adds the last of the `stubs` that its tally counts.
    pub fn ending_in(self, stubs: &impl Stubs) -> io::Result<Self> {
        let last_stub =
            self.tally.count.checked_sub(1).map(|last| stubs.stub_at(last)).transpose()?;
        Ok(Self { last_stub, ..self })
    }

    /// As witnesses hold it.
    pub fn sign(&self, key: &HeadKey, id: &DeploymentId) -> Vec<u8> {
        Document::Milestone.sign(key, id, &postcard::to_stdvec(self).expect("it is plain data"))
    }

    /// `None` unless the ledger of `deployment` has signed it.
    pub fn verify(signed: &[u8], id: &DeploymentId, deployment: &Deployment) -> Option<Self> {
        let content = Document::Milestone.verify(signed, id, &deployment.head_key).ok()?;
        // One of 0.3.1 ends before the keepsake, and a zero there says that it has none.
        postcard::from_bytes(&[content, &[0]].concat()).ok()
    }

    /// `None` for a ledger that gives its keepers nothing yet.
    pub fn rank(&self) -> Option<Rank> {
        self.keepsake.as_ref()?.rank
    }

    /// Including those that no head holds yet. 0.3.1 does not say.
    pub fn deposits(&self) -> Option<u64> {
        self.keepsake.as_ref().map(|it| it.deposits)
    }

    /// Their number and their root.
    pub(crate) fn tree(&self) -> Option<(u64, Root)> {
        self.keepsake.as_ref().map(|it| (it.deposits, it.root))
    }

    /// As if it had those deposits.
    pub(crate) fn with_tree(mut self, (deposits, root): (u64, Root)) -> Self {
        self.keepsake = self.keepsake.map(|it| Keepsake { deposits, root, ..it });
        self
    }

    /// Whether it is of a restored ledger that has yet to take the keepers' lists, and so has revealed nothing.
    pub fn is_recovering(&self) -> bool {
        self.keepsake.is_some() && self.rank().is_none()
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
            _ if self.keepsake.is_none() && other.keepsake.is_some() => "an upgrade",
            _ if self.deposits() < other.deposits() => "a deposit",
            _ if self.map < other.map => TRAILED,
            _ if self.rank() < other.rank() => OUTRANKED,
            _ => return None,
        })
    }

    /// Two restores of one backup know nothing of each other, and their dates may have been wrong. But
    /// a restore ends above every version that the store nodes have held, so above an earlier one's first.
    fn replaces(&self, other: &Self) -> bool {
        self.forebears.contains(&other.history)
            || match (self.rank(), other.rank()) {
                // A second founding must not take the keepers' lists from the ledger that holds the money.
                _ if self.forebears.is_empty() && other.forebears.is_empty() => {
                    self.deposits() > Some(0) && other.deposits() == Some(0)
                }
                (Some((ours, _)), Some((theirs, _))) if ours != theirs => ours > theirs,
                _ if other.is_recovering() => false,
                _ => !self.is_restoring && !other.is_restoring && self.first_version > other.map,
            }
    }
}

impl State {
    /// As [`Milestone::lacks`]. The window and the trail also show what others have taken the place of.
    pub fn lacks(&self, other: &Milestone) -> Option<&'static str> {
        Milestone::of(self).lacks(other).or(match () {
            _ if self.history != other.history => None,
            _ if !self.has_passed(&other.head) => Some("a head"),
            _ if other.rank().is_some_and(|(began, _)| began != self.added.keeping.began) => {
                Some("a restore")
            }
            _ if other.step.is_some_and(|step| self.added.trail.contradicts(step)) => Some(TRAILED),
            _ => None,
        })
    }

    /// As [`Self::lacks`], and the lists show a deposit, a redemption or a step that others have outnumbered.
    pub fn lacks_in(
        &self,
        other: &Milestone,
        leaves: &impl Leaves,
        stubs: &impl Stubs,
        steps: &impl Steps,
    ) -> io::Result<Option<&'static str>> {
        let lost = self.lacks(other);
        // Lost money is the better thing to name. A mere restart raises the count of facts too, once for
        // each member that ends its own wait, so a lower count alone does not say what was lost.
        let has_same_beginning = other.rank().is_some_and(|it| it.0 == self.added.keeping.began);
        let is_vague = |it| it == TRAILED || it == OUTRANKED && has_same_beginning;
        if lost.is_some_and(|it| !is_vague(it)) || self.history != other.history {
            return Ok(lost);
        }
        if let Some(last) = other.last_stub
            && stubs.stub_at(other.tally.count - 1)? != last
        {
            return Ok(Some("a redemption or a void"));
        }
        let Some(Keepsake { deposits, root, step, .. }) = other.keepsake else { return Ok(lost) };
        if root != self.root_if_known(deposits).map_or_else(|| leaves.root_at(deposits), Ok)? {
            return Ok(Some("a deposit"));
        }
        Ok((!self.added.whole_trail.has_passed(step, steps)?).then_some(TRAILED).or(lost))
    }

    fn root_if_known(&self, size: u64) -> Option<Root> {
        let published = self.heads().find(|head| head.size == size).map(|head| head.root);
        published.or_else(|| (size == self.frontier.size()).then(|| self.frontier.root()))
    }

    /// Whether this is a restore that was given up for `other`, and lacks its deposits. Only their dates
    /// can say so, and a date may have been wrong. So that this halts no honest ledger for good, the other's
    /// must lie before `date`, which is the present: one more restore then comes after both.
    ///
    /// A snapshot soon meets a witness, so a ledger that has served for a while is left alone.
    pub fn was_given_up_for(&self, other: &Milestone, date: Duration) -> bool {
        let keeping = &self.added.keeping;
        let is_young = keeping.began > 0 && self.time < keeping.began_at + YOUNG_RESTORE_MS;
        (is_young || self.added.payouts.pause == Some(Pause::Restored))
            && self.first_version < other.first_version
            && u128::from(other.first_version) <= date.as_micros()
            && !other.is_recovering()
            && self.lacks_deposits_of(other)
    }

    fn lacks_deposits_of(&self, other: &Milestone) -> bool {
        other.deposits() > Some(self.frontier.size())
            || !self.heads().any(|own| own.root == other.head.root)
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::Element;
    use quietmeter_shardmap::Restoration;

    use super::*;
    use crate::memory::founded;

    /// A history that began at `first`, and whose restore has ended if it has come to a later version.
    fn history(history: u64, forebears: &[u64], first: Version, map: Version) -> Milestone {
        let (forebears, is_restoring) = (forebears.to_vec(), map == first);
        let founded = Milestone::of(&founded(3));
        Milestone {
            history,
            forebears,
            first_version: first,
            is_restoring,
            map,
            keepsake: None,
            ..founded
        }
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
        let mut ours = backup.clone().restored(1, &restoration).unwrap();
        let funded = |first| {
            let mut other = history(2, &[0], first, first + 9);
            (other.head.height, other.head.root) = (1, Root(Element::from(7u64)));
            other
        };
        for (date, gives_way) in [(500, false), (2000, true), (4000, false)] {
            assert_eq!(ours.was_given_up_for(&funded(date), now), gives_way, "{date}");
        }
        assert!(!ours.was_given_up_for(&history(2, &[0], 2000, 2009), now));
        let keepsake = Milestone::of(&backup).keepsake.map(|it| Keepsake { deposits: 1, ..it });
        let unpublished = Milestone { keepsake, ..history(2, &[0], 2000, 2009) };
        assert!(ours.was_given_up_for(&unpublished, now));
        ours.added.payouts.pause = None;
        assert!(!ours.was_given_up_for(&funded(2000), now));
    }
}
