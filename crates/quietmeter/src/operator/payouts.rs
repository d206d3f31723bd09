//! `quietmeter redeem` and `quietmeter payouts` (W3, W4, W6).

use std::collections::HashSet;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use quietmeter_ledger_client::{
    IfExpired, Pause, PayoutSetting, PayoutStatus, Redemption, Verdict, verdict_as_json,
};
use quietmeter_protocol::{
    Chain, Dollars, Generation, Money, PAYOUT_UNIT, Scheme, Voucher, is_blank,
};
use serde::Serialize;

use super::Operator;
use super::command::{At, Report};
use crate::output::print;

#[derive(Args)]
pub struct Redeem {
    #[command(flatten)]
    report: Report,
    /// From `wallet withdraw`
    voucher: Voucher,
    /// Only show whom it pays and how much, and whether it could be redeemed
    #[arg(long)]
    check: bool,
}

#[derive(Subcommand)]
pub enum PayoutsCommand {
    /// Show whether payouts are on, and what has been redeemed
    Status(Report),
    /// Let wallets withdraw and billing redeem, or change the daily limit
    On {
        #[command(flatten)]
        at: At,
        /// The most that is redeemed in any 24 hours, in dollars
        #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
        daily_limit: Money,
    },
    /// Stop new payouts and redemptions. Vouchers can be redeemed later, unless they lapse meanwhile
    Off(At),
    /// Close a voucher unpaid, so that its wallet gets the money back
    Void {
        #[command(flatten)]
        report: Report,
        /// From `wallet withdraw`
        voucher: Voucher,
        // Lets voids go on under an old refund key; nothing to measure. Off because a void destroys a
        // payout that is over a lifetime old. Turn it on for one that is known to be younger. See
        // journal/bugs/late-void-destroys-voucher.md.
        /// Void it although the refund key is so old that its money may be unable to return
        #[arg(long)]
        even_if_expired: bool,
    },
    /// Tell a restored ledger of the vouchers that billing has redeemed, or sent without an answer
    Replay {
        #[command(flatten)]
        at: At,
        /// One voucher on each line
        file: PathBuf,
        /// These are vouchers that billing has voided
        #[arg(long)]
        voids: bool,
        /// Billing knows that these were redeemed, so take them even if they could have lapsed
        #[arg(long, conflicts_with = "voids")]
        confirmed: bool,
    },
    /// End the pause that follows `restore` or `reopen`
    Resume {
        #[command(flatten)]
        at: At,
        /// After a restore: how many vouchers billing has ever redeemed
        #[arg(long, value_name = "N")]
        redemptions: Option<u64>,
        /// After a restore: how many vouchers billing has ever voided
        #[arg(long, value_name = "N")]
        voids: Option<u64>,
    },
}

impl Redeem {
    pub async fn run(self) -> Result<()> {
        let (Self { report, voucher, check }, ledger) = (&self, self.report.at.operator()?.ledger);
        let before = ledger.check_voucher(voucher.clone()).await?;
        if *check {
            return show(report, voucher, before);
        }
        let (verdict, has_retried) = ledger.noting_retries(ledger.redeem(voucher.clone())).await;
        match verdict? {
            repeat @ Ok(Redemption::AlreadyRedeemed) if has_retried && before != repeat => {
                show_lost_answer(report, voucher)
            }
            verdict => show(report, voucher, verdict),
        }
    }
}

/// For a voucher that a try of this very command has redeemed, as far as can be known.
fn show_lost_answer(report: &Report, voucher: &Voucher) -> Result<()> {
    if report.json {
        let mut json = verdict_as_json(voucher, Ok(Redemption::AlreadyRedeemed));
        json["answer_lost"] = true.into();
        return print(json);
    }
    print(format!(
        "redeemed: pay {} to {}, unless someone else redeemed this voucher in the same moment: the \
         ledger's first answer was lost",
        voucher.amount(),
        voucher.payee()
    ))
}

