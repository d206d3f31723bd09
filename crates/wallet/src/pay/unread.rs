//! The lease of a call whose answer has begun.
//!
//! The refund ticket comes at the end of the answer, so an app that stops reading would keep the lane
//! locked long after the call was settled. The lease is then given up, and whoever needs the lane
//! looks its ticket up.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::disk::leases::Lease;
use crate::limits;

pub(crate) struct WhileRead {
    shared: Arc<Mutex<Shared>>,
    _timer: AbortOnDropHandle<()>,
}

struct Shared {
    lease: Option<Lease>,
    /// `None` while the app is waiting for more.
    unread_since: Option<Instant>,
}

impl WhileRead {
    pub fn new(lease: Lease) -> Self {
        let shared = Shared { lease: Some(lease), unread_since: Some(Instant::now()) };
        let shared = Arc::new(Mutex::new(shared));
        let timer = tokio::spawn(release_once_unread(Arc::downgrade(&shared)));
        Self { shared, _timer: AbortOnDropHandle::new(timer) }
    }

    pub fn set_awaited(&self, is_awaited: bool) {
        self.shared.lock().unread_since = (!is_awaited).then(Instant::now);
    }
}

async fn release_once_unread(shared: Weak<Mutex<Shared>>) {
    loop {
        sleep(limits::UNREAD_TIME).await;
        let Some(shared) = shared.upgrade() else { return };
        let mut shared = shared.lock();
        if shared.unread_since.is_some_and(|since| since.elapsed() >= limits::UNREAD_TIME) {
            return drop(shared.lease.take());
        }
    }
}
