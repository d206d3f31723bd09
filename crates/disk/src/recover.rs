//! Opening a directory: replay the log, load the filters, and start afresh from a new log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quietmeter_register::Progress;

use crate::OpenError;
use crate::aside::Kept;
use crate::error::{Damage, Flaw};
use crate::files::{Directory, FileKind, FileName};
use crate::jobs::{self, Site};
use crate::log::{self, LogWriter};
use crate::pace::Pace;
use crate::state::{Change, Garbage, State};

/// Filters are loaded by this many threads, since a cold disk is faster with several reads waiting.
const LOADERS: usize = 4;

pub(crate) struct Recovered {
    pub site: Site,
    pub state: State,
    pub log: LogWriter,
    pub log_name: FileName,
    pub salvaged: Option<String>,
    pub damage: Vec<Damage>,
    pub kept: Kept,
}

struct Log {
    name: FileName,
    bytes: Vec<u8>,
}

/// What came of replaying one log.
#[derive(Default)]
struct Replay {
    state: State,
    reached_end: bool,
    /// Files that the changes let go of.
    released: Vec<FileName>,
    damage: Option<String>,
}

impl Log {
    fn read(directory: &dyn Directory, name: FileName) -> Result<Self, OpenError> {
        let file = directory.open(name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        Ok(Self { name, bytes })
    }

    /// Goes on from `before`, or else from the log's own snapshot, which lacks frozen settlements.
    fn replay(&self, before: Option<State>) -> Result<Result<Replay, String>, OpenError> {
        let frames = log::parse(self.name, &self.bytes)?;
        let damage = frames.damage.map(|why| format!("{}: {why}", self.name));
        let Some((snapshot, payloads)) = frames.payloads.split_first() else {
            return Ok(Err(damage.unwrap_or_default()));
        };
        let unintelligible = |_| OpenError::Unintelligible { file: self.name };
        let mut state =
            before.map_or_else(|| State::from_snapshot(snapshot).map_err(unintelligible), Ok)?;
        let (mut reached_end, mut garbage) = (false, Garbage::default());
        for &(mut rest) in payloads {
            while !rest.is_empty() {
                let change;
                (change, rest) = postcard::take_from_bytes(rest).map_err(unintelligible)?;
                reached_end = matches!(change, Change::Freeze);
                state.apply(change, &mut garbage);
                garbage.memory.clear();
            }
        }
        Ok(Ok(Replay { state, reached_end, released: garbage.files, damage }))
    }
}

/// The last state that the logs can prove, and why it may lack synced writes, if it may.
fn replay(directory: &dyn Directory, names: &[FileName]) -> Result<Replay, OpenError> {
    let mut logs = names.iter().rev().filter(|name| name.kind == FileKind::Log);
    let has_records =
        names.iter().any(|name| matches!(name.kind, FileKind::Table | FileKind::Sealed));
    let mut skipped = None;
    while let Some(&name) = logs.next() {
        let log = Log::read(directory, name)?;
        let mut replay = match log.replay(None)? {
            Ok(replay) => replay,
            Err(damage) => {
                skipped.get_or_insert(damage);
                continue;
            }
        };
        let adds_up = |state: &State| state.shelves().all(|(_, _, shelf)| shelf.adds_up());
        if !adds_up(&replay.state)
            && let Some(&previous) = logs.next()
            && let Ok(before) = Log::read(directory, previous)?.replay(None)?
            && before.reached_end
            && let Ok(both) = log.replay(Some(before.state))?
        {
            replay = both;
        }
        let incomplete = (!adds_up(&replay.state))
            .then(|| format!("the log before {name} is damaged or missing"));
        return Ok(Replay { damage: skipped.or(replay.damage).or(incomplete), ..replay });
    }
    let damage = skipped.or(has_records.then(|| "the log is missing".to_owned()));
    Ok(Replay { damage, ..Replay::default() })
}

/// What is left is an older copy of this disk. Peers must not take it for a source (S9).
fn distrust(state: &mut State) {
    state.notes.clear();
    for shard in state.shards.values_mut() {
        shard.progress = Progress::default();
        shard.shelves.retain(|_, shelf| shelf.adds_up());
    }
}

fn load_indexes(directory: &dyn Directory, state: &mut State) -> Result<Vec<Damage>, OpenError> {
    let names: BTreeSet<_> = state.sections().map(|section| section.label.file).collect();
    let files: BTreeMap<_, _> =
        names.into_iter().map(|name| (name, directory.open(name).map_err(Flaw::from))).collect();
    let shelves = state.shards.values_mut().flat_map(|shard| shard.shelves.values_mut());
    let waiting = parking_lot::Mutex::new(shelves.flat_map(|shelf| &mut shelf.sections));
    let damage = parking_lot::Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..LOADERS.min(files.len()) {
            scope.spawn(|| {
                for section in std::iter::from_fn(|| waiting.lock().next()) {
                    let file = files[&section.label.file]
                        .clone()
                        .map_err(|flaw| section.label.damage(flaw));
                    if let Err(found) = file.and_then(|file| section.load_index(file)) {
                        damage.lock().push(found);
                    }
                }
            });
        }
    });
    let damage = damage.into_inner();
    match damage.iter().find(|damage| matches!(damage.flaw, Flaw::NotTheFile(_))) {
        Some(refusal) => Err(std::io::Error::other(*refusal).into()),
        None => Ok(damage),
    }
}

