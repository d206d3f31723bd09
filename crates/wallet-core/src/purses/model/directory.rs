//! A wallet's directory: devices that are slots of one state, whose books are kept as the driver keeps them.

use super::device::Device;
use super::world::World;
use crate::notes::books::{self, Saved};
use crate::purses::*;
use crate::stored::State;
use crate::stored::history::Event;
use crate::stored::reading::Reading;

const NOW: Reading = Reading { boot: None, steady: 0, wall: 0, relay: None };

pub struct Directory {
    pub slots: Vec<usize>,
    pub state: State,
}

impl Directory {
    pub fn new(slots: &[usize]) -> Self {
        Self { slots: slots.into(), state: State { notes_since: Some(0), ..State::recovered() } }
    }

    pub fn deposit(&mut self, funding: &Funding) {
        self.state.deposit(funding.deposit, funding.leaf, &NOW);
    }

    /// What the history's entries of some kind come to.
    pub fn entered(&self, is_it: impl Fn(&Event) -> bool) -> u64 {
        self.state.history.recent.iter().filter(|it| is_it(&it.event)).map(|it| it.amount).sum()
    }
}

impl World {
    /// These devices, as they are saved.
    pub fn saved(&mut self, slots: &[usize]) -> Vec<Purses> {
        let scene =
            Scene { fee: note::money(0), lane_fee: note::money(0), ..self.store.scene.clone() };
        let open = |at: &usize| {
            Device::open(self.snapshot(*at), (0, 0), (None, false), scene.clone(), None, self.now)
                .purses
        };
        slots.iter().map(open).collect()
    }

    /// Enters the news of device `at`, which is all after the `known`.
    pub fn keep_the_books(&mut self, at: usize, known: usize) {
        let Some(own) = self.directories.iter().position(|it| it.slots.contains(&at)) else {
            return;
        };
        let (news, is_a_holder) =
            (self.news.split_off(known), self.accounts.holders.contains_key(&at));
        let needs_totals = news.iter().any(|it| it.needs_totals(is_a_holder));
        let slots = needs_totals.then(|| self.saved(&self.directories[own].slots.clone()));
        let saved = slots.as_deref().map(|slots| Saved { slots, is_a_holder });
        books::enter(&mut self.directories[own].state, &news, saved, &NOW);
    }

    /// What the driver does after a check.
    pub fn reconcile(&mut self, directory: usize) -> Totals {
        let own = self.directories[directory].slots.clone();
        let (slots, is_a_holder) = (&self.saved(&own), self.accounts.holders.contains_key(&own[0]));
        let state = &mut self.directories[directory].state;
        books::enter_allowances(state, Saved { slots, is_a_holder }, &NOW);
        let (totals, before) = (books::totals(state, slots), state.slots.books.clone());
        books::reconcile(state, &totals, 0, &NOW);
        self.trace(|| format!("{totals:?} against {before:?}"));
        totals
    }
}
