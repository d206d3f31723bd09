//! Lets any process wait for the refund tickets of answers that apps have had already.
//!
//! Without this, `history` just after a call could lack it. A process shares a file's lock for as long
//! as it has such a ticket to save. No money rests on that, so a failure only ends the wait.

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::disk::files::{Files, open_private};
use crate::limits;
use crate::platform::fs::File;
use crate::platform::{sleep, timeout};

pub(crate) struct TicketsDue {
    path: PathBuf,
    held: Mutex<Weak<Share>>,
}

/// This process's share of the lock.
pub(crate) struct Share(File);

impl Drop for Share {
    fn drop(&mut self) {
        // A child process forked meanwhile shares the open file.
        let _ = self.0.unlock();
    }
}

impl TicketsDue {
    pub fn new(files: &Files) -> Self {
        Self { path: files.lock_path("tickets-due"), held: Mutex::default() }
    }

    /// Call before the app has its answer, and drop the result once the ticket is saved.
    pub fn one_more(&self) -> Option<Arc<Share>> {
        let mut held = self.held.lock();
        let share = held.upgrade().or_else(|| {
            let file = open_private(&self.path).ok()?;
            file.try_lock_shared().ok().map(|()| Arc::new(Share(file)))
        })?;
        *held = Arc::downgrade(&share);
        Some(share)
    }

    /// A busy proxy always has some, but those that were due at the start have come by the limit.
    pub async fn none_left(&self) {
        let Ok(file) = File::open(&self.path).map(Share) else { return };
        let wait = async {
            while let Err(std::fs::TryLockError::WouldBlock) = file.0.try_lock() {
                sleep(limits::TICKET_POLL).await;
            }
        };
        let _ = timeout(limits::RECEIPT_TIME, wait).await;
    }
}
