# Homes: start nearby, keep the money far away

## The problem

With six regions, `tests/far-wait` showed a call waiting 191 ms beyond a direct one. [Answering first](answer-first.md) took away one far round trip, and left 98 ms.
That is the claim, which must reach a majority before the backend runs. In one region the same call waits about 15 ms.

A majority in one region would be quick, but a fire there would lose signed tickets. So the claim's two jobs were split. A [home](../docs/spec/homes.md) says who may run.
The spread shard, by its old rules, says what is signed.

## Options that lost

| Option | Why |
|---|---|
| Claim and settle at home, with late copies, learners, or two far seats of five | A destroyed region loses signed tickets, so its money freezes or mints |
| One claim, at the home, whose winner owns ballot 0 on the spread shard | This was the first design, and it broke in eight ways. In its model two old disks at a home mint, closing a live home takes the charges of running calls, and a cancel hides a run. A free replay of an old ticket leaves a claim that no mark can close. A closed home can never say "not spent", so a wallet's copies cannot catch up |
| A vote or a witness in the nearest other region | Every claim waits 25 to 70 ms |
| Claim the next ticket ahead of its call | The gateway then accepts on its own knowledge, and the timing links calls |
| Send both claims at once | A loser's stray claim on the spread shard is swept, and the winner's call is free |
| Pass over a home that is only silent | A cancel overtakes the winner that the gateway cannot see |
| Run a closed home's tickets elsewhere | They run twice |
| Three bits of home in the nullifier | Six regions leave one spare name, and entries have random bits there |

The second design was modelled for one ticket, in 69 million states, with the spread shard as one register. That left out five replicas, benching, restores and all timing.
So the rules were written once, in the store's coordinator, and the simulator ran them before any gateway did.

## Where the code departs from the design

| The design | The code | Why |
|---|---|---|
| A started call that loses its second claim is free. That claim tries for 60 s | The claim has its usual 3 s. If it is not won, the call keeps its home's lease, and settles by both phases of Paxos with its own charge | A rejoin can pin a claim, so restarting one store node would have made calls free, which the manual rules out. Ballot 0 is the only one that is reserved. Under any other, a proposer that finds nothing accepted may choose, and the home has already made this one the only runner |
| A home that is silent or busy gives a refusal | The gateway first looks the ticket up on the spread shard | A repeat of a settled spend would have been refused for as long as its region was away, against promise 4. An answer that had lost its head could not have been resumed |
| Any winner names its call on the spread shard | Only one that has started | A gateway keeps one name for each slot. A renewal two epochs later can win the home again, and its end would have removed the name of a long call |

## Holes that the simulator found

**A renewal replaced a running call's grant, and the ticket ran twice.** A key can be settled twice at a home, as a page's name can. So home records were at first given the pages' rule, S23,
in which a claim replaces an undecided record from before its floor. One seed of the first 300, with five replicas:

1. A paid call of epoch 10 is granted by three replicas, and starts.
2. A renewal of epoch 12, with floor 11, replaces two of those grants. It fails to win, and releases them.
3. Another proof of epoch 10 finds three empty replicas, and starts too.

The model had kept undecided records in place, so it could not show this. The code does so now, and takes only the search before filing a mark from the pages.

**A look-up refunded a call between its prepare and its accept.** It took one seed in 1,500. Overloaded replicas refused the second claim, so no claim had brought a lease.
The call ended within 5 ms, long before its first heartbeat, and its prepare left a record that looked like an orphan's. A gateway now names the call as soon as that claim has failed.

**A refusal took 6 s.** This one came from the recorder of promises, on real processes. The claim at the home and the step after it had 3 s each. They now share that time.

## Planted mistakes

`quietmeter-lab planted home` has 19. With cancels sent only at random, 264 seeds missed five of them: heeding a closing at once, starting on an old map, settling the home after a failed second claim,
not naming the call, and overriding an accepted settlement. The window is one far trip long, and nothing was aimed at it. Cheats now send four cancels behind half of the early starts, and the home may close at that instant.
The first four are then caught at seeds 1, 68, 389 and 667 of the range.

