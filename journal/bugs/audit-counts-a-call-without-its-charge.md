# An audit amid calls counted a call without its charge, or the other way

About one seed in 200 showed it. No money moved, and an audit at rest was exact.

**Cause.** A peer lists its tills' sums in its summary, and its records afterwards. A mark from a gateway that only found a settlement has no posting, and a till's closing can overtake its spends.
So at any moment a replica may hold half of a call.

| Option | Verdict |
|---|---|
| Take the count from the tills | The first plan. Full refunds post nothing, and a disk cannot tell their records from charged ones, by design. So `spends` would have had to leave them out, and closed tills and pruned epochs have no count at all |
| Flag posted records, and keep their number in the totals | Exact at once. But it changes the log, the tables and the sealed files, needs every node upgraded first, and shows on a disk which calls were refunded |
| Read the majority again until nothing comes by halves | Never ends under load, since a peer always has calls that are still on their way here |
| **The same, but take each summary in 400 ms late** | Chosen. With [backlogs](../backlog.md) every call reaches every seat whole, well within that time |

**Why that is exact.** A reading completes every call that was decided before it began. If no half has come since it began, there is none.

**Left.** A replica that a busy gateway cannot reach gets halves for ever. The next one is asked after 2 s. If all are like that, as beside gateways that are not yet upgraded, the answer comes after 10 s and says so.
To fail would be worse, since only an audit finds minted credit.

**Tests.** `an_audit_amid_calls_charges_exactly_the_spends_that_it_counts`. Every audit in the simulator is now held to that too, unless it says that it may be torn.

**Cost.** None for a call. An audit amid calls reads each shard's peers about twice, and takes 0.4 s longer for each 32 shards.
