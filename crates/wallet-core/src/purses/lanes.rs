//! All of a device's lanes, indexed so that paying for a call scans none of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Epoch, Money, Salt};
use serde::{Deserialize, Serialize};

use super::note::{Tip, lane_of};
use super::pace::{Backoff, Progress};
use super::{CallId, JobId, Key, Label, Purpose, PurseId, Scene, Tick};
use crate::{Millis, after, limits};

/// Which purse a lane is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Place {
    Common,
    /// It comes from this deposit of this amount, which no page lists yet. It pays only for pages (F2).
    Arriving(TicketId, Money),
    /// It has left this purse for the common one, and likewise.
    Returning(PurseId),
    /// A purse that this device pays calls from.
    Held(PurseId),
    Closing(PurseId),
    /// It is a payout's, which the common purse lists.
    Payout,
    /// Its money is followed elsewhere. It is kept until this device's spends of it are decided (F6).
    Loose,
    /// It was given up, and may hold money that no page leads to (F23).
    Stray,
}

impl Place {
    pub fn purse(self) -> Option<PurseId> {
        match self {
            Self::Held(purse) | Self::Closing(purse) | Self::Returning(purse) => Some(purse),
            _ => None,
        }
    }
}

/// A proof of a lane's ticket that may have left. The store may accept any one of them (C11).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub salt: Salt,
    pub state: Element,
    pub reserve: Money,
    /// The epoch that it is filed under, and the one in its proof (K3).
    pub epoch: Epoch,
    pub named: Epoch,
    pub purpose: Purpose,
    pub digest: Element,
    pub label: Label,
    pub at: Millis,
    /// Only gateways have had it, and each has refused it.
    pub is_refused: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Lane {
    pub place: Place,
    pub tip: Tip,
    pub attempts: Vec<Attempt>,
    /// Its ticket is barred, or was looked up, so that a call which it paid for would be linked to that.
    pub is_shown: bool,
    /// Its ticket may have been spent.
    pub is_unchecked: bool,
    #[serde(skip)]
    pub live: Live,
}

/// What is known of a lane only while the process runs.
#[derive(Clone, Debug, Default)]
pub(super) struct Live {
    pub job: Option<JobId>,
    /// The call that has it.
    pub call: Option<CallId>,
    /// The reserve of that call, or of its job, and since when it has had the lane.
    pub paying: Option<(Money, Millis)>,
    /// It is passed over for a while, after a failure or a look-up that found it running.
    pub pause: Backoff,
    pub is_running: bool,
    /// A spend of it has run into another copy's.
    pub has_collided: bool,
    /// It is arriving, and has made a spend that only a listed lane makes.
    pub seems_listed: bool,
    /// Its open calls are to be taken back.
    pub is_abandoned: bool,
    /// When it last became unchecked. A look-up that began earlier does not answer that.
    pub doubted: Tick,
    /// When the last look-up began that found the lane's end: a ticket that was unspent, or running.
    pub followed: Tick,
    /// When its hold's source was found to be unknown.
    pub source_missed: Option<Tick>,
    pub used_at: Millis,
    /// What its job's spend sends to tickets with homes.
    pub going_to_homes: u64,
    entry: Option<Entry>,
}

impl Live {
    /// For the lane's next ticket.
    pub fn after(&self, used_at: Millis, doubted: Tick) -> Self {
        Self { used_at, doubted, followed: self.followed, entry: self.entry, ..Self::default() }
    }
}

impl Lane {
    pub fn new(place: Place, tip: Tip, now: Millis) -> Self {
        let live = Live { used_at: now, ..Live::default() };
        Self { place, tip, attempts: Vec::new(), is_shown: false, is_unchecked: false, live }
    }

    pub fn ticket(&self) -> TicketId {
        self.tip.ticket()
    }

    pub fn value(&self) -> u64 {
        self.tip.value()
    }

