//! The dates on which epochs began, for finance. No rule depends on them.
//!
//! An epoch is taken to begin one epoch's length after the one before. The leader notes a date only
//! when its own calendar says otherwise, as after an outage or an emergency switch.

use std::time::SystemTime;

use crate::limits::{DATE_SLACK_MS, PEER_POLL};
use crate::replica::Replica;
use crate::state::Change;

pub async fn keep_dates(replica: &Replica) {
    let mut seen = replica.applied().state.head().epoch;
    loop {
        replica.applied_when(PEER_POLL, |applied| applied.state.head().epoch != seen).await;
        let state = &replica.applied().state;
        let (epoch, calendar) = (state.head().epoch, state.calendar());
        let has_turned = std::mem::replace(&mut seen, epoch) != epoch;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let began = now.saturating_sub(state.time % calendar.epoch_ms);
        let is_news = match calendar.start_ms(epoch) {
            Some(expected) => has_turned && expected.abs_diff(began) > DATE_SLACK_MS,
            None => true,
        };
        let date = Change::Date(epoch, began);
        if is_news && state.format >= date.format() && replica.raft.is_leader() {
            let _ = replica.commit(date).await;
        }
    }
}
