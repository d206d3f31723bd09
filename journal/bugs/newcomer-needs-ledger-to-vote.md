# A seat that is moving needed the ledger to vote again

Found by a model that tested the fix for [crashes during a drain](one-crash-during-drain-shuts-shards.md), which caused it. If the whole ledger went down while a seat moved, its shard had two voters until the ledger was back, and one crash then shut it.

**Cause.** A cover means that the ledger knows that the seat has not voted, and rejoins rely on that. So the seat could not vote until the ledger had ended the cover.

**Fix.** A newcomer's peers can waive its cover (S21). The first design had rejoins and restores carry a note that the cover is void. It is simpler for the holder of the note to stay out of every later view that still shows the cover.
Then no rejoin finishes there, so none has anything to carry. A later view shows that the ledger is back, and it is asked to make the seat active. The outcome is as if the newcomer's own request to return had arrived.

| Design that was dropped | Why |
|---|---|
| Give the newcomer a vote at the move, and let only its first process rely on the cover | A restart of the newcomer beside a dead peer then shuts the shard until that peer returns |
| Let the ledger issue the seat's return ahead, as a later view | The ledger may then issue another that still says "covered" |
| Do not bench, and let the newcomer read the old node as a source | A seat has no spare bits that 0.3.0 ignores to name the old node by |
| Let a holder of the note answer rejoins as a blank source | A blank source counts as having answered, so one rolled-back peer and the cover would pass for a majority |

**What the checks found.** The simulator shut a shard in 2 of 40,000 seeds. A newcomer had been made active by a waiver before it could report that it had caught up. The planner took it for empty, and moved its seat again without a cover, beside a dead peer.
It now benches every living seat that is not covered. The model's one breach was its own: it let a replica close in a view that it had refused.

**Tests.** The scenes in `crates/sim/tests/scenes/waivers.rs`, eleven searches of the model with five planted bugs, and storms in which the ledger goes down after a move. `planted.toml` turns the waiver off,
which fails `a_newcomer_votes_without_the_ledger_and_is_active_once_that_is_back`, and breaks it in four more ways. On real processes the script had 0 of 40 calls refused.

**Cost.** Two messages in the store's protocol 3, a note in its log, and an entry in the ledger's format 3. A newcomer counts towards the fault budget from when it has caught up. A newcomer of 0.3.0, or one beside it, still waits for the ledger.

## The second before the move

**Still open.** The old node is benched for about a second before its seat moves, and stays so if the ledger goes down just then.

The model finds no wrong answer when any covered seat may get a waiver, so the rule would be safe. But no node can tell a ledger that died before the move from one that committed it and died before telling anyone.
In the second case the old node would serve spends in a seat that is no longer its own. If a peer then lost its disk, those spends would be left on a node that no rejoin reads, and the shard would need `reopen --accept-loss`.
Today it only waits for the ledger. Having the ledger ask the old node first moves the doubt to that node's answer, since it may not vote once it has agreed. So some window remains in any design, and this one loses nothing.
`a_node_that_was_benched_for_a_move_votes_again_without_the_ledger` is expected to fail.
