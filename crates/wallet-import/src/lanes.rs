//! The lanes of Groth16 tickets, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Epoch, Money, Salt, SchnorrTicket};
use serde::{Deserialize, Serialize};

use crate::holds::Held;
use crate::payouts::{PayoutSigns, PayoutState, Payouts};
use crate::{Attempt, Bridge, Purpose, Scene, stored, unmarked};

/// A ticket's `opened` and `lane` together. A gate has the `lane` of its deposit (K5).
pub type LaneId = u128;

pub fn lane_of(ticket: TicketId) -> LaneId {
    LaneId::from(ticket.opened()) << u64::BITS | LaneId::from(ticket.lane())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "stored::Lanes", into = "stored::Lanes")]
pub struct Lanes {
    pub(crate) lanes: BTreeMap<LaneId, Lane>,
    /// Those that an earlier release set aside, since a restored ledger had lost their deposits.
    pub(crate) unfunded: Vec<Lane>,
    /// The gates that have been sent money, by any copy of the wallet. More would be lost.
    pub(crate) used_gates: BTreeSet<TicketId>,
    pub(crate) bridges: Vec<Bridge>,
    /// The meeting tickets that are known to be spent.
    pub(crate) meetings: BTreeSet<TicketId>,
    pub(crate) payouts: Payouts,
    pub(crate) pass: Pass,
    /// The tickets from which lanes were followed whose earlier spends are unknown.
    pub(crate) joined: BTreeSet<TicketId>,
    /// The lanes that were too old to follow, and have not been searched to the end.
    pub(crate) probes: Vec<unmarked::Probe>,
    /// Credit that outlived its lifetime, in nano-dollars.
    pub(crate) written_off: u64,
    /// The part of that which is not in the history yet.
    pub(crate) unbooked: u64,
    /// The reserves that were still out when their lanes were written off.
    pub(crate) unresolved: u64,
    /// What lanes held that were too old to follow when catching up, until the owner gives it up.
    pub(crate) out_of_reach: u64,
    /// Some credit has been out of reach, so a better copy of these lanes may exist.
    pub(crate) lost_track: bool,
    /// The epoch of the newest spend known.
    pub(crate) last_spent: Epoch,
    /// They may be a snapshot from before a payout that has no slip. Only the last release reads this, to which
    /// a wallet goes back if its provider has not moved to notes.
    pub(crate) is_inherited: bool,
}

/// What catching up has met so far. It passes over all lanes until it meets nothing new.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Pass {
    /// Transfers whose targets have not been reached yet.
    pub ahead: Vec<(TicketId, Transfer)>,
    /// The last tickets of the lanes that have ended meanwhile. What was sent to those has moved on.
    pub closed: BTreeSet<TicketId>,
    /// Those of them that were redeemed as payouts, and to which a transfer may yet be found.
    pub closed_as_payouts: BTreeSet<TicketId>,
    /// A spend of another copy has been met since the lanes were last marked unchecked.
    pub has_news: bool,
    /// They were marked as a precaution, with no sign of another copy.
    pub is_routine: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Lane {
    /// The next ticket to spend.
    pub ticket: TicketId,
    pub born: Epoch,
    /// The deposit, or what `carried` brings.
    pub own: Money,
    pub carried: Option<SchnorrTicket>,
    pub incoming: Option<Transfer>,
    pub origin: Origin,
    pub hold: Option<Held>,
    /// Proofs of `ticket` that have left the machine. The store may accept any one of them.
    pub attempts: Vec<Attempt>,
    /// What a gateway last said about `ticket`.
    pub look: Option<Look>,
    /// Another copy of the wallet may have spent `ticket`.
    pub unchecked: bool,
    pub write_off: Option<WriteOff>,
    pub payout: PayoutState,
    pub signs: PayoutSigns,
}

/// How a lane came to its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It opens the lane, or this copy's spend issued it.
    Own,
    /// Another copy's spend issued it, perhaps as the first half of a merge.
    AnotherCopy,
    /// The same, and that merge may be an [`unmarked`] one.
    Unmarked,
    /// All that is known is that it has been spent. Its refund ticket will tell the rest.
    Lead,
}

/// Why a lane's value no longer counts in the balance, though the lane is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteOff {
    /// Its generation has ended, and the fees for crossing would take all of it.
    LeftBehind,
    /// It is too old to follow, and another copy may have moved its money.
    OutOfReach,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub from: TicketId,
    pub ticket: SchnorrTicket,
    pub amount: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Look {
    Unspent,
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Idle,
    /// It has a spend that may have been accepted.
    Open,
    Held,
    Expired,
    /// Its money is a voucher's, unless that lapses.
    PaidOut,
}

