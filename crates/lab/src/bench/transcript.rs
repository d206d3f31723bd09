//! What a stream's events add up to. Each is read as it comes, since whole answers would take gigabytes.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quietmeter_protocol::api::REFUND_COMMENT;
use quietmeter_simulated_backend::stamp_in;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::events::{Stamped, Timeline, unix_micros};

/// The thread that reads an answer fills it, also after a resume, and the call's worker then judges it.
pub type SharedTranscript = Arc<Mutex<Transcript>>;

#[derive(Default)]
pub struct Transcript {
    heard: Heard,
    /// The start of a line.
    partial: Vec<u8>,
    /// Whether the last event lacks its empty line.
    is_in_event: bool,
    pattern: Option<Pattern>,
    /// The first thing that was wrong. Nothing after it is read.
    fault: Option<anyhow::Error>,
}

#[derive(Default)]
pub struct Heard {
    pub text: String,
    pub ticket: Option<String>,
    /// What the last event was, if it ends a stream.
    pub end: Option<End>,
    pub timeline: Timeline,
}

#[derive(Debug, PartialEq)]
pub enum End {
    Done,
    Error,
}

/// A whole reply, or an event.
#[derive(Deserialize)]
pub struct Completion {
    #[serde(default)]
    created: i64,
    obfuscation: Option<String>,
    #[serde(default)]
    choices: Vec<Choice>,
    pub error: Option<IgnoredAny>,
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

impl Completion {
    pub fn text(self) -> String {
        self.choices.into_iter().filter_map(|choice| choice.message.content).collect()
    }
}

impl Transcript {
    /// Takes the next bytes of the body, however they were split.
    pub fn feed(&mut self, bytes: &[u8], came: Instant) {
        if self.fault.is_none() {
            self.fault = self.read(bytes, came).err();
        }
    }

    /// For a body that has ended.
    pub fn finish(self) -> Result<Heard> {
        self.fault.map_or(Ok(()), Err)?;
        ensure!(self.partial.is_empty() && !self.is_in_event, "the stream has no end");
        Ok(self.heard)
    }

    fn read(&mut self, mut rest: &[u8], came: Instant) -> Result<()> {
        let now = unix_micros(came);
        while !rest.is_empty() {
            let is_usual = self.partial.is_empty() && !self.is_in_event && self.heard.end.is_none();
            let pattern = self.pattern.as_ref().filter(|_| is_usual);
            if let Some(made) = pattern.and_then(|it| it.read(&mut rest, now, &mut self.heard.text))
            {
                self.heard.timeline.events.push(Stamped { made, came });
                continue;
            }
            let line = rest.split_inclusive(|byte| *byte == b'\n').next().expect("some is left");
            rest = &rest[line.len()..];
            self.partial.extend_from_slice(line);
            if line.ends_with(b"\n") {
                let line = String::from_utf8(std::mem::take(&mut self.partial))?;
                self.read_line(&line, came, now)?;
            }
        }
        Ok(())
    }

