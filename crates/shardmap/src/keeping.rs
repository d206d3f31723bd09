//! What keeps the map true when every disk of the ledger goes back to an earlier state (M2 to M5).
//!
//! Shard 0's nodes halt a ledger that has lost a change which they have *kept*. So a rollback that goes
//! unnoticed loses only changes that were not kept yet, and none of those lets another disk vote.
//! The ledger then goes on by another way, under versions that the lost changes cannot have had.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{GAPS, UNKEPT_CHANGES, VERSION_BITS};
use crate::{Bench, Command, NodeId, Refusal, ShardId, ShardMap, Version};

/// Where a map comes from. Every copy has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The version with which the last restore began.
    restored: Version,
    /// Changes up to this version are kept. `None` until shard 0's nodes first keep one, which those of
    /// 0.3.1 cannot. Until then nothing waits for them.
    kept: Option<Version>,
    /// The versions that were skipped after each of the latest restarts of the whole ledger.
    gaps: Vec<Range<Version>>,
}

/// A change of one shard that lets another disk vote (M4).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Admission {
    Open,
    Move { from: NodeId, to: NodeId },
    Return(NodeId),
    Reopen { lost: Vec<NodeId> },
}

/// The one admission that each shard may wait for, with the version that announced it.
pub(crate) type Announcements = BTreeMap<ShardId, (Version, Admission)>;

impl Lineage {
    pub(crate) fn restored(&self, version: Version) -> Self {
        Self { restored: version, kept: self.kept.map(|_| version), gaps: Vec::new() }
    }

    /// A restore hears every node before it opens a shard, so its starts need no keeper.
    pub(crate) fn count_as_kept(&mut self, version: Version) {
        self.kept = self.kept.map(|_| version);
    }
}

impl ShardMap {
    /// What a watcher needs besides the map or its [`Delta`](crate::Delta).
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// A watcher's copy, with what came beside it.
    pub fn attested(self, lineage: Lineage, milestone: Arc<[u8]>) -> Self {
        Self { lineage, milestone: Some(milestone), ..self }
    }

    /// The signed milestone that a watcher's copy came with. It is shown when asking for the next (M2).
    pub fn milestone(&self) -> Option<&[u8]> {
        self.milestone.as_deref()
    }

    /// Whether no rollback can undo the change that made `version` and go unnoticed.
    pub fn is_kept(&self, version: Version) -> bool {
        self.lineage.kept.is_none_or(|kept| version <= kept)
    }

    /// Whether a change that made `version` was lost in a rollback, so that this map is a fork of its (M2).
    pub fn has_skipped(&self, version: Version) -> bool {
        self.lineage.gaps.iter().any(|gap| gap.contains(&version))
    }

    /// Whether `version` lies in this map's past, or ahead of it with no restart of the ledger between (M2).
    pub fn is_in_line_with(&self, version: Version) -> bool {
        version < self.version + UNKEPT_CHANGES && !self.has_skipped(version)
    }

    /// Whether the ledger has been restored since `version`.
    pub fn was_restored_since(&self, version: Version) -> bool {
        version < self.lineage.restored
    }

    /// Whether a restarted ledger's leap has yet to be kept. Until then the map is neither changed nor
    /// served, or a second rollback would hand out the same versions again (M3).
    pub fn is_resuming(&self) -> bool {
        self.lineage.gaps.last().is_some_and(|gap| !self.is_kept(gap.end))
    }

    /// Whether a change of `shard` has been announced, and not yet made.
    pub fn is_announced(&self, shard: ShardId) -> bool {
        self.announcements.contains_key(&shard)
    }

    /// Whether a change after `version` waits for a [`Command::Keep`].
    pub fn awaits_keeping_since(&self, version: Version) -> bool {
        self.awaits_keeping(version.max(self.lineage.kept.unwrap_or(self.version)), self.version)
    }

