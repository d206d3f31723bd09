//! The limits that every link shares. Those that vary are fields of [`crate::Protocol`].

use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);

pub const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(20 * 365);
pub const CERTIFICATE_LIFETIME: Duration = DAY.saturating_mul(2 * 365);
/// Certificates are dated this far back, so that a slow clock accepts a new one. A revocation works out
/// the time of issue from it, so it can never change.
pub const CLOCK_SLACK: Duration = DAY;

/// Name resolution and TCP's handshake. Short, so that a healed network is noticed soon.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// TLS and the version check.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections that have not yet shown a certificate. The oldest gives way to a new one.
pub const HANDSHAKES: usize = 1024;
pub const LINKS: usize = 16_384;

/// Names that can be revoked, and the bytes that a list of them can take on a link.
pub const REVOKED_NAMES: usize = 4096;
pub const REVOKED_BYTES: usize = REVOKED_NAMES << 10;
/// How long the operator's handshake waits for the list to reach the disk.
pub const SAVE_WAIT: Duration = Duration::from_secs(2);
pub const SAVE_RETRY: Duration = Duration::from_secs(10);

/// A peer is dead after this many heartbeat intervals of silence.
pub const SILENT_HEARTBEATS: u32 = 4;
/// A client dials anew if a call times out when no answer has come for this long.
pub const DOUBTED_SILENCE: Duration = Duration::from_millis(500);
/// What a link's buffers shrink back to after a burst.
pub const BUFFER_BYTES: usize = 16 << 10;
/// Unanswered requests on one link.
pub const CALLS: usize = 4096;

pub const FIRST_RETRY: Duration = Duration::from_millis(25);
pub const LAST_RETRY: Duration = Duration::from_secs(1);

/// How long a [`crate::Load`] takes to forget an event.
pub const LOAD_WINDOW: Duration = Duration::from_millis(250);
/// A resting runtime's threads for name resolution and file reads.
pub const BLOCKING_THREADS: usize = 32;
