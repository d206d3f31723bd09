# A lost deposit could not be sent again

A tester, which is a model, lost a deposit that had been paid on its code's last day (`lost-deposit-cannot-be-sent-again`). The runbook's own rotation began the next epoch, and the repeat was refused as `expired`, for good.

**Cause.** A repeat after a loss was judged like a new deposit.

**Fix.** The rotation that follows a loss begins the lifetime of each earlier code anew. The node that takes the request puts the later epoch into the log's entry, so the replicated rule is unchanged.
A check still calls such a code expired, so billing takes no new money for it.

**Test.** The script.

**Cost.** For a code's lifetime after such a rotation, billing that checks no code can fund one that had expired.
