//! Payouts from end to end: a voucher is paid once, a served call never, and the books add up.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::{Cluster, NodeRole};
use quietmeter_lab::Billing;
use quietmeter_protocol::Voucher;
use serde_json::json;

use super::*;

pub const CENT: u64 = DOLLAR / 100;

/// Only the current generation's money can be withdrawn.
pub async fn assert_withdraws_all(testbed: &Testbed, dir: &Path, expected: &str) -> Result<()> {
    let (wallet, payee) = (Wallet::open(dir)?, "all".parse()?);
    testbed.operator.open_payouts().await?;
    let all = eventually("a payout", async || Ok(wallet.withdraw(None, &payee).await.ok())).await?;
    assert_eq!(all.amount(), expected.parse()?);
    add_up(testbed, &wallet).await.map(drop)
}

pub async fn paying() -> Result<Testbed> {
    let testbed = common::start(Shape::default()).await;
    testbed.operator.open_payouts().await?;
    Ok(testbed)
}

/// What an operator's command printed on stdout, or its stderr as the error.
pub async fn operator(testbed: &Testbed, words: &[&str]) -> Result<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    let output = command.args(words).arg("--cluster").arg(testbed.directory()).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

pub async fn redeem(testbed: &Testbed, voucher: &str) -> Result<Value> {
    Ok(serde_json::from_str(&operator(testbed, &["redeem", voucher, "--json"]).await?)?)
}

pub async fn withdraw(cli: &Cli, amount: &str, payee: &str) -> Result<String> {
    cli.run(&["withdraw", amount, "--payee", payee]).await
}

#[track_caller]
pub fn fails(outcome: Result<impl std::fmt::Debug>, cause: &str) {
    let said = outcome.unwrap_err().to_string();
    assert!(said.contains(cause), "{said}");
}

/// Checks the audit against the wallet's balance and history, and returns what was paid out.
pub async fn add_up(testbed: &Testbed, wallet: &Wallet) -> Result<u64> {
    let (balance, audit) = (wallet.balance().await?, testbed.operator.audit().await?);
    audit.check()?;
    assert_eq!((balance.pending, u128::from(balance.withdrawn)), (0, audit.paid_out));
    let days = |sum: fn(&_) -> u128| audit.epochs.values().map(sum).sum::<u128>();
    assert_eq!(days(|it| it.paid_out) - days(|it| it.returned), audit.paid_out);
    let held = u128::from(balance.balance + balance.expired);
    assert_eq!(held + audit.charged + audit.paid_out, audit.deposited);
    let net = wallet.history().await?.into_iter().map(|entry| match entry.event {
        Event::Deposit | Event::Lapsed { .. } => i128::from(entry.amount),
        _ => -i128::from(entry.amount),
    });
    assert_eq!(net.sum::<i128>(), held as i128);
    Ok(balance.withdrawn)
}

/// As [`restore_ledger`], where every keeper's list is lost too, and the operator vouches for that.
pub async fn restore_without_lists(testbed: &mut Testbed, backup: &str) -> Result<()> {
    start_without_lists(testbed, backup).await?;
    testbed.until_healthy().await?;
    // No gateway has outlasted the ledger, so none can show it what it lacks.
    let said = operator(testbed, &["status"]).await?;
    assert!(said.contains("the newest deposits may be missing"), "{said}");
    Ok(())
}

/// The same, with no wait for the cluster's health.
pub async fn start_without_lists(testbed: &mut Testbed, backup: &str) -> Result<()> {
    for store in testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Store) {
        store.kill();
        (0..2).for_each(|slot| {
            _ = std::fs::remove_file(store.data_dir.join(format!("keeper-record-{slot}")))
        });
    }
    start_restored(testbed, backup, &[NodeRole::Store, NodeRole::Gateway]).await?;
    let vouch = async || Ok(operator(testbed, &["keepers", "vouch", "--accept-loss"]).await.ok());
    assert!(
        eventually("the ledger takes the vouching", vouch).await?.contains("Payouts are paused")
    );
    Ok(())
}

/// Loses every disk of the ledger, and restores it from `backup`.
pub async fn restore_ledger(testbed: &mut Testbed, backup: &str) -> Result<()> {
    restore_ledger_restarting(testbed, backup, &[NodeRole::Store]).await
}

