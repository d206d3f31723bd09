//! Every limit and interval of this crate. None of them bears on safety within the fault budget.

use crate::Tick;

pub const MAX_REPLICAS: usize = 5;

/// Claims and look-ups under way in one coordinator. Settling is never refused.
pub const MAX_OPERATIONS: usize = 65_536;
/// How long a claim, a look-up or a sweep's recovery may take.
pub const DEADLINE: Tick = 3_000;
/// A caller's claim or look-up always has time for so many measured round trips, up to this long.
/// A recovery takes three.
pub const LEAST_ROUND_TRIPS: Tick = 4;
pub const LONGEST_DEADLINE: Tick = 12_000;
/// Settling reports failure after the first of these, and goes on trying until the second.
pub const SETTLE_PATIENCE: Tick = 5_000;
pub const SETTLE_DEADLINE: Tick = 60_000;
/// Bounds on the wait, beyond the round trip, before more than the nearest majority is asked.
pub const MIN_HEDGE: Tick = 20;
pub const MAX_HEDGE: Tick = 500;
/// The same where every majority has a node that is past its capacity.
pub const CROWDED_HEDGE: Tick = 1_400;
/// A replica that stumbles twice within this time is not relied on until it has gone as long without.
pub const DOUBT: Tick = 8_000;
/// A question to a nearer replica may wait this long for company, while its answer would still come
/// back this much sooner than the farther one's.
pub const MAX_HEAD_START: Tick = 40;
pub const HEAD_START_MARGIN: Tick = 15;
/// Nobody waits for a decided mark, so it may wait this long for company.
pub const MARK_SLACK: Tick = 200;
/// How often a gateway that posts charges closes its tills of earlier epochs (S27).
pub const TILL_CLOSING_INTERVAL: Tick = 10_000;
/// Before a replica that has not answered is asked again.
pub const RESEND: Tick = 500;
/// Before replicas that have all answered, but made no majority, are asked again.
pub const REASK: Tick = 25;
/// Once a node is past its capacity, a gateway lets only as many claims wait for it as it answers in this time
/// beyond the round trip, or if it votes in rare bursts, in up to the second. So few may always wait.
pub const QUEUE_TIME: Tick = 700;
pub const LONGEST_QUEUE: Tick = 2_500;
pub const FEW_CLAIMS: usize = 8;
/// It is past that once more than so many wait, who would take longer than this, and their wait has grown
/// over so many periods.
pub const MANY_CLAIMS: usize = 64;
pub const LONG_QUEUE: Tick = 1_000;
pub const QUEUE_PERIOD: Tick = 100;
pub const GROWING_PERIODS: u32 = 3;
/// The limit goes when half of it has not been taken for this long.
pub const ROOMY_TIME: Tick = 10_000;
/// How often an attempt that tied with a rival tries afresh.
pub const MAX_TIES: u32 = 4;

/// What one gateway keeps for seats that have yet to confirm it (S29). Beyond it, the oldest goes.
pub const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// What a notice counts as, besides its annex.
pub const NOTICE_BYTES: usize = 256;
/// A batch of notices is full at this size.
pub const BATCH_BYTES: usize = 128 << 10;
/// Batches that one node has been sent and has not confirmed.
pub const BATCHES_UNDER_WAY: usize = 8;
/// Between two batches for one node, unless the second is full.
pub const BATCH_GAP: Tick = 50;
/// A gateway that is not yet sure of a node sends it a batch this often, if need be an empty one.
pub const ASSURANCE_GAP: Tick = 2_000;
/// How long a batch may wait for company.
pub const BATCH_SLACK: Tick = 25;

/// A home's share of a claim's [`DEADLINE`]. The spread shard has the rest.
pub const HOME_DEADLINE: Tick = 2_000;
/// A call starts on its home's grant only this soon after the ledger confirmed the map (H4).
pub const MAP_CONFIRMED_WITHIN: Tick = 1_500;
/// And only while no second claim on its spread shard is older than this.
pub const PROMPT_SECOND_CLAIM: Tick = 1_000;
/// For this long after one has failed, that shard's spends are refused before their homes are asked.
pub const REST_AFTER_FAILURE: Tick = 1_000;
/// A closed home bars its tickets only this long after a gateway has heard of it (H7).
pub const CLOSING_HEEDED_AFTER: Tick = 5_000;
/// Nobody waits for a home's settlement, so it may wait this long for company.
pub const HAND_OVER_SLACK: Tick = 25;

