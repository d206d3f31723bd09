//! The life of one spend: drafted, begun, and then settled or found not to have arrived.
//!
//! The caller saves the lanes after [`Lanes::begin`], and before it sends anything (C11).

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{Claim, Element, Epoch, Generation, Money, Refund, Salt, SchnorrTicket};
use serde::{Deserialize, Serialize};

use crate::holds::{Held, last_arrival, sealed_in};
use crate::lanes::{Lane, Look, Origin, WriteOff};
use crate::meetings::is_meeting;
use crate::{Hold, LaneId, Lanes, Loss, PayoutNews, Scene, Transfer, lane_of};

/// Proofs of one ticket that are remembered in full.
pub(crate) const ATTEMPTS: usize = 16;
/// Earlier proofs of one request that are kept in short. An older one that is settled looks like another copy's.
const EARLIER_SALTS: usize = 1024;

/// What a spend is for. Only earlier releases made the first four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Call,
    /// A call that someone else sends.
    Signed,
    Split,
    Payout,
    Merge,
    Renew,
    Cancel,
    /// Sends to a gate, or spends one.
    Cross,
}

impl Purpose {
    pub fn is_call(self) -> bool {
        matches!(self, Self::Call | Self::Signed)
    }
}

/// A built-in call, for the base fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// One that moves nothing.
    Turn { lane: LaneId, purpose: Purpose },
    /// The first half of a merge, which issues the target and holds it.
    Hold { target: LaneId, source: LaneId },
    /// The second half, which empties the source.
    Merge(Hold),
    /// Sends as much as it can to a gate (K7).
    Cross { lane: LaneId },
}

impl Step {
    /// The one whose ticket it spends.
    pub(crate) fn lane(self) -> LaneId {
        match self {
            Self::Turn { lane, .. } | Self::Hold { target: lane, .. } | Self::Cross { lane } => {
                lane
            }
            Self::Merge(hold) => lane_of(hold.source),
        }
    }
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
}

impl Draft {
    /// The gate that it sends to.
    fn gate(&self) -> Option<TicketId> {
        self.send.map(|(to, _)| to).filter(|to| self.purpose == Purpose::Cross && !is_meeting(*to))
    }

    /// Which of the deposits' tickets it must be proved under, if not any will do (C12, K6).
    pub fn leaf(&self, mut funded: impl Iterator<Item = TicketId>) -> Option<TicketId> {
        match self.is_gate {
            true => funded.find(|it| it.gate(self.born) == Some(self.ticket)),
            false => self.is_deposit.then_some(self.ticket),
        }
    }
}

/// A proof that may have left the machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub claim: Claim,
    pub purpose: Purpose,
    /// A call's path, for the history.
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
    pub(crate) gate: Option<TicketId>,
    /// The hold of a first half that a release up to 0.3.0 made, which sealed none in its state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    then_hold: Option<TicketId>,
    /// A time, without which the last release reads no state.
    at: u64,
    /// An earlier release saw it refused wherever it went, so it will not be charged.
    pub(crate) refused: bool,
    /// It was not found when it could no longer arrive, and had not yet been pruned.
    #[serde(default)]
    pub(crate) never_arrived: bool,
    /// Earlier proofs for the same purpose and request.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) earlier: Vec<Earlier>,
}

/// What is kept of an attempt that has since been repeated.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Earlier {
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

    pub(crate) fn salts(&self) -> impl Iterator<Item = Salt> {
        let salt = |&(Earlier::Claim(salt, ..) | Earlier::Salt(salt)): &Earlier| salt;
        self.earlier.iter().map(salt).chain([self.claim.salt])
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

/// A signed refund ticket that does not settle the spend which it names.
#[derive(Debug, PartialEq, Eq)]
pub struct Mismatch;

/// A ticket to look up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sought {
    pub ticket: TicketId,
    pub generation: Generation,
    /// Its spend is filed in this epoch or a later one.
    pub since: Epoch,
    /// Catching up has just found it, so its spend is likely to have followed soon.
    pub is_fresh: bool,
}

