# `wallet run` aborted after its command had ended

**Found** by a whole run of the tests. The control of `run-waits-for-unused-provider` failed with no message, and had passed the run before.
Repeating `wallet run -- true` on a busy machine gave SIGABRT in 25 of 425 runs, and in 26 of 137 with 0.5.0. A script would take its command for failed.

**Cause.** `std::process::exit` runs the C library's destructors while the wallet's other threads go on. A core file showed one of them sealing a request: aws-lc's `RAND_bytes` could not take its lock any more, and called `abort`.
We first guessed at a panic whose message had been lost. It never showed under gdb, or with an empty wallet.

**Fix.** The programs end by `_exit`, after flushing their output. That covers `run`, a death by signal, and the end of `main`, which also leaves tasks running.

**Test.** `run-aborts-as-it-ends` makes 100 runs. **Cost:** none for a call.
