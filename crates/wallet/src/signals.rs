//! What the tasks of one process tell each other about money.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use quietmeter_wallet_core::{Millis, elapsed};
use tokio::sync::watch;

use crate::clock::now;
use crate::limits;
use crate::platform::sleep;

#[derive(Default)]
pub(crate) struct Signals {
    changed: watch::Sender<()>,
    /// Each call that is short of money holds a clone.
    shortage: Arc<()>,
    reported_at: Mutex<Option<Millis>>,
}

impl Signals {
    /// For a new head, deposit or list of homes.
    pub fn notify(&self) {
        self.changed.send_replace(());
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// Runs beside a call that waits for a lane.
    pub async fn count_as_short(&self) -> Infallible {
        sleep(limits::SHORTAGE_TIME).await;
        let _short = self.shortage.clone();
        std::future::pending().await
    }

    /// Whether some call has waited for a lane for longer than a split takes.
    pub fn is_short(&self) -> bool {
        Arc::strong_count(&self.shortage) > 1
    }

    /// True for one caller now and then, so that a long queue is reported once.
    pub fn is_due_news(&self) -> bool {
        let mut last = self.reported_at.lock();
        last.take_if(|at| elapsed(*at, now()) > limits::QUEUE_NEWS);
        last.is_none().then(|| *last = Some(now())).is_some()
    }
}
