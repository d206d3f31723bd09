# A job that was a few seconds old when its only relay froze was not collected

**Found by** [the test of the ended losses](../testing-the-ended-losses.md#what-was-found). Of jobs that were sent 1, 3, 6 and 20 s before the freeze, one waited ten minutes, was charged, and left no claim check.

**Cause.** The first guess was a link that never counts as mute. It was wrong. A read of 400 bytes marks a connection as *crowded*, and a mute link that had ever been crowded since its last byte counted as
"in line at its relay", which was never put off. The wallet's own fetch of heads is such a read, and comes every 10 s. So the job's age mattered only by chance.
That rule is from before [parking](../parking.md), when a relay could hold an answer's only copy.

A sweep of the outage over 50 s of a call's life found two more ways to end with no claim check:

- A search that had once heard a gateway counted as heard for good. If the outage began after that, the call was given up and not put off.
- A link that has no pings is never mute. After its ten minutes the call failed with no check, although the answer is parked for a day.

**Fix.** A backlog counts as a sign of life like any other, from which the 90 s run. A gateway counts as heard for 15 s. A wait that runs out also leaves a check.

**Test.** `a_call_is_left_to_its_repeat_whenever_its_only_relay_falls_silent`. It costs a call nothing.
