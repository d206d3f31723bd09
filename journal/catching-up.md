# A rejoin that costs what was missed

The plan called this its riskiest unchecked part. Four designs were thought through, and one was built.

| Design | Why not |
|---|---|
| Cursors keyed by the peer's incarnation, as planned | Every start is a new incarnation, so a rolling restart would void every cursor and copy every shard in full |
| Cursors with a history of the peer's starts, like timelines in PostgreSQL | Works, but the engine must keep that history exactly right across crashes, and a mistake is silent |
| Merkle trees over key ranges | Missed keys are uniform. With a million ranges over 200 million records, ten seconds of absence touches 5 million records |
| **Cursors that prove themselves** | Built |

A cursor is the count, charge and sum of keys of a set that the reader holds, and that was the peer's first so many
arrivals. The reader adds what it fetches, and believes the result only if it equals the peer's totals. No identity,
history or trust is involved: a rollback, a wipe, sealing and pruning all show as a sum that does not match, and the
cure is always to read that epoch from the start. Keys are secret, so nobody can aim for a matching sum.

The model (`Copying`) checks that a finished round has missed nothing, that nothing old is read again unless the
source lost its order, and that two quiet rounds always catch up. In the scripted test a replica comes back on an old
disk after both peers have restarted, having missed 25 of 2,025 settlements, and the whole shard exchanges at most 150.

## Cursors must move while nothing is wrong

Otherwise a node that has run for a day would come back with day-old cursors. So replicas read each other every 2 s.
Each settlement then crosses six links, where two would carry it to the third replica. Sending only keys first would
cut the bytes by four fifths and add a round trip; it was not tried. [Passing cursors round a ring](store-cycle.md) later made it three. The same rounds turned out to do three more jobs:
they bring the unasked replica up to date, an audit is one full round with a majority, and so is the last look before
pruning.

After a peer is wiped, the others' cursors into it are useless and they read its live epochs once. Guessing a cursor
from what the new disk copied first helps only one of them, and wrong guesses could be passed back and forth for ever,
so that was dropped.

## Why sealed records keep the charge

The aim was to store the refund alone. But two replicas can seal different subsets of an epoch, and a late settlement
can arrive at any time, for instance when a node returns with a stray claim. To add up the charges of a union, one side
must know each record's charge. The alternatives were agreeing on what to seal, which is a second consensus, or
totals that are only nearly right. The charge costs about four bytes, and makes sealing a private matter of each
engine. It does reveal the reserve, which the refund nearly did already.
