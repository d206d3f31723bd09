# `status` was healthy while calls were refused, or an audit had failed

Scripts: `status-healthy-on-full-disks` and `status-gateway-cut-off`, found by the first independent check of 0.3.0, and `status-hides-failed-audit`, found by a reading of the code and then a run.

**How it showed.** With every store disk full, with a gateway 28 s behind the newest root, and with a failed audit whose leader was not listed, `status` said `healthy`.

**Cause.** Health was the absence of complaints. Nothing read the gauge of disk shortage, nothing compared a gateway's head with the ledger's, and a missing page said nothing.

**Fix.** A shortage is a note while merges are put off, and a concern once claims are refused. A gateway or relay that is behind the ledger's head is asked again for 3 s,
the promised time, and then named. The audit's figures come from any ledger node when the leader's page is missing.

**Test.** `a_full_disk_a_stale_gateway_and_a_followers_word_of_an_audit_are_named`, which failed before. It points `status` at stand-in admin ports. The scripts cause the real faults.

**Cost.** `status` takes up to 3 s longer while something lags.
