//! The wallet's one secret, and what is derived from it.

use blstrs::Scalar;
use quietmeter_protocol::{Commitment, Element, Epoch, Nullifier, Salt};
use zeroize::Zeroizing;

use crate::poseidon::Native;
use crate::{State, TicketId, hash, pack, random_scalar, to_element, to_scalar};

/// Whoever holds it can spend all of a wallet's credit and link all of its calls.
#[derive(Clone)]
pub struct WalletSecret(Zeroizing<Scalar>);

/// The first ticket of the lane that a deposit code's `hash` names.
pub(crate) fn ticket_of_lane(opened: Epoch, hash: Scalar) -> TicketId {
    TicketId::first(opened, u64::from_le_bytes(hash.to_bytes_le().as_chunks().0[0]))
}

impl WalletSecret {
    pub fn random() -> Self {
        Self(Zeroizing::new(random_scalar()))
    }

    /// `None` unless the bytes are a little-endian number below the field's modulus.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Scalar::from_bytes_le(bytes).into_option().map(|secret| Self(Zeroizing::new(secret)))
    }

    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes_le())
    }

    /// For the prover's witness.
    pub fn expose_scalar(&self) -> Scalar {
        *self.0
    }

    pub fn nullifier(&self, ticket: TicketId) -> Nullifier {
        Nullifier(to_element(hash::nullifier(&mut Native, *self.0, ticket.to_scalar())))
    }

    /// What a deposit that funds `ticket` is made to, in [`Form::Direct`](crate::Form::Direct).
    pub fn commitment(&self, ticket: TicketId) -> Commitment {
        Commitment(to_element(hash::commitment(&mut Native, *self.0, ticket.to_scalar())))
    }

    /// The ticket that the `counter`th deposit code of epoch `opened` funds. It is derived and not
    /// random, so that a backup can find the deposits made after it.
    pub fn deposit_ticket(&self, opened: Epoch, counter: u32) -> TicketId {
        let [epoch, counter] = [opened, counter].map(|number| u64::from(number).into());
        ticket_of_lane(opened, hash::deposit_lane(&mut Native, *self.0, epoch, counter))
    }

    /// Two states sealed with one ticket and salt show their difference, so draw each salt afresh.
    pub fn seal(&self, ticket: TicketId, salt: Salt, state: &State) -> Element {
        to_element(self.pad(ticket, salt) + pack(state.fields(), State::WIDTHS))
    }

    /// One wrong pad in 2^31 opens to some state too. So first check that the refund ticket which
    /// carries `sealed` is signed and names the nullifier of `ticket`.
    pub fn open(&self, ticket: TicketId, salt: Salt, sealed: Element) -> Option<State> {
        State::from_packed(to_scalar(sealed) - self.pad(ticket, salt))
    }

    fn pad(&self, ticket: TicketId, salt: Salt) -> Scalar {
        hash::pad(&mut Native, *self.0, ticket.to_scalar(), salt.into())
    }
}
