//! A wallet that follows K7, and crashes, sleeps and is restored.

use std::cell::RefCell;
use std::collections::HashSet;

use crate::rules::Rule::*;
use crate::rules::*;
use crate::search::*;
use crate::world::*;

pub struct Honest {
    pub rules: Rules,
    pub bounds: Bounds,
    /// Many states are the same once the wallet has caught up. These are known to end well.
    pub sound: RefCell<HashSet<u64>>,
}

/// What a backup holds. Lanes follow from the leaves and the refund tickets.
#[derive(Clone, PartialEq, Eq, Hash, Default)]
pub struct Disk {
    pub codes: Vec<Ticket>,
    pub leaves: Vec<Leaf>,
    pub held: Vec<Refund>,
    /// Spends that have left (C11).
    pub out: Vec<(Ticket, Salt)>,
    pub payouts: Vec<Ticket>,
    /// Targets and their sources (C12).
    pub holds: Vec<(Ticket, Ticket)>,
    /// Gates that a look-up found spent.
    pub spent_gates: Vec<Ticket>,
    /// Another copy's spend, or a running one, has been met. Nothing leaves until the wallet has caught up.
    pub behind: bool,
}

impl Disk {
    fn has_sent(&self, lane: &Lane) -> bool {
        self.out.iter().any(|(ticket, _)| *ticket == lane.ticket)
    }
}

#[derive(Clone, Hash, Default)]
pub struct Life {
    pub world: World,
    pub disk: Disk,
    /// A snapshot, which nothing marks as one, and its epoch.
    pub backup: Option<(Disk, Epoch)>,
    /// The epoch of the backup that was put back, until the wallet has caught up.
    pub restored: Option<Epoch>,
    /// In memory: the generation during which this process caught up.
    pub caught_up: Gen,
    /// In memory: the right to send to a held ticket.
    pub right: Option<(Ticket, Ticket)>,
    /// A spend that may arrive at any later time.
    pub wire: Option<Spend>,
    pub unfunded: Vec<Ticket>,
    pub codes: u8,
    pub spends: u8,
    pub faults: u8,
    pub leaked: bool,
}

/// What becomes of a spend that leaves the wallet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Answered,
    Unanswered,
    Running,
    Delayed,
}

pub enum Step {
    CatchUp,
    LookUp(Lane),
    Send(Spend),
    Hold(Spend, Ticket),
}

impl Honest {
    fn lanes_of(&self, world: &World, leaves: &[Leaf], held: &[Refund]) -> Vec<Lane> {
        let mut tickets = Vec::new();
        leaves.iter().for_each(|leaf| {
            insert(&mut tickets, (world.generation_of(leaf.ticket.opened), leaf.ticket))
        });
        let mut lanes = Vec::new();
        for refund in held {
            insert(&mut tickets, (refund.key, refund.ticket.next()));
            let Some((ticket, value)) = refund.send else { continue };
            let key = refund.key + 1;
            if ticket.index > 0 || ticket.lane >= 8 {
                insert(&mut tickets, (refund.key, ticket));
            } else if lanes.iter().all(|lane: &Lane| lane.ticket != ticket) {
                lanes.push(Lane { ticket, key, bridge: true, born: ticket.opened, value });
            }
        }
        lanes.extend(
            tickets.iter().filter_map(|(key, t)| world.credit(self.rules, leaves, held, *key, *t)),
        );
        lanes.retain(|lane| {
            lane.value > 0 && held.iter().all(|refund| refund.ticket != lane.ticket)
        });
        lanes
    }

    fn lanes(&self, life: &Life) -> Vec<Lane> {
        self.lanes_of(&life.world, &life.disk.leaves, &life.disk.held)
    }

    fn is_usable(&self, world: &World, lane: &Lane) -> bool {
        let has_end = self.rules.has(StatedEnd) && lane.key < world.key;
        let born = if has_end { lane.born.min(world.start(lane.key + 1)) } else { lane.born };
        born + self.bounds.lifetime >= world.epoch && lane.value >= self.bounds.fee
    }