    /// 0 for none.
    pub fn home(&self) -> u64 {
        self.tip.funds.home()
    }

    /// The most of its money that depends on a home, now or once its job has ended.
    pub fn at_homes(&self) -> u64 {
        if self.home() == 0 { self.live.going_to_homes } else { self.value() }
    }

    pub fn is_head(&self) -> bool {
        matches!(self.place, Place::Held(id) | Place::Closing(id) if id == lane_of(self.ticket()))
    }

    pub fn open_attempts(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| !attempt.is_refused)
    }

    pub fn open_calls(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.open_attempts().filter(|attempt| attempt.purpose.is_call())
    }

    /// The most that it can still add to the charges for calls.
    pub fn reserved(&self) -> u64 {
        let reserves = self.open_calls().map(|attempt| attempt.reserve);
        reserves.chain(self.live.paying.map(|it| it.0)).max().map_or(0, Money::nanos)
    }

    pub fn is_busy(&self) -> bool {
        self.live.job.is_some() || self.live.call.is_some()
    }

    /// Whether a spend that someone else sends may still be on its way.
    pub fn is_promised(&self) -> bool {
        !self.live.is_abandoned && self.open_attempts().any(|it| it.purpose == Purpose::Signed)
    }

    /// How long its open calls have, once no call attends to them.
    fn time_to_arrive(&self) -> Duration {
        if self.is_promised() { limits::ABANDONED } else { limits::GIVEN_UP }
    }

    /// Whether it has only calls open that this device has given up, and that a look-up has not found.
    pub fn has_a_lost_call(&self) -> bool {
        let is_own = |it: &Attempt| it.purpose == Purpose::Call;
        self.live.is_abandoned
            && self.is_still()
            && self.open_calls().next().is_some()
            && self.open_calls().all(is_own)
    }

    /// Whether nothing is under way or unknown, but perhaps a hold.
    pub fn is_still(&self) -> bool {
        !(self.is_busy() || self.live.pause.is_on() || self.is_unchecked || self.is_promised())
    }

    /// Whether a built-in call can spend it now.
    pub fn is_free(&self, scene: &Scene) -> bool {
        let born = self.tip.born();
        self.is_still() && self.tip.hold.is_none() && born <= scene.epoch && scene.is_alive(born)
    }

    /// Whether it is free, and holds more than a merge costs.
    pub fn is_movable(&self, scene: &Scene) -> bool {
        self.is_free(scene) && scene.is_worth_moving(&self.tip)
    }

    /// Whether a paid call could show its note (N14).
    pub fn is_plain(&self, scene: &Scene) -> bool {
        self.tip.incoming.is_none() && !self.is_shown && scene.is_fresh(self.tip.born())
    }

    /// How soon it will be free, but for the source of a hold.
    pub fn progress(&self, scene: &Scene) -> Progress {
        if self.live.paying.is_some() || self.live.is_running {
            Progress::Blocked
        } else if self.is_busy() || self.live.pause.is_on() || self.is_unchecked {
            Progress::Working
        } else if self.is_promised() || self.tip.born() > scene.epoch {
            Progress::Blocked
        } else if scene.is_alive(self.tip.born()) {
            Progress::working_if(self.tip.hold.is_some())
        } else {
            Progress::working_if(scene.is_beyond_recall(self.tip.born()))
        }
    }

    fn entry(&self, scene: &Scene) -> Entry {
        let pays_calls = matches!(self.place, Place::Held(_))
            && !self.is_head()
            && self.is_free(scene)
            && scene.is_current(self.tip.born());
        let is_at_hand = !self.is_busy() && !self.live.pause.is_on();
        let has_a_call_out = self.open_calls().next().is_some();
        let needs_attention = self.is_unchecked
            || self.tip.hold.is_some()
            || scene.is_beyond_recall(self.tip.born()) && self.place != Place::Payout
            || if has_a_call_out { self.live.is_abandoned } else { self.place == Place::Loose };
        let shelf = match pays_calls {
            true if scene.homes.avoids(self.home()) => Some(Shelf::Aside),
            true if !self.attempts.is_empty() || !self.is_plain(scene) => Some(Shelf::Dull),
            true if self.home() == 0 && scene.homes.are_in_use() => Some(Shelf::Spare),
            true => Some(Shelf::Ready),
            false => None,
        };
        let abandoned = self.open_calls().next_back().filter(|_| !self.live.is_abandoned);
        let abandoned = abandoned.map(|attempt| after(attempt.at, self.time_to_arrive()));
        let offered = self.attempts.first().map(|it| it.digest).filter(|digest| {
            let is_it = |it: &Attempt| it.purpose.is_call() && it.digest == *digest;
            shelf == Some(Shelf::Dull) && self.attempts.iter().all(is_it)
        });
        Entry {
            place: self.place,
            ticket: self.ticket(),
            value: self.value(),
            at_homes: self.at_homes(),
            reserved: self.reserved(),
            is_paying: self.live.paying.is_some(),
            shelf,
            offered,
            source: self.tip.hold.map(|source| source.ticket),
            needs_attention: is_at_hand && needs_attention,
            alarm: self.live.pause.until().or(abandoned).filter(|_| !self.is_busy()),
        }
    }
}

