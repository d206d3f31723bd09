//! What people do to a wallet's directory without meaning harm.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown, symlink};

use quietmeter::local::Shape;
use quietmeter_credit::{Form, WalletSecret};
use quietmeter_protocol::DepositCode;
use quietmeter_protocol::api::TILES_PATH;
use quietmeter_wallet::limits::CODE_WINDOW;
use tokio_util::task::AbortOnDropHandle;

use super::stand_in::{Act, StandIn};
use super::*;

#[tokio::test]
async fn a_saved_wallet_file_copied_over_a_new_one_finds_its_money() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let saved = testbed.wallet("saved", "1").await?;
    let left = DOLLAR - pay(&saved, "first").await?.charge.nanos() - fees_paid(&saved).await?;
    until_gateways_are_current(&testbed).await?;
    let cli = Cli(testbed.scratch("new"));
    Wallet::init(&cli.0, Setup::new(testbed.gateways())).await?;

    // It comes back from a password manager, with a newline added.
    let text = fs::read_to_string(testbed.scratch("saved").join("wallet"))?;
    fs::write(cli.0.join("wallet"), text + "\n")?;
    assert_fails_with(cli.balance().await, "belongs to another wallet");
    cli.run(&["repair"]).await?;
    assert_eq!(cli.balance().await?, (left, 0));
    Ok(())
}

#[tokio::test]
async fn a_wallet_file_that_was_wrapped_or_saved_as_utf_16_is_rebuilt() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let text = fs::read(cli.0.join("wallet"))?;
    let wrapped = text.chunks(60).collect::<Vec<_>>().join(&b"\r\n"[..]);
    let wide = [0xff, 0xfe].into_iter().chain(text.iter().flat_map(|byte| [*byte, 0])).collect();
    for mangled in [wrapped, wide] {
        fs::write(cli.0.join("wallet"), mangled)?;
        assert_fails_with(cli.balance().await, "wallet repair");
        cli.run(&["repair"]).await?;
        assert_eq!(cli.balance().await?, (DOLLAR, 0));
    }
    Ok(())
}

#[tokio::test]
async fn an_old_wallet_file_does_not_take_the_proxy_away() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, gateway) = (Cli(testbed.scratch("w")), &testbed.gateways()[0]);
    let (backup, port) =
        (fs::read(cli.0.join("wallet"))?, gateway.parse::<http::Uri>()?.port_u16());
    let (proxy, tunnels) = socks::start(move |_| port.unwrap()).await?;
    cli.run(&["gateways", "http://gateway.invalid", "--socks5", &proxy]).await?;
    fs::write(cli.0.join("wallet"), backup)?;
    tunnels.lock().unwrap().clear();
    cli.run(&["deposit-code"]).await?;
    assert!(!tunnels.lock().unwrap().is_empty());
    Ok(())
}

#[tokio::test]
async fn init_replaces_only_what_an_unfinished_init_has_left() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let init =
        async |name| Wallet::init(&testbed.scratch(name), Setup::new(testbed.gateways())).await;
    testbed.wallet("used", "1").await?;
    init("unfinished").await?;
    for name in
        ["used/wallet", "used/wallet.public", "unfinished/wallet", "unfinished/wallet.public"]
    {
        let _ = fs::remove_file(testbed.scratch(name));
    }
    let state = fs::read(testbed.scratch("used/state"))?;
    assert_fails_with(init("used").await, "may be all that is left");
    assert_eq!(fs::read(testbed.scratch("used/state"))?, state);
    init("unfinished").await?;
    Ok(())
}

