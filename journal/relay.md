# The relay

## The problem

A gateway saw each call's address, which says both who sent it and which calls belong together. To keep connections from linking calls, the wallet
also opened a new TLS session for each, which cost two more round trips and doubled the server's work. Something has to stand in between.

## Sealed calls, or a tunnel

| | Sealed call | Tunnel |
|---|---|---|
| On the wallet's kept connection | One POST, encrypted to a published key | One CONNECT stream, with a new TLS session inside |
| From the relay to the gateway | A stream on a shared connection | A new TCP connection |
| New cryptography and keys | HPKE, and keys that have to turn | None: the gateway is unchanged |

The tunnel's last row made it worth building ([experiments/tunnel](../experiments/tunnel)). It got every advantage: the TLS hello leaves with the CONNECT, and its
relay has no limits, cache or failover. Both paid for real calls of 1 KiB on one cluster, in turn, from 200 kept connections at 200 calls a second, 3,000 calls for each
cell. "Plain" is a kept connection to the same model with no Quietmeter. Delay and loss, which is each way, were on the callers' link only.

| Round trip, loss | First byte, ms at p50 / p99: plain | Sealed | Tunnel | CPU µs at gateway + relay: sealed | Tunnel |
|---|---|---|---|---|---|
| 0 ms | 0.3 / 0.8 | 5.6 / 19 | 8.9 / 36 | 2,719 + 475 | 2,915 + 623 |
| 0 ms, 1% | 0.5 / 212 | 8.3 / 144 | 9.2 / 223 | 2,629 + 446 | 2,971 + 605 |
| 70 ms | 71 / 74 | 80 / 102 | 161 / 202 | 2,791 + 525 | 2,703 + 547 |
| 70 ms, 1% | 71 / 368 | 82 / 192 | 157 / 568 | 2,722 + 525 | 3,025 + 656 |
| 200 ms | 201 / 205 | 220 / 251 | 441 / 639 | 2,689 + 482 | 2,310 + 493 |
| 200 ms, 1% | 203 / 850 | 247 / 921 | 527 / 1,275 | 1,659 + 351 | 1,600 + 379 |
| 0 ms, at 2,000 a second | 0.2 / 2 | 35 / 126 | 95 / 244 | 489 + 115 | 810 + 257 |

CPU is the median of three rounds. The 32-core machine was shared, with a load of 30 to 180, and worst for the rows at 200 ms. So gaps under a quarter are noise, and the
last row's waits are mostly the callers' own queue.

- **The tunnel waits one more round trip,** and under loss it has two chances to lose a packet. Resuming the inner session would save that, and would link calls.
- **At light load cost decides nothing.** We expected the handshake to show there, but both designs pay for waking threads and for verifying proofs nearly one by one.
  At 2,000 a second the sealed call costs 0.6 of the tunnel at the gateway and 0.45 at the relay.
- Only the sealed design lets the relay serve one view to all. In a tunnel, the provider answers each wallet by itself.

## What a real wallet waits

The target was a first byte within 15 ms of a plain kept connection, at the median, 70 ms away. A running `wallet serve` paid through a relay, with TLS on both hops and the store
on the gateway's machine, and took turns with a connection straight to the model.

| Machine | Calls | Plain, ms | Wallet, ms | More |
|---|---|---|---|---|
| Idle, 32 cores of AMD EPYC | Three runs of 15 | 70.9, 70.9, 71.0 | 82.2, 82.0, 82.8 | 11 to 12 |
| Shared, with a load of 45 | 60 | 70.9 | 89.9 | 19 |

So it holds on an idle machine, by 3 ms, and not on a busy one. The slowest call of each idle run took about 300 ms. We take that to be the first, which has no proof ready, but did not check.

## HTTP/2 from a library, or our own

The relay began on `h2` and `hyper` ([experiments/relay-on-h2](../experiments/relay-on-h2)). Its profile was flat, and half of it was outside the kernel. It was then moved to `mux`, which the gateway
already used. Three runs of each, in turn, on the idle machine, in µs of the relay's CPU for a call, as median (range):

| Load | `h2` and `hyper` | `mux` |
|---|---|---|
| 6,000 short calls a second, 4 threads | 211 (210 to 218) | 162 (155 to 163) |
| The same, 1 thread | 141 (140 to 167) | 119 (107 to 130) |
| 600 chats a second of 110 events, 1 thread | 1,664 (1,649 to 1,697) | 1,660 (1,622 to 1,673) |

`mux` stays. It also ends a reply that is never read, which hyper gave no way to do.

- **The last row was badly chosen.** One thread was full in both, so it shows only that a core passes about 67,000 events a second either way. We had expected `mux` to gain most there. Each wallet has its own
  connection, so each event is a write of its own, whatever frames it. When full, neither refuses new calls, and `mux` waited longer in two runs of three: p99 of 132, 1,892 and 934 ms against 199, 283 and 281.
- **Four threads cost over a third more than one,** the price of sharing connections among them. But with one, 6,000 calls a second is already too near its limit: p99 was over 200 ms in five runs of six, against 23 ms with four.

## Which connection a call takes

The cheap layout is one thread for each core, each with its own connections to the gateways. But a wallet's kept connection stays on one thread, so the set of connections
that its calls arrive on would be a lasting tag, worth as many bits as it takes to number the threads. Taking connections in turn would show the order of calls. So all threads
share all connections, and each call draws one. That costs a lock, and is why a relay uses at most four threads by default.

