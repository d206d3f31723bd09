//! OpenAI's Realtime API: which of an app's events may pass, and what the server's events begin, end and cost.

use std::collections::VecDeque;
use std::sync::Arc;

use quietmeter_protocol::Money;
use serde_json::json;

use super::running::{Running, Work};
use super::scribes::Scribes;
use super::usage::{Most, of_words, usage};
use super::{Heard, Passage, Terms};
use crate::json::Object;
use crate::rates::Schedule;
use crate::scan::{count, items, member, mentions, text};
use crate::{PriceTable, QuoteError, SessionLine, Usage, limits};

/// The events of a client's that can begin work.
const BEGINNINGS: [&str; 5] = [
    "conversation.item.create",
    "input_audio_buffer.append",
    "input_audio_buffer.commit",
    "response.create",
    "session.update",
];
/// Those that cannot. One in neither list could begin work that nothing reports.
const OTHERS: [&str; 6] = [
    "conversation.item.delete",
    "conversation.item.retrieve",
    "conversation.item.truncate",
    "input_audio_buffer.clear",
    "output_audio_buffer.clear",
    "response.cancel",
];
/// Where a session's settings have these, in the API of today and in its beta.
const TRANSCRIPTION: [&[&str]; 2] =
    [&["audio", "input", "transcription"], &["input_audio_transcription"]];
const MODALITIES: [&str; 2] = ["output_modalities", "modalities"];

/// What a server may put around a prompt's texts.
const TEMPLATE_TOKENS: u64 = 64;
/// Of base64, in the format that takes the most: 100 ms of what a model hears, and 50 ms of what it says.
const BYTES_IN_A_HEARD_TOKEN: u64 = 6400;
const BYTES_IN_A_SPOKEN_TOKEN: u64 = 3200;
/// The `event_id` of the gateway's own settings.
const SET_UP: &str = "event_quietmeter_set_up";

pub(super) struct Realtime {
    pub running: Running,
    pub scribes: Scribes,
    line: SessionLine,
    /// The server has shown the session's settings.
    pub is_set_up: bool,
    /// Whether any event of the app's has passed, and any instructions for the session.
    has_sent: bool,
    has_instructed: bool,
    /// The server's own instructions, until it shows them behind the line.
    awaited_echo: Option<String>,
    /// Nothing has come since the gateway's settings, which were the first event that the server got.
    is_echo_next: bool,
    /// What cleared items have cost. One that was not in the buffer is reported after all.
    estimates: VecDeque<(String, Money)>,
    /// The bytes of all events that can have put text into the prompt.
    text_bytes: u64,
    /// Those of the `prompt` for transcription, which is all the text that its model reads.
    hint_bytes: u64,
    /// Those of all audio so far, and of each response that has spoken and not ended.
    audio_bytes: u64,
    speaking: Vec<(Option<String>, u64)>,
}

/// Checks that a session's or a response's `settings` ask for nothing but its model's priced tokens.
fn check(settings: &Object, model: &str, speaks: bool) -> Result<(), QuoteError> {
    if settings.text("model")?.is_some_and(|it| it != model) {
        return Err(QuoteError::Field { name: "model", expected: "the one in the session's URL" });
    }
    // A stored prompt can bring tools of its own.
    if settings.raw("prompt")?.is_some() {
        return Err(QuoteError::Field { name: "prompt", expected: "left out" });
    }
    for tool in settings.get::<Vec<Object>>("tools", "a list of objects")?.unwrap_or_default() {
        if tool.text("type")?.is_some_and(|it| it != "function") {
            let expected = "functions, which the client runs";
            return Err(QuoteError::Field { name: "tools", expected });
        }
    }
    for name in MODALITIES.into_iter().filter(|_| !speaks) {
        let expected = "text alone, since this model has no price for audio";
        if settings.get::<Vec<String>>(name, expected)?.iter().flatten().any(|it| it != "text") {
            return Err(QuoteError::Field { name, expected });
        }
    }
    Ok(())
}

