# Across a rotation and a restore, a payout was neither paid nor returned

Found by a model, in the first independent check of 0.3.0.

**How it showed.** Billing's answer to a redemption was lost, the key was rotated, and the wallet took its refund of nothing. After a restore billing's retry heard `lapsed`.

**Cause.** A gateway had signed a refund ticket by a fate that only the lost ledger knew. The manual had billing replay the redemptions that it had heard of, and leave out those that it had only sent.

**What cannot work.** To a restored ledger this voucher looks exactly like one that was in billing's hold at the rotation and has been refunded, so paying it unasked would pay all of those twice.
A fate kept in the store would be pruned, lost by `reopen` and unreadable by the ledger.

**First fix.** Billing checks a voucher, saves it as sent, redeems it, and after a restore replays the unanswered ones too. Without that check, every voucher that had lapsed in its hold and was sent while the ledger was
down would be replayed, and so paid on top of its refund. `payouts replay` now takes all that it can and names every line that it did not, since an unanswered voucher may rightly be refused.

That only moved the doubt to the provider, and did nothing for a billing system that follows the old steps.

**Second fix.** The gateway that signed the ticket knows the fate, and a restore keeps gateways running. We had ruled them out, since a stolen one could add ids. It cannot if the ledger signs each fate that it tells
([W7](../../docs/spec/payouts.md)). Gateways keep those, and hand them back when a change of the shard map turns out to be a restore. That comes before the store nodes have shown, and so before payouts can resume.
It also brings back a forgotten void whose wallet has had the money.

**Tests.** `gateways_remind_a_restored_ledger_of_the_fates_that_wallets_have_had`, and with restarted gateways `billing_replays_a_redemption_whose_answer_was_lost_if_gateways_have_forgotten`.

**Cost.** A second question to the ledger for each closed payout, and up to 20 MB in a gateway. Beside a ledger of 0.3.0, such a look-up takes 2 s longer.

**What remained.** Gateways keep these in memory alone, so a restart lost them. That took [a third fix](replayed-voucher-paid-twice.md).
