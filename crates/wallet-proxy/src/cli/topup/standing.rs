//! The automatic top-up.
//!
//! A payment names its payer to the provider, and to all who read the chain. If a call set it off, its time would point at
//! that call. So each day has one random moment, and all that decides whether it pays is the balance at the midnight
//! before it. A moment that is missed is not made up for, since that would show when `serve` began.
//!
//! Copies and devices share no count. But each payment's nonce follows from how much the month has had before it, and the
//! token takes a nonce once. So together they pay no more than one of them could.

use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use quietmeter_protocol::{Dollars, Money};
use quietmeter_wallet::{Balance, Entry, Event, Wallet};
use quietmeter_x402::{VALID_FOR, Word};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::billing::{Checkout, Ending};
use super::say;
use super::stored::{Purpose, Stored};

const DAY: u64 = 86_400;
/// How late a moment may be noticed, in seconds.
const GRACE: u64 = 60;
/// How long its deposit may then lie unused, in seconds.
const LONGEST_HOLD: u64 = 6 * 3600;
/// Between looks at the file, which a command may change, and at the date, which runs on while the machine sleeps.
const PERIOD: Duration = Duration::from_secs(5);

/// Times are seconds of Unix time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Standing {
    amount: Money,
    below: Money,
    monthly: Money,
    /// The next moment.
    next: u64,
}

/// What automatic top-ups have been signed for. A signature counts, since it can be settled whatever billing says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Spent {
    /// Such as 2030-12.
    month: String,
    nano_dollars: u64,
    /// The last payer and code, and the amount that was counted for them. Their nonce pays once, however often it is signed.
    last: Option<(String, Money)>,
}

pub(super) fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

fn month_of(time: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time)).to_string()[..7]
        .into()
}

impl Standing {
    pub fn new(amount: Money, (below, monthly): (Money, Money)) -> Result<Self> {
        ensure!(amount <= monthly, "--monthly is less than one top-up");
        ensure!(below > Money::ZERO, "--below must be more than zero");
        Ok(Self {
            amount,
            below,
            monthly,
            next: (now() / DAY + 1) * DAY + rand::random_range(0..DAY),
        })
    }

    /// Whether its moment has come. It is true at most once a day.
    fn take_moment(&mut self, now: u64, random: &mut impl Rng) -> bool {
        let mut is_due = false;
        // The clock has been put back.
        if self.next / DAY > now / DAY + 1 {
            self.next = (now / DAY + 1) * DAY + random.random_range(0..DAY);
        }
        while self.next <= now {
            is_due |= now - self.next <= GRACE;
            self.next = (self.next / DAY + 1).max(now / DAY) * DAY + random.random_range(0..DAY);
        }
        is_due
    }

    /// Later deposits count too, so that it does not repeat the owner's own top-up. No later call does. What other
    /// devices have spent has the date on which it was found.
    fn is_low(&self, history: &[Entry], now: u64) -> bool {
        let counts = |it: &&Entry| {
            it.at < now / DAY * DAY * 1000 || matches!(it.event, Event::Deposit | Event::OtherCopy)
        };
        let change = |it: &Entry| i128::from(it.amount) * if it.event.is_credit() { 1 } else { -1 };
        history.iter().filter(counts).map(change).sum::<i128>() < self.below.nanos().into()
    }
}

impl Spent {
    fn in_month_of(&self, now: u64) -> u64 {
        // A clock that is put back begins no month.
        if month_of(now) > self.month { 0 } else { self.nano_dollars }
    }

    /// Counts a signature, unless that would pass the cap.
    fn admit(&mut self, order: &Standing, nonce: String, now: u64) -> bool {
        if month_of(now) > self.month {
            *self = Self { month: month_of(now), ..Self::default() };
        }
        let earlier = self.last.as_ref().filter(|it| it.0 == nonce);
        let counted = earlier.map_or(Money::ZERO, |it| it.1);
        let total = self.nano_dollars + order.amount.saturating_sub(counted).nanos();
        if total <= order.monthly.nanos() {
            (self.nano_dollars, self.last) = (total, Some((nonce, order.amount.max(counted))));
        }
        total <= order.monthly.nanos()
    }

    /// What the month had before the signature that was last admitted.
    fn before_last(&self) -> u64 {
        self.nano_dollars.saturating_sub(self.last.as_ref().map_or(0, |it| it.1.nanos()))
    }
}

pub(super) fn describe(stored: &Stored) -> String {
    let Some(Standing { amount, below, monthly, .. }) = &stored.standing else {
        return "there is no automatic top-up".into();
    };
    let held = held(stored).map(|(_, until)| {
        let until = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(until));
        format!(". `serve` holds its last payment back until {until}, so that no call points at it")
    });
    format!(
        "while `serve` runs, it pays {amount} at a random moment of each day (UTC) that begins with less than {below}. \
         It has used {} of this month's {monthly}{}",
        Dollars(stored.spent.in_month_of(now()).into()),
        held.unwrap_or_default()
    )
}