/// The model that `settings` name for transcription at `path`.
fn scribe_in(settings: &Object, path: &[&'static str]) -> Result<Option<String>, QuoteError> {
    let [name, rest @ ..] = path else { return Ok(settings.text("model")?.map(Into::into)) };
    scribe_in(&settings.get::<Object>(name, "an object")?.unwrap_or_default(), rest)
}

fn instructions_of(session: &[u8]) -> String {
    member(session, "instructions")
        .and_then(|it| serde_json::from_slice(it).ok())
        .unwrap_or_default()
}

fn json_at(json: &[u8], path: &[&str]) -> Option<String> {
    Some(String::from_utf8_lossy(at(json, path)?).into())
}

fn at<'a>(json: &'a [u8], path: &[&str]) -> Option<&'a [u8]> {
    path.iter().try_fold(json, |json, name| member(json, name))
}

/// At the lower of the rates of the opening and of today.
fn cost(used: Usage, rates: [Schedule; 2]) -> Money {
    let [opened, today] = rates.map(|it| it.at(used.prompt()).cost(used).unwrap_or(Money::MAX));
    opened.min(today)
}

impl Realtime {
    pub fn new(table: Arc<PriceTable>, salt: u128) -> Self {
        Self {
            running: Running::default(),
            scribes: Scribes::new(table),
            line: SessionLine::new(salt),
            is_set_up: false,
            has_sent: false,
            has_instructed: false,
            awaited_echo: None,
            is_echo_next: false,
            estimates: VecDeque::new(),
            text_bytes: 0,
            hint_bytes: 0,
            audio_bytes: 0,
            speaking: Vec::new(),
        }
    }

    /// What a new `session` must be told, if anything. Its instructions get the line, which so comes before any
    /// audio, and it writes if its audio has no price.
    fn setting_up(&mut self, session: &[u8], terms: &Terms) -> Option<String> {
        let mut settings = serde_json::Map::new();
        let speaks = |name: &&str| {
            member(session, name).into_iter().flat_map(items).any(|it| it == b"\"audio\"")
        };
        if let Some(name) = MODALITIES.into_iter().find(speaks).filter(|_| !terms.speaks) {
            settings.insert(name.into(), json!(["text"]));
        }
        if !terms.is_shared && !self.has_instructed {
            // An app may take the echo for the answer to its own. But it should hear that it gets no audio.
            self.awaited_echo = settings.is_empty().then(|| instructions_of(session));
            settings.insert("instructions".into(), instructions_of(session).into());
        }
        (!settings.is_empty()).then_some(())?;
        if member(session, "type").is_some() {
            settings.insert("type".into(), "realtime".into());
        }
        let event = json!({"type": "session.update", "event_id": SET_UP, "session": settings});
        match terms.is_shared {
            true => Some(event.to_string()),
            false => String::from_utf8(self.line.put_into(event.to_string().as_bytes()).ok()?).ok(),
        }
    }

    pub fn of_the_app(
        &mut self,
        terms: &Terms,
        is_finishing: bool,
        message: &[u8],
        random: u64,
    ) -> Passage {
        let ours = format!("event_{random:016x}");
        self.pass(terms, is_finishing, message, &ours).unwrap_or_else(|cause| {
            let id = member(message, "event_id")
                .and_then(|it| serde_json::from_slice::<String>(it).ok());
            let error = json!({"type": "invalid_request_error", "code": "not_sold", "message": cause.to_string(), "event_id": id});
            Passage::Refused(json!({"type": "error", "event_id": ours, "error": error}).to_string())
        })
    }

