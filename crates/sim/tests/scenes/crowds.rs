//! A store that is offered more than it can carry, and one with very many calls to sweep, in virtual time.

use std::collections::VecDeque;
use std::sync::Arc;

use quietmeter_protocol::Money;
use quietmeter_shardmap::{NodeId, ShardId};
use quietmeter_sim::Dice;
use quietmeter_store_core::limits::REFUNDED_WITHIN;
use quietmeter_store_core::{
    Coordinator, Effect, Outcome, Output, Question, ReplicaAnswer, Reply, Request, Slot, Tag, Tick,
};

use crate::stage::{Stage, proof, slot};

/// Calls a second. Each is six messages, shared among three nodes.
const CAPACITY: u64 = 2000;
const MESSAGES_A_TICK: usize = 4;
const SHARDS: u32 = 12;
const SECONDS: usize = 40;
const RUSH: std::ops::Range<usize> = 4..34;

/// The coordinators are the production ones. Nodes read their messages in order, and say yes to everything.
#[derive(Clone, Copy)]
struct Scene {
    gateways: usize,
    /// Calls a second, at each tick.
    offered: fn(Tick) -> u64,
    /// Whether a node runs at a tick, and how many times faster than usual.
    works: fn(usize, Tick) -> bool,
    speed: usize,
    /// From reading a question until its answer is back.
    sync: fn(Tick) -> Tick,
    /// When the first node dies.
    loss: Tick,
}

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    served: u64,
    refused: u64,
    failed: u64,
    /// Of the calls that began in it.
    slowest: Tick,
}

const CALM: Scene = Scene {
    gateways: 3,
    offered: |_| CAPACITY / 2,
    works: |_, _| true,
    speed: 1,
    sync: |_| 5,
    loss: Tick::MAX,
};

fn rush<const TENTHS: u64>(now: Tick) -> u64 {
    if RUSH.contains(&(now as usize / 1000)) { CAPACITY * TENTHS / 10 } else { CAPACITY / 2 }
}

impl Scene {
    fn run(self) -> Vec<Second> {
        let (mut stage, mut dice) = (Stage::with_shards(3, 0, SHARDS), Dice::new(1));
        let view = stage.ask(0, 0, Question::LookUp(0..=0)).view;
        let map = Arc::new(stage.map.clone());
        let gateway = |_| Coordinator::new(dice.seed(), map.clone());
        let mut gateways = Vec::from_iter((0..self.gateways).map(gateway));
        let mut unread: [VecDeque<(usize, Option<Tag>)>; 3] = Default::default();
        let mut answers: [VecDeque<(Tick, usize, Tag)>; 3] = Default::default();
        let (mut seconds, mut began, mut owed) = (vec![Second::default(); SECONDS], vec![], 0);
        let mut slowest = [0; SECONDS];
        for now in 0..SECONDS as Tick * 1000 {
            let second = &mut seconds[now as usize / 1000];
            owed += (self.offered)(now);
            for _ in 0..owed / 1000 {
                let (job, shard) =
                    (began.len() as u64, ShardId(dice.below(SHARDS as usize) as u64));
                let gateway = &mut gateways[dice.below(self.gateways)];
                if gateway.crowds().bar(map.shard(shard).unwrap()) {
                    second.refused += 1;
                } else {
                    began.push(now);
                    gateway.claim(now, job, Slot { shard, ..slot(job) }, proof(job));
                }
            }
            owed %= 1000;
            for (node, (unread, answers)) in unread.iter_mut().zip(&mut answers).enumerate() {
                let read = usize::from((self.works)(node, now) && (node > 0 || now < self.loss))
                    * self.speed
                    * MESSAGES_A_TICK;
                let asked = unread.drain(..read.min(unread.len()));
                let due = now + (self.sync)(now);
                answers.extend(asked.filter_map(|(from, tag)| Some((due, from, tag?))));
                while let Some((_, to, tag)) = answers.pop_front_if(|it| read > 0 && it.0 <= now) {
                    let reply = Reply { tag, view, answer: ReplicaAnswer::Yes };
                    gateways[to].on_reply(now, NodeId(node as u32), reply);
                }
            }
            for (from, gateway) in gateways.iter_mut().enumerate() {
                (now == self.loss).then(|| gateway.on_link(now, NodeId(0), None));
                gateway.tick(now);
                for effect in Vec::from_iter(gateway.effects()) {
                    match effect {
                        Effect::Send { to, request, .. } => match request {
                            Request::Ask { tag, .. } => {
                                unread[to.0 as usize].push_back((from, Some(tag)))
                            }
                            Request::Decided { .. } | Request::Release { .. } => {
                                unread[to.0 as usize].push_back((from, None))
                            }
                            _ => {}
                        },
                        Effect::Done { job, outcome: Outcome::Won(permit) } => {
                            gateway.settle(now, job, permit, Money::ZERO, 0)
                        }
                        Effect::Done { job, outcome: Outcome::Settled(_) } => {
                            second.served += 1;
                            let began = began[job as usize];
                            let its_own = &mut slowest[began as usize / 1000];
                            *its_own = (now - began).max(*its_own);
                        }
                        Effect::Done { .. } => second.failed += 1,
                    }
                }
            }
        }
        seconds.into_iter().zip(slowest).map(|(it, slowest)| Second { slowest, ..it }).collect()
    }
}

