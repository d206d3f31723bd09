# One machine decides when a charge is final

## The problem

A call has one refund ticket, so a charge cannot be taken back. Settling had 21 call sites in nine files. A plain reply held its claim in a `Bill`, a stream in its task, an MCP tool in a keeper, and each chose for itself
whether to wait for the answer to leave. Reading them side by side showed the differences that had been found one bug at a time, and two more:

- A whole reply was settled the moment that its link was lost, while most of it could still be outside its row.
- The wait for the answer to leave gave the same result for "it has left" and "there is no link".

## What was built

`call/finality` is one function from a stage and an event to a stage and a step. Only its step `Settle` reaches the store.

| Stage | Left by | For |
|---|---|---|
| Claimed | A stop | One nano-dollar less than the base fee |
| Sending | A stop | The base fee |
| Sent | A stop | The price of an abandoned call |
| Answering, with a price | A deadline | That price |
| Any of those | A failure, or a ticket that must go first | Nothing, the base fee, or what the meter says |
| Left | The next machine's word | What the meter says |
| Left, then Parking | Silence, and then [parking](parking.md) however it goes | The same |

The meter still says what an answer is worth, and rows still hold its bytes. The machine sees neither, so either can be replaced.

Its model tries all 2,987,416 orders of up to six of 16 events, and compares each step with promises that are restated from the events alone. It also checks that nothing follows a settlement, and that silence alone
always leads to one. It catches five planted mistakes. It does not cover the drivers, which the tests on real sockets do.

## Options

| Option | Verdict |
|---|---|
| A type for each stage, so that the compiler checks the order | The stream's task has room for every move of its payment, and deadlines race with sends. No model could enumerate it |
| Make the charge depend on an acknowledgement | A caller who never sends one has free work |
| Put the link, the drain and the clock into the machine as inputs | Each ends as one of three events: handed over, unheard, or overdue. `call/deadline.rs` has the last |
| **A small machine that the payment holds** | Chosen |

## Who is to blame for a break

A backend may give up on a reply that nobody reads. If that were always free, a caller could stall on purpose and have most of a file for the base fee. The old rule added up the time of all sends, and blamed the caller from 5 s on,
which [any download from a quick backend](bugs/backend-death-charges-long-download.md) reaches.

Now the gateway reads on into a *spill* of 128 MiB once one piece of 64 KiB has waited 5 s. The caller is blamed only if a piece waits that long with the spill full, and no longer once the backend has sent 32 MiB more.

- Spilling whenever a send waits would put every download on a slow line through the disk. A backend's patience is for silence, and a slow reader makes none.
- The spill is no part of the row. A row's bytes are what a resume may ask for again, and the spill's have not been metered yet. So a reply that is still in its spill is neither charged nor parked.
- What is left to a cheat is a part of over 128 MiB for the base fee, from a backend whose limit is on the whole time.

## When a reply at one price is overdue

Any such reply was settled after ten minutes, because a feed has no end. That also charged a film on a slow line whose backend died in the eleventh minute. Now only an event stream is, and any other has an hour.
With no limit, a caller could trickle all but the last byte until the gateway's next restart, and pay nothing. No test runs for that long.

We went back to this, to see whether the rest of such a reply can be saved. Each way fails.

| Option | Why it lost |
|---|---|
| Settle only at the end, where the length is known | The wallet's money stays locked, and the spend's record must be settled before it is pruned. So some limit remains, and only moves |
| Be overdue only if the caller is the slow side | An hour's download is nearly always a slow caller's, and a cheat looks the same |
| Charge a share at the limit, and the rest later | A nullifier has one refund ticket (promise 4). Sockets do this with a spend for each instalment, and ranges do it for a download |
| Give money back by a second ticket | The gateway that would sign it is the one that died, and a second ticket can mint |
| Put no ticket in the head for a caller that takes no trailers | Such a client would get no ticket at all from a program that follows the manual. Our wallets all take trailers |

It stays a known issue, with an expected failure over the rules. Two of these were [later built](last-losses.md), and the share is now [in the product](causes.md#a-reply-that-is-late) where the length is known.

## What it costs

A payment has one more allocation. A stream's task still fits the 13 KiB that it is counted as.
