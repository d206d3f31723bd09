# Paying under an older root

## The problem

Gateways hold every tile, and show a head only once they have its tiles, so a wallet can prove under whatever it is shown. That was thought to
be all that an outage of the ledger needs. A test with one more fault showed otherwise: one gateway misses the last root, the ledger stops,
and the gateway that had the root dies. A wallet that has seen that root is then refused with `root_unknown`, and stops spending under the rule
that its newest head must still be on offer. Nothing can bring the root back until the ledger returns.

## Options

| Option | Why not |
|---|---|
| Keep stopping, with `repair` as the way out | An outage then needs a command from each affected user |
| Prove under the checkpoint | A wallet that runs for one command seldom has a checked one, and it lacks every newer deposit |
| Step back when a gateway says `root_unknown` | A refusal can be aimed at one call, and the root of the retry would mark it |
| Prove under any head on offer | A provider could go back to a tree with few deposits, or alter part of one and see who can still pay |
| **Go back as far as the tree held before** | Chosen |

## Why it keeps P3

Say that a wallet held tree A, was shown C, and for 3 s is offered only B. It pays under B if B extends A, by the same check of tiles as any
step forwards, is no larger than C, and has C's epoch. The provider could have shown B in the first place, and the wallet would have paid under it with the
same proof. So showing C once gains it nothing, and no spend names C, which is what the rule was for. Otherwise the wallet stops as before.
`a_head_from_the_future_stops_the_spends_that_would_name_it` holds it to all three cases: a later epoch, a tree older than A, and B.

## What it costs

The state file holds one more tree edge. Each process waits the 3 s once. A relay goes on showing C for 30 s, by its own rule against
changing views, and calls through it fail in that time. A deposit that only C holds waits for the ledger, and so does a call that needs it. A wallet that has followed
two roots which the remaining gateways lack still stops.
