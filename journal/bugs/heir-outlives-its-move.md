# An heir waited for a seat that it had already

Found by the simulator, in seed 11566, which 0.4.0 fails too.

**Cause.** A restored ledger lists a backup's seats until the nodes have shown their views. A node was invited as an heir meanwhile, and then turned out to have the seat.
Only the simulator invites one then, since the planner waits for seats that vote.

**Fix.** The map takes no invitation for a shard without a view.

**Tests.** The simulator now checks on every map that no heir has a seat, and that the seat which it awaits is still there. Without the fix that fails in about one seed of 100, where the old wait failed in one of many thousands.
`no_heir_is_left_waiting_for_a_seat_that_it_has` runs the first seed.

**Cost.** None.
