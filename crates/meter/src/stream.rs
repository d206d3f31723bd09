//! Meters an event stream as it passes. Only an event that carries usage is parsed as JSON.

use std::ops::ControlFlow;
use std::sync::LazyLock;

use memchr::memmem::Finder;

use crate::events::{Splitter, values};
use crate::tariff::Terms;
use crate::usage::{Carrier, Report};
use crate::{Api, Charge, Tariff, limits};

const USAGE_KEY: &[u8] = b"\"usage\"";
static USAGE: LazyLock<Finder> = LazyLock::new(|| Finder::new(USAGE_KEY));

/// What the relay does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flow {
    More,
    /// The stream's last event, held back so that the refund ticket can go before it.
    Ended(Vec<u8>),
    /// The backend has passed the output cap that was paid for.
    Overrun,
    /// One event is longer than [`limits::EVENT_BYTES`].
    Oversized,
}

pub struct StreamMeter {
    splitter: Splitter,
    tally: Tally,
}

struct Tally {
    tariff: Tariff,
    report: Report,
    /// The latest count of each choice, from a backend that keeps them apart.
    by_choice: Vec<u64>,
    /// Events that carried output, each taken as one token.
    events: u64,
    /// `events` when the backend last counted the output, if that count could be its final one.
    counted_at: Option<u64>,
    ending: Option<Ending>,
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Complete,
    Error,
    Overrun,
}

enum Event {
    Output,
    Error,
    Last,
    LastAndError,
    Other,
}

impl StreamMeter {
    /// `None` if the tariff does not count tokens.
    pub fn new(tariff: Tariff) -> Option<Self> {
        let tally = Tally {
            tariff,
            report: Report::default(),
            by_choice: Vec::new(),
            events: 0,
            counted_at: None,
            ending: None,
        };
        tariff.counts_tokens().then(|| Self { splitter: Splitter::default(), tally })
    }

    /// Takes the backend's next bytes, and appends to `relay` the whole events to pass on.
    pub fn feed(&mut self, bytes: &[u8], relay: &mut Vec<u8>) -> Flow {
        match self.splitter.feed(bytes, |event| self.tally.take(event, relay)) {
            ControlFlow::Break(flow) => flow,
            _ if self.splitter.pending() > limits::EVENT_BYTES => Flow::Oversized,
            _ => Flow::More,
        }
    }

    /// The backend ended its reply in good order. Returns what goes after the refund ticket.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut rest = Vec::new();
        match self.tally.take(&self.splitter.finish(), &mut rest) {
            ControlFlow::Break(Flow::Ended(last)) => rest = last,
            _ => _ = self.tally.ending.get_or_insert(Ending::Complete),
        }
        rest
    }

    /// The charge if the stream stops here, for whatever reason.
    pub fn charge(&self) -> Charge {
        let Tally { tariff, report, events, counted_at, ending, .. } = self.tally;
        let is_counted =
            counted_at.is_some_and(|counted| counted == events || ending == Some(Ending::Complete));
        match (tariff.reported(report).filter(|_| is_counted), ending) {
            (_, Some(Ending::Overrun)) => tariff.overrun(report),
            (Some(charge), _) => charge,
            (None, Some(Ending::Error)) if events == 0 => tariff.failed(),
            (None, _) => tariff.estimate(report, events - counted_at.unwrap_or(0)),
        }
    }

    /// Whether the first token has passed. OpenAI's first chunk only names the role.
    pub fn is_past_first_token(&self) -> bool {
        self.tally.events >= 2
    }

    /// Whether the backend has sent its whole answer.
    pub fn has_ended(&self) -> bool {
        self.tally.ending == Some(Ending::Complete)
    }

    /// The backend broke off. That costs only the base fee if no output had come.
    pub fn broken(&mut self) {
        self.tally.ending.get_or_insert(Ending::Error);
    }
}

impl Tally {
    fn terms(&self) -> &Terms {
        self.tariff.terms.as_ref().expect("a stream meter has a tariff that counts tokens")
    }

