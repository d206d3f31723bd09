# Crossing in parts

## The problem

[A gate](bridge.md) was used up by whatever passed. So a wallet crossed only once all of its old money was in one lane, and paid for nothing until then. One open call held up all others.
Three rules at the gateway shortened that wait: a reply at one price was settled at the switch, an MCP call 3 s later, and a client's answers to its server were free for a while.
A nullifier has one refund ticket, so a download of $2 that broke after a switch stayed charged (`rotation-charges-broken-download`). And none of the three helped beside a long stream.

## What was weighed

| Option | Why not |
|---|---|
| A grace before the early settlement, or settling only when the wallet asks | It moves the moment. A wallet that has a second call to make still pays for the broken download |
| Settle for the base fee at a switch | Each planned switch would be a known moment for free downloads |
| Settle early, and give a rebate under the new key if the reply breaks | A thief pays for such calls with forged credit, and the rebates would be real |
| Several gates for each deposit | The circuit names one, and the next generation's keys are announced already |
| A `kind` of room that the gateway adds, kept in a new annex | The first design. A gateway of the last release signs place 0 of any decided record as credit, so it needed an annex which that release refuses, a new stored format, and word that every gateway was upgraded |
| Room as a transfer to a name of the wallet's choice | It needs no age and no serial equation. But whoever saw the name on its way could use it up, and a key that the wallet picks would let one transfer count twice |
| **The kind in the state, proved by the wallet** | Chosen. A signer need not know of it |

## The design

A gate's spend may take less than its deposit, and leave the difference as *room*: a note that holds no money. A later spend shows that note where the first showed the gate.
It takes another transfer of the old generation, and leaves what is still unused as the next room.

