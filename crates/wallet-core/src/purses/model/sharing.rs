//! Devices that share a deposit, against wallets that each have an equal part of it.

use super::device::Records;
use super::scenarios::{CENT, funded};
use super::storm::demand;
use super::world::World;
use crate::purses::Purpose;

/// The calls that each device makes, with so many agents. A call runs for 20 round trips.
fn calls_of(devices: usize, agents: usize, tier: u64) -> Vec<usize> {
    let (mut world, mut made) = (World::new(1, 365, 1000, None), vec![0; devices]);
    world.calls_are_short = false;
    world.deposit(250 * CENT * devices as u64, 0);
    for at in 0..devices {
        world.start(at, Records::new(), None, (true, true));
        world.fund(at);
    }
    for round in 1..=1000 {
        for (at, made) in made.iter_mut().enumerate() {
            while world.devices[at].calls.len() < agents {
                let digest = world.number();
                world.call(at, demand(tier / 2, tier, digest), 60_000);
                *made += 1;
            }
            world.poll(at);
            assert_eq!(world.devices[at].unpaid, []);
        }
        world.round();
        if round % 20 == 0 {
            world.end_calls();
        }
    }
    assert_eq!(world.store.fault, None);
    made
}

/// Those of the `loads`, each so many agents and their reserve in cents, under which devices fall short.
fn starving(loads: &[(usize, u64)]) -> Vec<(usize, u64)> {
    let starves = |&(agents, cents): &(usize, u64)| {
        let (alone, shared) =
            (calls_of(1, agents, cents * CENT)[0], calls_of(8, agents, cents * CENT));
        println!("{agents} agents that reserve {cents} cents: {alone} alone, and {shared:?}");
        5 * shared.iter().sum::<usize>() < 4 * 8 * alone || shared.iter().any(|it| 2 * it < alone)
    };
    loads.iter().copied().filter(starves).collect()
}

#[test]
fn eight_devices_make_four_fifths_of_the_calls_of_eight_wallets() {
    let loads = [(1, 1), (32, 1), (1, 30), (8, 10), (32, 3), (2, 30), (4, 30), (1, 100)];
    assert_eq!(starving(&loads), []);
}

#[test]
fn no_device_starves_while_calls_reserve_two_thirds_of_the_balance() {
    assert_eq!(starving(&[(16, 10), (32, 5), (50, 3)]), [], "some devices starve");
}

/// A known issue: a closing stops a holder whose lanes are all busy only at its next page.
#[test]
#[should_panic(expected = "some devices starve")]
fn nor_does_one_while_calls_would_reserve_twice_the_balance() {
    assert_eq!(starving(&[(16, 30)]), [], "some devices starve");
}

/// Each call locks a whole lane, and none of these ends.
#[test]
fn calls_that_arrive_in_turn_run_until_they_reserve_two_fifths_of_the_balance() {
    for (stays, tier) in [(true, 3), (true, 10), (true, 50), (false, 6), (false, 50)] {
        let mut world = World::new(1, 365, 1000, None);
        world.calls_are_short = false;
        world.deposit(2000 * CENT, 0);
        world.start(0, Records::new(), None, (true, stays));
        world.fund(0);
        for running in 1..=800 / tier as usize {
            let digest = world.number();
            world.call(0, demand(CENT, tier * CENT, digest), 60_000);
            for _ in 0..20 {
                world.poll(0);
                world.round();
            }
            assert_eq!(world.store.running.len(), running, "calls of {tier} cents wait");
        }
        assert_eq!(world.store.fault, None);
    }
}

#[test]
fn small_calls_leave_large_ones_their_lane_and_never_lock_it() {
    for (stays, small, large) in
        [(false, 1, 970), (true, 1, 990), (false, 30, 950), (true, 90, 880)]
    {
        let mut world = funded(100 * CENT, stays);
        let mut moves_after = |pairs| {
            for mills in [small, large].repeat(pairs) {
                world.pay(0, mills * CENT / 10);
                (!stays).then(|| world.restart(0));
            }
            world.spends(Purpose::Split) + world.spends(Purpose::Merge)
        };
        assert_eq!(moves_after(3), moves_after(20), "{small} and {large}");
        world.calls_are_short = false;
        assert_eq!([small, large].map(|mills| world.waits(0, &[mills * CENT / 10])[0]), [0, 0]);
    }
}

#[test]
fn so_they_do_whatever_other_sizes_come_between() {
    for (stays, sizes) in [[1, 970, 700], [1, 10, 970], [10, 970, 1]]
        .into_iter()
        .flat_map(|it| [(false, it), (true, it)])
    {
        let mut world = funded(100 * CENT, stays);
        let mut moves_after = |rounds| {
            sizes.repeat(rounds).into_iter().for_each(|mills| _ = world.pay(0, mills * CENT / 10));
            world.spends(Purpose::Split) + world.spends(Purpose::Merge)
        };
        // Up to its first page, for which a purse whose head has given all to a call is closed.
        assert_eq!(moves_after(3), moves_after(18), "{sizes:?}");
    }
}
