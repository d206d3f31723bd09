//! One shard: its seats, its view and its horizon.

use std::fmt;

use quietmeter_protocol::{Epoch, Home};
use serde::{Deserialize, Serialize};

use crate::encoding::PackedSeat;
use crate::{Bench, Incarnation, NodeId, Version, ViewNumber, majority};

/// A spread shard's position in the map, or a home's name with a position in that home. So no number
/// comes twice. If one did, a gateway with an old map would find an empty shard, and run tickets again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u64);

impl ShardId {
    /// Above the number of any spread shard. Disks hold the sums, so it never changes.
    const HOMES: u64 = 1 << 16;

    /// The shard at this position in `home`.
    pub fn at_home(home: Home, index: u8) -> Self {
        assert!(home != Home::NONE, "only a home has home shards");
        Self((u64::from(home) << u8::BITS | u64::from(index)).saturating_add(Self::HOMES))
    }

    /// [`Home::NONE`] for a spread shard.
    pub fn home(self) -> Home {
        Home::try_from(self.0.saturating_sub(Self::HOMES) >> u8::BITS)
            .expect("seven bytes are left")
    }

    /// Its position in its home, or among the spread shards.
    pub fn index(self) -> usize {
        if self.home() == Home::NONE { self.0 as usize } else { usize::from(self.0 as u8) }
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match u64::from(self.home()) {
            0 => self.0.fmt(f),
            home => write!(f, "{home}/{}", self.index()),
        }
    }
}

/// One process of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

/// A numbered membership (S7). One number never stands for two lists.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub number: ViewNumber,
    /// In seat order. A replacement takes its predecessor's position.
    pub members: Vec<Member>,
}

/// What a seat's member must do before it votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// The shard has never been open. Mark the disk as a source (S9), report
    /// [`CaughtUp`](crate::Command::CaughtUp), and do not vote until [`Shard::open`].
    Founding,
    /// The node has caught up in this seat before and has since restarted. Rejoin (S8).
    Rejoining,
    /// The node took over the seat and has yet to catch up in it. Rejoin (S8). Whatever its disk
    /// holds from an earlier stay in this shard does not make it a source.
    Copying,
    /// The operator says that this process's disk is current. If the disk has founded or finished a
    /// rejoin since the node was [`seated`](Seat::seated), the member may vote without any source.
    Vouched,
    CaughtUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "PackedSeat", into = "PackedSeat")]
pub struct Seat {
    pub member: Member,
    /// The first view that named `member` here.
    pub joined: ViewNumber,
    /// The first view that named the node here. Restarts leave it alone.
    pub seated: ViewNumber,
    pub standing: Standing,
    /// The highest horizon for which the member has closed in the current view (S10).
    pub closed: Epoch,
    pub bench: Bench,
    /// These two are the member's [`Outlook`](crate::Outlook) in the current view.
    pub misses: u8,
    pub has_copied: bool,
}

impl Seat {
    /// A seat that `member` takes in view `joined`.
    pub(crate) fn new(
        member: Member,
        joined: ViewNumber,
        standing: Standing,
        bench: Bench,
    ) -> Self {
        let seated = joined;
        Self { member, joined, seated, standing, closed: 0, bench, misses: 0, has_copied: false }
    }

    /// Whether it has a vote, as far as the ledger knows.
    pub fn votes(&self) -> bool {
        self.standing == Standing::CaughtUp && self.bench == Bench::Active
    }

    pub(crate) fn restart(&mut self, incarnation: Incarnation, shard_is_open: bool) {
        self.member.incarnation = incarnation;
        self.joined = incarnation;
        self.standing = match self.standing {
            _ if !shard_is_open => Standing::Founding,
            Standing::Copying => Standing::Copying,
            _ => Standing::Rejoining,
        };
    }
}

/// The default has no view and no seats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// 0 while a restored ledger has no view of the shard (S15). The seats then name no process.
    pub view_number: ViewNumber,
    pub seats: Vec<Seat>,
    /// Set for good once every seat has founded. Nobody votes earlier, so until then there is nothing
    /// to forget, and a founder that crashes or loses its disk simply founds again. Nobody founds later.
    pub open: bool,
    /// Epochs below this may be deleted (S10). It only rises, and rising does not change the view.
    pub horizon: Epoch,
    pub(crate) changed: Version,
}

impl Shard {
    pub fn view(&self) -> View {
        View { number: self.view_number, members: self.seats.iter().map(|s| s.member).collect() }
    }

    /// False from a restore until the store nodes have shown where the shard is (S15).
    pub fn has_view(&self) -> bool {
        self.view_number > 0
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().map(|seat| seat.member.node)
    }

    pub fn seat_of(&self, node: NodeId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.member.node == node)
    }

    pub fn majority(&self) -> usize {
        majority(self.seats.len())
    }

    pub fn is_caught_up(&self) -> bool {
        self.seats.iter().all(|seat| seat.standing == Standing::CaughtUp)
    }

    /// Whether the fault budget allows giving `node`'s seat to another node (S9, S13).
    pub fn can_lose(&self, node: NodeId) -> bool {
        let others = || self.seats.iter().filter(|seat| seat.member.node != node);
        let voters = others().filter(|seat| seat.votes()).count();
        let copying =
            others().any(|seat| seat.standing == Standing::Copying && seat.bench != Bench::Covered);
        let is_covered = self.seat_of(node).is_some_and(|seat| seat.bench == Bench::Covered);
        !self.open || (self.has_view() && is_covered) || (voters >= self.majority() && !copying)
    }

    /// Without a view nobody has a seat that a start or a report could change.
    pub(crate) fn seat_mut(&mut self, node: NodeId) -> Option<&mut Seat> {
        let has_view = self.has_view();
        self.seats.iter_mut().find(|seat| has_view && seat.member.node == node)
    }

    /// A close speaks for one view only: a member of the next may copy an undecided record.
    pub(crate) fn change_view(&mut self, number: ViewNumber) {
        self.view_number = number;
        self.changed = number;
        for seat in &mut self.seats {
            (seat.closed, seat.misses, seat.has_copied) = (0, 0, false);
        }
    }

    pub(crate) fn raise_horizon(&mut self) {
        let mut closed: Vec<Epoch> = self.seats.iter().map(|seat| seat.closed).collect();
        closed.sort_unstable_by(|a, b| b.cmp(a));
        self.horizon = self.horizon.max(closed[self.majority() - 1]);
    }
}
