//! What wallets do with tickets that have homes, and what each outcome must be (H3 to H6, H10).

use quietmeter_protocol::{Element, Home, Money, Sector};
use quietmeter_shardmap::Command;
use quietmeter_store_core::{
    HomeKey, Homed, Kind, Outcome, Settlement, Slot, Terms, Unavailable, Work,
};

use crate::checker::{Checker, Verdict, charge, ensure};
use crate::profile::{Fault, Weather};
use crate::world::process::Pid;
use crate::world::wallets::Errand;
use crate::world::{Event, World};

/// What a barred built-in call pays. No other charge is the same.
const FEE: u64 = 3;

/// What a ticket with a home has beyond any other.
pub(super) struct Resident {
    pub home: Home,
    key: HomeKey,
    pub spends: Vec<(Terms, Work)>,
    pub runs: u32,
    /// Whether a cancel has shown that no call ever runs (H10).
    is_cancelled: bool,
    /// Whether its home has filed a paid call's record.
    has_record_of_a_call: bool,
}

/// A claim under way.
#[derive(Clone, Debug)]
pub(in crate::world) struct Offer {
    ticket: usize,
    terms: Terms,
    work: Work,
    /// Whether the ticket had been signed when it began.
    signed: bool,
}

impl World {
    /// Mostly one that some gateway takes for open. A wallet may also name a closed one, or any number.
    pub(in crate::world) fn choose_home(&mut self, ticket: usize) {
        let gateway = self.dice.pick(&self.gateways);
        let open = self.process(gateway).map.homes().filter(|(_, site)| site.is_open());
        let open = Vec::from_iter(open.map(|(name, _)| name));
        let names = match self.dice.below(20) {
            0 => Vec::new(),
            1 => Vec::from_iter(Home::try_from(self.map.version() + self.dice.span(8))),
            2 | 3 => self.homes.names.iter().copied().collect(),
            _ => open,
        };
        if !names.is_empty() {
            let home = self.dice.pick(&names);
            self.house(ticket, home);
        }
    }

    pub(super) fn house(&mut self, ticket: usize, home: Home) {
        let sector = self.dice.pick(&Vec::from_iter(Sector::all()));
        let (key, draw) = (self.checker.tickets[ticket].slot.key, self.dice.between(0..=u64::MAX));
        let resident = Resident {
            home,
            key: HomeKey { key, sector, draw },
            spends: Vec::new(),
            runs: 0,
            is_cancelled: false,
            has_record_of_a_call: false,
        };
        self.homes.residents.insert(ticket, resident);
    }

    pub(in crate::world) fn has_home(&self, ticket: usize) -> bool {
        self.homes.residents.contains_key(&ticket)
    }

    fn resident(&mut self, ticket: usize) -> &mut Resident {
        self.homes.residents.get_mut(&ticket).expect("the ticket has a home")
    }

    /// Sends an earlier spend again or a new one, and often another close behind it, to race its
    /// second claim.
    pub(in crate::world) fn spend_at_home(&mut self, ticket: usize) -> Verdict {
        let earlier = self.resident(ticket).spends.clone();
        let (terms, work) = if earlier.is_empty() || self.dice.percent(50) {
            let is_call = self.dice.percent(if earlier.is_empty() { 80 } else { 40 });
            self.prove(ticket, is_call)
        } else {
            self.dice.pick(&earlier)
        };
        if self.dice.percent(40) {
            self.repeat(2 * (self.profile.distance + self.profile.latency), Event::Spend(ticket));
        }
        self.offer(ticket, terms, work)
    }

    /// A cheat tries to cancel a call that has just started. Its home may close at that very moment.
    fn perhaps_pounce(&mut self, ticket: usize) {
        if self.healing || self.dice.percent(50) {
            return;
        }
        if self.profile.faults.contains(&Fault::CloseHome) && self.dice.percent(15) {
            let home = self.resident(ticket).home;
            self.apply(&Command::CloseHome(home));
        }
        for within in [1, 2 * self.profile.latency, self.profile.distance, self.profile.call] {
            self.repeat(within, Event::Cancel(ticket));
        }
    }

    pub(in crate::world) fn cancel(&mut self, ticket: usize) -> Verdict {
        let (terms, work) = self.prove(ticket, false);
        self.offer(ticket, terms, work)
    }

