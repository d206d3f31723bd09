//! Every limit of the gateway. `docs/spec/gateway.md` states them for operators.

use std::ops::Range;
use std::time::Duration;

pub use quietmeter_protocol::limits::{
    BACKEND_TIME, BODY_BYTES, HEAD_BYTES, HEADERS, RPC_REPLY_BYTES,
};

/// A larger body is hashed and priced off the I/O threads.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
/// No request of the least padded size is longer, and all others are.
pub const LEAST_SEALED_BYTES: usize = 8 << 10;
/// A larger sealed request is opened off the I/O threads.
pub const SMALL_SEALED_BYTES: usize = 512 << 10;
/// So many sealed requests are opened without waiting for their round to end. They fill a row of the
/// arithmetic, and leave little to do at the end, when all wait.
pub const OPENED_TOGETHER: usize = 8;
/// The rest are opened this long before the end, since an I/O thread's timers are that late.
pub const OPENED_AHEAD: Duration = Duration::from_millis(1);
/// Sealed requests that wait to be opened, on each thread. More are refused outside their seals.
pub const QUEUED_SEALS: usize = 4096;
/// How long a large request waits for room, or for a thread to open or price it.
pub const HEAVY_WAIT: Duration = Duration::from_secs(20);
/// Large requests have room in one part in so many of the budget, however full that is.
pub const LEAST_UPLOADS_SHARE: usize = 16;
/// One keeps its room while it comes fast enough to fill that in this time, and falls no further behind than this.
pub const FILLING_TIME: Duration = Duration::from_secs(8);
pub const UPLOAD_GRACE: Duration = Duration::from_secs(1);
/// New ones are refused while those that wait would take this long, unless their source has only so few waiting.
pub const UPLOAD_BACKLOG: Duration = Duration::from_millis(1250);
pub const FEW_UPLOADS: usize = 4;
/// The most of one reply that waits, sealed, for its relay to take it.
pub const SEALED_PIECE_BYTES: usize = 64 << 10;
/// What a relay or a backend is allowed on one HTTP/2 connection.
pub const MULTIPLEXING: quietmeter_mux::Settings = quietmeter_mux::Settings {
    streams: 16_384,
    window: 256 << 10,
    idle: IDLE_TIME,
    silence: WRITE_TIME,
    gather: Duration::from_millis(1),
};
/// What a backend may send there of a reply that the gateway has yet to find room for.
pub const OPENING_WINDOW: u32 = 32 << 10;
/// Chunk sizes, their extensions and trailers, beyond eight bytes for each byte of content.
pub const FRAMING_BYTES: usize = HEAD_BYTES;
/// The headers of a backend's that a caller is given. Past so many lines, those of one name are joined.
pub const RETURNED_BYTES: usize = HEAD_BYTES - (2 << 10);
pub const RETURNED_LINES: usize = HEADERS - 12;
/// A reply that has to be read whole to find its usage.
pub const REPLY_BYTES: usize = 128 << 20;
/// A reply with a fixed price passes through piece by piece unless it is known to be this short.
pub const SHORT_REPLY_BYTES: usize = 1 << 20;

