//! `wallet words` and `wallet recover`: the secret on paper.

use std::io::{self, BufRead, IsTerminal, Read};
use std::path::Path;

use anyhow::Context;
use quietmeter_wallet::{BadWords, Event, Options, Setup, Wallet, Words};
use quietmeter_wallet_core::words::{COUNT, MAX_BYTES};
use zeroize::Zeroizing;

use super::show::show_balance;
use super::{print, say};

pub(super) fn show(dir: &Path) -> anyhow::Result<()> {
    let words = quietmeter_wallet::hosting::words_of(dir)?.expose();
    say("write these down with the provider's URL. Whoever has them can spend all of the credit");
    if !io::stdout().is_terminal() {
        return print(&*words);
    }
    (1..)
        .zip(words.split(' '))
        .try_for_each(|(place, word)| print(format_args!("{place:2}. {word}")))
}

/// A person's words end with the last, and a file's with the file.
fn read() -> anyhow::Result<Words> {
    let is_typed = io::stdin().is_terminal();
    let mut stdin = io::stdin().lock().take(MAX_BYTES as u64 + 1);
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_BYTES + 1));
    if is_typed {
        say(&format!("type the wallet's {COUNT} words, on as many lines as you like"));
    }
    loop {
        let has_ended = stdin.read_until(b'\n', &mut bytes).context("cannot read stdin")? == 0;
        // UTF-16, which some editors save, has a zero beside each letter.
        bytes.retain(|byte| *byte != 0);
        match Words::parse(&String::from_utf8_lossy(&bytes)) {
            words if has_ended => return Ok(words?),
            Err(BadWords::Count(..COUNT)) => {}
            words if is_typed => return Ok(words?),
            _ => {}
        }
    }
}

pub(super) async fn recover(dir: &Path, setup: Setup, options: Options) -> anyhow::Result<()> {
    quietmeter_wallet::hosting::check_vacant(dir)?;
    let wallet = Wallet::recover_with(dir, &read()?, setup, options).await?;
    say(&wallet.status()?.summary());
    say(&format!("made a wallet in {}. Looking for its money", dir.display()));
    print(format_args!("deployment {}", wallet.deployment_id()))?;
    let balance = wallet.balance().await;
    let balance =
        balance.context("the search broke off, and `quietmeter wallet balance` goes on with it")?;
    if !wallet.history().await?.iter().any(|entry| entry.event == Event::Deposit) {
        say("these words have no deposit with this provider. If you made one, check the URL, and \
             the order of the words");
    }
    show_balance(&wallet, balance, false)
}
