//! The wallet's money, and every rule about moving it.
//!
//! A spend goes through [`Lanes::draft`], [`Lanes::begin`] and [`Lanes::settle`]. The caller saves
//! the lanes after `begin` and before it sends anything (C11).

#[cfg(test)]
mod ahead_tests;
mod bridges;
#[cfg(test)]
mod copies_tests;
mod crossing;
#[cfg(test)]
mod crossing_tests;
mod holds;
mod meetings;
mod payouts;
mod plan;
pub mod rehearsal;
mod renewal;
pub mod reserves;
mod spend;
mod stored;
mod strays;
#[cfg(test)]
mod tests;
mod unmarked;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{
    Claim, Element, Epoch, Generation, Money, Salt, Schedule, SchnorrTicket,
};
use serde::{Deserialize, Serialize};

pub use self::bridges::Bridge;
pub use self::crossing::Remainder;
use self::holds::Held;
pub use self::holds::{Hold, Traced};
pub(crate) use self::meetings::is_meeting;
pub use self::payouts::{
    Action, EmptyClaim, Fate, IsFor, Order, Payout, PayoutNews, Proof, Reading, Refusal, Slip,
    Withdrawal, Withdrawing,
};
use self::payouts::{PayoutSigns, PayoutState, Payouts};
pub use self::plan::{Demand, Job, Plan, Start};
pub use self::spend::{Draft, Filed, Settled, Step};
pub use super::Millis;
use super::elapsed;
use crate::limits;

/// A ticket's `opened` and `lane` together. A gate has the `lane` of its deposit (K5).
pub type LaneId = u128;

pub fn lane_of(ticket: TicketId) -> LaneId {
    LaneId::from(ticket.opened()) << u64::BITS | LaneId::from(ticket.lane())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "stored::Lanes", into = "stored::Lanes")]
pub struct Lanes {
    lanes: BTreeMap<LaneId, Lane>,
    /// Those that an earlier release set aside, since a restored ledger had lost their deposits.
    unfunded: Vec<Lane>,
    /// The gates that have been sent money, by any copy of the wallet. More would be lost.
    used_gates: BTreeSet<TicketId>,
    bridges: Vec<Bridge>,
    /// The meeting tickets that are known to be spent.
    meetings: BTreeSet<TicketId>,
    payouts: Payouts,
    pass: Pass,
    /// The tickets from which lanes were followed whose earlier spends are unknown.
    joined: BTreeSet<TicketId>,
    /// The lanes that were too old to follow, and have not been searched to the end.
    probes: Vec<unmarked::Probe>,
    /// A spend was found settled that no process was waiting for. These lanes may then be a snapshot
    /// from the middle of a burst, which the next payer alone does not show.
    was_interrupted: bool,
    /// Credit that outlived its lifetime, in nano-dollars.
    written_off: u64,
    /// The part of that which is not in the history yet.
    unbooked: u64,
    /// The reserves that were still out when their lanes were written off.
    unresolved: u64,
    /// What lanes held that were too old to follow when catching up, until the owner gives it up.
    out_of_reach: u64,
    /// Some credit has been out of reach, so a better copy of these lanes may exist.
    lost_track: bool,
    /// The epoch of the newest spend known.
    last_spent: Epoch,
    /// The ticket and reserve of the last call, if its wallet was getting another lane ready meanwhile.
    gives_way: Option<(TicketId, Money)>,
}

