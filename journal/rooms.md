# Crossing in parts

## The problem

[A gate](bridge.md) was used up by whatever passed. So a wallet crossed only once all of its old money was in one lane, and paid for nothing until then. One open call held up all others.
Three rules at the gateway shortened that wait: a reply at one price was settled at the switch, an MCP call 3 s later, and a client's answers to its server were free for a while.
A nullifier has one refund ticket, so a download of $2 that broke after a switch stayed charged (`rotation-charges-broken-download`). And none of the three helped beside a long stream.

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
