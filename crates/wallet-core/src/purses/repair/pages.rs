//! Getting over pages that a reopened store has forgotten (F22).

use crate::purses::lanes::Place;
use crate::purses::pace::Progress;
use crate::purses::search::{Found, Subject};
use crate::purses::{Key, PageId, Purses, Tick};

/// The pages that one renewal files again. A provider could deny any number, for their fees.
const MOST_REFILED: u8 = 8;

/// A search for the newest page as the secret alone would make it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Audit {
    /// When its renewal began.
    since: Tick,
    refiled: u8,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    Due,
    /// It should reach the page with this lineage and number.
    Searching(u64, u64),
    /// It stopped before this one.
    Gap(u64, u64),
    #[default]
    Over,
}

impl Purses {
    /// For a spend that nobody else could get past if the store forgot it, or one before it.
    pub(super) fn mark_fragile(&mut self, place: Place) {
        if matches!(place, Place::Common | Place::Held(_))
            && !self.common.repair.fragile.contains(&place)
        {
            self.edit_repair().fragile.insert(place);
        }
    }

    /// Whether a renewal is under way that has yet to put such spends behind a page.
    pub(in crate::purses) fn needs_a_page(&self, place: Place) -> bool {
        self.common.repair.fragile.contains(&place) && self.renewing_since().is_some()
    }

    /// Sees to it that the secret alone finds the newest page that this device knows.
    pub(in crate::purses) fn audit_pages(&mut self, since: Tick) -> Progress {
        let is_busy = self.is_filing_common() || self.searches.contains_key(&Subject::Common);
        let audit = &mut self.common.repair.audit;
        if audit.since < since {
            *audit = Audit { since, refiled: 0, stage: Stage::Due };
        }
        match (audit.stage, self.common.last) {
            (Stage::Over, _) | (_, None) => return Progress::Done,
            _ if is_busy => {}
            (Stage::Due | Stage::Searching(..), Some((lineage, number))) => {
                audit.stage = Stage::Searching(lineage, number);
                self.search(Subject::Common);
            }
            (Stage::Gap(lineage, number), _) => {
                let (id, epoch) = (PageId::Common { lineage, number }, self.scene.epoch);
                let Some(filing) = self.file_a_copy(id, epoch, (lineage, number, epoch)) else {
                    return Progress::Done;
                };
                if self.is_filing_common() {
                    let audit = &mut self.common.repair.audit;
                    (audit.stage, audit.refiled) = (Stage::Due, audit.refiled + 1);
                }
                return filing;
            }
        }
        Progress::Working
    }

    pub(in crate::purses) fn is_auditing(&self) -> bool {
        matches!(self.common.repair.audit.stage, Stage::Searching(..))
    }

    /// Takes in the end of a search that began at the signposts.
    pub(super) fn audited(&mut self, found: Option<&Found>) {
        let audit = &mut self.common.repair.audit;
        let Stage::Searching(own, last) = audit.stage else { return };
        audit.stage = Stage::Over;
        match found.map(|it| it.id) {
            Some(PageId::Common { lineage, number }) if lineage == own => {
                if number < last && audit.refiled < MOST_REFILED {
                    audit.stage = Stage::Gap(lineage, number + 1);
                }
            }
            Some(_) => {}
            None => self.edit_common().signposted = None,
        }
    }

    /// For an arriving or returning lane that has made a spend which only a listed one makes. If the newest page has been read
    /// since that was first seen, the page that listed it is forgotten. Whether it now counts as listed.
    pub(in crate::purses) fn list_if_forgotten(&mut self, key: Key) -> bool {
        let place = self.lanes[key].place;
        let was_seen =
            self.lanes.touch(key, |live| std::mem::replace(&mut live.seems_listed, true));
        if !was_seen || self.common.is_behind {
            self.fall_behind();
            return false;
        }
        if let Place::Arriving(deposit, leaf) = place {
            self.edit_common().listing.leaves.insert(deposit, leaf);
        }
        for key in self.lanes.keys_at(place) {
            self.lanes.move_to(key, Place::Common);
            self.doubt(key);
        }
        true
    }
}
