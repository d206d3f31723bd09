//! A shard's nullifiers, in memory. With one order of operations, the rules are a few lines.

use std::io;

use futures_util::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use quietmeter_store_core::{Attempt, Key, Settlement, Terms};
use rustc_hash::FxHashMap;

use super::{Answer, Entry, LogId, Operation, Types};

type Members = StoredMembershipOf<Types>;

enum Record {
    Claimed(Attempt, Terms),
    Settled(Settlement),
}

#[derive(Default)]
pub struct Machine {
    records: FxHashMap<Key, Record>,
    last: Option<LogId>,
    members: Members,
}

impl Machine {
    fn run(&mut self, operation: Operation) -> Answer {
        match operation {
            Operation::Claim(key, attempt, terms) => {
                match self.records.entry(key).or_insert(Record::Claimed(attempt, terms)) {
                    Record::Claimed(holder, _) if *holder == attempt => Answer::Won,
                    Record::Claimed(..) => Answer::InProgress,
                    Record::Settled(settlement) => Answer::Settled(*settlement),
                }
            }
            Operation::Settle(key, charge) => {
                let Some(record) = self.records.get_mut(&key) else { return Answer::NotClaimed };
                let settlement = match record {
                    Record::Claimed(_, terms) => terms.charged(charge),
                    Record::Settled(settlement) => *settlement,
                };
                *record = Record::Settled(settlement);
                Answer::Settled(settlement)
            }
        }
    }
}

pub struct NoSnapshots;

fn no_snapshots<T>() -> io::Result<T> {
    Err(io::Error::other("this experiment takes no snapshots"))
}

impl RaftSnapshotBuilder<Types> for NoSnapshots {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        no_snapshots()
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = ();
    type SnapshotBuilder = NoSnapshots;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Members)> {
        Ok((self.last, self.members.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((Entry { log_id, payload }, responder)) = entries.next().await.transpose()? {
            self.last = Some(log_id);
            let answers = match payload {
                EntryPayload::Blank => Vec::new(),
                EntryPayload::Normal(batch) => batch.0.iter().map(|it| self.run(*it)).collect(),
                EntryPayload::Membership(members) => {
                    self.members = Members::new(Some(log_id), members);
                    Vec::new()
                }
            };
            if let Some(responder) = responder {
                responder.send(answers);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> NoSnapshots {
        NoSnapshots
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, _: ()) -> io::Result<()> {
        no_snapshots()
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(None)
    }
}
