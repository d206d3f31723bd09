//! M2 to M6: a ledger goes back by changes that shard 0's nodes had not kept, and nobody halts it.

use std::time::Duration;

use quietmeter_ledger_core::keeping::{Entry, Hearing, Ruling, Vouch};
use quietmeter_ledger_core::map::MapGate;
use quietmeter_ledger_core::memory::deployment;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_shardmap::limits::UNKEPT_CHANGES;
use quietmeter_shardmap::{
    Bench, Command, Marks, NodeId, NodeSpec, Refusal, Restoration, ShardMap,
};
use quietmeter_sim::SimDisk;
use quietmeter_store_core::{Request, noted_milestone};

use crate::stage::{A, B, Pid, SHARD, Stage, charged, proof, slot};

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;
const W: usize = 3;
const A_WHILE: u64 = 1_500;
const MOVE: Command = Command::Replace { shard: SHARD, from: NodeId(0), to: NodeId(3) };

impl Stage {
    fn keeping(replicas: u8, spares: u8) -> Self {
        let mut stage = Self::new(replicas, spares);
        stage.keep();
        stage
    }

    fn keep(&mut self) {
        self.map.apply(&Command::Keep(self.map.version())).unwrap();
    }

    /// As `talk`, while shard 0's nodes keep each change.
    fn talk_and_keep(&mut self, pids: &[Pid], cut_off: &[Pid]) {
        for _ in 0..4 {
            self.keep();
            self.talk_without_ledger(pids, cut_off, A_WHILE / 4);
        }
    }

    fn snapshot(&self) -> (ShardMap, Marks) {
        (self.map.clone(), self.marks.clone())
    }

    fn roll_back(&mut self, snapshot: (ShardMap, Marks)) {
        (self.map, self.marks) = snapshot;
        self.map.apply(&Command::Resume(0)).unwrap();
        self.keep();
    }

    fn stop_and_sync(&mut self, pid: Pid) -> SimDisk {
        let mut disk = self.stop(pid);
        disk.sync(disk.writes());
        disk
    }

    fn file_on(&mut self, pids: &[Pid]) {
        let decided = Request::Decided { slot: slot(0), settlement: charged(proof(A)) };
        pids.iter().for_each(|pid| drop(self.tell(*pid, decided.clone())));
    }

    fn seats(&self, node: usize) -> bool {
        self.map.shard(SHARD).unwrap().seat_of(NodeId(node as u32)).is_some()
    }
}

/// Every seat moves while its node is down, and the new holders grant a spend. Then those are down, the
/// ledger goes back, and the old ones start. The operator may give a `word` for the keepers.
fn old_holders_grant_again(word: Option<Vouch>) -> bool {
    let mut stage = Stage::keeping(3, 3);
    let (snapshot, old_disks) = (stage.snapshot(), [X, Y, Z].map(|pid| stage.backup(pid)));
    for from in 0..3 {
        stage
            .map
            .apply(&Command::Replace { shard: SHARD, from: NodeId(from), to: NodeId(from + 3) })
            .unwrap();
        stage.talk_and_keep(&Vec::from_iter(from as usize + 1..6), &[]);
    }
    assert!(stage.grants(W, A) && stage.grants(W + 1, A));

    (stage.map, stage.marks) = snapshot;
    let mut state = State::found(&deployment(), stage.map.clone(), 0);
    (state.added.keeping.facts, state.added.keeping.kept) = (1, 1);
    let mut hearing = Hearing::new(false);
    if word == Some(Vouch::Loss) {
        // The old holders run, and have lost the ledger's lists.
        for (_, node) in stage.map.nodes().take(3) {
            hearing.hear(&node.spec.name, Default::default(), &state);
        }
    }
    if word.is_some_and(|word| hearing.vouch(word, &state).is_ok())
        && let Ruling::Vouched { are_lists_lost } = hearing.ruling(&state)
    {
        let entry = Entry::Vouched { are_lists_lost };
        for change in state.resumption(Some(&entry), Duration::from_secs(1)) {
            let Change::Map(command) = change else { unreachable!() };
            stage.map.apply(&command).unwrap();
        }
        hearing.end();
    }
    MapGate::default().is_open(&hearing, &state) && {
        let old = [X, Y, Z].map(|pid| stage.restore(pid, &old_disks[pid]));
        stage.talk(&old, A_WHILE);
        old.iter().all(|pid| stage.grants(*pid, B))
    }
}