#[tokio::test]
async fn files_that_are_links_into_another_drive_stay_there_with_their_copies() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (cli, drive) = (Cli(testbed.scratch("w")), testbed.scratch("drive"));
    fs::create_dir(&drive)?;
    let _ = fs::remove_file(cli.0.join("state.spare"));
    for name in ["wallet", "state"] {
        fs::rename(cli.0.join(name), drive.join(name))?;
        symlink(drive.join(name), cli.0.join(name))?;
    }
    cli.run(&["gateways", &testbed.gateways()[0]]).await?;
    cli.call("through links").await?;
    fs::write(drive.join("wallet"), fs::read_to_string(drive.join("wallet"))? + "!")?;
    cli.run(&["repair"]).await?;
    for entry in fs::read_dir(&cli.0)?.flatten().filter(|it| !it.path().is_symlink()) {
        let text = fs::read_to_string(entry.path()).unwrap_or_default();
        assert!(!text.contains(r#""secret""#) && !text.contains(r#""lanes""#), "{entry:?}");
    }

    fs::rename(&drive, testbed.scratch("unplugged"))?;
    assert_fails_with(cli.run(&["repair"]).await, "mount that drive");
    assert_fails_with(cli.run(&["init", &testbed.gateways()[0]]).await, "already holds a wallet");
    Ok(())
}

#[tokio::test]
async fn two_directories_with_links_to_one_state_share_its_locks() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (original, linked) = (testbed.scratch("w"), Cli(testbed.scratch("linked")));
    copy(&original, &linked.0)?;
    fs::remove_file(linked.0.join("state"))?;
    symlink(original.join("state"), linked.0.join("state"))?;
    let lock = File::open(original.join("locks/state"))?;
    lock.lock()?;
    let mut waiting = linked.command(&["balance"]).stderr(Stdio::piped()).spawn()?;
    let said = BufReader::new(waiting.stderr.take().unwrap()).lines().next_line().await?;
    assert!(said.is_some_and(|said| said.contains("which has locked the wallet")));
    Ok(())
}

#[tokio::test]
async fn a_command_run_by_root_leaves_every_file_to_the_wallets_owner() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    fs::remove_dir_all(cli.0.join("locks"))?;
    let within =
        |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let all = || within(cli.0.clone()).chain(within(cli.0.join("locks"))).chain([cli.0.clone()]);
    // Only root can give files away. For anyone else, the owner to keep is their own.
    all().for_each(|path| drop(chown(path, Some(1001), Some(1001))));
    let owner = cli.0.metadata()?.uid();
    cli.call("with sudo").await?;
    cli.run(&["gateways", &testbed.gateways()[0]]).await?;
    assert!(all().all(|path| path.metadata().unwrap().uid() == owner));
    Ok(())
}

#[tokio::test]
async fn a_process_that_is_suspended_with_the_lock_is_named() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let cli = Cli(testbed.scratch("w"));
    let lock = File::open(cli.0.join("locks/state"))?;
    lock.lock()?;
    let patience = std::time::Duration::from_secs(120);
    let said = tokio::time::timeout(patience, cli.balance()).await?.unwrap_err().to_string();
    let holder = format!("process {}", std::process::id());
    assert!(said.contains(&format!("waiting for {holder}")), "{said}");
    assert!(said.contains(&format!("{holder} has held")), "{said}");
    lock.unlock()?;
    assert_eq!(cli.balance().await?, (DOLLAR, 0));
    Ok(())
}

#[tokio::test]
async fn backups_hand_out_codes_of_their_own_and_the_secret_alone_finds_them_all() -> Result<()> {
    let testbed = common::start_after_groth16(Shape::default()).await?;
    let original = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let mut codes = BTreeSet::new();
    for number in 0..8 {
        let backup = testbed.scratch(&format!("backup {number}"));
        copy(&testbed.scratch("w"), &backup)?;
        codes.insert(Wallet::open(&backup)?.deposit_code().await?.to_string());
    }
    // Four repeats among eight have odds of under one in 500 million.
    assert!(codes.len() > 4, "{codes:?}");

    // Release 0.2.0 counted upwards, and could leave up to 255 codes in a row unfunded. Like any release
    // before notes, it keeps to the old form of code.
    let (secret, epoch) = (secret_in(&testbed.scratch("w"))?, testbed.head().await?.epoch);
    for number in (255..2600).step_by(256) {
        codes.insert(old_code(&original, &secret, epoch, number).to_string());
    }
    for code in &codes {
        testbed.operator.deposit(code.parse()?, "1".parse()?).await?;
    }
    until_gateways_are_current(&testbed).await?;

    let cli = Cli(testbed.scratch("secret alone"));
    fs::create_dir(&cli.0)?;
    fs::copy(testbed.scratch("w/wallet"), cli.0.join("wallet"))?;
    cli.run(&["repair"]).await?;
    assert_eq!(cli.balance().await?, (codes.len() as u64 * DOLLAR, 0));
    Ok(())
}

