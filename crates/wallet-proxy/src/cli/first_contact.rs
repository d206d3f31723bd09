//! Asks before a new wallet shows the provider this machine's address.

use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use quietmeter_wallet::Setup;

use super::say;

/// Without a deployment's id, only a gateway can introduce it. A program cannot be asked, and has chosen by its arguments.
pub(super) fn confirm(setup: &Setup) -> anyhow::Result<()> {
    let is_chosen = setup.deployment.is_some() || setup.direct || setup.socks5.is_some();
    let has_a_person = io::stdin().is_terminal() && io::stderr().is_terminal();
    if is_chosen || !has_a_person || setup.gateways.iter().all(|url| is_this_machine(url)) {
        return Ok(());
    }
    say(
        "this connects to the provider, who then knows that this machine's address has a wallet. To hide it, \
         give a relay's URL and `--deployment ID`, or add `--socks5`. Connect anyway? [y/N]",
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).context("cannot read stdin")?;
    ensure!(
        matches!(&*answer.trim().to_lowercase(), "y" | "yes"),
        "nothing was sent, and no wallet was made"
    );
    Ok(())
}

fn is_this_machine(url: &str) -> bool {
    let Ok(url) = url.parse::<http::Uri>() else { return false };
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
}
