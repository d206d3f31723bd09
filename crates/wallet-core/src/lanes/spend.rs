//! The life of one spend: drafted, begun, and then settled or found not to have arrived.

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::api::SLIPS_PATH;
use quietmeter_protocol::{Claim, Element, Epoch, Generation, Money, Refund, Salt, SchnorrTicket};

use super::holds::{Held, Hold, last_arrival, sealed_in};
use super::{
    Attempt, Earlier, Lane, LaneId, Lanes, Look, Loss, Millis, Origin, PayoutNews, Purpose, Scene,
    Transfer, WriteOff, is_meeting, lane_of,
};
use crate::limits;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Pay {
        lane: LaneId,
        reserve: Money,
        purpose: Purpose,
    },
    /// A built-in call that moves nothing.
    Turn {
        lane: LaneId,
        purpose: Purpose,
    },
    Split {
        lane: LaneId,
        amount: Money,
    },
    /// The first half of a merge, which issues the target and holds it.
    Hold {
        target: LaneId,
        source: LaneId,
    },
    /// The second half, which empties the source unless the hold is limited.
    Merge(Hold),
    /// Turns all of the lane into a voucher, or gets that again (W2).
    PayOut {
        lane: LaneId,
    },
    /// Sends as much as it can to a gate (K7).
    Cross {
        lane: LaneId,
    },
}

/// All that a proof needs from the lanes.
#[derive(Clone, Debug, PartialEq)]
pub struct Draft {
    pub ticket: TicketId,
    pub born: Epoch,
    pub generation: Generation,
    /// The epoch that the spend is filed under.
    pub epoch: Epoch,
    /// The epoch in its proof, which is never after its generation's last (K3).
    pub named: Epoch,
    pub is_deposit: bool,
    /// It is spent over the bridge.
    pub is_gate: bool,
    pub carried: Option<SchnorrTicket>,
    pub incoming: Option<Transfer>,
    pub reserve: Money,
    pub send: Option<(TicketId, Money)>,
    pub purpose: Purpose,
    works_ahead: bool,
}

impl Draft {
    /// The gate that it sends to.
    fn gate(&self) -> Option<TicketId> {
        self.send.map(|(to, _)| to).filter(|to| self.purpose == Purpose::Cross && !is_meeting(*to))
    }
}

impl Attempt {
    /// A proof of `draft` that is about to leave.
    pub fn of(
        draft: &Draft,
        claim: Claim,
        (path, model, digest): (&str, Option<String>, Element),
        now: Millis,
    ) -> Self {
        Self {
            claim,
            purpose: draft.purpose,
            path: path.to_owned(),
            model,
            digest,
            named: Some(draft.named).filter(|named| *named != claim.epoch),
            gate: draft.gate(),
            then_hold: None,
            at: now,
            refused: false,
            never_arrived: false,
            earlier: Vec::new(),
        }
    }
}

/// The news in a refund ticket.
#[derive(Debug, Default)]
pub struct Settled {
    /// The attempt that was accepted, and its charge. `None` if another copy made it, or if the
    /// ticket was no news.
    pub own: Option<(Attempt, Money)>,
    /// This is the first sign that another copy has been spending.
    pub fell_behind: bool,
    pub hold: Option<Hold>,
    pub payout: Option<PayoutNews>,
}

impl Settled {
    /// The charge, if the wallet's own call with this digest is what spent the ticket.
    pub fn charge_for(&self, digest: Element) -> Option<Money> {
        self.own.as_ref().filter(|(attempt, _)| attempt.is_for(digest)).map(|(_, charge)| *charge)
    }
}

/// A signed refund ticket that does not settle the spend which it names.
#[derive(Debug, PartialEq, Eq)]
pub struct Mismatch;

