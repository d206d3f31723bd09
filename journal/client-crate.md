# Transport has a crate of its own

**The problem.** The wallet was 44,000 lines in two crates. Work on waits changes how a request travels, and every such change had the whole `Wallet` in reach:
its files, its lanes and its prices. Nothing showed which of them the transport relied on.

**What it relied on** turned out to be little. Delivery asks four things of the money (`Spender`). Resuming asks five (`Payment`), and has one note saved (`Cloakroom`). Connections follow a stored route (`StoredRoute`).

| Option | Outcome |
|---|---|
| One `client` crate that depends on `wallet-core` | Rejected. The move is trivial, but it could still name every purse, and each change to those would rebuild it |
| One `client` crate that `wallet-core` depends on | Rejected. The rules of prices read a `Request`, so the pure crate would depend on Tokio and TLS, and lose the lint that keeps clocks out |
| `client-core` and `client`, as with the store and the ledger | Chosen |

The client has its own small `Error`, which the wallet turns into the public one, so no message changed. The clock and the timers moved too, and with them the part of the WebAssembly
runtime that runs tasks. The store's transactions stayed. In WebAssembly a large request is now sealed at once, where it used to wait for a transaction that it did not need.

What decides between tickets stayed with the money: `Call`, and paying once. The client reports how a spend ended, and checks no refund ticket.

A call makes one more allocation, for its `Payment`. That was not timed.
