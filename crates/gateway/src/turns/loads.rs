//! What another gateway has said of its calls to scarce pools.

use std::collections::HashMap;

use parking_lot::Mutex;
use quietmeter_turns::{Load, PERIOD};
use tokio::time::Instant;

/// For each pool its name, its open calls, and those that have ended since the last report.
pub type Report = Vec<(u64, u32, u32)>;

/// A gateway that is frozen or cut off no longer counts after so many periods.
const MISSED_REPORTS: u32 = 20;

#[derive(Default)]
pub struct Loads(Mutex<HashMap<u64, (Instant, Load)>>);

impl Loads {
    pub fn hear(&self, report: Report) {
        let mut known = self.0.lock();
        let earlier = std::mem::take(&mut *known);
        known.extend(report.into_iter().map(|(pool, open, ended)| {
            let uncounted = earlier.get(&pool).map_or(0, |(_, load)| load.ended);
            (pool, (Instant::now(), Load { open, ended: ended.saturating_add(uncounted) }))
        }));
    }

    /// Each ended call is given once.
    pub(super) fn take(&self, pool: u64) -> Load {
        match self.0.lock().get_mut(&pool) {
            Some((at, load)) if at.elapsed() < MISSED_REPORTS * PERIOD => {
                Load { ended: std::mem::take(&mut load.ended), ..*load }
            }
            _ => Load::default(),
        }
    }
}
