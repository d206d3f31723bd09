//! One spelling for a `multipart/form-data` body, whichever library wrote it (P2).
//!
//! A boundary tells one library from another, and a file's name may say whose the file is.

use http::HeaderValue;
use quietmeter_meter::form::Part;
use sha2::{Digest, Sha256};

/// Servers tell a file's format by its extension or by its type, for which libraries differ. An
/// extension stands for the first type that it has here.
const FORMATS: [(&str, &str); 15] = [
    ("aac", "audio/aac"),
    ("flac", "audio/flac"),
    ("gif", "image/gif"),
    ("jpeg", "image/jpeg"),
    ("jpg", "image/jpeg"),
    ("m4a", "audio/mp4"),
    ("mp3", "audio/mpeg"),
    ("mp4", "video/mp4"),
    ("ogg", "audio/ogg"),
    ("opus", "audio/ogg"),
    ("png", "image/png"),
    ("wav", "audio/wav"),
    ("webm", "audio/webm"),
    ("webm", "video/webm"),
    ("webp", "image/webp"),
];
/// Other spellings of those types, apart from an `x-`.
const ALIASES: [(&str, &str); 5] = [
    ("audio/m4a", "audio/mp4"),
    ("audio/mp3", "audio/mpeg"),
    ("audio/vnd.wave", "audio/wav"),
    ("audio/wave", "audio/wav"),
    ("image/jpg", "image/jpeg"),
];
/// What follows a name's last dot is more of the name if it is longer.
const EXTENSION_BYTES: usize = 4;

/// The content type and the body, with the fields sorted. The items of a list keep their order.
pub(super) fn respelled(mut parts: Vec<Part>) -> (HeaderValue, Vec<u8>) {
    parts.sort_by_key(Part::field);
    write(&parts)
}

/// The content type and the body of a form of these parts.
pub fn write(parts: &[Part]) -> (HeaderValue, Vec<u8>) {
    // No part can hold a hash of itself.
    let hash = parts.iter().fold(Sha256::new(), |hash, part| hash.chain_update(part.content));
    let boundary = hex::encode(&hash.finalize()[..16]);
    let mut body = Vec::new();
    for part in parts {
        body.extend(format!("--{boundary}\r\n{}\r\n\r\n", head(part)).bytes());
        body.extend_from_slice(part.content);
        body.extend(b"\r\n");
    }
    body.extend(format!("--{boundary}--\r\n").bytes());
    let content_type = format!("multipart/form-data; boundary={boundary}");
    (content_type.try_into().expect("it is ASCII"), body)
}

/// A file goes by `file` and its extension.
fn head(part: &Part) -> String {
    let name = part.name.replace('"', "%22").replace('\r', "%0D").replace('\n', "%0A");
    let head = format!("Content-Disposition: form-data; name=\"{name}\"");
    let stated = stated_type(part);
    let Some(file_name) = part.file_name else {
        // Some libraries state the type that a field has anyway.
        let stated = stated.filter(|it| it != "text/plain");
        return head + &stated.map(|it| format!("\r\nContent-Type: {it}")).unwrap_or_default();
    };
    let file_name = String::from_utf8_lossy(file_name).to_ascii_lowercase();
    let is_extension = |it: &&str| {
        (1..=EXTENSION_BYTES).contains(&it.len()) && it.bytes().all(|b| b.is_ascii_alphanumeric())
    };
    let extension = file_name.rsplit_once('.').map(|(_, end)| end).filter(is_extension);
    let stated = stated.unwrap_or_else(|| "application/octet-stream".into());
    let usual = stated.replace("/x-", "/");
    let usual = ALIASES.iter().find(|(alias, _)| *alias == usual).map_or(&*usual, |(_, it)| it);
    let format = FORMATS.iter().find(|(known, _)| Some(*known) == extension);
    let format = format.or_else(|| FORMATS.iter().find(|(_, known)| *known == usual));
    let media_type = format.map_or(&*stated, |(_, media_type)| media_type);
    let extension = extension.or(format.map(|(extension, _)| *extension));
    let extension = extension.map(|it| format!(".{it}")).unwrap_or_default();
    format!("{head}; filename=\"file{extension}\"\r\nContent-Type: {media_type}")
}

/// Its type in lower case, if that is well formed (RFC 6838). The parameters may hold anything.
fn stated_type(part: &Part) -> Option<String> {
    let stated = part.content_type?.split(';').next()?.trim();
    let is_letter = |byte: u8| byte.is_ascii_alphanumeric() || b"!#$&-^_.+".contains(&byte);
    let is_name = |it: &str| (1..=127).contains(&it.len()) && it.bytes().all(is_letter);
    let (kind, format) = stated.split_once('/')?;
    (is_name(kind) && is_name(format)).then(|| stated.to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_keeps_its_format() {
        let sent = |file_name: Option<&str>, stated| {
            let file_name = file_name.map(str::as_bytes);
            let part = Part { name: "f", file_name, content_type: Some(stated), content: b"" };
            head(&part).split_once("\"f\"").unwrap().1.replace("\r\nContent-Type:", "")
        };
        for (name, stated, sent_name, sent_type) in [
            ("blob", "video/webm;codecs=vp8,opus", "file.webm", "video/webm"),
            ("blob", "audio/x-m4a", "file.m4a", "audio/mp4"),
            ("blob", "audio/mp3", "file.mp3", "audio/mpeg"),
            ("blob", "audio/wave", "file.wav", "audio/wav"),
            ("blob", "Audio/X-Caf; by=ann", "file", "audio/x-caf"),
            ("ann.pdf", "application/pdf", "file.pdf", "application/pdf"),
            ("ann.wav", "application/octet-stream", "file.wav", "audio/wav"),
            ("blob", "ann's/own type", "file", "application/octet-stream"),
        ] {
            assert_eq!(sent(Some(name), stated), format!("; filename=\"{sent_name}\" {sent_type}"));
        }
        assert_eq!(sent(None, "application/json; charset=utf-8"), " application/json");
        assert_eq!(sent(None, "text/plain; charset=utf-8"), "");
    }
}
