//! The model provider's payouts: vouchers, billing, voids and lapses (W1 to W3, W6, W8, W12).

use quietmeter_credit::TicketId;
use quietmeter_protocol::{DeploymentId, Epoch, Money, Payee, Refund, VoucherKey, void_ages};

use super::scenarios::{DOLLAR, funded};
use super::store::{Answer, Packet, Record, Store};
use crate::purses::{Goal, PaidOut};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Open,
    Redeemed,
    Voided,
    /// A gateway has been told that it is closed unpaid, and its ticket names this epoch.
    Told(Epoch),
}

#[derive(Clone, Debug)]
pub struct Payout {
    packet: Packet,
    payees: Vec<Payee>,
    fate: Fate,
}

impl Payout {
    pub fn new(packet: &Packet) -> Self {
        Self { packet: packet.clone(), payees: Vec::new(), fate: Fate::Open }
    }
}

impl Store {
    fn has_lapsed(&self, payout: &Payout) -> bool {
        payout.packet.draft.generation < self.scene.generation() && !self.is_late_to_lapse
    }

    fn may_be_paid(&self, payout: &Payout) -> bool {
        payout.fate == Fate::Redeemed || payout.fate == Fate::Open && !self.has_lapsed(payout)
    }

    /// Billing redeems a voucher, or voids it.
    pub fn bill(&mut self, ticket: TicketId, voids: bool) {
        if self.payouts[&ticket].fate == Fate::Open && !self.has_lapsed(&self.payouts[&ticket]) {
            self.payouts.get_mut(&ticket).unwrap().fate =
                if voids { Fate::Voided } else { Fate::Redeemed };
        }
    }

    /// The payouts whose money is in no note.
    pub fn paid_out(&self) -> u64 {
        let out = self.payouts.values().filter(|it| !matches!(it.fate, Fate::Told(_)));
        out.map(|it| it.packet.draft.reserve.nanos()).sum()
    }

    /// Those that nobody has been paid for, and whose money has yet to be asked for.
    pub fn unpaid_payouts(&self) -> impl Iterator<Item = (TicketId, u64)> {
        let unpaid =
            self.payouts.iter().filter(|it| matches!(it.1.fate, Fate::Open | Fate::Voided));
        unpaid.map(|(ticket, it)| (*ticket, it.packet.draft.reserve.nanos()))
    }

    /// The answer to a spend of a payout's ticket, which is a voucher if it names a `payee`.
    pub fn voucher(&mut self, ticket: TicketId, payee: Option<Payee>) -> Answer {
        let answer = self.tell(ticket);
        let (Answer::PaidOut(mut paid), Some(payee)) = (answer.clone(), payee) else {
            return answer;
        };
        let Packet { claim, draft, .. } = &self.payouts[&ticket].packet;
        let is_rival = |(other, it): (&TicketId, &Payout)| {
            let is_remembered = self.scene.is_alive(it.packet.draft.born);
            *other != ticket && it.payees.contains(&payee) && self.may_be_paid(it) && is_remembered
        };
        let key = VoucherKey::new(draft.generation, [0; 32]);
        paid.voucher =
            Some(key.sign(&DeploymentId([0; 32]), claim.nullifier, claim.reserve, payee.clone()));
        if self.payouts.iter().any(is_rival) {
            self.blame("a reference has two payouts");
        }
        self.payouts.get_mut(&ticket).unwrap().payees.push(payee);
        Answer::PaidOut(paid)
    }

    pub fn ask_about_payout(&mut self, ticket: TicketId, has_counterfoil: bool) -> Answer {
        let age = self.scene.epoch - self.payouts[&ticket].packet.draft.epoch;
        let ages = void_ages(self.scene.lifetime);
        if ages.contains(&age) || has_counterfoil && age >= ages.end {
            self.bill(ticket, true);
        }
        self.tell(ticket)
    }

    fn tell(&mut self, ticket: TicketId) -> Answer {
        let payout = self.payouts[&ticket].clone();
        let Payout { mut packet, fate, .. } = payout.clone();
        let (claim, generation, own) = (packet.claim, packet.draft.generation, packet.draft.epoch);
        let charge = match fate {
            Fate::Open if !self.has_lapsed(&payout) => {
                let (nullifier, salt, state, amount) =
                    (claim.nullifier, claim.salt, claim.state, claim.reserve);
                let whole = Refund { nullifier, salt, state, amount, epoch: own };
                let counterfoil = Some(VoucherKey::new(generation, [0; 32]).counterfoil(whole));
                return Answer::PaidOut(Box::new(PaidOut {
                    epoch: own,
                    counterfoil,
                    voucher: None,
                }));
            }
            Fate::Redeemed => claim.reserve,
            Fate::Told(epoch) => {
                packet.draft.named = epoch;
                Money::ZERO
            }
            Fate::Open | Fate::Voided => {
                let last =
                    self.scene.schedule.last_epoch(generation).filter(|_| self.has_lapsed(&payout));
                packet.draft.named = last.unwrap_or((self.scene.epoch - 1).max(own));
                self.payouts.get_mut(&ticket).unwrap().fate = Fate::Told(packet.draft.named);
                self.unspent
                    .insert(ticket.next().unwrap(), (claim.reserve.nanos(), packet.draft.named));
                Money::ZERO
            }
        };
        self.answer(&Record { packet, charge: Some(charge.nanos()) }, None)
    }
}

#[test]
fn a_payout_that_a_reopened_shard_has_forgotten_ends_as_any_other() {
    for (voids, switches) in [(true, false), (true, true), (false, true)] {
        let mut world = funded(20 * DOLLAR, false);
        world.withdraw(0, Some(15 * DOLLAR), "a", None);
        world.poll(0);
        assert!(world.run_until(|it| !it.devices[0].withdrawn.is_empty()));
        let (ticket, _) = world.store.unpaid_payouts().next().unwrap();
        world.store.records.remove(&ticket);
        world.store.bill(ticket, voids);
        if switches {
            let scene = &mut world.store.scene;
            scene.schedule = scene.schedule.clone().then(scene.epoch + 1).unwrap();
        }
        world.sleep(1);
        assert!(world.reach(0, Goal::Check { is_thorough: true }) && world.reach(0, Goal::Upkeep));
        let purses = &world.devices[0].purses;
        assert_eq!(purses.totals().withdrawn, if voids { 0 } else { 15 * DOLLAR });
        assert_eq!((purses.has_old_money(), purses.totals().balance), (false, world.left()));
    }
}
