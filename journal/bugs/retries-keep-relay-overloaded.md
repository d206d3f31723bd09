# Retries starved a relay's running calls

Found by a model that tested load, after [a region's relays collapsed at full size](../where-the-time-goes.md#why-the-last-were-last).

**Cause.** Every ready connection got one turn, and so did each link to a gateway. Among thousands of callers who retried, answers went unread for many seconds. Their callers then gave up, and came back with a handshake.

**Fix.** While the threads are busy, connections with no running call are read 32 at a time, and a link is read until it is empty. A refusal needs no task, and narrows its connection's window. [The design](../relay-sweep.md#a-rush) has the runs.

**Tests.** `callers_pass_in_turn_until_a_crowd_has_waited_long_and_then_the_newest_does`, `a_call_that_was_refused_before_gives_way_first` and `after_a_refusal_a_body_waits_until_the_server_wants_it`. No test makes the whole rush.

**The repeats themselves** then kept new calls waiting for up to 30 s. [Servers now say](../rushes.md) when they are of no use. `rushed::` in the wallet's tests has the rule, and `tests/rush` measures it.

**Left.** A relay that is full of short calls [still recovers slowly](../rushes.md#what-is-left).
