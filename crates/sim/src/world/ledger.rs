//! The whole ledger on its production rules, for the runs in which it restarts, goes back and is restored
//! (D1 to D11, M1 to M5).
//!
//! It is one process on one disk. Raft, signatures and the wire are left to the ledger's own tests. No
//! process bears witness but by its map or as a keeper, so less halts this ledger than a real one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quietmeter_ledger_core::deposit::Funded;
use quietmeter_ledger_core::keeping::{Entry, Hearing, Ruling};
use quietmeter_ledger_core::map::{MapGate, MapMilestone};
use quietmeter_ledger_core::memory::deployment;
use quietmeter_ledger_core::payouts::Stub;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_shardmap::{Command, Marks, Restoration, ShardMap, Version};

use super::World;
use super::process::{Input, Pid};
use super::restores::LEAP;
use crate::books::Books;

/// How many of the latest states a rollback can go to, and how many old snapshots and backups there are.
const RECENT: usize = 40;
const OLD: usize = 3;

/// All that the ledger stores.
#[derive(Clone)]
pub struct LedgerDisk {
    pub state: State,
    pub leaves: Vec<Funded>,
    pub stubs: Vec<Stub>,
    pub steps: Vec<u128>,
    marks: Marks,
}

pub(super) struct Ledger {
    pub disk: Arc<LedgerDisk>,
    /// Counts its processes. Nothing that is sent to one reaches the next.
    pub life: u64,
    pub hearing: Hearing,
    gate: MapGate,
    pub is_halted: bool,
    /// A store node has told the operator that it takes no map from this ledger.
    pub is_refused: bool,
    /// The last map that it gave out.
    pub served: Arc<ShardMap>,
    /// The states of which callers wait to be told, and whether each is for a backup.
    unanswered: Vec<(Arc<LedgerDisk>, bool)>,
    /// Those of this process, oldest first.
    pub recent: VecDeque<Arc<LedgerDisk>>,
    snapshots: BTreeMap<usize, Arc<LedgerDisk>>,
    backups: BTreeMap<usize, Arc<LedgerDisk>>,
    /// Of any fork or history.
    pub highest: Version,
    pub books: Books,
}

impl LedgerDisk {
    fn apply(&mut self, change: &Change) {
        let applied = self.state.apply(change, &mut self.leaves, &mut self.stubs);
        applied.expect("memory does not fail");
        let last = self.state.added.whole_trail.last;
        self.steps.resize(last.count as usize, last.hash);
    }

    pub fn facts(&self) -> u64 {
        self.state.added.keeping.facts
    }

    fn attested_map(&self) -> Arc<ShardMap> {
        let (map, milestone) = (&self.state.map, MapMilestone::of(&self.state));
        let milestone =
            postcard::to_stdvec(&milestone.expect("it keeps")).expect("it is plain data");
        map.for_watchers()
            .with_heirs(map.heirs().clone())
            .attested(map.lineage().clone(), milestone.into())
            .into()
    }
}

impl Ledger {
    pub fn found(map: ShardMap) -> Self {
        let (state, marks) = (State::found(&deployment(), map, 0), Marks::default());
        let disk =
            Arc::new(LedgerDisk { state, leaves: vec![], stubs: vec![], steps: vec![], marks });
        Self {
            life: 0,
            hearing: Hearing::new(true),
            gate: MapGate::default(),
            is_halted: false,
            is_refused: false,
            served: disk.attested_map(),
            unanswered: Vec::new(),
            recent: [disk.clone()].into(),
            snapshots: [(0, disk.clone())].into(),
            backups: [(0, disk.clone())].into(),
            highest: 0,
            books: Books::default(),
            disk,
        }
    }

    /// A cluster that has never served is simply founded again, so no rollback goes further back than this.
    pub fn forget_the_founding(&mut self) {
        (self.recent, self.snapshots) =
            ([self.disk.clone()].into(), [(0, self.disk.clone())].into());
    }
}

impl World {
    pub(super) fn ledger(&mut self) -> &mut Ledger {
        self.ledger.as_mut().expect("this run has a whole ledger")
    }

    pub(super) fn ledger_is_up(&self) -> bool {
        self.network.ledger_down_until <= self.now
            && self.ledger.as_ref().is_none_or(|ledger| !ledger.is_halted)
    }

    /// The last map that was given out. Just after a rollback it is not the ledger's own.
    pub(super) fn served_map(&self) -> &Arc<ShardMap> {
        self.ledger.as_ref().map_or(&self.map, |ledger| &ledger.served)
    }

