# One failed look-up kept a refund pending for five minutes

**Found by** a whole run of the tests, in which `short-cut-after-rotation-loses-tool-result` ended with "money is still pending". Under load it did so again in 11 of 30 trials.

**How it showed.** A tool ran across a rotation, and the wallet's line was down for 3 s near its end. The tool's result came, and the store had its charge. But the proxy still counted the whole reserve of $1 as pending over a minute later.

**Cause.** At a switch the wallet lets go of an open call that is no model's, and looks its ticket up at pauses that double from half a second. A failure's pause doubles from 10 s, and both go by one count.
So when the sixth look-up fell into the cut, the next was 320 s away. It hardly showed while a switch [settled such calls](../rooms.md), since the first look-ups then found the ticket.

**Wrong guesses.** That the gateway had not settled the call, which its audit disproved. That the crossing had been cut short, which the wallet's history disproved.

**Fix.** A failed look-up of a spend that is known to be running pauses as one that found it running. That costs a few more look-ups during an outage.

**Test.** `a_failed_look_up_of_a_running_call_puts_the_next_off_no_longer_than_an_answer_would`. The script shows it only when the timing falls so.

**The cause behind it.** A wallet that had let go of a call also ignored the ticket that came with its answer, so the refund waited for a look-up. So it was after any answer that lay unread for 5 s.
It now takes that ticket in, which spares the look-up. The wallet's storms let go of calls too, and `the_ticket_at_the_end_of_an_answer_that_is_read_late_is_taken_in` shows it on real processes.

**Letting go at a switch stays.** A gateway of 1e89b94a settles a download at a switch, sends its ticket only at the end, and knows no room. A wallet that held on would pay for nothing there for up to ten minutes, and it cannot tell the gateway's release.
The rule can go with those gateways. Until then it costs some look-ups of each call that outlasts a switch.
