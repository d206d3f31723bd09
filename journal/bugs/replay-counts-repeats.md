# A replay printed a number that `resume` refused

`replay-counts-repeats` was found by a model that tested the operator's tools.

**How it showed.** Billing listed one voucher twice, as sent and as redeemed. `payouts replay` said that it took 3, and `payouts resume --redemptions 3` answered for good that the ledger knew of only 2.

**Cause.** One counted lines, and the other payouts.

**Fix.** `replay` counts different payouts, with `--voids` too. It costs nothing.

**Test.** `a_replay_counts_a_repeated_voucher_once`, which was seen to fail without the fix.
