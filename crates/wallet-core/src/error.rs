//! What can go wrong, each with its cause and what to do next.

use std::io;
use std::path::PathBuf;

use quietmeter_client_core::error::Error as ClientError;
use quietmeter_client_core::keyring::KeyBreaks;
use quietmeter_meter::QuoteError;
use quietmeter_protocol::api::{Code, ErrorDetail, tells_of_a_rush};
use quietmeter_protocol::{DeploymentId, Dollars, Epoch, Generation, Head, Money};

use crate::heads::{Fork, Lag, to_hex};
use crate::limits;
use crate::purses::{NotAllowed, Totals, Unrenewed};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("there is no wallet in {0}. Make one with `quietmeter wallet --dir DIR init URL`")]
    NoWallet(PathBuf),
    #[error(
        "this provider still pays by Groth16, which this release does not. Use your earlier release until the \
         provider has moved to notes. No credit is lost"
    )]
    NeedsNotes,
    #[error("{0} already holds a wallet, which may hold money. Choose another directory")]
    AlreadyExists(PathBuf),
    #[error(
        "{0} is not part of an unfinished wallet, and may be all that is left of one. Choose another \
         directory, or put that wallet's `wallet` file back"
    )]
    Occupied(PathBuf),
    #[error(
        "{0} is missing. It holds the secret: put back a copy of it from a backup of any age, or \
         `recover` from the words in a new directory. If `init` was cut short, run that again"
    )]
    NoSecret(PathBuf),
    #[error(
        "{0} belongs to another wallet than the file `wallet` does. If `wallet` was replaced by \
         mistake, put the right one back. Otherwise run `quietmeter wallet repair`, which keeps the \
         other wallet's files"
    )]
    Foreign(PathBuf),
    #[error(
        "{kept} is the state of another wallet, which held {}. Only that wallet's own `wallet` file \
         can spend it: put that back from a backup, and run `quietmeter wallet repair` again",
        Dollars((*.held).into())
    )]
    OthersMoney { kept: PathBuf, held: u64 },
    #[error(
        "up to {} may be out of reach. This state is from a backup, was rebuilt or was told to \
         catch up, and the provider no longer knows whether that credit was spent. Put back a \
         newer `state` or `state.spare` as `state`, and do not delete the files named \
         `state.kept-*`. If there is none, or the credit just went unused, `quietmeter wallet repair \
         --accept-loss` counts it as expired, and frees any credit that is waiting for it",
        Dollars((*.0).into())
    )]
    OutOfReach(u64),
    #[error(
        "{} is not renewed yet, or not moved to the new refund key. A call, a payout or another copy \
         of the wallet holds it up, or its shard or the ledger has just failed. Try again later",
        Dollars((*.0).into())
    )]
    NotRenewed(u64),
    #[error(transparent)]
    Unrenewed(#[from] Unrenewed),
    #[error(
        "a wallet holds at most {} deposits, unfunded codes included. A deposit stops counting once it is a lifetime \
         old and as much has been spent. Until then, deposit to another wallet",
        Totals::MOST_DEPOSITS
    )]
    TooManyDeposits,
    #[error(
        "{holder} has held {path} for over {} s, and may be suspended. Resume it or end it, and try \
         again. Ending it loses no money",
        limits::LOCK_TIME.as_secs()
    )]
    Locked { path: PathBuf, holder: String },
    #[error("cannot {action} {path}: {cause}{}", file_advice(.cause))]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("the wallet file {path} is damaged: {cause}. {remedy}")]
    Damaged { path: PathBuf, cause: String, remedy: &'static str },
    #[error("{path} has format version {version}, which this release does not read. Upgrade")]
    Newer { path: PathBuf, version: u32 },
    #[error("{0}")]
    Input(String),
    #[error("a request's body is at most {} MiB", limits::REQUEST_BYTES >> 20)]
    TooLarge,
    #[error("this route is free, so there is nothing to sign")]
    FreeRoute,
    #[error("this request has no price: {0}")]
    Unpriced(#[from] QuoteError),

    #[error(
        "the wallet does not know {0}, which could identify you or change the answer. Send it with \
         `--allow-field NAME`, or leave out all such fields with `--drop-unknown-fields`"
    )]
    UnknownFields(String),
    #[error(
        "{what} has risen from {was} to {now}, over twice what you accepted. See the prices with \
         `quietmeter wallet prices`, and agree to them with `quietmeter wallet prices --accept`"
    )]
    PriceRise { what: String, was: Money, now: Money },

    #[error(
        "this deployment names no relay, so its gateways would see this machine's address with \
         every call. Name a relay with `--relay URL`, go through Tor with `--socks5 HOST:PORT`, or \
         accept that with `--direct`"
    )]
    NoRelay,
    #[error("no gateway could be used ({0})")]
    Distrusted(String),
    #[error("no gateway could be used ({0}). Check the network and try again")]
    Unreachable(String),
    #[error("the gateway refused: {}{}", .0.message, advice(.0))]
    Refused(ErrorDetail),
    #[error(
        "{gateway} shows deployment {found}, but {expected} is expected. A provider can single \
         out a wallet by giving it keys of its own: compare the id with other users' first"
    )]
    WrongDeployment { gateway: String, expected: DeploymentId, found: DeploymentId },
    #[error("the proving key is refused, since proofs made with it could reveal the secret: {0}")]
    ProvingKey(String),
    #[error(
        "the provider has signed two deposit trees that contradict each other, which can single \
         out this wallet, so it has stopped spending. The two signed heads are {0} and {1}. If the \
         provider can account for them, `quietmeter wallet repair` goes on"
    )]
    Fork(String, String),
    #[error(
        "the provider's notices of its keys contradict each other, which can single out this wallet, \
         so it has stopped spending: {0}. If the provider can account for that, `quietmeter wallet \
         repair` goes on"
    )]
    RivalNotices(String),
    #[error(
        "the provider has changed to refund key {0}, and does not show the notice of that yet. Try \
         again later"
    )]
    NoNotice(Generation),
    #[error(
        "the provider once showed this wallet a signed head of {held}, and now stays at {shown}. \
         Spends under a head that others lack could be linked, so none is made until the provider \
         catches up. The signed head is {signed}. `quietmeter wallet repair` forgets it"
    )]
    HeadAhead { held: String, shown: String, signed: String },
    #[error(
        "the sealing key has changed out of turn more than {} times in one period, which sorts \
         users into small groups, so the wallet makes no paid call for up to a period. If the provider \
         can account for it, as by restarts of its ledger, start the wallet again",
        limits::KEY_BREAKS
    )]
    KeyBreaks,
    #[error("the deposit tree on offer cannot be used, so nothing is spent under it: {0}")]
    Tree(String),
    #[error("the gateway's refund ticket is refused: {0}. The spend stays pending")]
    BadTicket(&'static str),
    #[error("the proof could not be made: {0}")]
    Proof(String),

    #[error("{0}")]
    InsufficientFunds(Shortfall),
    #[error(
        "insufficient funds: this call could cost {price}, and the allowance has {} left. Its owner can top it up",
        Dollars((*.balance).into())
    )]
    AllowanceSpent { price: Money, balance: u64 },
    #[error("the owner has taken this allowance back")]
    AllowanceEnded,
    #[error(
        "the provider has changed its refund key, so this allowance waits until its owner's wallet makes a \
         call, serves or runs `renew`"
    )]
    AllowanceWaits,
    #[error("this wallet holds an allowance, and only the owner's wallet can do that")]
    NotTheOwner,
    #[error(transparent)]
    NotAllowed(#[from] NotAllowed),
    #[error(
        "this call could cost {price}, above the cap of {cap} for one call. Raise --max-call{}",
        cheaper(*.is_mostly_output)
    )]
    CallCap { price: Money, cap: Money, is_mostly_output: bool },
    #[error("this call could cost {price}, and {} of today's cap of {cap} is spent. Wait for midnight UTC, or raise --max-day", Dollars((*.spent).into()))]
    DayCap { price: Money, spent: u64, cap: Money },
    #[error("this call could cost {price}, and {} of this caller's cap of {cap} is spent. The wallet's owner can raise it", Dollars((*.spent).into()))]
    OwnCap { price: Money, spent: u64, cap: Money },
    #[error(
        "{} codes of this epoch are unfunded. Fund one of them, or wait for the next epoch",
        limits::CODE_GAP
    )]
    TooManyCodes,
    #[error("{} calls are already waiting in this wallet. Send fewer at once", limits::QUEUE)]
    QueueFull,
    #[error(
        "the call has waited too long for money that others hold, or for its turn at a busy model. Deposit \
         more, or send fewer calls at once"
    )]
    Busy,
    #[error(
        "the spend is not settled yet. Its refund is safe, and `quietmeter wallet balance` collects it"
    )]
    Unsettled,
    #[error("the call may have run, but its answer is out of reach. {HOW_TO_COLLECT}")]
    Uncollected,
    #[error(
        "the call may yet run, once, since its spend has left and could not be taken back: {0}. \
         `quietmeter wallet cancel` tries that again"
    )]
    InDoubt(Box<Error>),
    #[error(
        "catching up has to wait for a call that is still running. Try again when it has ended"
    )]
    InProgress,
    #[error(
        "the call ran and was charged {0}, but its answer was lost on the way. Sending it again pays again"
    )]
    AnswerLost(Money),
    #[error(
        "the call was cut off and refunded in full, but it may have run. Sending it again could run \
         it a second time"
    )]
    MayHaveRun,
    #[error(
        "this repeats a paid call whose answer was lost, so it was not sent. Sending it once more \
         pays again"
    )]
    Repeated,
    #[error(
        "there is no voucher yet ({0}). No money is lost: run the same command again, with the same \
         payee"
    )]
    NoVoucher(String),
    #[error("the answer broke off: {0}")]
    Interrupted(String),
    #[error(
        "{} spends for this call were cut off, and none cost over the base fee. Try again",
        limits::SPENDS_PER_CALL
    )]
    NoProgress,
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Input(cause) => Self::Input(cause),
            ClientError::Unreadable(path, cause) => Self::File { action: "read", path, cause },
            ClientError::TooLarge => Self::TooLarge,
            ClientError::QueueFull => Self::QueueFull,
            ClientError::Unpriced(cause) => Self::Unpriced(cause),
            ClientError::UnknownFields(fields) => Self::UnknownFields(fields),
            ClientError::Distrusted(causes) => Self::Distrusted(causes),
            ClientError::Unreachable(causes) => Self::Unreachable(causes),
            ClientError::Refused(detail) => Self::Refused(detail),
            ClientError::Tree(cause) => Self::Tree(cause),
            ClientError::Interrupted(cause) => Self::Interrupted(cause),
            ClientError::Unsettled => Self::Unsettled,
            ClientError::Wallet(own) => {
                own.downcast().map_or_else(|other| Self::Input(other.to_string()), |own| *own)
            }
        }
    }
}

