//! `quietmeter wallet`. Results go to stdout, and progress to stderr.

mod allowances;
mod call;
mod first_contact;
mod news;
mod proxy;
mod show;
mod spending;
mod tokens;
mod topup;
mod words;

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use quietmeter_protocol::{AmountError, DeploymentId, Money, Payee, Provider};
use quietmeter_wallet::{Error, Options, Setup, Wallet, WhichPayout};

use self::call::{CallArgs, RequestArgs};
use self::news::say;
use self::proxy::ServeArgs;
use self::show::{show_balance, show_entry, show_prices, show_status};
use self::spending::SpendingArgs;
use crate::providers::{Name, Providers};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The wallet's directory [default: ~/.quietmeter/wallet]
    #[arg(long, global = true, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Use only the wallet that `add` made under this name
    #[arg(long, global = true, value_name = "NAME")]
    provider: Option<Name>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Make a wallet. Given a relay's URL and --deployment, it never shows the provider this machine's address
    Init(InitArgs),
    /// Make a wallet for a further provider. Apps then name its models as NAME/MODEL
    Add {
        /// What you will call it
        name: Name,
        #[command(flatten)]
        init: InitArgs,
    },
    /// Send the calls that name only this model to this provider
    Pin {
        model: String,
        /// `default` takes the pin off
        name: Name,
    },
    /// Print the 24 words from which `recover` finds a wallet's money, for each provider
    Words,
    /// Make a wallet from its 24 words, which it reads on stdin. Other devices with them can go on paying
    Recover(InitArgs),
    /// Change how the wallet reaches its deployment. What is not named stays as it is
    #[command(arg_required_else_help = true)]
    Gateways {
        #[command(flatten)]
        route: RouteArgs,
        /// Drop the SOCKS5 proxy, the CA, --near and the choice of relay that were set before
        #[arg(long)]
        afresh: bool,
    },
    /// Show how calls travel, and who can see this machine's address
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show the relays in use, and those that the provider has listed since
    Relays {
        /// Use this listed relay too. It will see this machine's address. May be repeated
        #[arg(long, value_name = "URL")]
        accept: Vec<String>,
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
    /// Buy credit: by stablecoin if the wallet has a key, or else at the provider's checkout
    Topup(topup::Args),
    /// Turn a provider's gift into credit
    Claim {
        /// As the provider gave it, from `gift-` on
        gift: String,
    },
    /// Print a new code to pay for, and on stderr where to pay
    DepositCode,
    /// Collect waiting deposits and refunds, and show the balance
    Balance {
        /// Print JSON, in nano-dollars
        #[arg(long)]
        json: bool,
        // Gains a balance that has asked about every lane; not measured. Off because gateways can
        // link the look-ups. Turn it on after another copy of the wallet was used. See
        // journal/wallet-lanes.md.
        /// Ask about every lane and deposit, also other devices'. Gateways can link the look-ups
        #[arg(long)]
        catch_up: bool,
    },
    /// Make one paid call, and print the answer as it arrives
    Call {
        #[command(flatten)]
        call: CallArgs,
        #[command(flatten)]
        limits: LimitArgs,
    },
    /// Print the Authorization value that pays for exactly this method, path, headers and body
    Sign {
        #[command(flatten)]
        request: RequestArgs,
    },
    /// Turn credit into a voucher for the provider to pay. Run it again to get the same voucher
    Withdraw {
        /// In dollars and whole cents, or `all`
        #[arg(allow_negative_numbers = true, value_parser = amount_or_all)]
        amount: std::option::Option<Money>,
        /// The reference that the provider gave you for this payout
        #[arg(long, value_name = "REFERENCE")]
        payee: Payee,
        /// Withdraw nothing more, and get a new voucher for the payout that had this reference
        #[arg(long, value_name = "REFERENCE")]
        instead_of: Option<Payee>,
        /// Does nothing. Release 0.3.1 asked for it
        #[arg(long, hide = true)]
        new: bool,
    },
    #[command(flatten)]
    Allowances(allowances::Command),
    /// Take back spends that were signed and never arrived
    Cancel,
    /// Give all the credit, with every provider, a whole lifetime from now. It costs some base fees
    Renew,
    /// Take back the money that other copies of the wallet hold, as after a restore, and show the exact balance
    Gather,
    /// List deposits, charges and fees, oldest first
    History {
        /// Print a JSON array, in nano-dollars
        #[arg(long)]
        json: bool,
    },
    /// Total what was spent with all providers, by day, model or provider
    Spending(SpendingArgs),
    /// Rebuild damaged files from the copies that are left, or from the secret
    Repair {
        // Ends the warnings and waits for credit that is out of reach; nothing to measure. Off
        // because a newer state may yet bring it back. Turn it on once none is left. See
        // journal/wallet-damage.md.
        /// Count credit that is out of reach as expired, and stop warning of it
        #[arg(long)]
        accept_loss: bool,
    },
    /// Run a local proxy that pays for whatever an SDK sends it
    Serve {
        #[command(flatten)]
        proxy: ServeArgs,
        #[command(flatten)]
        limits: LimitArgs,
    },
    /// Run a command whose OpenAI and Anthropic SDKs pay from this wallet
    Run {
        /// The program and its arguments, after --
        #[arg(required = true, trailing_var_arg = true, value_name = "COMMAND")]
        command: Vec<OsString>,
        #[command(flatten)]
        limits: LimitArgs,
    },
}

