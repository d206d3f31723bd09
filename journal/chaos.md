# Checking the promises from outside

The simulator runs the store's rules, but not the sockets, the storage engine, the ledger's Raft, the gateway or the
wallet. `quietmeter-lab chaos` was written afterwards, from the README and the manual, to see whether the whole keeps
what those pages say.

## What is promised, and what a breach looks like

| Promise | Source | A breach, in a history |
|---|---|---|
| No nullifier is accepted twice | Promise 1, S1 | Each proof carries its own mark. The backend's counts for one nullifier's marks add up to more than 1, or two replies were served |
| A majority holds it before the backend runs | Promise 1 | Only indirectly: after a disk is lost or all nodes die, a served spend is called unspent, or runs again |
| No acceptance without the shard | Promise 2 | A proof first sent after an outage began has run, or was served, before it ended |
| The refusal is retryable | Promise 2 | An honest call gets `invalid_spend` or the like, or a look-up of an accepted spend gets `not_spent` (S6) |
| The last 64 roots are accepted | Promise 3 | `stale_root`, though a ledger read that began afterwards has that root in the window. A gateway lists fewer |
| A root is known everywhere in 3 s | Promise 3 | `root_unknown` for a request sent over 3 s after the ledger showed that head, with no fault in between |
| One ticket, the same on every retry | Promise 4, C9 | Two different tickets for a nullifier, from any mix of replies, replays and look-ups |
| The ticket is the spend's | S3, S4 | Its fields match no proof that was sent, its signature is false, or it charges another proof than the one that ran |
| A ticket can always be had | Promise 4, S5 | A lane that keeps asking never gets one. A replay or look-up within the lifetime is denied. A claim stays open in the audit |
| An expired spend does not run again | S10, C5 | A replay from a pruned epoch reaches the backend |
| The charge is the usage's price, or nothing | docs/sell/pricing.md | Any other charge for a whole answer, or more than the base fee for a call that the backend never saw |
| Charges never exceed deposits, and the audit counts each once | Promise 5 | The last audit differs by a nano-dollar from the tickets plus the real wallet's balance |
| Stored state names no payment | Promise 5, P1 | A nullifier's bytes or text in any data file or log, or a deposit's outside the ledger's data |
| A confirmed deposit is kept, and funded once | C10 | Its code is later usable, or has another index or amount. Two codes share an index. The totals are off |
| Heads never fork or go back | P3, docs/spec/ledger.md | Two roots at one height. A ledger read or a gateway, even across a restart, is behind its last answer |
| The cluster heals unaided within the budget | docs/spec/faults.md | `status` is not healthy two minutes after the faults are undone. A node exits or panics |

Not checked here: client addresses in stored state (every address is loopback), links between nullifiers, the 10 s for
an orphan's refund, and "no call refused" for a single store fault. The last two are the simulator's and the bench's.

## Choices

**Every ticket is driven to its end.** A lane resends, looks up and proves again until it has a ticket. Stopping at
`not_spent` would leave a request that a paused gateway may yet accept, and the audit could then only be bounded. This
way it must be exact, and a spend without a ticket is a violation with no excuse.

**Forged lanes keep to C5 by hand.** A forged proof can claim any floor. Proving an old ticket with a fresh floor would
run it twice, through no fault of the store. So a ticket first used two or more epochs ago goes to the built-in route
with an old floor, which also makes replicas search their sealed files.

**Outages that need no shard map.** To know that a shard has no majority, the checker would need the servers' hash and
placement. Instead all store nodes but one (two, with five replicas) are stopped, or one gateway is cut off from all.

**Time comes from the ledger's reads.** Whether a root or a ticket had expired at some moment is taken from the first
confirmed read that began afterwards. No node can have known more, so the check cannot raise a false alarm.

**Relays for partitions.** Network namespaces need a privilege that many CI machines withhold. Nodes bind a second
loopback address, and a relay holds the advertised one. It finds the caller through `/proc`. It holds bytes back and
does not reset, and it still acknowledges at the TCP level, so real packet loss is left to real machines.

## Can it fail?

Each check has a doctored history in its unit tests. Three bugs of `crates/sim/planted.toml` were also put into real
processes by hand, for two minutes each.

| Bug | Result |
|---|---|
| A majority of one | 7,715 violations: `runs_once`, `one_ticket`, `right_charge`, `never_forgotten`, `audit_exact` |
| A recovery ignores what was accepted | 56: `one_ticket`, `audit_exact` |
| A replica votes before it has caught up | **Missed** at first |

