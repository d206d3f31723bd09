# A replica that is slow, not dead

The options were compared in simulation. The choice was then [timed on real processes](#on-real-processes) of one machine, and not on several.

## The problem

On real machines with 0.2.0, three store nodes at 20 IOPS put p99 at 230 to 680 ms for as long as it lasted. 1% loss on one link took it
from 19 to 86 ms, and a changed delay to 174 ms. A dead node cost less. The goal: from 2 s after a replica turns slow, a claim's p99 is within
twice its usual value plus the longer way to the next majority.

There were three causes. The wait before asking a third replica followed one average over all replicas, so a slow one earned itself more
time. Any answer, however late, made a replica trusted again. And the round trip was the least of six pings 12 s apart, so a longer path took up to 72 s to show.

## Method

`cargo test -p quietmeter-sim --test scenes slowness -- --nocapture` runs the production coordinator in virtual time against three model
replicas. They say yes in order after a sync of 3 to 8 ms. Questions share writes as in the store client. A lost write holds up its link for
200 ms. No ping ever reports a change. Calls count for 120 s, from 2 s after the fault begins. The model has no CPU, so extra questions
slow nothing down: they are counted instead.

Each cell is the worst of 50 and 500 calls a second, with the fault on the nearest or the second replica. It has one figure for each of three sets
of round trips: 1, 12 and 24 ms; 10, 40 and 100 ms; 1, 70 and 150 ms. The usual p99 is 20, 48 and 78 ms, so **the goal is 52, 156 and 236**.
The next majority alone takes 32, 108 and 158.

## Options

A claim's p99 in ms:

| | Syncs of up to 100 ms | Up to 500 ms | 1% loss | 60 ms more delay | 150 ms more |
|---|---|---|---|---|---|
| 0.2.0's rule | 117, 146, 176 | 32, 173, 337 | 67, 337, 421 | 80, 108, 138 | 32, 198, 228 |
| A. An average for each link, only timely answers restore trust, and 8 s of doubt after two stumbles | 38, 127, 158 | 32, 108, 158 | 32, 176, 158 | 32, 108, 158 | 32, 108, 158 |
| B. A, timing a question from the write that it shares | 32, 108, 158 | the same | 32, 108, 158 | 32, 108, 158 | the same |
| C. B, holding back no question to a replica that is not relied on | 32, 108, 158 | the same | 32, 108, 158 | 32, 108, 138 | the same |
| C with no doubt | 66, 142, 174 | the same | 66, 178, 265 | the same | the same |
| C with 2 s of doubt | 65, 108, 158 | the same | 66, 175, 216 | the same | the same |
| **D. C, and one stumble soon after a doubt renews it** | 32, 108, 158 | the same | 32, 108, 158 | 32, 108, 138 | the same |

Questions for each hundred calls, at worst. The least is 400, and asking everyone makes 600:

| | Healthy | One stall of 200 ms every 30 s | All syncs take 60 to 120 ms | One replica is slow |
|---|---|---|---|---|
| 0.2.0's rule | 400 | 401 | 400 | 400 to 600 |
| A | 400 | 401 | 586 | up to 600 |
| B, C | 400 | 402 | 400 | up to 600 |
| C with 30 s of doubt | 400 | 522 | 400 | up to 600 |
| C with doubt from the first stumble | 400 | 467 | 410 | up to 600 |
| **D** | 400 | 402 | 400 | up to 600 |

D was run with twelve seeds, and the others with one. In one of the ten seeds that the test does not keep, a store that was slow all over got 411.

## Wrong guesses

- **That the time a question may wait for company can simply be subtracted.** Most questions leave earlier, with an older one. In A the
  last answers of each batch seemed to take no time, the allowance collapsed, and a store that was slow all over got half as much again. The
  coordinator now works out when the shared write is due.
- **That C was done.** It passed on its first seed. On one of three others, loss gave 62 ms where the goal is 52. With all replicas near, a claim
  ends before the doubted one counts as late, so its stalls go unseen, the doubt lapses, and two more stumbles were needed each time. The test keeps that seed.

## On real processes

[The experiment](../experiments/slow-replica) runs a release build with store nodes 1, 12 and 24 ms away, behind a tunnel that delays and drops real packets.
It offers 500 short calls a second, and strikes the middle node. The goal is twice the usual p99, plus 12 ms. Each cell is the median of each second's p99 to the first byte, in ms: before the
fault, and from 2 s after it. Both builds ran side by side, three times, on 32 cores under a load of 35 to 120. No call failed.

| Fault | This build | 0.2.0 |
|---|---|---|
| Each sync takes 100 ms more | 41 to 58, 27 to 53, 53 to 64 | 53 to 58, 22 to 54, 41 to 68 |
| 1% loss each way | 43 to 46, 34 to 35, 51 to 52 | 34 to 51, 34 to 40, 49 to 67 |
| 150 ms more delay | 25 to 38, 31 to 45, 52 to 61 | 21 to 33, 29 to 43, 48 to 60 |

All nine runs meet the goal by their medians. By the worst single second they meet it too: the closest was 64 ms, where 66 was allowed.
**So does 0.2.0 by its medians,** and only loss tells the builds apart. With replicas this near, the simulation had shown no difference for a long delay or very slow syncs either. The cases that
were bad on real machines had far replicas and a higher rate, and have not been run again.

The slow disk seemed to cost more than the delay, and I looked for a cause in the coordinator. The machine's load had simply moved between the runs. Run at the same moment, no fault gave 33 ms, the slow disk 45, and the
delay 44, which is the 12 ms to the next replica. That run had single seconds of 80 and 71 ms, against 46 with no fault.

## Not tried

- Always asking all three has the best tail, and costs half as much again all the time.
- Timing answers that come after their operation has ended would see the unseen stalls. It needs state that outlives an operation, and a look-up for every such answer.
- Ranking replicas by their averages. One that is not asked has a stale average, so it would need probes.

## What is left

- Slowness under the allowance's floor of 20 ms is waited for. With a usual p99 of a few milliseconds, that can be more than twice.
- A replica that is always 20 ms slower than its peers keeps the third replica asked, even if that one is too far away to help.
- Real hosts stall more often than this model's healthy ones. Two long stalls in 8 s cost their shards half as much again for 8 s.
  `quietmeter_gateway_store_requests_total` for each call shows how often that happens.

## Two changes in the store client

A ping that is over 20 ms late is repeated every 0.4 s, so the ranking follows a longer path within 3 s of the first ping to take it. The table does not depend on that.

A settlement that a first byte waits for did not end the client's rest, and could lie unread for 2 ms. It now does, as a claim does, at the price of a wake-up that was not measured.