impl Lanes {
    /// `None` if the lanes have changed so that the step is no longer possible.
    pub fn draft(&self, step: Step, scene: &Scene) -> Option<Draft> {
        let lane = self.lanes.get(&step.lane()).filter(|it| !it.is_paid_out())?;
        let generation = lane.generation(scene);
        let is_late = matches!(step, Step::Turn { .. }) && self.has_a_last_word(lane, scene);
        let epoch = scene.epoch - Epoch::from(is_late);
        let rest = Money::from_nanos(lane.funds())?.checked_sub(scene.fee)?;
        let (purpose, send) = match step {
            Step::Turn { purpose, .. } => (purpose, None),
            Step::Hold { source, .. } => {
                let source = self.lanes.get(&source)?;
                let are_alike =
                    source.generation(scene) == generation && !source.is_gate() && !lane.is_gate();
                // A lane that ends up empty is forgotten, so it must not be a target.
                (are_alike && rest > Money::ZERO).then_some(())?;
                // A transfer of nothing is how the state names the source.
                (Purpose::Merge, Some((source.ticket, Money::ZERO)))
            }
            Step::Merge(hold @ Hold { source, target, .. }) => {
                let is_intact = lane.ticket == source
                    && self.holding(target)?.held_for() == Some(source)
                    && !hold.has_run_out(scene);
                (Purpose::Merge, Some(is_intact.then_some((target, rest))?))
            }
            Step::Cross { .. } => {
                let gate = self.next_gate(lane, scene)?;
                (Purpose::Cross, self.begin_meeting(lane, scene).or(Some(gate)))
            }
        };
        let is_alive = (epoch.saturating_sub(scene.lifetime)..=epoch).contains(&lane.born);
        (is_alive && !self.is_held(lane, scene)).then_some(Draft {
            ticket: lane.ticket,
            born: lane.born,
            generation,
            epoch,
            named: scene.schedule.named(generation, epoch),
            is_deposit: lane.is_deposit(),
            is_gate: lane.is_gate(),
            carried: lane.carried,
            incoming: lane.incoming,
            reserve: scene.fee,
            send,
            purpose,
        })
    }

    /// Records a proof of `draft` that is about to leave. If this returns false, it must not leave.
    #[must_use]
    pub fn begin(&mut self, draft: &Draft, claim: Claim, digest: Element) -> bool {
        // A lane that is not caught up may hide a transfer to this very ticket.
        let is_safe =
            !self.is_behind() && draft.gate().is_none_or(|gate| !self.is_taken(gate, draft.ticket));
        let Some(lane) = self.at(draft.ticket) else { return false };
        // Attempts are told apart by their salts, of which only 16 bits are random.
        if !is_safe || lane.incoming != draft.incoming || lane.has_sent(claim.salt) {
            return false;
        }
        let sent = draft.send.map_or(0, |(_, amount)| amount.nanos());
        assert!(claim.reserve == draft.reserve, "the proof is of another draft");
        assert!(draft.reserve.nanos() + sent <= lane.funds(), "a spend exceeds its lane");
        if lane.attempts.len() >= ATTEMPTS {
            lane.fold_an_attempt();
        }
        lane.attempts.push(Attempt {
            claim,
            purpose: draft.purpose,
            path: String::new(),
            model: None,
            digest,
            named: Some(draft.named).filter(|named| *named != claim.epoch),
            gate: draft.gate(),
            then_hold: None,
            at: 0,
            refused: false,
            never_arrived: false,
            earlier: Vec::new(),
        });
        lane.look = None;
        lane.set_left_behind(false);
        true
    }

    pub fn look_up(&self, id: LaneId, scene: &Scene) -> Option<Sought> {
        let lane = self.lanes.get(&id)?;
        Some(Sought {
            ticket: lane.ticket,
            generation: lane.generation(scene),
            since: if lane.is_lead() { lane.oldest_remembered(scene) } else { lane.born },
            is_fresh: self.pass.has_news && lane.unchecked && lane.is_anothers(),
        })
    }

    pub fn in_progress(&mut self, ticket: TicketId) {
        if let Some(lane) = self.at(ticket) {
            lane.look = Some(Look::Running);
        }
    }

