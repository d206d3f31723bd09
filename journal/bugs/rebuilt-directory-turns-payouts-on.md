# A rebuilt directory let a restore turn payouts back on

`rebuilt-directory-turns-payouts-on` was found by a model that tested the operator's tools.

**How it showed.** Payouts were turned off after the last backup. The operator's machine was lost with the ledger, and its directory rebuilt from `secrets/` as the manual says. After `payouts resume` the restored ledger redeemed a voucher.

**Cause.** [The note of the last setting](restore-turns-payouts-on.md) is in `operator/`, and a missing note was read as "nothing has changed".

**Fix.** `provision` marks an `operator/` that it makes anew for keys that exist. While such a directory has no note, `payouts resume` after a restore leaves payouts off, and says why.
It gets a note from the next `payouts on` or `off`, or from the next `backup`, so a directory that was rebuilt long before a restore changes nothing.

**What lost.** A copy of the note in `secrets/` passes the script. But `secrets/` is offline when payouts are turned off, and is backed up once. Taking every missing note for "off" would catch each directory that 0.3.0 made.

**Test.** `a_rebuilt_directory_leaves_payouts_off_until_it_has_learnt_their_setting`. It was seen to fail without the fix.

**Cost and limit.** One empty file. An operator who loses both at once has to run `payouts on`. A failed audit is still forgotten with the directory, until the audit that ends every restore.
