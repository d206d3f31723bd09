//! When a replica reads its peers, and what it concludes from having read them.
//!
//! One mechanism serves six ends. A rejoin is a full round with enough sources (S8). So are an audit, a
//! cover (S12), an heir's copy (S25), and the last look before pruning. In between, light rounds fetch the settlements that this replica
//! was not asked about, and keep its cursors fresh, so that the next rejoin costs what was missed.
//!
//! While settlements flow, light rounds go only to the next seat, which passes on its own cursors into
//! the others. When those stop advancing, the others are read directly again.

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, ViewNumber};

use super::audit::Audit;
use super::io::Io;
use super::replica::{Replica, Role};
use super::round::{Round, Step};
use crate::limits::{
    AUDIT_LAG, PULL_BUSY, PULL_DIRECT, PULL_IDLE, PULL_RELAYED, PULL_RETRY, PULL_THOROUGH,
};
use crate::{
    Damaged, Fetched, Key, Output, PeerMessage, Record, Storage, Tag, Tick, Totals, Trust,
};

/// What a full round found. The reader now holds every settlement that the source held after the
/// round began.
pub(super) struct Reading {
    /// These three are the reader's, as they stood when the round began.
    pub view: ViewNumber,
    pub demand: u64,
    pub horizon: Epoch,
    /// The lowest that the source showed during the round.
    pub trust: Trust,
    /// Whether the source's undecided records were copied for a cover (S12).
    pub covers: bool,
    pub closable: Epoch,
    /// The source's undecided records, if an audit wanted them.
    pub undecided: Vec<(Key, Record)>,
}

/// How much of a peer this process is sure to hold (S16).
#[derive(Default)]
pub(super) struct Copied {
    /// When the last round began that left this replica with all that a voter knew to have ended.
    pub at: Option<Tick>,
    /// The peer's [`LeftOut::sealed`](crate::LeftOut::sealed) in the last full round.
    pub sealed: Option<u128>,
}

#[derive(Default)]
pub(super) struct Pull {
    round: Option<Round>,
    /// The round's summary, while it waits for the notices that are on their way to overtake it.
    held: Option<(Tag, Fetched)>,
    reading: Option<Reading>,
    pub copied: Copied,
    /// When the next round begins, or the one under way repeats its fetch.
    due: Tick,
    pause: Tick,
    thorough_due: Tick,
    direct_due: Tick,
    /// How many of this peer's settlements the next peer last said that it had read.
    relayed: u64,
    /// No light round begins before this.
    spared_until: Tick,
}

impl Replica {
    /// Starts afresh with the members of a new view. A transfer under way goes on, since it may be
    /// long and checks itself, but its round no longer counts.
    pub fn follow_members<S: Storage>(&mut self, io: &mut Io<S>) {
        let peers = self.view.seats.iter().map(|seat| seat.member.node);
        let peers: Vec<NodeId> =
            peers.filter(|node| *node != io.me && (self.seat.is_some() || self.is_heir)).collect();
        self.pulls.retain(|node, _| peers.contains(node));
        for node in peers {
            let pull = self.pulls.entry(node).or_default();
            pull.round.take_if(|round| !round.is_transferring());
            (pull.reading, pull.pause, pull.spared_until) = (None, 0, 0);
        }
        self.raise_demand(io.now);
    }

    pub fn raise_demand(&mut self, now: Tick) -> u64 {
        self.hasten(now);
        self.demand += 1;
        self.demand
    }

    /// Brings each peer's next round forward to `when`.
    pub fn hasten(&mut self, when: Tick) {
        for pull in self.pulls.values_mut().filter(|pull| pull.round.is_none()) {
            pull.due = pull.due.min(when);
        }
    }

    /// The seats form a ring.
    pub fn next_peer(&self, me: NodeId) -> Option<NodeId> {
        let nodes = self.view.seats.iter().map(|seat| seat.member.node);
        nodes.clone().zip(nodes.cycle().skip(1)).find(|(node, _)| *node == me).map(|(_, next)| next)
    }

