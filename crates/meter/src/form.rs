//! Reads a `multipart/form-data` body only if every backend would read it the same way.
//!
//! The boundary is taken from the body's first line, and whoever passes the body on names that
//! boundary in its `Content-Type`. So a quote needs no header, and a header cannot contradict it.

use memchr::memmem;

use crate::{QuoteError, limits};

/// The longest boundary that RFC 2046 allows.
const BOUNDARY_BYTES: usize = 70;
const PART_HEAD_BYTES: usize = 4096;

/// A form's parts, in order.
pub struct Form<'a> {
    boundary: &'a str,
    pub parts: Vec<Part<'a>>,
}

/// One field or file of a form.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    /// Letters, digits and `_-.[]`.
    pub name: &'a str,
    /// A file's name, as it stands between its quotes.
    pub file_name: Option<&'a [u8]>,
    pub content_type: Option<&'a str>,
    pub content: &'a [u8],
}

impl<'a> Form<'a> {
    /// Whether the body begins as a form does, which no JSON can.
    pub fn is_one(body: &[u8]) -> bool {
        body.starts_with(b"--")
    }

    /// Refuses whatever lenient and strict parsers would split or name differently.
    pub fn parse(body: &'a [u8]) -> Result<Self, QuoteError> {
        let line = memmem::find(&body[..body.len().min(BOUNDARY_BYTES + 4)], b"\r\n");
        let delimiter = &body[..line.unwrap_or(0)];
        let boundary = delimiter.strip_prefix(b"--").and_then(|it| word(it, b"'()+_,-./:=?"));
        let boundary = boundary.ok_or(QuoteError::Form("its first line is no boundary"))?;
        let (finder, mut parts) = (memmem::Finder::new(delimiter), Vec::new());
        let mut rest = &body[delimiter.len()..];
        while !matches!(rest, b"--" | b"--\r\n") {
            let end = finder.find(rest).ok_or(QuoteError::Form("it has no closing boundary"))?;
            let part = rest[..end].strip_prefix(b"\r\n").and_then(|it| it.strip_suffix(b"\r\n"));
            let part = part.ok_or(QuoteError::Form("a boundary is not on a line of its own"))?;
            if parts.len() == limits::FORM_PARTS {
                return Err(QuoteError::Form("it has more than 512 parts"));
            }
            parts.push(Part::parse(part).ok_or(QuoteError::Form(
                "a part needs `Content-Disposition: form-data` with one plain, quoted `name`, \
                 and no encoding",
            ))?);
            rest = &rest[end + delimiter.len()..];
        }
        Ok(Self { boundary, parts })
    }

    /// The `Content-Type` under which a backend reads these very parts.
    pub fn content_type(&self) -> String {
        let quote = if word(self.boundary.as_bytes(), b"-_").is_some() { "" } else { "\"" };
        format!("multipart/form-data; boundary={quote}{}{quote}", self.boundary)
    }
}

impl<'a> Part<'a> {
    /// The field that it belongs to: `image` for `image[]`, and `svg` for `svg[model]`.
    pub fn field(&self) -> &'a str {
        self.name.split('[').next().unwrap_or_default()
    }

    /// Whether every parser takes it for a field, and reads the same text in it. Some make a file
    /// of any other type, and some decode by the charset.
    pub(crate) fn is_text(&self) -> bool {
        let label = self.content_type.unwrap_or("text/plain").to_ascii_lowercase();
        let label = label.replace([' ', '"'], "");
        let (media, charset) = label.split_once(";charset=").unwrap_or((&label, "utf-8"));
        let is_plain =
            media == "text/plain" || (media == "application/json" && !self.content.contains(&b'"'));
        let is_utf_8 = charset == "utf-8"
            || (matches!(charset, "us-ascii" | "iso-8859-1") && self.content.is_ascii());
        self.file_name.is_none() && is_plain && is_utf_8
    }

    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let end = memmem::find(&bytes[..bytes.len().min(PART_HEAD_BYTES)], b"\r\n\r\n")?;
        let (mut disposition, mut content_type) = (None, None);
        for line in bytes[..end + 2].split_inclusive(|byte| *byte == b'\n') {
            let line = line.strip_suffix(b"\r\n").filter(|line| !line.contains(&b'\r'))?;
            let (name, value) = line.split_at(memchr::memchr(b':', line)?);
            let value = value[1..].trim_ascii();
            let is_understood = match &*word(name, b"-")?.to_ascii_lowercase() {
                "content-disposition" => disposition.replace(value).is_none(),
                "content-type" => content_type.replace(str::from_utf8(value).ok()?).is_none(),
                "content-transfer-encoding" => {
                    matches!(&*value.to_ascii_lowercase(), b"binary" | b"8bit" | b"7bit")
                }
                _ => true,
            };
            is_understood.then_some(())?;
        }
        let (name, file_name) = names(disposition?)?;
        Some(Self { name, file_name, content_type, content: &bytes[end + 4..] })
    }
}

/// The field's name and the file's, from a `Content-Disposition`.
fn names(disposition: &[u8]) -> Option<(&str, Option<&[u8]>)> {
    let mut rest = disposition.strip_prefix(b"form-data")?;
    let (mut name, mut file_name, mut encoded_name) = (None, None, None);
    while !rest.is_empty() {
        let parameter = rest.strip_prefix(b";")?.trim_ascii_start();
        let (key, after) = parameter.split_at(memchr::memchr(b'=', parameter)?);
        let value;
        (value, rest) = match &after[1..] {
            [b'"', quoted @ ..] => {
                let (value, rest) = quoted.split_at(memchr::memchr(b'"', quoted)?);
                (value, &rest[1..])
            }
            bare => bare.split_at(memchr::memchr(b';', bare).unwrap_or(bare.len())),
        };
        // Parsers disagree on `\"`, and some look for `name=` without regard to quotes.
        let hides_a_name = memmem::find(&value.to_ascii_lowercase(), b"name=").is_some();
        let is_understood = match key {
            _ if value.ends_with(b"\\") || hides_a_name => false,
            b"name" => name.replace(word(value, b"_-.[]")?).is_none(),
            b"filename" => file_name.replace(value).is_none(),
            b"filename*" => encoded_name.replace(value).is_none(),
            _ => false,
        };
        is_understood.then_some(())?;
    }
    Some((name?, file_name.or(encoded_name)))
}

/// `bytes`, if it has only letters, digits and these `marks`, and is not empty.
fn word<'a>(bytes: &'a [u8], marks: &[u8]) -> Option<&'a str> {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || marks.contains(byte);
    str::from_utf8(bytes).ok().filter(|_| !bytes.is_empty() && bytes.iter().all(is_plain))
}
