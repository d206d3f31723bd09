//! The budget's fixed limits. `docs/spec/gateway.md` states them for operators.

use std::time::Duration;

/// The part of the memory that callers may hold, of what the deposit tree leaves. The rest is for the
/// process itself, and what the allocator has yet to hand back.
pub const COUNTED_SIXTEENTHS: usize = 8;
/// A connection whose unpaid streams outnumber its paid ones by more than this is read in turns, and
/// begins no more while memory is short.
pub const UNPAID_STREAMS: usize = 64;
/// Whoever holds more leaves the last eighth of the memory to the others.
pub const LARGE_HOLDING: usize = 192 << 10;
/// A paid call that holds that much gives way to one that is waiting for memory, once it lags this
/// far behind a megabyte a second, or has held it for half of the longest wait.
pub const HOARDING_TIME: Duration = Duration::from_secs(2);
/// Where stalls are shown, it gives way only once its caller has taken nothing for this long,
pub const STALLED_TIME: Duration = Duration::from_secs(15);
/// or for less the more it holds, down to [`HOARDING_TIME`] from this size on.
pub const HUGE_HOLDING: usize = 16 << 20;
/// How far paid calls may take the memory past its limit, while nothing new is let in.
pub const OVERDRAWN_SIXTEENTHS: usize = 22;
/// When paid calls have waited this long for nothing but each other's memory, one of them may overdraw.
pub const DEADLOCK_TIME: Duration = Duration::from_secs(2);
/// An unpaid caller that is newer than this gives way only to somebody who is waiting,
pub const NEW_TIME: Duration = Duration::from_secs(1);
/// and one that is newer than this to nobody,
pub const GRACE_TIME: Duration = Duration::from_millis(250);
/// unless connections are coming faster than that lets them in. It then goes once it lags by this.
pub const RUSHED_GRACE_TIME: Duration = Duration::from_millis(25);
/// They are, once so many in a row were already waiting to be accepted.
pub const RUSHING_CONNECTIONS: usize = 1024;
/// The longest wait for memory, and the longest pause between looks.
pub const MEMORY_WAIT: Duration = Duration::from_secs(20);
pub const MEMORY_POLL: Duration = Duration::from_millis(32);
/// The same for a buffer of a call that has been paid for, whose work would otherwise be thrown away.
pub const PAID_WAIT: Duration = Duration::from_secs(600);
/// The longest wait for other connections to close.
pub const CONNECTION_WAIT: Duration = Duration::from_secs(10);
/// How often the budget looks for room without being asked.
pub const TIDYING_PERIOD: Duration = Duration::from_millis(250);
/// What rustls reads at once. It always has a buffer for that, which a connection's own count covers.
pub const TLS_READ_BYTES: usize = 4 << 10;
/// The most that it holds of what has come: a handshake message, and a record's text.
pub const TLS_UNREAD_BYTES: usize = (64 + 16) << 10;
/// The most that it holds of what the socket has not taken.
pub const TLS_UNSENT_BYTES: usize = 64 << 10;

/// A rush begins after so many periods, in each of which a third of the calls were refused, and at least so many.
pub const RUSH_PERIODS: u32 = 8;
pub const RUSH_PERIOD: Duration = Duration::from_millis(250);
/// The repeats of one wallet's few hundred calls stay below that, and are better served late.
pub const RUSH_REFUSALS: u32 = 256;
/// It lasts for as long as there are so many, since the repeats have then ended.
pub const LASTING_REFUSALS: u32 = 24;