fn show(report: &Report, voucher: &Voucher, verdict: Verdict) -> Result<()> {
    if report.json {
        print(verdict_as_json(voucher, verdict))?;
        return Ok(verdict.map(drop)?);
    }
    let (amount, payee) = (voucher.amount(), voucher.payee());
    print(match verdict? {
        Redemption::Redeemable => format!("redeemable: {amount} for {payee}"),
        Redemption::Redeemed => format!("redeemed: pay {amount} to {payee}"),
        Redemption::AlreadyRedeemed => {
            format!("already redeemed: {amount} for {payee}; nothing changed, so pay it only once")
        }
        Redemption::Voided => format!(
            "voided: {amount} for {payee} returns to its wallet. Keep the voucher, which a restored \
             ledger must be told of"
        ),
    })
}

impl PayoutsCommand {
    pub async fn run(self) -> Result<()> {
        let (at, setting) = match self {
            Self::Status(report) => {
                return report
                    .print(&Standing::from(report.at.operator()?.ledger.payouts().await?));
            }
            Self::Void { report, voucher, even_if_expired } => {
                let ledger = report.at.operator()?.ledger;
                let verdict = ledger.void(voucher.clone(), IfExpired::of(even_if_expired)).await?;
                return show(&report, &voucher, verdict);
            }
            Self::Replay { at, file, voids, confirmed } => {
                return at.operator()?.replay(&file, voids, confirmed).await;
            }
            Self::On { at, daily_limit } => {
                ensure!(daily_limit >= PAYOUT_UNIT, "the smallest payout is {PAYOUT_UNIT}");
                (at, PayoutSetting::On { daily_limit })
            }
            Self::Off(at) => (at, PayoutSetting::Off),
            Self::Resume { at, redemptions, voids } => {
                return print(Standing::from(at.operator()?.resume(redemptions, voids).await?));
            }
        };
        let operator = at.operator()?;
        let status = operator.ledger.set_payouts(setting).await?;
        operator.remember_daily_limit(status.daily_limit);
        print(Standing::from(status))
    }
}

impl Operator {
    /// For a cluster on one machine: turns payouts on with a generous limit, unless they are on.
    pub async fn open_payouts(&self) -> Result<()> {
        if self.ledger.payouts().await?.daily_limit.is_none() {
            self.ledger.set_payouts(PayoutSetting::On { daily_limit: "1000000".parse()? }).await?;
        }
        Ok(())
    }

    async fn resume(&self, redemptions: Option<u64>, voids: Option<u64>) -> Result<PayoutStatus> {
        let status = self.ledger.payouts().await?;
        if status.pause == Some(Pause::Restored) {
            self.check_voids(voids).await?;
            self.check_no_gateway_lags(status.generation).await?;
            self.take_precautions_again(status.daily_limit).await?;
        }
        Ok(self.ledger.set_payouts(PayoutSetting::Resume { redemptions }).await?)
    }

    /// W12: a returned payout may now get a second ticket. A gateway in an earlier epoch could file that where
    /// a spend of the first would not look.
    async fn check_no_gateway_lags(&self, generation: Generation) -> Result<()> {
        let notices = self.checked(self.ledger.offer_notices(&Chain::default()).await?)?;
        if notices.scheme(&self.cluster.deployment, generation) != Some(Scheme::Notes) {
            return Ok(());
        }
        let (epoch, pages) = (self.ledger.head().await?.epoch, self.gateway_pages().await);
        for name in self.unrevoked_gateways(&pages, &self.ledger.reissued().await)? {
            let page = pages.iter().find(|page| *page.node.name == name);
            if page.and_then(|it| it.figure("quietmeter_gateway_epoch")) < Some(epoch.into()) {
                bail!(
                    "{name} has not shown epoch {epoch}, and could let a returned payout be spent \
                     twice: start it or `quietmeter revoke` it, and resume again"
                );
            }
        }
        Ok(())
    }

