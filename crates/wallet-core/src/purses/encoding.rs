//! A record, like the text of a page, is a version byte and then postcard. That form has no names, so any change to a type
//! in it needs a new version, and a reader for the old one.

use serde::Serialize;
use serde::de::DeserializeOwned;

const VERSION: u8 = 1;

/// Records that this release cannot go on from.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damaged {
    #[error("a record of the wallet's purses has version {0}, so it needs a later release")]
    Version(u8),
    #[error("the records of the wallet's purses are damaged")]
    Unreadable,
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(512);
    bytes.push(VERSION);
    postcard::to_extend(value, bytes).expect("it is plain data")
}

/// Bytes after the value are a page's padding.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    decode_first(bytes).map(|it| it.0)
}

/// The value, and the bytes after it.
pub(super) fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Damaged> {
    match bytes.split_first() {
        Some((&VERSION, rest)) => postcard::take_from_bytes(rest).map_err(|_| Damaged::Unreadable),
        Some((&version, _)) => Err(Damaged::Version(version)),
        None => Err(Damaged::Unreadable),
    }
}
