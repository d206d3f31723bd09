# Bounding the work under way by its measured delay

Past its capacity, 0.5.0 collapsed in its store, in its ledger and at a gateway with long prompts. The causes were alike. Work was done before it was refused, work that nobody waited for was still served, and slow was taken for dead.
So each queue is now bounded by how long it would take, as measured, and new work is refused before the queue.

**The mark.** Offered two and five times its capacity, a part serves 80% of it, and is prompt again 3 s later. Nothing is refused below capacity, where pulses of five times the mean and a pause of the machine are ordinary.

## Offered and served

These are single runs on real processes, on a machine that was busy with builds and other tests, so they are rough. "Quick" builds had no link-time optimisation. No run was repeated to choose a better one.

| Part | Build | Calls a second in the calm: offered, served | In the rush | Afterwards |
|---|---|--:|--:|---|
| A gateway of one core, prompts of 600 kB | 0.5.0 | 100, 97 | 600, **1** | 3 of 100, for good. 33,610 evicted |
| | First form, quick, its core shared with a build | 100, 99 | 600, 88 | All served. Retries lasted 35 s |
| | Now | 100, 98 | 600, **162** | All served. Retries lasted 10 s. None evicted |
| Three store nodes, with a 28th of a core each | 0.5.0 | 1,000, 962 | 5,000, **0** | Calls failed for 26 s |
| | The bound alone, quick, in three runs | 1,000, 371 to 903 | 5,000, 200 to 550 | Most were still refused. In a fourth run, 304 refunds were not found in time |
| | With rests between walks, quick | 1,000, 986 | 5,000, 643 | About half were refused for the last 6 s of the run |
| | And shorter turns for peers, quick | 1,000, 836 | 5,000, about 300 | Most were refused |
| | And routine rounds put off, quick | 1,000, 967 | 5,000, **1,447** | A sixth were refused for the last 6 s |
| | The same, beside a whole run of the tests | 1,000, 706 | 5,000, about 1,100 | Some were refused for 22 s |
| The store in virtual time, with room for 2,000 | Now | 1,000, 1,000 | 2,400 to 20,000, **over 1,600** | Prompt within 3 s |

| Forty requests of 7,000 deposits at once, on half a core | Deposits a second | Leaders deposed | Roots apart, at most | A single deposit, at most |
|---|--:|--:|--:|--:|
| 0.5.0 | 3,113 | 6 times | 13.0 s | 26.7 s |
| Now | 4,377 and 4,608 | Never | 3.9 and 3.5 s | 19.7 and 10.2 s |

In the last run, single deposits took 1 to 5 s but for one, which went to a follower that was behind. With four requests at once, a quick build beside other tests made only 2,488 a second.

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

## Resumes

A gateway that refuses requests unopened refuses resumes among them, since a resume has the size of a short call. We feared that this loses paid answers.
So a gateway with a quarter of a core was offered 4,000 short calls a second, of which it served 400, and a real wallet's connection was cut under 40 streams and 40 slow replies. All 80 arrived whole, some of them 45 s late.

Nothing was changed. Opening every short request would take the time that the rest need, and any mark that a relay could see would tell it which requests are resumes.
The next thing to try is a tag in the request's clear bytes that only the resume token can make, and that a gateway looks up before it opens anything. That changes wallets too.

## What is left

- **A starved store is not prompt again in 3 s** if its calm load is near its capacity, as in `overloaded-store-serves-nothing`. Its last form has not been tried there.
- **The first seconds of a sudden rush** are served late and in waves, since the limit waits to be sure.
- **A cluster with under 1% of a core for each node** can still take over two minutes to heal. With rests between walks and lateness taken off silences, it healed in 74 s in one run, and not in 120 s in another on a quick build. The time limits of dials and of the ledger's elections do not allow for lateness yet.
- **Retries outlast a rush of long prompts.** A gateway says that it has a rush only from 1,000 refusals a second.
- **The gateway's older rules** for proofs, seals and streams are as they were.