impl Lanes {
    /// `None` if the lanes have changed so that the step is no longer possible.
    /// `new_lane` is a random ticket 0 of this epoch, for a split to send to.
    pub fn draft(&self, step: Step, scene: &Scene, new_lane: TicketId) -> Option<Draft> {
        let (id, purpose) = match step {
            Step::Pay { lane, purpose, .. } | Step::Turn { lane, purpose } => (lane, purpose),
            Step::Split { lane, .. } => (lane, Purpose::Split),
            Step::Hold { target, .. } => (target, Purpose::Merge),
            Step::Merge(hold) => (lane_of(hold.source), Purpose::Merge),
            Step::Cross { lane } => (lane, Purpose::Cross),
            Step::PayOut { lane } => (lane, Purpose::Payout),
        };
        let lane = self.lanes.get(&id)?;
        let generation = lane.generation(scene);
        let is_allowed = match step {
            Step::PayOut { .. } => lane.is_current(scene),
            _ if lane.is_paid_out() => false,
            // A split in an ended generation would open a lane in the next, and lose what it sent.
            Step::Pay { .. } | Step::Split { .. } => lane.is_current(scene),
            Step::Hold { source, .. } => [lane, self.lanes.get(&source)?]
                .iter()
                .all(|it| it.generation(scene) == generation && !it.is_gate()),
            Step::Merge(hold) => !hold.has_run_out(scene),
            Step::Turn { .. } | Step::Cross { .. } => true,
        };
        let funds = Money::from_nanos(lane.funds())?;
        let is_late = matches!(step, Step::Turn { .. }) && self.has_a_last_word(lane, scene);
        let epoch = scene.epoch - Epoch::from(is_late);
        let (reserve, oldest) = match step {
            Step::Pay { reserve, .. } => (reserve, epoch.saturating_sub(1)),
            Step::PayOut { .. } => (funds, epoch.saturating_sub(scene.lifetime)),
            _ => (scene.fee, epoch.saturating_sub(scene.lifetime)),
        };
        let rest = funds.checked_sub(reserve)?;
        let send = match step {
            Step::Pay { .. } | Step::Turn { .. } | Step::PayOut { .. } => None,
            Step::Split { amount, .. } => Some((amount <= rest).then_some((new_lane, amount))?),
            // A lane that ends up empty is forgotten, so it must not be a target.
            Step::Hold { .. } if rest == Money::ZERO => return None,
            // A transfer of nothing is how the state names the source.
            Step::Hold { source, .. } => Some((self.lanes.get(&source)?.ticket, Money::ZERO)),
            Step::Merge(Hold { source, target, amount, .. }) => {
                let held = self.lanes.get(&lane_of(target))?;
                let intact =
                    (lane.ticket, held.ticket, held.held_for()) == (source, target, Some(source));
                Some(intact.then_some((target, amount.map_or(rest, |amount| amount.min(rest))))?)
            }
            Step::Cross { .. } => {
                let gate = self.next_gate(lane, scene)?;
                self.begin_meeting(lane, scene).or(Some(gate))
            }
        };
        let usable = (oldest..=epoch).contains(&lane.born) && !self.is_held(lane, scene);
        (is_allowed && usable).then_some(Draft {
            ticket: lane.ticket,
            born: lane.born,
            generation,
            epoch,
            named: scene.schedule.named(generation, epoch),
            is_deposit: lane.is_deposit(),
            is_gate: lane.is_gate(),
            carried: lane.carried,
            incoming: lane.incoming,
            reserve,
            send,
            purpose,
            works_ahead: scene.works_ahead,
        })
    }

