//! S27: the subtotals that a replica holds of open tills.
//!
//! A seat whose accept helped to decide a posting holds it ever after: in that accept, then in a
//! subtotal, then in its closed till, and at last in the pruned totals. Each is written before the one
//! before it goes, and a round reads them in that order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use quietmeter_protocol::{Epoch, Money};

use super::io::Io;
use super::replica::Replica;
use crate::limits::PORTION_SUBTOTALS;
use crate::{Damaged, Filed, Line, Record, Settlement, Storage, Subtotal, Subtotals, Till, Totals};

fn lines_of(epoch: Epoch, till: Till) -> RangeInclusive<Line> {
    Line { epoch, till, number: 0 }..=Line { epoch, till, number: u64::MAX }
}

fn lines_in(epochs: RangeInclusive<Epoch>) -> RangeInclusive<Line> {
    Line::first_in(*epochs.start())..=Line { epoch: *epochs.end(), ..Line::LAST }
}

impl Replica {
    /// Unites `news` with what this replica holds of its till.
    pub fn enter<S: Storage>(&self, io: &mut Io<S>, news: Subtotal) -> Result<(), Damaged> {
        let Line { epoch, till, number } = news.from;
        let held = |io: &Io<S>, number| {
            let line = Line { epoch, till, number };
            io.subtotals(self.id, line..=line).next()
        };
        let held_head = held(io, 0);
        let empty = Subtotal { from: Line { epoch, till, number: 0 }, count: 0, sum: Money::ZERO };
        let mut head = held_head.unwrap_or(empty);
        if epoch < self.pruned.below
            || number.saturating_add(news.count) <= head.count
            || held_head.is_none() && self.is_closed(io, epoch, till)?
        {
            return Ok(());
        }
        if number > head.count {
            if held(io, number).is_none() {
                io.note_subtotal(self.id, news);
            }
            return Ok(());
        }
        if number == 0 {
            head = empty;
        }
        let mut next = Some(news);
        while let Some(Subtotal { count, sum, .. }) = next {
            // Only a peer that lies can make either overflow, or a subtotal empty.
            let joined = head.count.checked_add(count).zip(head.sum.checked_add(sum));
            let Some(joined) = joined.filter(|_| count > 0) else { break };
            (head.count, head.sum) = joined;
            next = held(io, head.count);
        }
        io.note_subtotal(self.id, head);
        self.forget_within(io, head);
        Ok(())
    }

    /// Forgets the single postings that `head` includes.
    fn forget_within<S: Storage>(&self, io: &mut Io<S>, head: Subtotal) {
        if head.from.number == 0 && head.count > 1 {
            let [first, last] = [1, head.count - 1].map(|number| Line { number, ..head.from });
            io.forget_subtotals(self.id, first..=last);
        }
    }

    /// Enters the posting that `record` has accepted, if that is the value which was decided. A
    /// settlement that a peer has filed comes without it.
    pub fn enter_accepted<S: Storage>(
        &self,
        io: &mut Io<S>,
        record: &Record,
        filed: &Settlement,
    ) -> Result<(), Damaged> {
        let accepted = record.accepted.as_ref().map(|it| &it.settlement);
        let posted = accepted.filter(|it| it.filed() == *filed).and_then(Settlement::subtotal);
        posted.map_or(Ok(()), |news| self.enter(io, news))
    }

    fn is_closed<S: Storage>(
        &self,
        io: &mut Io<S>,
        epoch: Epoch,
        till: Till,
    ) -> Result<bool, Damaged> {
        Ok(io.storage.find(self.slot(till.key()), epoch..=epoch)?.is_some())
    }

    /// For a till whose closed record has been filed.
    pub fn forget_till<S: Storage>(&self, io: &mut Io<S>, epoch: Epoch, till: Till) {
        io.forget_subtotals(self.id, lines_of(epoch, till));
    }

    /// Forgets the subtotals that something else includes, as a crash or an imported file leaves them.
    pub fn drop_included<S: Storage>(
        &self,
        io: &mut Io<S>,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<(), Damaged> {
        let held = io.subtotals(self.id, lines_in(epochs));
        for (epoch, till) in BTreeSet::from_iter(held.map(|it| (it.from.epoch, it.from.till))) {
            let first = io.subtotals(self.id, lines_of(epoch, till)).next();
            if epoch < self.pruned.below || self.is_closed(io, epoch, till)? {
                self.forget_till(io, epoch, till);
            } else if let Some(head) = first {
                self.forget_within(io, head);
            }
        }
        Ok(())
    }

    /// One portion for a peer.
    pub fn subtotals_from<S: Storage>(&self, io: &Io<S>, from: Line) -> Subtotals {
        let mut held = io.subtotals(self.id, from..=Line::LAST);
        let listed = held.by_ref().take(PORTION_SUBTOTALS).collect();
        Subtotals { listed, next: held.next().map(|it| it.from) }
    }

    /// As [`Storage::filed`], but `all` is what an audit reports: the spends, with their tills' charges.
    /// That is the same on every replica, whichever tills it has seen closed.
    pub fn spends<S: Storage>(&self, io: &Io<S>) -> Vec<(Epoch, Filed)> {
        let mut epochs = BTreeMap::from_iter(io.storage.filed(self.id));
        for Subtotal { from, sum, .. } in io.subtotals(self.id, lines_in(0..=Epoch::MAX)) {
            epochs.entry(from.epoch).or_default().all.charged += u128::from(sum.nanos());
        }
        for Filed { all, .. } in epochs.values_mut() {
            *all =
                Totals { fingerprint: all.fingerprint & Till::UNUSED_KEY_BITS, ..all.of_spends() };
        }
        epochs.into_iter().collect()
    }
}
