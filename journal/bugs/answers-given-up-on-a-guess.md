# Paid answers were given up on a guess

A model that tested the core found four cases, each with a script that takes minutes. 0.4.0 has them all.

| How it showed | The guess | Fix |
|---|---|---|
| A link between gateways lost 45% of its packets, and 13 of 16 downloads were lost | A gateway that is linked and slow to answer was not called out of reach, so the wallet gave up after 30 s | `answer_unreachable` names a gateway unless all have denied having the row. A wallet that knows its call's gateway waits whatever the others say |
| Two new gateways were cut off for a minute | Only listed gateways could be out of reach | So can any process whose link has broken |
| A direct wallet's line failed one way while its gateway stopped | Its reset meant that it had left, so the drain ended its running call after 30 s | A drain treats rows as any gateway does |
| A relay and a gateway stopped while a line was out | The relay's own close meant that its caller had left | [A bequest](gateway-waits-for-reports.md) takes such rows too |

**Cost.** A killed wallet's long job, feed or large download can hold a gateway's stop for its ten minutes.

**Tests.** `a_silent_link_is_given_up_only_on_evidence` and `an_inherited_answer_waits_as_long_and_so_does_a_paid_one_whose_gateway_no_other_reaches` expected the early end, and now expect the wait.
`a_draining_gateway_keeps_its_answers_while_its_only_link_is_broken` has a gateway that is not listed.
`a_caller_who_seems_to_have_left_a_draining_gateway_loses_no_answer_early_or_late` has the last two cases.
