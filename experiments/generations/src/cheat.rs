//! A depositor who does whatever the statements allow, and may steal a bundle.

use crate::rules::Rule::*;
use crate::rules::*;
use crate::search::*;
use crate::world::*;

/// A depositor who lies in his codes, picks any tickets, pays no fees and uses any gateway.
pub struct Cheat {
    pub rules: Rules,
    pub bounds: Bounds,
    pub steals: bool,
}

#[derive(Clone, Hash, Default)]
pub struct Loot {
    pub world: World,
    pub held: Vec<Refund>,
    /// The generation of the stolen certificate, and the newest whose seed was with it.
    pub stolen: Option<(Gen, Gen)>,
    pub revoked: bool,
    /// A switch has followed the revocation.
    pub rotated: bool,
    /// What he has got since the rotation was over, or under a key that he lacks.
    pub gain: Money,
    pub spends: u8,
    pub faults: u8,
    pub miscashed: bool,
}

impl Cheat {
    fn forges(loot: &Loot, key: Gen) -> bool {
        loot.stolen.is_some_and(|(_, seed)| key <= seed)
    }

    fn counts(&self, loot: &Loot, key: Gen) -> bool {
        let over = loot.rotated && (loot.world.slow.is_none() || !self.rules.has(Confirm));
        over || loot.rotated && !Self::forges(loot, key)
    }

    /// Looks up every record. Tickets under a stolen key are of no use to him.
    fn collect(&self, mut loot: Loot) -> Loot {
        let horizon = loot.world.horizon(&self.bounds);
        let records = loot.world.records.iter().filter(|record| record.refund.epoch >= horizon);
        let asked = records.flat_map(|record| loot.world.views().map(move |view| (view, record)));
        for refund in asked
            .filter_map(|(view, record)| loot.world.sign(self.rules, view, record))
            .collect::<Vec<_>>()
        {
            insert(&mut loot.held, refund);
        }
        loot
    }

    /// First tickets that are worth sending to, and the next ticket of each lane.
    fn targets(&self, loot: &Loot) -> Vec<Ticket> {
        let (world, mut targets) = (&loot.world, Vec::new());
        for leaf in &world.leaves {
            for opened in (1..=world.key).map(|key| world.start(key)).chain([world.epoch + 1]) {
                insert(&mut targets, World::gate(self.rules, leaf.ticket, opened));
            }
            insert(&mut targets, leaf.ticket);
        }
        loot.held.iter().for_each(|refund| insert(&mut targets, refund.ticket.next()));
        targets
    }

    /// Every ticket for which he has a witness of either statement.
    fn lanes(&self, loot: &Loot, key: Gen) -> Vec<Lane> {
        let (rules, world, mut tickets) = (self.rules, &loot.world, Vec::new());
        for leaf in &world.leaves {
            insert(&mut tickets, leaf.ticket);
            insert(&mut tickets, Ticket { index: 0, ..leaf.ticket });
        }
        for refund in &loot.held {
            insert(&mut tickets, refund.ticket.next());
            refund.send.into_iter().for_each(|(to, _)| insert(&mut tickets, to));
        }
        let credit = |ticket: &Ticket| world.credit(rules, &world.leaves, &loot.held, key, *ticket);
        let leads_to_leaf =
            |lane: &Lane| world.leaves.iter().any(|leaf| leaf.ticket == lane.ticket.next());
        let mut lanes: Vec<_> = tickets
            .iter()
            .filter_map(credit)
            .filter(|lane| lane.value > 0 || leads_to_leaf(lane))
            .collect();
        if Self::forges(loot, key) && !world.leaves.is_empty() {
            let (ticket, born) =
                (Ticket { index: 9, lane: 9, opened: 1 }, world.slow.unwrap_or(world.now()).epoch);
            lanes = vec![Lane { ticket, key, bridge: false, born, value: FORGED }];
        }
        let Some(old) = key.checked_sub(1) else { return lanes };
        let last = if rules.has(BridgeFloor) { world.start(key) } else { world.epoch };
        for leaf in world.leaves.iter().filter(|leaf| world.is_under_root(rules, leaf, old)) {
            for born in world.start(key)..=last {
                if rules.has(OpenedBefore) && leaf.ticket.opened >= born {
                    continue;
                }
                let gate = World::gate(rules, leaf.ticket, born);
                let other_reading =
                    (!rules.has(OneGate)).then_some(Ticket { lane: gate.lane + 16, ..gate });
                for ticket in [gate].into_iter().chain(other_reading) {
                    let cap = if rules.has(CapByLeaf) { leaf.amount } else { FORGED };
                    let sends = loot.held.iter().filter(|r| r.key == old).filter_map(|r| r.send);
                    let fits = sends.filter(|(to, sent)| {
                        (*to == ticket || !rules.has(SentToGate)) && *sent <= cap
                    });
                    let value = if Self::forges(loot, old) {
                        Some(cap)
                    } else {
                        fits.map(|send| send.1).max()
                    };
                    lanes.extend(value.map(|value| Lane {
                        ticket,
                        key,
                        bridge: true,
                        born,
                        value,
                    }));
                }
            }
        }
        lanes
    }

