//! `quietmeter wallet`. Results go to stdout, and progress to stderr.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail};
use quietmeter_protocol::{DeploymentId, Dollars, Money};
use tokio::signal::unix::{SignalKind, signal};

use crate::error::explain_expiry;
use crate::{Balance, Entry, Event, Options, Price, Proxy, Request, Setup, Status, Wallet};

const SPOT_CHECK: &str = "a spot check found no other copy of this wallet at work. If you restored \
    a disk snapshot or used a copy, only `balance --catch-up` is sure to be right";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The wallet's directory [default: ~/.quietmeter/wallet]
    #[arg(long, global = true, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Make a wallet for the deployment behind these gateways
    #[command(mut_arg("gateways", |urls| urls.required(true)))]
    Init {
        #[command(flatten)]
        route: RouteArgs,
        /// Refuse any deployment but the one with this id
        #[arg(long, value_name = "ID")]
        deployment: Option<DeploymentId>,
    },
    /// Change how the wallet reaches its deployment. What is not named stays as it is
    #[command(arg_required_else_help = true)]
    Gateways {
        #[command(flatten)]
        route: RouteArgs,
        /// Drop the SOCKS5 proxy, the CA and the choice of relay that were set before
        #[arg(long)]
        afresh: bool,
    },
    /// Show how calls travel, and who can see this machine's address
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show the provider's prices beside those that you accepted
    Prices {
        /// Agree to them. A price that has more than doubled is refused until you do
        #[arg(long)]
        accept: bool,
        /// Print a JSON array, in nano-dollars
        #[arg(long)]
        json: bool,
    },
    /// Print a new code for the operator to fund
    DepositCode,
    /// Collect waiting deposits and refunds, and show the balance
    Balance {
        /// Print JSON, in nano-dollars
        #[arg(long)]
        json: bool,
        /// Ask about every lane and deposit in place of one ticket. Gateways can link the look-ups
        #[arg(long)]
        catch_up: bool,
    },
    /// Make one paid POST, and print the answer as it arrives
    Call {
        #[command(flatten)]
        request: RequestArgs,
        #[command(flatten)]
        limits: LimitArgs,
    },
    /// Print the Authorization value that pays for exactly this POST of application/json
    Sign {
        #[command(flatten)]
        request: RequestArgs,
    },
    /// Take back spends that were signed and never arrived
    Cancel,
    /// Renew the credit that is past half of its lifetime
    Renew,
    /// List deposits, charges and fees, oldest first
    History {
        /// Print a JSON array, in nano-dollars
        #[arg(long)]
        json: bool,
    },
    /// Rebuild damaged files from the copies that are left, or from the secret
    Repair {
        /// Count credit that is out of reach as expired, and stop warning of it
        #[arg(long)]
        accept_loss: bool,
    },
    /// Run a local proxy that pays for whatever an SDK sends it
    Serve {
        /// A loopback address
        #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8402")]
        listen: String,
        /// Let web pages of this origin spend, such as https://app.example
        #[arg(long, value_name = "ORIGIN")]
        allow_origin: Vec<String>,
        #[command(flatten)]
        limits: LimitArgs,
    },
}

