# A refill over a thin link fetched its pages again and again

Suspected by a model that read the code. On real processes, a wiped node took 166 s to copy 6.4 MB at 200 KB/s, and 36 MB were offered to the link.

**Cause.** A fetch is repeated after 0.5 s, and each repeat was answered with the whole page. Pages also went over the source's own link, ahead of its pings. After 2 s it took the reader for dead and dialled again,
while the old link went on draining.

**Fix.** A page goes back over the link that its reader has dialled, and any bytes on a link count as a sign of life. A link delivers or ends, so a repeat of the same fetch there is ignored for two minutes.
Longer waits in the reader would not do: before the first page has come, it cannot tell a thin link from a lost fetch.

| Settlements, shards and rate | Carried before | After | One copy |
|---|---|---|---|
| 25,000 in one shard, 100 KB/s | 7.3 MB | 1.6 MB | 1.6 MB |
| 25,000 in two, 200 KB/s | 3.2 MB | 1.6 MB | 1.6 MB |
| 50,000 in six, 400 KB/s | 7.6 MB | 4.9 MB | 3.2 MB |

These are single runs on real sockets, through a relay that limits the rate. Two sources may still each send a shard.

**Test.** `a_refill_over_a_thin_line_fetches_little_twice` is the first row with one source, and carries 3.8 MB without the fix. A first version had two pages to a shard and passed even so, since the copy ended before the repeats had their turn. A second failed by chance, because the two sources were still reading each other over the same line.

**Cost.** A link that dies just after a ping is closed up to 0.1 s later. A reader of 0.3.0 gets its pages as before, since it would close a link on which one message takes over 2 s.
