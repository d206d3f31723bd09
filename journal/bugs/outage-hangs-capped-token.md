# A capped token hung after an outage

Script: `outage-hangs-capped-token`, by a model.

**How it showed.** Near its cap, a token's call got a 503. Its next call waited for ten minutes at a healthy cluster.

**Cause.** The refused spend still counted as an open reserve, rightly, since a relay may deliver it. The waiting call only looked it up, which decides nothing.

**Fix.** A call that waits for its cap cancels that caller's spends which nobody attends to, one at a time, as it does under the day's cap. It leaves signed spends alone. If the cancel fails, the call fails with that cause.

**Cost.** A base fee, which the cancel would have cost ten minutes later.
