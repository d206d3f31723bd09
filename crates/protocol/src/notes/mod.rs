//! The formats of the scheme of notes, as far as they can be read without group arithmetic.
//!
//! `docs/notes.md` specifies them, and `quietmeter-notes` makes and judges their points and scalars.

mod annex;
mod hash;
mod home;
mod proof;
mod terms;

pub use annex::{Annex, MEMO_BYTES, Sending};
pub use hash::{Stream, nullifier};
pub use home::Home;
pub use proof::{COMMITMENT, NoteProof, SHOWING_BYTES};
pub use terms::{Counts, DIGITS, Source, Terms, Version};

/// A point of Ristretto255 or a scalar, encoded.
pub type Word = [u8; 32];

/// A note in a refund ticket: its point and exponent, and the two scalars of its receipt.
pub type SignedNote = [Word; 4];
