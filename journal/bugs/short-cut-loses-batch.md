# A cut of one second lost a paid batch

Script: `short-cut-loses-paid-batch`, which is its test. A tester, a model, found it in 0.4.0.

**How it showed.** A batch of 300 JSON-RPC calls goes to the backend in three parts. With the wallet's line down for a second, 100 ran and were charged, and no result came.

**Cause.** Before each request to a backend, the gateway asked whether the caller had left, and closed a row that had no link just then. That is right only for a call that has yet to begin.

**Fix.** Once anything has been written to a backend, only a closed row means that the caller has left. That also covers a second try at another server. It costs nothing.
