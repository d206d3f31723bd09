# After a stall of the store, repeating `withdraw` took the money twice

Found by a model that tested the wallet.

**How it showed.** The store stalled between a payout's claim and its settlement. The gateway said `shard_unavailable` and went on settling. A `--direct` wallet
forgot the payout, and the same command then withdrew a second $8, while `balance` still counted the first as money to spend.

**Cause.** A direct spend that every gateway had refused was taken for one that would never be charged. That is true of a call, whose backend has not run. A payout's
only work is its settlement, so a refusal for now says nothing about it.

**Fix.** A payout's spend is in doubt once it has left, as a relayed one always was. It keeps its lane and its payee until the ticket is decided.
Having the gateway say `in_progress` would not have done: gateways of 0.3.0 and a second gateway that cannot reach the shard still say `shard_unavailable`.

**Test.** `a_payout_that_is_refused_for_now_and_made_all_the_same_is_not_made_again`.
It was seen to fail without the fix.

**Cost.** After a final refusal, a direct wallet shows the amount as pending until the command is repeated or the spend is taken back.