/// For `serve`. `run` has none, since its life is one app's, and a payment would date that app's calls.
pub(in crate::cli) async fn keep_topping_up(wallets: impl Iterator<Item = &Wallet>) -> Infallible {
    join_all(wallets.map(keep_attending)).await;
    std::future::pending().await
}

async fn keep_attending(wallet: &Wallet) -> Infallible {
    let (mut last_failure, mut count) = (String::new(), Count::default());
    loop {
        match attend(wallet, &mut count).await {
            Ok(()) => last_failure.clear(),
            Err(cause)
                if std::mem::replace(&mut last_failure, format!("{cause:#}")) != last_failure =>
            {
                say(&format!(
                    "the automatic top-up has failed, and waits for another day: {last_failure}"
                ))
            }
            Err(_) => {}
        }
        tokio::time::sleep(PERIOD).await;
    }
}

/// Gateways can tell a deposit's first spend. If it came at once, the calls of an app that had run dry would follow it.
fn hold_back(wallet: &Wallet, stored: &Stored) {
    wallet.hold_back(held(stored).and_then(|(code, _)| code.parse().ok()));
}

fn held(stored: &Stored) -> Option<(&str, u64)> {
    let (code, until) = stored.held.as_ref()?;
    (now()..now() + LONGEST_HOLD).contains(until).then_some((code, *until))
}

/// The daily look at what other devices have spent. Gateways see it, so it comes at a random time before the moment.
#[derive(Default)]
struct Count {
    /// The moment that it is for, and its own time until it has been made.
    planned: Option<(u64, Option<u64>)>,
}

impl Count {
    fn is_due(&mut self, moment: u64, now: u64) -> bool {
        let draw = || Some(rand::random_range(moment / DAY * DAY..=moment));
        let planned = self.planned.take().filter(|it| it.0 == moment);
        let (_, time) = self.planned.insert(planned.unwrap_or_else(|| (moment, draw())));
        time.take_if(|time| *time <= now).is_some()
    }
}

/// An exact count takes a whole search, and so is made only if the day can turn on it.
async fn count_other_devices(wallet: &Wallet, order: &Standing) -> Result<()> {
    let Balance { balance, elsewhere, .. } = wallet.balance().await?;
    if (balance.saturating_sub(elsewhere) + 1..=balance).contains(&order.below.nanos()) {
        wallet.assume_copied().await?;
        wallet.balance().await?;
    }
    Ok(())
}

async fn attend(wallet: &Wallet, count: &mut Count) -> Result<()> {
    let stored = Stored::load(wallet)?;
    hold_back(wallet, &stored);
    let (Some(order), time) = (&stored.standing, now()) else { return Ok(()) };
    if count.is_due(order.next, time) && time <= order.next + GRACE {
        // Without it, this device's own figures decide.
        let _ = count_other_devices(wallet, order).await;
    }
    // Of two processes, one gets the moment.
    let take = |it: &mut Stored| {
        it.standing.as_mut().is_some_and(|it| it.take_moment(time, &mut rand::rng()))
    };
    let (true, stored @ Stored { standing: Some(_), .. }) = Stored::change(wallet, take)? else {
        return Ok(());
    };
    let order = stored.standing.as_ref().expect("it was matched");
    if !order.is_low(&wallet.history().await?, now()) {
        return Ok(());
    }
    if let Some(code) = stored.code(Purpose::Automatic)
        && wallet.deposit_to(&code).await?.is_some()
    {
        Stored::forget(wallet, Purpose::Automatic)?;
        if !order.is_low(&wallet.history().await?, now()) {
            return Ok(());
        }
    }
    let checkout = Checkout::new(wallet.listing().await?, &stored, order.amount)?;
    loop {
        match pay(wallet, &checkout, order).await? {
            Ending::Funded(amount) => {
                say(&format!("the automatic top-up has deposited {amount}"));
                return Ok(());
            }
            Ending::CodeIsSpoilt(cause) => anyhow::bail!(cause),
            // Another copy has made this one: just now, or on a day that this copy knows nothing of.
            Ending::NonceIsUsed if is_paid_today(wallet).await? => {
                say("the automatic top-up skips today, since it has found another copy's payment");
                return Ok(());
            }
            Ending::NonceIsUsed => {}
        }
    }
}

