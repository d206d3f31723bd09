//! Keeps a lapse that is told without the ledger from being renewed too (W9).
//!
//! The ledger cannot know of such a telling. So both it and a renewal first file a note under one key in
//! the store, which decides between them. The note outlasts any credit of the ended generation.

use quietmeter_protocol::{Claim, Element, Epoch, Generation, Money, Refund, Salt};
use quietmeter_store_client::{LookUp, wide};

use super::Refunds;
use crate::exchange::Refusal;
use crate::load::holder::Holder;

/// The epoch that the refund of a lapsed payout may name. It is the note's salt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Naming {
    Own = 0,
    Later = 1,
}

impl Refunds {
    /// Whether `wanted` holds, for a payout of a generation whose `last` epoch has passed.
    pub(super) async fn agree_on(
        &self,
        wanted: Naming,
        (generation, last): (Generation, Epoch),
        payout: &Refund,
        holder: &Holder,
    ) -> Result<bool, Refusal> {
        let (era, today) = (self.era(generation)?, self.window.borrow().newest().epoch);
        // Both would be the same ticket, or it is too late for either to be spent.
        if payout.epoch >= last || today - last > self.void_ages.end {
            return Ok(wanted == Naming::Own);
        }
        let (epochs, held) = (last..=today, &holder.source().look_ups);
        let _room = wide::is_wide(&epochs).then(|| self.admit_wide(&epochs, held)).transpose()?;
        let note = Claim {
            nullifier: era.voucher_key.lapse_note(payout.nullifier),
            salt: wanted as Salt,
            state: Element::default(),
            reserve: Money::ZERO,
            epoch: today,
            floor: last,
        };
        match era.store.pay_out(note).await? {
            LookUp::PaidOut(first) => Ok(first.lapsed().salt == note.salt),
            LookUp::Settled(first) => Ok(first.refund.salt == note.salt),
            LookUp::InProgress | LookUp::NotFound => Err(Refusal::in_progress()),
        }
    }
}