/// A call counts as running for this long after its claim or its coordinator's last word (S5).
pub const LEASE: Tick = 6_500;
/// A cover's copy of a claim has only this long for a heartbeat to name it. The replicas that granted
/// it guard it meanwhile, and a whole new lease would keep the calls of a lost region from their refunds.
pub const COVER_LEASE: Tick = 2 * HEARTBEAT;
/// How often a coordinator names its running calls, and how long that may wait for company.
pub const HEARTBEAT: Tick = 625;
pub const HEARTBEAT_SLACK: Tick = 100;
/// A gateway that is out of touch for no longer than this keeps its running calls.
pub const BORNE_CUT: Tick = 5_000;
/// Calls that one node remembers as named. Beyond it, only those that it has a record of get a lease.
pub const MAX_NAMED_CALLS: usize = 2_000_000;
/// Releases that one replica remembers in case their claims come after them.
pub const MAX_EARLY_RELEASES: usize = 256;
pub const MAX_RUNNING_PER_MESSAGE: usize = 8_192;
pub const SWEEP_INTERVAL: Tick = 250;
/// For each so many shards that it holds, a node waits a tick between two looks at them all.
pub const REPLICAS_PER_TICK: Tick = 32;
/// The same, up to a sweep's interval, while nothing is due but routine rounds.
pub const ROUTINE_REPLICAS_PER_TICK: Tick = 4;
/// For each so many, it also waits as long as it has been late for those looks, up to the second time.
pub const REPLICAS_PER_LATE_TICK: Tick = 128;
pub const LONGEST_REST: Tick = 1_500;
/// For each so much of that wait, a shard's routine rounds are put off by one more look, up to so many.
pub const REST_PER_PASS: Tick = 32;
pub const MOST_PASSES: u64 = 15;
/// Each seat sweeps this much later than the one before, so that they seldom compete.
pub const SWEEP_STAGGER: Tick = 500;
/// By then an orphan has its refund (S5).
pub const REFUNDED_WITHIN: Tick = 10_000;
/// By then a sweep has filed a settlement whose decided mark was lost.
pub const SWEPT_WITHIN: Tick = 15_000;
/// Sweeps that one node has under way. A gateway may die with so many calls open, and so far from the others.
pub const MAX_SWEEPS: usize = 8_192;
const ORPHANS: usize = 60_000;
const FAR_ROUND_TRIP: Tick = 200;
/// A node that is ticked this late was paused, and may have heartbeats yet to read.
pub const PAUSE: Tick = 2_000;

/// Undecided records in one node, past which it refuses new claims.
pub const MAX_OPEN_RECORDS: usize = 2_000_000;
/// Replies that wait for a sync, past which new claims are refused. At twice as many, all is refused.
pub const MAX_HELD_REPLIES: usize = 32_768;

/// The longest state of a spend, annex included. A page's is [`quietmeter_protocol::Page::MAX_BYTES`].
pub const MAX_SPEND_STATE_BYTES: usize = 512;
/// So many bytes of a long state weigh as much as one paid call's record.
pub const BYTES_PER_WEIGHT: u64 = 64;
/// The undecided pages in one node, past which it refuses new ones. Each new log repeats them.
pub const MAX_OPEN_PAGE_BYTES: u64 = 32 << 20;
/// The new pages that a node takes, and for how long that can be saved up. Its log gets each four times.
pub const PAGE_BYTES_FILED_PER_SECOND: u64 = 4 << 20;
pub const SAVED_UP_PAGE_FILING: Tick = 4_000;
/// The pages that a node reads for callers, who pay nothing for that.
pub const PAGE_BYTES_READ_PER_SECOND: u64 = 16 << 20;
pub const SAVED_UP_PAGE_READING: Tick = 250;

/// A search of more epochs than this is wide.
pub const NARROW_SEARCH: u32 = 3;
/// The epochs that a gateway's wide look-ups may span, and the most that one of them counts as.
pub const LOOK_UP_EPOCHS_PER_SECOND: u64 = 20_000;
pub const WIDEST_LOOK_UP: u64 = 400;
/// For how long that allowance can be saved up.
pub const SAVED_UP_LOOK_UPS: Tick = 1_000;
/// The sealed files that a node's serving thread may read for wide searches. Files that another
/// thread has read are free.
pub const SEALED_SEARCHES_PER_SECOND: u64 = 2_000;
/// For how long that can be saved up. Ballots may overdraw as much again.
pub const SAVED_UP_OWN_READS: Tick = 2_000;