    fn read_line(&mut self, line: &str, came: Instant, now: i64) -> Result<()> {
        let Heard { text, ticket, end, timeline } = &mut self.heard;
        if let Some(comment) = line.strip_prefix(REFUND_COMMENT) {
            ticket.get_or_insert_with(|| comment.trim_end().into());
            timeline.ticket = timeline.events.last().map(|last| Stamped { came, ..*last });
            return Ok(());
        }
        self.is_in_event = line != "\n";
        let Some(data) = line.strip_prefix("data: ") else { return Ok(()) };
        ensure!(end.is_none(), "the stream goes on after its end");
        match (data != "[DONE]\n").then(|| serde_json::from_str(data)).transpose()? {
            None => *end = Some(End::Done),
            Some(Completion { error: Some(_), .. }) => *end = Some(End::Error),
            Some(event) => {
                let made = match &event.obfuscation {
                    Some(it) => stamp_in(it.as_bytes(), now).context("an event has no time")?,
                    None => event.created,
                };
                timeline.events.push(Stamped { made, came });
                let is_prose = event.obfuscation.is_some();
                let more = event.text();
                self.pattern = Pattern::of(line, is_prose, &more).or(self.pattern.take());
                *text += &more;
            }
        }
        Ok(())
    }
}

/// A line that has been parsed, less its time and its text. Another with the same bytes around those
/// two means the same, and is checked for a tenth of the cost.
struct Pattern {
    /// What stands before, between and after the two.
    bytes: Box<[u8]>,
    cuts: [usize; 2],
    /// Whether the time is in `obfuscation`, after the text, and not in `created`, before it.
    is_prose: bool,
}

impl Pattern {
    fn of(line: &str, is_prose: bool, text: &str) -> Option<Self> {
        let (created, content) = (r#""created":"#, r#""content":""#);
        let keys = if is_prose { [content, r#""obfuscation":""#] } else { [created, content] };
        let (mut rest, mut bytes, mut cuts) = (line.as_bytes(), Vec::new(), [0; 2]);
        for (key, cut) in keys.into_iter().zip(&mut cuts) {
            let start = rest.windows(key.len()).position(|it| it == key.as_bytes())? + key.len();
            bytes.extend_from_slice(rest.split_off(..start)?);
            *cut = bytes.len();
            if key == content {
                let mut found = String::new();
                take_text(&mut rest, &mut found).filter(|()| found == text && !text.is_empty())?;
            } else {
                take_word(&mut rest)?;
            }
        }
        Some(Self { bytes: [&bytes, rest, b"\n"].concat().into(), cuts, is_prose })
    }

    /// If `events` begins with one like this, takes that, appends its text and returns its time.
    fn read(&self, events: &mut &[u8], now: i64, text: &mut String) -> Option<i64> {
        let (&Self { ref bytes, cuts: [first, second], is_prose }, had) = (self, text.len());
        let mut read = || {
            let mut rest = events.strip_prefix(&bytes[..first])?;
            let made = if is_prose {
                take_text(&mut rest, text)?;
                rest = rest.strip_prefix(&bytes[first..second])?;
                stamp_in(take_word(&mut rest)?, now)?
            } else {
                let made = std::str::from_utf8(take_word(&mut rest)?).ok()?.parse().ok()?;
                rest = rest.strip_prefix(&bytes[first..second])?;
                take_text(&mut rest, text).map(|()| made)?
            };
            *events = rest.strip_prefix(&bytes[second..])?;
            Some(made)
        };
        let made = read();
        made.is_none().then(|| text.truncate(had));
        made
    }
}

fn take_word<'a>(json: &mut &'a [u8]) -> Option<&'a [u8]> {
    json.split_off(..json.iter().position(|byte| !byte.is_ascii_alphanumeric())?)
}

/// Takes a JSON string up to its closing quote, unless it has a rare escape.
fn take_text(json: &mut &[u8], text: &mut String) -> Option<()> {
    loop {
        let plain = json.iter().position(|byte| matches!(byte, b'"' | b'\\' | ..b' '))?;
        *text += std::str::from_utf8(json.split_off(..plain)?).ok()?;
        text.push(match json {
            [b'"', ..] => return Some(()),
            [b'\\', b'n', ..] => '\n',
            [b'\\', b't', ..] => '\t',
            [b'\\', byte @ (b'"' | b'\\'), ..] => char::from(*byte),
            _ => return None,
        });
        *json = &json[2..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(body: &str, piece: usize) -> Option<Heard> {
        let mut transcript = Transcript::default();
        body.as_bytes().chunks(piece).for_each(|it| transcript.feed(it, Instant::now()));
        transcript.finish().ok()
    }

    #[test]
    fn an_event_that_is_like_the_last_is_read_as_the_parser_would() {
        for tail in ["", r#","obfuscation":"0000001x""#] {
            let event = |time: i64, text: &str, end: &str| {
                let choices = format!(r#"[{{"delta":{{"content":"{text}"}}}}]"#);
                format!("data: {{\"created\":{time},\"choices\":{choices}{tail}{end}\n\n")
            };
            let start = event(1, " owl", "}") + &event(1, r" é\n", "}");
            // Pieces of one byte never match the pattern.
            for piece in [1, 7, 150, 9999] {
                let read = |last: &str| read(&(start.clone() + last), piece);
                let whole = read(&(event(1, r#"\"\\"#, "}") + &event(22, r"\u0041", "}"))).unwrap();
                assert_eq!((&*whole.text, whole.end), (" owl é\n\"\\A", None));
                let times = whole.timeline.events.iter().map(|it| it.made);
                assert!(times.len() == 4 && (!tail.is_empty() || times.eq([1, 1, 1, 22])));
                assert_eq!(
                    read(&event(1, " fox", r#","error":1}"#)).unwrap().end,
                    Some(End::Error)
                );
                let late = format!("data: [DONE]\n\n{}", event(1, " fox", "}"));
                let unended = event(1, " fox", "}").replace("\n\n", "\n");
                for wrong in [event(1, " fox", ""), event(1, "\t", "}"), late, unended] {
                    assert!(read(&wrong).is_none(), "{wrong}");
                }
            }
        }
    }
}
