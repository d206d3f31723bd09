//! The keepers' processes, the callers who give the ledger facts to keep, and its operator (D1 to D12).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_credit::tree::Leaf;
use quietmeter_ledger_core::deposit::Payment;
use quietmeter_ledger_core::keeping::{
    Digest, Entry, Keeper, ROW_BYTES, Rank, Record, Ruling, Vouch, Vouching,
};
use quietmeter_ledger_core::memory::cipher;
use quietmeter_ledger_core::milestone::Milestone;
use quietmeter_ledger_core::payouts::{self, PayoutSetting, Stub, Tally};
use quietmeter_ledger_core::state::{Change, Offer};
use quietmeter_protocol::{
    Commitment, DeploymentId, Money, Notices, Nullifier, PAYOUT_UNIT, VoucherKey,
};
use quietmeter_shardmap::{Liveness, NodeId, ShardMap};
use quietmeter_store_core::{Tick, noted_milestone};

use super::healing::QUIET;
use super::ledger::{Ledger, LedgerDisk};
use super::{Event, World, restores};
use crate::checker::Verdict;

/// Each takes milliseconds to hash.
const MAX_DEPOSITS: u64 = 3;

/// A record, its stubs and its rows of deposits, as a keeper syncs them.
pub type Kept = (Record, Vec<Stub>, Vec<u8>);

/// A number that no two keepers' processes share.
pub(super) type Kid = u64;

#[derive(Clone, Debug)]
pub(super) enum KeeperEvent {
    /// For the ledger's process of this life.
    Show(u64, Box<Keeper>),
    /// The answer to a keeper that showed this.
    Sync(Box<Keeper>, Box<Kept>),
}

/// It begins before its store node's core, which needs a map.
pub(super) struct KeeperProcess {
    node: NodeId,
    keeper: Keeper,
    /// Once its node has been cloned.
    old: Option<OldProcess>,
}

/// It goes on by itself, with a disk and a link of its own.
struct OldProcess {
    kept: Option<Box<Kept>>,
    cut_until: Tick,
}

#[derive(Default)]
pub(super) struct Keepers {
    running: BTreeMap<Kid, KeeperProcess>,
    started: Kid,
    /// Those that wait at the ledger for news, with what they showed.
    pub waiting: BTreeMap<Kid, Keeper>,
    /// Until when each node's keeper and the ledger do not hear each other.
    pub cuts: BTreeMap<NodeId, Tick>,
    /// The nodes that have synced a record since their disks were damaged, or they became keepers.
    sound: BTreeSet<NodeId>,
    /// The most that an old process of each node has synced. The node is damaged until it has that too.
    owed: BTreeMap<NodeId, Rank>,
    /// The keepers of the last ledger that ended its wait.
    sets: Vec<Vec<NodeId>>,
}

impl World {
    pub(super) fn start_keeper(&mut self, node: NodeId) {
        if !self.keepers.running.values().any(|it| it.node == node && it.old.is_none()) {
            self.keepers.started += 1;
            let (record, kid) =
                (self.disk(node).kept.as_ref().map(|it| it.0.clone()), self.keepers.started);
            let keeper = Keeper::start(record, false, kid);
            self.keepers.running.insert(kid, KeeperProcess { node, keeper, old: None });
            self.show_keeper(kid);
        }
    }

    pub(super) fn end_keeper(&mut self, node: NodeId) {
        self.keepers.running.retain(|_, it| it.node != node || it.old.is_some());
    }

    /// Its node is cloned, and it runs on.
    pub(super) fn leave_keeper_behind(&mut self, node: NodeId) {
        let kept = self.disk(node).kept.clone();
        let mut running = self.keepers.running.values_mut();
        if let Some(process) = running.find(|it| it.node == node && it.old.is_none()) {
            process.old = Some(OldProcess { kept, cut_until: 0 });
        }
    }

    fn is_keeper_cut(&self, process: &KeeperProcess) -> bool {
        let until = process.old.as_ref().map(|it| &it.cut_until);
        until.or(self.keepers.cuts.get(&process.node)).is_some_and(|until| *until > self.now)
    }

    fn show_keeper(&mut self, kid: Kid) {
        let (life, process) = (self.ledger().life, &self.keepers.running[&kid]);
        if !self.is_keeper_cut(process) {
            self.send_about(kid, &KeeperEvent::Show(life, process.keeper.clone().into()));
        }
    }

    fn send_about(&mut self, kid: Kid, event: &KeeperEvent) {
        self.fates().for_each(|delay| self.schedule(delay, Event::Keeper(kid, event.clone())));
    }