    pub(super) fn map_is_open(&mut self) -> bool {
        self.ledger_is_up()
            && self.ledger.as_mut().is_none_or(|it| it.gate.is_open(&it.hearing, &it.disk.state))
    }

    /// Whether nothing waits for the keepers or the operator.
    pub(super) fn ledger_is_at_rest(&self) -> bool {
        self.ledger.as_ref().is_none_or(|it| {
            let keeping = &it.disk.state.added.keeping;
            !(it.is_halted || it.is_refused || it.hearing.is_waiting())
                && keeping.kept == keeping.facts
        })
    }

    pub(super) fn change_map(&mut self, command: &Command) {
        if command.only_describes() && self.ledger_is_up() || self.map_is_open() {
            self.commit(&Change::Map(command.clone()));
            self.run_ledger();
        }
    }

    /// Its caller is answered once the outcome is kept (D1).
    pub(super) fn write(&mut self, change: &Change) {
        if self.ledger_is_up() && !self.ledger().hearing.is_waiting() {
            self.commit(change);
            self.answer_when_kept(false);
        }
    }

    pub(super) fn answer_when_kept(&mut self, is_backup: bool) {
        let ledger = self.ledger();
        if !ledger.hearing.is_waiting() {
            ledger.unanswered.push((ledger.disk.clone(), is_backup));
            self.run_ledger();
        }
    }

    pub(super) fn commit(&mut self, change: &Change) {
        let (marks, slot) = (self.marks.clone(), self.dice.below(20 * OLD));
        let ledger = self.ledger();
        let disk = Arc::make_mut(&mut ledger.disk);
        disk.apply(change);
        disk.marks = marks;
        ledger.highest = ledger.highest.max(disk.state.map.version());
        ledger.recent.push_back(ledger.disk.clone());
        ledger.recent.drain(..ledger.recent.len().saturating_sub(RECENT));
        ledger.snapshots.extend((slot < OLD).then(|| (slot, ledger.disk.clone())));
        let (facts, version) = (ledger.disk.facts(), ledger.disk.state.map.version());
        self.note(format_args!("the ledger commits {change}: fact {facts}, version {version}"));
    }

    /// All that the ledger does of its own accord.
    pub(super) fn run_ledger(&mut self) {
        if !self.ledger_is_up() {
            return;
        }
        let Ledger { hearing, disk, .. } = self.ledger();
        match hearing.is_waiting().then(|| hearing.ruling(&disk.state)) {
            Some(Ruling::Ends) => self.end_wait(None),
            Some(Ruling::Vouched { are_lists_lost }) => {
                self.end_wait(Some(Entry::Vouched { are_lists_lost }))
            }
            Some(Ruling::AdoptsOwn) => {
                let entry = hearing.own_adoption(&disk.state);
                self.end_wait(Some(entry))
            }
            _ => {}
        }

        let (slot, is_idle) = (self.dice.below(OLD), self.dice.percent(30));
        let Ledger { hearing, disk, unanswered, books, backups, .. } = self.ledger();
        let kept = hearing.kept(&disk.state);
        for (told, is_backup) in
            unanswered.extract_if(.., |(told, _)| disk.state.may_reveal(told.facts(), kept))
        {
            books.tell(&told);
            backups.extend(is_backup.then_some((slot, told)));
        }
        if kept > disk.state.added.keeping.kept && (is_idle || disk.state.is_released_by(kept)) {
            self.commit(&Change::Keeping(Entry::Kept(kept)));
        }
        let Ledger { disk, books, .. } = self.ledger();
        books.show_heads(&disk.state);
        self.follow_the_ledger();
        self.answer_keepers();
    }

    pub(super) fn end_wait(&mut self, entry: Option<Entry>) {
        self.counts.waits_ended_by_roll += u64::from(self.is_ended_by_roll(entry.as_ref()));
        let Ledger { disk, highest, .. } = self.ledger();
        let resumption =
            disk.state.resumption(entry.as_ref(), Duration::from_micros(*highest + LEAP));
        entry.map(Change::Keeping).iter().chain(&resumption).for_each(|change| self.commit(change));
        // The store's epochs are not this ledger's here, so it must be told of them again.
        self.commit(&Change::Map(Command::AnnounceHorizon(self.epoch - self.profile.lifetime)));
        let Ledger { hearing, disk, books, .. } = self.ledger();
        assert!(!disk.state.is_recovering(), "an honest keeper's lists lead to its record");
        hearing.end();
        books.go_on_from(disk);
    }

    fn is_ended_by_roll(&mut self, entry: Option<&Entry>) -> bool {
        let Ledger { hearing, disk, .. } = self.ledger();
        entry.is_none() && disk.state.seats().iter().any(|(name, _)| !hearing.has_heard(name))
    }

