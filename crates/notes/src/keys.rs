//! A generation's keys: the few that its notice pins, and the secrets behind them.

use std::sync::Arc;

use quietmeter_circuit::tree::TreeStatement;
use quietmeter_protocol::notes::{Stream, Word};
use quietmeter_protocol::{DeploymentId, Epoch};
use quietmeter_verifier::VerifyingKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::group::{Draw, Generator, Point, Scalar, decode, encode};

const VERSION: u8 = 1;
/// Of a tree statement's verifying key.
const VERIFYING_KEY_BYTES: usize = 1 + 96 * (1 + TreeStatement::KEY_ROWS) + 3 * 192;

/// No lookback is longer, since each of its epochs adds an entry to the key file that every wallet fetches.
pub const MOST_LIFETIME: Epoch = 100_000;

/// Which spends of a generation carry a tree proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Design {
    /// Design C: each shows that its owner has a deposit under a recent root.
    #[default]
    EverySpend,
    /// Design B: only entries do. It halves a gateway's arithmetic, and spares wallets a proof for
    /// each root. It is off because a thief of the key then needs no deposit at all. Turn it on where
    /// CPU matters more than that. `journal/notes.md` has the figures.
    EntriesOnly,
}

/// Why a generation's keys cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("the keys of notes are damaged, or of a format that this release does not read")]
    Unreadable,
    #[error("the keys of notes were made for other lookbacks than the deployment's")]
    OtherLookbacks,
    #[error("with notes, the lifetime of credit is at most {MOST_LIFETIME} epochs")]
    TooLong,
    #[error("the seed is not that of these keys")]
    OtherSeed,
    #[error("a table of signed numbers fails its check, so spends made with it could leak secrets")]
    FalseTable,
    #[error(transparent)]
    Tree(#[from] quietmeter_circuit::KeyError),
}

/// One of the secrets that a gateway multiplies a spend's points by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyName {
    /// `x`.
    Notes,
    /// That of the generation before, which a thief may have.
    PreviousNotes,
    /// The `y` of the table of digits.
    Digits,
    /// That of a table of ages, by its place among the lookbacks.
    Ages(usize),
}

/// What stands in a notice as the verifying key of spends.
#[derive(Clone)]
pub(crate) struct Pinned {
    pub design: Design,
    pub lookbacks: Vec<Epoch>,
    /// The key of the digits, and then that of each lookback's ages. A table under a key of one
    /// wallet's own would name that wallet in every spend.
    pub tables: Vec<Word>,
    /// Those of a member and of a deposit, unparsed, since that takes milliseconds.
    pub verifying: [Vec<u8>; 2],
}

/// All that it takes to check a generation's refund tickets and key files. Clones share it.
#[derive(Clone)]
pub struct PublicKeys(Arc<Public>);

struct Public {
    id: Word,
    notes: Point,
    pinned: Pinned,
}

/// Whoever has these can mint credit.
#[derive(Clone)]
pub struct SecretKeys {
    pub(crate) public: PublicKeys,
    pub(crate) seed: Zeroizing<Word>,
    /// By [`secrets`].
    scalars: Zeroizing<Vec<Scalar>>,
    previous: Option<Zeroizing<Scalar>>,
}

/// `X`, which stands in a notice as the refund key of the generation with this seed.
pub fn public_key(seed: &[u8; 32]) -> Word {
    encode(&Generator::Base.times(&secrets(seed, 0)[0]))
}

/// Fails unless a generation of notes can have these.
pub fn check_lookbacks(lookbacks: &[Epoch]) -> Result<(), KeyError> {
    lookbacks.iter().all(|it| *it <= MOST_LIFETIME).then_some(()).ok_or(KeyError::TooLong)
}

/// `x`, and then the keys of the tables.
pub(crate) fn secrets(seed: &[u8; 32], lookbacks: usize) -> Zeroizing<Vec<Scalar>> {
    let mut stream = Stream::of("keys", &[seed]);
    Zeroizing::new((0..2 + lookbacks).map(|_| stream.scalar()).collect())
}

/// The verifying key of a tree statement.
pub(crate) fn verifying_key(bytes: &[u8]) -> Result<VerifyingKey, KeyError> {
    let key = VerifyingKey::from_bytes(bytes).ok().filter(|_| bytes.len() == VERIFYING_KEY_BYTES);
    key.ok_or(KeyError::Unreadable)
}

