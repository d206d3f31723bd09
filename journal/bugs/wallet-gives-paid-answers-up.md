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

**That mended the slow line only in part.** With 30 answers of 60 kB over 20 kB/s, the script held four times, and hung four times beside a build. Counting the line's connections, and stalling it on purpose, showed three more causes.

| Cause | Fix |
|---|---|
| Each call asked again every 2 s, on a new connection. After a stall of 15 s the line carried 250 connections in 10 s, and no answer arrived for over 80 s. At 5 kB/s that began with no stall | All calls share a window of questions, which only prompt replies widen. The same runs then had at most 32 connections, and made steady progress |
| A call that has taken over 10 s waits on an `await`, which was dropped once its connection missed a ping. The only copy of the answer went with it: 16 of 30 were lost, with the window in place. A loaded machine makes calls that slow | It is watched like any other link |
| A link was kept only within 10 s of a backlog, so a stall ended it if its gateway had been restarted. This was found by reading | A link that falls mute in a backlog is kept for the ten minutes |

A fixed limit on open questions was weighed and not built: those that an outage swallows would hold it for 30 s after the line was back. Four plain runs on a loaded machine all held, so repeating the old script showed nothing.
The script now has answers of 20 kB, the wait and the stall, and a limit in bytes in place of time. 

The window first broke far wallets, as a tester showed in `far-wallet-loses-streams-in-short-cut`. With a round trip of 1 s no reply was prompt, and 18 of 40 streams were not resumed in time.
A call with no link now waits for no turn, and a reply that finds its call always counts as prompt.

A direct call to frozen gateways had also not ended after 750 s. By reading, its next offer began the ten minutes anew, which it no longer does.

**Cost.** An answer that is really lost, with its gateway dead and still listed, takes ten minutes to fail.

**Tests.** `an_inherited_answer_waits_as_long_and_so_does_a_paid_one_whose_gateway_no_other_reaches`, `a_paid_answer_in_line_at_its_relay_outlives_its_gateway`, `it_also_outlives_a_stall_of_that_line`,
`a_silent_line_gets_few_questions_and_one_that_is_back_soon_gets_all` and `a_silent_offer_is_waited_for_only_once`.
