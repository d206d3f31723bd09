# A store node that died during the upgrade from 0.4.0 left shards short

Found by a model that tested [tills](../tills.md), before any release had them.

**How it showed.** A dead node's seats went to the one node that still ran 0.4.0. It never caught up, and one more dead node refused calls.

**Cause.** Tills began in each shard as soon as its own replicas were new, and an old node cannot copy them. We had thought that `moves pause` kept old nodes out, but dead nodes are replaced regardless.

**Fix.** A gateway posts no charge while any seated store node that it has reached is old. The cost is that records keep their charges until the last one is upgraded.

**Test.** `so_do_those_of_other_shards_where_it_could_be_given_a_seat`. The tester's script, `dead-node-stalls-upgrade`, needs the programs of 0.4.0, and is not kept.
