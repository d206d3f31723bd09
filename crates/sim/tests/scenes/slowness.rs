//! What a slow replica costs a gateway's claims, in virtual time.
//!
//! The coordinator is the production one. Replicas say yes to everything, in order, after a delay.
//! The coordinator is never told of a changed round trip, as if no ping came.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use quietmeter_protocol::Money;
use quietmeter_shardmap::NodeId;
use quietmeter_sim::Dice;
use quietmeter_store_core::{Effect, Outcome, Question, ReplicaAnswer, Reply, Request, Tag, Tick};

use crate::stage::{Stage, proof, slot};

const ONSET: Tick = 10_000;
/// Calls count from here on.
const SETTLED: Tick = ONSET + 2_000;
const END: Tick = SETTLED + 120_000;
const SYNC: RangeInclusive<Tick> = 3..=8;
/// How long TCP takes to send a lost packet again. Everything behind it waits too.
const RETRANSMIT: Tick = 200;
const SETTLE_SLACK: Tick = 25;
/// Round trips, nearest first.
const LAYOUTS: [[Tick; 3]; 3] = [[1, 12, 24], [10, 40, 100], [1, 70, 150]];
const CALLS_A_SECOND: [u64; 2] = [50, 500];
const SEEDS: [u64; 2] = [7, 1];

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// One replica's syncs take up to this long.
    Disk(Tick),
    /// One link loses one write in a hundred, each way.
    Loss,
    /// One link's round trip grows by this much.
    Delay(Tick),
    /// One link stalls once in half a minute.
    LoneStalls,
    /// Every replica's syncs take 60 to 120 ms.
    AllOver,
    /// As `Loss`, but it ends 10 s before the calls count.
    Healed,
}

#[derive(Clone, Copy, Debug)]
struct Scene {
    round_trips: [Tick; 3],
    rate: u64,
    victim: usize,
    seed: u64,
}

#[derive(Clone, Copy, Debug)]
struct Cost {
    p99: Tick,
    /// For each hundred calls. A claim and an accept to two replicas make 400.
    questions: usize,
}

#[derive(Default)]
struct Link {
    unwritten: Vec<Tag>,
    write_by: Option<Tick>,
    /// When the last write reaches the replica.
    arrives: Tick,
    /// In order, each with the earliest that it can be read.
    answers: VecDeque<(Tick, Tag)>,
}

impl Scene {
    fn all() -> impl Iterator<Item = Self> {
        let loads = |round_trips| CALLS_A_SECOND.map(|rate| (round_trips, rate));
        LAYOUTS.into_iter().flat_map(loads).flat_map(|(round_trips, rate)| {
            let scenes = move |seed| [0, 1].map(|victim| Self { round_trips, rate, victim, seed });
            SEEDS.into_iter().flat_map(scenes)
        })
    }

    /// The way out, and the sync and the way back, for a write that leaves `now`.
    fn delays(self, fault: Fault, node: usize, now: Tick, dice: &mut Dice) -> (Tick, Tick) {
        let mut lost = || if dice.percent(1) { RETRANSMIT } else { 0 };
        let (out, back) = match fault {
            Fault::Healed if node == self.victim && now < ONSET / 5 => (lost(), lost()),
            _ if now < ONSET => (0, 0),
            Fault::AllOver => (0, dice.between(60..=120)),
            _ if node != self.victim => (0, 0),
            Fault::None | Fault::Healed => (0, 0),
            Fault::Disk(longest) => (0, dice.between(0..=longest)),
            Fault::Loss => (lost(), lost()),
            Fault::Delay(more) => (more, 0),
            Fault::LoneStalls => (RETRANSMIT.saturating_sub(now % 30_000), 0),
        };
        (out + self.round_trips[node], back + dice.between(SYNC))
    }

