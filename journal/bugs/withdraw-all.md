# `withdraw` took only a part, or gave a false reason for failing

Covers `withdraw-all`, `withdraw-nothing-free` and `withdraw-says-redeemed`. Found by a model, in the first independent check of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| With calls under way, `all` used up the reference on a part of the balance | It added up the lanes that were idle at that instant | It waits for running calls, and fails while any other lane holds money |
| With the store down, it said that $0.00 was free | "No next step" stood both for too little money and for money that cannot be moved | It names what holds the money up, if the balance would cover the amount |
| Across a rotation it called a new payout redeemed | It judged the begun payout before crossing, and read "cannot be proved" as "redeemed" | Each round catches up and crosses before it chooses |

**Tests.** `all_is_never_a_part_and_a_failure_names_its_cause` and `a_withdrawal_that_meets_a_rotation_crosses_and_goes_on`.

**Cost.** `withdraw all` fails after 30 s on a wallet that is never without a running call. An amount still works there.