impl Lane {
    pub(crate) fn new(ticket: TicketId, born: Epoch) -> Self {
        Self {
            ticket,
            born,
            own: Money::ZERO,
            carried: None,
            incoming: None,
            origin: Origin::Own,
            hold: None,
            attempts: Vec::new(),
            look: None,
            unchecked: false,
            write_off: None,
            payout: PayoutState::None,
            signs: PayoutSigns::default(),
        }
    }

    pub(crate) fn id(&self) -> LaneId {
        lane_of(self.ticket)
    }

    pub(crate) fn value(&self) -> u64 {
        if self.is_paid_out() { 0 } else { self.funds() }
    }

    /// What a proof of `ticket` shows it to hold.
    pub(crate) fn funds(&self) -> u64 {
        self.own.nanos() + self.incoming.map_or(0, |transfer| transfer.amount.nanos())
    }

    pub(crate) fn is_anothers(&self) -> bool {
        matches!(self.origin, Origin::AnotherCopy | Origin::Unmarked)
    }

    pub(crate) fn is_lead(&self) -> bool {
        self.origin == Origin::Lead
    }

    pub(crate) fn is_left_behind(&self) -> bool {
        self.write_off == Some(WriteOff::LeftBehind)
    }

    pub(crate) fn is_out_of_reach(&self) -> bool {
        self.write_off == Some(WriteOff::OutOfReach)
    }

    pub(crate) fn set_left_behind(&mut self, is_left: bool) {
        if !self.is_out_of_reach() {
            self.write_off = is_left.then_some(WriteOff::LeftBehind);
        }
    }

    pub(crate) fn is_deposit(&self) -> bool {
        self.carried.is_none() && self.own != Money::ZERO
    }

    pub(crate) fn live_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| !attempt.refused && !self.is_paid_out())
    }

    pub(crate) fn pending(&self) -> u64 {
        if self.is_rumoured() {
            return self.value();
        }
        self.live_attempts().map(|attempt| attempt.claim.reserve.nanos()).max().unwrap_or(0)
    }

    /// How its value divides once it has expired.
    pub(crate) fn loss(&self) -> Loss {
        let open = self.live_attempts().filter(|attempt| !attempt.never_arrived);
        let unresolved = open.map(|attempt| attempt.claim.reserve.nanos()).max().unwrap_or(0);
        Loss { expired: self.value() - unresolved, unresolved }
    }

    pub(crate) fn may_be_claimed(&self) -> bool {
        match self.look {
            Some(look) => look == Look::Running,
            None => !self.attempts.is_empty(),
        }
    }

    pub(crate) fn is_expired(&self, epoch: Epoch, lifetime: Epoch) -> bool {
        epoch > self.born.saturating_add(lifetime) && !self.may_be_claimed()
    }

    /// From then on, money in hand no longer waits for the sake of money that is out of reach.
    pub(crate) fn is_in_its_last_quarter(&self, scene: &Scene) -> bool {
        scene.epoch.saturating_sub(self.born) >= scene.lifetime - scene.lifetime.div_ceil(4)
    }
}

/// What a lane held when it expired, in nano-dollars.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    pub expired: u64,
    /// The reserve of a spend that may have been charged, and whose record is gone.
    pub unresolved: u64,
}

/// A wallet's money in nano-dollars. The first four amounts do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub balance: u64,
    pub pending: u64,
    pub expired: u64,
    pub unresolved: u64,
    pub out_of_reach: u64,
    pub lanes: usize,
    /// The last epoch in which all of the balance can be spent.
    pub last_epoch: Option<Epoch>,
}

impl Lanes {
    /// Call once for each deposit.
    pub fn deposit(&mut self, ticket: TicketId, amount: Money) {
        let lane = Lane { own: amount, ..Lane::new(ticket, ticket.opened()) };
        self.lanes.insert(lane.id(), Lane { unchecked: self.is_behind(), ..lane });
    }

    /// Makes every lane wait for a look-up, because another copy may have used any of them.
    pub fn fall_behind(&mut self) {
        (self.pass.has_news, self.pass.is_routine) = (false, false);
        for lane in self.lanes.values_mut().chain(&mut self.unfunded) {
            lane.unchecked = true;
            lane.look = None;
        }
    }

    pub fn is_behind(&self) -> bool {
        self.lanes.values().any(|lane| lane.unchecked)
    }

    pub fn has_lost_track(&self) -> bool {
        self.lost_track
    }

    pub fn accept_loss(&mut self) {
        self.out_of_reach = 0;
    }

    /// The epoch of the newest spend known. Of two copies, the one that is further on is the safer
    /// start, since the store forgets spends by their epoch.
    pub fn progress(&self) -> Epoch {
        let spent_from = self.lanes.values().filter(|lane| lane.carried.is_some());
        spent_from.map(|lane| lane.born).fold(self.last_spent, Epoch::max)
    }

