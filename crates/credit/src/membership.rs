//! N17: the two forms of a commitment, and what opens the newer one.

use blstrs::Scalar;
use quietmeter_protocol::{Commitment, Epoch};
use zeroize::Zeroizing;

use crate::poseidon::Native;
use crate::{TicketId, WalletSecret, hash, to_element};

/// N7: the *owner* of a note is so many of the lowest bits of a member key.
pub const OWNER_BITS: usize = 112;

/// How a commitment hashes its secret and ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// In one step. It takes the secret to show that the deposit is one's own.
    Direct,
    /// By way of a [`Membership`], which can be handed to someone else. Only notes read this form.
    Stubbed,
}

impl Form {
    /// That of a deposit code of epoch `opened`, given the first epoch of notes.
    pub fn of(opened: Epoch, notes_since: Option<Epoch>) -> Self {
        if notes_since.is_some_and(|first| opened >= first) { Self::Stubbed } else { Self::Direct }
    }
}

/// A wallet's member key, and the stub of one of its deposits. It shows that the wallet has a deposit,
/// but can neither spend that nor find another (N18).
#[derive(Clone, PartialEq, Eq)]
pub struct Membership(Zeroizing<[Scalar; 2]>);

impl Membership {
    /// What a deposit of [`Form::Stubbed`] is made to.
    pub fn commitment(&self) -> Commitment {
        Commitment(to_element(hash::stubbed_commitment(&mut Native, self.0[0], self.0[1])))
    }

    /// The same for all of a wallet's deposits.
    pub fn owner(&self) -> u128 {
        owner_of(self.0[0])
    }

    /// The member key and the stub, for the prover's witness.
    pub fn expose_scalars(&self) -> [Scalar; 2] {
        *self.0
    }

    /// The member key, and then the stub.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 64]> {
        let mut bytes = Zeroizing::new([0; 64]);
        for (half, scalar) in bytes.as_chunks_mut().0.iter_mut().zip(self.0.iter()) {
            *half = scalar.to_bytes_le();
        }
        bytes
    }

    /// `None` unless both halves are below the field's modulus.
    pub fn from_bytes(bytes: &[u8; 64]) -> Option<Self> {
        let half = |at: usize| Scalar::from_bytes_le(&bytes.as_chunks().0[at]).into_option();
        Some(Self(Zeroizing::new([half(0)?, half(1)?])))
    }
}

fn owner_of(member_key: Scalar) -> u128 {
    u128::from_le_bytes(member_key.to_bytes_le().as_chunks().0[0]) % (1 << OWNER_BITS)
}

impl WalletSecret {
    /// That of the deposit which funds `ticket`.
    pub fn membership(&self, ticket: TicketId) -> Membership {
        let stub = hash::stub(&mut Native, self.expose_scalar(), ticket.to_scalar());
        Membership(Zeroizing::new([hash::member_key(&mut Native, self.expose_scalar()), stub]))
    }

    /// What all of this wallet's notes have in common (N7).
    pub fn owner(&self) -> u128 {
        owner_of(hash::member_key(&mut Native, self.expose_scalar()))
    }

    /// What a deposit that funds `ticket` is made to.
    pub fn commitment_in(&self, form: Form, ticket: TicketId) -> Commitment {
        match form {
            Form::Direct => self.commitment(ticket),
            Form::Stubbed => self.membership(ticket).commitment(),
        }
    }

    /// The form in which `commitment` funds `ticket`, if it does.
    pub fn form_of(&self, commitment: Commitment, ticket: TicketId) -> Option<Form> {
        let funds = |form: &Form| self.commitment_in(*form, ticket) == commitment;
        [Form::Stubbed, Form::Direct].into_iter().find(funds)
    }
}
