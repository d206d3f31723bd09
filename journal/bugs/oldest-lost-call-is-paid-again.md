# Past 2,048 lost answers, a repeat was paid for again

The manual admitted it. Test: `a_repeat_of_the_oldest_of_too_many_lost_calls_is_not_paid_for`. It was not shown on real processes.

**Cause.** The wallet dropped its oldest entry to keep its state small.

**Fix.** No entry is dropped early. Those of lost answers and of stopped proxies end within ten minutes anyway. Only an undecided refusal has no end, so past 2,048 of those an app is told that its call is in doubt, and not to try again.

**Cost.** For ten minutes after several kills of a full proxy, the state is larger, and each call slower.
