//! OpenAI's Realtime API: which of an app's events may pass, and what the server's events begin, end and cost.

use std::sync::Arc;

use quietmeter_protocol::Money;
use serde_json::json;

use super::running::{Running, Work};
use super::scribes::Scribes;
use super::usage::{MostText, of_words, usage};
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
/// The `event_id` of the gateway's own settings.
const SET_UP: &str = "event_quietmeter_set_up";

pub(super) struct Realtime {
    pub running: Running,
    pub scribes: Scribes,
    line: SessionLine,
    /// The server has shown the session's settings, and has yet to answer the gateway's own.
    pub is_set_up: bool,
    awaits_echo: bool,
    /// The bytes of all events that can have put text into the prompt.
    text_bytes: u64,
    /// Those of the `prompt` for transcription, which is all the text that its model reads.
    hint_bytes: u64,
    /// Whether the app has sent audio, and whether the server has.
    has_listened: bool,
    has_spoken: bool,
    /// The responses that have spoken and not ended.
    speaking: Vec<Option<String>>,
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
            awaits_echo: false,
            text_bytes: 0,
            hint_bytes: 0,
            has_listened: false,
            has_spoken: false,
            speaking: Vec::new(),
        }
    }

    /// What a new `session` must be told, if anything. Its instructions get the line, which so comes before any
    /// audio, and it writes if its audio has no price.
    fn setting_up(&self, session: &[u8], terms: &Terms) -> Option<String> {
        let mut settings = serde_json::Map::new();
        let speaks = |name: &&str| {
            member(session, name).into_iter().flat_map(items).any(|it| it == b"\"audio\"")
        };
        if let Some(name) = MODALITIES.into_iter().find(speaks).filter(|_| !terms.speaks) {
            settings.insert(name.into(), json!(["text"]));
        }
        if !terms.is_shared {
            let own = member(session, "instructions")
                .and_then(|it| serde_json::from_slice::<String>(it).ok());
            settings.insert("instructions".into(), own.unwrap_or_default().into());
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
        self.has_listened |= audio > 0;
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
    fn most_text(&mut self, response: &[u8]) -> MostText {
        let (id, output) =
            (json_at(response, &["id"]), member(response, "output").unwrap_or_default());
        let spoke = self.speaking.extract_if(.., |it| *it == id || it.is_none()).count() > 0;
        let input =
            (self.has_listened || self.has_spoken).then_some(self.text_bytes + TEMPLATE_TOKENS);
        self.has_spoken |= spoke;
        self.text_bytes += response.len() as u64;
        let texts =
            mentions(output).filter(|it| matches!(it.key, b"arguments" | b"text" | b"transcript"));
        let bytes: usize = texts.filter_map(|it| text(it.onward)).map(<[u8]>::len).sum();
        MostText { input, output: spoke.then_some(bytes as u64) }
    }

    /// What the work cost that this event reports the end of, at the lower of two `terms`, and what follows.
    pub fn of_the_server(
        &mut self,
        terms @ [opened, _]: &[Terms; 2],
        message: &mut Vec<u8>,
    ) -> Option<(Money, Heard)> {
        self.line.take_out_of(message);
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
                    // An app may take it for the answer to its own. But it should hear that it gets no audio.
                    self.awaits_echo = opened.speaks;
                    return Some((Money::ZERO, Heard::Answer(settings)));
                } else if std::mem::take(&mut self.awaits_echo) {
                    return Some((Money::ZERO, Heard::Own));
                }
            }
            b"response.output_audio.delta" | b"response.audio.delta" => {
                let id = json_at(message, &["response_id"]);
                if !opened.speaks {
                    return Some((Money::ZERO, Heard::Unsold));
                } else if !self.speaking.contains(&id) {
                    self.speaking.insert(0, id);
                    self.speaking.truncate(limits::REMEMBERED_WORK);
                }
            }
            b"response.created" => {
                self.running.begin_response(json_at(message, &["response", "id"])?)
            }
            b"response.done" => {
                let id = json_at(message, &["response", "id"]);
                let is_new = id.is_none_or(|id| self.running.end(Work::Response(id)));
                let response = member(message, "response").filter(|_| is_new)?;
                let most = self.most_text(response);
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
                let due = self.running.clear_audio().iter().try_fold(
                    Money::ZERO,
                    |sum, (scribe, words)| {
                        sum.checked_add(cost(of_words(*words), self.scribes.rates(scribe, terms)))
                    },
                );
                return Some((due.unwrap_or(Money::MAX), Heard::News));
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
                let most = MostText { input: Some(self.hint_bytes), output: None };
                let used = usage(member(message, "usage").filter(|_| is_new)?, most);
                return Some((cost(used, self.scribes.rates(&scribe, terms)), Heard::News));
            }
            b"error"
                if at(message, &["error", "event_id"]).and_then(text)
                    == Some(SET_UP.as_bytes()) =>
            {
                self.awaits_echo = false;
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
