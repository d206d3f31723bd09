# Knowing which answers have arrived

## The problem

[Settling after delivery](settling-after-delivery.md) left a gateway blind behind its relay. The relay takes a whole chat at once, so an answer that met a silent line looked delivered. A gateway has memory for ten minutes of
all answers only up to about 60 chats a second, and [forgot the rest after 30 s](bugs/busy-gateway-forgets-answer.md). Nor could it tell a killed wallet from a silent one. So it [ran a killed wallet's stream to its end](bugs/killed-wallet-pays-for-whole-stream.md),
and a gateway that was stopping waited for nobody.

## The options

| Option | Verdict |
|---|---|
| The relay reports only callers that answer no ping | The earlier plan. A relay that dies with answers in it reports nothing, and its silence would mean "arrived" |
| The relay holds the request's stream open until the caller has all | nginx between relay and gateway would never pass such a request's end on |
| A sealed receipt from the wallet | 200 µs a call by the earlier count, and released wallets send none |
| **The relay returns a waybill for each reply** | Chosen. Silence keeps the answer, any balancer carries it, and released wallets already answer pings |

A waybill is the row's gateway, token and turn, encrypted under a key that all gateways share. So no gateway keeps a list of them, and any can take a report, also for one that has stopped listening.
Refusals get noise of the same length, or a relay could tell them from paid answers. Each report waits up to 2 s at random, and those that leave together are sorted, so that they show neither a round trip nor a shared connection.

**Settling does not wait for the report.** Once the relay has the last byte, the gateway's death loses nothing, and waiting would put up to 2 s into every refund. Reports only decide which rows stay.
A false "arrived", as from a proxy in front of the relay, leaves a row as it was treated before.

## A close is not silence

A killed process's kernel closes its connections, and a dead line closes nothing. A model's stream is stopped 30 s after such a close, and only if that lowers its charge. Any other call runs on, since a stop would only lose its answer.
A tunnel or balancer that dies also closes, with the very same packets. If no way is back within 30 s its user gets the stream up to the stop, and pays for that much.
No rule can serve both (`broken-line-stops-models-stream`). At 30 s the backend is either stopped, and the rest never exists, or runs on. Then the killed wallet pays for it, or else anyone can have a long stream made for the price of 30 s.

HTTP/1.1 has no pings, and a relay at first reported 15 s without a sign as a close, so that idle connections would hold no gateway up. A model showed that this lost a Node.js program's answer
at a gateway that was stopping. It now counts as silence.

## A gateway that nobody can reach

An event stream at one price was settled first, because settling it last made a wallet wait without end for a gateway that reached only the store. That gateway can see its own state: its links to all others have fallen silent,
and no request has come since, where relays ask ten times a second. After 30 s of that it gives its running calls up for nothing. No caller can bring this about, which is why a caller's mere silence cannot be refunded in the same way.

## An error within two minutes cannot be had too

Take a wallet whose only relay freezes during a call. Until the relay thaws, one that thaws after five minutes and one that never does look the same to wallet and gateway. So at two minutes there are three choices.

| Choice | What it breaks |
|---|---|
| Fail the call, and keep the charge | One ordinary fault leaves an answer lost and charged |
| Fail it, and refund it | Anyone can run a relay, or call directly, take the whole answer and then keep quiet. All work would be free |
| **Wait** | The error takes ten minutes |

The wait is as long as a backend may be silent, and the vendors' SDKs wait as long. An app that prefers the first choice has it by its own time limit, and a second relay ends the wait within seconds.
Failing early and keeping the answer for the app's repeat was weighed and not built: an app that does not repeat has then made the first choice without asking for it. It [has been built since](collecting.md).

## What it costs

- A ping to the wallet for each sealed reply, 96 bytes more in its head, and up to four small requests a second from each relay. Speed was not measured.
- A gateway that stops must [leave its unreported rows to another](bugs/gateway-waits-for-reports.md). At first it waited for them.
- An event stream at one price holds its reserve for up to ten minutes.
- A wallet that calls directly through nginx looks up the refund of each reply that is no model's stream.
- The links between gateways have version 2. A gateway of 0.4.0 writes no waybills, so it is sent no reports.

## What is left

[The list](../docs/spec/calls.md#what-is-still-lost) has it. A ticket in a reply's head is a signed charge that precedes the body, so nothing can mend that for a caller who needs it there.
