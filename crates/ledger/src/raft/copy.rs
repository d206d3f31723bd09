//! Fetches the deposits, redemptions and steps that a state covers and this disk lacks: for a snapshot, a rejoin or a backup.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use quietmeter_credit::tree::{Frontier, Leaf};
use quietmeter_ledger_client::PayoutQuestion;
use quietmeter_ledger_client::message::{Failure, Request};
use quietmeter_ledger_core::deposit::{Payment, PaymentsHash};
use quietmeter_ledger_core::state::{AppendLeaves, Leaves, State};
use quietmeter_ledger_core::trail::Trail;
use tokio::sync::Mutex;

use crate::disk::{Applied, Disk, Reading, Trouble, Writing};
use crate::limits::LEAVES_PER_MESSAGE;
use crate::raft::peers::{PeerRequest, refused, unavailable};

/// One message of a copy, about the deposits or redemptions at these positions.
pub enum Part {
    Leaves(Range<u64>),
    Payments(Range<u64>),
    Stubs(Range<u64>),
    Steps(Range<u64>),
}

impl From<Part> for Request {
    fn from(part: Part) -> Self {
        match part {
            Part::Leaves(range) => Self::BackupLeaves(range),
            Part::Payments(range) => Self::BackupPayments(range),
            Part::Stubs(range) => Self::Payouts(PayoutQuestion::Backup(range)),
            Part::Steps(range) => Self::BackupSteps(range),
        }
    }
}

impl From<Part> for PeerRequest {
    fn from(part: Part) -> Self {
        match part {
            Part::Leaves(range) => Self::Leaves(range),
            Part::Payments(range) => Self::Payments(range),
            Part::Stubs(range) => Self::Stubs(range),
            Part::Steps(range) => Self::Steps(range),
        }
    }
}

/// What a run of deposits from the first on hashes to.
#[derive(Clone, Default, PartialEq)]
struct Hashed {
    /// How often a restore has begun the deposits anew.
    replantings: u64,
    frontier: Frontier,
    payments: PaymentsHash,
}

impl Hashed {
    fn of(state: &State) -> Self {
        let (replantings, payments) = (state.added.keeping.replantings, state.added.payments);
        Self { replantings, frontier: state.frontier.clone(), payments }
    }

    fn size(&self) -> u64 {
        self.frontier.size()
    }
}

/// Remembers how far it got, so that a broken connection costs one message and not the whole copy.
#[derive(Default)]
pub struct Copier(Mutex<Hashed>, crate::raft::copy_stubs::Copier);

impl Copier {
    /// Hashes all that it fetches, and succeeds only if that leads to `target`.
    pub async fn catch_up<F: Future<Output = Result<Bytes, Failure>>>(
        &self,
        disk: &Disk,
        target: &State,
        fetch: impl Fn(Part) -> F,
    ) -> Result<(), Failure> {
        self.1.catch_up(disk, target, &fetch).await?;
        copy_trail(disk, target.added.whole_trail, &fetch).await?;
        let (mut copied, head, target) = (self.0.lock().await, target.head(), Hashed::of(target));
        let own = disk.read(Reading::get::<Applied>).await.map_err(unavailable)?;
        let own = own.map(|own| Hashed::of(&own.state)).unwrap_or_default();
        if (own.replantings, own.size()) > (target.replantings, target.size()) {
            return Ok(());
        }
        let none = Hashed { replantings: target.replantings, ..Hashed::default() };
        let own = if own.replantings == target.replantings { own } else { none };
        if copied.replantings != target.replantings
            || !(own.size() + 1..=target.size()).contains(&copied.size())
        {
            *copied = own.clone();
        }
        let malformed = || unavailable("the copied deposits are malformed");
        while copied.size() < target.size() {
            let wanted = copied.size()..target.size().min(copied.size() + LEAVES_PER_MESSAGE);
            let bytes = fetch(Part::Leaves(wanted.clone())).await?;
            let leaves: Option<Vec<_>> = bytes.as_chunks().0.iter().map(Leaf::from_bytes).collect();
            let leaves = leaves.filter(|leaves| leaves.len() as u64 == wanted.end - wanted.start);
            let leaves = leaves.ok_or_else(malformed)?;
            let mut payments = BTreeMap::new();
            if !target.payments.is_empty() {
                let bytes = fetch(Part::Payments(wanted)).await?;
                payments = postcard::from_bytes(&bytes).map_err(|_| malformed())?;
            }
            let hashed = copied.clone();
            let write = move |disk: &Writing| append(disk, hashed, &leaves, &payments, head.size);
            let hashed = disk.write(write).await.map_err(unavailable)?;
            *copied = hashed.ok_or_else(|| unavailable("the source has funded a code twice"))?;
        }
        if *copied != target {
            *copied = Hashed::default();
            // A majority stands behind a published root, so what misses it began from wrong deposits.
            let root = disk.read(move |disk| disk.tree()?.root_at(head.size)).await;
            if own.size() > 0 && root.is_ok_and(|root| root != head.root) {
                disk.alarm
                    .raise(Trouble::Wrong("its deposits do not lead to a published root".into()));
            }
            return Err(unavailable("the copied deposits do not lead to the expected root"));
        }
        Ok(())
    }
}

