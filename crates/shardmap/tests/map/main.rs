//! The map's rules, its placement and its controller, through the public interface.

mod homes;
mod released;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proptest::prelude::*;
use quietmeter_protocol::{Element, Nullifier, Sector};
use quietmeter_shardmap::{
    Command, Layout, Liveness, Member, Move, NodeId, NodeSpec, Outlook, Refusal, Restoration, Room,
    RoundTrip, Severity, Shard, ShardId, ShardMap, Standing, Step, StoreKey, Topology, concerns,
    is_healthy, majority, plan, progress,
};

const FIRST: ShardId = ShardId(0);

/// Two regions on each of three continents.
const MILLIS: [[u32; 6]; 6] = [
    [0, 65, 80, 90, 150, 220],
    [65, 0, 130, 145, 100, 170],
    [80, 130, 0, 25, 205, 175],
    [90, 145, 25, 0, 225, 160],
    [150, 100, 205, 225, 0, 70],
    [220, 170, 175, 160, 70, 0],
];

fn spec(number: usize, region: usize) -> NodeSpec {
    NodeSpec {
        name: format!("store-{number}"),
        region: format!("r{region}"),
        address: "a:1".into(),
    }
}

fn topology(nodes: usize, regions: usize, replicas: u8) -> Topology {
    let nodes = (0..nodes).map(|number| spec(number, number % regions)).collect();
    Topology { nodes, replicas, shards: None, round_trips: Vec::new() }
}

fn current(map: &ShardMap, node: NodeId) -> Member {
    Member { node, incarnation: map.node(node).unwrap().incarnation }
}

fn start(map: &mut ShardMap, node: NodeId) -> Member {
    let (nonce, after) = (map.version(), current(map, node).incarnation);
    map.apply(&Command::Start { node, nonce, after }).unwrap();
    map.started(node, nonce).unwrap()
}

fn report(map: &ShardMap, node: NodeId) -> Command {
    let shards = map.shards_of(node).map(|(id, shard)| (id, shard.view_number)).collect();
    Command::CaughtUp { member: current(map, node), shards }
}

fn catch_up(map: &mut ShardMap, node: NodeId) {
    map.apply(&report(map, node)).unwrap();
}

fn ids(map: &ShardMap) -> Vec<NodeId> {
    map.nodes().map(|(id, _)| id).collect()
}

fn running(topology: &Topology) -> ShardMap {
    let mut map = ShardMap::found(topology).unwrap();
    for node in ids(&map) {
        start(&mut map, node);
        catch_up(&mut map, node);
    }
    map
}

fn first(map: &ShardMap) -> &Shard {
    map.shard(FIRST).unwrap()
}

fn dead(nodes: impl IntoIterator<Item = u32>) -> Liveness {
    let replace_after = Duration::from_secs(300);
    let silent = nodes.into_iter().map(|node| (NodeId(node), replace_after)).collect();
    Liveness { silent, replace_after }
}

/// Runs the controller until it rests, and returns how many seats it moved.
fn settle(map: &mut ShardMap, liveness: &Liveness) -> usize {
    let mut moved = 0;
    loop {
        let moves = plan(map, liveness);
        if moves.is_empty() {
            return moved;
        }
        moves.iter().for_each(|step| map.apply(&step.command()).unwrap());
        for step in &moves {
            let Move { step: Step::Replace, to, .. } = step else {
                panic!("{step:?} is not a move")
            };
            catch_up(map, *to);
        }
        moved += moves.len();
        assert!(moved < 10_000, "the controller never rests");
    }
}

fn regions(map: &ShardMap, shard: &Shard) -> Vec<usize> {
    shard.nodes().map(|id| map.node(id).unwrap().spec.region[1..].parse().unwrap()).collect()
}

fn most_in_one_region(map: &ShardMap) -> usize {
    let most = |regions: Vec<usize>| {
        regions.iter().map(|one| regions.iter().filter(|other| *other == one).count()).max()
    };
    map.shards().filter_map(|(_, shard)| most(regions(map, shard))).max().unwrap()
}

fn spread(loads: &[usize]) -> usize {
    loads.iter().max().unwrap() - loads.iter().min().unwrap()
}

