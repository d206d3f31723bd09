# A void during an audit hid other payouts

`void-during-audit-hides-other-payouts`, found by a model that paused `audit` while payouts were made and voided.

**How it showed.** With $10 to $13 paid out at every moment, `paid_out` was $0 to $7.

**Cause.** The store has the payouts and the ledger the voids, each as a sum. The audit took off voids whose payouts it had read too early to see.

**Fix.** It reads again until no void came meanwhile. A disturbed reading can only be too low, so one that exceeds the deposits is reported at once, and voids cannot hide that.

**What the fix broke.** It first reported any failed check at once. We forgot the second check, which a low `paid_out` fails: a sound cluster was told of a forged voucher. The next tester found that, as `void-during-audit-reports-forgery`.

**What lost.** Taking off only the earlier voids counts money twice if it came back and was spent during the reading, which would fail a sound cluster.

**Test.** The script, which failed before.

**Cost.** If a voucher is voided during each of 16 readings, `audit` fails and says so. An exact single reading would need the store to list payouts one by one.
