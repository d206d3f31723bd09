//! Epochs on command, so that no test races the calendar.

use std::time::Duration;

use anyhow::Result;
use quietmeter::operator::Operator;
use quietmeter_ledger_client::message::Request;
use quietmeter_protocol::Epoch;

/// Stops the cluster's epochs for good, and then begins each up to `epoch`, at their usual pace. Returns the
/// ledger's epoch, which gateways learn a moment later. Only epochs of under a minute can be stepped.
pub async fn step_to(operator: &Operator, epoch: Epoch) -> Result<Epoch> {
    let ledger = &operator.ledger;
    ledger.call(&Request::Step(0)).await?;
    let now = ledger.head().await?.epoch;
    for next in now + 1..=epoch {
        // Quicker steps would outrun the sealing keys, which relays let change only so often.
        tokio::time::sleep(Duration::from_millis(operator.cluster.deployment.epoch_ms)).await;
        ledger.call(&Request::Step(next)).await?;
    }
    Ok(now.max(epoch))
}
