//! S15: what a restored map concludes from what store nodes show it.

use quietmeter_shardmap::{
    Bench, Command, Holding, Liveness, NodeId, NodeSpec, Outlook, Restoration, ShardId, ShardMap,
    Showing, Standing, Topology, concerns,
};

const SHARD: ShardId = ShardId(0);
const LEAP: u64 = 1 << 32;

fn spec(number: usize) -> NodeSpec {
    NodeSpec {
        name: format!("s{number}"),
        region: format!("r{}", number % 5),
        address: "a:1".into(),
    }
}

/// A ledger with one shard, and what each store node has on its disk.
struct Cluster {
    map: ShardMap,
    backup: ShardMap,
    disks: Vec<Showing>,
}

impl Cluster {
    /// Backed up before the nodes from `replicas` on were added.
    fn new(replicas: usize, nodes: usize) -> Self {
        let (founders, shards) = ((0..replicas).map(spec).collect(), Some(1));
        let topology =
            Topology { nodes: founders, replicas: replicas as u8, shards, round_trips: vec![] };
        let map = ShardMap::found(&topology).unwrap();
        let mut cluster = Self { backup: map.clone(), map, disks: vec![Showing::default(); nodes] };
        (0..replicas).for_each(|node| cluster.start(node));
        cluster.catch_up();
        cluster.backup = cluster.map.clone();
        for node in replicas..nodes {
            cluster.map.apply(&Command::Add(spec(node))).unwrap();
            cluster.start(node);
        }
        cluster.catch_up();
        cluster
    }

    fn id(&self, node: usize) -> NodeId {
        self.map.node_named(&spec(node).name).expect("the ledger knows the node")
    }

    fn showing(&self, node: usize) -> Command {
        let (id, showing) = (self.id(node), self.disks[node].clone().into());
        let after = self.map.node(id).unwrap().incarnation;
        Command::Show { node: id, nonce: self.map.version(), after, showing }
    }

    fn start(&mut self, node: usize) {
        self.map.apply(&self.showing(node)).unwrap();
    }

    /// Every member takes in the view and catches up. Nodes that have left keep what they had.
    fn catch_up(&mut self) {
        let (shard, roster) = (self.map.shard(SHARD).unwrap().clone(), self.map.roster());
        for seat in &shard.seats {
            let (view, whole_since) = (roster.name(&shard), Some(seat.seated));
            let holdings = vec![Holding { shard: SHARD, view, whole_since, horizon: 0 }];
            let disk = Showing { epoch: 1, roster: roster.clone(), holdings };
            self.disks[seat.member.node.0 as usize] = disk;
            let shards = vec![(SHARD, shard.view_number)];
            self.map.apply(&Command::CaughtUp { member: seat.member, shards }).unwrap();
        }
    }

    fn replace(&mut self, from: usize, to: usize) {
        let (from, to) = (self.id(from), self.id(to));
        self.map.apply(&Command::Replace { shard: SHARD, from, to }).unwrap();
        self.catch_up();
    }

    fn restore(&mut self, with_topology: bool) {
        let topology = with_topology.then(|| (0..self.disks.len()).map(spec).collect());
        let restoration = Restoration { version: self.map.version() + LEAP, topology };
        self.map = self.backup.clone().restored(&restoration).unwrap();
    }

    fn write_off(&mut self, node: usize) {
        self.map.apply(&Command::WriteOff(self.id(node))).unwrap();
    }

    /// As version 0.2.0 leaves them.
    fn forget_views(&mut self) {
        for disk in &mut self.disks {
            disk.roster = Default::default();
            disk.holdings.iter_mut().for_each(|held| held.view = None);
        }
    }

    /// The nodes that are seated, in order of number.
    fn seated(&self) -> Vec<u32> {
        let shard = self.map.shard(SHARD).unwrap();
        let mut nodes: Vec<u32> =
            shard.nodes().map(|id| id.0).filter(|_| shard.has_view()).collect();
        nodes.sort_unstable();
        nodes
    }

    #[track_caller]
    fn waits(&self, problem: &str) {
        let worst = &concerns(&self.map, &Liveness::default())[0];
        assert!(self.seated().is_empty() && worst.problem.contains(problem), "{worst:?}");
    }
}

#[test]
fn the_backups_nodes_are_not_seated_once_their_seats_have_moved() {
    let mut cluster = Cluster::new(3, 5);
    cluster.replace(0, 3);
    cluster.replace(1, 4);
    let seats = |map: &ShardMap| map.roster().name(map.shard(SHARD).unwrap()).unwrap().seats;
    let before = seats(&cluster.map);
    cluster.restore(false);
    (0..4).for_each(|node| cluster.start(node));
    cluster.waits("until s4 have shown");
    assert!(cluster.map.awaits_epoch());
    cluster.start(4);
    assert_eq!(seats(&cluster.map), before);
    assert!(!cluster.map.is_restoring() && !cluster.map.awaits_epoch());
    let shard = cluster.map.shard(SHARD).unwrap();
    assert!(
        shard.view_number > LEAP && shard.seats.iter().all(|s| s.standing == Standing::Rejoining)
    );
}

