# Knowing an MCP call again without remembering it

## The problem

The wallet hides an app's JSON-RPC ids, and must put them back in a result that comes on another stream. It kept the newest 4,096 calls in memory. A busy or restarted proxy so lost paid results.

| Option | Against |
|---|---|
| Push out only calls that have been answered | A restart still loses them, and so does a page's reload |
| Keep open calls on disk | A write for each call, and a record of sessions in the wallet |
| Encrypt the id under a key from the wallet's secret and the session's name | **The server chooses that name.** If it gave every client the same, each wallet's first call would have the same id for ever |
| **The same, with a random mark behind the name that the app keeps** | The app sees a longer name than the server gave |

The third was the first plan. The app repeats its session's name in every request, so it can hold the wallet's randomness, and the wallet takes that off before sending.

## The ids

Servers have been getting numbers of ten digits, which any of them can hold. So an id below 2²⁰ goes through a Feistel network of 30 bits, and stays such a number. Any other id is sent as an encrypted string, which MCP requires
a server to take. The server so learns that a client does not count from 0, and whether its progress token is its id. Its `capabilities` already say more than that.

## With no session

There is no name to mark, and a key for each request would make strings of some clients' ids, in calls that are otherwise alike. So ids stay random, and the id of each *event* gets a mark that holds the request's calls.
The mark also answers when `Last-Event-ID` may be sent with no session: only if this wallet gave it out, on a call's stream. A browser's event source never has one.

## The older transport

Its stream is its session, so a restart ends both and memory is enough. The stream keeps the calls that it awaits, and nothing pushes them out.

Only the wallet knows those calls, since any gateway may have charged them. So a gateway that stops sends a comment, and the wallet ends the stream after its last result. Keeping the stream for the whole drain was simpler,
but every idle client would hold the gateway for ten minutes, and a tool that began in the last second would still be lost.

## What it costs

A wallet of 0.4.0 ignores that comment, so its client of the older transport holds a stopping gateway for ten minutes. A session cannot move from a new wallet to one of 0.4.0, or to another wallet: it gets 404, and its client begins anew.
With no session, a task's progress and a cancellation still depend on the newest 4,096 MCP calls.
