# A test killed a node before the last move was over

`nodes_are_added_drained_and_replaced_unasked` failed in about one run of 40 on a busy machine, on 0.4.0 too, mostly with 54 to 58 refusals.

**Wrong guesses.** We read those as one gateway's six lanes for a second, and looked for a stale map or a slow redial. We also had the test wait until the map gave the newcomers their votes, which did not help.

**How it was traced.** Each refusal was printed with its time, in 90 runs at a load of up to 140. Four failed. In two, *one* lane heard `in_progress` again and again, for about as long as a lease. In the others a claim or two found no majority in 3 s.

**Cause.** The test killed a node as soon as the ledger showed the newcomers caught up. A newcomer votes only once it has heard of its return. Until then its shard has one voter, which [the manual](../../docs/spec/faults.md#what-costs-availability) lists among the faults that refuse calls.
By reading, that voter grants a claim, and the newcomer copies it, pinned and with a whole lease. The claim can then neither win nor be withdrawn.

**Fix.** The test was wrong, since it asked for more than is promised. It now also waits until each node with a seat is ready, as an operator does by `status`. It still allows no refusal.

**Left.** A call that meets those two faults waits out the lease, and is then refunded and paid again.
