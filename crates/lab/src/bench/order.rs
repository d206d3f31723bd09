//! One fresh request, with the answer and the charge that it must get.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use http::StatusCode;
use quietmeter_meter::{PriceTable, Usage};
use quietmeter_protocol::api::BUILT_IN_PATH;
use quietmeter_protocol::{Deployment, Money, RefundTicket};
use quietmeter_simulated_backend::Behaviour;
use rand::Rng;
use serde_json::{Value, json};

use super::client::Answered;
use super::events::Timeline;
use super::shape::{CallShape, Failure, Timing};
use super::transcript::{Completion, End, Heard};
use crate::CHAT;
use crate::caller::Reading;

const RPC: &str = "/rpc";
const ENDING: &str = r#""}]}"#;
/// What a JSON-RPC call takes beside its parameter.
const RPC_CALL_BYTES: usize = 60;

pub struct Order {
    pub target: &'static str,
    pub body: Bytes,
    pub reserve: Money,
    /// One amount, unless the backend breaks off and the charge is an estimate.
    pub charge: RangeInclusive<Money>,
    /// How long the backend and a slow caller will take.
    pub length: Duration,
    pub reading: Reading,
    pub stream: bool,
    pub failure: Option<Failure>,
    answer: Expected,
}

enum Expected {
    Text(String),
    Json(Value),
}

impl Order {
    pub fn draw(shape: &CallShape, prices: &PriceTable, deployment: &Deployment) -> Result<Self> {
        let timing = shape.draw_timing();
        let (directive, bytes) = (directive(shape, &timing), shape.request_bytes.draw() as usize);
        let (target, body, echo) = match shape.rpc_calls {
            Some(calls) => {
                let (body, echo) = json_rpc(&directive, calls.draw(), bytes);
                (RPC, body, Some(echo))
            }
            None => (CHAT, chat(&directive, shape, timing.tokens, bytes), None),
        };
        let quote = prices.quote("POST", target, &body)?;
        let (answer, charge) = match echo {
            Some(echo) => (Expected::Json(echo), quote.price..=quote.price),
            None => {
                let expected =
                    quietmeter_simulated_backend::expected(CHAT, &body, &Behaviour::default());
                let expected = expected.map_err(|cause| anyhow!(cause))?;
                let price = |usage| quote.tariff.for_usage(usage);
                let charge = match shape.fail {
                    // An estimate may fall a fifth short of the work done.
                    Some(Failure::Break) => {
                        let (input, output) = (expected.usage.input, expected.usage.output / 2);
                        let (input, output) = (input * 4 / 5, output * 4 / 5);
                        price(Usage { input, output, ..Usage::default() })..=quote.price
                    }
                    _ => price(expected.usage)..=price(expected.usage),
                };
                (Expected::Text(expected.text), charge)
            }
        };
        let charge = match shape.fail {
            Some(Failure::Error | Failure::Drop) => {
                let base_fee = prices.quote("POST", BUILT_IN_PATH, b"")?.price;
                base_fee..=base_fee
            }
            _ => charge,
        };
        Ok(Self {
            target,
            body: body.into(),
            reserve: deployment.tier_for(quote.price).context("a call costs more than any tier")?,
            charge,
            length: timing.length() + shape.time_to_read(timing.tokens),
            reading: shape.read_bytes_per_s.map_or(Reading::Promptly, Reading::Slowly),
            stream: shape.stream,
            failure: shape.fail,
            answer,
        })
    }

    /// Whether its waits are the servers' alone.
    pub fn is_usual(&self) -> bool {
        self.reading == Reading::Promptly && self.failure.is_none()
    }

    pub fn status(&self) -> StatusCode {
        match self.failure {
            Some(Failure::Error) => StatusCode::INTERNAL_SERVER_ERROR,
            Some(Failure::Drop) => StatusCode::BAD_GATEWAY,
            Some(Failure::Break) | None => StatusCode::OK,
        }
    }

