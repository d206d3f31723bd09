//! S29: taking in what a gateway has acted on without this replica's vote.

use quietmeter_protocol::Home;
use quietmeter_shardmap::{Bench, ShardMap};

use super::Node;
use super::io::{Asker, Io};
use super::replica::{Replica, Role};
use crate::limits::{SWEEP_INTERVAL, SWEPT_WITHIN};
use crate::{Damaged, Key, Noted, Notice, ReplicaAnswer, Reply, Slot, Storage, Tag, Tick};

impl<S: Storage> Node<S> {
    pub(super) fn on_notices(
        &mut self,
        asker: Asker,
        tag: Tag,
        notices: Vec<(Slot, Notice)>,
    ) -> Result<(), Damaged> {
        // A process that is starting has no seats yet, and soon will.
        if self.member().is_none() {
            return Ok(());
        }
        let (mut has_taken, mut has_passed_over, mut is_early) = (false, false, false);
        for (Slot { shard, key }, notice) in notices {
            match self.replicas.get_mut(&shard) {
                Some(replica) if replica.takes_notices() => {
                    replica.take_notice(&mut self.io, key, notice)?;
                    has_taken = true;
                }
                _ if shard.home() != Home::NONE => {}
                Some(replica) if replica.awaits_its_seat(&self.map) => is_early = true,
                _ => has_passed_over = true,
            }
        }
        if has_taken {
            self.note_vote();
        }
        // Any answer would make the gateway drop what may be the only copy. With none, it sends the batch again.
        if is_early {
            return Ok(());
        }
        let window = self.copied_at.map(|at| self.io.now - at + SWEPT_WITHIN);
        let noted = if has_passed_over { Noted::PassedOver } else { Noted::Synced { window } };
        let answer = ReplicaAnswer::Noted(noted);
        self.io.send_when_synced(asker.reply(Reply { tag, view: 0, answer }));
        Ok(())
    }

    /// The process has told someone that its disk holds something.
    pub(super) fn note_vote(&mut self) {
        self.due = self.due.min(self.io.now + SWEEP_INTERVAL);
        self.note_promise();
        self.witnesses.has_unmarked_vote = true;
    }

    /// S16: when the oldest of its last complete copies of its peers began, in any shard that can be reopened.
    pub(super) fn oldest_copy(&self) -> Option<Tick> {
        let mut oldest = self.io.now;
        for replica in self.replicas.values().filter(|it| it.id.home() == Home::NONE) {
            // A covered seat has nothing that the others lack.
            let seats = replica.view.seats.iter().filter(|seat| seat.bench != Bench::Covered);
            let peers = seats.map(|seat| seat.member.node).filter(|node| *node != self.io.me);
            for peer in peers.filter(|_| replica.view.seat_of(self.io.me).is_some()) {
                oldest = oldest.min(replica.pulls.get(&peer)?.copied.at?);
            }
        }
        Some(oldest)
    }
}

impl Replica {
    /// An empty disk is no survivor, and a notice would start an epoch that its rejoin could import whole.
    fn takes_notices(&self) -> bool {
        self.role == Role::Voting || self.was_whole()
    }

    /// S15: a restored ledger has yet to seat the shard, and this disk may then turn out to be its survivor.
    fn awaits_its_seat(&self, map: &ShardMap) -> bool {
        self.progress.whole_since.is_some() && map.shard(self.id).is_some_and(|it| !it.has_view())
    }

    fn take_notice<S: Storage>(
        &mut self,
        io: &mut Io<S>,
        key: Key,
        notice: Notice,
    ) -> Result<(), Damaged> {
        match notice {
            // S10: no record may come to lie behind a horizon that this replica has closed for.
            Notice::Claimed(terms) if terms.floor < self.lowest_floor() => Ok(()),
            Notice::Claimed(terms) => self.take_won_claim(io, key, terms),
            Notice::Found(filed) => self.learn(io, key, &filed).map(drop),
            Notice::Decided(whole) => {
                let halves = self.halves;
                self.learn(io, key, &whole)?;
                self.halves = halves;
                Ok(())
            }
        }
    }
}
