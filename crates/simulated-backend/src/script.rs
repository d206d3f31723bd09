//! Decides the answer to a model request, apart from how any API spells it.

use std::sync::OnceLock;

use quietmeter_meter::Usage;
use serde_json::Value;

use crate::{Behaviour, anthropic, openai, prose, responses};

const BYTES_PER_TOKEN: usize = 4;
const MOST_CHOICES: u64 = 128;
/// Every answer carries this time, so that equal requests get equal bytes.
pub(crate) const CREATED: u64 = 1_700_000_000;
const WORDS: [&str; 16] = [
    " and", " the", " sea", " sky", " owl", " fox", " sun", " fog", " red", " old", " far", " low",
    " saw", " ran", " met", " hid",
];

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Dialect {
    Chat,
    Completions,
    Embeddings,
    Responses,
    Anthropic,
}

impl Dialect {
    pub fn of(path: &str) -> Option<Self> {
        Some(match path {
            "/v1/chat/completions" => Self::Chat,
            "/v1/completions" => Self::Completions,
            "/v1/embeddings" => Self::Embeddings,
            "/v1/responses" => Self::Responses,
            "/v1/messages" => Self::Anthropic,
            _ => return None,
        })
    }
}

pub(crate) struct Script {
    pub dialect: Dialect,
    pub behaviour: Behaviour,
    /// As JSON, with its quotes.
    pub model: String,
    pub seed: u64,
    pub streams: bool,
    /// The caller asked for a usage chunk at the end of the stream.
    pub include_usage: bool,
    /// It also asked for running counts in every chunk, as vLLM gives them.
    pub continuous_usage: bool,
    /// Answers, or vectors for embeddings.
    pub choices: u64,
    /// Of each choice.
    pub tokens: u64,
    pub hit_cap: bool,
    /// The name, as JSON, of the tool that the answer calls.
    pub tool: Option<String>,
    pub wants_base64: bool,
    pub input_tokens: u64,
    /// What each of OpenAI's chunks begins with, unless that has the time in it.
    pub chunk_start: OnceLock<String>,
}

impl Script {
    pub fn read(dialect: Dialect, body: &[u8], defaults: &Behaviour) -> Result<Self, String> {
        let request: Value = serde_json::from_slice(body).map_err(|error| error.to_string())?;
        let model = request.get("model").filter(|name| name.is_string());
        let mut prompt = String::new();
        for field in ["system", "instructions", "messages", "prompt", "input"] {
            gather_text(&request[field], &mut prompt);
        }
        let prompt = without_salt(&prompt);
        let behaviour = defaults.directed(prompt)?;
        let caps = ["max_completion_tokens", "max_tokens", "max_output_tokens"];
        let cap = caps.iter().find_map(|field| request[field].as_u64());
        let cap = cap.or((dialect == Dialect::Completions).then_some(16));
        let cap = cap.filter(|_| behaviour.obeys_cap).unwrap_or(u64::MAX);
        let prompts = |field: &str| {
            let list = request[field].as_array().filter(|list| !list.iter().any(Value::is_number));
            list.map_or(1, |list| list.len() as u64)
        };
        let n = request["n"].as_u64().unwrap_or(1);
        let (choices, tokens) = match dialect {
            Dialect::Embeddings => (prompts("input"), 0),
            Dialect::Completions => (n.saturating_mul(prompts("prompt")), behaviour.tokens),
            Dialect::Chat => (n, behaviour.tokens),
            Dialect::Responses | Dialect::Anthropic => (1, behaviour.tokens),
        };
        if !(1..=MOST_CHOICES).contains(&choices) {
            return Err(format!("a request has from 1 to {MOST_CHOICES} choices"));
        }
        Ok(Self {
            dialect,
            model: model.ok_or("`model` must be a string")?.to_string(),
            seed: seed_of(prompt.as_bytes()),
            streams: request["stream"] == true && dialect != Dialect::Embeddings,
            include_usage: request["stream_options"]["include_usage"] == true,
            continuous_usage: request["stream_options"]["continuous_usage_stats"] == true,
            choices,
            tokens: tokens.min(cap),
            hit_cap: tokens > cap,
            tool: tool_to_call(&request).filter(|_| tokens.min(cap) > 0),
            wants_base64: request["encoding_format"] == "base64",
            input_tokens: prompt.len().div_ceil(BYTES_PER_TOKEN).max(1) as u64,
            chunk_start: OnceLock::new(),
            behaviour,
        })
    }

