# One failed look-up kept a refund pending for five minutes

**Found by** a whole run of the tests, in which `short-cut-after-rotation-loses-tool-result` ended with "money is still pending". Under load it did so again in 11 of 30 trials.

**How it showed.** A tool ran across a rotation, and the wallet's line was down for 3 s near its end. The tool's result came, and the store had its charge. But the proxy still counted the whole reserve of $1 as pending over a minute later.

**Cause.** At a switch the wallet lets go of an open call that is no model's, and looks its ticket up at pauses that double from half a second. A failure's pause doubles from 10 s, and both go by one count.
So when the sixth look-up fell into the cut, the next was 320 s away. It hardly showed while a switch [settled such calls](../rooms.md), since the first look-ups then found the ticket.

**Wrong guesses.** That the gateway had not settled the call, which its audit disproved. That the crossing had been cut short, which the wallet's history disproved.

**Fix.** A failed look-up of a spend that is known to be running pauses as one that found it running. That costs a few more look-ups during an outage.

**Test.** That script, which shows it only when the timing falls so. It has no test of its own.

**Left.** A wallet that has let go of a call also ignores the ticket that comes with its answer, so the refund waits for the next look-up. A wallet that crosses in parts need not let go at a switch at all, except beside gateways of 1e89b94a.
