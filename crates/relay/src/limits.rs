//! Every limit of the relay. `docs/spec/gateway.md` states them for operators.

use std::time::Duration;

use quietmeter_mux::Settings;
use quietmeter_protocol::limits::{ARRIVAL_TIME, BODY_BYTES, HEAD_BYTES};

/// A sealed request whose head and body are the largest that a gateway takes.
pub const REQUEST_BYTES: usize = quietmeter_seal::sealed_limit(BODY_BYTES + HEAD_BYTES);
/// A request up to this size is read whole before a gateway hears of it. Its pace and its pieces,
/// which would tell callers apart, then end here.
pub const GATHERED_BYTES: usize = 256 << 10;
/// The window of a larger one grows to so many times what its gateway has taken, up to these bytes.
pub const UPLOAD_GROWTH: usize = 4;
pub const UPLOAD_WINDOW_BYTES: usize = 4 << 20;
/// It is no more than has come in this time, so that other calls wait no longer behind it on a slow line.
pub const UPLOAD_WINDOW_TIME: Duration = Duration::from_millis(500);
/// What is read at once from a caller that speaks HTTP/1.1, and so its longest head.
pub const READ_BYTES: usize = 64 << 10;

/// A caller's connection.
pub const CALLERS: Settings = Settings {
    streams: 256,
    window: 256 << 10,
    idle: Duration::from_secs(600),
    silence: WRITE_TIME,
    gather: Duration::ZERO,
};
/// A connection to a gateway.
pub const GATEWAYS: Settings = Settings {
    streams: 16_000,
    window: 128 << 10,
    idle: Duration::MAX,
    silence: Duration::from_secs(20),
    gather: Duration::ZERO,
};

/// What a connection is counted as, with the first [`UNCOUNTED_BYTES`] of its buffers.
pub const CONNECTION_BYTES: usize = 16 << 10;
pub const UNCOUNTED_BYTES: usize = 8 << 10;
const _: () = assert!(2 * quietmeter_mux::SWEPT_BYTES <= UNCOUNTED_BYTES);
/// What TLS adds, and what it adds until its handshake is over.
pub const TLS_BYTES: usize = 16 << 10;
pub const HANDSHAKE_BYTES: usize = 64 << 10;
/// What HTTP/1.1 adds: the library's two buffers, one that is growing, and two pieces of a reply.
pub const HTTP1_BYTES: usize = 3 * READ_BYTES + 2 * GATEWAYS.window as usize;
/// What an open request is counted as, and the most that a page of the relay's own adds. A longer
/// page is shared among all who read it.
pub const OPEN_BYTES: usize = 4 << 10;
pub const PAGE_BYTES: usize = 16 << 10;
/// What the kernel keeps of a reply that it cannot send yet.
#[cfg(target_os = "linux")]
pub const UNSENT_BYTES: u32 = 64 << 10;

/// From so many reads and pieces a second, a thread polls its sockets only this often.
pub const BUSY_WORK: u32 = 4000;
pub const POLL_GAP: Duration = Duration::from_millis(1);

/// The relay is strained once a thread has used this much CPU time while none has paused.
pub const STRAINED_AFTER: Duration = Duration::from_millis(100);
/// That is looked for only after so many reads and connections without a pause.
pub const STRAINING_WORK: u32 = 32;
/// An address that causes so many reads and connections in one such spell then waits for this long.
pub const FLOODING_WORK: u32 = 128;
pub const FLOOD_PAUSE: Duration = Duration::from_secs(1);
/// If the spell lasts this long all the same, new calls are refused until a thread has paused.
pub const SWAMPED_AFTER: Duration = Duration::from_millis(250);
/// As connections wait from the first of these times to the second for the sweep, the share of new calls
/// that is refused rises from none to all. A plain threshold would swing.
pub const SWEEP_WAIT: std::ops::Range<Duration> =
    Duration::from_millis(100)..Duration::from_millis(200);
