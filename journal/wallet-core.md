# The wallet's core, and when money is in doubt

## One call, one ticket

The wallet took a gateway's refusal to mean that a spend would never be charged. It then paid for the call from another lane, or told the app
that nothing had run. With a relay that is wrong: the refusal is authentic, but the relay still has the sealed request, and can deliver it once the
shard is back or the price has fallen. The review of sealed calls noted this and left it, as costing no more than a cut reply and a retry. That
was a bad guess. A retry is the app's choice, and this was the wallet's, under default settings, against a promise that it had just made to the app.

Reading the old loop showed the same kind of fault without a relay. An offer that went unanswered and was then refused elsewhere as stale was reported as
refused, though a frozen gateway could still wake and run it.

| Option | Why not |
|---|---|
| A time limit inside the seal, as RFC 9458 suggests with `Date` | The wallet's clock would mark its calls, heads carry no time to use in its place, and the wallet could say nothing until the limit had passed at the slowest gateway |
| Gateways remember the sealed requests that they refused | The relay delivers to another gateway. Sharing that memory needs the store, which is what was down |
| Wait until the spend's root is stale | With no deposits a root stays valid until the epoch after next |
| Move to another lane, and cancel the first afterwards | The relay wins the race whenever it likes |
| **Keep the call on its ticket, and close the ticket before giving up** | Chosen, as rule C13. The store accepts one spend of a nullifier, so no server changes |

It has a price. A relayed call whose ticket lies on a dead shard used to move to another lane after 3 s. Now it is offered for 12 s, fails to
close, and ends as "may yet run". Later calls still avoid that lane. Moving cannot be had back cheaply: closing needs the very shard that is down. A
refusal that is final costs its base fee at once, where it used to cost it at the lane's next use. Direct calls that were only ever refused still move, since
only the provider has had them, and it can run and charge what it likes anyway.

A call that was refunded in full is still sent again. Only a gateway's death or a backend's failure does that: a caller who hangs up is charged.

`core::delivery` holds the rule, and the model runs it behind a relay that keeps every spend, has half of the offers refused, loses a quarter of the
replies, and delivers anything again at any time. With the old belief planted, that a refusal through a relay is final, it fails at seed 11. So do
the three tests in `held_back.rs` on real processes, one of them with two runs of one call.

## What is in the core

Lanes were already pure. Heads, deposits and delivery now are too, and so is the forecast of calls. Each takes the time as an argument and returns
what to do next.

| Option | Why not |
|---|---|
| One state machine for the whole wallet, with inputs and effects | Proofs, tiles and streams would each need effects, ids and cancellation by hand, which async already does. The faults were all in decisions, and none in plumbing |
| A crate of its own | The standard library has clocks and files, so the compiler would enforce little, and every type would become public |
| **Small machines, each driven by a short async loop and by the seeded model** | Chosen |

So the model's driver and the real one are separate code, and tests on real processes cover the real one.

Every spend, look-up and document goes through one loop over hops, `Round::first`, which `persist` repeats. `Gateways::ask` stays apart, because it
asks several hops at once and compares them.
