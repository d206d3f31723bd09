# `renew` succeeded and left a due payout to expire

`renew-skips-due-voucher` was found by a model that tested the clients.

**How it showed.** With the ledger down, `renew` in the second half of the lifetime exited 0. The owner had no reason to run it again, and lost an unredeemed $20.

**Cause.** A gateway says `paid_out` when it cannot ask the ledger, [so that calls go on](catch-up-needs-ledger.md). The wallet took any answer as the end of the matter for that epoch, and `renew` did not count payouts among what was left.

**Fix.** `renew` fails while a payout that is old enough to be voided is still open. That also covers a restore's pause, the daily limit on voids, and nodes of 0.3.0, none of which an error from the gateway would.
Every command that collects refunds asks about such a payout again, even in the same epoch.

**Tests.** `a_renewal_fails_if_it_cannot_take_back_a_payout_that_is_due`, and in the model `a_payout_that_was_not_voided_is_asked_about_again_in_the_same_epoch`. Both were seen to fail without the fix.

**Cost.** While the ledger is down, `renew` also fails for such a payout that was redeemed, since nobody can say so. It has renewed the rest by then.

The cluster test at first failed in two of four runs. It waited for the gateways to show the due epoch, while the wallet learns it from the relay, a moment later. It now waits for the relay too.
