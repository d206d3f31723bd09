//! The commitments of many deposit codes at once, for a wallet that searches the tree for its own.

use std::ops::Range;

use blstrs::Scalar;
use quietmeter_curve::Engine;
use quietmeter_curve::scalar::{ScalarWork, SimdScalars};
use quietmeter_protocol::{Commitment, Epoch};

use crate::poseidon::Native;
use crate::secret::ticket_of_lane;
use crate::simd::in_slots;
use crate::{Form, WalletSecret, hash, to_element};

impl WalletSecret {
    /// [`Self::commitment_in`] of the [`Self::deposit_ticket`] of each of these counters, in SIMD slots.
    pub fn commitments_of(
        &self,
        form: Form,
        opened: Epoch,
        counters: Range<u32>,
    ) -> Vec<Commitment> {
        let codes = Codes { secret: self, form, opened, counters };
        let commitments = Engine::detect().on_simd_scalars(codes);
        commitments.into_iter().map(|it| Commitment(to_element(it))).collect()
    }
}

struct Codes<'a> {
    secret: &'a WalletSecret,
    form: Form,
    opened: Epoch,
    counters: Range<u32>,
}

impl ScalarWork for Codes<'_> {
    type Output = Vec<Scalar>;

    fn run<L: SimdScalars>(self) -> Vec<Scalar> {
        let (secret, word) = (self.secret.expose_scalar(), |it: u32| Scalar::from(u64::from(it)));
        let lanes = in_slots(
            &Vec::from_iter(self.counters.map(|it| [secret, word(self.opened), word(it)])),
            #[inline(always)]
            |[secret, opened, counter]: [L; 3]| {
                hash::deposit_lane(&mut Native, secret, opened, counter)
            },
        );
        let ticket = |lane| [secret, ticket_of_lane(self.opened, lane).to_scalar()];
        let tickets = Vec::from_iter(lanes.into_iter().map(ticket));
        if self.form == Form::Direct {
            return in_slots(
                &tickets,
                #[inline(always)]
                |[secret, ticket]: [L; 2]| hash::commitment(&mut Native, secret, ticket),
            );
        }
        let stubs = in_slots(
            &tickets,
            #[inline(always)]
            |[secret, ticket]: [L; 2]| hash::stub(&mut Native, secret, ticket),
        );
        let member = hash::member_key(&mut Native, secret);
        in_slots(
            &Vec::from_iter(stubs.into_iter().map(|stub| [member, stub])),
            #[inline(always)]
            |[member, stub]: [L; 2]| hash::stubbed_commitment(&mut Native, member, stub),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_at_once_are_the_same_as_one_by_one() {
        let secret = WalletSecret::from_bytes(&[7; 32]).unwrap();
        for form in [Form::Direct, Form::Stubbed] {
            let one = |counter| secret.commitment_in(form, secret.deposit_ticket(9, counter));
            assert_eq!(secret.commitments_of(form, 9, 3..22), Vec::from_iter((3..22).map(one)));
        }
    }
}
