//! The HTTP side: routes, the key check, and playing a script at its pace.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use http::request::Parts;
use http::{Method, Response};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use quietmeter_protocol::api::UNITS_HEADER;

use crate::calls::{Calls, Running};
use crate::media::{self, Made};
use crate::play::Play;
use crate::script::{Dialect, Script};
use crate::{Behaviour, Config, Failure, TIMING_HEADER, plain};

type Reply = Response<Content>;
pub(crate) type Body = UnsyncBoxBody<Bytes, io::Error>;

pub(crate) enum Content {
    Bytes(Body),
    Events(Box<Play>, Running),
}

impl From<Content> for Body {
    fn from(content: Content) -> Self {
        match content {
            Content::Bytes(body) => body,
            Content::Events(play, running) => {
                StreamBody::new(play.pieces(running).map_ok(Frame::data)).boxed_unsync()
            }
        }
    }
}

pub(crate) struct Server {
    config: Config,
    calls: Arc<Calls>,
}

/// What a counted call will send.
enum Work {
    Model(Box<Script>),
    Media(Made),
    Fixed(Bytes),
}

impl Server {
    pub fn new(config: Config) -> Self {
        Self { config, calls: Arc::default() }
    }

    /// An error closes the connection, or resets the stream, without a reply.
    pub async fn answer(&self, head: Parts, body: Bytes) -> io::Result<Reply> {
        let arrived = Instant::now();
        let mut reply = match (&head.method, head.uri.path()) {
            (&Method::GET, "/sim/calls") => {
                json(200, self.calls.summary(head.uri.query()).to_string())
            }
            (&Method::GET, "/sim/marks") => json(200, self.calls.marks()),
            (&Method::GET, "/health") => json(200, "{}"),
            _ if !self.has_key(&head) => json(401, plain::error("the API key is missing or wrong")),
            (&Method::GET, "/v1/models") => json(200, plain::models().to_string()),
            (&Method::GET, "/v1/models/sim") => json(200, plain::model().to_string()),
            (&Method::POST, "/v1/messages/count_tokens") => count(Dialect::Anthropic, &body),
            (&Method::POST, "/v1/responses/input_tokens") => count(Dialect::Responses, &body),
            (&Method::POST, path)
                if matches!(path, "/rpc" | "/echo")
                    || Dialect::of(path).is_some()
                    || media::Api::of(path).is_some() =>
            {
                match self.start(path, body) {
                    Ok((work, behaviour, running)) => perform(work, behaviour, running).await?,
                    Err(problem) => json(400, plain::error(&problem)),
                }
            }
            _ => json(404, plain::error("there is no such route")),
        };
        let timing = format!("sim;dur={:.3}", arrived.elapsed().as_secs_f64() * 1e3);
        reply.headers_mut().insert(TIMING_HEADER, timing.try_into().expect("it is ASCII"));
        Ok(reply)
    }

    fn has_key(&self, head: &Parts) -> bool {
        let header = |name: &str| head.headers.get(name).and_then(|value| value.to_str().ok());
        let bearer = header(AUTHORIZATION.as_str()).and_then(|value| value.strip_prefix("Bearer "));
        self.config.api_key.as_deref().is_none_or(|key| bearer.or(header("x-api-key")) == Some(key))
    }

    fn start(&self, path: &str, body: Bytes) -> Result<(Work, Behaviour, Running), String> {
        let defaults = &self.config.behaviour;
        let (behaviour, work) = match Dialect::of(path) {
            Some(dialect) => {
                let script = Script::read(dialect, &body, defaults)?;
                (script.behaviour.clone(), Work::Model(script.into()))
            }
            None if let Some(api) = media::Api::of(path) => {
                let (behaviour, made) = api.make(&body, defaults)?;
                (behaviour, Work::Media(made))
            }
            None => (
                defaults.directed(&String::from_utf8_lossy(&body))?,
                Work::Fixed(if path == "/rpc" { plain::json_rpc(&body)?.into() } else { body }),
            ),
        };
        let running = self.calls.start(behaviour.mark.as_deref())?;
        Ok((work, behaviour, running))
    }
}

/// The input tokens that a call with this body would be billed for.
fn count(dialect: Dialect, body: &[u8]) -> Reply {
    let kind =
        if dialect == Dialect::Responses { r#""object":"response.input_tokens","# } else { "" };
    match Script::read(dialect, body, &Behaviour::default()) {
        Ok(script) => json(200, format!(r#"{{{kind}"input_tokens":{}}}"#, script.input_tokens)),
        Err(problem) => json(400, plain::error(&problem)),
    }
}

async fn perform(work: Work, behaviour: Behaviour, running: Running) -> io::Result<Reply> {
    pause(behaviour.delay).await;
    let body = match (behaviour.failure, work) {
        (Some(Failure::Status(status)), _) => {
            return Ok(json(status, plain::error("the request asked for this failure")));
        }
        (None | Some(Failure::Break(_)), Work::Model(script)) if script.streams => {
            let events = Content::Events(Play::new(*script).into(), running);
            return Ok(reply(200, "text/event-stream; charset=utf-8", events));
        }
        (None, Work::Media(made)) => return Ok(paced(made, behaviour, running)),
        (Some(_), _) => return Err(io::ErrorKind::ConnectionAborted.into()),
        (None, Work::Model(script)) => {
            pause(behaviour.pace * script.tokens as u32 + behaviour.stall).await;
            script.whole().into()
        }
        (None, Work::Fixed(body)) => body,
    };
    Ok(json(200, body))
}

fn paced(made: Made, Behaviour { pace, units, .. }: Behaviour, running: Running) -> Reply {
    let length: usize = made.pieces.iter().map(Bytes::len).sum();
    let frames = stream::iter(made.pieces).enumerate().then(move |(index, piece)| {
        let _open_until_the_last_piece = &running;
        async move {
            pause(if index == 0 { Duration::ZERO } else { pace }).await;
            Ok(Frame::data(piece))
        }
    });
    let mut reply =
        reply(200, made.content_type, Content::Bytes(StreamBody::new(frames).boxed_unsync()));
    reply.headers_mut().insert(CONTENT_LENGTH, length.into());
    if let Some(units) = units.or(made.units).and_then(|units| units.try_into().ok()) {
        reply.headers_mut().insert(UNITS_HEADER, units);
    }
    reply
}

/// A timer of zero would still wait for the next tick.
async fn pause(time: Duration) {
    if !time.is_zero() {
        tokio::time::sleep(time).await;
    }
}

fn json(status: u16, body: impl Into<Bytes>) -> Reply {
    let body = Full::new(body.into()).map_err(|never| match never {});
    reply(status, "application/json", Content::Bytes(body.boxed_unsync()))
}

fn reply(status: u16, content_type: &'static str, body: Content) -> Reply {
    let content_type = http::HeaderValue::from_static(content_type);
    let head = Response::builder().status(status).header(CONTENT_TYPE, content_type);
    head.body(body).expect("the status and the header are valid")
}
