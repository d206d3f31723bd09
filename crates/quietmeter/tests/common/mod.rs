use anyhow::Result;
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{Testbed, eventually};

/// A cluster of the shipped binary's processes.
pub async fn start(shape: Shape) -> Testbed {
    let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    Testbed::start(program, shape).await.expect("the cluster starts")
}

/// Waits until every gateway has the ledger's root and epoch. A deposit returns once the ledger has
/// its root, and a gateway may take 3 s more (promise 3).
#[allow(dead_code, reason = "not every suite needs it")]
pub async fn until_gateways_are_current(testbed: &Testbed) -> Result<()> {
    let head = testbed.head().await?;
    for gateway in testbed.operator.cluster.topology.with_role(NodeRole::Gateway) {
        for (gauge, wanted) in [("root_height", head.height as f64), ("epoch", head.epoch.into())] {
            let gauge = format!("quietmeter_gateway_{gauge}");
            // A gateway is ready a moment before it first sets its gauges.
            let shown = async || testbed.metric(&gateway.name, &gauge).await.ok();
            let reached = async || Ok((shown().await >= Some(wanted)).then_some(()));
            eventually(&format!("{} shows {gauge} {wanted}", gateway.name), reached).await?;
        }
    }
    Ok(())
}
