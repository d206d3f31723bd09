//! One reading of one peer: its undecided records, then its summary, then the settlements lacking.
//!
//! The order matters. A record leaves a source's undecided ones only by being released, settled or
//! pruned, so whatever the first step misses, the summary accounts for. Likewise a subtotal goes only
//! when its till is closed or pruned, so they come with the summary, and the last summary counts.

use std::collections::BTreeMap;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::NodeId;

use super::download::Download;
use super::io::Io;
use super::pull::{Copied, Reading};
use super::replica::{Replica, Role};
use crate::limits::{LEASE, MAX_FETCH_RESEND, PORTION_SETTLEMENTS, PULL_RETRY, RESEND};
use crate::rules::{Cursors, Span};
use crate::{
    Batches, Damaged, Fetch, Fetched, Filed, Key, LeftOut, Order, Output, PeerMessage, Portion,
    Scope, Storage, Summary, Tag, Tick, Totals, Trust,
};

pub(super) enum Step {
    Continue,
    Finished,
    Failed,
}

enum Stage {
    Open {
        after: Option<Key>,
    },
    Summary(Scope),
    /// `read` is the starting guess plus all that has come since.
    Settled {
        span: Box<Span>,
        after: Option<Key>,
        read: Totals,
    },
    Sealed(Download),
}

pub(super) struct Round {
    tag: Tag,
    /// Whether the source had settlements that it did not have last time.
    pub news: bool,
    pub closing: Option<Epoch>,
    source: NodeId,
    full: bool,
    reading: Reading,
    stage: Stage,
    /// The source's epochs that are still to be compared. The last is the one being read.
    epochs: Vec<(Epoch, Filed, Batches)>,
    /// The source's own cursors, stored and exact.
    inheritance: [Vec<(NodeId, Epoch, Totals)>; 2],
    /// An import that fails is not tried again in this round. The settlements are read instead.
    imported: Option<Epoch>,
    /// `None` if the source was blank.
    left_out: Option<LeftOut>,
    begun: Tick,
    heard: Tick,
}

impl Round {
    pub fn new<S: Storage>(replica: &Replica, io: &mut Io<S>, source: NodeId, full: bool) -> Self {
        let covers = replica.owes_copy() && replica.view.is_active(source);
        let wants_open = replica.role == Role::Rejoining || !replica.audits.is_empty() || covers;
        let scope = if full { Scope::All } else { Scope::Live };
        Self {
            tag: io.draw(),
            news: false,
            closing: None,
            source,
            full: full || wants_open,
            reading: Reading {
                view: replica.view.view_number,
                demand: replica.demand,
                horizon: replica.horizon(),
                trust: Trust::Voting,
                covers,
                closable: 0,
                undecided: Vec::new(),
            },
            stage: if wants_open { Stage::Open { after: None } } else { Stage::Summary(scope) },
            epochs: Vec::new(),
            inheritance: Default::default(),
            imported: None,
            left_out: None,
            begun: io.now,
            heard: io.now,
        }
    }

    pub fn awaits(&self, tag: Tag) -> bool {
        match &self.stage {
            Stage::Sealed(download) => download.awaits(tag),
            _ => self.tag == tag,
        }
    }

    pub fn is_transferring(&self) -> bool {
        matches!(self.stage, Stage::Settled { .. } | Stage::Sealed(_))
    }

    /// Whether a long transfer is making progress. A second one would only fetch the same again.
    pub fn is_in_bulk(&self, now: Tick) -> bool {
        let long = match self.stage {
            Stage::Settled { ref span, .. } => {
                span.to.without(span.from).weight() > PORTION_SETTLEMENTS as u64
            }
            Stage::Sealed(_) => true,
            _ => false,
        };
        long && now < self.heard + MAX_FETCH_RESEND
    }

    /// S16: notes in `copied` what this finished round has proved. Returns false if the source has
    /// sealed something that only a full round would find.
    pub fn account(&self, copied: &mut Copied) -> bool {
        let sealed = self.left_out.map(|left_out| left_out.sealed);
        if self.full {
            copied.sealed = sealed;
        }
        let has_all = self.full || sealed.is_some() && sealed == copied.sealed;
        let has_overdue = self.left_out.is_some_and(|left_out| left_out.has_overdue);
        if has_all && !has_overdue && self.reading.trust == Trust::Voting {
            copied.at = Some(self.begun);
        }
        has_all || sealed.is_none()
    }

    pub fn into_reading(self) -> Option<Reading> {
        self.full.then_some(self.reading)
    }

    fn current(&self) -> (Epoch, Filed, Batches) {
        *self.epochs.last().expect("a transfer has its epoch")
    }

