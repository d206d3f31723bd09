# Equal calls hung for ten minutes, and then lost their answers

A tester, which is a model, found this in 0.5.0. Of three equal calls behind a frozen relay, one failed at 90 s and two hung.

**Cause.** There was one file for each likeness, and a call that could not save its own waited on.

**Fix.** [One record of a call](../one-record.md): equal calls have an entry each, and a repeat takes one.

**Test.** `second-of-two-equal-calls-is-not-put-off`.

**Cost.** None.