I had assumed that random faults after a wipe would find the third. But it shows only if the wiped node meets a replica
that also lacks the spend while the one that has it is away, and rejoins and copies take a second or two. So most wipes
and rollbacks now come as an *ambush*: one node is paused for a few seconds, a second is damaged, and then only those
two are left running. That is within the budget. With it, both seeds that were tried caught the bug.

## What it found

Two bugs in the wallet and one in `status`. No run had a double spend, a second ticket or a lost deposit.

**A wallet in daily use let its money expire.** The first hour (six seeds, 704 faults, 308,905 spends) failed in every
seed with one violation, `audit_exact`: the real wallet had lost $996 or more of its $1,000. After a fault it splits off
a small lane, and pays from that. Only `upkeep` renewed the bulk, and the lab's wallet, like the manual's four-line
example, only ever calls `call`. The manual did say to run `upkeep`, but a warning is no guard for a whole balance. Now a
call first renews any lane that is past half of its lifetime. The two-minute runs had all passed.

My first fix waited for three quarters, to leave the work to upkeep where that runs. In the second hour one seed still
lost its bulk. A quarter of this lifetime is 16 s, and the wallet got almost nothing through for 25 s at about that time.
I take that to be the cause, but did not prove it. A wallet that cannot reach its shard for half a lifetime still loses.

**`status` was healthy just before a seat moved, and a shard shut for good.** Second hour, seed 1. A node had returned
after its seats had moved away, and then every node was killed. The new leader listens for 4 s before it moves anything,
so `status` was healthy for three polls with nothing to attend to. Under a second later the leader moved two seats to the
returned node, and a pause kept them from filling. Then another member was rolled back. That is two damaged seats: the
shard rightly refused, and never reopened. The budget counts a move as damage, but the manual's rule, to wait until
`status` is healthy, did not keep an operator inside it. Now `status` asks the planner, and is not healthy while a seat is
about to move. The lab's waiting was left as it was. A disk that fails by itself during a move is still over the budget.

**A call could hang for ever.** On real machines, power was cut while the wallet had a reply's head and not yet its end.
Nothing closes such a connection, and the wallet watched for silence only before the head. Four minutes later the socket
was still open, and by the time it was reset by hand the wallet's credit had expired. A local `kill -9` cannot show this,
because the kernel closes the socket, and a pause always ended. Now a silent answer ends once the store shows its call as
settled, or after 11 minutes. TCP keep-alive would not have reached through Tor or a balancer, or seen a frozen gateway.

## The hours

Seeds 1 to 4 with three replicas and 5 and 6 with five, ten minutes each, side by side on a busy machine.

| Hour | Faults | Spends | Result |
|---|---|---|---|
| First | 704 | 308,905 | All six lost the wallet's bulk, and had no other violation |
| Second, with ambushes and the first wallet fixes | 700 | 283,319 | Four clean. Seed 2 lost the bulk, and seed 1 a shard |

