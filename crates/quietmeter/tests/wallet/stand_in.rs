//! A stand-in for a gateway or a relay, which records what a wallet sends and can misbehave.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use quietmeter::fetch;
use quietmeter_protocol::api::{BUILT_IN_PATH, PAGES_PATH, REFUND_HEADER};
use quietmeter_protocol::{RefundTicket, Spend};
use tokio::net::TcpListener;

pub enum Act {
    Pass,
    /// Hangs up without passing the request on.
    LoseRequest,
    /// Passes the request on, and hangs up in place of the reply.
    LoseReply,
    /// The same without its token, so that no gateway keeps the answer.
    LoseAnswer,
    Freeze,
    /// Passes the request on once this has ended, whether or not its sender has hung up.
    After(BoxFuture<'static, ()>),
    /// The same, and loses the answer.
    LoseAnswerAfter(BoxFuture<'static, ()>),
    Reply(u16, Bytes),
    /// Replies with this body and status 200, after a pause.
    Late(Duration, Bytes),
    Alter(fn(&mut Response<Bytes>)),
    /// Gives the reply this refund ticket, in place of any that it has.
    Ticket(RefundTicket),
}

type Rule = Box<dyn FnMut(&Request<Bytes>) -> Act + Send>;

pub struct Seen {
    pub connection: usize,
    pub request: Request<Bytes>,
    pub reply_bytes: usize,
}

#[derive(Clone)]
pub struct StandIn {
    pub url: String,
    gateway: String,
    rule: Arc<Mutex<Rule>>,
    seen: Arc<Mutex<Vec<Seen>>>,
}

pub fn spend_in(request: &Request<Bytes>) -> Option<Spend> {
    Spend::from_authorization(request.headers().get("authorization")?.as_bytes())?.ok()
}

/// The same, unless it is a built-in call's, such as those before a deposit's first call.
pub fn call_in(request: &Request<Bytes>) -> Option<Spend> {
    spend_in(request).filter(|_| ![BUILT_IN_PATH, PAGES_PATH].contains(&request.uri().path()))
}

impl StandIn {
    pub async fn to(gateway: &str) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let stand_in = Self {
            url: format!("http://{}", listener.local_addr()?),
            gateway: gateway.to_owned(),
            rule: Arc::new(Mutex::new(Box::new(|_| Act::Pass))),
            seen: Arc::default(),
        };
        let server = stand_in.clone();
        tokio::spawn(async move {
            for connection in 0.. {
                let (stream, server) = (listener.accept().await.unwrap().0, server.clone());
                let service = service_fn(move |request| server.clone().handle(connection, request));
                let http = hyper::server::conn::http1::Builder::new();
                tokio::spawn(http.serve_connection(TokioIo::new(stream), service));
            }
        });
        Ok(stand_in)
    }

    pub fn rule(&self, rule: impl FnMut(&Request<Bytes>) -> Act + Send + 'static) {
        *self.rule.lock().unwrap() = Box::new(rule);
    }

    /// Misbehaves towards the next request that pays, and is no built-in call.
    pub fn next_spend(&self, act: Act) {
        let mut act = Some(act);
        self.rule(move |request| call_in(request).and_then(|_| act.take()).unwrap_or(Act::Pass));
    }

    pub fn replace(&self, path: &'static str, body: Vec<u8>) {
        let body = Bytes::from(body);
        self.rule(
            move |request| {
                if request.uri() == path { Act::Reply(200, body.clone()) } else { Act::Pass }
            },
        );
    }

    /// The requests since the last time.
    pub fn take(&self) -> Vec<Seen> {
        std::mem::take(&mut self.seen.lock().unwrap())
    }

    async fn handle(
        self,
        connection: usize,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>> {
        let (head, body) = request.into_parts();
        let request = Request::from_parts(head, body.collect().await?.to_bytes());
        let mut act = self.rule.lock().unwrap()(&request);
        let mut onward = request.clone();
        *onward.uri_mut() = format!("{}{}", self.gateway, request.uri()).parse()?;
        // Like many balancers it carries no trailers, so the ticket comes in a header.
        onward.headers_mut().remove("te");
        if matches!(act, Act::LoseAnswer | Act::LoseAnswerAfter(_)) {
            onward.headers_mut().remove(quietmeter_protocol::api::RESUME_HEADER);
        }
        let mut reply = match &mut act {
            Act::LoseRequest => None,
            Act::Freeze => std::future::pending().await,
            Act::Reply(status, body) => {
                Some(Response::builder().status(*status).body(body.clone())?)
            }
            Act::Late(pause, body) => {
                tokio::time::sleep(*pause).await;
                Some(Response::new(body.clone()))
            }
            Act::After(wait) | Act::LoseAnswerAfter(wait) => {
                let wait = std::mem::replace(wait, Box::pin(async {}));
                Some(tokio::spawn(wait.then(|()| fetch::send(onward))).await??)
            }
            _ => Some(fetch::send(onward).await?),
        };
        let reply_bytes = reply.as_ref().map_or(0, |reply| reply.body().len());
        self.seen.lock().unwrap().push(Seen { connection, request, reply_bytes });
        match (act, &mut reply) {
            (Act::LoseReply | Act::LoseAnswer | Act::LoseAnswerAfter(_), _) | (_, None) => {
                bail!("hanging up")
            }
            (Act::Alter(alter), Some(reply)) => alter(reply),
            (Act::Ticket(ticket), Some(reply)) => {
                reply.headers_mut().insert(REFUND_HEADER, ticket.to_string().parse()?);
            }
            _ => {}
        }
        Ok(reply.unwrap().map(Full::new))
    }
}
