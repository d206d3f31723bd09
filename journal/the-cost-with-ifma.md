# The cost of a call with IFMA, and what a gateway's memory is

## The problem

Against 1e89b94a and without IFMA, a chat cost the provider [0.64 and a short call 0.57](stowing.md#beside-the-last-release), where the goal is 0.5. With IFMA there was no figure.
A gateway with 52,000 streams took 1.9 GB, where the goal is 1 GiB, and a third of that was not traced.

The profiles are from a shared Zen 4 with IFMA, by sampling the clock, since it shows no counters of cycles. The paired runs are from 32 idle cores of a Zen 3 without.

## The profiles

Of a short call at 2,600 a second, verifying is 47% of the gateway, the I/O threads 36%, signing 11% and the store's client 6%. On the I/O threads only `memmove` has as much as 3% of the whole.

| Of verifying and signing, in batches of 4 to 24, % | IFMA | AVX2 |
|---|--:|--:|
| Miller loops | 32 | 32 |
| The notes' equations | 21 | 26 |
| Weighing `A`, `C` and `T` | 19 | 18 |
| The final exponentiation | 6 | 6 |
| Signing, with its check | 11 | 11 |

A chat at 400 a second took 1,041 µs on two I/O threads.

| Of that | % | Each |
|---|--:|---|
| Reading the backend's events, and folding them | 20 | 0.7 µs an event |
| Passing pieces on: meter, tail, seal, TLS and the socket | 25 | About 3 µs a piece |
| The first and last events, which take the long way, and settling | 13 | |
| Reading the prompt, opening and pricing it, and sending it on | 30 | |
| Sleeping and waking, and the rest | 12 | |

A chat makes about 300 allocations there, and copies 770 kB, of which 260 are a short call's too. **There is no large gap left, only many of a percent.** The floors are still [380 µs](folding.md) for a chat's I/O, and [the multiplications](cheaper-proofs.md) for a proof.

## What was tried

| Change | By itself | Kept |
|---|---|---|
| Squarings, reductions and tables of multiples are written in place. A spend and its ticket moved 1.6 MB through `memmove` on AVX2, and now 0.55. With IFMA, 0.6 and 0.3 | Old and new at once on one core: verifying 4 to 7% less on AVX2, and 0 to 2% with IFMA. Signing 3 to 7% less on both | Yes |
| Tickets wait for a batch by the rate of all tickets, and not only if their own I/O thread is busy. On many machines signing had taken twice what a full batch does | Signing was 0.24 to 0.26 of verifying at 1,200 calls a second, against 0.26 without, in three runs each. The copies alone explain that. The store answers in bursts anyway | No: it only made tickets later |
| An edited request gets its room at once | Two copies of a prompt fewer. Too little to time | Yes |
| A tick no longer fetches a stream's form | Ten of about 55 lines for each piece. Not timed | Yes |
| One reduction in place for all callers, with a wrapper that returns it | It copied twice as much as two reductions do | No |

4ab49210 and a build with the first three of those ran in turn on the Zen 3, with one lab. All runs were valid. The later one's chats ran without huge pages, for the question below.

| µs a call | 4ab49210 | With those | Ratio of the medians |
|---|---|---|--:|
| Short calls at 5,200 a second: the provider | 1,322, 1,007, 1,135 | 1,161, 1,065, 1,225 | 1.02 |
| Verifying | 721, 593, 681 | 645, 613, 697 | 0.95 |
| The store, which did not change | 85, 70, 81 | 83, 78, 85 | 1.02 |
| Chats at 3,000 a second: verifying | 819, 786, 800 | 738, 781, 768 | 0.96 |
| The I/O threads | 1,405, 1,339, 1,347 | 1,432, 1,432, 1,445 | 1.06 |
| The most memory, MiB | 1,388, 1,388, 1,425 | 1,273, 1,256, 1,284 | 0.92 |

**So verifying fell by a twentieth, and a whole call shows no gain** on a machine that drifts by a quarter. I had hoped for more, since `memmove` had been [27% of verifying](stowing.md#the-cost-of-a-call-looked-at-again) on that kind of processor. Two thirds of its bytes were worth 5%.

| Counted, and not built | Of verifying |
|---|--:|
| Two lines multiplied together before they meet the Miller value | 3% |
| Karatsuba within a product of limbs on AVX2 | 2.5% |
| The same for the squarings in Fp12 | 2% |
| Complete doublings in place of Jacobian ones, and wider windows for `T` | 1.5% |
| The sums of `C` and `T` on the second thread, which would allow 17 proofs a batch in place of 14 | 4% |

By count, longer rounds would take a tenth off a chat at 1,200 a second, where a batch has about six proofs and nearly half of its cost is fixed. But that buys time that a gateway has to spare, with its callers' wait. At its full share it would gain little.

With a backend in HTTP/1.1 the kernel is half of the I/O threads, and otherwise a sixth, in one crowded run each. Our own code takes as long either way. So what is left is the socket of each stream, [as before](folding.md#backends-in-http11), and I tried nothing new.

## With IFMA, beside the last release

**There is still no valid pair.** The only machine with IFMA was shared, and in three pairs at 5,200 short calls a second every run was void and refused many calls.
The provider took 599, 658 and 736 µs with 1e89b94a, and 541, 491 and 614 with today's build. A gateway that is behind verifies in large batches, so these say little of one that keeps up. But nothing suggests that the goal of 0.6 is met.

## Memory

I read the allocator's pages out of a running gateway, and compared what is resident with what is in use.

| With 12 threads and 3,900 streams | MiB |
|---|--:|
| In use | 204 |
| Free in pages of blocks up to 10 kB. Each thread has pages for each size | 94 |
| Free in pages of larger blocks. Prompts pass through a dozen sizes, and each keeps 512 KiB on each thread | 70 |
| Free in no page, but within a huge page that is partly used | 55 |

**The untraced part is the allocator's.** About 200 MiB of it come with twelve threads at any load. The rest is pages that a few long-lived blocks hold after their neighbours have gone: after an overload, 723 MiB of pages had 279 in use.
At 30,000 streams the whole is about 430 MiB. This was not read at 52,000.

| A stream, in bytes as the allocator rounds them | |
|---|--:|
| Its task | 4,096 |
| Its booking, with a form; its meter and its backend's reply | 1,536; 1,024 |
| The form as its caller gets it, its payment, its claim, and small things | About 3,000 |
| Its row, with the tail so far | About 9,500 |

So 52,000 streams have 1,000 MiB in use, and the stowed rows and the tables 130 more. **The goal is below what is in use, and is missed.**

| Attempt | Result |
|---|---|
| No huge pages | 8% less memory for 6% more on the I/O threads, in the table above. Not taken, since time runs out first. `MIMALLOC_ALLOW_THP=0` does it for an operator who is short of memory |
| The task no longer has room for a claim and a tariff that it has handed on | It takes 3,584 bytes. That is 25 MiB at the full share |
| Stowing the full blocks of running streams | Not built. It would save about 300 MiB, and every resume could then wait for a disk |
