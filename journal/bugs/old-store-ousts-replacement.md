# A replaced store process took its name back

Found by two models, which tested the operator's tools (`old-store-ousts-replacement`, `rebooted-store-ousts-replacement`) and the core (`mended-disk-ousts-replacement`).

**How it showed.** A node's disk failed or its machine crashed, and it was started elsewhere under its name. When the old disk or machine came back, it was the replacement that exited with 78. Nothing starts that again, and the map did not have the old address, so the node stayed down.

**Cause.** A start asked for the name after whatever incarnation the map showed. [Status 78](superseded-store-fights-back.md) had turned that from a nuisance into an outage. A start after damage had the same flaw.

**Fix.** S20. A process remembers its incarnation across a failed disk, and ends if the map shows a later one that it did not ask for. A new process at an address that the map lacks starts only on the node's last disk.

| Simpler version | What goes wrong |
|---|---|
| Remember only the incarnation | A start that was granted just as the disk failed looks like a replacement's |
| Apply that to a first start too | A dead predecessor's late start ends the only process for good |
| Always wait until the map has the address | The manual's order is to restart and then `node add`. A restored ledger may have old addresses. And a waiting process counts as up, so a dead replacement's seats would never move |
| Judge by the disk's list of nodes | An old process that was alive at the `node add` has the new address in it |

**What remains.** Two machines with one address cannot be told apart. An old machine with an empty disk looks like a new one, so it waits, and the ledger counts the node as up meanwhile.

**Tests.** `crates/sim/tests/scenes/tenancy.rs` has the cases and their honest neighbours, and `planted.toml` puts three mistakes back, each of which fails them. The simulator's processes now live through a failed sync, and none may ask to follow a later incarnation than its own.
`a_replaced_machine_that_boots_again_leaves_the_name_to_its_replacement` and `a_replaced_process_whose_disk_comes_back_leaves_the_name_to_its_replacement` use real sockets and files, and fail without the fix too.

**Cost.** On an empty disk at a new address, a node copies nothing before `node add`.