/// Makes the month's next payment, or finishes the last.
async fn pay(wallet: &Wallet, checkout: &Checkout, order: &Standing) -> Result<Ending> {
    let (code, _) = Stored::code_for(wallet, Purpose::Automatic).await?;
    let (is_admitted, Stored { spent, .. }) = Stored::change(wallet, |it| {
        it.spent.admit(order, format!("{} {code}", checkout.payer()), now())
    })?;
    ensure!(is_admitted, "it would pass this month's cap of {}", order.monthly);
    let held = (code.to_string(), now() + rand::random_range(0..LONGEST_HOLD));
    hold_back(wallet, &Stored::change(wallet, |it| it.held = Some(held))?.1);
    let nonce = Word(wallet.monthly_nonce(&spent.month, spent.before_last()));
    let ending = checkout.pay(wallet, &code, nonce).await?;
    if !matches!(ending, Ending::Funded(_)) {
        hold_back(wallet, &Stored::change(wallet, |it| it.held = None)?.1);
    }
    Stored::forget(wallet, Purpose::Automatic).map(|()| ending)
}

/// Whether a deposit has come today, or comes in the time that another copy's payment can take.
async fn is_paid_today(wallet: &Wallet) -> Result<bool> {
    let (midnight, until) = (now() / DAY * DAY * 1000, Instant::now() + 2 * VALID_FOR);
    while Instant::now() < until {
        wallet.find_deposits().await?;
        if wallet.history().await?.iter().any(|it| it.event == Event::Deposit && it.at >= midnight)
        {
            return Ok(true);
        }
        tokio::time::sleep(6 * PERIOD).await;
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// 2027-01-30.
    const START: u64 = 20_848 * DAY;

    fn order() -> Standing {
        let [amount, below, monthly] = ["5", "2", "12"].map(|it| it.parse().unwrap());
        Standing { amount, below, monthly, next: START }
    }

    #[test]
    fn a_start_brings_on_no_payment() {
        let (mut order, random) = (order(), &mut StdRng::seed_from_u64(1));
        // `serve` runs from 09:00 to 17:00.
        let ticks = (0..3000)
            .flat_map(|day| (9 * 120..17 * 120).map(move |it| START + day * DAY + 30 * it));
        let moments = Vec::from_iter(ticks.filter(|now| order.take_moment(*now, random)));
        assert!(moments.windows(2).all(|pair| pair[0] / DAY < pair[1] / DAY));
        for hour in 9..17 {
            let count = moments.iter().filter(|at| *at % DAY / 3600 == hour).count();
            assert!((90..160).contains(&count), "{count} of 3,000 moments at {hour}:00");
        }
    }

    #[test]
    fn no_call_of_that_day_decides_it() {
        let entry = |kind: &str, at: u64, dollars: u64| {
            let entry = serde_json::json!({"kind": kind, "path": "/", "at": at * 1000, "amount": dollars * 1_000_000_000});
            serde_json::from_value::<Entry>(entry).unwrap()
        };
        let mut history = vec![entry("deposit", START - DAY, 5), entry("call", START + 1, 4)];
        assert!(!order().is_low(&history, START + DAY - 1));
        assert!(order().is_low(&history, START + DAY));
        history.push(entry("deposit", START + DAY + 1, 5));
        assert!(!order().is_low(&history, START + DAY + 2));
    }

    #[test]
    fn the_cap_counts_each_nonce_once_a_month() {
        let mut spent = Spent::default();
        let mut admit =
            |nonce: u64, day: u64| spent.admit(&order(), nonce.to_string(), START + day * DAY);
        assert_eq!([admit(1, 0), admit(1, 1), admit(2, 1), admit(3, 1)], [true, true, true, false]);
        assert_eq!([admit(2, 2), admit(3, 3), admit(4, 4)], [true, true, false]);
        assert!(!admit(4, 0), "the clock was put back");
    }

    #[test]
    fn copies_sign_the_same_places_of_a_month_whatever_their_codes() {
        let places = |codes: &[&str]| {
            let mut spent = Spent::default();
            let mut sign = |code: &&str| {
                spent.admit(&order(), code.to_string(), START).then(|| spent.before_last())
            };
            Vec::from_iter(codes.iter().filter_map(&mut sign).map(|it| it / 1_000_000_000))
        };
        assert_eq!(places(&["a", "a", "b", "c"]), [0, 0, 5]);
        assert_eq!(places(&["x", "y", "y", "z"]), [0, 5, 5]);
    }

    #[test]
    fn other_devices_are_counted_once_a_day_and_no_later_than_the_moment() {
        let mut count = Count::default();
        for moment in (0..50).map(|day| START + day * DAY + 1000 * day) {
            let day = moment / DAY * DAY;
            let times =
                Vec::from_iter((day - 100..=moment).filter(|now| count.is_due(moment, *now)));
            assert!(matches!(times[..], [time] if time >= day), "{times:?}");
        }
    }
}
