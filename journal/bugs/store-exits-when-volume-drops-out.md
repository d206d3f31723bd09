# A store node exited on a passing disk fault

Covers `failed-sync-during-search-exits`, found by a model in the first independent check of 0.3.0, `store-exits-without-descriptors`, found by a model in stress testing, and
`store-exits-when-volume-drops-out`, found by a model that tested the core.

**Cause.** After a failed sync a node opens its disk again, and retried only I/O errors of the engine's own opening. The check of the directory's owner, the copy of the listening socket, and a lock that a
search thread of the last life still held were all fatal, as they rightly are at a first start.

**Fix.** The rule is turned round. Once a node has served, it outwaits every failure to start again, except a directory of another owner or a format that it cannot read. A directory that is new to the node is noted in the log.
Starting on an empty mount point harms nothing, since [the true disk is outdated](two-old-disks-run-twice.md) only once the empty one has caught up.

**Tests.** `a_node_outwaits_a_directory_that_cannot_be_opened` and `a_held_lock_is_outwaited_but_not_a_newer_format_or_another_owner`.

**Cost.** None.