/// For a TLS handshake, and for a request's head from its first byte.
pub const HEAD_TIME: Duration = Duration::from_secs(10);
pub const BODY_TIME: Duration = quietmeter_protocol::limits::ARRIVAL_TIME;
/// Between requests. Longer than the 60 s after which balancers usually close their end.
pub const IDLE_TIME: Duration = Duration::from_secs(75);
/// A peer that takes no bytes for this long is gone.
pub const WRITE_TIME: Duration = Duration::from_secs(60);
/// A caller counts as reading each time that it has taken so much more.
pub const PROGRESS_BYTES: usize = 4 << 10;
/// What the kernel keeps of a reply that it cannot send yet.
#[cfg(target_os = "linux")]
pub const UNSENT_BYTES: u32 = 64 << 10;
/// How long a refused caller may go on sending before the connection closes under it. One past the
/// limit of connections has as long to begin its request.
pub const LINGER_TIME: Duration = Duration::from_secs(2);
pub const CONNECT_TIME: Duration = Duration::from_secs(10);
/// How long an HTTP/2 backend that has begun an error may leave the rest of its request untaken.
pub const REFUSED_UPLOAD_TIME: Duration = Duration::from_secs(10);
/// For one server of a pool to take a connection, when another could.
pub const FAIL_OVER_TIME: Duration = Duration::from_secs(2);
/// Gunicorn closes idle connections after 2 s, and model servers after 5.
pub const POOLED_TIME: Duration = Duration::from_millis(1500);
/// How long a request is kept in case its backend turns it away unread.
pub const CROSSING_TIME: Duration = Duration::from_secs(1);
/// How long a body waits for the `100 Continue` of a server that has sent one before.
pub const INVITATION_TIME: Duration = Duration::from_secs(3);
/// Health checks until a server that has ignored `Expect` is asked again.
pub const CHECKS_WITHOUT_INVITATION: u32 = 300;
/// How long a whole reply waits for its backend to take more of the request.
pub const ANSWERED_UPLOAD_TIME: Duration = Duration::from_secs(1);
/// One whose body is no longer than this is kept until its reply begins.
pub const KEPT_BODY_BYTES: usize = 16 << 10;
/// A request with more than this in its target and headers shares no connection to a backend.
pub const SHARED_HEAD_BYTES: usize = 2 << 10;
/// A session on a WebSocket: how long it lasts, and how long its last responses have to report.
pub const SESSION_TIME: Duration = Duration::from_secs(3600);
pub const LAST_REPORTS_TIME: Duration = Duration::from_secs(10);
/// What its connection to the backend is counted as, and what it holds of messages that must wait.
pub const SOCKET_BYTES: usize = 32 << 10;
pub const SOCKET_WAITING_BYTES: usize = 256 << 10;
/// Requests that wait for it, and how long one of the app's does.
pub const SOCKET_LETTERS: usize = 16;
pub const SOCKET_ASKING_TIME: Duration = Duration::from_secs(3);
/// How often each backend's health is checked, and how long that may take.
pub const CHECK_PERIOD: Duration = Duration::from_secs(2);
pub const CHECK_TIME: Duration = Duration::from_secs(5);
/// A backend that fails so many calls in a row is passed over until its next check.
pub const FAILURES_IN_A_ROW: usize = 5;
/// How long a reply is read for its usage after its caller has left.
pub const READ_ON_TIME: Duration = Duration::from_secs(3600);
/// A stream is behind its backend if one read brings this much once its caller has left.
pub const BACKLOG_SIGN_BYTES: usize = 8 << 10;
/// It is then metered for so many more bytes at most, or until it has waited this long for them in all.
pub const BACKLOG_BYTES: usize = 32 << 20;
pub const BACKLOG_WAIT: Duration = Duration::from_millis(200);
/// A reply at one price that is no event stream is charged once it has been arriving for so long.
pub const DOWNLOAD_TIME: Duration = Duration::from_secs(3600);
/// A caller that takes no piece of a reply for so long stands still. So much more is then read on to the disk.
pub const STANDSTILL_TIME: Duration = Duration::from_secs(5);
pub const SPILL_BYTES: usize = 128 << 20;
/// All spills take so many times the gateway's memory at most, and so do rows' files. So many whole replies are moved there at once.
pub const SPILL_ROOM_FACTOR: usize = 4;
pub const SPILLING_REPLIES: usize = 2;
/// One is worth that from this size on.
pub const LONG_BODY_BYTES: usize = 128 << 10;
/// So many replies are read ahead at once.
pub const SPILLING_BLOCKS: usize = 16;
/// How often a disk that has taken no more is tried again.
pub const SPILL_RETRY_TIME: Duration = Duration::from_secs(1);
/// How often a backend's silent connection is probed. A machine that has restarted resets it then.
pub const KEEPALIVE_PERIOD: Duration = Duration::from_secs(5);
/// A backend's connection counts as dead if its close is not acknowledged in this time. That is looked for so often.
pub const UNACKNOWLEDGED_TIME: Duration = Duration::from_secs(20);
pub const ACKNOWLEDGEMENT_POLL: Duration = Duration::from_millis(10);
/// How long a backend may take to end its reply after a stream's last event.
pub const AFTER_LAST_EVENT_TIME: Duration = Duration::from_secs(1);
/// For each pool's list of its models.
pub const MODEL_LIST_TIME: Duration = Duration::from_secs(5);
pub const MODEL_LIST_BYTES: usize = 4 << 20;
/// After a shutdown begins, for a request that was already on its way.
pub const LAST_REQUEST_TIME: Duration = Duration::from_millis(250);
/// After a shutdown begins, for running calls. The store refunds any that are left in full.
pub const DRAIN_TIME: Duration = Duration::from_secs(600);
/// After an answer's last byte has left. A wallet that still lacks some is heard from within 15 s.
pub const LAST_RESUMES_TIME: Duration = Duration::from_secs(20);
/// After the last call, for settlements that no majority has acknowledged.
pub const LAST_SETTLEMENTS_TIME: Duration = Duration::from_secs(5);

