//! Twenty apps share a wallet of three cents, and their largest calls need nearly all of it.

use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::scenarios::{CENT, FEE};
use super::storm::demand;
use super::world::World;
use crate::purses::Unpaid;

/// Prices and their tiers, in hundredths of a cent.
const CALLS: [(u64, u64); 6] =
    [(4, 10), (24, 100), (80, 100), (120, 1000), (220, 1000), (260, 1000)];

/// The calls that were turned away as stuck, and those that were made.
fn stuck(seed: u64) -> (usize, usize) {
    let mut world = World::new(seed, 365, FEE, None);
    world.deposit(3 * CENT, 0);
    world.start(0, Default::default(), None, (false, true));
    world.fund(0);
    let mut made = 0;
    for _ in 0..3000 {
        if world.devices[0].calls.len() < 20 {
            let (price, tier) = *CALLS.choose(&mut world.random).unwrap();
            let digest = world.number() << 32;
            world.call(0, demand(price * CENT / 100, tier * CENT / 100, digest), 6 * FEE);
            world.poll(0);
            made += 1;
        }
        world.step();
        world.pass(3);
    }
    assert_eq!(world.store.fault, None);
    (world.devices[0].unpaid.iter().filter(|it| **it == Unpaid::Stuck).count(), made)
}

#[test]
fn a_later_call_does_not_close_the_purse_that_was_drawn_for_an_earlier_one() {
    let runs: Vec<_> = (0..100).into_par_iter().map(stuck).collect();
    let (stuck, made) = runs.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(stuck == 0 && made > 100 * runs.len(), "{stuck} of {made} calls were stuck");
}
