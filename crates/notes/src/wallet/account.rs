//! An account key, and the secrets of each state that follow from it (N11).

use curve25519_dalek::traits::MultiscalarMul;
use quietmeter_credit::{Membership, TicketId, WalletSecret};
use quietmeter_protocol::notes::{MEMO_BYTES, Sending, Stream, Word};
use quietmeter_protocol::{DeploymentId, Epoch, Home, Nullifier};
use zeroize::Zeroizing;

use super::Note;
use crate::group::{Draw, Generator, Point, Scalar};

/// It reads every state that was written under it, and so can spend what they hold.
#[derive(Clone)]
pub struct Account {
    key: Zeroizing<Word>,
    owner: Zeroizing<u128>,
}

/// The key `w` of one ticket, and its number.
pub struct TicketKey {
    key: Zeroizing<Word>,
    ticket: TicketId,
}

/// What a state commits to, but for its owner.
#[derive(Clone)]
pub struct Contents {
    pub amount: Zeroizing<Scalar>,
    pub index: u32,
    pub key: Zeroizing<Scalar>,
    pub home: Home,
    pub blind: Zeroizing<Scalar>,
}

/// What a spend writes under pads, and the epoch that its refund ticket names. Each of its states'
/// secrets hash all of it, so a state that opens vouches for it.
#[derive(Clone, Copy)]
pub struct Written {
    pub epoch: Epoch,
    pub salt: [u8; 8],
    pub memo: Option<(Sending, [u8; MEMO_BYTES])>,
}

impl Account {
    /// A wallet's own, in one deployment.
    pub fn of(secret: &WalletSecret, deployment: &DeploymentId) -> Self {
        let key = Stream::of("account", &[&*secret.to_bytes(), &deployment.0]).bytes();
        Self { key: Zeroizing::new(key), owner: secret.owner().into() }
    }

    /// N18: one inside this one, which can read neither this one's states nor another allowance's.
    pub fn allowance(&self, number: u64) -> Self {
        let key = Stream::of("allowance", &[&*self.key, &number.to_le_bytes()]).bytes();
        Self { key: Zeroizing::new(key), owner: self.owner.clone() }
    }

    /// N18: a note of that allowance, to be spent under this account. Its holder may have chosen its lane's number
    /// to match one of this account's, so it gets one that the holder cannot work out.
    pub fn taken_from(&self, number: u64, note: &Note) -> Note {
        let lane = Stream::of(
            "taken",
            &[&*self.key, &number.to_le_bytes(), note.nullifier().0.as_bytes()],
        )
        .bytes();
        let mut ticket = TicketId::first(note.born, u64::from_le_bytes(lane)).to_bytes();
        ticket[..4].copy_from_slice(&note.ticket().index().to_le_bytes());
        let mut taken = note.clone();
        taken.address.ticket = TicketId::from_bytes(ticket);
        taken
    }

    /// That of an allowance's holder, from what it was given.
    pub fn from_parts(key: &[u8; 32], membership: &Membership) -> Self {
        Self { key: (*key).into(), owner: membership.owner().into() }
    }

    /// For an allowance's holder, and for deriving other keys under purposes of their own.
    pub fn key(&self) -> &[u8; 32] {
        &self.key
    }

    pub(crate) fn owner(&self) -> u128 {
        *self.owner
    }

    /// No note vouches for a whole ticket number, so two tickets may share one. Nullifiers differ.
    pub(crate) fn ticket_key(&self, ticket: TicketId, nullifier: Nullifier) -> TicketKey {
        let key = Stream::of("ticket", &[&*self.key, nullifier.0.as_bytes()]).bytes();
        TicketKey { key: Zeroizing::new(key), ticket }
    }

    /// The state with these contents.
    pub(crate) fn commit(&self, contents: &Contents) -> Point {
        use Generator::*;
        let Contents { amount, index, key, home, blind } = contents;
        let (owner, home) = (self.owner().into(), u64::from(*home).into());
        let values = Zeroizing::new([**amount, **key, owner, home, **blind, (*index).into()]);
        Point::multiscalar_mul(
            values.iter(),
            [Amount, Key, Owner, Home, Blind, Index].map(Generator::point),
        )
    }
}

impl PartialEq for Account {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key && self.owner == other.owner
    }
}

impl std::fmt::Debug for Account {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Account").finish_non_exhaustive()
    }
}

impl TicketKey {
    /// For the salt, and then the memo, of the spend with this state.
    pub fn pad(&self, state: &Word) -> Stream {
        self.stream("pad", &[state])
    }

    /// Randomness that stays fresh even if `seed` comes again for another ticket or other `parts` (N13).
    pub fn stream(&self, purpose: &str, parts: &[&[u8]]) -> Stream {
        Stream::of(purpose, &[&[&*self.key as &[u8], &self.ticket.to_bytes()], parts].concat())
    }

    /// The contents of each state that is sent, with no home. A transfer's key is its target's instead.
    pub fn sent(&self, written: &Written, amount: Scalar) -> Vec<Contents> {
        let mut stream = self.secrets("sent", written, &[]);
        let count = written.memo.map_or(0, |(sending, _)| sending.states());
        (0..count).map(|_| contents(&mut stream, amount, 0)).collect()
    }

    /// The contents of the lane's next ticket, with no home. `sent` are the other states.
    pub fn left(&self, written: &Written, amount: Scalar, sent: &[Word]) -> Contents {
        let index = self.ticket.index().wrapping_add(1);
        contents(&mut self.secrets("left", written, sent), amount, index)
    }

    fn secrets(&self, purpose: &str, written: &Written, states: &[Word]) -> Stream {
        let Written { epoch, salt, memo } = written;
        let sending = [Sending::to_byte(memo.map(|it| it.0))];
        let memo = memo.as_ref().map_or(&[][..], |it| &it.1);
        self.stream(purpose, &[&epoch.to_le_bytes(), salt, &sending, memo, states.as_flattened()])
    }
}

fn contents(stream: &mut Stream, amount: Scalar, index: u32) -> Contents {
    let (key, blind) = (stream.scalar().into(), stream.scalar().into());
    Contents { amount: amount.into(), index, key, home: Home::NONE, blind }
}
