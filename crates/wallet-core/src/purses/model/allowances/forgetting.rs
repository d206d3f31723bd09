//! A store that has been reopened, and so lacks some of its last records and pages.

use std::collections::BTreeSet;

use super::scenarios::{TAKE_BACK, allowed};
use crate::purses::model::device::Records;
use crate::purses::model::scenarios::{CENT, DOLLAR, funded};
use crate::purses::model::store::{notes_of, value_of};
use crate::purses::model::world::World;
use crate::purses::*;

impl World {
    /// Does some `work`, of whose records and pages the store then forgets those that `seed` picks.
    fn forgetting(&mut self, seed: u64, work: impl FnOnce(&mut Self)) {
        let records = BTreeSet::from_iter(self.store.records.keys().copied());
        let pages = BTreeSet::from_iter(self.store.pages.keys().copied());
        work(self);
        self.finish();
        self.count_notes();
        self.random = rand::SeedableRng::seed_from_u64(seed);
        let odds = self.pick(&[1, 2, 2, 2, 3]);
        for id in Vec::from_iter(self.store.pages.keys().copied()) {
            if !pages.contains(&id) && self.one_in(odds) {
                self.store.pages.remove(&id);
            }
        }
        for (ticket, record) in self.store.records.clone().into_iter().rev() {
            let draft = &record.packet.draft;
            // The model has one nullifier for a ticket, so it cannot spend both of a pair of doubled notes.
            let Notes { next, lanes, .. } = notes_of(draft, 0);
            let issued = Vec::from_iter(lanes.iter().chain([&next]).map(|it| it.ticket));
            let is_last = issued.iter().all(|it| !self.store.records.contains_key(it));
            if records.contains(&ticket) || !is_last || !self.one_in(odds) {
                continue;
            }
            self.accounts.counted.remove(&ticket);
            let store = &mut self.store;
            let incoming = draft.incoming.as_ref().map(|it| (ticket, it.amount.nanos(), ticket));
            let amount = value_of(draft) - incoming.map_or(0, |it| it.1);
            store.records.remove(&ticket);
            store.unspent.insert(ticket, (amount, draft.born));
            store.sent.extend(incoming);
            store.doubled.extend(issued.iter().filter_map(|it| store.unspent.remove_entry(it)));
        }
        // A grant whose spend is forgotten can go in twice.
        self.accounts.net.clear();
        self.store.has_gaps = true;
        self.restart(0);
        self.fund(0);
    }

    fn has_nearly(&self, at: usize, amount: u64) -> bool {
        self.devices[at].purses.totals().balance > amount - 2 * CENT
    }
}

#[test]
fn no_grant_is_lost_with_the_page_that_lists_it() {
    for seed in 0..400 {
        let (to, is_used) = ((seed & 1 > 0).then_some(1), seed & 2 > 0);
        let (mut world, _) = allowed(DOLLAR, 0, None);
        world.forgetting(seed, |world| {
            world.allow(15 * DOLLAR, to).unwrap();
            world.start_holder(1, world.devices[0].purses.allowances().last().unwrap().key, false);
            assert!(!is_used || world.can_pay(1, CENT));
        });
        if seed & 4 > 0 {
            let counting = [Goal::Allowances(AllowanceOrder::Count), Goal::Upkeep];
            let goals = if seed & 8 > 0 { &counting[..] } else { &[Goal::Renew] };
            assert!(goals.iter().all(|goal| world.reach(0, *goal)), "{seed}");
            assert!(is_used || world.can_pay(1, 10 * DOLLAR), "{seed}");
        }
        let second = Goal::Allowances(AllowanceOrder::TakeBack(2));
        assert!(world.reach(0, TAKE_BACK) && world.reach(0, second), "{seed}");
        assert!(world.has_nearly(0, 20 * DOLLAR - world.store.charged), "{seed}");
    }
}

#[test]
fn nor_if_another_device_takes_the_allowance_back() {
    let (mut world, key) = allowed(DOLLAR, 0, None);
    world.allow(15 * DOLLAR, Some(1)).unwrap();
    let first = &world.store.pages[&super::name_of(PageId::FIRST, Some(key))].1;
    let Ok(pages::Text::Common(sheet)) = encoding::decode(first) else { unreachable!() };
    let second = PageId::Common { lineage: sheet.lineage, number: 1 };
    world.store.pages.remove(&super::name_of(second, Some(key))).unwrap();
    world.start(1, Records::new(), None, (true, false));
    assert!(world.reach(1, TAKE_BACK) && world.reach(0, Goal::Renew));
    assert!(world.has_nearly(0, 20 * DOLLAR), "the top-up is lost");
}

#[test]
fn after_a_renewal_the_words_find_what_forgotten_pages_listed() {
    for seed in 0..200 {
        let mut world = funded(20 * DOLLAR, false);
        assert!(seed & 1 > 0 || world.reach(0, Goal::Renew));
        world.forgetting(seed, |world| {
            assert_eq!([0; 2].map(|_| world.allow(5 * DOLLAR, None)), [Ok(1), Ok(2)]);
        });
        world.sleep(seed as u32 / 2 % 4);
        assert!(world.reach(0, Goal::Renew), "{seed}");
        world.start(1, Records::new(), None, (true, false));
        world.fund(1);
        assert!(world.reach(1, Goal::Count), "{seed}");
        let [own, found] = [0, 1].map(|at| &world.devices[at].purses);
        // The fee of a forgotten page is there to spend again.
        let (least, open) = (own.totals().balance, found.allowances().len());
        assert!(
            (least..least + CENT / 100).contains(&found.totals().balance) && open == 2,
            "{seed}"
        );
        assert_eq!(world.store.fault, None, "{seed}");
    }
}

#[test]
fn the_words_find_a_deposit_whose_only_page_is_forgotten() {
    for seed in 0..50 {
        let mut world = funded(20 * DOLLAR, false);
        world.forgetting(seed, |world| _ = world.pay(0, CENT));
        world.start(0, Records::new(), None, (true, false));
        world.fund(0);
        assert!(world.reach(0, Goal::Gather) && world.has_nearly(0, 20 * DOLLAR), "{seed}");
    }
}
