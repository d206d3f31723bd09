//! Where a message's body ends, and which of its bytes are content.

use memchr::memchr;

use super::Fault;

/// A chunk's size with its extensions, or one trailer.
const LINE_BYTES: usize = 1024;
const BAD_CHUNK: Fault = Fault::Malformed("the chunked encoding is broken");

/// What remains of a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body {
    /// So many more bytes. At zero, any body is done.
    Length(u64),
    UntilClose,
    ChunkSize,
    ChunkData(u64),
    ChunkEnd,
    Trailers,
}

impl Body {
    pub fn is_done(self) -> bool {
        self == Self::Length(0)
    }

    /// The connection has closed, which ends only a body without framing.
    pub fn closed(&mut self) -> Result<(), Fault> {
        if *self != Self::UntilClose {
            return Err(Fault::Closed);
        }
        *self = Self::Length(0);
        Ok(())
    }

    /// Appends the content in `input` to `data`, and shows each line of the trailers to `trailer`.
    /// Returns how much of `input` was used.
    pub fn decode(
        &mut self,
        input: &[u8],
        data: &mut Vec<u8>,
        mut trailer: impl FnMut(&[u8]),
    ) -> Result<usize, Fault> {
        let mut rest = input;
        while !rest.is_empty() && !self.is_done() {
            let mut content = |most: u64| {
                let taken;
                (taken, rest) = rest.split_at(most.min(rest.len() as u64) as usize);
                data.extend_from_slice(taken);
                most - taken.len() as u64
            };
            *self = match *self {
                Self::Length(left) => Self::Length(content(left)),
                Self::UntilClose => {
                    content(u64::MAX);
                    Self::UntilClose
                }
                Self::ChunkData(left) => match content(left) {
                    0 => Self::ChunkEnd,
                    left => Self::ChunkData(left),
                },
                framing => match take_line(&mut rest)? {
                    Some(line) if framing == Self::Trailers && line != b"\r\n" => {
                        trailer(line);
                        framing
                    }
                    Some(line) => framing.after(line)?,
                    None => break,
                },
            };
        }
        Ok(input.len() - rest.len())
    }

    fn after(self, line: &[u8]) -> Result<Self, Fault> {
        match (self, line) {
            (Self::ChunkEnd, b"\r\n") => Ok(Self::ChunkSize),
            (Self::Trailers, b"\r\n") => Ok(Self::Length(0)),
            (Self::ChunkSize, [first, ..]) if first.is_ascii_hexdigit() => {
                match httparse::parse_chunk_size(line) {
                    Ok(httparse::Status::Complete((_, 0))) => Ok(Self::Trailers),
                    Ok(httparse::Status::Complete((_, size))) => Ok(Self::ChunkData(size)),
                    _ => Err(BAD_CHUNK),
                }
            }
            _ => Err(BAD_CHUNK),
        }
    }
}

/// A lone CR or LF is refused: a balancer in front of us might end the line elsewhere.
fn take_line<'a>(rest: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Fault> {
    let Some(end) = memchr(b'\n', &rest[..rest.len().min(LINE_BYTES)]) else {
        return if rest.len() < LINE_BYTES { Ok(None) } else { Err(BAD_CHUNK) };
    };
    let line;
    (line, *rest) = rest.split_at(end + 1);
    match memchr(b'\r', line) {
        Some(at) if at + 1 == end => Ok(Some(line)),
        _ => Err(BAD_CHUNK),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// The content and the bytes left over, when `wire` arrives in pieces of `step` bytes.
    fn decode(wire: &[u8], step: usize) -> Result<(Vec<u8>, Vec<u8>, bool), Fault> {
        let (mut body, mut data, mut unread) = (Body::ChunkSize, Vec::new(), Vec::new());
        for piece in wire.chunks(step) {
            unread.extend_from_slice(piece);
            unread.drain(..body.decode(&unread, &mut data, |_| ())?);
        }
        Ok((data, unread, body.is_done()))
    }

    #[test]
    fn framing_that_parsers_disagree_on_is_refused() {
        for wire in [
            "1\nx\r\n0\r\n\r\n",
            "1\r\nx\n0\r\n\r\n",
            "1\r\nxy\r\n0\r\n\r\n",
            "1;a\nb\r\nx\r\n0\r\n\r\n",
            "1;a\rb\r\nx\r\n0\r\n\r\n",
            "\r\n\r\n",
            "+1\r\nx\r\n0\r\n\r\n",
            "0x1\r\nx\r\n0\r\n\r\n",
            "10000000000000001\r\nx\r\n0\r\n\r\n",
            "0\r\n\n",
            &format!("1;{}\r\n", "a".repeat(LINE_BYTES)),
        ] {
            assert_eq!(decode(wire.as_bytes(), 1), Err(BAD_CHUNK), "{wire:?}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn chunks_decode_however_they_are_split(
            chunks in vec(vec(any::<u8>(), 1..40), 0..6),
            step in 1..50usize,
        ) {
            let mut wire = Vec::new();
            for chunk in &chunks {
                wire.extend([format!("{:X};a=b\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
            }
            wire.extend(b"0\r\nsome: trailer\r\n\r\nNEXT");
            prop_assert_eq!(decode(&wire, step), Ok((chunks.concat(), b"NEXT".to_vec(), true)));
        }

        #[test]
        fn any_bytes_get_one_reading(wire in "(\r\n|[012a;\r\n]){0,30}", step in 1..9usize) {
            prop_assert_eq!(decode(wire.as_bytes(), step), decode(wire.as_bytes(), 99));
        }
    }
}
