# Testing the store's rules

The node and the coordinator are whole state machines, timers and ledger reports included, so that the simulator runs
every decision that production makes. A seed costs about 12 ms of CPU and 15,000 events.

Audits are checked exactly by giving ticket n a key with bit n set and a charge of 2^n: the sum of keys then names the
very tickets that were counted.

## What the simulator found in the store

None gave a wrong answer. All were in the first version, and were found within the first 12,000 seeds. Seed numbers are
from the code of the time.

| Seeds | What happened | Fix |
|---|---|---|
| A third of the first 500 | A round that finished while another peer's was copying a file asked for its current epoch, and panicked | Ask only of a round that goes on |
| 391 | A long call was open on two replicas. The third had never been asked, so it closed for the horizon. When one of the two died, the call could not settle | Close only as far as a majority could. The plan's rule was enough only if every replica saw every claim |
| 218 | A loser's claim overtook its own release on the third replica, got a fresh lease, and kept an orphan waiting for more than 10 s | The sweep goes ahead when a majority says that the call is not running |
| 881 | A duplicate tied with a live call beside a silent replica, retried until its deadline, and answered 503 where "in progress" was true | Stop retrying ties after a second |
| 7415 | A node that repaired a damaged file in place copied back records that it had cleared from behind the horizon, and never cleared them again. They blocked the horizon for good | Forget what was cleared when rejoining |

Reading the code found two more: the totals of pruned epochs, and the list of epochs in a summary, travel whole and had
no bound. With one-second epochs they would have outgrown a message within a day.

After these fixes, seeds 0 to 99,999 ran clean: 1.47 billion events, 3.3 million accepted spends and 5.7 million
faults, in 21 minutes of CPU.

## What was wrong with the simulator

| Seed | Symptom | Cause |
|---|---|---|
| 1861 | A healed cluster stayed overloaded | A pause reordered the simulator's own "overloaded" and "not overloaded" |
| 11799 | Two blank disks within the budget | A shard was moved onto a zombie whose clone had yet to start, so its damage was never counted. The store refused, as it should |
| 11712 | **Two settlements for one ticket** | A peer sealed again while its file was being copied, and the pieces spliced into a record with the right key and charge but another's salt. The simulated disk checked totals and had no checksum. The real engine checks each page and recomputes the totals, so it was safe. The storage contract now demands that |

## The model

It runs the production rules (`rules`, `Record`, `Poll`) under stateright, and restates only who sends what. It found
nothing. Dropping each yes that can no longer be part of a majority cut one search from 437,242 states to 177,581. Done
naively that would have hidden the mixing of views, so the production `Poll` is asked whether the yes is useless.

Five replicas with two attempts and two restarts was started and given up: one restart alone takes 32 million states.
With one attempt, and a look-up that must find it, two old disks take 68 million.

## Planted bugs

They are edits applied to a scratch copy, not switches, so nothing in a release can turn one on.

"A replica closes before its marks are copied" was missed at first by the schedule written for it. Closing now waits for
a reading of a majority, and that reading happened to copy the mark. The schedule was replaced by one in which the other
replica stops before the mark exists, and that one catches it.

## What each seed deals

A seed picks three or five replicas, a few of 28 kinds of fault, and rates of lost, late and repeated messages. Wallets
race, replay and re-prove tickets for 20 simulated seconds while the faults strike, often at the instant after an
acceptance. Then the cluster heals, and must by itself catch up, decide every claim, prune, agree, return every refund
and serve again. If a node has died for good, it must first be covered, and all the others must survive a power cut without it. `--seeds N --trace` replays one seed event by event.

| Seeds in 20 | Faults | Also checked |
|---|---|---|
| 7 | Anything within the budget | Every settlement on every disk, and every audit, against what gateways were told |
| 3 | The same, with hung syncs, cramped or outdated disks, and single cuts | The same |
| 2 | Anything within the budget, while the ledger goes down just after a seat has moved | The same |
| 2 | Any number of lost disks, and in half of these of outdated ones | The same, but a shard may stay down. A reopened one remembers all that `reopen` says, which is everything if it is called lossless |
| 1 | Replicas miss calls, and then a majority of the disks is lost at once | The same, and all that a living gateway has run or signed |
| 1 | Nodes are drained and benched while a minority dies | The living serve without the dead |
| 1 | One store node at a time | No call is refused, and no running call loses its charge |
| 1 | One link is cut, or a gateway is cut off for 5 s | No running call loses its charge, and a cut link refuses none |
| 1 | Gateways die, and so does a minority of store nodes | No call is refused or loses its charge, and orphans are refunded in 10 s. That time starts anew if the gateway of a repeat dies in mid-claim |
| 1 | Only gateways die | No call is refused or loses its charge, orphans are refunded in 10 s, and one of two racing attempts runs |

