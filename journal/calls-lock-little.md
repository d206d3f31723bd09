# A call that stays open locks little more than its price

## The problem

A paid call locks its whole lane, and `supply.rs` treated a lane under 2.5 times the need as indivisible. Its reserve was also a tier, up to twice its price.
So a tool of $0.90 held all of $1, and its client could not pay a base fee for a pong. Four known issues had that cause, and so had the release of a tool's claim (T9),
which charged a tool before its result to free the money. [Its history](bugs/tool-locks-money-for-its-answer.md) has three rounds of mending, and each left a case.

## Options

| Option | Result |
|---|---|
| Split an exact lane off for every call that would lock most of the money | The pong's test passed, and 6 of the model's 112 other tests failed. It also left the tier in the way: at $1.29 a tier of $1.28 leaves a cent for the completion that the tool asks for |
| An exact lane for every MCP call, session and call at one price | Not built. Each such call would wait for a split, and pay 2.25 base fees for it and for its dust, however rich the wallet |
| Let pongs and answers travel free | The completion that a client buys for its answer would still wait |
| **Bound what those calls lock, by what is left** | Chosen. A wallet with plenty sees no change |

Such a call's reserve, and then its lane, may each take an eighth of what its price leaves. Otherwise the reserve is rounded less, and a part of the lane is split off (F25).
The same holds under the day's cap and a token's. No other call waits for a running tool's price, so one that cannot be paid is refused while the tool still runs, and its client can say so.

Counting what other calls' lanes hold beyond their reserves as gone lost: the last of 64 calls then had odd reserves with a third of the money free.

We first refused that call at once. But a tool that fails is refunded a moment after its app hears of it, so an immediate retry would get a false 402. It waits 2 s.
For the same reason only MCP's prices count as gone. A queue of jobs at one price that fail slowly would be refused otherwise.

The wallet's part of T9 is deleted: the open questions of each session, the keepers' addresses and the timer of each waiting call.

**Cost.** Nothing, while the balance is over about ten times the price. Below that a call may wait for one split, at 1.25 base fees, and its reserve shows that the wallet is low.

## A dollar that is spent call by call

190 calls of half a cent from $1 paid 558 base fees in the model, which matches the 540 measured on real processes. Each draw took an eighth of what was left, in eight lanes that paid for one or two calls each.
That made 21 draws and 12 closings with their pages.

| Base fees, with a tier of a cent | A proxy | Commands |
|---|--:|--:|
| Before | 558 | 311 |
| After a purse that lasted under 64 calls, draw 256 reserves | 142 | 136 |

Drawing that much at once, with no sign of wear, was not built: a wallet of $20 would lose its common purse to the first chat, and a second device would have to close that purse.

The goal was the 38 of Groth16, and it is missed. The entry, one draw and two pages come to over 33, which leaves room for one lane. A first call would then lock the whole dollar.
With lanes of at most an eighth of the money there are about 25, and each costs a split and a merge.
