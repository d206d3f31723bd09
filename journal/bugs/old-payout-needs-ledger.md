# A wallet that had ever withdrawn could not cross a switch while the ledger was down

Found by a model, in the first independent check of 0.3.0.

**How it showed.** After a rotation and with the ledger down, every call of such a wallet failed, even if its voucher had been redeemed long before.

**Cause.** A crossing waits for each payout's fate, since money that lapses later would find its gate used. Only the ledger could tell that fate.

**Fix.** At each switch, and when it starts after one, a gateway copies the ids of the newest 400,000 redemptions. It uses them only while it cannot reach the ledger. "Redeemed" is final and returns no money,
so a stale or partial copy can mint nothing.

**Test.** `a_wallet_whose_payouts_were_redeemed_or_lapsed_crosses_while_the_ledger_is_down`.
It was seen to fail with the copy unused.

**Cost.** Up to 13 MB from the ledger for each gateway at a switch, and about 20 MB of its memory.

**A wallet whose voucher lapsed at that switch** still waited for the ledger (`lapsed-payout-needs-ledger`). A complete copy gives the ledger's own answer for those too. We had not used it, since it would refund money just when a restore is likeliest,
with only the gateways' memory to show it. Now that [store nodes keep the same list](replay-without-gateways-pays-twice.md), a gateway calls any id lapsed that its complete copy lacks. The test above has both kinds of payout, and was seen to fail without this.

A wallet still waits if the deployment has had over 400,000 redemptions, or if its payout was a lifetime old at the switch. The ledger may have [renewed](early-renewal-loses-voucher.md) such a one, and a second refund ticket would mint.
