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
