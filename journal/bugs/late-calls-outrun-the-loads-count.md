# An audit was 56 calls above the load's tickets

Script: `late-calls-outrun-the-loads-count`. Seen once, [at 250,000 calls a second](../full-size-of-0.4.0.md).

**Cause.** The load ended by looking up each unanswered spend, and took `not_spent` for final. A request that still sat in a queue was accepted afterwards. The audit was right.
The difference in that run ended in 999 nano-dollars, as the charge for a caller who has left does, which points the same way. That run cannot be repeated here, so other causes are not ruled out.

**Fix.** The load cancels such tickets, as a wallet does, and counts whichever spend wins.

**Test.** The script, in which a hop delivers requests after the load has ended. A frozen relay did not show it, since that reads the resets too.

**Cost.** A base fee for each unanswered call of a bench. The product is unchanged.
