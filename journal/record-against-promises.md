# Records of clients' requests, checked against the promises

A model that wrote none of the code ran real wallets, relays and gateways under faults, recorded what clients sent and got back, and checked the record against a list of 115 promises from the README and the manual.
It used `tests/bugs/promises`, and checks of its own for what a record does not show. The build was ec53a76, on six cores of a busy machine.

| Runs | Seeds | Result |
|---|---|---|
| `storm`, three replicas, with clocks, disks, prices, damage, rotations, members and payouts | 770201, 770202, 770205 | Passed |
| `storm`, three replicas, with killed and copied wallets | 770104 | One slow recovery |
| `storm`, five replicas and five ledger nodes | 770101, 770103 | One slow recovery. Its seed passed in a shorter run on free cores |
| `single` | 770102, 770105, 770204, 770206 | One bug, `healed-provider-called-inconsistent` |
| `roots` | 770203 | Passed |
| A rolling upgrade from 0.3.0 amid a storm | 770301, 770302 | One slow recovery. Gateways that still ran 0.3.0 twice said that a call had run which had not |

In all: 19,340 calls of apps, 63,800 direct exchanges and 1,032 faults. No money was lost, and no spend ran twice. Clusters of 200 and 300 store nodes also served every call through a lost region and a power cut, with an exact audit.

The three slow recoveries took 64 to 92 s against a limit of 60. Each followed a rotation, with ten wallets proving their crossings on full cores. Starvation is the likely cause, and was shown for only one.

**Seen, and explained later.** A gateway's memory held the X25519 half of an old sealing key after 2.4 periods in three runs of four, and a script made to show that found nothing in 55 tries. That was [a bug](bugs/old-sealing-key-stays-in-memory.md).
One direct call of nine took 15 s to fall back to an earlier root, where the manual said 3. There the manual was wrong. A serving wallet whose root is called stale waits for its next scheduled fetch,
up to 12.5 s away, and the 3 s begin then. To fetch at once would let a provider give that wallet a root of its own (R5). With the gateway killed just after a round of fetches, both calls that had to fall back took 12 s.

**Not checked.** Forged credit with a stolen key, which needs a client that forges. The full size. An upgrade from 0.2.0. Packet loss alone, and a network that heals only in part, were covered only within storms.

The control `single --only 'over budget'` had stopped working, since the store now notices that all its disks were rolled back and stays shut. It now reopens the store, and the checker reports 58 breaches, as it should.

## The next record

Another model that wrote none of the code did the same on 676b1e9, on seven cores of a busy machine.

| Runs | Seeds | Result |
|---|---|---|
| `storm`, three and five replicas, with every `--more` fault | 880101 to 880103, 880201, 880202 | Four passed. The fifth was a false alarm of the checker, since mended |
| `roots` | 880303 | Passed |
| `single`, half of its faults | 880301, 880305 | [Late roots over silent links](bugs/silent-links-hide-deposits.md), since fixed. Its planted breaches were not run |
| `single`, five replicas | 880302 | Ended early at [a disk from before a restore](bugs/disk-from-before-restore-blames-others.md), since fixed |
| Upgrades from 0.2.0, and from 0.3.0 amid a storm | 880401 | Passed, but that gateways which still ran 0.3.0 four times said that a call had run which had not |

In some 34,000 calls of apps and 70,000 direct exchanges no spend ran twice, and the books were exact. Its own drills of 64 restores and 8 rollbacks found [a voucher that was redeemed twice](bugs/blank-witness-ends-the-hearing.md).

**Seen once, and not followed up.** A direct call lost its paid answer while its gateway lost a third of its packets. At round trips of 1.95 s, a restarted relay spent 120 s on a far gateway's proving key, though a near one was up.

**Not checked.** Forged credit with a stolen key, the full size, and 12 more promises that it covered only in passing or not at all.

## After the last fix

A third such model ran `tests/bugs/promises` on 594de74, eight runs side by side on 24 cores. It used no checker of its own.

