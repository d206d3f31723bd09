# Going to full size

The current figures are in [the manual](figures-of-0.4.0.md#on-many-machines), and 0.2.0's [here](full-size-of-0.2.0.md). This is the way up to version 0.1.0, which served 249,990 calls
a second at 413 µs each, with p99 at 107 ms beyond the round trip. [Sectors](sectors.md) goes on from there, and corrects the account of
fan-out below.

## Cheaply first

204 store nodes and 12 gateways on one machine started, served and gave no wrong answer. The machine was so overloaded that the
timings meant nothing. Then came a rehearsal at an eighth of the rate, on 39 machines with the real round trips, for 25 core-hours.
The full cluster took about 350.

## A spike every ten seconds

In the rehearsal p99 was about 23 ms beyond the round trip for five seconds of measurement. Then it leapt past 100 ms, in all six
regions in the same second, and kept doing so.

| Guess | Check | Result |
|---|---|---|
| A store's log grows, or its sync stalls | The sync histogram of three nodes | No sync took over 25 ms |
| TCP shrinks an idle window | `tcp_slow_start_after_idle=0` | No change: 69 to 92 ms |
| The congestion control | `ss -ti` | BBR |

The first spike came ten seconds after the traffic began, counting the warm-up. BBR measures a path's least delay every ten seconds
by cutting its window to four packets. A link that carries a small claim every few milliseconds over 200 ms needs dozens, so calls
queue for a round trip. No test on loopback could have shown it.

Links between nodes now ask for Reno, which needs no privilege and no system setting. p99 went from 68 to 92 ms, over two runs, to
24 to 26. Cubic would recover faster from loss in a bulk copy, but an ordinary user may not choose it where BBR is the default. We
did not measure Reno on a lossy long link. Callers' connections keep the system's choice, which may be part of the streams' poor p99.

## The load tool was in the way twice

It cost about 280 µs a call, most of it in verifying the ticket's signature, and fell behind at 5,200 calls a second on two threads.
Signatures are deterministic and the lab has the key, so it now signs again and compares, and verifies one in 64 as well.

After a healed cut, the cut-off region showed 0.1 to 0.7% failures for a long time. Those were lanes whose refused spend had been
accepted after all, and the load counted the `already_spent` as the next call's failure. A wallet takes that ticket and pays with
the next one, so the load now does too. We changed this after seeing the figure, and before the full-size run.

## Fan-out doubles the cost

The rehearsal cost 197 µs a call, and we hoped that would hold. It became 396 at half size and 413 at full size. We expected cost
to go on rising with the node count, and it hardly did between the last two. Our reading is that by 100 store nodes a batch's claims
already go one to a node, so there is no sharing left to lose. [The store's own estimate](store-cost.md) had been 235 µs for its part;
the nodes took 132, and the gateway 130 more than in the rehearsal.

p99 follows each gateway's rate and not the cluster's size alone. On a gateway at 7,500 calls a second the gateway used 1.65 cores,
and the tunnel's two processes 0.8 and 0.6. We take much of the wait to be queueing in the tunnel, but did not separate the two, and
even the lightest regions were at 35 ms. So the goal is missed, not merely obscured.

Not tried, for want of time:

- **Fewer, larger store nodes.** A node has served 80,000 calls a second, so disk is the only reason for hundreds.
- **A relay in each region** that gathers claims for each node. It adds a hop and a part that can fail.
- **Sending a call to a gateway by its shard.** Each gateway would then speak to a sixth of the nodes or fewer, with no new hop, but
  the balancer would need the keyed hash, or wallets a public one.

## Also seen

- The ledger took about 19,000 deposits a second from 72 streams. One stream was starved past its 20 s of patience and got a
  retryable error. Its machine ran with 10,000 wallets in place of 83,500.
- A 15 s trial with only 6,000 wallets a machine ran out of lanes and was void. It showed 416 µs and 97 ms.
- At half size one load machine missed its start, so 121,243 calls a second were offered in place of 125,000.