pub(crate) fn recover(directory: Arc<dyn Directory>) -> Result<Recovered, OpenError> {
    let mut names = directory.list()?;
    names.sort();
    let Replay { mut state, released, damage: salvaged, .. } = replay(&*directory, &names)?;
    let mut kept = Kept::among(&names);
    if salvaged.is_some() {
        kept.add(&*directory, names.iter().copied())?;
        distrust(&mut state);
    }
    let mut damage = load_indexes(&*directory, &mut state)?;
    let in_use: Vec<_> =
        state.shelves().flat_map(|(_, _, shelf)| shelf.extents()).map(|(label, _)| label).collect();
    let missing = in_use.iter().filter(|label| names.binary_search(&label.file).is_err());
    damage.extend(missing.map(|label| label.damage(Flaw::Lost)));
    let in_use: BTreeSet<_> = in_use.into_iter().map(|label| label.file).collect();

    let last_number = names.iter().chain(&in_use).map(|name| name.number).max().unwrap_or(0);
    let site = Site { directory, next_number: (last_number + 1).into() };

    // A half-written file may be what filled the disk, so it must go before anything is written.
    // Any file that the log names stays for now, since the change that let it go may be unsynced.
    let orphans = names.iter().filter(|name| !in_use.contains(name) && !name.kind.is_aside());
    let (superseded, unfinished): (Vec<_>, Vec<_>) = orphans.partition(|name| {
        salvaged.is_some() || name.kind == FileKind::Log || released.contains(name)
    });
    if !unfinished.is_empty() {
        // An older log may name these, so a crash must not be able to undo the newest one.
        site.directory.sync()?;
        unfinished.into_iter().try_for_each(|orphan| site.directory.remove(orphan))?;
    }

    // After a failed sync, a file can read back what the device never got. So nothing is appended
    // to an old log: all that it held is written again, the frozen part and then the fresh.
    let pace = Pace::new(Arc::default(), Pace::UNLIMITED);
    for _ in 0..2 {
        let sections = jobs::flush(&site, &pace, state.frozen()).map_err(std::io::Error::other)?;
        state.apply(Change::Flushed(sections), &mut Garbage::default());
        state.apply(Change::Freeze, &mut Garbage::default());
    }
    let log_name = site.new_name(FileKind::Log);
    let log = LogWriter::create(&*site.directory, log_name.number, &state.snapshot())?;

    // Only now is it certain that no crash brings back a log that needs these.
    superseded.into_iter().try_for_each(|orphan| site.directory.remove(orphan))?;
    Ok(Recovered { site, state, log, log_name, salvaged, damage, kept })
}
