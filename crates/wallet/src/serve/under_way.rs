//! The notes of calls by which the next proxy knows the repeats of those that this one drops.

use std::fs;
use std::path::PathBuf;

use parking_lot::Mutex;
use quietmeter_protocol::Element;
use tokio_util::sync::CancellationToken;

use crate::clock::now;
use crate::core::{Millis, elapsed};
use crate::disk::call_notes::{self, Entry, recent};
use crate::disk::files::Files;
use crate::error::{Error, Result};
use crate::limits;
use crate::pay::closing::{clear_doubts, doubt_orphans};
use crate::wallet::Wallet;

/// One request's file, which goes when this is dropped, if not before.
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
        *self.path.lock() = call_notes::write(files, likeness, digest);
    }

    /// The call has run or may have, which the wallet's state stops showing once its refund is saved.
    pub fn answered(&self) {
        self.path.lock().as_deref().into_iter().for_each(call_notes::mark_answered);
    }

    /// The app will not repeat its request.
    pub fn end(&self) {
        if let Some(path) = self.path.lock().take() {
            let _ = fs::remove_file(path);
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        if !self.stopped.is_cancelled() {
            self.end();
        }
    }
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
    /// is an error if it was charged. Its file then becomes the `heir`'s, since that error may be repeated too.
    pub async fn is_repeat(
        &self,
        wallet: &Wallet,
        this: impl FnOnce() -> Element,
        heir: &UnderWay,
    ) -> Result<bool> {
        if self.calls.is_empty() || elapsed(self.at, now()) > limits::DOUBT_MEMORY {
            return Ok(false);
        }
        let this = this();
        for (_, path) in self.calls.iter().filter(|(likeness, _)| *likeness == this) {
            if let Some(entry) = Entry::read(path).filter(|it| !it.is_answered) {
                // It may still have been waiting for a lane when this proxy started.
                doubt_orphans(wallet, vec![entry.digest]).await?;
                Box::pin(clear_doubts(wallet, entry.digest)).await.inspect_err(|cause| {
                    if matches!(cause, Error::AnswerLost(_)) {
                        *heir.path.lock() = Some(path.clone());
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