    fn spends(&self, loot: &Loot, view: View, lane: Lane, emit: Emit<Loot>) {
        let (rules, bounds, Lane { ticket, key, bridge, born, value }) =
            (self.rules, &self.bounds, lane);
        let mut uses = vec![(Route::Call, value, None)];
        if bounds.payouts && value > 0 {
            uses.push((Route::Payout, value, None));
            uses.extend((value > 1).then_some((Route::Payout, 1, None)));
        }
        if loot.spends + 1 < bounds.spends && !Self::forges(loot, key) {
            uses.push((Route::Noop, 0, None));
            for to in self.targets(loot).into_iter().filter(|to| *to != ticket) {
                uses.extend((1..=value.min(2)).map(|sent| (Route::Noop, 0, Some((to, sent)))));
            }
        }
        for (route, reserve, send) in uses {
            // What a thief buys before the switch is unbounded, and changes nothing that follows.
            if route == Route::Call && Self::forges(loot, key) && !self.counts(loot, key) {
                continue;
            }
            let mut menu = loot.world.menu(rules, bounds, view, key, route);
            menu.iter_mut().filter(|_| bridge).for_each(|pair| pair.1 = born);
            menu.retain(|(epoch, floor)| {
                (*floor..=loot.world.named(rules, view, key, *epoch)).contains(&born)
            });
            // The highest floor searches least.
            menu.sort_by_key(|(epoch, floor)| (*epoch, !floor));
            menu.dedup_by_key(|pair| pair.0);
            for (epoch, floor) in menu {
                let left = value - reserve - send.map_or(0, |(_, sent)| sent);
                let spend = Spend {
                    ticket,
                    key,
                    bridge,
                    route,
                    epoch,
                    floor,
                    reserve,
                    left,
                    send,
                    salt: 0,
                };
                let may_die = route == Route::Payout && loot.faults < bounds.faults;
                for recovered in [false].into_iter().chain(may_die.then_some(true)) {
                    let mut next = loot.clone();
                    let Some(at) = next.world.claim(rules, bounds, view, &spend) else { break };
                    next.world.settle(rules, at, recovered);
                    next.gain +=
                        if route == Route::Call && self.counts(loot, key) { reserve } else { 0 };
                    (next.spends, next.faults) = (loot.spends + 1, loot.faults + recovered as u8);
                    let at = if view == loot.world.now() { "" } else { ", at the slow gateway" };
                    let end = if recovered { ", recovered" } else { "" };
                    emit(format_args!("{spend}{at}{end}"), self.collect(next));
                }
            }
        }
    }

    fn vouchers(&self, loot: &Loot, emit: Emit<Loot>) {
        let (rules, world) = (self.rules, &loot.world);
        let mut cash = |what: &str, key: Gen, id: Id, amount: Money, wrong: bool| {
            let mut next = loot.clone();
            if next.world.redeem(rules, key, id, amount) {
                next.gain += if self.counts(loot, key) { amount } else { 0 };
                next.miscashed |= wrong;
                emit(format_args!("cashes {what} of key {key} for {amount}"), self.collect(next));
            }
        };
        for record in
            world.records.iter().filter(|r| r.reserve > 0 && (r.flag || !rules.has(PayoutFlag)))
        {
            let (key, ticket) = record.id();
            let id = (if rules.has(IdOfRecord) { key } else { world.key }, ticket);
            let amount =
                record.reserve + if rules.has(AmountFromRecord) { 0 } else { record.refund.kept };
            let again = world.paid.iter().any(|paid| paid.1 == ticket) && loot.stolen.is_none();
            cash("a voucher", key, id, amount, record.charge > 0 || again);
        }
        for key in (0..=world.key).filter(|key| Self::forges(loot, *key)) {
            cash("a forged voucher", key, (key, Ticket::first(32 + world.cashed, 0)), 1, false);
        }
        if world.replaying {
            let world = World { redeemed: world.paid.clone(), replaying: false, ..world.clone() };
            emit(format_args!("billing replays"), self.collect(Loot { world, ..loot.clone() }));
        } else if loot.faults < self.bounds.faults && !world.paid.is_empty() {
            let world = World { redeemed: Vec::new(), replaying: true, ..world.clone() };
            let next = Loot { world, faults: loot.faults + 1, ..loot.clone() };
            emit(format_args!("ledger restored"), self.collect(next));
        }
    }

