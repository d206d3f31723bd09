//! A replica's part in an audit: it reads a majority, and then counts what it holds itself.
//!
//! A gateway brings a spend and its charge together, but a peer lists them apart (S27). A reading completes
//! all that was decided before it began. So the count fits the charges once one has brought no further half.

use std::collections::BTreeMap;

use super::io::{Asker, Io};
use super::replica::Replica;
use crate::limits::{AUDIT_DEADLINE, AUDIT_PATIENCE, DEADLINE, MAX_AUDITS_PER_SHARD};
use crate::{
    Coordinator, Damaged, Key, Kind, Record, ReplicaAnswer, Reply, ShardAudit, Storage, Tag, Tick,
};

pub(super) struct Audit {
    asker: Asker,
    tag: Tag,
    demand: u64,
    begun: Tick,
    /// [`Replica::halves`] when the present reading was demanded, and whether it is not the first.
    halves: u64,
    is_repeating: bool,
    /// Once a majority has been read: the records that it left undecided.
    undecided: Option<BTreeMap<Key, Record>>,
    swept: Tick,
}

impl Audit {
    pub fn is_repeating(&self) -> bool {
        self.is_repeating
    }
}

impl Replica {
    /// Returns the refusal, if any.
    pub fn begin_audit(&mut self, now: Tick, asker: Asker, tag: Tag) -> Option<ReplicaAnswer> {
        if !self.votes() {
            return Some(ReplicaAnswer::NotVoting);
        }
        if let Some(audit) = self.audits.iter_mut().find(|audit| audit.tag == tag) {
            audit.asker = asker;
        } else if self.audits.len() < MAX_AUDITS_PER_SHARD {
            let (demand, halves) = (self.raise_demand(now), self.halves);
            self.audits.push(Audit {
                asker,
                tag,
                demand,
                begun: now,
                halves,
                is_repeating: false,
                undecided: None,
                swept: now,
            });
        } else {
            return Some(ReplicaAnswer::Busy);
        }
        None
    }

    pub fn advance_audits<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        coordinator: &mut Coordinator,
    ) -> Result<(), Damaged> {
        for mut audit in std::mem::take(&mut self.audits) {
            if io.now < audit.begun + AUDIT_DEADLINE
                && self.votes()
                && !self.advance_audit(io, coordinator, &mut audit)?
            {
                self.audits.push(audit);
            }
        }
        Ok(())
    }

    /// Returns whether it has been answered.
    fn advance_audit<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        coordinator: &mut Coordinator,
        audit: &mut Audit,
    ) -> Result<bool, Damaged> {
        if audit.undecided.is_none() {
            audit.undecided = self.undecided_on_majority(audit.demand);
        }
        let Some(undecided) = &mut audit.undecided else { return Ok(false) };
        for (key, record) in std::mem::take(undecided) {
            if record.terms.floor >= self.tidied && !self.is_settled(io, key, &record)? {
                undecided.insert(key, record);
            }
        }
        // A spend may be signed long before its mark arrives, but then the majority shows its accept.
        let mut accepted =
            undecided.iter().filter(|(_, record)| record.accepted.is_some()).peekable();
        if accepted.peek().is_some() {
            if io.now >= audit.swept {
                audit.swept = io.now + DEADLINE;
                accepted
                    .for_each(|(key, record)| coordinator.sweep(io.now, self.slot(*key), record));
            }
            return Ok(false);
        }
        let (is_torn, open_claims) = (self.halves != audit.halves, undecided.len() as u64);
        // Audits find minted credit, so no gateway that keeps missing this replica may hold one up for good.
        if is_torn && io.now < audit.begun + AUDIT_PATIENCE {
            (audit.demand, audit.halves) = (self.raise_demand(io.now), self.halves);
            (audit.is_repeating, audit.undecided) = (true, None);
            return Ok(false);
        }
        let mut epochs = self.pruned.totals.clone();
        epochs.extend(self.spends(io).into_iter().map(|(epoch, filed)| (epoch, filed.all)));
        // Earlier releases kept pages in the totals of pruned epochs.
        epochs.values_mut().for_each(|totals| *totals = totals.of_spends());
        epochs.retain(|_, totals| totals.count > 0 || totals.charged > 0);
        let (view, answer) =
            (self.view.view_number, ShardAudit { epochs, open_claims, is_torn }.into_answer());
        io.send(audit.asker.reply(Reply { tag: audit.tag, view, answer }));
        Ok(true)
    }

    fn undecided_on_majority(&self, demand: u64) -> Option<BTreeMap<Key, Record>> {
        let readings = self.majority_read(|reading| reading.demand >= demand)?;
        let own = self.open.iter().map(|(key, open)| (key, &open.record));
        let read = readings.iter().flat_map(|read| &read.undecided).map(|(key, it)| (key, it));
        let mut undecided = BTreeMap::new();
        for (key, record) in own.chain(read).filter(|(_, it)| it.terms.kind != Kind::Page) {
            let merged = Record::copy(undecided.get(key).cloned(), record);
            undecided.insert(*key, merged);
        }
        Some(undecided)
    }
}
