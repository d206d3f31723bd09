# A healthy ledger refused deposits when over 32 came at once

Script: `few-deposits-at-once-refused`, found by a model that tested the core, with 100 ms between regions.

**Cause.** The leader let 32 writes of money wait, so that full batches could not queue ahead of store nodes' reports. It counted a single deposit as it did a batch of 1,024.

**Fix.** It counts deposits, with room for 32 full batches as before. A small write counts as 73, which leaves room for all the 64 requests that each of seven nodes takes, and still bounds the number of entries.

**Test.** `links::many_single_deposits_at_once_find_room`.
