# Streams that other calls pay for

## The problem

A WebSocket's session and the stream of MCP's older transport are opened for a base fee, and settled at once. What they bring is paid for by other calls: instalments, and tools.
Every rule that keeps a paid answer looked at the answer's own ticket, so these streams looked nearly free. That one cause gave three losses and two false words.

| Bug | How it was known |
|---|---|
| [An instalment was charged while its messages were in one process's memory](bugs/dead-gateway-loses-notifications.md) | By reading. A script then lost 2,004 of 2,004 charged logs |
| [A wallet gave such a stream up after 30 s](bugs/stalled-gateway-loses-results.md), where it waits ten minutes for any other paid answer | Once, on a starved cluster. A script then lost a $0.90 result and 1,000 logs |
| [A batch was charged when its server accepted it](bugs/mcp-batch-is-charged-early.md) | It was a stated limit |
| An heir's copy of a running stream said that the stream had ended, or that it ran there | By reading the earlier fix, below |

## At the gateway

One step, `secure`, now comes before every such charge. It waits for the next machine's word, or parks the stream. After that word the stream is parked 5 s later, since a relay takes bytes even if the line behind it is dead.

[The earlier note](bugs/older-tool-result-is-never-parked.md) held that this would write every Realtime session's audio, and that relays must first learn to report in mid-reply. That was wrong.
Every wallet, 1e89b94a's too, already tells its gateway every 15 s how many bytes it has, in the request that keeps the answer. The gateway ignored the number.

| Option | Verdict |
|---|---|
| Park the whole tail | Up to 8 MiB to two disks, as often as every 5 s for a fast subscription. That is 1 GB in the ten minutes for which a record must stay (derived) |
| Relays report in mid-reply | A new message, which released relays would not send |
| Settle only once the wallet has confirmed | A session holds eight instalments, so a subscription could bring 8,000 logs in 15 s at most |
| The wallet confirms when a ticket comes | Nothing would be written at all, but a gateway counts more than one such request in 5 s as waste. It can still be added |
| **Park from the last confirmed byte on** | Chosen. A record has the last 20 s at most while the line is up |

A Realtime instalment usually lasts five minutes, so a session writes one record in that time, and a shorter one none. An MCP session's records shrink from its whole tail to its newest results.

A caller that stands still for 30 s has its session finished and settled, while the rest is in the session's own buffer and not in its row. Breaking its link would let the row take that rest.
But the relay would then drop what it holds, which a busy gateway may no longer have. So the record gets those bytes as a *sequel*, and the link stays.

### A copy of a stream that still runs

Parked rows used to be finished ones, and the first fix for MCP did not change how they answer. While a stream's gateway was merely out of reach, its heir would say:

| To a request | It said | So the wallet |
|---|---|---|
| At the copy's end | `answer_gone` | Gave a living session up |
| Past it | `invalid_request` | Took that for no word at all, and would wait ten minutes for a dead gateway |
| That only keeps the answer | `in_progress`, with the heir's name | Asked the heir from then on |

Such a copy is now *provisional*: it gives the bytes that it has, and otherwise says nothing. It is read from the disk again when it is asked for more, since a later one may have come.
The format is the same, as a broken record with its ticket in its head is always of this kind.

## At the wallet

A wallet waits ten minutes for a gateway that others cannot reach, but learns of a death within 10 s by the call's refund. A stream that was settled first has no refund to come, so it got 30 s.

| Option | Verdict |
|---|---|
| Always wait ten minutes | Every socket of a dead gateway would hang for that long |
| Wait while any call is due on it | So would an MCP client whose tool has been refunded |
| **Wait while something that is charged, or still unsettled, has yet to come** | Chosen. The calls that pay do have refunds, so a death still shows |

For MCP the wallet knows which results have come. For a session it could not know which bytes an instalment had paid for, so the stream now has the event `charged` before each settlement. Released wallets skip it.
`dead-gateway-holds-sessions-up` checks that both still end about 30 s after a death. A guess by time would have held an idle subscription for ten minutes, if its gateway died within a minute of a routine instalment.

## What it costs

- A session pauses for one round trip to its relay at each instalment's settlement, and for up to 7 s if the relay is silent. Neither that nor the records' CPU was measured.
- If a gateway and its relay both die within 5 s of a charge, the app now hears of that loss after ten minutes and not 30 s, as for any other call.
- So it does if a gateway of 1e89b94a dies for good after it has charged an instalment, since that sends no `charged`. One that restarts says at once that the stream has gone.
