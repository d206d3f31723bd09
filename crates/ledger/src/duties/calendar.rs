//! The dates on which epochs began, for finance, and as a bound on what a restore believes.
//!
//! An epoch is taken to begin one epoch's length after the one before. The leader notes a date only
//! when most members' clocks say otherwise, as after an outage or an emergency switch.

use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use quietmeter_ledger_core::state::Change;
use quietmeter_shardmap::majority;

use crate::limits::{DATE_SLACK_MS, PEER_POLL};
use crate::node::Node;
use crate::raft::peers::{PeerAnswer, PeerRequest};
use crate::raft::replica::Replica;

/// This machine's date, as the time since 1970.
pub fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub async fn keep_dates(node: &Node, replica: &Replica) {
    let first = replica.applied();
    let (mut seen, mut was_unsure) = (first.state.head().epoch, first.state.map.awaits_nodes());
    // It goes on asking until the members agree.
    let mut is_due = false;
    loop {
        replica.applied_when(PEER_POLL, |applied| applied.state.head().epoch != seen).await;
        let state = &replica.applied().state;
        let (epoch, calendar) = (state.head().epoch, state.calendar());
        // An epoch that store nodes show a restored ledger began at some earlier time.
        let has_turned = epoch != seen && !was_unsure;
        (seen, was_unsure) = (epoch, state.map.awaits_nodes());
        is_due |= has_turned || (calendar.starts.is_empty() && !was_unsure);
        is_due &= replica.raft.is_leader();
        if is_due && let Some(now) = agreed_date(node, replica).await {
            let began = now.saturating_sub(state.time % calendar.epoch_ms);
            is_due = calendar.start_ms(epoch).is_none_or(|it| it.abs_diff(began) > DATE_SLACK_MS)
                && replica.commit(Change::Date(epoch, began)).await.is_err();
        }
    }
}

/// In milliseconds since 1970. `None` unless a majority of the members show about the same date.
async fn agreed_date(node: &Node, replica: &Replica) -> Option<u64> {
    let members = replica.members();
    let mut dates = vec![date().as_millis() as u64];
    let mut answers = node.peers.poll(members.clone(), &PeerRequest::Date, PEER_POLL);
    while shared_date(&dates, members.len()).is_none() {
        if let (_, PeerAnswer::Clock(date)) = answers.next().await? {
            dates.push(date);
        }
    }
    shared_date(&dates, members.len())
}

/// The first of `dates` that a majority of `members` are near.
fn shared_date(dates: &[u64], members: usize) -> Option<u64> {
    let near = |date: u64| dates.iter().filter(|it| it.abs_diff(date) <= DATE_SLACK_MS).count();
    dates.iter().copied().find(|date| near(*date) >= majority(members))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minority_of_clocks_sets_no_date() {
        let (now, hour) = (1_800_000_000_000, 3_600_000);
        assert_eq!(shared_date(&[now], 1), Some(now));
        for wrong in [now + hour, now - hour, 0] {
            assert_eq!(shared_date(&[wrong, now], 3), None);
            assert_eq!(shared_date(&[wrong, now, now + 900], 3), Some(now));
            assert_eq!(shared_date(&[wrong, wrong, now, now], 5), None);
        }
    }
}
