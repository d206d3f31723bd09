# Devices that share a wallet starved each other

**Found by** the wallet's model. [An earlier note](../words.md#devices-that-starved) has five caps on draws, all of which failed.

**Cause.** A device that lacked lanes waited for running calls in two cases where that brings nothing.

- It counted on the busy lanes of a purse that it was closing, though their holder takes each again at once.
- With 16 lanes for 32 calls it never counted as starved, since some call was always being served.

**Fix.** Another's busy lanes no longer count. A device with half as many calls waiting as running closes the richest other purse, if that has more than all of its own. The pause between such closings doubles up to 320 s, since there may be too little for all.
[Quicker look-ups](balance-of-many-lanes-is-slow.md) also let a closing reach a busy holder's idle lanes sooner.

Calls of the worst of eight devices, as a share of a lone wallet's:

| Agents, and their reserve | 32, $0.03 | 16, $0.10 | 5, $0.30 | 32, $0.05 | 50, $0.03 |
|---|---|---|---|---|---|
| Before | Over 0.5 | 0.02 | 0.02 | 0.48 | 0.21 |
| Quicker look-ups, and the first case | 0.49 | 0.76 | 0.39 | 0.49 | 0.21 |
| And closing a purse of twice its money, with no pause | 0.95 | 0.90 | 0.26 | 0.69 | 0.44 |
| Of more than its money, with a first pause of 200 ms | 0.95 | 0.90 | 0.24 | 0.65 | 0.67 |
| **The same with 25 ms** | Over 0.5 | 0.90 | 0.52 | 0.69 | 0.70 |

**Test.** `no_device_starves_while_calls_reserve_two_thirds_of_the_balance`, with the second load and the last two. With other lane numbers the third gives 0.42, so that one is improved and not cured.

**Cost.** Purses are closed in more cases, and a closing links the calls that the purse's last page lacks.

**What is left.** Shares are uneven once the calls would reserve more than there is. Of two devices that each wanted twice their half, one made 408 calls and the other 64. `nor_does_one_while_calls_would_reserve_twice_the_balance` is the expected failure.