/// What a row keeps of its answer, and that of a free call.
pub const TAIL_BYTES: usize = 8 << 20;
pub const FREE_TAIL_BYTES: usize = 256 << 10;
/// A tail grows and shrinks by blocks of at most this, and one of events by smaller ones.
pub const TAIL_BLOCK_BYTES: usize = 16 << 10;
pub const EVENT_BLOCK_BYTES: Range<usize> = 2 << 10..8 << 10;
/// What a row is counted as, beside its headers and its tail.
pub const ROW_BYTES: usize = 1152;
pub const ROW_SHARDS: usize = 64;
/// Free calls have one part in so many of the rows' memory.
pub const FREE_ROWS_SHARE: usize = 16;
/// Paid bytes that have been sent keep one part in so many, whatever unsent ones take.
pub const SENT_BYTES_SHARE: usize = 4;
/// A paid tail is owed what it wrote in its last half minute, within these bounds. The most holds 128 KiB
/// even if one block is empty and another has just been dropped.
pub const OWED_TAIL_BYTES: Range<usize> = 16 << 10..(130 << 10) + 2 * TAIL_BLOCK_BYTES;
/// While rows are well past their memory, one without a link holds its backend back from this size on.
pub const CRAMPED_TAIL_BYTES: usize = 64 << 10;
/// Rows have so many sixteenths of the memory to themselves. What they take beyond that is the callers'.
pub const ROWS_SIXTEENTHS: usize = 4;
/// A delivered row with a tail up to this size may be packed, and is then counted as so much beside its bytes.
pub const PACKED_TAIL_BYTES: usize = 48 << 10;
pub const PACKED_ROW_BYTES: usize = 614;
/// So many blocks of one row are lowered before others get a turn. A call waits so long for that at most.
pub const LOWERED_IN_A_ROW: usize = 32;
pub const LOWERING_TIME: Duration = Duration::from_secs(10);
/// How often rows are stowed, each time in a file of their own.
pub const STOWING_PERIOD: Duration = Duration::from_millis(500);
/// A resumed answer is read in such pieces,
pub const RESUMED_PIECE_BYTES: usize = 32 << 10;
/// at most this far ahead of its caller, and its call writes at most as far ahead of that.
pub const RESUMED_WINDOW_BYTES: usize = 128 << 10;
/// How long an answer may go without word of it before it is parked: that it has left this machine, which its
/// settlement waits for, and after its end that it has arrived.
pub const HANDOVER_TIME: Duration = Duration::from_secs(5);
/// The pauses between looks at whether a caller has acknowledged all that the kernel was given.
pub const HANDOVER_POLLS: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(16);
/// How long a settlement waits for its answer to be parked.
pub const PARKING_TIME: Duration = Duration::from_secs(2);
/// How long a parked answer stays while there is room, and how much of its end is parked.
pub const PARKED_TIME: Duration = Duration::from_hours(24);
pub const PARKED_BYTES: usize = 32 << 20;
/// Its record is padded to a power of two from the first of these on, and above the second to a multiple of that.
pub const LEAST_RECORD_BYTES: usize = 4 << 10;
pub const RECORD_STEP_BYTES: usize = 1 << 20;
/// Parked answers take so many times the gateway's memory at most, so that their index takes a fortieth of it.
pub const PARKING_ROOM_FACTOR: u64 = 4;
/// Those that are being sealed take one part in so many of the memory, and so do those that wait for the disk.
pub const PARKING_MEMORY_SHARE: usize = 64;
/// For a row that its gateway does not give, so many that are first in line for it are asked before all are.
pub const LIKELY_HOSTS: usize = 3;
/// A whole answer up to this size is parked a second time, with its ticket.
pub const REWRITTEN_BYTES: usize = 64 << 10;
/// How long a disk has for a record before another is asked too, and so many bytes more each second.
pub const COPYING_TIME: Duration = Duration::from_secs(1);
pub const COPYING_PACE: usize = 1 << 20;
/// The pauses after a disk has refused a record.
pub const DISK_RESTS: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(4);
/// A disk that has taken this long over one batch is given no more until that is done.
pub const HUNG_DISK_TIME: Duration = Duration::from_secs(10);
/// How often records that lack copies are offered again, and how many of them one question names.
pub const HANDING_ON_PERIOD: Duration = Duration::from_secs(2);
pub const RECORDS_IN_A_QUESTION: usize = 2048;
/// For how long a gateway that stops goes on offering them, while none is taken.
pub const LAST_COPIES_TIME: Duration = Duration::from_secs(12);
/// So many files take records at once, each those of one age.
pub const OPEN_SEGMENTS: usize = 8;
/// So many parked answers are read at once.
pub const PARKED_READS: usize = 2;
/// A file of them is full at this size, or at one part in so many of their room.
pub const SEGMENT_BYTES: u64 = 64 << 20;
pub const SEGMENTS_IN_A_QUOTA: u64 = 32;
/// A delivered row stays past its half minute while rows take under one part in so many of their room,
pub const SPARE_ROOM_SHARE: usize = 3;
/// with its own memory counted so many times, so that long answers go first.
pub const SPARE_ROW_WEIGHT: usize = 16;
/// How long other gateways have to say whether they have a row.
pub const ASKING_TIME: Duration = Duration::from_millis(1500);
/// How long a stop waits for its call's refund ticket.
pub const STOPPING_TIME: Duration = Duration::from_secs(2);
/// A request about a paid row is no waste, if the last one was this long ago.
pub const ASKING_PERIOD: Duration = Duration::from_secs(5);
/// Questions to all other gateways, each second, for one source: those that name no gateway, and those that do.
/// All together get twice that.
pub const SEARCHES: [u32; 2] = [500, FREE_CALLS];
/// For another gateway to take a connection as a link, and the times from one try to the next. The store is
/// back a second after a cut, and calls need these links as soon as they are taken.
pub const KNOCK_TIME: Duration = Duration::from_secs(3);
pub const REDIAL: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(1);
/// The pauses between a gateway's looks for another process at its own address.
pub const NAMESAKE_LOOKS: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(60);
/// A link to a gateway is closed after four of these in silence.
pub const PEER_HEARTBEAT: Duration = Duration::from_secs(1);
/// Answers wait while so much is unwritten on it,
pub const PEER_QUEUE_BYTES: usize = 1 << 20;
/// and it is closed once so many other messages wait.
pub const PEER_MESSAGES: usize = 1 << 18;
/// A further one closes the oldest.
pub const LINKS_TO_A_PEER: usize = 4;

