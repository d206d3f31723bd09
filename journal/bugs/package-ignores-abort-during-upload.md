# A stalled upload ignored its signal

**Found by** a tester (a model), with `tests/bugs/package-ignores-abort-during-upload`, which is the test. The call never settled.

**Cause.** The body was read before the signal was looked at.

**Fix.** The body is piped under the signal, which also cancels its source, as a race would not. It costs nothing.
