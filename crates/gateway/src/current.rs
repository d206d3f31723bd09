//! Whether the ledger has lately stood behind this gateway's heads.
//!
//! A head has no date. To a relay, a gateway that was cut off before a restore looks just like one that
//! is ahead of the others, so each gateway says which it is. Its watch of the heads cannot tell it: a
//! restored ledger simply has no news for a gateway whose heads are higher than its own.

use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_ledger_client::{LedgerClient, Window};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::limits::{CONFIRMING_PERIOD, CURRENT_TIME};

/// When the ledger last did.
pub struct Current(Mutex<Instant>);

impl Current {
    /// For a gateway that has just had its first heads, which a majority of the ledger confirms.
    pub fn new() -> Self {
        Self(Instant::now().into())
    }

    pub fn holds(&self) -> bool {
        self.0.lock().elapsed() < CURRENT_TIME
    }

    /// It never returns.
    pub async fn follow(&self, ledger: &LedgerClient, window: &watch::Receiver<Arc<Window>>) {
        loop {
            sleep(CONFIRMING_PERIOD).await;
            let ours = *window.borrow().newest();
            if ledger.next_head(None).await.may_follow(&ours) {
                *self.0.lock() = Instant::now();
            }
        }
    }
}
