//! Every limit of a billing node.

use std::time::Duration;

/// Orders and gifts that are under way.
pub const LIVE: usize = 4096;
/// One payer's. A single coin backs any number of authorizations, each of which would hold a place.
pub const LIVE_OF_A_PAYER: usize = 16;
/// An authorization that is valid for longer is refused. It would hold its code for as long.
pub const LONGEST_VALIDITY: Duration = Duration::from_hours(1);
/// Made by one command, since each is a synced file.
pub const GIFTS_AT_ONCE: u32 = 10_000;

/// Beyond this, the oldest gives way.
pub const CONNECTIONS: usize = 2048;
/// Requests that are asking the ledger, the chain or the facilitator.
pub const ADMISSIONS: usize = 128;
/// Of a request's head, and of its body.
pub const REQUEST_BYTES: usize = 16 << 10;
/// For TLS, for the head and for the body, each.
pub const READ_TIME: Duration = Duration::from_secs(10);
/// How long a request waits for its order to end, before it is told `pending`.
pub const WAIT: Duration = Duration::from_secs(20);

/// For one answer of the chain, the facilitator or a ledger node.
pub const ANSWER_TIME: Duration = Duration::from_secs(20);
pub const ANSWER_BYTES: usize = 16 << 20;
/// The most blocks in one search of the chain's logs. Where a node refuses that, fewer are tried.
pub const BLOCKS_AT_ONCE: u64 = 2000;
/// How many earlier blocks a disk's first reading of the chain takes in: five hours on Base, and a day on Ethereum.
pub const LOOK_BACK: u64 = 10_000;
/// Between looks at the chain for one order. The pause doubles from the first to the second.
pub const POLL: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(4)];
/// Between two requests to settle one order. A repeat may cost the facilitator a failed transaction.
pub const SETTLE_AGAIN: Duration = Duration::from_secs(20);
/// Between two readings of the chain's new payments, and two checks of the facilitator.
pub const CHECK_PERIOD: Duration = Duration::from_secs(15);
/// A block is read a second time after so long, by when any server behind the chain's URL should have it.
pub const LONGEST_LAG: Duration = Duration::from_mins(10);
/// Between two counts of the debts and the stuck orders.
pub const COUNT_PERIOD: Duration = Duration::from_secs(1);
/// An order is stuck once each of its steps has failed for so long,
pub const STUCK_IF_FAILING: Duration = Duration::from_secs(20);
/// or once it has been under way for so long. Clients sign for five minutes.
pub const STUCK_IF_WAITING: Duration = Duration::from_mins(20);
pub const SWEEP_PERIOD: Duration = Duration::from_hours(24);
