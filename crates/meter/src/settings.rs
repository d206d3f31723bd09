//! The settings of a request that is sold by the unit, from JSON or from a form alike.

use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::form::Form;
use crate::json::{Object, Text, alike};
use crate::units::Units;
use crate::{QuoteError, limits};

pub(crate) enum Settings<'a> {
    Json(Object<'a>),
    Form(Form<'a>),
}

#[derive(Clone, Copy)]
enum Setting<'a> {
    Json(&'a str),
    Field(&'a str),
}

fn wrong(pointer: &str, expected: &'static str) -> QuoteError {
    QuoteError::Setting { name: pointer[1..].into(), expected }
}

/// A number that caps a charge, if no backend would read it as much more. Some cut a fraction off and
/// take 0 for their own default, and some stop at an exponent, so that `10e-1` is ten.
fn asked(text: &str) -> Option<Units> {
    // By its spelling, since reading rounds 0.9999999 to 1.
    let is_from_1_up = text.trim_start_matches('0').starts_with(|it: char| it.is_ascii_digit());
    Units::read(text.as_bytes()).filter(|_| is_from_1_up && !text.contains(['e', 'E']))
}

const ONCE: &str = "given once, in just that spelling";

impl<'a> Settings<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self, QuoteError> {
        match Form::is_one(body) {
            true => Form::parse(body).map(Self::Form),
            false => Object::parse(body).map(Self::Json),
        }
    }

    /// A number from 1 up, or the length of a list.
    pub fn number(&self, pointer: &str) -> Result<Option<Units>, QuoteError> {
        let read = |setting| {
            let units = match setting {
                Setting::Json(list) if list.starts_with('[') => {
                    let items = serde_json::from_str::<Vec<IgnoredAny>>(list)?.len() as u64;
                    (items > 0).then(|| Units::whole(items))
                }
                Setting::Json(text) | Setting::Field(text) => asked(text),
            };
            units.ok_or(wrong(pointer, "a number from 1 up, with no exponent"))
        };
        self.find(pointer)?.map(read).transpose()
    }

    /// Whether it is a list that a loose backend could read as a number, as JavaScript does `[600]`.
    pub fn is_list_of_numbers(&self, pointer: &str) -> bool {
        let opens = |it: char| "[\"+.".contains(it) || it.is_whitespace();
        matches!(self.find(pointer), Ok(Some(Setting::Json(list))) if list.starts_with('[')
            && list.trim_start_matches(opens).starts_with(|it: char| it.is_ascii_digit()))
    }

    /// A number of things that cannot be parted.
    pub fn count(&self, pointer: &str) -> Result<Option<Units>, QuoteError> {
        let read = |(Setting::Json(text) | Setting::Field(text))| {
            let count = asked(text).filter(|units| units.is_whole());
            count.ok_or(wrong(pointer, "a whole number from 1 up, with no exponent"))
        };
        self.find(pointer)?.map(read).transpose()
    }

    /// The length of a text, in Unicode code points.
    pub fn characters(&self, pointer: &str) -> Result<Option<Units>, QuoteError> {
        let count = |text: &str| Units::whole(text.chars().count() as u64);
        let read = |setting| match setting {
            Setting::Field(text) => Ok(count(text)),
            Setting::Json(json) => match serde_json::from_str(json) {
                Ok(Text(text)) => Ok(count(&text)),
                Err(_) => Err(wrong(pointer, "a string")),
            },
        };
        self.find(pointer)?.map(read).transpose()
    }

    /// A short setting as a form would give it, so that `5` and `"5"` are the same.
    pub fn text(&self, pointer: &str) -> Result<Option<String>, QuoteError> {
        let read = |setting| match setting {
            Setting::Json(text) | Setting::Field(text) if text.len() > limits::NAME_BYTES => {
                Err(wrong(pointer, "at most 1 KiB long"))
            }
            Setting::Json(json) if json.starts_with('"') => Ok(serde_json::from_str(json)?),
            Setting::Json(text) | Setting::Field(text) => Ok(text.to_owned()),
        };
        self.find(pointer)?.map(read).transpose()
    }

    /// Whether any spelling of `name` has a value other than null, `false` or 0.
    pub fn is_on(&self, name: &str) -> bool {
        let is_on = |key, value: &[u8]| {
            alike(key, name) && !matches!(value, b"null" | b"false" | b"False" | b"0")
        };
        match self {
            Self::Json(object) => object.members().any(|(key, it)| is_on(key, it.get().as_bytes())),
            Self::Form(form) => form.parts.iter().any(|part| is_on(part.field(), part.content)),
        }
    }

    fn find(&self, pointer: &str) -> Result<Option<Setting<'a>>, QuoteError> {
        let mut names = pointer.split('/').skip(1);
        let name = names.next().unwrap_or_default();
        let object = match self {
            Self::Json(object) => object,
            Self::Form(form) => {
                let mut parts = form.parts.iter().filter(|part| alike(part.field(), name));
                let text = match (parts.next(), parts.next()) {
                    (None, _) => return Ok(None),
                    (Some(part), None) if !part.is_text() => {
                        return Err(wrong(pointer, "a field of plain UTF-8 text, and no file"));
                    }
                    (Some(part), None) if part.name == &pointer[1..] => {
                        str::from_utf8(part.content)
                    }
                    _ => return Err(wrong(pointer, ONCE)),
                };
                return text.map(Setting::Field).map(Some).map_err(|_| wrong(pointer, "UTF-8"));
            }
        };
        let member = |object: &Object<'a>, name: &str| -> Result<Option<&'a str>, QuoteError> {
            match object.members().find(|(key, _)| alike(key, name)) {
                Some((key, _)) if key != name => Err(wrong(pointer, ONCE)),
                found => Ok(found.map(|(_, it)| RawValue::get(it)).filter(|it| *it != "null")),
            }
        };
        let inner = |outer: Option<&'a str>, name| match outer {
            Some(json) => member(&Object::parse(json.as_bytes())?, name),
            None => Ok(None),
        };
        Ok(names.try_fold(member(object, name)?, inner)?.map(Setting::Json))
    }
}
