# A stall of the store failed jobs that never ran as "may have run"

A tester, which is a model, found this in 0.5.0, with homes. The store's nodes stood still for a little over 2 s. Some jobs that never reached the backend were then refused as ones that may have run, which tells an app not to send them again.

**Cause.** A claim timed out at its home, and the seats took it just afterwards. Nobody ran it, and it was refunded in full when its lease ended. The wallet pays again for such a job if gateways have answered all of its offers.
But the stalled home had been named as silent, so some offers were hedged. A hedged offer that then heard `in_progress` or `already_spent` went on counting as one that had met silence.

**Fix.** Any word of a gateway but the answer itself ends the doubt about a hedged offer, as it does for any other.

| Option | Verdict |
|---|---|
| Pay for jobs from lanes that have no home, as planned | Not built. It would also end the doubt about jobs that were on their way to a lost region, which [stays](../asking-first.md#what-cannot-be-had). It needs a second supply of lanes, and costs each job about 90 ms |
| **Count hedged offers rightly** | Chosen. The wallet already had the word that it needed |

**Test.** `a_hedged_offer_that_is_told_of_an_earlier_claim_has_not_met_silence`, and the model of a hostile relay has such offers. The tester's script depends on timing, and is not kept.
Of its 270 jobs, 5 and 6 were doubted in two clusters before the fix, and none in seven after it. In two of those we counted 108 and 126 full refunds, so the stalls still bit. The later build also had other changes to the store.

**Cost.** None.
