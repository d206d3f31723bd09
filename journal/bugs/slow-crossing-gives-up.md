# A slow crossing gave up while it was getting on

**Found by** `tests/upgrade`, in the scene `wallets_into_notes`, on a machine with about twenty runnable threads for each core. A backup of an old wallet had paid nine fees
of its crossing, and then its call ended in "the epoch is too old; prove the same ticket again". No money was at risk, since the next command goes on with a crossing.

**Cause.** The scene's epochs last 10 s, and a spend may be one epoch behind. The wallet's history has a gap of 22 s, three accepted spends, and then 23 s until the error. That fits two
proofs that came too late. A call gets one more try at a stale root or epoch once its 12 s for retries are over, and those start again only after eight jobs have succeeded in a row.
So the second late proof ended the call, though spends had been accepted in between. A slow device on a ledger with quick roots can meet the same.

**Fix.** An accepted spend gives that try back, up to eight times in a call.

| Rejected | Why |
|---|---|
| Longer epochs in the scene | It hides the fault |
| Any job that succeeds gives the try back | A look-up that works can alternate with a spend that never does |
| No limit | A provider could accept built-in calls and refuse the others for ever, at a base fee each time |

**Test.** `a_slow_crossing_outlasts_a_few_stale_proofs_if_spends_are_accepted_between_them`, in `crates/wallet/src/pay/patience.rs`.
