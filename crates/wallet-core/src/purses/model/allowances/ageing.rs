//! Allowances last until the date that their owner is shown, and its words find them.

use super::scenarios::{TAKE_BACK, allowed};
use crate::purses::model::device::Records;
use crate::purses::model::scenarios::{CENT, DOLLAR, FEE};
use crate::purses::*;

#[test]
fn an_allowance_lasts_until_the_date_that_its_owner_is_shown() {
    for goal in [Goal::Renew, Goal::Upkeep] {
        for (sleep, workers) in [3, 30, 60, 100, 200].into_iter().flat_map(|it| [(it, 0), (it, 1)])
        {
            let (mut world, _) = allowed(5 * DOLLAR, workers, None);
            assert!((1..=workers).all(|at| world.can_pay(at, CENT)));
            world.finish();
            world.devices.truncate(1);
            for _ in 0..2 {
                world.sleep(sleep);
                assert!(world.reach(0, goal));
                let last = world.devices[0].purses.totals().last_epoch.unwrap();
                let left = last - world.store.scene.epoch;
                assert!(left > if goal == Goal::Renew { 320 } else { 270 }, "{left}");
                world.sleep(left);
                world.restart(0);
                assert!(world.reach(0, goal));
            }
            assert!(world.reach(0, TAKE_BACK));
            world.assert_the_owner_has_all();
        }
    }
}

#[test]
fn so_does_one_that_release_0_4_0_has_tended() {
    let (mut world, _) = allowed(5 * DOLLAR, 1, None);
    assert!(world.can_pay(1, CENT));
    world.finish();
    world.devices.truncate(1);
    world.sleep(80);
    assert!(world.reach(0, Goal::Upkeep));
    let (epoch, purses) = (world.store.scene.epoch, &mut world.devices[0].purses);
    purses.common.listing.allowances.tend_as_of_old(epoch);
    let last = purses.totals().last_epoch.unwrap();
    world.sleep(last - epoch);
    assert!(world.reach(0, Goal::Renew) && world.reach(0, TAKE_BACK));
    world.assert_the_owner_has_all();
}

#[test]
fn the_words_of_an_owner_who_has_allowed_everything_still_find_it() {
    for goal in [Goal::Renew, Goal::Upkeep] {
        let (mut world, _) = allowed(20 * DOLLAR - 200 * FEE, 1, None);
        for _ in 0..40 {
            world.sleep(45);
            assert!(world.reach(0, goal) && world.can_pay(1, CENT));
        }
        assert!(world.devices[0].purses.totals().balance < CENT / 10);
        world.start(0, Records::new(), None, (true, false));
        assert!(world.reach(0, TAKE_BACK));
        world.assert_the_owner_has_all();
    }
}

#[test]
fn an_allowance_that_is_nearly_spent_fails_no_renewal_and_can_be_topped_up() {
    for fees in (100..400).step_by(3) {
        let (mut world, key) = allowed(CENT, 0, None);
        world.start_holder(1, key, false);
        assert!(world.can_pay(1, CENT - fees * FEE));
        for _ in 0..30 {
            world.finish();
            world.sleep(30);
            assert!(world.reach(0, Goal::Renew), "{fees}");
            let purses = &world.devices[0].purses;
            assert_eq!(
                (purses.unrenewed(), purses.allowances()[0].altered),
                (None, false),
                "{fees}"
            );
        }
        assert!(world.allow(DOLLAR, Some(1)) == Ok(1) && world.can_pay(1, 90 * CENT), "{fees}");
    }
}
