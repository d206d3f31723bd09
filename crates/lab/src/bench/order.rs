//! One fresh request, with the answer and the charge that it must get.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use http::StatusCode;
use quietmeter_meter::{PriceTable, Usage};
use quietmeter_protocol::api::{BUILT_IN_PATH, REFUND_COMMENT};
use quietmeter_protocol::{Deployment, Money, RefundTicket};
use quietmeter_simulated_backend::Behaviour;
use rand::Rng;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::events::{Stamped, Timeline};
use super::shape::{CallShape, Failure, Timing};
use crate::CHAT;
use crate::caller::{Reading, Reply};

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

#[derive(Deserialize)]
struct Completion {
    #[serde(default)]
    created: i64,
    #[serde(default)]
    choices: Vec<Choice>,
    error: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Choice {
    #[serde(alias = "delta")]
    message: Message,
}

#[derive(Deserialize)]
struct Message {
    content: Option<String>,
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

    pub fn status(&self) -> StatusCode {
        match self.failure {
            Some(Failure::Error) => StatusCode::INTERNAL_SERVER_ERROR,
            Some(Failure::Drop) => StatusCode::BAD_GATEWAY,
            Some(Failure::Break) | None => StatusCode::OK,
        }
    }

    /// Checks the body of a reply that has the right status, and returns the ticket that came with
    /// it, if one did. A stream's times are added to `timeline`.
    pub fn check(&self, reply: &Reply, timeline: &mut Timeline) -> Result<Option<RefundTicket>> {
        let body = std::str::from_utf8(&reply.body)?;
        let mut ticket = reply.ticket.as_ref().map(|value| value.to_str()).transpose()?;
        let is_right = match &self.answer {
            _ if !reply.status.is_success() => parse(body)?.error.is_some(),
            Expected::Json(echo) => serde_json::from_str::<Value>(body)? == *echo,
            Expected::Text(text) if !self.stream => {
                parse(body)?.text().collect::<String>() == *text
            }
            Expected::Text(text) => {
                let stream = Stream::read(body, reply, timeline)?;
                ticket = ticket.or(stream.ticket);
                match self.failure {
                    Some(_) => {
                        let has_half = stream.text.len() + 4 > text.len() / 2;
                        stream.end == Some(End::Error) && has_half && text.starts_with(&stream.text)
                    }
                    None => {
                        ensure!(stream.end == Some(End::Done), "the stream has no end");
                        stream.text == *text
                    }
                }
            }
        };
        ensure!(is_right, "the answer is not the backend's");
        Ok(ticket.map(str::parse).transpose()?)
    }
}

/// What the events of a reply add up to.
#[derive(Default)]
struct Stream<'a> {
    text: String,
    ticket: Option<&'a str>,
    /// What the last event was, if it ends a stream.
    end: Option<End>,
}

#[derive(PartialEq)]
enum End {
    Done,
    Error,
}

impl<'a> Stream<'a> {
    fn read(body: &'a str, reply: &Reply, timeline: &mut Timeline) -> Result<Self> {
        let last = body.rsplit_once("\n\n").context("the stream has no end")?.1;
        ensure!(last.is_empty() || last.starts_with(REFUND_COMMENT), "the stream has no end");
        let (mut stream, mut read, mut pattern) = (Self::default(), 0, None::<Pattern>);
        while read < body.len() {
            let rest = &body[read..];
            let alike = pattern.and_then(|it| it.read(rest)).filter(|_| stream.end.is_none());
            if let Some((made, text, length)) = alike {
                read += length;
                timeline.events.push(Stamped { made, came: reply.came(read) });
                stream.text.push_str(text);
                continue;
            }
            let line = rest.split_inclusive('\n').next().expect("some is left");
            read += line.len();
            let stamped = |made| Stamped { made, came: reply.came(read) };
            if let Some(comment) = line.strip_prefix(REFUND_COMMENT) {
                stream.ticket = stream.ticket.or(Some(comment.trim_end()));
                timeline.ticket = timeline.events.last().map(|last| stamped(last.made));
            }
            let Some(data) = line.strip_prefix("data: ") else { continue };
            ensure!(stream.end.is_none(), "the stream goes on after its end");
            match (data != "[DONE]\n").then(|| parse(data)).transpose()? {
                None => stream.end = Some(End::Done),
                Some(Completion { error: Some(_), .. }) => stream.end = Some(End::Error),
                Some(event) => {
                    timeline.events.push(stamped(event.created));
                    let (created, text) = (event.created, event.text().collect::<String>());
                    pattern = Pattern::of(line, created, &text).or(pattern);
                    stream.text += &text;
                }
            }
        }
        Ok(stream)
    }
}