    /// All that has been written off or is past its lifetime in `epoch`, in nano-dollars.
    pub fn lost_by(&self, epoch: Epoch, lifetime: Epoch) -> u64 {
        let expired = self.lanes.values().filter(|lane| epoch > lane.born.saturating_add(lifetime));
        self.written_off + self.unresolved + expired.map(Lane::value).sum::<u64>()
    }

    /// Whether there is a largest lane, and the store still knows in `epoch` what became of it.
    pub fn is_alive_in(&self, epoch: Epoch, lifetime: Epoch) -> bool {
        let largest = self.lanes.values().max_by_key(|lane| lane.value());
        largest.is_some_and(|lane| epoch <= lane.born.saturating_add(lifetime))
    }

    /// What the lanes that are set aside hold, in nano-dollars.
    pub fn unfunded(&self) -> u64 {
        self.unfunded.iter().map(Lane::value).sum()
    }

    /// For when the tree has every deposit again.
    pub fn take_back_unfunded(&mut self) {
        self.lanes.extend(self.unfunded.drain(..).map(|lane| (lane.id(), lane)));
    }

    /// All that has not been spent or written off, in nano-dollars.
    pub fn held(&self) -> u64 {
        self.lanes.values().chain(&self.unfunded).map(Lane::value).sum()
    }

    pub fn totals(&self, epoch: Epoch, lifetime: Epoch) -> Totals {
        let Self { written_off: expired, unresolved, out_of_reach, .. } = *self;
        let mut totals = Totals { expired, unresolved, out_of_reach, ..Totals::default() };
        for lane in self.lanes.values().filter(|lane| !lane.is_paid_out()) {
            if lane.is_expired(epoch, lifetime) {
                totals.expired += lane.loss().expired;
                totals.unresolved += lane.loss().unresolved;
                continue;
            }
            if lane.is_left_behind() {
                totals.expired += lane.value();
                continue;
            }
            totals.balance += lane.value() - lane.pending();
            totals.pending += lane.pending();
            totals.lanes += 1;
            let last = lane.born.saturating_add(lifetime);
            totals.last_epoch = Some(totals.last_epoch.map_or(last, |other| other.min(last)));
        }
        totals
    }

    /// The salts of the undecided spends of `ticket` for the request with this digest.
    pub fn salts_for(&self, ticket: TicketId, digest: Element) -> Vec<Salt> {
        let attempts = self.holding(ticket).into_iter().flat_map(|lane| &lane.attempts);
        let own = attempts.filter(|it| (it.purpose, it.digest) == (Purpose::Call, digest));
        own.flat_map(Attempt::salts).collect()
    }

    /// The next ticket of each lane.
    pub fn tickets(&self) -> impl Iterator<Item = TicketId> {
        self.lanes.values().map(|lane| lane.ticket)
    }

    /// Whether `ticket` is the one that its lane would spend now.
    pub fn is_next(&self, ticket: TicketId) -> bool {
        self.holding(ticket).is_some()
    }

    /// Whether the store may have a spend of `ticket` that the lanes have not heard the end of.
    pub fn is_open(&self, ticket: TicketId) -> bool {
        self.holding(ticket).is_some_and(Lane::may_be_claimed)
    }

    /// The lanes with a call whose reserve is pending.
    pub fn pending_calls(&self) -> usize {
        let has_one = |lane: &&Lane| lane.live_attempts().any(|it| it.purpose.is_call());
        self.lanes.values().filter(has_one).count()
    }

    /// Whether a call is running that this copy of the wallet did not make.
    pub fn is_in_use_by_a_copy(&self) -> bool {
        let is_running = |lane: &Lane| lane.may_be_claimed() && !lane.is_rumoured();
        self.lanes.values().any(|lane| lane.attempts.is_empty() && is_running(lane))
    }

    /// Whether no run has anything to do, as in nearly every wallet.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty() && self.unspent_bridges().next().is_none()
    }

    /// Whether they have never held money, in whichever release.
    pub fn is_blank(&self) -> bool {
        *self == Self { is_inherited: self.is_inherited, ..Self::default() }
    }

    /// For a state that a release up to 0.3.1 has written.
    pub fn inherit(&mut self) {
        self.is_inherited = true;
    }

    pub(crate) fn holding(&self, ticket: TicketId) -> Option<&Lane> {
        self.lanes.get(&lane_of(ticket)).filter(|lane| lane.ticket == ticket)
    }

    pub(crate) fn at(&mut self, ticket: TicketId) -> Option<&mut Lane> {
        self.lanes.get_mut(&lane_of(ticket)).filter(|lane| lane.ticket == ticket)
    }

    pub(crate) fn status(&self, lane: &Lane, scene: &Scene) -> Status {
        match lane {
            _ if lane.is_paid_out() => Status::PaidOut,
            _ if lane.may_be_claimed() => Status::Open,
            _ if lane.is_expired(scene.epoch, scene.lifetime) => Status::Expired,
            _ if self.is_held(lane, scene) => Status::Held,
            _ => Status::Idle,
        }
    }
}