impl From<Fork> for Error {
    fn from(Fork(one, other): Fork) -> Self {
        Self::Fork(one, other)
    }
}

impl From<Lag> for Error {
    fn from(Lag { held, shown, .. }: Lag) -> Self {
        let place = |Head { height, epoch, checkpoint, .. }| {
            format!("height {height} (epoch {epoch}, checkpoint {checkpoint})")
        };
        Self::HeadAhead { held: place(*held.head()), shown: place(shown), signed: to_hex(&held) }
    }
}

impl From<KeyBreaks> for Error {
    fn from(KeyBreaks: KeyBreaks) -> Self {
        Self::KeyBreaks
    }
}

fn file_advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::PermissionDenied => {
            ". Run this as the wallet's owner, or take its directory back with `sudo chown -R`"
        }
        _ => "",
    }
}

fn cheaper(is_mostly_output: bool) -> &'static str {
    if is_mostly_output { ", or lower the call's output limit" } else { "" }
}

fn advice(detail: &ErrorDetail) -> &'static str {
    if detail.retryable { ". Try again later" } else { "" }
}

/// Why a wallet cannot pay. Amounts are nano-dollars.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub price: Money,
    /// Most of the price is for output, so a lower output cap would help.
    pub is_mostly_output: bool,
    pub balance: u64,
    pub pending: u64,
    pub expired: u64,
    pub out_of_reach: u64,
    pub lifetime: Epoch,
}

