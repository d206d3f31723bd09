//! Every limit that quoting and metering apply.

use std::time::Duration;

/// Members of a request's top-level object. Checking them for repeats takes quadratic time.
pub const MEMBERS: usize = 128;
/// Calls in one JSON-RPC batch, unless the route's `max_batch` is higher. It is what viem sends at most.
pub const BATCH: u32 = 1000;
/// Calls that a backend is sent at once, unless the route sets `max_batch`.
pub const DEFAULT_BATCH: u32 = 100;
/// Ids of stored things in one request.
pub const NAMED_IDS: usize = 16384;
/// One event of a stream. The last event of the responses API repeats the whole answer.
pub const EVENT_BYTES: usize = 16 << 20;
/// Choices in one reply, whatever a model's `max_choices` says.
pub const CHOICES: u32 = 1024;
/// Tokens of each choice beyond its cap that do not yet cut a stream off.
pub const SPARE_TOKENS: u64 = 16;
/// One key of a request's top-level object.
pub const KEY_BYTES: usize = 64;
/// A string that decides the price, such as the name of a model, a method or a type of tool.
pub const NAME_BYTES: usize = 1024;
/// Tools on offer in one request.
pub const TOOLS: usize = 4096;
/// Lists of tools inside one another, as a `namespace` holds one, and an update two.
pub const TOOL_DEPTH: usize = 6;
/// A model's sets of rates for long prompts.
pub const LONG_CONTEXT_TIERS: usize = 3;
/// A JSON-RPC id that an error of the gateway's own repeats.
pub const RPC_ID_BYTES: usize = 256;
/// Parts of a form. Each word of a list, such as a transcription's `keywords`, is one.
pub const FORM_PARTS: usize = 512;
/// A route's `max_units`, in millionths of which charges are worked out.
pub const UNITS: u64 = 1_000_000_000_000;
/// Headers in each of a route's two lists.
pub const LISTED_HEADERS: usize = 32;
/// An MCP client's answer that is taken unpaid after a switch of generations.
pub const UNBLOCKING_BYTES: usize = 1 << 20;
/// An instalment is settled at this age, once another has taken its place.
pub const INSTALMENT_AGE: Duration = Duration::from_secs(300);
/// How long a session waits for an instalment that it needs.
pub const TOP_UP_TIME: Duration = Duration::from_secs(30);
/// Instalments that one session holds at once.
pub const OPEN_INSTALMENTS: usize = 8;
/// How long a session's work may run on once its wallet has asked it to finish. It fits a proxy's stop.
pub const ASKED_FINISH_TIME: Duration = Duration::from_secs(55);
/// How long an app's events wait for the server to show what its session must be set to.
pub const SET_UP_TIME: Duration = Duration::from_secs(10);
/// Reports that a session knows a repeat of, and transcriptions that it waits for.
pub const REMEMBERED_WORK: usize = 256;
