# `status` missed an interrupted rotation

A tester, which is a model, hung up on `rotate --now` while it made its keys (`status-misses-interrupted-rotation`). The steps for a theft then ended healthy, with the stolen key in force.

**Cause.** The command left no trace until the keys were made.

**Fix.** It first writes the last generation whose seed is out into `operator/stolen-key`. `status` calls the rotation unfinished until the ledger has a switch to a later one, so nothing has to delete the file.

**Test.** `a_planned_switch_waits_for_every_seed_and_an_emergency_passes_a_seed_that_is_out`.

**Cost.** A `rotate --now` that has failed must be made good by one that succeeds. Another copy of the directory does not see the note.
