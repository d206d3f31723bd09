//! `quietmeter gift` and `quietmeter owed`, which work on the billing node's data.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Args;
use quietmeter_billing::{Debt, Folder, Id, limits};
use quietmeter_deploy::{Cluster, NodeRole};
use quietmeter_protocol::Money;

use crate::output::{note, print};

const DAY: u64 = 86_400;
/// For the node to tell the ledger of a debt that is struck off.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Place {
    /// The billing node's data directory. Run this on its machine
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The directory of a `dev` cluster
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
}

#[derive(Args)]
pub struct Gifts {
    #[command(flatten)]
    place: Place,
    /// Of each, in dollars
    #[arg(allow_negative_numbers = true)]
    amount: Money,
    /// How many to make
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::GIFTS_AT_ONCE)))]
    count: u32,
    /// The last day on which one can be claimed, in UTC, such as 2030-12-31 [default: in 30 days]
    #[arg(long, value_name = "DATE", value_parser = end_of_day)]
    until: Option<u64>,
}

#[derive(Args)]
pub struct Owed {
    #[command(flatten)]
    place: Place,
    /// Strike off the payment with this id, once you have returned it
    #[arg(long, value_name = "ID")]
    returned: Option<Id>,
}

fn end_of_day(date: &str) -> Result<u64, &'static str> {
    let start = humantime::parse_rfc3339(&format!("{}T00:00:00Z", date.trim()));
    start.map(|it| seconds(it) + DAY).map_err(|_| "a date is written as 2030-12-31")
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Place {
    fn folder(&self) -> Result<Folder> {
        let Some(cluster) = &self.cluster else {
            return Folder::open(self.data.as_ref().expect("one of the two is required"));
        };
        let topology = Cluster::read_topology(cluster)?;
        let node = topology.with_role(NodeRole::Billing).next();
        let node = node.context("this cluster has no billing node: `dev --billing` adds one")?;
        Folder::open(&cluster.join("data").join(&*node.name))
            .with_context(|| format!("run this where {} runs, with --data", node.name))
    }
}

impl Gifts {
    pub fn run(self) -> Result<()> {
        let (folder, now) = (self.place.folder()?, seconds(SystemTime::now()));
        let until = self.until.unwrap_or((now / DAY + 31) * DAY);
        ensure!(until > now, "that day is over");
        (0..self.count).try_for_each(|_| print(folder.give(self.amount, until)?))?;
        note(
            "whoever has one gets its amount with `quietmeter wallet claim GIFT`. They cannot be shown again",
        );
        Ok(())
    }
}

impl Owed {
    pub fn run(self) -> Result<()> {
        let folder = self.place.folder()?;
        if let Some(id) = self.returned {
            folder.strike_off(id)?;
            let began = Instant::now();
            while folder.alone_knows_returned(id)? && began.elapsed() < PATIENCE {
                std::thread::sleep(PATIENCE / 100);
            }
            if folder.alone_knows_returned(id)? {
                note(
                    "it is struck off, but until the node has told the ledger, a restored disk would list it again",
                );
            }
        }
        for (id, amount, awaited) in folder.under_way()? {
            note(format_args!(
                "under way, and not to be repaid: {id} of {amount} waits for {awaited}"
            ));
        }
        let debts = folder.debts()?;
        if debts.is_empty() {
            note("nothing is owed");
        }
        debts.into_iter().try_for_each(|(id, Debt { amount, payer, transaction, cause, .. })| {
            print(format_args!("{id} {amount} to {payer}, paid in {transaction}: {cause}"))
        })
    }
}
