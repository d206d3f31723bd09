//! A generation's two key files: making them, finding their parts, and their check (N12).
//!
//! The file of spends has the tables, and the proving keys of a member and of a deposit. The file of
//! crossings has that of the gate or the bridge.

use quietmeter_circuit::Trapdoor;
use quietmeter_circuit::tree::{TreeKey, TreeStatement};
use quietmeter_protocol::Epoch;
use quietmeter_protocol::notes::Word;

use crate::group::{Generator, encode};
use crate::keys::{Pinned, secrets, verifying_key};
use crate::statement::DIGIT_BITS;
use crate::table::{Table, sign_numbers};
use crate::{Design, KeyError, PublicKeys};

/// Each ends with its format's version.
const SPENDS: &[u8] = b"QMNS\x01";
const CROSSINGS: &[u8] = b"QMNC\x01";
pub(crate) const STATEMENTS: [TreeStatement; 2] = [TreeStatement::Member, TreeStatement::Deposit];

/// The parts of a file of spends.
pub(crate) struct SpendFile<'a> {
    /// The digits, and then each lookback's ages.
    pub tables: Vec<Table<'a>>,
    /// Those of [`STATEMENTS`].
    pub keys: [&'a [u8]; 2],
}

/// How many entries each table has.
fn counts(lookbacks: &[Epoch]) -> impl Iterator<Item = usize> {
    let ages = lookbacks.iter().map(|most| *most as usize + 1);
    [1 << DIGIT_BITS].into_iter().chain(ages)
}

/// The file of spends, and the verifying key that pins it. The same arguments give the same bytes.
/// `lookbacks` are the deployment's, and have passed [`check_lookbacks`](crate::check_lookbacks).
pub fn set_up(
    seed: &[u8; 32],
    trapdoor: &Trapdoor,
    design: Design,
    lookbacks: &[Epoch],
) -> (Vec<u8>, Vec<u8>) {
    let secrets = &secrets(seed, lookbacks.len())[1..];
    let tables =
        || secrets.iter().zip(counts(lookbacks)).flat_map(|(y, count)| sign_numbers(y, count));
    let key = |which: usize| TreeKey::set_up(STATEMENTS[which], trapdoor);
    let (tables, (member, deposit)) =
        rayon::join(|| Vec::from_iter(tables()), || rayon::join(|| key(0), || key(1)));
    let pinned = Pinned {
        design,
        lookbacks: lookbacks.into(),
        tables: secrets.iter().map(|y| encode(&Generator::Base.times(y))).collect(),
        verifying: [&member, &deposit].map(|key| key.verifying_key().to_bytes()),
    };
    let file = [SPENDS, tables.as_flattened(), &member.to_bytes(), &deposit.to_bytes()].concat();
    (file, pinned.to_bytes())
}

/// The same for the file of crossings, whose `statement` is the gate or the bridge.
pub fn set_up_crossing(trapdoor: &Trapdoor, statement: TreeStatement) -> (Vec<u8>, Vec<u8>) {
    let key = TreeKey::set_up(statement, trapdoor);
    ([CROSSINGS, &key.to_bytes()].concat(), key.verifying_key().to_bytes())
}

/// Fails unless a crossing's verifying key is well formed.
pub fn check_crossing_setup(verifying: &[u8]) -> Result<(), KeyError> {
    verifying_key(verifying).map(drop)
}

/// As [`PublicKeys::check_file`], for a file of crossings and its verifying key.
pub fn check_crossing_file(
    statement: TreeStatement,
    verifying: &[u8],
    file: &[u8],
) -> Result<(), KeyError> {
    Ok(crossing_key(statement, verifying, file)?.check()?)
}

pub(crate) fn crossing_key(
    statement: TreeStatement,
    verifying: &[u8],
    file: &[u8],
) -> Result<TreeKey, KeyError> {
    let key = file.strip_prefix(CROSSINGS).ok_or(KeyError::Unreadable)?;
    Ok(TreeKey::from_bytes(statement, &verifying_key(verifying)?, key)?)
}

impl PublicKeys {
    /// The length of the file of spends. That of crossings is shorter.
    pub fn file_bytes(&self) -> usize {
        let tables =
            counts(&self.pinned().lookbacks).map(|it| Table::words(it) * size_of::<Word>());
        tables.chain(STATEMENTS.map(|it| it.key_bytes())).sum::<usize>() + SPENDS.len()
    }

    /// N12: fails if spends made with this file could leak a wallet's secrets. It takes seconds, and
    /// once is enough for the same bytes.
    pub fn check_file(&self, file: &[u8]) -> Result<(), KeyError> {
        let part = |number| self.check_part(file, number);
        let (tables, (member, deposit)) =
            rayon::join(|| part(2), || rayon::join(|| part(0), || part(1)));
        let verdicts: [_; Self::PARTS] = [tables, member, deposit];
        verdicts.into_iter().collect()
    }

    /// The file of spends has a key for each statement, and the tables.
    pub const PARTS: usize = STATEMENTS.len() + 1;

    /// One of the [`Self::PARTS`] of [`Self::check_file`], for a caller whose threads share no memory.
    pub fn check_part(&self, file: &[u8], number: usize) -> Result<(), KeyError> {
        let parts = self.split(file)?;
        if number < STATEMENTS.len() {
            return Ok(self.tree_key(&parts, number)?.check()?);
        }
        let hold = parts.tables.iter().zip(&self.pinned().tables).all(|(it, key)| it.holds(key));
        hold.then_some(()).ok_or(KeyError::FalseTable)
    }

    pub(crate) fn split<'a>(&self, file: &'a [u8]) -> Result<SpendFile<'a>, KeyError> {
        let rest = file.strip_prefix(SPENDS).filter(|_| file.len() == self.file_bytes());
        let mut rest = rest.ok_or(KeyError::Unreadable)?;
        let mut take = |bytes| rest.split_off(..bytes).expect("the length is checked");
        let table = |count| Table(take(Table::words(count) * size_of::<Word>()).as_chunks().0);
        let tables = counts(&self.pinned().lookbacks).map(table).collect();
        Ok(SpendFile { tables, keys: STATEMENTS.map(|it| take(it.key_bytes())) })
    }

    pub(crate) fn tree_key(&self, file: &SpendFile, which: usize) -> Result<TreeKey, KeyError> {
        let verifying = verifying_key(&self.pinned().verifying[which])?;
        Ok(TreeKey::from_bytes(STATEMENTS[which], &verifying, file.keys[which])?)
    }
}
