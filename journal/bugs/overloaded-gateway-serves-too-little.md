# An overloaded gateway served too little, late, and stayed slow afterwards

Scripts: `excess-chat-halves-what-is-served`, `starved-gateways-stay-slow-afterwards`, `sealed-overload-collapses` and `overloaded-gateway-is-slow-for-taken-calls`. Found by a model that tested load. The figures are from a host with a load of 80 to 200 on 32 cores.

| Cause | Fix |
|---|---|
| Streams counted as late after 4 ms by the wall clock, which one turn of another program on the core takes | That time stretches with the thread's share of its core, up to 48 ms |
| The limit on open calls fell while the thread had idle time, and rose only slowly | It falls only with under an eighth of idle time, and rises by half of what is idle beyond a quarter, ten times a second |
| The limit went after 8 s without lateness, however many callers waited | It stays while it refuses any |
| Two calls were opened and refused for each that was let in, in every tenth of a second | A siege lasts from period to period |
| A relay ignored the refusals of requests over 64 KiB | It counts all that it sends whole, up to 256 KiB |
| Relays eased off and came back, and each wave found the queues patient again, up to 256 calls | For 10 s after any queue has shed, one that grows for 50 ms sheds |
| Shed callers came back twice a second | They [back off](lost-region-crowds-out-the-others.md) |

Calls also [queued for a backend's ping](calls-queue-for-a-backends-ping.md).

**What lost.** The rule of idle time alone left a gateway at 123 chats a second of 1,800, against 276 of 400. A smaller crowd than 256 for a first overload would refuse closed loops of callers that are served well today.

**Result.** At five times its capacity of chat, a gateway served 105, 83 and 75% of it, against 43 to 64%. Chats that began 5 s after a starvation had a p99 of 1.1, 2.2, 6.0 and 13 s, and the goal is 3. The worse runs shared their four cores with builds or tests. Both scripts are still listed as open. Sealed calls on a quarter of a core had a p99 of 0.8 to 2 s.

**Left.** With a sixth of a core, accepted calls have a p99 of 0.65 to 0.9 s, and the goal is 0.5. No one queue holds them now. Each of a call's half a dozen steps waits for a round of a thread that has no idle time, so the gateway would have to be kept below its capacity.

**Later.** Each script ran once more shortly before 0.5.0, on four cores with IFMA that also ran a compiler. Nothing was changed for them, and all stay open.

| Script | Result |
|---|---|
| `excess-chat-halves-what-is-served` | It held, with 87% of its capacity |
| `sealed-overload-collapses` | It held, with a p99 of 1.3 s |
| `lost-region-crowds-out-the-others` | It held, with a later p99 of 0.1 s |
| `starved-gateways-stay-slow-afterwards` | **It failed.** Over a third of the chats still failed 5 to 10 s after the core was back, amid 3,000 offers a second. The calm load took 80% of that core, where the script expects under half |
| `overloaded-gateway-is-slow-for-taken-calls` | Not judged, since its control was slow |

**Tests.** The scripts, `idle_time_sets_no_limit_and_soon_lifts_one` and `an_overload_that_comes_in_waves_makes_only_the_first_late`.

**Cost.** A thread reads its processor time at each tick. On a shared core, events can be later before calls are refused.