    /// Keeping raises the version too, so it would never end if every change waited for it.
    fn awaits_keeping(&self, after: Version, up_to: Version) -> bool {
        let views =
            self.all_shards().map(|(_, shard)| shard.view_number).chain(self.changes_of_list());
        let starts = self.nodes.iter().map(|node| node.incarnation).chain(views);
        let announcements = self.announcements.values().map(|(made, _)| *made);
        let leaps = self.lineage.gaps.iter().map(|gap| gap.end);
        up_to >= after + UNKEPT_CHANGES / 8
            || starts.chain(announcements).chain(leaps).any(|made| after < made && made <= up_to)
    }

    /// Turns away what must wait for shard 0's nodes.
    pub(crate) fn check_unkept(&self, command: &Command) -> Result<(), Refusal> {
        let resumed = self.lineage.gaps.last().map_or(0, |gap| gap.end);
        let unkept = self.lineage.kept.map_or(0, |kept| self.version - kept.max(resumed));
        let waits = match command {
            // No epoch begins until the last one is kept, so horizons cannot pile up.
            Command::Keep(_) | Command::Resume(_) | Command::AnnounceHorizon(_) => false,
            Command::AnnounceHomeHorizon(_) | Command::RecallHomes(_) => false,
            _ if command.only_describes() => unkept >= UNKEPT_CHANGES * 3 / 4,
            _ => self.is_resuming() || unkept >= UNKEPT_CHANGES / 2,
        };
        if waits { Err(Refusal::Unkept) } else { Ok(()) }
    }

    /// Announces an admission whose conditions hold in the shard's view. Returns whether that is news.
    ///
    /// A shard has one at a time, so a rollback cannot bring about two in another order.
    pub(crate) fn announce(&mut self, id: ShardId, admission: Admission, next: Version) -> bool {
        if self.is_kept(next) {
            self.admit(id, &admission, next);
        } else if self.is_announced(id) {
            return false;
        } else {
            self.announcements.insert(id, (next, admission));
        }
        true
    }

    /// An admission that is safe in one view may break the fault budget in the next. A rollback can bring
    /// back one that has lapsed, but only together with the view in which it was safe.
    pub(crate) fn drop_lapsed_announcements(&mut self) {
        let mut announcements = std::mem::take(&mut self.announcements);
        announcements
            .retain(|id, (made, _)| self.shard(*id).is_some_and(|it| it.view_number < *made));
        self.announcements = announcements;
    }

    pub(crate) fn keep(&mut self, version: Version, next: Version) -> bool {
        let version = version.min(self.version);
        if self.lineage.kept.is_some_and(|kept| !self.awaits_keeping(kept, version)) {
            return false;
        }
        self.lineage.kept = Some(version);
        let due = self.announcements.extract_if(.., |_, (made, _)| *made <= version);
        for (id, (_, admission)) in due.collect::<Vec<_>>() {
            self.admit(id, &admission, next);
        }
        true
    }

    /// It has no conditions, so every fork that has the announcement makes the change.
    fn admit(&mut self, id: ShardId, admission: &Admission, next: Version) {
        let shard = self.shard_mut(id).expect("an announcement goes with its home");
        match admission {
            Admission::Open => (shard.open, shard.changed) = (true, next),
            Admission::Move { from, to } => self.give_seat(id, *from, *to, next),
            Admission::Return(node) => {
                shard.seat_mut(*node).expect("the view is the announcement's").bench =
                    Bench::Active;
                shard.change_view(next);
            }
            Admission::Reopen { lost } => shard.seat_anew(lost, next),
        }
    }

    /// Returns the version to go on from. Lost changes lie in the first half of the gap, so no map that
    /// has one [is in line with](Self::is_in_line_with) a version beyond it.
    pub(crate) fn leap(&mut self, at_least: Version, next: Version) -> Option<Version> {
        self.lineage.kept?;
        // A date that is centuries ahead must leave room for later versions.
        let at_least = at_least.min(1 << (VERSION_BITS - 2));
        let (gaps, end) = (&mut self.lineage.gaps, at_least.max(next + 2 * UNKEPT_CHANGES));
        gaps.push(next..end);
        gaps.drain(..gaps.len().saturating_sub(GAPS));
        Some(end)
    }
}