    fn record<'a>(&self, world: &'a World, lane: &Lane) -> Option<&'a Record> {
        world
            .find(self.rules, &self.bounds, lane.key, lane.ticket, lane.born)
            .map(|at| &world.records[at])
    }

    fn is_running(&self, world: &World, lane: &Lane) -> bool {
        self.record(world, lane).is_some_and(|record| record.open)
    }

    /// Returns whether a refund ticket came.
    fn look_up(&self, life: &mut Life, lane: &Lane) -> bool {
        self.look_up_at(life.world.now(), life, lane)
    }

    fn look_up_at(&self, view: View, life: &mut Life, lane: &Lane) -> bool {
        let Some(record) = self.record(&life.world, lane) else { return false };
        life.disk.behind |= !life.disk.out.contains(&(lane.ticket, record.salt));
        let Some(mut refund) = life.world.sign(self.rules, view, record) else {
            if record.flag && !record.open {
                insert(&mut life.disk.payouts, lane.ticket);
            }
            return false;
        };
        // A wallet that keys lanes by their 48 bits alone drops a new lane whose number is in use.
        if let Some((to, _)) =
            refund.send.filter(|(to, _)| to.index == 0 && !self.rules.has(LaneKey))
        {
            let stays = |other: &Lane| other.ticket != lane.ticket || refund.kept > 0;
            if self.lanes(life).iter().any(|other| other.ticket.lane == to.lane && stays(other)) {
                refund.send = None;
            }
        }
        insert(&mut life.disk.held, refund);
        life.disk.out.retain(|(ticket, _)| *ticket != lane.ticket);
        life.disk.holds.retain(|(_, source)| *source != lane.ticket);
        true
    }

    fn catch_up(&self, life: &mut Life) {
        life.disk.leaves = life.world.leaves.clone();
        while self.lanes(life).iter().any(|lane| self.look_up(life, lane)) {}
        life.disk.behind = self.lanes(life).iter().any(|lane| self.is_running(&life.world, lane));
        life.caught_up = life.world.key;
        life.restored.take_if(|_| !life.disk.behind);
    }

    fn draft(
        &self,
        life: &Life,
        view: View,
        lane: &Lane,
        route: Route,
        reserve: Money,
        send: Option<(Ticket, Money)>,
    ) -> Option<Spend> {
        let Lane { ticket, key, bridge, born, value } = *lane;
        let is_live = |source: Ticket| {
            let may_send = |lane: &Lane| {
                self.is_usable(&life.world, lane) || self.record(&life.world, lane).is_some()
            };
            self.lanes(life).iter().any(|lane| lane.ticket == source && may_send(lane))
        };
        if life.disk.behind
            || life.disk.holds.iter().any(|(target, source)| *target == ticket && is_live(*source))
        {
            return None;
        }
        let menu = life.world.menu(self.rules, &self.bounds, view, key, route);
        let named = |epoch| life.world.named(self.rules, view, key, epoch);
        let (epoch, floor) = match bridge {
            true => (menu.first()?.0, born),
            false => {
                *menu.iter().find(|(epoch, floor)| (*floor..=named(*epoch)).contains(&born))?
            }
        };
        let left = value.checked_sub(reserve + send.map_or(0, |(_, sent)| sent))?;
        Some(Spend { ticket, key, bridge, route, epoch, floor, reserve, left, send, salt: 0 })
    }

    /// The next step of a merge that is under way, or of crossing (K7).
    fn plan(&self, life: &Life) -> Option<Step> {
        let (rules, fee, world, disk) = (self.rules, self.bounds.fee, &life.world, &life.disk);
        let noop = |lane: &Lane, send| self.draft(life, world.now(), lane, Route::Noop, fee, send);
        let known = self.lanes(life);
        let mut lanes: Vec<_> =
            known.iter().filter(|lane| self.is_usable(world, lane)).copied().collect();
        if disk.behind {
            return Some(Step::CatchUp);
        }
        let end_of = |(target, source): &(Ticket, Ticket)| {
            let lane = lanes.iter().find(|lane| lane.ticket == *source)?;
            let may_send = life.right == Some((*target, *source)) && lane.value > fee;
            noop(lane, may_send.then_some((*target, lane.value - fee)))
        };
        if let Some(spend) = disk.holds.iter().find_map(end_of) {
            return Some(Step::Send(spend));
        }
        let is_old = |lane: &Lane| lane.bridge || lane.key < world.key;
        if rules.has(CatchUp) && life.caught_up < world.key && known.iter().any(is_old) {
            return Some(Step::CatchUp);
        }
        let is_open = |lane: &Lane| self.is_running(world, lane);
        if rules.has(WaitForOpen) && known.iter().any(|lane| is_old(lane) && is_open(lane)) {
            return None;
        }
        let is_in_doubt = |lane: &Lane| disk.has_sent(lane) || !self.is_usable(world, lane);
        let is_missing = |lane: &&Lane| is_in_doubt(lane) && self.record(world, lane).is_some();
        let missing = known.iter().filter(|lane| is_old(lane) && !is_open(lane)).find(is_missing);
        if let Some(lane) = missing.filter(|_| rules.has(FetchMissing)) {
            return Some(Step::LookUp(*lane));
        }
        lanes.retain(|lane| is_old(lane) && !is_open(lane) && lane.value > fee);
        if let Some(gate) = lanes.iter().find(|lane| lane.bridge) {
            return noop(gate, None).map(Step::Send);
        }
        let keys = lanes.iter().map(|lane| lane.key);
        let key = if rules.has(OldestFirst) { keys.min()? } else { keys.max()? };
        lanes.retain(|lane| lane.key == key);
        if lanes.len() > 1 && rules.has(MergeFirst) {
            return Some(Step::Hold(noop(&lanes[0], None)?, lanes[1].ticket));
        }
        let start = world.start(key + 1);
        let is_used = |gate: Ticket| {
            let is_met = |r: &Refund| r.ticket == gate || r.send.is_some_and(|(to, _)| to == gate);
            disk.spent_gates.contains(&gate) || disk.held.iter().any(is_met)
        };
        let has_path = |leaf: &Leaf| rules.has(KeepPaths) || Some(leaf) == disk.leaves.first();
        let leaves = disk
            .leaves
            .iter()
            .filter(|leaf| has_path(leaf) && world.is_under_root(rules, leaf, key));
        let gates = leaves.filter(|leaf| leaf.ticket.opened < start);
        let gates = gates.map(|leaf| (leaf.amount, World::gate(rules, leaf.ticket, start)));
        let (room, gate) = gates.filter(|(_, gate)| !is_used(*gate)).max()?;
        noop(&lanes[0], Some((gate, room.min(lanes[0].value - fee)))).map(Step::Send)
    }

    /// Returns `None` if nothing can come of the spend for now.
    fn send(
        &self,
        life: &Life,
        view: View,
        spend: Spend,
        hold: Option<Ticket>,
        fate: Fate,
    ) -> Option<Life> {
        let (rules, mut next) = (self.rules, life.clone());
        let lane = *self.lanes(life).iter().find(|lane| lane.ticket == spend.ticket)?;
        next.right = None;
        if self.record(&life.world, &lane).is_some() {
            let got = self.look_up(&mut next, &lane);
            return (got && fate == Fate::Answered).then_some(next);
        }
        if let Some((gate, _)) =
            spend.send.filter(|(to, _)| to.index == 0 && to.lane < 8 && rules.has(LookUpGate))
            && life.world.find(rules, &self.bounds, spend.key + 1, gate, gate.opened).is_some()
        {
            insert(&mut next.disk.spent_gates, gate);
            return Some(next);
        }
        let is_public =
            spend.floor == life.world.start(spend.key) && spend.reserve == self.bounds.fee;
        next.leaked |= spend.bridge && !(is_public && spend.route == Route::Noop);
        let spend = Spend { salt: fingerprint(&(spend, hold)) as Salt, ..spend };
        insert(&mut next.disk.out, (spend.ticket, spend.salt));
        if spend.route == Route::Payout {
            insert(&mut next.disk.payouts, spend.ticket);
        }
        let hold = hold.map(|source| (spend.ticket.next(), source));
        hold.into_iter().for_each(|hold| insert(&mut next.disk.holds, hold));
        next.faults += (fate != Fate::Answered) as u8;
        if fate == Fate::Delayed {
            return next.wire.replace(spend).is_none().then_some(next);
        }
        let at = next.world.claim(rules, &self.bounds, view, &spend)?;
        if fate != Fate::Running {
            next.world.settle(rules, at, false);
        }
        if fate == Fate::Answered {
            self.look_up(&mut next, &lane);
            next.right = hold;
        }
        Some(next)
    }

    fn work(&self, life: &Life, step: &Step, fate: Fate) -> Option<Life> {
        match *step {
            Step::CatchUp => {
                let mut next = life.clone();
                self.catch_up(&mut next);
                (fate == Fate::Answered).then_some(next)
            }
            Step::LookUp(lane) => {
                let mut next = life.clone();
                (fate == Fate::Answered && self.look_up(&mut next, &lane)).then_some(next)
            }
            Step::Send(spend) => self.send(life, life.world.now(), spend, None, fate),
            Step::Hold(spend, source) => {
                self.send(life, life.world.now(), spend, Some(source), fate)
            }
        }
    }

    fn cash(&self, life: &mut Life) {
        let (world, horizon) = (&mut life.world, self.bounds.lifetime + 2);
        for record in world.records.clone().iter().filter(|record| record.flag && !record.open) {
            if life.disk.payouts.contains(&record.refund.ticket)
                && record.refund.epoch + horizon >= world.epoch
            {
                world.redeem(self.rules, record.refund.key, record.id(), record.reserve);
            }
        }
    }

    /// Lets the wallet run without further faults. Returns the money that is neither usable nor excused.
    fn lost(&self, life: &Life) -> i32 {
        let mut life = Life { wire: None, right: None, backup: None, ..life.clone() };
        while let Some(at) = life.world.records.iter().position(|record| record.open) {
            life.world.settle(self.rules, at, false);
        }
        self.catch_up(&mut life);
        let name = fingerprint(&(&life.world, &life.disk));
        if self.sound.borrow().contains(&name) {
            return 0;
        }
        self.cash(&mut life);
        self.catch_up(&mut life);
        while let Some(next) =
            self.plan(&life).and_then(|step| self.work(&life, &step, Fate::Answered))
        {
            life = next;
        }
        let world = &life.world;
        let is_current =
            |lane: &&Lane| lane.key == world.key && !lane.bridge && self.is_usable(world, lane);
        let usable: Money =
            self.lanes(&life).iter().filter(is_current).map(|lane| lane.value).sum();

        let refunds: Vec<_> = world
            .records
            .iter()
            .map(|r| world.sign(self.rules, world.now(), r).unwrap_or(r.refund))
            .collect();
        let lanes = self.lanes_of(world, &world.leaves, &refunds);
        let is_dust =
            |lane: &Lane| lane.value <= self.bounds.fee && (lane.bridge || lane.key < world.key);
        let dead = lanes
            .iter()
            .filter(|lane| !self.is_usable(world, lane) || is_dust(lane))
            .map(|lane| lane.value);
        let is_forgone = |r: &&Record| {
            let lapsed = self.rules.has(Lapse) && r.refund.key < world.key;
            r.flag
                && !lapsed
                && !world.paid.contains(&r.id())
                && r.refund.epoch + self.bounds.lifetime < world.epoch
        };
        let excused: Money =
            dead.chain(world.records.iter().filter(is_forgone).map(|r| r.reserve)).sum();
        let lost =
            world.deposited() as i32 - (world.charged + world.cashed + usable + excused) as i32;
        self.sound.borrow_mut().extend((lost == 0).then_some(name));
        lost
    }

    /// Calls, payouts, splits, merges and renewals, which the wallet makes of its own accord.
    fn wishes(&self, life: &Life, fates: &[Fate], emit: Emit<Life>) {
        let (fee, lanes) = (self.bounds.fee, self.lanes(life));
        let life = &Life { spends: life.spends + 1, ..life.clone() };
        for (view, lane) in
            life.world.views().flat_map(|view| lanes.iter().map(move |lane| (view, lane)))
        {
            if lane.bridge && self.rules.has(BridgeIsNoop) || !self.is_usable(&life.world, lane) {
                continue;
            }
            let mut wishes = vec![(Route::Noop, fee, None, None)];
            if lane.key == view.key {
                let split = (Ticket::first(8 + life.spends, view.epoch), lane.value / 2);
                wishes.push((Route::Call, 1 + fee, None, None));
                wishes.extend(self.bounds.payouts.then_some((
                    Route::Payout,
                    lane.value,
                    None,
                    None,
                )));
                wishes.extend((split.1 > 0).then_some((Route::Noop, fee, Some(split), None)));
                let sources = lanes.iter().filter(|other| other.key == lane.key && !other.bridge);
                let sources =
                    sources.filter(|other| other.ticket > lane.ticket && lane.value > fee);
                wishes.extend(sources.map(|source| (Route::Noop, fee, None, Some(source.ticket))));
            }
            for (route, reserve, send, hold) in wishes {
                let Some(spend) = self.draft(life, view, lane, route, reserve, send) else {
                    continue;
                };
                for fate in fates {
                    if let Some(next) = self.send(life, view, spend, hold, *fate) {
                        let held =
                            hold.map_or(String::new(), |source| format!(", held for {source}"));
                        emit(format_args!("{spend}{held}: {fate:?}"), next);
                    }
                }
            }
        }
    }

    fn deposits(&self, life: &Life, emit: Emit<Life>) {
        let (world, bounds) = (&life.world, &self.bounds);
        if (life.codes as usize) < bounds.deposits {
            let code = Ticket::first(life.codes, world.epoch);
            let mut next = Life { codes: life.codes + 1, ..life.clone() };
            next.disk.codes.push(code);
            next.unfunded.push(code);
            emit(format_args!("code for {code}"), next);
        }
        for ticket in
            life.unfunded.iter().filter(|code| world.epoch <= code.opened + bounds.lifetime / 2)
        {
            if !self.rules.has(RefuseOldCodes) || ticket.opened >= world.start(world.key) {
                let amount = [4, 2, 3, 1][ticket.lane as usize] * (1 + 9 * bounds.fee);
                let mut next = life.clone();
                next.unfunded.retain(|code| code != ticket);
                let funded_in = if self.rules.has(FrozenRoot) { world.key } else { 0 };
                let leaf = Leaf { ticket: *ticket, amount, funded_in };
                insert(&mut next.world.leaves, leaf);
                emit(format_args!("funds {ticket} with {amount}"), next);
            }
        }
        let is_new = |leaf: &&Leaf| {
            life.disk.codes.contains(&leaf.ticket) && !life.disk.leaves.contains(leaf)
        };
        if world.leaves.iter().any(|leaf| is_new(&leaf)) {
            let mut next = life.clone();
            world
                .leaves
                .iter()
                .filter(is_new)
                .for_each(|leaf| insert(&mut next.disk.leaves, *leaf));
            emit(format_args!("finds its deposits"), next);
        }
    }

    fn mishaps(&self, life: &Life, emit: Emit<Life>) {
        let crashed = Life { caught_up: 0, right: None, faults: life.faults + 1, ..life.clone() };
        match &life.backup {
            None if life.restored.is_none() => {
                // A backup is as old as the oldest spend whose refund it lacks.
                let spends = life.world.records.iter().map(|record| record.refund);
                let lacking =
                    spends.filter(|r| life.disk.held.iter().all(|held| held.ticket != r.ticket));
                let epoch = lacking.map(|refund| refund.epoch).min().unwrap_or(life.world.epoch);
                let backup = Some((life.disk.clone(), epoch));
                emit(format_args!("backup"), Life { backup, ..life.clone() });
            }
            Some((disk, epoch))
                if *disk != life.disk && epoch + self.bounds.lifetime >= life.world.epoch =>
            {
                // A merge that is still on its way would be a second copy in use.
                let wire = life.wire.filter(|spend| spend.send.is_none_or(|(to, _)| to.index == 0));
                emit(
                    format_args!("restore"),
                    Life { disk: disk.clone(), wire, restored: Some(*epoch), ..crashed.clone() },
                );
            }
            _ => {}
        }
        if life.caught_up > 0 || life.right.is_some() {
            emit(format_args!("crash"), crashed);
        }
    }
}

