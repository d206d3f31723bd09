//! Rotations into and between generations of notes, with forged spends.

use std::time::Duration;

use anyhow::Result;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::{Credit, NodeRole};
use quietmeter_lab::{Testbed, chat, eventually};
use quietmeter_ledger_client::IfExpired;
use quietmeter_protocol::api::{PAYOUT_PATH, REFUNDS_PATH};
use quietmeter_protocol::{
    Chain, Claim, Element, Epoch, Nullifier, PayoutReply, RefundReply, Scheme, Voucher,
};

use super::common;

async fn pay_out(testbed: &Testbed) -> Result<(Claim, Voucher)> {
    let (url, body) = (format!("{}{PAYOUT_PATH}", testbed.gateways()[0]), r#"{"payee":"a"}"#);
    eventually("a payout is made", async || {
        let (head, seed) = (testbed.head().await?, Element::truncating(rand::random()));
        let (epoch, floor, reserve) = (head.epoch, head.epoch - 1, "1".parse()?);
        let seeds =
            Claim { nullifier: Nullifier(seed), salt: 1, state: seed, reserve, epoch, floor };
        let spend = testbed.mint.spend(seeds, &head, PAYOUT_PATH, body.as_bytes());
        let reply = serde_json::from_slice(fetch::pay(&url, &spend, body).await?.body());
        Ok(reply.ok().map(|PayoutReply { voucher, .. }| (spend.claim, voucher)))
    })
    .await
}

/// The epoch that a gateway's ticket for a closed payout names.
async fn returned_in(gateway: &str, claim: &Claim) -> Result<Epoch> {
    let url = format!("{gateway}{REFUNDS_PATH}{}?epoch={}", claim.nullifier.0, claim.epoch);
    let ask = async || Ok(serde_json::from_slice(fetch::get(&url).await?.body()).ok());
    let RefundReply { refund_ticket, proved_in, .. } = eventually("it has a ticket", ask).await?;
    assert_eq!((refund_ticket.refund.amount, proved_in), (claim.reserve, Some(claim.epoch)));
    Ok(refund_ticket.refund.epoch)
}

async fn epochs_pass(testbed: &Testbed, count: Epoch) -> Result<Epoch> {
    let wanted = testbed.head().await?.epoch + count;
    let reached = async || Ok(Some(testbed.head().await?.epoch).filter(|it| *it >= wanted));
    eventually("epochs pass", reached).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_returned_payout_names_one_epoch_at_every_gateway_with_or_without_the_ledger()
-> Result<()> {
    let (epoch, scheme) = (Duration::from_secs(1), Scheme::Notes);
    let credit = Credit { epoch, lifetime: 600, scheme, ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let (operator, gateways) = (testbed.operator.clone(), testbed.gateways());
    operator.open_payouts().await?;
    let (told, untold, open) =
        tokio::try_join!(pay_out(&testbed), pay_out(&testbed), pay_out(&testbed))?;
    for (_, voucher) in [&told, &untold] {
        operator.ledger.void(voucher.clone(), IfExpired::Refuse).await??;
    }
    let asked_in = epochs_pass(&testbed, 3).await?;
    let first = returned_in(&gateways[0], &told.0).await?;
    assert!((asked_in - 1..testbed.head().await?.epoch).contains(&first));

    epochs_pass(&testbed, 2).await?;
    let last = operator.rotate_servers(true).await?.first_epoch - 1;
    for name in ["gateway-0", "gateway-1"] {
        let copied =
            async || Ok(testbed.metric(name, "quietmeter_gateway_copied_redemptions").await.ok());
        eventually("the gateway has its copy", copied).await?;
    }
    let ledger = Vec::from_iter(operator.cluster.topology.with_role(NodeRole::Ledger));
    ledger.iter().for_each(|node| testbed.process(&node.name).kill());
    let all = async |gateway: &str| {
        tokio::try_join!(
            returned_in(gateway, &told.0),
            returned_in(gateway, &untold.0),
            returned_in(gateway, &open.0)
        )
    };
    assert_eq!(all(&gateways[1]).await?, (first, last, last));
    ledger.iter().try_for_each(|node| testbed.process(&node.name).start())?;
    testbed.until_healthy().await?;
    assert_eq!(all(&gateways[0]).await?, (first, last, last));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_rotations_take_a_cluster_to_notes_and_its_earlier_spends_keep_their_tickets()
-> Result<()> {
    let credit = Credit { root_interval: Duration::from_millis(20), ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    testbed.operator.cluster.topology.credit.scheme = Scheme::Notes;
    let (operator, gateway, body) = (&testbed.operator, &testbed.gateways()[0], &chat("hello"));
    let (mut lane, mut served) = (testbed.lanes(1).await?.remove(0), Vec::new());
    for generation in 0..3 {
        if generation > 0 {
            operator.rotate_servers(true).await?.check()?;
            let chain = operator.ledger.offer_notices(&Chain::default()).await?;
            testbed.mint.learn(&chain.verify(&operator.cluster.deployment)?)?;
        }
        let spend = testbed.spend(&mut lane, body).await?;
        assert_eq!(spend.proof.of_notes().is_some(), generation == 2);
        let ticket = testbed.settle(gateway, &spend, body).await?;
        let charge = lane.redeem(&testbed.mint, &ticket)?.charge;
        served.push((spend, ticket, u128::from(charge.nanos())));
    }
    for (spend, ticket, _) in &served {
        assert_eq!(testbed.settle(gateway, spend, body).await?, *ticket);
    }
    assert_eq!(operator.audit().await?.charged, served.iter().map(|it| it.2).sum());

    let announced = async || {
        testbed.lanes(1).await?;
        Ok(Some(testbed.head().await?).filter(|head| head.ahead > 0))
    };
    eventually("a checkpoint is announced", announced).await.map(drop)
}