/// What catching up has met so far. It passes over all lanes until it meets nothing new.
#[derive(Clone, Debug, Default, PartialEq)]
struct Pass {
    /// Transfers whose targets have not been reached yet.
    ahead: Vec<(TicketId, Transfer)>,
    /// The last tickets of the lanes that have ended meanwhile. What was sent to those has moved on.
    closed: BTreeSet<TicketId>,
    /// Those of them that were redeemed as payouts, and to which a transfer may yet be found.
    closed_as_payouts: BTreeSet<TicketId>,
    /// A spend of another copy has been met since the lanes were last marked unchecked.
    has_news: bool,
    /// They were marked as a precaution, with no sign of another copy.
    is_routine: bool,
    /// It is part of a withdrawal, so the provider knows whose tickets it looks up.
    names_the_owner: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct Lane {
    /// The next ticket to spend.
    ticket: TicketId,
    born: Epoch,
    /// The deposit, or what `carried` brings.
    own: Money,
    carried: Option<SchnorrTicket>,
    incoming: Option<Transfer>,
    origin: Origin,
    hold: Option<Held>,
    /// Proofs of `ticket` that have left the machine. The store may accept any one of them.
    attempts: Vec<Attempt>,
    /// What a gateway last said about `ticket`.
    look: Option<Look>,
    /// Another copy of the wallet may have spent `ticket`.
    unchecked: bool,
    /// `ticket` was looked up beside a payout, so a call that it paid for would have a name.
    is_shown: bool,
    write_off: Option<WriteOff>,
    payout: PayoutState,
    signs: PayoutSigns,
    /// When the lane was opened, or last paid for a call.
    used_at: Millis,
    /// When the shard of `ticket` could not be reached.
    failed_at: Option<Millis>,
}

/// How a lane came to its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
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
enum WriteOff {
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub claim: Claim,
    pub purpose: Purpose,
    /// The request's path, for the history.
    pub path: String,
    /// The model that it names, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    pub digest: Element,
    /// The epoch in its proof, if its generation had ended before the one that it is filed under (K3).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    named: Option<Epoch>,
    /// The gate that it sends to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    gate: Option<TicketId>,
    /// The hold of a first half that a release up to 0.3.0 made, which sealed none in its state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    then_hold: Option<TicketId>,
    at: Millis,
    /// Every gateway that it reached refused it, or it only files a slip, so it will not be charged.
    refused: bool,
    /// It was not found when it could no longer arrive, and had not yet been pruned.
    #[serde(default)]
    never_arrived: bool,
    /// Earlier proofs for the same purpose and request.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<Earlier>,
}

/// What is kept of an attempt that has since been repeated.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Earlier {
    /// Its salt, state, reserve and epoch, which are all that a refund ticket is checked against.
    Claim(Salt, Element, Money, Epoch),
    /// Format 1 kept no more.
    Salt(Salt),
}

impl Attempt {
    /// The epoch that its refund ticket must name.
    fn epoch_named(&self) -> Epoch {
        self.named.unwrap_or(self.claim.epoch)
    }

    /// Whether the wallet itself sent it, with the request that has this digest.
    pub fn is_for(&self, digest: Element) -> bool {
        (self.purpose, self.digest) == (Purpose::Call, digest)
    }
}

/// What a spend is for. All but the first two and the last go to the built-in route, for the base fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Call,
    /// A call that someone else sends.
    Signed,
    Split,
    Merge,
    Renew,
    Cancel,
    /// Sends to a gate, or spends one, after the provider has changed its refund key.
    Cross,
    /// Turns its whole lane into a voucher.
    Payout,
    /// Files a page, from which the secret alone finds the money in purses.
    Page,
}

