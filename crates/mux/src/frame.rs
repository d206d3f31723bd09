//! Frames: nine bytes of header, and a payload.

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RESET: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH: u8 = 5;
pub const PING: u8 = 6;
pub const GO_AWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;
pub const PRIORITY: u8 = 0x20;

pub const TABLE_SIZE: u16 = 1;
pub const ENABLE_PUSH: u16 = 2;
pub const MAX_STREAMS: u16 = 3;
pub const INITIAL_WINDOW: u16 = 4;
pub const MAX_FIELDS: u16 = 6;

/// Also the mask for the 31 bits that a stream's id or a window has.
pub const LAST_ID: u32 = i32::MAX as u32;

/// Why a stream or a connection is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    FrameSize = 6,
    Refused = 7,
    Cancel = 8,
    Compression = 9,
    Excess = 11,
}

/// How many more bytes the start of a frame needs, or its header if that is not whole.
pub fn lacking(start: &[u8]) -> usize {
    HEADER_BYTES + start.first_chunk().map_or(0, length) - start.len()
}

fn length(&[high, middle, low, ..]: &[u8; HEADER_BYTES]) -> usize {
    u32::from_be_bytes([0, high, middle, low]) as usize
}

pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes the first frame off `bytes`, if all of it is there.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>, Code> {
        let Some((header @ &[_, _, _, kind, flags, id @ ..], rest)) =
            bytes.split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let length = length(header);
        if length > crate::limits::FRAME_BYTES {
            return Err(Code::FrameSize);
        }
        Ok(rest.split_at_checked(length).map(|(payload, rest)| {
            *bytes = rest;
            Self { kind, flags, stream: u32::from_be_bytes(id) & LAST_ID, payload }
        }))
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of `DATA` or `HEADERS`, without its padding and priority.
    pub fn content(&self) -> Result<&'a [u8], Code> {
        let padding = if self.has(PADDED) { self.payload.first().copied() } else { Some(0) };
        let priority = if self.kind == HEADERS && self.has(PRIORITY) { 5 } else { 0 };
        let end = padding.and_then(|padding| self.payload.len().checked_sub(padding.into()));
        let start = usize::from(self.has(PADDED)) + priority;
        end.and_then(|end| self.payload.get(start..end)).ok_or(Code::Protocol)
    }

    /// The payload of `RESET` or `WINDOW_UPDATE`.
    pub fn number(&self) -> Result<u32, Code> {
        self.payload.try_into().map(u32::from_be_bytes).map_err(|_| Code::FrameSize)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        let [_, high, middle, low] = (self.payload.len() as u32).to_be_bytes();
        let [a, b, c, d] = self.stream.to_be_bytes();
        out.reserve(HEADER_BYTES + self.payload.len());
        out.extend_from_slice(&[high, middle, low, self.kind, self.flags, a, b, c, d]);
        out.extend_from_slice(self.payload);
    }
}