    /// Puts off light rounds with the peers into which the next one's `cursors` have advanced.
    pub fn spare_relayed(&mut self, now: Tick, cursors: &[(NodeId, Epoch, Totals)]) {
        for (node, pull) in &mut self.pulls {
            let into_node = cursors.iter().filter(|(into, ..)| into == node);
            let relayed = into_node.map(|(.., cursor)| cursor.count).sum();
            if relayed > std::mem::replace(&mut pull.relayed, relayed) {
                pull.spared_until = now + PULL_RELAYED;
            }
        }
    }

    pub fn on_link_up(&mut self, now: Tick, node: NodeId) {
        if let Some(pull) = self.pulls.get_mut(&node) {
            pull.due = now;
        }
    }

    /// The last full round with `node`, if it was in this view.
    pub fn reading(&self, node: NodeId) -> Option<&Reading> {
        let reading = self.pulls.get(&node)?.reading.as_ref();
        reading.filter(|reading| reading.view == self.view.view_number)
    }

    /// The `wanted` readings of voters, if with this replica they make a majority. A benched seat
    /// counts in none (S12).
    pub fn majority_read(&self, wanted: impl Fn(&Reading) -> bool) -> Option<Vec<&Reading>> {
        let active = self.view.nodes().filter(|node| self.view.is_active(*node));
        let readings = active.filter_map(|node| self.reading(node));
        let voters: Vec<_> =
            readings.filter(|it| it.trust == Trust::Voting && wanted(it)).collect();
        let is_majority = voters.len() + usize::from(self.votes()) >= self.view.majority();
        (self.role == Role::Voting && is_majority).then_some(voters)
    }

    /// S25: whether an heir holds all that one voter did. The rejoin still reads its sources.
    pub fn has_inherited(&self) -> bool {
        let mut readings = self.pulls.values().filter_map(|pull| pull.reading.as_ref());
        readings.any(|reading| reading.trust == Trust::Voting)
    }

    /// Whether nothing waits for its rounds, which only keep it up to date.
    pub fn is_routine(&self) -> bool {
        self.votes()
            && self.audits.is_empty()
            && self.closing.is_none()
            && self.tidied == self.horizon()
            && !self.view.has_benched()
    }

    /// Whether something waits for a better reading than this pull has.
    fn is_behind(&self, node: NodeId, pull: &Pull) -> bool {
        let covers = self.owes_copy() && self.view.is_active(node);
        let waits = match self.role {
            Role::Outside => !self.has_inherited(),
            role => {
                role == Role::Rejoining || !self.audits.is_empty() || self.tidied < self.horizon()
            }
        };
        let current = |reading: &Reading| {
            reading.demand == self.demand
                && reading.horizon == self.horizon()
                && reading.trust == Trust::Voting
                && (reading.covers || !covers)
        };
        (waits || covers) && !pull.reading.as_ref().is_some_and(current)
    }

    /// Begins the rounds that are due, repeats unanswered fetches, and returns when to come back.
    pub fn pull<S: Storage>(&mut self, io: &mut Io<S>, announced: Epoch) -> Tick {
        if self.role == Role::Founded {
            return Tick::MAX;
        }
        let due = self.pulls.iter().filter(|(_, pull)| pull.due <= io.now);
        for node in due.map(|(node, _)| *node).collect::<Vec<_>>() {
            let mut pull = self.pulls.remove(&node).expect("it was just listed");
            if pull.round.is_none() {
                let full = self.is_behind(node, &pull)
                    || announced > self.horizon()
                    || io.now >= pull.thorough_due;
                let is_needed = full || io.now >= pull.spared_until.min(pull.direct_due);
                pull.round = is_needed.then(|| Round::new(self, io, node, full));
            }
            pull.due =
                pull.round.as_mut().map_or(pull.spared_until, |round| round.send(self, io, true));
            self.pulls.insert(node, pull);
        }
        self.pulls.values().map(|pull| pull.due).min().unwrap_or(Tick::MAX)
    }

