//! A file for each paid call whose app is waiting, by which the next proxy knows the repeats of those
//! that this one drops. It is not synced, since it need only outlast the process.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use quietmeter_protocol::Element;
use tokio_util::sync::CancellationToken;

use crate::clock::now;
use crate::core::{Millis, elapsed};
use crate::disk::files::{Files, failed, open_private};
use crate::error::{Error, Result};
use crate::limits;
use crate::pay::closing::{clear_doubts, doubt_orphans};
use crate::wallet::Wallet;

const PREFIX: &str = "call-";

/// One request's file, which goes when this is dropped.
pub(super) struct UnderWay {
    path: Mutex<Option<PathBuf>>,
    /// The proxy is dropping its calls, so their apps have not left.
    stopped: CancellationToken,
}

impl UnderWay {
    pub fn new(stopped: &CancellationToken) -> Self {
        Self { path: Mutex::default(), stopped: stopped.clone() }
    }

    /// Before the first spend. A file that cannot be written stops no call.
    pub fn begin(&self, files: &Files, likeness: Element, digest: Element) {
        let path = files.lock_path(&format!("{PREFIX}{:032x}", rand::random::<u128>()));
        if let Ok(mut file) = open_private(&path) {
            let _ = file.write_all(format!("{likeness} {digest}").as_bytes());
            *self.path.lock() = Some(path);
        }
    }

    /// The call has run, which the wallet's state stops showing once its refund is saved.
    pub fn answered(&self) {
        if let Some(path) = &*self.path.lock()
            && let Ok(mut file) = fs::OpenOptions::new().append(true).open(path)
        {
            let _ = file.write_all(b" answered");
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        if let Some(path) = self.path.get_mut().take_if(|_| !self.stopped.is_cancelled()) {
            let _ = fs::remove_file(path);
        }
    }
}

struct Entry {
    /// Of the app's request.
    likeness: Element,
    /// Of the request as it was paid for.
    digest: Element,
    is_answered: bool,
}

impl Entry {
    fn read(path: &Path) -> Option<Self> {
        let text = fs::read_to_string(path).ok()?;
        let mut words = text.split(' ');
        let (likeness, digest) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(Self { likeness, digest, is_answered: words.next().is_some() })
    }
}

/// The recent files of other proxies, which have stopped or may be about to.
fn recent(files: &Files) -> Result<Vec<PathBuf>> {
    let (dir, mut recent) = (files.lock_path(""), Vec::new());
    let all = fs::read_dir(&dir).map_err(failed("list", &dir))?.flatten();
    for file in all.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)) {
        let age =
            file.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        match age.is_some_and(|age| age < limits::DOUBT_MEMORY) {
            true => recent.push(file.path()),
            false => _ = fs::remove_file(file.path()),
        }
    }
    Ok(recent)
}

/// The calls that other proxies had under way when this one started.
#[derive(Default)]
pub(super) struct Inherited {
    calls: Vec<(Element, PathBuf)>,
    at: Millis,
}

impl Inherited {
    /// Unless apps `may_return`, it only deletes the old files.
    pub async fn find(wallet: &Wallet, may_return: bool) -> Result<Self> {
        let (mut calls, mut digests) = (Vec::new(), Vec::new());
        for path in recent(&wallet.home.files)?.into_iter().filter(|_| may_return) {
            let Some(entry) = Entry::read(&path) else { continue };
            digests.extend((!entry.is_answered).then_some(entry.digest));
            calls.push((entry.likeness, path));
        }
        if !digests.is_empty() {
            doubt_orphans(wallet, digests).await?;
        }
        Ok(Self { calls, at: now() })
    }

    /// True once for each call whose answer had begun. One that had none is left to the store, and
    /// is an error if it was charged.
    pub async fn is_repeat(&self, wallet: &Wallet, this: impl FnOnce() -> Element) -> Result<bool> {
        if self.calls.is_empty() || elapsed(self.at, now()) > limits::DOUBT_MEMORY {
            return Ok(false);
        }
        let this = this();
        for (_, path) in self.calls.iter().filter(|(likeness, _)| *likeness == this) {
            if let Some(entry) = Entry::read(path).filter(|it| !it.is_answered) {
                Box::pin(clear_doubts(wallet, entry.digest)).await.inspect_err(|cause| {
                    if matches!(cause, Error::AnswerLost(_)) {
                        let _ = fs::remove_file(path);
                    }
                })?;
            }
            // Its proxy may still be running, and have got an answer meanwhile.
            if let Some(entry) = Entry::read(path)
                && fs::remove_file(path).is_ok()
                && entry.is_answered
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
