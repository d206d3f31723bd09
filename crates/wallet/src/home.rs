//! What every part of an open wallet stands on: its directory, its owner's choices and its way out.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::options::Options;
use tokio::sync::oneshot;

use crate::disk::files::Files;
use crate::disk::identity::Identity;
use crate::disk::state_file::StateFile;
use crate::generations::notices::Known;
use crate::limits;
use crate::net::gateways::Gateways;
use crate::net::stored::RouteInFiles;
use crate::platform::{once_saved, spawn_blocking};
use crate::signals::Signals;

/// Clones share everything.
#[derive(Clone)]
pub(crate) struct Home {
    pub identity: Arc<Identity>,
    pub options: Arc<Options>,
    pub files: Files,
    pub state: Arc<StateFile>,
    pub gateways: Arc<Gateways>,
    pub signals: Arc<Signals>,
    pub known: Arc<Known>,
    /// The notes that are given only once, and have been.
    mentioned: Arc<Mutex<BTreeSet<String>>>,
}

impl Home {
    /// It reads only the secret, so the other files may be damaged.
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        let identity = Identity::load(&Files::at(dir))?;
        let files = Files::at(dir).of(identity.owner());
        files.prepare()?;
        let gateways = Gateways::new(&identity.route, Some(&identity.deployment), &options)?;
        Ok(Self {
            gateways: Arc::new(gateways.following(RouteInFiles::new(&files))),
            state: Arc::new(StateFile::new(&files, &identity, &options)),
            signals: Arc::default(),
            known: Arc::default(),
            mentioned: Arc::default(),
            identity: Arc::new(identity),
            options: Arc::new(options),
            files,
        })
    }

    /// Says `note` the first time only.
    pub fn mention(&self, note: String) {
        let mut mentioned = self.mentioned.lock();
        if mentioned.len() < limits::MENTIONS && mentioned.insert(note.clone()) {
            self.options.say(note);
        }
    }
}

/// Runs slow or blocking work off the async threads. It finishes even if the caller is dropped.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let done = joined(spawn_blocking(|| quietmeter_confine::confined(work))).await;
    done.expect("work on another thread has panicked, which ends whatever waits for it")
}

/// The same for work that writes files. It succeeds only if they are saved.
pub async fn saving<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (tell, told) = oneshot::channel();
    let done = blocking(|| work().inspect(|_| once_saved(|saved| drop(tell.send(saved))))).await?;
    told.await.expect("it is sent before it is dropped").map(|()| done)
}

pub(crate) async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