#[test]
fn a_shard_is_founded_once_whatever_crashes() {
    let mut map = ShardMap::found(&topology(3, 3, 3)).unwrap();
    for node in [NodeId(0), NodeId(1)] {
        start(&mut map, node);
        catch_up(&mut map, node);
    }
    let late = report(&map, NodeId(0));
    start(&mut map, NodeId(0));
    start(&mut map, NodeId(2));
    catch_up(&mut map, NodeId(2));
    assert_eq!(map.apply(&late), Err(Refusal::Superseded));
    assert!(!first(&map).open, "the restarted founder may have lost its disk");
    assert_eq!(first(&map).seat_of(NodeId(0)).unwrap().standing, Standing::Founding);

    catch_up(&mut map, NodeId(0));
    assert!(first(&map).open);
    for node in ids(&map) {
        start(&mut map, node);
    }
    assert!(first(&map).seats.iter().all(|seat| seat.standing == Standing::Rejoining));
}

#[test]
fn a_late_start_ousts_nobody() {
    let mut map = running(&topology(3, 3, 3));
    let before = map.clone();
    map.apply(&Command::Start { node: NodeId(0), nonce: 99, after: 0 }).unwrap();
    assert_eq!(map, before);
}

#[test]
fn a_seat_moves_only_while_the_others_are_caught_up() {
    let mut map = running(&topology(5, 5, 3));
    let seated: Vec<NodeId> = first(&map).nodes().collect();
    let spare: Vec<NodeId> = ids(&map).into_iter().filter(|id| !seated.contains(id)).collect();
    let replace = |from, to| Command::Replace { shard: FIRST, from, to };

    start(&mut map, seated[0]);
    assert_eq!(map.apply(&replace(seated[1], spare[0])), Err(Refusal::OverBudget(FIRST)));
    let from_its_first_stay = report(&map, seated[0]);
    map.apply(&replace(seated[0], spare[0])).unwrap();
    assert_eq!(map.apply(&replace(seated[1], spare[1])), Err(Refusal::OverBudget(FIRST)));

    map.apply(&replace(spare[0], seated[0])).unwrap();
    map.apply(&from_its_first_stay).unwrap();
    assert_eq!(first(&map).seat_of(seated[0]).unwrap().standing, Standing::Copying);
}

#[test]
fn the_horizon_rises_when_a_majority_has_closed_in_one_view() {
    let mut map = running(&topology(3, 3, 3));
    let close = |map: &mut ShardMap, node, view, horizon| {
        let member = current(map, NodeId(node));
        map.apply(&Command::Closed { member, shards: vec![(FIRST, view, horizon)] }).unwrap();
        first(map).horizon
    };
    let old = first(&map).view_number;
    map.apply(&Command::AnnounceHorizon(5)).unwrap();
    assert_eq!(close(&mut map, 0, old, 5), 0);
    assert_eq!(close(&mut map, 1, old, 6), 0, "6 was never announced");

    let new = start(&mut map, NodeId(2)).incarnation;
    assert_eq!(close(&mut map, 1, new, 5), 0, "node 0 closed in the view before");
    assert_eq!(close(&mut map, 0, old, 5), 0);
    assert_eq!(close(&mut map, 0, new, 4), 4);
    assert_eq!(close(&mut map, 2, new, 5), 5);
    start(&mut map, NodeId(0));
    assert_eq!(first(&map).horizon, 5);
}

#[test]
fn a_restored_map_names_no_running_process_and_founds_nothing() {
    let backup = ShardMap::found(&topology(3, 3, 3)).unwrap();
    let map = backup.restored(&Restoration { version: 1 << 32, ..Default::default() }).unwrap();
    assert!(map.nodes().all(|(_, node)| node.incarnation == 1 << 32));
    assert!(map.shards().all(|(_, shard)| shard.open && !shard.has_view()));
}

#[test]
fn no_seat_is_benched_until_all_its_shards_nodes_heed_that() {
    let mut map = running(&topology(3, 3, 3));
    for (seat, is_benched) in [(0, false), (1, false), (2, false), (0, false), (1, true)] {
        let (member, view) = (first(&map).seats[seat].member, first(&map).view_number);
        let shards = vec![(FIRST, view, Outlook { misses: 0b100, ..Outlook::default() })];
        map.apply(&Command::Observe { member, shards }).unwrap();
        assert_eq!(first(&map).has_benched(), is_benched);
    }
}

#[test]
fn placement_is_even_and_survives_a_region() {
    for (nodes, regions) in [(5, 5), (6, 3), (7, 7), (30, 3), (50, 4), (300, 6)] {
        for replicas in [3, 5] {
            let mut map = running(&topology(nodes, regions, replicas));
            let case = format!("{nodes} nodes, {regions} regions, {replicas} replicas");
            assert!(most_in_one_region(&map) < majority(replicas.into()), "{case}");
            settle(&mut map, &dead([]));
            assert!(spread(&map.loads()) <= 1, "{case}: {:?}", map.loads());
            assert_eq!(concerns(&map, &dead([])), [], "{case}");
        }
    }
}