Using ballot 0 without having won, and overriding an accepted settlement, would both mint. Neither shows in 700 seeds, since a rival's accept must be caught before its mark. A scripted schedule is written for them, but has not been run with either planted.
The other 17 were seen caught, in one build with a switch for each.

These traps were known from the design, and each has its place in the rules:

- A restore takes the highest horizon that any disk shows. A home's would expire all credit over three epochs old. The simulator checks every map for that.
- Raising a paid call's floor to the home's horizon runs it twice.
- A ping does not show that a shard works, since nodes answer while they cannot vote.
- Anyone can overload the queues of wide searches, and would so switch early starts off.
- A wallet can bar its own ticket, by naming a closed home. It must not get a record for nothing.
- A wallet reads any charge for its paid call as a run, so a barred one pays no fee.

## What chaos checks differently

For tickets with a home only: `not_spent` after an answer with no ticket is no longer forgetting (H8). A renewal with a long lookback does not count as a second serving (H10).
A cancel's fee beside a run counts as a free call, which is wrong in a calm. A closed home excuses `shard_unavailable` for 5 s. Runs, tickets and the audit are checked as before.

## What has been run

| Check | Outcome |
|---|---|
| The simulator, 1,000 seeds, and 700 after the last change | No violation, in 19,753 early starts, 583 failed second claims and 4,212 closings. One ticket ran twice at a home that was rolled back unseen, and had one settlement |
| `chaos --homes`, 2 minutes | None, in 1,398 calls at homes |
| With `--faults survived`, 21 of its faults | None, in 5,945. No home closed |
| With `--faults regions`, three runs | None, in 2,246, with five closings and 45 races across a cut |
| With `--replicas 5`, and with `--faults rotations` | **Neither finished.** A drain left a region too small for a home, `status` rightly said so, and the lab waited in vain for a quiet cluster. No ticket ran twice or was signed twice until then. The lab now gives each region a spare node, and these have not been run since |

One seed with the whole ledger never healed after a restore, in a build with an unrelated mistake planted. It was not traced, and may be the known stall of those seeds.

The recorder of promises ran six times with homes, amid cuts, a destroyed region, a restore and a rotation. Nothing ran twice, and the books were exact. On a starved machine two runs broke time limits,
and once a destroyed region's home was still open after 30 s.

## The decision

Homes meet the goal for the wait, from the remotest region too: see [the figures](../docs/spec/homes.md). The worst of the six runs had a p99 of 18 ms.
The design expected a call that was offered to a lost region to wait 15 s. It waits 25 to 28 s, and the difference has not been traced.

The design also expected the store's CPU to double. At light load it rose by a quarter: 400 to 468 µs a call, against 318 to 357. Bursts gain less than lone calls, and cost more
built-in calls: 7 to 22 for a fresh burst of 100, against 5. A second such burst had a p99 of 167 and 179 ms in two runs, against 190 to 208.
First calls, the default wallet and a gateway near its capacity have not been measured with homes.

They stayed off by default until [chaos had passed](homes-by-default.md) with five replicas and with rotations.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **H1 Names.** A name that came twice would give spent tickets an empty shard.
- **H2 Blank records.** A renewal could otherwise remove a running call's grant, and the ticket would run twice.
- **H3 Home first.** A cancel that skipped the home would make a running call free.
- **H4 Early start.** A dead shard, or a closing that the gateway has missed, would give work away.
- **H6 Barred tickets.** The ticket may have run already. A wallet can bar its own ticket, so that must earn it no free record. And it reads any charge for a paid call as a run, so a barred one pays no fee.
- **H9 Answer first.** It would otherwise wait for the far regions after all.

## What a home shows

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

A spend names its ticket's home. A random one says nothing of the caller, and with `--near` it shows the region, as the relay does.

| Shown | So |
|---|---|
| That the lanes of one split have the same home | Their first spends hint that they belong together |
| That a ticket is younger than its home | Just after a home opens, few tickets have it |
| That a lane was at a home when it closed | Its renewal names that home. A late one shows that its wallet has just woken |

A provider that lists many homes, or closes them often, could sort users by which they name. So a wallet takes one for each region, and a relay shows all its users the same list.
A home's disk holds no amounts, and its keys match no other record. Spread shards store no home. Only the last minute's logs can pair the two, by their order, and so give a record's region.
