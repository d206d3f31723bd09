# The rotation after a theft could switch to the stolen seed

Scripts: `rotate-now-reuses-seed`, found by testing of the operator's tools, and `rotate-without-bundles`, found by the first independent check of 0.3.0.

**How it showed.** A planned rotation had put the next seed into one bundle, and that gateway was stolen and switched off. From a directory that was rebuilt from
its backup, `rotate --now` went to that very seed. With no `nodes/` at all, it switched to a seed that no gateway could be given, and all of them stopped.

**Cause.** Both trusted `nodes/`. Which seeds were out was read from the bundles there and from running gateways, and a missing bundle was skipped as silently as a revoked one.

**Fix.** Handing out seed *n* announces generation *n* + 1, so the chain of notices is itself the record. `Cluster::may_be_out` takes every seed below the last announced generation
as out, by the ledger's chain and by the directory's. `provision` does not use it, so a rebuilt directory hands out no more than before.
`rotate --now` refuses before any change when a listed gateway has no bundle, unless its name has been revoked.

**Test.** `a_directory_that_has_lost_its_bundles_passes_a_seed_that_is_out` covers both, and failed before.

**Cost.** A generation can be skipped needlessly. Nothing on a call's path.

**What remains.** If the ledger, every gateway and the directory have all lost the newest notice, nothing shows that its seed was out.