    /// Records a proof of `draft` that is about to leave. If this returns false, it must not leave.
    #[must_use]
    pub fn begin(
        &mut self,
        draft: &Draft,
        claim: Claim,
        request: (&str, Option<String>, Element),
        now: Millis,
    ) -> bool {
        // A lane that is not caught up may hide a transfer to this very ticket.
        let behind = self.lanes.values().any(|lane| lane.unchecked && !lane.has_a_call_out());
        let is_taken = draft.gate().is_some_and(|gate| self.is_taken(gate, draft.ticket));
        let Some(lane) = self.at(draft.ticket) else { return false };
        // Closing a call's ticket risks nothing that the call has not, and its caller is waiting (C13).
        let is_closing = draft.purpose == Purpose::Cancel && lane.has_a_call_out();
        if (behind || lane.unchecked) && !is_closing || is_taken || lane.incoming != draft.incoming
        {
            return false;
        }
        // Attempts are told apart by their salts, of which only 16 bits are random.
        if lane.has_sent(claim.salt) {
            return false;
        }
        let sent = draft.send.map_or(0, |(_, amount)| amount.nanos());
        assert!(claim.reserve == draft.reserve, "the proof is of another draft");
        assert!(
            draft.reserve.nanos() + sent <= lane.funds() || lane.is_deposit(),
            "a spend exceeds its lane"
        );
        if lane.attempts.len() == limits::ATTEMPTS {
            lane.fold_an_attempt();
        }
        let (purpose, path) = (draft.purpose, request.0);
        lane.attempts.push(Attempt::of(draft, claim, request, now));
        lane.look = None;
        lane.set_left_behind(false);
        if purpose.is_call() || purpose == Purpose::Renew {
            let gives_way = purpose == Purpose::Call && draft.works_ahead;
            self.gives_way = gives_way.then_some((draft.ticket, draft.reserve));
        }
        // No gateway claims a slip's spend, so it holds up no money, whether or not its sender lives (W10).
        if (purpose, path) == (Purpose::Payout, SLIPS_PATH) {
            self.refused(draft.ticket, claim.salt, now);
        }
        true
    }

    /// Notes that the attempt with `salt` was refused wherever it went.
    pub fn refused(&mut self, ticket: TicketId, salt: Salt, now: Millis) {
        let Some(lane) = self.at(ticket) else { return };
        for attempt in &mut lane.attempts {
            attempt.refused |= attempt.claim.salt == salt;
        }
        if lane.pending() == 0 {
            lane.look = Some(Look::at(now));
        }
    }

    /// Forgets the attempt with `salt`, which never left the machine after all.
    pub fn withdraw(&mut self, ticket: TicketId, salt: Salt) {
        if let Some(lane) = self.at(ticket) {
            lane.attempts.retain(|attempt| attempt.claim.salt != salt);
        }
    }

    /// Lets other lanes, whose tickets are on other shards, go first for a while.
    pub fn unreachable(&mut self, ticket: TicketId, now: Millis) {
        if let Some(lane) = self.at(ticket) {
            lane.failed_at = Some(now);
        }
    }

    pub fn in_progress(&mut self, ticket: TicketId, now: Millis) {
        if let Some(lane) = self.at(ticket) {
            lane.look = Some(Look { in_progress: true, ..Look::at(now) });
        }
    }

    /// The ticket to look up, its generation, and where to search for it.
    pub fn look_up(&self, id: LaneId, scene: &Scene) -> Option<(TicketId, Generation, Filed)> {
        let lane = self.lanes.get(&id)?;
        let epochs = || lane.attempts.iter().map(|attempt| attempt.claim.epoch);
        let ending = scene.epoch > lane.born.saturating_add(scene.lifetime);
        // After a first answer, it is another copy's spend that may be there, in any epoch.
        let asks_again = |own: Filed| {
            lane.look.is_some_and(|look| look.in_progress || !own.covers(lane.born, scene.epoch))
        };
        // A payout may be another copy's, and filed in any epoch.
        let search = match epochs().min().zip(epochs().max()).filter(|_| !lane.is_paid_out()) {
            Some((first, last))
                if !lane.unchecked && !ending && !asks_again(Filed::Between(first, last)) =>
            {
                Filed::Between(first, last)
            }
            _ if lane.is_lead() => lane.any_epoch(scene),
            _ => Filed::Since(lane.born),
        };
        Some((lane.ticket, lane.generation(scene), search))
    }