The fixes for the second hour came after it, and [later hours](#after-the-last-fixes) tried them. No log held a panic or a crash loop.

## On real machines

Nine servers of two cores in three regions, 80, 150 and 200 ms apart: three gateways, three ledger nodes and six store
nodes, in the dev profile. The load and the backend were on a tenth. Epochs lasted 4 s, and credit 30 of them.

| Run | Faults | Spends | Violations |
|---|---|---|---|
| 9 min, 1,000 lanes | Power lost on a store node, on a gateway and ledger node, and twice on all. A region cut off both ways, outward only and inward only. All regions apart. One region's disks at 20 operations a second. A store node destroyed, then a gateway and ledger node, each replaced with an empty disk | 320,595 | 0 |
| 170 s, 2,000 lanes | Three times, every disk at 20 operations a second and then power lost on all. Then 5% of packets lost, 5% repeated and 10% reordered | 429,669 in the 6 min until it was freed | The hung call. The run then ended without an audit, and listed the 60 calls under way, all less than 10 s old, as stranded |
| The same plan, after the first wallet fixes | | 140,187 | 0 |

The four partitions of the first run were added to its history afterwards as `outage` events, from the times at which
they were made and healed. Of 13,011 proofs first sent inside them, none was served. In that run calls were back at
their full rate within 10 s of power returning, and none was refused for the loss of a store node. 374 calls ran and
were refunded in full.

## After the last fixes

The check was repeated with the same six seeds, limits and load, on a busy machine, in the dev profile. These are all the runs.

| Commit | Run | Faults | Spends | First sent in an outage | Replays | Deposits | Violations |
|---|---|---|---|---|---|---|---|
| 333c501 | Third hour | 759 | 315,011 | 12,926 | 214,337 | 12,893 | 0 |
| d4e249b | Fourth, after a change to the gateway's batching | 759 | 314,689 | 12,938 | 213,792 | 13,004 | 0 |

`quietmeter-lab sim --seeds 0..100000` on d4e249b accepted 3,325,255 spends with no violation (history `a9466a7a5264751d`).

**The list, read again** against the README and docs/spec/faults.md. Each of the five promises has a check. Besides the gaps named
under the first table, these are not shown by a chaos run:

| Promise or fault | Why not | Left to |
|---|---|---|
| A majority has it on disk | A killed process loses no unsynced write | The simulator, and the power cuts above |
| A deposit is spendable in 3 s | Roots are tried, but deposits made during the run are never spent | `quietmeter-lab roots` |
| A running call keeps its charge | A full refund is allowed for any call. It is counted, and not judged | The simulator |
| A full disk, a wrong clock, vouching, an old process beside its replacement | No such fault is dealt | The simulator. For the first three also `store_faults.rs` and `tests/outside/clocks` |
| A lost region | Each region has one store node, and cuts are of random nodes | The runs on real machines |

**Three changed tests, read by someone who did not write them.**

| Change | Verdict |
|---|---|
| `store_faults.rs` takes an answer whose ticket comes later (75f2af5) | Sound: docs/spec/gateway.md allows it. It counts as a refusal, so the tests that allow none are as strict. The ticket must still come, and a second answer now fails |
| Two wallets' look-ups may start at different floors | A real difference, which the threat model states. The exception was wider than that, and was [narrowed](privacy-checks.md#comparing-two-wallets) |
| The soak judges record counts by their mean | The median was [wrong in both directions](soak.md). The next default run, beside the third hour, passed this and failed on p99 |

## Version 0.2.0: cells, distance and load

The changes since 0.1.0 were read by someone who wrote none of them, and the list of promises was read against the manual again.

| New promise | Source | Checked by |
|---|---|---|
| Any gateway serves any spend, whatever its cell | docs/operate/gateways.md | Lanes pick gateways at random. `--stores 6` or more makes several cells |
| Holding back a question costs no answer | docs/spec/store.md | `--distance`. The simulator sends at once, so it is blind to this |
| A call keeps its charge, though heartbeats now wait | S5 | A whole answer in a calm stretch must not be free. Calm stretches are shorter than a lease, so long calls are still left to other tests |
| Gathered events and signatures arrive whole | docs/spec/gateway.md | `--lanes 6000`, about 4,000 calls a second. No metric shows that gathering began, and its 50 ms are not judged |
| Every format of 0.1.0 is read, and its clusters keep one cell | CHANGELOG.md | `tests/upgrade` |
| An old gateway cannot misplace nullifiers | [Sectors](sectors.md#old-clusters) | `tests/upgrade` |
| A detour gets past a frozen gateway | docs/operate/gateways.md | `tests/outside/nginx/run`, which passed 12 times of 12 beside the last runs below |

Among twelve store nodes, most pairs share no shard, so an ambush now picks nodes that do. With the bug "a replica votes before
it has caught up" put in, both three-minute runs of that shape failed, with 32 and 7 violations.

**The reading** found nothing that loses data or gives a wrong answer. The verifier's weights take 48^24 values, and a proof is in at most
31 tests, which gives 2^-129. No fault test, simulator or model had been loosened, nor had the soak and the rollout test by
their new load. One gap: the disk's crash tests replace a log at 1,500 bytes, so none reached the new growth between syncs. `growth.rs` does.

### What failed

**Renewals starved each other.** The first run with 6,000 lanes let the real wallet's credit expire. I first suspected the busy
machine. But in healthy stretches no ordinary call was refused, while 43 of about 40,000 renewals won in 3.7 s. Past its allowance of sealed
reads each replica took the first searches to come, and two seldom took the same. Now they choose by the question's tag. In a scene,
that raised the useful reads from 22% to 86% of the allowance. My first scene passed without the fix, because searches of one width keep replicas in step.

That was not enough. The same run then kept the wallet, but 98 spends were refused until they expired. I took that for a limit, wrongly:
[wide searches](wide-searches.md) tells how it was removed. Both causes were in 0.1.0 too.

**A back-off outlasted its deadline.** Seed 26770 of the simulator refused a claim with a majority up. It had tied with a rival beside a dead
replica, was outbid in recovery, and drew a wait that ended after its 3 s. The code was old, and the seed had only begun to lead
there. A wait now takes at most half of the time that is left.

**The lab let its own wallet expire.** In a run with twelve store nodes the last faults went on for 52 s after `--duration`. The wallet had
stopped calling by then, and its credit lasts a minute. The test was wrong. Now the wallet calls until the faults end, and
a second reader agreed that this is stricter.

### All runs

Release builds on a busy machine. *The six* are the seeds of the earlier hours. *The wide three* last ten minutes each:
`--seed 7 --stores 12 --distance 40ms`, `--seed 8 --replicas 5 --stores 12 --distance 25ms` and `--seed 9 --stores 6 --distance 40ms`.
*The heavy one* is `--seed 12 --stores 6 --distance 40ms --lanes 6000 --duration 2m`.

| Commit | Run | Faults | Spends | First sent in an outage | Replays | Violations |
|---|---|---|---|---|---|---|
| 963adcf, with the new options | Seed 11, twelve nodes, 3 min | 46 | 15,315 | 1,016 | 13,782 | 0 |
| | The upgrade | | 23,482 | | 32,483 | 0 |
| | The heavy one | 26 | 236,388 | 28,358 | 236,405 | 1,164: the wallet expired, which ended the run with calls under way |
| cae47a0 | The heavy one | 26 | 274,821 | 28,764 | 363,644 | 99: the stranded spends, and so the audit |
| c1eab06 | The six | 748 | 308,056 | 12,422 | 209,987 | 0 |
| | The wide three | 364 | 145,088 | 6,352 | 107,839 | 1: the idle wallet |
| | The upgrade | | 22,889 | | 31,832 | 0 |
| | `sim --seeds 0..100000` | | 3,325,132 | | | 1: seed 26770 |
| **d4771e1** | The six | 735 | 309,477 | 12,132 | 212,085 | 0 |
| | The wide three | 348 | 138,912 | 5,878 | 103,518 | 0 |
| | The heavy one | 22 | 253,407 | 17,570 | 316,665 | 0 |
| | The upgrade | | 22,332 | | 31,373 | 0 |
| | `sim --seeds 0..100000`, history `da72a84c86d49208` | | 3,324,836 | | | 0 |

`planted` caught all 30 bugs on c1eab06 and on d4771e1. The last heavy run got through four faults fewer in its two minutes, on a busier machine.
The run in [wide searches](wide-searches.md#results) had all 26.

The upgrade replaces the 15 servers of a cluster that 0.1.0 founded, one by one. It deals no other fault meanwhile, and no run went back
to the old build. An old gateway among cells logs only that the ledger's connections close, and not why.

### Again on 90b0fb6

After d4771e1 a gateway past its limit of connections began to wait for a request before it refuses. Someone who wrote none of
the code read that fix and the two changed tests, and found them sound. These runs went side by side, once each.

| Run | Faults | Spends | First sent in an outage | Replays | Violations |
|---|---|---|---|---|---|
| The six | 759 | 315,410 | 13,057 | 216,118 | 0 |
| Seed 7 of the wide three | 129 | 46,202 | 1,938 | 35,498 | 0 |
| The heavy one | 22 | 262,828 | 24,714 | 322,064 | 0 |

No run aims at that limit, so the fix itself rests on its test in `gateway.rs`. The store's code had not changed, so the simulator
and `planted` were not repeated. Nor were seeds 8 and 9, or the upgrade.

### Again on 732f2e2

The last fix has a new wallet save the head that it was made at. Someone who wrote none of the code found it right, and repeated the same runs, once each.

| Run | Faults | Spends | First sent in an outage | Replays | Violations |
|---|---|---|---|---|---|
| The six | 759 | 318,248 | 12,915 | 215,437 | 0 |
| Seed 7 of the wide three | 129 | 45,485 | 1,709 | 35,123 | 0 |
| The heavy one | 26 | 311,181 | 26,183 | 382,562 | 0 |

Each run makes its wallet before the faults begin, so the fix itself rests on its test in `wallet/lag.rs`. The same runs as above were left out.
`repair` drops that head, so since bf71627 a repaired wallet waits up to 3 s for heads as new as the tree that it began at.

### Races in the tests

That test was itself racy: it took a gateway to have a root as soon as the ledger confirmed the deposit. bf71627 replaced it, and someone who
wrote neither found the new one as strict. Without the saved head it fails, as the old one did. Without the wait, the test of `repair` fails.

To find more of the kind, a temporary patch delayed every head by up to 2.5 s on its way to a gateway, which promise 3 allows.

| Race | In | Now |
|---|---|---|
| One slow answer from before the root used up a call's 3 s of waiting for a deposit | The wallet | Only a look that began after the 3 s ends the wait. `wallet/lag.rs` has its test |
| Another call could find the deposit between a call's plan and its check that one is expected | The wallet | It checks first. This was found by reading: 20 runs of 24 waiting calls did not hit it, so it has no test |
| A `root_unknown` before the first fault counted as a refusal, or a balance or tree was read too early | `store_faults.rs`, `gateway.rs`, `wallet/` | They wait until the gateways have the root. No assertion changed |
| A `balance` met the call whose spend was to be held back, so the call split its lane first: 13 failures in 160 under the patch | `wallet/provider.rs` | `balance` runs once the spend has arrived: none in 90 |
| 64 stuck calls could hold nearly all of a dollar. The next one queued for nine minutes, and the test still passed | `wallet/proxy.rs` | That call gets a top-up, and must end before any stuck one |
| A process being spawned could inherit the lock that probes a pid file, and so stop that node's restart | Local clusters | The probe unlocks |
| Two tests could draw one port | The ledger's tests | Each node has its own loopback host |
| The bench names a head 0.4 s after the ledger shows it, and counts `root_unknown` as a failed call | The soak | Unchanged. It fails under the patch |

The tests with nginx passed 185 times in 185, 40 of them under the patch.

### Again on 3269b16

Someone who wrote none of the code read all changes since 732f2e2, and found nothing that loses data, gives a wrong answer or hangs.
One new test was racy, as the end of this section tells.

| New promise | Source | Checked by |
|---|---|---|
| A replay takes no place in a queue of searches, and no absence is remembered | docs/spec/store.md | `replays.rs`, the disk's `sealing.rs`, and chaos's replays of sealed spends |
| Wide prepares and accepts have their own queue and limits | docs/spec/store.md | `replays.rs` and the scenes in `costs.rs`. No test fills that queue |
| A node whose sync hangs confirms nothing more, refuses no call, and goes on afterwards | docs/spec/faults.md | `hangs.rs`. Chaos deals no such fault |
| A light load gathers on few threads, and kept connections move between calls | docs/spec/gateway.md | `threads.rs`, and chaos with `--threads` |
| Strain opens all threads | docs/spec/gateway.md | A unit test of the rule. No test causes the 8 ms or the 512 calls, but the last two chaos runs below widened |
| A repaired wallet waits for a lagging gateway, and a slow look does not end the wait for a deposit | CHANGELOG.md | `wallet/lag.rs` |

Chaos gave each gateway two threads, and so one for I/O. It now takes `--threads`, which is all that these release builds add to 3269b16.
The chaos runs went side by side, the two heavy ones in turn. Each was made once.

| Run | Faults | Spends | First sent in an outage | Replays | Violations |
|---|---|---|---|---|---|
| The six | 759 | 315,881 | 13,092 | 214,924 | 0 |
| The wide three | 364 | 142,230 | 6,407 | 104,229 | 0 |
| The heavy one | 26 | 332,700 | 27,447 | 401,891 | 0 |
| `--seed 13 --threads 8 --duration 10m` | 125 | 57,536 | 3,575 | 36,946 | 0 |
| The heavy one with `--threads 8` | 26 | 334,951 | 29,686 | 387,560 | 0 |
| The upgrade from d4e249b | | 23,630 | | 32,741 | 0 |
| `sim --seeds 0..100000`, history `da72a84c86d49208` | | 3,324,836 | | | 0 |

`planted` caught all 30 bugs. The simulator's history is that of d4771e1, so no seed meets the changed limits on searches. Polled every 0.4 s, the
gateways' `io_threads` changed 16 times in seed 13 and 415 times in the heavy run, with up to 3,333 connections open at one gateway. Chaos has no TLS,
so moving a TLS session rests on `threads.rs`.

| Changed test | Verdict |
|---|---|
| The wait in `Traffic::start`, and those in `gateway.rs` and `wallet/` | Sound. The old tests gave a root less than its 3 s. The waits come before any fault, and the 3 s keep their own test. The rush of deposits is stricter, since the gateway now has the roots that could push the old one out |
| `a_base_fee_above_the_owners_cap_is_not_paid` | Sound and stricter: the first `balance` must show the spend |
| `sixty_three_calls_pass_one_that_is_stuck` | Sound and stricter. The manual lets a call queue when all money is held. The top-up comes after the checks of the 64, and the next call must now end first |
| A loopback host for each ledger node | Sound. No assertion changed |

The two tests of `threads.rs` passed 78 times in 78, 58 of them on two cores. Both fail if connections never move. `hangs.rs` never failed, in 418 runs.

**`replays_of_a_ticket_that_was_spent_long_ago_keep_no_renewal_out` was racy.** It passed 67 times in 67 on two or more cores. But with six tests at once
on two cores, beside 16 busy loops, it failed 8 times in 351, the last 336 with added logging. Each time it counted too many sealed reads: 1,797 to 2,640,
where it allows 1,680. No node searched twice for a key. Once one replica has found the settlement, the gateway sends the others a decided mark for each replay.
A replica whose own search had yet to end read one sealed file for each mark, on its serving thread. No answer was wrong and no renewal was refused, but
docs/spec/store.md did not count that read.

### Again on c615135

The last fix holds the first decided mark for a key until a claim's search for it has ended, and drops the others. Someone who wrote none of
the code read it, and found no leaked mark, wrong answer or stranded refund. Every end of a search hands the mark on, also one that waited too
long to begin, and does so before the claim is answered. A node that stops loses its held marks, like any on their way, and copies those settlements from its peers.

These runs of a release build went side by side on a busy machine, once each.

| Run | Faults | Spends | First sent in an outage | Replays | Violations |
|---|---|---|---|---|---|
| The six | 759 | 316,431 | 13,023 | 215,132 | 0 |
| Seed 7 of the wide three | 129 | 46,158 | 1,773 | 35,201 | 0 |
| The heavy one with `--threads 8` | 26 | 304,443 | Not recorded | 383,154 | 0 |

The racy test is unchanged. With six copies at once on two cores, beside 16 busy loops, it passed 302 times in 302. At the old rate about
seven would have failed, though the old code was not run beside it.

No test aims at a held mark that is news, and no metric shows whether chaos met one, so that case rests on the reading. A mark still costs
its read on the serving thread if no claim is searching for the key, as after a look-up. The simulator does not run the changed code, so it and
`planted` were not repeated. Nor were seeds 8, 9 and 13, the heavy one with two threads, or the upgrade.

## After 0.2.0: relays, restores and benching

Someone who wrote none of the changes read the manual again, listed what it now promises, and read the checker against that list.

| New promise | Source | Checked by |
|---|---|---|
| The five promises hold for sealed calls, and an error outside the seal says nothing about the spend | R1, R7 | Chaos seals two requests in three, and counts an outer error as a lost reply |
| A relay that is well fails no call, also while keys turn and other relays die | docs/spec/gateway.md, R4 | `relay_serves`. It judges only calm stretches, which hold 7% of a full run's sealed requests, so `--faults relays` is run too |
| A running ledger node with a flipped bit funds nothing twice and mends itself, and no intact node gives way | docs/spec/ledger.md | `deposits_kept`, `heads_never_fork`, `no_trouble`. Chaos does not check that a flip was found. The run by hand does |
| A full disk loses nothing, and its node returns unaided | docs/spec/faults.md | Chaos, by a limit on file size, which is another error than a full disk gives. The run by hand fills real file systems |
| A restore from a backup of any age keeps deposits, heads, the epoch and moved seats | S15 | Chaos. It hands `restore` the newest head that it has seen and billing's records. The run by hand gives it neither |
| Beside a covered seat, a lost disk needs no operator | S12, S13 | The run by hand, `store_faults.rs` and the simulator. Chaos keeps to the older, smaller budget |
| After a clean stop a majority starts alone | S14 | The run by hand, `returns.rs` and the simulator |
| What 0.2.0 wrote opens whole, and a cluster upgrades node by node | CHANGELOG.md | `tests/upgrade` |

No history shows these, so they rest on their own tests: payment ids, revocation, reopening a shard (S16), the order of arrival on a disk (O1 to O4),
what a relay or gateway can learn (R2, R5, R6), and the erasing of sealing keys.

**The run by hand** is `chaos --cluster` on three gateways, store nodes and ledger nodes, with each data directory on a tmpfs of 400 MB. In turn:

1. A file fills one store node's disk, then all three, then all of the ledger's, for 10 to 12 s each.
2. Forty bits flip in the file of each running ledger node.
3. One store node is killed and covered, and each of the others then loses its disk. The first returns on its old disk.
4. All store nodes stop cleanly, and two start.
5. Beside a covered node every ledger disk is lost. It is restored from a backup with no deposit in it, with `--topology` alone.

Each flipped node set its file aside within 6 s, and no other did. No node exited. Store nodes took 21 and 24 s to be healthy after room was made,
because they back off between starts.

### What failed

**A wallet took restarts of the ledger for an attack.** All three first runs ended with the real wallet halted. Sealing keys live in the ledger's memory, so
each loss of all ledger nodes makes a key out of turn, and the fourth in an hour stopped the wallet, refunds and renewals included. In seeds 1 and 7 its last write
follows the fourth such fault. Its authors had fixed that before the runs ended (9e7d1ed, 6d37dca). The other violations of those runs were calls that the abort cut off.

**`tests/upgrade` could not start its load,** because the lab's wallet wanted a relay and a cluster of 0.2.0 has none. f04e02f mended the lab.

**By hand, as a user,** some 85 requests and replies and 50 accidents with files and commands were tried, beside those that have tests. None lost or doubled a deposit.

| Input | Got | Now |
|---|---|---|
| A reply packed with `deflate` | The whole answer for the base fee | Unpacked and metered. `br` and `zstd` were not tried, and by the code are still served so. The gateway asks for no encoding |
| Counts in camel case | An estimate | Read |
| A whole reply whose one choice is an error | An estimate of the prompt | The base fee |
| A `wallet` file with wrapped lines, or in UTF-16 | `repair` could not make out the secret | It rebuilds the file |
| A stream of JSON lines, or counts after `[DONE]` | An estimate | Left |
| `wallet` and `state` trade names | `repair` asks for a backup, and changes nothing | Left |
| `restore` into a store node's directory, or `dev` in a wallet's | Files are added, and none replaced | Left |
| A running ledger node's file is deleted | `status` was still healthy some seconds later. A restart mended it | Left |

### Changed tests

| Test | Verdict |
|---|---|
| `Model::check_records` | **Weaker:** it counted the newest arrivals and no longer compared them. Now each cut of them must give exactly the model's records |
| `sixty_three_calls_pass_one_that_is_stuck` | **Weaker:** at a fixed price the stuck calls held 19% of the wallet, and had held 64%. They do again |
| The copying model allows three rounds for two | Needed. I tried two wherever both cursors are equal, and the model refuted it: a failed read cannot tell a restart from a rollback. What may be missed is unchanged |
| `a_rejoin_copies_what_was_missed…` closes the batches first | It still fails on a whole copy. The promise itself is smaller now, since a restart reads the open batch again (O4). The scenes' batches of 25 follow from the same |
| `a_failed_write_or_sync_is_fatal…` | Stricter: two errors for one, and a failed sync drops its writes. Only a merge or seal that lacks room may go on |
| `growth.rs`, and two tests in `sealing.rs` | Sound. They set up the same state under the new engine, and no bound changed |
| `a_flipped_bit_is_harmless_or_empties_the_node` | The same flips and seed. Emptying moved to the caller, where the cluster's `damage.rs` tests it |
| Deposits of at least 1,000 nano-dollars | Sound. The sums are still exact |
| A restore without later heads is checked by its totals alone | Sound. It serves no head yet, and an overwrite would change the totals |
| Two tests of `returns.rs` crash a node that they used to stop | Sound, since a clean stop is now believed. That case has tests of its own |
| Chaos leaves a flipped ledger node running | Stricter. Later faults may still kill it, and flips before a start have the unit test |
| The heavy `pairing` test waits for flushes | Sound, and it gained an upper bound. No test now holds a batch to its size during one very slow flush |
| `money_that_may_be_out_of_reach…` funds its wallet last | Sound. No assertion changed |
| `a_gateway_out_of_connections…` fills the gateway with paid calls | Sound, since idle connections now give way. `floods.rs` has those |
| `tests/upgrade` tries an old gateway among cells only from 0.1 | Sound. 0.2.0 knows cells |
| `hanging_up_stops_the_backend…` sets `on_hang_up = "cancel"` | Sound. The new default has `stopped.rs` |
| The soak sends again after `root_unknown` | **Looser:** a gateway had 0.4 s to learn a root, and now has the 3 s of promise 3. The old limit forbade what the promise allows |
| The relay's flood has 250 calls for 500 | Sound. It stays under the new cap on open requests, and a plain queue would still fail it |
| `a_head_from_the_future…` lets one case [fall back](falling-back.md) | Sound. Two cases must still stop, and now every spend is held to the public head, not just the last |
| The wallet's two `damage::` tests run apart from the rest | The same assertions, on a quieter machine. Nothing now tests them while proofs are starved, and a plain `cargo test` skips them |
| `claims_and_then_copies_stop…` asks for a seal | Sound. It had relied on a merge coming due by chance. No assertion changed |
| The simulator | Every seed takes a new course. One new allowance: a restore that has met a benching may stay shut, and is then checked for safety alone |

### Runs

Development builds, which are optimized and keep their assertions, on 32 cores under a load of 20 to 180. Each was made once, for seven minutes unless it says otherwise.
*Five* is `--seed 3 --replicas 5`, and *wide* is `--seed 7 --stores 8 --distance 25ms`. The last three counts are of the faults that were dealt.

| Commit | Run | Spends | Faults | Ledger flips | Full disks | Restores | Violations |
|---|---|---|---|---|---|---|---|
| 2bacba8 | Seed 1 | 45,689 | 80 | 2 | 9 | 2 | 29: the halted wallet |
| | Wide | 43,842 | 73 | 2 | 8 | 2 | 38: the same |
| | Five | 50,283 | 67 | 2 | 8 | 0 | 27: the same |
| | `sim --seeds 0..20000` | 645,311 | | | 61,386 | 8,769 | 0 |
| 9b33f4f | Seed 1 | 35,272 | 116 | 2 | 10 | 2 | 0 |
| | Wide | 29,649 | 87 | 1 | 7 | 2 | 0 |
| | Five, with `--tls` | 32,690 | 104 | 2 | 8 | 0 | 0 |
| | By hand, 330 s | 38,129 | | 3 | 3 | 1 | 0 |
| | The upgrade from 0.2.0 | 22,631 | | | | | 0 |
| 4f0d12a | Seed 2, 5 min | 29,682 | 79 | 2 | 6 | 2 | 0 |
| | `--seed 12 --stores 6 --distance 25ms --lanes 1500 --threads 4 --backend-http2 --tls`, 5 min | 243,193 | 67 | 2 | 4 | 1 | 0 |
| | `--seed 5 --faults relays --tls`, 2 min | 14,571 | 11 | | | | 0 |
| e4147dc | `sim --seeds 0..20000`, history `4af8a0bcf2b73b3c` | 648,718 | | | 60,762 | 8,658 | 0 |
| | The upgrade | 23,393 | | | | | 0 |
| **c9634b5** | Seed 1, 4 min | 22,035 | 75 | 2 | 7 | 2 | 0 |
| | Wide, 4 min | 19,403 | 53 | 1 | 4 | 1 | 0 |
| | By hand, 200 s | 21,059 | | 3 | 3 | 1 | 0 |
| | The upgrade | 23,570 | | | | | 0 |

The simulated crates are the same in the last two commits. Five replicas, TLS and the heavy load were not repeated on c9634b5.

`planted` caught all 60 bugs on 2bacba8, and **missed one of 62** on e4147dc: "a cover keeps its own grant". The first seed to catch it had been 10,204, and none
of the 20,000 does now. A scene was added, which fails with that bug and passes without. `planted` was not run again. Three other bugs are first caught after seed
6,000, one of them at 16,874, so the next change to the simulator may lose those too.

## Backends, revocation and reopening

| Promise | How chaos holds it | Why so |
|---|---|---|
| A backend's death fails only the calls that it was running | `pool_serves`. The backend's proxy dies in its place | A killed backend would forget what it had run, and `runs_once` needs that across a failover |
| A revoked certificate is refused within 3 s, also by nodes that return | A revoked gateway is an outage from 3 s on, through kills and partitions of the others. Each revoked certificate is also tried at every node after every episode | The first is what clients see. The second covers store nodes' certificates, and disks that are rolled back later |
| Only spends inside the reported window are forgotten | The window is read from what `reopen` prints. A spend inside it may run or be ticketed once more, and the audit may miss it | One loss in a run, or nearly every spend would be inside some window |

**The first three runs with `reopen` forgot nothing,** so they showed nothing. The survivor had been among the replicas that gateways asked, or had already copied. It is now out of their reach for a second
before the loss, and all spends are replayed straight after. In the next run 62 of 2,949 spends inside the window were forgotten, and none of the 15,240 before it.

**The window can be over two minutes,** and in one run it took in every spend. Under load a replica reads most peers through another, which dates nothing, and reads them itself only every two minutes. Reading each
every 30 s narrowed the window, but broke the scene which holds that a settlement crosses each link once, and it would not have changed what is lost. So it was taken out, and the manual says two minutes. The run above still had it. A short
run of chaos restarts the store nodes before the loss. Without that, its test failed for having no spend before the window.

Development builds with `--tls`, each once, on a busy machine. None had a violation.

| Run | Spends | Faults |
|---|---|---|
| `--seed 1 --faults backends --duration 40s` | 6,582 | 5 |
| `--seed 1 --faults revocations --duration 90s` | 8,372 | 27, with 5 revocations |
| `--seed 1 --faults reopen --duration 100s --lanes 400` | 31,790 | 13 |
| `--seed 2 --duration 6m` | 32,157 | 113, with 12 dead backends and 1 revocation |
| `--seed 4 --replicas 5 --faults reopen --duration 60s` | 8,811, of which 15 were forgotten inside the window | 11 |
| `--seed 12 --stores 6 --distance 25ms --lanes 1000 --duration 4m` | 103,713 | 77 |