    pub fn on_fetched<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        from: NodeId,
        tag: Tag,
        fetched: Fetched,
    ) -> Result<(), Damaged> {
        if fetched.summary().is_some()
            && self.audits.iter().any(Audit::is_repeating)
            && let Some(pull) = self.pulls.get_mut(&from)
            && pull.round.as_ref().is_some_and(|round| round.awaits(tag))
        {
            if pull.held.replace((tag, fetched)).is_none() {
                pull.due = io.now + AUDIT_LAG;
            }
            return Ok(());
        }
        self.take_fetched(io, from, tag, fetched)
    }

    /// Comes before [`pull`](Self::pull).
    pub fn take_held<S: Storage>(&mut self, io: &mut Io<S>) -> Result<(), Damaged> {
        let due = self.pulls.iter_mut().filter(|(_, pull)| pull.due <= io.now);
        let held = Vec::from_iter(due.filter_map(|(node, pull)| Some((*node, pull.held.take()?))));
        held.into_iter().try_for_each(|(from, (tag, it))| self.take_fetched(io, from, tag, it))
    }

    fn take_fetched<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        from: NodeId,
        tag: Tag,
        fetched: Fetched,
    ) -> Result<(), Damaged> {
        let asked = self.pulls.get_mut(&from).and_then(|p| p.round.take_if(|r| r.awaits(tag)));
        let Some(mut round) = asked else { return Ok(()) };
        let mut rounds = self.pulls.values().filter_map(|pull| pull.round.as_ref());
        let crowded = rounds.any(|other| other.is_in_bulk(io.now));
        let step = round.advance(self, io, (tag, fetched), crowded)?;
        let mut pull = self.pulls.remove(&from).expect("it had a round");
        let longer = |limit: Tick| (2 * pull.pause).clamp(PULL_RETRY, limit);
        match step {
            Step::Continue => {
                pull.due = round.send(self, io, false);
                pull.round = Some(round);
                self.pulls.insert(from, pull);
                return Ok(());
            }
            Step::Failed => pull.pause = longer(PULL_BUSY),
            Step::Finished => {
                pull.direct_due = io.now + PULL_DIRECT;
                let has_sealed = !round.account(&mut pull.copied);
                let (news, closing) = (round.news || has_sealed, round.closing);
                let pause = if news { PULL_BUSY } else { longer(PULL_IDLE).max(PULL_BUSY) };
                let retry = longer(PULL_BUSY);
                if let Some(reading) = round.into_reading() {
                    if let Some(horizon) = closing.filter(|_| self.votes()) {
                        let (shard, view) = (self.id, reading.view);
                        let copied = PeerMessage::Copied { shard, view, horizon };
                        io.send_when_synced(Output::Peer(from, copied));
                    }
                    pull.thorough_due = io.now + PULL_THOROUGH;
                    pull.reading = Some(reading);
                } else if closing.is_some() || has_sealed {
                    pull.thorough_due = io.now;
                }
                let voter = pull.reading.as_ref().is_none_or(|read| read.trust == Trust::Voting);
                pull.pause = match self.is_behind(from, &pull) {
                    true if voter => 0,
                    true => retry,
                    false if closing.is_some() => PULL_BUSY,
                    false => pause,
                };
            }
        }
        pull.due = io.now + pull.pause;
        self.pulls.insert(from, pull);
        self.fill_holes(io);
        self.finish_if_read(io);
        self.note_copies();
        Ok(())
    }

    /// Ends a rejoin that has read enough.
    pub fn finish_if_read<S: Storage>(&mut self, io: &mut Io<S>) {
        if self.role == Role::Rejoining && self.has_enough_sources(io.me, io.is_start_kept) {
            self.finish(io, Role::Voting);
            if self.owes_copy() {
                self.hasten(io.now);
            }
        }
    }
}
