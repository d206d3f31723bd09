//! The wallet's side of a billing node's two routes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use http::{Request, Response, StatusCode, header};
use quietmeter_protocol::billing::{CLAIM_PATH, Listing, TOP_UP_PATH};
use quietmeter_protocol::{DepositCode, Money, Relay};
use quietmeter_wallet::Wallet;
use quietmeter_wallet::hosting::Address;
use quietmeter_x402::{
    Account, PAYMENT_HEADER, Payer, Terms, Token, VALID_FOR, Word, encode_header, units_of,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use zeroize::Zeroizing;

use super::stored::Stored;
use super::{POLL, arrival, say, standing};

/// How long billing may be out of reach, or a deposit that it reports may take to show.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long it may say `pending`. An order lapses well before that, unless the chain or the ledger is down.
const LONGEST_WAIT: Duration = Duration::from_mins(15);
const REPEAT: &str = "It is safe to run this again, which finishes it and pays at most once";

pub(super) enum Ending {
    /// As the signed tree has it.
    Funded(Money),
    /// This offer can never fund that code.
    CodeIsSpoilt(String),
    /// It has paid for another code, or somebody else.
    NonceIsUsed,
}

/// A payment whose terms the owner has agreed to.
pub(super) struct Checkout {
    to: Address,
    terms: Terms,
    payer: Payer,
    pub amount: Money,
}

pub(super) fn read_key(file: &Path) -> Result<Payer> {
    let text = std::fs::read_to_string(file).map(Zeroizing::new);
    let text = text.with_context(|| format!("cannot read the key in {}", file.display()))?;
    text.parse().map_err(|cause| anyhow!("{} holds no key: {cause}", file.display()))
}

pub(super) fn address(listing: Option<&Listing>) -> Result<Address> {
    let billing = listing.and_then(|it| it.billing.as_ref());
    let url = &billing.context("this provider takes neither gifts nor stablecoin")?.url;
    let to =
        Address::parse(url).map_err(|cause| anyhow!("billing's URL {url} is refused: {cause}"))?;
    // Whoever read the request could put a code of their own into it.
    ensure!(to.tls || to.is_on_this_machine(), "billing's URL {url} is refused: it has no TLS");
    Ok(to)
}

impl Checkout {
    /// The terms are the signed list's. No 402 is ever read for them.
    pub fn new(listing: Option<Listing>, stored: &Stored, amount: Money) -> Result<Self> {
        let to = address(listing.as_ref())?;
        let terms =
            listing.and_then(|it| it.billing?.x402).context("this provider takes no stablecoin")?;
        let terms: Terms = serde_json::from_value(terms).map_err(|_| {
            anyhow!(
                "this provider's terms of payment are unreadable. Does the wallet need an upgrade?"
            )
        })?;
        let (token, network) = (terms.token.address, terms.network);
        // A million units of another token may be worth far more than a dollar.
        ensure!(
            Token::usdc(network).is_some_and(|it| it.address == token)
                || stored.token == Some(token),
            "this provider wants the token {token} on {network}, which is not known to be USDC. If you know that \
             a million of its units are a dollar, add --token {token}"
        );
        ensure!(units_of(amount).is_some(), "a stablecoin's amount has at most 6 decimal places");
        let file =
            stored.key_file.as_deref().context("name your account's key with --key-file FILE")?;
        Ok(Self { to, terms, payer: read_key(file)?, amount })
    }

    pub fn payer(&self) -> Account {
        self.payer.account()
    }

    pub async fn pay(&self, wallet: &Wallet, code: &DepositCode, nonce: Word) -> Result<Ending> {
        let Self { to, terms, payer, amount } = self;
        say(&format!(
            "paying {amount} from {} to {} on {}",
            payer.account(),
            terms.payee,
            terms.network
        ));
        let units = units_of(*amount).expect("it was checked");
        let signed = payer.sign(terms, units, standing::now() + VALID_FOR.as_secs(), nonce);
        let body = json!({"code": code.to_string(), "dollars": amount.to_string()});
        let payment = encode_header(&terms.payment(&signed));
        let request = Request::post(TOP_UP_PATH).header(PAYMENT_HEADER, payment);
        offer(wallet, to, code, request, body).await
    }
}

pub(super) async fn claim(
    wallet: &Wallet,
    to: &Address,
    code: &DepositCode,
    gift: &str,
) -> Result<Ending> {
    let body = json!({"code": code.to_string(), "gift": gift});
    offer(wallet, to, code, Request::post(CLAIM_PATH), body).await
}

/// Sends one request until it has a final answer.
async fn offer(
    wallet: &Wallet,
    to: &Address,
    code: &DepositCode,
    request: http::request::Builder,
    body: Value,
) -> Result<Ending> {
    let request = request.header(header::CONTENT_TYPE, "application/json");
    let request = request.body(Bytes::from(body.to_string()))?;
    let (began, mut heard_at) = (Instant::now(), None);
    let (status, answer) = loop {
        let read = |reply: Response<Bytes>| {
            (reply.status(), serde_json::from_slice(reply.body()).unwrap_or_default())
        };
        let trouble = match wallet.ask_billing(to, request.clone()).await?.map(read) {
            Ok((StatusCode::ACCEPTED, _)) => {
                if heard_at.replace(Instant::now()).is_none() {
                    say("billing has the order, and is waiting for the chain or the ledger");
                }
                "billing has not finished".into()
            }
            Ok((status, answer)) if status.is_server_error() => message(&answer),
            Ok(reply) => break reply,
            Err(cause) => cause,
        };
        let may_go_on =
            heard_at.unwrap_or(began).elapsed() < PATIENCE && began.elapsed() < LONGEST_WAIT;
        ensure!(may_go_on, "{trouble}. {REPEAT}");
        sleep(POLL / 2).await;
    };
    let is_a_payment = request.uri() == TOP_UP_PATH;
    match (answer["status"].as_str(), answer["error"]["code"].as_str()) {
        (Some("funded"), _) => match timeout(PATIENCE, arrival(wallet, code)).await {
            Ok(amount) => amount.map(Ending::Funded),
            Err(_) => {
                bail!("billing reports the deposit, and the wallet cannot see it yet. {REPEAT}")
            }
        },
        (Some("already_funded"), _) => Ok(Ending::CodeIsSpoilt(
            "billing took nothing, since this code had been funded in another way".into(),
        )),
        (_, Some("code_unusable" | "owed")) => Ok(Ending::CodeIsSpoilt(message(&answer))),
        (_, Some("used")) if is_a_payment => Ok(Ending::NonceIsUsed),
        (_, Some("payment_required")) => {
            bail!("the payment was refused: {}", explained(message(&answer)))
        }
        (_, Some(_)) => bail!(message(&answer)),
        _ => bail!("billing at {} answered {status}", to.url),
    }
}

/// The facilitators' commonest reason is not for a person to read.
fn explained(reason: String) -> String {
    let lacks_funds =
        reason.contains("insufficient_balance") || reason.contains("insufficient_funds");
    if lacks_funds { "the account does not hold that much of the token".into() } else { reason }
}

/// Billing's text, which must not steer a terminal.
fn message(answer: &Value) -> String {
    let text = answer["error"]["message"].as_str().unwrap_or("billing is not available");
    text.chars().filter(|it| Relay::is_plain(it.encode_utf8(&mut [0; 4]))).take(600).collect()
}