impl std::fmt::Display for Shortfall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { price, is_mostly_output, balance, pending, expired, out_of_reach, lifetime } =
            *self;
        let dollars = |nanos: u64| Dollars(nanos.into());
        write!(
            f,
            "insufficient funds: this call could cost {price}, and the balance is {}",
            dollars(balance)
        )?;
        if out_of_reach > 0 {
            write!(f, ", but {}", Error::OutOfReach(out_of_reach))?;
        } else if expired > 0 {
            write!(f, ". {}", explain_expiry(expired, lifetime))?;
        }
        if pending > 0 && balance + pending >= price.nanos() {
            write!(
                f,
                ". Signed spends lock their lanes until they are sent, or taken back by `quietmeter wallet cancel`"
            )?;
        } else if balance >= price.nanos() && out_of_reach == 0 {
            write!(f, ", less the base fees for bringing it into one lane")?;
        }
        write!(f, ". {HOW_TO_PAY_IN}{}", cheaper(is_mostly_output))
    }
}

/// What ends the message of each error after which a repeat collects the answer (U8).
pub const HOW_TO_COLLECT: &str = "Send the same request again within a day. That will collect its \
    answer, at no further charge";

/// The command cannot open the storage of a wallet in WebAssembly, so that one names none.
pub const HOW_TO_PAY_IN: &str = if cfg!(target_family = "wasm") {
    "Pay in with a new deposit code"
} else {
    "Run `quietmeter wallet topup 5`, or fund a new code from `quietmeter wallet deposit-code`"
};

