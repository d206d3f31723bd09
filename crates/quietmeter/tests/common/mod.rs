use anyhow::Result;
use quietmeter::local::{Program, Shape, Signal};
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{Testbed, eventually};

/// A cluster of the shipped binary's processes.
pub async fn start(shape: Shape) -> Testbed {
    let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    Testbed::start(program, shape).await.expect("the cluster starts")
}

/// One whose generations 0 and 1 had Groth16, in epochs 1 and 2. Their deposit codes can still be funded,
/// since short epochs turn only by [`step_to`].
#[allow(dead_code, reason = "not every suite needs it")]
pub async fn start_after_groth16(shape: Shape) -> Result<Testbed> {
    let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    let mut testbed = Testbed::found_before_notes(program, shape).await?;
    let gateways = testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Gateway);
    gateways.for_each(|it| it.kill());
    if testbed.operator.cluster.deployment.epoch_ms < 60_000 {
        quietmeter_lab::step_to(&testbed.operator, 0).await?;
    }
    // This is `rotate --now`, without its waits for the gateways.
    let quietmeter::operator::Operator { cluster, ledger, credentials } = testbed.operator.clone();
    let offline = quietmeter_deploy::Offline::open(&cluster.directory)?;
    let notices = cluster.release(&offline, 2, &<_>::default(), credentials.revoked())?;
    eventually("the ledger has notices", async || {
        Ok(ledger.offer_notices(notices.chain()).await.ok())
    })
    .await?;
    for generation in [1, 2] {
        let switch = async || Ok(ledger.switch(generation, true).await.ok());
        let notices = eventually("a switch", switch).await?.verify(&cluster.deployment)?;
        testbed.mint.learn(&notices)?;
    }
    start_gateways(&mut testbed).await.map(|()| testbed)
}

#[allow(dead_code, reason = "not every suite needs it")]
pub async fn start_gateways(testbed: &mut Testbed) -> Result<()> {
    let gateways = testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Gateway);
    gateways.into_iter().try_for_each(|it| it.start())?;
    testbed.until_serving().await?;
    until_gateways_are_current(testbed).await
}

/// As [`start`], with epochs that turn only by [`step_to`].
#[allow(dead_code, reason = "not every suite needs it")]
pub async fn start_stepped(shape: Shape) -> Result<Testbed> {
    let testbed = start(shape).await;
    step_to(&testbed, 0).await?;
    Ok(testbed)
}

/// Returns once the ledger, gateways and relays are in `epoch`, or in a later one. None turns by itself after that.
#[allow(dead_code, reason = "not every suite needs it")]
pub async fn step_to(testbed: &Testbed, epoch: quietmeter_protocol::Epoch) -> Result<()> {
    use quietmeter_protocol::{SignedHead, api::HEADS_PATH};
    let epoch = quietmeter_lab::step_to(&testbed.operator, epoch).await?;
    until_gateways_are_current(testbed).await?;
    let deployment = &testbed.operator.cluster.deployment;
    let verify = |bytes: &[u8]| SignedHead::verify(bytes, &deployment.id(), &deployment.head_key);
    for relay in testbed.urls(NodeRole::Relay) {
        eventually("a relay shows the epoch", async || {
            let heads = quietmeter::fetch::get(&format!("{relay}{HEADS_PATH}")).await?.into_body();
            let mut heads = heads.chunks(SignedHead::BYTES).flat_map(verify);
            Ok(heads.any(|it| it.head().epoch >= epoch).then_some(()))
        })
        .await?;
    }
    Ok(())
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

/// Freezes the ledger for `work`. Calls go on, and no epoch turns (S11), so a proof is not stale and no credit
/// expires however long it waits for a core. Deposits and payouts need the ledger.
#[allow(dead_code, reason = "not every suite needs it")]
pub async fn within_one_epoch<T>(
    testbed: &mut Testbed,
    work: impl AsyncFnOnce(&Testbed) -> Result<T>,
) -> Result<T> {
    let signal = |testbed: &mut Testbed, signal| {
        let ledger = testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Ledger);
        ledger.for_each(|process| process.signal(signal));
    };
    // A gateway that is behind would stay so.
    eventually("time stops with all gateways in one epoch", async || {
        signal(testbed, Signal::CONT);
        until_gateways_are_current(testbed).await?;
        signal(testbed, Signal::STOP);
        let mut epochs = Vec::new();
        for gateway in testbed.operator.cluster.topology.with_role(NodeRole::Gateway) {
            epochs.push(testbed.metric(&gateway.name, "quietmeter_gateway_epoch").await?);
        }
        Ok(epochs.iter().all(|it| *it == epochs[0]).then_some(()))
    })
    .await?;
    let outcome = work(testbed).await;
    signal(testbed, Signal::CONT);
    outcome
}

/// Fails the audit, by a charge that no deposit stands behind, written with a gateway's bundle.
#[allow(dead_code, reason = "not every suite needs it")]
pub async fn mint(testbed: &Testbed) -> Result<()> {
    use quietmeter_store_client::{ClaimOutcome, StoreClient};
    let bundle =
        quietmeter_deploy::Bundle::open(&testbed.operator.cluster.bundle_path("gateway-0"))?;
    let (credentials, store_key) = (bundle.credentials()?, *bundle.store_key()?);
    let maps = testbed.operator.ledger.watch_map().await;
    let store =
        StoreClient::start(quietmeter_store_client::Config { credentials, maps, store_key })?;
    let mut lane = testbed.lanes(1).await?.remove(0);
    let claim = testbed.spend(&mut lane, &quietmeter_lab::chat("minted")).await?.claim;
    let claim = quietmeter_protocol::Claim { reserve: "1500".parse()?, ..claim };
    let ClaimOutcome::Won(claimed) = store.claim(claim).await? else { panic!("it is fresh") };
    claimed.settle(claim.reserve).await?;
    Ok(())
}
