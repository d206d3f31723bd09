# Undoing a restore node by node discarded the true ledger

Script: `undone-restore-discards-the-ledger`, found by a model that tested [the fix before](disk-from-before-restore-blames-others.md), which caused it.

**How it showed.** A restore by mistake was started, and no store node had met it. The operator put the old directories back one at a time. Each node moved its file to `ledger.damaged` and copied the restored one, which lacked a confirmed deposit.

**Cause.** A node gave way to any restored majority, even one that could still be undone.

**Fix.** It gives way only once the restored ledger awaits no store node. Until then it waits, and `status` names it.

**Test.** `one_disk_from_before_a_restore_is_named_and_gives_way_to_the_restored_majority` now has the node wait beside an unfinished restore first.
