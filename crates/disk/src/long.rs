//! Long states: pages, and spends that have an annex.
//!
//! All records in a file have one size, so that a key's value says where to look. A long state's
//! record is therefore a *stub*, which has a pointer where a short state would be. The states lie end
//! to end, in key order, in the file's *long area*. A file with none has no such area, and a paid
//! call's record gives up no bit for any of this.

use std::io;
use std::ops::Range;

use quietmeter_store_core::{Key, Kind, Settlement, State, Totals};

use crate::blocks::{self, BODY_BYTES, BlockWriter, Body, Label};
use crate::error::{Damage, Flaw};
use crate::files::File;

/// Begins each block of a long area. No block has so many records.
const MARK: u8 = u8::MAX;
const STAMP_BYTES: usize = 1 + 8 + 16;
const BYTES_PER_BLOCK: u64 = (BODY_BYTES - STAMP_BYTES) as u64;

/// The size of the long area that holds so many bytes.
pub(crate) fn blocks_for(bytes: u64) -> u64 {
    bytes.div_ceil(BYTES_PER_BLOCK)
}

/// What each block of a sealed file's long area says of that file. A peer may seal again while its
/// file is being copied, and the area of one file with the stubs of the next would give wrong states
/// under the right totals. A table's checksums cover its name, so it needs only the default.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub long_bytes: u64,
    fingerprint: u128,
}

impl Stamp {
    pub fn of(Totals { long_bytes, fingerprint, .. }: Totals) -> Self {
        Self { long_bytes, fingerprint }
    }

    /// `None` for a sealed file's block of records.
    pub fn on(body: &Body) -> Option<Self> {
        let (long_bytes, rest) = body.strip_prefix(&[MARK])?.split_first_chunk()?;
        let fingerprint = u128::from_le_bytes(*rest.first_chunk()?);
        Some(Self { long_bytes: u64::from_le_bytes(*long_bytes), fingerprint })
    }
}

/// Writes one long area.
pub(crate) struct AreaWriter {
    label: Label,
    body: Vec<u8>,
}

impl AreaWriter {
    pub fn new(label: Label, Stamp { long_bytes, fingerprint }: Stamp) -> Self {
        let body = [&[MARK][..], &long_bytes.to_le_bytes(), &fingerprint.to_le_bytes()].concat();
        Self { label, body }
    }

    /// Appends the settlement's state, if that is long.
    #[inline]
    pub fn push(&mut self, writer: &mut BlockWriter, settlement: &Settlement) -> io::Result<()> {
        if settlement.long_bytes() == 0 { Ok(()) } else { self.append(writer, &settlement.state) }
    }

    fn append(&mut self, writer: &mut BlockWriter, state: &State) -> io::Result<()> {
        for mut rest in [state.head(), state.annex()] {
            while let Some(part) = rest.split_off(..BODY_BYTES - self.body.len()) {
                self.body.extend_from_slice(part);
                writer.push(self.label, &self.body)?;
                self.body.truncate(STAMP_BYTES);
            }
            self.body.extend_from_slice(rest);
        }
        Ok(())
    }

    pub fn finish(self, writer: &mut BlockWriter) -> io::Result<()> {
        if self.body.len() > STAMP_BYTES { writer.push(self.label, &self.body) } else { Ok(()) }
    }
}

struct Pointer {
    bytes: Range<u64>,
    /// It is here since a flag above the charge would widen every charge in a sealed block.
    kind: Kind,
}

impl Pointer {
    /// `None` if no stub could have it.
    fn read(head: &[u8; State::HEAD_BYTES]) -> Option<Self> {
        let [offset, length, kind] = [0, 1, 2].map(|at| u64::from_le_bytes(head.as_chunks().0[at]));
        let kind = *Kind::ALL.get(kind as usize).filter(|kind| kind.holds(length as usize))?;
        Some(Self { bytes: offset..offset.checked_add(length)?, kind })
    }
}

/// Makes a stub of `settlement` if its state is long. `end` is that of the long states before it, and
/// moves past its own.
#[inline]
pub(crate) fn stow(settlement: &mut Settlement, end: &mut u64) {
    let length = settlement.long_bytes() as u64;
    if length > 0 {
        let words =
            [*end, length, settlement.kind as u64, State::SHORT_BELOW].map(u64::to_le_bytes);
        settlement.state = State::from_bytes(words.as_flattened()).expect("four words make a head");
        settlement.kind = Kind::Call;
        *end += length;
    }
}

/// Adds the settlement that `record` stands for, without reading it. `None` unless a stub points to the
/// very end of the long states in `totals`.
pub(crate) fn count(totals: &mut Totals, key: Key, record: Settlement) -> Option<()> {
    if record.state.is_short() {
        totals.add(key, &record);
        return Some(());
    }
    let Pointer { bytes, kind } = Pointer::read(record.state.head())?;
    (bytes.start == totals.long_bytes).then(|| {
        totals.add(key, &Settlement { kind, ..record });
        totals.long_bytes = bytes.end;
    })
}

/// Undoes [`stow`], given the blocks of the file's long `area`.
#[inline]
pub(crate) fn fetch(
    file: &dyn File,
    label: Label,
    area: impl FnOnce() -> Range<u64>,
    record: Settlement,
) -> Result<Settlement, Damage> {
    if record.state.is_short() { Ok(record) } else { read(file, label, area(), record) }
}

fn read(
    file: &dyn File,
    label: Label,
    area: Range<u64>,
    stub: Settlement,
) -> Result<Settlement, Damage> {
    let is_within = |pointer: &Pointer| blocks_for(pointer.bytes.end) <= area.end - area.start;
    let pointer = Pointer::read(stub.state.head()).filter(is_within);
    let Pointer { bytes: Range { start, end }, kind } =
        pointer.ok_or(label.damage(Flaw::Malformed))?;
    let covering = area.start + start / BYTES_PER_BLOCK..area.start + blocks_for(end);
    let read = blocks::read(file, label, covering)?;
    let bytes = Vec::from_iter(read.bodies().map(|body| &body[STAMP_BYTES..])).concat();
    let state = &bytes[(start % BYTES_PER_BLOCK) as usize..][..(end - start) as usize];
    Ok(Settlement { state: State::from_bytes(state).expect("its kind holds it"), kind, ..stub })
}
