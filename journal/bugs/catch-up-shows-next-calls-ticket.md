# `balance --catch-up` looked up the ticket of a proxy's next call

**Found by** a tester, which is a model: `catch-up-shows-next-calls-ticket`.

**Cause.** The command followed every purse that it did not hold itself. The result was not even used for a purse of the same wallet, which the figures take from that process's saved lanes.

**Fix.** Just before a count, the command reads the slots that running processes have. It leaves out their purses, and any that they are drawing.

Telling the proxy which tickets had been shown was rejected. The look-ups would still link its earlier calls, and it could pay before it heard.

**Test.** The script. It costs nothing, and saves look-ups.
