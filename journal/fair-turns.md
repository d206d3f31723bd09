# Fair turns at a scarce model

**The problem.** A model that tried the product with llama.cpp kept 48 calls open from one wallet, and another wallet's wait went from 0.27 s to 22.8 s. Other gateways queue by API key. Ours cannot tell two callers apart, and must not learn to.
Only a relay knows whose a call is, and it cannot read the call.

## Which rule

A throwaway model had four slots, calls of 2 s, and heavy addresses with 48 calls open. With four of those, it guessed that the next call belongs to the owner of the last event. Chance is 25%.

| Rule | A light call's wait: p50, p99 | Guessed right |
|---|---|---|
| First come, first served | 25, 29 s | 82 to 98% |
| Refuse and retry | 18, 153 s | 23% |
| One waiting call for each address | 0.8, 2.1 s | **97%** |
| **Each address gets turns at random moments** | 1.2, 3.9 s | 21% |

The third is the usual fair queue, and the fairest. But the start of one call releases its owner's next, so the provider can chain them. Any rule in which a reply releases a call has that fault.
A stamp of "light" or "heavy" from the relay, with two queues at the gateway, was not tried: the stamp itself sorts calls by owner.
Dividing the slots among 48 gateways raised p99 from 0.3 to 22 s at 80% load. So the servers keep their own queue, and gateways only count.

## Where a call waits

The first plan was to hold sealed calls at the relay. Reading the wallet showed what that costs. It takes a silent spend for a lost one, looks it up and offers it again. Its proof ages, so an old root would mark the calls that were held. And each holds a lane's money.

So **the wallet waits for a turn first, and proves afterwards.** The relay holds no call, and the wallet's delivery is as it was. That costs a call to a scarce model one round trip to its relay.

- The relay is drawn before the lane is, so with homes a call may go by another region's relay. It then lacks the quick way round a lost home. Waiting with a lane in hand would avoid that, and keep a draft for minutes.
- A call with no turn is not refused, which would shut out earlier wallets. Its gateway paces it by its sender's address, after the claim. That one rule covers direct callers, earlier wallets and relays, nginx, and relays that nobody has listed.
- Each scarce pool has its own line. With one bit and one pace, a pool of 4 slots would throttle one of 256. The relay learns the line.
- Which calls need turns is signed with the prices, or a relay could ask wallets to name each model. It is no part of the price table, since wallets compare tables, and regions may have other pools.
- The first version let turns pile up for 5 s. But the pace falls only as calls arrive, so an address could collect 160 at an idle model and send them at once. Unused turns are now capped.
- The pace rides on the heads, which relays fetch every 100 ms anyway.

## The pace

`pace = K × slots / mean call / S^(wait / max(mean call, L))`. No gateway sees a call leave a server's queue, so the mean is slot time over ended calls. Only paid calls count as ended, or free ones could shorten it.

`cargo test -p quietmeter-turns --test simulated -- --nocapture` runs the real governor and buckets. Waits are in mean calls, as p50 and the share of slots that were busy:

| K, S, L, and the gain when idle | 4 slots | 1 slot | 4 heavy | 32 heavy | Calls of 0.25 s |
|---|---|---|---|---|---|
| 2, 16, 2 s, none: the first plan | 0.46, 98% | 1.14, **93%** | 1.05 | 3.24 | **2.24** |
| 1, 16, 0.5 s, 4 | 0.30, **94%** | 1.01, **90%** | 0.75 | 1.60 | 0.44, **90%** |
| 1.5, 16, 0.5 s, 4 | 0.41, 98% | 1.15, 95% | 0.92 | 1.75 | 0.66, 96% |
| **2, 16, 0.5 s, 4** | 0.53, 99% | 1.23, 97% | 1.08 | 1.82 | 0.84, 98% |
| 1.5, 8, 0.5 s, 2.8 | 0.49, 98% | 1.18, 94% | 1.14 | 2.18 | 0.81, 97% |
| 1.5, 32, 0.5 s, 5.7 | 0.44, 98% | 1.18, 96% | 0.86 | 1.59 | 0.65, 96% |

1.5 waits a little less, and leaves no margin over 95%. With the chosen row, timing names the owner among four 25 to 26% of the time, against 85 to 100% with no rule, and 99% with one waiting call each.

**What the gain when idle costs.** It lets a lone caller fill the slots at once. But 32 heavy addresses that begin in the same instant get 300 calls in before the pace falls, and a light call then waits for 75. Gateways refuse new calls until that has drained. One heavy address causes a wait of two.

## On a running cluster

`tests/bugs/one-wallet-starves-the-others` has real wallets, a relay, two gateways and a server with four slots. These are single runs on a shared machine with IFMA, at a load of over 70 on 32 cores.

| Scene | A light call's wait: median, longest | Busy | Owner guessed from the last end, start, arrival |
|---|---|---|---|
| Calls of 1 s, no `max_calls` | 11.35, 11.77 s | 100% | |
| With it | 0.50, 1.34 s | 98.3% | |
| Calls of 0.27 s | 0.25, 2.38 s | 97.7% | |
| Calls of 1 s, and no relay | 0.71, 1.73 s | 99.9% | |
| The heavy wallet is 1e89b94a's | 1.89, 2.96 s | 100% | |
| Four heavy wallets, calls of 0.5 s, no `max_calls` | 23.6, 23.9 s | 100% | 95, 65, 69% |
| With it, over 1,460 calls | 0.66, 2.89 s | 99.9% | 24, 26, 26% |

A wallet without turns is paced by each gateway apart, and so counts as two addresses here.

Once, by hand: llama.cpp with SmolLM2-135M-Instruct, `--parallel 4` on one shared core, and OpenAI's SDK. A call took 3 to 4 s in its slot. The light caller's median wait fell from 34.2 s to 2.0 s, and the server showed 97% of its slots busy.

Also by hand: 250 callers of one wallet, 100 ms from its relay, made 1,000 calls of 4 s to a pool of 256 slots in 21.2 s, against 20.1 s with no `max_calls`. The npm package took its turns. With homes 142 of 144 calls kept theirs, and a relay that was killed amid 24 waiting calls failed none.

And with a gateway of 1e89b94a beside one with `max_calls`: wallets of both releases made 36 calls each through relays of both, and each call ran once.

## What is left

- Addresses are cheap with IPv6 or Tor, and each gets a share.
- Turns count calls, and not their length. After many very short ones the pace is high, and a burst of long ones gets in before it falls.
- A relay that calls from another address than its URL's is taken for one caller, unless that address is private.
- A wallet with money for few calls may let its turns lapse. Its calls then wait at the gateway.

## What turns show

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

These hold only for a model with fair turns.

| To | Shows |
|---|---|
| The relay | Which of an address's calls go to such a model, and to which of its provider's scarce pools. How many are waiting |
| The provider | Whether a call has had a turn, which sets earlier wallets and repeated offers apart. It can give one relay's users other lines for a while, as it can prices |
| A provider that slows the pace | How many addresses have calls waiting, and that a call which still comes is from one that has been idle |
| Anyone | How busy that pool is, ten times a second |

Turns come at random moments, so the time of a call that had to wait does not say whose it is. Among four busy wallets, the next call had the owner of the last reply 24% of the time, and 95% without turns.
A call that finds a turn in hand is not delayed, and its time shows as much as ever.
