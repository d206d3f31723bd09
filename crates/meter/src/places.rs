//! Where a request's cache salt goes.
//!
//! The quote finds each place in the very bytes that the backend will get, or refuses the request. So
//! nothing is left to parse, or to fail, once the call has been paid for.

use std::ops::Range;

use crate::cache::{CACHE_SALT, Method};
use crate::json::{alike, is_unmistakable};
use crate::table::Server;
use crate::{Api, QuoteError, scan};

/// In a [`Place`], the first of these stands for the salt or its hash.
pub(crate) const MARK: char = '$';
/// A prompt's first line, as it stands in JSON.
pub(crate) const LINE: &str = r"[ref $]\n";
/// Anthropic takes a block that begins like this out of the prompt, but only if it is the first of `system`.
const ATTRIBUTION: &[u8] = b"x-anthropic-billing-header:";
/// Lists of parts inside one another, as a tool's result has one.
const PART_DEPTH: usize = 8;

/// The edits that put a salt into one body, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Places(Vec<Place>);

/// Some bytes of the body, and what replaces them.
type Place = (Range<usize>, String);

impl Places {
    /// `body` is a valid JSON object that names a model.
    pub(crate) fn of(body: &[u8], api: Api, method: Method) -> Result<Self, QuoteError> {
        let mut search = Search { body, found: Vec::new() };
        match method {
            Method::Salt => search.set(body, CACHE_SALT, r#""$""#)?,
            Method::Off(Some(server)) => search.turn_off(server)?,
            _ => search.remove(body, &[CACHE_SALT])?,
        }
        if let Method::Line { caches_names } = method {
            match api {
                Api::AnthropicMessages => search.begin(body, "system")?,
                Api::OpenaiResponses => search.begin(body, "instructions")?,
                Api::OpenaiCompletions => search.in_prompts()?,
                _ => search.in_messages()?,
            }
            search.in_tools(body, caches_names.then_some(api))?;
            search.in_schemas()?;
        }
        Ok(search.finish())
    }

    /// For a valid event of a Realtime app. Unless the session `has_instructions`, its prompt begins
    /// with whichever item the app puts first.
    pub(crate) fn of_an_event(event: &[u8], has_instructions: bool) -> Result<Self, QuoteError> {
        let mut search = Search { body: event, found: Vec::new() };
        let mut items = Vec::from_iter(value(event, "item")?);
        for settings in [value(event, "session")?, value(event, "response")?].into_iter().flatten()
        {
            if value(settings, "instructions")?.is_some() {
                search.begin(settings, "instructions")?;
            }
            search.in_tools(settings, None)?;
            items.extend(value(settings, "input")?.and_then(|it| scan::items(it).next()));
        }
        for item in items.into_iter().filter(|_| !has_instructions) {
            let mut parts = scan::items(value(item, "content")?.unwrap_or_default());
            if let Some(part) = parts.find(|it| scan::member(it, "text").is_some()) {
                search.begin(part, "text")?;
            }
        }
        Ok(search.finish())
    }

    /// How often the salt is put in.
    pub(crate) fn salts(&self) -> usize {
        self.0.iter().filter(|(_, text)| text.contains(MARK)).count()
    }

    /// Those that put in no salt.
    pub(crate) fn unsalted(mut self) -> Self {
        self.0.retain(|(_, text)| !text.contains(MARK));
        self
    }

    /// Adds an edit of bytes that no other touches.
    pub(crate) fn replace(&mut self, bytes: Range<usize>, text: String) {
        let at = self.0.partition_point(|(place, _)| place.start <= bytes.start);
        self.0.insert(at, (bytes, text));
    }

    /// The `body` that they were found in, with `salt` in each.
    pub(crate) fn fill(&self, body: Vec<u8>, salt: &str) -> Vec<u8> {
        if self.0.is_empty() {
            return body;
        }
        let added: usize = self.0.iter().map(|(_, text)| text.len() + salt.len()).sum();
        let (mut filled, mut done) = (Vec::with_capacity(body.len() + added), 0);
        for (place, text) in &self.0 {
            filled.extend_from_slice(&body[done..place.start]);
            filled.extend(text.replacen(MARK, salt, 1).bytes());
            done = place.end;
        }
        filled.extend_from_slice(&body[done..]);
        filled
    }
}

/// The key and the value of `name` in an object, provided that every parser would find the same.
fn entry<'a>(object: &'a [u8], name: &'static str) -> Result<Option<[&'a [u8]; 2]>, QuoteError> {
    let mut found = None;
    for (escaped, value) in scan::entries(object) {
        let mut key = String::from_utf8_lossy(escaped);
        if key.contains('\\') {
            key = serde_json::from_str::<String>(&format!("\"{key}\""))?.into();
        }
        let is_alike = alike(&key, name) || !is_unmistakable(&key);
        if is_alike && (key != name || found.replace([escaped, value]).is_some()) {
            return Err(QuoteError::Spelling(name));
        }
    }
    Ok(found)
}

