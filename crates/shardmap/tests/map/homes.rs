//! Founding, listing, tending and closing homes (H1, H2, H7).

use quietmeter_protocol::Home;
use quietmeter_shardmap::{Founder, HomePolicy, HomeState, Mover};

use super::*;

/// A ledger, and nodes that do at once whatever the map asks of them.
struct Cluster {
    map: ShardMap,
    watched: ShardMap,
    founder: Founder,
    liveness: Liveness,
    now: Duration,
}

impl Cluster {
    fn of(nodes: usize, regions: usize) -> Self {
        let map = running(&topology(nodes, regions, 3));
        let (watched, (founder, now)) = (map.for_watchers(), Default::default());
        Self { map, watched, founder, liveness: dead([]), now }
    }

    fn apply(&mut self, command: Command) {
        self.map.apply(&command).unwrap();
        let delta = self.map.delta_since(self.watched.version());
        self.watched = self.watched.patched(delta).unwrap_or(self.watched.clone());
        assert_eq!(self.watched, self.map.for_watchers());
        let stored = postcard::to_stdvec(&self.map).unwrap();
        assert_eq!(postcard::from_bytes::<ShardMap>(&stored).unwrap(), self.map);
    }

    fn run(&mut self, seconds: u64) {
        let second = Duration::from_secs(1);
        for _ in 0..seconds {
            self.now += second;
            self.liveness.silent.values_mut().for_each(|silence| *silence += second);
            let moves = Mover::default().plan(&self.map, &self.liveness, self.now);
            let mut commands = self.founder.plan(&self.map, &self.liveness, true, self.now);
            commands.extend((!moves.is_empty()).then_some(Command::Move { moves, date: 0 }));
            for command in commands {
                self.apply(command);
                self.catch_up();
            }
        }
    }

    fn catch_up(&mut self) {
        for node in ids(&self.map) {
            if !self.liveness.silent.contains_key(&node) {
                self.apply(report(&self.map, node));
            }
        }
    }

    fn silence(&mut self, nodes: &[u32]) {
        self.liveness.silent = nodes.iter().map(|node| (NodeId(*node), Duration::ZERO)).collect();
    }

    fn add(&mut self, number: usize, region: usize) {
        self.apply(Command::Add(spec(number, region)));
        self.apply(Command::Start { node: NodeId(number as u32), nonce: 1, after: 0 });
    }

    fn open(&self) -> Vec<String> {
        self.map.home_list().open().map(|home| home.region.clone()).collect()
    }

    fn seats(&self, home: Home) -> Vec<Vec<u32>> {
        let HomeState::Open(site) = self.map.home(home) else { panic!("it has closed") };
        site.shards().map(|(_, shard)| shard.nodes().map(|node| node.0).collect()).collect()
    }
}

#[test]
fn only_regions_with_enough_nodes_get_homes_and_none_does_among_two() {
    for (nodes, regions, open) in [(9, 3, 3), (8, 3, 2), (8, 2, 0)] {
        let mut cluster = Cluster::of(nodes, regions);
        cluster.run(30);
        assert_eq!((cluster.open().len(), cluster.map.homes().count()), (open, open));
    }
}

#[test]
fn a_homes_seats_are_even_in_its_region_and_in_different_zones() {
    let mut cluster = Cluster::of(18, 3);
    let zone = |node: u32| [0, 1, 0, 2, 1, 2][node as usize / 3];
    let zones = (0..18).map(|node| (format!("store-{node}"), zone(node).to_string())).collect();
    cluster.apply(Command::SetHomes(HomePolicy { is_on: true, zones }));
    cluster.run(1);
    let seats = cluster.seats(cluster.map.home_of("r1"));
    for nodes in &seats {
        assert_eq!(BTreeSet::from_iter(nodes.iter().map(|node| zone(*node))).len(), 3);
    }
    for node in (1..18).step_by(3) {
        assert_eq!(seats.iter().filter(|nodes| nodes.contains(&node)).count(), 12);
    }
    assert_eq!(seats.len(), 24);
}

#[test]
fn a_home_is_listed_only_once_its_opening_is_kept() {
    let mut cluster = Cluster::of(9, 3);
    cluster.apply(Command::Keep(u64::MAX));
    cluster.run(1);
    assert!(cluster.map.homes().all(|(_, site)| !site.is_open()));
    cluster.apply(Command::Keep(u64::MAX));
    assert_eq!((cluster.open().len(), cluster.map.home_list_to_keep().homes.len()), (0, 3));
    assert!(cluster.map.awaits_keeping_since(0));
    cluster.apply(Command::Keep(u64::MAX));
    assert_eq!(cluster.open().len(), 3);
}

