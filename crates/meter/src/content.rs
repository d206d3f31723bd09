//! Surveys a prompt: its text, its attachments, and whatever its bytes do not bound.
//!
//! Finding too much only raises the reserve, so keys match loosely and at any depth.

use std::fmt;

use memchr::memmem;
use serde::Deserializer;
use serde::de::{DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::dialect::Dialect;
use crate::features::wrapped;
use crate::json::{Object, Text, alike, is_plain};
use crate::scan::text;
use crate::{QuoteError, guess, limits};

/// Top-level fields that bring in stored content or media, in any API.
const REFERENCES: [&str; 6] = [
    "previous_response_id",
    "conversation",
    "thread",
    "cached_content",
    "image_data",
    "prompt_embeds",
];

/// Top-level fields that hold the prompt.
const PROMPTS: [&str; 5] = ["messages", "input", "prompt", "system", "instructions"];

/// Top-level fields that most backends put before the model too.
const BESIDE_PROMPTS: [&str; 9] = [
    "content",
    "documents",
    "functions",
    "output_config",
    "output_format",
    "response_format",
    "suffix",
    "text",
    "tools",
];

/// Keys inside a prompt that hold a link, the id of a stored file, or encoded media.
const MEDIA: [&str; 13] = [
    "audio",
    "audio_url",
    "file",
    "file_data",
    "file_id",
    "file_url",
    "image",
    "image_embeds",
    "image_url",
    "input_audio",
    "multimodal_data",
    "source",
    "video_url",
];

/// More such keys, whose content only the context bounds.
const MORE_MEDIA: [&str; 7] =
    ["document_url", "file_ids", "file_uri", "images", "inline_data", "input_video", "video"];

/// Keys whose strings are the prompt's text.
const TEXTS: [&str; 3] = ["content", "text", "output"];

/// Six kbit/s in base64, at 62 tokens a second, is still no denser than this.
const AUDIO_BYTES_PER_TOKEN: u64 = 16;
/// Shorter encrypted reasoning cannot be what the backend will read.
const LEAST_ENCRYPTED_BYTES: usize = 64;

/// What a prompt holds.
#[derive(Default)]
pub(crate) struct Survey<'a> {
    /// What one image can come to.
    image_tokens: u64,
    /// Of the text that the model is sure to read.
    pub text_bytes: u64,
    /// The [`guess::weight`] of that text, and of what else it is likely to read.
    pub sure_weight: u64,
    pub likely_weight: u64,
    /// Of the images and sounds, and the most tokens that those come to.
    pub media_bytes: u64,
    pub media_tokens: u64,
    pub has_audio: bool,
    /// It has content that only the model's context bounds.
    pub is_unbounded: bool,
    /// It is more than text.
    pub is_mixed: bool,
    /// Tools that it offers in the middle of the conversation.
    pub tools: Vec<&'a RawValue>,
}

impl<'a> Survey<'a> {
    pub fn of(
        request: &Object<'a>,
        dialect: &Dialect,
        image_tokens: u32,
    ) -> Result<Self, QuoteError> {
        let mut survey = Self::of_fields(request, dialect, image_tokens)?;
        // Not every backend reads these, so their text must not raise an estimate.
        for (_, fields) in wrapped(request)? {
            let inner = Self::of_fields(&fields, dialect, image_tokens)?;
            (inner.is_unbounded || inner.is_mixed).then(|| survey.found_unbounded());
            survey.tools.extend(inner.tools);
        }
        Ok(survey)
    }

