//! Every limit and delay in the wallet.

use std::time::Duration;

/// Lanes that hold money. At this many, idle ones are merged before another is opened.
pub const LANES: usize = 512;
/// The lanes for paid calls share this fraction of the balance, unless they need more to be of use.
pub const WORKING_SHARE: u64 = 3;
/// The most reserves that one of them is given.
pub const WORKING_RESERVES: u64 = 64;
/// Proofs of one ticket that are remembered in full.
pub const ATTEMPTS: usize = 16;
/// Earlier proofs of one request that are kept in short. An older one that is settled looks like another copy's.
pub const EARLIER_SALTS: usize = 1024;
/// How long a lane is passed over for each such proof, so that refusals take days to use them up.
pub const REST_PER_SALT: Duration = Duration::from_secs(1);
/// A spend that has not arrived after this long is taken back.
pub const ABANDONED: Duration = Duration::from_secs(600);
/// A lane that has paid for no call in this long is merged.
pub const IDLE: Duration = Duration::from_secs(600);
/// How long a lane is passed over after its shard could not be reached.
pub const REST: Duration = Duration::from_secs(10);
/// The least time between two look-ups of one ticket.
pub const LOOK_AGAIN: Duration = Duration::from_millis(500);
/// How long a call waits for held money before it settles for a reserve that is not a tier.
pub const TIER_PATIENCE: Duration = Duration::from_secs(10);

/// The places for a reference's slips, and so how often a payout can be begun for it within a lifetime.
/// Every copy must read all that any other may use, so this can never change.
pub const SLIP_PLACES: usize = 8;
/// A payout is made at most this many epochs after its slip.
pub const SLIP_EPOCHS: u32 = 2;
/// The proofs, for slips and for vouchers, after which a withdrawal gives up.
pub const PROOFS_PER_PAYOUT: usize = 16;

/// How long a call waits for held money at all. The SDKs give up after ten minutes.
pub const QUEUE_TIME: Duration = Duration::from_secs(540);
/// How long a waiting call lets cheaper ones that came later go first.
pub const OVERTAKING_TIME: Duration = Duration::from_secs(5);
/// A call that has run for this long may well run for an hour, so nobody is held back for its end.
pub const LONG_CALL: Duration = Duration::from_secs(120);
/// Calls that may wait for money at once.
pub const QUEUE: usize = 1024;
/// How often the owner is told that calls are waiting.
pub const QUEUE_NEWS: Duration = Duration::from_secs(10);
/// Merges that a crossing has under way at once. A kill undoes each, for two base fees, so with all
/// lanes at once a process that never lives long would pay for ever and get nowhere.
pub const CROSSING_MERGES: usize = 4;
/// How often the owner is told how much has yet to move to a new refund key.
pub const CROSSING_NEWS: Duration = Duration::from_secs(1);
/// How often a waiting call looks for changes made by other processes.
pub const POLL: Duration = Duration::from_millis(50);
/// How long a call goes on trying while gateways refuse it as unavailable.
pub const RETRY_TIME: Duration = Duration::from_secs(12);
/// How long a call tries for its heads, its prices or a free answer while nothing can be reached, as when its only relay restarts.
pub const RESTART_TIME: Duration = Duration::from_secs(3);
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How often a call may be told that its generation has ended before that time starts to count.
pub const SWITCHES_PER_CALL: usize = 4;
/// Jobs that must succeed in a row before earlier failures stop counting.
pub const RECOVERED_AFTER: usize = 8;
/// How long one spend is offered before the call moves to another lane, and so another shard.
pub const SPEND_RETRY_TIME: Duration = Duration::from_secs(3);
/// How long to wait for a spend to be settled once its answer is over or lost.
pub const SETTLE_TIME: Duration = Duration::from_secs(30);
/// How long a call's repeat is expected after a refusal that left its spend in doubt, or once its proxy
/// has been seen to be gone.
pub const DOUBT_MEMORY: Duration = Duration::from_secs(600);
/// Such calls that are remembered, and as many for each proxy whose answers it has lost.
pub const LOST_CALLS: usize = CONNECTIONS;
/// A proxy that has paid for nothing in this long saves which of its calls have ended.
pub const ROLL_PERIOD: Duration = Duration::from_secs(2);
/// Spends for one call that may be cut off, and paid again.
pub const SPENDS_PER_CALL: usize = 4;
/// A call is silent for this long before its answer is asked for on another connection.
pub const SILENCE: Duration = Duration::from_secs(10);
/// An answer that stalls for this long is over, unless the store shows it running. A gateway gives its backend ten minutes.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(660);
/// A connection that has shown no sign of life for this long is dead.
pub const DEAD_TIME: Duration = Duration::from_secs(30);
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
/// A read of this size is part of a download, which may be filling the line.
pub const BULK_BYTES: usize = 1200;
/// An answer is given up once so many connections in a row have broken without bringing any of it.
pub const VAIN_BREAKS: u32 = 32;
/// How long a process that is ending waits for gateways to hear of the calls that it has dropped.
pub const STOP_TIME: Duration = Duration::from_secs(3);
/// How long relays and gateways give a request to arrive.
pub const ARRIVAL_TIME: Duration = Duration::from_secs(120);
/// A spend is not offered a second time before its upload could have ended at so many bytes a second.
pub const SLOW_UPLOAD: u64 = 50_000;
/// The same through a proxy, which may take megabytes at once and so hide all progress.
pub const PROXIED_UPLOAD: u64 = 2_000;
/// What the kernel may hold of a connection's bytes before it has sent them.
pub const UNSENT_BYTES: u32 = 32 << 10;
/// A backlog arrives in reads of at least this size, even in Tor's cells. Pings and resets are smaller.
pub const PACKET_BYTES: usize = 400;
/// An answer that is not read for this long no longer keeps its lane from other calls.
pub const UNREAD_TIME: Duration = Duration::from_secs(5);
/// How often a process that has a lane shows that it is not suspended.
pub const PULSE: Duration = Duration::from_secs(1);
/// The mean pause between two look-ups while catching up.
pub const CATCH_UP_PACE: Duration = Duration::from_millis(5);