    pub(super) fn on_keeper(&mut self, kid: Kid, event: KeeperEvent) -> Option<()> {
        let node = self.keepers.running.get(&kid)?.node;
        match event {
            KeeperEvent::Show(life, keeper)
                if life == self.ledger().life && self.ledger_is_up() =>
            {
                self.hear_keeper(kid, node, *keeper)
            }
            KeeperEvent::Sync(shown, kept) if *shown == self.keepers.running[&kid].keeper => {
                let (Keepers { running, owed, sound, .. }, rank) =
                    (&mut self.keepers, kept.0.rank());
                let runs_twice = running.values().any(|it| it.node == node && it.old.is_some());
                let (process, owed) = (running.get_mut(&kid)?, owed.entry(node).or_default());
                process.keeper.synced(kept.0.clone());
                if let Some(old) = &mut process.old {
                    (old.kept, *owed) = (Some(kept), rank.max(*owed));
                } else {
                    sound.extend((!runs_twice && rank >= *owed).then_some(node));
                    self.disk(node).kept = Some(kept);
                }
                self.show_keeper(kid);
            }
            _ => {}
        }
        Some(())
    }

    fn hear_keeper(&mut self, kid: Kid, node: NodeId, keeper: Keeper) {
        let (name, disk) = (self.name_of(node), self.ledger().disk.clone());
        if let Some(Record { milestone, .. }) = &keeper.record {
            let lost = disk.state.lacks_in(milestone, &disk.leaves, &disk.stubs, &disk.steps);
            let is_given_up = disk.state.was_given_up_for(milestone, Duration::MAX);
            self.halt_if(
                lost.expect("memory does not fail").or(is_given_up.then_some("a restore")),
            );
        }
        let old = self.keepers.running[&kid].old.as_ref().map(|it| it.kept.clone());
        // A keeper always shows its node's views. Only a loss needs that, and forks are rarer with it.
        if self.ledger().books.may_have_lost_lists && old.is_none() {
            let shown = noted_milestone(self.disk(node));
            self.checks_descent(shown.as_deref());
        }
        if !self.ledger_is_up() {
            return;
        }
        let held = old.unwrap_or_else(|| self.disk(node).kept.clone());
        let hearing = &mut self.ledger().hearing;
        hearing.hear(&name, keeper.clone(), &disk.state);
        if hearing.is_waiting()
            && let Ruling::Adopts { record: best, are_lists_lost } = hearing.ruling(&disk.state)
            && let Some((record, stubs, rows)) =
                held.map(|held| *held).filter(|held| held.0 == *best)
        {
            let (source, from) = (record.milestone.tally, Tally::default());
            if disk.state.added.payouts.tally != source {
                self.commit(&Change::Keeping(Entry::Take { source, from, stubs }));
            }
            self.hand_deposits_back(&record, &rows);
            // The ledger may be lost again with part of the list.
            if self.wanted_deposits(&record).is_none() {
                let (Ledger { hearing, disk, .. }, notices) = (self.ledger(), Notices::default());
                let own = (&disk.state, &disk.leaves);
                let entry = hearing.adoption(own, &record, &notices, are_lists_lost, &cipher());
                self.counts.adoptions += 1;
                self.end_wait(Some(entry.expect("memory does not fail")));
            } else {
                self.show_keeper(kid);
            }
        }
        self.keepers.waiting.insert(kid, keeper);
        self.run_ledger();
    }

    fn wanted_deposits(&mut self, record: &Record) -> Option<(Digest, u64)> {
        let LedgerDisk { state, leaves, .. } = &*self.ledger().disk;
        let summary = state.summary_to_take(record, &cipher(), leaves);
        let source = summary.expect("memory does not fail")?.digest;
        Some((source, state.wants_deposits(&source)?))
    }

    /// One page of one or two deposits.
    fn hand_deposits_back(&mut self, record: &Record, rows: &[u8]) {
        let most = 1 + self.dice.below(2);
        if let Some((source, from)) = self.wanted_deposits(record) {
            let page = rows[from as usize * ROW_BYTES..].chunks(most * ROW_BYTES).next();
            let deposits =
                cipher().deposits(from, page.unwrap_or_default()).expect("they are true");
            self.commit(&Change::Keeping(Entry::TakeDeposits { source, from, deposits }));
        }
    }

