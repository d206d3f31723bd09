# Handing an answer over before its ticket

## The problem

With six regions 25 to 225 ms apart, a call by the nearest relay waited 191 ms longer than a direct one, and a stream's first byte only 97 ms. The difference is a second round trip to a far
majority: settlement. The gateway already sent a whole body before its ticket. But the proxy held it, to put `quietmeter-cost` in the head, and a stream's last event came after the ticket's comment.

## What was built

The wallet has to know that a body has ended while its reply is still open.

| Reply | How its end shows |
|---|---|
| Whole, or of a length that the backend gave | `Quietmeter-Length` |
| A model's stream | The comment `: quietmeter-rest N`, before the last event |

The proxy then ends the app's reply, and a task reads the ticket. Paying once needed no new rule: an app leaves the roll when its reply has left (U2), whether or not its spend is decided.

## Options

| Option | Why not |
|---|---|
| End the reply with no ticket, and fetch that | A second sealed request for every call, which costs the gateway about as much as the first |
| A mark after the last event | SDKs hang up at `[DONE]`. A mark that comes a packet later makes that look like a stop, which sends a request and loses the token counts. It also needs the last event to end its line |
| The ticket last for every caller | An SDK that pays directly stops at `[DONE]`, and would never see it. So the wallet asks, with `Quietmeter-Ticket: last` |
| Wait for the backend's end before the last event, to know N | Some backends linger for a second. The gateway waits for that end or for the ticket, whichever comes first, so no stream is slower than before |
| Give the cost header whenever the ticket happens to be there | An app would work in testing and fail far from the store |
| Work the cost out at the gateway, ahead of the store | A sweep can overrule it, and the balance would still be unknown |

`history` straight after a call would have lacked it. The proxy shares a file lock while it has such tickets to save, and `history` and `balance` wait up to 2 s for it.

## A mistake on the way

The first version took the length from the backend's reply after its first piece had been read. That field counts down. So a 400,018-byte answer ended cleanly after 384,882, which
a test of slow lines caught by comparing the echo.

## What still waits for the store

- The end, but no byte, of a reply that has no length and is no model's stream.
- The first byte of a long reply at a fixed price, whose ticket is in its head so that a slow download holds no lane.
