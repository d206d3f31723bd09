//! Payouts that meet a lost answer, a backup, a lie or a billing system that never pays.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::{Credit, NodeRole};
use quietmeter_protocol::api::{PAYOUT_PATH, REFUNDS_PATH};
use serde_json::json;

use super::payouts::{
    CENT, add_up, fails, operator, paying, redeem, restore_ledger, restore_ledger_restarting,
    restore_without_lists, withdraw,
};
use super::stand_in::{Act, StandIn, call_in, spend_in};
use super::*;

fn refusal(code: &str, retryable: bool) -> Bytes {
    json!({"error": {"code": code, "message": code, "retryable": retryable}}).to_string().into()
}

/// A cluster, and a wallet with $1 that calls it by way of a stand-in.
async fn behind_a_stand_in() -> Result<(Testbed, StandIn, Wallet, Cli)> {
    let testbed = paying().await?;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let cli = Cli(testbed.scratch("w"));
    Ok((testbed, stand_in, wallet, cli))
}

pub async fn figures(cli: &Cli, options: &[&str]) -> Result<[u64; 2]> {
    let shown: Value =
        serde_json::from_str(&cli.run(&[&["balance", "--json"], options].concat()).await?)?;
    Ok(["balance", "withdrawn"].map(|name| shown[name].as_u64().unwrap()))
}

pub async fn instead_of(cli: &Cli, amount: &str, new: &str, old: &str) -> Result<String> {
    cli.run(&["withdraw", amount, "--payee", new, "--instead-of", old]).await
}

pub fn backup_of(testbed: &Testbed, cli: &Cli, name: &str) -> Result<Cli> {
    copy(&cli.0, &testbed.scratch(name)).map(|()| Cli(testbed.scratch(name)))
}

pub async fn until_gateways_have_copied_one(testbed: &Testbed) -> Result<()> {
    for gateway in testbed.operator.cluster.topology.with_role(NodeRole::Gateway) {
        let copied =
            async || testbed.metric(&gateway.name, "quietmeter_gateway_copied_redemptions").await;
        eventually("the copy", async || Ok((copied().await.ok() == Some(1.0)).then_some(())))
            .await?;
    }
    Ok(())
}

pub fn kill_the_ledger(testbed: &mut Testbed) {
    let topology = testbed.operator.cluster.topology.clone();
    for node in topology.with_role(NodeRole::Ledger) {
        testbed.process(&node.name.to_string()).kill();
    }
}

/// The least deposit from which $1 can be withdrawn. Purses keep the price of some pages (F10).
pub fn just_enough() -> &'static str {
    "1.001"
}

/// Its epochs turn only by [`common::step_to`].
pub async fn stepped_with_a_lifetime_of(lifetime: u32) -> Result<Testbed> {
    let testbed = with_a_lifetime_of(lifetime).await?;
    common::step_to(&testbed, 0).await?;
    Ok(testbed)
}

async fn with_a_lifetime_of(lifetime: u32) -> Result<Testbed> {
    let credit = Credit { epoch: Duration::from_secs(4), lifetime, ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    testbed.operator.open_payouts().await?;
    Ok(testbed)
}

#[tokio::test]
async fn a_payout_that_is_refused_for_now_and_made_all_the_same_is_not_made_again() -> Result<()> {
    let (testbed, stand_in, wallet, cli) = behind_a_stand_in().await?;
    let stalled = |reply: &mut Response<Bytes>| {
        *reply = Response::builder().status(503).body(refusal("shard_unavailable", true)).unwrap();
    };
    stand_in.rule(move |request| match spend_in(request) {
        Some(_) if request.uri() == PAYOUT_PATH => Act::Alter(stalled),
        _ => Act::Pass,
    });
    fails(withdraw(&cli, "0.40", "r-1").await, "shard_unavailable");
    stand_in.rule(|_| Act::Pass);
    withdraw(&cli, "0.40", "r-1").await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, (40 * CENT).into());
    assert_eq!(figures(&cli, &[]).await?, [60 * CENT - fees_paid(&wallet).await?, 40 * CENT]);
    Ok(())
}

