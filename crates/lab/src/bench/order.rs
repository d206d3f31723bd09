//! One fresh request, with the answer and the charge that it must get.

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use quietmeter_backend::Behaviour;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::api::REFUND_COMMENT;
use quietmeter_protocol::{Deployment, Money, RefundTicket};
use rand::Rng;
use serde::Deserialize;

use super::events::{Stamped, Timeline};
use super::shape::CallShape;
use crate::CHAT;
use crate::caller::{Reading, Reply};

const ENDING: &str = r#""}]}"#;

pub struct Order {
    pub body: Bytes,
    pub reserve: Money,
    pub charge: Money,
    /// How long the backend and a slow caller will take.
    pub length: std::time::Duration,
    pub reading: Reading,
    pub stream: bool,
    answer: String,
}

#[derive(Deserialize)]
struct Completion {
    created: i64,
    choices: Vec<Choice>,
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
        let (stream, tokens) = (shape.stream, timing.tokens);
        let cap = shape.max_tokens.map_or(0, |span| span.draw()).max(tokens);
        let (delay, pace) = (timing.delay.as_micros(), timing.pace.as_micros());
        let stamp = if stream { " stamp=on" } else { "" };
        let mut body = format!(
            r#"{{"model":"sim","stream":{stream},"max_tokens":{cap},"messages":[{{"role":"user","content":"[sim tokens={tokens} delay={delay}us pace={pace}us{stamp}] "#
        )
        .into_bytes();
        let start = body.len();
        body.resize(
            (shape.request_bytes.draw() as usize).saturating_sub(ENDING.len()).max(start + 16),
            0,
        );
        rand::rng().fill_bytes(&mut body[start..]);
        body[start..]
            .iter_mut()
            .for_each(|byte| *byte = b"abcdefghijklmnopqrstuvwxyz      "[usize::from(*byte & 31)]);
        body.extend(ENDING.as_bytes());

        let quote = prices.quote("POST", CHAT, &body)?;
        let expected = quietmeter_backend::expected(CHAT, &body, &Behaviour::default());
        let expected = expected.map_err(|cause| anyhow!(cause))?;
        Ok(Self {
            body: body.into(),
            reserve: deployment.tier_for(quote.price).context("a call costs more than any tier")?,
            charge: quote.tariff.for_usage(expected.usage),
            length: timing.length() + shape.time_to_read(tokens),
            reading: shape.read_bytes_per_s.map_or(Reading::Promptly, Reading::Slowly),
            stream,
            answer: expected.text,
        })
    }

    /// Checks a successful reply's text, and returns the ticket that came with it, if one did.
    /// A stream's times are added to `timeline`.
    pub fn check(&self, reply: &Reply, timeline: &mut Timeline) -> Result<Option<RefundTicket>> {
        let body = std::str::from_utf8(&reply.body)?;
        let mut ticket = reply.ticket.as_ref().map(|value| value.to_str()).transpose()?;
        let mut answer = String::with_capacity(self.answer.len());
        let mut take = |json: &str| -> Result<i64> {
            let completion: Completion = serde_json::from_str(json)?;
            answer
                .extend(completion.choices.into_iter().filter_map(|choice| choice.message.content));
            Ok(completion.created)
        };
        if self.stream {
            let events = body.strip_suffix("data: [DONE]\n\n").context("the stream has no end")?;
            let mut end = 0;
            for line in events.split_inclusive('\n') {
                end += line.len();
                let stamped = |made| Stamped { made, came: reply.came(end) };
                if let Some(json) = line.strip_prefix("data: ") {
                    timeline.events.push(stamped(take(json)?));
                } else if let Some(comment) = line.strip_prefix(REFUND_COMMENT) {
                    ticket = ticket.or(Some(comment.trim_end()));
                    timeline.ticket = timeline.events.last().map(|last| stamped(last.made));
                }
            }
        } else {
            take(body)?;
        }
        ensure!(answer == self.answer, "the answer is not the backend's");
        Ok(ticket.map(str::parse).transpose()?)
    }
}