#[test]
fn a_home_outlasts_one_node_closes_without_two_and_returns_later_each_time() {
    let mut cluster = Cluster::of(9, 3);
    cluster.run(1);
    for wait in [600, 1200] {
        let home = cluster.map.home_of("r0");
        cluster.silence(&[0]);
        cluster.run(60);
        cluster.silence(&[0, 3]);
        cluster.run(9);
        assert_eq!(cluster.open().len(), 3);
        cluster.run(1);
        assert_eq!(cluster.map.home(home), HomeState::Closed);
        cluster.silence(&[]);
        cluster.run(wait);
        assert_eq!(cluster.open(), ["r1", "r2"]);
        cluster.run(1);
        assert!(cluster.map.home_of("r0") > home && cluster.open().len() == 3);
        assert!(cluster.map.shard(ShardId::at_home(home, 0)).is_none());
        assert!(cluster.map.home_list().get(home).unwrap().is_closed);
    }
    let ahead = Home::try_from(cluster.map.version() + 1).unwrap();
    assert_eq!(cluster.map.home(ahead), HomeState::Unseen);
}

#[test]
fn a_home_that_gateways_miss_closes_in_three_seconds_only_if_just_its_whole_region_is_silent() {
    let is_lost_after = |outage: u64, silent: &[u32], seconds| {
        let mut cluster = Cluster::of(9, 3);
        cluster.run(1);
        cluster.silence(&Vec::from_iter(0..9));
        cluster.run(outage);
        cluster.silence(silent);
        cluster.run(seconds);
        let Cluster { founder, map, liveness, now, .. } = &cluster;
        founder.has_lost_its_region(map, liveness, map.home_of("r0"), *now)
    };
    assert!(!is_lost_after(0, &[0, 3, 6], 2) && is_lost_after(0, &[0, 3, 6], 3));
    assert!(is_lost_after(0, &[0, 1, 3, 6], 3), "another's node watched through that region");
    for silent in [&[0, 3][..], &[1, 4, 7], &[0, 3, 6, 1, 4, 7]] {
        assert!(!is_lost_after(0, silent, 3), "{silent:?}");
    }
    assert!(!is_lost_after(5, &[0, 3, 6], 9), "after an outage, regions come back one by one");
}

#[test]
fn a_ledger_that_hears_no_region_closes_only_the_home_that_stays_silent_afterwards() {
    let mut cluster = Cluster::of(9, 3);
    cluster.run(1);
    cluster.silence(&Vec::from_iter(0..9));
    cluster.run(60);
    cluster.liveness.silent.retain(|node, _| node.0 % 3 == 0);
    cluster.run(9);
    assert_eq!(cluster.open().len(), 3);
    cluster.run(1);
    assert_eq!(cluster.open(), ["r1", "r2"]);
}

#[test]
fn a_home_closes_if_no_replica_reaches_a_majority_though_the_ledger_hears_them_all() {
    // One link is cut; all are; two nodes have stopped serving and reporting.
    for (missed, open) in [([0b010, 0b001, 0], 3), ([0b110, 0b101, 0b011], 2), ([0b110, 0, 0], 2)] {
        let mut cluster = Cluster::of(9, 3);
        cluster.run(1);
        let id = ShardId::at_home(cluster.map.home_of("r0"), 0);
        let members = cluster.map.shard(id).unwrap().view().members;
        // They repeat it in each new view.
        for (&member, misses) in members.iter().zip(missed).cycle().take(9) {
            let view = cluster.map.shard(id).unwrap().view_number;
            let shards = vec![(id, view, Outlook { misses, ..Outlook::default() })];
            cluster.apply(Command::Observe { member, shards });
        }
        cluster.run(11);
        assert_eq!(cluster.open().len(), open, "{missed:?}");
    }
}

#[test]
fn a_node_that_may_run_the_last_release_is_named_and_gets_no_seat_in_a_home() {
    let mut cluster = Cluster::of(9, 3);
    for node in ids(&cluster.map) {
        cluster.apply(Command::Measured { node, room: Room { used: 0, free: 1 << 40 } });
    }
    cluster.run(1);
    cluster.add(9, 0);
    cluster.run(20);
    assert_eq!(cluster.map.unfit_for_homes(&dead([])), [NodeId(9)].into());
    assert!(cluster.map.unfit_for_homes(&dead([9])).is_empty());
    assert!(!cluster.seats(cluster.map.home_of("r0")).concat().contains(&9));
}

#[test]
fn nodes_that_are_up_and_cannot_rejoin_close_their_home_and_nobody_can_vouch_for_it() {
    let mut cluster = Cluster::of(9, 3);
    cluster.run(1);
    let home = cluster.map.home_of("r0");
    let (shard, lost) = (ShardId::at_home(home, 0), vec![NodeId(0), NodeId(3)]);
    for node in &lost {
        let member = start(&mut cluster.map, *node);
        cluster.apply(Command::Vouch(member));
    }
    let listed = cluster.map.shard(shard).unwrap().clone();
    assert!(listed.seats.iter().all(|seat| seat.standing != Standing::Vouched));
    let refusal = cluster.map.apply(&Command::Reopen { shard, view: listed.view_number, lost });
    assert!(refusal.unwrap_err().to_string().contains("a home is closed"));
    cluster.run(11);
    assert_eq!(cluster.map.home(home), HomeState::Closed);
}

