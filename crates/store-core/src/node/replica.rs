//! One shard on one node: its view, its right to vote, and its undecided records.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use quietmeter_protocol::{Epoch, Home, Money};
use quietmeter_shardmap::{Member, NodeId, Seat, Shard, ShardId, Standing};
use rustc_hash::FxHashMap;

use super::audit::Audit;
use super::benching::Benching;
use super::horizon::Closing;
use super::io::Io;
use super::leases::Open;
use super::leaving::Leaving;
use super::pull::Pull;
use super::waiver::Debut;
use crate::limits::{COVER_LEASE, LEASE};
use crate::rules::{self, Undecided};
use crate::{
    Attempt, Damaged, Key, Kind, Progress, Pruned, Question, Record, ReplicaAnswer, Saved,
    Settlement, Slot, Storage, Tag, Terms, Tick, Till, Totals, Trust,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// The view does not name this process.
    Outside,
    Rejoining,
    /// It has founded the shard, and waits for the other founders.
    Founded,
    /// It has caught up, and votes unless it is benched.
    Voting,
}

pub(super) struct Replica {
    pub id: ShardId,
    pub view: Shard,
    pub role: Role,
    pub progress: Progress,
    /// A later disk of this node has been marked, and this one has not rejoined since (S18).
    pub is_outdated: bool,
    /// The incarnation that has found damage here. No view gives it a seat.
    pub barred: Option<Member>,
    pub pruned: Pruned,
    /// Like `progress.cursors`, but to the very settlement. On a disk they would show the order (O3).
    pub exact: BTreeMap<(NodeId, Epoch), Totals>,
    /// None is ended by one of the settlements.
    pub open: FxHashMap<Key, Open>,
    /// Until when each call that a heartbeat has named counts as running, with a record here or not.
    pub named: FxHashMap<Key, Tick>,
    /// Attempts whose release came before any claim of theirs, and when to forget each.
    pub released: FxHashMap<Attempt, Tick>,
    /// This process's seat, if the view names it.
    pub seat: Option<Seat>,
    /// One for each other seat.
    pub pulls: BTreeMap<NodeId, Pull>,
    /// Raised when something needs a full round with the peers that begins after now.
    pub demand: u64,
    pub closing: Option<Closing>,
    /// The horizon behind which this process has cleared away everything.
    pub tidied: Epoch,
    pub audits: Vec<Audit>,
    /// Rises whenever a spend may have come here without its charge, or a charge without its spend (S27).
    pub halves: u64,
    pub benching: Benching,
    pub debut: Debut,
    pub leaving: Option<Leaving>,
    /// The map has this node copy the shard before it gets a seat (S25).
    pub is_heir: bool,
}

impl Replica {
    pub fn new(now: Tick, id: ShardId, view: Shard, saved: Saved) -> Self {
        let Saved { progress, pruned, open } = saved;
        // Nobody knows whether these calls run, so their gateways are given time to say so.
        let open = open.into_iter().map(|(key, record)| (key, Open::leased(record, now + LEASE)));
        Self {
            id,
            view,
            role: Role::Outside,
            progress,
            is_outdated: false,
            barred: None,
            pruned,
            exact: BTreeMap::new(),
            open: open.collect(),
            named: FxHashMap::default(),
            released: FxHashMap::default(),
            seat: None,
            pulls: BTreeMap::new(),
            demand: 0,
            closing: None,
            tidied: 0,
            audits: Vec::new(),
            halves: 0,
            benching: Benching::default(),
            debut: Debut::default(),
            leaving: None,
            is_heir: false,
        }
    }

    pub fn slot(&self, key: Key) -> Slot {
        Slot { shard: self.id, key }
    }

    pub fn horizon(&self) -> Epoch {
        self.view.horizon.max(self.pruned.below)
    }

    /// S9. What a disk holds from an earlier stay in the shard says nothing about the time between.
    pub fn trust(&self) -> Trust {
        match self.seat {
            Some(_) if self.role == Role::Voting => Trust::Voting,
            _ if self.was_whole() && !self.is_outdated => Trust::Whole,
            _ => Trust::Blank,
        }
    }

    /// Whether the disk has once caught up in its present seat, and lost nothing to damage since.
    pub fn was_whole(&self) -> bool {
        self.progress.holes.is_empty()
            && self.seat.is_some_and(|seat| self.progress.whole_since == Some(seat.seated))
    }

