//! S26: the store sees a call's reserve and refund only with a number added that comes from its nullifier.
//!
//! Replicas only ever take a charge off a reserve, so they need not know. Nothing is added to a payout,
//! whose reserve is stored as paid out. A mask is larger than any reserve, which tells the two apart.

use quietmeter_protocol::{Annex, Claim, Money, Nullifier, Record};
use quietmeter_store_core::{Outcome, Payout, State, Terms, Unavailable};

/// No reserve of a masked record reaches this, and every mask does.
const LEAST_MASK: u64 = Money::LARGEST_DEPOSIT.nanos() + 1;

/// A nullifier, and what is added to its amounts.
#[derive(Clone, Copy, Debug)]
pub struct Masked {
    pub nullifier: Nullifier,
    /// Zero in a generation from before masks.
    mask: Money,
}

impl Masked {
    /// `pad` is uniform, if the generation has masks.
    pub fn new(nullifier: Nullifier, pad: Option<u64>) -> Self {
        let mask = pad.map_or(0, |pad| LEAST_MASK + pad % (2 * LEAST_MASK));
        Self { nullifier, mask: Money::from_nanos(mask).expect("it is below 3 times 2^54") }
    }

    /// What the store is to keep of a call's claim.
    pub fn terms(&self, claim: &Claim, annex: &Annex) -> Terms {
        let reserve = claim.reserve.checked_add(self.mask).expect("a spend of notes reserves less");
        let state = State::new(*claim.state.as_bytes(), annex.as_bytes());
        Terms { state, reserve, ..claim.into() }
    }

    /// What an outcome that is neither a win nor a wait has decided.
    pub fn decided(&self, outcome: Outcome) -> Result<Result<Record, Payout>, Unavailable> {
        let Outcome::Settled(settlement) = outcome else {
            return Err(crate::driver::refusal(outcome));
        };
        let mut decided = settlement.refund_for(self.nullifier).ok_or(Unavailable::OtherKind)?;
        if let Ok(Record { refund, .. }) = &mut decided
            && self.mask != Money::ZERO
            && refund.amount.nanos() >= LEAST_MASK
        {
            // Signed as it stands, it would mint.
            let plain = refund.amount.checked_sub(self.mask).filter(|it| it.nanos() < LEAST_MASK);
            refund.amount = plain.ok_or(Unavailable::OtherKind)?;
        }
        Ok(decided)
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::Refund;
    use quietmeter_store_core::Kind;

    use super::*;

    #[test]
    fn every_refund_comes_back_plain_whoever_settles_it() {
        let (nullifier, one) = (Nullifier(1.into()), Money::from_nanos(1).unwrap());
        for pad in [None, Some(0), Some(u64::MAX)] {
            for reserve in [one, Money::LARGEST_DEPOSIT] {
                let claim =
                    Claim { nullifier, salt: 2, state: 3.into(), reserve, epoch: 4, floor: 3 };
                let masked = Masked::new(nullifier, pad);
                let call = masked.terms(&claim, &Annex::default());
                assert_eq!(call.reserve == reserve, pad.is_none());
                let read = |settlement| masked.decided(Outcome::Settled(settlement)).unwrap();
                let after = |charge| Ok(Refund::after(&claim, charge).unwrap().into());
                for charge in [Money::ZERO, one, reserve] {
                    assert_eq!(read(call.won(charge)), after(charge));
                }
                let payout = Terms { kind: Kind::Payout, ..(&claim).into() };
                assert_eq!(read(payout.won(Money::ZERO)).unwrap_err().amount(), reserve);
                assert_eq!(read(payout.charged(Money::ZERO)), after(Money::ZERO), "recovered");
            }
        }
    }
}
