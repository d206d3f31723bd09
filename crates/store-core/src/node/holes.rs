//! A damaged epoch, and the proof that it has been made good (S9).
//!
//! Rot is likeliest to be found while a new replica reads every file of this one. If it made this
//! disk blank too, neither could ever finish, though the third replica has all that is missing.

use quietmeter_protocol::Epoch;

use super::io::Io;
use super::replica::Replica;
use crate::{Filed, Storage};

fn filed<S: Storage>(io: &Io<S>, replica: &Replica, epoch: Epoch) -> Option<Filed> {
    Some(io.storage.filed_under(replica.id, epoch)).filter(|filed| filed.all.count > 0)
}

impl Replica {
    /// Called just before `epoch` is deleted.
    pub fn note_hole<S: Storage>(&mut self, io: &mut Io<S>, epoch: Epoch) {
        match (filed(io, self, epoch), self.progress.holes.contains_key(&epoch)) {
            (Some(lost), false) => _ = self.progress.holes.insert(epoch, lost.all),
            // The same damage, reported again.
            (None, true) => {}
            // No totals describe all that has been lost.
            _ => self.progress.whole_since = None,
        }
        self.progress.cursors.retain(|(_, of), _| *of != epoch);
        self.exact.retain(|(_, of), _| *of != epoch);
        io.write().put_progress(self.id, &self.progress);
    }

    pub fn fill_holes<S: Storage>(&mut self, io: &mut Io<S>) {
        for (epoch, lost) in self.progress.holes.clone() {
            let regained = |now: Filed| lost == now.all || lost == now.sealed;
            if epoch < self.pruned.below || filed(io, self, epoch).is_some_and(regained) {
                self.progress.holes.remove(&epoch);
                io.write().put_progress(self.id, &self.progress);
            }
        }
    }
}