#[derive(Debug, clap::Args)]
struct RouteArgs {
    /// The provider's gateways
    #[arg(value_name = "URL")]
    gateways: Vec<String>,
    /// Go through this relay in place of those that the deployment names. May be repeated
    #[arg(long, value_name = "URL")]
    relay: Vec<String>,
    /// Use no relay. The provider then sees this machine's address with every call
    #[arg(long, conflicts_with = "relay")]
    direct: bool,
    /// Make every connection through this SOCKS5 proxy, such as Tor's, in place of a relay
    #[arg(long, value_name = "HOST:PORT")]
    socks5: Option<String>,
    /// Trust the certificates in this PEM file in place of the system's
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
struct RequestArgs {
    /// Such as /v1/chat/completions
    path: String,
    /// The JSON body. @FILE reads it from a file, and @- from stdin
    #[arg(long, short, value_name = "BODY", allow_hyphen_values = true)]
    data: String,
}

#[derive(Debug, clap::Args)]
struct LimitArgs {
    /// Refuse a call that could cost more than this, in dollars
    #[arg(long, value_name = "AMOUNT")]
    max_call: Option<Money>,
    /// Refuse calls that could take a day's charges (UTC) above this, in dollars
    #[arg(long, value_name = "AMOUNT")]
    max_day: Option<Money>,
    /// Send this field of a model request, which would otherwise be removed or refused
    #[arg(long, value_name = "NAME")]
    allow_field: Vec<String>,
    /// Remove the fields that the wallet does not know, in place of refusing their request
    #[arg(long)]
    drop_unknown_fields: bool,
}

impl RouteArgs {
    fn setup(self, deployment: Option<DeploymentId>) -> Setup {
        let Self { gateways, relay, direct, socks5, ca } = self;
        Setup { gateways, deployment, relays: relay, direct, socks5, ca_file: ca }
    }
}

impl RequestArgs {
    fn read(self) -> anyhow::Result<Request> {
        let body = match self.data.strip_prefix('@') {
            Some("-") => io::read_to_string(io::stdin()).context("cannot read stdin")?.into_bytes(),
            Some(path) => std::fs::read(path).with_context(|| format!("cannot read {path}"))?,
            None => self.data.into_bytes(),
        };
        if body.starts_with("\u{feff}".as_bytes()) {
            bail!(
                "the body starts with a byte order mark, which JSON does not allow. Save it as plain UTF-8"
            );
        }
        Ok(Request::post(&self.path, body)?)
    }
}

impl LimitArgs {
    fn apply(self, options: Options) -> Options {
        let Self { max_call, max_day, allow_field, drop_unknown_fields } = self;
        Options { max_call, max_day, allow_fields: allow_field, drop_unknown_fields, ..options }
    }
}

fn say(news: &str) {
    let _ = writeln!(io::stderr(), "{news}");
}

fn print(result: impl std::fmt::Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{result}").context("cannot write to stdout")
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let default = || Some(std::env::home_dir()?.join(".quietmeter/wallet"));
    let dir = &args.dir.or_else(default).context("name the wallet's directory with --dir")?;
    let options = Options { progress: Some(Arc::new(say)), ..Options::default() };
    let open = |options| Wallet::open_with(dir, options);
    match args.command {
        Command::Init { route, deployment } => {
            let wallet = Wallet::init_with(dir, route.setup(deployment), options).await?;
            say(&wallet.status()?.summary());
            say(&format!(
                "made a wallet in {}. Back it up, then fund a code from `deposit-code`",
                dir.display()
            ));
            print(format_args!("deployment {}", wallet.deployment_id()))
        }
        Command::Gateways { route, afresh } => {
            Wallet::reroute(dir, route.setup(None), afresh, options.clone()).await?;
            say(&Wallet::open_unchecked(dir, options)?.status()?.summary());
            Ok(())
        }
        Command::Status { json } => show_status(&open(options)?.status()?, json),
        Command::Prices { accept, json } => {
            show_prices(&open(options)?.price_list(accept).await?, json)?;
            if accept {
                say("these prices are accepted");
            }
            Ok(())
        }
        Command::DepositCode => print(open(options)?.deposit_code().await?),
        Command::Balance { json, catch_up } => {
            let wallet = open(options)?;
            if catch_up {
                wallet.assume_copied().await?;
            }
            show_balance(&wallet, wallet.balance().await?, json)
        }
        Command::Call { request, limits } => {
            call(&open(limits.apply(options))?, &request.read()?).await
        }
        Command::Sign { request } => {
            let wallet = open(options)?;
            print(wallet.sign(&request.read()?).await?.to_authorization())?;
            upkeep(&wallet).await;
            Ok(())
        }
        Command::Cancel => {
            print(format_args!("spends taken back: {}", open(options)?.cancel().await?))
        }
        Command::Renew => print(format_args!("base fees paid: {}", open(options)?.upkeep().await?)),
        Command::History { json } => {
            let entries = open(options)?.history().await?;
            match json {
                true => print(serde_json::to_string(&entries)?),
                false => entries.iter().try_for_each(show_entry),
            }
        }
        Command::Repair { accept_loss } => {
            let done = Wallet::repair(dir, options.clone()).await?;
            print(if done.is_empty() { "nothing needed repair".into() } else { done.join("\n") })?;
            let wallet = open(options)?;
            if accept_loss {
                wallet.accept_loss().await?;
            }
            show_balance(&wallet, wallet.balance().await?, false)
        }
        Command::Serve { listen, allow_origin, limits } => {
            let wallet = open(Options { parallel: true, ..limits.apply(options) })?;
            serve(wallet, &listen, &allow_origin).await
        }
    }
}

async fn call(wallet: &Wallet, request: &Request) -> anyhow::Result<()> {
    let mut answer = wallet.call(request).await?;
    let (status, mut ends_line) = (answer.status, true);
    let printed = async {
        while let Some(chunk) = answer.chunk().await? {
            let mut stdout = io::stdout();
            stdout
                .write_all(&chunk)
                .and_then(|()| stdout.flush())
                .context("cannot write to stdout")?;
            ends_line = chunk.ends_with(b"\n");
        }
        anyhow::Ok(())
    };
    let printed = printed.await;
    if !ends_line && io::stdout().is_terminal() {
        print("")?;
    }
    if !answer.is_free() {
        match answer.receipt().await {
            Ok(receipt) => say(&format!("charged {}{}", receipt.charge, basis(receipt.estimated))),
            Err(cause) => say(&cause.to_string()),
        }
    }
    printed?;
    upkeep(wallet).await;
    if !status.is_success() {
        bail!("the answer, printed above, has status {status}");
    }
    Ok(())
}

/// It follows the command's own work, which has succeeded whatever happens here.
async fn upkeep(wallet: &Wallet) {
    if wallet.needs_upkeep().await.unwrap_or(true)
        && let Err(cause) = wallet.upkeep().await
    {
        say(&format!("other lanes were not tended: {cause}"));
    }
}

async fn serve(wallet: Wallet, listen: &str, origins: &[String]) -> anyhow::Result<()> {
    // Each call takes two sockets and a lock, and the usual soft limit is 1,024 files.
    let files = rustix::process::Resource::Nofile;
    let limit = rustix::process::getrlimit(files);
    let _ = rustix::process::setrlimit(
        files,
        rustix::process::Rlimit { current: limit.maximum, ..limit },
    );
    wallet.prover().await?;
    let proxy = Proxy::bind(wallet, listen, origins).await?;
    let (first, second) = (nth_signal(1)?, nth_signal(2)?);
    let url = format!("http://{}", proxy.address());
    print(format_args!("ready {url}"))?;
    say(&format!("set OPENAI_BASE_URL={url}/v1 or ANTHROPIC_BASE_URL={url}, with any API key"));
    let stop = async {
        first.await;
        say("stopping once the calls under way have ended. A second signal cuts them off");
    };
    tokio::select! {
        () = proxy.run_until(stop) => Ok(()),
        () = second => Ok(()),
    }
}

/// Ends when SIGINT and SIGTERM have come `count` times between them.
fn nth_signal(count: usize) -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        for _ in 0..count {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        }
    })
}

