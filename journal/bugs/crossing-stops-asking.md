# A crossing waited a whole epoch for payouts that had been closed

In a recorder's storm, a wallet with $437 had not crossed 950 s after a rotation. A killed `withdraw` and an unfinished closing were suspected, and neither had a part.

Its state, decoded by hand, had no closing and no open spend in the old generation. It had four old payouts, and was asking about none of them.
A gateway had said "paid out" just after the switch, before the ledger had closed them. The wallet noted the epoch of that answer, and marked each lane to be asked about again.
Reading another process's page makes those lanes anew, without the mark, and so does the end of any other payout. What was left was the rule of one question in each epoch.

An old generation's payouts now count as unasked whenever their lanes are made anew. The model had missed it because its ledger closed payouts at the very switch.
A story now has that delay, and the storms still do not.
