//! Every limit and delay in the client, with those that its rules define.

use std::time::Duration;

pub use quietmeter_client_core::limits::*;

/// A connection that has shown no sign of life for this long is dead.
pub const DEAD_TIME: Duration = Duration::from_secs(30);
/// A read of this size is part of a download, which may be filling the line.
pub const BULK_BYTES: usize = 1200;
/// A spend is not offered a second time before its upload could have ended at so many bytes a second.
pub const SLOW_UPLOAD: u64 = 50_000;
/// The same through a proxy, which may take megabytes at once and so hide all progress.
pub const PROXIED_UPLOAD: u64 = 2_000;
/// What the kernel may hold of a connection's bytes before it has sent them.
pub const UNSENT_BYTES: u32 = 32 << 10;
/// A backlog arrives in reads of at least this size, even in Tor's cells. Pings and resets are smaller.
pub const PACKET_BYTES: usize = 400;
/// For TCP, the proxy and TLS together. A new Tor circuit can take several seconds.
pub const CONNECT_TIME: Duration = Duration::from_secs(15);
/// How long the reply to a `GET` may stall.
pub const READ_TIME: Duration = Duration::from_secs(10);
/// How long the end of a reply waits for the kernel to take the request that confirms it.
pub const LAST_REQUEST_TIME: Duration = Duration::from_secs(1);
/// [`HEDGE`] through SOCKS5, where each request may wait for a new circuit.
pub const PROXIED_HEDGE: Duration = Duration::from_secs(4);
/// How many such waits the first try at a relay or at a sector's own name gets to connect.
pub const HURRIED_HEDGES: u32 = 5;
/// A relay that is silent for so many is sent a ping,
pub const PING_HEDGES: u32 = 2;
/// and is taken for frozen or cut off after so many more.
pub const PONG_HEDGES: u32 = 3;
/// The hedges that one spend may have, and the random wait before one that goes round a relay.
pub const HEDGES: u32 = 2;
pub const HEDGE_SPREAD: Duration = Duration::from_millis(40);
/// A spend that has not left waits at least this long for a sign of life from its home's region.
pub const REGION_SILENCE: Duration = Duration::from_millis(700);
/// A relay holds a request for its word on silent homes for less than this. The next follows within the second time.
pub const LOOKOUT_TIME: Duration = Duration::from_secs(60);
pub const LOOKOUT_SPREAD: Duration = Duration::from_secs(1);
/// So many questions about answers may always be open, and so many more follow each other with no reply.
pub const LEAST_QUESTIONS: u32 = 2;
pub const QUESTION_BURST: u32 = 8;
/// Each prompt reply lets so many more go.
pub const QUESTIONS_PER_REPLY: u32 = 3;
/// How far an answer is read ahead while another call has waited so long for money.
pub const FREEING_BYTES: u64 = 128 << 20;
pub const FREEING_PIECES: usize = 1 << 17;
/// A wallet is idle once it has made no call for so long, or none at all in the second time.
pub const CALLING_TIME: Duration = Duration::from_secs(600);
pub const FIRST_CALL_TIME: Duration = Duration::from_secs(60);
/// A wallet whose relays lie in so many regions connects to so many of them before its first call.
pub const GREETED_REGIONS: usize = 4;
pub const GREETED_RELAYS: usize = 24;
/// Connections to one relay over which calls are spread. More are opened only when those have no stream left.
pub const RELAY_CONNECTIONS: usize = 4;
/// The requests on one of them, unless the relay allows fewer.
pub const RELAY_STREAMS: usize = 256;
/// What a relay may send of one answer before the app has read any of it.
pub const STREAM_WINDOW: u32 = 1 << 20;
/// About what sealing and padding make of a request with no body.
pub const LEAST_SEALED_BYTES: usize = 3 << 10;
/// A request that would hold up those behind it on its connection.
pub const LARGE_UPLOAD: usize = 64 << 10;
/// Names of one URL with `{sector}` that a request tries, in sectors after a random one. They lie
/// far apart, so that they are different gateways.
pub const SECTOR_OFFSETS: [usize; 4] = [0, 32, 16, 48];
/// How long a gateway that failed is tried last.
pub const SHUNNED: Duration = Duration::from_secs(30);
/// A deposit usually reaches every gateway in much less than this.
pub const DEPOSIT_MOMENT: Duration = Duration::from_millis(200);
/// The deployment, the price table, the heads, or a free route's reply.
pub const DOCUMENT_BYTES: usize = 16 << 20;
pub const REFUSAL_BYTES: usize = 64 << 10;
/// Requests by which `--near` times each relay. The quickest counts.
pub const TIMINGS: usize = 4;
/// A relay counts as near if its round trip is within a quarter of the shortest, and this much more.
pub const NEAR_MARGIN: Duration = Duration::from_millis(8);
/// Public pages of which the last version is kept, so that relays send only their news.
pub const KNOWN_PAGES: usize = 16;
