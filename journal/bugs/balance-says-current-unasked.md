# `balance` said `current` of purses that it had not asked about

It looks up no lane of a running process, nor of one that has paid in the last ten minutes, since that would link their next calls (F19). A copy could have paid from those, and the figure was then too high.

**Fix.** `current` is false then, and so is `exhaustive`, which `--catch-up` had claimed beside a running proxy. `collected` has the old meaning, which scripts wait for.
Making `current` equal to `exhaustive` lost: a plain `balance` with no other process does ask about every lane, and is right.

Tests: `a_process_that_has_just_paid_says_that_it_may_have_missed_a_copys_call` and `a_balance_beside_a_proxy_is_not_current`.

**Cost.** None.
