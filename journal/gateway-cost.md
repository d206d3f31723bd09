# Batches, pauses and handshakes in the gateway

## When to verify

A batch costs about 500 µs plus 55 µs a proof with IFMA, and several times that without. Its first proof
waits for it to fill and then to be verified, and that wait counts against the 25 ms limit.

1. **A fixed 8 ms and at most 64 proofs.** On the portable engine 64 proofs take over 20 ms to verify. The
   baseline passed the latency limit at 1,600 calls a second with six of its eight cores idle.
2. **A deadline.** The queue tracks the gap between arrivals and the cost of a proof, and waits for as many as
   fit in the time allowed. It does not wait for fewer than six, so a lone caller never waits. This is what we
   kept. It began at 10 ms, and became 7.5 ms when a run across six regions put p99 at 24 to 26 ms.

Under a backlog the measured cost rises, which would shrink batches and raise the cost further, so a backlog
leaves in batches of at least 32.

## Other steps

- **Signing** goes through one task on each I/O thread, which signs whatever was decided together. The first
  version used `ready_chunks`, which ends for good once its set is empty, so tickets stopped after a thread's
  first call. Nine tests caught it.
- **A busy I/O thread pauses 1 ms** between polls. The one quiet comparison ran with verification saturated,
  and showed no difference beyond noise: 552 to 560 µs a call without the pause, and 549 to 557 with it. It rests
  on the store's measurements of wake-ups, and is worth measuring again on a quiet IFMA machine.
- **A new TLS connection** seemed to cost over 500 µs. The profile showed P-384 signing: the load tool's
  certificate was rcgen's default, not the P-256 that its comment claimed, and the baseline's figure includes
  that. The largest single symbol was SHA-384, so the gateway now prefers the SHA-256 suite. Hybrid ML-KEM key
  exchange stays, since recorded prompts should stay private. A reply's end, the TLS close and the FIN share a packet.
- **A spend waits up to 500 ms for a root** that the gateway has not seen. The crash test failed one run in four
  with `root_unknown`, because a spend made straight after a deposit outran the head. Users would have met the same
  refusal and its second of `Retry-After`, so the gateway changed and the test only gained a clearer failure message.

## Figures

`quietmeter-lab bench --gateways 1 --threads 8 --duration 3s`, three runs on a quiet 32-thread Zen 3, which has
**no IFMA**. No answer or ticket was wrong.

| Workload | Offered a second | Paid a second | Server µs a call | p99 added wait, ms |
|---|---|---|---|---|
| Kept connections | 10,000 | all | 606 to 702 | 24 to 25 |
| Kept connections | 14,000 | all | 619 to 705 | 29 to 58 |
| New TLS connections | 8,000 | all | 887 to 963 | 45 to 115 |
| 10% false proofs | 14,000 | 9,600 to 11,200 | 897 to 1,053 | 800 to 880 |

That misses the 450 µs goal without IFMA on this processor. A flood raises the cost of an honest call by about
half, so more than half of the usual rate is still served. But that run offered more than a flooded gateway can
verify, and 4,600 to 9,100 calls in it were refused. Its 800 ms wait also showed that the queue, at 1,024 proofs a
thread, was too long for a slow engine. It now also refuses at a quarter of that once its oldest proof has
waited 250 ms, which has not been measured under load.

The only IFMA machine at hand was saturated by other work. Its best runs cost 251 to 292 µs a call with kept
connections and 513 with new ones, which are upper bounds and no more.

Later measurements and changes are in [Speed against `baseline`](speed-against-baseline.md).

Queued handshakes, gathered events and what followed are in [A busy gateway](busy-gateway.md).