#[test]
fn a_drained_nodes_seats_stay_in_the_region_or_else_the_home_closes() {
    let mut cluster = Cluster::of(9, 3);
    cluster.run(1);
    let home = cluster.map.home_of("r0");
    cluster.add(9, 0);
    cluster.run(20);
    assert_eq!(cluster.seats(home).iter().filter(|nodes| nodes.contains(&9)).count(), 9);
    cluster.apply(Command::Drain(NodeId(0)));
    cluster.run(20);
    assert_eq!(BTreeSet::from_iter(cluster.seats(home).concat()), [3, 6, 9].into());
    cluster.apply(Command::Drain(NodeId(3)));
    cluster.run(20);
    assert_eq!(cluster.open(), ["r1", "r2"]);
    assert_eq!(cluster.map.shards_of(NodeId(3)).count(), 0);
}

#[test]
fn a_new_node_gets_its_share_of_a_home_in_one_plan_and_no_seat_moves_twice() {
    for (zones, share) in [([0, 0, 0, 0], 9), ([0, 1, 0, 2], 12)] {
        let mut cluster = Cluster::of(9, 3);
        cluster.run(1);
        let zones = [0, 3, 6, 9].map(|it| (format!("store-{it}"), zones[it / 3].to_string()));
        cluster.apply(Command::SetHomes(HomePolicy { is_on: true, zones: zones.into() }));
        let home = cluster.map.home_of("r0");
        assert_eq!(cluster.watched.homes_overloading(NodeId(0)), []);
        cluster.add(9, 0);
        assert_eq!(cluster.watched.homes_overloading(NodeId(0)), [home]);

        let mut seats = cluster.seats(home);
        let mut moves = Mover::default().plan(&cluster.map, &cluster.liveness, cluster.now);
        moves.retain(|it| it.shard.home() == home);
        assert_eq!(moves.len(), share);
        for (at, nodes) in (0..).zip(&mut seats) {
            for step in moves.iter().filter(|it| it.shard == ShardId::at_home(home, at)) {
                *nodes.iter_mut().find(|it| **it == step.from.0).unwrap() = 9;
            }
        }
        cluster.run(20);
        assert_eq!(cluster.seats(home), seats);
    }
}

#[test]
fn an_outgrown_home_gets_a_successor_and_closes_two_epochs_later() {
    let mut cluster = Cluster::of(9, 3);
    cluster.run(1);
    let old = cluster.map.home_of("r0");
    (9..18).for_each(|number| cluster.add(number, 0));
    cluster.run(601);
    let new = cluster.map.home_list().open().next().unwrap().name;
    assert_eq!((cluster.seats(old).len(), cluster.seats(new).len()), (12, 48));
    for (horizon, is_closed) in [(1, false), (2, true)] {
        cluster.apply(Command::AnnounceHomeHorizon(horizon));
        cluster.run(1);
        assert_eq!(cluster.map.home(old) == HomeState::Closed, is_closed);
    }
    assert_eq!((cluster.open().len(), cluster.map.announced_horizon()), (3, 0));
}

#[test]
fn a_restore_closes_every_home_and_the_keepers_bring_back_the_later_names() {
    let mut cluster = Cluster::of(9, 3);
    cluster.run(1);
    let mut backup = cluster.map.clone();
    backup.apply(&Command::Keep(u64::MAX)).unwrap();
    cluster.apply(Command::FoundHome { region: "r0".into(), after: cluster.map.home_of("r0") });
    cluster.catch_up();
    let kept = cluster.map.home_list_to_keep();
    // As if the date were wrong.
    let restoration = Restoration { version: backup.version() + 1, ..Restoration::default() };
    let mut map = backup.restored(&restoration).unwrap();
    map.apply(&Command::RecallHomes(kept.clone())).unwrap();
    let list = map.home_list();
    assert!(list.number > kept.number && list.homes.len() == 4 && list.open().count() == 0);
    assert!(kept.homes.iter().all(|home| map.home(home.name) == HomeState::Closed));
}

#[test]
fn a_home_opens_beside_nodes_that_have_long_been_dead() {
    let mut cluster = Cluster::of(15, 3);
    cluster.silence(&[10, 13]);
    cluster.run(40);
    assert_eq!(cluster.open(), ["r0", "r1", "r2"]);
}

#[test]
fn a_home_on_full_disks_closes_unless_all_are_full_and_returns_once_they_have_room() {
    let mut cluster = Cluster::of(9, 3);
    let mut open_after = |seconds, full: &[u32]| {
        for node in 0..9 {
            let free = if full.contains(&node) { 0 } else { 1 << 40 };
            let room = quietmeter_shardmap::Room { used: 1 << 20, free };
            cluster.apply(Command::Measured { node: NodeId(node), room });
        }
        cluster.run(seconds);
        cluster.open().len()
    };
    assert_eq!(open_after(60, &[0]), 3);
    assert_eq!(open_after(60, &Vec::from_iter(0..9)), 3);
    assert_eq!(open_after(11, &[0, 3]), 2);
    assert!((0..700).all(|_| open_after(1, &[0, 3]) == 2));
    assert_eq!(open_after(601, &[]), 3);
}
