//! What wallets ask of gateways, honestly or not, and what becomes of it.

use quietmeter_protocol::{Element, Epoch, Home, Money};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{
    Coordinator, Job, Kind, Outcome, Permit, Request, Settlement, Slot, Terms, Tick, Unavailable,
};

use super::homes::Offer;
use super::pages::PageErrand;
use super::process::{Core, Pid};
use super::{Event, World};
use crate::checker::{Checker, MAX_TICKETS, Tickets, Verdict, charge, due, ensure};
use crate::profile::Weather;

/// Kept back for the fresh spends that follow healing.
const SPARE_TICKETS: usize = 3;
const PAYOUT_GAP: u64 = 5;
const ORPHAN_LIMIT: Tick = 10_000;

/// A job under way, with what was already true when it began.
#[derive(Clone, Debug)]
pub(super) enum Errand {
    Claim { ticket: usize, terms: Terms, signed: bool },
    Settle { ticket: usize },
    LookUp { ticket: usize, accepted: bool, signed: bool },
    Audit { shard: ShardId, decided: Tickets, accepted: Tickets },
    Page(PageErrand),
    AtHome(Offer),
}

#[derive(Debug)]
pub(super) struct Call {
    gateway: Pid,
    ticket: usize,
    /// Among all calls.
    number: u64,
    permit: Permit,
}

pub(super) fn is_of_till(settlement: &Settlement) -> bool {
    settlement.kind == Kind::Page && settlement.charge > Money::ZERO
}

impl World {
    pub(super) fn work(&mut self) -> Verdict {
        if self.has_pages && self.dice.percent(50) {
            self.work_on_pages()?;
        }
        let issued = self.checker.tickets.len();
        // New tickets are spread over the whole run.
        let steps = 2 * self.profile.duration / self.profile.work_gap;
        let fresh = self.dice.between(0..=steps) < MAX_TICKETS as u64;
        if issued == 0 || (fresh && issued < MAX_TICKETS - SPARE_TICKETS) {
            let shard = ShardId(self.dice.below(self.profile.shards as usize) as u64);
            let age = self.dice.pick(&[0, 0, 1, self.profile.lifetime.min(3)]);
            let ticket = self.issue(shard, self.epoch - age);
            if self.profile.has_homes() {
                self.choose_home(ticket);
            }
            let racers = self.dice.pick(&[1, 2, if self.profile.is_mild() { 2 } else { 3 }]);
            return (0..racers).try_for_each(|_| self.spend(ticket));
        }
        let ticket = issued - 1 - self.dice.span(issued as u64).min(issued as u64 - 1) as usize;
        let racing = self.profile.is_mild() && self.checker.tickets[ticket].claiming > 0;
        match self.dice.below(20) {
            0 => self.audit(self.checker.tickets[ticket].slot.shard),
            1..8 => self.look_up(ticket),
            _ if racing => Ok(()),
            _ => self.spend(ticket),
        }
    }

    pub(super) fn issue(&mut self, shard: ShardId, born: Epoch) -> usize {
        self.checker.issue(shard, born, self.dice.between(0..=u64::MAX))
    }

    /// Sends an earlier proof again, or a new one. Only C5 limits its epoch and floor: the store must
    /// not count on gateways to turn away old ones.
    pub(super) fn spend(&mut self, number: usize) -> Verdict {
        if self.has_home(number) {
            return self.spend_at_home(number);
        }
        let ticket = &mut self.checker.tickets[number];
        if ticket.spends.is_empty() || self.dice.percent(50) {
            let salt = self.dice.between(0..=u64::MAX);
            let lower = u32::from(!self.healing && self.dice.percent(50));
            ticket.spends.push(Terms {
                salt,
                state: Element::from(salt / 2).into(),
                reserve: Money::from_nanos((1 << 55) + salt % 1_000).expect("it is below 2^56"),
                epoch: ticket.born.max(self.epoch - self.dice.below(2) as u32),
                floor: ticket.born - lower,
                kind: Kind::Call,
            });
        }
        let terms = self.dice.pick(&ticket.spends);
        // One claim can be proved for two requests, so the very same terms come with and without it.
        let is_payout = !self.healing && self.counts.jobs.is_multiple_of(PAYOUT_GAP);
        self.claim(
            number,
            Terms { kind: if is_payout { Kind::Payout } else { Kind::Call }, ..terms },
        )
    }

    fn claim(&mut self, number: usize, terms: Terms) -> Verdict {
        let ticket = &mut self.checker.tickets[number];
        ticket.claiming += 1;
        let (slot, signed) = (ticket.slot, ticket.signed);
        let errand = Errand::Claim { ticket: number, terms: terms.clone(), signed };
        self.begin(None, errand, |gateway, now, job| gateway.claim(now, job, slot, terms))
    }

