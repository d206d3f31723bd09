# The relay's sweep, and a relay under a rush

## The problem

[At full size](where-the-time-goes.md), chat waited for the relays, and more load gave less. One task read a link and wrote each piece to its wallet, in order. So a first byte waited behind all older events, and a relay that was behind had no way to catch up.

## The floor

A chat's events gather for 100 ms at its gateway, so it has about 105 pieces, each for a socket of its own. A small write among 15,000 sockets takes 8 to 11 µs on an idle Zen 5, most of it in cold memory, and on loopback that includes the receiver's side.
So a chat costs at least 0.85 ms there. Fewer writes would make events later than 110 ms. Two thirds of the relay's time was already in the kernel.

| Option | Verdict |
|---|---|
| **The reader appends, and a connection stands in line once** | Built. A trial served 1,147 to 1,528 of 1,700 chats a second on two cores, against 828 to 871 |
| Writers as threads of low priority, as in that trial | A busy neighbour would starve them. They are tasks that yield, and take at most twice the time of all others |
| A count of the bytes in line | Not needed. A queue of over 4 KiB is written at once, and each connection is already counted with 8 |
| `send` in place of `writev`; fetching the next connections' state ahead; reading links 64 KiB at a time | Built. `vfs_writev` was 3.4% of a profile, and finding the wallet's stream 3.5% |
| Reno towards wallets | The trial gained 7% with this and `send` together. BBR is under 1% of our profile, and lossy lines are what an operator chooses it for |
| io_uring; QUIC | 7.9 and 21 µs a piece in trials |
| A record layer of our own | TLS's cold state is about 7%. That is too little for hand-made TLS on a public port |

On a busy Zen 5 with IFMA, offered 500 chats a second on two cores, the sweep with those three small changes took a chat from 2,586 to 2,193 µs. It served 488 against 384. That is one run each, the first void, and they were not timed apart.

**HAProxy** 2.6 stood beside our relay in one cluster, each with one thread and 120 chats a second. It took 3,161 µs a chat and ours 2,780, on the same busy machine. The goal was half. Both make the same writes, so with the floor above only a later event could reach that.

## Who is refused

A sweeping relay may never pause and still be healthy. So the line's wait decides: refusals rise from none to all as it goes from 100 to 200 ms. A line of under 512 does not count, since then the machine has stalled.
Short calls never stand in that line, so the older rule stays for them: no pause for 250 ms of CPU time. A turn in which the sweep took most of the time counts as a pause.

## A rush

A relay on half a core was offered 150 chats a second, then 1,200 for 20 s, then 150. It carries about 300. Callers retried as wallets do, which is about 22 offers in 30 s. The machine was very busy, and **every run is void** by the load's lag. Each row is one run, and adds to the one before.

| | Calls of the rush that were served in the end, a second | Answers cut | Events' p99 at worst |
|---|--:|--:|--:|
| The sweep, and refusals without a task | 0 to 590, mostly under 10 | 590 | 15 s |
| Connections accepted four at a time, and repeats refused first | 0 to 230 | 992 | 14 s |
| Tokio's common queue always first | 0 to 24 | 1,063 | None came |
| In place of the pacing and the queue: idle connections wait at a gate | 150 to 330 | 7 | 20 s |
| **A link is read 16 times in a turn** | 570 to 800 | 0 | 3.8 s |
| **A window of 1 KiB after a refusal** | 530 to 800 | 0 | 2.1 s |

**Wrong guesses.** We thought that the cost of refusals was the cause, and then that handshakes were. It was fairness. Each ready task gets one turn, and a link's turn was 64 KiB, so among thousands of retrying callers the answers went unread.
The sweep's line was then short, and said that all was well. With the common queue first, the tasks in a thread's own queue got no turn at all.

The narrow window follows only a refusal for want of time. After one for a full line too, `relay-with-full-line-takes-all-chat` took 23 chats a second with events 6.3 s late, against 39 and 2.2 s without. That is one run each, but the word to go on does wait in the full line.

Once a crowd has waited at the gate for a second, refusing has not helped. A refusal brings up to 21 more offers and a served call none, so the newest are then read first and taken, as far as the sweep allows.

On 32 idle cores, a relay of one thread was offered 1,200 calls a second, then 7,200 for 30 s. Three in four were short. In that one valid run every call was served in the end, after 449,000 further offers, and none was cut.
Events were up to 2 s late. New calls' p99 was still 0.8 s at 8 s after the rush, and 89 ms at 11 s. On six busy cores, which it shared with its load, the same mix still had a p99 of 30 s then.

## What is left

A chat costs the relay [0.55 of what it did](lab-at-full-rate.md#against-1e89b94a), against a goal of 0.45. A short call costs 0.94, against 0.6. Nothing new was tried for those, whose cost is [in waking threads](relay-threads.md).

The goal was 90% of capacity at four times that, nothing cut, and normal service 3 s after the rush. The first two held in the last two rows, which are void and so only suggest it. **The third did not:** 12 s later, new calls still waited behind the rush's repeats.

A wallet cannot trust a relay's refusal, so it offers the spend for 30 s. A rush of four times capacity so leaves about 60 times capacity in offers, and no refusal is cheap enough for that. Wallets would have to give up sooner, which changes when a call counts as not run.
Slower retries alone would also slow the way round a lost home, which uses the same pauses. [Wallets now give up](rushes.md) when a server tells them to.

A list names at most 256 relays. At 2.3 ms a chat the target needs 216 of four threads that are two thirds full. Wallets of earlier releases refuse a longer list, so the limit stays.
