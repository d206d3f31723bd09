# A rotation kept a client's answer from the tool that waited for it

A model found it while testing 0.4.0. Script: `rotation-loses-paid-tool-result`.

**How it showed.** A tool of $0.50 asked its client a question, and the key was rotated. The answer hung in the proxy until the server gave up, and the tool was charged.

**Cause.** The answer is a paid message, so it waited for the crossing. That waited for the tool's call to end.

**Fix.** In the epochs within an hour of a switch, gateways take an answer or a cancellation unpaid, and wallets send it so. Neither begins work. Every wallet does alike, so it does not show which has yet to cross.

**Options.** A gate is used once, so free money cannot cross ahead of the rest. An ended generation must buy nothing. Settling the tool early would charge for a result that may never come.

**Wrong guesses.** At first any failure of the unpaid call led to paying, which a model that tested it broke with `short-cut-after-rotation-loses-tool-result`. It is now tried again.
A client that buys its answer with the same wallet, as for sampling, [still waited in a circle](rotation-loses-sampling-result.md).

**Cost.** The base fees of those messages, for which the limits on free calls stand in. One that is under way at the switch may arrive twice. An answer above 1 MiB still waits.
