//! The one reader of the models that a request names. It is as lax as a backend, since what it misses goes to `default`.

use std::ops::Range;

use percent_encoding::percent_decode_str;
use quietmeter_meter::form::Form;
use quietmeter_meter::scan::{entries, items, value_len};

/// The steps of a path that a model's name follows, in the vendors' APIs.
const BEFORE_A_MODEL: [&str; 4] = ["/models/", "/model/", "/deployments/", "/engines/"];
/// The methods of one word that follow a model's name and a colon. Those of several are known by their camel case.
const PLAIN_VERBS: [&str; 7] =
    ["classify", "count", "embed", "explain", "generate", "predict", "regress"];
/// Gemini writes this before a model's name in a body too.
const COLLECTION: &str = "models/";

pub(super) struct Mention {
    /// In a path, whatever follows it too.
    pub model: String,
    pub place: Place,
    /// Where it stands in the body or the target, still escaped.
    at: Range<usize>,
    /// It follows [`COLLECTION`].
    is_in_collection: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Json,
    Form,
    Query,
    Path,
    /// Somewhere in the body where no known API has its model. It may be the app's own data.
    Loose,
}

impl Mention {
    fn new(model: impl Into<String>, place: Place, whole: &[u8], part: &[u8]) -> Self {
        let start = part.as_ptr().addr() - whole.as_ptr().addr();
        Self { model: model.into(), place, at: start..start + part.len(), is_in_collection: false }
    }

    /// Whether it is a model's name even if the owner has never heard of it.
    pub fn is_sure(&self) -> bool {
        !matches!(self.place, Place::Path | Place::Loose)
    }

    /// What the model may be called. A path may go on with a verb, as in `big:count` or `big/chat/completions`.
    pub fn readings(&self) -> impl Iterator<Item = String> {
        let text = &*self.model;
        let verb = text.rfind(':').filter(|at| is_verb(&text[at + 1..]));
        let ends = verb.into_iter().chain(text.rmatch_indices('/').map(|it| it.0));
        let shorter = ends.filter(|_| self.place == Place::Path).map(|end| &text[..end]);
        let longer = self.is_in_collection.then(|| format!("{COLLECTION}{text}"));
        longer.into_iter().chain([text].into_iter().chain(shorter).map(Into::into))
    }
}

/// Whether this is a method, such as `generateContent`. A version or a tag, as in `claude-v2:1` or `llama3:latest`, is part of the name.
fn is_verb(text: &str) -> bool {
    let (first, rest) =
        text.split_at(text.find(|it: char| !it.is_ascii_lowercase()).unwrap_or(text.len()));
    match rest {
        "" => PLAIN_VERBS.contains(&first),
        _ => !first.is_empty() && rest.chars().all(|it| it.is_ascii_alphabetic()),
    }
}

/// Those of the body are in their order, and so are those of the target.
pub(super) fn all(target: &str, body: &[u8]) -> Vec<Mention> {
    let mut found = if Form::is_one(body) { in_form(body) } else { in_json(body) };
    if found.is_empty() {
        found = loose(body);
    }
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let after = BEFORE_A_MODEL.iter().filter_map(|it| Some(path.split_once(it)?.1));
    let in_path = after.max_by_key(|it| it.len()).map(|it| (it, Place::Path));
    let in_target = in_path.into_iter().chain(in_query(query).map(|it| (it, Place::Query)));
    found.extend(in_target.map(|(text, place)| {
        let model = percent_decode_str(text).decode_utf8_lossy();
        Mention::new(model, place, target.as_bytes(), text.as_bytes())
    }));
    found
}

fn in_query(query: &str) -> impl Iterator<Item = &str> {
    query.split('&').filter_map(|it| it.strip_prefix("model="))
}

fn in_form(body: &[u8]) -> Vec<Mention> {
    let parts = Form::parse(body).map(|it| it.parts).unwrap_or_default();
    let texts = parts.iter().filter(|it| it.name == "model").map(|it| it.content);
    texts.map(|it| Mention::new(String::from_utf8_lossy(it), Place::Form, body, it)).collect()
}

/// At the top, or else in each request of a batch.
fn in_json(body: &[u8]) -> Vec<Mention> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let mut values = Vec::from_iter(members(json, "model"));
    if values.is_empty() {
        let batch = [json].into_iter().chain(members(json, "requests")).flat_map(items);
        let requests = batch.flat_map(|it| [it].into_iter().chain(members(it, "params")));
        values.extend(requests.flat_map(|it| members(it, "model")));
        values.sort_by_key(|it| it.as_ptr());
    }
    let mention = |value: &[u8]| {
        let model: String = serde_json::from_slice(value).ok()?;
        let text = &value[1..value.len() - 1];
        Some(match text.strip_prefix(COLLECTION.as_bytes()) {
            Some(rest) => Mention {
                is_in_collection: true,
                ..Mention::new(&model[COLLECTION.len()..], Place::Json, body, rest)
            },
            None => Mention::new(model, Place::Json, body, text),
        })
    };
    values.into_iter().filter_map(mention).collect()
}

fn members<'a>(json: &'a [u8], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    let is_named = move |key: &[u8]| match key.contains(&b'\\') {
        true => serde_json::from_slice::<String>(&[b"\"", key, b"\""].concat())
            .is_ok_and(|it| it.eq_ignore_ascii_case(name)),
        false => key.eq_ignore_ascii_case(name.as_bytes()),
    };
    entries(json).filter(move |it| is_named(it.0)).map(|it| it.1)
}

/// At any depth, in JSON lines, in an uploaded file, and in a body that is written as a query.
fn loose(body: &[u8]) -> Vec<Mention> {
    let text = String::from_utf8_lossy(body);
    let in_json = text.split("\"model\"").skip(1).filter_map(|rest| {
        let value = rest.trim_start().strip_prefix(':')?.trim_start().as_bytes();
        serde_json::from_slice::<String>(&value[..value_len(value)?]).ok()
    });
    let as_query = in_query(&text).map(|it| percent_decode_str(it).decode_utf8_lossy().into());
    in_json
        .chain(as_query)
        .map(|model| Mention { model, place: Place::Loose, at: 0..0, is_in_collection: false })
        .collect()
}

/// The target and the body, with each of these models cut to what follows its first slash.
pub(super) fn without_prefixes(
    models: &[&Mention],
    target: &str,
    body: &[u8],
) -> (String, Vec<u8>) {
    let cut = |whole: &[u8], places: [Place; 2]| {
        let (mut kept, mut from) = (Vec::new(), 0);
        for Mention { at, .. } in models.iter().filter(|it| places.contains(&it.place)) {
            let is_past_a_slash = |end: &usize| {
                let ends_in = |it: &str| {
                    let start = end.saturating_sub(it.len()).max(at.start);
                    whole[start..*end].eq_ignore_ascii_case(it.as_bytes())
                };
                ["/", "%2f", "\\u002f"].into_iter().any(ends_in)
            };
            kept.extend(&whole[from..at.start]);
            from = (at.start..=at.end).find(is_past_a_slash).expect("it has one, once decoded");
        }
        [&kept, &whole[from..]].concat()
    };
    let target = cut(target.as_bytes(), [Place::Path, Place::Query]);
    (String::from_utf8_lossy(&target).into(), cut(body, [Place::Json, Place::Form]))
}