/// The same, where the nodes of `roles` restart before the restored ledger runs.
pub async fn restore_ledger_restarting(
    testbed: &mut Testbed,
    backup: &str,
    roles: &[NodeRole],
) -> Result<()> {
    start_restored(testbed, backup, roles).await?;
    testbed.until_healthy().await?;
    Ok(())
}

/// The same, with no wait for the cluster's health.
pub async fn start_restored(testbed: &mut Testbed, backup: &str, roles: &[NodeRole]) -> Result<()> {
    let topology = testbed.operator.cluster.topology.clone();
    let names =
        |role: &NodeRole| Vec::from_iter(topology.with_role(*role).map(|it| it.name.to_string()));
    let (ledgers, others) =
        (names(&NodeRole::Ledger), Vec::from_iter(roles.iter().flat_map(names)));
    for name in &ledgers {
        testbed.process(name).kill();
        std::fs::remove_dir_all(&testbed.process(name).data_dir)?;
    }
    let mut restore = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    restore
        .args(["restore", backup, "--bundle"])
        .arg(testbed.operator.cluster.bundle_path(&ledgers[0]));
    restore.arg("--topology").arg(Cluster::topology_path(testbed.directory()));
    let restored =
        restore.arg("--data").arg(&testbed.process(&ledgers[0]).data_dir).output().await?;
    assert!(restored.status.success(), "{restored:?}");
    for name in others.iter().chain(&ledgers) {
        testbed.process(name).kill();
        testbed.process(name).start()?;
    }
    Ok(())
}

#[tokio::test]
async fn a_voucher_is_paid_once_and_all_that_is_left_can_be_withdrawn() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "5").await?, Cli(testbed.scratch("w")));
    fails(withdraw(&cli, "1", "r-1").await, "payouts are off");
    let entry = PAGE;
    assert_eq!(wallet.balance().await?.balance, 5 * DOLLAR - entry, "no fee was wasted");
    operator(&testbed, &["payouts", "on", "--daily-limit", "6"]).await?;
    pay(&wallet, "hello").await?;
    for (amount, cause) in [("0.015", "whole cents"), ("5", "cannot withdraw"), ("7", "at most $6")]
    {
        fails(withdraw(&cli, amount, "r-1").await, cause);
    }

    let first = withdraw(&cli, "$1.25", "r-1").await?;
    assert_eq!((first.lines().count(), &withdraw(&cli, "all", "r-1").await?), (1, &first));
    fails(withdraw(&cli, "2", "r-1").await, "is of $1.25");
    let second = cli.run(&["withdraw", "1.25", "--payee", "r-2", "--instead-of", "r-1"]).await?;
    assert!(operator(&testbed, &["redeem", "--check", &second]).await?.starts_with("redeemable"));
    for status in ["redeemed", "already_redeemed"] {
        let expected = json!({"status": status, "nano_dollars": 125 * CENT, "payee": "r-2"});
        assert_eq!(redeem(&testbed, &second).await?, expected);
    }
    fails(redeem(&testbed, &first).await, "for another payee");
    assert_eq!(add_up(&testbed, &wallet).await?, 125 * CENT);

    pay(&wallet, "again").await?;
    fund(&testbed, &wallet, "2").await?;
    let rest = withdraw(&cli, "all", "r-3").await?;
    assert!(wallet.balance().await?.balance < CENT + FEE);
    assert_eq!(add_up(&testbed, &wallet).await?, 699 * CENT);
    let billing = Billing::at(&testbed.operator.cluster, "ledger-1")?;
    let ask = async |voucher: &str| {
        let body = json!({ "voucher": voucher }).to_string();
        anyhow::Ok(billing.post("/v1/vouchers/redeem", body).await?.1)
    };
    assert_eq!(ask(&rest).await?["reason"], "daily_limit");
    assert_eq!(ask(&rest[1..]).await?["reason"], "invalid_voucher");
    operator(&testbed, &["payouts", "on", "--daily-limit", "7"]).await?;
    assert_eq!(
        ask(&rest).await?,
        json!({"status": "redeemed", "nano_dollars": 574 * CENT, "payee": "r-3"})
    );
    let audit = testbed.operator.audit().await?;
    assert_eq!(audit.redeemed, audit.paid_out);
    let began = humantime::parse_rfc3339(audit.epochs[&1].start.as_ref().context("no date")?)?;
    assert!(began.elapsed()? < Duration::from_mins(30));
    Ok(())
}

