//! The model provider's homes (H3 to H7), and what the rules for them cost and survive.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;

use super::Mistake;
use super::scenarios::{CENT, DOLLAR, FEE, funded};
use super::store::{Answer, Packet, Store};
use super::storm::demand;
use super::world::World;
use crate::purses::*;

/// What a ticket's home makes of a spend.
pub enum AtHome {
    /// Also for a ticket with no home.
    Won,
    /// It runs nothing, and goes on to the spread shard.
    Barred,
    Ends(Answer),
}

impl Store {
    pub fn found_a_home(&mut self) {
        let homes = &mut self.scene.homes;
        homes.open.push(1 + (homes.open.len() + homes.closed.len()) as u64);
    }

    pub fn close_home(&mut self, home: u64) {
        self.scene.homes.open.retain(|it| *it != home);
        std::sync::Arc::make_mut(&mut self.scene.homes.closed).insert(home);
        self.silent.remove(&home);
    }

    /// With `dies` the gateway that wins the home is gone before its second claim, perhaps after it `has_run` the call.
    pub fn at_home(&mut self, packet: &Packet, (dies, has_run): (bool, bool)) -> AtHome {
        let (draft, ticket) = (&packet.draft, packet.draft.funds.ticket());
        let (home, is_call) = (draft.funds.home(), draft.purpose.is_call());
        let held_for = if let Some(Send::Hold { source }) = &draft.send { source.home } else { 0 };
        let is_for_calls =
            matches!(draft.send, None | Some(Send::Split { mark: Mark::SamePurse, .. }));
        let needs_none = draft.page.is_some()
            || matches!(draft.purpose, Purpose::Payout | Purpose::Cross | Purpose::Draw);
        if held_for != 0
            || needs_none && home + draft.next_home != 0
            || !is_for_calls && draft.next_home != 0
        {
            self.blame("money that must not wait for a home has one");
        }
        let is_closed = self.scene.homes.closed.contains(&home);
        let record = self.at_homes.get(&ticket).filter(|it| it.0 + 1 >= draft.epoch);
        match record {
            _ if home == 0 => AtHome::Won,
            _ if self.silent.contains(&home) => AtHome::Ends(Answer::Refused(Cause::Unreachable)),
            _ if is_closed && is_call => AtHome::Ends(Answer::Refused(Cause::Barred)),
            Some((_, false)) if is_call => AtHome::Ends(Answer::Refused(Cause::Barred)),
            None if !is_closed => {
                self.at_homes.insert(ticket, (draft.epoch, is_call));
                if !dies || has_run {
                    self.run(packet);
                }
                if dies { AtHome::Ends(Answer::Lost) } else { AtHome::Won }
            }
            _ => AtHome::Barred,
        }
    }

    pub fn run(&mut self, packet: &Packet) {
        if packet.call.is_some_and(|call| is_a_job(call) && !self.jobs_run.insert(call)) {
            self.blame("a job ran twice");
        }
    }
}

/// Whether a second run of this call would do harm, even a free one.
pub fn is_a_job(call: CallId) -> bool {
    call.is_multiple_of(2)
}

/// What a home keeps of a ticket: its spend's epoch, and whether that was a paid call.
pub type Records = std::collections::BTreeMap<TicketId, (Epoch, bool)>;

/// A proxy with three homes on offer, that has paid for one call.
fn settled_in(amount: u64, stays_near: bool, mistake: Option<Mistake>) -> World {
    let mut world = funded(amount, true);
    (0..3).for_each(|_| world.store.found_a_home());
    (world.store.scene.homes.stays_near, world.devices[0].purses.mistake) = (stays_near, mistake);
    world.refresh(0);
    world.poll(0);
    world.finish();
    world.pay(0, CENT);
    world
}

impl World {
    /// The homes of the tickets that have paid for calls, in order.
    fn homes_of_calls(&self) -> Vec<u64> {
        let packets = self.store.records.values().map(|it| &it.packet);
        let mut calls =
            Vec::from_iter(packets.filter_map(|it| Some((it.call?, it.draft.funds.home()))));
        calls.sort();
        calls.into_iter().map(|it| it.1).collect()
    }

    fn lanes_at(&self, home: u64) -> usize {
        self.devices[0].purses.lanes.iter().filter(|it| it.home() == home).count()
    }
}

#[test]
fn calls_with_no_pause_all_start_at_the_nearest_home_and_wait_for_nothing() {
    let mut world = settled_in(20 * DOLLAR, true, None);
    world.calls_are_short = false;
    // Five calls are answered in one far round trip, and their tickets take two.
    let mut running = Vec::new();
    for _ in 0..200 {
        (0..5).for_each(|_| assert_eq!(world.waits(0, &[CENT]), [0]));
        std::mem::take(&mut running).into_iter().for_each(|it| world.end_call(it));
        world.round();
        running.extend(&world.store.running);
    }
    assert_eq!(world.homes_of_calls(), [1; 1001]);
    let fees = world.store.spends.values().sum::<u64>() - 1001;
    assert!(fees <= 15, "{:?}", world.store.spends);
}

