//! How every copy of a wallet learns which payout a reference has (W10).
//!
//! Before a copy asks for a voucher, it files a *slip* in the store that names the payout's ticket. It then
//! reads all of the reference's places, and goes on only if every other ticket named there is known to be
//! no payout. Of two copies, the later to file sees the other's slip.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money, Payee};
use serde::{Deserialize, Serialize};

use crate::lanes::{Lane, Lanes, Scene};
use crate::limits;

/// A copy's word that it may ask for a voucher for `ticket`. The store keeps this form for a lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slip {
    pub ticket: TicketId,
    pub born: Epoch,
    pub amount: Money,
    /// The ticket had been paid out already, for another reference.
    pub is_further: bool,
    pub written_in: Epoch,
}

impl Slip {
    pub(super) fn of(lane: &Lane, amount: Money, scene: &Scene) -> Self {
        let (ticket, born, is_further) = (lane.ticket, lane.born, lane.is_paid_out());
        Self { ticket, born, amount, is_further, written_in: scene.epoch }
    }

    /// Whether the store will keep it about as long as a payout that is made now.
    pub(super) fn is_fresh(&self, scene: &Scene) -> bool {
        scene.epoch <= self.written_in.saturating_add(limits::SLIP_EPOCHS)
    }

    /// Whether its ticket, if unspent, could still become a payout that billing would redeem.
    pub(super) fn may_yet_pay(&self, scene: &Scene) -> bool {
        scene.schedule.of(self.born) >= scene.generation()
            && scene.epoch <= self.born.saturating_add(scene.lifetime).saturating_add(1)
    }
}

/// What each place of a reference holds. Pruning frees them in any order.
pub type Reading = [Option<Slip>; limits::SLIP_PLACES];

/// What one withdrawal has seen of a reference's places.
#[derive(Clone)]
pub(super) struct Places {
    pub payee: Payee,
    reading: Option<Reading>,
    /// The slips that are known to have been filed before that reading began.
    earlier: Vec<Slip>,
}

impl Places {
    pub fn new(payee: &Payee) -> Self {
        Self { payee: payee.clone(), reading: None, earlier: Vec::new() }
    }

    /// In the order of their places. `None` if those must be read.
    pub(crate) fn slips(&self) -> Option<Vec<Slip>> {
        Some(self.reading?.into_iter().flatten().collect())
    }

    pub(crate) fn first_free(&self) -> Option<usize> {
        self.reading?.iter().position(Option::is_none)
    }

    /// Whether the reading has every slip that was filed before `slip`. Places are not read at one moment,
    /// so it is not enough that the reading has `slip` itself.
    pub(crate) fn was_read_after(&self, slip: &Slip) -> bool {
        self.earlier.contains(slip)
    }

    pub fn read(&mut self, reading: Reading) {
        self.earlier.extend(self.reading.replace(reading).into_iter().flatten().flatten());
    }

    /// Takes in a try at filing, with the slip if that is known to have been filed.
    pub fn filed(&mut self, slip: Option<Slip>) {
        self.earlier.extend(self.reading.take().into_iter().flatten().flatten().chain(slip));
    }
}

impl Lanes {
    /// Whether these lanes have reached the ticket of `slip`, or have caught up since it was filed.
    pub(super) fn knows_of(&self, slip: &Slip) -> bool {
        self.payouts.slips.iter().any(|known| known.ticket == slip.ticket)
    }

    /// Has every lane looked up, since another copy has filed `slip`.
    pub fn catch_up_with(&mut self, slip: Slip) {
        self.payouts.slips.push(slip);
        self.fall_behind();
        self.pass.names_the_owner = self.is_behind();
    }
}
