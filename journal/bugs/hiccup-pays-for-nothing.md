# The wallet gave calls up by the clock

Seven bugs with one cause, all found by models that tested 0.3.0.

| Bug | Found by | How it showed |
|---|---|---|
| `hiccup-pays-for-nothing` | Testing of the connectors | After a stall of 3 s, most new calls ran, were charged, and ended in a 502 |
| `busy-line-drops-answers` | The same | At 500 kbit/s, 20 of 32 paid answers were dropped while bytes poured in |
| `slow-upload-given-up` | The same | Four photos on a 1 Mbit/s uplink were begun again and again, and all failed |
| `shared-uplink-loses-calls` | The record of requests | The same for ten requests of 560 kB at 2 Mbit/s |
| `silent-relay-hangs-calls` | The first independent check | A call through a frozen relay waited for ever |
| `frozen-relay-hangs-answer` | A reading of the code | A stream did so for 11 minutes |
| `paid-first-answer-hangs` | Testing of the connectors | So did an answer whose ticket came in its head, when its gateway froze |

## Cause

After a fixed time the wallet looked its spend up, and acted on the store's word alone. `not_spent` ended the offer, though a look-up needs no
proof verified and so overtakes a spend that the same stall held. "Settled" ended the answer 5 s later, though its turn on the line could be 15 s
away. A look-up that failed ended nothing. The first four bugs want a longer timer and the last three a shorter one, so no timer mends them.

## Fix

`net/pulse.rs` watches each socket below TLS, and `pay/watch.rs` decides from that, for offers and answers alike.
[The manual](../../docs/spec/wallet.md#delivering-a-call) has the rules. The less obvious parts:

- An overdue offer stays open beside the next. If the second hears `in_progress` or `already_spent`, the first may be the winner, so nothing is
  saved or reported until the first has ended.
- h2 buffers a whole body, and Linux takes megabytes more, so "written" shows nothing. With `TCP_NOTSENT_LOWAT` at 32 KiB, a write that had to wait and
  then went through means that the other end has acknowledged bytes.
- A pong is bytes too, and must not pass for a backlog. Reads of under 400 bytes count as life, and not as movement.
- A probe that is refused at once counts as life, since a gateway that is being stopped closes its port and finishes its calls. TCP keep-alive
  covers the case in which that error comes from a network that is gone.
- Waits are counted in eight sleeps, and not against a deadline. Otherwise a wallet that was suspended would wake up and find every connection dead.

The wait of one second for each 50 kB stays, but only delays the second offer: a proxy on the same machine can swallow an upload whole.

## Tests

`slow_lines.rs` in the wallet's cluster tests, over a line that can be slow or stall.

## Cost

A line that is silent for over 30 s now loses the answers under way, which a longer stall used to survive by chance. A relay that takes spends,
drops them and answers everything else holds a call for 150 s in place of 40. A direct call that is quiet sends one small request every 10 s.
The limit on unsent bytes means more and smaller writes for a large upload.