    /// Sends the current fetch, and returns when to send it again. Unless it `repeats`, it leaves out any
    /// portion that it has asked for before.
    pub fn send<S: Storage>(&mut self, replica: &Replica, io: &mut Io<S>, repeats: bool) -> Tick {
        let again = io.now + (io.now - self.heard).clamp(RESEND, MAX_FETCH_RESEND);
        let fetch = match self.stage {
            Stage::Open { after } => Fetch::Open { view: replica.view.clone(), after },
            Stage::Summary(scope) => Fetch::Summary {
                view: replica.view.clone(),
                scope,
                pruned_below: replica.pruned.below,
            },
            Stage::Settled { ref span, after, .. } => {
                let arrivals = span.from.count..span.to.count;
                Fetch::Settled { epoch: self.current().0, arrivals, after }
            }
            Stage::Sealed(ref mut download) => {
                download.ask(io, replica.id, self.source, repeats);
                if !download.is_queued() {
                    return again;
                }
                // It has not stalled, so no other source should begin the same file.
                self.heard = io.now;
                return io.now + PULL_RETRY;
            }
        };
        let (tag, shard) = (self.tag, replica.id);
        io.send(Output::Peer(self.source, PeerMessage::Fetch { tag, shard, fetch }));
        again
    }

    /// `crowded` says that another peer's round is in a long transfer.
    pub fn advance<S: Storage>(
        &mut self,
        replica: &mut Replica,
        io: &mut Io<S>,
        (tag, fetched): (Tag, Fetched),
        crowded: bool,
    ) -> Result<Step, Damaged> {
        (self.tag, self.heard) = (io.draw(), io.now);
        match (&mut self.stage, fetched) {
            (Stage::Open { .. }, Fetched::Open { trust, records, more }) => {
                // A source that was blank at the first portion may copy records behind it afterwards.
                self.reading.trust = self.reading.trust.min(trust);
                let after = records.last().map(|(key, _)| *key);
                self.stage = if more { Stage::Open { after } } else { Stage::Summary(Scope::All) };
                if replica.role == Role::Rejoining {
                    for (key, record) in &records {
                        replica.merge(io, *key, record, LEASE)?;
                    }
                } else if self.reading.covers && trust == Trust::Voting {
                    for (key, record) in &records {
                        replica.cover(io, *key, record)?;
                    }
                }
                if !replica.audits.is_empty() {
                    self.reading.undecided.extend(records);
                }
                return Ok(Step::Continue);
            }
            (Stage::Summary(_), Fetched::Summary(summary, order, left_out)) => {
                self.on_summary(replica, io, *order, *summary, left_out);
            }
            (Stage::Summary(_), Fetched::SummaryWithTills(summary, order, left_out, subtotals)) => {
                self.on_summary(replica, io, *order, *summary, left_out);
                let before = io.written();
                let entered = subtotals.listed.iter().try_for_each(|news| replica.enter(io, *news));
                replica.halves += u64::from(io.written() > before);
                entered?;
                if let Some(next) = subtotals.next {
                    self.stage = Stage::Summary(Scope::AllFrom(next));
                    return Ok(Step::Continue);
                }
            }
            (Stage::Settled { .. }, Fetched::Settled(portion)) => {
                if let Some(step) = self.on_portion(replica, io, portion)? {
                    return Ok(step);
                }
            }
            (Stage::Sealed(download), Fetched::Sealed(bytes)) => {
                if !download.take(io, replica.id, tag, bytes) {
                    return Ok(Step::Continue);
                }
                let (epoch, theirs, _) = self.current();
                if epoch >= replica.pruned.below
                    && io.write().finish_import(replica.id, epoch, theirs.sealed)
                {
                    replica.halves += 1;
                    replica.drop_included(io, epoch..=epoch)?;
                    replica.drop_settled(io)?;
                }
            }
            _ => return Ok(Step::Failed),
        }
        Ok(match self.next_epoch(replica, io) {
            Step::Continue if crowded && self.is_in_bulk(io.now) => Step::Failed,
            step => step,
        })
    }

    fn on_summary<S: Storage>(
        &mut self,
        replica: &mut Replica,
        io: &mut Io<S>,
        order: Order,
        summary: Summary,
        mut left_out: LeftOut,
    ) {
        self.reading.trust = self.reading.trust.min(summary.trust);
        if let Some(pruned) = summary.pruned {
            replica.prune(io, pruned);
        }
        // Nothing can be concluded from a blank source, and whatever it has came from the others.
        if self.reading.trust > Trust::Blank {
            // What was decided after the first summary may be in a subtotal that came with that one.
            match self.left_out {
                None => (self.reading.closable, self.closing) = (summary.closable, summary.closing),
                Some(earlier) => left_out.has_overdue |= earlier.has_overdue,
            }
            self.left_out = Some(left_out);
            let with_batches = |(epoch, filed)| (epoch, filed, order.batches_of(epoch, filed));
            self.epochs = summary.filed.into_iter().map(with_batches).collect();
            self.inheritance = [summary.cursors, order.cursors];
        }
    }