| Runs | Seeds | Result |
|---|---|---|
| `storm`, three replicas, with every `--more` fault between the two | 940101, 940102 | Passed |
| `storm`, five replicas and five ledger nodes | 940103 | Passed |
| `roots` | 940104 | Passed |
| `single`, 24 kinds of fault: the ledger's, a restore, power cuts and silent links | 940105 to 940108 | Passed. A root took 1.6 s at most |

That was 10,562 calls of apps and 25,570 direct exchanges, with no breach. Every planted breach was caught. While connections to the backend were silent, some calls took up to 60 s, which was not traced.

**Not checked.** The other faults of `single`, short epochs and pruning, reopening, revoked gateways, a rollback of all ledger disks, upgrades, and the promises that a record does not show.

## With notes

The recorder reads spends and tickets of notes, and checks each receipt with a BLAKE3 and a Ristretto255 of its own. Three of its rules had to follow the manual.
A built-in call may also pay for its lanes and its page. A wallet gathers its purses before the books are compared, since `balance` counts another copy's only by their last pages.
And since an answer now comes before its ticket, a new rule says that no request runs again once its app has had a whole answer.

| Run, with notes | Result |
|---|---|
| Storms with three replicas, with payouts, and with epochs of 5 s and pruning | Every rule held |
| Ten single faults, among them a power cut as the backend runs and a restore of the ledger | Every rule held |
| Five replicas, small balances, and a kill every second or two | Twice, a backup's first `balance` was too low. Its second was right. It lacked [a merge's transfer](purses.md). After that fix the same seed held, with payouts too |
| Payouts that go off and on, and a rotation, at a load average of 190 on 32 cores | One proxy of six never paid: its first three calls waited 467 s, until it was stopped. Three more took 57 to 114 s to pay again. The books were exact. Nine fresh proxies beside a killed `withdraw` did not show it, and it is a known issue |

A model that wrote none of the product also tried notes by hand. Three gateways refused all of 2,721 altered spends, among them a flipped bit in every byte.
The OpenAI SDK paid through up to three proxies of one secret, amid kills, old snapshots, payouts and four rotations, and every copy then showed the deposits less the charges.
A proxy that was killed 157 times ran none of 4,900 jobs twice. It did tell twelve that they had run, when they had been charged as unrun: the reply to a cancel was taken for the call's own. That is fixed.

A storm that was to cross from the first scheme to notes ran at a load average of 260, and ended before its first rotation. Two of its wallets took over the 60 s of rule 58 to pay again, and no audit ended during it.
Starvation is the likely cause, but that was not shown. So no storm has yet crossed the bridge into notes.

## Before notes became the default

The recorder gained three things. With `--old`, the last release founds the cluster, pays, withdraws, rotates and is killed in mid-call, and this one takes over its files. After each run, five wallets are recovered from their words.
And each lull records how long each process waited for a core. That excuses nothing, but it tells a hang from a busy machine. The runs below used a debug build, at load averages of 75 to 440 on 32 cores.

| Run | Seed | Result |
|---|---|---|
| Payouts and rotations | 646186 | A wallet took 60.4 s to pay again, since the relays took 28 and 45 s to fetch their key files |
| The same, once [the hang](bugs/ticketless-split-hangs-calls.md) was fixed | 646186 | Held, through three rotations. The relays were not yet fixed |
| Five replicas, with kills and backups | 163534 | Held |
| Design B, with payouts and a rotation | 786323 | Held |
| From 0.3.1's data into notes, with backups and a sleeping wallet | 206419, 125843 | Held |
| The same | 395633 | Three frozen store nodes died of the SIGHUP that the kernel sent when the recorder's shell ended. All else held |
| Fourteen operations, among them a restore, a reopening and a revocation | 21050 | The books were exact. Two scenes broke on limits that the manual states |
| Five replicas, small balances, kills and rotations | 840168 | Two wallets each lacked 1,250 nano-dollars, and blamed another copy |
| The same after that fix | 840168 | The books were exact. Three limits on waiting broke. Each store node ran for 17 s of one lull's 165, and waited 142 for a core |
| Epochs of 5 s, with rotations | 676030 | One refusal of 211 took 5.1 s. In the next lull its gateway ran for 1 s, and waited 21 for a core |