/// Of one queue of wide searches.
#[derive(Clone, Copy)]
pub struct QueueLimits {
    pub threads: u32,
    /// The time that they may spend reading, in percent of one thread's.
    pub percent: u64,
    /// Searches that wait or run, and their sealed files.
    pub searches: u64,
    pub files: u64,
}

/// A full queue of any kind is about a second of cold reads.
pub const CLAIM_SEARCHES: QueueLimits =
    QueueLimits { threads: 4, percent: 400, searches: 2048, files: 32_768 };
/// Prepares and accepts search only at a replica that missed the claim, so there are few.
pub const BALLOT_SEARCHES: QueueLimits =
    QueueLimits { threads: 2, percent: 200, searches: 1024, files: 16_384 };
/// Look-ups cost their sender nothing, so they leave most of even a single core to paid calls.
pub const LOOK_UP_SEARCHES: QueueLimits =
    QueueLimits { threads: 1, percent: 25, searches: 512, files: 8192 };
/// Questions that may wait for another's search of the same key: a few rivals, and their resends.
pub const FOLLOWERS: usize = 15;
/// For how long a queue's share of time can be saved up.
pub const SAVED_UP_READING: Tick = 500;
/// A search that has not begun by then is refused.
pub const SEARCH_WAIT: Tick = 1_000;

/// Sizes of one answer to a peer. Each stays under 1 MiB.
pub const PORTION_RECORDS: usize = 2_048;
/// Undecided records also end a portion once their annexes have so many bytes.
pub const PORTION_ANNEX_BYTES: usize = 256 << 10;
/// They go with a summary, and add under 700 kB to it.
pub const PORTION_SUBTOTALS: usize = 16_384;
/// By weight.
pub const PORTION_SETTLEMENTS: usize = 4_096;
pub const PORTION_BYTES: usize = 768 << 10;
/// Portions of sealed files that a node awaits from one source. They fit the queue of its link.
pub const PORTIONS_UNDER_WAY: usize = 10;
/// A smaller file is fetched beside those.
pub const SMALL_FILE_BYTES: u64 = 4 << 10;
pub const MAX_SHARED_CURSORS: usize = 256;
pub const MAX_SHARED_BATCHES: usize = 256;
/// A summary lists every epoch that has settlements, so this bounds the credit lifetime.
pub const MAX_LIFETIME: u32 = 5_000;
/// Pruned epochs that keep totals of their own. The oldest are added to the next of their generation.
pub const MAX_PRUNED_EPOCHS: usize = 4_096;
/// Between rounds with a peer while there is news, and after a long time without.
pub const PULL_BUSY: Tick = 2_000;
pub const PULL_IDLE: Tick = 16_000;
/// A peer is left unread for this long after another has shown that it is reading it.
pub const PULL_RELAYED: Tick = 6_000;
/// After a round that failed, doubling up to `PULL_BUSY`.
pub const PULL_RETRY: Tick = 50;
/// But it is read directly this often.
pub const PULL_DIRECT: Tick = 120_000;
/// Between rounds that compare the sealed epochs one by one, though their sum has not changed.
pub const PULL_THOROUGH: Tick = 3_600_000;
/// The longest wait before a fetch is sent again.
pub const MAX_FETCH_RESEND: Tick = 4_000;

pub const MAX_AUDITS_PER_SHARD: usize = 16;
pub const AUDIT_DEADLINE: Tick = 20_000;
/// Before an audit is also asked of the next replica.
pub const AUDIT_HEDGE: Tick = 2_000;
/// An audit that must read its peers again takes their summaries in this late. By then the gateways have
/// told it all that is in them.
pub const AUDIT_LAG: Tick = 2 * MARK_SLACK;
/// For this long it reads again until nothing new comes of it. Every other replica has then been asked too.
pub const AUDIT_PATIENCE: Tick = 10_000;

