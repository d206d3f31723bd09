# After a restart, a call that no backend saw was reported as run

Script: `restart-says-unrun-call-ran`, found by a model that tested the clients.

**How it showed.** A proxy was killed while the store stalled. The gateway called no backend, and charged a nano-dollar less than the base fee. The next proxy gave the repeat a final `answer_lost`, which said that the call had run.

**Cause.** Only a call that collected its own ticket knew what that charge means. Doubts and notes took any charge for a run.

**Fix.** Whoever saves another's refund ticket makes the same test, and such a charge leaves no doubt and marks no note.

**Test.** The script, which failed before the fix.

**Cost.** The charge is compared with the base fee that the collector knows. If that has changed since the spend, the repeat is refused as before.
