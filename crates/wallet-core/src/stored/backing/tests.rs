//! The rule, against a wallet that knows which of its money is unfunded.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Step {
    Deposit(u64),
    Spend(u64),
    Withdraw(u64),
    Void(usize),
    Allow(u64),
    HolderSpends(u64),
    TakeBack,
    Expire(u64),
    /// Allowances are recalled and granted again, and up to so much stays at lost gates.
    Rotate(u64),
    /// It loses so many of the newest deposits.
    Restore(usize),
    /// Billing sends all lost deposits again.
    Repeat,
}

/// Its money is all in one of `free`, `unfunded`, `vouchers` and `allowances`.
#[derive(Default)]
struct World {
    backing: Backing,
    leaves: Vec<(TicketId, Money)>,
    lost: Vec<(TicketId, Money)>,
    free: u64,
    unfunded: u64,
    /// The part of `unfunded` that is not in the balance.
    stranded: u64,
    expired: u64,
    /// Each with the number of restores before it.
    vouchers: Vec<(Event, u64, usize)>,
    allowances: Vec<(u64, usize)>,
    /// For each restore, how much of its loss was not in the wallet.
    gone: Vec<u64>,
    /// Old and new allowances were open together, so some old money may count as new.
    is_mixed: bool,
    steps: u32,
}

impl World {
    fn held(&self) -> Held {
        let balance = self.free + self.unfunded - self.stranded;
        Held { balance, pending: 0, stranded: self.stranded, expired: self.expired }
    }

    fn spendable(&self) -> u64 {
        self.held().balance - self.backing.held_back(&self.leaves, self.held())
    }

    fn take(&mut self, most: u64) -> u64 {
        let amount = most.min(self.free);
        self.free -= amount;
        amount
    }

    /// Money that left before a restore makes up for what that one lost.
    fn bring_back(&mut self, mut amount: u64, restores: usize) {
        for gone in &mut self.gone[restores..] {
            let part = amount.min(*gone);
            (*gone, amount, self.unfunded) = (*gone - part, amount - part, self.unfunded + part);
        }
        self.free += amount;
    }

    fn step(&mut self, step: Step) {
        self.steps += 1;
        let restores = self.gone.len();
        match step {
            Step::Deposit(amount) => {
                self.leaves.push((TicketId::first(self.steps, 0), nanos(amount)));
                self.free += amount;
            }
            Step::Spend(most) => _ = self.take(most),
            Step::Withdraw(most) => {
                let (payee, amount) = (self.steps.to_string().parse().ok(), self.take(most));
                self.backing.enter(&Event::Payout { payee: payee.clone() }, amount);
                self.vouchers.push((Event::Lapsed { payee }, amount, restores));
            }
            Step::Void(at) if at < self.vouchers.len() => {
                let (lapse, amount, restores) = self.vouchers.remove(at);
                self.backing.enter(&lapse, amount);
                self.bring_back(amount, restores);
            }
            Step::Void(_) => {}
            Step::Allow(most) => {
                let amount = self.take(most);
                self.backing.begin_a_grant();
                self.backing.enter(&Event::Allowed, amount);
                self.is_mixed |= self.allowances.iter().any(|it| it.1 < restores);
                self.allowances.push((amount, restores));
            }
            Step::HolderSpends(most) => {
                self.allowances.iter_mut().for_each(|it| it.0 = it.0.saturating_sub(most));
            }
            Step::TakeBack => {
                if let Some((amount, restores)) = self.allowances.pop() {
                    self.backing.enter(&Event::TakenBack, amount);
                    self.bring_back(amount, restores);
                }
            }
            Step::Expire(most) => {
                let amount = most.min(self.unfunded);
                (self.unfunded, self.expired) = (self.unfunded - amount, self.expired + amount);
                self.stranded = self.stranded.saturating_sub(amount);
            }
            Step::Rotate(most) => {
                let recalled = self.allowances.iter().map(|it| it.0).sum();
                self.backing.enter(&Event::TakenBack, recalled);
                self.backing.enter(&Event::Allowed, recalled);
                self.stranded = self.stranded.max(most.min(self.unfunded));
            }
            Step::Restore(count) => {
                self.backing.doubt(&self.leaves, &[], self.held());
                let lost = self.leaves.split_off(self.leaves.len().saturating_sub(count));
                let amount = lost.iter().map(|it| it.1.nanos()).sum();
                let here = self.take(amount);
                self.unfunded += here;
                self.gone.push(amount - here);
                self.lost.extend(lost);
            }
            Step::Repeat => {
                self.leaves.append(&mut self.lost);
                self.free += std::mem::take(&mut self.unfunded);
                self.stranded = 0;
                self.gone.fill(0);
            }
        }
        self.backing.fit_to(&self.leaves);
    }
}