/// How long one process may hold the wallet's lock before the owner is told, and before others give up.
pub const LOCK_NEWS: Duration = Duration::from_secs(2);
pub const LOCK_TIME: Duration = Duration::from_secs(20);
/// The least time between two tries for that lock.
pub const LOCK_POLL: Duration = Duration::from_micros(250);
/// The largest file in which `repair` looks for one bad byte.
pub const MENDED_BYTES: usize = 64 << 10;

/// For TCP, the proxy and TLS together. A new Tor circuit can take several seconds.
pub const CONNECT_TIME: Duration = Duration::from_secs(15);
/// How long the reply to a `GET` may stall.
pub const READ_TIME: Duration = Duration::from_secs(10);
/// How long to wait for one gateway before asking the next as well.
pub const HEDGE: Duration = Duration::from_millis(400);
/// The same through SOCKS5, where each request may wait for a new circuit.
pub const PROXIED_HEDGE: Duration = Duration::from_secs(4);
/// How many such waits the first try at a relay or at a sector's own name gets to connect.
pub const HURRIED_HEDGES: u32 = 5;
/// A relay that is silent for so many is sent a ping,
pub const PING_HEDGES: u32 = 2;
/// and is taken for frozen or cut off after so many more.
pub const PONG_HEDGES: u32 = 3;
/// Connections that are kept to one relay.
pub const RELAY_CONNECTIONS: usize = 4;
/// What a relay may send of one answer before the app has read any of it.
pub const STREAM_WINDOW: u32 = 1 << 20;
/// About what sealing and padding make of a request with no body.
pub const LEAST_SEALED_BYTES: usize = 3 << 10;
/// A request that would hold up those behind it on its connection.
pub const LARGE_UPLOAD: usize = 64 << 10;
/// How long a direct wallet waits for a newly named relay to show that it works.
pub const TRIAL_TIME: Duration = Duration::from_secs(3);
/// How long the sealing key before the newest may still be on offer.
pub const KEY_LAG: Duration = Duration::from_secs(15);
/// Sealing keys that may come out of turn within one key's period.
pub const KEY_BREAKS: usize = 3;
/// Names of one URL with `{sector}` that a request tries, in sectors after a random one. They lie
/// far apart, so that they are different gateways.
pub const SECTOR_OFFSETS: [usize; 4] = [0, 32, 16, 48];
/// How long a gateway that failed is tried last.
pub const SHUNNED: Duration = Duration::from_secs(30);
/// The period of the head schedule, unless epochs are very short.
pub const HEAD_PERIOD: Duration = Duration::from_secs(10);
/// Without that schedule, heads older than this are fetched again before a proof.
pub const HEAD_AGE: Duration = Duration::from_secs(1);
/// How often a running wallet looks for upkeep.
pub const UPKEEP_PERIOD: Duration = Duration::from_millis(500);
pub const PRICE_AGE: Duration = Duration::from_secs(60);
/// Gateways that are asked for their prices when the first two disagree.
pub const PRICE_VOTERS: usize = 5;
/// A deposit reaches every gateway within this time of its root.
pub const DEPOSIT_DELAY: Duration = Duration::from_secs(3);
/// It usually takes much less than this.
pub const DEPOSIT_MOMENT: Duration = Duration::from_millis(200);
/// A wallet can go back on the roots that it saw this long before its newest, and on none twice as old.
pub const FALLBACK_TIME: Duration = Duration::from_secs(15);

/// A deposit code's number is drawn from this many, and from two more for each one funded in its
/// epoch. Two copies of a wallet hand out the same code once in so many times, and a search for
/// deposits works out that many codes for each epoch.
pub const CODE_WINDOW: u32 = 1024;
/// Unfunded deposit codes of one epoch.
pub const CODE_GAP: u32 = 256;
/// Epochs whose codes are kept worked out.
pub const CACHED_EPOCHS: usize = 64;
/// Leaves that a call may have to wait for. While at most this many deposits and epochs have gone by,
/// a wallet also looks for other copies' codes with no reason to think that there are any.
pub const ROUTINE_LEAVES: u64 = 1024;
pub const ROUTINE_EPOCHS: u32 = 32;
/// Tiles fetched side by side.
pub const TILE_FETCHES: usize = 8;

