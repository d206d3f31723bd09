//! S12 and S13: taking a seat out of its shard's count, so that the others can restart without it.
//!
//! A replica distrusts its disk at every start, and so needs its peers. Once those that remain have
//! copied each other, each holds all that the benched seat could have told.

use quietmeter_protocol::Home;
use serde::{Deserialize, Serialize};

use crate::keeping::Admission;
use crate::{
    Member, NodeId, Refusal, Seat, Shard, ShardId, ShardMap, Standing, Version, ViewNumber,
};

/// Whether a seat counts. It is part of the view, and outlasts starts and moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bench {
    #[default]
    Active,
    /// It has no vote, and counts in no majority.
    Benched,
    /// Benched, and a majority holds all that it ever voted for. A rejoin counts it as read.
    Covered,
}

/// What one member says of its shard in one view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outlook {
    /// One bit for each seat that it has long been unable to reach, or that is long behind.
    pub misses: u8,
    /// It has synced a copy of enough active voters to make a majority with itself.
    pub has_copied: bool,
    /// It is benched and caught up, and asks to vote again.
    pub returns: bool,
}

impl Shard {
    /// Whether `node` has a seat that is not benched.
    pub fn is_active(&self, node: NodeId) -> bool {
        self.seat_of(node).is_some_and(|seat| seat.bench == Bench::Active)
    }

    /// Whether the active voters must copy each other.
    pub fn awaits_cover(&self) -> bool {
        self.seats.iter().any(|seat| seat.bench == Bench::Benched)
    }

    /// Whether any seat is benched, covered or not.
    pub fn has_benched(&self) -> bool {
        self.seats.iter().any(|seat| seat.bench != Bench::Active)
    }

    /// Takes in what `node` says, and returns whether that changed anything.
    fn observe(&mut self, node: NodeId, outlook: Outlook, next: Version) -> bool {
        let (awaits_cover, seats) = (self.awaits_cover(), self.seats.len());
        let Some(seat) = self.seat_mut(node) else { return false };
        if seat.bench != Bench::Active {
            return false;
        }
        let before = *seat;
        seat.misses = outlook.misses & !(u8::MAX << seats);
        seat.has_copied |= outlook.has_copied && awaits_cover;
        let is_news = *seat != before;
        if is_news {
            self.changed = next;
        }
        self.cover(next) || self.bench(next) || is_news
    }

    fn cover(&mut self, next: Version) -> bool {
        let is_due = self.seats.iter().filter(|seat| seat.has_copied).count() >= self.majority();
        if is_due {
            let benched = self.seats.iter_mut().filter(|seat| seat.bench == Bench::Benched);
            benched.for_each(|seat| seat.bench = Bench::Covered);
            self.change_view(next);
        }
        is_due
    }

    /// S16: the lost nodes take their seats anew, so that no disk or vote of theirs from before counts.
    /// Just enough of them are called covered for a rejoin to need the survivors, and no more.
    pub(crate) fn seat_anew(&mut self, lost: &[NodeId], next: Version) {
        let survivors = self.nodes().filter(|node| !lost.contains(node)).count();
        let mut covers = self.majority() - survivors;
        // A seat that is covered already may be dead, and must stay so.
        let mut seats: Vec<&mut Seat> = self.seats.iter_mut().collect();
        seats.sort_by_key(|seat| seat.bench != Bench::Covered);
        for seat in seats {
            seat.bench = Bench::Active;
            if lost.contains(&seat.member.node) {
                let bench = if covers > 0 { Bench::Covered } else { Bench::Active };
                covers = covers.saturating_sub(1);
                *seat = Seat::new(seat.member, next, Standing::Copying, bench);
            }
        }
        self.change_view(next);
    }

    /// The majority that asks is made of other seats, so a majority always stays active.
    fn bench(&mut self, next: Version) -> bool {
        let is_missed = |at: usize| {
            let others = self.seats.iter().enumerate().filter(|(other, _)| *other != at);
            let asking = others.filter(|(_, seat)| seat.votes() && seat.misses >> at & 1 == 1);
            self.seats[at].bench == Bench::Active && asking.count() >= self.majority()
        };
        let Some(at) = (0..self.seats.len()).find(|at| is_missed(*at)) else { return false };
        self.seats[at].bench = Bench::Benched;
        self.change_view(next);
        true
    }
}

impl ShardMap {
    /// Whether the shard is open, and each of its nodes [heeds benching](crate::Node::heeds_benching).
    pub fn may_bench(&self, shard: &Shard) -> bool {
        shard.open && shard.nodes().all(|id| self.node(id).is_some_and(|node| node.heeds_benching))
    }

    /// Whether a [`Command::Start`](crate::Command::Start) of `node` is refused.
    pub fn wants_showing(&self, node: NodeId) -> bool {
        self.node(node).is_some_and(|node| node.heeds_benching)
            || self.is_restoring()
            || self.shards_of(node).any(|(_, shard)| shard.has_benched())
    }

    /// S16.
    pub(crate) fn reopen(
        &mut self,
        id: ShardId,
        view: ViewNumber,
        lost: &[NodeId],
        next: Version,
    ) -> Result<bool, Refusal> {
        let shard = self.shard(id).ok_or(Refusal::UnknownShard(id))?;
        let survivors = shard.nodes().filter(|node| !lost.contains(node)).count();
        let refuse = |cause: &str| Err(Refusal::Invalid(format!("shard {id} {cause}")));
        if id.home() != Home::NONE {
            return refuse("is a home's, and a home is closed rather than reopened");
        } else if shard.view_number != view || !shard.has_view() {
            return refuse("has changed since it was inspected");
        } else if !(1..shard.majority()).contains(&survivors) {
            return refuse("can be reopened only from a minority of its disks");
        } else if !self.may_bench(shard) {
            return refuse("has a node that has yet to start");
        }
        Ok(self.announce(id, Admission::Reopen { lost: lost.to_vec() }, next))
    }

    /// S21. A seat that has yet to catch up gets no vote by this, and only counts again.
    pub(crate) fn unbench(
        &mut self,
        asker: NodeId,
        seats: &[(ShardId, ViewNumber, u8)],
        next: Version,
    ) -> bool {
        let mut changed = false;
        for &(id, view, at) in seats {
            let Some(shard) = self.shard_mut(id) else { continue };
            let counts = shard.view_number == view && shard.seat_mut(asker).is_some();
            let seat = shard.seats.get(usize::from(at)).copied();
            if let Some(seat) = seat.filter(|seat| counts && seat.bench == Bench::Covered) {
                changed |= self.announce(id, Admission::Return(seat.member.node), next);
            }
        }
        changed
    }

    /// `member` is its node's current process.
    pub(crate) fn observe(
        &mut self,
        member: Member,
        reports: &[(ShardId, ViewNumber, Outlook)],
        next: Version,
    ) -> bool {
        let node = &mut self.nodes[member.node.0 as usize];
        let mut changed = !std::mem::replace(&mut node.heeds_benching, true);
        if changed {
            node.changed = next;
        }
        for &(id, view, outlook) in reports {
            // A copy speaks for one view only: in a later one another seat may have been benched.
            if self.shard(id).is_some_and(|it| it.view_number == view && self.may_bench(it)) {
                let shard = self.shard_mut(id).expect("it was just found");
                let may_return =
                    |it: &Seat| it.bench != Bench::Active && it.standing == Standing::CaughtUp;
                changed |=
                    match outlook.returns && shard.seat_of(member.node).is_some_and(may_return) {
                        true => self.announce(id, Admission::Return(member.node), next),
                        false => shard.observe(member.node, outlook, next),
                    };
            }
        }
        changed
    }
}
