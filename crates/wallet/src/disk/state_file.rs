//! Keeps the state on disk, twice, and notices when it is somebody else's or a backup.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_credit::WalletSecret;
use quietmeter_protocol::Epoch;
use quietmeter_wallet_core::deposits::{Mark, Rescan};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::Lanes;
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::stored::envelope::Contents;
use quietmeter_wallet_core::stored::reading::Reading;
use quietmeter_wallet_core::stored::{State, copies};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::clock::reading;
use crate::disk::files::{Files, Name, failed};
use crate::disk::identity::Identity;
use crate::disk::lock::Lock;
use crate::disk::{history, old_calls};
use crate::unix::{FileId, Version};

/// The contents of a state file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved<S = State> {
    /// The file that this was written to. In any other, it is a backup and may be out of date.
    home: Option<FileId>,
    /// `None` in format 1.
    clock: Option<Reading>,
    pub state: S,
}

impl Saved {
    /// Its times are carried over to this run of the machine.
    pub fn parse(files: &Files, name: Name, contents: &Contents) -> Result<Self> {
        let mut saved: Self = files.parse(name, contents)?;
        let calls =
            (contents.version == 3).then(|| old_calls::read(files, name, contents)).transpose()?;
        saved.state.upgrade(contents.version, calls, saved.clock.clone(), &reading());
        Ok(saved)
    }
}

/// Writes the spare and then the state, while the state is locked. So a failure changes nothing.
pub(crate) fn save(files: &Files, state: &mut State) -> Result<File> {
    history::file_away(&mut state.history, files)?;
    write(files, Name::Spare, state)?;
    write(files, Name::State, state)
}

fn write(files: &Files, name: Name, state: &State) -> Result<File> {
    files.write(name, |file| {
        // The spare may lag, so it counts as a backup even if it is renamed.
        let home = FileId::of(file).filter(|_| name == Name::State);
        let saved = Saved { home, clock: Some(reading()), state };
        serde_json::to_vec(&saved).expect("its maps have integer keys")
    })
}

struct Cached {
    state: Arc<State>,
    version: Version,
    /// While it is open, no newer file can be given its inode.
    _file: File,
}

struct Access {
    lock: Lock,
    cached: Option<Cached>,
}

/// Works on the state, or hears why that could not be read. What it returns tells its owner, once it
/// is known whether the state was saved.
type Edit = Box<dyn FnOnce(Result<&mut Arc<State>>) -> Reply + Send>;
type Reply = Box<dyn FnOnce(Result<(), &Error>)>;

/// The work that tasks are waiting for. One thread does all of it, and saves once for all that
/// came in together.
#[derive(Default)]
struct Queue {
    /// Each with whether it may change the state.
    edits: Vec<(bool, Edit)>,
    has_a_thread: bool,
}

/// The state file. Each method excludes every other thread and process, and all but the async ones block.
pub(crate) struct StateFile {
    files: Files,
    secret: WalletSecret,
    created: Mark,
    lifetime: Epoch,
    options: Options,
    access: Mutex<Access>,
    queue: Mutex<Queue>,
}