/// The trail is short beside the deposits, so a copy that breaks off begins again.
async fn copy_trail<F: Future<Output = Result<Bytes, Failure>>>(
    disk: &Disk,
    target: Trail,
    fetch: &impl Fn(Part) -> F,
) -> Result<(), Failure> {
    let own = disk.read(Reading::get::<Applied>).await.map_err(unavailable)?;
    let own = own.map(|own| own.state.added.whole_trail).unwrap_or_default();
    if own.last.count > target.last.count {
        return Ok(());
    }
    // This disk's own steps may be a fork's.
    for mut copied in [own, Trail::default()] {
        while copied.last.count < target.last.count {
            let from = copied.last.count;
            let count = LEAVES_PER_MESSAGE.min(target.last.count - from);
            let steps =
                postcard::from_bytes::<Vec<u128>>(&fetch(Part::Steps(from..from + count)).await?);
            let steps = steps.ok().filter(|steps| steps.len() as u64 == count);
            let steps = steps.ok_or_else(|| unavailable("the copied trail is malformed"))?;
            let write = move |disk: &Writing| {
                for step in steps {
                    let before = copied.last;
                    copied.push(step);
                    disk.note_step(before, copied.last)?;
                }
                Ok(copied)
            };
            copied = disk.write(write).await.map_err(unavailable)?;
        }
        if copied == target {
            return Ok(());
        }
    }
    Err(unavailable("the copied trail does not lead to the expected hash"))
}

/// `None` if a code comes a second time after the `published` deposits, which stand as they are.
fn append(
    disk: &Writing,
    mut hashed: Hashed,
    leaves: &[Leaf],
    payments: &BTreeMap<u64, Payment>,
    published: u64,
) -> io::Result<Option<Hashed>> {
    let mut tree = disk.tree()?;
    for leaf in leaves {
        if hashed.size() >= published && tree.find(&leaf.commitment, hashed.size())?.is_some() {
            return tree.finish().map(|()| None);
        }
        let payment = payments.get(&hashed.size()).copied();
        tree.append(&mut hashed.frontier, &mut hashed.payments, leaf, payment)?;
    }
    tree.finish()?;
    Ok(Some(hashed))
}

/// The other end of a copy.
pub async fn serve_part(disk: &Disk, part: Part) -> Result<Bytes, Failure> {
    let (Part::Leaves(range) | Part::Payments(range) | Part::Stubs(range) | Part::Steps(range)) =
        &part;
    let end = range.end;
    if range.is_empty() || end - range.start > LEAVES_PER_MESSAGE {
        return Err(refused(format!("ask for 1 to {LEAVES_PER_MESSAGE} deposits at a time")));
    }
    let read = move |disk: &Reading| {
        let size = disk.get::<Applied>()?.map_or(0, |Applied { state, .. }| match part {
            Part::Stubs(_) => state.added.payouts.tally.count,
            Part::Steps(_) => state.added.whole_trail.last.count,
            _ => state.frontier.size(),
        });
        let bytes = || match part {
            Part::Leaves(range) => disk.tree()?.leaves(range),
            Part::Payments(range) => {
                postcard::to_stdvec(&disk.tree()?.payments(range)?).map_err(io::Error::other)
            }
            Part::Steps(range) => {
                postcard::to_stdvec(&disk.steps(range)?).map_err(io::Error::other)
            }
            Part::Stubs(range) => {
                postcard::to_stdvec(&disk.stubs(range)?).map_err(io::Error::other)
            }
        };
        (end <= size).then(bytes).transpose()
    };
    let bytes = disk.read(read).await.map_err(unavailable)?;
    bytes.map(Bytes::from).ok_or_else(|| unavailable("this node lacks those deposits"))
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Commitment, Element, Money};

    use super::*;
    use crate::disk::simulated::{Simulated, unstarted};
    use crate::duties::scrub::check_deposits;
    use quietmeter_ledger_core::state::Change;

    /// A node that holds these codes, whatever the rules say, with or without a root over them.
    async fn holding(codes: &'static [u64], published: bool) -> (Disk, Applied) {
        let (disk, mut applied) = (Simulated::default().open().unwrap(), unstarted());
        let write = move |disk: &Writing| {
            let (mut tree, state) = (disk.tree()?, &mut applied.state);
            for code in codes {
                let leaf =
                    Leaf { commitment: Commitment(Element::from(*code)), amount: Money::MAX };
                tree.append(&mut state.frontier, &mut state.added.payments, &leaf, None)?;
            }
            let (size, root) = (state.frontier.size(), state.frontier.root());
            if published {
                state.apply(&Change::Publish { after: 0, size, root }, &mut tree, disk)?;
            }
            tree.finish()?;
            disk.put(&applied).map(|()| applied)
        };
        let applied = disk.write(write).await.unwrap();
        (disk, applied)
    }

    async fn copy(own: &Disk, (source, target): &(Disk, Applied)) -> Result<(), Failure> {
        Copier::default().catch_up(own, &target.state, |part| serve_part(source, part)).await
    }

    #[tokio::test]
    async fn a_code_that_comes_twice_is_damage_unless_a_root_holds_it() {
        for published in [false, true] {
            let (source, (own, _)) =
                (holding(&[1, 2, 1], published).await, holding(&[], false).await);
            assert_eq!(copy(&own, &source).await.is_ok(), published);
            assert_eq!(own.alarm.trouble(), None);
            let scrubbed = check_deposits(&source.0, || source.1.clone().into()).await;
            assert_eq!(
                (scrubbed.is_ok(), source.0.alarm.trouble().is_none()),
                (published, published)
            );
        }
    }

    #[tokio::test]
    async fn a_node_whose_deposits_miss_the_source_s_gives_way_only_to_a_published_root() {
        for published in [false, true] {
            let (source, (own, _)) =
                (holding(&[1, 2, 3], published).await, holding(&[1, 9], false).await);
            assert!(copy(&own, &source).await.is_err());
            assert_eq!(matches!(own.alarm.trouble(), Some(Trouble::Wrong(_))), published);
        }
    }
}
