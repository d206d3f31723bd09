//! Keeps the state on disk, twice, and notices when it is somebody else's or a backup.

use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_credit::WalletSecret;
use quietmeter_protocol::Epoch;
use quietmeter_wallet_core::deposits::{Mark, Rescan};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::stored::envelope::{self, Contents, STATE_VERSION};
use quietmeter_wallet_core::stored::reading::Reading;
use quietmeter_wallet_core::stored::steps::{self, End};
use quietmeter_wallet_core::stored::{State, copies};
use quietmeter_wallet_import::Lanes;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::clock::{now, reading};
use crate::disk::files::{Files, Name, failed};
use crate::disk::identity::Identity;
use crate::disk::lock::Lock;
use crate::disk::{history, old_calls, old_losses};
use crate::limits;
use crate::platform::fs::File;
use crate::platform::{FileExt, FileId, Version, once_saved, spawn_blocking};

/// The contents of a state file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved<S = State> {
    /// The file that this was written to. In any other, it is a backup and may be out of date.
    home: Option<FileId>,
    /// `None` in format 1.
    clock: Option<Reading>,
    pub state: S,
    /// The length of the steps that follow it, and how they end.
    #[serde(skip)]
    steps: Option<(usize, End)>,
}

impl Saved {
    /// Its times are carried over to this run of the machine.
    pub fn parse(files: &Files, name: Name, contents: &Contents) -> Result<Self> {
        let (json, steps) = steps::split(&contents.body);
        let mut saved: Self =
            serde_json::from_slice(json).map_err(|cause| files.damaged(name, cause))?;
        let calls =
            (contents.version == 3).then(|| old_calls::read(files, name, contents)).transpose()?;
        saved.state.upgrade(contents.version, calls, saved.clock.clone(), &reading());
        let end = steps::replay(&mut saved.state, steps, &reading());
        if contents.version < STATE_VERSION {
            saved.state.once.upgrade(old_losses::read(files), now());
        }
        // The spare's steps are not synced, so a crash can lose any of them.
        if end == End::Broken && name != Name::Spare {
            return Err(files.damaged(name, "one of its last changes was altered"));
        }
        Ok(Self { steps: Some((steps.len(), end)), ..saved })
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
        let saved = Saved { home, clock: Some(reading()), state, steps: None };
        serde_json::to_vec(&saved).expect("its maps have integer keys")
    })
}

/// Adds a step to a file. After a failure the file is as it was, or ends in a torn step.
fn append(path: &Path, step: &[u8], is_synced: bool) -> io::Result<File> {
    let mut file = File::options().append(true).open(path)?;
    let length = file.metadata()?.len();
    let added =
        file.write_all(step).and_then(|()| if is_synced { file.sync_data() } else { Ok(()) });
    added.inspect_err(|_| drop(file.set_len(length))).map(|()| file)
}

struct Cached {
    state: Arc<State>,
    version: Version,
    /// How many more bytes of steps the file takes before it is replaced.
    room: usize,
    /// While it is open, no newer file can be given its inode.
    file: File,
    length: u64,
}

impl Cached {
    /// The state and the room that is left, if other processes have only added whole steps to the same file.
    /// Reading all of it again would make two that take turns several times slower.
    fn with_new_steps(&self, file: &File) -> Option<(State, usize)> {
        let added = usize::try_from(file.metadata().ok()?.len().checked_sub(self.length)?).ok()?;
        let room = self.room.checked_sub(added).filter(|_| added > 0)?;
        (FileId::of(file)? == FileId::of(&self.file)?).then_some(())?;
        let (mut state, mut steps) = (State::clone(&self.state), vec![0; added]);
        file.read_exact_at(&mut steps, self.length).ok()?;
        (steps::replay(&mut state, &steps, &reading()) == End::Whole).then_some((state, room))
    }
}

/// The state that was last read or saved, for those who would otherwise wait for a save to end.
struct Latest {
    state: Arc<State>,
    /// `None` while this process is changing the file.
    version: Option<Version>,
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
    latest: Mutex<Option<Latest>>,
}