**A failure under load was no mere starvation.** The first run missed its limit by 0.4 s, which looked like noise. But a relay fetched each generation's 12.5 MB through a window of 128 KiB, so the load only stood in for distance.
With a round trip of 100 ms, a restarted relay took 33 s to be ready. It now takes 4 s.

The 1,250 nano-dollars were the dust of a closed purse, which the common pages now count.
The two scenes are known issues. A wallet does not fall back over 25 s of lost roots, under either scheme, and after a clean stop the ledger waits for all its keepers. Neither scene was changed.

## With homes

`--homes` gives each of three regions a relay and a home. One scene signs 24 tickets, every other one twice, and sends each to all regions at one moment, most of them just as a region is cut off.
The recorder counts the tickets whose offers left within a millisecond for both sides of a cut. A run of a signed spend must have had a majority of its own home.
Four rules follow [the manual](../docs/spec/homes.md), only for tickets with a home. `ticket_barred` is a refusal, and a closed home's race has no winner. Amid a fault, a cancel may overtake a call that has run.
And a look-up may miss such a call, if nobody has seen its ticket, for 2 s or amid a fault.

| Run | Seed | Result |
|---|---|---|
| Proofs raced across a cut | 211925 | Held. Nine tickets met the cut within a millisecond |
| A storm | 403346 | Two refusals took 5.0 and 6.1 s, since the home and the spread shard each had 3 s |
| The same with one deadline for both, through two rotations | 403346 | Held |
| A region cut off, mute or destroyed, and the ledger's leader cut from the store | 585879 | At a load of up to 440, limits on waiting broke, and a destroyed region's home was still listed as open after 30 s |
| The same on a later build, at a load of 180 | 585879 | Held |
| A restore, a rotation, orphans, two power cuts and a revocation | 380658 | Starved store nodes refused calls with no fault, one answer was free, and `payouts resume` did not succeed within 20 s. A relay kept the heads of its revoked gateway |
| A restore and a rotation | 348533 | Held |

In all of them no ticket ran twice, each had one refund ticket, and the books were exact.
The late closing was not traced. Alone, a lost region's home closed within 13 s. The relay's stale heads need no homes, and are a known issue.
In the first storm only three raced tickets had a home, since a wallet that only signs keeps opening new lanes. It now collects its refunds, and the second storm had 42.

## By hand

A model that wrote none of the product tried these as a user.

| Part | Tried | Result |
|---|---|---|
| Words | Numbered, in two columns, with commas, cut to four letters, mistyped and 8 MB long, and `recover` killed at four moments | The exact balance, or an error that names the mistake |
| Devices | The OpenAI SDK through copies of one wallet, with kills, payouts and four rotations | 815 calls ran once, and each copy was exact |
| A wallet's files, with notes | 40 harms | The balance was exact each time, after `repair` at most |
| The npm package | Ten kills beside a native wallet of the same words, a rotation, and bad options | The books were exact. A misspelt cap was ignored |
| The web wallet | A relay frozen in mid-answer, the store frozen, and a rotation | A whole answer, a refusal, and exact books. The first answer after the rotation took 85 s, at a load of about 170 |
| An allowance of $0.02 | Three workers with kills and old snapshots, then a top-up, a rotation and a killed `take-back` | They spent $0.0188 before the top-up, and nothing ran after the end. Four calls got 402 in place of 503 during the rotation, which has since been fixed |
| A token capped at $0.01 | Two proxies, killed again and again | It spent $0.0096 |

The same model read each fault test that changed. Five had become less strict: a history's sum took an entry that made up any difference, the reconciliation took any multiple of a quarter fee,
two tests of a change of route ignored built-in calls, and a refused replay needed no cause. All five were restored.

## On the release build

Four last storms each had a fresh seed and one rotation, at load averages of 125 to 180.

| Run | Seed | Result |
|---|---|---|
| Five replicas, small balances, kills, payouts and backups | 753934 | Held |
| Epochs of 5 s, with payouts | 665989 | One wallet counted 1,250 nano-dollars as expired, and at once 1,000 as recovered. Its balance and the audit were right, and `expired` was not. That is a known issue, and was not run again |
| Homes, five replicas, payouts and backups | 775397 | Held |
| Homes, with epochs of 5 s | 344016 | Held |