impl Pinned {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![VERSION, self.design as u8, self.lookbacks.len() as u8];
        bytes.extend(self.lookbacks.iter().flat_map(|lookback| lookback.to_le_bytes()));
        bytes.extend(self.tables.as_flattened());
        bytes.extend(self.verifying.iter().flatten());
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let &[VERSION, design, count @ 1..=255, ref rest @ ..] = bytes else { return None };
        let (lookbacks, rest) = rest.split_at_checked(4 * usize::from(count))?;
        let (tables, rest) = rest.split_at_checked(32 * (usize::from(count) + 1))?;
        let (&[member, deposit], []) = rest.as_chunks::<VERIFYING_KEY_BYTES>() else { return None };
        Some(Self {
            design: *[Design::EverySpend, Design::EntriesOnly].get(usize::from(design))?,
            lookbacks: lookbacks.as_chunks().0.iter().copied().map(Epoch::from_le_bytes).collect(),
            tables: tables.as_chunks().0.into(),
            verifying: [member.into(), deposit.into()],
        })
    }
}

impl PublicKeys {
    /// From what a notice or the deployment says of a generation. `lookbacks` are the deployment's.
    pub fn new(
        deployment: &DeploymentId,
        lookbacks: &[Epoch],
        refund_key: &Word,
        verifying_key: &[u8],
    ) -> Result<Self, KeyError> {
        let parts = Pinned::from_bytes(verifying_key).zip(decode(refund_key));
        let (pinned, notes) = parts.ok_or(KeyError::Unreadable)?;
        // With a longer table of ages, a ticket would outlive the store's memory of its spend.
        if pinned.lookbacks != lookbacks || !lookbacks.is_sorted() {
            return Err(KeyError::OtherLookbacks);
        }
        check_lookbacks(lookbacks)?;
        let id = Stream::of("id", &[&deployment.0, refund_key, verifying_key]).bytes();
        Ok(Self(Arc::new(Public { id, notes, pinned })))
    }

    /// Which spends carry a tree proof.
    pub fn design(&self) -> Design {
        self.pinned().design
    }

    /// A hash of them all, and of their deployment. Every challenge covers it.
    pub fn id(&self) -> &Word {
        &self.0.id
    }

    /// Which table of ages a spend uses: that of the first lookback to reach `floor`. It reaches no
    /// further, unless `floor` is the generation's first epoch, before which no note was born.
    pub fn window(&self, epoch: Epoch, floor: Epoch) -> Option<usize> {
        let reaches = |lookback: &Epoch| epoch.saturating_sub(*lookback) <= floor;
        self.pinned().lookbacks.iter().position(reaches).filter(|_| floor <= epoch)
    }

    /// Fails unless the verifying keys of a member and of a deposit are well formed.
    pub fn check_setup(&self) -> Result<(), KeyError> {
        self.pinned().verifying.iter().try_for_each(|key| verifying_key(key).map(drop))
    }

    pub(crate) fn notes(&self) -> &Point {
        &self.0.notes
    }

    pub(crate) fn pinned(&self) -> &Pinned {
        &self.0.pinned
    }
}

impl SecretKeys {
    /// `previous` is the seed of the generation before, if that had notes too.
    pub fn new(
        public: PublicKeys,
        seed: &[u8; 32],
        previous: Option<&[u8; 32]>,
    ) -> Result<Self, KeyError> {
        let scalars = secrets(seed, public.pinned().lookbacks.len());
        let named =
            [encode(public.notes())].into_iter().chain(public.pinned().tables.iter().copied());
        if !named.eq(scalars.iter().map(|it| encode(&Generator::Base.times(it)))) {
            return Err(KeyError::OtherSeed);
        }
        let previous = previous.map(|seed| Zeroizing::new(secrets(seed, 0)[0]));
        Ok(Self { public, seed: (*seed).into(), scalars, previous })
    }

    /// Those that it was made for.
    pub fn public(&self) -> &PublicKeys {
        &self.public
    }

    /// It may enter only code that runs in constant time. `None` for a key that the generation lacks.
    pub fn expose(&self, name: KeyName) -> Option<&Scalar> {
        match name {
            KeyName::Notes => self.scalars.first(),
            KeyName::PreviousNotes => self.previous.as_deref(),
            KeyName::Digits => self.scalars.get(1),
            KeyName::Ages(window) => self.scalars.get(2 + window),
        }
    }
}