/// None of the three has anything later to show, so checking each node would let them all start.
#[test]
fn nodes_that_were_down_while_their_seats_moved_get_no_map_before_the_keepers_are_heard() {
    assert!(!old_holders_grant_again(None));
    assert!(!old_holders_grant_again(Some(Vouch::Disks)));
}

#[test]
fn accepting_a_loss_while_all_who_know_of_a_move_are_down_runs_no_spend_twice() {
    assert!(!old_holders_grant_again(Some(Vouch::Loss)));
}

/// Y never hears of X's start. Had X voted with Z, its copy would now make a majority with Y.
#[test]
fn a_stop_record_counts_only_once_the_start_is_kept() {
    let mut stage = Stage::keeping(3, 0);
    let (stopped, snapshot) = (stage.stop_and_sync(X), stage.snapshot());
    let first = stage.restore(X, &stopped);
    stage.talk(&[first, Z], A_WHILE);
    assert!(!stage.votes(first));

    stage.roll_back(snapshot);
    let second = stage.restore(X, &stopped);
    stage.talk_and_keep(&[second, Y], &[]);
    assert!(stage.grants(second, B) && stage.grants(Y, B));
}

/// The fork still names X's old process. Had the new one voted with Z, neither that nor Y would know.
#[test]
fn a_rejoin_relies_on_a_cover_only_once_the_start_is_kept() {
    for goes_back in [false, true] {
        let mut stage = Stage::keeping(3, 0);
        stage.bench(Y);
        stage.talk_and_keep(&[X, Z], &[]);
        assert_eq!(stage.bench_of(Y), Bench::Covered);
        let (snapshot, clone) = (stage.snapshot(), stage.restart(X));
        stage.talk(&[clone, Z], A_WHILE);
        assert!(!stage.votes(clone));

        if goes_back {
            stage.roll_back(snapshot);
        }
        let voters = if goes_back { [X, Y] } else { [clone, Z] };
        stage.talk_and_keep(&voters, &[]);
        assert!(voters.iter().all(|pid| stage.grants(*pid, B)));
    }
}

#[test]
fn restarts_benchings_and_covers_need_no_keeper() {
    for replicas in [3, 5] {
        let mut stage = Stage::keeping(replicas, 0);
        let mut pids = Vec::from_iter((1..replicas.into()).chain([stage.restart(X)]));
        stage.talk(&pids, A_WHILE);
        assert!(pids.iter().all(|pid| stage.node(*pid).is_ready()));

        pids.retain(|pid| *pid != Y);
        stage.lose_links(&pids, &[Y]);
        stage.talk(&pids, 2_500);
        assert_eq!(stage.bench_of(Y), Bench::Covered);
    }
}

/// Were Y to vote at once, a ledger that forgot its return would rebuild an emptied Z from X alone.
#[test]
fn a_seat_returns_moves_or_is_reopened_only_once_that_is_kept() {
    let mut stage = Stage::keeping(3, 1);
    stage.bench(Y);
    stage.talk_and_keep(&[X, Z], &[]);
    stage.talk(&[X, Y, Z], A_WHILE);
    assert!(stage.map.is_announced(SHARD) && !stage.votes(Y));
    stage.talk_and_keep(&[X, Y, Z], &[]);
    assert!(stage.votes(Y));

    let before = stage.map.version();
    stage.map.apply(&MOVE).unwrap();
    stage.map.apply(&Command::Keep(before)).unwrap();
    assert!(stage.seats(X));
    stage.keep();
    assert!(stage.seats(W));

    let view = |stage: &Stage| stage.map.shard(SHARD).unwrap().view_number;
    let (inspected, lost) = (view(&stage), vec![NodeId(1), NodeId(3)]);
    stage.map.apply(&Command::Reopen { shard: SHARD, view: inspected, lost }).unwrap();
    assert_eq!(view(&stage), inspected);
    stage.keep();
    assert!(view(&stage) > inspected);
}