/// Callers' connections, if the limit on open files allows two descriptors for each.
pub const CONNECTIONS: usize = 200_000;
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
pub const THREAD_SHARE: Range<f64> = 0.6..0.75;
/// All of them take requests once one has worked this long without a pause,
pub const STRAINED_AFTER: Duration = Duration::from_millis(16);
/// or runs this many calls. A stream cannot change threads, and its cost comes later.
pub const STRAINING_CALLS: usize = 8192;
/// So many calls of one connection go to the same other thread, to be opened together there.
pub const STREAMS_IN_A_ROW: usize = 8;
/// Reads a second from which an I/O thread counts as busy.
pub const BUSY_READS: u32 = 4000;
/// How often a busy I/O thread polls its sockets, if it has run out of work.
pub const POLL_GAP: Duration = Duration::from_millis(1);
/// How long a busy I/O thread lets a stream's events gather. Text still moves 20 times a second.
pub const GATHER_TIME: Duration = Duration::from_millis(48);
/// A gateway with so many open streams does so on all threads.
pub const GATHERING_STREAMS: usize = 200;
/// One with so many lets them gather for longer, which takes a third off its relays' work.
pub const CROWDED_STREAMS: usize = 1000;
pub const CROWDED_GATHER_TIME: Duration = Duration::from_millis(96);
/// Gathered events are passed on at the ticks of a clock, together.
pub const GATHER_TICK: Duration = Duration::from_millis(4);
/// After so many streams the clock lets their connections write, before a queue there is full.
pub const PUMPED_IN_A_ROW: usize = 128;
/// A stream's memory is asked for so many streams ahead, and looked for anew after so many pieces.
pub const PREFETCHED_AHEAD: usize = 2;
pub const FOOTPRINT_PIECES: u8 = 6;
/// A stream that is fetched on the tick waits to be woken again after so long a silence.
pub const HUSHED_SILENCE: Duration = Duration::from_millis(300);
/// The code of so many folded events is kept in a stream's booking. That is about ten.
pub const FOLDED_BYTES: usize = 184;
/// A stream whose events could not be folded is looked at again after so many pieces.
pub const UNFOLDED_PIECES: u8 = 4;
/// So much of a stream is worth a write of its own.
pub const GATHERED_BYTES: usize = 16 << 10;
/// TLS handshakes that an I/O thread begins before it turns to its running calls again.
pub const HANDSHAKES_IN_A_ROW: usize = 16;
/// A connection whose handshake has not begun by then is better off at another gateway.
pub const HANDSHAKE_QUEUE_TIME: Duration = Duration::from_millis(250);
/// New spends are refused while an I/O thread has this much work waiting.
pub const BACKLOG: Duration = Duration::from_millis(25);
/// It takes at least this many running calls to cause that.
pub const SWAMPING_CALLS: usize = 64;
/// It is looked for only after this many reads without a pause,
pub const READS_IN_A_ROW: u32 = 256;
/// and this long without one. What a short stall leaves behind is better served late than refused.
pub const CATCHING_UP_TIME: Duration = Duration::from_millis(250);
/// Refund tickets in one batch of signatures.
pub const SIGNED_TOGETHER: usize = 32;
/// So many that one source's look-ups have found may wait for that at once.
pub const FOUND_TICKETS: usize = 2 * SIGNED_TOGETHER;
/// Signing is at most a fifth of the work, so one thread does it for so many that verify.
pub const THREADS_PER_SIGNER: usize = 2;
/// How long a ticket that follows its reply may wait for others to share a batch.
pub const SIGNED_WITHIN: Duration = Duration::from_millis(8);

