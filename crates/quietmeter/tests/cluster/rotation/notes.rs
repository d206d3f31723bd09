//! Rotations into and between generations of notes, with forged spends.

use std::time::Duration;

use anyhow::Result;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::{Credit, NodeRole};
use quietmeter_lab::{Testbed, chat, eventually};
use quietmeter_ledger_client::{IfExpired, Vouch};
use quietmeter_protocol::api::{Code, PAYOUT_PATH, REFUNDS_PATH};
use quietmeter_protocol::{
    Chain, Claim, Element, Epoch, Nullifier, PayoutReply, RefundReply, Voucher,
};

use super::{common, quietmeter};
use crate::restore::{back_up, lose_ledger, restore};

async fn paying_out() -> Result<Testbed> {
    let epoch = Duration::from_secs(1);
    let credit = Credit { epoch, lifetime: 600, ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    testbed.operator.open_payouts().await.map(|()| testbed)
}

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
    let mut testbed = paying_out().await?;
    let (operator, gateways) = (testbed.operator.clone(), testbed.gateways());
    let (told, untold, open) =
        tokio::try_join!(pay_out(&testbed), pay_out(&testbed), pay_out(&testbed))?;
    for (_, voucher) in [&told, &untold] {
        operator.ledger.void(voucher.clone(), IfExpired::Refuse).await??;
    }
    let asked_in = epochs_pass(&testbed, 3).await?;
    let first = returned_in(&gateways[0], &told.0).await?;
    assert!((asked_in - 1..testbed.head().await?.epoch).contains(&first));

    epochs_pass(&testbed, 2).await?;
    let last = operator.rotate(true).await?.first_epoch - 1;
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
async fn after_the_lists_are_lost_a_payout_returns_in_its_own_epoch_once_no_gateway_lags()
-> Result<()> {
    let mut testbed = paying_out().await?;
    let (operator, gateway) = (testbed.operator.clone(), testbed.gateways().remove(0));
    let (claim, voucher) = pay_out(&testbed).await?;
    operator.ledger.void(voucher, IfExpired::Refuse).await??;
    let gap_from_now = async || anyhow::Ok(testbed.head().await?.epoch.saturating_sub(2));
    let (earliest, backup, latest) =
        (gap_from_now().await?, back_up(&testbed)?, gap_from_now().await?);
    epochs_pass(&testbed, 3).await?;
    assert!(returned_in(&gateway, &claim).await? > claim.epoch);

    lose_ledger(&mut testbed)?;
    for store in testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Store) {
        store.kill();
        for slot in 0..2 {
            std::fs::remove_file(store.data_dir.join(format!("keeper-record-{slot}"))).ok();
        }
    }
    restore(&mut testbed, &backup, &[], &[])?;
    let vouch = async || Ok(operator.ledger.vouch_for_keepers(Vouch::Loss).await.ok());
    eventually("the ledger takes the vouching", vouch).await?;
    for name in ["gateway-0", "gateway-1"] {
        testbed.process(name).kill();
        testbed.process(name).start()?;
    }
    testbed.until_healthy().await?;
    let url = format!("{gateway}{REFUNDS_PATH}{}?epoch={}", claim.nullifier.0, claim.epoch);
    let ask = async || {
        Ok(fetch::refusal(&fetch::get(&url).await?)
            .or(Some(Code::AlreadySpent))
            .filter(|it| !it.retryable()))
    };
    assert_eq!(eventually("a final answer", ask).await?, Code::PaidOut);

    let resume = ["payouts", "resume", "--redemptions", "0", "--voids", "1"];
    testbed.process("gateway-1").kill();
    let refusal = quietmeter(&testbed, &resume).await.unwrap_err().to_string();
    assert!(refusal.contains("gateway-1 has not shown epoch"), "{refusal}");
    testbed.process("gateway-1").start()?;
    eventually("payouts resume", async || Ok(quietmeter(&testbed, &resume).await.ok())).await?;
    // The gap begins after the payout only if a slow machine took the backup epochs later. A backup
    // can be in an epoch that is not yet shown.
    let named = claim.epoch.max(earliest)..=claim.epoch.max(latest + 1);
    assert!(named.contains(&returned_in(&gateway, &claim).await?));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_refuses_to_start_before_notes_and_names_the_one_command_that_helps() -> Result<()>
{
    let credit = Credit { root_interval: Duration::from_millis(20), ..Credit::default() };
    let program = quietmeter::local::Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    let mut testbed =
        Testbed::found_before_notes(program, Shape { credit, ..Shape::default() }).await?;
    let mut lane = testbed.lanes(1).await?.remove(0);
    for gateway in testbed.processes.iter_mut().filter(|it| it.node.name.starts_with("gateway")) {
        let gateway = std::cell::RefCell::new(gateway);
        eventually("it exits", async || Ok(gateway.borrow_mut().has_exited().then_some(())))
            .await?;
        let said = gateway.borrow().last_log_line();
        assert!(said.contains("pays by Groth16") && said.contains("rotate --now"), "{said}");
    }

    let rotation = testbed.operator.rotate(true).await?;
    assert_eq!((rotation.generation, rotation.has_begun), (2, true));
    common::start_gateways(&mut testbed).await?;
    let (operator, gateway, body) = (&testbed.operator, &testbed.gateways()[0], &chat("hello"));
    let chain = operator.ledger.offer_notices(&Chain::default()).await?;
    testbed.mint.learn(&chain.verify(&operator.cluster.deployment)?)?;
    let spend = testbed.spend(&mut lane, body).await?;
    assert!(spend.proof.of_notes().is_some());
    let charge = lane.redeem(&testbed.mint, &testbed.settle(gateway, &spend, body).await?)?.charge;
    assert_eq!(operator.audit().await?.charged, charge.nanos().into());

    let announced = async || {
        testbed.lanes(1).await?;
        Ok(Some(testbed.head().await?).filter(|head| head.ahead > 0))
    };
    eventually("a checkpoint is announced", announced).await.map(drop)
}