A first plan passed a request on piece by piece. An HTTP/1.1 client's chunks and a slow uplink's pace would then have reached the gateway, so requests up to 256 KiB are gathered
first. That also keeps half-sent requests off the gateway, and leaves a copy to send elsewhere when a draining gateway promises that it never looked. Larger uploads still show their pace.

## One unpaid caller

The relay cannot tell a false proof from a paid one, since even refusals are sealed, and the gateway cannot tell callers apart.

| Option | Why not |
|---|---|
| Calls a second for each address | Low enough to protect a small gateway, it is too low for an office, and it refuses when there is room |
| Open calls for each address | Honest streams stay open for a long time, and false calls for a millisecond |
| The gateway tells the relay which calls were false | The relay would learn who fails to pay, and a provider could use it to throttle one wallet as a mark |
| A limit on calls that are unanswered and under 100 ms old | Chosen. A flood then has at most 64 calls in a gateway's queue, and the rest wait where others can pass them |

Hanging up had to be taken out of the caller's hands for those 100 ms. Otherwise it frees the turn at once, and a shower of resets makes a server built on `h2` close a connection that strangers share.

## A frozen gateway

It closes no connection, so the relay pings. Closing the connection after two silent seconds would cut every long answer over one pause. So new calls avoid it after one second,
a call is given up only if no ping sent after it was answered, and the connection gets 20 s. The relay never repeats such a call: the second gateway's refusal would hide that the first may have charged.

## What the tests and a second reading found

- **A key at every fetch.** The rule for following sealing keys allowed one step even when no time had passed, so a provider could have numbered a new key for each fetch, and
  sorted wallets by the moment of their reading. A step that comes under half a period after the last now counts as a break, of which there is one in 30 s.
  That alone was too strict: a relay that started late in a period spent its break on an ordinary turn, and served a dead key for 30 s after a restore. Three may now be saved up.
- **A draining gateway failed calls.** A connection that had just been told to go away could be drawn six times before its keeper took it out.
- **One lagging gateway stopped the heads.** Tiles were fetched from random gateways, and a batch succeeds only whole. With 20 new tiles and one gateway in two cut off from the ledger, that is one try in a million. They now come from where the newest head was seen.
- **A provider's own relay could not reach gateways with TLS,** whose certificates name the public host and not the topology's address. It now accepts the certificates in its bundle, and their renewals.
- **The provisioned nginx gave sealed calls four seconds,** like every other path of the gateway's own.

## A budget of bytes

Limits on connections and requests left one address about 3 GB, and many addresses more.

| Option | Why not |
|---|---|
| Lower limits for each address | Addresses are cheap, and an office would suffer first |
| Smaller windows | A proving key would take a distant wallet minutes |
| Count the worst case for each connection | 768 KiB each is 1,300 wallets to the gigabyte |
| **The gateway's budget, as a crate for both** | Taken |

A relay knows of no payment. So a call counts as paid while the relay waits for its gateway, and as unpaid while it waits for its caller. A connection's buffers have a holder of
their own, or one quiet call would shield them. The HTTP/2 code reports what it really holds, which showed a hole that no limit had covered: a `GET` could carry a body that nobody read.
The kernel was another, with up to 4 MB unsent for each socket.

## Out of CPU

How late a timer fires does not show it, since the backlog waits in sockets. Threads that never pause do. That alone would let one flood of cheap requests get everybody refused,
so an address that causes much of such a spell is paused first. The first version measured the spell by the wall clock, and one stall of the host refused 446 calls. It now counts the thread's CPU time.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **R1 Sealed.** A relay can then neither read, alter nor shorten it.
- **R2 A relay knows nothing.** A header or a favourite connection would link one caller's calls.
- **R4 Short-lived keys.** A key of its own would mark a wallet, and a later theft must not open recorded calls.
- **R6 Padded.** Exact sizes would let a relay guess at the text.
- **R8 Current heads.** A region's gateways can be cut off from the ledger, and the heads of one that missed a restore would look like the newest.

## What timing still shows

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

A wallet keeps its connection to a relay, so all its calls there are visibly one user's. The seal hides their content and not their rhythm.

| To | Shows |
|---|---|
| The relay, and anyone who watches that connection | When the wallet runs, when each call starts and ends, and how many run at once. A prompt's size to within a factor of two, and so how a conversation grows |
| The same, of answers | A whole answer's size to within 128 bytes. The number and pace of a stream's events, which can be enough to guess at a model or a topic. A token of over about 80 bytes. Where events change their form by much, as at a tool call |
| The relay | Each call's sector, which is the same when a spend is sent again or its answer is resumed. A run of tiles, which says that this address awaits a deposit |
| Anyone with those times and the provider's | Which calls were that user's. Nothing is delayed or mixed, so a few calls are enough |
| The provider alone | Calls that begin together, follow at a steady pace, or are all cut off at once when a wallet's connection breaks or stalls. Their resumes are spread over a second, which hides them only among others that resume then |
| The same, of large calls | The pace of an upload over 256 KiB, and of reading an answer over 16 MiB |
| A provider that probes | The round trip between a wallet and its relay, from how soon a refused or unanswered call comes again. Which running calls share a connection, by flooding one of them. Both can sort calls into rough groups, unnoticed |