pub fn secret_in(dir: &Path) -> Result<WalletSecret> {
    let text = fs::read_to_string(dir.join("wallet"))?;
    let digits = text.split(r#""secret":""#).nth(1).context("it has no secret")?;
    WalletSecret::from_bytes(&hex::FromHex::from_hex(&digits[..64])?).context("it is too large")
}

/// As a release from before notes makes it.
pub fn old_code(wallet: &Wallet, secret: &WalletSecret, epoch: u32, number: u32) -> DepositCode {
    let commitment = secret.commitment(secret.deposit_ticket(epoch, number));
    DepositCode::new(&wallet.deployment_id(), commitment, epoch)
}

#[tokio::test]
async fn two_releases_that_draw_the_same_code_number_lose_no_deposit() -> Result<()> {
    let testbed = common::start_after_groth16(Shape::default()).await?;
    let (dir, setup) = (testbed.scratch("w"), || Setup::direct(testbed.gateways()));
    let wallet = Wallet::init(&dir, setup()).await?;
    copy(&dir, &testbed.scratch("backup"))?;
    let (new, secret) = (wallet.deposit_code().await?, secret_in(&dir)?);
    let drawn = [0, 1 << 31].into_iter().find_map(|first| {
        let window = secret.commitments_of(Form::Stubbed, new.opened, first..first + CODE_WINDOW);
        window.iter().position(|it| *it == new.commitment)
    });
    let old = old_code(&wallet, &secret, new.opened, drawn.context("it is in no window")? as u32);
    for code in [old, new] {
        testbed.operator.deposit(code, "1".parse()?).await?;
    }
    until_gateways_are_current(&testbed).await?;

    let recovered = Wallet::recover(&testbed.scratch("words"), &wallet.words()?, setup()).await?;
    for copy in [&wallet, &recovered, &Wallet::open(&testbed.scratch("backup"))?] {
        assert_eq!(copy.balance().await?.balance, 2 * DOLLAR, "one of the deposits is missing");
    }
    // Two leaves of one ticket could both be counted, but only one would enter.
    testbed.operator.open_payouts().await?;
    let payee = "all".parse()?;
    let all = eventually("a payout", async || Ok(wallet.withdraw(None, &payee).await.ok())).await?;
    assert_eq!(all.amount(), "1.99".parse()?);
    Ok(())
}

/// Leaves that never come stand for a link on which they come more slowly than deposits are made.
#[tokio::test]
async fn leaves_that_are_slow_to_come_hold_up_no_call() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    pay(&wallet, "first").await?;
    let codes = [wallet.deposit_code().await?, wallet.deposit_code().await?];
    for (round, code) in (0..).zip(codes) {
        let slow = format!("{TILES_PATH}0/{}", 5 * round + 2);
        stand_in.rule(move |request| if request.uri() == &*slow { Act::Freeze } else { Act::Pass });
        testbed.lanes(600).await?;
        testbed.operator.deposit(code, "2".parse()?).await?;
        testbed.lanes(700).await?;
        until_gateways_are_current(&testbed).await?;
        Cli(testbed.scratch("w")).call("from the balance that it has").await?;

        stand_in.rule(|_| Act::Pass);
        let deposits = async || {
            let history = wallet.history().await?;
            anyhow::Ok(history.iter().filter(|entry| entry.event == Event::Deposit).count())
        };
        assert_eq!(deposits().await?, round + 1);
        let other = wallet.clone();
        let _reader = AbortOnDropHandle::new(tokio::spawn(async move {
            match round {
                0 => drop(other.balance().await),
                _ => match other.keep_warm().await {},
            }
        }));
        let is_found = async || Ok((deposits().await? == round + 2).then_some(()));
        eventually("the deposit is found", is_found).await?;
    }
    // No two deposits cover this, so it is paid under the paths that were found late.
    let body = chat("large").replace("1000", "1100000");
    wallet.call(&Request::post(CHAT, body)?).await?.receipt().await.map(drop).map_err(Into::into)
}
