# A seat that is moving needs the ledger to vote again

**Still open.**

Found by a model that tested the fix for [crashes during a drain](bug-one-crash-during-drain-shuts-shards.md), which caused it. If the whole ledger goes down while a seat moves, its shard has two voters until the ledger is back, and one crash then shuts it.
The old bug was worse: it took only the crash, and could cost data.

**Cause.** A cover means that the ledger knows that the seat has not voted. So the seat cannot vote until the ledger has ended the cover. That holds for the old node in the second before the move, and for the newcomer after it.

These were worked through on paper, and none was built:

| Design | Why not |
|---|---|
| Give the newcomer a vote at the move, and let only its first process rely on the cover | A restart of the newcomer beside a dead peer then shuts the shard until that peer returns, where today it mends itself. The second before the move remains |
| Let the ledger issue the seat's return ahead, as a later view | The ledger may then issue another that still says "covered", and a rejoin would skip a seat that has voted |
| Do not bench, and let the newcomer read the old node as a source | It mends both windows. But the old node must stay up throughout, a seat has no spare bits that 0.3.0 ignores to name it by, and S15 relies on a majority of the others having synced the view of a move |
| Let the seat vote once every other has synced a note that its cover is void | It seems to lose nothing. It needs a new message, a note that rejoins and restores carry, and new exhaustive searches. This is the one to try |

**Tests.** Two tests had been changed to wait until the newcomer votes before they killed a node. They wait only until it has caught up again, as they did for 0.3.0.
