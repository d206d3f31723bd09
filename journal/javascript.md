# The wallet in JavaScript

Nobody could pay without a proxy on Linux or macOS. The aim was one npm package for browsers and Node.js, with no rule written twice, under 1.5 MB compressed,
that adds at most 50 ms to a warm call. It [meets that wait](#the-waits), and meets the size only with Brotli.

## One driver or two

`wallet-core` already built for WebAssembly, so the first idea was a thin second driver over it. Reading the native driver ended that idea. Its 14,000 lines are not plumbing.
They decide which relay comes next, which root a spend names, when heads are fetched, what a refusal means, when a spend may leave, and how a copy is noticed.
Most of those are privacy rules, and a second driver that differed in any of them would mark its users.

| Option | New Rust | Rules twice | Size | Later features |
|---|---|---|---|---|
| A second driver, after moving the remaining decisions into the core | Guessed at 3,000 lines, and as many moved | Whatever was missed | Smaller; not built | Each is written again |
| **The same driver, behind a seam** | About 1,500 lines | None | 4.6 MB, or 1.3 with Brotli | Recovery and homes arrived with no change here |

The seam is `wallet/src/platform` (clocks, timers, files, threads) and `net/{sockets,fetch}`. Elsewhere almost only `use` lines changed. The proxy's handling of an app's request, with
its refusals and its guard against repeats, moved to `wallet/src/desk`. The first build that compiled paid for a streamed call.

## Tokio without a thread to block

Tokio's scheduler builds for WebAssembly, and its timers and parking do not. Replacing `spawn` would have meant replacing `JoinHandle`, `JoinSet` and `TaskTracker` too.
So the real scheduler stays. After each event from JavaScript it runs until `on_thread_park` says that it is idle. Sleeps are a sorted table behind one `setTimeout`.

## Files over IndexedDB

The wallet reads and writes files synchronously under a lock. IndexedDB and Web Locks are asynchronous.

| Option | Why not |
|---|---|
| Each tab is a device with its own storage | Tabs would show different histories, each have a daily cap, and close each other's purses, which links calls |
| One leader tab | It can freeze |
| The origin's private file system | Opening a file is still asynchronous, and a handle excludes other tabs |
| WASI, with the real `std::fs` | The same problem, behind a larger interface |
| **A copy in memory, and transactions** | Chosen |

All of the wallet's writes were already inside `spawn_blocking`. Here that queues the work, and JavaScript takes the lock, brings in other tabs' changes, runs the work and commits.
No task runs until the commit is over, so a spend cannot leave before it is durable, and a failed commit is a crash. Holding back only requests would let streams go on during
a sync, but every later effect would then need the same care.

Node.js 20 has no file locks. A file with a process id fails in containers, where the id repeats. Abstract sockets are not shared between containers that share a volume.
So each process listens on a socket in the directory, which limits the length of its path.

## Proofs

A spend takes milliseconds, and is made in the wallet's own worker. A tree proof takes over 2 s, about every 30 s, and would stall every stream, so it goes to another worker.
The first call after a deposit needs two. A second prover took that wait from 5.0 s to 3.4 s, in one run of each.

Checking a key took 62 and 71 s in one worker, where 30 had been guessed. Its three parts now go to both provers. The only run since was on a starved machine, and took 162 s, so the gain is not known.

## The waits

These are from `tests/outside/package/run measure.js` on 32 idle cores, on loopback, with release servers and a backend that answers at once. Its scene that checks the key was left out.
The first row has the ranges of three runs, and the others are from one.

| | Node.js 20 | Chromium 156 |
|---|---|---|
| A warm call, to its head: median; p99 of 300 | 23 to 25; 34 to 41 ms | 26 to 29; 38 to 43 ms |
| When two tabs take turns: median; p99 of 100 | 33; 54 ms | 40; 58 ms |
| 100 calls at once | 1.9 to 2.5 s | 1.5 to 2.1 s |
| A stream of 4,000 events | 93 to 123 ms | 82 to 100 ms |
| 4 MB there and back | 361 to 405 ms | 586 to 653 ms |
| From `open` to a first answer. A new root adds a tree proof | 0.6 s | 0.7 to 0.8 s |
| From a deposit to its first answer | 3.9 s | 3.5 s |
| `create` with `checkedKeys` | 0.6 s | 0.6 s |

## Where a warm call's time goes

All times here are from an overloaded machine, so only their shares mean much. In a profile of 200 calls in Node.js, the wallet's worker was busy for 79 ms of each.
The spend's proof took 28 of those, syncs 11, a rename 5, and sealing, reading the refund ticket and messages between threads 4 each.
The rename replaced a file that needs no sync, and that is now written in place.

Two tabs that took turns waited 116 ms a call, against 21 for one. The likely cause was that each parsed all of the state's steps whenever the other had added one, as native processes did too.
Both now read only the new steps. On an idle machine they wait 33 ms, against 24 for one.

On the overloaded machine Chromium seemed to miss the goal, with a median of 81 ms. The next step is to draft the next spend ahead, which would take
about two thirds of the proof off the call's path.

## Faults

Beside the tests, one run killed 40 processes at random moments, four at a time on one directory, against a cluster with homes turned on. The backend ran 58 calls, the history had 58, and the books were exact,
also for a copy of the directory. Another opened a wallet at a provider without notes, which was refused a deposit code, and then paid once that provider had changed to notes.

## Size

| Change | gzip -9, bytes |
|---|---|
| `opt-level = "s"`, with the circuit at 3 | 2,045,587 |
| `"z"`, and 3 only for arithmetic | 1,784,456 |
| `wasm-opt -Oz`, on 1,792,154. It takes 84 s, and was dropped | 1,794,239 |
| No prover of the first scheme, and no setups or verifiers, which one trait's table had kept alive | 1,666,450 |

The package of 0.4.0 has 4,748,334 bytes, or 1,788,229 with gzip and 1,337,895 with Brotli.
So the goal holds with Brotli and not with gzip. No part is large now. The largest are the copies of `BTreeMap` and of sorting, at 530 kB before compression.

## A reload in mid-call

At first the rest of a paid answer was lost. Three cures were weighed. A stop that is sealed ahead and sent as the page closes saves money and not the answer.
A token in the spend's record would let a repeated request resume, but puts the key to an answer on disk. A bookmark leaves that choice to the app, and needs no new stored form.
Each heir begins 65,536 turns later, so it always outbids the process that has gone.
