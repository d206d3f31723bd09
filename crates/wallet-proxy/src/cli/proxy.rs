//! `wallet serve` and `wallet run`: the proxy, for as long as a signal or a command allows.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use quietmeter_wallet::{Options, Wallet};
use tokio::process::Command;
use tokio::sync::oneshot;

use super::news::Queued;
use super::tokens::{new_token, tokens_in};
use super::{print, say, upkeep};
use crate::providers::{Name, Providers, Wallets};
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
    /// For a program that starts its own proxy: take a free port, print `ready URL KEY`, and stop when stdin closes
    #[arg(long, conflicts_with_all = ["listen", "allow_remote", "token_file", "allow_origin"])]
    pub attached: bool,
}

/// The wallet of the `chosen` provider alone, or else all. One that cannot be used stops no other.
pub(super) async fn open(
    providers: &Providers,
    chosen: Option<Name>,
    options: Options,
) -> anyhow::Result<Wallets> {
    allow_huge_pages(false);
    let names = providers.among(chosen.clone())?;
    let open = async |name: &Name| {
        let options = Options { parallel: true, provider: name.if_added(), ..options.clone() };
        let wallet = Wallet::open_with(&providers.dir_of(name), options)?;
        // A key that must first be fetched is fetched when the network is back. A bad one stops the start.
        match wallet.load_prover().await {
            Err(cause) if !cause.is_transient() => Err(cause),
            _ => Ok(wallet),
        }
    };
    let (mut opened, mut usable) = (join_all(names.iter().map(open)).await, Vec::new());
    if chosen.is_some() || opened.iter().all(Result::is_err) {
        return Ok(Wallets::only(opened.swap_remove(0)?));
    }
    for (name, wallet) in names.into_iter().zip(opened) {
        match wallet {
            Ok(wallet) => usable.push((name, wallet)),
            Err(cause) => say(&format!("{name}: its calls will be refused: {cause}")),
        }
    }
    Ok(Wallets { open: usable, providers: Some(providers.clone()) })
}

pub(super) async fn finish_stops(wallets: &Wallets) {
    join_all(wallets.iter().map(Wallet::finish_stops)).await;
}

impl ServeArgs {
    pub async fn serve(self, wallets: &Wallets, dir: &Path) -> anyhow::Result<()> {
        if self.attached {
            return attached(wallets).await;
        }
        let _news = Queued::start();
        let own = || (!knows_users()).then(|| dir.join("token"));
        let token_file = self.token_file.or_else(own);
        let tokens = token_file.as_deref().map(tokens_in).transpose()?.unwrap_or_default();
        let access = Access { origins: self.allow_origin, token: None, remote: self.allow_remote };
        let (proxy, url) = listen(wallets, &self.listen, &access, &tokens).await?;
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
    wallets: &Wallets,
    address: &str,
    access: &Access,
    tokens: &[Token],
) -> anyhow::Result<(Proxy, String)> {
    let has_caps = tokens.iter().any(|it| it.cap.is_some())
        || wallets.iter().any(|it| it.options().max_day.is_some());
    if wallets.open.len() > 1 && has_caps {
        say(&format!("each of the {} providers may take the whole of a cap", wallets.open.len()));
    }
    let proxy = Proxy::bind_all(wallets.clone(), address, access, tokens).await?;
    let url = format!("http://{}", proxy.address());
    Ok((proxy, url))
}

/// A proxy that ends with its app, with its URL and the app's token.
async fn listen_for_one_app(wallets: &Wallets) -> anyhow::Result<(Proxy, String, String)> {
    let token = new_token();
    let access = Access { token: Some(token.clone()), ..Access::default() };
    let (mut proxy, url) = listen(wallets, "127.0.0.1:0", &access, &[]).await?;
    // Many clients send no key, such as Ethereum's.
    proxy.serve_one_app();
    Ok((proxy, url, token))
}

/// The app may have hung up on a call, whose refund is still to be collected.
async fn clear_up(wallets: &Wallets, signals: &mut Signals) {
    tokio::select! {
        _ = join_all(wallets.iter().map(upkeep)) => {}
        _ = signals.next() => {}
    }
}

/// The input closes when the last process that has it ends, however that happens. Forked workers inherit it.
async fn attached(wallets: &Wallets) -> anyhow::Result<()> {
    let (_news, (open, closed)) = (Queued::start(), oneshot::channel::<()>());
    let ((mut proxy, url, token), mut signals) =
        (listen_for_one_app(wallets).await?, Signals::catch()?);
    proxy.share_one_base_url();
    // The runtime would wait for a thread of its own.
    std::thread::spawn(move || (io::copy(&mut io::stdin(), &mut io::sink()), drop(open)));
    print(format_args!("ready {url} {token}"))?;
    let stop = async {
        tokio::select! {
            _ = closed => {}
            _ = signals.next() => {}
        }
    };
    proxy.run_until(stop).await;
    clear_up(wallets, &mut signals).await;
    Ok(())
}

/// Returns the command's exit status, as a shell would give it.
pub(super) async fn run(wallets: &Wallets, words: &[OsString]) -> anyhow::Result<i32> {
    let _news = Queued::start();
    let (proxy, url, token) = listen_for_one_app(wallets).await?;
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
    clear_up(wallets, &mut signals).await;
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