    /// Checks the body of a reply that has the right status. Returns the ticket that came with it, if
    /// one did, and a stream's times.
    pub fn check(&self, answered: &Answered) -> Result<(Option<RefundTicket>, Timeline)> {
        let Answered { reply, transcript, .. } = answered;
        let parse = || serde_json::from_slice::<Completion>(&reply.body);
        let mut heard = Heard::default();
        let is_right = match (&self.answer, transcript) {
            _ if !reply.status.is_success() => parse()?.error.is_some(),
            (Expected::Json(echo), _) => serde_json::from_slice::<Value>(&reply.body)? == *echo,
            (Expected::Text(text), None) => parse()?.text() == *text,
            (Expected::Text(text), Some(transcript)) => {
                heard = std::mem::take(&mut *transcript.lock()).finish()?;
                match self.failure {
                    Some(_) => {
                        let has_half = heard.text.len() + 4 > text.len() / 2;
                        heard.end == Some(End::Error) && has_half && text.starts_with(&heard.text)
                    }
                    None => {
                        ensure!(heard.end == Some(End::Done), "the stream has no end");
                        heard.text == *text
                    }
                }
            }
        };
        ensure!(is_right, "the answer is not the backend's");
        let ticket = reply.ticket.as_ref().map(|value| value.to_str()).transpose()?;
        Ok((ticket.or(heard.ticket.as_deref()).map(str::parse).transpose()?, heard.timeline))
    }
}

/// Tells the simulated backend how to behave.
fn directive(shape: &CallShape, timing: &Timing) -> String {
    let Timing { delay, pace, stall, tokens } = timing;
    let (delay, pace) = (delay.as_micros(), pace.as_micros());
    let more = [
        shape.stream.then(|| " stamp=on".to_owned()),
        shape.prose.then(|| " prose=on".to_owned()),
        (!stall.is_zero()).then(|| format!(" stall={}us", stall.as_micros())),
        shape.tokens_per_event.map(|span| format!(" group={}", span.draw())),
        shape.fail.map(|failure| match failure {
            Failure::Error => " fail=500".to_owned(),
            Failure::Drop => " fail=drop".to_owned(),
            Failure::Break => format!(" break={}", tokens.div_ceil(2)),
        }),
    ];
    let more: String = more.into_iter().flatten().collect();
    format!("[sim tokens={tokens} delay={delay}us pace={pace}us{more}] ")
}

fn chat(directive: &str, shape: &CallShape, tokens: u32, bytes: usize) -> Vec<u8> {
    let (stream, cap) = (shape.stream, shape.max_tokens.map_or(0, |span| span.draw()).max(tokens));
    let start = format!(
        r#"{{"model":"sim","stream":{stream},"max_tokens":{cap},"messages":[{{"role":"user","content":"{directive}"#
    );
    let words = words(bytes.saturating_sub(start.len() + ENDING.len()));
    [start.as_bytes(), &words, ENDING.as_bytes()].concat()
}

/// A request, and its answer: each method of the simulated backend returns its parameters.
fn json_rpc(directive: &str, calls: u32, bytes: usize) -> (Vec<u8>, Value) {
    let each = (bytes / calls as usize).saturating_sub(RPC_CALL_BYTES + directive.len());
    let call = |id| {
        let params = json!([format!("{directive}{}", String::from_utf8_lossy(&words(each)))]);
        let method = if rand::random_ratio(1, 4) { "sim_work" } else { "sim_ping" };
        let call = json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params });
        (call, json!({ "jsonrpc": "2.0", "id": id, "result": params }))
    };
    let (request, answer) = match calls {
        1 => call(0),
        _ => {
            let (calls, answers) = (0..calls).map(call).unzip();
            (Value::Array(calls), Value::Array(answers))
        }
    };
    (request.to_string().into_bytes(), answer)
}

/// Enough of them that no two requests are alike.
fn words(bytes: usize) -> Vec<u8> {
    let mut words = vec![0; bytes.max(16)];
    rand::rng().fill_bytes(&mut words);
    words
        .iter_mut()
        .for_each(|it| *it = b"abcdefghijklmnopqrstuvwxyz      "[usize::from(*it & 31)]);
    words
}