fn sum(seconds: &[Second], count: fn(&Second) -> u64) -> u64 {
    seconds.iter().map(count).sum()
}

fn served_in_the_rush(seconds: &[Second]) -> u64 {
    sum(&seconds[RUSH], |it| it.served) / RUSH.len() as u64
}

#[test]
fn past_its_capacity_the_store_serves_most_of_it_and_is_soon_prompt_again() {
    let loads: [fn(Tick) -> u64; 4] = [rush::<12>, rush::<20>, rush::<50>, rush::<100>];
    for (load, offered) in loads.into_iter().enumerate() {
        for (gateways, sync) in [(1, CALM.sync), (12, CALM.sync), (3, |_| 200)] {
            let seconds = Scene { gateways, offered, sync, ..CALM }.run();
            let case = format!("load {load}, {gateways} gateways: {seconds:?}");
            assert!(served_in_the_rush(&seconds) > CAPACITY * 8 / 10, "{case}");
            let is_prompt = |it: &Second| it.refused == 0 && it.slowest < 2 * sync(0) + 250;
            assert!(seconds[RUSH.end + 3..].iter().all(is_prompt), "{case}");
            assert_eq!(sum(&seconds, |it| it.failed), 0, "{case}");
        }
    }
}

/// Known issue. What comes before the limit is in force is served late, and in waves.
#[test]
#[should_panic(expected = "a second of the rush served too little")]
fn so_it_does_in_every_second_of_a_sudden_rush() {
    let seconds = Scene { offered: rush::<50>, ..CALM }.run();
    let least = seconds[RUSH].iter().map(|it| it.served).min();
    assert!(least > Some(CAPACITY * 8 / 10), "a second of the rush served too little: {least:?}");
}

#[test]
fn so_it_does_when_a_node_dies_at_the_peak() {
    let seconds = Scene { offered: rush::<50>, loss: 12_000, ..CALM }.run();
    assert!(served_in_the_rush(&seconds) > CAPACITY * 2 / 3 * 8 / 10, "{seconds:?}");
    assert_eq!(sum(&seconds, |it| it.failed), 0, "{seconds:?}");
    assert_eq!(sum(&seconds[RUSH.end + 3..], |it| it.refused), 0, "{seconds:?}");
}

/// Each node runs for a few milliseconds now and then, so even a short queue takes long.
#[test]
fn so_it_does_on_starved_cores() {
    let works =
        |node, now| Dice::new(3 * (now / 160) + node as u64).below(40) as Tick == now / 4 % 40;
    let seconds = Scene { offered: rush::<50>, works, speed: 40, ..CALM }.run();
    assert!(served_in_the_rush(&seconds) > CAPACITY * 8 / 10, "{seconds:?}");
}

/// One sync follows another, each of about so long. A question waits for the first that begins after it.
fn slow_disk<const SYNC: Tick>(now: Tick) -> Tick {
    let end = |sync: Tick| sync * SYNC + Dice::new(sync).below(SYNC as usize / 5) as Tick;
    let next = (now / SYNC..).find(|sync| end(*sync) > now).unwrap();
    if now < 3000 { 5 } else { end(next + 1) - now }
}

