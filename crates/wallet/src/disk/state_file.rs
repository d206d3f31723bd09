//! Keeps the state on disk, twice, and notices when it is somebody else's or a backup.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use quietmeter_credit::WalletSecret;
use serde::{Deserialize, Serialize};

use crate::clock::Reading;
use crate::clock::now;
use crate::core::deposits::Rescan;
use crate::disk::envelope::Contents;
use crate::disk::files::{Files, Name, failed};
use crate::disk::identity::{Identity, Mark};
use crate::disk::lock::Lock;
use crate::disk::state::State;
use crate::error::{Error, Result};
use crate::wallet::Options;

/// Tells a file from a copy of it: its inode, and its time of birth where that is known.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Home(u64, Option<SystemTime>);

impl Home {
    fn of(file: &File) -> Option<Self> {
        file.metadata().ok().map(|found| Self(found.ino(), found.created().ok()))
    }
}

/// The contents of a state file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved<S = State> {
    /// The file that this was written to. In any other, it is a backup and may be out of date.
    home: Option<Home>,
    /// `None` in format 1.
    clock: Option<Reading>,
    pub state: S,
}

impl Saved {
    /// Its times are carried over to this run of the machine.
    pub fn parse(files: &Files, name: Name, contents: &Contents) -> Result<Self> {
        let mut saved: Self = files.parse(name, contents)?;
        let (present, state) = (Reading::take(), &mut saved.state);
        let then = saved.clock.clone().unwrap_or_else(|| {
            state.history.upgrade_from_format_1();
            present.of_dates()
        });
        state.lanes.retime(|time| present.carry(&then, time), now());
        state.history.retime(|time| present.carry(&then, time), now());
        Ok(saved)
    }
}

/// Writes the spare and then the state, while the state is locked. So a failure changes nothing.
pub(crate) fn save(files: &Files, state: &mut State) -> Result<File> {
    state.history.file_away(files)?;
    write(files, Name::Spare, state)?;
    write(files, Name::State, state)
}

fn write(files: &Files, name: Name, state: &State) -> Result<File> {
    files.write(name, |file| {
        // The spare may lag, so it counts as a backup even if it is renamed.
        let home = Home::of(file).filter(|_| name == Name::State);
        let saved = Saved { home, clock: Some(Reading::take()), state };
        serde_json::to_vec(&saved).expect("its maps have integer keys")
    })
}

struct Cached {
    state: Arc<State>,
    stamp: (u64, u64, i64, i64),
    /// While it is open, no newer file can be given its inode.
    _file: File,
}

fn stamp(found: &Metadata) -> (u64, u64, i64, i64) {
    (found.ino(), found.len(), found.ctime(), found.ctime_nsec())
}

struct Access {
    lock: Lock,
    cached: Option<Cached>,
}

/// The state file. Each method blocks, and excludes every other thread and process meanwhile.
pub(crate) struct StateFile {
    files: Files,
    secret: WalletSecret,
    created: Mark,
    options: Options,
    access: Mutex<Access>,
}

impl StateFile {
    pub fn new(files: &Files, identity: &Identity, options: &Options) -> Self {
        Self {
            access: Mutex::new(Access { lock: Lock::new(files, options), cached: None }),
            files: files.clone(),
            secret: identity.secret.clone(),
            created: identity.created.clone(),
            options: options.clone(),
        }
    }