    fn take(&mut self, event: &[u8], relay: &mut Vec<u8>) -> ControlFlow<Flow> {
        let Terms { api, hide_usage, output_bound, choices, .. } = *self.terms();
        let kind = classify(api, event);
        let usage = find_usage(event);
        let carrier = matches!(usage, Mention::Counts).then(|| parse(event)).flatten();
        let report = carrier.as_ref().and_then(|carrier| carrier.report(api));
        let choice = carrier.and_then(|carrier| carrier.choice());
        let only_usage = report.is_some() && choice.is_none();

        if matches!(kind, Event::Output) && !only_usage {
            self.events += 1;
            if self.events > output_bound + output_bound / 8 + choices * limits::FRAMING_EVENTS {
                self.ending = Some(Ending::Overrun);
                return ControlFlow::Break(Flow::Overrun);
            }
        }
        if let Some(report) = report {
            // `message_start` counts a token or two of an answer that has not begun.
            let opens = api == Api::AnthropicMessages && name(event) == b"message_start";
            self.record(if opens { report.without_output() } else { report }, choice);
        }
        if matches!(kind, Event::Error | Event::LastAndError) {
            self.ending = Some(Ending::Error);
        }
        match (kind, usage) {
            (Event::Last | Event::LastAndError, _) => {
                self.ending.get_or_insert(Ending::Complete);
                return ControlFlow::Break(Flow::Ended(event.to_vec()));
            }
            _ if hide_usage && only_usage => {}
            (_, Mention::Null(member)) if hide_usage => {
                relay.extend_from_slice(&event[..member.start]);
                relay.extend_from_slice(&event[member.end..]);
            }
            _ => relay.extend_from_slice(event),
        }
        ControlFlow::Continue(())
    }

    fn record(&mut self, mut report: Report, choice: Option<usize>) {
        let choices = self.terms().choices as usize;
        if let (Some(choice), Some(output)) = (choice, report.output)
            && choices > 1
        {
            self.by_choice.resize(choices, 0);
            self.by_choice[choice.min(choices - 1)] = output;
            report.output = Some(self.by_choice.iter().fold(0, |sum, n| n.saturating_add(sum)));
        }
        if report.output.is_some() {
            self.counted_at = Some(self.events);
        }
        self.report = self.report.then(report);
    }
}

/// An event's name: its `event:` line, or else the `type` that opens its data.
fn name(event: &[u8]) -> &[u8] {
    let from_data = || {
        let data = values(event, b"data:").next()?.strip_prefix(b"{\"type\":")?;
        data.split(|&byte| byte == b'"').nth(1)
    };
    values(event, b"event:").next().or_else(from_data).unwrap_or_default()
}

fn classify(api: Api, event: &[u8]) -> Event {
    if matches!(api, Api::AnthropicMessages | Api::OpenaiResponses) {
        return match name(event) {
            b"message_stop" | b"response.completed" | b"response.incomplete" => Event::Last,
            b"response.failed" => Event::LastAndError,
            b"error" => Event::Error,
            b"content_block_delta" => Event::Output,
            name if name.ends_with(b".delta") => Event::Output,
            _ => Event::Other,
        };
    }
    match values(event, b"data:").next() {
        Some(b"[DONE]") => Event::Last,
        Some(data) if data.starts_with(b"{\"error\"") => Event::Error,
        Some(_) => Event::Output,
        None => Event::Other,
    }
}

enum Mention {
    Nowhere,
    /// Where `,"usage":null` stands, which OpenAI puts in every chunk once usage is asked for.
    Null(std::ops::Range<usize>),
    Counts,
}

/// Quotes inside a JSON string are escaped, so the model's text can never look like this key.
fn find_usage(event: &[u8]) -> Mention {
    let (mut found, mut from) = (Mention::Nowhere, 0);
    while let Some(key) = USAGE.find(&event[from..]).map(|offset| from + offset) {
        from = key + USAGE_KEY.len();
        let Some(value) = event[from..].trim_ascii_start().strip_prefix(b":") else { continue };
        let value = value.trim_ascii_start();
        if let Some(after) = value.strip_prefix(b"null") {
            if let Some(before) = event[..key].trim_ascii_end().strip_suffix(b",") {
                found = Mention::Null(before.len()..event.len() - after.len());
            }
        } else if value.starts_with(b"{") || value.starts_with(b"data:") {
            return Mention::Counts;
        }
    }
    found
}

fn parse(event: &[u8]) -> Option<Carrier> {
    Carrier::parse(&values(event, b"data:").collect::<Vec<_>>().join(&b'\n'))
}
