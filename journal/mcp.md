# MCP as a kind of route

## The problem

MCP is JSON-RPC, so it could be sold on a `json-rpc` route. With the official SDKs that needed five listed headers, four `--allow-header` options and one server for all sessions. Every tool had one price,
and a result that came on any stream but its own request's never reached the app.

## What was decided

| Question | Options | Taken, and why |
|---|---|---|
| A new kind of quote? | Its own variant everywhere, or only in the price table | Only there. A request is quoted as JSON-RPC, so ids, consent to prices and repeats are written once |
| Send the session's header unasked? | Keep `--allow-header`, or send it | Send it, and say so. A client cannot use such a server otherwise, and only an MCP client has the header. `Last-Event-ID` goes only beside it, since any browser's event source sends that one |
| `Mcp-Name` differs from the body | Refuse, or overwrite | Overwrite. The header has a second spelling in base64, which a comparison would have to decode just as the server does |
| A tool that asks its client | Charge each round, or the last | The last. The protocol without sessions makes the call again with the answer, and the same tool with a session is called once |
| A stream that ends in good order with no result | Charge, or not | Charge. A server does that to answer by `GET`, and a client could otherwise cancel at the last moment |
| The stream that only listens | Settle at its end, as any reply | Settle at its head. Otherwise each idle client holds a lane, and a stopping gateway waits ten minutes for it |
| Repeats after a lost answer | Refuse each once | Only those with a price. A client that begins a session anew repeats `initialize` and `tools/list` word for word |

## Results that come on another stream

[Marks](mcp-marks.md) later took the place of most of this, and of the rule for `Last-Event-ID`.
The wallet sends each call under a random id, and must put the app's back. A `GET` has no calls of its own, so it looks among the wallet's recent ones.
Looking among all of them was simpler, since the random ids are unique. But a server could then answer one session's call on another's stream, and see from what happens whether one wallet has both.
So a stream sees only its own session's calls. In the older transport the session is the query of the first event's URL.

## What reading the SDKs showed

- Python's server encrypts `requestState` under a key that each process draws. So even the protocol without sessions needs its server again, and that field gets a [tag](affinity.md).
- Its client copies marked arguments into `Mcp-Param-*` headers, and the server refuses a call without them. That is the one pattern that a route's list of headers can have.
- It shows an HTTP error's message only if the body is JSON-RPC, so the proxy's refusals are written that way on these routes. Otherwise "out of credit" read "Server returned an error response".
- The protocol without sessions repeats the app's name and version in every message.

## Not built

`tools/list` is passed on as it is, with any tools that have no price. A tool cannot be sold by the unit.
