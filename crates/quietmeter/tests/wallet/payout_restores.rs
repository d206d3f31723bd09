//! The operator's steps for payouts after a restore of the ledger without the keepers' lists.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::{Credit, NodeRole};

use super::payouts::{
    fails, operator, paying, redeem, restore_without_lists, start_restored, start_without_lists,
    withdraw,
};
use super::*;

const RESUME: [&str; 4] = ["payouts", "resume", "--redemptions", "0"];

async fn back_up(testbed: &Testbed) -> Result<String> {
    let file = testbed.scratch("ledger.backup").display().to_string();
    operator(testbed, &["backup", &file]).await.map(|_| file)
}

#[tokio::test]
async fn a_restore_undoes_no_stricter_setting_of_payouts() -> Result<()> {
    let mut testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let voucher = withdraw(&cli, "0.40", "r-1").await?;
    let backup = back_up(&testbed).await?;
    for (setting, refusal) in [
        (&["payouts", "off"][..], "payouts are off"),
        (&["payouts", "on", "--daily-limit", "0.10"], "limit"),
    ] {
        operator(&testbed, setting).await?;
        restore_without_lists(&mut testbed, &backup).await?;
        operator(&testbed, &RESUME).await?;
        fails(redeem(&testbed, &voucher).await, refusal);
    }
    Ok(())
}

#[tokio::test]
async fn a_replay_counts_a_repeated_voucher_once() -> Result<()> {
    let mut testbed = paying().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let (paid, voided) =
        (withdraw(&cli, "0.40", "r-1").await?, withdraw(&cli, "0.30", "r-2").await?);
    let (backup, file) = (back_up(&testbed).await?, testbed.scratch("vouchers.txt"));
    restore_without_lists(&mut testbed, &backup).await?;
    for (voucher, flags) in [(paid, &[][..]), (voided, &["--voids"])] {
        std::fs::write(&file, voucher.repeat(2))?;
        let replay = [&["payouts", "replay", file.to_str().unwrap()], flags].concat();
        let said = operator(&testbed, &replay).await?;
        assert!(said.starts_with("replayed 1 "), "{said}");
    }
    operator(&testbed, &["payouts", "resume", "--redemptions", "1", "--voids", "1"]).await?;
    Ok(())
}

#[tokio::test]
async fn unused_payouts_resume_without_a_rotation_however_old_the_key() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(4), lifetime: 4, ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    eventually("half a lifetime", async || Ok((testbed.head().await?.epoch > 2).then_some(())))
        .await?;
    let backup = back_up(&testbed).await?;
    restore_without_lists(&mut testbed, &backup).await?;
    let said = operator(&testbed, &RESUME).await?;
    assert!(said.contains("are off") && !said.contains("paused"), "{said}");
    let on = ["payouts", "on", "--daily-limit", "1"];
    fails(operator(&testbed, &on).await, "quietmeter rotate");
    operator(&testbed, &["rotate", "--now"]).await?;
    operator(&testbed, &on).await?;
    Ok(())
}

#[tokio::test]
async fn the_audit_does_not_count_a_payout_whose_void_a_restore_has_lost() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(4), lifetime: 6, ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    testbed.operator.open_payouts().await?;
    let (_, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    // An epoch may turn under any command.
    eventually("a payout", async || Ok(withdraw(&cli, "0.90", "r-1").await.ok())).await?;
    operator(&testbed, &["payouts", "off"]).await?;
    let backup = back_up(&testbed).await?;
    eventually("the void", async || {
        let _ = cli.run(&["renew"]).await;
        Ok((testbed.operator.ledger.voids().await?.by_age == 1).then_some(()))
    })
    .await?;
    restore_without_lists(&mut testbed, &backup).await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, 0);
    operator(&testbed, &RESUME).await?;
    assert_eq!(testbed.operator.audit().await?.paid_out, 0);
    Ok(())
}

#[tokio::test]
async fn a_failed_audit_outlasts_a_restore() -> Result<()> {
    let mut testbed = paying().await?;
    common::mint(&testbed).await?;
    let backup = back_up(&testbed).await?;
    fails(operator(&testbed, &["audit"]).await, "more was charged");
    start_restored(&mut testbed, &backup, &[NodeRole::Store]).await?;
    let until_it_shows = async |testbed: &Testbed, is_paused: bool| {
        let shows = async || {
            let said = testbed.operator.status().await.to_string();
            let is_it = said.contains("last audit") && said.contains("are paused") == is_paused;
            Ok(is_it.then_some(()))
        };
        eventually("status shows the failed audit", shows).await
    };
    until_it_shows(&testbed, false).await?;
    start_without_lists(&mut testbed, &backup).await?;
    until_it_shows(&testbed, true).await?;
    eventually("payouts resume", async || Ok(operator(&testbed, &RESUME).await.ok())).await?;
    until_it_shows(&testbed, false).await
}

#[tokio::test]
async fn a_rebuilt_directory_leaves_payouts_off_until_it_has_learnt_their_setting() -> Result<()> {
    let mut testbed = paying().await?;
    let (backup, directory) =
        (back_up(&testbed).await?, testbed.operator.cluster.directory.clone());
    let rebuild = || {
        std::fs::remove_dir_all(directory.join("operator"))?;
        quietmeter_deploy::Cluster::provision(&directory, None)
    };
    operator(&testbed, &["payouts", "off"]).await?;
    rebuild()?;
    restore_without_lists(&mut testbed, &backup).await?;
    let said = operator(&testbed, &RESUME).await?;
    assert!(said.contains("are off"), "{said}");

    operator(&testbed, &["payouts", "on", "--daily-limit", "1"]).await?;
    rebuild()?;
    std::fs::remove_file(backup)?;
    let backup = back_up(&testbed).await?;
    restore_without_lists(&mut testbed, &backup).await?;
    let said = operator(&testbed, &RESUME).await?;
    assert!(!said.contains("are off"), "{said}");
    Ok(())
}