    /// Does `work` under the lock, whatever condition the state is in.
    pub fn locked<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut access = self.access.lock();
        let _held = access.lock.take()?;
        work()
    }

    pub fn read<T>(&self, look: impl FnOnce(&Arc<State>) -> Result<T>) -> Result<T> {
        let mut access = self.access.lock();
        let _held = access.lock.take()?;
        look(&self.load(&mut access.cached)?)
    }

    /// Returns once the change is on disk. An error from `change` leaves the state as it was.
    pub fn write<T>(&self, change: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        let mut access = self.access.lock();
        let _held = access.lock.take()?;
        let before = self.load(&mut access.cached)?;
        let mut state = State::clone(&before);
        let result = change(&mut state)?;
        if state != *before {
            // A call waits for the write that records its spend, so the spare skips such changes.
            // Catching up finds them again, for as long as the spends that the spare does know.
            let only_lanes = state.lanes.progress() == before.lanes.progress()
                && state.is_complete() == before.is_complete()
                && State { lanes: before.lanes.clone(), ..state.clone() } == *before;
            let file = match only_lanes {
                true => write(&self.files, Name::State, &state)?,
                false => save(&self.files, &mut state)?,
            };
            self.remember(&mut access.cached, state, file)?;
        }
        Ok(result)
    }

    /// Refuses another wallet's state. Format 1 names no owner, so there the deposits must tell.
    pub fn parse(&self, name: Name, contents: Contents) -> Result<Saved> {
        let contents = self.files.if_own(name, contents)?;
        let mut saved = Saved::parse(&self.files, name, &contents)?;
        if contents.owner.is_none() {
            match saved.state.deposits.paths.first() {
                Some((leaf, ticket)) if *leaf == self.secret.commitment(*ticket) => {}
                Some(_) => return Err(Error::Foreign(self.files.path(name))),
                // It could be a newer wallet's, which would never look as far back as this one's money.
                None => {
                    saved.state.deposits.start_over(&self.created);
                    saved.state.fall_behind(Rescan::Everything);
                }
            }
        }
        Ok(saved)
    }

    /// One of the two copies as it is on disk.
    pub fn peek(&self, name: Name) -> Result<State> {
        Ok(self.parse(name, self.files.load(name)?)?.state)
    }

    fn load(&self, cached: &mut Option<Cached>) -> Result<Arc<State>> {
        let on_disk = fs::metadata(self.files.path(Name::State)).ok().map(|found| stamp(&found));
        if let Some(cached) = cached.as_ref().filter(|cached| Some(cached.stamp) == on_disk) {
            return Ok(cached.state.clone());
        }
        let file = self.files.open(Name::State)?;
        let Saved { home, clock, mut state } =
            self.parse(Name::State, self.files.read(Name::State, &file)?)?;
        let is_backup = home != Home::of(&file);
        let spare_is_due =
            (is_backup || cached.is_none()) && self.check_spare(&mut state, is_backup)?;
        if is_backup {
            state.fall_behind(Rescan::SinceCopied);
        }
        let file = match is_backup || spare_is_due || clock.is_none() {
            true => save(&self.files, &mut state)?,
            false => file,
        };
        self.remember(cached, state, file)
    }

    /// Returns whether the spare must be written again. It has kept what that would destroy.
    fn check_spare(&self, state: &mut State, is_backup: bool) -> Result<bool> {
        let keep = |name, what: &str| {
            if let Some(kept) = self.files.keep(name)? {
                self.options.say(format_args!("{what}, and is kept as {}", kept.display()));
            }
            Ok(true)
        };
        match self.peek(Name::Spare) {
            Ok(spare) if is_backup && spare.lanes.progress() > state.lanes.progress() => {
                if !spare.is_complete() {
                    return keep(Name::Spare, "the spare state gives way to the one put back");
                }
                *state = spare;
                keep(Name::State, "the state that was put back is older than its spare")
            }
            Ok(spare) => Ok(spare.lanes.progress() < state.lanes.progress()),
            Err(Error::Damaged { .. }) => keep(Name::Spare, "the spare state was damaged"),
            Err(Error::Foreign(_)) => keep(Name::Spare, "the spare state was another wallet's"),
            Err(other) => Err(other),
        }
    }

    fn remember(
        &self,
        cached: &mut Option<Cached>,
        state: State,
        file: File,
    ) -> Result<Arc<State>> {
        let found = file.metadata().map_err(failed("read", &self.files.path(Name::State)))?;
        let kept = Cached { state: Arc::new(state), stamp: stamp(&found), _file: file };
        Ok(cached.insert(kept).state.clone())
    }
}
