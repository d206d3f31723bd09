# How a socket ends

## The problem

Testers found six ways in which an orderly end of a WebSocket lost charged work or gave work away. Each end was its own piece of code, and each ended by dropping something: the proxy its tasks, and the gateway its
buffer. A stopped proxy was charged for 310 notifications and a response, and its app got 9 and none.

## What was decided

A socket is open, finishing or closed. A cause only records itself and a deadline. The loop that ran before runs on, takes no new work, and closes when one set of running work is empty.
The gateway's second loop for the end is gone. Instalments are settled only after the events that they pay for have been sent.

| Question | Options | Taken, and why |
|---|---|---|
| A running response in a drain | Cancel it, as before, or let it end | Let it end, for two minutes. A cancelled one is charged for its whole prompt, and must be asked for again |
| A Realtime event that comes too late | An `error` event, or nothing | Nothing. Audio would get fifty errors a second, and an app that gives up at an error loses the response that is running. The close says that the rest was not taken |
| A JSON-RPC call that comes too late | Serve it, hold it, or refuse it | Refuse it with -32603. A busy socket would otherwise never close, and its app would never hear that a subscription is lost |
| Who knows what is running when the proxy stops | The proxy reads the events, or it asks the gateway to finish | The gateway. Only it knows which notifications it has charged, and the proxy would need a second copy of the rules |
| How it asks | A new route, an empty piece, or a line | A line among the app's messages, which arrives once and in order with no new rule |
| How a stopping gateway gets a lent instalment back | A new kind of letter, or a piece at the last offset | The piece. A gateway of 0.4.0 ignores it, where an unknown letter would break the link |
| The code at the proxy's stop | 1001, as before, or 1012 | 1012. Python's `websockets` counts 1001 as a good end |

The model in `cover.rs` has the recall as a further step, and settles an old instalment once the others cover the session, whatever their age.

## What it costs

A drain can take two minutes longer. An app hears of a lost subscription only after its socket's longest running call. Beside a gateway of 0.4.0, a proxy with a Realtime session takes its whole minute to stop,
and the app gets one `error` event for the line.

## Not tried

No real Realtime server was reachable. A model that transcribes while it listens is sent a commit when the session finishes, on the word of the SDK's types. If an app clears such audio
in place of committing it, nothing reports, and those words are free.
