//! `wallet serve` and `wallet run`: the proxy, for as long as a signal or a command allows.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::path::PathBuf;

use quietmeter_wallet::Wallet;
use tokio::process::Command;

use super::news::Queued;
use super::tokens::{new_token, tokens_in};
use super::{print, say, upkeep};
use crate::serve::knows_users;
use crate::unix::{Signals, Witness, allow_huge_pages, nth_signal};
use crate::{Access, Proxy, Token};

#[derive(Debug, clap::Args)]
pub(super) struct ServeArgs {
    /// A loopback address, unless --allow-remote is given
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8402")]
    listen: String,
    /// Let web pages of this origin spend, such as https://app.example
    #[arg(long, value_name = "ORIGIN")]
    allow_origin: Vec<String>,
    // Lets apps in containers pay; nothing to measure. Off because the token and the prompts then
    // cross a network unencrypted. Turn it on only on a private one. No journal entry weighs it:
    // docs/pay/apps.md has the set-up.
    /// Let --listen name any address, as apps in containers need. The traffic is not encrypted
    #[arg(long, requires_all = ["token_file", "max_day"])]
    allow_remote: bool,
    /// Serve the apps of any user that give one of this file's tokens as their API key, and no others. Each line has a
    /// token, and may add its cap in dollars. A missing file is made
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl ServeArgs {
    pub async fn serve(self, wallet: Wallet) -> anyhow::Result<()> {
        let _news = Queued::start();
        let own = || (!knows_users()).then(|| wallet.dir().join("token"));
        let token_file = self.token_file.or_else(own);
        let tokens = token_file.as_deref().map(tokens_in).transpose()?.unwrap_or_default();
        let access = Access { origins: self.allow_origin, token: None, remote: self.allow_remote };
        let (proxy, url) = listen(wallet, &self.listen, &access, &tokens).await?;
        let (first, second) = (nth_signal(1)?, nth_signal(2)?);
        print(format_args!("ready {url}"))?;
        let key = match token_file {
            Some(file) => format!("the token in {} as the API key", file.display()),
            None => "any API key".into(),
        };
        say(&format!("set OPENAI_BASE_URL={url}/v1 or ANTHROPIC_BASE_URL={url}, with {key}"));
        let stop = async {
            first.await;
            say("stopping once the calls under way have ended. A second signal cuts them off");
        };
        tokio::select! {
            () = proxy.run_until(stop) => Ok(()),
            () = second => Ok(()),
        }
    }
}

async fn listen(
    wallet: Wallet,
    address: &str,
    access: &Access,
    tokens: &[Token],
) -> anyhow::Result<(Proxy, String)> {
    allow_huge_pages(false);
    // A key that must first be fetched is fetched when the network is back. A bad one stops the start.
    if let Some(cause) = wallet.load_prover().await.err().filter(|it| !it.is_transient()) {
        return Err(cause.into());
    }
    let proxy = Proxy::bind_for(wallet, address, access, tokens).await?;
    let url = format!("http://{}", proxy.address());
    Ok((proxy, url))
}

/// Returns the command's exit status, as a shell would give it.
pub(super) async fn run(wallet: Wallet, words: &[OsString]) -> anyhow::Result<i32> {
    let (token, _news) = (new_token(), Queued::start());
    let access = Access { token: Some(token.clone()), ..Access::default() };
    let (mut proxy, url) = listen(wallet.clone(), "127.0.0.1:0", &access, &[]).await?;
    // Many clients send no key, such as Ethereum's.
    proxy.serve_one_app();
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).envs(environment(&url, &token));
    let (mut signals, witness) = (Signals::catch()?, Witness::start());
    allow_huge_pages(true);
    let spawned = command.spawn();
    allow_huge_pages(false);
    let mut child = match spawned {
        Ok(child) => child,
        Err(cause) => {
            say(&format!("error: cannot run {}: {cause}", words[0].display()));
            return Ok(if cause.kind() == ErrorKind::NotFound { 127 } else { 126 });
        }
    };
    let mut ended = Ok(0);
    proxy.run_until(async { ended = signals.attend(&mut child, witness).await }).await;
    // The command may have hung up on a call, whose refund is still to be collected.
    tokio::select! {
        () = upkeep(&wallet) => {}
        _ = signals.next() => {}
    }
    Ok(ended?)
}

/// What the vendors' SDKs read, and the other spellings that LangChain and LiteLLM prefer.
fn environment(url: &str, token: &str) -> Vec<(&'static str, String)> {
    let mut all = Vec::new();
    let mut set = |names: &[&'static str], value: &str| {
        all.extend(names.iter().map(|name| (*name, value.to_owned())));
    };
    set(&["OPENAI_BASE_URL", "OPENAI_API_BASE"], &format!("{url}/v1"));
    set(&["ANTHROPIC_BASE_URL", "ANTHROPIC_API_BASE", "ANTHROPIC_API_URL", "QUIETMETER_URL"], url);
    // It also takes the place of a real key, which the app could send to the vendor with the prompt.
    set(&["OPENAI_API_KEY", "ANTHROPIC_API_KEY"], token);
    // An app that has an HTTP proxy would send that its prompts. Apps differ in which name comes first.
    for names in [["no_proxy", "NO_PROXY"], ["NO_PROXY", "no_proxy"]] {
        match names.iter().find_map(|name| std::env::var(name).ok().filter(|it| !it.is_empty())) {
            Some(hosts) if hosts == "*" => set(&names[..1], &hosts),
            Some(hosts) => set(&names[..1], &format!("{hosts},127.0.0.1")),
            None => set(&names[..1], "127.0.0.1"),
        }
    }
    all
}
