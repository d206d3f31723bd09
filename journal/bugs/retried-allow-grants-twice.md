# A repeated `allow` granted twice

**Found by** a tester, which is a model, on real processes: `retried-allow-grants-twice`.

**How it showed.** The line went down as the binding page left. `allow` said to try again, and a top-up of $2 then granted $4. A new allowance was made twice, once with no file.
The same followed when `--out` could not be written.

**Cause.** The order lived only in memory, so the next process could not tell a repeat from a new order.

**Fix.** The write that saves the split also saves the order, with its lane and the allowance's key. It is struck out only after the file is written or the result printed, or the file is exported.
An equal order first asks what became of that lane: it is bound, and the order is done; it is still set aside, and this run binds it; or it was freed, and the order begins anew.
If another device's top-up has hidden the answer, the command says so and grants nothing.

The record is in the shared state, and not in a slot, which `serve` might have taken by the time of the repeat. A lock keeps two equal orders that run side by side from becoming one.

**Test.** `an_order_that_is_repeated_after_a_kill_at_any_step_grants_once`, with two kills and late delivery. It also shows that it fails without the record.

**Cost.** One more write. The state has a new optional field, which 0.4.0 passes over. Orders of one directory run in turn.

**What is left.** A repeat on another device is a new order, since an order has no name of its own.