    /// Made-up settlements, and pairs of nullifiers that share a record.
    fn forgeries(&self, loot: &Loot, (certificate, seed): (Gen, Gen), emit: Emit<Loot>) {
        let (rules, world) = (self.rules, &loot.world);
        let knows_store_key = |key: Gen| World::space(rules, key) <= seed;
        for key in (0..=self.bounds.switches).filter(|key| knows_store_key(*key)) {
            let refused = loot.revoked && rules.has(Revocation)
                || rules.has(AfterSwitch) && key > world.key
                || rules.has(CertificateGeneration) && key > certificate;
            for epoch in (world.epoch..=world.epoch + if rules.has(EpochAhead) { 1 } else { 2 })
                .filter(|_| !refused)
            {
                let refund =
                    Refund { ticket: Ticket::first(8, 1), key, epoch, kept: FORGED, send: None };
                let space = World::space(rules, key);
                let mut next = Loot { faults: loot.faults + 1, ..loot.clone() };
                let record = Record {
                    space,
                    refund,
                    route: Route::Noop,
                    reserve: 0,
                    charge: 0,
                    flag: false,
                    open: false,
                    salt: 0,
                };
                insert(&mut next.world.records, record);
                emit(
                    format_args!("plants a settlement of key {key} in epoch {epoch}"),
                    self.collect(next),
                );
            }
        }
        for refund in
            loot.held.iter().filter(|refund| knows_store_key(refund.key) && !rules.has(Mask))
        {
            let mut next = Loot { faults: loot.faults + 1, ..loot.clone() };
            insert(
                &mut next.held,
                Refund { ticket: Ticket::first(7, 1), kept: FORGED, send: None, ..*refund },
            );
            emit(format_args!("collides with the record of {}", refund.ticket), next);
        }
    }
}

impl Model for Cheat {
    type State = Loot;

    fn start(&self) -> Loot {
        Loot { world: World::new(), ..Loot::default() }
    }

    fn moves(&self, loot: &Loot, emit: Emit<Loot>) {
        let (rules, bounds, world) = (self.rules, &self.bounds, &loot.world);
        for (what, next) in world.steps(rules, bounds) {
            let rotated = loot.rotated || loot.revoked && next.key > world.key;
            emit(
                format_args!("{what}"),
                self.collect(Loot { world: next, rotated, ..loot.clone() }),
            );
        }
        // A code's epoch is only a hint, so the ledger takes a commitment to any ticket.
        let lanes =
            if world.leaves.len() < bounds.deposits { world.leaves.len() as u8 + 1 } else { 0 };
        for (lane, index) in (0..lanes).flat_map(|lane| [(lane, 0), (lane, 1)]) {
            for opened in
                world.epoch.saturating_sub(1).max(1)..=(world.epoch + 2).min(bounds.epochs)
            {
                let ticket = Ticket { index, lane, opened };
                if !rules.has(OneDeposit) || world.leaves.iter().all(|leaf| leaf.ticket != ticket) {
                    let mut next = loot.clone();
                    let funded_in = if rules.has(FrozenRoot) { world.key } else { 0 };
                    next.world.leaves.push(Leaf { ticket, amount: 1, funded_in });
                    next.world.leaves.sort();
                    emit(format_args!("deposits 1 to {ticket}"), next);
                }
            }
        }
        match loot.stolen {
            None if self.steals && world.key < bounds.switches => {
                let stolen = Some((world.key, world.key + !rules.has(SeedOffline) as u8));
                emit(format_args!("steals a bundle"), Loot { stolen, ..loot.clone() });
            }
            Some(stolen) => {
                if !loot.revoked {
                    emit(format_args!("revoke"), Loot { revoked: true, ..loot.clone() });
                }
                if loot.faults < bounds.faults {
                    self.forgeries(loot, stolen, emit);
                }
            }
            None => {}
        }
        // Before a theft he gains nothing by spending that he could not forge after it.
        if loot.spends < bounds.spends && loot.stolen.is_some() == self.steals {
            for lane in (0..=world.key).flat_map(|key| self.lanes(loot, key)) {
                world.views().for_each(|view| self.spends(loot, view, lane, emit));
            }
        }
        if bounds.payouts {
            self.vouchers(loot, emit);
        }
    }

    fn broken(&self, loot: &Loot) -> Option<String> {
        let (world, deposited) = (&loot.world, loot.world.deposited());
        let taken = world.audited(self.rules).max(world.charged + world.cashed);
        Some(match () {
            _ if loot.miscashed => "(d) a voucher was paid twice, or for a served call".into(),
            _ if loot.stolen.is_none() && taken > deposited => {
                format!("(a) took {taken}, deposited {deposited}")
            }
            _ if loot.gain > deposited => {
                format!("(b) got {} after the switch, deposited {deposited}", loot.gain)
            }
            _ if world.cashed > deposited => {
                format!("(W4) cashed {}, deposited {deposited}", world.cashed)
            }
            _ => return None,
        })
    }
}
