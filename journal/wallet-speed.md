# How long a wallet makes a call wait

All figures are from a 32-core EPYC with IFMA, in the dev profile (`opt-level = 2`), while other work kept the load
average between 30 and 100. None is from a quiet machine, or from one without IFMA.

## The wait for payment

The goal is a median of 5 ms for a warm wallet. Only the request's digest can be added late to a proof, so the wallet
guesses the reserve: it keeps a proof ready for each of the last three tiers, on the lane that its planner would choose.

`quietmeter-lab micro --only wait` times a call until its first byte reaches the gateway, while deposits change the root.

| Version | Calls a second apart, median of 15 | Back to back |
|---|---|---|
| First | 106 ms | 85 ms |
| a34c9c9, three runs | 5.0, 3.7 and 4.1 ms (worst call 17.6) | 37, 68 and 71 ms |

The first figure was a bug that no test of correctness could see. The planner was asked what a wallet with overlapping
calls would do next. For the benchmark's wallet, with one lane, the answer was to split, so nothing was prepared.

What remains includes the write that C11 asks for: a new file, `fdatasync`, a rename and a sync of the directory. At a
busier moment that alone took a median of 5.9 ms here, against 3.0 ms for one `fdatasync` in place, so a slow disk will
miss the goal. The write now overlaps the connection's handshake, which hides it on a real network and not on loopback.
Two ways to shorten it were considered and not built.

- Writing in place halves it, but gives up the single atomic file that makes a copy at any moment a valid backup.
- Saving the spend when it is prepared removes it. After every restart, though, the wallet could not tell whether that
  spend had left, and would have to show its nullifier and pay to cancel it.

Back-to-back calls on one lane wait for a whole proof, since it depends on the last refund. A second small lane would let
the two alternate, and the planner prefers a lane whose proof is ready. No such lane is opened on purpose, because the
wallet would then be paying fees while no call is waiting.

## A burst

With one long call running from a fresh $1 deposit, 63 more need 63 splits and 63 proofs of their own.
`cargo test -p quietmeter --test wallet -- --nocapture sixty_three`:

| Cores, shared with the cluster | Until all reach the backend | Base fees |
|---|---|---|
| 32, load average near 40 | 5.2, 2.7 and 3.5 s | 64, 65 and 64 |
| 4 of those, one run | 7.3 s | 64 |
| 32, load average 74, five other tests alongside, an earlier prover | 11.0 s | 64 |

The last row misses the goal of 10 s. At the default base fee, 64 fees are $0.000064.

## 10,000 calls amid kills

`cargo test -p quietmeter --test wallet -- --ignored --nocapture`, once, at 688dde7. Eight apps called through `serve`,
half of them streaming. The proxy and a one-shot `call` on the same directory were killed together at random moments.

| | |
|---|---|
| Calls answered | 10,021 in 455 s, none refused |
| Kills | 174 |
| Charged | $5.897434, and the balance made up the $20 deposit exactly. The history matched the audit |
| Base fees | 119 |
| Lanes at the end | 106, in a state file of 48 kB. Worn-down lanes are merged only after ten idle minutes |
| One `sign`, median of 5 | 53 ms before and 41 ms after, with a header of 653 bytes both times |

## The tree

A first call, with 3,000 deposits before its code and 10,000 after, fetched 415 kB of tiles. Searching every leaf for a
backup's later deposits all the time would mean downloading the whole tree. So a wallet does that while it is cheap (1,024
leaves), and otherwise only when it has a reason to think that another copy exists.
That [lost a deposit](bugs/renew-lets-other-devices-deposit-expire.md), so every wallet now reads the rest too, a few times in a lifetime.

## Each command, small and large

Release builds of a51965f on four shared Zen 5 cores, with the cluster on the same four. The ranges are of nine and six runs, in milliseconds. The
small cluster is `dev`'s default. The large one has 6 gateways, 48 store nodes, 100,000 deposits and 42,000 spends.

| Command | Small | Large |
|---|---|---|
| First start of `dev` | 1,060 to 1,739 | 2,729 to 4,196 |
| `init` | 416 to 740 | 397 to 601 |
| `call`, 1 KB | 106 to 408 | 138 to 262 |
| `call`, 10 MB | 221 to 646 | 243 to 614 |
| `balance`, 1 or 64 lanes | 22 to 63 | 27 to 44 |
| `balance --catch-up`, 64 lanes | 557 to 1,279 | 572 to 740 |
| `audit` | 53 to 114 | 119 to 199 |
| `balance` that finds a deposit, 100,000 after its code | | 2,179 to 2,888 |

The last row was not on our list, and is the only one that grows with the provider's success. It was one thread hashing leaves. Tiles are
now hashed side by side: 791 to 944 ms in three runs. The tile that the wallet has seen in part is still hashed onto its own frontier, or the
tile could rewrite the leaves seen before, and a test fails without that. Over a real network, fetching those 391 tiles eight at a time will cost more
than the hashing. That was not measured.

Loopback also hid a wait at the end of `call`. After any answer that took over a second it fetched heads again, only to find no chore to
do. That showed when a gateway was stopped in mid-call, and the command complained after a good answer. It now looks for chores under the
heads that it has, which saves a new connection's round trips, and two connections that marked the end of the call.