    /// A ledger node that lags signs old records. So a keeper gets the oldest that the rules allow.
    pub(super) fn answer_keepers(&mut self) {
        let Ledger { hearing, disk: current, .. } = self.ledger();
        if hearing.is_waiting() {
            return;
        }
        let current = current.clone();
        let node = |(name, _): (String, _)| current.state.map.node_named(&name);
        // A restore starts from those of shard 0.
        let own = current.state.seats()[..self.profile.replicas].to_vec();
        let sets = current.state.keepers().into_iter().chain([own]);
        self.keepers.sets =
            sets.map(|seats| seats.into_iter().filter_map(node).collect()).collect();
        self.keepers.sound.retain(|node| self.keepers.sets.iter().any(|set| set.contains(node)));

        for (kid, keeper) in std::mem::take(&mut self.keepers.waiting) {
            let node = self.keepers.running.get(&kid).map(|it| it.node);
            if !node.is_some_and(|node| current.state.is_given_the_record(&self.name_of(node))) {
                continue;
            }
            let (history, lags) = (current.state.history, self.dice.percent(30));
            let mut news = self.ledger().recent.iter().filter(|it| {
                !it.state.is_recovering() && Some(it.facts()) > keeper.facts_in(history)
            });
            let news = match keeper.needs_current(history) {
                true => Some(&current),
                false if lags => news.next(),
                false => news.next_back(),
            };
            let Some(LedgerDisk { state, leaves, stubs, .. }) = news.map(|it| &**it) else {
                self.keepers.waiting.insert(kid, keeper);
                continue;
            };
            let milestone = Milestone::of(state).ending_in(stubs).expect("memory does not fail");
            let list = stubs[..milestone.tally.count as usize].to_vec();
            let rows = cipher().rows(0, &leaves[..state.frontier.size() as usize]);
            let mut tally = Tally::default();
            tally.add_rows(&rows);
            let kept =
                (Record::of(state, milestone).with_deposits(state, tally, &cipher()), list, rows);
            self.send_about(kid, &KeeperEvent::Sync(keeper.into(), kept.into()));
        }
    }

    fn name_of(&self, node: NodeId) -> String {
        restores::spec(&self.profile, node.0 as usize).name
    }

    /// Each keeper is out of touch with this chance, while its store node goes on.
    pub(super) fn cut_keepers(&mut self, chance: u64, until: Tick) {
        for node in self.nodes() {
            self.keepers.cuts.extend(self.dice.percent(chance).then_some((node, until)));
        }
        for old in self.keepers.running.values_mut().filter_map(|it| it.old.as_mut()) {
            old.cut_until = if self.dice.percent(chance) { until } else { old.cut_until };
        }
    }

    pub(super) fn hide_keepers_beyond(&mut self, snapshot: &LedgerDisk, until: Tick) {
        let own = (snapshot.state.added.keeping.began, snapshot.facts());
        for old in self.keepers.running.values_mut().filter_map(|it| it.old.as_mut()) {
            old.cut_until =
                if old.kept.as_ref().is_some_and(|it| it.0.rank() > own) { until } else { 0 };
        }
        for node in self.nodes() {
            if self.disk(node).kept.as_ref().is_some_and(|it| it.0.rank() > own) {
                self.keepers.cuts.insert(node, until);
            } else {
                self.keepers.cuts.remove(&node);
            }
        }
    }

    /// A keeper's damage counts even where its seat is covered.
    pub(super) fn keepers_can_spare(&self, node: NodeId) -> bool {
        self.keepers.sets.iter().filter(|set| set.contains(&node)).all(|set| {
            let damaged = set.iter().filter(|it| **it != node && !self.keepers.sound.contains(it));
            damaged.count() < (set.len() - 1) / 2
        })
    }

    pub(super) fn damage_keeper(&mut self, node: NodeId) {
        self.keepers.sound.remove(&node);
    }

    /// Beyond the budget: every keeper loses its record and list, and nothing else.
    pub(super) fn lose_lists(&mut self) {
        self.keepers.running.clear();
        for node in self.nodes() {
            self.kill_store(node, 10);
            self.disk(node).kept = None;
            self.machine(node).backups.iter_mut().for_each(|(_, copy)| copy.kept = None);
            self.damage_keeper(node);
        }
        self.ledger().books.may_have_lost_lists = true;
    }

    /// A redemption, a deposit, a root, a setting of payouts, an epoch or a backup.
    pub(super) fn call_ledger(&mut self) {
        let (kind, Ledger { disk, books, .. }) = (self.dice.below(10), self.ledger());
        let (number, state) = (books.draw(), &disk.state);
        let (head, size) = (state.head(), state.frontier.size());
        let payouts = &state.added.payouts;
        let change = match kind {
            _ if kind == 0 || payouts.daily_limit.is_none() => {
                let daily_limit =
                    Money::from_nanos(Money::MAX.nanos() - number).expect("it is less");
                Change::Payouts(payouts::Entry::Set(PayoutSetting::On { daily_limit }))
            }
            1 | 2 if size > head.size => {
                Change::Publish { after: head.height, size, root: state.frontier.root() }
            }
            1 if size < MAX_DEPOSITS => {
                let leaf = Leaf { commitment: Commitment(number.into()), amount: PAYOUT_UNIT };
                let payment = number.is_multiple_of(2).then(|| Payment::new(&leaf.commitment, "a"));
                Change::deposit(vec![(Offer { leaf, opened: head.epoch }, payment)])
            }
            3 if head.epoch < 10 => Change::Tick(state.next_tick()),
            4 => return self.answer_when_kept(true),
            _ => {
                let (key, payee) =
                    (VoucherKey::new(0, [1; 32]), "a".parse().expect("it is a payee"));
                let voucher =
                    key.sign(&DeploymentId([2; 32]), Nullifier(number.into()), PAYOUT_UNIT, payee);
                Change::Payouts(payouts::Entry::Redeem((&voucher).into()))
            }
        };
        self.write(&change);
    }