fn amount_or_all(text: &str) -> Result<Option<Money>, AmountError> {
    if text.trim().eq_ignore_ascii_case("all") { Ok(None) } else { text.parse().map(Some) }
}

#[derive(Debug, clap::Args)]
#[command(mut_arg("gateways", |urls| urls.required_unless_present_all(["relay", "deployment"])))]
struct InitArgs {
    #[command(flatten)]
    route: RouteArgs,
    /// Refuse any deployment but the one with this id
    #[arg(long, value_name = "ID")]
    deployment: Option<DeploymentId>,
}

#[derive(Debug, clap::Args)]
struct RouteArgs {
    /// One of the provider's relays, or else its gateways, which then see this machine's address once
    #[arg(value_name = "URL")]
    gateways: Vec<String>,
    /// Go through this relay in place of those that the deployment names. May be repeated
    #[arg(long, value_name = "URL")]
    relay: Vec<String>,
    // Gains one hop less for each call, and needs no relay; the wait saved was not measured by
    // itself. Off because the provider could link calls by address. Turn it on where the address is
    // hidden otherwise, or is no secret. See journal/wallet-relays.md.
    /// Use no relay. The provider then sees this machine's address with every call
    #[arg(long, conflicts_with = "relay")]
    direct: bool,
    // Gains the round trip to a relay of a random region, which is over 100 ms among six. Off because
    // it shows the provider the user's region. Turn it on if that is no secret. See journal/near.md.
    /// Time the relays, and use the nearest while they work. This shows the provider your region
    #[arg(long, conflicts_with = "socks5")]
    near: bool,
    // Gains an address that no relay sees; its cost was not measured. Off because it needs a proxy,
    // and a connection for each call. Turn it on if you trust none of the relays. See
    // journal/wallet-relays.md.
    /// Make every connection through this SOCKS5 proxy, such as Tor's, in place of a relay
    #[arg(long, value_name = "HOST:PORT")]
    socks5: Option<String>,
    /// Trust the certificates in this PEM file in place of the system's
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
struct LimitArgs {
    // This and the next bound what an app or a provider can take; their cost was not measured. Off
    // because no amount suits every API. Turn them on for an app that runs unattended. See
    // journal/bugs/max-day-processes.md.
    /// Refuse a call that could cost more than this, in dollars
    #[arg(long, value_name = "AMOUNT")]
    max_call: Option<Money>,
    /// Refuse calls that could take a day's charges (UTC) above this, in dollars
    #[arg(long, value_name = "AMOUNT")]
    max_day: Option<Money>,
    // This and the next let through what an API needs and the wallet does not know; nothing to
    // measure. Off because such a value can name the user. Turn them on for a name whose values you
    // have seen. See journal/wallet-requests.md.
    /// Send this field of a model request, which would otherwise be removed or refused
    #[arg(long, value_name = "NAME")]
    allow_field: Vec<String>,
    /// Let this header through on routes that list it, though it can tag you, as a cookie does
    #[arg(long, value_name = "NAME")]
    allow_header: Vec<String>,
    // Gains an answer where an app sends fields that cannot be turned off; nothing to measure. Off
    // because a dropped field can change the answer unnoticed. Turn it on for such an app. See
    // journal/wallet-requests.md.
    /// Remove the fields that the wallet does not know, in place of refusing their request
    #[arg(long)]
    drop_unknown_fields: bool,
    // Gains the cached rate for a prefix that conversations share; not measured. Off because the
    // provider can then link them. Turn it on for a batch of like prompts. See journal/cache-salts.md.
    /// Give all calls one prompt cache, in place of one for each conversation. This links them
    #[arg(long)]
    share_cache: bool,
}

impl InitArgs {
    fn setup(self) -> anyhow::Result<Setup> {
        let setup = self.route.setup(self.deployment);
        first_contact::confirm(&setup).map(|()| setup)
    }
}

impl RouteArgs {
    fn setup(self, deployment: Option<DeploymentId>) -> Setup {
        let Self { gateways, relay, direct, near, socks5, ca } = self;
        Setup { gateways, deployment, relays: relay, direct, socks5, ca_file: ca, near }
    }
}

impl LimitArgs {
    fn apply(self, options: Options) -> Options {
        let Self { max_call, max_day, allow_field, allow_header, drop_unknown_fields, share_cache } =
            self;
        Options {
            max_call,
            max_day,
            allow_fields: allow_field,
            allow_headers: allow_header,
            drop_unknown_fields,
            share_cache,
            ..options
        }
    }
}

fn print(result: impl std::fmt::Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{result}").context("cannot write to stdout")
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let default = || Some(std::env::home_dir()?.join(".quietmeter/wallet"));
    let main =
        args.dir.clone().or_else(default).context("name the wallet's directory with --dir")?;
    let (providers, chosen) = (&Providers::at(&main), args.provider);
    let name = match (&args.command, chosen.clone()) {
        (Command::Add { .. } | Command::Pin { .. }, Some(_)) => {
            bail!("this command takes no --provider")
        }
        (Command::Add { name, .. }, None) => name.clone(),
        (Command::Init(_) | Command::Recover(_) | Command::Allowances(_), name) => {
            name.unwrap_or_default()
        }
        (
            Command::Pin { .. }
            | Command::Call { .. }
            | Command::Renew
            | Command::Words
            | Command::Spending(_)
            | Command::Serve { .. }
            | Command::Run { .. },
            None,
        ) => Name::default(),
        (_, name) => providers.expect(name.unwrap_or_default())?,
    };
    let dir = &providers.dir_of(&name);
    let options =
        Options { progress: Some(Arc::new(say)), provider: name.if_added(), ..Options::default() };
    let open = |options| Wallet::open_with(dir, options);
    match args.command {
        Command::Init(init) | Command::Add { init, .. } => {
            let wallet = Wallet::init_with(dir, init.setup()?, options).await?;
            say(&wallet.status()?.summary());
            let command = command_for(args.dir.as_deref(), &name);
            say(&format!(
                "made a wallet in {}. Write down the 24 words from `{command} words`, which are its backup. Then run \
                 `{command} topup 5`, or fund a code from `{command} deposit-code`",
                dir.display()
            ));
            print(format_args!("deployment {}", wallet.deployment_id()))
        }
        Command::Pin { model, name } => providers.pin(&model, &name),
        Command::Spending(spending) => spending.run(providers, chosen, options).await,
        Command::Words => words::show(providers, chosen),
        Command::Recover(args) => words::recover(dir, &name, args.setup()?, options).await,
        Command::Gateways { route, afresh } => {
            Wallet::reroute(dir, route.setup(None), afresh, options.clone()).await?;
            say(&quietmeter_wallet::hosting::status_of(dir, options)?.summary());
            Ok(())
        }
        Command::Status { json } => show_status(&open(options)?.status()?, json),
        Command::Relays { accept } if accept.is_empty() => {
            print(open(options)?.current_status().await?.summary())
        }
        Command::Relays { accept } => {
            let wallet = open(options)?;
            wallet.accept_relays(&accept).await?;
            print(wallet.status()?.summary())
        }
        Command::Prices { accept, json } => {
            show_prices(&open(options)?.price_list(accept).await?, json)?;
            if accept {
                say("these prices are accepted");
            }
            Ok(())
        }
        Command::Topup(args) => args.run(&open(options)?).await,
        Command::Claim { gift } => topup::claim(&open(options)?, &gift).await,
        Command::DepositCode => deposit_code(&open(options)?).await,
        Command::Balance { json, catch_up } => {
            let wallet = open(options)?;
            if let [_, others @ ..] = &providers.among(chosen)?[..]
                && !others.is_empty()
            {
                let others = Vec::from_iter(others.iter().map(Name::to_string)).join(", ");
                say(&format!(
                    "this is the default wallet's. --provider NAME shows that of {others}"
                ));
            }
            if catch_up {
                wallet.assume_copied().await?;
            }
            show_balance(&wallet, wallet.balance().await?, json)
        }
        Command::Call { call, limits } => call.run(providers, chosen, limits.apply(options)).await,
        Command::Sign { request } => {
            let wallet = open(options)?;
            let spend = wallet.sign(&request.read(&[], None)?.1).await;
            print(spend.map_err(|cause| explained(&wallet, cause))?.to_authorization())?;
            upkeep(&wallet).await;
            Ok(())
        }
        Command::Withdraw { amount, payee, instead_of, new: _ } => {
            let which = instead_of.map_or(WhichPayout::Any, WhichPayout::InsteadOf);
            print(open(options)?.withdraw_as(amount, &payee, which).await?)
        }
        Command::Allowances(command) => command.run(dir, options).await,
        Command::Cancel => {
            print(format_args!("spends taken back: {}", open(options)?.cancel().await?))
        }
        Command::Renew => renew(providers, chosen, options).await,
        Command::Gather => {
            let wallet = open(options)?;
            say(&format!("base fees paid: {}", wallet.gather().await?));
            show_balance(&wallet, wallet.balance().await?, false)
        }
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
        Command::Serve { proxy, limits } => {
            let wallets = &proxy::open(providers, chosen, limits.apply(options)).await?;
            // A proxy that lives as long as one app would date that app's calls by a payment.
            let served = tokio::select! {
                biased;
                never = topup::keep_topping_up(wallets.iter()), if !proxy.attached => match never {},
                served = proxy.serve(wallets, dir) => served,
            };
            proxy::finish_stops(wallets).await;
            served
        }
        Command::Run { command, limits } => {
            let wallets = &proxy::open(providers, chosen, limits.apply(options)).await?;
            let status = proxy::run(wallets, &command).await;
            proxy::finish_stops(wallets).await;
            crate::exit(status?)
        }
    }
}

/// How a command for this wallet begins. With less, a hint would lead to another wallet's words or money.
fn command_for(dir: Option<&Path>, name: &Name) -> String {
    let dir = dir.map(|it| format!(" --dir '{}'", it.display().to_string().replace('\'', r"'\''")));
    let provider = name.if_added().map(|it| format!(" --provider {it}"));
    format!("quietmeter wallet{}{}", dir.unwrap_or_default(), provider.unwrap_or_default())
}

/// A provider that is down must not let the credit with the others expire.
async fn renew(
    providers: &Providers,
    chosen: Option<Name>,
    options: Options,
) -> anyhow::Result<()> {
    let renew = async |name: &Name, label: &str| {
        let options = Options { provider: name.if_added(), ..options.clone() };
        let wallet = Wallet::open_with(&providers.dir_of(name), options)?;
        print(format_args!("{label}base fees paid: {}", wallet.renew().await?))?;
        let deadline = wallet.reclaim().await?.map(show::deadline);
        deadline.into_iter().for_each(|it| say(&format!("{label}{it}")));
        anyhow::Ok(())
    };
    let (names, mut failed) = (providers.among(chosen)?, Vec::new());
    if let [only] = &names[..] {
        return renew(only, "").await;
    }
    for name in names {
        if let Err(cause) = renew(&name, &format!("{name}: ")).await {
            say(&format!("{name}: {cause:#}"));
            failed.push(name.to_string());
        }
    }
    ensure!(failed.is_empty(), "not renewed: {}", failed.join(", "));
    Ok(())
}

async fn deposit_code(wallet: &Wallet) -> anyhow::Result<()> {
    let code = wallet.deposit_code().await?;
    let Provider { name, checkout } =
        wallet.current_provider().await.or_else(|_| wallet.provider())?;
    print(code)?;
    if let Some(link) = checkout {
        let name = name.as_deref().unwrap_or("the provider");
        say(&format!("pay {name} at {}", link.with_code(&code)));
    }
    Ok(())
}

fn explained(wallet: &Wallet, cause: Error) -> anyhow::Error {
    anyhow::anyhow!(wallet.explain(&cause))
}

/// It follows the command's own work, which has succeeded whatever happens here.
async fn upkeep(wallet: &Wallet) {
    if let Err(cause) = wallet.tend().await {
        say(&format!("other lanes were not tended: {cause}"));
    }
}