#[test]
fn five_replicas_need_three_witnesses() {
    let mut cluster = Cluster::new(5, 8);
    (0..3).for_each(|node| cluster.replace(node, node + 5));
    cluster.restore(true);
    (3..6).for_each(|node| cluster.write_off(node));
    [0, 1, 2, 6, 7].into_iter().for_each(|node| cluster.start(node));
    cluster.waits("s3, s4, s5 have shown the restored ledger no view");
    cluster.start(5);
    assert!([5, 6, 7].iter().all(|node| cluster.seated().contains(node)));
}

#[test]
fn an_empty_disk_is_no_witness() {
    let mut cluster = Cluster::new(3, 6);
    (0..3).for_each(|node| cluster.replace(node, node + 3));
    // All that knew of the second move is lost. What is left would pass for a shard with one empty disk.
    cluster.disks[2..].fill(Showing::default());
    cluster.restore(true);
    (0..6).for_each(|node| cluster.start(node));
    cluster.waits("s2, s3 have shown the restored ledger no view");
}

/// Returns the node of the first seat.
fn bench_the_third_seat(cluster: &mut Cluster) -> usize {
    let shard = cluster.map.shard(SHARD).unwrap().clone();
    for seat in &shard.seats[..2] {
        let shards =
            vec![(SHARD, shard.view_number, Outlook { misses: 0b100, ..Default::default() })];
        cluster.map.apply(&Command::Observe { member: seat.member, shards }).unwrap();
    }
    cluster.catch_up();
    shard.seats[0].member.node.0 as usize
}

/// Restores beside a benched third seat and an empty first one. Returns that node, and its disk.
fn restore_beside_a_bench_and_an_empty_disk(cluster: &mut Cluster) -> (usize, Showing) {
    let active = bench_the_third_seat(cluster);
    let intact = std::mem::take(&mut cluster.disks[active]);
    cluster.restore(false);
    (0..3).for_each(|node| cluster.start(node));
    cluster.waits(&format!("s{active} have shown the restored ledger no view"));
    (active, intact)
}

#[test]
fn the_operator_can_reopen_a_shard_that_lacks_witnesses_but_not_one_without_a_disk() {
    let reopen = Command::Reopen { shard: SHARD, view: 0, lost: Vec::new() };
    let mut cluster = Cluster::new(3, 3);
    assert!(cluster.map.apply(&reopen).is_err(), "it has a view");
    restore_beside_a_bench_and_an_empty_disk(&mut cluster);
    cluster.map.apply(&reopen).unwrap();
    let standings = cluster.map.shard(SHARD).unwrap().seats.iter().map(|seat| seat.standing);
    assert!(standings.eq([Standing::Copying, Standing::Rejoining, Standing::Rejoining]));
    assert!(!cluster.map.is_restoring());

    cluster.disks.fill(Showing::default());
    cluster.restore(false);
    assert!(cluster.map.apply(&reopen).is_err(), "nodes are still awaited");
    (0..3).for_each(|node| cluster.start(node));
    assert!(cluster.map.apply(&reopen).is_err(), "no disk is left");
}

#[test]
fn a_benching_is_kept_and_without_the_topology_a_benched_seat_is_no_witness() {
    let mut cluster = Cluster::new(3, 3);
    let (active, intact) = restore_beside_a_bench_and_an_empty_disk(&mut cluster);
    cluster.disks[active] = intact;
    cluster.start(active);
    let shard = cluster.map.shard(SHARD).unwrap();
    assert!(shard.has_view() && shard.seats[2].bench == Bench::Benched);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&cluster.map).unwrap()), Ok(cluster.map));
}

/// The first seat's disk is empty, and s3 has had no seat. Only it has yet to show its disk.
fn restore_with_the_topology_beside_a_bench() -> Cluster {
    let mut cluster = Cluster::new(3, 4);
    cluster.disks[3].roster = cluster.map.roster();
    let emptied = bench_the_third_seat(&mut cluster);
    cluster.disks[emptied] = Showing::default();
    cluster.restore(true);
    (0..3).for_each(|node| cluster.start(node));
    cluster
}

#[test]
fn a_benched_seat_is_a_witness_once_no_other_node_can_have_succeeded_it() {
    let mut cluster = restore_with_the_topology_beside_a_bench();
    cluster.waits("until s3 have shown");
    cluster.start(3);
    assert_eq!(cluster.seated(), [0, 1, 2]);
    let seats = cluster.map.shard(SHARD).unwrap().seats.iter();
    assert!(seats.map(|seat| seat.bench).eq([Bench::Active, Bench::Active, Bench::Benched]));
}

