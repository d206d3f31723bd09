# One unsigned `paid_out` emptied the balance and linked the next calls

Covers `false-paid-out`, found by a model in the first independent check of 0.3.0, and `false-paid-out-look-up`, found by a model that read the code and then ran it.

**How it showed.** One `409 paid_out`, for a call or a look-up, made the wallet book the lane as withdrawn and look up every other lane. That linked its next six calls.

**Cause.** The refusal is not signed, and was believed as a refund ticket is.

**Fix.** It is judged once, in `Lanes::paid_out`. Gateways now show the claim's salt, state and epoch. The wallet believes the refusal if it has itself offered the ticket as a payout, or
if the state opens to zero under a salt that it has never sent. A state that opens is not enough: the provider can echo the very spend that it refuses, and subtract a guess at what is left.

Otherwise that lane alone counts as pending and is asked about again. No hold ends and nothing is booked. Gateways of 0.3.0 show no claim, so catching up passes over such a lane, which gives
a liar nothing that a false `not_spent` does not. Believing the word during any catching up, as was first proposed, would have left the lie to every crossing, whose time the provider picks.

**Tests.** `a_false_paid_out_takes_no_lane_and_shows_no_other_ticket` on a cluster. The model's gateways had never said anything false. They now can, in
`a_false_paid_out_takes_no_money_and_shows_no_other_ticket`, and can be those of 0.3.0.
Both were seen to fail with the refusal believed.

**Cost.** An optional field in the refusal. Behind gateways of 0.3.0, a restored backup shows an open payout as `pending` until `withdraw` gets its voucher.
