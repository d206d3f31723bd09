# Carrying credit from one refund key to the next

A stolen gateway holds the refund key. Its thief can sign any amount, or plant a settlement that an honest gateway then signs. Once he has spent
such a ticket, the refund that comes back is as genuine as anyone's. So a key that merely changes, with a window in which the old one still
counts, stops nothing. What separates him from a user is that **an honest wallet never holds more than it deposited.**

So credit enters a new generation through one gate for each deposit, and a gate passes at most that deposit.

## The model came first

[The model](../experiments/generations/README.md) follows one secret: a depositor who cheats, a thief with a gateway's bundle, or an honest wallet that
sleeps, crashes and is restored. The rules as built held in all 21 searches, over 38 million states, in 8 minutes of CPU.

Taking away one of its 36 rules at a time broke something for 33. The other three are covered by another rule within these bounds: revocation (a thief
who can still write cannot address the new generation's records), a voucher's id naming its generation, and funding a commitment once.
Some of the shortest traces:

| Without | What happens |
|---|---|
| The widths of the leaf's ticket | One leaf reads as two lanes, and has two gates |
| `opened < floor` | A deposit of the new generation is spent as a deposit, and passes a gate too |
| The floor being exactly the switch | A leaf has a gate in every later epoch |
| Merging first, or waiting for open spends | A gate is used up by part of the money, and the rest has none |
| Emptying the oldest generation first | Money arrives in a generation whose gates have been used |
| Keeping every path | Of deposits of 4 and 2, only 4 can cross |
| Telling lanes apart by `opened` too | A gate has its deposit's `lane`, so the wallet drops one of the two |
| Catching up first | A snapshot with an empty wallet gets a late deposit, and sends it to a gate that its original has used |

## Turned down

| Option | Why not |
|---|---|
| Short-lived keys, or a window in which both count | A forged ticket is laundered by one spend |
| Replicas sign together | They would have to verify proofs, and signing must be deterministic, which for two of three needs all three |
| Generations that share tickets and a store key | The first draft. It needed ten rules of its own, and broke without them in nine ways. A thief planted a settlement ahead of the switch, or made two nullifiers share a record, and an honest gateway signed it with the new key. With three replicas that hear of the switch one by one, no placing of the generation in the record was safe |
| One statement with two refund keys | Every call would pay for a signature check that is needed once in years, and every released key and wallet would be void |
| Each deposit's lane crosses by its own gate | Lanes split and merge, so no lane belongs to a deposit, and one may hold more than any |
| A record of how far a crossing has got | A backup's record would be stale. The next step follows from the lanes and the gates used, which catching up finds again |

## The statement

The bridge has 8,242 constraints, of which none is new in kind: the path, one refund ticket, the balance and the outputs are the spend's own
gadgets. It has the same eight public inputs, so a gateway needs only another verifying key. It misses a domain of 2^13 by 50 constraints.
Squeezing it in would have meant a second domain size in the prover, for a proof that a wallet makes a few times in its life.

Its cheats sign whatever they like, since the thief can. Each is stopped by exactly one group of constraints, and each group has one.

## The wallet

The planner is a pure part of the lanes, and the lanes' seeded test now switches generations and funds codes late. Its model store
checks K3, K5 and K6 from its own knowledge. At the end of each run the books must balance, and all of the balance must be in the current generation.
100,000 seeds passed, with 851,162 gates used. These mistakes were planted, and caught: not waiting for a running call, forgetting the gates that were used,
taking the newest generation first, keying lanes by `lane` alone, and not searching gates.

One was not caught: skipping the look-up of every lane before crossing. Merging touches each lane anyway, and so finds out an old copy before anything
goes to a gate. What matters in catching up is the search for deposits, which the model store does for free, so a test with real processes covers that. The look-ups stay.
They show nothing that the merges would not.

Four things were not in the design.

- **Dust.** A lane that holds no more than two base fees cannot pay its way. It stays where it is and counts as expired. It is marked and not
  deleted, because the provider sets the fee, and a fee that was high for a minute must not destroy money. The first version also marked lanes that had
  already expired, which 4 of 50,000 seeds showed.
- **An expired lane is no sign of a copy.** A backup that meets one reports money as out of reach. Catching up before a crossing did the same, and would have
  alarmed every wallet that slept for long. It now only looks such a lane up.
- **A backup that cannot follow its lanes** does not see which gates they used, and would send a later deposit to one of them. So it looks up every gate.
  That also finds the money, if the switch is younger than the credit's lifetime. Other wallets never do so, since it shows how many deposits they have.
- **No renewal reaches past a generation's end,** so a lane that waits there for a payout is not renewed again and again.

The test of a planned rotation under load found what no model had. A call that a gateway refuses as too late is in doubt if it went through a relay, so the wallet closes
its ticket (C13). But another call had already begun the crossing, and nothing may leave while a wallet catches up. The call ended as `answer_lost`, which an SDK
does not retry. A closing spend may now leave at once: that rule guards against a hidden transfer to the ticket, and the call itself has already taken that risk.

Two emergency rotations 11 s apart, under 40 callers, failed 19 of 789 calls with a retryable error. They had waited through one crossing, met the second switch, and
found their 12 s of retries long gone. A switch now restarts that clock, up to four times for one call, and the same trial then answered all of 881.

At first all pairs of lanes merged at once. Proofs are made in turn, so every first half left before any second half, and a kill undoes a merge that is half done.
The test that kills a wallet of 64 lanes after every 24 spends passed once by luck of timing, and then paid 3,270 fees without merging a lane. Now four merges run at a time.

A wallet written by the released 0.2.0, with four deposits in five lanes and two of its paths dropped, crossed through a relay and paid for a call in 2.8 s
(dev profile, on a busy machine). It paid the 16 base fees expected.

Every path is now kept in the state file, which each call writes. A path is up to 3 KB, so a wallet with hundreds of deposits will feel that. A file of their own
would need the two files to agree after any kill or copy, and was not built.

The payouts' seeded test hung once in 30,000 seeds. A merge's source had expired with its spend lost on the way. Gateways take that spend for one more epoch, so its target
stayed held, and every call waited. Never merging a lane in its last epoch would lose that lane every time. Instead the wallet cancels the source with a proof of the epoch before, which gateways take as well.

A call waits while any spend of the old generation is running, unless a newer deposit can pay. Sending early would waste the rest of the gate, so a stream that
runs for longer than a call will queue (nine minutes) fails the calls behind it.

With notes, money has since come to [cross in parts](rooms.md).

## What a thief keeps

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

The remedy for a stolen gateway is to revoke it and rotate the refund key. The next key is announced ahead, but its seed is on no node until then.

| When | He can |
|---|---|
| Until every other gateway has confirmed the switch | Spend any amount. Nothing bounds that, and only the audit can notice it, once more has been charged than all users deposited |
| Afterwards | Spend the face value of the deposits whose secrets he holds, even those that he has already spent or withdrawn. No record that he wrote is signed with a newer key |
| If he publishes the old key | Let every depositor do the same, and so refill to all that they ever deposited |
| If he was inside the running gateway | Also destroy the lanes whose spends he saw, and read those calls |

A wallet can keep the unused room of its gates for a lifetime after the switch. So an old key that leaks later does the same harm, even if every wallet has crossed by then.

He also keeps the page key (S22), which comes from the first refund key. With it he can neither read, replace nor sign a page. He can put his own pages, at
their price, on one shard or close together in its files, which slows that shard's wide searches.

A thief of the head key cannot announce keys of his own, except to a wallet that has yet to see the first notice.

A wallet that crosses to a new key late does so alone. Its spends show that it woke, and at least how many lanes and deposits it has, and its first paid call
follows at once. One that goes to a meeting (K7) looks up the gate of each deposit.
