# An interrupt to a whole job reached the command twice

Found by a model that tested the fixes to the wallet's guards. In a terminal, [one of them](run-open-to-other-users.md) caused it. Without one, and for SIGTERM, 0.3.0 did it too.

**How it showed.** After `kill -INT %1`, the command of `wallet run` got two interrupts in 9 of 15 runs. Many programs take a second one for "stop without cleaning up".

**Cause.** `run` passed on every signal that a process had sent, and the command had already had those that went to the group. Nothing in a signal says whom else it went to.

**Fix.** `run` keeps an idle `cat` in its group. On a signal it closes that one's input and sees how it ended. If by the same signal, the group had it, and it is not passed on
unless the command has left the group. Then a new `cat` takes over.

**Set aside.** In a group of its own, the command would need the terminal handed over, and Ctrl-Z and pipelines looked after. Undoing the earlier fix would have `kill -INT` ignored while the app spends.

**Tests.** `a_signal_to_the_whole_job_is_not_passed_on_as_well` failed before the fix. It stops the wallet until the command has had its own signal, since two that wait count as one.

**Cost.** One idle process. Where there is no `cat`, such a signal still arrives twice.
