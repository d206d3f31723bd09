# A silent store node counted as upgraded

A tester, which is a model, rebooted the last store node of an upgrade from 1e89b94a (`rebooted-store-ends-the-way-back`). The ledger raised its format meanwhile, which ended the promised way back.

**Cause.** It asked only the store nodes that had called in the last 15 s.

**Fix.** It waits for every store node that is not drained.

**Test.** `the_format_rises_only_once_no_store_node_is_older_and_the_keepers_have_the_deposits` now also has that node fall silent. The tester's script needs a build of 1e89b94a, and was not run again.

**Cost.** A dead store node must be drained before a format can rise.
