//! Noticing within a tenth of a second that a gateway has fallen silent under new calls.
//!
//! The relay cannot send those calls elsewhere, since they may be running. It tells their wallets, which can offer
//! a spend again. A gateway that is merely busy keeps sending something, so it never looks silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use crate::limits;
use crate::link::Link;
use crate::spares::Standing;

/// One gateway's.
#[derive(Default)]
pub struct Guard {
    called: Notify,
    is_mute: AtomicBool,
    muted: Notify,
}

impl Guard {
    pub fn is_mute(&self) -> bool {
        self.is_mute.load(Relaxed)
    }

    /// For a call that is leaving. It ends if the gateway is muted so soon that it may never have read it.
    /// Offering an older one again would only add to the load.
    pub async fn lets_down(&self) {
        let (sent, muted) = (Instant::now(), self.muted.notified());
        self.called.notify_one();
        muted.await;
        if sent.elapsed() > limits::UNREAD_TIME {
            std::future::pending().await
        }
    }
}

/// Watches one gateway for ever, at no cost while it gets no calls. It is muted only if the relay `has_another`, and
/// only while it holds the `one_at_a_time`: whatever silences two at once is more likely the relay's own trouble.
pub async fn keep(
    standing: &Standing,
    links: impl Fn() -> Vec<Arc<Link>>,
    has_another: impl Fn() -> bool,
    one_at_a_time: &Mutex<()>,
) {
    let (guard, reads) = (&standing.guard, || links().iter().map(|it| it.reads()).sum::<u64>());
    loop {
        guard.called.notified().await;
        let (mut before, mut quiet, mut muting) = (reads(), 0, None);
        // Beats are counted, so that a pause of the relay itself is not held against the gateway.
        for beat in 0..limits::GUARDED_BEATS {
            sleep(limits::BEAT).await;
            if std::mem::replace(&mut before, reads()) != before {
                // What comes in the first beat may have left before the call did.
                if beat > 0 {
                    break;
                }
                continue;
            }
            quiet += 1;
            if quiet == 1 {
                links().iter().for_each(|link| _ = link.ping());
            }
            let is_silent = quiet * limits::BEAT >= limits::MUTE_TIME + standing.round_trip();
            if is_silent && muting.is_none() && has_another() {
                muting = one_at_a_time.try_lock().ok();
                guard.is_mute.store(muting.is_some(), Relaxed);
                muting.iter().for_each(|_| guard.muted.notify_waiters());
            }
        }
        guard.is_mute.store(false, Relaxed);
    }
}
