//! One fresh request, with the answer and the charge that it must get.

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use quietmeter_backend::Behaviour;
use quietmeter_meter::PriceTable;
use quietmeter_protocol::api::REFUND_COMMENT;
use quietmeter_protocol::{Deployment, Money, RefundTicket};
use rand::Rng;
use serde::Deserialize;

use super::client::Reply;
use super::workload::CallShape;
use crate::CHAT;

const ENDING: &str = r#""}]}"#;

pub struct Order {
    pub body: Bytes,
    pub reserve: Money,
    pub charge: Money,
    /// How long the backend will take.
    pub length: std::time::Duration,
    pub stream: bool,
    answer: String,
}

#[derive(Deserialize)]
struct Completion {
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
        let (stream, tokens) = (shape.stream, shape.answer_tokens.draw());
        let cap = shape.max_tokens.map_or(0, |span| span.draw()).max(tokens);
        let (delay, pace) = (shape.delay.as_micros(), shape.pace.as_micros());
        let mut body = format!(
            r#"{{"model":"sim","stream":{stream},"max_tokens":{cap},"messages":[{{"role":"user","content":"[sim tokens={tokens} delay={delay}us pace={pace}us] "#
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
            length: shape.delay + shape.pace * tokens,
            stream,
            answer: expected.text,
        })
    }

    /// Checks a successful reply's text, and returns the ticket that came with it, if one did.
    pub fn check(&self, reply: &Reply) -> Result<Option<RefundTicket>> {
        let body = std::str::from_utf8(&reply.body)?;
        let mut ticket = reply.ticket.as_ref().map(|value| value.to_str()).transpose()?;
        let mut answer = String::with_capacity(self.answer.len());
        let mut take = |json: &str| -> Result<()> {
            let completion: Completion = serde_json::from_str(json)?;
            answer
                .extend(completion.choices.into_iter().filter_map(|choice| choice.message.content));
            Ok(())
        };
        if self.stream {
            let events = body.strip_suffix("data: [DONE]\n\n").context("the stream has no end")?;
            for line in events.lines() {
                ticket = ticket.or(line.strip_prefix(REFUND_COMMENT));
                line.strip_prefix("data: ").map(&mut take).transpose()?;
            }
        } else {
            take(body)?;
        }
        ensure!(answer == self.answer, "the answer is not the backend's");
        Ok(ticket.map(str::parse).transpose()?)
    }
}