## Stricter rules for homes

A reviewer found the four excuses for tickets with homes too wide. The recorder now notes when each home is first listed as closed, and each excuse needs a cause.

| Rule | It excused | It now needs |
|---|---|---|
| 3 | A race with no winner, if its home closed at any time in the run | A closing before the race. Nothing may then run, and a 503 is right only in the 5 s before gateways heed the closing |
| 10 | `ticket_barred` for any ticket with a home | A closed home, or else both a fault and a wallet that could have made a built-in call with that ticket. No look-up may say it |
| 13 | "Unspent" for 2 s after a run, and for ever if any fault was about | The second that a second claim may take, or a fault between that gateway and the store. If it is said after the faults, the call must never be charged. `ticket_barred` counts as "unspent" too |
| 33 | A cancel that overtook a run, amid any fault | Such a fault, and what rule 10 needs |

A closing now excuses so much that it needs a cause as well, which is rule 117. Thirteen doctored records go just beyond these limits. The old rules let each of those breaches pass, and every run with homes must now catch them.
Some slack is left. Within one round of a storm, a ticket may be barred before its home is listed as closed, since a fault can hold the list up.

Three mistakes of the recorder came out. A new store node was named `store-10`, which a cluster of fifteen already has. The scene that reopens shards wiped eight of nine disks, and so left some shards with none.
And one doctored record was lawful with short epochs. Each node now also has a session of its own, since Linux shares busy cores among sessions. No limit changed.

## Before homes became the default

The machine's load average was 230 to 810 on 32 cores. Runs marked *quiet* had six cores for two of them. The last two used a debug build with the fixes to homes, and the rest ec8fb8f2.

| Run, with homes | Seed | Result |
|---|---|---|
| Quiet: a region destroyed, killed or cut off, proofs raced across a cut, orphans, a rotation | 137191 | Held. The slowest call took 15 s |
| Quiet: a storm with five replicas | 707659 | Held |
| Quiet: a storm with epochs of 5 s | 101024 | Held |
| Quiet: five replicas, with a region destroyed, a race, a restore and a replaced node | 451880 | Held |
| Seven faults of regions, by the old rules | 350830 | Eight hang-ups took over 0.5 s to stop their calls |
| Races and orphans | 347394 | Late roots and hang-ups. One race had no winner, since its spread shard did not answer in 3 s. It was refunded in full |
| 23 faults of store nodes, links and the ledger | 594886 | A relay kept stale heads, which has since been fixed. No call was refused |
| A restore, rotations, power cuts and a revocation | 769415 | The same stale heads, and one deposit took 24 s |
| Kills and small balances | 981479 | It did not heal in 120 s, in which each store node ran for about 4 s and waited 60 for a core. With a session for each node, the same seed held |
| Five replicas, and a store node replaced in a storm | 239997 | Seats were still moving after 120 s: 271 of 341, at two a second |
| Six faults of regions and operations | 114117 | One slow hang-up |
| A storm with five replicas | 742282 | Store nodes kept falling out and being benched for three minutes, and wallets took up to 145 s to pay. One race had no winner as a fault began. Load is the likely cause, but that was not shown |

In all of them nothing ran twice, each ticket had one refund, and the books were exact. 68 tickets with homes were offered to both sides of a cut within a millisecond.

Two runs were given up at the scene that reopens shards. The first met the mistake above. In the second, orphans took 10.7 s, and the starved ledger then reopened one shard in four minutes.
`reopen` sends one command for each shard, and stops if one fails. Alone it took 95 s for 1,024 shards, with homes and without.

**What nobody had tried with a home.** One script ran OpenAI's SDK on Realtime sockets, subscriptions, JSON-RPC batches, the MCP SDK, two holders of an allowance and the npm package side by side, under the recorder's faults.
Its seeds were 726169, 203393 (five replicas), 173050, 673103 and 742170. In 30,000 turns and calls, every answer was the caller's own, nothing on a socket, in a batch or of MCP ran twice, and the books were exact. It showed these costs:

