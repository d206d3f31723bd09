//! The dates on which epochs began, for finance, and as a bound on what a restore believes.
//!
//! An epoch is taken to begin one epoch's length after the one before. The leader notes a date only
//! when its own calendar says otherwise, as after an outage or an emergency switch.

use std::time::{Duration, SystemTime};

use quietmeter_ledger_core::state::Change;

use crate::limits::{DATE_SLACK_MS, PEER_POLL};
use crate::raft::replica::Replica;

/// This machine's date, as the time since 1970.
pub fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub async fn keep_dates(replica: &Replica) {
    let first = replica.applied();
    let (mut seen, mut was_unsure) = (first.state.head().epoch, first.state.map.awaits_nodes());
    loop {
        replica.applied_when(PEER_POLL, |applied| applied.state.head().epoch != seen).await;
        let state = &replica.applied().state;
        let (epoch, calendar) = (state.head().epoch, state.calendar());
        // An epoch that store nodes show a restored ledger began at some earlier time.
        let has_turned = epoch != seen && !was_unsure;
        (seen, was_unsure) = (epoch, state.map.awaits_nodes());
        let began = (date().as_millis() as u64).saturating_sub(state.time % calendar.epoch_ms);
        let is_news = match calendar.start_ms(epoch) {
            Some(expected) => has_turned && expected.abs_diff(began) > DATE_SLACK_MS,
            None => has_turned || (calendar.starts.is_empty() && !was_unsure),
        };
        if is_news && replica.raft.is_leader() {
            let _ = replica.commit(Change::Date(epoch, began)).await;
        }
    }
}