impl Purpose {
    pub fn is_call(self) -> bool {
        matches!(self, Self::Call | Self::Signed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Look {
    at: Millis,
    in_progress: bool,
    /// It covered every epoch in which any copy of the wallet could have spent the ticket.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_whole: bool,
}

impl Look {
    fn at(at: Millis) -> Self {
        Self { at, in_progress: false, is_whole: false }
    }
}

/// What some task is doing with a lane right now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Busy {
    Paying,
    Splitting,
    /// Any other built-in call, or a look-up.
    Tending,
    /// Another process has it.
    Elsewhere,
}

/// What a decision depends on, besides the lanes.
#[derive(Clone, Debug)]
pub struct Scene {
    pub epoch: Epoch,
    pub lifetime: Epoch,
    pub fee: Money,
    pub now: Millis,
    pub busy: BTreeMap<LaneId, Busy>,
    /// This process prepares proofs while its calls run.
    pub works_ahead: bool,
    pub schedule: Schedule,
    /// The first epoch of notes, if they have begun.
    pub notes_since: Option<Epoch>,
    /// For how many epochs after its own a deposit code can be funded.
    pub code_lifetime: Epoch,
    /// The ticket and the amount of each deposit whose path is known, in the order of the tree. Only
    /// crossing reads them.
    pub leaves: Vec<(TicketId, Money)>,
    /// This process has done [`Job::CatchUp`] in this generation.
    pub may_cross: bool,
    /// Many leaves have not been searched for deposits that another copy may have made.
    pub may_miss_a_deposit: bool,
}

impl Scene {
    /// The current one.
    pub fn generation(&self) -> Generation {
        self.schedule.of(self.epoch)
    }

    /// How a look-up names `generation`: not at all, until there has been a switch.
    pub fn name_of(&self, generation: Generation) -> Option<Generation> {
        (self.generation() > 0).then_some(generation)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Idle,
    /// Free again within moments.
    Returning,
    /// Locked by a paid call, which may run for an hour.
    Paying,
    /// Nobody is waiting for its spend, which may have been accepted.
    Open,
    /// Its spend is signed, has not arrived, and still may.
    Promised,
    Held,
    Expired,
    /// Its money is a voucher's, unless that lapses.
    PaidOut,
}

impl Lane {
    fn new(ticket: TicketId, born: Epoch, used_at: Millis) -> Self {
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
            is_shown: false,
            write_off: None,
            payout: PayoutState::None,
            signs: PayoutSigns::default(),
            used_at,
            failed_at: None,
        }
    }

    fn id(&self) -> LaneId {
        lane_of(self.ticket)
    }

    fn value(&self) -> u64 {
        if self.is_paid_out() { 0 } else { self.funds() }
    }

    /// What a proof of `ticket` shows it to hold.
    fn funds(&self) -> u64 {
        self.own.nanos() + self.incoming.map_or(0, |transfer| transfer.amount.nanos())
    }

    fn is_anothers(&self) -> bool {
        matches!(self.origin, Origin::AnotherCopy | Origin::Unmarked)
    }

    fn is_lead(&self) -> bool {
        self.origin == Origin::Lead
    }

    fn is_left_behind(&self) -> bool {
        self.write_off == Some(WriteOff::LeftBehind)
    }

    fn is_out_of_reach(&self) -> bool {
        self.write_off == Some(WriteOff::OutOfReach)
    }

    fn set_left_behind(&mut self, is_left: bool) {
        if !self.is_out_of_reach() {
            self.write_off = is_left.then_some(WriteOff::LeftBehind);
        }
    }

    fn is_deposit(&self) -> bool {
        self.carried.is_none() && self.own != Money::ZERO
    }

    fn live_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| !attempt.refused && !self.is_paid_out())
    }

    fn pending(&self) -> u64 {
        if self.is_rumoured() {
            return self.value();
        }
        self.live_attempts().map(|attempt| attempt.claim.reserve.nanos()).max().unwrap_or(0)
    }

    /// How its value divides once it has expired.
    fn loss(&self) -> Loss {
        let open = self.live_attempts().filter(|attempt| !attempt.never_arrived);
        let unresolved = open.map(|attempt| attempt.claim.reserve.nanos()).max().unwrap_or(0);
        Loss { expired: self.value() - unresolved, unresolved }
    }

    fn may_be_claimed(&self) -> bool {
        match self.look {
            Some(look) => look.in_progress,
            None => !self.attempts.is_empty(),
        }
    }

    fn is_expired(&self, epoch: Epoch, lifetime: Epoch) -> bool {
        epoch > self.born.saturating_add(lifetime) && !self.may_be_claimed()
    }

