# Across a rotation and a restore, a payout was neither paid nor returned

Found by a model, in the first independent check of 0.3.0.

**How it showed.** Billing's answer to a redemption was lost, the key was rotated, and the wallet took its refund of nothing. After a restore billing's retry heard `lapsed`.

**Cause.** The manual had billing replay only the redemptions that it had heard of, and leave out those that it had only sent. So a fate that a gateway had signed could change.

**Fix.** Billing checks a voucher, saves it as sent, redeems it, and after a restore replays the unanswered ones too. Without that check, every voucher that had lapsed
in its hold and was sent while the ledger was down would be replayed, and so paid on top of its refund. `payouts replay` now takes all that it can and names every line that it did not, since an
unanswered voucher may rightly be refused.

No change to the ledger alone can do it. To a restored ledger this voucher looks exactly like one that was in billing's hold at the rotation and has been refunded, so paying it unasked would pay all of those twice.
A fate kept in the store would be pruned, lost by `reopen` and unreadable by the ledger. Gateways remember nothing across a restart, and a stolen one could add ids.

**Test.** `a_redemption_whose_answer_was_lost_is_paid_after_a_rotation_and_a_restore`. It follows the new steps, which the programs of 0.3.0 also allow.

**Cost.** The doubt has moved to the provider. If a redemption that was sent never took effect, and a rotation, the wallet's refund and a restore all come before billing's retry, the customer is both paid and refunded,
and that ticket has had two refund tickets. Billing's check of what the customer paid in bounds the loss.

**Still open.** That case, which `replayed-voucher-paid-twice` shows. Closing it needs a record of each fate that outlives the ledger, and the two places for one fail as above.