#[test]
fn an_earlier_change_that_is_kept_makes_no_later_one() {
    let mut stage = Stage::keeping(3, 1);
    stage.restart(W);
    let started = stage.map.version();
    stage.map.apply(&MOVE).unwrap();
    stage.map.apply(&Command::Keep(started)).unwrap();
    assert!(stage.map.is_kept(started) && stage.seats(X));
}

/// With Y rejoining, the move would leave one seat that is sure to hold everything.
#[test]
fn an_announcement_lapses_with_its_view() {
    let mut stage = Stage::keeping(3, 1);
    stage.map.apply(&MOVE).unwrap();
    stage.wipe(Y);
    stage.keep();
    assert!(stage.seats(X) && !stage.map.is_announced(SHARD));
}

/// X's start would make the announcement lapse, though W has voted since.
#[test]
fn a_restarted_ledger_makes_the_changes_that_it_had_announced_before_any_other() {
    let mut stage = Stage::keeping(3, 1);
    stage.map.apply(&MOVE).unwrap();
    let snapshot = stage.snapshot();
    stage.talk_and_keep(&[Y, Z, W], &[]);
    assert!(stage.grants(W, A) && stage.grants(Z, A));

    (stage.map, stage.marks) = snapshot;
    stage.map.apply(&Command::Resume(0)).unwrap();
    // A keeper may need a new address before anything can be kept.
    let moved =
        NodeSpec { address: "new".into(), ..stage.map.node(NodeId(1)).unwrap().spec.clone() };
    stage.map.apply(&Command::Add(moved)).unwrap();
    let x = stage.restart(X);
    stage.talk_and_keep(&[x], &[]);
    assert!(stage.seats(W) && !stage.votes(x));
}

/// Z has X's start only from X. A majority that forgot it could count X's old process again.
#[test]
fn a_view_that_the_ledger_has_lost_gives_way_to_neither_its_map_nor_a_peer() {
    let mut stage = Stage::keeping(3, 0);
    let (snapshot, x) = (stage.snapshot(), stage.restart(X));
    stage.talk_without_ledger(&[x], &[Z], A_WHILE);
    let view_at = |stage: &mut Stage, pid| Some(stage.node(pid).inspect(u64::MAX, SHARD)?.view);
    let lost = view_at(&mut stage, x);
    assert_eq!(view_at(&mut stage, Z), lost);

    stage.roll_back(snapshot);
    stage.talk(&[Y], 0);
    stage.talk_without_ledger(&[Y], &[x], 4 * A_WHILE);
    assert!(view_at(&mut stage, Y) < lost, "a node of the fork took the lost view");

    stage.restart(Y);
    let y = stage.restart(Y);
    stage.talk_without_ledger(&[y], &[Z], A_WHILE);
    assert_eq!(view_at(&mut stage, Z), lost, "it took the fork's view from a peer");
    stage.talk(&[X, y, Z], A_WHILE);
    assert_eq!(view_at(&mut stage, Z), lost, "it took the fork's map");
    assert!(!stage.votes(y) && !stage.node(Z).is_ready());

    let version = stage.map.version();
    stage.restart(Z);
    assert_eq!(stage.map.version(), version, "it started on the fork");
}

