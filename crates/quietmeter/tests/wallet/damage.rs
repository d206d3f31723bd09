//! Wallets older than the credit lifetime, whose first spends the store has forgotten, lose files.
//!
//! An epoch lasts a second here, so a proof that takes two is stale. Beside dozens of other tests that
//! are proving, every proof can take that long.

use std::fs;
use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const LIFETIME: u32 = 30;

async fn short_lived_credit() -> Testbed {
    let credit = Credit { epoch: Duration::from_secs(1), lifetime: LIFETIME, ..Credit::default() };
    common::start(Shape { credit, ..Shape::default() }).await
}

fn files_in(dir: &Path) -> Result<Vec<String>> {
    let entries = fs::read_dir(dir)?.flatten().filter(|entry| entry.path().is_file());
    let mut names: Vec<_> = entries.map(|it| it.file_name().into_string().unwrap()).collect();
    names.sort();
    Ok(names)
}

pub fn copy_all(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    files_in(from)?
        .iter()
        .try_for_each(|name| Ok(fs::copy(from.join(name), to.join(name)).map(drop)?))
}

fn holds(dir: &Path, bytes: &[u8]) -> Result<bool> {
    Ok(files_in(dir)?.iter().any(|name| fs::read(dir.join(name)).is_ok_and(|found| found == bytes)))
}

/// A wallet with enough of a past to have every file.
async fn used_wallet(testbed: &Testbed, name: &str, amount: &str) -> Result<Wallet> {
    let wallet = testbed.wallet(name, amount).await?;
    while !testbed.scratch(name).join("history").exists() {
        pay(&wallet, "early").await?;
    }
    Ok(wallet)
}

/// Keeps `wallet` in use until all that it has spent so far is older than the lifetime.
async fn age(testbed: &Testbed, wallet: &Wallet) -> Result<()> {
    let old = testbed.head().await?.epoch + LIFETIME + 3;
    while testbed.head().await?.epoch < old {
        let epoch = testbed.head().await?.epoch;
        pay(wallet, "later").await?;
        let has_turned = async || Ok((testbed.head().await?.epoch > epoch).then_some(()));
        eventually("the epoch turns", has_turned).await?;
    }
    until_gateways_are_current(testbed).await
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Byte,
    Stretch,
    Cut,
    Removed,
    Newline,
    Anothers,
    Older,
    Sibling,
}

/// Runs a command, and does whatever its errors say until it succeeds. `backup` is a copy of the file
/// `wallet`, which the owner has only if nothing else could have saved the secret.
async fn as_advised(cli: &Cli, command: &[&str], backup: Option<&[u8]>) -> Result<String> {
    let mut advice = None;
    for _ in 0..6 {
        let outcome = match advice.take() {
            None => match cli.run(command).await {
                Ok(output) => return Ok(output),
                failed => failed,
            },
            Some::<String>(advised) => cli.run(&advised.split(' ').collect::<Vec<_>>()).await,
        };
        let Err(said) = outcome.map_err(|error| error.to_string()) else { continue };
        let named = said.split("`quietmeter wallet ").nth(1).and_then(|it| it.split('`').next());
        if named.is_none() || said.contains("put that back from a backup") {
            ensure!(said.contains("from a backup"), "it gives no advice: {said}");
            fs::write(cli.0.join("wallet"), backup.context(said.clone())?)?;
        }
        advice = named.map(str::to_owned);
    }
    anyhow::bail!("the advice leads nowhere")
}

#[tokio::test]
#[ignore = "tests/run runs it apart from the others"]
async fn whatever_befalls_one_file_the_advice_leads_back_to_the_right_balance() -> Result<()> {
    use Harm::*;
    let testbed = short_lived_credit().await;
    used_wallet(&testbed, "another", "7").await?;
    let (wallet, cli) = (used_wallet(&testbed, "w", "1").await?, Cli(testbed.scratch("w")));
    copy_all(&cli.0, &testbed.scratch("older"))?;
    age(&testbed, &wallet).await?;
    // Purses go on with their upkeep while a wallet is open, and its fees would change the right balance.
    drop(wallet);

    let seed = std::env::var("WALLET_SEED").map_or(Ok(1), |seed| seed.parse())?;
    let (mut rng, names) = (StdRng::seed_from_u64(seed), files_in(&cli.0)?);
    let (backup, harms) = (
        fs::read(cli.0.join("wallet"))?,
        [Byte, Stretch, Cut, Removed, Newline, Anothers, Older, Sibling],
    );
    let text = String::from_utf8(backup.clone())?;
    let secret = &text.split(r#""secret":""#).nth(1).unwrap().as_bytes()[..64];
    for (name, harm) in names.iter().flat_map(|name| harms.map(|harm| (name, harm))) {
        // None of the money must expire during the test.
        cli.run(&["renew"]).await?;
        let right = cli.balance().await?.0;
        let path = cli.0.join(name);
        let mut bytes = fs::read(&path).unwrap_or_else(|_| vec![0]);
        let (at, length) = (rng.random_range(0..bytes.len().max(1)), bytes.len());
        let sibling = names.iter().cycle().skip_while(|it| *it != name).nth(1).unwrap();
        match harm {
            Byte => bytes.get_mut(at).into_iter().for_each(|it| *it ^= rng.random_range(1..=255u8)),
            Stretch => bytes[at..length.min(at + 512)].fill(0),
            Cut | Removed => bytes.truncate(at),
            Newline => bytes.push(b'\n'),
            Anothers => bytes = fs::read(testbed.scratch("another").join(name))?,
            Older => bytes = fs::read(testbed.scratch("older").join(name))?,
            Sibling => bytes = fs::read(cli.0.join(sibling)).unwrap_or_default(),
        }
        fs::write(&path, &bytes)?;
        if harm == Removed {
            fs::remove_file(&path)?;
        }

        let case = format!("{name}, {harm:?} at {at}, seed {seed}");
        let is_left = |it: &[u8]| it.iter().zip(secret).filter(|(a, b)| a != b).count() <= 1;
        let secret_is_gone =
            name == "wallet" && (harm == Removed || !bytes.windows(64).any(is_left));
        let backup = secret_is_gone.then_some(&backup[..]);
        let shown = as_advised(&cli, &["balance", "--json"], backup).await.context(case.clone())?;
        assert_eq!(serde_json::from_str::<Value>(&shown)?["balance"], right, "{case}");
        let history = as_advised(&cli, &["history"], None).await.context(case.clone())?;
        assert!(!history.contains("+$7"), "{case}: it shows another wallet's deposit");
        let call = ["call", CHAT, "--data", &chat("after")];
        as_advised(&cli, &call, None).await.context(case.clone())?;
        if harm == Anothers && (name.starts_with("state") || name == "history") {
            assert!(holds(&cli.0, &bytes)?, "{case}: the other wallet's file is destroyed");
        }
        // What one repair has kept must not help the next.
        for kept in files_in(&cli.0)?.iter().filter(|it| !names.contains(it)) {
            fs::remove_file(cli.0.join(kept))?;
        }
    }
    Ok(())
}