#[test]
fn a_node_may_have_succeeded_a_benched_seat_if_its_disk_is_empty_young_or_written_off() {
    let mishaps: [fn(&mut Cluster); 3] = [
        |cluster| {
            cluster.disks[3] = Showing::default();
            cluster.start(3);
        },
        |cluster| {
            cluster.disks[3].roster.version += 100;
            cluster.start(3);
        },
        |cluster| cluster.write_off(3),
    ];
    for mishap in mishaps {
        let mut cluster = restore_with_the_topology_beside_a_bench();
        mishap(&mut cluster);
        cluster.waits("have shown the restored ledger no view");
    }
}

#[test]
fn a_written_off_seat_goes_to_a_spare_node() {
    let mut cluster = Cluster::new(3, 4);
    cluster.restore(false);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.write_off(2);
    assert_eq!(cluster.seated(), [0, 1, 3]);
    let seat = cluster.map.shard(SHARD).unwrap().seat_of(NodeId(3)).unwrap();
    assert_eq!(seat.standing, Standing::Copying);
    assert!(cluster.map.apply(&Command::WriteOff(NodeId(2))).is_err(), "the restore is over");
}

#[test]
fn a_node_that_was_drained_is_not_awaited() {
    let mut cluster = Cluster::new(3, 4);
    cluster.map.apply(&Command::Drain(NodeId(0))).unwrap();
    cluster.replace(0, 3);
    cluster.restore(true);
    (1..4).for_each(|node| cluster.start(node));
    assert_eq!(cluster.seated(), [1, 2, 3]);
}

#[test]
fn a_start_from_before_the_restore_shows_nothing() {
    let mut cluster = Cluster::new(3, 4);
    cluster.restore(false);
    cluster.start(0);
    let late = [1, 3].map(|node| cluster.showing(node));
    (1..4).for_each(|node| cluster.start(node));
    cluster.catch_up();
    cluster.replace(0, 3);

    cluster.restore(false);
    [2, 0].into_iter().for_each(|node| cluster.start(node));
    late.iter().for_each(|command| cluster.map.apply(command).unwrap());
    let after = cluster.map.node(NodeId(1)).unwrap().incarnation;
    let unshown = cluster.map.apply(&Command::Start { node: NodeId(1), nonce: 1, after });
    assert!(unshown.unwrap_err().to_string().contains("upgrade the node"));
    cluster.waits("until s1, s3 have shown");
}

#[test]
fn a_second_restore_under_a_wrong_date_reuses_no_view() {
    let mut cluster = Cluster::new(3, 4);
    let restoration = Restoration { version: LEAP, ..Default::default() };
    let mut last = 0;
    for _ in 0..2 {
        cluster.map = cluster.backup.clone().restored(&restoration).unwrap();
        (0..4).for_each(|node| cluster.start(node));
        let view = cluster.map.shard(SHARD).unwrap().view_number;
        assert!(std::mem::replace(&mut last, view) < view);
        cluster.catch_up();
    }
}

#[test]
fn the_highest_horizon_shown_is_kept() {
    let mut cluster = Cluster::new(3, 3);
    cluster.disks[1].holdings[0].horizon = 7;
    cluster.restore(false);
    (0..3).for_each(|node| cluster.start(node));
    assert_eq!(
        (cluster.map.shard(SHARD).unwrap().horizon, cluster.map.announced_horizon()),
        (7, 7)
    );
}

#[test]
fn disks_without_views_need_the_topology_and_a_word_on_rivals() {
    let mut cluster = Cluster::new(3, 5);
    cluster.replace(0, 3);
    cluster.replace(1, 4);
    cluster.forget_views();
    cluster.restore(false);
    (0..3).for_each(|node| cluster.start(node));
    cluster.waits("s0, s1, s2 hold them on disks that have kept no views");

    cluster.restore(true);
    (0..5).for_each(|node| cluster.start(node));
    cluster.write_off(0);
    cluster.waits("some of those nodes had lost their seats");
    cluster.write_off(1);
    assert_eq!(cluster.seated(), [2, 3, 4]);
}

#[test]
fn a_muster_is_stored_with_its_map_and_kept_from_watchers() {
    let mut cluster = Cluster::new(3, 4);
    cluster.replace(0, 3);
    cluster.restore(false);
    cluster.start(1);
    let bytes = |map: &ShardMap| postcard::to_stdvec(&(map, "and more")).unwrap();
    let stored = bytes(&cluster.map);
    assert_eq!(postcard::from_bytes(&stored), Ok((cluster.map.clone(), "and more")));
    let watched = cluster.map.for_watchers();
    assert!(watched.is_restoring() && bytes(&watched).len() < stored.len());

    // A backup from the middle of a muster keeps the newest view that had been shown.
    cluster.backup = cluster.map.clone();
    cluster.restore(false);
    (0..4).for_each(|node| cluster.start(node));
    assert_eq!(cluster.seated(), [1, 2, 3]);
}
