# A stopping gateway that was cut off dropped its answers

Found by a model that tested the core. 0.4.0 has it too.

**How it showed.** A gateway got SIGTERM, and was then cut off from its relay and the other gateways for 20 s. A job of $2 ended meanwhile. It was charged, and its answer was lost.

**Cause.** A drain closes its rows if no other gateway could pass a request on. It judged that by the links of the moment.

**Fix.** A gateway that has not said that it stops is expected back: for ten minutes if its link fell silent, and for 30 s if it closed, as at a crash.

**Cost.** The last gateway to stop can stay for as long, if it has an answer in doubt and another was lost just before.

**Test.** `a_draining_gateway_keeps_its_answers_while_its_only_link_is_broken`. The tester's script, which takes minutes and needs root, was run once on the fix.
