//! Serving the signed list of homes (H1).

use quietmeter_ledger_client::SignedHomes;
use quietmeter_ledger_client::message::{Response, Success};
use quietmeter_ledger_core::state::State;

use super::client::news;
use crate::node::Node;
use crate::raft::peers::unavailable;

/// `known` is the number of the caller's list.
pub async fn watch(node: &Node, known: Option<u64>) -> Response {
    let replica = node.replica()?;
    replica.check_map_is_open().await?;
    let has_news = |state: &State| Some(state.map.home_list().number) > known;
    let Some(applied) = news(node, known.is_none(), has_news).await? else {
        return Ok(Success::Done);
    };
    let state = &applied.state;
    // A backup's list lacks the names that only the keepers have.
    if state.is_recovering() {
        return Err(unavailable(replica.wait()));
    }
    let list = state.map.home_list();
    let sign = || list.sign(&node.config.head_key, &state.deployment).into();
    let document = (!list.homes.is_empty()).then(sign);
    Ok(Success::Homes(SignedHomes { number: list.number, document }))
}