    /// Takes in that a look-up in `scene` found nothing. Returns what expired with that.
    pub fn not_spent(&mut self, ticket: TicketId, search: Filed, scene: &Scene) -> Option<Loss> {
        let lane = self.lanes.get(&lane_of(ticket)).filter(|lane| !lane.is_paid_out())?;
        if lane.is_lead() && lane.ticket == ticket {
            self.lose_lead(ticket);
            return None;
        }
        let is_alive = scene.epoch <= lane.born.saturating_add(scene.lifetime);
        let left_behind = is_alive && !lane.is_current(scene) && !self.can_cross(lane, scene);
        let (may_be_old, is_named) = (!self.pass.is_routine, self.pass.names_the_owner);
        let lane = self.at(ticket)?;
        let thorough = matches!(search, Filed::Since(_));
        if lane.unchecked && !thorough {
            return None;
        }
        let is_whole = search.covers(lane.born, scene.epoch);
        lane.look = Some(Look { is_whole, ..Look::at(scene.now) });
        for attempt in &mut lane.attempts {
            let age = scene.epoch.saturating_sub(attempt.claim.epoch);
            attempt.never_arrived |= (2..=scene.lifetime).contains(&age);
        }
        // Another copy may have spent it in an epoch that the store has forgotten. Dust is never
        // renewed, so it expires in every copy.
        let untraceable = lane.unchecked
            && may_be_old
            && lane.is_expired(scene.epoch, scene.lifetime)
            && lane.is_worth_moving(scene);
        // Catching up may pass over a lane more than once.
        let is_news = untraceable && !lane.is_out_of_reach();
        lane.write_off = is_news.then_some(WriteOff::OutOfReach).or(lane.write_off);
        let out_of_reach = if is_news { lane.value() } else { 0 };
        let born = lane.born;
        lane.is_shown |= is_named;
        (lane.unchecked, lane.failed_at) = (false, None);
        lane.set_left_behind(left_behind);
        // Only a gate that was searched for, and not found, is a lane with nothing in it.
        let is_empty = lane.value() == 0;
        let lost = (thorough && lane.is_beyond_recall(scene)).then(|| lane.loss());
        if thorough && lane.is_past_its_last_chance(scene) {
            self.end_holds_for(ticket);
        }
        if is_empty || lost.is_some() {
            self.lanes.remove(&lane_of(ticket));
        }
        if is_news {
            self.may_probe(ticket, born);
            self.search_gates(scene);
        }
        if let Some(lost) = lost {
            self.written_off += lost.expired;
            self.unresolved += lost.unresolved;
        }
        self.out_of_reach += out_of_reach;
        self.lost_track |= untraceable;
        self.tidy_up();
        lost
    }