/// Proofs in one batch.
pub const BATCH: usize = 128;
/// From a round's start until its proofs have been verified: as a rule, and if more have come than usual.
/// The rest of a call's 25 ms is for its claim, the relay, and the hops to the backend and back.
pub const VERIFIED_WITHIN: Duration = Duration::from_millis(11);
pub const VERIFIED_AT_THE_LATEST: Duration = Duration::from_millis(13);
/// No round is shorter, from this many calls a second on.
pub const LEAST_ROUND: Duration = Duration::from_millis(2);
pub const CROWDED_RATE: u32 = 400;
/// How long a round's proofs wait for those of a thread that is still opening requests.
pub const OPENING_TIME: Duration = Duration::from_millis(4);
/// Proofs that wait to be verified, for each verifier thread.
pub const QUEUED_PROOFS: usize = 8 * BATCH;

/// A queue of seals or proofs is late while its oldest has waited this long, and so many wait.
pub const LINE_TIME: Duration = Duration::from_millis(16);
pub const LINE_CALLS: usize = 16;
/// It sheds calls once it has been late for this long without a break, and so many wait.
pub const STANDING_TIME: Duration = Duration::from_millis(400);
pub const CROWD_CALLS: usize = 256;
/// It stops once it has shed fewer than one call in so many, for as long.
pub const SHED_SHARE: usize = 32;
/// While a queue of proofs sheds more than one in so many, sealed requests are shed unopened.
pub const SHED_UNSEEN_SHARE: usize = 4;
/// A connection's bytes are queued in the network if its round trip is an eighth and this much longer
/// than its shortest. That is looked at so often, and the shortest is kept for at least so long.
/// Busy virtual machines add up to 8 ms with no queue, and gathering leaves events 12 of their 60.
pub const QUEUED_TIME: Duration = Duration::from_millis(12);
pub const PATH_LOOKS: Duration = Duration::from_millis(16);
pub const PATH_MEMORY: Duration = Duration::from_secs(10);
/// How often the limit on open calls is reviewed.
pub const ADMISSION_PERIOD: Duration = Duration::from_millis(100);
/// There is no limit until streams have been late for so many of those periods in a row.
pub const LATE_PERIODS: u32 = 4;
/// It rises slowly for so many after streams were late, and ever faster for as many again. Then it goes.
pub const PROBING_PERIODS: u32 = 40;
/// Up to this share of the calls that last were too many, it speeds up for only so many periods.
pub const WARY_SHARE: f64 = 1.02;
pub const WARY_PERIODS: u32 = 6;
/// Past so many refusals for each call that is let in, long requests are refused unopened.
pub const BESIEGED: usize = 2;
/// So many requests may wait for memory on connections that carry paid calls. More are refused.
pub const WAITING_FOR_MEMORY: usize = 128;
/// The limit on open calls is never lower than this, for a gateway and for one of its connections.
pub const LEAST_OPEN_CALLS: usize = 256;
pub const LEAST_CALLS_ON_A_LINK: usize = 64;

