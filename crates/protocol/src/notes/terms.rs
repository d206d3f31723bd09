//! The fields that open a spend of notes, and fix the length of the rest.

use super::{Home, MEMO_BYTES, Sending, Word};
use crate::wire::Reader;
use crate::{DecodeError, Element, Epoch, Height, Money, Salt};

/// An amount is shown to be in range as so many digits of 16 bits (N5).
pub const DIGITS: usize = 3;

/// Those that every spend has, with the version.
const FIXED_BYTES: usize = 1 + 8 + 4 + 4 + 32 + 2 + Home::BYTES + 8;
/// The store adds a pad to each reserve, and needs the bits above these for it.
const RESERVE_BITS: u32 = 54;

/// The first byte of a spend of notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    /// It carries points that gateways work out themselves, and cannot have room.
    Three = 3,
    /// Gateways of earlier releases refuse it.
    Four = 4,
}

impl Version {
    pub(crate) fn of(spend: &[u8]) -> Option<Self> {
        [Self::Three, Self::Four].into_iter().find(|it| spend.first() == Some(&(*it as u8)))
    }

    /// Whether a spend has each `A"`, each `D"` and `S`. Only its challenge covers them.
    pub fn has_unread_points(self) -> bool {
        self == Self::Three
    }
}

/// What shows that a ticket exists. All but the first are *entries*, and come with a tree proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// A note of this generation.
    Note,
    /// A deposit.
    Deposit,
    /// A gate, paid by a transfer of the generation before, which had notes too.
    Gate,
    /// A gate, paid by a Schnorr refund ticket of the generation before.
    Bridge,
}

impl Source {
    /// Whether the ticket is the first of its money in this generation, and so has no note.
    pub fn is_entry(self) -> bool {
        self != Self::Note
    }
}

/// All that a spend of notes says in the clear, but for its points and scalars.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// How the rest is laid out.
    pub version: Version,
    /// What is left in the lane, and a nonce, under a pad that only the owner can remove.
    pub salt: Salt,
    /// The one that the spend is filed under.
    pub epoch: Epoch,
    /// No earlier use of this ticket can be filed before this epoch (C5).
    pub floor: Epoch,
    /// What the nullifier hashes: a point for a note, and a field element for an entry.
    pub name: Word,
    /// What shows that the ticket exists.
    pub source: Source,
    /// Whether it shows a transfer that was sent to its ticket.
    pub has_incoming: bool,
    /// N20: its gate or note stands for room, its transfer is of the generation before, and it sends the room
    /// that is left.
    pub has_room: bool,
    /// That of the ticket spent.
    pub home: Home,
    /// The most that this call may be charged.
    pub reserve: Money,
    /// The root of its tree proof, if it has one.
    pub height: Option<Height>,
    /// With the memo.
    pub sending: Option<(Sending, [u8; MEMO_BYTES])>,
}

/// How many of each a spend has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    /// The new state first, and then those of what is sent. A note's name is not among them.
    pub points: usize,
    /// One for each equation.
    pub announcements: usize,
    /// One for each secret.
    pub responses: usize,
}

impl Terms {
    /// Its own state, and those that it sends.
    pub fn states(&self) -> usize {
        1 + self.sending.map_or(0, |(sending, _)| sending.states())
    }

    /// How many responses the tree proof shares with the rest: the owner's, and then the credit's.
    pub fn shared_responses(&self) -> usize {
        usize::from(self.height.is_some()) + usize::from(self.source.is_entry())
    }

    /// Whether its transfer is of the generation before. That then adds nothing to its credit, and only backs it.
    pub fn takes_old_credit(&self) -> bool {
        self.source == Source::Gate || self.has_room
    }

    /// What follows these terms.
    pub fn counts(&self) -> Counts {
        let (states, pair) = (self.states(), 1 + usize::from(self.version.has_unread_points()));
        let parts = [
            (true, [states + pair * DIGITS, states + DIGITS, 1 + 3 * states + 2 * DIGITS]),
            (self.sending.is_some(), [pair * DIGITS, DIGITS, 2 * DIGITS]),
            (self.source == Source::Note, [2 * pair + 1, 4, 8]),
            (self.has_incoming, [pair + 1, 2, 4 + usize::from(!self.takes_old_credit())]),
        ];
        let [points, announcements, responses] =
            std::array::from_fn(|i| parts.iter().filter(|it| it.0).map(|it| it.1[i]).sum());
        Counts { points, announcements, responses }
    }