fn nanos(amount: u64) -> Money {
    Money::from_nanos(amount).unwrap()
}

fn steps() -> impl Strategy<Value = Step> {
    let amount = || 1..30u64;
    prop_oneof![
        3 => amount().prop_map(Step::Deposit),
        2 => amount().prop_map(Step::Spend),
        2 => amount().prop_map(Step::Withdraw),
        2 => (0..3usize).prop_map(Step::Void),
        2 => amount().prop_map(Step::Allow),
        1 => amount().prop_map(Step::HolderSpends),
        2 => Just(Step::TakeBack),
        1 => amount().prop_map(Step::Expire),
        1 => amount().prop_map(Step::Rotate),
        3 => (0..3usize).prop_map(Step::Restore),
        1 => Just(Step::Repeat),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn all_funded_money_can_be_spent_and_no_other(steps in prop::collection::vec(steps(), 1..30)) {
        let mut world = World::default();
        for step in steps {
            world.step(step);
            prop_assert!(world.spendable() >= world.free, "funded money is locked");
            prop_assert!(world.spendable() == world.free || world.is_mixed, "a loss can be spent");
            prop_assert_eq!(world.backing.is_empty(), world.lost.is_empty());
        }
    }
}

/// What is held back of a balance of 100, after a repair that found 20 lost, and `then` happened.
fn held_back_after(unspent: &Leaves, held: Held, then: impl FnOnce(&mut Backing)) -> u64 {
    let mut backing = Backing::default();
    backing.doubt(&[(TicketId::first(1, 0), nanos(20))], unspent, held);
    backing.fit_to(&[]);
    then(&mut backing);
    backing.held_back(&[], Held { balance: 100, ..Held::default() })
}

#[test]
fn a_lost_deposit_that_was_not_spent_from_is_not_held_back_as_well() {
    let held = Held { balance: 7, ..Held::default() };
    assert_eq!(held_back_after(&[(TicketId::first(2, 0), nanos(5))], held, |_| ()), 2);
}

#[test]
fn a_payout_that_had_begun_at_the_repair_is_of_old_money() {
    let held = Held { balance: 2, pending: 8, ..Held::default() };
    let pay = |it: &mut Backing| it.enter(&Event::Payout { payee: None }, 8);
    assert_eq!(held_back_after(&[], held, pay), 2);
    let void = |it: &mut Backing| {
        pay(it);
        it.enter(&Event::Lapsed { payee: None }, 8);
    };
    assert_eq!(held_back_after(&[], held, void), 10);
}

#[test]
fn new_payouts_come_back_as_new_money_however_many_they_are() {
    let payees = || (0..2 * NAMED_PAYOUTS).map(|it| it.to_string().parse().ok());
    let pay_and_void = |it: &mut Backing| {
        payees().for_each(|payee| it.enter(&Event::Payout { payee }, 1));
        payees().for_each(|payee| it.enter(&Event::Lapsed { payee }, 1));
    };
    assert_eq!(held_back_after(&[], Held::default(), pay_and_void), 0);
}

/// A known issue: the old money is what this device knew of at its repair.
#[test]
#[should_panic(expected = "a later deposit is unfunded")]
fn what_another_device_had_spent_of_a_lost_deposit_is_not_taken_from_a_later_one() {
    let after_seeing = |balance| held_back_after(&[], Held { balance, ..Held::default() }, |_| ());
    assert_eq!(after_seeing(0), 0);
    assert_eq!(after_seeing(20), 0, "a later deposit is unfunded");
}
