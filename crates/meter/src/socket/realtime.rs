//! OpenAI's Realtime API: which of an app's events may pass, and what the server's events begin, end and cost.

use quietmeter_protocol::Money;
use serde_json::json;

use super::running::{Running, Work};
use super::usage::usage;
use super::{Heard, Passage, Terms};
use crate::json::Object;
use crate::rates::Schedule;
use crate::scan::{count, items, member, text};
use crate::{PriceTable, QuoteError, SessionLine, limits};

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

#[derive(Default)]
pub(super) struct Realtime {
    pub running: Running,
    line: SessionLine,
    /// The server has shown the session's settings.
    pub is_set_up: bool,
    /// The models that the app has named for transcription, newest first.
    scribes: Vec<(String, Schedule)>,
    /// While the server says that it transcribes: the name of that model.
    scribe: Option<Vec<u8>>,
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

/// The model that `settings` name for transcription at `path`. The wallet has agreed only to the
/// `session`'s rates, so no token of it may cost more than the dearest of those.
fn scribe_in(
    settings: &Object,
    path: &[&'static str],
    table: &PriceTable,
    session: &Schedule,
) -> Result<Option<(String, Schedule)>, QuoteError> {
    if let [name, rest @ ..] = path {
        let inner = settings.get::<Object>(name, "an object")?.unwrap_or_default();
        return scribe_in(&inner, rest, table, session);
    }
    let Some(name) = settings.text("model")? else { return Ok(None) };
    let refusal = |expected| QuoteError::Field { name: "transcription.model", expected };
    let model = table.model(&name).map_err(|_| refusal("a model that the price table lists"))?;
    let most = session.highest(u64::MAX).dearest(true, true);
    match model.schedule().highest(u64::MAX).or_dearer(most) == most {
        true => Ok(Some((name.into(), model.schedule()))),
        false => Err(refusal("a model that is no dearer than the session's own")),
    }
}

fn json_at(json: &[u8], path: &[&str]) -> Option<String> {
    Some(String::from_utf8_lossy(at(json, path)?).into())
}

fn at<'a>(json: &'a [u8], path: &[&str]) -> Option<&'a [u8]> {
    path.iter().try_fold(json, |json, name| member(json, name))
}

fn cost(report: Option<&[u8]>, rates: &Schedule) -> Money {
    let cost = |used: crate::Usage| rates.at(used.prompt()).cost(used).unwrap_or(Money::MAX);
    report.map(usage).map(cost).unwrap_or_default()
}

/// What has a `session` that is set to speak write instead.
fn muting(session: &[u8]) -> Option<String> {
    let speaks = |name: &&str| {
        member(session, name).into_iter().flat_map(items).any(|it| it == b"\"audio\"")
    };
    let mut settings = json!({MODALITIES.into_iter().find(speaks)?: ["text"]});
    if member(session, "type").is_some() {
        settings["type"] = "realtime".into();
    }
    Some(json!({"type": "session.update", "session": settings}).to_string())
}

impl Realtime {
    /// `table` is `None` once no work may begin.
    pub fn of_the_app(
        &mut self,
        terms: &Terms,
        table: Option<&PriceTable>,
        message: &[u8],
        random: u64,
    ) -> Passage {
        let ours = format!("event_{random:016x}");
        self.pass(terms, table, message, &ours, random).unwrap_or_else(|cause| {
            let id = member(message, "event_id")
                .and_then(|it| serde_json::from_slice::<String>(it).ok());
            let error = json!({"type": "invalid_request_error", "code": "not_sold", "message": cause.to_string(), "event_id": id});
            Passage::Refused(json!({"type": "error", "event_id": ours, "error": error}).to_string())
        })
    }

