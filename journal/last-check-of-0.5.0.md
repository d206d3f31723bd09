# The last check of 0.5.0

A model that wrote none of the product held records of real processes against [the promises](promises-of-0.5.0.md). Each run had a fresh seed, and none was repeated to make it pass.

## The simulator

These ran on 4ab49210.

| First seed | Seeds | Outcome |
|--:|--:|---|
| 165,167,664 | 10,000 | No violation |
| 1,155,110,034 | 3,000 | Four never became healthy: 1155111010, 1155111761, 1155112552 and 1155112572 |
| 1,875,789,876 | 1,500 | No violation |
| 2,337,328,173 | 3,000 | No violation |

In each of the four traces, the ledger went back to an earlier restored history during a later restore. That is [the known issue](map-after-a-rollback.md).
