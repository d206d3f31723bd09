//! The record of a run: what clients sent and got back, what the backend ran, and the faults.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quietmeter_ledger_client::Verdict;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, Epoch, Head, Height, Nullifier, RefundTicket, Voucher};
use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 2;

/// Since the run began. Every time in a history comes from one clock.
pub type Micros = u64;
/// Names one proof and its request. The backend counts its runs under this number.
pub type Mark = u64;

/// From before a request was sent until after its answer was read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub from: Micros,
    pub to: Micros,
}

impl Span {
    pub fn overlaps(self, other: Self) -> bool {
        self.from <= other.to && other.from <= self.to
    }

    /// With the same end.
    pub fn earlier_by(self, time: Micros) -> Self {
        Self { from: self.from.saturating_sub(time), ..self }
    }
}

/// Amounts are nano-dollars.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Always first. `before` is the audit before any call.
    Begin {
        version: u32,
        unix_ms: u64,
        lifetime: Epoch,
        base_fee: u64,
        before: Totals,
    },
    /// The run has the machine to itself.
    Alone,
    /// The lab's threads or the disk stood still.
    Stall(Span),
    Offer(Offer),
    Exchange(Exchange),
    /// The backend's counts, for the marks where they have changed.
    Ran {
        at: Micros,
        runs: Vec<(Mark, u32)>,
    },
    /// A read that a majority of the ledger confirmed.
    Ledger {
        span: Span,
        head: Head,
    },
    /// A generation begins with this epoch.
    Switch(Epoch),
    /// A gateway's list of heads. `unseen` are those that it had not listed before.
    Window {
        gateway: String,
        span: Span,
        listed: usize,
        newest: Head,
        unseen: Vec<Head>,
    },
    Deposit {
        code: String,
        amount: u64,
        span: Span,
        standing: Standing,
    },
    /// A stretch of the real wallet's calls, after which it had all its refunds.
    Wallet {
        paid: u64,
        /// How far its balance fell.
        charged: u128,
        /// The part of all its falls so far that it calls expired.
        expired: u64,
    },
    /// A charge in the real wallet's own history, and when it got that ticket.
    WalletCharge {
        unix_ms: u64,
        amount: u64,
    },
    /// A call of the real wallet ended in an error.
    WalletFailed {
        span: Span,
        cause: String,
        failing: Failing,
    },
    Fault {
        at: Micros,
        kind: String,
        nodes: Vec<String>,
    },
    /// No shard had a majority that any gateway, or the one named, could reach.
    Outage {
        span: Span,
        gateway: Option<String>,
    },
    /// The cluster was healthy and nothing was done to it, apart from any relay that was `Down`, any
    /// backend that died, and what was `Survived`.
    Calm(Span),
    /// From just before a fault that must refuse no call until the cluster was at rest again.
    Survived {
        span: Span,
        loss: Loss,
    },
    /// These nodes and all the others could not reach each other. Callers reached both sides.
    Apart {
        span: Span,
        nodes: Vec<String>,
    },
    /// By then the ledger had closed this home.
    Closed {
        at: Micros,
        home: u64,
    },
    /// A relay was dead, frozen or cut off.
    Down {
        span: Span,
        relay: String,
    },
    /// One backend of the pool died at some moment in this span.
    BackendDied(Span),
    /// A node let in a certificate that had been revoked for over 3 s.
    TookRevoked {
        at: Micros,
        node: String,
        holder: String,
    },
    /// Shards lost a majority of their disks at `lost_at`, and `reopen` reported this window.
    Reopened {
        remembers_before_unix_ms: u64,
        lost_at: Micros,
    },
    Payout(Cashing),
    /// The audit after healing.
    Audit(Totals),
    /// Seen directly: a crash, a cluster that does not heal, a secret in a file.
    Trouble(String),
}

/// What a survived fault takes away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    Nothing,
    /// It takes no calls, and those that it was running are refunded.
    Gateway(String),
    /// A gateway that lacks the last root cannot learn it.
    Ledger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failing {
    /// The proxy would tell an SDK to retry.
    Transient,
    /// The call ran or may have, and its answer is missing.
    Lost,
    /// No fault excuses it, as when a funded wallet says that it lacks funds.
    Final,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub mark: Mark,
    pub claim: Claim,
    pub height: Height,
    /// What the whole answer costs.
    pub price: u64,
    /// False for the built-in route.
    pub for_backend: bool,
    /// Whether the request tells the backend to fail.
    pub asks_to_fail: bool,
    /// The last epoch of its generation, if it was made after that had ended.
    pub last_epoch: Option<Epoch>,
    /// 0 for none.
    #[serde(default)]
    pub home: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub span: Span,
    /// For a sealed call this is the relay, since its caller cannot know which gateway it reached.
    pub gateway: String,
    /// The number of the key that sealed it, unless it went direct.
    pub key: Option<u64>,
    pub ask: Ask,
    pub answer: Ending,
    pub ticket: Option<RefundTicket>,
}

impl fmt::Display for Exchange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { span, gateway, ask, answer, .. } = self;
        write!(f, "{gateway} answered {ask:?} with {answer:?}, {span:?}")
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Pay(Mark),
    /// Over all the epochs in which the ticket had been offered.
    LookUp(Nullifier),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// A success, read to its end.
    Whole,
    /// A success that the caller left, or that broke off.
    Part,
    Refused(Code),
    /// An error outside the seal. Whatever its code, it says no more about the spend than a loss (R7).
    Outer(Option<Code>),
    Lost,
    /// Not the backend's text, not a refusal, or a ticket with a false signature.
    Garbled(String),
}

/// One step of a ticket that is offered as a payout.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cashing {
    Offered(Claim),
    /// A rival proof of it was taken as a built-in call.
    Served(Nullifier),
    Voucher(Nullifier, Voucher),
    /// The ledger's last word to billing.
    Verdict(Voucher, Verdict),
    Ticket(RefundTicket, Micros),
    /// A look-up no longer finds it.
    Forgotten {
        nullifier: Nullifier,
        at: Micros,
    },
    /// Billing has replayed its redemptions to a restored ledger.
    Resumed,
}

/// What the ledger said of a deposit's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Funded {
        index: u64,
        amount: u64,
    },
    Unfunded,
    /// The code has expired, or the ledger did not answer.
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub deposits: u64,
    pub deposited: u128,
    pub spends: u64,
    pub charged: u128,
    pub open_claims: u64,
    pub paid_out: u128,
    pub redeemed: u128,
}

/// Writes one line of JSON for each event.
pub struct Recorder {
    start: Instant,
    file: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { start: Instant::now(), file: Mutex::new(BufWriter::new(file)) })
    }

    pub fn now(&self) -> Micros {
        micros(self.start.elapsed())
    }

    pub fn between(&self, from: Instant, to: Instant) -> Span {
        Span { from: micros(from - self.start), to: micros(to - self.start) }
    }

    pub fn since(&self, from: Micros) -> Span {
        Span { from, to: self.now() }
    }

    pub fn record(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("an event is plain data");
        writeln!(self.file.lock(), "{line}").expect("a history with a gap would prove nothing");
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.file.lock().flush()?)
    }
}

pub const fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

pub fn read(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("line {} is no event", index + 1))
    };
    let events: Vec<_> =
        BufReader::new(file).lines().enumerate().map(parse).collect::<Result<_>>()?;
    let is_known = matches!(events.first(), Some(Event::Begin { version: VERSION, .. }));
    ensure!(is_known, "{} is not a history of version {VERSION}", path.display());
    Ok(events)
}

/// How often each thing happened.
pub type Counts = BTreeMap<String, u64>;