fn basis(estimated: bool) -> &'static str {
    if estimated { " (an estimate)" } else { "" }
}

fn time(seconds: u64) -> String {
    // Four digits of year are all that the format has.
    let seconds = seconds.min(253_402_300_799);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

/// Fails, once the figures are printed, if they may leave money out.
fn show_balance(wallet: &Wallet, balance: Balance, json: bool) -> anyhow::Result<()> {
    if let expired @ 1.. = balance.expired.saturating_sub(balance.out_of_reach) {
        say(&explain_expiry(expired, wallet.identity.deployment.lifetime()));
    }
    print_balance(balance, json)?;
    match balance.out_of_reach {
        0 => Ok(()),
        amount => Err(crate::Error::OutOfReach(amount).into()),
    }
}

fn print_balance(balance: Balance, json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string(&balance)?);
    }
    if balance.current && !balance.exhaustive && balance.out_of_reach == 0 {
        say(SPOT_CHECK);
    }
    print(format_args!("balance {}", Dollars(balance.balance.into())))?;
    print(format_args!("pending {}", Dollars(balance.pending.into())))?;
    if balance.expired > 0 {
        print(format_args!("expired {}", Dollars(balance.expired.into())))?;
    }
    if balance.unresolved > 0 {
        print(format_args!("charged or expired {}", Dollars(balance.unresolved.into())))?;
    }
    balance.expires_at.map_or(Ok(()), |at| {
        print(format_args!(
            "expires {}, unless a call, `serve` or `renew` runs before then",
            time(at)
        ))
    })
}

fn show_status(status: &Status, json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string(status)?);
    }
    print(format_args!("deployment {}", status.deployment))?;
    print(format_args!("gateways {}", status.gateways.join(" ")))?;
    status.relay_list.iter().try_for_each(|list| print(format_args!("relay list {list}")))?;
    print(status.summary())
}

fn show_prices(prices: &[Price], json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string(prices)?);
    }
    prices.iter().try_for_each(|Price { name, amount, accepted }| {
        let change = match accepted {
            Some(accepted) if accepted == amount => String::new(),
            Some(accepted) => format!(" (was {accepted})"),
            None => " (new)".into(),
        };
        print(format_args!("{:<14} {name}{change}", Dollars(amount.nanos().into())))
    })
}

fn show_entry(entry: &Entry) -> anyhow::Result<()> {
    let (sign, what) = match &entry.event {
        Event::Deposit => ('+', "deposit".to_owned()),
        Event::Call { path } => ('-', format!("call {path}{}", basis(entry.estimated))),
        Event::Fee { purpose } => ('-', format!("fee {purpose:?}").to_lowercase()),
        Event::Expired => ('-', "expired".to_owned()),
        Event::Unresolved => ('-', "charged or expired".to_owned()),
        Event::OtherCopy => ('-', "spent by another copy of this wallet".to_owned()),
    };
    print(format_args!(
        "{} {sign}{:<14} {what}",
        time(entry.at / 1000),
        Dollars(entry.amount.into())
    ))
}
