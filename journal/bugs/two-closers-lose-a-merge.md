# Two devices that close one purse can lose a merge

Rank 1. Script: `two-closers-lose-a-merge`. 0.4.0's wallets have it too.

**Found by** a model that read the fixes of purses. It wrote the script from the code, and the first run lost $0.0337 of $1. A random load on three devices lost $0.0487 once in about 200 bursts, which was not traced.

**Cause.** A closer that meets a hold looks its source up twice, with a pass over the purse's lanes in between. That pass skipped a lane that was last seen running.
If that call had ended and another device was merging its lane, both look-ups missed. The closer released the hold and spent the target, and the merge's second half then sent the money to a spent ticket.

The pass went by two flags, which any late answer could set. By reading, it would also skip a lane whose own spend was answered late, and one that the device's own page brought into the common purse meanwhile.

**Fix.** A lane remembers when the last look-up began that found its end. The pass is over only once that is after the first miss for every lane, and it has any other lane looked up again (`pass_over` in `purses/holds.rs`).
The source is older than the miss, so a lane whose ticket is unspent or running after the miss does not lead to it.

| Not chosen | Why |
|---|---|
| Clear `is_running` at the miss | An older look-up can set it again. The lane would also count as stuck, by its pauses |
| Ignore an old answer at each place that takes one in | There are three such places, and the next would be missed |

**Test.** The storms had never found it, since their messages all take about as long. In `purses/model/closers.rs` one job in 3 to 12 is a hundred times slower, while two or three devices gather.
The old rules lost money in 5 of 10,000 seeds, and the new ones in none. The test also fails if a target is spent before its source, and a planted mistake shows that it can.

**Cost.** A closer that misses a source waits for one more look-up of each running lane, which is up to 0.5 s if anyone waits. No format and no call's path changes.

**What is left.** A device of 0.4.0 can still spend such a target, so upgrade every device that shares the words.