#[test]
fn by_default_each_call_has_a_home_of_chance() {
    let mut world = settled_in(20 * DOLLAR, false, None);
    (0..300).for_each(|_| assert_eq!(world.pay(0, CENT), 0));
    let homes = world.homes_of_calls();
    let counts = [0, 1, 2, 3].map(|home| homes.iter().filter(|it| **it == home).count());
    let repeats = homes.windows(2).filter(|it| it[0] == it[1]).count();
    assert!(
        counts[0] == 0 && counts[1..].iter().chain([&repeats]).all(|it| (70..130).contains(it)),
        "{counts:?} {repeats}"
    );
}

/// Whether, after one call has met a silent home, all the money but that at homes pays on at once.
fn goes_round_a_silent_home(mistake: Option<Mistake>) -> bool {
    let mut world = settled_in(DOLLAR, true, mistake);
    // One purse takes nearly all, and each of its lanes pays for a call.
    world.pay(0, 90 * CENT);
    world.waits(0, &[CENT; 60]);
    world.finish();
    world.store.silent.insert(1);
    let id = world.call(0, demand(CENT, CENT, 1 << 40), FEE);
    world.poll(0);
    world.round();
    world.hang_up(0, id);
    let paid = world.store.paid.len();
    for (count, tier) in [CENT, CENT, CENT, 40 * CENT].into_iter().enumerate() {
        let (digest, began) = (world.number(), world.now);
        world.call(0, demand(tier, tier, digest), FEE);
        world.poll(0);
        world.run_until(|it| it.devices[0].calls.is_empty());
        if world.store.paid.len() != paid + count + 1 || world.now > began + 500 {
            return false;
        }
    }
    true
}

#[test]
fn a_silent_home_holds_up_one_call_and_at_most_half_of_the_money() {
    assert!(goes_round_a_silent_home(None));
    assert!(!goes_round_a_silent_home(Some(Mistake::KeepsToAFailedHome)));
    assert!(!goes_round_a_silent_home(Some(Mistake::GivesAllAHome)));
}

#[test]
fn calls_return_to_a_home_that_works_again_and_lanes_leave_one_that_is_closed() {
    for closes in [false, true] {
        let mut world = settled_in(20 * DOLLAR, true, None);
        world.store.silent.insert(1);
        let id = world.call(0, demand(CENT, CENT, 1 << 40), FEE);
        world.poll(0);
        world.round();
        world.hang_up(0, id);
        let until = world.now + 100_000;
        while world.now < until {
            world.pay(0, CENT);
            world.pass(3000);
        }
        assert_eq!(world.homes_of_calls().last(), Some(&2));
        world.store.silent.clear();
        if closes {
            world.store.close_home(1);
            world.refresh(0);
            world.poll(0);
            assert!(world.lanes_at(1) > 8 && world.run_until(|it| it.lanes_at(1) == 0));
        } else {
            assert!(world.run_until(|it| it.devices[0].purses.scene.homes.failed.is_empty()));
            (0..40).for_each(|_| _ = world.pay(0, CENT));
            assert_eq!(world.homes_of_calls().last(), Some(&1));
        }
        assert_eq!(world.restore(), world.left());
    }
}

#[test]
fn a_cancel_that_comes_after_the_home_has_forgotten_a_job_does_not_run_it_again() {
    let runs_once = |mistake| {
        let mut world = settled_in(20 * DOLLAR, true, mistake);
        let (id, demand) = (1 << 20, demand(CENT, CENT, 1 << 40));
        world.devices[0].purses.ask(id, demand, world.now);
        let effects = world.devices[0].purses.poll(world.now);
        let Some(Effect::Pay { draft, .. }) = effects.into_iter().next() else {
            panic!("it has a lane")
        };
        assert!(matches!(world.offer(Some(id), draft, (true, true)), Answer::Lost));
        world.sleep(2);
        let cancel = world.devices[0].purses.close(id, world.now).unwrap();
        let job = cancel.job;
        let Answer::Settled(refund, notes, Some(_)) = world.offer(None, cancel, (false, false))
        else {
            panic!("it wins its home")
        };
        let purses = &mut world.devices[0].purses;
        purses.answered(job, None);
        purses.settled(job, &refund, *notes, world.now).unwrap().unwrap().may_hide_a_run
    };
    assert!(runs_once(None) && !runs_once(Some(Mistake::TrustsALongLookback)));
}

impl World {
    fn offer(&mut self, call: Option<CallId>, draft: Draft, luck: (bool, bool)) -> Answer {
        let (claim, job) = (self.claim(&draft), draft.job);
        let purses = &mut self.devices[0].purses;
        assert!(purses.begin(job, &claim, self.now));
        let answer = self.store.offer(Packet { draft, claim, call, payee: None }, luck);
        if matches!(answer, Answer::Lost) {
            purses.ended(
                job,
                Ending::Failed { reach: Reach::InDoubt, cause: Cause::Passing },
                self.now,
            );
        }
        answer
    }
}
