# A server says when repeats are of no use

## The problem

After a rush of four times its capacity, a gateway or relay took [11 to 17 s](relay-sweep.md#what-is-left) to serve new calls promptly again. The goal was 3. The wait was the callers' backlog, and reading the wallet showed three causes:

- **A refusal outside the seal counted as silence.** So the spend was offered for 30 s, a search for its answer opened new connections, and the app was told in the end that the call may have run.
- **A sealed refusal** was offered for 15 s, or 48 s with a home, and then cancelled. That is one more spend for a gateway that has no room.
- **A round of tries went through every relay, twice.** At the full size that is 432 offers of one spend.

The lab's callers made two offers in a round and gave a sealed refusal up after 3 s, so they had flattered the wallet.

## Options

| Option | Verdict |
|---|---|
| New calls before repeats, and longer pauses | Relays do the first already. By count, five offers for each refused call make 15 times capacity in refusals, and a relay's refusal costs about a fifth of a short call |
| Every refused call ends after 3 s | It meets the goal by construction, and fails the calls of a burst or a failover that a repeat would have served |
| A longer `Retry-After` | Wallets of 1e89b94a would end the spend's offers, and prove again every 200 ms |
| A budget of repeats in each wallet | Most wallets make a call in several seconds, so each would have to start with enough to cause the storm |
| **The server says that it is in a rush** | Built. Only it can tell a burst from a lasting overload |

A rush begins after 2 s in which a server has refused a third of its offers, and 1,024 a second. Repeats count, so a slight excess that piles up ends as a rush too, and the backlog is bounded. Its `overloaded` refusals then end with a fixed phrase, which earlier wallets ignore.
The wallet tries one more relay, of another region if it knows one, and gives its app a 503. Any round ends after four refusals for overload.

## Why the money is safe

A relay's refusal proves nothing (R7). It used to have two effects, which are now apart. It no longer makes the wallet *wait*, since an honest relay has passed nothing on, and a hostile one could withhold the answer anyway. It still counts as *doubt*: a job that is later refunded in full may have run, and is not paid for again.

The call ends in a state that existed already, for a cancel that fails (C13). The app may repeat it, and the ticket is decided before that repeat is paid for. The hostile relay of the wallet's model now also says that it is overloaded, with or without passing the spend on.
It catches each of three mistakes: taking that word for proof, letting the repeat of such a job be paid after a full refund, and reporting the call as not run. Without them, 100,000 seeds hold.

The cancel is left out because it would take a paying call's place. Each such lane is still looked up and cancelled in the end, which would be a second rush 20 s later. So the lane rests for 33 to 300 s, at random, unless a call needs its money.
**The lab does not make that tidying until its run is over,** nor the repeats of apps themselves, each of which costs a cancel. Both are load that its figures leave out.

## Wrong guesses

- **The floor was 96 refusals a second.** A model that tested one wallet on a starved machine tripped it with 300 calls at once, and 740 of 2,500 failed. Each waiting call makes up to four refusals a second. A full gateway passes 1,024 in any case, so the higher floor costs it nothing.
- **The second try was any relay.** On many machines, a region whose cut had healed refused 4,571 chats in 10 s as a rush, while the others had room. The likely cause was [a bug of its own](bugs/cut-line-looks-full.md), which failing at once had turned from a wait into errors.

## Figures

`tests/rush` ran three times on 32 idle cores of an AMD EPYC without IFMA, with the node on one core. Its scenes ran side by side. No answer was wrong or cut.

| Node and calls | Served a second near its capacity | Offered in the rush; served | New calls were prompt again after |
|---|--:|--:|--:|
| Gateway, chat | All of 700 | 2,400; 754, 777, 645 | At most 1 s |
| Gateway, short | 1,154, 1,191, 1,084 | 4,400; 970, 1,005, 1,090 | 2 s |
| Relay, chat, **all void** by the load's lag | All of 1,500 | 5,000; 3,460, 5,010, 3,443 | 2 s |

So a gateway meets the goal of 3 s, and serves 84 to 100% of its capacity for short calls, against 90. The relay's rush was under twice its capacity.
`overloaded-gateway-is-slow-for-taken-calls` held in all three, with a p99 of 0.39 to 0.46 s against its limit of 0.5.

The rest are single runs on four busy cores of a shared Zen 5 with IFMA, with the first floor.

| Case | Result |
|---|---|
| A gateway on a part of a core, which serves 74 chats a second, is offered 600 | It served 64, and cut none. p99 was under 0.1 s from the first second after the rush, in which 6 calls failed |
| `starved-gateways-stay-slow-afterwards` | p99 was 0.1 s from 5 s after, where it had been 1.1 to 13 s. The load ran out of lanes |
| `excess-chat-halves-what-is-served` | 94% of its capacity, at five times that |
| `relay-with-full-line-takes-all-chat` | It held. Events were 2.7 s late, and no answer was lost |
| `sealed-overload-collapses` | p99 was 1.0, 1.3 and 8.7 s. The last is over its limit, and is not traced |
| `overloaded-gateway-is-slow-for-taken-calls` | Not judged, since the machine was too busy for its control |

Only the first two and the full line have callers who retry. All five scripts stay open, since none has held with a wide margin in several runs.

On six regions of real machines, [nothing collapsed](rehearsing-the-full-size.md) past the limit, or with a region cut off at peak.

## What is left

**A relay that is full of short calls still swings.** One of one thread was offered 1,200 calls a second, three in four of them short, then 7,200 for 30 s. All six runs on those idle cores were void. None cut an answer, but sampled seconds of the rush served from 64 to 7,269 calls.
Some calls of the rush waited 30 s, so their offers must have gone unanswered, and were then repeated as before. Why the relay fell silent is not traced.
New calls were prompt again after 6 s, 6 s, and over 8 s. In the other three runs the relay went on refusing while a crowd waited at its gate, where it now takes the newest. They took 1 s, 1 s and over 8 s. That change is the removal of `is_drowned` from `Strain::is_swamped`, and it [turned out worse](bugs/refusals-fill-the-line.md#what-was-tried) on real machines.

**A relay with 3 to 7% of a core collapses.** In three runs it served 30 to 100 calls a second promptly. Offered four to six times as many, it served 14 to 42, late. After a further step it had cut 340 to 550 answers, and it had not recovered 6 s later. It refused almost nothing: it judges by 250 ms of CPU time without a pause, which took 4 to 8 s, and by a line of 512 connections.
Callers heard nothing for 3 s and came back with handshakes, up to 19,000 connections.

[A rule by the wall clock](../experiments/relay-starved/README.md) was tried once, on an overloaded machine, and the run was void. With 7% of a core the relay served all of 400 calls a second, and 407 of 1,600, and cut nothing. Without the rule, the same run had not ended after two minutes.
But events were 5 s late, and 6 s after the rush most new calls still failed. It was not kept, since it might also refuse calls whenever a healthy relay waits for its core.
