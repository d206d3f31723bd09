//! The wallet's own record of where its money went. It never leaves the machine.
//!
//! An entry is saved in the same write as the change that it describes, so a crash neither loses
//! nor repeats one. From there, entries move to an append-only file that the state vouches for.

use quietmeter_meter::Tokens;
use quietmeter_protocol::Payee;
use quietmeter_wallet_import::Lanes;
use serde::{Deserialize, Serialize};

use super::reading::Reading;
use super::tabs::Tabs;
use crate::Millis;
use crate::money::Purpose;

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Milliseconds of Unix time.
    pub at: u64,
    #[serde(flatten)]
    pub event: Event,
    /// Nano-dollars.
    pub amount: u64,
    /// The gateway said that its backend had not counted all that this call was charged for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub estimated: bool,
    /// The model that a call's request named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// The prompt's tokens, if the backend counted them and the answer was read to its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input_tokens: Option<u64>,
    /// The answer's, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output_tokens: Option<u64>,
}

/// What a gateway says of a charge beside its refund ticket. None of it is signed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Remarks {
    pub estimated: bool,
    pub tokens: Option<Tokens>,
}

impl Event {
    /// Whether its amount adds to the balance.
    pub fn is_credit(&self) -> bool {
        use Event::*;
        matches!(self, Deposit | Lapsed { .. } | Recovered | CarriedOver | TakenBack)
    }
}

impl Entry {
    fn new(at: u64, event: Event, amount: u64) -> Self {
        let (estimated, model, input_tokens, output_tokens) = Default::default();
        Self { at, event, amount, estimated, model, input_tokens, output_tokens }
    }