    /// Returns `None` when the span is complete.
    fn on_portion<S: Storage>(
        &mut self,
        replica: &mut Replica,
        io: &mut Io<S>,
        portion: Portion,
    ) -> Result<Option<Step>, Damaged> {
        let (epoch, _, batches) = self.current();
        let Stage::Settled { span, after, read } = &mut self.stage else {
            return Ok(Some(Step::Failed));
        };
        for (key, settlement) in &portion.settlements {
            replica.learn(io, *key, settlement)?;
            read.add(*key, settlement);
        }
        *after = portion.next;
        if portion.next.is_some() {
            return Ok(Some(Step::Continue));
        }
        let place = (self.source, epoch);
        let (cursors, adds_up) = replica.cursors(place).after(**span, *read, batches);
        replica.set_cursors(io, place, cursors);
        Ok((!adds_up).then_some(Step::Failed))
    }

    /// Passes over the epochs that need nothing, and starts on the first that does.
    fn next_epoch<S: Storage>(&mut self, replica: &mut Replica, io: &mut Io<S>) -> Step {
        while let Some(&(epoch, theirs, batches)) = self.epochs.last() {
            let mine = io.storage.filed_under(replica.id, epoch);
            let (place, is_kept) = ((self.source, epoch), epoch >= replica.pruned.below);
            let span = replica.cursors(place).next_span(mine, theirs, batches);
            let Some(span) = span.filter(|_| is_kept) else {
                // Equal sealed files need no cursor, so cursors do not pile up over the lifetime.
                let needed = mine.sealed != theirs.all && is_kept;
                let cursors = needed.then(|| Cursors::at(theirs.all, batches));
                self.news |= replica.set_cursors(io, place, cursors.unwrap_or_default());
                self.epochs.pop();
                continue;
            };
            self.news = true;
            let whole_file = mine.all.count == 0 && theirs.sealed.count > 0;
            self.stage = if whole_file && self.imported.replace(epoch) != Some(epoch) {
                Stage::Sealed(Download::of(epoch, theirs.sealed))
            } else {
                Stage::Settled { span: span.into(), after: None, read: span.from }
            };
            return Step::Continue;
        }
        self.inherit(replica, io);
        Step::Finished
    }

    /// A replica that holds all that the source does also holds what the source's cursors cover.
    /// That spares a new node from reading the same settlements from its second source, and a voter
    /// from reading any peer but the next.
    fn inherit<S: Storage>(&self, replica: &mut Replica, io: &mut Io<S>) {
        let is_new = self.full && matches!(replica.role, Role::Rejoining | Role::Outside);
        // Cursors go one way round the seats, so one that a wipe has spoilt cannot come back.
        let relays = replica.role == Role::Voting && replica.next_peer(io.me) == Some(self.source);
        let wanted = |offered: &[(NodeId, Epoch, Totals)], own: &BTreeMap<_, Totals>| {
            let offered = offered.iter().map(|&(peer, epoch, cursor)| ((peer, epoch), cursor));
            Vec::from_iter(offered.filter(|(place, cursor)| match own.get(place) {
                _ if place.0 == io.me => false,
                None => is_new || relays,
                Some(own) => relays && cursor.count > own.count,
            }))
        };
        let [stored, exact] = &self.inheritance;
        replica.exact.extend(wanted(exact, &replica.exact));
        for (place, cursor) in wanted(stored, &replica.progress.cursors) {
            replica.set_cursors(
                io,
                place,
                Cursors { stored: Some(cursor), ..replica.cursors(place) },
            );
        }
        if relays {
            replica.spare_relayed(io.now, exact);
        }
    }
}

impl Replica {
    fn cursors(&self, place: (NodeId, Epoch)) -> Cursors {
        let [stored, exact] =
            [&self.progress.cursors, &self.exact].map(|it| it.get(&place).copied());
        Cursors { stored, exact }
    }

    /// The stored one is written after the settlements that it covers, so no crash keeps it and loses
    /// them. Returns whether either changed.
    fn set_cursors<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        place: (NodeId, Epoch),
        cursors: Cursors,
    ) -> bool {
        let before = self.cursors(place);
        if before == cursors {
            return false;
        }
        let both = [(&mut self.progress.cursors, cursors.stored), (&mut self.exact, cursors.exact)];
        for (all, cursor) in both {
            all.remove(&place);
            all.extend(cursor.map(|cursor| (place, cursor)));
            all.retain(|&(node, epoch), _| {
                self.view.seat_of(node).is_some() && epoch >= self.pruned.below
            });
        }
        if before.stored != cursors.stored {
            io.write().put_progress(self.id, &self.progress);
        }
        true
    }
}
