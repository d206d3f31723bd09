//! Opening a directory: replay the log, load the filters, and start afresh from a new log.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use quietmeter_store_core::Progress;

use crate::aside::Kept;
use crate::batch::Sizes;
use crate::epoch_records::EpochRecords;
use crate::error::{Damage, Flaw};
use crate::files::{Directory, FileKind, FileName};
use crate::jobs::{self, Site};
use crate::limits::REREADS;
use crate::log::{self, LogWriter};
use crate::past::Catalogue;
use crate::state::{Change, Garbage, State};
use crate::throttle::Throttle;
use crate::{Config, OpenError, orphans};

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
    /// What looks damaged or torn is read again from the device, in case only the reading was.
    fn read(directory: &dyn Directory, name: FileName) -> Result<Self, OpenError> {
        let file = directory.open(name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        for _ in 0..REREADS {
            if log::parse(name, &bytes)?.is_whole {
                break;
            }
            let mut again = vec![0; bytes.len()];
            file.uncache(0, 0);
            file.read(0, &mut again)?;
            if std::mem::replace(&mut bytes, again) == bytes {
                break;
            }
        }
        Ok(Self { name, bytes })
    }

    /// Goes on from `before`, or else from the log's own snapshot, which lacks frozen settlements.
    fn replay(
        &self,
        directory: &dyn Directory,
        before: Option<State>,
    ) -> Result<Result<Replay, String>, OpenError> {
        let frames = log::parse(self.name, &self.bytes)?;
        let damage = frames.damage.map(|why| format!("{}: {why}", self.name));
        let Some((snapshot, payloads)) = frames.payloads.split_first() else {
            return Ok(Err(damage.unwrap_or_default()));
        };
        let unintelligible = |_| OpenError::Unintelligible { file: self.name };
        let mut state = match before {
            Some(state) => state,
            None => {
                let (mut state, appendix) =
                    State::from_snapshot(frames.format, snapshot).map_err(unintelligible)?;
                let catalogue = appendix.catalogue.map(|name| read_catalogue(directory, name));
                let Some(catalogue) = catalogue.transpose()?.unwrap_or(Some(Catalogue::default()))
                else {
                    return Ok(Err(format!(
                        "the catalogue of {} is damaged or missing",
                        self.name
                    )));
                };
                state.complete(appendix, catalogue);
                state
            }
        };
        let (mut reached_end, mut garbage) = (false, Garbage::default());
        for changes in payloads.iter().filter(|changes| !changes.is_empty()) {
            reached_end = state.replay(changes, &mut garbage).map_err(unintelligible)?;
        }
        Ok(Ok(Replay { state, reached_end, released: garbage.files, damage }))
    }
}

/// `None` if it is damaged or missing.
fn read_catalogue(
    directory: &dyn Directory,
    name: FileName,
) -> Result<Option<Catalogue>, OpenError> {
    if !directory.list()?.contains(&name) {
        return Ok(None);
    }
    let file = Log::read(directory, name)?;
    let content = log::parse(name, &file.bytes)?.payloads.first().copied();
    let catalogue = content.map(|content| Catalogue::from_content(name, content));
    catalogue.transpose().map_err(|_| OpenError::Unintelligible { file: name })
}

/// The last state that the logs can prove, and why it may lack synced writes, if it may.
fn replay(directory: &dyn Directory, names: &[FileName]) -> Result<Replay, OpenError> {
    let mut logs = names.iter().rev().filter(|name| name.kind == FileKind::Log);
    let has_records =
        names.iter().any(|name| matches!(name.kind, FileKind::Table | FileKind::Sealed));
    let mut skipped = None;
    while let Some(&name) = logs.next() {
        let log = Log::read(directory, name)?;
        let mut replay = match log.replay(directory, None)? {
            Ok(replay) => replay,
            Err(damage) => {
                skipped.get_or_insert(damage);
                continue;
            }
        };
        let adds_up = |state: &State| state.by_epoch().all(|(_, _, records)| records.adds_up());
        if !adds_up(&replay.state)
            && let Some(&previous) = logs.next()
            && let Ok(before) = Log::read(directory, previous)?.replay(directory, None)?
            && before.reached_end
            && let Ok(both) = log.replay(directory, Some(before.state))?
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
        let short = shard.by_epoch.iter().filter(|(_, records)| !records.adds_up());
        for epoch in Vec::from_iter(short.map(|(epoch, _)| *epoch)) {
            shard.discard(epoch, &mut Garbage::default());
        }
    }
}

