# An expected failure must fail for its reason

## The problem

0.4.0 listed 27 known issues, and twelve had no test. Testers, which were models, then wrote 93 scripts for open bugs. The runner took any exit status of an open bug's script as fine.
So a script whose set-up had rotted went on "failing", and one whose bug was gone stayed in the README.

## Options

| Option | Verdict |
|---|---|
| Require exit status 1 | Python gives that for any exception, and `need` for any step that fails |
| Rewrite each script to keep status 1 for its verdict | A script with two checks can still fail for the wrong one |
| **Require status 1, and a pattern in the last line** | Chosen. Anything else fails the run, holding too |

Scripts that make load judge the machine as well as the product. Each now has eight cores of its own, and says by status 3 that its control found the machine unfit. That, or holding, is reported and fails nothing.
A wrong answer or any other broken step does. So a fix for overload will not be noticed by the runner alone.

## A script that passed by chance

`expired-purse-is-blamed-on-a-copy` showed its bug in one wallet of three. We took that for a race and tried sixteen wallets, and none showed it. Waking ten wallets in five different epochs did:
it shows exactly when a wallet next runs in the first epoch after its purse has expired, in four of four, and in none of sixteen otherwise. The old script met that epoch if none turned during a sleep of 2 s. It now aims at it.

## Tests that failed under overload

Seventeen of them ran at once on two cores. Both forms of `a_counterfoil_gets_the_ticket_that_was_given_before…` failed, and the other fifteen passed.
That test voids a voucher without `--even-if-expired`, which the ledger rightly refuses once its key is a lifetime old. There that is 40 s, so the test relied on a quick set-up.
The failures of `a_program_that_only_calls…`, `…suspended_for_long…` and a thief's test did not repeat, and are still not traced.

`credit_survives_any_sleep_within_its_lifetime_and_no_longer` failed once, at a load of 270 on 32 cores. Its epochs last a second, so a proof that waits two seconds for a core is stale, and the proxy's renewals never arrived. It has since been [mended](bugs/tests-that-assumed-an-order.md).

## Bugs that have no test

Some were seen once or only on many machines, some need an earlier release, and the rest are what fixes left and nobody has yet reproduced. The README lists them apart.

Nine of them later got expected failures on pure rules or models, which no slow machine can upset. Those show a cause, and were not run on real processes.
The test of a holder's call first passed for the crossing, since the model's new epoch ends every running call. These were left without one:

| Bug | Why |
|---|---|
| A panic under a lock | No known input causes one, and a test that wanted it confined would contradict `work_is_confined_only_while_it_holds_no_lock_that_lets_it_write` |
| A home that is founded out of gateways' reach | Gateways can name only homes that exist, so the founder has no input that a test could set. A run takes over ten minutes |
| A line that downloads fill, a socket at a stopping relay, and reading ahead | They are in code that has sockets and real timers |
| Those that need 0.3.1 or 0.4.0, or a starved machine | CI has no released program, and a test of starvation would race |

## Two more tests that failed once

`nodes_are_added_drained_and_replaced_unasked` counted 55 refusals in a whole run. Twenty at a time, it failed 2 of 30 on 0.4.0's program and none of 30 on the new one.
It kills its last founder as soon as the ledger shows the newcomers caught up, and in 46 of 84 runs they did not yet have a vote in the map that gateways get. We took that for the cause, wrongly:
with a wait for that map, 1 of 42 runs still failed, and none of 42 without. The wait was undone. It has since been [traced](bugs/second-fault-during-a-move.md).

`renewals_go_on_under_their_cap_when_the_base_fee_has_risen` failed once with notes, at a load of 300, with a stale spend. It too has epochs of a second, and had [found a bug](bugs/upkeep-gave-up-on-a-late-proof.md).

## A control that had the bug

In `gateway-waits-for-reports-that-cannot-come`, the control was a gateway whose relay has a second one. In a whole run it stayed too, so the bug is wider than we had thought. Why its report was lost is not traced.
That gateway is now a third case, which must stop for the script to hold. The control is a gateway that has had no call.
