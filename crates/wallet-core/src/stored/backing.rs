//! Credit that came from deposits which a restored ledger has lost.
//!
//! Once a deposit's own ticket is spent, any leaf of the wallet proves its money, and no lane says where its
//! money came from. So this holds back an amount, and no lane. Upkeep goes on renewing all of them.
//!
//! **The rule.** A repair divides the money into old and new. As much of the old money is unfunded as the tree
//! lacks, wherever that money was at the repair. New money never is: its owner has paid for the lost deposits too.
//! Where the two cannot be told apart, money counts as new.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Money, Payee};
use serde::{Deserialize, Serialize};

use super::history::Event;

/// The payouts since a repair that are told apart by their payees.
const NAMED_PAYOUTS: usize = 64;

type Leaves = [(TicketId, Money)];

/// It is empty unless the ledger's tree may lack a deposit that the wallet has spent from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Backing {
    /// The oldest comes first.
    repairs: Vec<Repair>,
}

/// A wallet's money in nano-dollars, with nothing held back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    pub balance: u64,
    pub pending: u64,
    /// What has been spent from its deposit, and yet cannot move without a lost leaf, as at that leaf's gate.
    pub stranded: u64,
    pub expired: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Repair {
    /// The deposits that had been spent from, with their amounts, unless an earlier repair has them.
    doubted: Vec<(TicketId, Money)>,
    /// The others, until the next tree is known. If they are lost, their own lanes are unfunded.
    unspent: Vec<(TicketId, Money)>,
    /// What the wallet held, and what has come back since from payouts and allowances of before.
    old: u64,
    /// The part of that which was pending, and so may be a payout that had begun.
    pending: u64,
    /// What had expired by then.
    expired: u64,
    /// The payouts since, which are of new money. One with no payee can be any.
    payouts: Vec<(Option<Payee>, u64)>,
    /// What has gone into allowances since, less what has come out. A change of key moves money both ways.
    allowed: i64,
}

impl Backing {
    pub fn is_empty(&self) -> bool {
        self.repairs.is_empty()
    }

    /// For a repair, which has the `used` deposits count only as far as the next tree shows them.
    pub fn doubt(&mut self, used: &Leaves, unspent: &Leaves, held: Held) {
        let mut doubted = BTreeMap::from_iter(used.iter().copied());
        self.repairs.iter().flat_map(|it| &it.doubted).for_each(|it| _ = doubted.remove(&it.0));
        if !(doubted.is_empty() && self.is_empty()) {
            self.repairs.push(Repair {
                doubted: doubted.into_iter().collect(),
                unspent: unspent.to_vec(),
                old: held.balance + held.pending + held.stranded,
                pending: held.pending,
                expired: held.expired,
                ..Repair::default()
            });
        }
    }

    /// For each entry in the history that may be about a payout or an allowance.
    pub fn enter(&mut self, event: &Event, amount: u64) {
        for repair in &mut self.repairs {
            match event {
                Event::Payout { payee } => repair.paid_out(payee, amount),
                Event::Lapsed { payee } => repair.lapsed(payee, amount),
                Event::Allowed => repair.allowed += amount as i64,
                Event::TakenBack => repair.allowed -= amount as i64,
                _ => {}
            }
        }
    }

    /// The owner grants only new money, so this grant must not make up for old money that has come back.
    pub fn begin_a_grant(&mut self) {
        for repair in &mut self.repairs {
            (repair.old, repair.allowed) = (repair.old_money(), repair.allowed.max(0));
        }
    }

    /// Forgets the deposits that the tree shows in full.
    pub(super) fn fit_to(&mut self, leaves: &Leaves) {
        for repair in &mut self.repairs {
            repair.doubted.retain(|it| lacking(leaves, it) > 0);
            let lost = repair.unspent.drain(..).filter(|it| lacking(leaves, it) > 0);
            repair.old = repair.old.saturating_sub(lost.map(|it| it.1.nanos()).sum());
        }
        self.repairs.drain(..self.repairs.iter().take_while(|it| it.doubted.is_empty()).count());
    }

    /// The part of the balance that must not be spent, in nano-dollars.
    pub fn held_back(&self, leaves: &Leaves, held: Held) -> u64 {
        // What expires is never spent, so it is taken from the unfunded money first.
        let (mut unfunded, mut expired) = (0u64, 0);
        for repair in &self.repairs {
            let earlier = unfunded.saturating_sub(repair.expired.saturating_sub(expired));
            let lost: u64 = repair.doubted.iter().map(|it| lacking(leaves, it)).sum();
            (unfunded, expired) = ((earlier + lost).min(repair.old_money()), repair.expired);
        }
        let out_of_use = held.expired.saturating_sub(expired) + held.stranded;
        unfunded.saturating_sub(out_of_use).min(held.balance)
    }
}

impl Repair {
    fn old_money(&self) -> u64 {
        self.old + self.allowed.min(0).unsigned_abs()
    }

    fn paid_out(&mut self, payee: &Option<Payee>, amount: u64) {
        if amount <= self.pending {
            (self.old, self.pending) = (self.old.saturating_sub(amount), self.pending - amount);
            return;
        }
        self.payouts.push((payee.clone(), amount));
        if self.payouts.len() > NAMED_PAYOUTS {
            let (_, oldest) = self.payouts.remove(0);
            self.payouts[0] = (None, oldest + self.payouts[0].1);
        }
    }

    fn lapsed(&mut self, payee: &Option<Payee>, mut amount: u64) {
        for (other, left) in self.payouts.iter_mut().rev() {
            if other == payee || other.is_none() || payee.is_none() {
                let new = amount.min(*left);
                (amount, *left) = (amount - new, *left - new);
            }
        }
        self.payouts.retain(|it| it.1 > 0);
        self.old += amount;
    }
}

fn lacking(leaves: &Leaves, (ticket, brought): &(TicketId, Money)) -> u64 {
    let leaf = leaves.iter().find(|it| it.0 == *ticket);
    brought.nanos().saturating_sub(leaf.map_or(0, |it| it.1.nanos()))
}
