//! The limits and delays that the client's rules depend on.

use std::time::Duration;

pub use quietmeter_protocol::limits::{ARRIVAL_TIME, HEAD_BYTES};
use quietmeter_protocol::limits::{BACKEND_TIME, BODY_BYTES};

/// The least time between two look-ups of one ticket.
pub const LOOK_AGAIN: Duration = Duration::from_millis(500);
/// How often a waiting call looks for changes made by other processes.
pub const POLL: Duration = Duration::from_millis(50);
/// How long one spend is offered before the call moves to another lane, and so another shard.
pub const SPEND_RETRY_TIME: Duration = Duration::from_secs(3);
/// How long a call goes on trying while gateways refuse it as unavailable.
pub const RETRY_TIME: Duration = Duration::from_secs(12);
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// About the longest pause between two rounds of offers that servers shed.
pub const LONGEST_RELIEF: Duration = Duration::from_secs(4);
/// A round of tries ends once so many have been refused for overload, or so many in a rush.
pub const SHED_TRIES: u32 = 4;
pub const RUSHED_TRIES: u32 = 2;
/// How long to wait for a spend to be settled once its answer is over or lost.
pub const SETTLE_TIME: Duration = Duration::from_secs(30);
/// A call is silent for this long before its answer is asked for on another connection.
pub const SILENCE: Duration = Duration::from_secs(10);
/// The same for a paid answer that was flowing. The store has refunded a dead gateway's calls by then.
pub const STOPPED_FLOW: Duration = Duration::from_secs(6);
/// An answer that stalls for this long is over, unless the store shows it running.
pub const LONGEST_SILENCE: Duration = BACKEND_TIME.saturating_add(Duration::from_secs(60));
/// A paid call that has heard no gateway for so long leaves its answer to its repeat, if no more than so much has
/// come. A busy gateway keeps no more of an answer that it has sent.
pub const UNHEARD_TIME: Duration = Duration::from_secs(90);
pub const COLLECTED_BYTES: u64 = 128 << 10;
/// How long a try at resuming or stopping an answer is waited for, before another joins it.
pub const RESUME_PACE: Duration = Duration::from_secs(2);
/// The first such try is put off by up to this long, at random.
pub const RESUME_SPREAD: Duration = Duration::from_secs(1);
/// How often an open call looks at the clock. A gap of over twice that is taken for a suspension.
pub const RESUME_TICK: Duration = Duration::from_secs(1);
/// How often a gateway is told to go on keeping an answer that has not all arrived.
pub const TOUCH_PERIOD: Duration = Duration::from_secs(15);
/// A silent answer is left this long to wait for its turn on a connection that others crowd.
pub const CROWDED_SILENCE: Duration = Duration::from_secs(60);
/// An answer is given up once so many connections in a row have broken without bringing any of it.
pub const VAIN_BREAKS: u32 = 32;
/// How long to wait for one gateway before asking the next as well.
pub const HEDGE: Duration = Duration::from_millis(400);
/// A pong is late once it has taken this much longer than usual, or more where round trips vary.
pub const PONG_MARGIN: Duration = Duration::from_millis(80);
/// A new spend for that region asks first once a pong has taken this much longer, at the least.
pub const DOUBT_MARGIN: Duration = Duration::from_millis(25);
/// A relay that has lost all of its region's gateways names their home within this time.
pub const NAMING_TIME: Duration = Duration::from_millis(1500);
/// How long the sealing key before the newest may still be on offer.
pub const KEY_LAG: Duration = Duration::from_secs(15);
/// Sealing keys that may come out of turn within one key's period.
pub const KEY_BREAKS: usize = 3;
/// A deposit reaches every gateway within this time of its root.
pub const DEPOSIT_DELAY: Duration = Duration::from_secs(3);
/// The calls at once for which the proxy's tables are sized.
pub const CONNECTIONS: usize = 2048;
/// A request's body.
pub const REQUEST_BYTES: usize = BODY_BYTES;
/// What the proxy holds of a whole reply, so that its head can give the cost, or an error if it is cut.
/// It also reads this far ahead of an app.
pub const HELD_REPLY_BYTES: usize = 16 << 20;
/// The longest name of a model that the history keeps.
pub const MODEL_BYTES: usize = 200;
/// A JSON-RPC reply, which is held whole so that its ids can be put back.
pub const RPC_REPLY_BYTES: usize = 256 << 20;
/// The newest JSON-RPC calls, which an app can still cancel by their ids.
pub const RPC_CALLS: usize = 2 * CONNECTIONS;
/// How long a conversation with a model keeps its cache salt without a turn.
pub const TURN_MEMORY: Duration = Duration::from_secs(3600);
/// The newest turns that are remembered for that, and the choices of each.
pub const TURNS: usize = CONNECTIONS;
pub const TURN_CHOICES: u64 = 4;
/// For how long a spend is offered again while no gateway is heard.
pub const BLIND_OFFER_TIME: Duration = Duration::from_secs(4);