Room is a lane of a split into one, whose state has `2Y` in it. `Y` is the generator of a note's `kind`, which was 0 for credit and 1 for a transfer. A spend says that it *has room* by one bit of its `shape`.
It must then be of version 4, be of a gate or a note, take a transfer, split into one, and have no home. In the terms of [the specification](../docs/notes.md#the-equations), three things change:

| Part | Without room | With room |
|---|---|---|
| The note, unless it is a gate | `shown(credit V + …)` | `shown(2Y + credit V + …)` |
| The transfer | Of `credit` at a gate, under the previous key. Otherwise of `incoming`, under this one | `shown(Y + (credit - sent)V + kQ)`, under the previous key |
| The sent state | `holds(K1, sent, 0)` | `holds(K1 - 2Y, sent, 0)` |

`ranged(sent)`, `ranged(left)` and `holds(K, left, index + 1)` stay, with `left = credit - sent - reserve`. At a gate the tree proof bounds `credit` by the leaf, as it always did.
So `credit` is the room before, `sent` the room after, and their difference is what crosses. No circuit, key, record, annex or refund ticket changes.

## Why it mints nothing

1. **Room is not credit, and not a transfer.** Its message is `U + 2Y + …`, since a gateway adds no `Y` to a split's lane. Each `shown` fixes the multiple of `Y`: 0, 1 or 2. That holds at a gateway of any release, because the kind is in the state and a signer adds to that without reading it.
2. **Only a spend with room makes room.** Every other `holds` has no `Y`. A gateway adds `Y` only to a transfer's state, once, and a spend with room sends no transfer. So there is no third kind, and no other way to the second.
3. **Each step keeps the sum.** `left` and `sent` are below 2^48 and the reserve below 2^54, so `credit = left + reserve + sent` holds in the integers. The refund is at most the reserve, and goes to place 0, which is credit. The room gets none.
   This needs nothing of the transfer, so it holds against a thief who signs transfers of any amount, also negative ones.
4. **Each room counts once.** It is a ticket like any lane: the offset fixes its key (N2), and so its one nullifier. A gate has the same nullifier with room and without. Both are taken only with the generation's first epoch as the floor, for one lifetime, so the store has forgotten no earlier use.
5. By 3 and 4, all credit that comes through one deposit's gate and its rooms is at most the leaf.
6. **An honest-looking cheat doubles nothing.** He lacks the old key, and would like one transfer to count twice. It is bound to one key `k`. A room's key has an offset that hashes the nullifier and the state, so he cannot make it equal that of an old ticket, a gate or another room. Under the old key a room is of kind 2, and does not pass as a transfer.
7. A room of one generation is nothing in the next, whose key is another.

`tests/outside/algebra` checks 1 and 7 by Gröbner bases, for a forger who has seen credit and rooms under two keys. It checks 3 to 5 by trying every run in a group of order 31, where each of six planted mistakes mints.

## Version 4 of a spend

A gateway of the last release refuses the new bit, and a new version was due anyway, so it has two more changes.

- **It leaves out the products `A"` and `D"`, and the commitment `S`:** 256 of a paid call's 1,898 bytes. A gateway has the keys, and puts its own `xA'` and `yD` into the equations, which is the ordinary keyed check.
  `A`, `B`, `C` and the public inputs leave one `S` for which Groth16's equation holds, and the challenge covers them all. So it puts `(zo Ko + zm Km + zb Kb - T) / c` in the place of `S`. It reads version 3 in the same way, and skips those points.
- **Its challenge hashes the epoch that is proved.** Without `S`, a public input that the challenge did not fix could be changed afterwards. In version 3 that epoch follows from the hashed one and the schedule of switches.

An earlier trial of the verifier's half, on Zen 5 in a batch of 32, took 113 µs a spend in place of 140 with AVX-512 IFMA, and 381 in place of 578 without. Those figures include other changes that are not here, and this change was not timed alone.
A second reader's test compares some 26,000 verdicts on points of small order with plain pairings, on three engines.

**Wallets still send version 3 for all else.** No wallet can tell whether every gateway has been upgraded. Saying so in a notice would make two releases derive different bytes for one notice. Trying 4 and falling back would cost each call a round trip during a roll,
and tell new wallets from old. So this release's gateways learn the version, and a later release's wallets can use it for every call.

## The wallet

A room is a gate like any other (F9, F24): a page gives it to one lane, and that lane's transfer uses it up. So the rule that keeps two devices from sending to one gate covers rooms, and no hold is needed.
A wallet crosses in part whenever only calls or payouts hold up the rest. Doing so only while a call waits would have spared some fees, for one more rule and a wait at the first call.

These were not in the design.

- **The transfer is the probe.** What is sent to a gate cannot be taken back, so a wallet must know beforehand that the gate can leave room. It sends that transfer in version 4. Old gateways refuse it, and the money waits and crosses whole, as they expect.
- **An earlier wallet would lose the transfer.** It does not know the new mark, takes the transfer for a merge's, and could file a page without it. So the page that gives the gate already has the new version, at which that wallet stops.
- **A gate can be lost with its lane.** A lane that is dropped as dust takes its gates along, which did no harm while it had all the money. Now a lane gets no gate that fees could keep it from filling, and pays for no page that would leave it as dust.
- **A holder's call held up its own recall.** Once a switch settled nothing, a holder would have waited for its longest call before it could be granted anything. So a recall takes what is free, and pages note how much is counted as owed until a later visit has the rest (L7).
  On real processes, a holder's `balance` then failed once in four runs, with a refund ticket that was not its own. In the model, its count of a rest followed the money to a lane that the owner had just taken. That now ends the count.
  `take-back` still waits for a holder's call, since it would have to keep an ended allowance on the pages.

**The storms did not reach it at first.** All 300 passed, and a planted mistake that forgets the room was not caught in 3,000. They had made no room at all: the model's calls end within some twenty steps, and a crossing takes hundreds.
A second kind of storm lets calls outlast a switch by an epoch. It caught the mistake, and 6,000 seeds of it passed with 1,144 rooms left over. So did 6,000 of the same kind with allowances.

## What went, and what stayed

A switch settles no reply any more, so an earlier wallet, and any that leaves Groth16, waits for its open downloads. That costs it only time.

At first the rule for MCP calls went too. A tester, a model, then had a wallet of the last release run four tools across a rotation, each waiting for a completion that the same wallet had to buy. All four were charged $0.50 and gave no result.
Keeping the rule for all would leave a tool charged whose server dies after a switch. Paid calls of old and new wallets look alike, so a new wallet now says in a header of each MCP call that it crosses in parts, and only the others are settled early (T8).
That shows the provider a wallet's release on those routes, until the earlier one is gone. The same tester found the same loss for a holder, which the recall in parts ends.

A client's answers to its server are still free for an hour after a switch. The plan was to delete that too. But it causes no loss, and it still saves a paid tool's result for four kinds of wallet that cannot cross at once:
an earlier one, one that leaves Groth16, a holder whose owner is away, and one in WebAssembly that checks the new key for minutes.

## What it costs

A paid call costs nothing more, and its bytes are the same. A crossing beside open calls costs a lane's fee for each room, and for each further part a move, two pages, a transfer and an entry. Pages are up to 240 bytes longer until it is over.

## What ran on real processes

| Four tools across a rotation, each waiting for a call of its own wallet | Results |
|---|---|
| This release's wallet and gateways | 4 |
| The last release's wallet, and these gateways | 4 |
| This wallet, and the last release's gateways | 4 |
| A holder, whose owner serves | 4. Its history had the fourth charge only some seconds after `balance` showed nothing pending. That was not traced |

A fleet of both releases at once was not tried. There a spend that leaves room is offered again by a detour, until it meets a gateway that reads it.
