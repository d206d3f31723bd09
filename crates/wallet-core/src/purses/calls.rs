//! The calls that wait for a lane or have one.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money, Salt};

use super::jobs::Task;
use super::lanes::{Place, Shelf};
use super::pace::Backoff;
use super::{CallId, Draft, Effect, JobId, Key, Label, Purpose, Purses, Tenure, Tick};
use crate::{Millis, after, elapsed, limits};

/// A call that needs a lane.
#[derive(Clone, Debug, Default)]
pub struct Demand {
    /// The least reserve that a gateway accepts.
    pub price: Money,
    /// The reserve that other wallets would choose for this call (P2).
    pub tier: Money,
    pub digest: Element,
    /// Someone else sends it.
    pub is_signed: bool,
    pub tenure: Tenure,
    pub label: Label,
}

/// Why a call gets no lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unpaid {
    /// All the known money is too little.
    Short,
    /// The owner's cap leaves less than its price.
    OverCap,
    /// The jobs that it waits for keep failing.
    Stuck,
    /// The money is in a purse whose closing would link many calls. [`Goal::Gather`](super::Goal) goes on.
    Withheld,
}

/// What can be done about an earlier call's ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Closing {
    Draft(Box<Draft>),
    /// Ask again in a moment.
    Busy,
    /// No spend of it that this device has made can be accepted any more.
    Gone,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Call {
    pub demand: Demand,
    pub since: Millis,
    pub tick: Tick,
    pub reserve: Money,
    /// What its lane must hold, while it waits for one.
    need: Option<u64>,
    lane: Option<Key>,
    /// How often it has had this device's purses closed.
    closed_own: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Calls {
    all: BTreeMap<CallId, Call>,
    /// Those that wait, by their needs, each oldest first.
    queue: BTreeMap<u64, BTreeSet<(Tick, CallId)>>,
    waiting: usize,
    /// When a call of each need last got a lane, for as long as that is of interest.
    served: BTreeMap<u64, Millis>,
    /// The need of a call that has just got one.
    pub just_served: Option<u64>,
    /// Calls that came after this one wait until it has a lane.
    pub favoured: Option<Tick>,
    /// Before calls that have some lanes next close another's purse for more.
    pub claims: Backoff,
    /// The prices of the calls that have lanes, and may be waiting for others.
    pub tools: BTreeMap<CallId, Money>,
}

impl Calls {
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn waiting_for(&self, need: u64) -> usize {
        self.queue.get(&need).map_or(0, BTreeSet::len)
    }

    /// The needs of those that wait, smallest first.
    pub fn needs(&self) -> Vec<u64> {
        self.queue.keys().copied().collect()
    }

    pub fn oldest(&self, need: u64) -> Option<(CallId, &Call)> {
        self.queue.get(&need)?.first().map(|(_, id)| (*id, &self.all[id]))
    }

    /// Since when the oldest call of this need has seen none of its kind get a lane.
    pub fn starved_since(&self, need: u64) -> Option<Millis> {
        self.oldest(need).map(|(_, call)| call.since).max(self.served.get(&need).copied())
    }

    /// Counts a closing of this device's purses for a call. False if it has had too many.
    pub fn may_close_own(&mut self, id: CallId) -> bool {
        let call = self.all.get_mut(&id).expect("it is waiting");
        call.closed_own += 1;
        call.closed_own <= super::limits::OWN_CLOSINGS
    }

    /// The smallest need of late.
    pub fn least_need(&self, now: Millis) -> Option<u64> {
        self.served.iter().find(|(_, at)| elapsed(**at, now) < limits::IDLE).map(|(need, _)| *need)
    }

    fn dequeue(&mut self, id: CallId) {
        let Some(call) = self.all.get_mut(&id) else { return };
        let Some(need) = call.need.take() else { return };
        let class = self.queue.get_mut(&need).expect("it was waiting");
        class.remove(&(call.tick, id));
        if class.is_empty() {
            self.queue.remove(&need);
        }
        self.waiting -= 1;
        self.favoured.take_if(|tick| *tick == call.tick);
    }

    /// Has a call wait for a lane of `need`, from which it will reserve `reserve`.
    pub fn enqueue(&mut self, id: CallId, reserve: Money, need: u64) {
        self.dequeue(id);
        let call = self.all.get_mut(&id).expect("it has asked");
        (call.reserve, call.need) = (reserve, Some(need));
        self.queue.entry(need).or_default().insert((call.tick, id));
        self.waiting += 1;
    }
}

impl Purses {
    /// Asks for a lane. The answer is [`Effect::Pay`] or [`Effect::Unpaid`]. A call that asks again gives
    /// up the lane that it had, and keeps its place in the queue.
    pub fn ask(&mut self, id: CallId, demand: Demand, now: Millis) {
        assert!(demand.price <= demand.tier, "a reserve covers the price");
        let first = self.calls.all.get(&id).map(|call| (call.since, call.tick));
        self.release(id, now);
        let (since, tick) = first.unwrap_or_else(|| (now, self.tick()));
        let (reserve, digest) = (demand.tier, demand.digest);
        self.calls.all.insert(id, Call { demand, since, tick, ..Call::default() });
        // With a base fee to spare, the lane can still be cancelled whatever the call is charged.
        let need = reserve.nanos() + self.scene.cost(0);
        self.calls.enqueue(id, reserve, need);

        // Gateways have seen this very request with that ticket, so another offer links nothing and needs
        // no fee. Should the earlier spend turn up after all, only one of the two is charged.
        let offered = self.lanes.offered_for(digest).find(|key| {
            let lane = &self.lanes[*key];
            lane.value() >= need
                && lane.is_plain(&self.scene)
                && lane.attempts.len() < limits::ATTEMPTS
        });
        if let Some(key) =
            offered.filter(|key| self.has_room_for(reserve, self.lanes[*key].reserved()))
        {
            self.pay(id, key, need);
        }
    }

    /// Whether the owner's cap allows one more open reserve, in place of `freed`.
    pub(super) fn has_room_for(&self, reserve: Money, freed: u64) -> bool {
        self.lanes.reserved() - freed + reserve.nanos() <= self.scene.room.nanos()
    }

    /// Gives ready lanes to the calls of one need, each the smallest that will do.
    pub(super) fn assign(&mut self, need: u64, takes_any: bool) {
        while let Some((id, call)) = self.calls.oldest(need) {
            let any = self.lanes.fitting(need).filter(|_| takes_any);
            let ready = self.snug(need).chain(any).next();
            let shown = || {
                self.lanes
                    .shelf(Shelf::Dull, need)
                    .find(|it| self.lanes[it.1].is_plain(&self.scene))
            };
            let lane = if planted!(self, ReusesAShownTicket) { shown().or(ready) } else { ready };
            let Some((_, key)) = lane.filter(|_| self.has_room_for(call.reserve, 0)) else {
                return;
            };
            if !self.is_too_large(key, need) {
                self.pay(id, key, need);
            } else if self.coming(need) < self.wanted(need) {
                self.carve(key, need);
            } else {
                return;
            }
        }
    }

    fn pay(&mut self, id: CallId, key: Key, need: u64) {
        let now = self.now;
        self.calls.dequeue(id);
        self.calls.just_served = Some(need);
        if self.calls.served.insert(need, now).is_none() {
            self.calls.served.retain(|_, at| elapsed(*at, now) < limits::IDLE);
        }
        let call = self.calls.all.get_mut(&id).expect("it was waiting");
        call.lane = Some(key);
        let paying = Some((call.reserve, now));
        if call.demand.tenure == Tenure::Nesting {
            self.calls.tools.insert(id, call.demand.price);
        }
        self.lanes.touch(key, |live| (live.call, live.paying) = (Some(id), paying));
        if let Place::Held(purse) = self.lanes[key].place {
            self.count_call(purse, need);
        }
        let draft = self.draft_call(id, key);
        self.effects.push(Effect::Pay { call: id, draft });
    }

    fn draft_call(&mut self, id: CallId, key: Key) -> Draft {
        let Call { demand: Demand { digest, is_signed, label, .. }, reserve, .. } =
            self.calls.all[&id].clone();
        let purpose = if is_signed { Purpose::Signed } else { Purpose::Call };
        let draft = self.draft(key, purpose, reserve.nanos(), None);
        let spending = self.spending(draft.job).expect("it has just started");
        (spending.digest, spending.label) = (digest, label);
        draft
    }

    /// The call's lane, if its ticket is undecided and no job is out for it.
    fn lane_of_call(&self, id: CallId) -> Option<Key> {
        let key = self.calls.all.get(&id)?.lane?;
        let lane = self.lanes.get(key)?;
        (lane.live.call == Some(id) && lane.live.job.is_none()).then_some(key)
    }

    /// Another proof of the call's ticket, so that the store accepts at most one of its spends (C13).
    /// `None` if that ticket can no longer pay for a call.
    pub fn again(&mut self, id: CallId, now: Millis) -> Option<Draft> {
        self.now = now;
        let key = self.lane_of_call(id)?;
        let lane = &self.lanes[key];
        let may_pay = lane.live.paying.is_some()
            && lane.is_plain(&self.scene)
            && !self.scene.homes.closed.contains(&lane.home())
            && lane.attempts.len() < 2 * limits::ATTEMPTS;
        may_pay.then(|| self.draft_call(id, key))
    }

    /// A built-in call from the call's ticket, which shuts out every spend of it that is in doubt (C13).
    pub fn close(&mut self, id: CallId, now: Millis) -> Option<Draft> {
        self.now = now;
        let key = self.lane_of_call(id)?;
        let (lane, fee) = (&self.lanes[key], self.scene.cost(0));
        let can_pay = lane.value() >= fee && self.scene.is_alive(lane.born());
        can_pay.then(|| self.draft(key, Purpose::Cancel, fee, None))
    }

    /// The same for the ticket of an earlier call. `id` then has its lane, until it is released.
    pub fn close_ticket(&mut self, id: CallId, ticket: TicketId, now: Millis) -> Closing {
        self.release(id, now);
        let is_open = |key: &Key| !self.lanes[*key].attempts.is_empty();
        let Some(key) = self.lanes.find(ticket).filter(is_open) else { return Closing::Gone };
        if self.lanes[key].is_busy() {
            return Closing::Busy;
        }
        let call = Call { since: now, tick: self.tick(), lane: Some(key), ..Call::default() };
        self.calls.all.insert(id, call);
        self.lanes.touch(key, |live| live.call = Some(id));
        if let Some(draft) = self.close(id, now) {
            return Closing::Draft(Box::new(draft));
        }
        // It cannot be spent, so only a look-up can decide it.
        self.release(id, now);
        self.look(key);
        Closing::Busy
    }

    /// Forgets a call or a goal. A spend that it leaves open is collected or taken back later.
    pub fn release(&mut self, id: CallId, now: Millis) {
        self.now = now;
        self.wishes.remove(&id);
        self.calls.tools.remove(&id);
        self.calls.dequeue(id);
        let key = self.calls.all.remove(&id).and_then(|call| call.lane);
        if let Some(key) =
            key.filter(|key| self.lanes.get(*key).is_some_and(|it| it.live.call == Some(id)))
        {
            self.lanes.touch(key, |live| {
                live.call = None;
                live.paying = live.paying.filter(|_| live.job.is_some());
            });
            self.is_stirred |= !self.closings.is_empty();
        }
    }

    /// For a refund ticket that comes with the answer of a call that was released. It gives the job to
    /// [settle](Self::settled) with it: the look-up that is out, or one that is then not needed.
    pub fn job_for_a_late_refund(&mut self, ticket: TicketId, salt: Salt) -> Option<JobId> {
        let key = self.lanes.find(ticket)?;
        let lane = &self.lanes[key];
        let is_awaited = lane.open_calls().any(|it| it.salt == salt)
            && lane.live.call.is_none()
            && self.may_follow(lane);
        match lane.live.job {
            _ if !is_awaited => None,
            Some(id) => matches!(self.jobs.get(id)?.task, Task::Look(_)).then_some(id),
            None => Some(self.start(Task::Look(key))),
        }
    }

    /// For a lane whose ticket is decided.
    pub(super) fn end_call_on(&mut self, key: Key) {
        let (call, _) = self.lanes.touch(key, |live| (live.call.take(), live.paying.take()));
        call.map(|id| self.calls.tools.remove(&id));
    }

    pub(super) fn turn_away(&mut self, id: CallId, why: Unpaid) {
        self.release(id, self.now);
        self.effects.push(Effect::Unpaid { call: id, why });
        self.tick();
    }

    /// Turns away the calls that have seen nothing but failures `since` then, for too long.
    pub(super) fn give_up_calls(&mut self, since: Millis, is_lasting: bool) {
        for need in self.calls.needs() {
            while let Some((id, call)) = self.calls.oldest(need) {
                let is_hopeless = is_lasting && self.calls.waiting_for(need) > self.coming(need);
                if !is_hopeless && self.now < after(since.max(call.since), self.patience) {
                    break;
                }
                self.turn_away(id, Unpaid::Stuck);
            }
        }
    }

    /// The calls that wait for a lane.
    pub fn waiting(&self) -> usize {
        self.calls.waiting
    }

    /// The most that open calls can still be charged, in nano-dollars.
    pub fn reserved(&self) -> u64 {
        self.lanes.reserved()
    }

    /// Whether `ticket` is one that this device has not seen decided.
    pub fn is_next(&self, ticket: TicketId) -> bool {
        self.lanes.find(ticket).is_some()
    }

    /// Whether a spend of `ticket` with this salt has begun, and is still undecided.
    pub fn has_saved(&self, ticket: TicketId, salt: Salt) -> bool {
        let lane = self.lanes.find(ticket).map(|key| &self.lanes[key]);
        lane.is_some_and(|lane| lane.attempts.iter().any(|attempt| attempt.salt == salt))
    }

    /// Whether a call that this device has paid for with `ticket` can still be charged.
    pub fn has_a_call_open(&self, ticket: TicketId) -> bool {
        self.lanes.find(ticket).is_some_and(|key| self.lanes[key].open_calls().next().is_some())
    }

    /// Whether someone else may yet send a spend of `ticket`.
    pub fn is_promised(&self, ticket: TicketId) -> bool {
        self.lanes.find(ticket).is_some_and(|key| self.lanes[key].is_promised())
    }
}
