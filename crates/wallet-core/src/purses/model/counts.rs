//! What a count of other devices' purses finds, and what it costs.

use super::device::Records;
use super::storm::demand;
use super::world::World;
use crate::purses::Goal;

/// A device that has made so many calls in bursts, and a restored one beside it.
fn after(seed: u64, calls: usize) -> World {
    let mut world = World::new(seed, 365, 1000, None);
    world.deposit(20_000_000_000, 0);
    for (at, how) in [(false, true), (true, false)].into_iter().enumerate() {
        world.start(at, Records::new(), None, how);
        world.fund(at);
    }
    while world.store.paid.len() < calls {
        for _ in 0..world.pick(&[1, 5, 40]) {
            let (digest, charge) = (world.number(), world.pick(&[2000, 9_000_000]));
            world.call(0, demand(10_000_000, 10_000_000, digest), charge);
        }
        world.poll(0);
        assert!(world.run_until(|it| it.devices[0].calls.is_empty()));
    }
    world.devices[0].speed = 0;
    world
}

#[test]
fn a_count_is_exact_and_free_and_leaves_the_holder_its_purse() {
    for (seed, calls) in (0..24).zip([1, 30, 300, 2000].into_iter().cycle()) {
        let mut world = after(seed, calls);
        (0..seed % 3).for_each(|_| world.store.next_epoch());
        world.refresh(1);
        let charged = world.store.charged;
        assert!(world.reach(1, Goal::Count));
        let (purses, own) = (&world.devices[1].purses, world.devices[0].purses.totals());
        let (totals, left) = (purses.totals(), 20_000_000_000 - charged);
        assert_eq!((world.store.charged, purses.counted(Goal::Count)), (charged, totals.elsewhere));
        // The holder has dropped its dust.
        assert!((own.balance..=left).contains(&totals.balance), "{seed}: {totals:?} of {left}");
        assert!(totals.elsewhere > 0 && world.store.fault.is_none());
    }
}

#[test]
fn a_count_stops_short_if_pages_are_denied() {
    let mut world = after(1, 0);
    world.devices[0].speed = 4;
    for _ in 0..3000 {
        let digest = world.number();
        world.call(0, demand(10_000_000, 10_000_000, digest), 1000);
        world.poll(0);
        assert!(world.run_until(|it| it.devices[0].calls.is_empty()));
    }
    world.devices[0].speed = 0;
    world.store.pages.retain(|id, _| !matches!(id, crate::purses::PageId::Purse { .. }));
    assert!(world.reach(1, Goal::Count));
    let purses = &world.devices[1].purses;
    assert!(world.looks < 1000 && purses.counted(Goal::Count) == 0, "{} look-ups", world.looks);
    assert!(purses.totals().balance > 20_000_000_000 - world.store.charged);
}
