# Staying near

A wallet takes a random relay for each request, so that the choice shows nothing. With six regions that puts a far round trip before every call. `--near` gives that privacy up, and is off by default.

Milliseconds beyond a direct call, as p50 and p99, by `tests/far-wait lone relays --calls 30`. Three runs in turn with 0.3.1, which was given its nearest relay by name. The default's rows have 15 calls each, so they vary widely.

| | 0.3.1 | With [answers first](answer-first.md) |
|---|---|---|
| The most central region, near: a call | 174 to 193, 312 to 316 | 90 to 99, 160 to 161 |
| A stream's first byte | 98, 159 to 160 | 98 to 99, 159 to 160 |
| Its last byte | 191 to 192, 314 to 315 | 99, 160 |
| By default: a call | 210 to 284, 393 to 574 | 158 to 204, 258 to 399 |
| The remotest region, near: a call | 334, 362 to 374 | 170, 184 to 185 |
| By default | 282 to 356, 493 to 494 | 180 to 263, 281 to 314 |

What is left is the one round trip to a majority of the spend's shard. From the remotest region that is so long that staying near gains little at p50.

| Choice | Why |
|---|---|
| Time a sealed request, and not the relay's own page | A relay next door may be far from its gateways |
| Keep every relay, in order of distance | A region can be cut off, and a list of only the nearest would then stop the wallet |
| Relays within a quarter and 8 ms of the nearest share the calls | A favourite within a region would show more than the region |
| Time them once, when the owner asks | Timings on a schedule would show the provider each wallet's distance to every region, again and again |
| No region in the list of relays | The provider writes that list, and a user need not know which region is nearest |