/// A call that was refused before is refused again at one part in so many of those times.
pub const AGAIN_SHARE: u32 = 4;
/// The sweep lets other tasks on at least this often.
pub const LONGEST_SWEEP: Duration = Duration::from_millis(5);
/// After so many reads and pieces without a pause, idle connections are read only so many at a time.
pub const CROWDING_WORK: u32 = 128;
pub const PASSING_AT_ONCE: usize = 32;
/// Once one has waited for this long, the newest go first, and their calls are taken.
pub const DROWNED_AFTER: Duration = Duration::from_secs(1);
/// A shorter line is not why they wait. The machine has stalled.
pub const LONG_LINE: usize = 512;

/// Callers' connections, if the limit on open files allows it.
pub const CONNECTIONS: usize = 500_000;
/// Descriptors left for gateways and the process itself.
pub const SPARE_DESCRIPTORS: usize = 512;
/// Requests that are open at once.
pub const REQUESTS: usize = 100_000;
/// The bytes so far of all requests that no gateway has whole yet.
pub const UPLOAD_BYTES: usize = 1 << 30;
/// Of each of these three, an address may hold one part in so many of what is still free.
pub const SHARE: usize = 8;
/// It may also have only so many connections, and open requests, for each new call that it is allowed.
/// Replies that are never read fill the buffers of each, and can be had without paying.
pub const OPEN_PER_NEW_CALL: usize = 64;

/// A call is new until its gateway answers it, or for this long and until the gateway has caught up.
pub const NEW_TIME: Duration = Duration::from_millis(100);
/// How long a gateway is given to say that it has.
pub const CATCHING_UP_TIME: Duration = Duration::from_secs(10);
/// How long a call waits for its address to have fewer new ones.
pub const TURN_TIME: Duration = Duration::from_secs(2);
/// For TLS, and for the first bytes after it.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
pub const UPLOAD_TIME: Duration = ARRIVAL_TIME;
/// How long a connection that is closing waits for its last bytes to be taken. Until then a caller that
/// takes none has [`quietmeter_protocol::STALL_TIME`]: the relay may hold the only copy of an answer's end.
pub const WRITE_TIME: Duration = Duration::from_secs(60);
/// After a shutdown begins, for running calls.
pub const DRAIN_TIME: Duration = Duration::from_secs(600);

/// A report about a reply waits for up to this long, at random, and is then offered so many times.
pub const REPORT_SPREAD: Duration = Duration::from_secs(2);
pub const REPORT_TRIES: u32 = 12;
/// After the last call, for those that are left.
pub const LAST_REPORTS_TIME: Duration = Duration::from_secs(1);
/// HTTP/1.1 has no pings. A caller that neither closes nor asks again in this time will not say what it has.
pub const UNCONFIRMED_REPLY_TIME: Duration = Duration::from_secs(15);

