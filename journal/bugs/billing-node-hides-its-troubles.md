# The billing node hid three troubles

Testers, which are models, found each on real processes.

| Script | What happened | Cause | Fix |
|---|---|---|---|
| `revoked-billing-node-looks-healthy` | A revoked node refused every payment, and `status` was healthy | It has no link on which to hear of revocations | It [tries the ledger every few seconds](../every-payment-ends.md), and any failure shows. The sample topology no longer names it `billing`, which `revoke billing` would also hit |
| `billing-node-hides-expiring-certificate` | One gift hid that the checkout's certificate had 20 days left | The ledger's gauge was set by any caller of that role | It passes over the node's requests, by their `User-Agent`, since the two can have one name. The node reports its own |
| `wrong-date-deletes-every-gift` | Three seconds of a wrong date deleted every gift | The sweep ran at the start, by one reading of the date | A gift goes only if it has expired by two readings that are a day apart |

**Test.** `billing-nodes-troubles-are-named`.

**Cost.** An expired gift's file stays a day longer, and for good on a node that never runs for a day.
