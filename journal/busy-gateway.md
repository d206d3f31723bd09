# A busy gateway: handshakes, streams and stalls

Unless stated, figures are from eight vCPUs of a Zen 5 that other work had slowed by about half, with old and new in turn.
They compare with each other and not with [the published ones](../docs/performance.md). "I/O" is the CPU time of the gateway's
I/O threads for one call.

## New TLS connections made it collapse

On real machines a gateway with `threads = 2` fell over at 3,400 calls a second. Two threads meant one I/O thread, and a
handshake is most of that thread's work. Worse, it shed load only after the handshake, so a refusal cost nearly as much as a call.

Now two thirds of the threads do I/O if there is TLS. A thread begins 16 handshakes and then turns to its running calls, and
closes a connection that has waited 250 ms for its turn. Closing at once whenever the thread is behind was rejected unbuilt, since
any stall would then lose connections. One thread, 8,000 calls a second for three seconds and then 1,200, two runs:

| | Before | After |
|---|---|---|
| p99 of the calls served in the overload | 2.2 to 7.7 s | 0.31 to 0.46 s |
| Served of 1,200, in the second after it | 294 and 429 | All but 4 and 9 |
| p99 two seconds later | 4.0 and 3.8 s | 43 and 19 ms |

The second thread made a call dearer: 353 to 366 µs of I/O against 292, at 3,000 a second, though the load tool had changed too. Each thread woke for fewer handshakes,
with colder tables. Dealing connections in runs won back about a tenth: 296 to 329 µs in runs of 8 or 32, against 340 and 353. A
third run without them cost 283, but the machine was saturated and everything came in bursts.

**Nothing large is left to remove.** Of the I/O time, X25519 is 11%, the P-256 signature 7, ML-KEM 6, hashing 4, the rest of rustls 6,
allocation 8 and the kernel 34. No session tickets are made. Not acknowledging the hello by itself saves a packet.

| Tried | Result |
|---|---|
| glibc's allocator for mimalloc | A tenth cheaper in three runs, and no cheaper in the next three |
| Accepting without registering the socket twice | It needs `unsafe` with Tokio, for about 1% |
| Dropping P-384 | See below |

**Rustls ranks P-384 above X25519,** whatever the server's order. `openssl s_client -groups X25519:P-256:P-384` was asked for a
second hello and got P-384. Wallets escape that through ML-KEM. Our first fix dropped P-384, and then this machine's own curl and
Node, which lead with it, needed the second hello. So the gateway reads the hello first, and offers P-384 to those who put it first.

## Streams

Two thirds of an event's cost is inside its `send`, in TCP and in waking the reader. Entering the kernel is about 1%, so we did not
try io_uring, which would save only that. The way to pay less is to send less often, and a busy thread now
[gathers a quick stream's events](../docs/spec/gateway.md#under-load) for up to 50 ms. The price is that the end of a stream may be that late.

| | Before | After | nginx |
|---|---|---|---|
| µs an event, 500 streams at 100 a second | 17.1 to 20.0 | 5.9 to 7.3 | 18.7 to 20.0 |
| µs an event, 6,000 streams at 3 a second, which are never gathered | Not run | 22.2 to 26.7 | 20.1 to 24.6 |
| `chat.toml` at 400 a second, µs a call in all | 3,090 and 4,015 | 1,837 and 1,850 | |
| Real machines, with the other roles' gains included | 2,700, at 360 a second a gateway | 874, at 890 | |

Gathering alone left as much time in verifying as in relaying. At a few hundred calls a second no proof waited for another, so that a
lone caller would never wait. A gateway that is busy with streams has no lone caller, and now waits: batches went from 1 or 2
to 4, and verifying from 709 and 788 µs to 357. The simulated backend still writes each event by itself, as real ones do. Sparing it
some strings gained under a tenth, within the noise.

**Callers keep the system's congestion control.** We sent events for 33 s through a tunnel with a round trip of 150 ms and no loss.

| | BBR | Reno |
|---|---|---|
| Every 10 ms | 1.8% were over 25 ms late, the worst by 122 ms | None, after the first second |
| Gathered, every 50 ms | None | None |

So BBR's probe does reach a far caller of a quiet gateway, as a hiccup every ten seconds. It cannot delay the first byte on a new
connection, and a balancer is near. Reno cost the same CPU, and would slow the proving key's download on a lossy link.

## Kept connections

A call is two reads and three writes, and the writes are half of the I/O time. The rest is flat.

| Change | Result |
|---|---|
| Holding odd tickets up to 4 ms, to sign eight at a time | Signing fell from 9.4 and 12.3% of the I/O time to 7.8. Kept |
| Batches rounded down to four proofs, the verifier's lanes | The mean batch fell from 22 to 17, and the cost rose |
| Aiming at the next four, and rounding down only when time is up | The mean stayed at 22. Kept |
| Polling every 0.5 or 2 ms in place of 1 | p99 of 18.9 and 21.1 ms against 19.7, and CPU within the noise. Left at 1 |

Not built: sending the claim while the proof is still being verified. That would hide the batch behind the round trip and allow far larger
batches. But a gateway that died in between would leave a claim with a false proof, and the sweep would refund it in full.

## Floods

A flood has no batching policy of its own. The usual one shrinks a batch as proofs get dearer, and [the verifier](verifier.md) is cheapest under a flood
at the 16 to 32 proofs that result. With 10% false proofs, three searches held 5,977, 7,095 and 8,463 honest calls a second, against
12,851, 11,723 and 8,964 without. The machine's noise ended the searches, so the first pair's 47% and the last one's 94% both mean little.
No honest call failed.

**Without IFMA the aim of one half is missed.** Eight cores of a quiet EPYC held 1,318, 710 and 616 honest calls a second, against 4,297,
4,491 and 3,584. The limit on p99 ended those searches with most cores idle: finding a false proof takes several slow steps, which its
batch waits for. We suspected that bursts overfilled batches, and now wake the verifier as soon as a burst has used up a batch's time.
That keeps the rule that `batches.rs` states, and did not help: at 2,000 a second on a crowded machine with IFMA off, p99 was 37 to 42 ms
against 36 to 42, and a call cost 1,380 to 1,446 µs against 1,301 to 1,354. Releasing honest proofs as the search clears them is untried.

## Three faults that only real load showed

- **Tickets starved.** Tokio lets a task do 128 things in a turn, about 40 tickets for the signer, and a full thread admitted more calls
  than that. At 20,000 a second first bytes were on time, tickets 600 ms late, and connections piled up to their limit. Without
  that budget, tickets took 70 to 145 ms.
- **Idle connections kept new ones out** for 75 s, once a stall had made a client open thousands. A crowded gateway now closes the
  longest idle. We saw a gateway stuck at its limit, and inferred this cause from the code.
- **A stall of 30 to 100 ms looked like overload,** and healthy gateways refused 0.1 to 1% of calls. A thread now gets 250 ms to catch up.

One weakness remains. At 20,000 calls a second on one I/O thread, twice its capacity or more, it served only 1,300 to 7,500 a second,
since a refusal also costs a read and a write. It was back to normal within a second of the load's falling.
