//! What the rules depend on besides the money: the epoch, the generations and the fees.

use quietmeter_protocol::{Epoch, Generation, Money, Page, Schedule};

use super::Homes;
use super::note::Tip;
use super::pages::length_for;

/// The provider's side of things, by the newest head and prices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scene {
    pub epoch: Epoch,
    pub lifetime: Epoch,
    pub schedule: Schedule,
    /// The price of a built-in call.
    pub fee: Money,
    /// What it costs besides for each note that it sends.
    pub lane_fee: Money,
    /// What the owner's cap leaves for today's calls, open reserves not counted.
    pub room: Money,
    pub homes: Homes,
}

impl Scene {
    /// The price of a built-in call that sends so many notes.
    pub(super) fn cost(&self, notes: usize) -> u64 {
        self.fee.nanos() + self.lane_fee.nanos() * notes as u64
    }

    /// A hold and a transfer.
    pub(super) fn merge_cost(&self) -> u64 {
        2 * self.cost(1)
    }

    /// The price of a page with so many bytes of text.
    pub(super) fn page_cost(&self, bytes: usize) -> u64 {
        Page::price_for(length_for(bytes), self.fee).nanos()
    }

    pub(super) fn is_worth_moving(&self, tip: &Tip) -> bool {
        tip.value() > self.merge_cost() && self.is_alive(tip.born())
    }

    pub(super) fn is_alive(&self, born: Epoch) -> bool {
        self.epoch <= born.saturating_add(self.lifetime)
    }

    /// Gateways take proofs of the previous epoch too, so a ticket's last chance lasts one more.
    pub(super) fn is_beyond_recall(&self, born: Epoch) -> bool {
        self.epoch > born.saturating_add(self.lifetime).saturating_add(1)
    }

    pub(super) fn generation(&self) -> Generation {
        self.schedule.of(self.epoch)
    }

    pub(super) fn is_current(&self, born: Epoch) -> bool {
        self.schedule.of(born) == self.generation()
    }

    /// Whether a note of that age can be spent in this generation.
    pub(super) fn is_usable(&self, born: Epoch) -> bool {
        self.is_alive(born) && self.is_current(born)
    }

    /// Whether a paid call, which has the shortest lookback, can show a note of that age.
    pub(super) fn is_fresh(&self, born: Epoch) -> bool {
        (born..=born.saturating_add(1)).contains(&self.epoch) && self.is_current(born)
    }

    /// An eighth of a lifetime.
    pub(super) fn period_length(&self) -> Epoch {
        (self.lifetime / 8).max(1)
    }

    pub(super) fn period_of(&self, epoch: Epoch) -> u32 {
        epoch / self.period_length()
    }

    pub(super) fn period(&self) -> u32 {
        self.period_of(self.epoch)
    }

    pub(super) fn period_start(&self) -> Epoch {
        self.period() * self.period_length()
    }

    /// Money that is older than this epoch is renewed by whichever device finds it (F7).
    pub(super) fn two_periods_ago(&self) -> Epoch {
        (self.epoch + 1).saturating_sub(2 * self.period_length())
    }

    /// The periods from that of `epoch` on that can still have pages, oldest first.
    pub(super) fn periods_since(&self, epoch: Epoch) -> impl Iterator<Item = u32> + use<> {
        self.period_of(epoch.max(self.epoch.saturating_sub(self.lifetime)))..=self.period()
    }
}