#[test]
fn a_map_takes_only_so_many_changes_that_are_not_kept() {
    let mut map = Stage::keeping(3, 1).map;
    let (kept, spec) = (map.version(), map.node(NodeId(3)).unwrap().spec.clone());
    let commands = [Command::Drain(NodeId(3)), Command::Add(spec)];
    let mut endless = commands.iter().cycle().take(UNKEPT_CHANGES as usize);
    assert_eq!(endless.find_map(|command| map.apply(command).err()), Some(Refusal::Unkept));
    assert!(map.version() < kept + UNKEPT_CHANGES);
    map.apply(&Command::Keep(map.version())).unwrap();
    commands.iter().for_each(|command| map.apply(command).unwrap());
}

#[test]
fn a_disk_that_has_voted_in_a_view_has_its_milestone() {
    let mut stage = Stage::keeping(3, 0);
    for signed in [b"first", b"later"] {
        stage.map = stage.map.clone().attested(stage.map.lineage().clone(), signed[..].into());
        stage.restart(X);
        stage.talk(&[Y], 0);
        assert!(stage.grants(Y, A));
        assert_eq!(noted_milestone(&stage.backup(Y)).unwrap(), signed);
    }
}

#[test]
fn a_former_holder_deletes_only_when_every_holder_has_answered_in_its_view() {
    let mut stage = Stage::keeping(3, 1);
    stage.file_on(&[X, Y, Z]);
    stage.map.apply(&MOVE).unwrap();
    stage.talk_and_keep(&[Y, Z, W], &[]);
    assert!(stage.map.shard(SHARD).unwrap().is_caught_up());
    stage.talk(&[X, Y, Z], A_WHILE);
    assert!(stage.holds(X, slot(0)).is_some() && !stage.votes(X));

    let w = stage.wipe(W);
    stage.talk_and_keep(&[Y, Z, w], &[X]);
    assert!(stage.votes(w) && stage.holds(X, slot(0)).is_some());
    assert_eq!(Vec::from_iter(stage.node(X).shards_leaving()), [SHARD]);
    stage.talk(&[X, Y, Z, w], A_WHILE);
    assert!(stage.holds(X, slot(0)).is_none());
}

/// Only a ledger that has gone wrong could say so, and the node does not rely on it.
#[test]
fn a_map_that_calls_an_empty_holder_caught_up_deletes_nothing() {
    let mut stage = Stage::keeping(3, 1);
    stage.file_on(&[X, Y, Z]);
    stage.map.apply(&MOVE).unwrap();
    stage.keep();
    let shard = stage.map.shard(SHARD).unwrap();
    let (member, view) = (shard.seat_of(NodeId(3)).unwrap().member, shard.view_number);
    stage.map.apply(&Command::CaughtUp { member, shards: vec![(SHARD, view)] }).unwrap();
    stage.deaf = Some(W);
    stage.talk(&[X, Y, Z, W], A_WHILE);
    assert!(stage.holds(X, slot(0)).is_some());
}

#[test]
fn a_disk_that_a_restore_did_not_hear_keeps_its_spends_until_they_expire() {
    let mut stage = Stage::keeping(3, 1);
    stage.file_on(&[X]);
    let unheard = stage.stop_and_sync(X);
    let restoration = Restoration { version: 1 << 20, topology: None };
    stage.map = stage.map.clone().restored(&restoration).unwrap();
    let [y, z, w] = [Y, Z, W].map(|pid| stage.restart(pid));
    stage.map.apply(&Command::WriteOff(NodeId(0))).unwrap();
    stage.talk_and_keep(&[y, z, w], &[]);
    let x = stage.restore(X, &unheard);
    stage.talk_and_keep(&[x, y, z, w], &[]);
    assert!(stage.votes(w) && stage.holds(x, slot(0)).is_some());
    assert_eq!(Vec::from_iter(stage.node(x).shards_set_aside()), [SHARD]);

    stage.map.apply(&Command::AnnounceHorizon(proof(A).epoch + 1)).unwrap();
    stage.talk(&[x, y, z, w], 20_000);
    assert!(stage.holds(x, slot(0)).is_none());
}
