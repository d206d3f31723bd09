//! What a device saves: one small record for each lane and purse, and one for the common purse.
//!
//! The common purse's record may be followed by its annex and strays, with a version byte of their own.
//!
//! During a crossing in parts, a record that says so is of version 2, so that no earlier release drops a room. That of
//! the common purse then ends with its [`Parts`].

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::closure::Closure;
use super::common::{COMMON, Common};
use super::encoding::{Damaged, decode, decode_first, encode};
use super::held::Held;
use super::lanes::{Lane, Place, keys};
use super::pages::Listed;
use super::repair::Sign;
use super::rooms::Parts;
use super::{Funds, Key, Purpose, PurseId, Purses, Scene, Setup};
use crate::Millis;

const WITH_ROOM: u8 = 2;

#[derive(Serialize, Deserialize)]
enum Record<'a> {
    Common(Cow<'a, Common>),
    Lane(Cow<'a, Lane>),
    Held(PurseId, Cow<'a, Held>),
    Closing(PurseId, Cow<'a, Closure>),
}

impl Record<'_> {
    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        let has_room = match self {
            Self::Common(common) => {
                bytes.extend(encode(&common.repair));
                let parts = Some(common.listing.parts()).filter(|it| *it != Parts::default());
                bytes.extend(parts.iter().flat_map(encode));
                parts.is_some()
            }
            Self::Lane(lane) => matches!(lane.tip.funds, Funds::Room(_)),
            Self::Held(..) | Self::Closing(..) => false,
        };
        if has_room {
            bytes[0] = WITH_ROOM;
        }
        bytes
    }

    fn read(bytes: &[u8]) -> Result<Self, Damaged> {
        let (mut record, rest) = match bytes.split_first() {
            Some((&WITH_ROOM, rest)) => {
                postcard::take_from_bytes(rest).map_err(|_| Damaged::Unreadable)?
            }
            _ => decode_first(bytes)?,
        };
        if let Self::Common(common) = &mut record
            && !rest.is_empty()
        {
            let (common, (more, parts)) = (common.to_mut(), decode_first(rest)?);
            common.repair = more;
            if bytes[0] == WITH_ROOM {
                common.listing.set_parts(decode(parts)?);
            }
        }
        Ok(record)
    }
}

impl Purses {
    /// A device as its records left it. With none it knows nothing, and goes by the pages.
    pub fn open(
        setup: Setup,
        scene: Scene,
        records: impl IntoIterator<Item = (Key, Vec<u8>)>,
        now: Millis,
    ) -> Result<Self, Damaged> {
        let mut purses = Self::new(setup, scene, now);
        for (key, bytes) in records {
            purses.last_key = purses.last_key.max(key);
            purses.load(key, Record::read(&bytes)?)?;
        }
        if !purses.is_whole() {
            return Err(Damaged::Unreadable);
        }
        purses.lanes.dirty.clear();
        purses.edit_common();
        // Nobody is waiting for these spends now, and they may have been accepted.
        let is_open = |lane: &&Lane| lane.open_attempts().any(|it| it.purpose != Purpose::Signed);
        for key in keys(purses.lanes.iter().filter(is_open)) {
            purses.doubt(key);
        }
        let is_filing = |lane: &Lane| {
            !lane.is_head() && lane.open_attempts().any(|it| it.purpose == Purpose::Page)
        };
        if purses.lanes.iter().any(is_filing) {
            purses.fall_behind();
        }
        purses.suspect_expired_lanes();
        purses.common.live.has_an_unlisted_purse = !purses.unlisted_purses().is_empty();
        Ok(purses)
    }

    /// Whether each lane has its purse, and each payout its lane.
    fn is_whole(&self) -> bool {
        let has_its_purse = |(place, _)| match place {
            Place::Held(purse) => self.held.contains_key(&purse),
            Place::Closing(purse) | Place::Returning(purse) => self.closings.contains_key(&purse),
            _ => true,
        };
        let payouts = BTreeSet::from_iter(self.lanes.at(Place::Payout).map(Lane::ticket));
        self.lanes.places().all(has_its_purse)
            && payouts.iter().eq(self.common.listing.payouts.keys())
    }

    fn load(&mut self, key: Key, record: Record) -> Result<(), Damaged> {
        let now = self.now;
        match record {
            Record::Common(common) if key == COMMON => self.common = common.into_owned(),
            Record::Lane(lane)
                if self.lanes.find(lane.ticket()).is_none() && self.lanes.get(key).is_none() =>
            {
                let mut lane = lane.into_owned();
                lane.attempts.iter_mut().for_each(|attempt| attempt.at = attempt.at.min(now));
                lane.live.used_at = now;
                self.lanes.insert(key, lane);
            }
            Record::Held(purse, held) => {
                let mut held = held.into_owned();
                (held.key, held.paged_at, held.used_at) =
                    (key, held.paged_at.min(now), held.used_at.min(now));
                self.held.insert(purse, held);
            }
            Record::Closing(purse, closure) => {
                self.closings.entry(purse).or_insert(closure.into_owned()).key = key;
            }
            _ => return Err(Damaged::Unreadable),
        }
        Ok(())
    }

    fn record(&self, key: Key, purse: Option<PurseId>) -> Option<Vec<u8>> {
        if key == COMMON {
            return Some(Record::Common(Cow::Borrowed(&self.common)).to_bytes());
        }
        let Some(purse) = purse else {
            return self.lanes.get(key).map(|it| Record::Lane(Cow::Borrowed(it)).to_bytes());
        };
        let held = self.held.get(&purse).filter(|it| it.key == key);
        let closure = self.closings.get(&purse).filter(|it| it.key == key);
        let held = held.map(|it| Record::Held(purse, Cow::Borrowed(it)));
        held.or(closure.map(|it| Record::Closing(purse, Cow::Borrowed(it)))).map(|it| it.to_bytes())
    }

    /// The records to write or delete, since the last call. Write each batch whole or not at all, and
    /// after all earlier ones.
    pub fn changes(&mut self) -> Vec<(Key, Option<Vec<u8>>)> {
        assert!(self.is_whole(), "these records would not open again");
        let lanes = std::mem::take(&mut self.lanes.dirty).into_iter().map(|key| (key, None));
        let dirty = std::mem::take(&mut self.dirty).into_iter().chain(lanes);
        dirty.map(|(key, purse)| (key, self.record(key, purse))).collect()
    }

    /// All records, as they are now.
    pub fn records(&self) -> Vec<(Key, Vec<u8>)> {
        let held = self.held.iter().map(|(id, it)| (it.key, Some(*id)));
        let closings = self.closings.iter().map(|(id, it)| (it.key, Some(*id)));
        let lanes = self.lanes.iter().map(|it| (it.key, None));
        let keys = lanes.chain(held).chain(closings).chain([(COMMON, None)]);
        keys.filter_map(|(key, purse)| Some((key, self.record(key, purse)?))).collect()
    }

    /// The first records of a new slot, from those of another: what that one knows of the common purse.
    pub fn seed(
        records: impl IntoIterator<Item = (Key, Vec<u8>)>,
    ) -> Result<Vec<(Key, Vec<u8>)>, Damaged> {
        let mut kept = Vec::new();
        for (key, bytes) in records {
            match Record::read(&bytes)? {
                Record::Common(_) => kept.push((key, bytes)),
                Record::Lane(mut lane) if matches!(lane.place, Place::Common | Place::Payout) => {
                    // Its spends are the other slot's, and so is any purse that they draw.
                    let had_some = !std::mem::take(&mut lane.to_mut().attempts).is_empty();
                    lane.to_mut().is_unchecked |= had_some;
                    kept.push((key, Record::Lane(lane).to_bytes()));
                }
                _ => {}
            }
        }
        Ok(kept)
    }

    /// Takes over the purses, own closings and open spends of a slot that no process has. Delete that slot once
    /// the next changes are synced.
    pub fn adopt(
        &mut self,
        records: impl IntoIterator<Item = (Key, Vec<u8>)>,
    ) -> Result<(), Damaged> {
        let setup = Setup { created: None, stays: false, patience: self.patience, seed: [0; 32] };
        let other = Self::open(setup, self.scene.clone(), records, self.now)?;
        // Its spends there would pass for this device's own, whose merges it knows both halves of.
        for (purse, _) in other.closings.iter().filter(|it| !it.1.is_own()) {
            if other.lanes.at(Place::Closing(*purse)).any(|it| !it.attempts.is_empty()) {
                self.lose(*purse);
                if self.closings.get(purse).is_some_and(|it| it.is_own()) {
                    self.discard(*purse);
                }
            }
        }
        // A closing that has yet to find its lanes knows less than their holder.
        for purse in other.held.keys() {
            if !self.has_lanes(*purse) {
                self.discard(*purse);
            }
        }
        let is_clear = |purse: &PurseId| {
            let mut lanes = other.lanes.at(Place::Held(*purse));
            !self.held.contains_key(purse)
                && !self.closings.contains_key(purse)
                && self.common.listing.purses.get(purse).is_none_or(|it| it.basis().is_none())
                && lanes.all(|it| !self.is_next(it.ticket()))
        };
        let taken = Vec::from_iter(other.held.keys().copied().filter(is_clear));
        for purse in &taken {
            let mut held = other.held[purse].clone();
            held.key = self.new_key();
            self.held.insert(*purse, held);
            self.edit_held(*purse);
        }
        let closings = other.closings.keys().copied().filter(|it| self.can_finish(*it, &other));
        let closings = Vec::from_iter(closings);
        for purse in &closings {
            let mut closure = other.closings[purse];
            closure.key = self.new_key();
            self.closings.insert(*purse, closure);
            self.dirty.insert(closure.key, Some(*purse));
        }
        for (purse, known) in &other.common.listing.purses {
            let listed = self.edit_common().listing.purses.get_mut(purse);
            if let Some(listed) = listed.filter(|it| known.bounds(it, &other.scene)) {
                listed.most =
                    listed.most.min(known.most).min(other.left_in(*purse).unwrap_or(u64::MAX));
            }
        }
        let mut given_up = BTreeMap::<_, Vec<_>>::new();
        for (purse, tip) in other.common.repair.strays().filter(|it| !self.is_on_a_lane(it.1)) {
            given_up.entry(purse).or_default().push(tip.clone());
        }
        for lane in other.lanes.iter() {
            let is_taken = match lane.place {
                Place::Held(purse) => taken.contains(&purse),
                Place::Closing(purse) | Place::Returning(purse) => closings.contains(&purse),
                _ => false,
            };
            if !is_taken
                && !matches!(lane.place, Place::Payout | Place::Loose)
                && !self.is_on_a_lane(&lane.tip)
            {
                given_up.entry(lane.place.purse()).or_default().push(lane.tip.clone());
            }
            if let Some(key) = self.lanes.find(lane.ticket()) {
                let unknown =
                    lane.attempts.iter().filter(|it| !self.has_saved(lane.ticket(), it.salt));
                let unknown = Vec::from_iter(unknown.cloned());
                if !unknown.is_empty() {
                    self.lanes.edit(key, |own| own.attempts.extend(unknown));
                    self.doubt(key);
                }
            } else if is_taken || !lane.attempts.is_empty() {
                let (key, place) =
                    (self.new_key(), if is_taken { lane.place } else { Place::Loose });
                self.lanes.insert(key, Lane { place, ..lane.clone() });
            }
        }
        self.edit_common().listing.allowances.learn_from(&other.common.listing.allowances);
        self.learn_payouts_from(&other.common);
        self.mind(Sign::Adopted(&other.common.repair, given_up));
        // This device may not have followed their draws yet.
        let tick = self.tick();
        self.catch_up(tick);
        self.take_in_returns();
        self.common.live.has_an_unlisted_purse = !self.unlisted_purses().is_empty();
        self.is_stirred = true;
        Ok(())
    }

    /// Takes in the records of the slots that running processes have. No count follows their purses (F15).
    pub fn run_beside(
        &mut self,
        records: impl IntoIterator<Item = (Key, Vec<u8>)>,
    ) -> Result<(), Damaged> {
        self.others.neighbours.clear();
        for (_, bytes) in records {
            self.others.neighbours.extend(match Record::read(&bytes)? {
                Record::Held(purse, _) => Some(purse),
                Record::Lane(lane)
                    if lane.attempts.iter().any(|it| it.purpose == Purpose::Draw) =>
                {
                    Some(lane.ticket())
                }
                _ => None,
            });
        }
        Ok(())
    }

    /// Whether this device can take over the `other` slot's closing of its own purse. A page that only this device
    /// knows may have listed what that has moved, which would then be in two places.
    fn can_finish(&self, purse: PurseId, other: &Self) -> bool {
        let closure = &other.closings[&purse];
        let is_listed = |it: &Listed| it.basis() == closure.basis;
        let knows_no_more = self.common.last.is_none_or(|(lineage, number)| {
            other.common.last.is_some_and(|it| it.0 == lineage && it.1 >= number)
        });
        let places = [Place::Closing(purse), Place::Returning(purse)];
        let mut lanes = places.into_iter().flat_map(|it| other.lanes.at(it));
        closure.is_own()
            && !self.held.contains_key(&purse)
            && !self.closings.contains_key(&purse)
            && (knows_no_more || self.common.listing.purses.get(&purse).is_some_and(is_listed))
            && lanes.all(|it| !self.is_next(it.ticket()))
    }
}
