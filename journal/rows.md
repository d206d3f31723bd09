# Keeping an answer past its connection

## The problem

A paid answer lasted only as long as its connection. When a relay was killed, 0 of 8 streams arrived whole, and packet loss did the same. The caller had paid, and could only pay again.
[Answers that resume](../docs/spec/calls.md#answers-that-resume) has the rules that came of this. This page is about the gateway's side.

## Who writes to the caller

| Option | |
|---|---|
| The call writes only to its row, and a second task always sends from there | One path. But each piece would be encoded, decoded and handed between two tasks, for the sake of the rare call that resumes |
| A resume hands its connection to the call's task | Connections are of several types, live on other threads, and may be at another gateway |
| **The first connection is written to as before, and the row keeps a copy** | Chosen. `Resumable` wraps any caller, as the seal does, so metering and settling do not know of rows. Only a resume reads the tail |

A resume at the row's own gateway goes through the same messages as one from another, over a link with no socket. That costs a task and a channel for a rare request, and leaves one path to test.

## The tail

Sealed bytes cannot be sent again under a new seal, and would take 18 GB at 5,200 chats a second. Plain events would take about 14.

The plan was to keep each event as its difference from the one before. That needs the last event kept apart, and rewritten each time. So an event is compared with one that stands whole in the same block, which also lets a block be dropped by itself.
A common start and end is not enough, since a running count comes long after the token. Where two events differ they are inside a value of JSON, so the comparison goes on from the next quote in each. A general compressor was not tried: its state for each stream is larger than the tail.

| 310 events | Plain | Kept, with its blocks' slack |
|---|--:|--:|
| Chat | 69,901 | 4,192 |
| With running counts | 93,041 | 16,576 |

A model on paper had said 4 to 10 kB. Blocks never grow, since the allocator would keep a copy that nobody wipes.

## Finding the row

| Option | |
|---|---|
| Send the resume by the spend's sector | A sector finds another gateway in each region, after a failover, and during a drain |
| A port for links | A new setting for each gateway, and a new rule in each firewall |
| Dial the public port when needed | A draining gateway has closed it, and must, or a balancer would not fail over. A cold link also takes five round trips |
| **Links that are kept, begun on the public port, on which either end may ask** | Chosen. They need no setting and no new certificate, outlast the listener, and show a closed firewall before they are needed. A new gateway dials the old ones, whose bundles can wait |

The dialler knocks in plain text and waits for one byte, so the listener has read nothing of the TLS that follows. A port with TLS costs one more system call for each connection, to look at the first byte.

A drain now lasts 20 s beyond the last answer. A row's full 30 s overran the 30 s that many supervisors allow. 15 s would cover a wallet's 11 s to notice a break, but would end just before a slow line's sign of life, which comes every 15 s. The wait would have slowed the stop of every whole cluster, and kept a lone gateway charging for calls that nobody could stop. So gateways tell each other that they drain, and one that no caller could reach does not wait.

## Memory

The plan gave tails 2 GiB of their own. But `memory` is a promise about the whole process, by which operators set a container's limit. So rows take an eighth of it, and half of what callers leave unused. They give way to callers, and never the other way round. At 5,200 chats a second a gateway will need 4 to 12 GiB to keep every tail whole.

### Rows that went early

Giving way lost paid answers. At 5,000 chats a second a delivered row went after 5 s, and a wallet waits 10 s before it asks about a silent line. A test sent 100 answers of 110 kB through a gateway of 8 MiB, and nearly none could be resumed.

| Option | Verdict |
|---|---|
| The relay says when it has passed an answer on | A relay could then destroy a paid answer, which today it can only delay. Behind a proxy it does not know |
| The wallet says so | On a later call it links the two. By itself it is another sealed request, about 200 µs of a short call's 500, and released wallets send none |
| A larger default `memory` | Operators have set their containers' limits by it |
| Hold running calls back | Their events then wait in the backend's window, at twenty times their size in a tail |
| Refuse calls whenever any byte would go | About four paid answers of 8 MiB a second would shut a gateway to everybody |
| **Owe each row its half minute, up to 128 KiB, and refuse calls when what is owed does not fit** | Chosen |

That alone would have halved a gateway's chat: 208,000 rows need about 1.6 GB. But three in four are delivered and hardly ever read, so they are compressed with zstd, whose state belongs to the thread and not to a stream.
It begins only when rows have half of their room. A long stream is owed what it wrote in the last 30 to 40 s, or each that lasts minutes would take its 128 KiB.

Calls grow after they are let in. No reservation was built for that, since a stream that ends frees 13 KiB and is packed, and a quarter of the callers' half is slack. Past the slack, tails are still cut.

I expected a packed chat to take 2 KiB, and 5,200 a second to fit the default. Offered that, a gateway served 4,111 and refused the rest at its door. Its rows took 890 MB, or about 4 KiB for a packed one, since each of the load's events has its time in it.
Rows then had five sixteenths to themselves, and the process took 92% of its `memory`. A flood on top would have passed it, so they now have four.
A tail also names a repeated copy in one byte and not four. By count that takes such an event from 22 bytes to 14.

The first fix still failed its test. It owed a tail two blocks of 64 KiB, and an answer of 110 kB lay in three, of which the last was nearly empty. Blocks now have 16 KiB at most.

## Wrong guesses

- **That one limit could cover sent and unsent bytes.** The row's model lost answers with no pressure at all: until a gateway notices a break, the call writes on, and those unsent bytes pushed out sent ones that had not arrived. The limit now counts only what has been sent. The same slip kept the search for room from ever reaching its goal.
- **That 30 s after the last byte has left is enough.** On a slow line those bytes take longer than that to arrive. So turn 0 keeps a row without taking it.
- **That a request which takes nothing need not use up its turn.** A relay could send it again once the head had come, and take the answer then.
- **That a stop is just a later hang-up.** A call that stops meters what its backend has already sent, and waits for more only after a long read. A row makes that read between the hang-up and the stop, so 4,378 of 6,000 tokens were charged in three runs of four. A long read just before the stop now counts too.
- **That free calls could share the rows' memory if their tails went first.** Only sent bytes could go. A tester, a model, left 170 free replies a second unread: rows took 208 MiB of 88, every paid tail was cut to nothing, and 2 of 8 paid chats were lost. Free rows now have a room of their own, and sent bytes a floor.
- **That a free row with much unsent has a slow caller.** On a first link the newest piece always counts as unsent. Finished downloads filled the free rows' room, and 24 of 192 honest ones were then cut with no fault. Room is now made in steps, finished answers first, and no step ends a call on its first link. Such a call may so keep one piece, in two blocks at most, beyond the room.

The model in `rows/row.rs` runs a call, a line that breaks, resumes and replays, and catches four planted mistakes.

Rejected on paper: acknowledgements on later calls link them. Treating a relay's reset as a stop fails, since behind a proxy a relay cannot tell a stop from a break.

## What it costs

[The table of streams](table-of-streams.md) has the runs. A row adds 8% to a chat, which the table more than takes back, and nothing that shows to a short call.
A killed wallet pays for up to 30 s more. A gateway's memory holds half a minute of answers.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **A1 Token.** Nobody else can then take the answer, and the token links the call to no other.
- **A2 Tail.** Its last bytes may not have arrived.
- **A3 Turn.** A request that a relay sends again then takes nothing.
- **A4 Find.** A caller cannot choose its gateway, and one that is out of reach may still have the answer.
- **A6 Lost link.** A wait that cost nothing would be free work.
- **A7 Room.** A refused call costs nothing, and a lost answer has been paid for.
- **A8 Settle last.** A gateway's death then leaves no answer both lost and charged, and silence buys nothing.
- **A9 Arrival.** A relay or a kernel takes a whole chat at once, also when the line behind it is dead. A proxy drops that header, so its own close counts for nothing.
- **A10 Cut off.** It may still reach the store, and would charge for answers that nobody can fetch.
- **A11 Bequest.** A report can be lost, so a stop must not wait for one, and its caller may still come back.
- **A12 Parking.** The answer then outlives its gateway, and a confirmed call writes nothing.