    fn of_fields(
        request: &Object<'a>,
        dialect: &Dialect,
        image_tokens: u32,
    ) -> Result<Self, QuoteError> {
        let mut survey = Self { image_tokens: image_tokens.into(), ..Self::default() };
        for (key, value) in request.members().filter(|(_, value)| value.get() != "null") {
            let is_among = |names: &[&str]| names.iter().any(|name| alike(key, name));
            if is_among(&REFERENCES) || is_among(dialect.stored) {
                survey.found_unbounded();
            } else if is_among(&PROMPTS) && value.get().starts_with(['[', '{']) {
                let walk = Walk { survey: &mut survey, reading: Reading::Sure };
                walk.deserialize(&mut serde_json::Deserializer::from_str(value.get()))?;
            } else if is_among(&PROMPTS) {
                if let Ok(Text(text)) = serde_json::from_str(value.get()) {
                    survey.take_text(&text);
                }
            } else if is_among(&BESIDE_PROMPTS) {
                survey.take_likely(Some(value));
            }
        }
        Ok(survey)
    }

    fn take_text(&mut self, text: &str) {
        self.text_bytes += text.len() as u64;
        self.sure_weight += guess::text_weight(text.as_bytes());
    }

    fn take_likely(&mut self, json: Option<&RawValue>) {
        self.likely_weight += json.map_or(0, |json| guess::escaped_weight(json.get().as_bytes()));
    }

    fn found_unbounded(&mut self) {
        (self.is_unbounded, self.is_mixed) = (true, true);
    }

    /// Takes in the attachment under `key` in a part whose `type` is `kind`.
    fn attach(&mut self, kind: &str, key: &str, value: &[u8]) {
        self.is_mixed = true;
        let bytes = value.len() as u64;
        // Parsers differ on an object with a repeated key, and on a key in another spelling.
        let object = match value.starts_with(b"{").then(|| Object::parse(value)) {
            Some(Err(_)) => return self.found_unbounded(),
            object => object.and_then(Result::ok).unwrap_or_default(),
        };
        let inner = |name| text(object.raw(name).ok()??.get().as_bytes());
        let has_colon = |data: &[u8]| {
            [":", "\\u003a", "\\u003A"].iter().any(|it| memmem::find(data, it.as_bytes()).is_some())
        };
        let tokens = match (kind, key) {
            ("image", "source") => self.image(bytes, inner("type") == Some(b"base64")),
            ("input_image", "file_id") => self.image(bytes, false),
            ("image_url" | "input_image" | "computer_screenshot", "image_url") => {
                // An escape could spell `data:`.
                let url = text(value).or(inner("url"));
                let url = url.filter(|url| !url.iter().take(5).any(|byte| *byte == b'\\'));
                match url.map(|url| url.strip_prefix(b"data:")) {
                    Some(None) => self.image(bytes, false),
                    Some(Some(data)) if data.starts_with(b"image") => self.image(bytes, true),
                    // Some backends take a document or a film here too.
                    _ => return self.found_unbounded(),
                }
            }
            ("input_audio", "input_audio")
                if inner("data").is_some_and(|data| !has_colon(data)) =>
            {
                self.has_audio = true;
                bytes.div_ceil(AUDIO_BYTES_PER_TOKEN)
            }
            ("document", "source") if inner("type") == Some(b"text") => {
                self.likely_weight += guess::escaped_weight(value);
                bytes
            }
            ("search_result" | "search_result_location", "source") => bytes,
            _ => return self.found_unbounded(),
        };
        self.media_bytes += bytes;
        self.media_tokens += tokens;
    }

    /// An image's tokens go by its size in pixels, and one with many that show anything is large.
    fn image(&self, bytes: u64, is_inline: bool) -> u64 {
        let most = self.image_tokens;
        if is_inline { bytes.clamp(most / 4, most) } else { most }
    }
}

/// Walks a value without building it. The parser refuses nesting deeper than 128.
struct Walk<'s, 'a> {
    survey: &'s mut Survey<'a>,
    reading: Reading,
}

/// Whether the model reads a string.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Sure,
    /// Only where the backend ignores the case of a key.
    Likely,
    No,
}

impl<'de> DeserializeSeed<'de> for Walk<'_, 'de> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        from.deserialize_any(self)
    }
}

macro_rules! holds_nothing {
    ($($visit:ident($($scalar:ty)?)),*) => {
        $(fn $visit<E>(self $(, _: $scalar)?) -> Result<(), E> { Ok(()) })*
    };
}

