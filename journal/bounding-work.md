# Bounding the work under way by its measured delay

Past its capacity, 0.5.0 collapsed in its store, in its ledger and at a gateway with long prompts. The causes were alike. Work was done before it was refused, work that nobody waited for was still served, and slow was taken for dead.
So each queue is now bounded by how long it would take, as measured, and new work is refused before the queue.

**The mark.** Offered two and five times its capacity, a part serves 80% of it, and is prompt again 3 s later. Nothing is refused below capacity, where pulses of five times the mean and a pause of the machine are ordinary.

## Long uploads

[The bug](bugs/rush-of-long-prompts.md) was a deadlock with a search for room that undid the most work.

| Option | Why not |
|---|---|
| A few slots, each kept until its request is priced | A phone's upload would hold one for seconds while the gateway idles |
| Reserve the whole declared length at the head | A head alone could claim 32 MiB, and relays of 0.5.0 declare nothing |
| Refuse by the rule for proofs: late for 400 ms, with 256 waiting | Built first. It served 88 of 600 a second on real processes. But 256 requests of 6 MB are 13 s of work, and its model was still slow 3 s after a rush |
| **Room by age, in the buffer's own steps, and refusal by the measured pace** | Chosen |

Judging each upload only against older ones is what rules the deadlock out. It needs no knowledge of final lengths, so it works behind nginx and old relays too.

## First claims

Only the asker can keep a node's queue short: the node learns of a question at the head of that queue. So the node's own refusal went, and it does not drop expired claims. With the bound there are none after the first seconds.

We tuned this in virtual time, with the production coordinator and nodes that read four messages a millisecond. That is 2,000 calls a second.

| Form | Calls served a second, at 1.2 to 10 times capacity | What was wrong |
|---|--:|---|
| At least 256 may wait, and the usual delay is learnt while no limit is in force | 1,250 to 1,490 | It learnt the growing queue as usual, and took 9 s to notice. With 48 gateways, 256 each is also far too many |
| At least 32, and learnt only from a steady queue | 1,305 to 1,515 | Once one seat had been late, all three were asked for good. That costs a third of the store |
| Only a majority is asked while it is crowded. The limit goes 2 s after it was last reached | 1,370 to 1,740 | Nodes lost their limits in turn, and each took all the load until it had one again |
| The limit stays 10 s, and allows 300 ms beyond the quickest answer | 1,690 to 1,840 | **On real starved nodes it served 370 of 1,000.** They answer in bursts, so the quickest answer says nothing. A limit below the real delay shrinks by itself |
| 700 ms or two bursts, and the sign of overload is a wait that grows | 1,550 to 1,830 | A seat whose votes always came third showed no wait, and so got no limit |
| **The same, and once one node is past capacity a long queue is enough for another** | 1,680 to 1,830 | The first 5 s of a tenfold rush still wait up to 5 s |

A count that grows is no sign of overload: a step in the load grows it too, for as long as a slow disk's sync. A stall leaves a long queue whose wait shrinks.

We had guessed that the bound would be enough on real nodes. It was not, because [a starved node's upkeep](bugs/starved-node-does-only-upkeep.md) took most of its time.

**What is never bounded.** A second claim, a settlement, a release and a sweep each finish something that has begun. A seat that said `Busy` or `NotVoting` is asked again, and so is one that has voted on a later question, which shows that this one was lost.
Limits are by node, so a slow shard refuses no other's calls.

## Deposits

The log is one queue for everything, so [only 600 ms of deposits wait in it](bugs/burst-of-deposits-deposes-leaders.md). The rest wait outside, where they hold up nothing.

Deposing by a stalled index alone would keep a leader on a slow link, which gets a little done. So the trial write stays, and the follower takes its own time of applying off it.
