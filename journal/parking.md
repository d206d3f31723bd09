# Parking answers on disks

## The problem

[Settling after delivery](settling-after-delivery.md) and [waybills](waybills.md) left ten listed ways to lose a paid answer. Most had one cause: the only copy was in one process's memory, for as long as that had room.

- A gateway died while its caller had no link.
- nginx returns no waybills, so a busy gateway took its answers for delivered, and forgot them after 30 s.
- In HTTP/1.1 a call was settled once the gateway's own kernel had its last byte. [A power cut](bugs/power-cut-charges-answer-in-kernel.md) half a second into 60 kB on a line of 256 kbit/s lost it, and charged $2.

The aim is that **a charged answer is confirmed, parked, or left under 5 s ago.**

## When to write

| Option | Verdict |
|---|---|
| Every answer | A sync before each ticket, and 40 MB a second at each gateway of the target (derived: 5,200 calls, 4 KiB, twice) for answers of which nearly all arrive |
| When memory runs short | It does nothing for a crash |
| **Before settling without the next machine's word, and 5 s after an end that nobody confirms** | Chosen. A confirmed call writes nothing. Reports take up to 2 s |

A row may so be written twice. The first copy has no ticket, so its reader looks that up. A park that fails or takes over 2 s does not hold the settlement up, since a call that is never settled is free.

## The files

| Option | Verdict |
|---|---|
| A file for each answer | No index, but a sync for each, and each has a time of its own |
| The store | It keeps for a lifetime and on three disks what is needed for a day |
| **Segments that are only appended to** | Chosen. One sync serves all that wait, and a segment is deleted whole. The index has 16 bytes for each record, and is rebuilt at a start |

The index keeps every copy of a name. My first plan kept the newest, and a power cut that tore the second copy would then have hidden a sound first one.

A record is sealed with AES-256-GCM under a key from its token and a random salt, and named by another hash of the token. The salt is there because a row is written twice and a caller chooses its token.
It is compressed and then padded to a power of two from 4 KiB, so nearly every chat has one size. Waybills had the token under a key that every gateway's disk has. With a relay's recording that would have opened a day's answers, so they now have the name.

A model that wrote none of it read the record, the spill and the early end of a body, and had no objection. It asked whether a spilled block whose write failed can be sealed again under its number. It cannot: a failure ends that spill's writes.

## The heir

[Finding an answer by its name](finding-parked-answers.md) has since replaced this, and bequests.

A gateway that stops already [left rows to another](bugs/gateway-waits-for-reports.md), in the clear and in memory, and each heir told all gateways to ask it. With parking every gateway is always an heir, and one death would send each
resume to all 48. So a hash of the two names ranks a gateway's heirs. It uses the first that is up, and a search asks the first three. The heir gets the sealed record, 4 KiB and not a chat's 80 kB, and cannot read it.

Bequests stay. They carry an answer through one replaced machine after another, and 1e89b94a sends them during a roll.

## Who may say that an answer has arrived

A proxy's next request or close shows only that the proxy has the answer. The design had direct wallets return waybills. That is a new connection for each call, or else it links two calls, and released wallets would send none.
But they all send `Connection: te`, which a proxy must drop. So only a connection with that header confirms, and all else is parked. A direct call through a balancer is therefore always written.
A proxy that passes the header on against the standard makes its answers look confirmed, and they are kept as before: in memory, while there is room.

The kernel is asked what its peer has acknowledged, from every 1 ms to every 16. A peer may put a lone acknowledgement off for 40 ms, and a ticket in HTTP/1.1 is then that much later. The answer is not.

- Taking "all sent" for enough fails on a line that drops packets, which is when it matters.
- A stray `0` of the next chunk's size would provoke the acknowledgement at once. But Python's `http.client` takes a `0` and a close for the end of a whole reply.

## A sealed body's end

A body with no length showed its end only with its ticket, one round trip to the store later. Binary HTTP already has a mark between content and trailers, so that is now sent early in a chunk of its own. Released wallets read the same bytes as before.

The design also had a mark for a broken body. Released wallets would take any such end for a whole one. So a broken answer ends its *outer* reply in good order and has no last chunk, as `quietmeter relay` already made it look.

## What it costs a call

- A confirmed call pays for a few hashes of its token and one place in a queue. After 120 such calls, direct and relayed, the gateways' disks were empty.
- The median wait for a short job and its ticket went from 19.7 to 24.5 ms for a direct wallet, and from 24.0 to 25.7 ms through a relay. That is one run of 60 calls each on loopback, on an overloaded machine. A connection's first acknowledgements are prompt.
- A call that is never confirmed writes at least 4 KiB to each of two disks, and sends as much to the heir. The CPU for that was not measured.
- A sealed body with no length has 18 bytes more.

## What was not built

- The recorder in `tests/bugs/promises` still excuses a gateway's death while its caller had no link, and does not repeat a call that was put off.
- A reply whose ticket goes in its head is parked 5 s after its end like any other, and not before its charge. That would be a sync on the path of every such call.
- A running answer is not parked. If its gateway dies it is free, unless it was settled early.
- Rows keep their flags, and two gateways' messages about sessions keep their forms, which 1e89b94a must read during a roll.