    pub fn usage(&self) -> Usage {
        let cached_input = self.behaviour.cached.min(self.input_tokens);
        let output = self.tokens * self.choices;
        Usage { input: self.input_tokens - cached_input, cached_input, output, ..Usage::default() }
    }

    pub fn random(&self, choice: u64, index: u64) -> u64 {
        mix(self.seed ^ (choice << 32) ^ index)
    }

    /// Appends one token as it stands inside a JSON string. A tool's are `{"text":"..."}` together.
    fn token(&self, choice: u64, index: u64, json: &mut String) {
        if self.tool.is_some() && index == 0 {
            json.push_str(r#"{\"text\":\""#);
        }
        let random = self.random(choice, index) as usize;
        json.push_str(match self.behaviour.is_prose && self.tool.is_none() {
            true => prose::TOKENS[random % prose::TOKENS.len()],
            false => WORDS[random % WORDS.len()],
        });
        if self.tool.is_some() && index + 1 == self.tokens {
            json.push_str(r#"\"}"#);
        }
    }

    /// The index after the last token of the event that begins with `first`.
    pub fn event_end(&self, first: u64) -> u64 {
        self.tokens.min(first + self.behaviour.group)
    }

    /// Appends the tokens of the event that begins with `first`.
    pub fn event_text(&self, choice: u64, first: u64, json: &mut String) {
        (first..self.event_end(first)).for_each(|index| self.token(choice, index, json));
    }

    /// A whole choice as it stands inside a JSON string.
    pub fn escaped(&self, choice: u64) -> String {
        let mut json = String::with_capacity(self.tokens as usize * BYTES_PER_TOKEN + 16);
        (0..self.tokens).for_each(|index| self.token(choice, index, &mut json));
        json
    }

    pub fn text(&self, choice: u64) -> String {
        serde_json::from_str(&format!("\"{}\"", self.escaped(choice))).expect("tokens are JSON")
    }

    pub fn whole(&self) -> String {
        match self.dialect {
            Dialect::Chat | Dialect::Completions => openai::whole(self),
            Dialect::Embeddings => openai::embeddings(self),
            Dialect::Responses => responses::whole(self),
            Dialect::Anthropic => anthropic::whole(self),
        }
    }

    /// Appends one part of the stream.
    pub fn events(&self, part: Part, events: &mut String) {
        match self.dialect {
            Dialect::Responses => *events += &responses::events(self, part),
            Dialect::Anthropic => *events += &anthropic::events(self, part),
            _ => openai::events(self, part, events),
        }
    }

    /// `,"usage":` and these counts, or nothing if the behaviour leaves usage out.
    pub fn usage_member(&self, counts: String) -> String {
        if self.behaviour.reports_usage { format!(r#","usage":{counts}"#) } else { String::new() }
    }
}

/// The parts of a stream, in order. Each is written at once.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Opening,
    /// The event that begins with this token.
    Token(u64),
    Closing,
}

/// A gateway may begin a prompt with a line of salt. Callers must still foresee the answer and its price.
fn without_salt(prompt: &str) -> &str {
    prompt.strip_prefix("[ref ").and_then(|it| it.split_once("]\n")).map_or(prompt, |it| it.1)
}

fn seed_of(prompt: &[u8]) -> u64 {
    let (words, rest) = prompt.as_chunks();
    let seed = words.iter().fold(0, |seed, word| mix(seed ^ u64::from_be_bytes(*word)));
    match rest {
        [] => seed,
        _ => mix(rest.iter().fold(seed, |seed, &byte| seed.rotate_left(8) ^ u64::from(byte))),
    }
}

/// SplitMix64.
fn mix(state: u64) -> u64 {
    let z = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

fn gather_text(value: &Value, prompt: &mut String) {
    match value {
        Value::String(text) => prompt.push_str(text),
        Value::Array(items) => items.iter().for_each(|item| gather_text(item, prompt)),
        Value::Object(_) => {
            ["content", "text", "output"].iter().for_each(|key| gather_text(&value[key], prompt));
        }
        _ => {}
    }
}

/// The first tool on offer, unless the conversation ends with a tool's result.
fn tool_to_call(request: &Value) -> Option<String> {
    let is_the_gateways = |tool: &&Value| tool.to_string().contains(r#""name":"ref_"#);
    let tool = request["tools"].as_array()?.iter().find(|it| !is_the_gateways(it))?;
    let turns = request["messages"].as_array().or(request["input"].as_array());
    let answered = turns.and_then(|turns| turns.last()).is_some_and(|last| {
        last["role"] == "tool"
            || last["type"] == "function_call_output"
            || last["content"][0]["type"] == "tool_result"
    });
    let choice = &request["tool_choice"];
    let declined = choice == "none" || choice["type"] == "none";
    let name = tool["function"].get("name").or(tool.get("name"))?;
    (!answered && !declined).then(|| name.to_string())
}

#[cfg(test)]
mod tests {
    use quietmeter_meter::{Basis, Charge, Flow, PriceTable, SAMPLE_PRICES, StreamMeter};
    use serde_json::json;

    use super::*;

    /// Where the text is in a whole reply, and in an event of a stream.
    const PLACES: [(&str, bool, &str, &str); 7] = [
        ("/v1/chat/completions", false, "/choices/0/message/content", "/choices/0/delta/content"),
        (
            "/v1/chat/completions",
            true,
            "/choices/0/message/tool_calls/0/function/arguments",
            "/choices/0/delta/tool_calls/0/function/arguments",
        ),
        ("/v1/completions", false, "/choices/0/text", "/choices/0/text"),
        ("/v1/responses", false, "/output/0/content/0/text", "/delta"),
        ("/v1/responses", true, "/output/0/arguments", "/delta"),
        ("/v1/messages", false, "/content/0/text", "/delta/text"),
        ("/v1/messages", true, "/content/0/input", "/delta/partial_json"),
    ];

    #[test]
    fn every_format_carries_the_expected_text_and_usage() {
        let prices = PriceTable::from_toml(SAMPLE_PRICES).unwrap();
        let directives = ["[sim tokens=99 cached=2 prose=on]", "[sim tokens=99 cached=2 stamp=on]"];
        let cases = PLACES.into_iter().flat_map(|place| directives.map(|it| (place, it)));
        for ((path, has_tool, in_whole, in_event), directive) in cases {
            let body = json!({
                "model": "sim", "max_tokens": 50, "input": directive,
                "tools": if has_tool { json!([{"name": "look"}]) } else { json!([]) },
                "stream_options": {"include_usage": true},
            });
            let (body, defaults) = (body.to_string().into_bytes(), Behaviour::default());
            let expected = crate::expected(path, &body, &defaults).unwrap();
            assert_eq!(
                expected.usage,
                Usage { input: 7, cached_input: 2, output: 50, ..Usage::default() }
            );
            let tariff = prices.quote("POST", path, &body).unwrap().tariff;
            let (amount, tokens) = (tariff.for_usage(expected.usage), expected.usage.into());
            let charge = Charge { amount, basis: Basis::Reported, tokens };
            let script = Script::read(Dialect::of(path).unwrap(), &body, &defaults).unwrap();

            let whole: Value = serde_json::from_str(&script.whole()).unwrap();
            let text = whole.pointer(in_whole).unwrap();
            assert_eq!(text.as_str().map_or(text.to_string(), String::from), expected.text);
            assert_eq!(tariff.whole(script.whole().as_bytes()), charge, "{path}");

            let parts = [Part::Opening].into_iter().chain((0..50).map(Part::Token));
            let mut stream = String::new();
            parts.chain([Part::Closing]).for_each(|part| script.events(part, &mut stream));
            let data = stream.lines().filter_map(|line| line.strip_prefix("data: "));
            let events = data.filter(|data| *data != "[DONE]").map(serde_json::from_str::<Value>);
            let pieces =
                events.filter_map(|e| Some(e.unwrap().pointer(in_event)?.as_str()?.to_owned()));
            assert_eq!(pieces.collect::<String>(), expected.text, "{path}");
            let mut meter = StreamMeter::new(tariff).unwrap();
            assert!(matches!(meter.feed(stream.as_bytes(), &mut Vec::new()), Flow::Ended(_)));
            assert_eq!(meter.charge(), charge, "{path}");
        }
    }
}
