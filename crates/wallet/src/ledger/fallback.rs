//! Paying under the gateways' newest root while they stay behind the wallet's own (P3).
//!
//! That happens when the ledger is down and the gateways that had its last root are gone too. The wallet
//! goes back only to a tree that extends the one which it held before, in the same epoch. A provider
//! could have shown it that tree in the first place, so the step back tells it nothing new.

use std::sync::Arc;

use quietmeter_credit::TicketId;
use quietmeter_credit::tree::{Frontier, Tracker};
use quietmeter_protocol::Head;

use crate::disk::state::State;
use crate::error::Result;
use crate::wallet::Wallet;

/// A head on offer that is older than the wallet's, and its checked tree.
pub(crate) struct Fallback {
    pub head: Head,
    pub tree: Frontier,
}

impl Wallet {
    /// The root that every proof must name just now, if it is not the wallet's newest.
    pub(crate) fn fallback(&self) -> Option<Arc<Fallback>> {
        self.freshness.fallback.lock().clone()
    }

    /// Returns whether the wallet can pay under `shown`, and if so does from now on.
    pub(crate) async fn fall_back_to(&self, shown: Head) -> Result<bool> {
        let deposits = &self.snapshot().await?.deposits;
        let newest = deposits.tracker.frontier();
        let earlier = deposits.earlier.as_ref().unwrap_or(newest);
        if shown.epoch != deposits.epoch()
            || !(earlier.size()..=newest.size()).contains(&shown.size)
        {
            return Ok(false);
        }
        if self.fallback().is_some_and(|fallback| fallback.head == shown) {
            return Ok(true);
        }
        let tracker = self.update(&Tracker::starting_at(earlier.clone()), &shown, &[]).await?;
        let tree = tracker.frontier().clone();
        if deposits.path(None, &tree).is_none() {
            return Ok(false);
        }
        *self.freshness.fallback.lock() = Some(Arc::new(Fallback { head: shown, tree }));
        Ok(true)
    }

    /// The unspent deposits that are too new for the fallback, and must wait for the gateways.
    pub(crate) fn out_of_reach(&self, state: &State) -> Vec<TicketId> {
        let Some(fallback) = self.fallback() else { return Vec::new() };
        let lacks = |own: &TicketId| state.deposits.path(Some(*own), &fallback.tree).is_none();
        state.lanes.unspent_deposits().filter(lacks).collect()
    }
}
