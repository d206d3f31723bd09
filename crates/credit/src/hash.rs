//! Every use of Poseidon, each under its own tag.
//!
//! A hash is one permutation with the tag in word 0 and the inputs after it. Its value is word 1.

use blstrs::Scalar;
use quietmeter_protocol::{Epoch, Money, Salt};

use crate::poseidon::{Sbox, WIDTH_3, WIDTH_5};
use crate::{Linear, TicketId, pack};

/// The widths of a refund's salt, amount and epoch, which are signed as one packed word.
pub const TERMS_WIDTHS: [u32; 3] = [Salt::BITS, Money::BITS, Epoch::BITS];

#[derive(Clone, Copy)]
enum Tag {
    Nullifier = 1,
    Pad = 2,
    Commitment = 3,
    Leaf = 4,
    Node = 5,
    RefundKey = 6,
    DepositLane = 7,
    MemberKey = 8,
    StubbedCommitment = 9,
    Stub = 10,
}

impl Tag {
    fn word<T: Linear>(self) -> T {
        Scalar::from(self as u64).into()
    }
}

#[inline(always)]
fn two<T: Linear>(sbox: &mut impl Sbox<T>, tag: Tag, first: T, second: T) -> T {
    let [_, hash, _] = WIDTH_3.permute(sbox, [tag.word(), first, second]);
    hash
}

#[inline(always)]
fn four<T: Linear>(sbox: &mut impl Sbox<T>, tag: T, [a, b, c, d]: [T; 4]) -> T {
    let [_, hash, ..] = WIDTH_5.permute(sbox, [tag, a, b, c, d]);
    hash
}

#[inline(always)]
pub fn nullifier<T: Linear>(sbox: &mut impl Sbox<T>, secret: T, ticket: T) -> T {
    two(sbox, Tag::Nullifier, secret, ticket)
}

#[inline(always)]
pub fn pad<T: Linear>(sbox: &mut impl Sbox<T>, secret: T, ticket: T, salt: T) -> T {
    two(sbox, Tag::Pad, secret, pack([ticket, salt], [TicketId::BITS, Salt::BITS]))
}

#[inline(always)]
pub fn commitment<T: Linear>(sbox: &mut impl Sbox<T>, secret: T, ticket: T) -> T {
    two(sbox, Tag::Commitment, secret, ticket)
}

/// N7: what all of a wallet's deposits with a stub have in common.
pub fn member_key<T: Linear>(sbox: &mut impl Sbox<T>, secret: T) -> T {
    two(sbox, Tag::MemberKey, secret, Scalar::from(0).into())
}

/// N17: a ticket's number has only 48 secret bits, which a holder of the member key could search.
#[inline(always)]
pub fn stub<T: Linear>(sbox: &mut impl Sbox<T>, secret: T, ticket: T) -> T {
    two(sbox, Tag::Stub, secret, ticket)
}

/// N17: the newer form of a commitment.
#[inline(always)]
pub fn stubbed_commitment<T: Linear>(sbox: &mut impl Sbox<T>, member_key: T, stub: T) -> T {
    two(sbox, Tag::StubbedCommitment, member_key, stub)
}

/// [`stub`] if `is_stub` is 1, and [`commitment`] if it is 0. A circuit pays for one of them.
pub fn commitment_or_stub<T: Linear>(
    sbox: &mut impl Sbox<T>,
    is_stub: T,
    secret: T,
    ticket: T,
) -> T {
    let step = Scalar::from(Tag::Stub as u64 - Tag::Commitment as u64);
    let [_, hash, _] =
        WIDTH_3.permute(sbox, [Tag::Commitment.word::<T>() + is_stub * step, secret, ticket]);
    hash
}

#[inline(always)]
pub fn leaf<T: Linear>(sbox: &mut impl Sbox<T>, commitment: T, amount: T) -> T {
    two(sbox, Tag::Leaf, commitment, amount)
}

#[inline(always)]
pub fn node<T: Linear>(sbox: &mut impl Sbox<T>, children: [T; 4]) -> T {
    four(sbox, Tag::Node.word(), children)
}

/// The tag of [`challenge`]. Deriving it from the key ties a signature to that key at no cost.
pub(crate) fn key_tag<T: Linear>(sbox: &mut impl Sbox<T>, u: T, v: T) -> T {
    two(sbox, Tag::RefundKey, u, v)
}

/// The hash from which a signature's challenge is cut. `message` is the nullifier, the state and
/// the terms packed by [`TERMS_WIDTHS`].
#[inline(always)]
pub fn challenge<T: Linear>(
    sbox: &mut impl Sbox<T>,
    key_tag: Scalar,
    nonce_u: T,
    [nullifier, state, terms]: [T; 3],
) -> T {
    four(sbox, key_tag.into(), [nonce_u, nullifier, state, terms])
}

#[inline(always)]
pub(crate) fn deposit_lane<T: Linear>(
    sbox: &mut impl Sbox<T>,
    secret: T,
    opened: T,
    counter: T,
) -> T {
    two(sbox, Tag::DepositLane, secret, pack([counter, opened], [u32::BITS, Epoch::BITS]))
}