    fn change(&self) -> i64 {
        if self.event.is_credit() { self.amount as i64 } else { -(self.amount as i64) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Event {
    Deposit,
    Call {
        path: String,
    },
    /// The base fee of a built-in call.
    Fee {
        purpose: Purpose,
    },
    Expired,
    /// The reserve of a spend whose lane expired before its refund was collected.
    Unresolved,
    /// Credit that was written off as expired, and then found where another copy had moved it.
    Recovered,
    /// All that another copy of the wallet was charged, as found by catching up.
    OtherCopy,
    /// Money that went into an allowance.
    Allowed,
    /// Money that came back from one.
    TakenBack,
    /// Money that the owner of this wallet's allowance has taken out of it. It is stored as [`Self::Allowed`], which
    /// release 0.4.0 can read.
    Recalled,
    /// Money that left as a voucher. The payee is unknown if another copy of the wallet chose it.
    Payout {
        payee: Option<Payee>,
    },
    /// Such money that came back, since its voucher can no longer be redeemed.
    Lapsed {
        payee: Option<Payee>,
    },
    /// What was left by older entries that are gone, as from a backup without the history file. It is never stored.
    CarriedOver,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub recent: Vec<Entry>,
    /// The length and CRC-32 of the history file. Bytes past that length are a crash's leftovers.
    pub filed: (u64, u32),
    /// Where the entries that were filed last begin, and the CRC-32 of all before them.
    #[serde(default)]
    pub before_last: (u64, u32),
    /// Deposits less everything else, over all entries ever.
    net: i64,
    /// What that came to with the last deposit. It is zero until a deposit is made under this release.
    #[serde(default)]
    pub after_last_deposit: u64,
    /// When the day of the last charge ends on the steady clock, and what was charged on it. So
    /// setting the date neither starts a new day nor brings back an old one.
    today: (Millis, u64),
    /// The number of that day by the relays' date, if that was known. The day lasts until they too say that it is over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    relay_day: Option<u64>,
    #[serde(default, skip_serializing_if = "Tabs::is_empty")]
    pub tabs: Tabs,
}

impl History {
    pub fn record(&mut self, event: Event, amount: u64, now: &Reading) {
        self.enter(Entry::new(now.wall, event, amount), now);
    }

    pub fn record_charge(
        &mut self,
        event: Event,
        amount: u64,
        (model, remarks): (Option<String>, Remarks),
        now: &Reading,
    ) {
        let Remarks { estimated, tokens } = remarks;
        let (input_tokens, output_tokens) = tokens.map(|it| (it.input, it.output)).unzip();
        let plain = Entry::new(now.wall, event, amount);
        self.enter(Entry { estimated, model, input_tokens, output_tokens, ..plain }, now);
    }

    fn enter(&mut self, entry: Entry, now: &Reading) {
        let Entry { at, ref event, amount, .. } = entry;
        self.net += entry.change();
        if *event == Event::Deposit {
            self.after_last_deposit = self.left();
        }
        if matches!(event, Event::Call { .. } | Event::Fee { .. }) {
            if self.is_today_over(now.steady, now.relay) {
                self.today = (now.steady + DAY_MS - now.relay.unwrap_or(at) % DAY_MS, 0);
                self.relay_day = now.relay.map(|it| it / DAY_MS);
            }
            self.today.1 += amount;
        }
        self.recent.push(entry);
    }

    /// Format 1 has the day's number, in place of the date at which it ends.
    pub(crate) fn upgrade_from_format_1(&mut self) {
        self.today.0 = (self.today.0 + 1).saturating_mul(DAY_MS);
    }

    /// Moves its time to another steady clock, which reads `now`.
    pub(crate) fn retime(&mut self, carry: impl Fn(Millis) -> Millis, now: Millis) {
        self.today.0 = carry(self.today.0).min(now + DAY_MS);
    }

    /// Accounts for any difference between the entries and the money that `lanes` hold.
    pub fn reconcile(&mut self, lanes: &mut Lanes, in_purses: i64, now: &Reading) {
        if let expired @ 1.. = lanes.take_unbooked() {
            self.record(Event::Expired, expired, now);
        }
        let missing = self.net - in_purses - lanes.held() as i64;
        let (event, amount) = match missing {
            0.. => (Event::OtherCopy, missing.unsigned_abs()),
            _ => (Event::Recovered, lanes.recover(missing.unsigned_abs())),
        };
        if amount > 0 {
            self.record(event, amount, now);
        }
    }

    /// Puts one entry in place of those that `entries` lack, so that they add up to the balance.
    pub fn made_whole(&self, mut entries: Vec<Entry>, now: &Reading) -> Vec<Entry> {
        if let left @ 1.. = self.net - entries.iter().map(Entry::change).sum::<i64>() {
            let at = entries.first().map_or(now.wall, |first| first.at);
            entries.insert(0, Entry::new(at, Event::CarriedOver, left.unsigned_abs()));
        }
        entries
    }

    /// What the entries leave of the deposits, in nano-dollars.
    pub fn left(&self) -> u64 {
        self.net.try_into().unwrap_or(0)
    }

    pub(super) fn without_entries(&self) -> Self {
        Self { recent: Vec::new(), tabs: self.tabs.clone(), ..*self }
    }

    /// It grows with each entry.
    pub(crate) fn extent(&self) -> (u64, usize) {
        (self.filed.0, self.recent.len())
    }

    fn is_today_over(&self, now: Millis, relay: Option<u64>) -> bool {
        now >= self.today.0 && relay.is_none_or(|date| self.relay_day != Some(date / DAY_MS))
    }

    /// `relay` is as in a [`Reading`].
    pub fn charged_today(&self, now: Millis, relay: Option<u64>) -> u64 {
        if self.is_today_over(now, relay) { 0 } else { self.today.1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_ends_at_its_midnight_whatever_the_date_is_set_to_meanwhile() {
        let (mut history, evening) = (History::default(), 20_000 * DAY_MS - 1_000);
        let mut charge = |at, now| {
            history.record(
                Event::Call { path: "/".into() },
                1,
                &Reading { boot: None, steady: now, wall: at, relay: None },
            );
            history.charged_today(now, None)
        };
        assert_eq!(charge(evening, 5_000), 1);
        assert_eq!(charge(evening + 9 * DAY_MS, 5_100), 2);
        assert_eq!(charge(0, 5_999), 3);
        assert_eq!(charge(evening + 1_000, 6_000), 1);
        assert_eq!([DAY_MS - 1, DAY_MS].map(|on| history.charged_today(6_000 + on, None)), [1, 0]);
    }

    /// In a browser the steady clock follows the date.
    #[test]
    fn nor_does_the_date_end_it_where_no_boot_has_a_name() {
        let (mut history, noon) = (History::default(), 20_000 * DAY_MS + DAY_MS / 2);
        let mut charge = |days_ahead: u64, relay: u64| {
            let wall = noon + days_ahead * DAY_MS;
            let now = Reading { boot: None, steady: wall, wall, relay: Some(relay) };
            history.record(Event::Call { path: "/".into() }, 1, &now);
            history.charged_today(now.steady, now.relay)
        };
        assert_eq!([0, 1, 365].map(|days| charge(days, noon)), [1, 2, 3]);
        assert_eq!(charge(366, noon + DAY_MS), 1);
        assert_eq!(charge(366, noon + 9 * DAY_MS), 2, "a relay alone has ended the day");
    }
}
