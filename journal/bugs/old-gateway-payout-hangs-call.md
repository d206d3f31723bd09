# A call waited for a payout as if it were a running call

`old-gateway-payout-hangs-call` was found by a model that tested the wallet's fixes. It came with [the fix for a false `paid_out`](false-paid-out.md).

**How it showed.** With gateways of 0.3.0, and a backup from before a payout whose voucher was open, a call that the rest could not cover hung for minutes. A wallet of 0.3.0 refused it at once.

**Cause.** Those gateways cannot prove a payout, so its lane stays open. The planner counted every open lane as money that is about to return.

**Fix.** A call asks about such a lane once, and does not wait for it. The money still shows as pending, since the gateway's word may be false.

**Test.** `a_call_does_not_wait_for_a_payout_that_an_old_gateway_cannot_prove`.

**Cost.** After a false `paid_out`, a call that needs that lane fails for lack of money, and the next one asks again.
