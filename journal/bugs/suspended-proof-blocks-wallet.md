# A call that was suspended in its proof kept its lane

`suspended-proof-blocks-wallet` was found by a model that tested [the fix for suspended calls](suspended-call-blocks-wallet.md).

**How it showed.** A `wallet call` was stopped, as by Ctrl-Z, before it had saved a spend. The next call waited until it was resumed.

**Cause.** A waiting process took over only a lane whose spend was settled.

**Fix.** A process sets the time of each lock that it holds once a second. One that has waited 10 s watches the locks of the tickets with no saved spend, and takes over those that stand still for 5 s.
That includes a merge's other lane. The holder already saved no spend of such a lane, and now also gives it no payee. It plans again when it resumes.

Taking every such lane after a fixed time would be simpler. But two processes whose proofs each take longer than that would then take it from each other for ever.

**Tests.** `a_process_that_is_suspended_before_it_sends_gives_up_its_lane` does what the script does with a lock of its own, and fails without the fix. `a_running_holder_of_a_lane_shows_signs_of_life` checks the other side.

**Cost.** A timer for each leased lane, and one system call for each second that it is held.

## Suspended with a spend that has not arrived

At first such a process kept its lane, since it may yet send that spend and must then learn what became of it, which the state no longer says once another process has closed the ticket.
It does not need the state for that. The refund ticket names the salt that won, and the process knows its own, and those that were saved when it drafted.

So any lock that stands still is taken over, and the lane is then like a killed process's. The holder goes by the salt: its own was charged, an earlier one of the ticket leaves the call reported as unsettled, and any other
has shut its spend out, so it pays anew. Every process now judges so, and not only one that has lost its lane, since the one that resumes can also collect the other's refund first.

`a_suspended_call_whose_spend_has_not_arrived_gives_up_its_lane` was an expected failure, and now also asks that the first call is answered and runs once. It fails without either half.
It costs a base fee for the cancellation.

The tests with real processes wait two minutes, so that a busy machine cannot fail them. `a_suspended_process_loses_its_lane_after_15_seconds` pins the promised time on a paused clock.
