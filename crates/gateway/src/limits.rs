//! Every limit of the gateway. `docs/gateway.md` states them for operators.

use std::ops::Range;
use std::time::Duration;

/// The request line and headers of a request, or the head of the backend's reply.
pub const HEAD_BYTES: usize = 16 << 10;
pub const HEADERS: usize = 96;
pub const BODY_BYTES: usize = 32 << 20;
/// All request bodies in memory at once, apart from the first [`SMALL_BODY_BYTES`] of each.
pub const BODIES_BYTES: usize = 1 << 30;
/// A larger body is hashed and priced off the I/O threads.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
/// A larger sealed request is opened off the I/O threads.
pub const SMALL_SEALED_BYTES: usize = 512 << 10;
/// The most of one reply that waits, sealed, for its relay to take it.
pub const SEALED_PIECE_BYTES: usize = 64 << 10;
/// Requests at once on one HTTP/2 connection,
pub const STREAMS: u32 = 16_384;
/// how much of one's body may be on its way,
pub const STREAM_WINDOW: u32 = 1 << 20;
/// and how much of their replies one write carries.
pub const GATHERED_FRAME_BYTES: usize = 256 << 10;
/// A reply that has to be read whole to find its usage.
pub const REPLY_BYTES: usize = 128 << 20;
/// A reply with a fixed price passes through piece by piece unless it is known to be this short.
pub const SHORT_REPLY_BYTES: u64 = 1 << 20;

/// For a TLS handshake, and for a request's head from its first byte.
pub const HEAD_TIME: Duration = Duration::from_secs(10);
pub const BODY_TIME: Duration = Duration::from_secs(120);
/// Between requests. Longer than the 60 s after which balancers usually close their end.
pub const IDLE_TIME: Duration = Duration::from_secs(75);
/// A connection that has been idle for less is never closed to make room.
pub const SAFE_IDLE_TIME: Duration = Duration::from_secs(1);
/// A peer that takes no bytes for this long is gone.
pub const WRITE_TIME: Duration = Duration::from_secs(60);
/// How long a refused caller may go on sending before the connection closes under it. One past the
/// limit of connections has as long to begin its request.
pub const LINGER_TIME: Duration = Duration::from_secs(2);
pub const CONNECT_TIME: Duration = Duration::from_secs(10);
/// The backend's longest silence, which is also how long the official SDKs wait.
pub const BACKEND_TIME: Duration = Duration::from_secs(600);
/// Model servers close idle connections after 5 s, and a request that crosses the close is lost.
pub const POOLED_TIME: Duration = Duration::from_secs(3);
/// After a shutdown begins, for a request that was already on its way.
pub const LAST_REQUEST_TIME: Duration = Duration::from_millis(250);
/// After a shutdown begins, for running calls. The store refunds any that are left in full.
pub const DRAIN_TIME: Duration = Duration::from_secs(600);
/// After the last call, for settlements that no majority has acknowledged.
pub const LAST_SETTLEMENTS_TIME: Duration = Duration::from_secs(5);

/// Callers' connections, if the limit on open files allows two descriptors for each.
pub const CONNECTIONS: usize = 200_000;
/// Once only one place in so many is free, each new connection closes an idle one.
pub const CROWDED_SHARE: usize = 8;
/// Connections past the limit that are kept just long enough to be told so.
pub const SHED_CONNECTIONS: usize = 128;
/// Descriptors left for the store, the ledger and the process itself.
pub const SPARE_DESCRIPTORS: usize = 1024;
/// Idle connections to the backend, on each thread.
pub const POOLED_CONNECTIONS: usize = 1024;

/// How often the ledger is asked whether the sealing keys have turned.
pub const KEY_POLL: Duration = Duration::from_secs(1);
/// How long a spend waits for a root or an epoch that this gateway is about to learn of.
pub const NEWS_TIME: Duration = Duration::from_millis(500);
/// How often the gateway looks whether fewer I/O threads could take its requests,
pub const NARROWING_PERIOD: Duration = Duration::from_millis(500);
/// each working for this share of the time.
pub const THREAD_SHARE: Range<f64> = 0.45..0.6;
/// All of them take requests once one has worked this long without a pause,
pub const STRAINED_AFTER: Duration = Duration::from_millis(8);
/// or runs this many calls. A stream cannot change threads, and its cost comes later.
pub const STRAINING_CALLS: usize = 512;
/// Reads a second from which an I/O thread counts as busy.
pub const BUSY_READS: u32 = 4000;
/// How often a busy I/O thread polls its sockets, if it has run out of work.
pub const POLL_GAP: Duration = Duration::from_millis(1);
/// How long a busy I/O thread lets a stream's events gather. Text still moves 20 times a second.
pub const GATHER_TIME: Duration = Duration::from_millis(50);
/// So much of a stream is worth a write of its own.
pub const GATHERED_BYTES: usize = 16 << 10;
/// TLS handshakes that an I/O thread begins before it turns to its running calls again.
pub const HANDSHAKES_IN_A_ROW: usize = 16;
/// A connection whose handshake has not begun by then is better off at another gateway.
pub const HANDSHAKE_QUEUE_TIME: Duration = Duration::from_millis(250);
/// New spends are refused while an I/O thread has this much work waiting.
pub const BACKLOG: Duration = Duration::from_millis(25);
/// That is looked for only after this many reads without a pause,
pub const READS_IN_A_ROW: u32 = 256;
/// and this long without one. What a short stall leaves behind is better served late than refused.
pub const CATCHING_UP_TIME: Duration = Duration::from_millis(250);
/// Refund tickets in one batch of signatures.
pub const SIGNED_TOGETHER: usize = 64;
/// How long a ticket that follows its reply may wait for others to share a batch.
pub const SIGNED_WITHIN: Duration = Duration::from_millis(4);

/// Proofs in one batch.
pub const BATCH: usize = 128;
/// What a busy gateway allows a batch, from the arrival of its first proof to its verdicts.
pub const VERIFIED_WITHIN: Duration = Duration::from_micros(7500);
/// Proofs that wait to be verified, for each verifier thread.
pub const QUEUED_PROOFS: usize = 8 * BATCH;
/// Once the oldest of them has waited this long, a new one is better off at another gateway.
pub const QUEUE_TIME: Duration = Duration::from_millis(250);

/// Unpaid requests that wait for the store or the ledger, so that they cannot crowd out paid ones.
pub const UNPAID_IN_FLIGHT: usize = 1024;
/// Those of them that are look-ups of more than two epochs, which may wait longer (S6).
pub const WIDE_IN_FLIGHT: usize = UNPAID_IN_FLIGHT / 2;
/// The epochs that such look-ups span, each second, and the most that one of them counts as.
pub const LOOK_UP_EPOCHS: u32 = 20_000;
pub const WIDEST_LOOK_UP: u32 = 400;
/// Requests to the backend on free routes, each second.
pub const FREE_CALLS: u32 = 200;
/// Tiles kept in memory, at 10 KiB each.
pub const CACHED_TILES: usize = 4096;
