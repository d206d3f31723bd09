//! One spelling for a `multipart/form-data` body, whichever library wrote it (P2).
//!
//! A boundary tells one library from another, and a file's name may say whose the file is.

use http::HeaderValue;
use quietmeter_meter::form::Part;
use sha2::{Digest, Sha256};

/// Servers tell a file's format by its extension or by its type, for which libraries differ.
const FORMATS: [(&str, &str); 14] = [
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
    ("webp", "image/webp"),
];
/// What follows a name's last dot is more of the name if it is longer.
const EXTENSION_BYTES: usize = 4;

/// The content type and the body, with the fields sorted. The items of a list keep their order.
pub(super) fn respelled(mut parts: Vec<Part>) -> (HeaderValue, Vec<u8>) {
    parts.sort_by_key(Part::field);
    write(&parts)
}

/// The content type and the body of a form of these parts.
pub(crate) fn write(parts: &[Part]) -> (HeaderValue, Vec<u8>) {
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
    let Some(file_name) = part.file_name else { return head };
    let file_name = String::from_utf8_lossy(file_name).to_ascii_lowercase();
    let is_extension = |it: &&str| {
        (1..=EXTENSION_BYTES).contains(&it.len()) && it.bytes().all(|b| b.is_ascii_alphanumeric())
    };
    let extension = file_name.rsplit_once('.').map(|(_, end)| end).filter(is_extension);
    let stated = part.content_type.and_then(|it| it.split(';').next()).unwrap_or_default();
    let stated = stated.trim().to_ascii_lowercase().replace("/x-", "/");
    let format = FORMATS.iter().find(|(known, _)| Some(*known) == extension);
    let format = format.or_else(|| FORMATS.iter().find(|(_, known)| *known == stated));
    let media_type = format.map_or("application/octet-stream", |(_, media_type)| media_type);
    let extension = extension.or(format.map(|(extension, _)| *extension));
    let extension = extension.map(|it| format!(".{it}")).unwrap_or_default();
    format!("{head}; filename=\"file{extension}\"\r\nContent-Type: {media_type}")
}
