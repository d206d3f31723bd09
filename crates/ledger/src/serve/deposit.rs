//! Deposits and checks of codes, for billing and the operator alike.

use quietmeter_credit::tree::Leaf;
use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_client::{CodeState, Deposit, DepositRefusal, Receipt};
use quietmeter_ledger_core::deposit::{Order, Payment};
use quietmeter_ledger_core::state::{Change, Offer, Outcome, State};
use quietmeter_protocol::{DepositCode, Money};

use crate::disk::Reading;
use crate::node::Node;
use crate::raft::peers::{mismatch, refused, unavailable};

/// Returns once the deposits are committed, which is before a root holds them.
pub async fn deposit(
    node: &Node,
    orders: &[Order],
) -> Result<Vec<Result<Receipt, DepositRefusal>>, Failure> {
    if orders.len() > BATCH {
        return Err(refused(format!("one message holds at most {BATCH} deposits")));
    }
    knows_epoch(&node.replica()?.applied().state)?;
    let refusals = screen(node, orders).await?;
    let applied = node.replica()?.applied();
    let offer = |Order { deposit: Deposit { code, amount }, payment }: &Order| {
        let leaf = Leaf { commitment: code.commitment, amount: *amount };
        (Offer { leaf, opened: applied.state.life_begins(code.opened) }, *payment)
    };
    let passed = orders.iter().zip(&refusals).filter(|(_, refusal)| refusal.is_none());
    let change = Change::deposit(passed.map(|(order, _)| offer(order)).collect());
    let Outcome::Deposits(outcomes) = node.replica()?.propose(change).await? else {
        return Err(mismatch());
    };
    let mut outcomes = outcomes.into_iter();
    let outcome = |refusal: Option<_>| refusal.map(Err).or_else(|| outcomes.next());
    refusals.into_iter().map(outcome).collect::<Option<_>>().ok_or_else(mismatch)
}

/// Returns once this node knows every revocation that `quietmeter revoke` has confirmed, so that a node
/// which was frozen or cut off takes no deposit on an old list (K2).
pub async fn learn_revocations(node: &Node) -> Result<(), Failure> {
    // Links carry revocations ahead of the answers that make up this majority.
    let current = node.replica()?.current().await?;
    match current.state.map.is_restoring() && node.heard.list().is_empty() {
        true => {
            Err(unavailable("the restored ledger waits for a store node to tell what is revoked"))
        }
        false => Ok(()),
    }
}

/// In a backup's epoch, good codes would be refused for good and wallets would be turned away.
pub fn knows_epoch(state: &State) -> Result<(), Failure> {
    match state.map.awaits_epoch() {
        true => Err(unavailable("the restored ledger waits for the store nodes to tell the epoch")),
        false => Ok(()),
    }
}

/// Why each order must stay out of the log, if it must. The limits on amounts are settings, in which
/// nodes can differ, so the replicated rules cannot apply them.
async fn screen(node: &Node, orders: &[Order]) -> Result<Vec<Option<DepositRefusal>>, Failure> {
    let replica = node.replica()?;
    let deployment = replica.applied().state.deployment;
    let (min, max) = node.config.deposits.clone().into_inner();
    let has_notes = replica.applied().state.now().has_notes;
    let max =
        max.min(if has_notes { Money::LARGEST_DEPOSIT_OF_NOTES } else { Money::LARGEST_DEPOSIT });
    let refusal = |&Order { deposit: Deposit { code, amount }, .. }| match amount {
        _ if !code.is_for(&deployment) => Some(DepositRefusal::OtherDeployment),
        Money::ZERO => None,
        _ if amount < min => Some(DepositRefusal::TooSmall { amount, min }),
        _ if amount > max => Some(DepositRefusal::TooLarge { amount, max }),
        _ => None,
    };
    let mut refusals: Vec<_> = orders.iter().map(refusal).collect();
    if refusals.iter().all(Option::is_none) {
        return Ok(refusals);
    }
    // What is known of the code comes first: a repeat gets its answer, though the limits have changed.
    let (current, orders) = (replica.current().await?, orders.to_vec());
    let read = move |disk: &Reading| {
        let tree = disk.tree()?;
        for (Order { deposit: Deposit { code, .. }, payment }, refusal) in
            orders.iter().zip(&mut refusals)
        {
            if refusal.is_some() && code.is_for(&deployment) {
                match current.state.code_state(&code.commitment, code.opened, *payment, &tree)? {
                    CodeState::Funded { .. } => *refusal = None,
                    CodeState::Unusable(cause) => *refusal = Some(cause),
                    CodeState::Usable { .. } => {}
                }
            }
        }
        Ok(refusals)
    };
    node.disk.read(read).await.map_err(unavailable)
}

/// Whether `code` is funded, or could be with `payment`.
pub async fn check_code(
    node: &Node,
    code: DepositCode,
    payment: Option<Payment>,
) -> Result<CodeState, Failure> {
    let current = node.replica()?.agreed().await?;
    knows_epoch(&current.state)?;
    current.state.wait_for_rotation().map_or(Ok(()), |wait| Err(unavailable(wait)))?;
    if !code.is_for(&current.state.deployment) {
        return Ok(CodeState::Unusable(DepositRefusal::OtherDeployment));
    }
    let read = move |disk: &Reading| {
        current.state.code_state(&code.commitment, code.opened, payment, &disk.tree()?)
    };
    node.disk.read(read).await.map_err(unavailable)
}
