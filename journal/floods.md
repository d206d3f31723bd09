# Finding false proofs in a batch

With one proof in ten false, honest throughput should stay above half. Two runs gave 49% and 72%. A batch of 28 cost 171 µs a proof
against 67 when calm, and half of that was tests: about 2.3 rows of eight, each row with a final exponentiation, three fixed Miller loops
and eight sums over the public inputs. We found no way to make a row much cheaper, so there had to be fewer.

The [old search](verifier.md#floods) took one bit from a test. But a failed test gives a whole element of the target group. Test a set once
plainly and once with member `i` counted `i` times: if only member `a` is false, the second result is the first to the power `a`.
Law and Matt find bad signatures that way. A third test finds two.

## Designs

Counted for 28 proofs. Only the last was built.

| First round | Rows | Against it |
|---|---:|---|
| Eight sets, one test each, as before | 2.3 | |
| Two sets of 14, four tests each | 1.1 | Up to 900 multiplications a set to find three. That eats the gain, and a proof is in 650 derived tests, so weights need 138 bits |
| Each proof in two of eight tests, as an edge of a graph | | A quarter of the patterns of three cannot be told apart |
| Sets of up to eight, two tests each, and a third where needed | 1.3 | A set with three false proofs is tested proof by proof |

A lone test costs a third of a row, so later rounds leave the lanes empty if they need only one or two. Once over 35% of recent proofs are
false, the sets are skipped.

Every derived test is one more chance for a false proof to pass. A proof is in at most 31, and there are now `2^134` weights, so the chance is under
`2^-129` for the whole search. Before, that was the chance for each test. One claim got weaker: a valid proof could never be refused, and now it can be,
with that same chance, since a false neighbour that passed would leave it to take the blame.

## Measured

Rows of tests in the simulation of `search.rs`, at one in ten. The new figures count a lone test as a third of a row.

| Batch | Lanes | Before | After |
|---:|---:|---:|---:|
| 16 | 8 | 1.8 | 1.1 |
| 32 | 8 | 2.4 | 1.4 |
| 64 | 8 | 3.9 | 2.5 |
| 128 | 8 | 6.4 | 4.8 |

µs a proof by the `verifying_speed` example, old and new in turn. "After" includes the gains of [small batches](verifier-small-batches.md).
Zen 5 was shared, so it has the best of eight runs and then their mean. Zen 3 was idle, and has the range of three runs, old and new on separate occasions.

| | Before | After |
|---|---:|---:|
| Zen 5, 16, one in ten false | 190, 219 | 138, 152 |
| Zen 5, 28, one in ten false | 171, 194 | 115, 134 |
| Zen 5, 28, all false | 271, 292 | 215, 238 |
| Zen 3 with AVX2, 28, one in ten false | 651 to 680 | 495 to 509 |

A flooded batch still costs the verifier 2.1 times a calm one. It is the rest of a call that keeps the whole under twice.

`quietmeter-lab bench --rate 4000 --duration 3s` with the kept and flood workloads in turn, on four shared cores. Each pair is µs for an honest
call when calm and when flooded, and then the share of its calm throughput that a core keeps.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 302, 588: 51% | 319, 602: 53% | 296, 634: 47% |
| After | 299, 488: 61% | 274, 474: 58% | 292, 413: 71% |
| Before, an earlier series | 303, 600: 50% | 323, 585: 55% | 310, 597: 52% |
| After, but with the gateway's old batch sizes | 314, 481: 65% | 272, 509: 53% | 308, 515: 60% |

No honest call failed and no answer was wrong. These compare CPU at one rate, and p99 was over 25 ms in most of them, so they do not replace a search for the
highest rate on a quiet machine. A series at 5,000 calls a second overloaded those cores, and calls failed on both sides, calm or flooded.