    /// S7: takes in a view from the ledger or a peer. Views only rise. The next process will be given
    /// a higher one than any before it, so one is written down only for a restored ledger (S15).
    pub fn adopt<S: Storage>(&mut self, io: &mut Io<S>, me: Option<Member>, view: &Shard) {
        let me = me.filter(|me| Some(*me) != self.barred);
        let (horizon, open) = (self.view.horizon.max(view.horizon), self.view.open || view.open);
        let changed = view.view_number > self.view.view_number && io.may_enter(self.id, me, view);
        if changed {
            self.view = view.clone();
        }
        (self.view.horizon, self.view.open) = (horizon, open);

        let seat = self.view.seats.iter().find(|seat| Some(seat.member) == me).copied();
        let seat = seat.filter(|_| io.may_enter(self.id, me, &self.view));
        let reseated = seat.map(|seat| seat.joined) != self.seat.map(|seat| seat.joined);
        self.seat = seat;
        if reseated {
            self.role = if seat.is_some() { Role::Rejoining } else { Role::Outside };
            self.pulls.clear();
            self.debut = Debut::default();
            // The rejoin may copy records that this replica has cleared away once already.
            self.tidied = 0;
        }
        if changed || reseated {
            self.closing = None;
            self.follow_members(io);
            if seat.is_some() {
                io.note_view(self.id, &self.view);
            }
        }
        match self.role {
            Role::Rejoining if !open => self.finish(io, Role::Founded),
            Role::Founded if open => self.role = Role::Voting,
            _ => {}
        }
    }

    /// The operator's word stands in for the sources, but not for a disk that was never whole, or
    /// is known to be outdated.
    pub fn heed_vouch(&mut self, listed: &Seat) {
        let mine = self.seat.is_some_and(|seat| seat.joined == listed.joined);
        if mine && listed.standing == Standing::Vouched {
            self.trust_disk();
        }
    }

    /// Ends a rejoin without sources, for a disk that is known to have lost nothing.
    pub fn trust_disk(&mut self) {
        if self.trust() == Trust::Whole {
            self.role = Role::Voting;
        }
    }

    /// Marks the disk as a source. Every vote and report that relies on the copy waits for its sync.
    pub fn finish<S: Storage>(&mut self, io: &mut Io<S>, role: Role) {
        assert!(self.role == Role::Rejoining, "only a rejoin makes a disk whole (S9)");
        self.progress.whole_since = self.seat.map(|seat| seat.seated);
        self.progress.holes.clear();
        // In this order, since a whole disk with no such note is taken for an earlier release's.
        io.note_rejoin(self.id, self.seat.map_or(0, |seat| seat.member.incarnation));
        io.write().put_progress(self.id, &self.progress);
        (self.role, self.is_outdated) = (role, false);
    }

    /// The key's undecided record, as a search from `floor` finds it (S23).
    fn open_from(&self, key: Key, floor: Epoch) -> Option<&Open> {
        self.open.get(&key).filter(|open| !open.record.is_page_before(floor))
    }

    /// The most sealed files that [`ask`](Self::ask) would read, or 0 if the question is narrow.
    pub fn wide_reads(&self, storage: &impl Storage, key: Key, question: &Question) -> u64 {
        let searches =
            question.is_wide() && self.open_from(key, *question.epochs().start()).is_none();
        if searches { storage.sealed_reads(self.slot(key), question.epochs()) } else { 0 }
    }

