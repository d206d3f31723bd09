# The page showed a lost wallet's deposit code

**Found by** a tester (a model). The browser dropped IndexedDB and kept localStorage. A new wallet showed the old code, and $20 went to the old wallet.

**Cause.** The page kept its own copy of the unpaid code, which named neither its wallet nor its date.

**Fix.** The page keeps none. The wallet's state already lists its unpaid codes, and `depositCode({ reuse: true })` gives the newest. Pay in asks every two seconds, and hides the code if that fails,
so an open tab also stops showing the code of a wallet whose data has been cleared.

The mark that the words are on paper had the same flaw, by reading: a failed recovery in one tab could set it for a wallet that another tab was making. It now holds a hash of the words.
The `true` of 0.4.0 still counts, and is removed before any wallet is made.

**Tests.** `tests/bugs/page-offers-lost-wallets-code`, and the end of `page-loses-answer-to-quota`. The race of two tabs has none.

**Cost.** An open Pay in fetches heads once more in each round.
