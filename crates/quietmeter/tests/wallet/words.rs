//! Recovering from the 24 words, and devices that share them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::future::try_join_all;
use quietmeter::local::Shape;
use quietmeter_wallet::Balance;
use quietmeter_wallet::limits::ROUTINE_LEAVES;
use tokio::io::AsyncWriteExt;

use super::*;

pub async fn start() -> Testbed {
    common::start(Shape::default()).await
}

/// Has the next generation begin at once.
pub async fn rotate(testbed: &mut Testbed) -> Result<()> {
    testbed.operator.rotate(true).await?.check()?;
    until_gateways_are_current(testbed).await
}

/// Its stdout and stderr, or its stderr as the error.
async fn recover(testbed: &Testbed, cli: &Cli, typed: &str) -> Result<String> {
    let mut command = cli.command(&["recover", "--direct", &testbed.gateways()[0]]);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // It may have refused before it reads.
    _ = child.stdin.take().unwrap().write_all(typed.as_bytes()).await;
    let output = child.wait_with_output().await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), "{said}");
    Ok(said)
}

async fn device(testbed: &Testbed, name: &str, first: &Wallet) -> Result<Wallet> {
    let setup = Setup::direct(testbed.gateways());
    Ok(Wallet::recover(&testbed.scratch(name), &first.words()?, setup).await?)
}

/// The cluster must have served no other secret.
async fn assert_is_exact(testbed: &Testbed, balance: Balance) -> Result<()> {
    let audit = testbed.operator.audit().await?;
    assert_eq!(u128::from(balance.balance) + audit.charged, audit.deposited, "{balance:?}");
    assert!(balance.current && balance.pending == 0, "{balance:?}");
    Ok(())
}

#[tokio::test]
async fn the_words_on_paper_find_the_whole_balance() -> Result<()> {
    let testbed = start().await;
    drop(testbed.wallet("w", "20").await?);
    let (lost, found) = (Cli(testbed.scratch("w")), Cli(testbed.scratch("found")));
    lost.call("one").await?;
    let (left, words) = (lost.balance().await?, lost.run(&["words"]).await?);
    let mut words = Vec::from_iter(words.split_whitespace());
    let paper = String::from_iter((1..).zip(&words).map(|(at, it)| format!("{at}) {it}\r\n")));
    assert_fails_with(recover(&testbed, &lost, &paper).await, "already holds a wallet");
    words[6] = "abandom";
    let outcome = recover(&testbed, &found, &words.join(" ")).await;
    assert_fails_with(outcome, "word 7, `abandom`, is mistyped: it may be `abandon`");
    assert!(!found.0.exists());

    let said = recover(&testbed, &found, &paper.to_uppercase()).await?;
    assert!(
        said.contains(&format!("balance {}", quietmeter_wallet::Dollars(left.0.into()))),
        "{said}"
    );
    assert_eq!(found.balance().await?, left);
    found.call("two").await?;

    let said =
        recover(&testbed, &Cli(testbed.scratch("none")), &("abandon ".repeat(23) + "art")).await?;
    assert!(said.contains("these words have no deposit"), "{said}");
    Ok(())
}

#[tokio::test]
async fn the_words_find_all_across_rotations_and_deposits_that_no_page_lists() -> Result<()> {
    let mut testbed = start().await;
    let first = testbed.wallet("w", "2").await?;
    let late = first.deposit_code().await?;
    pay(&first, "before").await?;
    rotate(&mut testbed).await?;
    pay(&first, "between").await?;
    first.upkeep().await?;
    rotate(&mut testbed).await?;
    fund(&testbed, &first, "8").await?;
    testbed.operator.deposit(late, "4".parse()?).await?;
    until_gateways_are_current(&testbed).await?;

    let second = device(&testbed, "second", &first).await?;
    assert_is_exact(&testbed, second.balance().await?).await?;
    pay(&second, "after").await?;
    second.gather().await?;
    assert!(second.balance().await?.balance > 14 * DOLLAR - DOLLAR / 100);
    assert_books_balance(&testbed, &second).await
}

#[tokio::test]
async fn busy_devices_all_get_on_and_catching_up_counts_what_they_spent() -> Result<()> {
    let testbed = start().await;
    let first = testbed.wallet("w", "20").await?;
    let names = ["a", "b", "c"];
    let mut devices = try_join_all(names.map(|name| device(&testbed, name, &first))).await?;
    devices.push(first);
    // Each is in mid-call until all have made theirs.
    let unfinished = &AtomicUsize::new(devices.len());
    let agent = async |wallet: &Wallet| {
        for made in (1..).take_while(|_| unfinished.load(Relaxed) > 0) {
            pay(wallet, "[sim delay=50ms]").await?;
            unfinished.fetch_sub(usize::from(made == 10), Relaxed);
        }
        anyhow::Ok(wallet.upkeep().await?)
    };
    try_join_all(devices.iter().map(agent)).await?;

    let charged = testbed.operator.audit().await?.charged;
    devices[3].assume_copied().await?;
    let balance = devices[3].balance().await?;
    assert!(balance.elsewhere > 0 && testbed.operator.audit().await?.charged == charged);
    assert_is_exact(&testbed, balance).await
}

#[tokio::test]
async fn a_device_finds_a_deposit_to_the_code_of_a_lost_one_among_many() -> Result<()> {
    let testbed = start().await;
    let first = testbed.wallet("w", "1").await?;
    let lost = device(&testbed, "lost", &first).await?;
    pay(&lost, "hello").await?;
    testbed.lanes(ROUTINE_LEAVES as usize + 1).await?;
    fund(&testbed, &lost, "5").await?;
    let has_it = async || Ok((first.balance().await?.balance > 5 * DOLLAR).then_some(()));
    eventually("the first device has the deposit", has_it).await
}

#[tokio::test]
async fn the_command_that_a_new_wallet_names_shows_its_own_words() -> Result<()> {
    let testbed = start().await;
    let (cli, gateway) = (Cli(testbed.scratch("ann's wallets")), &testbed.gateways()[0]);
    for (command, name) in [(&["init"][..], "default"), (&["add", "acme"], "acme")] {
        let said = String::from_utf8(cli.command(command).arg(gateway).output().await?.stderr)?;
        let named = said.split('`').find(|it| it.ends_with(" words")).context(said.clone())?;
        let mut shell = Command::new("sh");
        shell.args([
            "-c",
            &named.replacen("quietmeter", r#""$0""#, 1),
            env!("CARGO_BIN_EXE_quietmeter"),
        ]);
        let shown = shell.env("HOME", testbed.scratch("home")).output().await?.stdout;
        assert_eq!(String::from_utf8(shown)?, cli.run(&["--provider", name, "words"]).await?);
    }

    let all = cli.run(&["words"]).await?;
    let (found, file) = (Cli(testbed.scratch("found")), testbed.scratch("paper"));
    std::fs::write(&file, &all)?;
    for name in ["default", "acme"] {
        let own = cli.run(&["--provider", name, "words"]).await?;
        assert!(all.contains(&format!("# provider {name} {gateway}\n{own}")), "{all}");
        let mut recover = found.command(&["--provider", name, "recover", gateway]);
        assert!(recover.stdin(std::fs::File::open(&file)?).status().await?.success());
        assert_eq!(found.run(&["--provider", name, "words"]).await?, own);
    }
    Ok(())
}
