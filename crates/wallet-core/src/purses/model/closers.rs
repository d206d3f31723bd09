//! Devices that gather at once, over lines on which some messages are far slower than the rest (F11).

use rand::RngExt;
use rayon::prelude::*;

use super::device::Records;
use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::storm::demand;
use super::world::World;
use super::{Mistake, seeds};
use crate::purses::lanes::Place;
use crate::purses::*;

impl World {
    /// Whether a merge's target was spent before its source, which loses that money unless a cancel wins the source.
    fn has_broken_a_hold(&self) -> bool {
        let turn = |ticket| self.store.settled.iter().position(|it| *it == ticket);
        self.store.records.iter().any(|(ticket, it)| match &it.packet.draft.send {
            Some(Send::Hold { source }) => turn(ticket.next().unwrap())
                .is_some_and(|target| turn(source.ticket).is_none_or(|source| target < source)),
            _ => false,
        })
    }
}

fn race(seed: u64, mistake: Option<Mistake>) -> Result<(), String> {
    let mut world = World::new(seed, 365, FEE, mistake);
    world.calls_are_short = false;
    world.deposit(DOLLAR, 0);
    let devices = Vec::from_iter(0..world.pick(&[2, 2, 3]));
    for at in &devices {
        world.start(*at, Records::new(), None, (*at > 0, false));
        world.fund(*at);
    }
    let slow = world.pick(&[3, 6, 12]);
    for _ in 0..4 {
        let at = world.pick(&devices);
        for _ in 0..world.pick(&[0, 2, 3, 6]) {
            let (digest, charge) = (world.number(), world.pick(&[FEE, CENT / 10, CENT / 2]));
            world.call(at, demand(CENT, CENT, digest), charge);
        }
        for _ in 0..world.pick(&[0, 0, 1, 4]) {
            world.deposit(10 * CENT, 0);
        }
        world.fund(at);
        world.poll(at);
        for _ in 0..4000 {
            let at = world.pick(&devices);
            match world.random.random_range(0..1000) {
                0..2 => world.end_calls(),
                2..10 if world.devices[at].goals.values().all(Option::is_some) => {
                    world.want(at, Goal::Gather);
                    world.poll(at);
                }
                _ => world.step_unevenly(slow),
            }
            world.pass(2);
        }
    }
    let is_over = |it: &World| {
        it.devices.iter().all(|it| it.calls.is_empty() && it.goals.values().all(Option::is_some))
    };
    if !world.run_until(is_over) {
        return Err("a device did not finish".into());
    }
    world.found_by_the_words().ok_or("the words gather nothing")?;
    match world.lost_to(devices.len(), 3 * FEE) {
        0 if world.has_broken_a_hold() => Err("a hold was broken".into()),
        0 => world.store.fault.map_or(Ok(()), Err),
        lost => Err(format!("{lost} are lost")),
    }
}

#[test]
fn no_merge_is_lost_however_answers_overtake_each_other() {
    let fault = |seed| race(seed, None).err().map(|fault| format!("{seed}: {fault}"));
    let faults: Vec<_> = seeds(400).into_par_iter().filter_map(fault).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(40)]);
}

#[test]
fn those_races_catch_a_pass_that_trusts_an_earlier_look_up() {
    let mistake = Some(Mistake::TrustsAnEarlierLookUp);
    assert!((0..3000).any(|seed| race(seed, mistake).is_err()));
}

/// Under an old head, a later ticket of a common lane looks like a stray that no page leads to.
#[test]
fn what_a_copy_makes_up_from_a_listed_lane_is_found_without_its_page() {
    let mut world = funded(DOLLAR, false);
    assert!(world.reach(0, Goal::Upkeep));
    let purses = &mut world.devices[0].purses;
    let lane = purses.lanes.keys_at(Place::Common)[0];
    purses.lanes.meet_again(lane, Place::Stray, purses.lanes[lane].tip.clone());
    purses.split(lane, Purpose::Return, (1, DOLLAR / 2), Mark::Common);
    world.poll(0);
    world.finish();
    assert_eq!(world.found_by_the_words(), Some(world.left()));
}

#[test]
fn a_closing_follows_what_another_has_paid_from_its_returned_lane() {
    let mut world = funded(DOLLAR, false);
    world.pay(0, CENT);
    world.store.refuses_pages = true;
    assert!(!world.reach(0, Goal::Gather));
    world.finish();
    world.store.refuses_pages = false;
    let purses = &mut world.devices[0].purses;
    let is_returning = |place| matches!(place, Place::Returning(_));
    let lane = purses.lanes.iter().find(|it| is_returning(it.place)).unwrap().key;
    let paper = Paper { id: PageId::Signpost { period: 99 }, floor: 0, text: vec![0] };
    purses.file(lane, paper, 0, Default::default());
    world.poll(0);
    world.finish();

    // No lane can pay for a page now, so no filing runs into that spend.
    world.store.scene.fee = note::money(DOLLAR);
    world.store.scene.lane_fee = Default::default();
    assert_eq!(world.found_by_the_words(), Some(world.left()));
}
