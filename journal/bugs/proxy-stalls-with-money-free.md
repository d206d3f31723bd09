# A proxy stopped at 977 open calls, with $802 unused

**Seen.** With $900, only 977 of 1,300 streams began, though each reserved just $0.10.

**Cause.** Seven draws had taken all of the common purse, and a purse holds 256 lanes. Once those with money were full, their large lanes went whole to single calls.

**Fix.** Purses and lanes [shrink as calls pile up](../thousands-of-open-calls.md).

**Test.** `a_throng_of_calls_can_reserve_a_third_of_the_balance` stopped at the same 977 without the fix, and `ten_thousand_calls_are_open_at_once_and_few_have_waited` at 1,394.