/// That a caller was there longer ago than this is no ground for a claim.
pub const PRESENCE_TIME: Duration = Duration::from_millis(500);
/// How long a spend waits to learn whether its caller is still there.
pub const HEARING_TIME: Duration = Duration::from_secs(5);

/// Unpaid requests that wait for the store or the ledger, so that they cannot crowd out paid ones.
/// One source gets half.
pub const UNPAID_IN_FLIGHT: usize = 2048;
/// Those of them that are wide look-ups, which may wait longer (S6).
pub const WIDE_IN_FLIGHT: usize = UNPAID_IN_FLIGHT / 2;
/// Reads of pages, and questions about room for one, that wait for the store. One source gets half.
pub const PAGE_READS_IN_FLIGHT: usize = 512;
/// The bytes of pages that one source may read each second. All together may read twice as many.
pub const PAGE_BYTES_READ: u32 = 8 << 20;
/// The pages that are being filed, in bytes, and how long one that has been paid for waits for room.
pub const PAGE_BYTES_IN_FLIGHT: usize = 1 << 20;
pub const PAGE_WAIT: Duration = Duration::from_secs(3);
/// The milliseconds before each try at filing a page, while another filing of its name is undecided.
pub const PAGE_TRIES: [u64; 4] = [0, 50, 200, 800];
/// The bytes of pages that one source may file each second with an ended generation's credit. That is
/// as much disk as its [`ENDED_SPENDS`] take.
pub const ENDED_PAGE_BYTES: u32 = 32 << 10;
/// Spends of an ended generation, each second, from one source. Whoever stole its key pays their fees
/// with forged credit, so nothing else keeps him from filling the store (K3).
pub const ENDED_SPENDS: u32 = 500;
/// The notes that look-ups and replays of one source's splits may have signed in a second. All sources
/// together have twice as many, which take about a quarter of a core.
pub const REPEATED_LANES: u32 = 2_048;
/// A sealed one that is over that waits for up to this long, and is refused if it would have to wait longer.
pub const ENDED_SPEND_WAIT: Duration = Duration::from_secs(1);
/// Requests to the backend on free routes, each second, from one source. All together get twice that.
pub const FREE_CALLS: u32 = 200;
/// How much of its message a refusal keeps. It may quote the request.
pub const MESSAGE_BYTES: usize = 1024;

