# One queue for every test

## The problem

`.ci/run` took 35 to 55 minutes on 32 cores, and refused four of eight submissions. It ran in phases: five builds, the Rust tests at one to a core, three tests alone, the light
scripts at one to two cores, and the heavy scripts. Each phase ended on idle cores. And a test of processes mostly waits: 312 light scripts took 53 s each on average, and 22 s of CPU, with the first keys shared.

The figures below are single runs on a virtual Zen 5 with IFMA, which other builds kept at a load of 40 to 180. CPU time there is up to half as much again as on an idle machine.

## Where a test's CPU time goes

| Step of a cluster with one wallet | CPU | With shared keys |
|---|--:|--:|
| Founding: the keys of generations 0 and 1 | 2.2 to 3.8 s | 1.9 s |
| The wallet's check of the proving key | 2.4 to 2.6 s | 0.8 s |
| Starting nine nodes | 2.5 s | The same |
| Each idle 10 s | 1.0 to 1.4 s | The same |
| A hundred calls | 1.9 to 2.5 s | The same |

A lifetime of 4 epochs in place of 365 saved only 0.5 s of the founding. So the guess was that all the rest is the tree's keys, which depend on the trapdoor alone.
That was half wrong: sharing the later generations' too took a founding only from 2.1 to 1.9 s. By reading, what is left is the table of digits, which depends on each cluster's refund key.

## Options

| Option | Result |
|---|---|
| Give nextest better weights, and run the scripts beside it | Rejected. Its weights are whole cores, most jobs need a third of one, and two schedulers cannot share a machine |
| One queue, by measured wall and CPU time | Kept. It is `tests/runner` |
| Go by those weights alone | Rejected. A job's first seconds cost ten times its average, so a hundred that start together starve each other. The queue also reads how busy the cores are |
| Work without deadlines at idle priority | Kept. Models, lints and proofs' tests fill what the others leave |
| Keep that work off the heavy scripts' cores | Tried. Those scripts used under 2 of their 8 cores on average, while models got a fifteenth of a core on the others. It now runs on every core |
| A session for each job | Kept. Linux shares cores out by session, so a prover's 32 threads do not starve another test's ledger. Not measured by itself |
| Copy a founded directory, or its `secrets/` | Rejected. Clusters would share an authority and an id, and some tests need two that differ. A restart also takes longer than founding |
| Share only trapdoors, and keep the keys and their checks | Kept, as below |
| Run tests of processes on the release binary | Rejected. In two pairs of runs the test build took 8 to 10% more CPU to start and 4 to 10% more for calls. The release build has no debug assertions, and survives a panic that tests must see. Tests would also wait for both builds |
| Keep clusters' files in memory | First rejected, since with about 20 clusters tasks waited for the disk 0.13% of the time. That was wrong, as [the second whole run](#the-disk) showed |
| Split the longest scripts | Not done. The four longest take 260 to 350 s of CPU and start first, so they end before the queue does |

## Shared keys

The runner draws a secret for each run, in a private directory that `QUIETMETER_TEST_KEYS` names. `dev` and the lab derive generation 0's trapdoor from it, and a deployment that was
founded so derives its later ones from it too. A key that is made from such a trapdoor is kept there. So is the hash of each key that has passed a wallet's check.

Each cluster still has its own authority, refund keys, tables and id. The directory lasts one run, so no key outlives the code that made it. Three kinds of job share nothing, and
so keep the whole path tested: the crates' own tests, the outside checks, and scripts that found by `provision`. Whoever can set a wallet's environment can already replace its libraries,
so the variable gives nobody a new power.

## Epochs on command

Tests with epochs of seconds raced their own proofs, and held an epoch by freezing the ledger, which also stops deposits and payouts.

| Option | Result |
|---|---|
| A setting in the topology, and ticks on command | Needs no new format, but a field in the topology, the bundles, `dev` and every rig that builds a ledger. An operator could also turn it on later |
| An entry of the log, where epochs are under a minute | Kept. Wallets pin the epoch's length at founding, and nobody can sell such credit. The mark is in the ledger's state, so it outlasts restarts and restores |
| Step as fast as the ledger commits | It passed 23 Rust tests, in 5 to 15 s for those that wait out a lifetime. But 2 and then 6 of 10 scripts failed: a sealing key expires by epochs, and a relay lets keys change out of turn only three times in 30 s |
| Let each step take the epoch's length | Kept. It saves no time, but a waiting cluster costs a tenth of a core, and time can only be slower than the product expects |

