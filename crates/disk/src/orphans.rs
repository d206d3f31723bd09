//! Files that a start finds and the log does not name.
//!
//! Nearly all are what a crash left of a job. But a log can also lose its last frames, which looks
//! the same, and the file that they named may by then be the only copy of its records.

use std::collections::BTreeSet;
use std::io;

use quietmeter_store_core::Totals;

use crate::blocks::{BODY_BYTES, Label};
use crate::error::{Damage, Flaw};
use crate::files::{Directory, FileKind, FileName};
use crate::limits::BLOCK_BYTES;
use crate::long::{self, Stamp};
use crate::sealed::Sealed;
use crate::sealed_block::Block;
use crate::state::{Change, Garbage, State};

/// The files that `state` needs and that are not among `names`.
pub(crate) fn missing(state: &State, names: &[FileName]) -> Vec<Label> {
    let labels = state.extents().map(|(label, _)| label);
    labels.filter(|label| names.binary_search(&label.file).is_err()).collect()
}

/// Where files are missing because a seal replaced them, puts that seal's file in their place.
pub(crate) fn adopt_sealed(
    directory: &dyn Directory,
    state: &mut State,
    names: &[FileName],
) -> io::Result<()> {
    let in_use = state.files();
    let orphans = names.iter().filter(|it| it.kind == FileKind::Sealed && !in_use.contains(it));
    let by_epoch = BTreeSet::from_iter(missing(state, names).iter().map(|it| (it.shard, it.epoch)));
    for (shard, epoch) in by_epoch {
        let found = state.records(shard, epoch, |records| {
            (records.closed_sections().map(|section| section.label.file).collect(), records.closed)
        });
        let (inputs, closed) = found.expect("its files were just listed");
        let holds_the_same = |&file: &FileName| {
            read_if_it_has(directory, Label { shard, epoch, file }, closed).transpose()
        };
        if let Some(output) = orphans.clone().find_map(holds_the_same).transpose()? {
            tracing::warn!(file = %output.label.file, "the log had lost sight of a sealed file");
            state.apply(Change::Sealed { inputs, output }, &mut Garbage::default());
        }
    }
    Ok(())
}

fn read_if_it_has(
    directory: &dyn Directory,
    label: Label,
    totals: Totals,
) -> io::Result<Option<Sealed>> {
    match Sealed::inspect(directory, label) {
        Err(refusal @ Damage { flaw: Flaw::NotTheFile(_), .. }) => Err(io::Error::other(refusal)),
        found => Ok(found.ok().filter(|sealed| sealed.totals == totals)),
    }
}

/// Whether this sealed file is shorter than its first blocks say that it must be.
pub(crate) fn is_half_written(directory: &dyn Directory, name: FileName) -> io::Result<bool> {
    let file = directory.open(name)?;
    let (mut blocks, mut first) = (file.size()? / BLOCK_BYTES as u64, [0; BODY_BYTES]);
    if blocks == 0 {
        return Ok(true);
    }
    file.read(0, &mut first)?;
    if let Some(stamp) = Stamp::on(&first) {
        let long_blocks = long::blocks_for(stamp.long_bytes);
        if blocks <= long_blocks {
            return Ok(true);
        }
        blocks -= long_blocks;
        file.read(long_blocks * BLOCK_BYTES as u64, &mut first)?;
    }
    Ok(Block::open(&first).is_some_and(|block| blocks < block.homes.into()))
}