    /// Takes in the signed refund ticket of `spent`, and the `state` that it opens to.
    /// `sent` is the salt of the attempt that the caller has itself just sent, if any.
    pub fn settle(
        &mut self,
        (spent, ticket, state): (TicketId, SchnorrTicket, State),
        sent: Option<Salt>,
        now: Millis,
    ) -> Result<Settled, Mismatch> {
        let is_routine_pass = self.pass.is_routine;
        let Some(lane) = self.at(spent) else { return Ok(Settled::default()) };
        let refund = ticket.refund;
        // The epoch says whose key signed it, and an earlier generation's may have been stolen.
        if refund.epoch < lane.born && !lane.is_lead() {
            return Err(Mismatch);
        }
        let was_searched_for = lane.funds() == 0 && spent.index() == 0 && !lane.is_lead();
        let as_spent = lane.before_renewal(refund);
        let own = match lane.attempts.iter().find(|attempt| attempt.claim.salt == refund.salt) {
            None => lane.folded_attempt(&as_spent, &state)?,
            Some(attempt) => {
                let (Claim { state, reserve, .. }, epoch) = (attempt.claim, attempt.epoch_named());
                Some((attempt.clone(), charge_in(&as_spent, state, reserve, epoch)?))
            }
        };
        let just_sent = sent == Some(refund.salt);
        let is_unexpected = !lane.unchecked || is_routine_pass;
        let fell_behind = own.is_none() && is_unexpected && !lane.ends_with(refund.amount);
        let unchecked = lane.unchecked && !just_sent;
        let used_at =
            if own.as_ref().is_none_or(|own| own.0.purpose.is_call()) { now } else { lane.used_at };
        let held_for = sealed_in(&state).or(own.as_ref().and_then(|own| own.0.then_hold));
        let filed = own.as_ref().map(|(attempt, _)| attempt.claim.epoch);
        let next = Lane {
            own: state.left.checked_add(refund.amount).ok_or(Mismatch)?,
            carried: Some(ticket),
            hold: held_for.map(|source| Held {
                source,
                until: filed.map(last_arrival),
                trace: None,
            }),
            unchecked,
            origin: if own.is_some() { Origin::Own } else { Origin::AnotherCopy },
            ..Lane::new(spent.next().ok_or(Mismatch)?, refund.epoch, used_at)
        };
        let hold = held_for.zip(filed).filter(|_| just_sent);
        let hold =
            hold.map(|(source, filed)| Hold { source, target: next.ticket, filed, amount: None });
        let mut payout = self.close_payout(spent, own.as_ref(), next.own);

        if next.own == Money::ZERO {
            self.lanes.remove(&next.id());
            self.pass.closed.insert(spent);
        } else {
            self.lanes.insert(next.id(), next);
        }
        if let Some(to) = state.to.filter(|_| state.sent != Money::ZERO) {
            if to.index() == 0 && !self.meetings.contains(&to) && !self.was_followed(to) {
                let opened = Lane { unchecked, ..Lane::new(to, to.opened(), now) };
                self.lanes.entry(lane_of(to)).or_insert(opened);
            }
            payout = payout.or(self.add_to_payout(to, state.sent));
            self.pass.ahead.push((to, Transfer { from: spent, ticket, amount: state.sent }));
            self.used_gates.extend((refund.epoch < to.opened()).then_some(to));
        }
        self.used_gates.extend(was_searched_for.then_some(spent));
        if is_meeting(spent) {
            self.met(spent, own.is_none(), now);
        }
        self.last_spent = self.last_spent.max(refund.epoch);
        self.pass.has_news |= own.is_none();
        self.was_interrupted |=
            sent.is_none() && own.as_ref().is_some_and(|own| own.0.purpose != Purpose::Signed);
        self.end_holds_for(spent);
        if fell_behind {
            self.fall_behind();
        }
        self.tidy_up();
        Ok(Settled { own, fell_behind, hold, payout })
    }

    pub(super) fn at(&mut self, ticket: TicketId) -> Option<&mut Lane> {
        self.lanes.get_mut(&lane_of(ticket)).filter(|lane| lane.ticket == ticket)
    }

    /// Delivers transfers to their targets, and sees whether catching up has ended.
    pub(super) fn tidy_up(&mut self) {
        self.write_off_skipped_transfers();
        for (to, transfer) in std::mem::take(&mut self.pass.ahead) {
            match self.lanes.get_mut(&lane_of(to)).filter(|lane| !lane.is_lead()) {
                Some(lane) if lane.ticket == to => lane.receive(transfer),
                // The copy that made the transfer has spent the target too, and took it along.
                Some(lane) if lane.ticket > to => {}
                _ => self.pass.ahead.push((to, transfer)),
            }
        }
        // Catching up ends only with a pass over all lanes that meets nothing new. This may be a
        // backup taken halfway through a pass, and the lanes checked by then may have moved on.
        if !self.is_behind() && self.pass.has_news {
            self.fall_behind();
        }
        if !self.is_behind() {
            self.follow_strays();
        }
    }
}

/// The charge in a refund for a claim with this state, reserve and epoch. A provider can add to a
/// sealed state without reading it, so only the very one that was sent is believed.
fn charge_in(
    refund: &Refund,
    state: Element,
    reserve: Money,
    epoch: Epoch,
) -> Result<Money, Mismatch> {
    let matches = (state, epoch) == (refund.state, refund.epoch);
    reserve.checked_sub(refund.amount).filter(|_| matches).ok_or(Mismatch)
}

