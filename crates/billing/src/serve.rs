//! `POST /topup` and `POST /claim`. `docs/sell/billing.md` specifies them.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http::{Method, Request, Response, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use quietmeter_protocol::billing::{CLAIM_PATH, TOP_UP_PATH};
use quietmeter_protocol::{DepositCode, Money};
use quietmeter_transport::Door;
use quietmeter_x402::{
    PAYMENT_HEADER, REQUIRED_HEADER, RESPONSE_HEADER, Signed, Terms, Word, encode_header, units_of,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::record::{Debt, Id};
use crate::till::{Answer, Offer, Refusal};
use crate::{Node, limits};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopUp {
    code: String,
    /// A number or a string. As a float it could be rounded.
    dollars: Box<RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Claim {
    code: String,
    gift: String,
}

struct Reply {
    status: u16,
    body: Value,
    /// One of x402's.
    header: Option<(&'static str, Value)>,
}

fn refusal(status: u16, code: &str, message: impl ToString) -> Reply {
    let error = json!({"code": code, "message": message.to_string(), "retryable": status == 503});
    Reply { status, body: json!({"error": error}), header: None }
}

fn invalid(message: impl ToString) -> Reply {
    refusal(400, "invalid_request", message)
}

fn busy() -> Reply {
    refusal(503, "unavailable", "billing is busy: send the same request again")
}

pub async fn accept(listener: TcpListener, node: &Arc<Node>) -> Infallible {
    // A whole connection counts as a handshake, since any may be dropped and its request sent again.
    let mut door = Door::new(listener, limits::CONNECTIONS);
    loop {
        door.next(|socket| connection(socket, node.clone())).await;
    }
}

async fn connection(socket: TcpStream, node: Arc<Node>) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let stream = match &node.config.tls {
        Some(certificate) => {
            let handshake = TlsAcceptor::from(certificate()).accept(socket);
            Either::Left(timeout(limits::READ_TIME, handshake).await.ok()?.ok()?)
        }
        None => Either::Right(socket),
    };
    let service = hyper::service::service_fn(|request| async {
        let Reply { status, body, header } = route(&node, request).await.unwrap_or_else(|it| it);
        // No request has credentials of its own, so a page of any origin may send one.
        let mut reply = Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")
            .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "*")
            .header(header::ACCESS_CONTROL_EXPOSE_HEADERS, "*");
        if let Some((name, json)) = header {
            reply = reply.header(name, encode_header(&json));
        }
        reply.body(Full::new(Bytes::from(format!("{body}\n"))))
    });
    let serving = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::READ_TIME)
        .max_buf_size(limits::REQUEST_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    serving.await.ok()
}

async fn route(node: &Arc<Node>, request: Request<Incoming>) -> Result<Reply, Reply> {
    let (head, body) = request.into_parts();
    let mut ruled_out = None;
    let (code, offer) = match (&head.method, head.uri.path()) {
        (&Method::POST, TOP_UP_PATH) => {
            let TopUp { code, dollars } = read(body).await?;
            let signed = head
                .headers
                .get(PAYMENT_HEADER)
                .map(|it| Signed::from_header(it.as_bytes()).map(Box::new));
            let signed =
                signed.transpose().map_err(|it| invalid(format!("{PAYMENT_HEADER}: {it}")))?;
            let amount: Money = dollars.get().trim_matches('"').parse().map_err(invalid)?;
            match terms_for(node, amount) {
                Ok(terms) => (code, Offer::Payment { terms, amount, signed }),
                Err(refusal) => {
                    ruled_out = Some(refusal);
                    (code, Offer::Repeat(signed.map(|it| Id::of_order(&it.authorization))))
                }
            }
        }
        (&Method::POST, CLAIM_PATH) => {
            let Claim { code, gift } = read(body).await?;
            (code, Offer::Gift(gift.parse().map_err(invalid)?))
        }
        (&Method::OPTIONS, _) => return Ok(Reply { status: 200, body: json!({}), header: None }),
        _ => {
            let routes = r#"the routes are POST /topup {"code", "dollars"} and POST /claim {"code", "gift"}"#;
            return Err(refusal(404, "unknown_route", routes));
        }
    };
    let code = code.parse().map_err(|cause| invalid(format!("not a deposit code: {cause}")))?;
    follow(node, code, &offer, ruled_out).await
}

async fn read<T: DeserializeOwned>(body: Incoming) -> Result<T, Reply> {
    let read = timeout(limits::READ_TIME, Limited::new(body, limits::REQUEST_BYTES).collect());
    let Ok(Ok(body)) = read.await else {
        return Err(invalid("the body is too long, or did not arrive in time"));
    };
    serde_json::from_slice(&body.to_bytes()).map_err(invalid)
}

fn terms_for(node: &Node, amount: Money) -> Result<Terms, Reply> {
    let none = || refusal(404, "no_stablecoin", "this provider takes no stablecoin");
    let stablecoin = node.config.stablecoin.as_ref().ok_or_else(none)?;
    let [min, max] = node.config.deposits;
    if !(min..=max).contains(&amount) {
        return Err(invalid(format!("a deposit is from {min} to {max}")));
    }
    units_of(amount)
        .map(|_| stablecoin.terms.clone())
        .ok_or_else(|| invalid("an amount has at most 6 decimal places"))
}

/// Makes the offer, and again whenever what held its code has ended. The settings may have changed since it was first made,
/// so what they have `ruled_out` is refused only once it is known to have taken nothing.
async fn follow(
    node: &Arc<Node>,
    code: DepositCode,
    offer: &Offer,
    ruled_out: Option<Reply>,
) -> Result<Reply, Reply> {
    let (deadline, mut transaction, mut has_begun) = (Instant::now() + limits::WAIT, None, false);
    let pending = || Reply { status: 202, body: json!({"status": "pending"}), header: None };
    loop {
        let answer = {
            let _place = node.admissions.try_acquire().map_err(|_| busy())?;
            // After a restore it may have much of the chain to search.
            let answer =
                timeout_at(deadline + limits::WAIT / 4, node.till.offer(code, offer)).await;
            answer.unwrap_or_else(|_| Err(anyhow::anyhow!("it was not judged in time")))
        };
        let progress = match answer {
            Ok(Answer::Begun(id, progress)) => {
                tokio::spawn(node.clone().drive(id));
                // The ledger refuses its amount, and would go on doing so.
                if std::mem::replace(&mut has_begun, true) && matches!(offer, Offer::Gift(_)) {
                    return Err(refusal(
                        409,
                        "gift_refused",
                        "the ledger does not take this gift now",
                    ));
                }
                Some(progress)
            }
            Ok(Answer::Pending(progress)) => progress,
            Ok(Answer::Funded { amount, by_this_offer }) => {
                return Ok(funded(offer, amount, by_this_offer, transaction));
            }
            Ok(Answer::Refused(Refusal::Unpaid(_))) if let Some(refusal) = ruled_out => {
                return Err(refusal);
            }
            Ok(Answer::Refused(why)) => return Err(refused(node, offer, why)),
            Err(cause) => {
                metrics::counter!("quietmeter_billing_failures_total").increment(1);
                tracing::warn!("an offer was put off: {cause:#}");
                let message = "billing cannot reach the ledger, the chain or its facilitator: send the same request again";
                return Err(refusal(503, "unavailable", message));
            }
        };
        let ended = async {
            let Some(mut progress) = progress else { return sleep(limits::POLL[0]).await };
            while progress.changed().await.is_ok() {}
            transaction = *progress.borrow();
        };
        if timeout_at(deadline, ended).await.is_err() || Instant::now() >= deadline {
            return Ok(pending());
        }
    }
}

fn funded(offer: &Offer, amount: Money, by_this_offer: bool, transaction: Option<Word>) -> Reply {
    let header = match offer {
        Offer::Payment { terms, signed: Some(signed), .. } if by_this_offer => Some(json!({
            "success": true, "network": terms.network, "payer": signed.authorization.from,
            "transaction": transaction.map_or(String::new(), |it| it.to_string()),
        })),
        _ => None,
    };
    let status = if by_this_offer { "funded" } else { "already_funded" };
    let body = json!({"status": status, "nano_dollars": amount});
    Reply { status: 200, body, header: header.map(|json| (RESPONSE_HEADER, json)) }
}

fn refused(node: &Node, offer: &Offer, why: Refusal) -> Reply {
    match (why, offer) {
        (Refusal::Unpaid(flaw), Offer::Payment { terms, amount, .. }) => {
            let message = flaw.unwrap_or_else(|| format!("pay {amount} by x402"));
            let url = format!("{}{TOP_UP_PATH}", node.config.url);
            let required =
                terms.required(units_of(*amount).expect("it was checked"), &url, &message);
            Reply {
                header: Some((REQUIRED_HEADER, required)),
                ..refusal(402, "payment_required", message)
            }
        }
        (Refusal::Code(cause), _) => refusal(409, "code_unusable", cause),
        (Refusal::Used, Offer::Gift(_)) => refusal(409, "used", "this gift has been claimed"),
        (Refusal::Used, _) => refusal(409, "used", "this authorization's nonce has been used"),
        (Refusal::UnknownGift, _) => refusal(
            404,
            "unknown_gift",
            "this provider has no such gift: it is mistyped, or has expired",
        ),
        (Refusal::ExpiredGift, _) => refusal(409, "expired", "this gift has expired"),
        (Refusal::Owed(Debt { amount, transaction, cause, .. }), _) => {
            let message = format!(
                "{amount} was paid and could not be deposited ({cause}). The provider has it listed as owed: ask \
                 for it back, and name the transaction {transaction}"
            );
            refusal(409, "owed", message)
        }
        (Refusal::Full, _) => busy(),
        (Refusal::Unpaid(_), _) => {
            unreachable!("a gift needs no payment, and a repeat is ruled out")
        }
    }
}