impl StateFile {
    pub fn new(files: &Files, identity: &Identity, options: &Options) -> Self {
        Self {
            access: Mutex::new(Access { lock: Lock::new(files, options), cached: None }),
            queue: Mutex::default(),
            files: files.clone(),
            secret: identity.secret.clone(),
            created: identity.created.clone(),
            lifetime: identity.deployment.lifetime(),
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

    pub async fn snapshot(self: &Arc<Self>) -> Result<Arc<State>> {
        self.look(|state| Ok(state.clone())).await
    }

    /// Shows `look` the state as it is on disk, while nobody can change it.
    pub async fn look<T: Send + 'static>(
        self: &Arc<Self>,
        look: impl FnOnce(&Arc<State>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.enqueue(false, |state| look(state)).await
    }

    /// Returns once the change is on disk. An error from `change` leaves the state as it was.
    pub async fn change<T: Send + 'static>(
        self: &Arc<Self>,
        change: impl FnOnce(&mut State) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.enqueue(true, |state| {
            let mut changed = State::clone(state);
            change(&mut changed).inspect(|_| *state = Arc::new(changed))
        })
        .await
    }

    /// A change to the lanes that cannot fail.
    pub async fn note(
        self: &Arc<Self>,
        note: impl FnOnce(&mut Lanes) + Send + 'static,
    ) -> Result<()> {
        self.change(|state| {
            note(&mut state.lanes);
            Ok(())
        })
        .await
    }

    /// The work is done even if the caller is dropped.
    async fn enqueue<T: Send + 'static>(
        self: &Arc<Self>,
        may_change: bool,
        work: impl FnOnce(&mut Arc<State>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (tell, told) = oneshot::channel();
        let edit: Edit = Box::new(move |state| {
            let done = catch_unwind(AssertUnwindSafe(|| work(state?)));
            Box::new(move |saved| {
                let _ = tell
                    .send(done.map(|done| done.and_then(|it| saved.map(|()| it).map_err(again))));
            })
        });
        let has_a_thread = {
            let mut queue = self.queue.lock();
            queue.edits.push((may_change, edit));
            std::mem::replace(&mut queue.has_a_thread, true)
        };
        if !has_a_thread {
            let file = self.clone();
            tokio::task::spawn_blocking(move || while file.work_off_queue() {});
        }
        match told.await {
            Ok(done) => done.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and will drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Does what is waiting now, and returns false if that is nothing.
    fn work_off_queue(&self) -> bool {
        {
            let mut queue = self.queue.lock();
            queue.has_a_thread = !queue.edits.is_empty();
            if !queue.has_a_thread {
                return false;
            }
        }
        let mut access = self.access.lock();
        let opened = access.lock.take().and_then(|held| Ok((held, self.load(&mut access.cached)?)));
        let (_held, before) = match opened {
            Ok(opened) => opened,
            Err(cause) => {
                let (_, first) = self.queue.lock().edits.remove(0);
                first(Err(cause))(Ok(()));
                return true;
            }
        };
        let edits = std::mem::take(&mut self.queue.lock().edits);
        let (changes, looks): (Vec<_>, Vec<_>) = edits.into_iter().partition(|edit| edit.0);
        // Looks go first, so that none sees a change which then fails to be saved.
        let mut state = before.clone();
        looks.into_iter().for_each(|(_, look)| look(Ok(&mut state))(Ok(())));
        let replies: Vec<_> = changes.into_iter().map(|(_, edit)| edit(Ok(&mut state))).collect();
        let saved = match Arc::ptr_eq(&state, &before) || state == before {
            true => Ok(()),
            false => self.replace(&mut access.cached, &before, Arc::unwrap_or_clone(state)),
        };
        replies.into_iter().for_each(|reply| reply(saved.as_ref().copied()));
        true
    }

    fn replace(&self, cached: &mut Option<Cached>, before: &State, mut state: State) -> Result<()> {
        // A call waits for the write that records its spend, so the spare skips such changes.
        // Catching up finds them again, for as long as the spends that the spare does know.
        let only_lanes = state.lanes.progress() == before.lanes.progress()
            && state.is_complete() == before.is_complete()
            && state.lanes != before.lanes
            && State { lanes: before.lanes.clone(), once: before.once.clone(), ..state.clone() }
                == *before;
        state.saves += 1;
        let file = match only_lanes {
            true => write(&self.files, Name::State, &state)?,
            false => save(&self.files, &mut state)?,
        };
        self.remember(cached, state, file).map(drop)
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
        let on_disk = Version::at(&self.files.path(Name::State));
        if let Some(cached) = cached.as_ref().filter(|cached| Some(cached.version) == on_disk) {
            return Ok(cached.state.clone());
        }
        let file = self.files.open(Name::State)?;
        let Saved { home, clock, mut state } =
            self.parse(Name::State, self.files.read(Name::State, &file)?)?;
        let is_backup = home != FileId::of(&file);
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
            Ok(spare) if is_backup && copies::best(&[state, &spare], self.lifetime) == Some(1) => {
                *state = State { saves: state.saves.max(spare.saves) + 1, ..spare };
                keep(Name::State, "the state that was put back gives way to its spare")
            }
            Ok(spare) if is_backup && copies::recency(&spare) > copies::recency(state) => {
                state.saves = state.saves.max(spare.saves) + 1;
                keep(Name::Spare, "the spare state gives way to the one put back")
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
        let kept = Cached { state: Arc::new(state), version: Version::of(&found), _file: file };
        Ok(cached.insert(kept).state.clone())
    }
}

/// The error of one failed save, for each change that was in it.
fn again(error: &Error) -> Error {
    match error {
        Error::File { action, path, cause } => {
            failed(action, path)(std::io::Error::new(cause.kind(), cause.to_string()))
        }
        Error::Damaged { path, cause, remedy } => {
            Error::Damaged { path: path.clone(), cause: cause.clone(), remedy }
        }
        other => Error::Input(other.to_string()),
    }
}
