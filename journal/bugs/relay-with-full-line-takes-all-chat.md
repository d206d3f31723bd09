# A relay with a full line went on taking chat

Script: `relay-with-full-line-takes-all-chat`. First seen [at full size](../full-size-of-0.4.0.md), and a model that tested load then showed it on one machine.

**Cause.** A relay refused calls only for want of processor time or memory.

**Fix.** Five times a second it asks the kernel about each connection that it writes to. One lags if bytes from before the last look are unsent though the caller has room, or if it repeats many segments. Downloads are left out, since they lag on any line. Each address has one say.
While over an eighth lag, calls are refused, and afterwards the line is kept a little below what it then carried. A resume that has failed twice says so, and gets a quarter more room.

| On a line with room for 60% | p99 of events | Resumed |
|---|--:|--:|
| No limit | 14 to 18 s | Hundreds |
| Full if most addresses lag, and 64 at least | 13 to 14 s | 372 to 524 |
| An eighth and 8, with the gateway's rule for the limit | 4.8 and 12 s | 0 to 4 |
| And refusing at once while it is full | 3.7 to 7.3 s | 0 to 5 |
| The same, with a thirty-second counting as full under a limit | 3.1 to 6.1 s | 0 to 126 |
| **A limit that goes by the bytes carried** | 3.3 to 3.7 s | 0 to 4 |

**Wrong guess.** A full line does not slow most connections. It stalls about the share that does not fit, and leaves the rest prompt. The gateway's rule failed because it returns halfway at once, and ten times as many callers were waiting as it had room for.

So few addresses are cheap for an attacker. But a full line carries all that it can until the lag ends, and his lag outlasts the line's emptying. It is then ignored for a minute.

**Tests.** The script, `a_full_line_is_given_about_what_it_carries` and `callers_who_lag_on_purpose_cost_the_others_little`.

**Cost.** Up to two system calls for each look. A relay can tell a third try at a resume from a call.

**Left.** A line that only downloads fill is not noticed, nor is any outside Linux.
