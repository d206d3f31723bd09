# `revoke` succeeded while the revoked gateway went on selling

Script: `revoked-gateway-goes-on`. Found by testing of the operator's tools.

**How it showed.** A gateway and two of three store nodes were on the far side of a partition. `revoke` exited 0, `rotate --now` said that every gateway had
confirmed the switch or was revoked, and the gateway ran 4 of 4 paid calls.

**Cause.** The command asked only for a majority of the ledger. That is enough for a node that starts later, since it asks the ledger first. It says nothing about
a node that is running and cut off. "Did not answer" was read as "is down", and each such node as one vote, though two of them are a majority.

**Fix.** `revoke` also fails while the seats that have not taken the revocation are a majority of any shard, and names those nodes. A revoked store node counts as one of them.
Nodes that have a seat and have left the topology are dialled at the map's address. Without a map, any nodes are taken to share a shard.
`rotate` and `status` make the same test with every revocation that is known, by dialling the store nodes, which also hands them the list.

**What lost.** The first idea was to keep a revoked gateway on `rotate`'s roll until the store had confirmed. But `provision` replaces its certificate, and the roll then
sees only the new one, while the thief still holds the old. So the test is about the list, and not about a name. The gauge `quietmeter_revoked_names` would have saved the dialling,
but it does not move when a name is revoked a second time.

**Test.** `a_revocation_is_not_done_while_a_majority_of_a_shard_may_not_know_it`, which failed with "it succeeded" before.

**Cost.** `revoke` and `rotate` now fail beside two dead store nodes of one shard too, since dead and cut off look the same. The revocation is still handed out. Once anything but billing
has been revoked, `status` opens one connection to each store node, and waits up to 5 s for a silent one.
Nothing can stop a majority that nobody can reach, so there the fix is a true answer, with the advice to switch those nodes off.