    fn run(self, fault: Fault) -> Cost {
        let (mut stage, mut dice) = (Stage::new(3, 0), Dice::new(self.seed));
        let view = stage.ask(0, 0, Question::LookUp(0..=0)).view;
        let mut gateway = stage.coordinator();
        let mut links: [Link; 3] = Default::default();
        for (node, round_trip) in (0..).zip(self.round_trips) {
            gateway.on_link(0, NodeId(node), Some(round_trip));
        }
        let (mut waits, mut questions, mut now) = (Vec::new(), 0, 0);
        while now < END || !gateway.is_idle() {
            for (node, link) in (0..).zip(&mut links) {
                while let Some((_, tag)) = link.answers.pop_front_if(|(at, _)| *at <= now) {
                    gateway.on_reply(
                        now,
                        NodeId(node),
                        Reply { tag, view, answer: ReplicaAnswer::Yes },
                    );
                }
            }
            if now < END && dice.between(0..=999) < self.rate {
                // A job is named after the time of its claim.
                gateway.claim(now, now, slot(now), proof(now));
            }
            gateway.tick(now);
            for effect in gateway.effects().collect::<Vec<_>>() {
                match effect {
                    Effect::Send { to, request, within } => {
                        let link = &mut links[to.0 as usize];
                        link.write_by = Some(link.write_by.unwrap_or(Tick::MAX).min(now + within));
                        if let Request::Ask { tag, .. } = request {
                            link.unwritten.push(tag);
                            questions += usize::from(now >= SETTLED);
                        }
                    }
                    Effect::Done { job, outcome: Outcome::Won(permit) } => {
                        waits.extend((job >= SETTLED).then_some(now - job));
                        gateway.settle(now, job, permit, Money::MAX, SETTLE_SLACK);
                    }
                    Effect::Done { outcome, .. } => {
                        assert!(matches!(outcome, Outcome::Settled(_)), "{outcome:?}");
                    }
                }
            }
            for (node, link) in links.iter_mut().enumerate() {
                if link.write_by.take_if(|by| *by <= now).is_some() {
                    let (out, back) = self.delays(fault, node, now, &mut dice);
                    link.arrives = link.arrives.max(now + out);
                    let at = link.arrives + back;
                    link.answers.extend(link.unwritten.drain(..).map(|tag| (at, tag)));
                }
            }
            now += 1;
        }
        waits.sort_unstable();
        let cost =
            Cost { p99: waits[waits.len() * 99 / 100], questions: 100 * questions / waits.len() };
        println!("{fault:?} {self:?} {cost:?}");
        cost
    }
}

/// Runs every scene, and names those in which `holds` is false of the usual cost and the fault's.
fn check(faults: &[Fault], holds: impl Fn(Scene, Cost, Cost) -> bool) {
    let mut broken = Vec::new();
    for scene in Scene::all() {
        let usual = scene.run(Fault::None);
        let costs = faults.iter().map(|&fault| (fault, scene, scene.run(fault)));
        broken.extend(costs.filter(|&(.., cost)| !holds(scene, usual, cost)));
    }
    assert!(broken.is_empty(), "{broken:?}");
}

fn within_twice_and_the_longer_way(scene: Scene, usual: Cost, cost: Cost) -> bool {
    cost.p99 <= 2 * usual.p99 + scene.round_trips[2] - scene.round_trips[1]
}

#[test]
fn a_slow_disk_costs_little_more_than_the_way_to_the_next_majority() {
    check(&[Fault::Disk(100), Fault::Disk(500)], within_twice_and_the_longer_way);
}

#[test]
fn a_lossy_link_costs_little_more_than_the_way_to_the_next_majority() {
    check(&[Fault::Loss], within_twice_and_the_longer_way);
}

#[test]
fn a_longer_delay_costs_little_more_than_the_way_to_the_next_majority() {
    check(&[Fault::Delay(60), Fault::Delay(150)], within_twice_and_the_longer_way);
}

#[test]
fn a_healthy_store_and_lone_stalls_cost_no_lasting_traffic() {
    check(&[Fault::LoneStalls], |_, usual, cost| usual.questions <= 401 && cost.questions <= 404);
}

#[test]
fn a_replica_that_has_healed_is_relied_on_again() {
    check(&[Fault::Healed], |_, _, cost| cost.questions <= 404);
}

#[test]
fn a_store_that_is_slow_all_over_is_sent_little_more() {
    check(&[Fault::AllOver], |_, _, cost| cost.questions <= 420);
}