#[tokio::test]
async fn a_wallet_that_is_killed_at_any_moment_or_restored_gets_the_same_voucher() -> Result<()> {
    let testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "5").await?, Cli(testbed.scratch("w")));
    let started = std::time::Instant::now();
    withdraw(&cli, "0.01", "whole").await?;
    let whole = started.elapsed();
    for round in 0..12 {
        let payee = format!("r-{round}");
        let mut command = cli.command(&["withdraw", "0.10", "--payee", &payee]);
        let mut killed = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        // This picks the moment of the crash, and any will do.
        _ = tokio::time::timeout(whole * (6 + round) / 16, killed.wait()).await;
        killed.kill().await?;
        let voucher = withdraw(&cli, "0.10", &payee).await?;
        assert_eq!(redeem(&testbed, &voucher).await?["status"], "redeemed");
    }
    assert_eq!(add_up(&testbed, &wallet).await?, 121 * CENT);

    let backup = Cli(testbed.scratch("backup"));
    std::fs::create_dir(&backup.0)?;
    let filed = Some("history").filter(|file| cli.0.join(file).exists());
    for file in ["wallet", "state", "proving-key"].into_iter().chain(filed) {
        std::fs::copy(cli.0.join(file), backup.0.join(file))?;
    }
    let voucher = withdraw(&cli, "2", "later").await?;
    assert_eq!(withdraw(&backup, "2", "later").await?, voucher);
    let restored = Wallet::open(&backup.0)?;
    pay(&restored, "it goes on paying").await?;
    assert_eq!(add_up(&testbed, &restored).await?, 321 * CENT);
    Ok(())
}

#[tokio::test]
async fn through_a_rotation_and_a_restore_each_payout_is_either_paid_or_returned() -> Result<()> {
    let mut testbed = paying().await?;
    let (wallet, cli) = (testbed.wallet("w", "10").await?, Cli(testbed.scratch("w")));
    let (backup, records) = (testbed.scratch("ledger.backup"), testbed.scratch("redeemed.txt"));
    let [backup, records] = [&backup, &records].map(|path| path.to_str().unwrap());
    operator(&testbed, &["backup", backup]).await?;
    let (paid, held) = (withdraw(&cli, "1", "paid").await?, withdraw(&cli, "2", "held").await?);
    assert_eq!(redeem(&testbed, &paid).await?["status"], "redeemed");
    operator(&testbed, &["rotate", "--now"]).await?;
    fails(redeem(&testbed, &held).await, "lapsed");

    restore_without_lists(&mut testbed, backup).await?;
    until_gateways_are_current(&testbed).await?;
    assert!(testbed.operator.status().await.to_string().contains("payouts are paused"));
    fails(redeem(&testbed, &paid).await, "paused");
    let waiting = wallet.balance().await?;
    assert_eq!(waiting.withdrawn, 3 * DOLLAR, "neither may lapse before billing has replayed");
    fails(operator(&testbed, &["payouts", "resume", "--redemptions", "1"]).await, "only 0 of");
    std::fs::write(records, format!("\u{feff}{}\r\n\r\n", paid.trim()))?;
    operator(&testbed, &["payouts", "replay", records, "--confirmed"]).await?;
    operator(&testbed, &["payouts", "resume", "--redemptions", "1"]).await?;
    assert_eq!(redeem(&testbed, &paid).await?["status"], "already_redeemed");
    fails(redeem(&testbed, &held).await, "lapsed");

    pay(&wallet, "under the new key").await?;
    assert_eq!(add_up(&testbed, &wallet).await?, DOLLAR);
    assert_eq!(withdraw(&cli, "1", "paid").await?, paid);
    let again = withdraw(&cli, "2", "held").await?;
    assert_eq!(again.parse::<Voucher>()?.generation(), 1);
    assert_eq!(redeem(&testbed, &again).await?["status"], "redeemed");
    assert_eq!(add_up(&testbed, &wallet).await?, 3 * DOLLAR);
    Ok(())
}
