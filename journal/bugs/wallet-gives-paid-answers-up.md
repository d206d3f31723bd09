# A wallet gave up answers that it could still have had

Scripts: `unreachable-gateway-loses-paid-answer`, `slow-line-loses-answers-that-relay-holds` and `outage-loses-one-price-stream`. Models found them, and a fourth case, by testing [the wait of ten minutes](outage-loses-paid-answer.md).

**Cause.** The wallet waited past 30 s only while the store showed its call running, or no gateway could be heard. So it gave up just when it had learnt that it had paid.

| How it showed | Fix |
|---|---|
| A job's gateway reached only the store for a minute. The wallet gave up, and paid $2 | `answer_unreachable` names a listed gateway that is out of reach, and the wallet then waits for a paid answer. [That gateway](../waybills.md#a-gateway-that-nobody-can-reach) also refunds what it has yet to settle |
| Settled answers stood in line at a relay, and their gateway died. The wallet dropped the only copies | A paid answer keeps its link while that connection is bringing a backlog |
| A stream at one price met an outage of 40 s | It is [settled last](dead-gateway-keeps-charge-of-feed.md) |
| A stream that a reloaded page had resumed met one | It counted as a free call, and now waits as a paid one does |

Keeping the link was not enough on the slow line: tries for the dead gateway opened six connections a second, and their replies starved the answers. Such a call now asks only every 15 s.
The rule also first needed the store's word that the call was paid, and one run of three still lost ten answers. Look-ups fail on such a line too, so an unknown fate now counts.

**The slow line is mended only in part.** Its script sends 30 answers of 60 kB over 20 kB/s, and kills a gateway once all are settled. It then held four times, in 130 to 150 s.
Four more runs beside a build had not ended after 245 s, with their wallets nearly idle. That was not traced. The script neither holds nor fails every time, so it is not among the tests.

A direct call to frozen gateways had also not ended after 750 s. By reading, its next offer began the ten minutes anew, which it no longer does.

**Cost.** An answer that is really lost, with its gateway dead and still listed, takes ten minutes to fail.

**Tests.** `an_inherited_answer_waits_as_long_and_so_does_a_paid_one_whose_gateway_no_other_reaches`, `a_paid_answer_in_line_at_its_relay_outlives_its_gateway` and `a_silent_offer_is_waited_for_only_once`.
