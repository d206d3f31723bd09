//! The ledger, the gateways and the store, which is atomic here.

use std::fmt;

use crate::rules::Rule::*;
use crate::rules::*;

pub type Epoch = u8;
pub type Gen = u8;
pub type Money = u8;
pub type Salt = u32;

/// More than a cheat can have deposited in the exhaustive searches.
pub const FORGED: Money = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    pub index: u8,
    pub lane: u8,
    pub opened: Epoch,
}

impl Ticket {
    pub fn first(lane: u8, opened: Epoch) -> Self {
        Self { index: 0, lane, opened }
    }

    pub fn next(self) -> Self {
        Self { index: self.index + 1, ..self }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "({},{},{})", self.index, self.lane, self.opened)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Leaf {
    pub ticket: Ticket,
    pub amount: Money,
    /// The generation during which it was funded, which says what frozen roots hold it.
    pub funded_in: Gen,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Refund {
    pub ticket: Ticket,
    pub key: Gen,
    pub epoch: Epoch,
    /// The state's `left` and the amount refunded.
    pub kept: Money,
    pub send: Option<(Ticket, Money)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    Noop,
    Call,
    Payout,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Spend {
    pub ticket: Ticket,
    pub key: Gen,
    pub bridge: bool,
    pub route: Route,
    pub epoch: Epoch,
    pub floor: Epoch,
    pub reserve: Money,
    pub left: Money,
    pub send: Option<(Ticket, Money)>,
    pub salt: Salt,
}

impl fmt::Display for Spend {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { ticket, key, route, epoch, floor, reserve, left, .. } = self;
        let by = if self.bridge { " by the bridge" } else { "" };
        write!(f, "{route:?} {ticket}{by}: key {key}, epoch {epoch}, floor {floor}, ")?;
        write!(f, "reserve {reserve}, left {left}")?;
        self.send.map_or(Ok(()), |(to, sent)| write!(f, ", sends {sent} to {to}"))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    /// The generation of the store key.
    pub space: Gen,
    pub refund: Refund,
    pub route: Route,
    pub reserve: Money,
    pub charge: Money,
    pub flag: bool,
    pub open: bool,
    pub salt: Salt,
}

/// A voucher's id: the generation that keys the hash, and the nullifier.
pub type Id = (Gen, Ticket);

impl Record {
    pub fn id(&self) -> Id {
        (self.refund.key, self.refund.ticket)
    }
}

/// What a gateway knows of the ledger.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct View {
    pub epoch: Epoch,
    pub key: Gen,
}

/// A ticket that a prover can spend. A wallet's deposits have lanes below 8, and its splits the others.
#[derive(Clone, Copy)]
pub struct Lane {
    pub ticket: Ticket,
    pub key: Gen,
    pub bridge: bool,
    pub born: Epoch,
    pub value: Money,
}

#[derive(Clone, PartialEq, Eq, Hash, Default)]
pub struct World {
    pub epoch: Epoch,
    pub key: Gen,
    /// The first epoch of each generation.
    pub starts: [Epoch; 4],
    /// A gateway that has not heard of the last switches.
    pub slow: Option<View>,
    pub leaves: Vec<Leaf>,
    /// Pruned records stay here, and searches skip them.
    pub records: Vec<Record>,
    pub redeemed: Vec<Id>,
    /// Billing's own list, which outlives a ledger restore.
    pub paid: Vec<Id>,
    pub replaying: bool,
    pub charged: Money,
    pub cashed: Money,
}

pub fn insert<T: Ord>(set: &mut Vec<T>, item: T) {
    if let Err(at) = set.binary_search(&item) {
        set.insert(at, item);
    }
}

impl World {
    pub fn new() -> Self {
        Self { epoch: 1, ..Self::default() }
    }

    pub fn now(&self) -> View {
        View { epoch: self.epoch, key: self.key }
    }

    pub fn views(&self) -> impl Iterator<Item = View> {
        [self.now()].into_iter().chain(self.slow)
    }

    pub fn start(&self, key: Gen) -> Epoch {
        self.starts[key as usize]
    }

    pub fn generation_of(&self, epoch: Epoch) -> Gen {
        (0..=self.key).rev().find(|key| self.start(*key) <= epoch).unwrap_or(0)
    }

    pub fn deposited(&self) -> Money {
        self.leaves.iter().map(|leaf| leaf.amount).sum()
    }

    pub fn horizon(&self, bounds: &Bounds) -> Epoch {
        self.epoch.saturating_sub(bounds.lifetime + 2)
    }

    /// The ledger's own steps, and a slow gateway's catching up.
    pub fn steps(&self, rules: Rules, bounds: &Bounds) -> Vec<(&'static str, Self)> {
        let mut steps = Vec::new();
        if self.epoch < bounds.epochs {
            let mut next = Self { epoch: self.epoch + 1, ..self.clone() };
            steps.push(("the epoch turns", next.clone()));
            if self.key < bounds.switches {
                next.key += 1;
                next.starts[next.key as usize] = next.epoch;
                steps
                    .push(("switch, and every gateway hears", Self { slow: None, ..next.clone() }));
                let mut slow = self.slow.unwrap_or(self.now());
                if !rules.has(LearnTogether) {
                    slow.epoch = next.epoch;
                }
                steps.push((
                    "switch, and one gateway does not hear",
                    Self { slow: Some(slow), ..next },
                ));
            }
        }
        if self.slow.is_some() {
            steps.push(("the slow gateway hears", Self { slow: None, ..self.clone() }));
        }
        steps
    }

    pub fn gate(rules: Rules, leaf: Ticket, start: Epoch) -> Ticket {
        Ticket::first(leaf.lane ^ if rules.has(FlipLane) { 4 } else { 0 }, start)
    }

    pub fn is_under_root(&self, rules: Rules, leaf: &Leaf, key: Gen) -> bool {
        !rules.has(FrozenRoot) || leaf.funded_in <= key
    }

    /// C1 to C3 and C5: the birth and the most credit that `ticket` has under `key`.
    pub fn credit(
        &self,
        rules: Rules,
        leaves: &[Leaf],
        held: &[Refund],
        key: Gen,
        ticket: Ticket,
    ) -> Option<Lane> {
        let leaves = leaves.iter().filter(|leaf| self.is_under_root(rules, leaf, key));
        let deposit =
            leaves.map(|leaf| if leaf.ticket == ticket { leaf.amount } else { 0 }).max()?;
        let held = held.iter().filter(|refund| refund.key == key);
        let (carried, born) = match ticket.index {
            0 => (0, ticket.opened),
            _ => held
                .clone()
                .filter(|r| r.ticket.next() == ticket)
                .map(|r| (r.kept, r.epoch))
                .max()?,
        };
        let sent =
            held.filter_map(|r| r.send).filter(|(to, _)| *to == ticket).map(|(_, sent)| sent).max();
        Some(Lane {
            ticket,
            key,
            bridge: false,
            born,
            value: deposit + carried + sent.unwrap_or(0),
        })
    }

    /// K3: the epoch in the proof and the refund ticket of a spend that is filed under `epoch`.
    pub fn named(&self, rules: Rules, view: View, key: Gen, epoch: Epoch) -> Epoch {
        if key < view.key && rules.has(LastEpoch) {
            epoch.min(self.start(key + 1) - 1)
        } else {
            epoch
        }
    }

    /// The (epoch, floor) pairs that a gateway takes for a generation and a route, newest first.
    pub fn menu(
        &self,
        rules: Rules,
        bounds: &Bounds,
        view: View,
        key: Gen,
        route: Route,
    ) -> Vec<(Epoch, Epoch)> {
        let (ended, mut menu) = (key < view.key, Vec::new());
        if key > view.key || ended && route != Route::Noop && rules.has(OldBuysNothing) {
            return menu;
        }
        if ended && !rules.has(LastEpoch) && view.epoch > self.start(key + 1) + bounds.lifetime {
            return menu;
        }
        let least = if rules.has(FloorsFromSwitch) { self.start(key) } else { 0 };
        for epoch in [view.epoch, view.epoch - 1] {
            for lookback in [1, if route == Route::Noop { bounds.lifetime } else { 1 }] {
                let pair = (epoch, epoch.saturating_sub(lookback).max(least));
                if pair.1 <= self.named(rules, view, key, epoch)
                    && epoch > 0
                    && !menu.contains(&pair)
                {
                    menu.push(pair);
                }
            }
        }
        menu
    }

    pub fn admits(&self, rules: Rules, bounds: &Bounds, view: View, spend: &Spend) -> bool {
        let menu = self.menu(rules, bounds, view, spend.key, spend.route);
        if !spend.bridge {
            return menu.contains(&(spend.epoch, spend.floor));
        }
        // No gateway closes a bridge here, so that the horizon is seen to be enough.
        let is_its_floor = spend.floor == self.start(spend.key) || !rules.has(BridgeFloor);
        let is_open = spend.key == view.key || rules.has(EarlierBridges);
        is_its_floor && is_open && menu.iter().any(|(epoch, _)| *epoch == spend.epoch)
    }

    pub fn space(rules: Rules, key: Gen) -> Gen {
        if rules.has(OwnStoreKey) { key } else { 0 }
    }

    pub fn find(
        &self,
        rules: Rules,
        bounds: &Bounds,
        key: Gen,
        ticket: Ticket,
        floor: Epoch,
    ) -> Option<usize> {
        let (space, floor) = (Self::space(rules, key), floor.max(self.horizon(bounds)));
        let is_it = |r: &Record| (r.space, r.refund.ticket) == (space, ticket);
        self.records.iter().position(|r| is_it(r) && (r.open || r.refund.epoch >= floor))
    }

    /// S1. Returns where the new record is.
    pub fn claim(
        &mut self,
        rules: Rules,
        bounds: &Bounds,
        view: View,
        spend: &Spend,
    ) -> Option<usize> {
        let Spend { ticket, key, route, epoch, floor, reserve, left, send, salt, .. } = *spend;
        let behind = rules.has(Horizon) && floor < self.horizon(bounds);
        if behind || !self.admits(rules, bounds, view, spend) {
            return None;
        }
        if self.find(rules, bounds, key, ticket, floor).is_some() {
            return None;
        }
        let refund = Refund { ticket, key, epoch, kept: left, send };
        let (space, flag) = (Self::space(rules, key), route == Route::Payout);
        self.records.push(Record {
            space,
            refund,
            route,
            reserve,
            charge: 0,
            flag,
            open: true,
            salt,
        });
        Some(self.records.len() - 1)
    }

    /// S3, or S4 if the gateway died.
    pub fn settle(&mut self, rules: Rules, at: usize, recovered: bool) {
        let record = &mut self.records[at];
        record.open = false;
        if recovered {
            record.refund.kept += record.reserve;
            record.flag &= !rules.has(RecoveryClearsFlag);
        } else if !record.flag {
            record.charge = record.reserve;
            self.charged += record.reserve;
        }
        self.records.sort();
    }

    /// C9 and W1: the refund ticket that a gateway gives for a record now.
    pub fn sign(&self, rules: Rules, view: View, record: &Record) -> Option<Refund> {
        let mut refund = record.refund;
        refund.key = match () {
            _ if record.open || rules.has(SeenEpochs) && refund.epoch > view.epoch => return None,
            _ if rules.has(OwnStoreKey) => record.space,
            _ if rules.has(GenerationByte) => refund.key,
            _ => self.generation_of(refund.epoch),
        };
        if record.flag && !self.redeemed.contains(&record.id()) {
            let may_say = !self.replaying || !rules.has(LapseAfterReplay);
            if rules.has(Lapse) && refund.key < self.key && may_say {
                refund.kept += record.reserve;
            } else if rules.has(Withhold) {
                return None;
            }
        }
        refund.epoch = self.named(rules, view, refund.key, refund.epoch);
        (refund.key <= view.key).then_some(refund)
    }

    /// W3 and W4. Returns whether billing paid.
    pub fn redeem(&mut self, rules: Rules, key: Gen, id: Id, amount: Money) -> bool {
        let refused = key > self.key
            || rules.has(RefuseOldVouchers) && key < self.key
            || rules.has(RedeemOnce) && self.redeemed.contains(&id)
            || rules.has(RedeemAfterReplay) && self.replaying
            || rules.has(CapCash) && self.cashed + amount > self.deposited();
        if !refused {
            insert(&mut self.redeemed, id);
            insert(&mut self.paid, id);
            self.cashed += amount;
        }
        !refused
    }

    /// W5: what the audit holds against deposits.
    pub fn audited(&self, rules: Rules) -> Money {
        let lapsed = |r: &Record| {
            rules.has(Lapse) && r.refund.key < self.key && !self.paid.contains(&r.id())
        };
        let payouts = self.records.iter().filter(|r| r.flag && !r.open && !lapsed(r));
        self.charged + payouts.map(|record| record.reserve).sum::<Money>()
    }
}