- With one region's store nodes killed, calls waited up to 20 s. Without homes they waited 5.
- A session waits for an instalment that went to a lost home, since the wallet offers no second one meanwhile. Some closed after 30 s. So did one without homes, beside a cut, and some during rotations.
- After a rotation the npm package took 110 s to pay again, and 286 s on starved cores, which was over that script's limit.

With round trips of 1.1 and 1.9 s between regions, wallets paid through the closing of all homes, and the books were exact.

**Affinity.** OpenAI's SDK held 60 conversations while servers were added, drained, killed and unlisted, gateways restarted and the key was rotated twice. No response's id reached a wrong server.
The others moved only with their servers, but for about one turn in 300, and when the proxy restarted and drew new salts. A changed list needs a restart of the gateways, which that page had not said.

**The wallet's fixes.** A script with two copies of one wallet, on 0.3.1 and upgraded, lost one deposit of 119 before codes were numbered apart, and none after. It also found that a wallet which 0.3.1 had taken past the switch to notes
never looked for the new codes: it showed $56 of $126 as current. Another put back snapshots, and found one that `balance` still missed, after a single call through a proxy. Both were fixed, and both scripts then held.

**Old bugs.** Of 216 scripts for earlier bugs, 181 held as they were. 22 more held on Groth16, in a copy that knew today's formats, or once their set-up worked. One is the known issue of sealed overload.
Twelve were not judged: four need another build, six use something that has since changed, and two could not set up under the load.

**Changed fault tests.** One change was looser. The simulator's last check had slowed every fast clock. It now slows only those that stretch a round trip past 2 s, and the manual's promise about clocks has that limit too.

**A proxy that never crossed.** A run of faults at relays, with 60 long streams (seed 736072, on 90129ce8), broke rules 53 and 58. After a rotation beside a cut-off gateway, one proxy did not cross in 950 s,
and paid only from new deposits. It was waiting for old payouts, about which it had stopped asking. With the proxy stopped, `balance` and `renew` moved all the money in a second. Four tries of a short script did not show it.
That run was stopped after twelve faults, so its books were not checked. Until then no call was refused, and no root took over 1.6 s to reach a relay.
The cause was then found in the wallet's saved state, and fixed with a test in the model: reading a page dropped the mark to ask about such a payout again.

## The record of 0.4.0

[The list of promises](promises.md) says how often each was checked. The runs went one at a time on eight cores, which other tests shared, at load averages of 90 to 380. Each had a fresh seed, and none was repeated.

| Run | Replicas | Homes | Seed | Result |
|---|---|---|---|---|
| A storm among distant regions, with five ledger nodes, payouts and backups | 5 | On | 45173 | Held |
| A storm with replaced nodes, harmed files, slow lines and killed commands | 3 | Off | 744606 | Held |
| A region destroyed, proofs raced across a cut, a restore, orphans, and a gateway cut from the ledger | 3 | On | 952164 | Held. The slowest call took 13 s |
| A relay killed and one frozen, under 40 long streams | 3 | Off | 352123 | Held |
| A storm of kills, with small balances | 5 | Off | 541352 | Held |
| A storm with epochs of 5 s and two rotations | 3 | On | 521960 | Held |
| The window of roots | 3 | Off | 318837 | Held |
| A rotation beside a cut-off gateway, and a relay killed, under 40 long streams | 3 | Off | 463144 | Held |

That was 6,276 calls of apps and 13,809 direct exchanges, with no breach. Every planted breach was caught.

The first seven used a release build from before three last changes: the fix for that proxy, the removal of the relay's standby threads, and a fix to a prefetch. Only the last run, on a debug build, had those.
Its scene had also passed before the fix, so it does not prove that fix.

**Not checked on these builds.** An upgrade from 0.3.1, reopening, revocation, wrong clocks, slow disks, and most single faults. The two scenes that are known issues were not run again.

## What a review of the recorder found

Rules 10, 13 and 33 and the plants are as strict as before, or more. Three changes are looser, and have not been undone:

- At a closed home, a race with no run passes on `already_spent` or `in_progress`, even if no refund ticket appears.
- With homes, the scene of reopening wipes a fixed 6 of 9 disks, so that no shard loses all of its own.
- Each node has a session of its own, so the scheduler starves it less, and time limits are easier to keep.
