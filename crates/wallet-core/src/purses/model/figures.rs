//! Every figure of a wallet with no copy, and of its allowance's only holder, against the provider's own after each
//! step of their lives. The wallet has two slots. Money is deposited, spent, allowed, withdrawn and left to expire, while
//! keys and prices change.

use rand::RngExt;
use rayon::prelude::*;

use super::directory::Directory;
use super::scenarios::{CENT, DOLLAR, FEE};
use super::seeds;
use super::storm::demand;
use super::world::World;
use crate::notes::books;
use crate::purses::*;
use crate::stored::history::Event;

const LIFETIME: u32 = 16;
const SLOTS: [usize; 2] = [0, 1];
const HOLDER: usize = 2;
const CHECK: Goal = Goal::Check { is_thorough: false };
/// More than an owner's visits pay in fees, which to the holder are another device's spending.
const VISITS: u64 = CENT;

#[test]
fn each_figure_is_right_after_every_step() {
    let life = |seed| live(seed).err().map(|fault| format!("{seed}: {fault}"));
    let faults: Vec<_> = seeds(300).into_par_iter().filter_map(life).collect();
    assert!(faults.is_empty(), "{} seeds: {:#?}", faults.len(), &faults[..faults.len().min(30)]);
}

#[test]
fn so_it_is_after_part_of_a_purse_has_expired() {
    live(172).unwrap();
}

#[test]
fn so_it_is_for_a_holder_that_slept_through_a_recall_and_for_a_closing_by_another_slot() {
    assert_eq!([793, 1225, 336].map(live), [const { Ok(()) }; 3]);
}

fn live(seed: u64) -> Result<(), String> {
    let mut world = World::new(seed, LIFETIME, FEE, None);
    world.directories.push(Directory::new(&SLOTS));
    world.start(0, Default::default(), None, (false, false));
    world.open_a_slot(1, false);
    world.pay_in(0);
    for step in 0..40 {
        // So a life has the same steps however many spends each takes.
        world.random = rand::SeedableRng::seed_from_u64(seed << 8 | step);
        let at = world.take_a_slot();
        world.take_a_step(at).map_err(|fault| format!("{fault}, in step {step}"))?;
        // Every second life has steps with no `balance` between them.
        if seed.is_multiple_of(2) || world.one_in(4) {
            let checked = world.check_the_owner().and_then(|()| world.check_the_holder());
            checked.map_err(|fault| format!("{fault}, after step {step}"))?;
        }
    }
    Ok(())
}

fn same(what: &str, shown: u64, real: u64) -> Result<(), String> {
    if shown == real { Ok(()) } else { Err(format!("{what} is {shown}, and not {real}")) }
}

impl World {
    fn take_a_slot(&mut self) -> usize {
        let any = self.pick(&SLOTS);
        Purses::outliving_the_pages(&self.saved(&SLOTS)).unwrap_or(any)
    }

    fn pay_in(&mut self, at: usize) {
        self.deposit(20 * DOLLAR, 0);
        self.directories[0].deposit(self.deposits.last().unwrap());
        self.fund(at);
    }

    /// Runs one process in place of device `at`, until it has nothing left to do.
    fn process<T>(&mut self, at: usize, stays: bool, work: impl FnOnce(&mut Self) -> T) -> T {
        self.devices.iter_mut().for_each(|it| it.speed = 0);
        let records = self.snapshot(at);
        self.start(at, records, None, (at == HOLDER, stays));
        if at != HOLDER {
            self.fund(at);
        }
        let outcome = work(self);
        self.poll(at);
        self.run_until(|it| it.devices[at].calls.is_empty() && it.devices[at].purses.is_quiet());
        outcome
    }

    /// A command takes over the other slot, as it does when no process has that.
    fn command<T>(&mut self, at: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        self.process(at, false, |world| {
            let records = world.snapshot(1 - at);
            world.devices[at].purses.adopt(records).unwrap();
            world.open_a_slot(1 - at, false);
            world.devices[1 - at].speed = 0;
            work(world)
        })
    }

    fn moving_command<T>(&mut self, at: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        self.command(at, |world| {
            if world.devices[at].purses.needs_a_signpost() {
                world.reach(at, Goal::Upkeep);
            }
            work(world)
        })
    }

    fn pay_from(&mut self, at: usize) {
        let (tier, digest, stays) =
            (self.pick(&[CENT, CENT, DOLLAR]), self.number() << 32, self.one_in(2));
        self.process(at, stays, |world| world.call(at, demand(tier, tier, digest), tier / 2));
    }

