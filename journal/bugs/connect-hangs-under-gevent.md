# `connect()` hung under gevent

`connect-hangs-under-gevent` was found by a tester of 0.5.0, which was a model.

**How it showed.** In a program that gevent had patched, the first `connect()` never returned.

**Cause.** It starts the proxy under a lock, which its own fork hook takes too. The standard `subprocess` runs no such hooks, and gevent's does.

**Fix.** The lock is reentrant. Starting the proxy outside it would let a fork copy half of a start.

**Test.** The script, in which a `preexec_fn` runs the hooks, so that it needs no gevent.

**Cost.** None.