    fn pass(
        &mut self,
        terms: &Terms,
        table: Option<&PriceTable>,
        message: &[u8],
        ours: &str,
        random: u64,
    ) -> Result<Passage, QuoteError> {
        let (event, (model, rates)) = (Object::parse(message)?, terms.realtime());
        let kind = event.text("type")?.unwrap_or_default();
        if OTHERS.contains(&&*kind) {
            return Ok(Passage::On(event.edited(&[], &[])));
        } else if !BEGINNINGS.contains(&&*kind) {
            return Err(QuoteError::Field { name: "type", expected: "that of a client's event" });
        }
        let Some(table) = table else { return Ok(Passage::Late) };
        for name in ["session", "response"] {
            let settings = event.get::<Object>(name, "an object")?.unwrap_or_default();
            check(&settings, model, terms.speaks)?;
            for path in TRANSCRIPTION {
                if let Some(scribe) = scribe_in(&settings, path, table, rates)? {
                    self.scribes.retain(|(name, _)| *name != scribe.0);
                    if self.scribes.len() == limits::TRANSCRIPTION_MODELS {
                        let expected = "one of the first 16 that a session names";
                        return Err(QuoteError::Field { name: "transcription.model", expected });
                    }
                    self.scribes.insert(0, scribe);
                }
            }
        }
        let lined = (!terms.is_shared).then(|| self.line.put_into(message, random)).transpose()?;
        let event = lined.as_deref().map_or(Ok(event), Object::parse)?;
        if kind != "response.create" {
            return Ok(Passage::On(event.edited(&[], &[])));
        }
        // With an id of the app's choice, another event's error could pass for this one's.
        let (ours, theirs) = (format!("\"{ours}\""), event.raw("event_id")?);
        self.running.ask(ours.clone(), theirs.map_or("null", |it| it.get()).into());
        Ok(Passage::On(event.edited(&[], &[("event_id", ours)])))
    }

    /// The server's word comes first, since it may have refused the app's last choice.
    fn scribes_rates(&self, terms: &Terms) -> Schedule {
        let said = self.scribes.iter().find(|it| Some(it.0.as_bytes()) == self.scribe.as_deref());
        said.or(self.scribes.first()).map_or(*terms.realtime().1, |(_, rates)| *rates)
    }

    /// What the work cost that this event reports the end of, at the lower of two `terms`, and what follows.
    pub fn of_the_server(
        &mut self,
        terms @ [opened, today]: &[Terms; 2],
        message: &mut Vec<u8>,
    ) -> Option<(Money, Heard)> {
        self.line.take_out_of(message);
        let item = || json_at(message, &["item_id"]);
        let part = || member(message, "content_index").and_then(count).unwrap_or(0);
        let scribes_rates = self.scribes_rates(opened);
        match text(member(message, "type")?)? {
            kind @ (b"session.created" | b"session.updated") => {
                self.is_set_up = true;
                let session = member(message, "session")?;
                let scribe = TRANSCRIPTION.into_iter().find_map(|path| at(session, path));
                self.scribe =
                    scribe.map(|it| member(it, "model").and_then(text).unwrap_or_default().into());
                if kind == b"session.created" && !opened.speaks {
                    return Some((Money::ZERO, Heard::Answer(muting(session)?)));
                }
            }
            b"response.output_audio.delta" | b"response.audio.delta" if !opened.speaks => {
                return Some((Money::ZERO, Heard::Unsold));
            }
            b"response.created" => {
                self.running.begin_response(json_at(message, &["response", "id"])?)
            }
            b"response.done" => {
                let id = json_at(message, &["response", "id"]);
                let is_new = id.is_none_or(|id| self.running.end(Work::Response(id)));
                let report = at(message, &["response", "usage"]).filter(|_| is_new);
                let due = terms.iter().map(|it| cost(report, it.realtime().1)).min()?;
                return Some((due, Heard::News));
            }
            b"input_audio_buffer.committed" => {
                let item = item()?;
                if self.scribe.is_some() || self.running.rates_of(&item).is_some() {
                    self.running.transcribe(item, scribes_rates, true);
                }
            }
            b"input_audio_buffer.cleared" => self.running.clear_audio(),
            b"conversation.item.input_audio_transcription.delta"
            | b"conversation.item.input_audio_transcription.segment" => {
                self.running.transcribe(item()?, scribes_rates, false)
            }
            b"conversation.item.input_audio_transcription.completed"
            | b"conversation.item.input_audio_transcription.failed" => {
                let rates =
                    item().and_then(|it| self.running.rates_of(&it)).unwrap_or(scribes_rates);
                let is_new =
                    item().is_none_or(|it| self.running.end(Work::Transcription(it, part())));
                let report = member(message, "usage").filter(|_| is_new);
                let is_own = rates == *opened.realtime().1;
                let lower = if is_own { today.realtime().1 } else { &rates };
                return Some((cost(report, &rates).min(cost(report, lower)), Heard::News));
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
