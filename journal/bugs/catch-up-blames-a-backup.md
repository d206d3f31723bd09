# `balance --catch-up` said that a wallet was from a backup when it was not

A model that tested payouts saw it in two runs of four, after a voided payout had expired: the $15 showed as both `expired` and `out_of_reach`, with "This state is from a backup".

**The figures were right.** `out_of_reach` is a part of `expired`, and is not added to it. `--catch-up` tells the wallet that a copy may have been in use, and such a copy could have moved the credit in an epoch that the store has forgotten.
A snapshot has the same state and gets the same answers, so the doubt cannot be dropped. The payout plays no part: on a running cluster, a deposit that just expired gave the same.
It seemed a matter of chance because a plain `balance` or `renew` writes such a lane off from the second epoch after its lifetime, and a later `--catch-up` has nothing to doubt.

**What was wrong** was the message, which named only a backup or a rebuilt state as the reason. It now names catching up too, as do the manual and `Balance`. Only words changed, so there is no test.

**Not reproduced.** A later `renew` was reported to fail with that message. Here it succeeded in all four runs with credit out of reach, while `balance` went on failing until the loss is accepted.
By the code, `renew` fails so only while other credit waits for the missing credit, as after a change of key.
