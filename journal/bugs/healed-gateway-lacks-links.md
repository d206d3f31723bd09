# A gateway took calls before it had its links back

A model that tested faults from outside found it.

**How it showed.** Seconds after a gateway's isolation had ended, a tool's call on MCP's older transport got a free 502, although its session was at another gateway.
In seven cuts, the links between gateways came back up to 3.1 s after the store's.

**Cause.** A dial waited 3 s for its answer, and the pause of up to 4 s began only then. A call that needed the link meanwhile was refused at once.

**Fix.** A dial's own time counts toward the pause, which is a second at most. The call waits for its link, within the 3 s that its question always had.

**A wrong start.** I first repeated the question until it was answered. But the stream takes each call's id only once, so a repeat after a lost answer would have had the call charged without its stream's word.
