# A refill over a thin link is slow, but ends

A model that read the code suspected that it might never end, since pings wait behind pages and a silent link is closed.

A wiped node copied 6.4 MB in twelve shards on real processes, while all the store's large packets were dropped above a rate:

| Rate | Took | Offered to the link |
|---|---|---|
| 1,000 KB/s | 13 s | 14 MB |
| 200 KB/s | 166 s, with steady progress | 36 MB |

Fetches are repeated after 0.5 s, and each repeat is answered with the whole page, which probably explains the excess. Nothing was changed. The sealed files were 256 KiB, so full pages of 768 KiB were not tried.