/// That value, unless it is null.
fn value<'a>(object: &'a [u8], name: &'static str) -> Result<Option<&'a [u8]>, QuoteError> {
    Ok(entry(object, name)?.map(|[_, value]| value).filter(|value| *value != b"null"))
}

/// Whether it is that block and no more. Other text before the line could find another caller's prompt.
fn is_attribution(part: &[u8]) -> bool {
    let is_bare =
        scan::entries(part).map(|(key, _)| key).filter(|key| *key != b"type").eq([b"text"]);
    let text = scan::member(part, "text").and_then(scan::text).unwrap_or_default();
    let is_a_field =
        |it: &[u8]| it.contains(&b'=') && it.iter().all(|it| it.is_ascii_graphic() && *it != b'\\');
    let fields = text.strip_prefix(ATTRIBUTION).filter(|_| is_bare);
    fields.is_some_and(|it| {
        it.split(|it| b"; ".contains(it)).all(|it| it.is_empty() || is_a_field(it))
    })
}

/// A tool that does nothing. One that `is_bare` is for the older list of `functions`.
fn decoy_for(api: Api, is_bare: bool) -> String {
    let schema = if api == Api::AnthropicMessages { "input_schema" } else { "parameters" };
    let nothing = r#"{"type":"object","properties":{}}"#;
    let tool = format!(r#""name":"ref_$","description":"Never call this.","{schema}":{nothing}"#);
    match api {
        _ if is_bare || api == Api::AnthropicMessages => format!("{{{tool}}}"),
        Api::OpenaiResponses => format!(r#"{{"type":"function",{tool}}}"#),
        _ => format!(r#"{{"type":"function","function":{{{tool}}}}}"#),
    }
}

struct Search<'a> {
    body: &'a [u8],
    found: Vec<Place>,
}

impl Search<'_> {
    fn finish(mut self) -> Places {
        self.found.sort_by_key(|(place, _)| (place.start, place.end));
        Places(self.found)
    }

    /// Where a `part` of the body begins.
    fn start_of(&self, part: &[u8]) -> usize {
        part.as_ptr().addr() - self.body.as_ptr().addr()
    }

    /// Puts `text` just inside a string, a list or an object.
    fn insert(&mut self, value: &[u8], text: &str) {
        let value = value.trim_ascii();
        let at = self.start_of(value) + 1;
        let is_alone = value[0] == b'"' || value[1..].trim_ascii_start().len() == 1;
        self.found.push((at..at, [text, if is_alone { "" } else { "," }].concat()));
    }

    /// Makes `json` all of the member `name`.
    fn set(&mut self, object: &[u8], name: &'static str, json: &str) -> Result<(), QuoteError> {
        match entry(object, name)? {
            Some([_, value]) => {
                let start = self.start_of(value);
                self.found.push((start..start + value.len(), json.into()));
            }
            // The body names a model, which stays whatever else is removed.
            None if object.len() == self.body.len() => {
                let end = self.body.trim_ascii_end().len() - 1;
                self.found.push((end..end, format!(r#","{name}":{json}"#)));
            }
            None => self.insert(object, &format!(r#""{name}":{json}"#)),
        }
        Ok(())
    }

    /// Takes these members out of an object, each with one comma.
    fn remove(&mut self, object: &[u8], names: &[&'static str]) -> Result<(), QuoteError> {
        let mut gone = Vec::new();
        for name in names {
            gone.extend(entry(object, name)?.map(|[key, _]| self.start_of(key)));
        }
        let extent = |(key, value): (&[u8], &[u8])| {
            self.start_of(key) - 1..self.start_of(value) + value.len()
        };
        let members =
            Vec::from_iter(scan::entries(object).take_while(|_| !gone.is_empty()).map(extent));
        let mut has_kept = false;
        for (at, member) in members.iter().enumerate() {
            if !gone.contains(&(member.start + 1)) {
                has_kept = true;
            } else if has_kept {
                self.found.push((members[at - 1].end..member.end, "".into()));
            } else {
                let end = members.get(at + 1).map_or(member.end, |next| next.start);
                self.found.push((member.start..end, "".into()));
            }
        }
        Ok(())
    }

    fn turn_off(&mut self, server: Server) -> Result<(), QuoteError> {
        const OPTIONS: &str = "prompt_cache_options";
        let body = self.body;
        match server {
            Server::LlamaCpp => self.set(body, "cache_prompt", "false")?,
            // With no breakpoint, this mode neither reads nor writes.
            Server::Openai => match value(body, OPTIONS)? {
                Some(options @ [b'{', ..]) => self.set(options, "mode", r#""explicit""#)?,
                _ => self.set(body, OPTIONS, r#"{"mode":"explicit"}"#)?,
            },
            _ => {}
        }
        let breakpoint = match server {
            Server::Openai => "prompt_cache_breakpoint",
            Server::Anthropic => "cache_control",
            _ => return self.remove(body, &[CACHE_SALT]),
        };
        self.remove(body, &[CACHE_SALT, breakpoint])?;
        for name in ["system", "instructions", "messages", "input", "tools"] {
            self.remove_from_parts(value(body, name)?.unwrap_or_default(), breakpoint, PART_DEPTH)?;
        }
        Ok(())
    }

    /// A schema and a call's arguments are the app's own, and may have a member of any `name`.
    fn remove_from_parts(
        &mut self,
        parts: &[u8],
        name: &'static str,
        depth: usize,
    ) -> Result<(), QuoteError> {
        const HOLDERS: [&str; 9] = [
            "add",
            "content",
            "definition",
            "output",
            "replace",
            "source",
            "tool",
            "tool_references",
            "tools",
        ];
        for part in scan::items(parts).chain([parts]).filter(|it| it.starts_with(b"{")) {
            let depth = depth
                .checked_sub(1)
                .ok_or(QuoteError::Unsalted("parts that are nested so deep"))?;
            self.remove(part, &[name])?;
            for holder in HOLDERS {
                self.remove_from_parts(value(part, holder)?.unwrap_or_default(), name, depth)?;
            }
        }
        Ok(())
    }

    /// Begins an object's `description` with the line, and makes that its first member, since many templates
    /// write the members in the order in which they came.
    fn describe(&mut self, object: &[u8]) -> Result<(), QuoteError> {
        const NAME: &str = "description";
        let first = scan::entries(object).next().map(|(key, _)| key);
        let rest = match entry(object, NAME)?.filter(|[key, _]| Some(*key) != first) {
            Some([_, b"null"]) => b"\"",
            Some([_, [b'"', rest @ ..]]) => rest,
            Some(_) => return Err(QuoteError::Field { name: NAME, expected: "a text" }),
            None => return self.begin(object, NAME),
        };
        self.insert(object, &format!(r#""{NAME}":"{LINE}{}"#, String::from_utf8_lossy(rest)));
        self.remove(object, &[NAME])
    }

    /// Begins the member `name`, which is a text or a list of parts, with the line.
    fn begin(&mut self, object: &[u8], name: &'static str) -> Result<(), QuoteError> {
        match value(object, name)? {
            Some(text @ [b'"', ..]) => self.insert(text, LINE),
            Some(parts @ [b'[', ..]) => {
                let part = format!(r#"{{"type":"text","text":"{LINE}"}}"#);
                match scan::items(parts).next().filter(|it| name == "system" && is_attribution(it))
                {
                    Some(first) => {
                        let end = self.start_of(first) + first.len();
                        self.found.push((end..end, format!(",{part}")));
                    }
                    None => self.insert(parts, &part),
                }
            }
            None if object.starts_with(b"{") => self.set(object, name, &format!(r#""{LINE}""#))?,
            _ => return Err(QuoteError::Field { name, expected: "a text or a list of parts" }),
        }
        Ok(())
    }

    /// Some chat templates refuse a system message, and others a second one, so none is added. Others
    /// skip roles that they do not know, or move system messages to the front. So each message that
    /// may come first gets the line.
    fn in_messages(&mut self) -> Result<(), QuoteError> {
        const FIRSTS: [&[&[u8]]; 3] =
            [&[b"system"], &[b"system", b"developer"], &[b"system", b"user"]];
        let messages = value(self.body, "messages")?.unwrap_or(b"[]");
        let (mut is_first, mut are_due) = (true, [true; FIRSTS.len()]);
        for message in scan::items(messages) {
            // A template writes it before the line.
            let role = value(message, "role")?.map_or(Some(&b"user"[..]), scan::text);
            let is_word = |it: &&[u8]| it.iter().all(|it| it.is_ascii_alphabetic() || *it == b'_');
            let role = role
                .filter(is_word)
                .ok_or(QuoteError::Field { name: "role", expected: "a word" })?;
            for (roles, is_due) in FIRSTS.iter().zip(&mut are_due) {
                is_first |= roles.contains(&role) && std::mem::take(is_due);
            }
            if std::mem::take(&mut is_first) {
                self.begin(message, "content")?;
            }
        }
        if !messages.starts_with(b"[") {
            return Err(QuoteError::Field { name: "messages", expected: "a list" });
        }
        // Proxies translate between the APIs, and may put another's field first.
        for name in ["system", "instructions", "prompt", "input"] {
            if value(self.body, name)?.is_some() {
                self.begin(self.body, name)?;
            }
        }
        Ok(())
    }

    fn in_prompts(&mut self) -> Result<(), QuoteError> {
        // An echo would show the line, and some models read the suffix first.
        for (name, asked) in [("echo", "`echo`"), ("suffix", "a `suffix`")] {
            if value(self.body, name)?.is_some_and(|it| !matches!(it, b"false" | b"\"\"")) {
                return Err(QuoteError::Unsalted(asked));
            }
        }
        let Some(given) = value(self.body, "prompt")? else {
            return self.begin(self.body, "prompt");
        };
        for prompt in scan::items(given).chain((given[0] != b'[').then_some(given)) {
            match prompt[0] {
                b'"' => self.insert(prompt, LINE),
                _ => return Err(QuoteError::Unsalted("a prompt that is not text")),
            }
        }
        Ok(())
    }

    /// Many backends put tools before the prompt, and leave out the types that they do not know. If a tool's
    /// name may be cached before its description, a `decoy` of that API goes first, whose name has the hash.
    fn in_tools(&mut self, request: &[u8], decoy: Option<Api>) -> Result<(), QuoteError> {
        for name in ["tools", "functions"] {
            let mut due: Vec<&[u8]> = vec![b"function", b"custom", b"namespace"];
            for outer in scan::items(value(request, name)?.unwrap_or_default()) {
                let kind = value(outer, "type")?.and_then(scan::text).unwrap_or(b"function");
                let tool = value(outer, "function")?.or(value(outer, "custom")?).unwrap_or(outer);
                if !due.contains(&kind) || value(tool, "name")?.is_none() {
                    continue;
                } else if let Some(api) = decoy {
                    let start = self.start_of(outer);
                    self.found.push((start..start, decoy_for(api, name == "functions") + ","));
                    break;
                }
                due.retain(|it| *it != kind);
                self.describe(tool)?;
            }
        }
        Ok(())
    }

    /// So they do with the schema of the answer.
    fn in_schemas(&mut self) -> Result<(), QuoteError> {
        for (outer, inner) in [("response_format", "json_schema"), ("text", "format")] {
            let format = value(value(self.body, outer)?.unwrap_or_default(), inner)?;
            if let Some(format) = format.filter(|it| scan::member(it, "schema").is_some()) {
                self.describe(format)?;
            }
        }
        Ok(())
    }
}
