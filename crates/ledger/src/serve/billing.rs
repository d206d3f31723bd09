//! The HTTPS and JSON interface for a billing system. `docs/sell/billing.md` specifies it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http::{Method, StatusCode, header};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use hyper_util::rt::{TokioIo, TokioTimer};
use quietmeter_ledger_client::limits::{BATCH, PATIENCE};
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_client::{
    CodeState, DepositRefusal, IfExpired, Receipt, Verdict, verdict_as_json,
};
use quietmeter_ledger_core::ONCE_SINCE;
use quietmeter_ledger_core::deposit::{Deposit, Deposits, Item, Order, Payment};
use quietmeter_ledger_core::state::Leaves;
use quietmeter_protocol::{DepositCode, Voucher};
use quietmeter_transport::{Certificate, CertificateError, Door, Role};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use crate::disk::Reading;
use crate::limits::{
    BILLING_BODY_BYTES, BILLING_CONNECTIONS, BILLING_DEPOSITS, BILLING_HEADER_BYTES, BILLING_READ,
    BILLING_REQUESTS,
};
use crate::node::Node;
use crate::raft::peers::unavailable;
use crate::serve;
use crate::serve::close;
use crate::serve::exit::{self, Tells};
use crate::serve::payouts::{self, Closed};

/// Its `User-Agent`.
const BILLING_NODE: &str = "quietmeter";

