//! `wallet allow`, `allowances`, `take-back` and `accept`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use quietmeter_wallet::{Allowance, AllowanceStatus, Dollars, Money, Options, Wallet};
use zeroize::Zeroizing;

use super::show::show_balance;
use super::{RouteArgs, print, say};

#[derive(Debug, clap::Subcommand)]
pub(super) enum Command {
    /// Make a file with which an agent or a fleet can spend at most this much, and print its name
    Allow {
        /// In dollars
        #[arg(allow_negative_numbers = true)]
        amount: Money,
        /// [default: allowance-NUMBER]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        /// Top up this allowance, whose holders need no new file
        #[arg(long, value_name = "NUMBER", conflicts_with = "out")]
        to: Option<u32>,
        /// Name this order. A repeat with the same name, on any device, grants nothing more
        #[arg(long, value_name = "NAME")]
        order: Option<String>,
    },
    /// List the allowances, with the most that is left of each
    Allowances {
        /// Print a JSON array, in nano-dollars
        #[arg(long)]
        json: bool,
        /// Write this allowance's file again, and print its name
        #[arg(long, value_name = "NUMBER", conflicts_with = "json")]
        export: Option<u32>,
    },
    /// End an allowance, and take back what is left of it
    TakeBack {
        /// As `allowances` shows it
        number: u32,
        // Gains a wallet that no altered holder can hold up; nothing to measure. Off because the rest is lost.
        // Turn it on if taking back keeps failing. See journal/allowances.md.
        /// Give up what is left, if taking it back keeps failing
        #[arg(long)]
        write_off: bool,
    },
    /// Make a wallet that spends an allowance. It reaches the provider as the owner's does, unless told otherwise
    Accept {
        /// The file from `allow`, or - for stdin
        file: PathBuf,
        #[command(flatten)]
        route: RouteArgs,
    },
}

impl Command {
    pub async fn run(self, dir: &Path, options: Options) -> anyhow::Result<()> {
        let open = || Wallet::open_with(dir, options.clone());
        match self {
            Self::Allow { amount, to: Some(number), order, .. } => {
                let tell = |was_added| match was_added {
                    true if order.is_some() => print(format_args!(
                        "allowance {number} already has the {amount} of this order"
                    )),
                    true => print(format_args!(
                        "allowance {number} already has the {amount} of the interrupted top-up"
                    )),
                    false => print(format_args!("added {amount} to allowance {number}")),
                };
                open()?.top_up_and(order.as_deref(), number, amount, tell).await
            }
            Self::Allow { amount, out, order, .. } => {
                allow(&open()?, order.as_deref(), amount, out).await
            }
            Self::Allowances { export: Some(number), .. } => {
                write(&open()?.allowance(number).await?, None)
            }
            Self::Allowances { json, .. } => match open()?.allowances().await? {
                all if json => print(serde_json::to_string(&all)?),
                all if all.is_empty() => print("there are no allowances"),
                all => all.iter().try_for_each(show),
            },
            Self::TakeBack { number, write_off: true } => {
                open()?.write_off(number).await?;
                print(format_args!("wrote off allowance {number}"))
            }
            Self::TakeBack { number, .. } => print(format_args!(
                "took back {}",
                Dollars(open()?.take_back(number).await?.into())
            )),
            Self::Accept { file, route } => {
                let bytes =
                    read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                let allowance = Allowance::from_bytes(&bytes)?;
                let wallet =
                    Wallet::accept_with(dir, &allowance, route.setup(None), options.clone())
                        .await?;
                say(&wallet.status()?.summary());
                say(&format!(
                    "made a wallet for allowance {} in {}",
                    allowance.number,
                    dir.display()
                ));
                show_balance(&wallet, wallet.balance().await?, false)
            }
        }
    }
}

async fn allow(
    wallet: &Wallet,
    order: Option<&str>,
    amount: Money,
    out: Option<PathBuf>,
) -> anyhow::Result<()> {
    // An earlier run of this order may have written its file.
    let written = out.as_deref().filter(|it| it.is_file() && *it != "-");
    let written = written
        .and_then(|file| Some((file.to_owned(), Allowance::from_bytes(&read(file).ok()?).ok()?)));
    if let Some((file, allowance)) = &written
        && wallet.finish_allowing(order, amount, allowance).await?
    {
        return print(file.display());
    }
    out.as_deref().map_or(Ok(()), check_free)?;
    let keep = |allowance: Allowance| {
        say(&format!("made allowance {} of {amount}", allowance.number));
        write(&allowance, out)
            .context("repeat the command, with another `--out` if need be, for the same allowance")
    };
    wallet.allow_and(order, amount, keep).await
}

fn check_free(file: &Path) -> anyhow::Result<()> {
    ensure!(file.symlink_metadata().is_err(), "{} exists. Choose another name", file.display());
    let is_there = |dir: &Path| dir.as_os_str().is_empty() || dir.is_dir();
    ensure!(
        file.parent().is_some_and(is_there),
        "the directory of {} does not exist",
        file.display()
    );
    Ok(())
}

fn write(allowance: &Allowance, file: Option<PathBuf>) -> anyhow::Result<()> {
    let number = allowance.number;
    let further = (2..).map(|copy| format!("allowance-{number}.{copy}"));
    let mut names = [format!("allowance-{number}")].into_iter().chain(further).map(PathBuf::from);
    let file = file
        .or_else(|| names.find(|it| it.symlink_metadata().is_err()))
        .expect("some name is free");
    quietmeter_files::create(&file, allowance.to_bytes())
        .with_context(|| format!("cannot make {}", file.display()))?;
    say(
        "whoever has this file can spend the allowance, after `quietmeter wallet --dir DIR accept FILE`",
    );
    print(file.display())
}

fn read(file: &Path) -> io::Result<Zeroizing<Vec<u8>>> {
    let source: Box<dyn Read> =
        if file == "-" { Box::new(io::stdin()) } else { Box::new(File::open(file)?) };
    let mut bytes = Zeroizing::new(Vec::new());
    source.take(Allowance::MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn show(
    &AllowanceStatus { number, allowed, left, altered, .. }: &AllowanceStatus,
) -> anyhow::Result<()> {
    let left = match altered {
        true => "altered by its holder".into(),
        false => format!("up to {} left", Dollars(left.into())),
    };
    print(format_args!("{number} allowed {}, {left}", Dollars(allowed.into())))
}
