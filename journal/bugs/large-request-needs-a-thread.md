# A large request aborted a gateway that could start no thread

Script: `no-thread-aborts-nodes`. Suspected by a model that read the code, and then shown by adding one request to that script.

**How it showed.** At its limit of tasks, a gateway ended on one unpaid request of 200 kB.

**Cause.** Large bodies are priced on the blocking threads of the I/O thread's own runtime, and backends' names are looked up there. Tokio panics if it has no such thread and cannot start one.
[The earlier fix](ledger-exits-on-failing-sync.md) had covered only the main runtime.

**Fix.** Each I/O runtime starts one such thread at once, and keeps those that it has. Work then waits for it.

**Test.** The script, since it takes a user with a limit of its own. It failed before the fix.

**Cost.** One idle thread for each I/O thread.
