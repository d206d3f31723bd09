//! `wallet words` and `wallet recover`: the secret on paper.

use std::io::{self, BufRead, IsTerminal, Read};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use quietmeter_wallet::hosting::{status_of, words_of};
use quietmeter_wallet::{BadWords, Error, Event, Options, Setup, Wallet, Words};
use quietmeter_wallet_core::words::{COUNT, MAX_BYTES};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use zeroize::Zeroizing;

use super::show::show_balance;
use super::{print, say};
use crate::providers::{Name, Providers};

/// Begins the line before each wallet's words, if there are several.
const HEADING: &str = "# provider ";
/// Of a file with the words of many wallets.
const MOST_BYTES: usize = 64 * MAX_BYTES;

/// With several wallets and none `chosen`, it shows all, since one's words find no money of another's.
pub(super) fn show(providers: &Providers, chosen: Option<Name>) -> anyhow::Result<()> {
    let names = providers.among(chosen)?;
    let [only] = &names[..] else { return show_all(providers, &names) };
    let words = words_of(&providers.dir_of(only))?;
    say(
        "write these down with the provider's URL. Whoever has them can spend all of this wallet's credit",
    );
    print_words(&words)
}

fn show_all(providers: &Providers, names: &[Name]) -> anyhow::Result<()> {
    say(
        "each wallet has words of its own. Write down ALL of them, each with its name and its provider's URL",
    );
    let mut failed = Vec::new();
    for name in names {
        let dir = providers.dir_of(name);
        match words_of(&dir) {
            Ok(words) => {
                let gateways = status_of(&dir, Options::default()).map(|it| it.gateways.join(" "));
                print(format!("{HEADING}{name} {}", gateways.unwrap_or_default()).trim_end())?;
                print_words(&words)?;
            }
            Err(Error::NotTheOwner) => say(&format!("{name} holds an allowance, and has no words")),
            Err(cause) => failed.push(format!("the words of {name} are missing: {cause}")),
        }
    }
    ensure!(failed.is_empty(), failed.join("\n"));
    Ok(())
}

fn print_words(words: &Words) -> anyhow::Result<()> {
    let words = words.expose();
    if !io::stdout().is_terminal() {
        return print(&*words);
    }
    (1..)
        .zip(words.split(' '))
        .try_for_each(|(place, word)| print(format_args!("{place:2}. {word}")))
}

/// The words of `name`, if `text` is what [`show_all`] has printed, and otherwise all of it.
fn section<'a>(text: &'a str, name: &Name) -> anyhow::Result<&'a str> {
    let sections = text.split(HEADING).skip(1).filter_map(|it| {
        let (heading, words) = it.split_once('\n')?;
        Some((heading.split_whitespace().next()?, words))
    });
    let (own, others): (Vec<_>, Vec<_>) = sections.partition(|it| it.0 == name.to_string());
    let others = Vec::from_iter(others.iter().map(|it| it.0)).join(", ");
    match own.first() {
        None if others.is_empty() => return Ok(text),
        None => bail!("these are the words of {others}: say which with --provider NAME"),
        Some(_) if others.is_empty() => {}
        Some(_) => say(&format!(
            "this recovers only {name}. Repeat it with --provider for each of {others}"
        )),
    }
    Ok(own[0].1)
}

/// Whether the last wallet in what [`show_all`] has printed still lacks words.
fn ends_inside_a_section(text: &str) -> bool {
    text.rsplit_once(HEADING).is_some_and(|(_, last)| {
        let words = last.split_once('\n').map_or("", |it| it.1);
        matches!(Words::parse(words), Err(BadWords::Count(..COUNT)))
    })
}

/// Whether the terminal has another line at once. What is left unread there goes to the shell, and into its history.
fn is_more_pasted() -> bool {
    let (stdin, patience) = (io::stdin(), Timespec { tv_sec: 0, tv_nsec: 300_000_000 });
    let mut watched = [PollFd::new(&stdin, PollFlags::IN)];
    poll(&mut watched, Some(&patience)).is_ok() && watched[0].revents().contains(PollFlags::IN)
}

/// A person's words end with the last, and a file's with the file.
fn read(name: &Name) -> anyhow::Result<Words> {
    let is_typed = io::stdin().is_terminal();
    let mut stdin = io::stdin().lock().take(MOST_BYTES as u64);
    let mut bytes = Zeroizing::new(Vec::with_capacity(MOST_BYTES));
    if is_typed {
        say(&format!("type the wallet's {COUNT} words, on as many lines as you like"));
    }
    loop {
        let has_ended = stdin.read_until(b'\n', &mut bytes).context("cannot read stdin")? == 0;
        if !has_ended && (!is_typed || is_more_pasted()) {
            continue;
        }
        // UTF-16, which some editors save, has a zero beside each letter.
        bytes.retain(|byte| *byte != 0);
        let text = String::from_utf8_lossy(&bytes);
        if !has_ended && ends_inside_a_section(&text) {
            continue;
        }
        match Words::parse(section(&text, name)?) {
            Err(BadWords::Count(..COUNT)) if !has_ended => {}
            words => return Ok(words?),
        }
    }
}

pub(super) async fn recover(
    dir: &Path,
    name: &Name,
    setup: Setup,
    options: Options,
) -> anyhow::Result<()> {
    quietmeter_wallet::hosting::check_vacant(dir)?;
    let wallet = Wallet::recover_with(dir, &read(name)?, setup, options).await?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paste_is_not_judged_before_its_last_wallet_is_whole() {
        let words = |count| "abandon\n".repeat(count);
        let first = format!("{HEADING}default https://a\n");
        let second = format!("{first}{}{HEADING}acme https://b\n", words(COUNT));
        assert!(ends_inside_a_section(&first));
        assert!(ends_inside_a_section(&format!("{second}{}", words(COUNT - 1))));
        assert!(!ends_inside_a_section(&format!("{second}{}", words(COUNT))));
        assert!(!ends_inside_a_section(&words(1)));
    }
}