    /// Takes in that a look-up in `scene` found nothing. Returns what expired with that.
    pub fn not_spent(&mut self, ticket: TicketId, scene: &Scene) -> Option<Loss> {
        let lane = self.lanes.get(&lane_of(ticket)).filter(|lane| !lane.is_paid_out())?;
        if lane.is_lead() && lane.ticket == ticket {
            self.lose_lead(ticket);
            return None;
        }
        let is_alive = scene.epoch <= lane.born.saturating_add(scene.lifetime);
        let left_behind = is_alive && !lane.is_current(scene) && !self.can_cross(lane, scene);
        let may_be_old = !self.pass.is_routine;
        let lane = self.at(ticket)?;
        lane.look = Some(Look::Unspent);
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
        lane.unchecked = false;
        lane.set_left_behind(left_behind);
        // Only a gate that was searched for, and not found, is a lane with nothing in it.
        let is_empty = lane.value() == 0;
        let lost = lane.is_beyond_recall(scene).then(|| lane.loss());
        if lane.is_past_its_last_chance(scene) {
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
        // The store still knew its ticket as unspent, so no newer state has that money.
        let reached = if own.is_some() && lane.is_out_of_reach() { lane.value() } else { 0 };
        let just_sent = sent == Some(refund.salt);
        let is_unexpected = !lane.unchecked || is_routine_pass;
        let fell_behind = own.is_none() && is_unexpected && !lane.ends_with(refund.amount);
        let unchecked = lane.unchecked && !just_sent;
        let held_for = sealed_in(&state).or(own.as_ref().and_then(|own| own.0.then_hold));
        let filed = own.as_ref().map(|(attempt, _)| attempt.claim.epoch);
        let next = Lane {
            own: state.left.checked_add(refund.amount).ok_or(Mismatch)?,
            carried: Some(ticket),
            hold: held_for.map(|source| Held { source, until: filed.map(last_arrival) }),
            unchecked,
            origin: if own.is_some() { Origin::Own } else { Origin::AnotherCopy },
            ..Lane::new(spent.next().ok_or(Mismatch)?, refund.epoch)
        };
        let hold = held_for.zip(filed).filter(|_| just_sent);
        let hold = hold.map(|(source, filed)| Hold { source, target: next.ticket, filed });
        let mut payout = self.close_payout(spent, own.as_ref(), next.own);

        if next.own == Money::ZERO {
            self.lanes.remove(&next.id());
            self.pass.closed.insert(spent);
        } else {
            self.lanes.insert(next.id(), next);
        }
        if let Some(to) = state.to.filter(|_| state.sent != Money::ZERO) {
            if to.index() == 0 && !self.meetings.contains(&to) && !self.was_followed(to) {
                let opened = Lane { unchecked, ..Lane::new(to, to.opened()) };
                self.lanes.entry(lane_of(to)).or_insert(opened);
            }
            payout = payout.or(self.add_to_payout(to, state.sent));
            self.pass.ahead.push((to, Transfer { from: spent, ticket, amount: state.sent }));
            self.used_gates.extend((refund.epoch < to.opened()).then_some(to));
        }
        self.used_gates.extend(was_searched_for.then_some(spent));
        if is_meeting(spent) {
            self.met(spent, own.is_none());
        }
        self.out_of_reach = self.out_of_reach.saturating_sub(reached);
        self.last_spent = self.last_spent.max(refund.epoch);
        self.pass.has_news |= own.is_none();
        self.end_holds_for(spent);
        if fell_behind {
            self.fall_behind();
        }
        self.tidy_up();
        Ok(Settled { own, fell_behind, hold, payout })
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

impl Lane {
    pub(crate) fn has_sent(&self, salt: Salt) -> bool {
        self.attempts.iter().flat_map(Attempt::salts).any(|it| it == salt)
    }

    /// Makes room by keeping less of an attempt that has since been repeated. A provider can accept it later still.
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
        *kept = earlier.split_off(earlier.len().saturating_sub(EARLIER_SALTS));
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
}