#[test]
fn round_trips_bring_majorities_nearer_at_the_same_loads() {
    let mean_wait = |map: &ShardMap| {
        let waits = map.shards().flat_map(|(_, shard)| {
            MILLIS.map(|from| {
                let mut trips: Vec<u32> = regions(map, shard).iter().map(|to| from[*to]).collect();
                trips.sort_unstable();
                trips[1]
            })
        });
        f64::from(waits.sum::<u32>()) / f64::from(6 * map.shard_count())
    };
    let mut topology = topology(300, 6, 3);
    let blind = ShardMap::found(&topology).unwrap();
    let trip = |a: usize, b: usize| RoundTrip {
        between: [a, b].map(|region| format!("r{region}")),
        millis: MILLIS[a][b],
    };
    topology.round_trips = (0..6).flat_map(|a| (0..a).map(move |b| trip(a, b))).collect();
    let informed = ShardMap::found(&topology).unwrap();
    println!("mean wait: {:.1} ms, from {:.1} ms", mean_wait(&informed), mean_wait(&blind));
    assert!(mean_wait(&informed) < mean_wait(&blind));
    assert_eq!((informed.loads(), most_in_one_region(&informed)), (blind.loads(), 1));
}

#[test]
fn a_dead_node_is_replaced_but_a_lost_region_is_waited_for() {
    let mut map = running(&topology(60, 6, 3));
    let region = dead((0..60).step_by(6));
    assert_eq!(plan(&map, &region), []);
    assert!(concerns(&map, &region)[0].advice.contains("too many are down"));

    let briefly = Liveness { replace_after: Duration::MAX, ..dead([7]) };
    assert_eq!(plan(&map, &briefly), []);
    assert!(!is_healthy(&map, &briefly));
    assert_eq!(settle(&mut map, &dead([7])), 12);
    assert!(is_healthy(&map, &dead([7])) && most_in_one_region(&map) == 1);

    assert!(settle(&mut map, &dead([])) > 0, "the node takes seats again when it returns");
    assert!(spread(&map.loads()) <= 2);
}

#[test]
fn added_nodes_fill_and_drained_nodes_empty() {
    let mut map = running(&topology(3, 1, 3));
    assert!(matches!(map.apply(&Command::Drain(NodeId(0))), Err(Refusal::Invalid(_))));
    assert_eq!(concerns(&map, &dead([]))[0].severity, Severity::Note);
    for number in 3..7 {
        map.apply(&Command::Add(spec(number, 1 + number % 2))).unwrap();
        assert_eq!(plan(&map, &dead([])).len().min(1), usize::from(number > 3));
        start(&mut map, NodeId(number as u32));
    }
    map.apply(&Command::Drain(NodeId(0))).unwrap();
    settle(&mut map, &dead([]));
    assert_eq!(map.loads(), [0, 6, 6, 6, 6, 6, 6]);
    assert_eq!(most_in_one_region(&map), 1);
}

#[test]
fn after_a_power_cut_four_of_five_are_told_to_vouch_until_a_majority_votes() {
    let mut map = running(&topology(5, 5, 5));
    let members: Vec<Member> = (1..5).map(|node| start(&mut map, NodeId(node))).collect();
    for member in &members[..3] {
        let worst = concerns(&map, &dead([0])).remove(0);
        assert!(worst.problem.contains("cannot rejoin") && worst.advice.contains("vouch"));
        assert!(worst.problem.contains(&format!("store-{}", member.node)), "{worst:?}");
        catch_up(&mut map, member.node);
    }
    assert_eq!(concerns(&map, &dead([0]))[0].severity, Severity::Degraded);
}

#[test]
fn a_restart_beside_a_dead_node_asks_for_a_vouch() {
    let mut map = running(&topology(3, 3, 3));
    let member = start(&mut map, NodeId(1));
    let worst = concerns(&map, &dead([0])).remove(0);
    assert_eq!(worst.severity, Severity::Refusing);
    assert!(worst.problem.contains("store-1") && worst.advice.contains("vouch"), "{worst:?}");

    map.apply(&Command::Vouch(member)).unwrap();
    assert_eq!(first(&map).seat_of(NodeId(1)).unwrap().standing, Standing::Vouched);
    start(&mut map, NodeId(1));
    assert_eq!(first(&map).seat_of(NodeId(1)).unwrap().standing, Standing::Rejoining);
    assert_eq!(map.apply(&Command::Vouch(member)), Err(Refusal::Superseded));
}