    pub(super) fn look_up(&mut self, number: usize) -> Verdict {
        let ticket = &self.checker.tickets[number];
        let (slot, epochs) = (ticket.slot, ticket.born..=Epoch::MAX);
        let errand = Errand::LookUp {
            ticket: number,
            accepted: ticket.is_accepted(),
            signed: ticket.signed,
        };
        self.begin(None, errand, |gateway, now, job| gateway.look_up(now, job, slot, epochs))
    }

    pub(super) fn audit(&mut self, shard: ShardId) -> Verdict {
        let decided =
            self.checker.select(|it| it.signed || it.settlement.is_some() && !it.is_given_up);
        let accepted = self.checker.select(|ticket| ticket.is_accepted());
        let errand = Errand::Audit { shard, decided, accepted };
        self.begin(None, errand, |gateway, now, job| gateway.audit(now, job, shard))
    }

    pub(super) fn begin(
        &mut self,
        gateway: Option<Pid>,
        errand: Errand,
        act: impl FnOnce(&mut Coordinator, Tick, Job),
    ) -> Verdict {
        let pid = gateway.unwrap_or_else(|| self.dice.pick(&self.gateways));
        let (job, now) = (self.counts.jobs, self.now);
        self.counts.jobs += 1;
        self.note(format_args!("job {job} at process {pid}: {errand:?}"));
        self.errands.insert(job, (pid, errand));
        let process = self.process(pid);
        let clock = process.clock(now);
        if let Core::Gateway(gateway) = &mut process.core {
            act(gateway, clock, job);
        }
        self.drain(pid)
    }

    pub(super) fn end_call(&mut self, Call { gateway, ticket, number, permit }: Call) -> Verdict {
        if self.calls.remove(&(ticket, number)).is_none() {
            return Ok(());
        }
        if self.dice.percent(10) && !self.healing {
            self.checker.tickets[ticket].orphaned = Some(self.now);
            let (now, is_early) = (self.now, permit.is_early());
            let process = self.process(gateway);
            let clock = process.clock(now);
            if let Core::Gateway(gateway) = &mut process.core {
                gateway.abandon(clock, permit);
            }
            return if is_early { self.drain(gateway) } else { Ok(()) };
        }
        // Few runs last long enough for a turning epoch to close many tills.
        let closes = ticket % 4 == 3 && self.profile.closes_tills;
        self.begin(Some(gateway), Errand::Settle { ticket }, |gateway, now, job| {
            gateway.settle(now, job, permit, charge(ticket), ticket as u64 % 3 * 15);
            if closes {
                gateway.close_tills();
            }
        })
    }

    pub(super) fn crash_gateway(&mut self) {
        let at = self.dice.below(self.gateways.len());
        let (pid, now) = (self.gateways[at], self.now);
        self.processes[pid] = None;
        self.gateways[at] = self.start_gateway();
        let tickets = &mut self.checker.tickets;
        for ((ticket, _), _) in self.calls.extract_if(.., |_, gateway| *gateway == pid) {
            tickets[ticket].orphaned = Some(now);
        }
        let is_bereft = self.profile.weather == Weather::Bereft;
        for (_, (_, errand)) in self.errands.extract_if(.., |_, (gateway, _)| *gateway == pid) {
            match errand {
                Errand::Claim { ticket, .. } => {
                    tickets[ticket].claiming -= 1;
                    tickets[ticket].interrupted = true;
                    // The repeat's claim is a new orphan. Beside a dead replica it bars every majority.
                    if is_bereft && tickets[ticket].orphaned.is_some() {
                        tickets[ticket].orphaned = Some(now);
                    }
                }
                Errand::Settle { ticket } => tickets[ticket].orphaned = Some(now),
                _ => {}
            }
        }
    }

    /// A gateway may decide a posting after its caller has gone. Its till's record can then reach an
    /// audit before the spend's own mark reaches any disk.
    pub(super) fn on_request_sent(&mut self, request: &Request) -> Verdict {
        match request {
            Request::Decided { slot, settlement } if settlement.posting.is_some() => {
                self.checker.settled(Checker::number(*slot), &settlement.filed())
            }
            _ => Ok(()),
        }
    }

    /// Any gateway may sign what a replica has filed.
    pub(super) fn on_filed(&mut self, slot: Slot, settlement: Settlement) -> Verdict {
        if is_of_till(&settlement) {
            self.counts.closed_tills += 1;
            return Ok(());
        }
        if settlement.kind == Kind::Page {
            return self.on_page(slot, settlement, false);
        }
        if slot.shard.home() != Home::NONE {
            return self.on_filed_at_home(slot, settlement);
        }
        let number = Checker::number(slot);
        let ticket = &self.checker.tickets[number];
        let waited =
            ticket.orphaned.filter(|_| ticket.settlement.is_none()).map(|at| self.now - at);
        // An orphan whose second claim had not left is refunded only when its wallet comes back.
        let is_timed =
            matches!(self.profile.weather, Weather::Calm | Weather::Bereft) && ticket.ran.is_some();
        ensure(!is_timed || waited <= Some(ORPHAN_LIMIT), || {
            format!("ticket {number} was an orphan for over 10 s")
        })?;
        self.checker.settled(number, &settlement)
    }

