# Settling only once an answer is confirmed or parked

## The problem

A call is settled once the next machine has its last byte, and its answer is [parked](parking.md) 5 s later if nobody has confirmed it. If the gateway and the relay both fail in between, the answer is charged and lost.
A lost region does that to every call that is just ending, so it is one fault and not two.

## What was tried

The design was to wait for the caller's word before settling. That cannot be done as it stands. A relay confirms a reply once it has *ended*, and its end is the ticket. The relay cannot see where the body ends, since that is inside the seal. So there are two ways, both in `experiments/settling-later`:

- **Confirm.** End the reply with no ticket, and settle at the relay's report, or once the answer is parked. The wallet looks its ticket up.
- **Park.** Park every answer before it is settled.

Two gateways and a relay shared four cores with the rest of the cluster, in one region and with disks in memory. Each cell has three runs, on a machine that others were using.

| Rule | `wallet call`, median in ms | A proxy with eight busy apps, calls a second | Gateways' CPU for a call, in ms |
|---|---|---|---|
| Today's | 134, 110, 72 | 244, 246, 305 | 3.85, 3.77, 2.93 |
| Park | 101, 108, 111 | 232, 254, 239 | 4.57, 4.22, 4.32 |
| Confirm | 1,400, 1,191, 1,405 | 212, 230, 210 | 5.00, 4.31, 4.61 |

## Why neither was kept

**Confirm** makes a command over ten times slower. A relay puts each report off by up to 2 s, since a prompt one would show the caller's round trip (R2). A busy proxy bears that, with more lanes open. Every call also gains a look-up, which is a second sealed request and a read of the store.
A direct wallet was not measured. The patch would make it wait for parking, since a gateway reads a connection's next request only after the call.

**Park** looks cheap here, and I had expected it to be the worse one. It fails at size, which is derived and not measured. A gateway of the target takes 5,200 calls a second, so 43 MB a second reach its disk at the least size of a record.
That fills a shelf of 8 GiB in 200 s, where a record must stay for ten minutes. Every ticket would also wait for another region's disk, and every answer would lie on disks for a day.

So it stays a known issue. What is left to try is a mark outside the seal at the body's end, for the relay to ping on. The report's delay would remain, and so the slow command.

## Two smaller issues that stay too

- **A tunnel that closes and stays away for 30 s cuts a model's stream.** Now that a close confirms nothing, it might also stop nothing. But a killed wallet closes with the same packets, and `killed-wallet-pays-for-whole-stream` pins that its stream stops. [No rule serves both](waybills.md).
- **A killed wallet's running call holds a stopping gateway.** A finished one no longer does, once a disk has it. Giving a running call up after two minutes of silence would also fail the job of a wallet that is only cut off, whose repeat could have collected it.
  [That was a bug](bugs/stopping-gateway-destroys-paid-job.md) of its own, so the stop waits. Neither was built.

## A lead that was the lab's

With `persistent=true`, `bench --kill relay-0` had failed up to 0.3% of its calls, some as cut answers. At 300 streams a second for 8 s, none of 2,375 failed with plain callers, none of 2,366 with a tenth of hang-ups, and 11 of 2,383 with a tenth of duplicates.
The lab gives each twin of a duplicate a token that it throws away, and pursues neither. Its README now says so.