#[test]
fn slow_disks_make_calls_slow_and_get_none_refused_even_after_a_rush() {
    let disks: [fn(Tick) -> Tick; 3] = [slow_disk::<480>, slow_disk::<600>, slow_disk::<900>];
    for sync in disks {
        let seconds = Scene { gateways: 1, offered: |_| 150, sync, ..CALM }.run();
        assert_eq!(sum(&seconds, |it| it.refused + it.failed), 0, "{seconds:?}");
        let offered = |now| if (4000..10_000).contains(&now) { 2 * CAPACITY } else { 500 };
        let seconds = Scene { gateways: 1, offered, sync, ..CALM }.run();
        assert_eq!(sum(&seconds[20..], |it| it.refused + it.failed), 0, "{seconds:?}");
    }
}

#[test]
fn nothing_is_refused_below_capacity() {
    let scenes = [
        Scene { offered: |now| if now % 2000 < 200 { CAPACITY * 3 } else { CAPACITY / 3 }, ..CALM },
        Scene { works: |_, now| now % 12_000 < 10_000, ..CALM },
        Scene { works: |node, now| (now + 70 * node as Tick) % 400 < 320, ..CALM },
        Scene { works: |node, now| node > 0 || now % 10 == 0, ..CALM },
        Scene { sync: |now| if now < 5000 { 5 } else { 700 }, gateways: 1, ..CALM },
        Scene {
            sync: |_| 400,
            offered: |now| if now < 5000 { 20 } else { CAPACITY * 6 / 10 },
            gateways: 1,
            ..CALM
        },
    ];
    for (number, scene) in scenes.into_iter().enumerate() {
        let seconds = scene.run();
        assert_eq!(sum(&seconds, |it| it.refused + it.failed), 0, "{number}: {seconds:?}");
    }
}

#[test]
fn a_dead_gateways_many_calls_are_refunded_in_time_by_distant_seats() {
    const ONE_WAY: Tick = 70;
    let mut stage = Stage::with_shards(3, 0, SHARDS);
    let died = stage.now;
    for job in 0..50_000 {
        let slot = Slot { shard: ShardId(job % u64::from(SHARDS)), ..slot(job) };
        for pid in 0..3 {
            let claim = Request::Ask { tag: job, slot, question: Question::Claim(proof(job)) };
            stage.node(pid).on_request(died, 0, claim);
        }
        (job % 1000 == 0).then(|| (0..3).for_each(|pid| drop(stage.outputs(pid))));
    }
    let mut on_their_way = VecDeque::new();
    for now in (died..died + REFUNDED_WITHIN).step_by(10) {
        stage.now = now;
        while let Some((_, from, to, message)) =
            on_their_way.pop_front_if(|it: &mut (_, _, _, _)| it.0 <= now)
        {
            stage.node(to).on_peer(now, NodeId(from), message);
        }
        for pid in 0..3 {
            stage.node(pid).tick(now);
            for output in stage.outputs(pid) {
                if let Output::Peer(to, message) = output {
                    on_their_way.push_back((now + ONE_WAY, pid as u32, to.0 as usize, message));
                }
            }
        }
    }
    assert_eq!([0, 1, 2].map(|pid| stage.node(pid).open_records()), [0; 3]);
}

#[test]
fn a_node_that_is_always_late_walks_its_shards_seldom_and_still_refunds_in_time() {
    const TURN: Tick = 112;
    let mut stage = Stage::with_shards(3, 0, 1024);
    assert!((0..3).all(|pid| stage.grants(pid, 1)));
    let (died, walks, mut turns) = (stage.now, stage.node(0).attended(), 0);
    while (0..3).any(|pid| stage.node(pid).open_records() > 0) {
        (stage.now, turns) = (stage.now + TURN, turns + 1);
        assert!(stage.now < died + REFUNDED_WITHIN);
        // A link that comes or goes asks for a walk, as most of a busy node's news does.
        let now = stage.now;
        stage.node(0).on_link(now, NodeId(9), (turns % 2 == 0).then_some(1));
        stage.talk(&[0, 1, 2], 0);
    }
    let walks = stage.node(0).attended() - walks;
    assert!(2 * walks < turns, "{walks} walks in {turns} turns");
}
