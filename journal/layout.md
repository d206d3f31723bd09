# The wallet in three crates

The wallet was one crate of 28,000 lines, in which only the planner was free of Tokio and of files. A wallet in
a web page would have had to copy the rules for requests, prices and stored state, and two copies of the rules
for spelling a request would tell their users apart.

| Crate | What it has |
|---|---|
| `wallet-core` | Lanes, delivery, paying once and resuming, with their models. Requests, JSON-RPC ids and cache salts. The rules of consent to prices. Salts and slips. The stored state, its envelope and its migrations |
| `wallet` | The library that programs use: files, locks, clocks, connections and the threads that prove |
| `wallet-proxy` | `serve`, `run` and the other commands |

`tests/wasm` builds the core for WebAssembly. That alone proves little, since `Instant::now` and `File::open`
compile there and fail when they run. So the core's `clippy.toml` also forbids them. The core does draw random
numbers, which a browser supplies.

## What had to change

- A request carried the app that waited for it, and so a proxy's files. The app is now an argument.
- The history and the migrations read the clocks. They are now given a reading of both.
- The library's `Request` wraps the core's. Re-exporting that would have let a program change a body behind its
  cached digest.
- `Proxy`, `Access` and `cli` left the library. The manual never named them. The library cannot re-export them,
  since they depend on it. A feature would have kept the names, and left the proxy free to reach into anything.
  What it needs is now in `hosting`, and in a few methods that are hidden from the documentation.

## Limits

`protocol::limits` owns what wallets, relays and gateways must agree on: 32 MiB of body, 16 KiB and 96 headers of
head, 120 s for a request to arrive and 600 s of a backend's silence. The wallet's 660 s is that plus a minute.
The proxy's limits stay in `quietmeter_wallet::limits`, where the manual has always sent readers.

## Event streams

`meter::events` now cuts events for the gateway's meter, for JSON-RPC replies and for conversations. The gateway's
code is unchanged. The wallet's share was not timed: a test of each byte became `memchr`.

Two readers stay apart, because that parser holds each event until it is whole. `meter::walk` counts units in events
of any size and keeps none of them. The wallet's `TicketFilter` takes out three kinds of comment line, and must delay
nothing else.

## What was left

- The file `wallet`, with the secret and the route, is still read in the library, since a route loads certificates.
  So is the search that mends a bad byte, which uses threads.
- The loops that carry out the core's decisions are async code in the library. A second driver must write its own.
- The small files in `lanes/` each hold one rule and the argument for it, so they were not joined.