    pub fn ask<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        key: Key,
        tag: Tag,
        question: &Question,
    ) -> Result<ReplicaAnswer, Damaged> {
        let slot = self.slot(key);
        let held = self.open_from(key, *question.epochs().start());
        if held.is_none()
            && let Some(settlement) = io.storage.find(slot, question.epochs())?
        {
            return Ok(ReplicaAnswer::Decided(settlement));
        }
        let undecided = Undecided {
            record: held.map(|open| open.record.clone()),
            running: io.now < held.map_or_else(|| self.named_until(key), |open| open.lease),
            lowest_floor: self.lowest_floor(),
        };
        let (answer, record) = rules::vote(undecided, tag, question);
        if let Some(record) = record {
            let mut fresh = match question {
                Question::Claim(_) => Open::leased(record, io.now + self.first_lease(tag)),
                _ => Open::being_decided(record, io.now),
            };
            (fresh.heard, fresh.claimant) = (Some(io.now), Some(tag));
            self.put(io, key, fresh);
        }
        Ok(answer)
    }

    /// Stores the record of `fresh`, whose times count only if the key is new here.
    fn put<S: Storage>(&mut self, io: &mut Io<S>, key: Key, mut fresh: Open) {
        io.write().put_open(Slot { shard: self.id, key }, &fresh.record);
        fresh.lease = fresh.lease.max(self.named_until(key));
        let floor = fresh.record.terms.floor;
        match self.open.entry(key) {
            Entry::Occupied(mut held) if !held.get().record.is_page_before(floor) => {
                fresh.record.assert_follows(&held.get().record);
                held.get_mut().record = fresh.record;
            }
            entry => _ = entry.insert_entry(fresh),
        }
    }

    pub fn release<S: Storage>(&mut self, io: &mut Io<S>, key: Key, attempt: Attempt) {
        if self.open.get(&key).is_some_and(|open| open.record.is_granted_to(attempt)) {
            self.remove(io, key);
        } else {
            self.end_lease(io.now, key, attempt);
        }
    }

    pub fn remove<S: Storage>(&mut self, io: &mut Io<S>, key: Key) {
        self.open.remove(&key);
        io.write().remove_open(self.slot(key));
    }

    /// Takes in a decided mark, and returns whether it was news. A decision is true in every view.
    pub fn learn<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        key: Key,
        decided: &Settlement,
    ) -> Result<bool, Damaged> {
        let (slot, epoch, settlement) = (self.slot(key), decided.epoch, &decided.filed());
        // If it was decided with no posting, an accept shows that too.
        let accepted = self.open.get(&key).and_then(|open| open.record.accepted.as_ref());
        let accepted = accepted.map(|it| &it.settlement).filter(|it| it.filed() == *settlement);
        let is_half = match settlement.kind {
            Kind::Call => {
                settlement.charge == Money::ZERO && decided.posting.is_none() && accepted.is_none()
            }
            Kind::Page => settlement.charge > Money::ZERO,
            Kind::Payout => false,
        };
        if let Some(posted) = decided.subtotal().or_else(|| accepted?.subtotal()) {
            self.enter(io, posted)?;
        }
        self.named.remove(&key);
        // Where a key can recur, an open record does not show that this has yet to be filed (S23, H2).
        if settlement.kind == Kind::Page || self.id.home() != Home::NONE {
            let news =
                epoch >= self.pruned.below && io.storage.find(slot, epoch..=epoch)?.is_none();
            if news {
                io.write().settle(slot, settlement);
                Till::with_key(key).into_iter().for_each(|till| self.forget_till(io, epoch, till));
            }
            if self.open.get(&key).is_some_and(|open| open.record.is_ended_by(settlement)) {
                self.remove(io, key);
            }
            self.halves += u64::from(news && is_half);
            return Ok(news);
        }
        debug_assert!(
            self.open.get(&key).is_none_or(|open| open.record.terms.floor > epoch)
                || !matches!(io.storage.find(slot, epoch..=epoch), Ok(Some(_))),
            "no key is both open and settled"
        );
        let news = epoch >= self.pruned.below
            && (self.open.remove(&key).is_some()
                || io.storage.find(slot, epoch..=epoch)?.is_none());
        if news {
            io.write().settle(slot, settlement);
        }
        self.halves += u64::from(news && is_half);
        Ok(news)
    }

    /// Takes in a source's undecided record, for a rejoin (S8) or a cover (S12). If it is new here, its
    /// call counts as running for `lease`.
    pub fn merge<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        key: Key,
        source: &Record,
        lease: Tick,
    ) -> Result<(), Damaged> {
        let held = self.open_from(key, source.terms.floor).map(|open| &open.record);
        if held.is_some_and(|held| held.is_page_after(source.epoch())) {
            return Ok(());
        }
        let record = Record::copy(held.cloned(), source);
        if held != Some(&record) && (held.is_some() || !self.is_settled(io, key, source)?) {
            self.put(io, key, Open::leased(record, io.now + lease));
        }
        Ok(())
    }

    /// S29: takes in a claim that other seats have granted. They guard it until a heartbeat names it here.
    pub fn take_won_claim<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        key: Key,
        terms: Terms,
    ) -> Result<(), Damaged> {
        let is_new = !self.open.contains_key(&key);
        self.merge(io, key, &Record::won(terms), COVER_LEASE)?;
        // It says no less than having no record did, so it spoils no peer's complete copy (S16).
        if let Some(open) = self.open.get_mut(&key).filter(|_| is_new) {
            open.heard = Some(io.now);
        }
        Ok(())
    }

    /// If it is, its posting is entered, so the caller may drop the record.
    pub fn is_settled<S: Storage>(
        &self,
        io: &mut Io<S>,
        key: Key,
        record: &Record,
    ) -> Result<bool, Damaged> {
        let filed = io.storage.find(self.slot(key), record.terms.floor..=Epoch::MAX)?;
        filed.map_or(Ok(false), |filed| self.enter_accepted(io, record, &filed).map(|()| true))
    }

    /// An imported file may settle records that are open here. One that stayed open would hide its
    /// settlement, and offer a recovery a promise with no accept.
    pub fn drop_settled<S: Storage>(&mut self, io: &mut Io<S>) -> Result<(), Damaged> {
        let open: Vec<_> =
            self.open.iter().map(|(key, open)| (*key, open.record.clone())).collect();
        for (key, record) in open {
            if self.is_settled(io, key, &record)? {
                self.remove(io, key);
            }
        }
        Ok(())
    }
}