/// The free lanes of held purses, but for their heads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shelf {
    /// It can pay for any call.
    Ready,
    /// It can too, but has no home while there are homes, so its call would wait for a far region.
    Spare,
    /// It needs a built-in call first.
    Dull,
    /// Its home has failed or is closed.
    Aside,
}

/// Where a lane stands in the indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    place: Place,
    ticket: TicketId,
    value: u64,
    at_homes: u64,
    reserved: u64,
    is_paying: bool,
    shelf: Option<Shelf>,
    /// The request that all of its attempts were for.
    offered: Option<Element>,
    source: Option<TicketId>,
    needs_attention: bool,
    alarm: Option<Millis>,
}

impl Entry {
    fn locked_in_vain(&self) -> u64 {
        if self.reserved > 0 { self.value.saturating_sub(self.reserved) } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sum {
    pub lanes: usize,
    pub value: u64,
    pub at_homes: u64,
}

#[derive(Clone, Debug, Default)]
struct Index {
    by_ticket: BTreeMap<TicketId, Key>,
    by_place: BTreeSet<(Place, Key)>,
    sums: BTreeMap<Place, Sum>,
    shelves: [BTreeSet<(u64, Key)>; 4],
    offered: BTreeSet<(Element, Key)>,
    holds: BTreeSet<(TicketId, Key)>,
    attention: BTreeSet<Key>,
    alarms: BTreeSet<(Millis, Key)>,
    reserved: u64,
    locked_in_vain: u64,
    paying: usize,
}

fn swap<T: Ord>(set: &mut BTreeSet<T>, old: Option<T>, new: Option<T>) {
    if old != new {
        old.map(|old| set.remove(&old));
        set.extend(new);
    }
}

impl Index {
    fn replace(&mut self, key: Key, old: Option<Entry>, new: Option<Entry>) {
        if old == new {
            return;
        }
        if old.map(|it| it.ticket) != new.map(|it| it.ticket) {
            old.map(|old| self.by_ticket.remove(&old.ticket));
            let twin = new.and_then(|new| self.by_ticket.insert(new.ticket, key));
            assert!(twin.is_none(), "a ticket is on one lane, or its money would count twice");
        }
        swap(&mut self.by_place, old.map(|it| (it.place, key)), new.map(|it| (it.place, key)));
        for shelf in [Shelf::Ready, Shelf::Spare, Shelf::Dull, Shelf::Aside] {
            let on =
                |it: Option<Entry>| Some((it.filter(|it| it.shelf == Some(shelf))?.value, key));
            swap(&mut self.shelves[shelf as usize], on(old), on(new));
        }
        let offered = |it: Option<Entry>| Some((it?.offered?, key));
        swap(&mut self.offered, offered(old), offered(new));
        let hold = |it: Option<Entry>| Some((it?.source?, key));
        swap(&mut self.holds, hold(old), hold(new));
        let attention = |it: Option<Entry>| it?.needs_attention.then_some(key);
        swap(&mut self.attention, attention(old), attention(new));
        let alarm = |it: Option<Entry>| Some((it?.alarm?, key));
        swap(&mut self.alarms, alarm(old), alarm(new));
        if let Some(new) = new {
            let sum = self.sums.entry(new.place).or_default();
            (sum.lanes, sum.value) = (sum.lanes + 1, sum.value + new.value);
            sum.at_homes += new.at_homes;
            self.reserved += new.reserved;
            self.locked_in_vain += new.locked_in_vain();
            self.paying += usize::from(new.is_paying);
        }
        if let Some(old) = old {
            let sum = self.sums.get_mut(&old.place).expect("it was counted");
            (sum.lanes, sum.value) = (sum.lanes - 1, sum.value - old.value);
            sum.at_homes -= old.at_homes;
            if sum.lanes == 0 {
                self.sums.remove(&old.place);
            }
            self.reserved -= old.reserved;
            self.locked_in_vain -= old.locked_in_vain();
            self.paying -= usize::from(old.is_paying);
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Lanes {
    all: BTreeMap<Key, Lane>,
    index: Index,
    /// What the indexes were made for.
    scene: Scene,
    /// The lanes whose records have changed.
    pub dirty: BTreeSet<Key>,
}

impl std::ops::Index<Key> for Lanes {
    type Output = Lane;

    fn index(&self, key: Key) -> &Lane {
        &self.all[&key]
    }
}

impl Lanes {
    pub fn new(scene: Scene) -> Self {
        Self { all: BTreeMap::new(), index: Index::default(), scene, dirty: BTreeSet::new() }
    }

    pub fn observe(&mut self, scene: Scene) {
        let is_later = scene.epoch > self.scene.epoch;
        self.scene = scene;
        for key in Vec::from_iter(self.all.keys().copied()) {
            let is_late = self.is_too_late(&self[key]);
            self.touch(key, |live| {
                live.is_abandoned |= is_late;
                live.is_running &= !is_later;
            });
        }
    }

    /// Whether gateways would refuse its open calls by now.
    fn is_too_late(&self, lane: &Lane) -> bool {
        let last = lane.open_calls().map(|attempt| attempt.epoch).max();
        last.is_some_and(|epoch| {
            self.scene.epoch > epoch.saturating_add(1)
                || self.scene.generation() > self.scene.schedule.of(epoch)
        })
    }

    pub fn insert(&mut self, key: Key, mut lane: Lane) {
        (lane.live.entry, lane.live.is_abandoned) = (None, self.is_too_late(&lane));
        assert!(self.all.insert(key, lane).is_none(), "keys are not used twice");
        self.edit(key, |_| ());
    }

    pub fn remove(&mut self, key: Key) -> Lane {
        let lane = self.all.remove(&key).expect("the caller has just seen it");
        self.index.replace(key, lane.live.entry, None);
        self.dirty.insert(key);
        lane
    }

    /// Changes what is saved of a lane.
    pub fn edit<T>(&mut self, key: Key, change: impl FnOnce(&mut Lane) -> T) -> T {
        self.dirty.insert(key);
        self.change(key, change)
    }

    /// Changes what is not saved.
    pub fn touch<T>(&mut self, key: Key, change: impl FnOnce(&mut Live) -> T) -> T {
        self.change(key, |lane| change(&mut lane.live))
    }

    fn change<T>(&mut self, key: Key, change: impl FnOnce(&mut Lane) -> T) -> T {
        let lane = self.all.get_mut(&key).expect("the caller has just seen it");
        let (old, result) = (lane.live.entry, change(lane));
        lane.live.entry = Some(lane.entry(&self.scene));
        self.index.replace(key, old, lane.live.entry);
        result
    }

    pub fn get(&self, key: Key) -> Option<&Lane> {
        self.all.get(&key)
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key, &Lane)> {
        self.all.iter().map(|(key, lane)| (*key, lane))
    }

    pub fn find(&self, ticket: TicketId) -> Option<Key> {
        self.index.by_ticket.get(&ticket).copied()
    }

    /// The lane in `place` that `ticket` is on, or will be.
    pub fn leading_to(&self, ticket: TicketId, place: Place) -> Option<Key> {
        let earlier = self.index.by_ticket.range(lane_of(ticket)..=ticket);
        earlier.map(|(_, key)| *key).find(|key| self[*key].place == place)
    }

    pub fn head_of(&self, purse: PurseId, place: Place) -> Option<Key> {
        let own = self.index.by_ticket.range(purse..).take_while(|it| lane_of(*it.0) == purse);
        own.map(|(_, key)| *key).find(|key| self[*key].place == place)
    }

    pub fn at(&self, place: Place) -> impl Iterator<Item = (Key, &Lane)> + Clone {
        let keys = self.index.by_place.range((place, Key::MIN)..=(place, Key::MAX));
        keys.map(|(_, key)| (*key, &self[*key]))
    }

    pub fn keys_at(&self, place: Place) -> Vec<Key> {
        self.at(place).map(|(key, _)| key).collect()
    }

    pub fn tips_at(&self, place: Place) -> Vec<Tip> {
        self.at(place).map(|(_, lane)| lane.tip.clone()).collect()
    }

    pub fn sum(&self, place: Place) -> Sum {
        self.index.sums.get(&place).copied().unwrap_or_default()
    }

    /// The places that have lanes.
    pub fn places(&self) -> impl Iterator<Item = (Place, Sum)> {
        self.index.sums.iter().map(|(place, sum)| (*place, *sum))
    }

    /// The values and keys of the lanes on a shelf that hold at least `least`, smallest first.
    pub fn shelf(&self, shelf: Shelf, least: u64) -> impl DoubleEndedIterator<Item = (u64, Key)> {
        self.index.shelves[shelf as usize].range((least, Key::MIN)..).copied()
    }

    /// Those that can pay for a call of `need` at once: first those with homes, each kind smallest first.
    pub fn fitting(&self, need: u64) -> impl DoubleEndedIterator<Item = (u64, Key)> {
        self.shelf(Shelf::Ready, need).chain(self.shelf(Shelf::Spare, need))
    }

    /// The free lanes that gateways have seen with this request, and with no other.
    pub fn offered_for(&self, digest: Element) -> impl Iterator<Item = Key> {
        self.index.offered.range((digest, Key::MIN)..=(digest, Key::MAX)).map(|(_, key)| *key)
    }

    pub fn held_for(&self, source: TicketId) -> Vec<Key> {
        let held = self.index.holds.range((source, Key::MIN)..=(source, Key::MAX));
        held.map(|(_, key)| *key).collect()
    }

    pub fn needing_attention(&self) -> Vec<Key> {
        self.index.attention.iter().copied().collect()
    }

    /// When lanes' pauses end, or their open calls are taken back. The earliest comes first.
    pub fn alarms(&self) -> impl Iterator<Item = (Millis, Key)> {
        self.index.alarms.iter().copied()
    }

    /// The reserves of all open calls.
    pub fn reserved(&self) -> u64 {
        self.index.reserved
    }

    /// What the lanes of those calls hold beyond that. Nothing can spend it until they end.
    pub fn locked_in_vain(&self) -> u64 {
        self.index.locked_in_vain
    }

    /// The lanes that calls have.
    pub fn paying(&self) -> usize {
        self.index.paying
    }
}