/// To call this a repeat would lose a customer's second payment without a word.
const IN_DOUBT: &str = "this code already holds that amount, and nothing changed. One of the two deposits \
     names no `payment`, so only your records can say whether this is a repeat. If it is a second payment, \
     return it";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Check {
    code: String,
    payment: Option<String>,
    #[serde(default)]
    once: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ToClose {
    payment: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Presented {
    voucher: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ToVoid {
    voucher: String,
    #[serde(default)]
    even_if_expired: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Replayed {
    vouchers: Vec<Voucher>,
    #[serde(default)]
    confirmed: bool,
}

/// Why a whole request was turned down.
struct Rejection(StatusCode, &'static str, String);

impl From<Failure> for Rejection {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Unavailable(cause) => {
                Self(StatusCode::SERVICE_UNAVAILABLE, "unavailable", cause)
            }
            Failure::Refused(cause) => invalid(cause),
        }
    }
}

fn invalid(cause: impl ToString) -> Rejection {
    Rejection(StatusCode::BAD_REQUEST, "invalid_request", cause.to_string())
}

fn too_large(limit: usize, unit: &str) -> Rejection {
    let cause = format!("a request holds at most {limit} {unit}");
    Rejection(StatusCode::PAYLOAD_TOO_LARGE, "too_large", cause)
}

pub async fn serve(listener: TcpListener, node: Arc<Node>) {
    let connections = Arc::new(Semaphore::new(BILLING_CONNECTIONS));
    let requests = Arc::new(Semaphore::new(BILLING_REQUESTS));
    let mut door = Door::new(listener, BILLING_CONNECTIONS);
    loop {
        // Only a caller with a certificate takes a place.
        if let Some(stream) = door.next(|socket| handshake(socket, node.clone())).await
            && let Ok(place) = connections.clone().try_acquire_owned()
        {
            let (node, requests) = (node.clone(), requests.clone());
            tokio::spawn(async move { (connection(stream, &node, &requests).await, place).0 });
        }
    }
}

async fn handshake(socket: TcpStream, node: Arc<Node>) -> Option<TlsStream<TcpStream>> {
    socket.set_nodelay(true).ok()?;
    let acceptor = tokio_rustls::TlsAcceptor::from(node.config.credentials.server_by_address());
    timeout(BILLING_READ, acceptor.accept(socket)).await.ok()?.ok()
}

async fn connection(stream: TlsStream<TcpStream>, node: &Node, requests: &Semaphore) -> Option<()> {
    let caller = &Certificate::read(stream.get_ref().1.peer_certificates()?.first()?)?;
    let service = hyper::service::service_fn(|request| async move {
        let answer = exit::pass(node, route(node, caller, requests, request), |_| Tells::Perhaps);
        Ok::<_, Infallible>(respond(answer.await))
    });
    let revoked = node.config.credentials.revoked();
    let is_welcome = !revoked.refuses(caller);
    let serving = hyper::server::conn::http1::Builder::new()
        .keep_alive(is_welcome)
        .timer(TokioTimer::new())
        .header_read_timeout(BILLING_READ)
        .max_buf_size(BILLING_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    // A caller that was revoked before is told so. One that is revoked now is cut off mid-request.
    tokio::select! {
        biased;
        () = revoked.until_refused(caller), if is_welcome => None,
        served = serving => served.ok(),
    }
}

fn check_not_revoked(node: &Node, caller: &Certificate) -> Result<(), Rejection> {
    if node.config.credentials.revoked().refuses(caller) {
        let cause = CertificateError::Revoked(caller.identity.clone());
        return Err(Rejection(StatusCode::FORBIDDEN, "revoked", cause.to_string()));
    }
    Ok(())
}

fn respond(outcome: Result<String, Rejection>) -> http::Response<Full<Bytes>> {
    let mut response = http::Response::builder().header(header::CONTENT_TYPE, "application/json");
    let body = match outcome {
        Ok(body) => body,
        Err(Rejection(status, code, message)) => {
            let retryable = status == StatusCode::SERVICE_UNAVAILABLE;
            response = response.status(status);
            if retryable {
                response = response.header(header::RETRY_AFTER, 1);
            }
            json!({"error": {"code": code, "message": message, "retryable": retryable}}).to_string()
        }
    };
    response.body(format!("{body}\n").into()).expect("the headers are valid")
}

async fn route(
    node: &Node,
    caller: &Certificate,
    requests: &Semaphore,
    request: http::Request<Incoming>,
) -> Result<String, Rejection> {
    check_not_revoked(node, caller)?;
    let role = caller.identity.role;
    if !matches!(role, Role::Billing | Role::Operator) {
        let cause = format!("a {role} certificate gives no right to ask that");
        return Err(Rejection(StatusCode::FORBIDDEN, "forbidden", cause));
    }
    // The billing node reports its own, and may have the same name as the operator's billing system.
    let agent = request.headers().get(header::USER_AGENT);
    if role == Role::Billing && agent.is_none_or(|it| it != BILLING_NODE) {
        metrics::gauge!("quietmeter_ledger_billing_certificate_expiry_timestamp_seconds")
            .set(caller.expires as f64);
    }
    let busy = |_| Failure::Unavailable(format!("{BILLING_REQUESTS} requests are running already"));
    let _place = requests.try_acquire().map_err(busy)?;
    let (head, body) = request.into_parts();
    match (head.method, head.uri.path()) {
        (Method::POST, "/v1/deposits") => {
            deposit(node, read_order(node, caller, body).await?).await
        }
        (Method::POST, "/v1/codes/check") => Ok(check(node, read(body).await?).await?.to_string()),
        (Method::POST, "/v1/payments/close") => {
            let ToClose { payment } = read_order(node, caller, body).await?;
            let id = named(&payment).ok_or_else(|| invalid("name a `payment`"))?;
            check_once(node, true, &payment)?;
            let is_closed = close::payment(node, Payment::once(&node.config.head_key, id)).await?;
            let used = || refusal(DepositRefusal::PaymentUsed);
            Ok(if is_closed { json!({"status": "closed"}) } else { used() }.to_string())
        }
        (Method::POST, "/v1/vouchers/check") => {
            judge(node, read(body).await?, payouts::check).await
        }
        (Method::POST, "/v1/vouchers/redeem") => {
            judge(node, read_order(node, caller, body).await?, payouts::redeem).await
        }
        (Method::POST, "/v1/vouchers/void") => {
            let ToVoid { voucher, even_if_expired } = read_order(node, caller, body).await?;
            let void = async move |node: &Node, voucher: &Voucher| {
                payouts::void(node, voucher, IfExpired::of(even_if_expired)).await
            };
            judge(node, Presented { voucher }, void).await
        }
        (Method::POST, "/v1/vouchers/replay") => {
            replay(node, read_order(node, caller, body).await?, Closed::Sent).await
        }
        (Method::POST, "/v1/vouchers/replay-voids") => {
            replay(node, read_order(node, caller, body).await?, Closed::Voided).await
        }
        _ => {
            let cause = "the routes are POST /v1/deposits, /v1/codes/check, /v1/payments/close, /v1/vouchers/check, \
                         /v1/vouchers/redeem, /v1/vouchers/void, /v1/vouchers/replay and \
                         /v1/vouchers/replay-voids";
            Err(Rejection(StatusCode::NOT_FOUND, "unknown_route", cause.into()))
        }
    }
}

/// A request that moves money, from a caller whom no confirmed revocation names (K2).
async fn read_order<T: DeserializeOwned>(
    node: &Node,
    caller: &Certificate,
    body: Incoming,
) -> Result<T, Rejection> {
    let order = read(body).await?;
    serve::learn_revocations(node).await?;
    check_not_revoked(node, caller).map(|()| order)
}

async fn read<T: DeserializeOwned>(body: Incoming) -> Result<T, Rejection> {
    if body.size_hint().lower() > BILLING_BODY_BYTES as u64 {
        return Err(too_large(BILLING_BODY_BYTES, "bytes"));
    }
    let bytes = match timeout(BILLING_READ, Limited::new(body, BILLING_BODY_BYTES).collect()).await
    {
        Ok(Ok(body)) => body.to_bytes(),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            return Err(too_large(BILLING_BODY_BYTES, "bytes"));
        }
        _ => return Err(invalid("the body did not arrive whole and in time")),
    };
    parse(&bytes).map_err(invalid)
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json))
}

async fn deposit(node: &Node, request: Deposits) -> Result<String, Rejection> {
    if request.deposits.len() > BILLING_DEPOSITS {
        return Err(too_large(BILLING_DEPOSITS, "deposits"));
    }
    for item in &request.deposits {
        check_once(node, item.once, &item.payment)?;
    }
    let turn = node.replica()?.intake.turn(request.deposits.len()).await?;
    let (mut results, mut size) = (Vec::new(), 0);
    for items in request.deposits.chunks(BATCH) {
        let parse = |(item, is_used): (&Item, bool)| {
            let deposit = Deposit { code: code(&item.code)?, amount: item.nano_dollars };
            let payment = payment(node, deposit.code, item.once || is_used, &item.payment);
            Ok(Order { deposit, payment })
        };
        let are_used = are_used_once(node, items).await?;
        let parsed: Vec<Result<Order, Value>> = items.iter().zip(are_used).map(parse).collect();
        let orders: Vec<Order> = parsed.iter().flatten().copied().collect();
        let mut outcomes = serve::deposit(node, &orders).await?;
        // An id has one hash with `once` and another without. These codes are funded, so asking again changes nothing.
        let taken =
            items.iter().zip(&parsed).filter_map(|(item, it)| Some((item, it.as_ref().ok()?)));
        let (disowned, again): (Vec<_>, Vec<_>) = (outcomes.iter_mut().zip(taken))
            .filter(|(outcome, _)| **outcome == Err(DepositRefusal::OtherPayment))
            .map(|(outcome, (item, &Order { deposit, .. }))| {
                let payment = payment(node, deposit.code, !item.once, &item.payment);
                (outcome, Order { deposit, payment })
            })
            .unzip();
        if !again.is_empty() {
            let seconds = serve::deposit(node, &again).await?;
            disowned.into_iter().zip(seconds).for_each(|(first, second)| *first = second);
        }
        let named = payments_of(
            node,
            outcomes.iter().flatten().filter(|it| it.repeated).map(|it| it.index).collect(),
        )
        .await?;
        let mut outcomes = outcomes.into_iter();
        for item in parsed {
            let outcome = |order| {
                Ok((order, outcomes.next().expect("each deposit has one").map_err(refusal)?))
            };
            let result = match item.and_then(outcome) {
                Ok((Order { payment, .. }, Receipt { index, repeated })) => {
                    size = size.max(index + 1);
                    match (repeated, payment.is_some() && named.contains_key(&index)) {
                        (false, _) => json!({"status": "funded", "index": index}),
                        (true, true) => json!({"status": "already_funded", "index": index}),
                        (true, false) => {
                            json!({"status": "in_doubt", "index": index, "message": IN_DOUBT})
                        }
                    }
                }
                Err(refused) => refused,
            };
            // As text, a result takes a fraction of the memory.
            results.push(result.to_string());
        }
    }
    drop(turn);
    let limit = node.config.root_interval + PATIENCE;
    let published = node.replica()?.applied_when(limit, |now| now.state.shown_size() >= size).await;
    published.ok_or_else(|| Failure::Unavailable("no root holds the deposits yet".into()))?;
    Ok(format!(r#"{{"results":[{}]}}"#, results.join(",")))
}

/// Go and protobuf send an empty string for one that is not set.
fn named(id: &Option<String>) -> Option<&str> {
    id.as_deref().filter(|id| !id.trim().is_empty())
}

fn check_once(node: &Node, once: bool, id: &Option<String>) -> Result<(), Rejection> {
    if once && named(id).is_none() {
        return Err(invalid("`once` needs a `payment`"));
    }
    if once && node.replica()?.applied().state.format < ONCE_SINCE {
        let cause = "`once` needs every ledger node and store node running the new release";
        return Err(unavailable(cause).into());
    }
    Ok(())
}

fn payment(node: &Node, code: DepositCode, once: bool, id: &Option<String>) -> Option<Payment> {
    named(id).map(|id| match once {
        true => Payment::once(&node.config.head_key, id),
        false => Payment::new(&code.commitment, id),
    })
}

/// For each item without `once`, whether its payment has been closed or has funded a code with it. It then counts as having it.
async fn are_used_once(node: &Node, items: &[Item]) -> Result<Vec<bool>, Failure> {
    let hash = |item: &Item| {
        let id = named(&item.payment).filter(|_| !item.once)?;
        Some(Payment::once(&node.config.head_key, id))
    };
    let hashes = Vec::from_iter(items.iter().map(hash));
    if hashes.iter().all(Option::is_none) {
        return Ok(vec![false; items.len()]);
    }
    let size = node.replica()?.current().await?.state.frontier.size();
    let read = move |disk: &Reading| {
        let tree = disk.tree()?;
        let is_used = |hash: &Option<Payment>| {
            hash.map_or(Ok(false), |it| Ok(tree.funded_by(&it, size)?.is_some()))
        };
        hashes.iter().map(is_used).collect()
    };
    node.disk.read(read).await.map_err(unavailable)
}

/// The payments that the deposits at `indexes` named.
async fn payments_of(
    node: &Node,
    indexes: BTreeSet<u64>,
) -> Result<BTreeMap<u64, Payment>, Failure> {
    let Some(&last) = indexes.last() else { return Ok(BTreeMap::new()) };
    // The leader has made them, and this node may lag.
    if node.replica()?.applied().state.frontier.size() <= last {
        node.replica()?.current().await?;
    }
    let read = move |disk: &Reading| {
        let tree = disk.tree()?;
        indexes
            .into_iter()
            .filter_map(|it| Some(tree.payment(it).transpose()?.map(|named| (it, named))))
            .collect()
    };
    node.disk.read(read).await.map_err(unavailable)
}

async fn check(node: &Node, request: Check) -> Result<Value, Rejection> {
    let code = match code(&request.code) {
        Ok(code) => code,
        Err(refused) => return Ok(refused),
    };
    check_once(node, request.once, &request.payment)?;
    let hash = |once| payment(node, code, once, &request.payment);
    Ok(match serve::check_code(node, code, hash(request.once)).await? {
        CodeState::Usable { last_epoch } => json!({"status": "usable", "last_epoch": last_epoch}),
        CodeState::Funded { index, amount } => {
            let mut result =
                json!({"status": "already_funded", "index": index, "nano_dollars": amount});
            if named(&request.payment).is_some() {
                let stored = payments_of(node, [index].into()).await?.remove(&index);
                result["same_payment"] = [hash(true), hash(false)].contains(&stored).into();
            }
            result
        }
        CodeState::Unusable(cause) => refusal(cause),
    })
}

async fn judge(
    node: &Node,
    Presented { voucher }: Presented,
    verdict_on: impl AsyncFnOnce(&Node, &Voucher) -> Result<Verdict, Failure>,
) -> Result<String, Rejection> {
    let result = match voucher.parse() {
        Ok(voucher) => verdict_as_json(&voucher, verdict_on(node, &voucher).await?),
        Err(cause) => refused("invalid_voucher", format!("not a voucher: {cause}")),
    };
    Ok(result.to_string())
}

async fn replay(
    node: &Node,
    Replayed { vouchers, confirmed }: Replayed,
    how: Closed,
) -> Result<String, Rejection> {
    if vouchers.len() > BATCH {
        return Err(too_large(BATCH, "vouchers"));
    }
    let how = if confirmed && matches!(how, Closed::Sent) { Closed::Redeemed } else { how };
    let verdicts = vouchers.iter().zip(payouts::replay(node, &vouchers, how).await?);
    let results = verdicts.map(|(voucher, verdict)| verdict_as_json(voucher, verdict));
    Ok(json!({"results": Vec::from_iter(results)}).to_string())
}

fn code(text: &str) -> Result<DepositCode, Value> {
    text.parse().map_err(|cause| refused("malformed_code", format!("not a deposit code: {cause}")))
}

fn refusal(cause: DepositRefusal) -> Value {
    let reason = match cause {
        DepositRefusal::OtherAmount(_) => "other_amount",
        DepositRefusal::Expired { .. } => "expired",
        DepositRefusal::FromTheFuture { .. } => "from_the_future",
        DepositRefusal::OtherDeployment => "other_deployment",
        DepositRefusal::Zero => "zero_amount",
        DepositRefusal::TreeFull => "tree_full",
        DepositRefusal::OtherPayment => "other_payment",
        DepositRefusal::TooSmall { .. } => "amount_too_small",
        DepositRefusal::TooLarge { .. } => "amount_too_large",
        DepositRefusal::PaymentUsed => "payment_used",
    };
    refused(reason, cause.to_string())
}

fn refused(reason: &str, message: String) -> Value {
    json!({"status": "refused", "reason": reason, "message": message})
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Commitment, DeploymentId, Element};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn one_changed_byte_never_funds_another_code() {
        let code = DepositCode::new(&DeploymentId([3; 32]), Commitment(Element::from(4)), 9);
        let valid = json!({"deposits": [{"code": code.to_string(), "nano_dollars": 5}]});
        let (valid, mut random) = (valid.to_string().into_bytes(), StdRng::seed_from_u64(1));
        let codes = |json: &[u8]| -> Vec<DepositCode> {
            let items = parse::<Deposits>(json).into_iter().flat_map(|list| list.deposits);
            items.filter_map(|item| item.code.parse().ok()).collect()
        };
        assert_eq!(codes(&valid), [code]);
        for _ in 0..5000 {
            let mut changed = valid.clone();
            *changed.choose_mut(&mut random).unwrap() = random.random();
            assert!(codes(&changed).iter().all(|funded| *funded == code));
        }
    }
}
