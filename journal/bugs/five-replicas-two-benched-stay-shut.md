# With five replicas, shards stayed shut beside a working majority

Covers `five-replicas-two-benched-stay-shut`, found by a model in the first independent check of 0.3.0, and `five-replicas-told-to-wait`, found by a model that tested the operator's tools.
Both came from a count that is right only for three replicas.

**Two benched nodes waited for each other.** In a shard without a majority, a benched replica returned only if it alone completed one. With one active node up and two
benched ones, neither did. It now counts every seat that is caught up and in touch, benched or not. Returning whenever a majority is missing would be simpler, but a node that is cut off
from its peers would then undo its cover again and again.

**`status` said to wait for what could not come.** It advised a vouch only if the seats that were up made exactly a majority. After a power cut with one of five machines gone, four is more than that,
yet a rejoin needs a majority that votes or else every seat. `status` now uses that rule. It also stops advising a vouch for a covered newcomer, which needs none.

**Tests.** `two_benched_replicas_return_together_to_make_three_of_five` and `after_a_power_cut_four_of_five_are_told_to_vouch_until_a_majority_votes`. The simulator now
makes the living serve without the dead in its moving weather, where before it skipped that check unless they already did.

**Cost.** None.
