# Paying callers first

Every limit of the gateway was first come, first served, and some things had none. Seventeen requests whose refusal quoted the body killed
it. 9,500 heads with no body, 569 kB in all, locked out every paying caller for two minutes while `/readyz` said 200. Pipelined `GET prices`
had every paid call refused as overload, while the free ones were served.

## Options

| Option | Why not |
|---|---|
| Fixed limits for each address | A relay or a balancer is one address with thousands of users. Any limit that they fit under is no limit |
| Shorter timeouts | They trade Tor's users against the attacker, who only has to reconnect |
| Check the proof before reading a large body | The wallet would send the digest ahead. But nothing may be claimed until the body matches it, so one true proof would open the door again and again |
| Count the worst case for each connection | 100 KiB each, when an open stream needs a tenth of that |
| **Count what is held, and take it back when it is short** | Taken |

Each connection or stream has a holder. A search ranks holders only when something is short, so a call pays a few atomic additions and one
lock at each end of its connection. An evicted holder's task is simply dropped. That is safe everywhere but between a claim and its settlement,
and one atomic state, changed by compare-and-swap, keeps eviction out of that span.

Time is shared by turns. A thread that has not paused for 2 ms does 16 pieces of unpaid work in each round of its tasks. False proofs cannot be told from
true ones before the work is done, so they are kept apart by address, in a second queue. An address is suspect when its wasted spends outnumber its paid
ones, and not above some rate: a rate would have made every busy relay suspect.

## What the floods found

The first version passed its unit tests and failed the floods in six ways.

| Failure | Cause | Fix |
|---|---|---|
| A paid upload was closed by a flood from its own address | The flood came back at once, so every connection was milliseconds old and the upload was the oldest | Nobody goes before 250 ms. Rank by lag behind a megabyte a second, not by age |
| An honest large reply was cut | The hoarders were all too new, so the search went on to the next | One that is too new is waited for |
| A paid upload was closed again | Its lag was the gateway's own making: it was waiting for its turn | Seven eighths of such a wait are excused. With all of it, uploads that wait for each other's memory would wait for good |
| And again, in a flood ten times as large | The flood's uploads were excused too | A request with no spend earns nothing by progress |
| Paid calls were refused as overload | Sixteen turns, or 400 replies of 78 MiB, can make a round longer than 25 ms | Turns are discounted, long replies take them, and under 64 running calls nothing counts as a backlog |
| 1,933 MiB resident for 1,120 counted | Doubling buffers left the allocator as much again | Buffers grow eightfold, and only half of the budget is handed out |

## Measured

`QUIETMETER_FLOOD=10 cargo test -p quietmeter --test floods -- --nocapture --test-threads 1`, in a development build, against two threads and 2 GiB.
The machine was shared, with a load of 100 to 260 on 32 cores, so the times say little. Four payers made 1,000 calls under each flood, a tenth of them with a
2 MiB body, and never retried. Memory is the process's peak so far, which later floods of one test inherit. The five floods of held and new connections were
run before the fourth fix, the turns for long replies and the halving of the budget.

| Flood | From the payers' address | Served | ms a call | MiB |
|---|---|---:|---:|---:|
| 170 bodies of 32 MiB whose refusal is never read | Yes | 1,000 | 45 | 751 |
| 330 uploads one byte short of 32 MiB | Yes | 1,000 | 69 | 1,304 |
| 15,000 uploads of 500 kB, against a limit of 2,000 connections | Yes | **A connection timed out** | | |
| 15,000 heads alone, against a limit of 9,000 | Yes | 1,000 | 90 | 168 |
| 15,000 half heads | Yes | 1,000 | 20 | 174 |
| 11,000 proving keys, never read | Yes | 1,000 | 112 | 200 |
| 11,000 trickled heads | No | 1,000 | 40 | 200 |
| 5,000 that connect, ask and close | No | 1,000 | 150 | 213 |
| Prices, pipelined on 1,000 connections | Yes | 1,000 | 55 | 113 |
| Look-ups, on 12,000 | Yes | 1,000 | 312 | 394 |
| False proofs, on 15,000 | No | 1,000 | 102 | 402 |
| 400 paid replies of 78 MiB, never read | No | 1,000 | 31 | 979 |
| 500 HTTP/2 connections of 16,000 open streams | No | 1,000 | 49 | 1,051 |
| 500 of unpaid streams | No | 1,000 | 63 | 1,304 |
| 2,000 of frames that do nothing | No | 1,000 | 397 | 1,304 |

A replayed proof and long trailers were run only at the usual size, where all were served.

## A rush of connections, and false proofs from the same address

The miss was the price of the 250 ms. A full gateway took in at most four times its limit each second, and the rest overflowed the kernel's queue of 4,096, which drops every
address's packets alike.

| Against the kernel's queue overflowing | Why not |
|---|---|
| A queue of our own | 15,000 connections do not fit in 5,000 descriptors either |
| Close the heaviest address's newcomers at once | The payer may share that address |
| **A grace of 25 ms while the queue never empties** | Taken. At first it closed a paid upload that was waiting for the gateway, so a request that may pay is spared while it is held up, or large |
| **Eight listeners on the port** | Taken too. With the grace alone the gateway accepted 8,700 a second, the queue stayed full, and a payer was again closed, most likely because its bytes had been dropped and it arrived silent |

With both, and with unpaid bodies left unread meanwhile, the flood of 15,000 uploads left all 1,000 calls served, at 338 ms each and in 1,437 MiB.

False proofs cannot be told apart before the work, but their refusals can be made to wait. An address whose spends mostly pay nothing gets 200 a second, and a connection that is waiting sends
no more. Behind a relay, the wait also uses up the flooder's turns. Marking connections as suspect was the other option: a balancer's connections are shared, so that would punish strangers.
Under 5,000 connections of false proofs from their own address, all 1,000 paid calls were served, at 19 ms each, once each connection had been caught.

## What is left

False proofs that do not wait for their refusal still crowd out paid calls from their own address, which behind a balancer is everyone's. An upload that carries a false spend and keeps up its pace
cannot be told from a paying one. A paid stream that is read a byte at a time keeps its connection. The kernel's socket buffers are not counted.
The cost of all this to an ordinary call was not measured.