/// Connections to each gateway: a lost packet stalls only the calls on one. Half as many go to each
/// of many gateways, or of many spares.
pub const LINKS: usize = 4;
pub const MANY_GATEWAYS: usize = 16;
/// How often the way to each spare is timed.
pub const TIMING_GAP: Duration = Duration::from_secs(5);
/// A spare is as near as the nearest if its round trip is within a quarter of that one's, and this much more.
pub const NEAR_MARGIN: Duration = Duration::from_millis(5);
/// A spare's refusal for overload takes as much from its share as so many answers give.
pub const REFUSAL_WEIGHT: u32 = 32;
/// A gateway that refuses calls unopened gets so many for each that it takes, and so many more a second.
pub const OFFERS_PER_CALL: i32 = 2;
pub const UNTHROTTLED_CALLS: i32 = 64;
/// Requests of the least padded size are counted apart, and refusals of those over the second size not at all.
pub const SHORT_REQUEST_BYTES: usize = 8 << 10;
pub const JUDGED_BYTES: usize = GATHERED_BYTES;
pub const CONNECT_TIME: Duration = Duration::from_secs(5);
/// A gateway that turns a call away unseen does so within this, so the call is kept no longer.
pub const CROSSING_TIME: Duration = Duration::from_secs(1);
/// While a gateway has new calls, the relay looks this often whether it has sent anything.
pub const BEAT: Duration = Duration::from_millis(25);
/// It is muted after this much silence and a round trip: it gets new calls only if no other can take them.
pub const MUTE_TIME: Duration = Duration::from_millis(100);
/// That ends with its first byte, or after so many beats. Its connections are late by then.
pub const GUARDED_BEATS: u32 = 120;
/// The calls that it was sent this long before are taken to be unread.
pub const UNREAD_TIME: Duration = Duration::from_millis(500);
/// Ticks between pings.
pub const PING_TICKS: u32 = 2;
/// A connection whose ping is so many ticks late gets new calls only if there is no better one. If it has
/// brought no byte for as long, another is dialled.
pub const SILENT_TICKS: u32 = 4;
/// After so many without a byte it gets no call at all, so that wallets move on to another relay.
pub const LOST_TICKS: u32 = 8;
/// A connection that has been behind for more than so many ticks lets only so many calls wait.
pub const BACKLOG_TICKS: u32 = 1;
pub const BACKLOG_CALLS: u32 = 256;
/// Between later pings it takes as many as its gateway gets through, and at least so many.
pub const LEAST_CALLS: u32 = 64;
/// Ticks are counted, so that a pause of the relay itself is not held against the gateway.
pub const TICK: Duration = Duration::from_millis(250);

/// How often heads are fetched. It is the relay's part of the 3 s of promise 3.
pub const HEADS_GAP: Duration = Duration::from_millis(100);
/// How often a spare is asked too, in case the others are cut off from the ledger.
pub const SPARE_HEADS_GAP: Duration = Duration::from_millis(250);
/// A gateway is behind if it lacks a head that another called current so long before.
pub const BEHIND_TIME: Duration = Duration::from_millis(1500);
/// For how long such a word is remembered. It is less than [`UNCONFIRMED_TIME`], so that a relay whose
/// heads only a spare has stays ready when the ledger goes down.
pub const CURRENT_TIME: Duration = Duration::from_secs(4);
/// How often the sealing key, the prices and the list of relays are fetched.
pub const DOCUMENTS_GAP: Duration = Duration::from_millis(500);
/// Nothing waits for one of those fetches, so a distant gateway can be given long.
pub const FETCH_TIME: Duration = Duration::from_secs(5);
/// Heads do wait for their tiles. A gateway has this long for one, beyond twice what its heads took.
pub const TILE_TIME: Duration = Duration::from_secs(1);
pub const LARGE_FETCH_TIME: Duration = Duration::from_secs(120);
pub const DOCUMENT_BYTES: usize = 4 << 20;
pub const PROVING_KEY_BYTES: usize = 64 << 20;
/// The proving keys of the newest generations take one part in so many of the memory, at this much for
/// each. At least three are kept: the one that wallets leave, the one that they use, and the next.
pub const KEYS_SHARE: usize = 8;
pub const GENERATION_BYTES: usize = 16 << 20;
pub const LEAST_GENERATIONS: usize = 3;
/// Old tiles, and old keys, that are fetched for wallets at once. Others wait for this long.
pub const RECALLED_TILES: usize = 16;
pub const RECALLED_KEYS: usize = 2;
pub const RECALL_TIME: Duration = Duration::from_secs(8);
/// Heads or a key that do not follow the ones being served replace them only once no gateway has
/// shown those for this long. A provider can sort wallets by the time of their reading no finer.
pub const BREAK_TIME: Duration = Duration::from_secs(30);
/// Keys with higher numbers are taken at once, but out of turn only one in that time after so many.
pub const KEY_BREAKS: u32 = 3;
/// A relay whose heads or key no gateway has shown for this long is not ready, nor is one that
/// has lacked a proving key for as long.
pub const UNCONFIRMED_TIME: Duration = Duration::from_secs(5);
/// What [`BREAK_TIME`] is for a price table under an unchanged key.
pub const PRICES_TIME: Duration = Duration::from_secs(2);
