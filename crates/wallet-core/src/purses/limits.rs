//! The limits and delays of purses. Those that lanes have too are in [`crate::limits`].

use std::time::Duration;

/// The lanes of one purse. Its largest page holds no more.
pub const PURSE_LANES: usize = 256;
/// The lanes of one device.
pub const DEVICE_LANES: usize = 16_384;
/// The purses that a common page lists.
pub const PURSES: usize = 192;
/// The deposits that it lists, unless more than these are still alive, or needed for their gates.
pub const LEAVES: usize = 1024;
/// The deposits and unfunded codes at which a wallet hands out no more codes.
pub const DEPOSITS: usize = 2400;
/// The room for deposits in a page. Nearly all take 16 bytes or fewer, so only several devices together need a second.
pub const LEAVES_BYTES: usize = 17 * DEPOSITS;
/// The gates that one page gives.
pub const GIFTS: usize = 256;
/// The open payouts that it lists, and the references, unless more than these have open payouts.
pub const PAYOUTS: usize = 32;
pub const REFERENCES: usize = 256;
/// What it may hold besides drawn purses, so that no draw can overfill it.
pub const SHEET_BYTES: usize = 48 << 10;
/// Deposits leave some of that to closings and allowances.
pub const DEPOSIT_BYTES: usize = SHEET_BYTES - 8 * TIP_BYTES;
/// The most bytes that a page takes for a lane.
pub const TIP_BYTES: usize = 240;
/// The lanes that one split opens.
pub const SPLIT_LANES: usize = 64;
/// The lanes that one draw opens. Each has a state of its own (N6).
pub const DRAW_LANES: usize = 8;
/// A draw takes this fraction of the common purse, unless waiting calls need more.
pub const DRAW_SHARE: u64 = 8;
/// A head, and the common purse, keep the price of so many pages, unless a call needs that money.
pub const PAGES_KEPT: u64 = 4;

/// A common page is due after so many spends.
pub const COMMON_SPENDS: u32 = 16;
/// A purse's page is due after so many calls for each lane, and no fewer than the next.
pub const CALLS_PER_LANE: u32 = 32;
pub const LEAST_CALLS: u32 = 64;
/// It is also due after any call, once the last is this old.
pub const PAGE_AGE: Duration = Duration::from_secs(3600);
/// A device that stays puts a due page off by up to this long, at random.
pub const PAGE_SPREAD: Duration = Duration::from_secs(10);

/// Look-ups that are out at once, and the same if they are of the last two epochs.
pub const LOOKS: usize = 16;
pub const NARROW_LOOKS: usize = 200;
/// Merges and renewals that no call waits for, and that are out at once.
pub const CHORES: usize = 32;
/// Worn lanes are merged once a device has so many.
pub const WORN_LANES: usize = 8;
/// The common purse's lanes are merged once it has more.
pub const COMMON_LANES: usize = 3;
/// With more than these, they are merged even while calls wait, and a crossing sends to no further gate.
pub const CROWD: usize = 16;
/// The richest purses, which a device keeps however long they are idle.
pub const KEPT_PURSES: usize = 2;
/// How often one call or withdrawal may close this device's purses. More would be a fight, for fees.
pub const OWN_CLOSINGS: usize = 8;
/// The first pause after a device has closed a richer one's purse for its share.
pub const CLAIM_PAUSE: Duration = Duration::from_millis(25);
/// How often a device that stays looks for upkeep to do.
pub const TENDING: Duration = Duration::from_secs(30);
/// The pause between readings of all lanes, for each full purse's worth of them.
pub const SCAN_PAUSE: Duration = Duration::from_millis(10);
/// The longest pause before a job that nobody waits for is tried again.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(320);
/// The lane of a call that was refused in a rush is left alone for up to this long, at random.
pub const AFTER_A_RUSH: Duration = Duration::from_secs(300);
/// How long holders have after a switch to close their own purses.
pub const SWITCH_GRACE: Duration = Duration::from_secs(15);
/// How long it is believed that no other slot of this wallet is free.
pub const SLOT_MEMORY: Duration = Duration::from_secs(10);
/// How long a look-up, a reading or a built-in call that has left may go unanswered.
pub const CHORE_TIME: Duration = Duration::from_secs(45);
/// How long the proof of a built-in call may take, with the download of its key.
pub const PROVING_TIME: Duration = Duration::from_secs(300);
/// How often those two times double.
pub const CHORE_DOUBLINGS: u32 = 4;
/// How long a home that has failed is left alone, and the longest pause between renewals of a closed one's lanes.
pub const HOME_REST: Duration = Duration::from_secs(10);
/// The lanes that a wallet which stays near opens at once. Calls with no pause lock about so many.
pub const NEAR_LANES: usize = 16;
/// A device with so many lanes opens no small ones ahead of calls.
pub const MANY_LANES: usize = 48;
/// Beyond so many open calls, lanes and purses are sized for the thousands more that may follow (F3).
pub const THRONG: usize = 64;
/// How long a device that stays holds up its calls for its first look-ups.
pub const WITNESS_TIME: Duration = Duration::from_secs(2);
/// The lanes that a device keeps of those that it has given up, and the broken merges that a page lists.
pub const STRAYS: usize = 48;