impl StateFile {
    pub fn new(files: &Files, identity: &Identity, options: &Options) -> Self {
        Self {
            access: Mutex::new(Access { lock: Lock::new(files, options), cached: None }),
            queue: Mutex::default(),
            latest: Mutex::default(),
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

    /// The state as it was last saved, by any process.
    pub async fn snapshot(self: &Arc<Self>) -> Result<Arc<State>> {
        let latest = self.latest.lock().as_ref().map(|it| (it.state.clone(), it.version));
        match latest {
            Some((state, None)) => Ok(state),
            Some((state, version)) if version == Version::at(&self.files.path(Name::State)) => {
                Ok(state)
            }
            _ => self.look(|state| Ok(state.clone())).await,
        }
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
                let _ =
                    tell.send(done.map(|done| {
                        done.and_then(|it| saved.map(|()| it).map_err(Error::duplicate))
                    }));
            })
        });
        let has_a_thread = {
            let mut queue = self.queue.lock();
            queue.edits.push((may_change, edit));
            std::mem::replace(&mut queue.has_a_thread, true)
        };
        if !has_a_thread {
            let file = self.clone();
            spawn_blocking(move || while file.work_off_queue() {});
        }
        match told.await {
            Ok(done) => done.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and will drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Does what is waiting now, and returns false if that is nothing.
    fn work_off_queue(self: &Arc<Self>) -> bool {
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
        for (_, look) in looks {
            let reply = look(Ok(&mut state));
            once_saved(|locked| reply(locked.as_ref().copied()));
        }
        let replies: Vec<_> = changes.into_iter().map(|(_, edit)| edit(Ok(&mut state))).collect();
        let saved = match Arc::ptr_eq(&state, &before) || state == before {
            true => Ok(()),
            false => {
                self.latest.lock().iter_mut().for_each(|latest| latest.version = None);
                self.replace(&mut access.cached, &before, Arc::unwrap_or_clone(state))
            }
        };
        if saved.is_err() {
            *self.latest.lock() = None;
        }
        let own = self.clone();
        once_saved(move |late| {
            // Only a store that writes afterwards fails here, when `access` is free again.
            if late.is_err() {
                (own.access.lock().cached, *own.latest.lock()) = (None, None);
            }
            let saved = saved.and(late);
            replies.into_iter().for_each(|reply| reply(saved.as_ref().copied()));
        });
        true
    }

    fn replace(&self, cached: &mut Option<Cached>, before: &State, mut state: State) -> Result<()> {
        state.saves += 1;
        let room = cached.as_ref().map_or(0, |cached| cached.room);
        if let Some(step) = steps::between(before, &state, reading()).filter(|it| it.len() <= room)
        {
            let [path, spare] = [Name::State, Name::Spare].map(|name| self.files.path(name));
            let file = append(&path, &step, true).map_err(failed("write", &path))?;
            let _ = append(&spare, &step, false);
            return self.remember(cached, state, file, room - step.len()).map(drop);
        }
        let file = save(&self.files, &mut state)?;
        self.remember(cached, state, file, limits::STEP_BYTES).map(drop)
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
            return Ok(self.publish(cached));
        }
        let file = self.files.open(Name::State)?;
        if let Some((state, room)) = cached.as_ref().and_then(|it| it.with_new_steps(&file)) {
            return self.remember(cached, state, file, room);
        }
        let contents = self.files.read(Name::State, &file)?;
        // A step cannot follow an earlier format, or white space that an editor has added.
        let length = envelope::length(self.files.owner(), &contents.body);
        let (version, is_tidy) =
            (contents.version, file.metadata().is_ok_and(|it| it.len() == length));
        let Saved { home, clock, mut state, steps } = self.parse(Name::State, contents)?;
        let is_backup = home != FileId::of(&file);
        let spare_is_due =
            (is_backup || cached.is_none()) && self.check_spare(&mut state, is_backup)?;
        if is_backup {
            state.fall_behind(Rescan::SinceCopied);
        }
        let has_old_losses = version < STATE_VERSION && old_losses::are_there(&self.files);
        let (file, room) = match steps {
            _ if is_backup || spare_is_due || clock.is_none() || has_old_losses => {
                (save(&self.files, &mut state)?, limits::STEP_BYTES)
            }
            Some((bytes, End::Whole)) if version == STATE_VERSION && is_tidy => {
                (file, limits::STEP_BYTES.saturating_sub(bytes))
            }
            _ => (file, 0),
        };
        self.remember(cached, state, file, room)
    }

    /// Returns whether the spare must be written again. It has kept what that would destroy.
    fn check_spare(&self, state: &mut State, is_backup: bool) -> Result<bool> {
        let keep = |name, what: &str| {
            if let Some(kept) = self.files.keep(name)? {
                self.options.say(format_args!("{what}, and is kept as {}", kept.display()));
            }
            Ok(true)
        };
        let spare = self.files.load(Name::Spare).and_then(|it| self.parse(Name::Spare, it));
        let has_steps = spare.as_ref().is_ok_and(|it| it.steps.is_some_and(|(bytes, _)| bytes > 0));
        match spare.map(|it| it.state) {
            // A step reaches the spare only once the state has synced it, so no crash does this.
            Ok(spare) if !is_backup && has_steps && spare.saves > state.saves => {
                *state = spare;
                keep(Name::State, "the state lacks its last changes, and gives way to its spare")
            }
            Ok(spare) if is_backup && copies::best(&[state, &spare], self.lifetime) == Some(1) => {
                *state = State { saves: state.saves.max(spare.saves) + 1, ..spare };
                keep(Name::State, "the state that was put back gives way to its spare")
            }
            Ok(spare) if is_backup && copies::recency(&spare) > copies::recency(state) => {
                state.saves = state.saves.max(spare.saves) + 1;
                keep(Name::Spare, "the spare state gives way to the one put back")
            }
            // No step can follow one that the spare has lost.
            Ok(spare) if !state.slots.is_blank() => Ok(spare.saves != state.saves),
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
        room: usize,
    ) -> Result<Arc<State>> {
        let found = file.metadata().map_err(failed("read", &self.files.path(Name::State)))?;
        let kept = Cached {
            state: Arc::new(state),
            version: Version::of(&found),
            room,
            file,
            length: found.len(),
        };
        Ok(self.publish(cached.insert(kept)))
    }

    fn publish(&self, Cached { state, version, .. }: &Cached) -> Arc<State> {
        *self.latest.lock() = Some(Latest { state: state.clone(), version: Some(*version) });
        state.clone()
    }
}