/// What a connection is counted as, with its task, its backend's connection and its first
/// [`UNCOUNTED_BYTES`] of each buffer.
pub const CONNECTION_BYTES: usize = 20 << 10;
pub const UNCOUNTED_BYTES: usize = 2 << 10;
/// What TLS adds beside its buffers, and what it adds until its handshake is over.
pub const TLS_BYTES: usize = 12 << 10;
pub const HANDSHAKE_BYTES: usize = 48 << 10;
/// The same for what claims to be another gateway, with the longest message of a handshake.
pub const LINK_HANDSHAKE_BYTES: usize = HANDSHAKE_BYTES + (80 << 10);
/// What it adds to a backend's connection in HTTP/1.1, which also keeps the backend's certificates.
pub const BACKEND_TLS_BYTES: usize = 16 << 10;
/// What HTTP/2 adds, and what each of its streams is counted as.
pub const MULTIPLEXED_BYTES: usize = 768 << 10;
pub const STREAM_BYTES: usize = 13 << 10;
/// What the proving key of an old generation is counted as, until it has been read.
pub const PROVING_KEY_BYTES: usize = 16 << 20;
/// What unpacking a reply adds.
pub const DECODER_BYTES: usize = 128 << 10;
/// The most that one read of a body adds to it.
pub const READ_BYTES: usize = 64 << 10;
/// How often the ledger is asked to confirm the gateway's heads, and for how long they then count as current.
pub const CONFIRMING_PERIOD: Duration = Duration::from_secs(5);
pub const CURRENT_TIME: Duration = Duration::from_secs(15);
/// How often sources are forgotten and readiness is reviewed.
pub const TIDYING_PERIOD: Duration = Duration::from_millis(250);
/// How often a gateway whose claims get no answers, or that has none, tries the store.
pub const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// The shards that are tried before a gateway counts as cut off from the store.
pub const PROBED_SHARDS: usize = 16;

/// Once an I/O thread has worked this long without a pause,
pub const TURNS_AFTER: Duration = Duration::from_millis(2);
/// it does only so many pieces of unpaid work in each round of its tasks.
pub const TURNS: usize = 16;
/// What reading an unpaid request costs before it can be made to wait, and what a turn can cost.
pub const UNPAID_READ: Duration = Duration::from_micros(30);
pub const UNPAID_TURN: Duration = Duration::from_millis(1);
/// The reads of a request that one turn covers. Its first need none.
pub const PROMPT_READS: usize = 4;
/// A source is suspect once its spends that paid nothing outnumber the others by this many.
pub const WASTED_SPENDS: usize = 16;
/// So many of those are then answered each second. The refusal of a false proof waits for up to the
/// first time, and that of a repeated one, which an honest retry also gets, for up to the second.
pub const WASTE_REFUSALS: u32 = 200;
pub const FALSE_PROOF_PAUSE: Duration = Duration::from_secs(30);
pub const REPEAT_PAUSE: Duration = Duration::from_secs(2);
/// So many of one source's may wait. The rest are sent at once.
pub const HELD_REFUSALS: usize = 8192;
/// The proofs that a source may have in the first queue, for each verifier thread.
pub const PROMPT_PROOFS: usize = BATCH;
/// While both queues have work, the second gets one batch in so many.
pub const SECOND_QUEUE_SHARE: usize = 4;

/// A payout's request, in which a payee's every byte may be escaped.
pub const PAYOUT_BODY_BYTES: usize = 1024;
/// For a question about payouts to a ledger that is near.
pub const PAYOUT_PATIENCE: Duration = Duration::from_secs(2);
/// For all the questions of one look-up, at any distance. Its wallet waits 10 s, for the store too.
pub const FATE_TIME: Duration = Duration::from_secs(6);
/// A model's money and tokens, and the waits that the gateway adds, are shown for so many calls together.
pub const CALLS_PER_TAKING: u32 = 20;
