# Calls that were offered to a lost home wait until it has closed

Script: `lost-home-holds-calls-up`, which is still expected to fail. Found by a model that checked a record of requests against the promises.

**Cause.** The ledger waits 10 s before it closes a home, and gateways 5 s before they heed that. Until then the ticket may be running there.

None of these ways round it was built.

| Option | Why not |
|---|---|
| Pay with another lane meanwhile | If the region was only cut off, the first call settles when the cut heals. The user pays twice |
| Let a gateway that finds the home silent cancel on the spread shard | The home does not learn of it. While any one gateway is cut off from a home, anyone can cancel there and still start the call at the home |
| Close after 3 s | Still about 10 s with the heeding, and every cut of 5 s, which the store otherwise bears, would cost each lane a fee and the region its home for ten minutes |
| Announce a suspension first, so that the two waits overlap | It saves 5 s, and gateways of 0.4.0 would not heed it |

**"May have run".** A wallet says so only if one of the call's offers got no gateway's answer (`Call::charged`). Whether that offer ran is known only inside the lost region.
Where gateways answer and only the home fails, the wallet pays again by itself. `full-home-stays-open` checks that with requests that may not be repeated, and none fails.