/// Between repeats of a report that the map does not show yet.
pub const REPORT_INTERVAL: Tick = 1_000;
/// Reports wait this long for others to share a command with.
pub const REPORT_DELAY: Tick = 20;
/// A node that votes marks its disk this often, or in a large cluster so much less often that the
/// ledger takes ten marks a second. A copy of the disk that is younger cannot be told from it (S18).
pub const MARK_INTERVAL: Tick = 1_000;
pub const MARK_INTERVAL_PER_NODE: Tick = 100;
/// Each start changes views, so a disk that is damaged again and again waits, doubling up to this.
/// Its other shards vote meanwhile.
pub const MAX_RESTART_DELAY: Tick = 64_000;

/// A replica asks for a peer to be benched once it has been out of reach, or else behind, for this long.
pub const BENCH_UNREACHABLE: Tick = 2_000;
pub const BENCH_BEHIND: Tick = 5_000;
/// A replica that is soon benched again waits before it returns, doubling up to the last of these.
pub const FIRST_BENCH_PAUSE: Tick = 1_000;
pub const LAST_BENCH_PAUSE: Tick = 16_000;
/// One whose seat is to move waits at least this long, so that a slow ledger can give the seat away (S17).
pub const MOVING_BENCH_PAUSE: Tick = 4_000;
/// A newcomer that has caught up waits this long for the ledger to give it its vote, and then asks its peers.
pub const RETURN_PATIENCE: Tick = 2_000;

// How the limits depend on each other. A change that breaks one of these does not compile.
const _: () = {
    assert!(MIN_HEDGE <= MAX_HEDGE && REASK <= RESEND && RESEND <= MAX_FETCH_RESEND);
    assert!(PULL_RETRY <= PULL_BUSY && PULL_BUSY <= PULL_IDLE);
    assert!(FIRST_BENCH_PAUSE <= LAST_BENCH_PAUSE && SETTLE_PATIENCE < SETTLE_DEADLINE);
    let unnamed = HEARTBEAT / 2 + HEARTBEAT + HEARTBEAT_SLACK;
    assert!(
        unnamed + BORNE_CUT < LEASE && unnamed < COVER_LEASE,
        "no running call loses its lease"
    );
    assert!(
        MAX_HEDGE <= CROWDED_HEDGE && MAX_HEAD_START + CROWDED_HEDGE + RESEND < DEADLINE,
        "every replica is asked, and again"
    );
    assert!(MAP_CONFIRMED_WITHIN + DEADLINE < CLOSING_HEEDED_AFTER, "second claims come first");
    assert!(SEARCH_WAIT + RESEND < DEADLINE, "a search is refused while its asker still waits");
    assert!(DEADLINE < SETTLE_PATIENCE, "only settling gives up on its caller and goes on");
    assert!(
        SWEEP_INTERVAL < LONGEST_REST && LONGEST_REST < PAUSE && PAUSE < LEASE,
        "a pause is noticed before leases end"
    );
    let last_sweep = LEASE + SWEEP_INTERVAL + (MAX_REPLICAS as Tick - 1) * SWEEP_STAGGER;
    assert!(last_sweep < REFUNDED_WITHIN, "every seat sweeps in time");
    let turns = (ORPHANS / 3).div_ceil(MAX_SWEEPS) as Tick;
    assert!(
        LEASE + SWEEP_INTERVAL + turns * 3 * FAR_ROUND_TRIP < REFUNDED_WITHIN,
        "and all of them"
    );
    assert!(LONGEST_QUEUE < DEADLINE, "a claim that a node has room for is answered in time");
    assert!(last_sweep + DEADLINE < SWEPT_WITHIN, "a reopening's window covers a sweep (S16)");
    assert!(2 * PULL_BUSY < PULL_RELAYED, "one late round does not end the relaying of cursors");
    assert!(AUDIT_HEDGE * (MAX_REPLICAS as Tick) < AUDIT_DEADLINE, "every replica can be asked");
    assert!(
        AUDIT_HEDGE * (MAX_REPLICAS as Tick) <= AUDIT_PATIENCE && AUDIT_PATIENCE < AUDIT_DEADLINE
    );
    assert!(REPORT_DELAY < REPORT_INTERVAL && MAX_SWEEPS < MAX_OPERATIONS);
    assert!(MAX_LIFETIME as u64 <= CLAIM_SEARCHES.files / 2, "the widest renewal fits its queue");
    assert!(LOOK_UP_SEARCHES.percent <= 100 * LOOK_UP_SEARCHES.threads as u64);
};