    fn take_a_step(&mut self, at: usize) -> Result<(), String> {
        match self.random.random_range(0..100) {
            0..22 => self.pay_from(at),
            22..32 if self.devices.len() > HOLDER => self.pay_from(HOLDER),
            32..40 => self.pay_in(at),
            40..50 => {
                let goal = self.pick(&[Goal::Renew, Goal::Renew, Goal::Gather]);
                self.moving_command(at, |world| world.reach(at, goal));
            }
            50..60 => self.moving_command(at, |world| world.allow_some(at)),
            60..65 => self.moving_command(at, |world| world.take_one_back(at))?,
            65..70 => self.moving_command(at, |world| {
                let payee = world.number().to_string();
                let goal = world.withdraw(at, Some(DOLLAR), &payee, None);
                world.poll(at);
                world.run_until(|it| it.devices[at].goals[&goal].is_some());
            }),
            70..75 => {
                for ticket in Vec::from_iter(self.store.payouts.keys().copied()) {
                    let voids = self.one_in(2);
                    self.store.bill(ticket, voids);
                }
                self.command(at, |world| world.reach(at, Goal::Check { is_thorough: true }));
            }
            75..81 => self.change_keys(),
            81..83 => {
                let fee = self.pick(&[FEE, 2 * FEE]);
                (self.store.scene.fee, self.store.scene.lane_fee) =
                    (note::money(fee), note::money(fee / 4));
            }
            _ => {
                let epochs = self.pick(&[1, 1, 3, 7, 11, LIFETIME, LIFETIME + 1, LIFETIME + 2]);
                self.count_notes();
                self.sleep(epochs);
            }
        }
        Ok(())
    }

    fn allow_some(&mut self, at: usize) {
        let open = self.devices[at].purses.allowances();
        let to = open.first().map(|it| it.number).filter(|_| self.one_in(2));
        let order = self.order_of(2 * DOLLAR, to);
        self.reach(at, order);
        let Some(Ok(number)) = self.devices[at].purses.take_outcome() else { return };
        self.conclude(at, number);
        if self.devices.len() == HOLDER {
            self.start_holder(HOLDER, self.devices[at].purses.allowances()[0].key, false);
            self.directories.push(Directory::new(&[HOLDER]));
        }
    }

    fn take_one_back(&mut self, at: usize) -> Result<(), String> {
        self.reach(at, Goal::Allowances(AllowanceOrder::Count));
        let Some(last) = self.devices[at].purses.allowances().pop() else { return Ok(()) };
        self.reach(at, Goal::Allowances(AllowanceOrder::TakeBack(last.number)));
        let taken = self.devices[at].purses.taken_back();
        same("what was taken back", taken, taken.min(last.left))
    }

    fn check_the_owner(&mut self) -> Result<(), String> {
        let at = self.take_a_slot();
        if !self.command(at, |world| world.reach(at, CHECK) && world.reach(at, Goal::CountRests)) {
            return Err("a check failed".into());
        }
        let (totals, real) = (self.reconcile(0), self.spendable_by(None));
        let (own, listed) = (&self.directories[0], self.devices[at].purses.allowances());
        same("another copy's spending", own.entered(|it| *it == Event::OtherCopy), 0)?;
        same("what was found again", own.entered(|it| *it == Event::Recovered), 0)?;
        same("what is elsewhere", totals.elsewhere, 0)?;
        // The store also counts dust.
        let held = totals.balance + totals.pending + totals.owed;
        same("the balance", held, held.clamp(real.saturating_sub(100 * FEE), real))?;
        same("what is allowed", totals.allowed, listed.iter().map(|it| it.left).sum())?;
        same("what is withdrawn", totals.withdrawn, self.store.paid_out())?;
        let [out, back] = [
            own.entered(|it| matches!(it, Event::Payout { .. })),
            own.entered(|it| matches!(it, Event::Lapsed { .. })),
        ];
        same("what the history has paid out", out - back, totals.withdrawn)?;
        // What is left of an allowance, or has expired there, is an upper bound.
        let all =
            totals.balance + totals.pending + totals.allowed + books::expired(&own.state, &totals);
        let slack = if totals.granted > 0 { 100 * FEE } else { 0 };
        let most = self.left() + self.store.charged
            - own.entered(|it| matches!(it, Event::Call { .. } | Event::Fee { .. }));
        same("the sum of all figures", all, all.clamp(self.left() - slack, most + 10 * slack))?;
        own.agrees_with(&totals)
    }

    fn check_the_holder(&mut self) -> Result<(), String> {
        if self.devices.len() == HOLDER
            || !self.process(HOLDER, false, |it| it.reach(HOLDER, CHECK))
        {
            return Ok(());
        }
        let totals = self.reconcile(1);
        let blamed = self.directories[1].entered(|it| *it == Event::OtherCopy);
        same("what the holder calls a copy's spending", blamed, blamed.min(VISITS))?;
        self.directories[1].agrees_with(&totals).map_err(|fault| format!("for the holder, {fault}"))
    }
}

impl Directory {
    fn agrees_with(&self, totals: &Totals) -> Result<(), String> {
        let expired = books::expired(&self.state, totals);
        same("what the history has as expired", self.entered(|it| *it == Event::Expired), expired)?;
        let (left, shown) = (self.state.history.left(), totals.balance + totals.pending);
        same(
            "what the history leaves",
            left,
            left.clamp(shown.saturating_sub(totals.elsewhere), shown),
        )
    }
}
