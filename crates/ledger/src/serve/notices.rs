//! Taking notices into the ledger, and switching to the next generation (K1, K4).

use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_protocol::{Chain, Generation, Notices};
use quietmeter_transport::Role;

use crate::node::Node;
use crate::raft::peers::{refused, unavailable};

/// The ledger's own chain, with its keys read out.
pub fn checked(node: &Node, state: &State) -> Result<Notices, Failure> {
    state.added.chain.verify(&node.config.deployment).map_err(unavailable)
}

/// Adds what `chain` has and the ledger lacks, and returns the whole. Everything in it is signed, so
/// it does not matter who offers it.
pub async fn offer(node: &Node, role: Role, chain: &Chain) -> Result<Chain, Failure> {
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
    current.state.chain_with(offered.chain(), offered.schedule()).map_err(refused)?;
    if !is_held(&current.state) {
        return Err(unavailable("the chain has changed"));
    }
    // The operator acts on the answer. Nodes only hand their copies in, and do so before they can start.
    if role == Role::Operator && *current.state.shown_chain() != *current.state.added.chain {
        replica.until_kept(current.state.added.keeping.facts).await?;
        return Ok(Chain::clone(&current.state.added.chain));
    }
    current.state.shown_chain().merged(chain).map_err(refused)
}

/// Has `generation` begin with the next epoch, unless it has a first epoch already. With `at_once`,
/// that epoch then begins.
pub async fn switch(node: &Node, generation: Generation, at_once: bool) -> Result<Chain, Failure> {
    let (replica, config) = (node.replica()?, &node.config);
    replica.hear_witnesses().await?;
    let mut current = replica.current().await?;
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
    replica.until_shown(current.state.added.keeping.facts).await?;
    if at_once && current.state.head().epoch < first {
        replica.propose(Change::Hurry(first)).await?;
        current = replica.current().await?;
        replica.until_shown(current.state.added.keeping.facts).await?;
        if current.state.head().epoch < first {
            return Err(unavailable("the epoch before the switch is not yet kept"));
        }
    }
    Ok(Chain::clone(&current.state.added.chain))
}
