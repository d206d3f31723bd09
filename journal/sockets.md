# Paying for a WebSocket by instalments

## The problem

OpenAI's Realtime API and `eth_subscribe` got 426. A session has no cost that is known beforehand, its messages go both ways, and the sealed path carries only a request and its reply.

| Option | Against |
|---|---|
| One large reserve | It locks the money, and a crash makes the whole hour free |
| Raise the reserve as the session goes | The store would keep a link between the raises |
| A sealed stream in both directions | Browsers have no full-duplex `fetch`, and relays and resuming would need a second format |
| **Ordinary calls: one opening, instalments, and unpaid pieces of the app's messages** | A piece waits for the one before it |

## Where an instalment is claimed

The design sent each instalment on to the session's gateway, to be claimed there. That needs a way to forward a whole request, and it takes the spend away from its sector.
Here the gateway that gets an instalment claims it as it would any call, and lends it over the link that gateways already have for resumed answers. The answer to that one question is the charge.
So the wallet, the relay and the store need no change, and it works under any scheme of proofs. The price is that a session depends on two gateways. Losing the lender costs the provider that instalment, and the session goes on.

- A caller cannot take an instalment back by hanging up, since the session may have begun work on it.
- An instalment for a session that has ended is claimed and settled at zero. A refusal would leave the wallet a spend to cancel.
- The gateway asks again every 5 s, since an instalment's gateway can die before it has lent it. The wallet does not pay again while its last offer is under way.
- A caller that reads nothing for 30 s has left. With the usual ten minutes, it could have held the session's books still.

## The model

`cover.rs` has the instalments, with no clock. Its test tries every order of ten steps: lend, ask for a response, have the server begin one by itself, finish one cheaply or at its worst, age, and lose a lender.
No instalment is settled twice or for more than its worth, and all work is paid for unless a gateway has crashed. With no spare for the response that voice detection begins unasked, it finds unpaid work.

The model lets the server begin one such response for each message. Reading the code afterwards showed that one long piece of audio could begin many, in the 30 s for which a session waits for money.
So a session also ends once more than one response at its worst has gone uncovered.

## What else was decided

- A `response.create` counts as running from when it is sent, or a burst would all pass on the cover for one. The gateway gives it an id of its own, since with the app's id another event's error could release it.
- The design charged a transcription at its own model's rates. The wallet cannot consent to a model that is named in mid-session, so the session's rates apply.
- The design ended sessions at a switch of generations. Each instalment is settled under its own, so nothing needs that.
- It gave a wallet 10 s for an instalment. One that must first split its money on a busy machine can need more, so it has 30.

## What was run

The tests kill the relay, each gateway and the backend in mid-session. Beside them, one session was left silent for 335 s while twelve others talked on the same wallet. Its first instalment was replaced and settled at five minutes,
every response was charged exactly, and the seconds came to 351. Gateways that were told to stop closed a session with 1012.

Medians in milliseconds, with a debug build on a heavily overloaded machine, a stand-in that answers at once, and the two ways in turn for calls:

| | Direct | Through wallet, relay and gateway |
|---|---:|---:|
| Opening a session, and its first turn | 17 | 440 |
| A later turn | 1.8 | 5.8 |
| A turn with 300 kB of audio | 12 | 82 |
| For comparison, a response with tags in its ids | 4.2 | 22 |
| An MCP tool | 3.1 | 36 |
| A batch of 1,000 calls, in ten parts | 20 | 169 |

The opening is the worst gap. It takes two proofs in a row, since the first instalment needs the session's address. If the wallet drew the address, both could be proved at once.

## Not tried

No real Realtime server was reachable. The stand-in follows the types of OpenAI's SDK.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **T1 Open.** It is then sealed and resumed like any other call.
- **T3 Lend.** A spend may reach any gateway, and only its claim's winner can charge it.
- **T5 Finish.** The cost of work is known only from its report, and what is charged must arrive.
- **T6 Crash.** Only the session's gateway knows what was used, and only the instalment's can charge it.