/// The epochs in which a ticket's spend may be filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filed {
    /// Those of the wallet's own attempts, which gateways have seen already.
    Between(Epoch, Epoch),
    /// Any from the ticket's birth on.
    Since(Epoch),
}

impl Filed {
    fn covers(self, born: Epoch, epoch: Epoch) -> bool {
        match self {
            Self::Between(first, last) => first <= born && epoch <= last,
            Self::Since(_) => true,
        }
    }
}

impl Lane {
    /// Makes room by keeping less of an attempt that has since been repeated.
    ///
    /// A provider can hold on to a spend that it refused, and accept it later. If the wallet had
    /// forgotten it, it would catch up, and those look-ups would link the next calls of all lanes.
    fn fold_an_attempt(&mut self) {
        let attempts = &mut self.attempts;
        let request = |at: usize| (attempts[at].purpose, attempts[at].digest);
        let repeat = |at| (at + 1..attempts.len()).find(|later| request(*later) == request(at));
        // With no repeat, the history may name the wrong request, and the money is still right.
        let (at, later) =
            (0..attempts.len()).find_map(|at| Some((at, repeat(at)?))).unwrap_or((0, 1));
        let epoch = attempts[at].epoch_named();
        let Attempt { mut earlier, claim, .. } = attempts.remove(at);
        let kept = &mut attempts[later - 1].earlier;
        earlier.push(Earlier::Claim(claim.salt, claim.state, claim.reserve, epoch));
        earlier.append(kept);
        *kept = earlier.split_off(earlier.len().saturating_sub(limits::EARLIER_SALTS));
    }

    /// The attempt that stands for a folded one, and the charge.
    fn folded_attempt(
        &self,
        refund: &Refund,
        state: &State,
    ) -> Result<Option<(Attempt, Money)>, Mismatch> {
        let is_named = |earlier: &&Earlier| {
            let (Earlier::Claim(salt, ..) | Earlier::Salt(salt)) = earlier;
            *salt == refund.salt
        };
        let mut attempts = self.attempts.iter();
        let found = attempts.find_map(|it| Some((it, it.earlier.iter().find(is_named)?)));
        let Some((attempt, earlier)) = found else { return Ok(None) };
        let charge = match *earlier {
            Earlier::Claim(_, state, reserve, epoch) => charge_in(refund, state, reserve, epoch)?,
            // The charge is what is missing, which no honest provider makes more than a reserve.
            Earlier::Salt(_) => {
                let kept = state.left.nanos() + state.sent.nanos() + refund.amount.nanos();
                let plausible = (self.born..=attempt.claim.epoch).contains(&refund.epoch)
                    && (state.sent == Money::ZERO
                        || matches!(attempt.purpose, Purpose::Split | Purpose::Merge));
                let charge = self.value().checked_sub(kept).and_then(Money::from_nanos);
                let reserves = self.attempts.iter().map(|attempt| attempt.claim.reserve);
                charge.filter(|_| plausible && charge <= reserves.max()).ok_or(Mismatch)?
            }
        };
        Ok(Some((attempt.clone(), charge)))
    }

    /// Gateways take proofs of the previous epoch too, so a ticket's last chance lasts one more.
    fn is_past_its_last_chance(&self, scene: &Scene) -> bool {
        scene.epoch > self.born.saturating_add(scene.lifetime).saturating_add(1)
    }

    /// A held lane stays, so that what was sent to it is counted as expired too.
    pub(super) fn is_beyond_recall(&self, scene: &Scene) -> bool {
        self.is_past_its_last_chance(scene) && self.held_for().is_none()
    }

    /// Whether a call of this wallet's own is out, and no look-up has been made since.
    fn has_a_call_out(&self) -> bool {
        self.look.is_none() && self.live_attempts().any(|attempt| attempt.purpose == Purpose::Call)
    }
}