impl Model for Honest {
    type State = Life;

    fn start(&self) -> Life {
        Life { world: World::new(), ..Life::default() }
    }

    fn moves(&self, life: &Life, emit: Emit<Life>) {
        let (rules, bounds, world) = (self.rules, &self.bounds, &life.world);
        // A backup matters only while a restore is still to come.
        let emit: Emit<Life> = &mut |what, mut next| {
            next.backup.take_if(|_| next.faults >= bounds.faults);
            emit(what, next)
        };
        for (what, world) in world.steps(rules, bounds) {
            let mut next = Life { world, ..life.clone() };
            let lanes = self.lanes(&next);
            let is_alive =
                |ticket| lanes.iter().any(|l| l.ticket == ticket && self.is_usable(&next.world, l));
            next.wire = next.wire.filter(|spend| is_alive(spend.ticket));
            let running = next
                .world
                .records
                .iter()
                .any(|r| r.open && r.refund.epoch + bounds.lifetime < next.world.epoch);
            let cut_off =
                next.world.slow.is_some() && next.world.start(next.world.key) < next.world.epoch;
            // A backup that is older than the lifetime cannot catch up, with or without generations.
            let too_old =
                life.restored.is_some_and(|epoch| epoch + bounds.lifetime < next.world.epoch);
            if !running && !cut_off && !too_old {
                emit(format_args!("{what}"), next);
            }
        }
        self.deposits(life, emit);
        let all = [Fate::Answered, Fate::Unanswered, Fate::Running, Fate::Delayed];
        let fates = &all[..if life.faults < bounds.faults { all.len() } else { 1 }];
        if life.spends < bounds.spends && life.right.is_none() {
            self.wishes(life, fates, emit);
        }
        if let Some(step) = self.plan(life) {
            for (fate, next) in
                fates.iter().filter_map(|fate| Some((fate, self.work(life, &step, *fate)?)))
            {
                match step {
                    Step::CatchUp => emit(format_args!("crossing: catches up"), next),
                    Step::LookUp(lane) => {
                        emit(format_args!("crossing: looks up {}", lane.ticket), next)
                    }
                    Step::Send(spend) | Step::Hold(spend, _) => {
                        emit(format_args!("crossing: {spend}: {fate:?}"), next)
                    }
                }
            }
        }
        if let Some(spend) = life.wire {
            for view in world.views() {
                let mut next = Life { wire: None, ..life.clone() };
                if next.world.claim(rules, bounds, view, &spend).is_some() {
                    next.world.records.sort();
                    emit(format_args!("arrival of the spend of {}", spend.ticket), next);
                }
            }
        }
        for (at, record) in world.records.iter().enumerate().filter(|(_, record)| record.open) {
            for (what, recovered) in [("settlement", false), ("recovery", true)] {
                let mut next = life.clone();
                next.world.settle(rules, at, recovered);
                emit(format_args!("{what} of {}", record.refund.ticket), next);
            }
        }
        for lane in self.lanes(life).iter().filter(|lane| life.disk.has_sent(lane)) {
            for view in world.views() {
                let mut next = life.clone();
                if self.look_up_at(view, &mut next, lane) {
                    emit(
                        format_args!(
                            "look-up of {} at a gateway in epoch {}",
                            lane.ticket, view.epoch
                        ),
                        next,
                    );
                }
            }
        }
        if !life.disk.payouts.is_empty() {
            let mut next = life.clone();
            self.cash(&mut next);
            if next.world != *world {
                emit(format_args!("voucher cashed"), next);
            }
        }
        if life.faults < bounds.faults {
            self.mishaps(life, emit);
        }
    }

    fn broken(&self, life: &Life) -> Option<String> {
        match self.lost(life) {
            _ if life.leaked => {
                Some("(e) a bridge spend showed something of the wallet's own".into())
            }
            0 => None,
            lost if lost > 0 => Some(format!("(c) the wallet runs on, and has lost {lost}")),
            lost => Some(format!("(a) the wallet runs on, and has gained {}", -lost)),
        }
    }
}
