//! Wallets that file and read pages beside the spends, and what they are promised (S22, S23).

use quietmeter_protocol::{Epoch, Money};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Key, Outcome, Settlement, Slot, State, Terms};

use super::World;
use super::process::Pid;
use super::wallets::Errand;
use crate::checker::{Verdict, ensure};

const MAX_NAMES: usize = 12;

pub(super) struct Name {
    slot: Slot,
    /// No filing of one reaches back to the one before, which is then promised nothing more.
    lives: Vec<Life>,
    /// Its filings have any floors at all. It is promised only that they harm nothing else.
    is_careless: bool,
}

/// Filings of one name that all reach each other.
#[derive(Default)]
struct Life {
    born: Epoch,
    filings: Vec<Terms>,
    /// The first that any gateway or disk has shown.
    page: Option<Settlement>,
    /// Whether a gateway has.
    is_shown: bool,
}

/// A filing or a read under way, with what was already true when it began.
#[derive(Clone, Copy, Debug)]
pub(super) struct PageErrand {
    name: usize,
    life: usize,
    from: Epoch,
    was_shown: bool,
}

impl World {
    pub(super) fn work_on_pages(&mut self) -> Verdict {
        if self.names.is_empty() || (self.names.len() < MAX_NAMES && self.dice.percent(10)) {
            self.add_name();
        }
        let (number, today) = (self.dice.below(self.names.len()), self.epoch);
        let lives = &mut self.names[number].lives;
        let last = lives.last().and_then(|life| life.filings.iter().map(|it| it.epoch).max());
        if last.is_none_or(|last| last < today && self.dice.percent(70)) {
            lives.push(Life { born: today, ..Life::default() });
            (0..self.dice.pick(&[1, 2, 3])).try_for_each(|_| self.file(number))
        } else if self.dice.percent(30) {
            self.file(number)
        } else {
            self.read(number)
        }
    }

    fn add_name(&mut self) {
        // The low bits are the tickets', by which an audit's fingerprint shows whom it has counted.
        let key = u128::from(self.dice.between(1..=u64::MAX >> 8)) << 56;
        let key: [u8; Key::BYTES] = *key.to_be_bytes().last_chunk().expect("keys are shorter");
        let shard = ShardId(self.dice.below(self.profile.shards as usize) as u64);
        let (slot, is_careless) = (Slot { shard, key: key.into() }, self.dice.percent(25));
        self.names.push(Name { slot, lives: Vec::new(), is_careless });
    }

    fn file(&mut self, number: usize) -> Verdict {
        let Name { slot, ref mut lives, is_careless } = self.names[number];
        let life = lives.last_mut().expect("a name is filed as soon as it is added");
        let epoch = life.born.max(self.epoch - self.dice.below(2) as u32);
        let floor = if is_careless { epoch - self.dice.below(4) as u32 } else { life.born };
        // Only the annex tells one page from another.
        let annex = self.dice.between(0..=u64::MAX).to_le_bytes().repeat(1 + number);
        let terms = Terms::page(State::new([0; _], &annex), epoch, floor);
        life.filings.push(terms.clone());
        let errand = self.page_errand(number, floor);
        self.begin(None, errand, |gateway, now, job| gateway.claim(now, job, slot, terms))
    }

    fn read(&mut self, number: usize) -> Verdict {
        let Name { slot, ref lives, .. } = self.names[number];
        let born = lives.last().map_or(0, |life| life.born);
        let from = self.dice.pick(&[born, 0]);
        let errand = self.page_errand(number, from);
        self.begin(None, errand, |gateway, now, job| gateway.read_page(now, job, slot, from))
    }

    fn page_errand(&self, name: usize, from: Epoch) -> Errand {
        let lives = &self.names[name].lives;
        let life = lives.len() - 1;
        Errand::Page(PageErrand { name, life, from, was_shown: lives[life].is_shown })
    }

    /// In a healed cluster. A page on a disk is as binding as one that a gateway has shown.
    pub(super) fn read_every_page(&mut self) -> Verdict {
        for number in 0..self.names.len() {
            if let Some(life) = self.names[number].lives.last_mut() {
                life.is_shown = life.page.is_some();
                self.read(number)?;
            }
        }
        Ok(())
    }

    /// Takes in a page that a disk has filed, or else a gateway `is_shown`.
    pub(super) fn on_page(&mut self, slot: Slot, page: Settlement, is_shown: bool) -> Verdict {
        let number = self.names.iter().position(|name| name.slot == slot);
        let number = number.ok_or("a ticket was settled as a page")?;
        let Name { lives, is_careless, .. } = &mut self.names[number];
        let has_it = |life: &Life| life.filings.iter().any(|it| it.won(Money::ZERO) == page);
        ensure(lives.iter().any(has_it), || format!("name {number} has a page that nobody sent"))?;
        let Some(life) = lives.last_mut().filter(|life| !*is_careless && has_it(life)) else {
            return Ok(());
        };
        self.counts.pages += u64::from(life.page.is_none());
        life.is_shown |= is_shown;
        ensure(*life.page.get_or_insert(page.clone()) == page, || {
            format!("name {number} has two pages")
        })
    }

    pub(super) fn on_page_outcome(
        &mut self,
        gateway: Pid,
        errand: PageErrand,
        outcome: Outcome,
    ) -> Verdict {
        let PageErrand { name: number, life, from, was_shown } = errand;
        let Name { slot, ref lives, is_careless } = self.names[number];
        let horizon = self.restores.seating(slot.shard).horizon;
        let lasts = lives[life].page.as_ref().is_some_and(|page| page.epoch >= horizon);
        let is_owed = was_shown && lasts && !is_careless && life + 1 == lives.len();
        match outcome {
            Outcome::Won(permit) => {
                ensure(!is_owed, || format!("name {number} was free after its page was shown"))?;
                self.begin(Some(gateway), Errand::Page(errand), |gateway, now, job| {
                    gateway.settle(now, job, permit, Money::ZERO, 0);
                })
            }
            Outcome::Settled(page) => {
                ensure(is_careless || page.epoch >= from, || {
                    format!("name {number} gave a page from before the floor")
                })?;
                self.ambush();
                self.on_page(slot, page, true)
            }
            Outcome::NotFound => ensure(!is_owed, || format!("name {number}'s page was not found")),
            Outcome::InProgress => Ok(()),
            Outcome::Unavailable(_) => {
                self.counts.refused += 1;
                Ok(())
            }
            Outcome::Audited(_) | Outcome::Barred(_) => {
                Err(format!("{errand:?} ended in an audit"))
            }
        }
    }
}
