# Two devices that close one purse can lose a merge

Rank 1, and open. Script: `two-closers-lose-a-merge`. 0.4.0's wallets have it too.

**Found by** a model that read the fixes of purses. It wrote the script from the code, and the first run lost $0.0337 of $1. A random load on three devices lost $0.0487 once in about 200 bursts, which was not traced.

**Cause,** by reading. A closer that meets a hold looks its source up twice, with a pass over the purse's lanes in between. `trace` in `purses/holds.rs` lets that pass skip a lane that was last seen running.
If that call has ended and another device is merging its lane, both look-ups miss. The closer releases the hold and spends the target, and the merge's second half then sends the money to a spent ticket.

**Fix.** None has been tried. The pass should wait until each running lane has answered a look-up that began after the first miss. Clearing `is_running` is not enough, since an older look-up can set it again.
The purses' model has not found this, so it first needs look-ups that overtake each other in this way.
