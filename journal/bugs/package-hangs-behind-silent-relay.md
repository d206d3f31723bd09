# The package's calls hung behind a silent relay

A tester, which is a model, found this in 0.5.0. Two calls of the npm package had not failed 150 s after their only relay froze.

**Cause.** A call is given up at 90 s only if its link is mute, and that took an unanswered ping. `fetch` has no pings.

**Fix.** Once a call's tries go unanswered, a new request to the relay stands for a ping. If that has no reply in 30 s, the link is mute.

**Test.** `package-hangs-behind-silent-relay`.

**Cost.** None while a relay answers.
