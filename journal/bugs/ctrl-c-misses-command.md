# Ctrl-C missed a command with a process group of its own

Script: `ctrl-c-misses-command`, found by a model that tested the clients.

**How it showed.** Three presses did nothing to `wallet run -- timeout 600 python app.py`, and the app made 16 more paid calls.

**Cause.** `run` passed on no typed interrupt, since a terminal sends it to the whole group. `timeout` leaves that group. [The rule for a signal that a process sends](run-doubles-group-interrupt.md) already checked for that.

**Fix.** The same check now holds for both. It costs nothing.

**Test.** The script, which needs a controlling terminal.
