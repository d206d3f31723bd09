# `provision` wrote a setting on which 0.2.0 could not start

Script: `upgrade-bundle-stops-old-ledger`. Found by a tester of the operator's tools.

**How it showed.** With a base fee above $0.000001, a ledger node of 0.2.0 exited on the bundle of the upgrade's first step, though the topology had no new setting.

**Cause.** The smallest deposit follows from the base fee, and was written into `node.toml`, which refuses what it does not know.

**Fix.** `node.toml` has only what the topology sets. What follows from the prices is in the bundle's `deposits.toml`, which has a version. A bundle of 0.3.0 is read as before.
Giving the ledger the whole price file was rejected, since a new kind of price would then stop a ledger node.

**Test.** `the_smallest_deposit_follows_the_base_fee_from_outside_the_settings`, seen to fail without the fix.

**Cost.** A ledger node of 0.3.0 that restarts on a new bundle takes deposits down to $0.000001 until it is upgraded.
