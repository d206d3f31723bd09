//! What a store node may show the ledger (S15). A false epoch or horizon would expire everybody's credit.

use quietmeter_ledger_client::message::Failure;
use quietmeter_shardmap::Showing;

use crate::duties::calendar::date;
use crate::limits::VERSIONS_AHEAD;
use crate::raft::peers::{refused, unavailable};
use crate::raft::replica::Replica;

/// Keeps out of the log what no honest node would show.
pub async fn screen(replica: &Replica, showing: &Showing) -> Result<(), Failure> {
    if *showing == Showing::default() {
        return Ok(());
    }
    // A node that lags may take a restore that has ended for one that is under way.
    let state = &replica.current().await?.state;
    if !state.map.is_restoring() {
        return Err(refused("only a ledger that is being restored is shown a store node's disk"));
    }
    let latest = state.latest_showable();
    let horizon = showing.holdings.iter().map(|held| held.horizon).max().unwrap_or_default();
    if showing.epoch > latest || horizon > state.horizon_in(latest) {
        let cause = format!(
            "a store node shows epoch {} and horizon {horizon}, but by the date of the restore the \
             lost ledger cannot have passed epoch {latest}: if that date was wrong, set it and \
             restore again, and otherwise revoke the node's certificate",
            showing.epoch
        );
        tracing::error!("{cause}");
        return Err(refused(cause));
    }
    let highest = state.map.version().max((date() + VERSIONS_AHEAD).as_micros() as u64);
    match showing.version() <= highest {
        true => Ok(()),
        // Another ledger node may have a better date.
        false => Err(unavailable("by this node's date, no ledger has used the version shown")),
    }
}
