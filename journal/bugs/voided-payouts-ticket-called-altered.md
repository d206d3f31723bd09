# `gather` called a voided payout's refund ticket altered

**Found by** a tester, which is a model: `gather-calls-voided-payouts-ticket-altered`. 0.4.0 has it too.

**How it showed.** A device died just after its payout was made, and billing voided the voucher two epochs later. Another device's first `gather` failed, and said that the gateway's ticket had been altered. No money was lost.
Once an app got the same words as a 502, just after a rotation had lapsed some vouchers. That this had the same cause is inferred.

**Cause.** No page said that the payout was made, so the device tried to cancel it. The refusal has the returned payout's ticket, which names a later epoch (W12), and only a look-up says in which epoch it was proved.
Asking for a voucher already fell back on a look-up, and a cancel did not.

**Fix.** Any spend of a payout's ticket that gets a ticket which it cannot read is followed by a look-up. A ticket that is really false fails there.
Adding the epoch to the refusal would not have helped beside gateways of 0.4.0.

**Test.** `a_device_gathers_a_voided_payout_that_it_never_heard_of`.

**Cost.** Half a second and one look-up, in that case alone.