fn load_indexes(directory: &dyn Directory, state: &mut State) -> Result<Vec<Damage>, OpenError> {
    let names: BTreeSet<_> = state.sections().map(|section| section.label.file).collect();
    let files: BTreeMap<_, _> =
        names.into_iter().map(|name| (name, directory.open(name).map_err(Flaw::from))).collect();
    let waiting = parking_lot::Mutex::new(state.all_records_mut().flat_map(|it| &mut it.sections));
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
    drop(waiting);
    let mut damage = damage.into_inner();
    damage.extend(state.all_records_mut().filter_map(|records| records.load_open().err()));
    match damage.iter().find(|damage| matches!(damage.flaw, Flaw::NotTheFile(_))) {
        Some(refusal) => Err(io::Error::other(*refusal).into()),
        None => Ok(damage),
    }
}

pub(crate) fn recover(
    directory: Arc<dyn Directory>,
    config: &Config,
) -> Result<Recovered, OpenError> {
    let mut names = directory.list()?;
    names.sort();
    let Replay { mut state, released, damage: salvaged, .. } = replay(&*directory, &names)?;
    let mut kept = Kept::among(&names);
    if salvaged.is_some() {
        kept.add(&*directory, names.iter().copied())?;
        distrust(&mut state);
    }
    let mut damage = load_indexes(&*directory, &mut state)?;
    orphans::adopt_sealed(&*directory, &mut state, &names)?;
    let (missing, in_use) = (orphans::missing(&state, &names), state.files());
    damage.extend(missing.iter().map(|label| label.damage(Flaw::Lost)));

    let last_number = names.iter().chain(&in_use).map(|name| name.number).max().unwrap_or(0);
    let site = Site { directory, next_number: (last_number + 1).into() };

    // Any file that the log names stays for now, since the change that let it go may be unsynced.
    let is_named = |name: &FileName| {
        matches!(name.kind, FileKind::Log | FileKind::Catalogue)
            || in_use.contains(name)
            || released.contains(name)
    };
    let unnamed =
        names.iter().filter(|it| salvaged.is_none() && !it.kind.is_aside() && !is_named(it));
    let (mut doubtful, mut unfinished) = (Vec::new(), Vec::new());
    for &name in unnamed {
        let may_be_last_copy = match name.kind {
            FileKind::Sealed => !orphans::is_half_written(&*site.directory, name).unwrap_or(false),
            FileKind::Table => !missing.is_empty(),
            _ => false,
        };
        if may_be_last_copy { &mut doubtful } else { &mut unfinished }.push(name);
    }
    if !doubtful.is_empty() {
        kept.add(&*site.directory, doubtful)?;
    }
    // A half-written file may be what filled the disk, so it must go before anything is written.
    if !unfinished.is_empty() {
        // An older log may name these, so a crash must not be able to undo the newest one.
        site.directory.sync()?;
        unfinished.into_iter().try_for_each(|orphan| site.directory.remove(orphan))?;
    }

    // After a failed sync, a file can read back what the device never got. So nothing is appended
    // to an old log: all that it held is written again.
    let (log, log_name) = start_afresh(&site, &mut state, config)?;
    Ok(Recovered { site, state, log, log_name, salvaged, damage, kept })
}

/// Moves every settlement that only logs hold into its batch's table, starts a log that has nothing
/// but a snapshot, and deletes all that this log does not name. No job may be running.
pub(crate) fn start_afresh(
    site: &Site,
    state: &mut State,
    config: &Config,
) -> io::Result<(LogWriter, FileName)> {
    state.all_records_mut().for_each(EpochRecords::freeze_all);
    let batches = Sizes::from(config.batch_records).take_due(state, 0);
    let throttle = Throttle::new(Arc::default(), Throttle::UNLIMITED);
    let sections = jobs::flush(site, &throttle, &batches).map_err(io::Error::other)?;
    state.apply(Change::Flushed(sections), &mut Garbage::default());
    if state.catalogue.lag(&state.pasts()) >= config.catalogue_lag {
        state.catalogue = jobs::catalogue(site, state.pasts())?;
    }
    let name = site.new_name(FileKind::Log);
    let log = LogWriter::create(&*site.directory, name, &state.snapshot())?;

    // Only now is it certain that no crash brings back a log that needs these.
    let in_use = state.files();
    let is_needed =
        |file: &FileName| *file == name || in_use.contains(file) || file.kind.is_aside();
    for file in site.directory.list()?.into_iter().filter(|file| !is_needed(file)) {
        site.directory.remove(file)?;
    }
    Ok((log, name))
}
