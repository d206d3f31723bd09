# A snapshot withdrew again when nobody said whom its payout had paid

Scripts: `unnamed-redemption-withdraws-again`, `old-ledger-hides-second-reference` and `distant-ledger-withdraws-again`, found by a model that tested the fixes for payouts.

**How it showed.** A disk snapshot was taken between a payout and its `--instead-of`, and the second voucher was redeemed. The snapshot was put back, and `withdraw` for the second reference made another payout.

**Cause.** A gateway says that a payout was redeemed without saying to whom, if the ledger is down, runs 0.3.0, or is too far away for the look-up's second question. The wallet then took it for its own reference's and forgot it, before it had any sign of the other copy.
The third case came with [the wait for a distant ledger](distant-regions-have-no-ledger.md), since such a payout was refused before.

**Fix.** The wallet keeps that payout, and doubts it with the open ones at the first sign of another copy. A gateway's note of a further reference now counts as such a sign. Doubting it at once would have asked every only copy for `--new`.

**Test.** `a_payout_that_was_redeemed_for_an_unnamed_payee_is_doubted_once_another_copy_shows`, and the scripts.

**Cost.** One entry in the state for each such payout. A wallet that has since been restored or copied needs `--new` for that amount, or for `all`.

**How it ended.** A snapshot with no witness did not look for the note of a payout that it had already closed in this way, and withdrew again when that was run.
[Slips](../payout-slips.md) have replaced the doubts, the witnesses and `--new`, and the test named above with them.