Tests that need the calendar to run by itself stay on it: those of pruning, of running proxies, of clocks, and of damaged files.

## One proxy for the scripts

Ten TCP proxies each had their own listener and loop. They are now subclasses of `tcp_hop.py`, which keep only their fault. That of `store_faults.py` listens at many ports, and stays apart.
The rigs already shared `rig.Cluster`, but for the recorder's, which uses network namespaces. The two `Shop`s and the kinds of provisioned site are not merged.

## The quick check

Its first form ran the manual's tests, which needed the whole product built for the one that checks commands. The other four now live in `testkit`, which depends on none of it.

## Whole runs

| Run | Machine | Time | Result |
|---|---|--:|---|
| 1 | Beside seven other checkouts that compiled and tested, at a load of 250 to 470. Only scripts had known costs | 28.6 min | 2,761 passed and 5 failed |
| 2 | Nearly quiet, from a fresh clone, with every file on disk | 24.2 min | 2,781 passed and 4 failed |
| 3 | From a fresh clone, with clusters' files in memory. Trials and a build ran beside its second half | 22.0 min | 2,784 passed and 1 failed, for [a bug in the wallet](bugs/failed-look-up-hides-refund.md) |
| 4 | Another machine, from a fresh clone | 19.0 min | 2,784 passed and 1 failed. `first-address-silent` took a port that the kernel had chosen for one address, and bound it on another, where it was in use |
| 5 | From a fresh clone, with about a third of the machine | 37.5 min | 2,731 passed and 3 failed: a stale lock file, a script that judged by the clock, and a test that was ported wrongly |
| 6 | From a fresh clone, beside the end of run 5. Its builds took 10.6 min | 22.7 min | 2,747 passed, and that ported test failed again, since its mend came later |
| 7 | In the clone of run 6, so with its builds warm | 14.6 min | All 2,748 passed |
| 8 | The same | 15.3 min | All 2,748 passed |
| 9 | The commit of run 8, on another machine, from a fresh clone | 22.5 min | One failed, for [a race in the package](bugs/closed-call-was-refused-twice.md) |
| 10 | Beside eight checkouts, at a load of 150 to 1,200 | 43.2 min | All 2,769 passed |
| 11 | From a fresh clone, beside the end of run 10. Its builds took 9.7 min | 21.3 min | 2,791 passed, and one script [lost its port](tests-that-fail-by-chance.md#with-one-queue) |
| 12 | In the clone of run 11, so with its builds warm | 13.3 min | 2,791 passed, and one script's relay [froze too late](tests-that-fail-by-chance.md#with-one-queue) |
| 13 | 4ab49210, with its builds warm | 13.2 min | All 2,792 passed |
| 14 | The same commit, from a fresh clone | 19.5 min | All 2,792 passed |
| 15 | The same commit, on another machine, from a fresh clone | 23.4 min | All passed |
| 16 | From a fresh clone, with [one unit to a crate](#one-unit-to-a-crate), beside eight checkouts at a load of 120 to 350 | 31.2 min | All 2,804 passed |
| 17 | From a fresh clone, on 23 cores, beside other work. Its builds took 10.7 min | 28.7 min | 2,814 passed, and a test of the ledger [read its map too early](tests-that-fail-by-chance.md#a-leap-after-founding) |
| 18 | Nearly quiet, from a fresh clone. The tests' build took 4.9 min, and the release 7.1 | 18.4 min | All 2,816 passed |

The first one's builds ended after 7.8 minutes. It took 28,900 s of CPU, which is 15 minutes of 32 cores with none idle. So no order of jobs can do better there, and further gains must come from less work:

| Jobs | CPU |
|---|--:|
| The three builds | 7,536 s |
| The binary's and the lab's tests | 7,448 s |
| Light scripts | 7,331 s |
| Other Rust tests | 2,999 s |
| Heavy jobs | 1,574 s |
| Outside checks | 1,364 s |
| Lints | 675 s |

The release build alone is 4,000 s. Sharing refund keys too might save 2,000 s, and would make clusters less distinct.

## The disk

The first run had been held back by other work, and hid this. In the second, once the heavy scripts had given up their cores, about 50 clusters ran at once, and each writes 70 MB with hundreds of syncs.
Tasks then waited for the disk 85 to 90% of the time, a sync took 40 to 100 ms in place of 1, and a fifth of the cores' time was idle. The queue saw idle cores and started more.

Three of the four failures were in a set-up: a deposit code of `soak` expired before it was funded, `reopen-is-slow-with-many-shards` left 300 of its 512 shards shut, and the load of `lost-region-crowds-out-the-others`
did not begin in 80 s. That one was tried with slowed syncs. Its load began after 14 to 19 s as it was, 30 s with 30 ms added to each sync, 63 s with 100 ms, and not within 80 s with 160 ms.
In that last case no deposit had been made yet. In one of 20 other tries, made while the disk was saturated, it was the 30,000 deposits that crawled: the lab shrinks its batches to 32 once one takes a second.
The disk was not being measured when the script itself failed, so the cause is likely and not proved.

Now the scripts' and `Testbed`'s clusters keep their files in `/dev/shm`. No such test cuts the power, and a killed process loses no unsynced write, so none of them could tell a missing sync before either.
The queue also counts a saturated disk as busy cores, and that script's wait for its set-up is 400 s.
In memory, 76 scripts and 137 Rust tests that handle files, users or namespaces all passed, with `soak` and `reopen-is-slow-with-many-shards` among them.

## One unit to a crate

A fresh clone cost six to ten minutes more than a warm one. The guess was that something is built twice or for nothing, so the CPU time of every compiler was sampled from `/proc`.
Little was. The time sat in a few crates that await large futures: one test binary took 613 s, and optimizing the two release programs at link time took 1,460 and 1,590 s.

Rust splits a crate into sixteen codegen units, and gives each its own copy of the inline code and destructors that it uses. That these copies are the cost was inferred from the figures below, and not profiled.
Each is one compile of the same source, on a busy machine:

| Units | The privacy tests, CPU | The proxy's crate for release, CPU | Its bitcode |
|--:|--:|--:|--:|
| 16 | 121 s | 123 s | 46 MB |
| 4 | 70 s | | |
| 1 | 43 s | 80 s | 17 MB |

| Option | Result |
|---|---|
| One unit in the tests' build | Kept, in `.ci/run` alone. A unit uses one core, so a rebuild after a small edit would be slower |
| One unit in the release build | Kept. On 32 idle Zen 3 cores its CPU fell from 4,783 to 2,764 s and its wall time rose from 211 to 292 s, in one build each. The program shrank from 110 to 65 MB |
| Clippy's C libraries and macros unoptimized | Kept. It never runs the libraries |
| No release program of the simulator | Kept. No script runs it, and it took 118 s even without LTO |
| Test binaries unoptimized | The privacy tests then took 13 s. Rejected: Cargo has no profile for one target, and these tests run wallets in their own process |
| The lab without LTO | Not tried. Cargo sets that for a whole build, so the libraries would be compiled twice, or scripts would not run the program that ships |
| No examples | They take about 50 s in all, and a check runs one |

The release programs were timed in turn, three times each, without IFMA. The host withheld cores in three of the six runs, so this shows no slowing and proves little.
The provider's CPU for a short call was 1,119 µs, void and 1,510 before, and 1,166, 1,614 and 1,014 after. For a chat it was 2,931, 3,956 and 2,881 before, and 2,286, 3,655 and 2,607 after.

| CPU in a whole run on a busy machine | Before, in `costs.tsv` | Run 16 | Run 17 |
|---|--:|--:|--:|
| The release build | 6,314 s | 3,231 s | 2,766 s |
| The tests' build | 5,127 s | 3,132 s | 2,230 s |
| Clippy | 1,072 s | 640 s | 282 s |

The load differed between these runs, and accounts for part of each difference.

The price is a longer chain. In run 16 each crate's one thread got a third of a core, and the builds took 17 minutes.

## On two cores

Jobs without deadlines get only idle time, and were ended after an hour. On two cores the builds alone take about that long, so clippy and the slowest models would have been ended as hung.
This was found by reading. Their limit now grows as the cores get fewer.

A sample of 34 jobs then ran on two cores, with builds that had been made before. It had three heavy scripts, the script with eight clusters at once, the browser's and x402's checks, two chaos runs, the soak, a flood and a model.
One failed, for [a race of its own](tests-that-fail-by-chance.md#signals-and-clean-ups). The lab's benchmarks, the other floods and `wallet::damage` were not among them, and no whole run has been made on two cores.
