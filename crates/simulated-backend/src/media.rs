//! OpenAI's images, speech and transcription. Each picture is one pixel, and all sound is silence.

use bytes::Bytes;
use quietmeter_meter::form::Form;
use serde_json::{Value, json};

use crate::Behaviour;
use crate::plain::named_event;
use crate::script::CREATED;

const PIXEL: &str =
    "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAQAAAC1HAwCAAAAC0lEQVR42mNkYAAAAAYAAjCB0C8AAAAASUVORK5CYII=";
const MOST_IMAGES: u64 = 100;
const MOST_CHARACTERS: usize = 100_000;
/// Speech is 16-bit mono at 16 kHz, and any file that is no WAV is taken for that too.
const BYTES_A_SECOND: u32 = 32_000;
/// A twentieth of a second.
static CHARACTER: [u8; 1600] = [0; _];
const TRANSCRIPT: &str = "silence";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Api {
    Images { event: &'static str },
    Speech,
    Transcription,
}

/// A reply, whose length is declared. Each piece after the first takes the behaviour's `pace`.
pub(crate) struct Made {
    pub content_type: &'static str,
    pub pieces: Vec<Bytes>,
    /// For `Quietmeter-Units`, where the API has no place for it.
    pub units: Option<String>,
}

impl Api {
    pub fn of(path: &str) -> Option<Self> {
        match path {
            "/v1/images/generations" => Some(Self::Images { event: "image_generation.completed" }),
            "/v1/images/edits" => Some(Self::Images { event: "image_edit.completed" }),
            "/v1/audio/speech" => Some(Self::Speech),
            "/v1/audio/transcriptions" => Some(Self::Transcription),
            _ => None,
        }
    }

    pub fn make(self, body: &[u8], defaults: &Behaviour) -> Result<(Behaviour, Made), String> {
        let (fields, file) = read(body)?;
        let text = |name| fields[name].as_str().unwrap_or_default();
        let behaviour =
            defaults.directed(text(if self == Self::Speech { "input" } else { "prompt" }))?;
        let streams = fields["stream"] == true;
        let made = match self {
            Self::Images { event } => images(fields["n"].as_u64().unwrap_or(1), streams, event)?,
            Self::Speech => speech(text("input").chars().count())?,
            Self::Transcription => {
                let seconds = seconds(file.ok_or("there is no `file`")?);
                let seconds = behaviour.reports_usage.then_some(seconds);
                transcription(seconds, if streams { "stream" } else { text("response_format") })
            }
        };
        Ok((behaviour, made))
    }
}

/// A request's fields as JSON, and its `file`.
fn read(body: &[u8]) -> Result<(Value, Option<&[u8]>), String> {
    if !Form::is_one(body) {
        return Ok((serde_json::from_slice(body).map_err(|it| it.to_string())?, None));
    }
    let parts = Form::parse(body).map_err(|it| it.to_string())?.parts;
    let fields = parts.iter().filter(|part| part.file_name.is_none()).map(|part| {
        let text = || String::from_utf8_lossy(part.content).into();
        (part.name, serde_json::from_slice::<Value>(part.content).unwrap_or_else(|_| text()))
    });
    let file = parts.iter().find(|part| part.name == "file").map(|part| part.content);
    Ok((fields.collect(), file))
}

fn whole(content_type: &'static str, body: impl ToString, units: Option<String>) -> Made {
    Made { content_type, pieces: vec![body.to_string().into()], units }
}

fn images(count: u64, streams: bool, event: &str) -> Result<Made, String> {
    if count > MOST_IMAGES {
        return Err(format!("`n` is at most {MOST_IMAGES}"));
    }
    if streams {
        let event = named_event(event, &format!(r#","b64_json":"{PIXEL}","created_at":{CREATED}"#));
        let pieces = vec![event.into(); count as usize];
        return Ok(Made { content_type: "text/event-stream", pieces, units: None });
    }
    let data = vec![json!({"b64_json": PIXEL}); count as usize];
    Ok(whole("application/json", json!({"created": CREATED, "data": data}), None))
}

fn speech(characters: usize) -> Result<Made, String> {
    if !(1..=MOST_CHARACTERS).contains(&characters) {
        return Err(format!("`input` has from 1 to {MOST_CHARACTERS} characters"));
    }
    let sound = (characters * CHARACTER.len()) as u32;
    let head: [&[u8]; 8] = [
        b"RIFF",
        &(sound + 36).to_le_bytes(),
        b"WAVEfmt \x10\0\0\0\x01\0\x01\0",
        &(BYTES_A_SECOND / 2).to_le_bytes(),
        &BYTES_A_SECOND.to_le_bytes(),
        b"\x02\0\x10\0",
        b"data",
        &sound.to_le_bytes(),
    ];
    let mut pieces = vec![Bytes::from_static(&CHARACTER); characters + 1];
    pieces[0] = head.concat().into();
    Ok(Made { content_type: "audio/wav", pieces, units: None })
}

fn seconds(file: &[u8]) -> f64 {
    let head = file.first_chunk::<44>().filter(|head| head.starts_with(b"RIFF"));
    let rate = head.map(|head| u32::from_le_bytes([head[28], head[29], head[30], head[31]]));
    match rate.filter(|rate| *rate > 0) {
        Some(rate) => (file.len() - 44) as f64 / f64::from(rate),
        None => file.len() as f64 / f64::from(BYTES_A_SECOND),
    }
}

fn transcription(seconds: Option<f64>, format: &str) -> Made {
    let units = seconds.map(|seconds| seconds.to_string());
    match format {
        "text" => whole("text/plain", format!("{TRANSCRIPT}\n"), units),
        "srt" => {
            whole("text/plain", format!("1\n00:00:00,000 --> 00:00:01,000\n{TRANSCRIPT}\n"), units)
        }
        "vtt" => {
            whole("text/vtt", format!("WEBVTT\n\n00:00.000 --> 00:01.000\n{TRANSCRIPT}\n"), units)
        }
        "stream" => {
            let event = json!({"type": "transcript.text.done", "text": TRANSCRIPT});
            whole("text/event-stream", format!("data: {event}\n\n"), units)
        }
        _ => {
            let usage = seconds.map(|seconds| json!({"type": "duration", "seconds": seconds}));
            let mut reply = json!({"text": TRANSCRIPT, "usage": usage});
            if format == "verbose_json" {
                (reply["language"], reply["duration"]) = ("english".into(), json!(seconds));
            }
            whole("application/json", reply, None)
        }
    }
}
