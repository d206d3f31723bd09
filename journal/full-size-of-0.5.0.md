# 0.5.0 at full size

## The questions

One machine of 32 cores carries about one gateway's share, and its loopback has no packets to speak of. So two questions need many machines.

1. **Do the other regions keep serving when one is cut off at the peak?** At 250,000 short calls a second, [0.4.0 collapsed](full-size-of-0.4.0.md). The fix has run only at an eighth of that, in [a rehearsal](rehearsing-the-full-size.md) whose lost region had no home.
   This takes every node of the full size, 2 million real deposits, and the cut as the cluster's first fault.
2. **Does a region's share of chat, 41,700 a second, hold on a network,** at what p99, and while a gateway and a relay are lost?

Chat at the whole target would take about 6,000 cores with its load, and 2,048 is the most to be had. Twelve small machines prove the commands first.

The cut made every relay collapse, by a rule that looks at lost packets. So a third question came up, for a cluster of two relays: does the mended rule let a relay recover on that network?
