//! Refuses what a request asks for, if it can cost more than the price table can bill.

use serde_json::value::RawValue;

use crate::dialect::{self, CAPS, CHOICES, Dialect, Tool};
use crate::json::{Object, alike};
use crate::table::{Model, OnHangUp, Route};
use crate::{QuoteError, limits, scan};

/// Fields whose members some servers read as if they stood at the top of the request.
const WRAPPERS: [&str; 2] = ["extra_body", "chat_template_kwargs"];
/// Gemini has its own fields under this name, inside a wrapper.
const VENDOR: &str = "google";

/// Fields with which a request changes what the backend has stored, or leaves a job running there.
const ACTING: [&str; 6] =
    ["background", "container", "conversation", "previous_response_id", "store", "thread"];
/// Names stored content in any API. Like a stored prompt, that can hold tools which no request shows.
const CACHED: &str = "cached_content";

/// Checks one request, and notes what its allowed features do to its bounds.
pub(crate) struct Features<'a> {
    route: &'a Route,
    model: &'a Model,
    dialect: &'a Dialect,
    tools: usize,
    /// Tools whose definitions the backend writes.
    pub predefined: u64,
    /// The backend may read far more than the request holds.
    pub adds_input: bool,
    /// The backend searches the tools on offer, and reads the prompt again after each search.
    pub searches: bool,
    /// The answer may be audio.
    pub speaks: bool,
    /// The backend may do more than answer, as when it runs a tool.
    pub acts: bool,
}

impl<'a> Features<'a> {
    pub fn new(route: &'a Route, model: &'a Model, dialect: &'a Dialect) -> Self {
        Self {
            route,
            model,
            dialect,
            tools: 0,
            predefined: 0,
            adds_input: false,
            searches: false,
            speaks: false,
            acts: false,
        }
    }

    pub fn has_tools(&self) -> bool {
        self.tools > 0
    }

    fn unless_allowed(&self, name: &str) -> Result<(), QuoteError> {
        match self.route.allows(name) {
            true => Ok(()),
            false => Err(QuoteError::Unpriced(name.chars().take(limits::KEY_BYTES).collect())),
        }
    }

    /// Checks a request's fields, and the tools that it offers.
    pub fn check(&mut self, request: &Object, streams: bool) -> Result<(), QuoteError> {
        self.check_fields(request, streams)?;
        for (name, inner) in wrapped(request)? {
            let priced = CAPS.iter().chain(&CHOICES).chain(&WRAPPERS).chain(&["model", "messages"]);
            if priced.into_iter().any(|priced| inner.members().any(|(key, _)| alike(key, priced))) {
                let expected = "without a model, messages, a cap or a number of choices";
                return Err(QuoteError::Field { name, expected });
            }
            self.check_fields(&inner, streams)?;
        }
        Ok(())
    }

    fn check_fields(&mut self, fields: &Object, streams: bool) -> Result<(), QuoteError> {
        for (key, value) in fields.members().filter(|(_, value)| !is_off(value)) {
            let mut acting = ACTING.iter().chain(self.dialect.stored).chain([&CACHED]);
            self.acts |= acting.any(|name| alike(key, name));
            let Some(feature) = dialect::features().find(|feature| alike(key, feature.name)) else {
                continue;
            };
            if (feature.is_free)(value) {
                continue;
            }
            self.adds_input |= feature.adds_input;
            self.acts |= feature.adds_input;
            self.speaks |= feature.name == "audio";
            let is_billed = match feature.name {
                "audio" => self.model.audio_output.is_some(),
                "modalities" => {
                    let mut kinds = scan::items(value.get().as_bytes()).peekable();
                    self.speaks = true;
                    (self.model.audio_output.is_some() || self.route.allows("audio"))
                        && kinds.peek().is_some()
                        && kinds.all(|kind| matches!(kind, b"\"text\"" | b"\"audio\""))
                }
                // It runs on when its connection closes, and only a stream ever has its usage.
                "background" => streams && self.model.on_hang_up == OnHangUp::ReadOn,
                _ => false,
            };
            if !is_billed {
                self.unless_allowed(feature.name)?;
            }
        }
        fields.raw("tools")?.map_or(Ok(()), |tools| self.check_tools(tools, 0))
    }

    /// Checks a list of tools, or one tool, that stands inside `depth` others.
    pub fn check_tools(&mut self, tools: &RawValue, depth: usize) -> Result<(), QuoteError> {
        let list = tools.get().as_bytes();
        let alone = (!list.starts_with(b"[")).then_some(list);
        for tool in scan::items(list).chain(alone) {
            self.tools += 1;
            if self.tools > limits::TOOLS || depth == limits::TOOL_DEPTH {
                let expected = "a list of at most 4096, nested at most 6 deep";
                return Err(QuoteError::Field { name: "tools", expected });
            }
            self.check_tool(&Object::parse(tool)?, depth)?;
        }
        Ok(())
    }

    fn check_tool(&mut self, tool: &Object, depth: usize) -> Result<(), QuoteError> {
        match tool.text("type")? {
            Some(kind) => self.check_kind(&kind, tool)?,
            None if tool.raw("name")?.or(tool.raw("function")?).is_some() => {}
            None => {
                for (key, value) in tool.members().filter(|(_, value)| !is_off(value)) {
                    match key {
                        // An update in mid-conversation. A reference names a tool that was defined before.
                        "add" | "replace" | "definition" => self.check_tools(value, depth + 1)?,
                        "remove" | "reference" => {}
                        // Gemini's tools have no type, and each key is one.
                        _ => self.check_kind(key, tool)?,
                    }
                }
            }
        }
        tool.raw("tools")?.map_or(Ok(()), |inner| self.check_tools(inner, depth + 1))
    }

    fn check_kind(&mut self, kind: &str, tool: &Object) -> Result<(), QuoteError> {
        match dialect::tool(kind, tool)? {
            Tool::Client => {}
            Tool::Predefined => self.predefined += 1,
            Tool::Search if !self.route.allows(kind) => self.searches = true,
            Tool::Search | Tool::Server => {
                self.unless_allowed(kind)?;
                (self.adds_input, self.acts) = (true, true);
            }
        }
        Ok(())
    }
}

/// The objects inside a request whose members may count as its own, with their names.
pub(crate) fn wrapped<'a>(
    request: &Object<'a>,
) -> Result<Vec<(&'static str, Object<'a>)>, QuoteError> {
    let mut found = Vec::new();
    for name in WRAPPERS {
        let Some(inner) = request.get::<Object>(name, "an object")? else { continue };
        found.extend(inner.get::<Object>(VENDOR, "an object")?.map(|it| (VENDOR, it)));
        found.push((name, inner));
    }
    Ok(found)
}

fn is_off(value: &RawValue) -> bool {
    let is_empty = |inside: &str| inside.trim_start() == "]";
    matches!(value.get(), "null" | "false") || value.get().strip_prefix('[').is_some_and(is_empty)
}
