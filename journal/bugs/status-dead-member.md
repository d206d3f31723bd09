# `status` and `node` went by the topology where the ledger knows better

| Script | Found by | What happened |
|---|---|---|
| `status-dead-member` | The first independent check of 0.3.0 | A dead ledger member that had been deleted from the topology went unseen, and the next restart stopped the ledger |
| `store-address-change` | The same | Gateways dialled a store node's old address, with `status` healthy. After the second node every call failed |
| `drained-ledger-never-healthy` | Testing of the operator's tools | A drained ledger node kept `status` unhealthy for good |
| `write-off-refuses-name` | The same | `node write-off` refused the very name that `status` gave |
| `store-region-change` | A later tester of the operator's tools | A changed region never reached the map, so one lost region shut half the shards |

**Cause.** Who serves is recorded twice, in the topology and in the ledger, and nothing compared the two.

**Fix.** `operator/members.rs` does. A member or seated store node that is unlisted, or listed at another address or region, makes the cluster unhealthy.
A listed ledger node that is no member is a note, and its own state no longer counts. A ledger of fewer than three members is unhealthy: the first version forgot that, and a tester saw it.
`drain`, `vouch` and `write-off` take the ledger's names too.

**What lost.** `provision` could refuse a changed region by comparing with the old bundle. But a bundle of 0.3.0 may already hold the wrong one, and putting it right would then be refused.

**Tests.** `a_topology_that_the_ledger_contradicts_is_not_healthy` and `nodes_are_drained_by_the_ledgers_names_and_the_cluster_is_then_healthy`. Both failed before.
The second nearly passed: a drained node says for a second or two that it still follows, and the wait for health fell into that moment.

**Cost.** The ledger cannot tell a drained node from one that has yet to be added, so `status` is healthy beside either, with a note that names both.
