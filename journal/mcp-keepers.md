# Keeping an MCP call's claim beside its reply

## The problem

A call was settled when its reply ended. Two bugs showed that to be the wrong moment for MCP. On the older transport it is [too early](bugs/dead-listener-loses-tool-result.md), since the result comes later by another stream.
At a rotation it is [too late](bugs/rotation-loses-sampling-result.md), since the tool waits for a wallet that waits for the tool.

## What was decided

Once the request has been sent, the claim goes to a keeper in the same task. The reply takes the usual code, whose settling now only tells the keeper the charge. A second way through the reply's code for MCP would have repeated every rule for errors, limits and memory.

| Question | Options | Taken, and why |
|---|---|---|
| Who says that a result was lost | The wallet, or the stream's gateway | The gateway. A wallet would say so of every result |
| How the stream is found | Ask all gateways, tag the endpoint's URL, or a header | The header. If nobody answers a question to all, the call must be charged, or a respelled query would be free. A gateway of 0.4.0 would pass a tag on to the server |
| Which header | A new one, or an `Mcp-Param-*` | The second. Every MCP route lists it already, so old and new programs agree on the digest |
| A false address | | The stream compares the call's query with its endpoint's. If it does not confirm, the call is charged as before. If it is out of reach, nothing runs |
| A tool that outlasts a switch | Let the old generation pay on, cross the free money first, refund the tool, or charge it | Charge it. An ended generation may be a thief's, a gate is used once, and a planned switch would be a known moment for free tools |
| Only tools that have asked something? | | All. A server may ask on the session's own stream, which the call's gateway does not see |
| How the wallet gets that ticket | Look it up, or a comment | The comment, which wallets of 0.4.0 read in both schemes. A ticket that is looked up before the reply's head could make a later failure look like a call that never ran |

A reply that has not begun has no place for a comment. So the keeper begins an event stream, which an MCP client must take as well as JSON, and the server's JSON becomes its one event.

## What it costs

A tool that is charged at a switch stays charged if its server or gateway fails afterwards.

The same goes for one that its wallet [releases](bugs/tool-locks-money-for-its-answer.md). A reply that becomes a stream loses its server's status and headers.
Testers, models, also found that [a session's id was lost](bugs/rotation-drops-mcp-sessions-id.md) so, and that [a reset made tools free](bugs/reset-link-makes-tools-free.md).

## The model

`sockets/awaited/model.rs` in the gateway runs both gateways' production rules through all 161,051 orders of five events out of eleven. A call must be settled by the first thing that became of its result, be free only after a kill or an outage,
and be settled as soon as its deadline has passed, which a switch is. It has one call, and leaves out the forms of a reply.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **T7 Await.** One request is charged, and another carries the result.
- **T8 Switch.** Its tool may be waiting for a call that an earlier wallet, or one that leaves Groth16, can pay for only after it has crossed.
