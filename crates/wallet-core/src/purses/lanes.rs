//! All of a device's lanes, indexed so that paying for a call scans none of them.
//!
//! A lane's money changes only by a spend or by the transfer that it was held for, and it changes purses only as F2 and
//! F5 allow. Each of those has a method here, and every other change is asserted to leave the money as it was.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Epoch, Money, Salt};
use serde::{Deserialize, Serialize};

use super::note::{Notes, Tip, Transfer, lane_of};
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
    #[serde(skip)]
    pub key: Key,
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

impl Lane {
    pub fn new(place: Place, tip: Tip, now: Millis) -> Self {
        let live = Live { used_at: now, ..Live::default() };
        let (key, attempts, is_shown, is_unchecked) = Default::default();
        Self { key, place, tip, attempts, is_shown, is_unchecked, live }
    }

    pub fn born(&self) -> Epoch {
        self.tip.born()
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
        let born = self.born();
        self.is_still() && self.tip.hold.is_none() && born <= scene.epoch && scene.is_alive(born)
    }

    /// Whether it is free, and holds more than a merge costs.
    pub fn is_movable(&self, scene: &Scene) -> bool {
        self.is_free(scene) && scene.is_worth_moving(&self.tip)
    }

    /// Whether a paid call could show its note (N14).
    pub fn is_plain(&self, scene: &Scene) -> bool {
        self.tip.incoming.is_none() && !self.is_shown && scene.is_fresh(self.born())
    }

    /// How soon it will be free, but for the source of a hold.
    pub fn progress(&self, scene: &Scene) -> Progress {
        if self.live.paying.is_some() || self.live.is_running {
            Progress::Blocked
        } else if self.is_busy() || self.live.pause.is_on() || self.is_unchecked {
            Progress::Working
        } else if self.is_promised() || self.born() > scene.epoch {
            Progress::Blocked
        } else if scene.is_alive(self.born()) {
            Progress::working_if(self.tip.hold.is_some())
        } else {
            Progress::working_if(scene.is_beyond_recall(self.born()))
        }
    }

