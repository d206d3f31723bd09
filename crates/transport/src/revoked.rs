//! The revocations that one process knows, and how they spread (K2).
//!
//! The list only grows. Two ends of a link swap theirs before any message, and an addition is queued on
//! every link before the process acts on it. So no message overtakes a revocation that its sender
//! knew, and an answer that a majority of the ledger has confirmed comes after every revocation that a
//! majority holds.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::server::danger::ClientCertVerifier;
use tokio::sync::Notify;

use crate::limits::{REVOKED_NAMES, SAVE_RETRY};
use crate::link::Handle;
use crate::{Certificate, CertificateError, Revocation};

/// Shared by every link that is made with one process's [`crate::Credentials`].
pub struct Revoked {
    state: Mutex<State>,
    grown: Notify,
    /// Held while the file is written.
    file: Mutex<Option<File>>,
}

struct State {
    verifier: Arc<dyn ClientCertVerifier>,
    /// The latest for each name.
    list: BTreeMap<String, Revocation>,
    /// How often the list has grown.
    edition: u64,
    links: Vec<(Certificate, Handle)>,
}

struct File {
    path: PathBuf,
    edition: u64,
}

impl State {
    fn lacks(&self, revocation: &Revocation) -> bool {
        self.list.get(&revocation.name).is_none_or(|known| known.through < revocation.through)
    }

    fn refuses(&self, certificate: &Certificate) -> bool {
        self.list.get(&certificate.identity.name).is_some_and(|it| it.covers(certificate))
    }
}

impl Revoked {
    /// The name of the file that holds a list, in a bundle or a data directory.
    pub const FILE: &str = "revoked";

    pub(crate) fn new(verifier: Arc<dyn ClientCertVerifier>) -> Arc<Self> {
        let state = State { verifier, list: BTreeMap::new(), edition: 0, links: Vec::new() };
        Arc::new(Self { state: state.into(), grown: Notify::new(), file: Mutex::default() })
    }

    pub(crate) fn trust(&self, verifier: Arc<dyn ClientCertVerifier>) {
        self.state.lock().verifier = verifier;
    }

    /// In the order of their names.
    pub fn list(&self) -> Vec<Revocation> {
        self.snapshot().0
    }

    /// How many names are on the list.
    pub fn names(&self) -> usize {
        self.state.lock().list.len()
    }

    pub(crate) fn snapshot(&self) -> (Vec<Revocation>, u64) {
        let state = self.state.lock();
        (state.list.values().cloned().collect(), state.edition)
    }

    /// Whether `certificate` has been revoked, as far as this process knows.
    pub fn refuses(&self, certificate: &Certificate) -> bool {
        self.state.lock().refuses(certificate)
    }

    /// Returns once `certificate` is revoked.
    pub async fn until_refused(&self, certificate: &Certificate) {
        loop {
            let grown = self.grown.notified();
            if self.refuses(certificate) {
                return;
            }
            grown.await;
        }
    }

    /// Adds those of `offered` that are new, ends the links that they refuse, and tells the others.
    /// If any is not genuine, nothing changes.
    pub fn adopt(self: &Arc<Self>, mut offered: Vec<Revocation>) -> Result<(), CertificateError> {
        let verifier = {
            let state = self.state.lock();
            offered.retain(|revocation| state.lacks(revocation));
            state.verifier.clone()
        };
        if !offered.iter().all(|revocation| revocation.is_genuine(&*verifier)) {
            return Err(CertificateError::Revocation);
        }
        let mut state = self.state.lock();
        let mut news = Vec::new();
        for revocation in offered {
            let fits =
                state.list.len() < REVOKED_NAMES || state.list.contains_key(&revocation.name);
            if fits && state.lacks(&revocation) {
                state.list.insert(revocation.name.clone(), revocation.clone());
                news.push(revocation);
            }
        }
        if news.is_empty() {
            return Ok(());
        }
        state.edition += 1;
        // Under the lock, so that nobody sees the longer list before each link has ended or been told.
        state.links.iter().for_each(|(peer, link)| link.tell(&news, state.refuses(peer)));
        drop(state);
        self.grown.notify_waiters();
        for Revocation { name, through, .. } in &news {
            tracing::info!(name, through, "refusing the certificates issued so far for a name");
        }
        self.save_soon();
        Ok(())
    }

    /// Puts a new link under the list. Its peer has been sent the list's edition `told`.
    pub(crate) fn enrol(&self, peer: Certificate, link: Handle, told: u64) {
        let mut state = self.state.lock();
        let is_refused = state.refuses(&peer);
        if is_refused || state.edition != told {
            link.tell(&state.list.values().cloned().collect::<Vec<_>>(), is_refused);
        }
        state.links.retain(|(_, link)| link.is_alive());
        state.links.push((peer, link));
    }

    /// Adopts what a file holds, if there is one. Returns how many of its lines are damaged or another
    /// deployment's. Peers make up for those.
    pub fn read(self: &Arc<Self>, path: &Path) -> io::Result<usize> {
        let bytes = match std::fs::read(path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(0),
            read => read?,
        };
        let adopt = |line: Option<Revocation>| self.adopt(vec![line?]).ok();
        Ok(Revocation::lines(&String::from_utf8_lossy(&bytes))
            .map(adopt)
            .filter(Option::is_none)
            .count())
    }

    /// Adopts the list in `directory`, and from now on writes it there whenever it grows.
    pub fn keep_in(self: &Arc<Self>, directory: &Path) {
        let path = directory.join(Self::FILE);
        let damaged = self.read(&path);
        if !matches!(damaged, Ok(0)) {
            tracing::warn!(?path, ?damaged, "cannot read the whole file: peers will tell the rest");
        }
        *self.file.lock() = Some(File { path, edition: 0 });
        if self.state.lock().edition > 0 {
            self.save_soon();
        }
    }

    /// Returns once the list is on disk, or false if this process keeps none. It blocks.
    pub fn save(&self) -> io::Result<bool> {
        let mut file = self.file.lock();
        let Some(file) = file.as_mut() else { return Ok(false) };
        let (list, edition) = self.snapshot();
        if edition > file.edition {
            quietmeter_files::replace(&file.path, Revocation::to_text(&list))?;
            file.edition = edition;
        }
        Ok(true)
    }

    /// On a thread of its own, since a stalled or full disk must not hold up a link.
    fn save_soon(self: &Arc<Self>) {
        if self.file.try_lock().is_some_and(|file| file.is_none()) {
            return;
        }
        let revoked = Arc::downgrade(self);
        std::thread::spawn(move || {
            while let Some(Err(error)) = revoked.upgrade().map(|revoked| revoked.save()) {
                tracing::error!(%error, "cannot write down the revoked certificates");
                std::thread::sleep(SAVE_RETRY);
            }
        });
    }
}
