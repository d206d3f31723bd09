//! One wallet among six regions, of which one may be lost, and whose relays may lie.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const TRIPS: [Millis; 6] = [10, 75, 90, 100, 160, 230];
const LOSS: Millis = 20_000;
/// From the loss until every relay that is left names the home.
const NOTICE: Millis = 900;
/// A relay says so soon that an offer's gateway is silent, and denies nothing once its last word is so old.
const LET_DOWN: Millis = 125;
const FRESH: Millis = 150;

#[derive(Clone, Copy, Default)]
struct Scene {
    lost: Option<usize>,
    /// The lost region's relay still answers.
    relay_lives: bool,
    /// The first post names homes at random.
    has_a_liar: bool,
    /// A planted mistake: nobody listens to the posts.
    is_deaf: bool,
    /// Another: a silent gateway casts no doubt on its home.
    shrugs: bool,
    /// And another: a relay that hears no gateway denies all the same.
    denies_blindly: bool,
}

#[derive(Debug, Default)]
struct Tally {
    calls: usize,
    asked_in_vain: usize,
    /// Those that were kept from a sound home whose relay is honest.
    turned_away: usize,
    /// How long after the loss each spend left for the lost home.
    stuck: Vec<Millis>,
}

fn home(region: usize) -> Home {
    Home::try_from(region as u64 + 1).unwrap()
}

fn run(seed: u64, scene: Scene) -> Tally {
    let (mut dice, mut tally) = (StdRng::seed_from_u64(seed), Tally::default());
    let first = dice.random_range(0..6);
    let (posts, gap) = ([first, (first + dice.random_range(1..6)) % 6], 4 << (seed % 10));
    let (mut lookout, mut relays) = (Lookout::default(), [Trips::default(); 6]);
    let mut pongs = [None::<(Millis, Millis)>; 6];
    let answers = |at: usize, then| scene.lost != Some(at) || scene.relay_lives || then < LOSS;
    let word = |then| {
        SilentHomes(scene.lost.filter(|_| then >= LOSS + NOTICE).map(home).into_iter().collect())
    };
    let is_unsure = |at: usize, then| {
        let is_blind = scene.lost == Some(at) && (LOSS + FRESH..LOSS + NOTICE).contains(&then);
        is_blind && !scene.denies_blindly
    };
    let (mut now, mut let_down) = (1000, None::<(usize, Millis)>);
    while now < 2 * LOSS {
        now += dice.random_range(1..gap);
        for (relay, pong) in relays.iter_mut().zip(&mut pongs) {
            if let Some((at, trip)) = pong.take_if(|(at, _)| *at <= now) {
                relay.heard(at);
                relay.timed(Duration::from_millis(trip));
            }
        }
        if let Some((relay, at)) = let_down.take_if(|(_, at)| *at <= now) {
            relays[relay].let_down(at);
        }
        for (said, at) in lookout.0.iter_mut().zip(posts).filter(|_| !scene.is_deaf) {
            if scene.has_a_liar && at == first {
                *said = SilentHomes((0..6).filter(|_| dice.random()).map(home).collect());
            } else if answers(at, now) {
                *said = word(now - TRIPS[at] / 2);
            }
        }
        let to = dice.random_range(0..6);
        let (arrival, is_lost) = (now + TRIPS[to] / 2, scene.lost == Some(to));
        tally.calls += 1;
        if lookout.suspects(home(to), &relays[to..=to], now).is_some() {
            tally.asked_in_vain += usize::from(!is_lost);
            let is_answered = answers(to, arrival) && !is_unsure(to, arrival);
            if !may_leave(home(to), is_answered.then(|| word(arrival)).as_ref()) {
                tally.turned_away += usize::from(!is_lost);
                continue;
            }
        }
        tally.stuck.extend(now.checked_sub(LOSS).filter(|_| is_lost));
        if is_lost && arrival >= LOSS && scene.relay_lives && !scene.shrugs {
            let_down.get_or_insert((to, now + TRIPS[to] + LET_DOWN));
        }
        // Each offer has a ping beside it, unless one is out.
        if pongs[to].is_none() {
            relays[to].asked(now);
            let trip = TRIPS[to] + dice.random_range(0..20);
            pongs[to] = answers(to, arrival).then_some((now + trip, trip));
        }
    }
    tally
}

#[test]
fn while_nothing_fails_no_call_asks_first() {
    for seed in 0..100 {
        let tally = run(seed, Scene::default());
        assert!(tally.calls > 20 && tally.asked_in_vain == 0, "seed {seed}: {tally:?}");
    }
}

#[test]
fn spends_leave_for_a_lost_home_only_until_the_word_has_come_however_quiet_the_wallet_is() {
    let latest = |relay_lives, is_deaf| {
        let stuck = (0..300).flat_map(|seed| {
            let lost = Some(seed as usize / 10 % 6);
            let tally = run(seed, Scene { lost, relay_lives, is_deaf, ..Scene::default() });
            assert_eq!(tally.asked_in_vain, 0, "seed {seed}");
            tally.stuck
        });
        stuck.max().expect("some leave before anybody can know")
    };
    for relay_lives in [false, true] {
        assert!(latest(relay_lives, false) <= NOTICE + TRIPS[5] / 2);
        assert!(latest(relay_lives, true) > 5000);
    }
}

#[test]
fn behind_a_relay_that_outlives_its_region_spends_stop_leaving_once_the_first_is_let_down() {
    let is_brief = |scene: Scene| {
        (0..300).all(|seed| {
            let lost = seed as usize / 10 % 6;
            let stuck = run(seed, Scene { lost: Some(lost), relay_lives: true, ..scene }).stuck;
            stuck.iter().all(|at| at - stuck[0] <= TRIPS[lost] + LET_DOWN.max(FRESH))
        })
    };
    assert!(is_brief(Scene::default()));
    assert!(!is_brief(Scene { shrugs: true, ..Scene::default() }));
    assert!(!is_brief(Scene { denies_blindly: true, ..Scene::default() }));
}

#[test]
fn a_relay_that_lies_costs_a_round_trip_and_steers_no_call() {
    for seed in 0..100 {
        let tally = run(seed, Scene { has_a_liar: true, ..Scene::default() });
        assert!(tally.asked_in_vain > 0 && tally.turned_away == 0, "seed {seed}: {tally:?}");
    }
}
