# Scripts that failed on a slow machine

**Found by** whole runs of `tests/bugs/run`, in CI and beside other work. A model traced them. None was a loss or a wrong answer of the product.

| Script | How it showed | Cause, and how it was made certain | Fix |
|---|---|---|---|
| `rotation-strands-large-balance` | "the small wallet lost $631" | Credit lasted 48 s, and expired while the script made a second wallet and rotated. With 20 s more before the rotation, the wallet showed epoch 21 as its last, the switch came in 24, and the line was the same | Epochs are days. Money that has not crossed shows by its `last_epoch` |
| `allowance-expires-before-the-date-shown` | "the grants were too slow" | Two grants had 4.5 s, and so had the owner's return | `during` pauses the ledger, which holds the epoch |
| `newcomer-needs-ledger-to-vote` | 7 of 40 calls refused | The ledger was killed by the clock, 10 ms after a line in its log. A kill 0.6 s late refused 6 of 40, since the next two of 16 shards were benched by then. That is [the open case](newcomer-needs-ledger-to-vote.md#the-second-before-the-move), and so is a kill before every node has the map | One shard, so no next seat. The kill waits until the newcomer copies, and a trial counts only if the newcomer is still unready and the gateway asks it |
| `rotation-makes-true-ticket-look-forged` | "the other device did not cross" | A look-up was held during a rotation and a check of new keys, and `renew` gives up after 30 s | The other device goes first, and the hop gives the wallet heads from before |
| `distant-regions-have-no-ledger` | No deposit within 60 s of the delay | Restarts, elections and the keepers' hearing took 33 to 58 s in seventeen runs, most of it round trips. The manual allows a minute and then twelve round trips | The script allows just that, which is 77 s. The bug never let a deposit through |
| `renew-never-crosses-many-deposits` | `gather` was killed after 50 s | It takes 69 s of CPU for 300 deposits, and `renew` 84 s | Such commands have a limit that only a hang reaches |
| `pool-alters-callers-number` | Killed after 600 s | 2,400 large calls in turn, half of them a control that matters only after a failure | The control has 100 calls unless a number was altered. The runner allows 1,200 s, and starts the slowest scripts first |
| `relay-filled-by-waiters` | The control had 20 of 185 honest requests refused | See below | The control runs only to explain a failure |

On release 0.4.0, the first, second and fourth still fail as they first did. The third refuses every call if a peer dies before it can give its waiver.

**The same mistake elsewhere.** Five more scripts with short epochs let one wallet's credit age while they made the next, which checks the proving keys. `new_wallets` makes all before it funds any.

**Wrong guess.** A newcomer whose catch-up the ledger had recorded, but not its return, looked as if it would ask for no waiver. It does ask, since it goes by its own view, which that report does not change.

**What is left.** A gateway learns who has a seat only from the ledger. One that was paused during a move, until the ledger had died, served from the two other seats, and refused all 40 calls once one of those died.

The relay's control is 11,000 sealed calls a second that the gateway refuses at once. On two busy cores the relay had no time for them, and refused 5 of 189 honest requests too.
It [spares a light address](false-proofs-crowd-relay.md) only while most open requests are heavy addresses', and few of these stay open. Sparing by rate would need a count for each address that the relay does not keep.

Other scripts still give a few commands some epochs of 3 or 4 s. `during` is no help where those commands need the ledger, as for a payout.
