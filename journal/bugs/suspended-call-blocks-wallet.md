# A suspended call kept its lane

`suspended-call-blocks-wallet` was left over from [the fix for unread answers](unread-answer-blocks-wallet.md), and named by the model that made that fix.

**How it showed.** A `wallet call` was stopped, as by Ctrl-Z, with the wallet's only lane. Its call was settled at once, and the next call still waited until it was resumed.

**Cause.** A lane is leased by a file lock, and only its holder gave that up.

**Fix.** A process that has waited 10 s looks up the spend of the largest lane that another one holds. If that is settled, and 5 s later still uncollected, it removes the lock's file and leaves a mark in it.
The lane is then like one whose process was killed. The holder reads that mark under the state's lock, and saves no more spends of the lane.

Removing the file alone would be worse than the bug. A holder whose connection broke meanwhile gets its refund ticket a second time, finds no attempt left for it, takes it for another copy's,
and pays for the call again. It now knows its own spend by the salt, and otherwise reports the call as unsettled.

**Tests.** `a_suspended_call_gives_up_its_lane_and_keeps_its_answer` fails without the takeover. `a_call_whose_refund_another_process_has_collected_is_not_paid_again` fails without the second part.

**Cost.** A process that waits behind another's long call looks that call up every 10 s. A long answer is still cut off once it has lain unread for 60 s, as any caller's is. The manual promised all of it, until a model that tested this fix got 213 kB of 1 MB after 85 s. A process that is stopped in a save keeps the whole directory. One that is stopped before it sends is [a bug of its own](suspended-proof-blocks-wallet.md).

**Still open.** That long answer is paid for and lost. A stopped process reads nothing, and a gateway cannot tell it from a caller who means to hold its memory and a backend's connection, so any limit there only moves the loss.
Catching Ctrl-Z in order to read on would leave the shell waiting, and no process can catch SIGSTOP. `suspended-call-loses-long-answer` shows it, and is expected to fail. An app that is suspended behind `wallet serve` keeps up to 16 MiB.

**A second process was tried.** In a prototype outside the program, a front process started `wallet call` in a session of its own, with its output in a nameless file, and printed from that file. With the front stopped for 75 s, all 32 MB came.
So a fix for Ctrl-Z exists. It was not built into the wallet, for lack of time to test what it changes: Ctrl-Z would no longer stop a call from paying, every signal would have to be passed on, and answers would be written to disk.
It does nothing for a machine that sleeps or a container that is paused.

**How it ended.** [Answers resume](../wallet-resume.md), and a gateway waits ten minutes for a caller that reads nothing. [A longer pause](../default-harms.md#a-reader-that-stops) can still lose one.
