# What a sealed call costs a gateway

## The problem

A relay brings thousands of calls over a few connections, so one write can carry events of hundreds of them. The aim was a short
call at 0.55 of what 0.2.0 costs with a new TLS connection, and paced chat at 0.5. [performance.md](../docs/performance.md) has where it stands.

Unless stated, the figures below are from virtual machines of 8 cores of Zen 5 on crowded hosts, with the load and the backend
beside the servers. Costs there are two to three times those of an idle machine, and drift by a quarter between runs. Only runs made in turn compare.

## HTTP/2: the library, and then by hand

Earlier throwaway prototypes, without payment, had put a stream of 160 events at 1,426 µs with a socket for each call, 1,668 on the `h2`
crate, 638 on it with a write buffer and gathering, 456 on framing written by hand, and 302 with HTTP/2 to the backend too. io_uring gained nothing.

I built the front on `h2` first. It flushes after every frame over 256 bytes, so it wrote into a pipe, and one write emptied that.
[`experiments/h2-front`](../experiments/h2-front) keeps it.

| µs a call, in turn with 0.2.0 on new TLS | 0.2.0 | Sealed | Ratio |
|---|---:|---:|---:|
| Short calls at 3,000 a second, on `h2` | 750 | 742, 690 | 0.92 to 0.99 |
| Short calls at 4,000, by hand | 433 | 349, 376 | 0.81 to 0.87 |
| The same with HTTP/1.1 to the backend | 433 | 341 | 0.79 |
| Streams of 200 events at 300 a second, on `h2`, HTTP/1.1 to the backend | 6,938 | 5,732, 5,499 | 0.79 to 0.83 |
| At 400 a second, by hand, HTTP/1.1 to the backend | 5,961 | 5,072 | 0.85 |
| The same with HTTP/2 to the backend | 5,961 | 3,604 | 0.60 |
| `paced.toml` at 250 a second, by hand on both sides | 7,241 | 4,014 | 0.55 |

Two flaws blur this table. The `h2` rows were built without link-time optimization, which the product has. And in the two rows at 400 a second the
relay turned away a seventh of the connections, since they all came from one address. So the front alone shows no clear gain from being written by hand.
**What pays is HTTP/2 to the backend.** A third of a stream's cost was the kernel's work on each backend socket, which no front can remove.

That side decided it. A call's task has to read one stream and write another with no task or buffer between, and has to know what each stream
holds so as to count it against the memory budget. `crates/mux` serves both sides in about 1,400 lines, with the `h2` crate as its judge in the tests.
The price is a protocol parser of our own on a public port. An independent review found two ways to make it hold much for little, both now closed
([review-sealed-calls.md](review-sealed-calls.md)).

A short call gains nothing from HTTP/2 to the backend. It had one read and one write there already.

## Opening in batches

X25519 was 9% of a gateway's short call. Every call uses the same secret, so eight ladders can run side by side on IFMA, and they cost
about what one does in aws-lc. Opening went from 68 µs to 35 each in eights, on a busy Zen 5. Nothing waits for a batch: the opener runs after
the requests of one read. So it helps only where a thread gets several calls a millisecond, and at 4,000 calls a second on three threads I could not see it.

## Threads

I first left each connection on one thread for good, then let it follow the number of threads that the load needs. Both were wrong at the top.
On 32 cores of Zen 3, 15,000 sealed calls a second had a median wait of 63 to 350 ms with most cores idle: the relay's four connections kept four
threads full. A connection now gives calls to another thread whenever that one runs clearly fewer. That is not shown to help: with it, the same rate on Zen 3
was still an overload, so the four threads were not the whole cause.

## Waits that were tried

At 4,000 short calls a second, two runs on each of two machines, against the same build with its usual settings:

| Change | Cost | p99 |
|---|---|---|
| 11 ms for a batch of proofs, in place of 7.5 | 6 to 9% less | No worse on those machines, which were over 25 ms either way. On paced chat, 18 became 23 ms for no gain |
| Polling every 2 ms, in place of 1 | 0 to 3% less | Up to 4 ms more |
| One thread for up to 8,000 streams, in place of 2,048 | 7% less on chat in one pair of runs, and nothing in another | The same |

None was kept. The first is the only real gain, and it would spend what is left of the 25 ms. One budget for each call, which could give
a batch more time just when the call has waited little elsewhere, is not built.

## What is left

On a short call with IFMA: verifying 32%, the kernel 14%, X25519 9%, ML-KEM 8%, signing and its check 8%, and no other function above 3%.
Without IFMA verifying is 63% and signing 16%. A stream's profile is flat. Each event touches a dozen allocations that have left the cache since the last one.