/// Spends that may be waiting for their proofs before no more lanes are opened.
pub const PROOF_BACKLOG: usize = 4;
/// Jobs of one plan that run side by side.
pub const JOBS_AT_ONCE: usize = 6;
/// Money is set aside for at most this many new lanes for each that is in use.
pub const LANE_GROWTH: usize = 4;
/// While calls end at least this often, the money is not spread over all that are waiting.
pub const TURNOVER: Duration = Duration::from_secs(1);
/// The most calls at once that proofs are kept ready for.
pub const READY_PROOFS: usize = 32;
/// Proofs after which the prover stores multiples of its bases.
pub const PRECOMPUTE_AFTER: usize = 24;
/// The most threads that make proofs ahead.
pub const SPARE_THREADS: usize = 8;
/// A caller who comes this soon after a call's end is given one more lane, to alternate with.
pub const HURRY: Duration = Duration::from_millis(300);
/// How long calls that overlapped or hurried are expected to do so again.
pub const BURST_MEMORY: Duration = Duration::from_secs(120);
/// How long after a call a proof is kept ready for its reserve,
pub const CALL_MEMORY: Duration = Duration::from_secs(300);
/// unless this many calls with other reserves come first.
pub const PASSED_OVER: usize = 8;
/// Reserve tiers for which proofs are kept ready.
pub const PREPARED_TIERS: usize = 3;
/// History entries kept in the state file before they move to the history file.
pub const RECENT_HISTORY: usize = 32;

pub const REQUEST_BYTES: usize = 32 << 20;
/// Of a request's path and the headers that are sent. No gateway takes more.
pub const HEAD_BYTES: usize = 16 << 10;
/// The deployment, the price table, the heads, or a free route's reply.
pub const DOCUMENT_BYTES: usize = 16 << 20;
pub const REFUSAL_BYTES: usize = 64 << 10;
/// Connections that the proxy serves at once. Further ones wait in the listen queue.
pub const CONNECTIONS: usize = 2048;
/// Receipts that the proxy keeps for apps to fetch.
pub const RECEIPTS: usize = 1024;
/// How long it holds back the end of a reply that came without a refund ticket, to fetch that.
pub const RECEIPT_TIME: Duration = Duration::from_secs(2);
/// How long it expects a client to repeat a request whose reply was cut.
pub const CUT_MEMORY: Duration = Duration::from_secs(60);
/// How long it reads on after its last reply on a connection.
pub const LINGER_TIME: Duration = Duration::from_secs(10);
/// What the proxy holds of a whole reply, so that its head can give the cost, or an error if it is cut.
/// It also reads this far ahead of an app.
pub const HELD_REPLY_BYTES: usize = 16 << 20;
/// How long it holds one that is still arriving. Some apps give up after 5 s of silence.
pub const HELD_REPLY_TIME: Duration = Duration::from_secs(3);
/// A whole reply of less than this is held until its refund ticket has come, however late that is.
pub const SHORT_REPLY_BYTES: usize = 64 << 10;
/// Credit is low below this fraction of what the wallet held after its last deposit,
pub const LOW_SHARE: u64 = 10;
/// or below so many reserves of the last call.
pub const LOW_RESERVES: u64 = 3;
/// With fewer deposits than this in the whole tree, the owner is warned.
pub const FEW_DEPOSITS: u64 = 100;
/// The longest name of a model that the history keeps.
pub const MODEL_BYTES: usize = 200;
/// The shortest token that apps may be asked for.
pub const TOKEN_BYTES: usize = 16;
/// How long the proxy keeps a connection on which no request comes.
pub const KEEP_ALIVE: Duration = Duration::from_secs(300);
/// How long a proxy that is told to stop waits for the calls that are under way.
pub const DRAIN_TIME: Duration = Duration::from_secs(60);
/// Notes that are given once each, such as the names of removed fields.
pub const MENTIONS: usize = 64;
/// A JSON-RPC reply, which is held whole so that its ids can be put back.
pub const RPC_REPLY_BYTES: usize = 256 << 20;
/// The newest JSON-RPC calls, which an app can still cancel by their ids.
pub const RPC_CALLS: usize = 2 * CONNECTIONS;

/// A price may rise to this many times what the owner accepted before it is refused.
pub const PRICE_RISE: u64 = 2;
/// A renewal pays a base fee of up to this many nano-dollars whatever was accepted, or credit would expire.
pub const RENEWAL_FEE: u64 = 10_000_000;
/// Risen prices that one note names.
pub const NAMED_RISES: usize = 4;
/// Price tables kept besides the accepted one, each the first to price some call.
pub const LATER_TABLES: usize = 64;
/// Places that replies have sent an app to, before any place may be one.
pub const NAMED_PLACES: usize = 256;
/// Names of reply headers that are remembered. A further one is withheld from the app.
pub const HANDED_HEADERS: usize = 1024;