#[test]
fn a_bad_topology_names_its_cause() {
    let twice = Topology { nodes: vec![spec(0, 0); 3], ..topology(3, 3, 3) };
    let none = Topology { shards: Some(0), ..topology(3, 3, 3) };
    let cases = [(topology(2, 2, 3), "at least 3"), (topology(4, 4, 4), "3 or 5")];
    for (topology, cause) in cases.into_iter().chain([(twice, "store-0"), (none, "shards")]) {
        assert!(ShardMap::found(&topology).unwrap_err().to_string().contains(cause));
    }
}

#[test]
fn the_key_spreads_chosen_nullifiers_evenly() {
    let shards = |key: u8| {
        let key = StoreKey::new(&[key; 32]);
        (0..12_000).map(move |n| key.shard_of(&Nullifier(Element::from(n << 20)), Layout::of(12)))
    };
    let mut counts = [0; 12];
    shards(1).for_each(|shard| counts[shard.0 as usize] += 1);
    assert!(spread(&counts) < 200, "{counts:?}");
    assert!(shards(1).ne(shards(2)));
}

/// The nodes that a gateway writes to, on average, when it is sent one of eight runs of sectors.
fn nodes_per_run(map: &ShardMap) -> usize {
    let key = StoreKey::new(&[1; 32]);
    let mut reached = BTreeSet::new();
    for nullifier in (0..20_000).map(|n| Nullifier(Element::from(n << 10))) {
        let shard = map.shard(key.shard_of(&nullifier, map.layout())).unwrap();
        reached.extend(shard.nodes().map(|node| (nullifier.sector().run_among(8), node)));
    }
    reached.len() / 8
}

#[test]
fn a_run_of_sectors_stays_on_few_nodes_through_repairs_and_growth() {
    let mut map = running(&topology(204, 6, 3));
    let founded = nodes_per_run(&map);
    for (number, lost) in (204..224).zip((0..).step_by(7)) {
        settle(&mut map, &dead([lost]));
        map.apply(&Command::Drain(NodeId(lost))).unwrap();
        map.apply(&Command::Add(spec(number, lost as usize % 6))).unwrap();
        start(&mut map, NodeId(number as u32));
        settle(&mut map, &dead([]));
    }
    let repaired = nodes_per_run(&map);
    for number in 224..428 {
        map.apply(&Command::Add(spec(number, number % 6))).unwrap();
        start(&mut map, NodeId(number as u32));
    }
    let moves = settle(&mut map, &dead([]));
    let doubled = nodes_per_run(&map);
    println!("{founded} nodes, {repaired} after repairs, {doubled} after {moves} moves to double");
    // An eighth of the nodes would be 26, and then 51.
    assert!(founded <= 32 && repaired <= 45 && doubled <= 90);
}

#[test]
fn sectors_load_shards_evenly_and_one_sector_is_spread_over_a_whole_cell() {
    let key = StoreKey::new(&[1; 32]);
    for shards in [12, 25, 100, 816, 2_000] {
        let mut counts = vec![0; shards as usize];
        let mut of_sector = vec![BTreeSet::new(); Sector::COUNT];
        for nullifier in (0..1000 * u64::from(shards)).map(|n| Nullifier(Element::from(n << 10))) {
            let shard = key.shard_of(&nullifier, Layout::of(shards));
            counts[shard.0 as usize] += 1;
            of_sector[nullifier.sector().number()].insert(shard);
        }
        assert!(counts.iter().all(|count| (860..1140).contains(count)), "{shards} shards");
        assert!(of_sector.iter().all(|reached| reached.len() >= 12), "{shards} shards");
    }
}