    fn pass(
        &mut self,
        terms: &Terms,
        is_finishing: bool,
        message: &[u8],
        ours: &str,
    ) -> Result<Passage, QuoteError> {
        let (event, (model, _)) = (Object::parse(message)?, terms.realtime());
        let kind = event.text("type")?.unwrap_or_default();
        self.has_sent = true;
        if OTHERS.contains(&&*kind) {
            return Ok(Passage::On(event.edited(&[], &[])));
        } else if !BEGINNINGS.contains(&&*kind) {
            return Err(QuoteError::Field { name: "type", expected: "that of a client's event" });
        } else if is_finishing {
            return Ok(Passage::Late);
        }
        for name in ["session", "response"] {
            let settings = event.get::<Object>(name, "an object")?.unwrap_or_default();
            check(&settings, model, terms.speaks)?;
            for path in TRANSCRIPTION {
                if let Some(name) = scribe_in(&settings, path)? {
                    self.scribes.choose(&name, terms)?;
                }
            }
        }
        let lined = (!terms.is_shared).then(|| self.line.put_into(message)).transpose()?;
        let sent = lined.as_deref().unwrap_or(message);
        let audio = mentions(sent).filter(|it| it.key == b"audio").filter_map(|it| text(it.onward));
        let audio: usize = audio.map(<[u8]>::len).sum();
        self.has_instructed |= at(sent, &["session", "instructions"]).is_some();
        self.audio_bytes += audio as u64;
        self.text_bytes += sent.len().saturating_sub(audio) as u64;
        let event = lined.as_deref().map_or(Ok(event), Object::parse)?;
        if kind != "response.create" {
            return Ok(Passage::On(event.edited(&[], &[])));
        }
        // With an id of the app's choice, another event's error could pass for this one's.
        let (ours, theirs) = (format!("\"{ours}\""), event.raw("event_id")?);
        self.running.ask(ours.clone(), theirs.map_or("null", |it| it.get()).into());
        Ok(Passage::On(event.edited(&[], &[("event_id", ours)])))
    }

    /// For a `response` that has just ended. A token of text takes a byte at least.
    fn most_of(&mut self, response: &[u8]) -> [Most; 2] {
        let (id, output) =
            (json_at(response, &["id"]), member(response, "output").unwrap_or_default());
        let own = self.speaking.extract_if(.., |(it, _)| *it == id || it.is_none());
        let spoken: u64 = own.map(|(_, bytes)| bytes).sum();
        let input = Most {
            text: self.text_bytes + TEMPLATE_TOKENS,
            audio: self.audio_bytes / BYTES_IN_A_HEARD_TOKEN,
        };
        self.audio_bytes += spoken;
        self.text_bytes += response.len() as u64;
        let texts =
            mentions(output).filter(|it| matches!(it.key, b"arguments" | b"text" | b"transcript"));
        let bytes: usize = texts.filter_map(|it| text(it.onward)).map(<[u8]>::len).sum();
        [input, Most { text: bytes as u64, audio: spoken / BYTES_IN_A_SPOKEN_TOKEN }]
    }

