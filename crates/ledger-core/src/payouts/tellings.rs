//! Billing's void and a switch close a payout while its wallet is away. So the epoch of its refund stays
//! undecided until a gateway is first told, and a late wallet can still get new credit (W9).

use std::io;

use quietmeter_protocol::{Epoch, Generation, Money, VoucherId};
use serde::{Deserialize, Serialize};

use super::{
    AppendStubs, Now, OLD_VOIDS_A_DAY, Pause, Payouts, Stub, Stubs, Unpaid, Voider, last_day,
};

/// From where on no gateway has been told of a closed payout without a record of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    generation: Generation,
    /// Among the stubs.
    position: u64,
}

impl Payouts {
    /// For when the ledger comes to format 3. Until then it told of lapses without a record.
    pub fn record_tellings_from(&mut self, generation: Generation) {
        self.recorded = Some(Recorded { generation, position: 0 });
    }

    /// For the end of a restore's pause. The lost ledger may have told of any payout that is closed by
    /// now, and may have voided others if the generation is old.
    pub(super) fn doubt_tellings(&mut self, now: Now) {
        if let Some(recorded) = &mut self.recorded {
            let generation = now.generation + Generation::from(now.has_old_payouts);
            *recorded = Recorded {
                generation: generation.max(recorded.generation),
                position: self.tally.count,
            };
        }
    }

    /// Whether a payout is closed unpaid, and the ledger is sure that it has told no gateway.
    pub fn is_untold(
        &self,
        generation: Generation,
        id: &VoucherId,
        now: Now,
        stubs: &impl Stubs,
    ) -> io::Result<bool> {
        let is_sure = |it: &Recorded| {
            generation >= it.generation
                && self.pause != Some(Pause::Restored)
                && self.off_during != Some(generation)
        };
        let Some(recorded) = self.recorded.filter(is_sure) else { return Ok(false) };
        Ok(match stubs.stub(id, self.tally.count)? {
            None => generation < now.generation,
            Some(stub) => {
                (stub.voider(), stub.generation) == (Some(Voider::Billing), generation)
                    && stubs.stub(id, recorded.position)?.is_none()
                    && stubs.stub(&beside(id), self.tally.count)?.is_none()
            }
        })
    }

    /// Decides the epoch of an untold payout's refund: `renewed_in`, or else its own.
    pub(super) fn tell(
        &mut self,
        Unpaid { id, generation, .. }: Unpaid,
        renewed_in: Option<Epoch>,
        now: Now,
        stubs: &mut impl AppendStubs,
    ) -> io::Result<()> {
        if !self.is_untold(generation, &id, now, stubs)? {
            return Ok(());
        }
        let is_voided = stubs.stub(&id, self.tally.count)?.is_some();
        // A stolen gateway can make up lapses. Crossings go on, but none of that generation is renewed.
        if !is_voided && last_day(&self.recent_voids, now) >= OLD_VOIDS_A_DAY {
            self.recorded.iter_mut().for_each(|it| it.generation = generation + 1);
            return Ok(());
        }
        let id = if is_voided { beside(&id) } else { id };
        let told = Unpaid { id, generation, amount: Money::ZERO };
        let stub = renewed_in
            .map_or_else(|| Stub::void(Voider::Gateway, &told), |it| Stub::renewal(&told, it));
        self.record_void(&stub, now, stubs).map(drop)
    }

    /// The record that gives the refund of billing's void a new epoch.
    pub(super) fn renewal_of_void(
        &self,
        id: &VoucherId,
        stubs: &impl Stubs,
    ) -> io::Result<Option<Stub>> {
        Ok(stubs.stub(&beside(id), self.tally.count)?.filter(|it| it.renewed_in().is_some()))
    }
}

/// Where the telling of billing's void is recorded, since an id has only one stub.
pub(super) fn beside(id: &VoucherId) -> VoucherId {
    VoucherId(blake3::derive_key("quietmeter told void 1", &id.0))
}