impl<'de> Visitor<'de> for Walk<'_, 'de> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any JSON value")
    }

    holds_nothing!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_f64(f64));

    /// A prompt may be given as a list of tokens, each worth four bytes of text or so.
    fn visit_u64<E>(self, _: u64) -> Result<(), E> {
        if self.reading == Reading::Sure {
            self.survey.take_text("word");
        }
        Ok(())
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        match self.reading {
            Reading::Sure => self.survey.take_text(text),
            Reading::Likely => self.survey.likely_weight += guess::text_weight(text.as_bytes()),
            Reading::No => {}
        }
        Ok(())
    }

    fn visit_seq<S: SeqAccess<'de>>(self, mut items: S) -> Result<(), S::Error> {
        let Self { survey, reading } = self;
        while items.next_element_seed(Walk { survey, reading })?.is_some() {}
        Ok(())
    }

    fn visit_map<M: MapAccess<'de>>(self, mut members: M) -> Result<(), M::Error> {
        let survey = self.survey;
        let (mut kind, mut attachment) = (None, None);
        let (mut has_id, mut has_role, mut is_stored, mut is_encrypted) =
            (false, false, false, false);
        while let Some(Text(key)) = members.next_key()? {
            let is_among = |names: &[&str]| names.iter().any(|name| alike(&key, name));
            // The official SDKs send an earlier answer back with `"audio": null`.
            let mut value = || members.next_value::<Option<&RawValue>>();
            if TEXTS.contains(&&*key) {
                members.next_value_seed(Walk { survey, reading: Reading::Sure })?;
            } else if matches!(&*key, "role" | "function") {
                let value = value()?;
                has_role |= value.is_some();
                survey.take_likely(value.filter(|_| key == "function"));
            } else if alike(&key, "type") {
                let name = value()?.and_then(|name| serde_json::from_str::<Text>(name.get()).ok());
                let name = name.map(|name| name.0);
                is_stored |= matches!(name.as_deref(), Some("item_reference" | "reasoning"));
                // Parsers differ on which of two types counts.
                survey.is_unbounded |= kind.is_some();
                kind = name.filter(|_| key == "type");
            } else if is_among(&["input", "arguments"]) {
                // The arguments of an earlier tool call are plain text to the model.
                survey.take_likely(value()?);
            } else if key == "encrypted_content" {
                let bytes = value()?.map_or(0, |sealed| sealed.get().len());
                survey.is_mixed |= bytes > 0;
                is_encrypted = bytes >= LEAST_ENCRYPTED_BYTES;
            } else if is_among(&["tools", "definition"]) {
                let room = survey.tools.len() <= limits::TOOLS;
                let holds_tools = |tools: &&RawValue| room && tools.get().starts_with(['[', '{']);
                let tools = value()?;
                survey.take_likely(tools);
                survey.tools.extend(tools.filter(holds_tools));
            } else if is_among(&MEDIA) || !is_plain(&key) {
                if let Some(value) = value()?
                    && attachment.replace((key, value)).is_some()
                {
                    survey.found_unbounded();
                }
            } else if is_among(&MORE_MEDIA) {
                survey.is_unbounded |= value()?.is_some();
            } else {
                has_id |= alike(&key, "id");
                let reading = if is_among(&TEXTS) { Reading::Likely } else { Reading::No };
                members.next_value_seed(Walk { survey, reading })?;
            }
        }
        if let Some((key, value)) = attachment {
            survey.attach(kind.as_deref().unwrap_or_default(), &key, value.get().as_bytes());
        }
        // Encrypted reasoning brings its own text. An id with nothing to say what it belongs to is
        // short for an item reference.
        let brings_text = is_encrypted && kind.as_deref() == Some("reasoning");
        if (is_stored && !brings_text) || (has_id && !has_role && kind.is_none()) {
            survey.found_unbounded();
        }
        Ok(())
    }
}
