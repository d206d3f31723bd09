# New changes hid the ones that a ledger had lost

Found by the model that wrote [the milestones](rolled-back-ledger-redeems-again.md), and left open then.

**How it showed.** A ledger went back to snapshots, lost a change of the shard map or a `payouts off`, and made as many new changes before a witness called. It never halted.

**Cause.** A milestone held only the map's version and the number of settings.

**Fix.** Each entry that changes the map, the settings or the notices is hashed into a chain, the *trail*. The state keeps its last 1,024 hashes, and a milestone names the newest.
Nodes also compare that hash when they agree on a state, so one damaged node cannot sign a trail that halts the others.

**What lost,** on paper. A hash for each leader's term would reach further back, but two forks of one snapshot use the same terms, and may begin them with the same change.
Keeping every hash beside the state, as redemptions are, needs a new table in copies, backups and scrubs.

**Tests.** `a_late_witness_shows_a_lost_change_of_the_map_that_others_have_outnumbered` was an expected failure. Another has a setting of payouts. The unit test in `trail.rs` compares every pair of histories of up to six changes of two kinds.

**Cost and limits.** The state grows by up to 11 kB, within format 3. A witness that is over 1,024 changes late shows nothing. Store nodes make nearly all changes of the map and are witnesses themselves, and settings [wait for them](blank-witness-ends-the-hearing.md).

**How it ended.** A model showed that limit on real processes: after 1,100 settings, a gateway that held a lost `payouts off` halted nothing. The ledger now [keeps every step](../map-after-a-rollback.md), with 128 bits, in a table of its own.
`a_lost_payouts_off_halts_a_ledger_that_was_vouched_for_even_1100_settings_later` is the test.
