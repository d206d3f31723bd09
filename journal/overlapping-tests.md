# Running the tests side by side

## The problem

CI took 18 minutes on 32 cores. `cargo test` finishes one binary before it starts the next. There were 83, and most hold a few tests that start a cluster
and then wait on its timers. The lints, the build and the outside checks also took turns.

## Options

| Option | Verdict |
|---|---|
| Run several binaries at once | Each takes a thread for every core, so a test could meet several times the load that it was written for |
| Our own scheduler, which counts each binary's running tests | Keeps a binary's shared keys, but is a hundred lines of plumbing |
| Shorter timers in the tests | Weakens them |
| **cargo-nextest** | Chosen. One test for each core across all binaries, which is the most that any test met before. Tests that make load count as four |

Outside checks run beside it on a quarter of the cores, and afterwards on a machine with fewer than eight. The two tests of aged wallets still run alone.

## The one run

It shared its 32 cores with other builds and tests, at a load of 120 to 400, so these are upper bounds.

| Part | Time |
|---|---|
| The workspace's crates, with the lints beside them | 274 s |
| 931 tests, with nine outside checks beside them | 375 s. The tests add up to 5,815 s, and the longest took 97 s |
| Doc tests, and the aged wallets | 134 s |

The last minute had only three searches in it, which had started late. They now start early. Two fault tests failed in this run, and were
handed on as they were: a chaos run that never reached the case that it counts, and a relay that shed an honest call during a flood.