/// A line that has been parsed, less its time and its text. Another with the same bytes around those
/// two means the same, and is checked for a tenth of the cost.
#[derive(Clone, Copy)]
struct Pattern<'a>([&'a str; 3]);

impl<'a> Pattern<'a> {
    fn of(line: &'a str, created: i64, text: &str) -> Option<Self> {
        let after = |from: usize, key: &str| Some(from + line[from..].find(key)? + key.len());
        let time = after(0, r#""created":"#)?;
        let words = after(time, r#""content":""#)?;
        let between = line[time..words].strip_prefix(&created.to_string())?;
        Some(Self([&line[..time], between, line[words..].strip_prefix(text)?]))
    }

    /// The time, the text and the length of the event that `events` begins with, if it is like this.
    fn read(self, events: &str) -> Option<(i64, &str, usize)> {
        let split = |text, is_in: fn(u8) -> bool| {
            str::split_at_checked(text, text.bytes().position(|byte| !is_in(byte))?)
        };
        let Self([before, between, after]) = self;
        let (time, rest) = split(events.strip_prefix(before)?, |it| it.is_ascii_digit())?;
        let is_plain = |byte| matches!(byte, b' ' | b'a'..=b'z');
        let (text, rest) = split(rest.strip_prefix(between)?, is_plain)?;
        let rest = rest.strip_prefix(after)?.strip_prefix('\n')?;
        Some((time.parse().ok()?, text, events.len() - rest.len()))
    }
}

impl Completion {
    fn text(self) -> impl Iterator<Item = String> {
        self.choices.into_iter().filter_map(|choice| choice.message.content)
    }
}

fn parse(json: &str) -> Result<Completion> {
    Ok(serde_json::from_str(json)?)
}

/// Tells the simulated backend how to behave.
fn directive(shape: &CallShape, timing: &Timing) -> String {
    let Timing { delay, pace, stall, tokens } = timing;
    let (delay, pace) = (delay.as_micros(), pace.as_micros());
    let more = [
        shape.stream.then(|| " stamp=on".to_owned()),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_that_is_like_the_last_is_read_as_the_parser_would() {
        let event = |time: i64, text: &str, end: &str| {
            format!(
                r#"data: {{"created":{time},"choices":[{{"delta":{{"content":"{text}"}}}}]{end}"#
            ) + "\n\n"
        };
        let read = |last: String| {
            let body = event(1, " owl", "}") + &event(22, " sea sky", "}") + &last;
            let (reply, mut timeline) =
                (Reply::begun(StatusCode::OK, |_| None), Timeline::default());
            let stream = Stream::read(&body, &reply, &mut timeline).ok()?;
            let times = Vec::from_iter(timeline.events.iter().map(|it| it.made));
            Some((stream.text, times, stream.end.is_some()))
        };
        let whole = Some((" owl sea sky\"".into(), vec![1, 22, 3], false));
        assert_eq!(read(event(3, "\\\"", "}")), whole);
        assert_eq!(read(event(3, " fox", "")), None);
        assert!(read(event(3, " fox", r#","error":1}"#)).unwrap().2);
    }
}