    /// The keepers' polls, and the operator.
    pub(super) fn attend_ledger(&mut self) {
        let Self { keepers, dice, healing, .. } = self;
        keepers.running.retain(|_, it| it.old.is_none() || !*healing && dice.percent(95));
        self.tend_roll();
        self.tend_extras();
        Vec::from_iter(self.keepers.running.keys().copied())
            .into_iter()
            .for_each(|kid| self.show_keeper(kid));
        self.run_ledger();
        let acts = self.healing || self.dice.percent(25);
        let Ledger { is_halted, is_refused, .. } = *self.ledger();
        // A snapshot of a restore that was given up waits for processes that have a later one's map.
        let (version, waits) = (self.map.version(), self.healing && self.map.awaits_nodes());
        // It takes the versions that it is shown, so it may have just the same as that one.
        let is_later = |map: &ShardMap| (map.version(), !map.is_restoring()) > (version, false);
        let is_outdated =
            waits && self.pids().into_iter().any(|it| is_later(&self.process(it).map));
        if acts && (is_halted || is_refused || is_outdated) {
            self.restore_now();
        } else if acts
            && self.keepers.sets.iter().flatten().all(|it| self.keepers.sound.contains(it))
        {
            self.vouch_for_keepers(Vouch::Disks);
        }
    }

    fn tend_roll(&mut self) {
        let running = self.keepers.running.values().filter(|it| !self.is_keeper_cut(it));
        let in_touch = BTreeSet::from_iter(running.map(|it| self.name_of(it.node)));
        let (is_up, Ledger { hearing, disk, .. }) = (self.ledger_is_up(), self.ledger());
        let entry = hearing.next_roll(&disk.state, |name| in_touch.contains(name));
        if let Some(entry) = entry.filter(|_| is_up && !hearing.is_waiting()) {
            self.commit(&Change::Keeping(entry));
        }
    }

    /// A keeper that is out of touch is taken for dead at once. A newcomer counts as damaged, like a moved seat.
    fn tend_extras(&mut self) {
        let Keepers { running, sets, sound, .. } = &self.keepers;
        let is_in_touch =
            |node| running.values().any(|it| it.node == node && !self.is_keeper_cut(it));
        let silent = self.map.nodes().filter(|(id, _)| !is_in_touch(*id));
        let liveness = Liveness {
            silent: silent.map(|(id, _)| (id, Duration::MAX)).collect(),
            ..Liveness::default()
        };
        let is_sound = sets.iter().flatten().all(|it| sound.contains(it));
        let (is_up, Ledger { hearing, disk, .. }) = (self.ledger_is_up(), self.ledger());
        let entry = disk.state.next_extras(&liveness);
        if let Some(entry) = entry.filter(|_| is_up && is_sound && !hearing.is_waiting()) {
            self.commit(&Change::Keeping(entry));
        }
    }

    fn vouch_for_keepers(&mut self, word: Vouch) {
        let is_allowed = word == Vouch::Loss || !self.healing && self.profile.vouches_for_keepers();
        let listed = self.served_map().nodes().map(|(_, node)| node.spec.name.clone());
        let vouching = Vouching { listed: listed.collect(), ..word.into() };
        let Ledger { hearing, disk, .. } = self.ledger();
        if is_allowed && hearing.is_waiting() && hearing.vouch(vouching, &disk.state).is_ok() {
            self.note(format_args!("the operator vouches for the keepers: {word:?}"));
            self.counts.vouchings += 1;
            self.run_ledger();
        }
    }

    /// With every node back, the ledger needs no operator's word unless the lists were lost.
    pub(super) fn heal_ledger(&mut self) -> Verdict {
        if self.ledger().books.may_have_lost_lists {
            self.vouch_for_keepers(Vouch::Loss);
            // A restore that has taken in part of a list which is now lost must be made again.
            if self.ledger().disk.state.is_recovering() {
                self.restore_now();
                self.pass(QUIET + 2 * self.profile.outage)?;
                self.vouch_for_keepers(Vouch::Loss);
            }
        }
        self.wait_for("the ledger to hear its keepers", |world| world.ledger_is_at_rest())?;
        self.call_ledger();
        self.wait_for("the ledger to answer", |world| world.ledger_is_at_rest())
    }
}
