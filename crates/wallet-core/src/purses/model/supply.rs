//! What calls lock and what their lanes cost, once a wallet has little more than they need.

use quietmeter_protocol::Money;

use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::storm::demand;
use super::world::World;
use crate::purses::*;

#[test]
fn a_dollar_that_is_spent_call_by_call_pays_few_fees() {
    for (stays, tier) in [true, false].into_iter().flat_map(|it| [(it, CENT), (it, 2 * CENT)]) {
        for tenure in [Tenure::Brief, Tenure::Long] {
            let mut world = funded(DOLLAR, stays);
            for _ in 0..190 {
                let digest = world.number();
                world.call(0, Demand { tenure, ..demand(CENT / 2, tier, digest) }, CENT / 2);
                world.poll(0);
                world.finish();
                if !stays {
                    assert!(world.reach(0, Goal::Upkeep));
                    world.restart(0);
                }
            }
            let fees = (world.store.charged - 190 * CENT / 2) / FEE;
            println!("{stays} {tier} {tenure:?}: {fees} base fees for {:?}", world.store.spends);
            assert!(world.store.paid.len() == 190 && fees <= 250);
        }
    }
}

impl World {
    /// Whether a call begins within 30 round trips, which take a third of a second.
    fn begins(&mut self, tenure: Tenure, price: u64) -> bool {
        let (digest, running) = (self.number(), self.store.running.len());
        let tier = price.div_ceil(CENT).next_power_of_two() * CENT;
        self.call(0, Demand { tenure, ..demand(price, tier, digest) }, price);
        self.poll(0);
        (0..30).for_each(|_| _ = self.round());
        self.store.running.len() > running
    }
}

fn with_long_calls(cents: u64, is_a_cap: bool, stays: bool) -> World {
    let mut world = funded(if is_a_cap { 20 * DOLLAR } else { cents * CENT }, stays);
    let room = if is_a_cap { note::money(cents * CENT) } else { Money::MAX };
    world.devices[0].purses.observe(Scene { room, ..world.store.scene.clone() });
    world.calls_are_short = false;
    world
}

#[test]
fn a_tool_whose_tier_is_the_whole_balance_leaves_room_for_a_pong_and_for_what_it_asks() {
    for cents in [91, 100, 128, 129, 140, 200, 300, 2000] {
        for (is_a_cap, stays) in [(false, false), (false, true), (true, true)] {
            let (mut world, case) = (with_long_calls(cents, is_a_cap, stays), (cents, is_a_cap));
            assert!(world.begins(Tenure::Nesting, 90 * CENT), "{case:?}");
            assert!(world.begins(Tenure::Nesting, FEE), "the pong waits for the tool: {case:?}");
            let asked = (cents - 90) * CENT * 6 / 10;
            assert!(world.begins(Tenure::Brief, asked), "the completion waits: {case:?}");
        }
    }
}

#[test]
fn a_feed_leaves_room_for_another_call_of_its_price() {
    for is_a_cap in [false, true] {
        let mut world = with_long_calls(67, is_a_cap, true);
        assert!(world.begins(Tenure::Long, 33 * CENT) && world.begins(Tenure::Long, 33 * CENT));
    }
}

#[test]
fn a_call_that_a_tools_price_leaves_too_little_for_is_refused_while_the_tool_runs() {
    let mut world = with_long_calls(100, false, true);
    assert!(world.begins(Tenure::Nesting, 90 * CENT) && !world.begins(Tenure::Brief, 20 * CENT));
    assert_eq!(world.devices[0].unpaid, []);
    world.pass(2000);
    (0..30).for_each(|_| _ = world.round());
    assert_eq!((&*world.devices[0].unpaid, world.store.running.len()), (&[Unpaid::Short][..], 1));
}

#[test]
fn calls_at_one_price_reserve_their_tier_while_a_third_of_the_money_is_left() {
    let mut world = with_long_calls(30, false, true);
    for _ in 0..64 {
        let digest = world.number();
        world.call(
            0,
            Demand { tenure: Tenure::Long, ..demand(CENT / 10, 3 * CENT / 10, digest) },
            FEE,
        );
        world.poll(0);
        world.step();
    }
    (0..60).for_each(|_| _ = world.round());
    // The rest may wait for these, whose lanes hold more than they have reserved.
    let running = world.store.running.len() as u64;
    assert!(running > 40, "{running}");
    assert_eq!(world.devices[0].purses.reserved(), running * 3 * CENT / 10);
}