    /// How a spend with these terms begins.
    pub fn to_bytes(&self) -> Vec<u8> {
        let shape = self.source as u8
            | u8::from(self.height.is_some()) << 2
            | u8::from(self.has_incoming) << 3
            | u8::from(self.has_room) << 4;
        let mut bytes = vec![self.version as u8];
        bytes.extend(self.salt.to_le_bytes());
        bytes.extend([self.epoch, self.floor].map(Epoch::to_le_bytes).as_flattened());
        // The name stands where the first scheme's nullifier does, so that balancers find the sector.
        bytes.extend(self.name);
        bytes.extend([shape, Sending::to_byte(self.sending.map(|it| it.0))]);
        bytes.extend(self.home.to_bytes());
        bytes.extend(self.reserve.nanos().to_le_bytes());
        bytes.extend(self.height.into_iter().flat_map(Height::to_le_bytes));
        bytes.extend(self.sending.into_iter().flat_map(|it| it.1));
        bytes
    }

    /// The terms that `spend` begins with, and their length.
    pub(crate) fn read(spend: &[u8]) -> Result<(Self, usize), DecodeError> {
        let short = |expected| DecodeError::Length { expected, found: spend.len() };
        let fixed = spend.get(..FIXED_BYTES).ok_or(short(FIXED_BYTES))?;
        let version = Version::of(fixed).ok_or(DecodeError::Version(fixed[0]))?;
        let mut reader = Reader(&fixed[1..]);
        let (salt, epoch, floor, name) = (reader.u64(), reader.u32(), reader.u32(), reader.bytes());
        let [shape @ ..32, sending] = reader.bytes() else {
            return Err(DecodeError::Range("shape"));
        };
        let (home, reserve) = (Home::from_bytes(reader.bytes()), reader.money("reserve")?);
        let (has_height, sending) = (shape & 4 != 0, Sending::from_byte(sending)?);

        let length = FIXED_BYTES + 8 * usize::from(has_height) + sending.map_or(0, |_| MEMO_BYTES);
        let mut reader = Reader(spend.get(FIXED_BYTES..length).ok_or(short(length))?);
        let sources = [Source::Note, Source::Deposit, Source::Gate, Source::Bridge];
        let terms = Self {
            version,
            salt,
            epoch,
            floor,
            name,
            source: sources[usize::from(shape & 3)],
            has_incoming: shape & 8 != 0,
            has_room: shape & 16 != 0,
            home,
            reserve,
            height: has_height.then(|| reader.u64()),
            sending: sending.map(|sending| (sending, reader.bytes())),
        };
        terms.check().map(|()| (terms, length))
    }

    /// Fails unless a spend may have these terms.
    pub fn check(&self) -> Result<(), DecodeError> {
        let is_entry = self.source.is_entry();
        let has_shape = match self.source {
            Source::Note | Source::Deposit => true,
            Source::Gate => self.has_incoming,
            Source::Bridge => !self.has_incoming,
        };
        // A gateway adds a kind of its own to a transfer, and the refund to the lane's own state.
        let may_have_room = self.version == Version::Four
            && matches!(self.source, Source::Note | Source::Gate)
            && self.has_incoming
            && matches!(self.sending, Some((Sending::Split(1), _)));
        // An entry's name and that name plus the modulus would be one input, and two nullifiers.
        let has_name =
            if is_entry { Element::from_bytes(self.name).is_some() } else { self.name != [0; 32] };
        let checks = [
            ("floor", self.floor <= self.epoch),
            ("shape", has_shape && (self.height.is_some() || !is_entry)),
            ("shape", may_have_room || !self.has_room),
            ("name", has_name),
            ("home", self.home == Home::NONE || !(is_entry || self.has_room)),
            ("reserve", self.reserve.nanos() >> RESERVE_BITS == 0),
        ];
        checks
            .iter()
            .try_for_each(|(field, holds)| holds.then_some(()).ok_or(DecodeError::Range(field)))
    }
}
