# A failed `--instead-of`, repeated without the option, made a second payout

A model that tested 0.4.0 saw it once, and left it as a lead with no script.

**How it showed.** `withdraw 5 --payee B --instead-of A` failed while the store was down. The manual says to run a failed withdrawal again with the same payee, and `withdraw 5 --payee B` then took another $5.

**Cause.** Only a common page, or before notes a slip, ties a further reference to its payout. An order that failed before it got that far left no trace, so `B` looked new.
[An earlier fix](instead-of-pays-twice.md) had kept the reference only once a proof for it was about to leave.

**Fix.** The wallet saves "B instead of A" in its state before it sends anything, above both schemes. A later order for `B` with no option goes on with that one, and says so. The entry goes once `B` has its voucher, if the first order is refused outright, or if `A` turns out to have no payout. In that last case the plain order makes a new one.

**What lost.** Refusing the plain repeat would turn the manual's advice into an error. Keeping the entry with the purses would have missed a wallet before notes, and an order that fails while it fetches heads.

**Test.** `a_repeat_that_leaves_out_instead_of_withdraws_nothing_more`, under each scheme.

**Cost.** Two writes for each `--instead-of`, and an optional field in `state`, which 0.4.0 drops if it saves that file. Another copy of the wallet cannot know of an order that never left this machine, so repeat the whole command there.
