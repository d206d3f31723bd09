# An answer that one proxy lost was paid for again at the next

Script: `restart-pays-twice-for-cut-in-drain`, found by a model that tested the clients.

**How it showed.** A backend broke a download off while the proxy was draining. The repeat came to the new proxy, and the job ran twice.

**Cause.** A lost answer was remembered only in memory, and its [note](proxy-restart-pays-twice.md) was deleted. So it was with `answer_lost` and a job's final 502, and with a restart between the loss and the repeat.

**Fix.** The memory of a lost answer keeps its note, marked as answered, until the repeat comes or is no longer expected.

**Test.** `an_answer_that_one_proxy_has_lost_is_not_paid_for_again_at_the_next`, and the script.

**Cost.** A proxy that starts within ten minutes of such a loss may refuse that request once, where the old one would have done so for one minute.

**`second-restart-pays-twice`** was found by the next tester, a model. A proxy that answered `answer_lost` for a call which it had taken over deleted that call's note, so after one more restart the repeat of that error paid again.
The repeat now inherits the note. That costs nothing, and only the script shows it.

The same tester found that the fix had caused `run-leaves-notes-that-serve-refuses`: each `wallet run` that lost an answer left its note, and a later `serve` refused that request once for each. The proxy of `wallet run` now leaves none, since its app has ended. Only the script shows it.
