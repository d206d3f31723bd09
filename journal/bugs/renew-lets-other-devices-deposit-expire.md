# A second device's deposit expired beside a wallet that kept renewing

`renew-lets-other-devices-deposit-expire` was found by a tester of 0.5.0, which was a model.

**How it showed.** An owner recovered a wallet on a phone, paid $50 in there, and went on using only the laptop. That called and renewed in each third of a lifetime, and never showed the $50, which expired.
It took over 1,024 deposits of other customers between two runs, or 32 epochs, and no fault.

**Cause.** Past that many leaves a wallet looked only for its own codes, and never went back. It searched everything once it had seen another device's purse, but a device that has only paid in has none.

**Fix.** Leaves that were passed over become a backlog once the first is an eighth of a lifetime old. A running proxy reads that between calls, and so do `balance` and the upkeep after `wallet call`.
At a quarter [a call waits for it](short-package-runs-let-top-up-expire.md), which leaves a quarter to spare if a device runs only in each half. `renew` and `gather` read everything, and fail if they cannot.
A search that fails no longer keeps the known credit from being renewed.

| Other way | Why not |
|---|---|
| The second device files a page when it hands out a code | That needs money before the first deposit, and ties the code to a page by time. Devices of 0.5.0 would still file none |
| It files one when it sees the deposit | It may never run again |
| Search only if the words were ever shown | `init` tells every owner to write them down, and a copied directory needs no words |
| Ask the ledger for the wallet's own codes | That names its deposits |

**Tests.** `a_call_finds_among_many_deposits_that_of_a_device_which_has_only_paid_in` and `renew_takes_in_even_the_newest_deposit_of_another_device`.
[An older test](crossing-reads-whole-tree.md) used `renew` to show that a crossing reads few leaves. It now crosses by `upkeep`, as calls do, with the same limit.

**Cost.** It is real, and was the reason for the old rule. Every wallet in use now reads each leaf that is added, once: 40 bytes and [about 20 µs](../words.md#on-real-processes). Holders of allowances have no codes, and read none.
These figures are worked out, and not measured. If 2 million customers each pay in monthly, a wallet reads 80 MB and computes for 40 s in a month. If all of them are in use, that is 500 Mbit/s in all, of tiles that never change and that any cache can serve.