#[tokio::test]
async fn a_payout_keeps_every_reference_and_instead_of_never_makes_a_new_one() -> Result<()> {
    let (testbed, stand_in, _, cli) = behind_a_stand_in().await?;
    let first = withdraw(&cli, "0.20", "r-1").await?;
    fails(instead_of(&cli, "0.02", "r-2", "r-1").await, "is of $0.20");
    let mut refused = Some(Act::Reply(400, refusal("invalid_request", false)));
    stand_in.rule(move |it| {
        refused.take_if(|_| it.uri() == PAYOUT_PATH && spend_in(it).is_some()).unwrap_or(Act::Pass)
    });
    fails(instead_of(&cli, "0.20", "r-2", "r-1").await, "no voucher yet");
    assert_eq!(withdraw(&cli, "0.20", "r-1").await?, first);
    let second = instead_of(&cli, "0.20", "r-2", "r-1").await?;
    for (payee, voucher) in [("r-1", &first), ("r-2", &second)] {
        assert_eq!(&withdraw(&cli, "0.20", payee).await?, voucher);
    }
    assert_eq!(testbed.operator.audit().await?.paid_out, (20 * CENT).into());

    operator(&testbed, &["rotate", "--now"]).await?;
    until_gateways_are_current(&testbed).await?;
    fails(instead_of(&cli, "all", "r-3", "r-2").await, "there is no payout for r-2");
    assert_eq!(testbed.operator.audit().await?.paid_out, 0);
    Ok(())
}

#[tokio::test]
async fn a_repeat_that_leaves_out_instead_of_withdraws_nothing_more() -> Result<()> {
    let (testbed, stand_in, _, cli) = behind_a_stand_in().await?;
    let id = |text: &str| text.parse::<quietmeter_protocol::Voucher>().unwrap().id();
    let first = withdraw(&cli, "0.20", "r-1").await?;
    stand_in.rule(|_| Act::Reply(400, refusal("invalid_request", false)));
    for payee in ["r-2", "r-3"] {
        assert!(instead_of(&cli, "0.20", payee, "r-1").await.is_err());
    }
    stand_in.rule(|_| Act::Pass);
    fails(withdraw(&cli, "0.30", "r-2").await, "is of $0.20");
    assert_eq!(id(&withdraw(&cli, "0.20", "r-2").await?), id(&first));
    assert_eq!(testbed.operator.audit().await?.paid_out, (20 * CENT).into());

    operator(&testbed, &["payouts", "void", &first]).await?;
    assert_ne!(id(&withdraw(&cli, "0.30", "r-3").await?), id(&first));
    assert_eq!(testbed.operator.audit().await?.paid_out, (30 * CENT).into());
    Ok(())
}

