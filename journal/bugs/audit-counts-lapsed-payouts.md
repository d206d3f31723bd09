# After 4,096 pruned epochs, an audit counted an ended generation's payouts again

Suspected by a model that read the code, and shown by a unit test. It was not run on real processes.

**Cause.** A replica adds its oldest pruned totals to the next epoch's. An audit takes every payout from the generation's first epoch on for a current one, and adds what ended generations redeemed. Once the sum had crossed a rotation, old payouts counted twice, and a sound cluster could fail its audit. With hourly epochs that takes half a year beyond the lifetime.

**Fix.** A store node learns the generations' first epochs from the notices, and adds only epochs of one generation. Until it has them it adds none. Adding backwards instead would hide current payouts, which fails the audit's other check.

**Test.** `pruned_totals_stay_bounded_and_exact_however_the_horizon_moves`, which fails if generations are ignored.

**Cost.** None. What 0.3.0 has already added together cannot be taken apart.