#[test]
fn a_build_that_knows_no_cells_reads_only_maps_with_one() {
    // How a map began in format 1: its version, then the announced horizon.
    type Format1 = (u64, u32);
    let encoded = |nodes| {
        let mut map = ShardMap::found(&topology(nodes, 3, 3)).unwrap();
        map.apply(&Command::AnnounceHorizon(u32::MAX)).unwrap();
        let bytes = postcard::to_stdvec(&map).unwrap();
        assert_eq!(postcard::from_bytes::<ShardMap>(&bytes).unwrap(), map);
        (map.layout().cells, postcard::from_bytes::<Format1>(&bytes).ok().map(|(_, next)| next))
    };
    assert_eq!([3, 6, 204].map(encoded), [(1, Some(u32::MAX)), (2, None), (64, None)]);
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(7),
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_commands_keep_the_rules(
        replicas in prop_oneof![Just(3u8), Just(5)],
        steps in prop::collection::vec((0..9u8, 0..7u32, 0..7u32, 0..3u32), 0..200),
    ) {
        let topology = Topology { shards: Some(3), ..topology(7, 3, replicas) };
        let mut map = ShardMap::found(&topology).unwrap();
        let (mut copy, mut sent) = (map.clone(), vec![Command::AnnounceHorizon(0)]);
        let mut views = BTreeMap::new();
        for (kind, node, other, shard) in steps {
            let (node, shard) = (NodeId(node), ShardId(shard.into()));
            let (member, view) = (current(&map, node), map.shard(shard).unwrap().view_number);
            let command = match kind {
                0 => Command::Start { node, nonce: map.version(), after: member.incarnation },
                1..=3 => report(&map, node),
                4 => Command::Replace { shard, from: node, to: NodeId(other) },
                5 => Command::AnnounceHorizon(other),
                6 => Command::Closed { member, shards: vec![(shard, view, other)] },
                7 => Command::Vouch(member),
                _ => sent[(node.0 * 7 + other) as usize % sent.len()].clone(),
            };
            let before = map.clone();
            if map.apply(&command).is_err() || map.version() == before.version() {
                prop_assert_eq!(&map, &before);
            }
            sent.push(command);

            for ((id, now), (_, was)) in map.shards().zip(before.shards()) {
                prop_assert!(now.view_number >= was.view_number && now.open >= was.open);
                prop_assert!((was.horizon..=map.announced_horizon()).contains(&now.horizon));
                let named = views.entry((id, now.view_number)).or_insert_with(|| now.view());
                prop_assert_eq!(&*named, &now.view());
                prop_assert_eq!(now.nodes().collect::<BTreeSet<_>>().len(), usize::from(replicas));
                let count = |standing| now.seats.iter().filter(|s| s.standing == standing).count();
                prop_assert!(count(Standing::Copying) <= 1);
                prop_assert!(!now.open || count(Standing::Founding) == 0);
            }
            if other == 0 && let Some(patched) = copy.patched(map.delta_since(copy.version())) {
                copy = patched;
                prop_assert_eq!(&copy, &map);
            }
        }
    }
}

fn measure(map: &mut ShardMap, node: u32, free: u64) {
    let used = map.loads()[node as usize] as u64 * 100;
    map.apply(&Command::Measured { node: NodeId(node), room: Room { used, free } }).unwrap();
}

#[test]
fn a_full_disk_takes_no_seat_and_gives_some_up() {
    let mut map = running(&Topology { shards: Some(12), ..topology(6, 1, 3) });
    (0..6).for_each(|node| measure(&mut map, node, if node == 0 { 120 } else { 10_000 }));
    settle(&mut map, &dead([1]));
    assert_eq!(map.loads()[..2], [6, 0]);

    measure(&mut map, 0, 0);
    let shed = plan(&map, &dead([1]));
    assert!(shed.len() == 1 && shed[0].from == NodeId(0), "{shed:?}");
    assert!(concerns(&map, &dead([1])).iter().any(|it| it.problem.starts_with("too full")));
}

#[test]
fn a_node_in_maintenance_keeps_its_seats_and_a_pause_holds_back_all_but_a_dead_nodes() {
    let (mut map, node) = (running(&Topology { shards: Some(12), ..topology(6, 1, 3) }), NodeId(1));
    map.apply(&Command::Maintain { node, is_on: true }).unwrap();
    assert_eq!(settle(&mut map, &dead([1])), 0);
    for command in
        [Command::Maintain { node, is_on: false }, Command::Pause(true), Command::Drain(NodeId(2))]
    {
        map.apply(&command).unwrap();
    }
    settle(&mut map, &dead([1]));
    assert_eq!(map.loads()[1..3], [0, 6]);
    map.apply(&Command::Pause(false)).unwrap();
    settle(&mut map, &dead([1]));
    assert_eq!(map.loads()[2], 0);
}

#[test]
fn one_slow_copy_holds_up_no_other_move() {
    let mut map = running(&Topology { shards: Some(24), ..topology(6, 1, 3) });
    settle(&mut map, &dead([0]));
    let first = plan(&map, &Liveness::default())[0];
    map.apply(&Command::Move { moves: vec![first], date: 1_000 }).unwrap();
    map.apply(&Command::Move { moves: plan(&map, &Liveness::default()), date: 1_060 }).unwrap();
    let progress = progress(&map, &Liveness::default());
    assert_eq!(map.loads()[0], 2);
    let problem = progress.unwrap().problem;
    assert!(
        problem.ends_with("10; 2 have moved, and at that rate it takes 5 min more"),
        "{problem}"
    );
}