    /// A map that is not served says nothing of where the records are.
    fn follow_the_ledger(&mut self) {
        let pids = self.pids();
        let (is_open, Ledger { disk, served, .. }) = (self.map_is_open(), self.ledger());
        let map = disk.state.map.clone();
        if is_open && served.version() != map.version() {
            *served = disk.attested_map();
            let has_lost = |pid| map.has_skipped(self.process(pid).map.version());
            self.counts.forks += u64::from(pids.into_iter().any(has_lost));
            self.install(ShardMap::clone(&map));
        }
        self.map = map;
    }

    /// Whether the ledger gives a map to one who shows this milestone (M2).
    pub(super) fn checks_descent(&mut self, shown: Option<&[u8]>) -> bool {
        if let Some(shown) = shown.filter(|_| self.ledger_is_up()) {
            let (shown, disk) =
                (postcard::from_bytes(shown).expect("it is whole"), &self.ledger().disk);
            let lost = disk.state.lacks_map(&shown, &disk.steps);
            self.halt_if(lost.expect("memory does not fail"));
        }
        self.map_is_open()
    }

    pub(super) fn halt_if(&mut self, lost: Option<&str>) {
        if let Some(lost) = lost {
            assert!(self.counts.rollbacks > 0, "a ledger that never went back lacks {lost}");
            self.note(format_args!("the ledger halts, since it lacks {lost}"));
            self.ledger().is_halted = true;
            self.counts.halts += 1;
        }
    }

    pub(super) fn offer_map(&mut self, pid: Pid) {
        let held = self.process(pid).map.clone();
        if self.hears_ledger(pid) && self.checks_descent(held.milestone()) {
            let served = self.ledger().served.clone();
            if served.version() > held.version() {
                self.send_from_ledger(pid, Input::MapAfter(held.version(), served.into()));
            }
        }
    }

    pub(super) fn restart_ledger(&mut self, disk: Arc<LedgerDisk>) {
        (self.map, self.marks) = (disk.state.map.clone(), disk.marks.clone());
        let ledger = self.ledger();
        (ledger.hearing, ledger.gate) = (Hearing::new(false), MapGate::default());
        (ledger.is_halted, ledger.life) = (false, ledger.life + 1);
        (ledger.recent, ledger.disk) = ([disk.clone()].into(), disk);
        ledger.unanswered.clear();
        self.keepers.waiting.clear();
    }

    /// Often those who could tell are kept away, so that the others go on with a fork.
    pub(super) fn roll_ledger_back(&mut self) {
        let (is_recent, age) = (self.dice.percent(75), self.dice.span(RECENT as u64) as usize);
        let Ledger { recent, snapshots, .. } = self.ledger();
        let snapshot = match is_recent {
            true => recent[recent.len().saturating_sub(2 + age)].clone(),
            false => snapshots.values().nth(age % snapshots.len()).expect("it is there").clone(),
        };
        let version = snapshot.state.map.version();
        self.note(format_args!(
            "the ledger goes back to fact {}, version {version}",
            snapshot.facts()
        ));
        self.counts.rollbacks += 1;
        let until = self.now + self.dice.pick(&[0, 1_000, 8_000, 8_000]);
        for pid in self.pids() {
            if self.process(pid).map.version() > version {
                let cut = self.network.ledger_cuts.entry(pid).or_default();
                *cut = until.max(*cut);
            }
        }
        self.hide_keepers_beyond(&snapshot, until);
        if snapshot.state.map.is_restoring() {
            self.restores.first_since = self.processes.len();
        }
        self.restart_ledger(snapshot);
    }

    /// As `restore` does. Any backup will do, and so will a file of a fork or with facts that were never kept.
    pub(super) fn restore_whole_ledger(&mut self, restoration: &Restoration) {
        let (pick, takes_own_file) = (self.dice.below(OLD), self.dice.percent(25));
        let Ledger { disk: own, backups, books, is_refused, highest, .. } = self.ledger();
        let is_backup = !takes_own_file || books.may_have_lost_lists;
        let backup = backups.values().nth(pick % backups.len()).expect("it is there");
        let mut disk = LedgerDisk::clone(if is_backup { backup } else { own });
        disk.state.added.keeping.recovery = Some(disk.state.to_recover(is_backup));
        let restored = disk.state.restored(restoration.version, restoration);
        disk.state = restored.expect("the topology is valid");
        (*is_refused, *highest) = (false, restoration.version);
        if is_backup {
            books.restore_backup(&disk);
        }
        self.restart_ledger(disk.into());
        self.run_ledger();
    }
}
