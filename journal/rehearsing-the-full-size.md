# Rehearsing the full size

## The questions

The run at full size is to show whether a region's share of chat holds on a real network, and whether other regions keep serving when one is cut off at peak.
Both [earlier](full-size-of-0.4.0.md) [runs](where-the-time-goes.md) were sized wrongly, and gave void figures. One machine cannot size the next, since what gave way was the packets of a relay's machine, and loopback has none.
So a small cluster of three regions is asked first:

1. How many chats, and how many short calls, does each machine of a role carry now, with a socket for each call? The load rises in steps until something gives.
2. At 70% of that, what do callers see when a gateway, a relay and then a region are lost? A region's loss used to take the others down. Wallets and servers have both changed since.