    pub(super) fn on_outcome(&mut self, job: Job, outcome: Outcome) -> Verdict {
        self.note(format_args!("job {job} ends: {outcome:?}"));
        let (gateway, errand) = self.errands.remove(&job).ok_or("a job ended twice")?;
        if let Errand::Claim { ticket, .. } = errand {
            self.checker.tickets[ticket].claiming -= 1;
        }
        match (errand.clone(), outcome) {
            (Errand::Page(errand), outcome) => self.on_page_outcome(gateway, errand, outcome)?,
            (Errand::AtHome(offer), outcome) => self.on_offer(gateway, offer, outcome)?,
            (Errand::Claim { ticket, terms, signed }, Outcome::Won(permit)) => {
                self.checker.ran(ticket, terms, signed)?;
                self.checker.tickets[ticket].winner = Some(gateway);
                self.start_call(gateway, ticket, permit);
            }
            (
                Errand::Claim { ticket, .. }
                | Errand::LookUp { ticket, .. }
                | Errand::Settle { ticket },
                Outcome::Settled(settlement),
            ) => {
                self.sign(ticket, &settlement)?;
                self.checker.tickets[ticket].signers.push(gateway);
                let ran = self.checker.tickets[ticket].ran.as_ref();
                let due = ran.map_or(charge(ticket), |terms| due(ticket, terms));
                let robbed = matches!(errand, Errand::Settle { .. })
                    && self.checker.tickets[ticket].cost(&settlement) != due;
                ensure(!(robbed && self.profile.keeps_charges()), || {
                    format!("ticket {ticket}'s running call was robbed")
                })?;
            }
            (Errand::LookUp { ticket, accepted, .. }, Outcome::NotFound) => {
                ensure(!accepted || self.is_expired(ticket), || {
                    format!("accepted ticket {ticket} was not found")
                })?;
            }
            (
                Errand::Claim { ticket, signed, .. } | Errand::LookUp { ticket, signed, .. },
                Outcome::InProgress,
            ) => {
                // Beside a replica that is down, the rest may show only a loser's claim for a while.
                ensure(!(signed && self.profile.weather == Weather::Calm), || {
                    format!("signed ticket {ticket} was said to be in progress")
                })?;
            }
            (Errand::Audit { shard, decided, accepted }, Outcome::Audited(audit)) => {
                self.counts.audits += 1;
                let is_torn = audit.is_torn;
                self.counts.torn_audits += u64::from(is_torn);
                let is_exact = self.checker.audited(shard, audit, decided, accepted)?;
                ensure(is_exact || is_torn, || {
                    "an audit's count and charges are of different spends".into()
                })?;
            }
            (_, Outcome::Unavailable(cause)) => {
                self.counts.refused += 1;
                let expired = cause == Unavailable::Expired;
                ensure(!self.profile.refuses_nothing() || expired, || {
                    format!("{errand:?} failed with a majority up: {cause}")
                })?;
            }
            (errand, outcome) => return Err(format!("{errand:?} ended in {outcome:?}")),
        }
        Ok(())
    }

    pub(super) fn start_call(&mut self, gateway: Pid, ticket: usize, permit: Permit) {
        self.counts.accepted += 1;
        let number = self.counts.accepted;
        self.calls.insert((ticket, number), gateway);
        let call = Box::new(Call { gateway, ticket, number, permit });
        self.repeat(self.profile.call, Event::EndCall(call));
        self.ambush();
    }

    pub(super) fn sign(&mut self, ticket: usize, settlement: &Settlement) -> Verdict {
        self.checker.settled(ticket, settlement)?;
        self.checker.tickets[ticket].ended.get_or_insert(self.now);
        if !std::mem::replace(&mut self.checker.tickets[ticket].signed, true) {
            self.counts.refunded +=
                u64::from(self.checker.tickets[ticket].cost(settlement) == Money::ZERO);
            self.counts.payouts += u64::from(settlement.kind == Kind::Payout);
            self.ambush();
        }
        Ok(())
    }

    pub(super) fn is_expired(&self, number: usize) -> bool {
        let ticket = &self.checker.tickets[number];
        ticket.is_expired(self.restores.seating(ticket.slot.shard).horizon)
    }

    /// The moment after a promise is made is the best one to try to break it.
    pub(super) fn ambush(&mut self) {
        if self.dice.percent(self.profile.ambush) {
            self.schedule(0, Event::Ambush);
        }
    }
}