    fn entry(&self, scene: &Scene) -> Entry {
        let pays_calls = matches!(self.place, Place::Held(_))
            && !self.is_head()
            && self.is_free(scene)
            && scene.is_current(self.born());
        let is_at_hand = !self.is_busy() && !self.live.pause.is_on();
        let has_a_call_out = self.open_calls().next().is_some();
        let needs_attention = self.is_unchecked
            || self.tip.hold.is_some()
            || scene.is_beyond_recall(self.born()) && self.place != Place::Payout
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    shelves: BTreeSet<(Shelf, u64, Key)>,
    offered: BTreeSet<(Element, Key)>,
    holds: BTreeSet<(TicketId, Key)>,
    attention: BTreeSet<Key>,
    alarms: BTreeSet<(Millis, Key)>,
    reserved: u64,
    locked_in_vain: u64,
    paying: usize,
}

fn swap<T: Ord>(
    set: &mut BTreeSet<T>,
    both: [Option<Entry>; 2],
    item: impl Fn(Entry) -> Option<T>,
) {
    let [old, new] = both.map(|it| it.and_then(&item));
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
        let both = [old, new];
        swap(&mut self.by_place, both, |it| Some((it.place, key)));
        swap(&mut self.shelves, both, |it| Some((it.shelf?, it.value, key)));
        swap(&mut self.offered, both, |it| Some((it.offered?, key)));
        swap(&mut self.holds, both, |it| Some((it.source?, key)));
        swap(&mut self.attention, both, |it| it.needs_attention.then_some(key));
        swap(&mut self.alarms, both, |it| Some((it.alarm?, key)));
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

pub(super) fn keys<'a>(lanes: impl Iterator<Item = &'a Lane>) -> Vec<Key> {
    lanes.map(|lane| lane.key).collect()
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
        for key in keys(self.iter()) {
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
        (lane.key, lane.live.entry, lane.live.is_abandoned) = (key, None, self.is_too_late(&lane));
        assert!(self.all.insert(key, lane).is_none(), "keys are not used twice");
        self.rewrite(key, |_| ());
    }

    pub fn remove(&mut self, key: Key) -> Lane {
        let lane = self.all.remove(&key).expect("the caller has just seen it");
        self.index.replace(key, lane.live.entry, None);
        self.dirty.insert(key);
        lane
    }

    /// For a spend of this device's that was charged `charge`, and gave these `notes`.
    pub fn assert_conserved(&self, key: Key, charge: Money, notes: &Notes) {
        assert_eq!(self[key].value(), charge.nanos() + notes.total(), "a spend conserves money");
    }

    /// Gives a lane its next ticket. Unless that `is_sure` to be unspent, it is in doubt from `tick` on.
    pub fn advance(&mut self, key: Key, tip: Tip, is_sure: bool, tick: Tick) {
        self.rewrite(key, |lane| {
            assert_eq!(
                Some(tip.ticket()),
                lane.ticket().next(),
                "a lane's spends are in one order"
            );
            assert!(lane.attempts.is_empty(), "no spend of the next ticket has been made");
            let Live { used_at, followed, entry, .. } = lane.live;
            (lane.tip, lane.is_shown, lane.is_unchecked) = (tip, false, !is_sure);
            lane.live = Live { used_at, doubted: tick, followed, entry, ..Live::default() };
        });
    }

    /// Frees a lane that is held for a merge, with the `transfer` if its source has sent one.
    pub fn end_hold(&mut self, key: Key, transfer: Option<Transfer>) {
        self.rewrite(key, |lane| {
            if lane.tip.hold.take().is_some() {
                let is_its_own = transfer.as_ref().is_none_or(|it| it.to == lane.ticket());
                assert!(is_its_own, "a transfer counts only beside its ticket (N4)");
                (lane.tip.incoming, lane.live.source_missed) = (transfer, None);
                lane.live.pause = Backoff::default();
            }
        });
    }

    /// For a lane whose ticket turns up again, in `place`. That `tip` may know how its hold has ended.
    pub fn meet_again(&mut self, key: Key, place: Place, tip: Tip) {
        self.rewrite(key, |lane| {
            assert_eq!(tip.ticket(), lane.ticket(), "it is the same lane");
            lane.place = place;
            if lane.tip.hold.is_some() && (lane.live.job.is_none() || tip.incoming.is_some()) {
                lane.tip = tip;
            }
        });
    }

    /// Takes a lane to where a closing or a page puts it, or gives it up.
    pub fn move_to(&mut self, key: Key, place: Place) {
        use Place::{Arriving, Closing, Common, Held, Loose, Returning};
        let may_go = match (self[key].place, place) {
            (Held(purse), Closing(it)) => purse == it,
            (Arriving(..) | Returning(_) | Loose, Common) | (_, Loose) => true,
            _ => false,
        };
        assert!(may_go, "no copy of the wallet would find its money there");
        self.rewrite(key, |lane| lane.place = place);
    }

    /// Changes what is saved of a lane, but for its money.
    pub fn edit<T>(&mut self, key: Key, change: impl FnOnce(&mut Lane) -> T) -> T {
        let money = |it: &Lane| (it.place, it.ticket(), it.value(), it.tip.hold);
        self.rewrite(key, |lane| {
            let (before, result) = (money(lane), change(lane));
            assert!(money(lane) == before, "only a spend or a page moves money");
            result
        })
    }

    /// Changes what is not saved.
    pub fn touch<T>(&mut self, key: Key, change: impl FnOnce(&mut Live) -> T) -> T {
        self.change(key, |lane| change(&mut lane.live))
    }

    fn rewrite<T>(&mut self, key: Key, change: impl FnOnce(&mut Lane) -> T) -> T {
        self.dirty.insert(key);
        self.change(key, change)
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

    pub fn iter(&self) -> impl Iterator<Item = &Lane> {
        self.all.values()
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

    pub fn at(&self, place: Place) -> impl Iterator<Item = &Lane> + Clone {
        let keys = self.index.by_place.range((place, Key::MIN)..=(place, Key::MAX));
        keys.map(|(_, key)| &self[*key])
    }

    pub fn keys_at(&self, place: Place) -> Vec<Key> {
        keys(self.at(place))
    }

    pub fn tips_at(&self, place: Place) -> Vec<Tip> {
        self.at(place).map(|lane| lane.tip.clone()).collect()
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
        let lanes = self.index.shelves.range((shelf, least, 0)..=(shelf, u64::MAX, Key::MAX));
        lanes.map(|it| (it.1, it.2))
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
