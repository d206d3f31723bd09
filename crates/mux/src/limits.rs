//! Every fixed limit of a connection.

use std::time::Duration;

/// A frame's payload, each way. It is the least that HTTP/2 allows, so no peer can ask for less.
pub const FRAME_BYTES: usize = 16 << 10;
/// The fields of a head or of trailers, with 32 more for each, as HPACK counts them.
pub const FIELDS_BYTES: usize = 20 << 10;
/// HPACK's table of fields that the peer has sent before.
pub const TABLE_BYTES: usize = 4096;
/// A server asks for no table, since one byte can name 4 KiB of it. This much may be read from it by
/// requests that left before the client knew.
pub const RECALLED_BYTES: usize = 512 << 10;
/// Each window before any setting changes it.
pub const FIRST_WINDOW: i64 = 65_535;
pub const WIDEST_WINDOW: i64 = i32::MAX as i64;
/// How often a peer may change the window of all its streams.
pub const WINDOW_CHANGES: u32 = 64;
/// What a stream may send at first after a refusal. With its head, it fits one packet.
pub const NARROW_WINDOW: u32 = 1 << 10;
/// Each takes two of the client's [`WINDOW_CHANGES`].
pub const NARROWINGS: u32 = WINDOW_CHANGES / 4;
/// What a client assumes until the server has said how many streams it takes.
pub const FIRST_STREAMS: u32 = 100;

/// A stream with more than a frame to send waits while so many bytes are unwritten,
pub const BULK_QUEUE_BYTES: usize = 64 << 10;
/// so that the others, which wait only from here, do not queue behind it.
pub const QUEUE_BYTES: usize = 256 << 10;
/// That much more is let in for each open stream. It is some 12 ms of a chat, so the pieces that a
/// server's threads make at one moment fit, however many streams share the connection.
pub const QUEUE_BYTES_PER_STREAM: usize = 128;
/// Streams that wait for the queue are woken a queueful at a time, and so often if those send nothing.
pub const UNBLOCKING_GAP: Duration = Duration::from_millis(1);
/// Of those with more than a frame to send, so many are woken at a time.
pub const BULK_STREAMS_AT_ONCE: usize = 2 * BULK_QUEUE_BYTES / FRAME_BYTES;
/// A queue that the socket takes longer than this to accept is late.
pub const PROMPT_WRITE: Duration = Duration::from_millis(6);
/// For so long after a long reply was written, a queue in the network is put down to it.
pub const BULK_QUEUED_TIME: Duration = Duration::from_millis(250);
/// So many streams that wait for the queue are too many for the line, whatever they send.
pub const CROWD_STREAMS: usize = 32;
/// A connection with so many streams keeps its buffer between writes.
pub const BUSY_STREAMS: usize = 512;
/// A stream that is read in small pieces keeps a buffer of this size, which holds a few events.
pub const KEPT_DATA_BYTES: usize = 1 << 10;
/// With so many, a connection's streams have left the cache between their frames.
pub const PREFETCHED_STREAMS: usize = 32;
/// So many frames' streams are looked up before any is touched.
pub const FOUND_TOGETHER: usize = 16;
/// So much of a tap is fetched ahead of its frame, so it should begin with what that touches.
pub const TAP_BYTES: usize = 512;
/// Only a peer that asks for answers and reads none can get this far. It is cut off.
pub const OVERFLOW_BYTES: usize = 8 << 20;
/// Anyone can connect to a server, so there it is the queue, and room for a head on each open stream.
pub const SERVER_OVERFLOW_BYTES: usize = QUEUE_BYTES + 2 * READ_BYTES;
pub const HEAD_ROOM_BYTES: usize = 1 << 10;
/// Answers to pings and settings that wait to be written, however many streams are open.
pub const UNWRITTEN_ANSWERS: usize = 8192;
/// So much is worth a write without waiting for more.
pub const WORTH_WRITING: usize = 16 << 10;
/// Read in one go.
pub const READ_BYTES: usize = 64 << 10;
/// A server that says nothing for so long to a peer that pings has been held up, since a relay pings
/// twice a second. Callers may have left meanwhile.
pub const LONG_SILENCE: Duration = Duration::from_millis(1250);
/// How often a connection that may not read asks again.
pub const ROOM_POLL: Duration = Duration::from_millis(20);
/// For the last bytes to leave, and for the peer to close its end. A server that ends in good order
/// waits for as long as it bears a silence.
pub const LINGER: Duration = Duration::from_secs(2);
/// A sender with a backlog fills its frames to at least this.
pub const BULK_FRAME_BYTES: u32 = 8 << 10;
/// So many of a stream's first spliced pieces are written by the task that read them.
pub const PROMPT_PIECES: u8 = 1;
/// So is whatever makes a queue longer than this. No driver counts what waits for the sweep, so a
/// server must allow twice as much for each connection.
pub const SWEPT_BYTES: usize = 4 << 10;
/// A connection whose data is spliced reads so many times before other tasks get a turn.
pub const SPLICED_READS: usize = 16;
/// The sweep fetches the state of so many connections at a time.
pub const SWEPT_AT_ONCE: usize = 16;
/// A line that is longer than this wakes another writer.
pub const SWEPT_BY_ONE: usize = 256;
