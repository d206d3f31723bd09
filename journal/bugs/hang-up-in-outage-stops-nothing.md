# A hang-up during an outage stopped nothing

Script: `hang-up-in-outage-stops-nothing`, by a model.

**How it showed.** A line was down for 35 s, and the user stopped the stalled stream. The model ran to its end, for $0.070 in place of $0.006.

**Cause.** The wallet tried its stop for 30 s, which was as long as a gateway once ran a call with no link. That had become ten minutes.

**Fix.** A stop that no gateway has heard is made again for ten minutes, unless the wallet is closing. Where the outage closes the connection, as in the script, [the gateway stops the stream itself](killed-wallet-pays-for-whole-stream.md).

**Tests.** `a_stop_that_no_gateway_hears_is_made_again_for_ten_minutes` and `killed-wallet-pays-for-whole-stream`.
