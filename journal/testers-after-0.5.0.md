# What testers found after 0.5.0, and in its first fixes

The testers are models. None had written the code or read the designs of the fixes, and each showed its finds on real processes, with a control.

| Tester | Had | Found | Of rank 1 |
|---|---|--:|--:|
| The core, with a record against the promises | 0.5.0 | 4 | 2 |
| Clients and connectors | 0.5.0 | 14 | 3 |
| The operator's tools | 0.5.0 | 6 | 3 |
| The first fixes of paying in and recovery | Those fixes | 5 | 3 |
| The fixes of paid answers | Those fixes | 6 | 6 |
| The bounds on uploads, claims and deposits | Those fixes | 2 | 0 |
| The fixes of the wallet's commands, the meter and top-ups | Those fixes | 6 | 0 |

Each that was fixed has [its file](bugs/README.md), and the others are in the [known issues](../docs/known-issues.md).
Two have no file: `imported-wallet-cannot-allow` is open, and `large-answer-is-not-kept-for-the-promised-day` is [mended up to 32 MiB](bugs/full-gateway-drops-bytes-on-their-way.md).

## What that showed

- **Every batch of fixes had new bugs,** though each had passed its own model and its scripts. One let a caller read a whole download for a fiftieth of its price. Another listed a repaid debt again at the upgrade.
- **Most lay at an edge that the fix had just made:** a charge that now depends on a cause, a node that now reads the chain, a queue that now has a limit.
- **The three testers of 0.5.0 found 24 bugs in an hour,** after earlier ones had found over 70. So the list is far from complete.

## What held

- Two storms of 150 s with epochs of 10 s: of 1,648 calls no job ran twice, nor did any of 203 raced spends, and histories matched the audit. They had no cuts of the network, and judged 21 of the manual's 150 promises.
- Seven random runs of operators' steps beside calls, with books that matched to the nano-dollar.
- After the fixes, 2,821 calls amid rolls and killed relays, with both releases mixed: none was lost or ran twice.

## What the fixes cost a call

All were timed together: 0.5.0 against 64c517e9, in turn, on 32 idle cores of an AMD EPYC with no IFMA. Both were built with no LTO and had the newer lab. No run was void, and no call failed.

```sh
quietmeter-lab bench --servers PROGRAM --workload crates/lab/workloads/sealed.toml --rate 4000 --duration 5s --json
quietmeter-lab wallet --cpus 0-3 --only stream PROGRAM
```

| Three runs of each | 0.5.0 | With the fixes |
|---|--:|--:|
| Servers, µs of CPU for a short call | 1,359; 1,562; 1,510 | 1,598; 1,619; 1,480 |
| Relay, µs | 215; 238; 232 | 242; 250; 232 |
| p99 of the added wait, ms | 25.7; 24.2; 23.8 | 24.2; 24.3; 25.5 |
| One proxy with eight apps, calls a second | 335; 308; 317 | 324; 299; 304 |

The medians are 4 to 6% worse, each just outside the old range, and the wait is the same. That is not traced to any one fix. A run of paced chat gave no report on either side, perhaps because it was given only a minute.

## Not settled

A hot shard under sealing, pruning and 19 moves healed each time. But the lab's checker had been given a stale topology, stopped before its last replay, and reported 332 missing tickets and undecided vouchers.
That stop would explain them, and not all were checked. Run it again before taking that case as held.

## Checks that changed

| Check | What changed, and why |
|---|---|
| `full-gateway-disk-charges-paused-download` | It waited for a healthy `status` with the disk full, and `status` now rightly names a gateway that cannot park. It allows that one problem. Its verdict is the same |
| `fair-turns-starve-oldest-calls` | Its control served calls by a semaphore, which let new ones pass on a crowded machine: 69 s where order gives 36. It now has a queue |
| The runner | A script that needs eight cores says so on a smaller machine, and fails nothing there |
| The runner's verdict | A stopping node logged in the middle of a passed test's last line, and the runner found no result. It now reads only the counts |
| `wide-look-up-misses-the-homes-record` | It needs a call whose shard is out of reach, and once none of ten had one. Such a scene is now staged anew. A verdict is never tried twice |
| One connection for each request | The stand-in now and then reads a wallet's constant last request before the close, and counted it as a second request. That one is left out |
| The likeness test | It no longer kills its proxy, so nothing checks how a killed wallet's missing last request looks. A tester called that looser |
| The likeness test's fields | A wallet's last request counted as part of the body, and names a gateway that is drawn at random. So a few calls that all went to one gateway failed the test. That name must now equal the request's own, and is compared with it |
| The shelf's test | It no longer checks that a record is written once, since the shelf no longer looks for an earlier copy |
| The Kubernetes test | It no longer covers a revocation that only `operator/` knows of |
| `is_later`, of the simulated operator | It restores again in one more case, which could hide a stall. A reviewer would compare with `(version, !map.is_restoring())` |
| The x402 test, and a crossing's | The first no longer covers `--card` or a bare repeat. The second no longer bounds what `renew` downloads |
| The table's test with no disk | It now lets refused answers overdraw the rows' memory, as the fix requires. A tester called that looser |