In seeds below 1,000,000,000 the ledger is only a shard map. It is lost and restored from backups of any age, also in the middle of a restore, while
nodes are added, seats move and the operator writes nodes off. The disk is a model that starts from the effects of torn writes and flipped
bits. The ledger's replication and the storage engine have tests of their own.

Seeds from 1,000,000,000 add the rest of the ledger, as one process, and a keeper in each store node. Amid any faults within the budget, and while seats move, it restarts, goes back by a few
entries or to a snapshot of any age, and loses touch with its keepers. A cloned keeper's old process runs on. Those who could halt it are often kept away, so
that the others go on with a fork. The operator restores it when it halts.
Besides the store's promises, it must never forget a redemption, deposit, root, setting or epoch that it has revealed, nor show two roots at one height. In one run in ten every keeper loses its list,
and the ledger may then forget only if it pauses payouts. These runs have no switches, signatures or keepers' files.

Seeds from 1,500,000,000 have five to seven regions, and so two extra keepers, which are replaced whenever they fall silent. [Four of 2,000 fail](five-keepers.md), with nothing lost.

Seeds from 2,000,000,000 give most tickets a home, and send cancels and renewals close behind paid calls. A ticket must run once, unless its home was rolled
back unseen, and must have one settlement even then.
After healing, a repeat or a cancel must get each its refund, once no clock stretches a round trip past 2 s. In half of the runs no running call may lose its charge, among them those in which live homes
close and spread shards are overloaded. A rotation there only raises floors.

## The models and their sizes

A search has two attempts with different proofs, unless the table says otherwise. In every state it checks that the backend has run at most once,
that at most one settlement is signed, which is the winner's or a full refund, that no majority says "not found" of an accepted spend, and that any majority
can produce the refund. States that differ only in the order of seats count as one. They are told apart by 64-bit
hashes. `--thorough` takes about a quarter of an hour on 16 cores.

| Replicas | Recoveries | Restarts | Also | States |
|---|---|---|---|---|
| 3 | 2 | 0 | | 2,297,060 |
| 3 | 1 | 1 of any kind | | 32,214,611 |
| 3 | 0 | 2 of any kind | | 22,061,222 |
| 3 | 0 | 3, empty | All three disks lost at once | 5,825,752 |
| 3 | 1 | 1, intact or empty | A running call keeps its charge | 3,936,008 |
| 3 | 0 | 1 of any kind | The horizon passes a ticket | 610,402 |
| 3 | 0 | 1 of any kind | The horizon passes a renewal's floor | 4,161,355 |
| 3 | 1 | 1, empty | The same | 13,839,986 |
| 5 | 1 | 0 | | 1,053,820 |
| 5 | 0 | 1 of any kind | | 33,277,048 |
| 5 | 0 | 2, on old disks at once | One attempt | 68,476,122 |

The kinds of restart are intact, vouched for, empty, old, cloned and replaced. A separate search of 30,139,918 states
follows a cursor through three settlements, sealing, and two rollbacks or wipes of either side.

Larger combinations, several nullifiers, and timing are left to the simulator.

[Restarts beside a dead node](../docs/spec/store.md#restarting-beside-a-dead-node) and restores have searches of their own in the same command, listed in `crates/sim/src/model/benching/list.rs`.
Those named `safe`, `restore` and `waiver` check the same promises, and `live` that a majority votes again with no operator. Each `bug` plants one mistake in a rule and must find a breach, and
must hold without it. They take from production only the rule for when a rejoin has read enough, and restate the rest. They have no leases, audits, cursors,
paged reads, late starts or second restore. All 142 come out as expected, in up to 37 million states each. They add about 20 minutes to `--thorough` on 12 busy
cores.