    /// A paid call has the shortest lookback, so its epoch stays within one of the ticket's birth. The
    /// store must not count on gateways to turn away old ones.
    pub(super) fn prove(&mut self, ticket: usize, is_call: bool) -> (Terms, Work) {
        let born = self.checker.tickets[ticket].born;
        let recent = born.max(self.epoch - u32::from(!self.healing && self.dice.percent(30)));
        let epoch = if is_call { recent.min(born + 1) } else { recent };
        let first = self.homes.switches.range(..=born).next_back().copied().unwrap_or(0);
        let salt = self.dice.between(0..=u64::MAX);
        let terms = Terms {
            salt,
            state: Element::from(salt / 2).into(),
            reserve: Money::from_nanos((1 << 55) + salt % 1_000).expect("it is below 2^56"),
            epoch,
            floor: born.min(epoch - 1).max(first),
            kind: Kind::Call,
        };
        let fee = Money::from_nanos(FEE).expect("it is small");
        let work = if is_call { Work::Call } else { Work::BuiltIn { fee } };
        self.checker.tickets[ticket].spends.push(terms.clone());
        self.checker.tickets[ticket].owed.extend((!is_call).then(|| (terms.clone(), fee)));
        self.resident(ticket).spends.push((terms.clone(), work));
        (terms, work)
    }

    pub(super) fn offer(&mut self, ticket: usize, terms: Terms, work: Work) -> Verdict {
        let (slot, signed) =
            (self.checker.tickets[ticket].slot, self.checker.tickets[ticket].signed);
        let Resident { home, key, .. } = *self.resident(ticket);
        let errand = Errand::AtHome(Offer { ticket, terms: terms.clone(), work, signed });
        self.begin(None, errand, |gateway, now, job| {
            gateway.claim_at_home(now, job, slot, terms, Homed { home, key, work });
        })
    }

    pub(in crate::world) fn on_filed_at_home(&mut self, slot: Slot, filed: Settlement) -> Verdict {
        let Settlement { salt, state, refund, charge, .. } = filed;
        self.resident(Checker::number(slot)).has_record_of_a_call |= salt == 1;
        let is_blank = salt <= 1 && state == Element::default().into();
        ensure(is_blank && [refund, charge] == [Money::ZERO; 2], || {
            "a home's record is not blank".into()
        })
    }

    pub(in crate::world) fn on_offer(
        &mut self,
        gateway: Pid,
        offer: Offer,
        outcome: Outcome,
    ) -> Verdict {
        let Offer { ticket, terms, work, signed } = offer;
        let keeps_charges = self.profile.keeps_charges();
        let is_near = |it: &Settlement| it.epoch.abs_diff(terms.epoch) <= 1;
        let is_due =
            signed && self.checker.tickets[ticket].settlement.as_ref().is_some_and(is_near);
        match outcome {
            Outcome::Won(permit) => {
                if permit.is_early() {
                    ensure(work == Work::Call, || {
                        format!("ticket {ticket}'s built-in call did not wait")
                    })?;
                    self.checker.tickets[ticket].owed.push((terms.clone(), charge(ticket)));
                    self.perhaps_pounce(ticket);
                } else {
                    self.checker.ran(ticket, terms.clone(), signed)?;
                }
                let it = self.resident(ticket);
                it.runs += u32::from(work == Work::Call);
                it.is_cancelled |= work != Work::Call && terms.floor + 1 >= terms.epoch;
                let Resident { home, runs, is_cancelled, .. } = *it;
                if self.homes.unsound.contains(&home) {
                    self.counts.homes.ran_twice += u64::from(runs > 1);
                } else {
                    ensure(runs <= 1, || format!("ticket {ticket} ran the backend twice"))?;
                    ensure(runs == 0 || !is_cancelled, || {
                        format!("ticket {ticket}'s cancel hides a run")
                    })?;
                }
                self.start_call(gateway, ticket, permit);
            }
            Outcome::Barred(Some(own)) => {
                let is_earned = match work {
                    Work::Call => self.resident(ticket).has_record_of_a_call,
                    Work::BuiltIn { fee } => self.checker.tickets[ticket].cost(&own) == fee,
                };
                ensure(is_earned || !keeps_charges, || {
                    format!("ticket {ticket} was filed for nothing")
                })?;
                self.sign(ticket, &own)?;
            }
            Outcome::Settled(settlement) => self.sign(ticket, &settlement)?,
            Outcome::Barred(None) => {
                ensure(work == Work::Call, || format!("ticket {ticket}'s cancel was refused"))?;
                ensure(!is_due || self.is_expired(ticket), || {
                    format!("a repeat of signed ticket {ticket} was not given its refund")
                })?;
            }
            Outcome::InProgress => {
                ensure(!(is_due && self.profile.weather == Weather::Calm), || {
                    format!("signed ticket {ticket} was said to be in progress")
                })?
            }
            Outcome::Unavailable(cause) => {
                self.counts.refused += 1;
                let home = self.resident(ticket).home;
                let is_open = self.map.homes().any(|(name, site)| name == home && site.is_open());
                let has_failed = matches!(cause, Unavailable::NoMajority | Unavailable::Overloaded);
                ensure(!(has_failed && is_open && self.profile.refuses_nothing()), || {
                    format!("ticket {ticket} failed with majorities up: {cause}")
                })?;
            }
            other => return Err(format!("a claim at a home ended in {other:?}")),
        }
        Ok(())
    }
}