#[tokio::test]
async fn a_restored_wallet_knows_which_payout_is_whose_redeemed_or_not() -> Result<()> {
    let (testbed, _stand_in, _, cli) = behind_a_stand_in().await?;
    cli.balance().await?;
    let restored = backup_of(&testbed, &cli, "backup")?;
    let mut vouchers = Vec::new();
    for payee in ["r-0", "r-1", "r-2", "r-3"] {
        vouchers.push(withdraw(&cli, "0.10", payee).await?);
    }
    redeem(&testbed, &vouchers[0]).await?;
    fails(withdraw(&restored, "0.10", "r-0").await, "redeemed already");
    for (payee, at) in [("r-2", 2), ("r-1", 1)] {
        assert_eq!(withdraw(&restored, "all", payee).await?, vouchers[at]);
    }
    assert_eq!(testbed.operator.audit().await?.paid_out, (40 * CENT).into());
    // Release 0.3.1 asked for this option here.
    restored.run(&["withdraw", "0.10", "--payee", "r-4", "--new"]).await?;
    assert_eq!(add_up(&testbed, &Wallet::open(&restored.0)?).await?, 50 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_restored_wallet_books_a_redeemed_payout_as_withdrawn() -> Result<()> {
    let (testbed, _stand_in, wallet, cli) = behind_a_stand_in().await?;
    cli.balance().await?;
    let restored = backup_of(&testbed, &cli, "backup")?;
    redeem(&testbed, &withdraw(&cli, "0.40", "r-1").await?).await?;
    assert_eq!(figures(&restored, &[]).await?, [60 * CENT - fees_paid(&wallet).await?, 40 * CENT]);
    Ok(())
}

#[tokio::test]
async fn a_false_paid_out_takes_no_lane_and_shows_no_other_ticket() -> Result<()> {
    let is_a_look = |request: &http::Request<Bytes>| request.uri().path().starts_with(REFUNDS_PATH);
    for in_a_look_up in [false, true] {
        // A wallet for each, since `balance` also asks about a ticket whose spend was refused, for any reason.
        let (testbed, stand_in, wallet, cli) = behind_a_stand_in().await?;
        fund(&testbed, &wallet, "2").await?;
        cli.call("first").await?;
        stand_in.take();
        let before = figures(&cli, &[]).await?;
        let usual = stand_in.take().iter().filter(|it| is_a_look(&it.request)).count();
        let mut lie = Some(Act::Reply(409, refusal("paid_out", false)));
        stand_in.take();
        stand_in.rule(move |request| {
            // The ticket that `balance` has shown is renewed first (F19).
            let is_it = if in_a_look_up { is_a_look(request) } else { call_in(request).is_some() };
            lie.take_if(|_| is_it).unwrap_or(Act::Pass)
        });
        match in_a_look_up {
            true => assert_eq!(figures(&cli, &[]).await?[1], 0),
            false => fails(cli.call("refused").await, "paid_out"),
        }
        let seen = stand_in.take().into_iter().filter(|it| is_a_look(&it.request));
        let shown = std::collections::BTreeSet::from_iter(
            seen.map(|it| it.request.uri().path().to_owned()),
        );
        assert!(shown.len() <= if in_a_look_up { usual } else { 1 }, "{shown:?}");
        // Purses take an answer that they cannot believe for none, so its spend stays open.
        let (open, fee) = if !in_a_look_up { (CENT, crate::FEE) } else { (0, 0) };
        assert_eq!(figures(&cli, &[]).await?, [before[0] - open - fee, 0]);
        assert_eq!(cli.balance().await?.1, open);
    }
    Ok(())
}

#[tokio::test]
async fn all_is_never_a_part_and_a_failure_names_its_cause() -> Result<()> {
    let (testbed, stand_in, wallet, cli) = behind_a_stand_in().await?;
    fund(&testbed, &wallet, "2").await?;
    cli.run(&["sign", CHAT, "--data", &chat("never sent")]).await?;
    for amount in ["all", "2.99"] {
        fails(withdraw(&cli, amount, "r-1").await, "reserved by spends");
    }
    stand_in.rule(|request| match request.uri().path().starts_with(REFUNDS_PATH) {
        true => Act::Reply(503, refusal("shard_unavailable", true)),
        false => Act::Pass,
    });
    fails(withdraw(&cli, "2.99", "r-1").await, "shard_unavailable");
    stand_in.rule(|_| Act::Pass);
    cli.run(&["cancel"]).await?;
    withdraw(&cli, "all", "r-1").await?;
    assert_eq!(add_up(&testbed, &wallet).await?, 299 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_withdrawal_that_meets_a_rotation_crosses_and_goes_on() -> Result<()> {
    let (testbed, stand_in, wallet, cli) = behind_a_stand_in().await?;
    let cents = 99;
    let amount = &format!("{}.{:02}", cents / 100, cents % 100);
    let is_a_payout = |it: &http::Request<Bytes>| it.uri() == PAYOUT_PATH && spend_in(it).is_some();
    let (frozen, mut is_frozen) = tokio::sync::watch::channel(false);
    stand_in.rule(move |request| match is_a_payout(request) && !frozen.send_replace(true) {
        true => Act::Freeze,
        false => Act::Pass,
    });
    let mut killed =
        cli.command(&["withdraw", amount, "--payee", "r-1"]).stderr(Stdio::null()).spawn()?;
    is_frozen.wait_for(|it| *it).await?;
    let is_saved = async || Ok((cli.balance().await?.1 > 0).then_some(()));
    eventually("the payout is begun", is_saved).await?;
    killed.kill().await?;
    fund(&testbed, &wallet, "1").await?;

    // The next offer is lost, and the switch comes while its repeats are refused for now.
    let (offered, mut has_offered) = tokio::sync::watch::channel(false);
    let (switched, has_switched) = tokio::sync::watch::channel(false);
    stand_in.rule(move |request| match spend_in(request) {
        Some(_) if !offered.send_replace(true) => Act::LoseRequest,
        Some(_) if !*has_switched.borrow() => Act::Reply(503, refusal("overloaded", true)),
        _ => Act::Pass,
    });
    let switch = async {
        has_offered.wait_for(|it| *it).await?;
        operator(&testbed, &["rotate", "--now"]).await?;
        until_gateways_are_current(&testbed).await?;
        anyhow::Ok(switched.send(true)?)
    };
    let (voucher, ()) = tokio::try_join!(withdraw(&cli, amount, "r-1"), switch)?;
    assert_eq!(redeem(&testbed, &voucher).await?["status"], "redeemed");
    assert_eq!(add_up(&testbed, &wallet).await?, cents * CENT);
    Ok(())
}

#[tokio::test]
async fn a_voided_voucher_returns_to_its_wallet_and_is_never_paid_even_after_a_restore()
-> Result<()> {
    let mut testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let (backup, voids) = (testbed.scratch("ledger.backup"), testbed.scratch("voided.txt"));
    let [backup, voids] = [&backup, &voids].map(|path| path.to_str().unwrap());
    let mut vouchers = Vec::new();
    for payee in ["r-1", "r-2"] {
        operator(&testbed, &["backup", backup]).await?;
        vouchers.push(withdraw(&cli, "0.90", payee).await?);
        operator(&testbed, &["payouts", "void", vouchers.last().unwrap()]).await?;
        assert_eq!(figures(&cli, &["--catch-up"]).await?[1], 0);
        assert_eq!(add_up(&testbed, &wallet).await?, 0);
    }
    let paid = withdraw(&cli, "0.90", "r-3").await?;
    redeem(&testbed, &paid).await?;
    fails(operator(&testbed, &["payouts", "void", &paid]).await, "cannot be voided");

    restore_without_lists(&mut testbed, backup).await?;
    let resume = ["payouts", "resume", "--redemptions", "1", "--voids", "2"];
    std::fs::write(voids, &paid)?;
    operator(&testbed, &["payouts", "replay", voids]).await?;
    fails(operator(&testbed, &resume[..4]).await, "knows of 1 voids");
    fails(operator(&testbed, &resume).await, "only 1 of billing's 2 voids");
    std::fs::write(voids, vouchers.concat())?;
    operator(&testbed, &["payouts", "replay", "--voids", voids]).await?;
    operator(&testbed, &resume).await?;
    for voucher in &vouchers {
        fails(redeem(&testbed, voucher).await, "lapsed");
    }
    assert_eq!(add_up(&testbed, &wallet).await?, 90 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_voucher_that_is_never_redeemed_comes_back_and_no_restore_lets_it_be_paid() -> Result<()>
{
    let mut testbed = with_a_lifetime_of(12).await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let backup = testbed.scratch("ledger.backup").to_str().unwrap().to_owned();
    operator(&testbed, &["backup", &backup]).await?;
    let voucher = withdraw(&cli, "0.90", "r-1").await?;
    let last = testbed.head().await?.epoch + 12;
    // Any command that does the upkeep will do, and may fail because an epoch has turned under it.
    loop {
        let shown = async { cli.run(&["renew"]).await.and(figures(&cli, &[]).await) };
        if shown.await.is_ok_and(|[balance, withdrawn]| balance > 99 * CENT && withdrawn == 0) {
            break;
        }
        ensure!(testbed.head().await?.epoch <= last, "the money has not come back");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    fails(redeem(&testbed, &voucher).await, "lapsed");
    assert_eq!(testbed.operator.audit().await?.paid_out, 0);

    restore_ledger(&mut testbed, &backup).await?;
    fails(redeem(&testbed, &voucher).await, "lapsed");
    restore_without_lists(&mut testbed, &backup).await?;
    let resume = ["payouts", "resume", "--redemptions", "0"];
    fails(operator(&testbed, &resume).await, "quietmeter rotate");
    operator(&testbed, &["rotate", "--now"]).await?;
    operator(&testbed, &resume).await?;
    fails(redeem(&testbed, &voucher).await, "lapsed");
    Ok(())
}

#[tokio::test]
async fn a_voucher_that_may_be_too_old_to_come_back_is_not_voided_unasked() -> Result<()> {
    let testbed = stepped_with_a_lifetime_of(4).await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let vouchers = [withdraw(&cli, "0.40", "r-1").await?, withdraw(&cli, "0.40", "r-2").await?];
    common::step_to(&testbed, testbed.head().await?.epoch + 5).await?;
    fails(operator(&testbed, &["payouts", "void", &vouchers[0]]).await, "destroy its money");
    assert_eq!(redeem(&testbed, &vouchers[0]).await?["status"], "redeemed");
    operator(&testbed, &["payouts", "void", &vouchers[1], "--even-if-expired"]).await?;
    assert!(operator(&testbed, &["payouts", "void", &vouchers[1]]).await?.starts_with("voided"));
    Ok(())
}

#[tokio::test]
async fn a_renewal_fails_if_it_cannot_take_back_a_payout_that_is_due() -> Result<()> {
    let mut testbed = stepped_with_a_lifetime_of(16).await?;
    let (_, cli) = (testbed.wallet("w", just_enough()).await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "1", "r-1").await?;
    common::step_to(&testbed, testbed.head().await?.epoch + 8).await?;
    kill_the_ledger(&mut testbed);
    fails(cli.run(&["renew"]).await, "$1.00 is not renewed yet");
    Ok(())
}

#[tokio::test]
async fn an_early_renewal_does_not_hide_the_deadline_of_a_payout() -> Result<()> {
    let testbed = stepped_with_a_lifetime_of(1000).await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "0.90", "r-1").await?;
    let made = testbed.head().await?.epoch;
    common::step_to(&testbed, made + 1).await?;
    let renewed =
        async || Ok(Some(cli.command(&["renew"]).output().await?).filter(|it| it.status.success()));
    let said = String::from_utf8(eventually("a renewal", renewed).await?.stderr)?;
    assert!(wallet.balance().await?.last_epoch < Some(made + 1000));
    for text in [said, cli.run(&["balance"]).await?] {
        assert!(text.contains("unless it is redeemed, or `renew` runs from"), "{text}");
    }
    Ok(())
}

#[tokio::test]
async fn a_payout_that_the_store_has_forgotten_comes_back_and_a_backup_learns_that() -> Result<()> {
    let testbed = with_a_lifetime_of(4).await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let mut vouchers = Vec::new();
    for (amount, payee) in [("0.60", "r-1"), ("0.30", "r-2")] {
        let made = async || Ok(withdraw(&cli, amount, payee).await.ok());
        vouchers.push(eventually("a payout", made).await?);
    }
    redeem(&testbed, &vouchers[1]).await?;
    let (backup, forgotten) =
        (backup_of(&testbed, &cli, "backup")?, testbed.head().await?.epoch + 7);
    eventually("the store has forgotten", async || {
        Ok((testbed.head().await?.epoch >= forgotten).then_some(()))
    })
    .await?;
    // An epoch may turn under any command.
    eventually("a renewal", async || Ok(cli.run(&["renew"]).await.ok())).await?;
    eventually("a paid call", async || Ok(cli.call("with the payout").await.ok())).await?;
    fails(redeem(&testbed, &vouchers[0]).await, "lapsed");
    assert_eq!(testbed.operator.audit().await?.paid_out, (30 * CENT).into());
    for copy in [&cli, &backup] {
        // It fails for the backup, whose last $0.10 is out of reach.
        let shown = copy.command(&["balance", "--json"]).output().await?.stdout;
        let shown: Value = serde_json::from_slice(&shown)?;
        assert_eq!([&shown["withdrawn"], &shown["withdrawn_in_doubt"]], [30 * CENT, 0]);
    }
    Ok(())
}

/// Where the ended generation's redemptions outlast the ledger.
#[derive(Clone, Copy, PartialEq)]
enum OnDisk {
    Nowhere,
    InALateBackup,
    AtStoreNodes,
}

/// Billing sends two redemptions and hears no answer. Only the first arrives. The key is then rotated, the
/// wallet takes both refund tickets, and the ledger is restored from before all that, or from a late backup.
async fn with_two_redemptions_in_doubt(on_disk: OnDisk) -> Result<(Testbed, Wallet, [String; 2])> {
    let mut testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let backup = testbed.scratch("ledger.backup").to_str().unwrap().to_owned();
    operator(&testbed, &["backup", &backup]).await?;
    let vouchers = [withdraw(&cli, "0.40", "r-1").await?, withdraw(&cli, "0.20", "r-2").await?];
    redeem(&testbed, &vouchers[0]).await?;
    operator(&testbed, &["rotate", "--now"]).await?;
    until_gateways_are_current(&testbed).await?;
    if on_disk == OnDisk::InALateBackup {
        operator(&testbed, &["backup", &backup]).await?;
    }
    cli.call("under the new key").await?;
    if on_disk == OnDisk::AtStoreNodes {
        restore_ledger_restarting(&mut testbed, &backup, &[NodeRole::Store, NodeRole::Gateway])
            .await?;
    } else {
        restore_without_lists(&mut testbed, &backup).await?;
    }
    until_gateways_are_current(&testbed).await?;
    Ok((testbed, wallet, vouchers))
}

/// Billing replays both vouchers, as it must. Only the one that had arrived may be paid.
async fn replay_both(
    testbed: &Testbed,
    wallet: &Wallet,
    vouchers: &[String; 2],
    cause: &str,
) -> Result<()> {
    let sent = testbed.scratch("sent.txt");
    std::fs::write(&sent, vouchers.concat())?;
    let replayed = operator(testbed, &["payouts", "replay", sent.to_str().unwrap()]).await;
    fails(replayed, &format!("line 2 of {} was not taken: {cause}", sent.display()));
    operator(testbed, &["payouts", "resume", "--redemptions", "1"]).await?;
    assert_eq!(redeem(testbed, &vouchers[0]).await?["status"], "already_redeemed");
    fails(redeem(testbed, &vouchers[1]).await, "lapsed");
    assert_eq!(add_up(testbed, wallet).await?, 40 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_backup_from_after_a_switch_keeps_a_refunded_voucher_from_being_replayed() -> Result<()> {
    let (testbed, wallet, vouchers) = with_two_redemptions_in_doubt(OnDisk::InALateBackup).await?;
    replay_both(&testbed, &wallet, &vouchers, "this voucher has lapsed").await
}

#[tokio::test]
async fn store_nodes_keep_a_refunded_voucher_from_being_replayed() -> Result<()> {
    let (testbed, wallet, vouchers) = with_two_redemptions_in_doubt(OnDisk::AtStoreNodes).await?;
    // The ledger keeps no list of lapses (W12).
    replay_both(&testbed, &wallet, &vouchers, "the ledger awaits no replay").await
}

#[tokio::test]
async fn with_every_list_lost_a_voucher_that_may_have_been_refunded_is_held_in_doubt() -> Result<()>
{
    let (testbed, wallet, [arrived, refunded]) =
        with_two_redemptions_in_doubt(OnDisk::Nowhere).await?;
    let sent = testbed.scratch("sent.txt");
    let replay = async |voucher: &str, flags: &[&str]| {
        std::fs::write(&sent, voucher)?;
        operator(&testbed, &[&["payouts", "replay", sent.to_str().unwrap()], flags].concat()).await
    };
    for voucher in [&arrived, &refunded] {
        fails(replay(voucher, &[]).await, "may have had this payout back");
        fails(redeem(&testbed, voucher).await, "paused");
    }
    fails(operator(&testbed, &["payouts", "resume", "--redemptions", "0"]).await, "in doubt");
    assert!(replay(&arrived, &["--confirmed"]).await?.contains("lacked 1"));
    replay(&refunded, &["--voids"]).await?;
    operator(&testbed, &["payouts", "resume", "--redemptions", "1", "--voids", "1"]).await?;
    assert_eq!(redeem(&testbed, &arrived).await?["status"], "already_redeemed");
    fails(redeem(&testbed, &refunded).await, "lapsed");
    assert_eq!(add_up(&testbed, &wallet).await?, 40 * CENT);
    Ok(())
}

#[tokio::test]
async fn a_wallet_with_a_payout_catches_up_and_pays_while_the_ledger_is_down() -> Result<()> {
    let mut testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    cli.balance().await?;
    let restored = backup_of(&testbed, &cli, "backup")?;
    redeem(&testbed, &withdraw(&cli, "0.40", "r-1").await?).await?;
    kill_the_ledger(&mut testbed);
    for copy in [&cli, &restored] {
        assert_eq!(figures(copy, &["--catch-up"]).await?[1], 40 * CENT);
        copy.call("without the ledger").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_wallet_whose_payouts_were_redeemed_or_lapsed_crosses_while_the_ledger_is_down()
-> Result<()> {
    let mut testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    withdraw(&cli, "0.20", "never redeemed").await?;
    redeem(&testbed, &withdraw(&cli, "0.40", "r-1").await?).await?;
    operator(&testbed, &["rotate", "--now"]).await?;
    until_gateways_are_current(&testbed).await?;
    until_gateways_have_copied_one(&testbed).await?;
    kill_the_ledger(&mut testbed);
    cli.call("under the new key, and without the ledger").await?;
    assert_eq!(figures(&cli, &[]).await?[1], 40 * CENT);
    Ok(())
}
