//! Taking notices into the ledger, and switching to the next generation (K1, K4).

use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_protocol::{Chain, Generation, Notices};

use crate::node::Node;
use crate::raft::peers::{refused, unavailable};

/// The ledger's own chain, with its keys read out.
pub fn checked(node: &Node, state: &State) -> Result<Notices, Failure> {
    state.added.chain.verify(&node.config.deployment).map_err(unavailable)
}

/// Adds what `chain` has and the ledger lacks, and returns the whole. Everything in it is signed, so
/// it does not matter who offers it.
pub async fn offer(node: &Node, chain: &Chain) -> Result<Chain, Failure> {
    let offered = chain.verify(&node.config.deployment);
    let offered = offered.map_err(|cause| refused(format!("the notices are refused: {cause}")))?;
    let replica = node.replica()?;
    let mut current = replica.current().await?;
    current.state.chain_with(offered.chain(), offered.schedule()).map_err(refused)?;
    let is_held = |state: &State| !chain.extent().exceeds(state.added.chain.extent());
    if !is_held(&current.state) {
        replica.propose(Change::notices(&offered)).await?;
        current = replica.current().await?;
    }
    let whole = current.state.chain_with(offered.chain(), offered.schedule()).map_err(refused)?;
    is_held(&current.state).then_some(whole).ok_or_else(|| unavailable("the chain has changed"))
}

/// Has `generation` begin with the next epoch, unless it has a first epoch already. With `at_once`,
/// that epoch then begins.
pub async fn switch(node: &Node, generation: Generation, at_once: bool) -> Result<Chain, Failure> {
    let (replica, config) = (node.replica()?, &node.config);
    let mut current = replica.current().await?;
    if current.state.map.awaits_nodes() {
        return Err(unavailable(
            "the restored ledger waits for the store nodes to tell the notices",
        ));
    }
    let notices = checked(node, &current.state)?;
    if notices.schedule().first_epoch(generation).is_none() {
        if generation != current.state.generation() + 1 || notices.announced() < generation {
            return Err(refused(format!(
                "generation {generation} is not the next that is announced"
            )));
        }
        // If the epoch turns first, the log refuses this switch, and nobody is ever shown it.
        let next = current.state.head().epoch + 1;
        let switched =
            notices.switch(&config.deployment, &config.head_key, next).map_err(refused)?;
        replica.propose(Change::notices(&switched)).await?;
        current = replica.current().await?;
    }
    let first = current.state.added.schedule.first_epoch(generation);
    let first = first.ok_or_else(|| unavailable("the epoch turned meanwhile"))?;
    if at_once && current.state.head().epoch < first {
        replica.propose(Change::Hurry(first)).await?;
    }
    Ok(Chain::clone(&current.state.added.chain))
}
