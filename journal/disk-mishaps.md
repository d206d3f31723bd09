# A store's disk that is full, flaky or forgetful

Four ordinary accidents did more harm in 0.2.0 than they had to. Each fix was taken out again to see its tests fail.

## No room for a merge

A merge writes its inputs again before it frees them, so one failed with 32% of the disk free. That was fatal, and again at each
start, and replicas fill together. Now a job starts only if it fits, checks as it writes, and is put off if it hits the end anyway,
as under a quota. Claims stop next, and copies from peers last: if both stopped at once, three full replicas could never finish the
copying that lets the horizon rise, which is what frees room.

A ballast file would also guard against other programs. It lost because every node, and every copy of one, would carry it. A fixed
reserve of 256 MiB lost because it would refuse all claims on a small empty disk. So the reserve is what a restart would write, plus
margins that shrink with the disk.

The test that fails each step in turn used "no space" as its error, which a merge now survives. It now uses an I/O error at every
step, as strictly as before, and "no space" too, which only the merging thread may survive.

## One failed read

It discarded the shard's whole epoch. Retrying at each caller would have missed some, so one wrapper round the directory retries
every open, list and read. A bad checksum is read again past the cache, for the log too. The pauses block the serving thread for up
to 0.3 s, which is far cheaper than a rejoin.

## A sync that another thread saw fail

Linux reports a failed write-back once for each descriptor. The flushing thread took an import's error, the log's thread then synced
it with success, and the log named the file before the node had polled. A restart read it from the cache and believed it. The directory's
descriptor was shared in the same way. The same wrapper now holds a lock over each sync and keeps its failure. A descriptor for each
thread would have relied on when each was opened.

A marker file that tells the next start of the failure was not needed, and could not be written on a failing disk. The log never names
such a file, and a start rewrites the log. A test fails every step in turn on a device that drops those writes but still shows them,
restarts, and then cuts the power.

## A log that lost its last bytes

It looks like a torn write, so the seal that those bytes recorded seemed unfinished, and the only copy of the records was deleted as an
orphan. Now a start adopts such a file if it has exactly the totals of the missing tables, and sets any other whole one aside. Setting
all aside would let crashes during imports fill the disk, so a file with fewer pages than its first page promises still goes at once.

Random batch sizes moved the log's frames about, and the old damage test then found a cut that went unnoticed: just after the snapshot,
whose frame names no size. Reading on showed a second gap, the loss of a sector when the closing empty frame straddles its end. Both are
fixed, and a test now tries every alignment.