    /// A restored ledger would pay a voucher whose void it has forgotten.
    async fn check_voids(&self, billings: Option<u64>) -> Result<()> {
        match (billings, self.ledger.voids().await?.by_billing) {
            (None, held @ 1..) => bail!(
                "the restored ledger knows of {held} voids, and would pay any other voucher that was \
                 voided: have billing replay its own with --voids, and give their number as --voids"
            ),
            (Some(made), held) if made > held => bail!(
                "the restored ledger knows of only {held} of billing's {made} voids: have billing \
                 replay the rest"
            ),
            _ => Ok(()),
        }
    }

    async fn replay(&self, file: &Path, are_voids: bool, are_confirmed: bool) -> Result<()> {
        let place = |line| format!("line {line} of {}", file.display());
        let text = std::fs::read_to_string(file);
        let text = text.with_context(|| format!("cannot read {} as UTF-8", file.display()))?;
        let lines = (1..).zip(text.lines());
        let (lines, texts): (Vec<usize>, Vec<_>) =
            lines.filter(|(_, text)| !text.chars().all(is_blank)).unzip();
        let parse = |(line, text): (&usize, &str)| {
            text.parse().with_context(|| format!("nothing changed: {} is no voucher", place(*line)))
        };
        let vouchers = lines.iter().zip(texts).map(parse).collect::<Result<Vec<Voucher>>>()?;
        let closed = async || {
            anyhow::Ok(match are_voids {
                true => self.ledger.voids().await?.by_billing,
                false => self.ledger.payouts().await?.redemptions,
            })
        };
        let before = closed().await?;
        let verdicts = match are_voids {
            true => self.ledger.replay_voids(&vouchers).await?,
            false if are_confirmed => self.ledger.replay_confirmed(&vouchers).await?,
            false => self.ledger.replay(&vouchers).await?,
        };
        // `resume` counts payouts, and one may be on several lines.
        let taken = vouchers.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok());
        let taken = taken.map(|(voucher, _)| voucher.id().0).collect::<HashSet<_>>().len();
        let refusal = |(line, verdict): (&usize, Verdict)| {
            verdict.err().map(|why| format!("{} was not taken: {why}", place(*line)))
        };
        let refusals: Vec<_> = lines.iter().zip(verdicts).filter_map(refusal).collect();
        let new = closed().await?.saturating_sub(before);
        print(format!("replayed {taken} vouchers, of which the ledger lacked {new}"))?;
        ensure!(refusals.is_empty(), "{}", refusals.join("\n"));
        Ok(())
    }
}

/// Amounts are nano-dollars.
#[derive(Serialize)]
struct Standing {
    /// `None` while payouts are off.
    daily_limit: Option<Money>,
    paused: Option<&'static str>,
    redeemed_in_24_hours: u128,
    redeemed: u128,
    redemptions: u64,
}

impl From<PayoutStatus> for Standing {
    fn from(status: PayoutStatus) -> Self {
        Self {
            daily_limit: status.daily_limit,
            paused: status.pause.map(|pause| match pause {
                Pause::Reopened => "reopen",
                Pause::Restored => "restore",
            }),
            redeemed_in_24_hours: status.recent,
            redeemed: status.redeemed.values().sum(),
            redemptions: status.redemptions,
        }
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.daily_limit {
            Some(limit) => writeln!(f, "payouts are on, up to {limit} a day")?,
            None => writeln!(f, "payouts are off")?,
        }
        if let Some(cause) = self.paused {
            writeln!(f, "they are paused since a {cause}, until `quietmeter payouts resume`")?;
        }
        let [all, recent] = [self.redeemed, self.redeemed_in_24_hours].map(Dollars);
        write!(f, "redeemed {all} (redemptions: {}), {recent} in 24 hours", self.redemptions)
    }
}
