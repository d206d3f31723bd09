# A wallet that had ever withdrawn could not cross a switch while the ledger was down

Found by a model, in the first independent check of 0.3.0.

**How it showed.** After a rotation and with the ledger down, every call of such a wallet failed, even if its voucher had been redeemed long before.

**Cause.** A crossing waits for each payout's fate, since money that lapses later would find its gate used. Only the ledger could tell that fate.

**Fix.** At each switch, and when it starts after one, a gateway copies the ids of the newest 400,000 redemptions. It uses them only while it cannot reach the ledger, and only to say "redeemed". That fate is final and returns no money,
so a stale or partial copy can mint nothing.

**Test.** `a_wallet_whose_payout_was_redeemed_crosses_while_the_ledger_is_down`.
It was seen to fail with the copy unused.

**Cost.** Up to 13 MB from the ledger for each gateway at a switch, and about 20 MB of its memory.

**Still open.** A wallet whose voucher lapsed at that switch still waits for the ledger, and loses nothing by it. `lapsed-payout-needs-ledger` shows that. We worked through calling every id lapsed that a complete copy lacks. The copy is
[signed by now](bug-replayed-voucher-paid-twice.md), and would give the ledger's own answer. But it would refund money just when a restore is likeliest, with only the gateways' memory to show it. If they restart too, billing's replay has the same
payout paid as well, so this would trade a wait for a loss. Crossing without the answer would strand the money behind a used gate.