    /// What the work cost that this event reports the end of, at the lower of two `terms`, and what follows.
    pub fn of_the_server(
        &mut self,
        terms @ [opened, _]: &[Terms; 2],
        message: &mut Vec<u8>,
    ) -> Option<(Money, Heard)> {
        self.line.take_out_of(message);
        let is_echo_next = std::mem::take(&mut self.is_echo_next);
        let item = || json_at(message, &["item_id"]);
        let part = || member(message, "content_index").and_then(count).unwrap_or(0);
        match text(member(message, "type")?)? {
            kind @ (b"session.created" | b"session.updated") => {
                self.is_set_up = true;
                let session = member(message, "session")?;
                let scribe = TRANSCRIPTION.into_iter().find_map(|path| at(session, path));
                let hint = scribe.and_then(|it| text(member(it, "prompt")?));
                self.hint_bytes = hint.unwrap_or_default().len() as u64;
                let name = scribe.map(|it| member(it, "model").and_then(text).unwrap_or_default());
                self.scribes.said = name.map(|it| String::from_utf8_lossy(it).into());
                if kind == b"session.created" {
                    self.text_bytes += session.len() as u64;
                    let settings = self.setting_up(session, opened)?;
                    self.is_echo_next = !self.has_sent;
                    return Some((Money::ZERO, Heard::Answer(settings)));
                } else if self.line.is_in_instructions()
                    && self.awaited_echo.take() == Some(instructions_of(session))
                {
                    return Some((Money::ZERO, Heard::Own));
                }
            }
            b"response.output_audio.delta" | b"response.audio.delta" => {
                let id = json_at(message, &["response_id"]);
                if !opened.speaks {
                    return Some((Money::ZERO, Heard::Unsold));
                }
                let bytes =
                    member(message, "delta").and_then(text).unwrap_or_default().len() as u64;
                match self.speaking.iter_mut().find(|it| it.0 == id) {
                    Some((_, spoken)) => *spoken += bytes,
                    None => self.speaking.insert(0, (id, bytes)),
                }
                self.speaking.truncate(limits::REMEMBERED_WORK);
            }
            b"response.created" => {
                self.running.begin_response(json_at(message, &["response", "id"])?)
            }
            b"response.done" => {
                let id = json_at(message, &["response", "id"]);
                let is_new = id.is_none_or(|id| self.running.end(Work::Response(id)));
                let response = member(message, "response").filter(|_| is_new)?;
                let most = self.most_of(response);
                let used = usage(member(response, "usage")?, most);
                return Some((cost(used, self.scribes.rates(&None, terms)), Heard::News));
            }
            b"input_audio_buffer.committed" => {
                let item = item()?;
                if self.scribes.said.is_some() || self.running.scribe_of(&item).is_some() {
                    self.running.transcribe(item, self.scribes.current(opened), None);
                }
            }
            b"input_audio_buffer.cleared" => {
                let mut due = Money::ZERO;
                for (item, scribe, words) in self.running.clear_audio() {
                    let estimate = cost(of_words(words), self.scribes.rates(&scribe, terms));
                    due = due.checked_add(estimate).unwrap_or(Money::MAX);
                    self.estimates.push_front((item, estimate));
                }
                self.estimates.truncate(limits::REMEMBERED_WORK);
                return Some((due, Heard::News));
            }
            b"conversation.item.input_audio_transcription.delta"
            | b"conversation.item.input_audio_transcription.segment" => {
                let said = member(message, "delta").or(member(message, "text")).and_then(text);
                let words =
                    said.unwrap_or_default().split(|it| *it == b' ').filter(|it| !it.is_empty());
                self.running.transcribe(
                    item()?,
                    self.scribes.current(opened),
                    Some(words.count() as u64),
                )
            }
            b"conversation.item.input_audio_transcription.completed"
            | b"conversation.item.input_audio_transcription.failed" => {
                let scribe = item().and_then(|it| self.running.scribe_of(&it));
                let scribe = scribe.unwrap_or(self.scribes.current(opened));
                let is_new =
                    item().is_none_or(|it| self.running.end(Work::Transcription(it, part())));
                let most = [Most { text: self.hint_bytes, audio: u64::MAX }, Most::default()];
                let used = usage(member(message, "usage").filter(|_| is_new)?, most);
                let paid = self.estimates.iter().position(|it| Some(&it.0) == item().as_ref());
                let paid =
                    paid.and_then(|at| self.estimates.remove(at)).map_or(Money::ZERO, |it| it.1);
                let due = cost(used, self.scribes.rates(&scribe, terms)).saturating_sub(paid);
                return Some((due, Heard::News));
            }
            b"error"
                if at(message, &["error", "event_id"])
                    .and_then(text)
                    .map_or(is_echo_next, |it| it == SET_UP.as_bytes()) =>
            {
                return Some((Money::ZERO, Heard::Own));
            }
            b"error" => {
                let (ours, theirs) = self.running.refuse(at(message, &["error", "event_id"])?)?;
                *message = String::from_utf8_lossy(message).replace(&ours, &theirs).into();
            }
            _ => {}
        }
        None
    }
}