pub fn explain_expiry(expired: u64, lifetime: Epoch) -> String {
    format!(
        "{} has expired: credit has a lifetime of {lifetime} epochs from its last use, after which \
         the provider cannot tell it from spent credit",
        Dollars(expired.into())
    )
}

impl Error {
    /// Whether the same call may succeed soon, with no risk of paying twice.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unreachable(_) | Self::QueueFull | Self::NoProgress => true,
            Self::Distrusted(_) | Self::HeadAhead { .. } | Self::NoNotice(_) => true,
            Self::KeyBreaks | Self::AllowanceWaits => true,
            Self::Refused(detail) => detail.retryable || self.is_outdated(),
            _ => false,
        }
    }

    /// The same failure, for another who has waited for the same work. The rarer kinds keep only their words.
    #[doc(hidden)]
    pub fn duplicate(&self) -> Self {
        match *self {
            Self::File { action, ref path, ref cause } => {
                let cause = io::Error::new(cause.kind(), cause.to_string());
                Self::File { action, path: path.clone(), cause }
            }
            Self::Damaged { ref path, ref cause, remedy } => {
                Self::Damaged { path: path.clone(), cause: cause.clone(), remedy }
            }
            Self::Locked { ref path, ref holder } => {
                Self::Locked { path: path.clone(), holder: holder.clone() }
            }
            Self::PriceRise { ref what, was, now } => {
                Self::PriceRise { what: what.clone(), was, now }
            }
            Self::CallCap { price, cap, is_mostly_output } => {
                Self::CallCap { price, cap, is_mostly_output }
            }
            Self::Refused(ref detail) => Self::Refused(detail.clone()),
            Self::Unreachable(ref cause) => Self::Unreachable(cause.clone()),
            Self::Distrusted(ref cause) => Self::Distrusted(cause.clone()),
            Self::ProvingKey(ref cause) => Self::ProvingKey(cause.clone()),
            Self::Proof(ref cause) => Self::Proof(cause.clone()),
            Self::Fork(ref one, ref other) => Self::Fork(one.clone(), other.clone()),
            Self::RivalNotices(ref cause) => Self::RivalNotices(cause.clone()),
            Self::NoNotice(generation) => Self::NoNotice(generation),
            Self::BadTicket(cause) => Self::BadTicket(cause),
            Self::Unsettled => Self::Unsettled,
            Self::InProgress => Self::InProgress,
            Self::NoProgress => Self::NoProgress,
            _ if self.is_transient() => Self::Unreachable(self.to_string()),
            _ => Self::Input(self.to_string()),
        }
    }

    /// The spend was behind the provider. The next call proves under newer heads, and crosses first.
    #[doc(hidden)]
    pub fn is_outdated(&self) -> bool {
        matches!(self.code(), Some(Code::StaleRoot | Code::GenerationEnded))
    }

    /// A refusal as out of date is cured by fetching heads and prices again, and a barred ticket by another.
    #[doc(hidden)]
    pub fn is_worth_retrying(&self) -> bool {
        let takes_long = matches!(self, Self::HeadAhead { .. } | Self::KeyBreaks);
        self.is_transient() && !takes_long
            || matches!(self.code(), Some(Code::PaymentRequired | Code::TicketBarred))
    }

    /// Whether a server has said that to try again now would only prolong its overload.
    #[doc(hidden)]
    pub fn is_in_a_rush(&self) -> bool {
        matches!(self, Self::Refused(it) if tells_of_a_rush(it.code, &it.message))
    }

    #[doc(hidden)]
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(detail) => Some(detail.code),
            _ => None,
        }
    }
}
