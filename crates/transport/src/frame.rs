//! A frame is a little-endian `u32` length and that many bytes of postcard.

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::limits::REVOKED_BYTES;
use crate::{Error, Revocation};

const HEADER: usize = 4;

/// A header alone, with a length that no limit allows.
pub const HEARTBEAT: [u8; HEADER] = [0xff; HEADER];

/// Likewise. The frame after it is the link's own, and holds revocations.
const REVOCATIONS: [u8; HEADER] = [0xfe, 0xff, 0xff, 0xff];

/// What a link carries besides heartbeats.
pub enum Frame<T> {
    Message(T),
    Revocations(Vec<Revocation>),
}

/// Appends revocations, for a peer that is known to read them.
pub fn encode_revocations(list: &[Revocation], out: &mut Vec<u8>) {
    out.extend_from_slice(&REVOCATIONS);
    encode(&list, REVOKED_BYTES, out).expect("a list is kept within its limit");
}

/// Appends one frame. On error `out` is as it was.
pub fn encode<T: Serialize>(message: &T, limit: usize, out: &mut Vec<u8>) -> Result<(), Error> {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER]);
    let written = postcard::to_io(message, &mut *out).map(drop);
    let bytes = out.len() - start - HEADER;
    match (written, u32::try_from(bytes)) {
        (Ok(()), Ok(length)) if bytes <= limit => {
            out[start..start + HEADER].copy_from_slice(&length.to_le_bytes());
            Ok(())
        }
        (written, _) => {
            out.truncate(start);
            written?;
            Err(Error::TooLarge { bytes, limit })
        }
    }
}

/// Takes one message off `input`, if a whole one is there. A frame over the limit is refused from
/// its header, before any of its body is buffered.
pub fn decode<T: DeserializeOwned>(
    input: &mut BytesMut,
    limit: usize,
) -> Result<Option<Frame<T>>, Error> {
    while input.starts_with(&HEARTBEAT) {
        input.advance(HEADER);
    }
    Ok(match input.starts_with(&REVOCATIONS) {
        true => take(input, HEADER, REVOKED_BYTES)?.map(Frame::Revocations),
        false => take(input, 0, limit)?.map(Frame::Message),
    })
}

/// Takes the frame that begins at `start`, with what is before it.
fn take<T: DeserializeOwned>(
    input: &mut BytesMut,
    start: usize,
    limit: usize,
) -> Result<Option<T>, Error> {
    let Some((header, rest)) = input[start..].split_first_chunk() else { return Ok(None) };
    let bytes = u32::from_le_bytes(*header) as usize;
    if bytes > limit {
        return Err(Error::TooLarge { bytes, limit });
    }
    let Some(body) = rest.get(..bytes) else { return Ok(None) };
    let (message, unread) = postcard::take_from_bytes(body)?;
    if !unread.is_empty() {
        return Err(postcard::Error::DeserializeBadEncoding.into());
    }
    input.advance(start + HEADER + bytes);
    Ok(Some(message))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn messages_survive_any_split(messages: Vec<(Vec<u8>, bool)>, chunk in 1..64usize) {
            let mut wire = Vec::new();
            for message in &messages {
                encode(message, 1024, &mut wire).unwrap();
                wire.extend(message.1.then_some(HEARTBEAT).into_iter().flatten());
            }
            let mut input = BytesMut::new();
            let mut decoded: Vec<(Vec<u8>, bool)> = Vec::new();
            for piece in wire.chunks(chunk) {
                input.extend_from_slice(piece);
                while let Some(Frame::Message(message)) = decode(&mut input, 1024).unwrap() {
                    decoded.push(message);
                }
            }
            prop_assert_eq!(decoded, messages);
            prop_assert!(input.is_empty());
        }

        #[test]
        fn junk_never_makes_a_reader_wait_past_the_limit(length in 0..64u32, junk: Vec<u8>) {
            let mut input = BytesMut::from_iter(length.to_le_bytes().iter().chain(&junk));
            if let Ok(None) = decode::<Vec<String>>(&mut input, 32) {
                prop_assert!(input.len() < HEADER + 32);
            }
        }
    }
}
