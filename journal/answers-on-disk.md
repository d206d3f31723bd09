# Short memory sends an answer to the disk

## The problem

A gateway of 2 GiB was given 600 images of 4.3 MB to send. Any slow line or short outage then made them wait, and three rules threw them away:

1. A paid call that held much and stood still for 2 to 15 s was evicted. On a shared slow line every call stands still for that long.
2. A reply that found no memory failed after 20 s, although memory was being freed all the time.
3. A row dropped all but 160 KiB of its sent bytes, though 2 MB of each answer were still on the line.

Only downloads had a spill, and only for a caller that stood still.

## What was built

Bytes wait in three places, and each can now move to a nameless file, under a key that is only in memory. All three use one ring of blocks, `scratch::Blocks`.

| Bytes | Lie in | Move when |
|---|---|---|
| Not yet read from the backend | The reply's *spill*, `upstream/spill.rs` | The call has waited 5 s for its caller or for memory, or sooner if they pile up in HTTP/2 while memory is short |
| Read whole, and not yet sent | `call/outbound.rs` | Somebody waits for memory |
| Sent, and not known to have arrived | The row's *cellar*, `rows/cellar.rs` | Rows are past their share |

- The spill is inside `BackendReply`, so every reader has it: a model's stream, MCP's stream, a download, and a reply that waits to be read whole.
- A call with a resume token is *spared* by the budget's search for room, and makes room by itself. It can be asked to give way only while its HTTP/2 backend has piled bytes up that no disk will take. It then breaks off behind what was read, [for its share](causes.md).
- A paid reply waits ten minutes for memory. If one has waited 5 s, memory and disk are both full, so new calls of its API and model are refused unspent.
- An HTTP/2 backend may send 32 KiB of a reply until the gateway first reads it, where it had 256 KiB.
- A running call, or a row with unsent bytes, keeps its ten minutes at a full gateway too.
- An answer that has all come, and whose caller has been away for 30 s, is taken into its row whatever its allowance, and so is parked. Such rows may overdraw an eighth of `memory` together.
  Without that, hundreds of rows each held a part of an answer and none could end, so after ten minutes all were charged with their rest in a file that no repeat can reach.
- The free disk is measured at each write. Spills take up to four times `memory`, and so do rows' files, but neither over a quarter of what is free.

## Options

| Option | Verdict |
|---|---|
| Park an evicted answer, and let its caller resume from there | It breaks a sound connection, throws away what is on the line, syncs two disks, and holds 32 MiB at most |
| Make the whole row a file | Every reader of a row would have to wait for a disk, a chat's too. The cellar does that for old bytes alone |
| Let the search for room ask calls to spill | It asks only those that have stood still. On a slow line all keep moving, and nobody is asked |
| Admit by each route's mean reply | A first burst has no mean, and 2,500 open image calls would be refused although a quick line carries them all. A reply that is stuck shows the same thing, when it is true |
| Count a waiting reply's window, and spill it | Counting bounds nothing once 3,000 windows fill at once, and spilling briefly doubles each. The narrow opening does bound it |
| Spill for callers with no token too | They cannot come back after a break, and a flood of them would write gigabytes. They give way as before |

## Mistakes on the way

- The first form let every waiting reply read ahead at once. Each holds two or three blocks while it does, which for 3,000 is more than a small gateway has. Now 16 do, and a reply's last short block goes to the disk too.
- A stop used to meter only what the sockets held. With a spill, a caller could have had 128 MiB of a model's work done and paid for none. A stop now meters the spill.
- A stop counted as the gateway's fault once a resume had asked for bytes that were dropped. But a busy gateway drops a slow feed's old events by design, so anyone could have asked for those and had the feed free. It now counts only where a cellar was due and the disk had failed.
- The cellar's writer was started on whichever thread touched the row. One of those signs tickets and has no runtime, and a test found its panic.

## Results

One run of each, on shared cores. All calls go through a relay and `wallet serve`.

| Scene | 0.5.0 | Now |
|---|---|---|
| 300 images of 8.5 MB on 100 Mbit/s | 28 lost and charged | All arrive |
| 600 of 4.3 MB, and the relay is away for 15 s | 168 to 231 lost and charged | All arrive |
| 600 on 200 Mbit/s | 350 made and thrown away | All arrive |
| 300 of 8.5 MB at a gateway of 1 GiB, whose relay is killed while they are on a slow line | 55 arrive, and 84 are charged | All arrive, in 827 MiB |
| 3,000 replies of 400 kB from HTTP/2, at a gateway of 512 MiB | 1,300 MiB | 631 MiB |

The last is [still over its memory](bugs/waiting-replies-outgrow-gateways-memory.md).

## What it costs

- Nothing is written while memory is ample and callers read. Under pressure, a long answer is encrypted and written up to three times, with no sync.
- An HTTP/2 reply of over 32 KiB waits one more round trip to its backend, and a stream of over 16 KiB sends one more frame.
- A whole reply of over 128 KiB is copied once more. A row takes 30 bytes more.
- Each waiting long answer can hold two open files.
