//! The wallet's two clocks: a steady one for every timer and limit, and the date, which may jump.
//!
//! The steady clock is the time since the machine started, which all its processes share and nobody
//! can set. The date only labels things, and bridges a restart.

use std::sync::LazyLock;

pub(crate) use quietmeter_client::platform::now;
use quietmeter_wallet_core::stored::reading::Reading;

use crate::platform::{self, SystemTime};

/// The date, in milliseconds of Unix time.
pub(crate) fn wall() -> u64 {
    SystemTime::now()
        .duration_since(SystemTime::UNIX_EPOCH)
        .map_or(0, |time| time.as_millis() as u64)
}

/// The same by the relays, where the steady clock is only the date in disguise.
pub(crate) fn relay_date() -> Option<u64> {
    platform::relay_date().map(|it| it as u64)
}

/// All clocks.
pub(crate) fn reading() -> Reading {
    static BOOT: LazyLock<Option<String>> = LazyLock::new(platform::boot_id);
    Reading { boot: BOOT.clone(), steady: now(), wall: wall(), relay: relay_date() }
}