    /// From then on, money in hand no longer waits for the sake of money that is out of reach.
    fn is_in_its_last_quarter(&self, scene: &Scene) -> bool {
        scene.epoch.saturating_sub(self.born) >= scene.lifetime - scene.lifetime.div_ceil(4)
    }

    fn is_resting(&self, scene: &Scene) -> bool {
        let salts: usize = self.attempts.iter().map(|attempt| attempt.earlier.len()).sum();
        let rest = limits::REST_PER_SALT * salts as u32;
        self.failed_at.is_some_and(|at| elapsed(at, scene.now) < limits::REST)
            || self.attempts.last().is_some_and(|last| elapsed(last.at, scene.now) < rest)
    }

    /// Whether a signed spend may still be on its way to a gateway that would accept it.
    fn is_promised(&self, scene: &Scene) -> bool {
        self.live_attempts().any(|attempt| {
            attempt.purpose == Purpose::Signed
                && elapsed(attempt.at, scene.now) < limits::ABANDONED
                && scene.epoch <= attempt.claim.epoch.saturating_add(1)
        })
    }

    /// Look-ups of one spend thin out as it ages, since a run of them shows whose spends they are.
    fn is_due_a_look(&self, scene: &Scene) -> bool {
        let (Some(look), Some(attempt)) = (self.look, self.attempts.last()) else {
            return self.look.is_none_or(|look| elapsed(look.at, scene.now) >= limits::LOOK_AGAIN);
        };
        elapsed(look.at, scene.now) >= elapsed(attempt.at, look.at).max(limits::LOOK_AGAIN)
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
    pub fn deposit(&mut self, ticket: TicketId, amount: Money, now: Millis) {
        let lane = Lane { own: amount, ..Lane::new(ticket, ticket.opened(), now) };
        self.lanes.insert(lane.id(), Lane { unchecked: self.is_behind(), ..lane });
    }

    /// The deposits that have not been spent from yet, each of which needs its own leaf (C12).
    pub(crate) fn unspent_deposits(&self) -> impl Iterator<Item = TicketId> {
        self.lanes.values().filter(|lane| lane.is_deposit()).map(|lane| lane.ticket)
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

    pub(crate) fn has_lost_track(&self) -> bool {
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
    pub(crate) fn lost_by(&self, epoch: Epoch, lifetime: Epoch) -> u64 {
        let expired = self.lanes.values().filter(|lane| epoch > lane.born.saturating_add(lifetime));
        self.written_off + self.unresolved + expired.map(Lane::value).sum::<u64>()
    }

    /// Whether there is a largest lane, and the store still knows in `epoch` what became of it.
    pub(crate) fn is_alive_in(&self, epoch: Epoch, lifetime: Epoch) -> bool {
        let largest = self.lanes.values().max_by_key(|lane| lane.value());
        largest.is_some_and(|lane| epoch <= lane.born.saturating_add(lifetime))
    }

    /// Moves every time to another steady clock, which reads `now`.
    pub(crate) fn retime(&mut self, carry: impl Fn(Millis) -> Millis, now: Millis) {
        for lane in self.lanes.values_mut().chain(&mut self.unfunded) {
            let attempts = lane.attempts.iter_mut().map(|attempt| &mut attempt.at);
            let look = lane.look.as_mut().map(|look| &mut look.at).into_iter();
            let trace = lane.hold.as_mut().and_then(|hold| hold.trace.as_mut());
            let look = look.chain(trace.map(|trace| &mut trace.at));
            for time in attempts.chain(look).chain(&mut lane.failed_at).chain([&mut lane.used_at]) {
                *time = carry(*time).min(now);
            }
        }
    }

    /// What the lanes that are set aside hold, in nano-dollars.
    pub fn unfunded(&self) -> u64 {
        self.unfunded.iter().map(Lane::value).sum()
    }

    /// For when the tree has every deposit again.
    pub(crate) fn take_back_unfunded(&mut self) {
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

    /// Lanes with a spend out that the wallet sent itself, so that some process may be waiting for it.
    /// The largest come first.
    pub fn sent(&self) -> impl Iterator<Item = LaneId> {
        let sent =
            |lane: &&Lane| lane.live_attempts().any(|attempt| attempt.purpose != Purpose::Signed);
        let mut lanes = Vec::from_iter(self.lanes.values().filter(sent));
        lanes.sort_by_key(|lane| lane.value());
        lanes.into_iter().rev().map(Lane::id)
    }

    /// The salts of the undecided spends of `ticket` for the request with this digest.
    pub(crate) fn salts_for(&self, ticket: TicketId, digest: Element) -> Vec<Salt> {
        let lane = self.lanes.get(&lane_of(ticket)).filter(|lane| lane.ticket == ticket);
        let own = lane.iter().flat_map(|lane| &lane.attempts).filter(|it| it.is_for(digest));
        let salt = |&(Earlier::Claim(salt, ..) | Earlier::Salt(salt)): &Earlier| salt;
        own.flat_map(|it| it.earlier.iter().map(salt).chain([it.claim.salt])).collect()
    }

    /// The next ticket of each lane.
    pub fn tickets(&self) -> impl Iterator<Item = TicketId> {
        self.lanes.values().map(|lane| lane.ticket)
    }

    /// Whether a spend of `ticket` with this salt has been saved, and is still undecided.
    pub fn has_saved(&self, ticket: TicketId, salt: Salt) -> bool {
        self.is_next(ticket) && self.lanes[&lane_of(ticket)].has_sent(salt)
    }

    /// Whether some lane's shard has been unreachable since then, and not reached after.
    pub fn failed_since(&self, since: Millis) -> bool {
        self.lanes.values().any(|lane| lane.failed_at >= Some(since))
    }

    /// Whether the lane's ticket came from a look-up that gateways have just seen.
    pub fn was_just_found(&self, id: LaneId, now: Millis) -> bool {
        let recent = |lane: &Lane| lane.unchecked && elapsed(lane.used_at, now) < limits::REST;
        self.pass.has_news && self.lanes.get(&id).is_some_and(recent)
    }

    /// Whether `ticket` is the one that its lane would spend now.
    pub fn is_next(&self, ticket: TicketId) -> bool {
        self.lanes.get(&lane_of(ticket)).is_some_and(|lane| lane.ticket == ticket)
    }

    /// Whether someone else may yet send a spend of `ticket`.
    pub fn is_promised(&self, ticket: TicketId, scene: &Scene) -> bool {
        self.lanes.get(&lane_of(ticket)).is_some_and(|lane| lane.is_promised(scene))
    }

    pub fn contains(&self, id: LaneId) -> bool {
        self.lanes.contains_key(&id)
    }

    fn status(&self, lane: &Lane, scene: &Scene) -> Status {
        let pays = |attempt: &Attempt| attempt.purpose.is_call();
        match scene.busy.get(&lane.id()) {
            Some(Busy::Paying) => Status::Paying,
            Some(Busy::Elsewhere) if lane.live_attempts().last().is_some_and(pays) => {
                Status::Paying
            }
            Some(_) => Status::Returning,
            None if lane.is_paid_out() => Status::PaidOut,
            None if lane.may_be_claimed() => Status::Open,
            None if lane.is_expired(scene.epoch, scene.lifetime) => Status::Expired,
            None if lane.is_promised(scene) => Status::Promised,
            None if self.is_held(lane, scene) => Status::Held,
            None => Status::Idle,
        }
    }

    fn with_status(&self, status: Status, scene: &Scene) -> impl Iterator<Item = &Lane> {
        self.lanes.values().filter(move |lane| self.status(lane, scene) == status)
    }
}
