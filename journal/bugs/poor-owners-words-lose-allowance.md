# The words of an owner who had allowed everything lost the allowance

**Found by** a tester, which is a model, on real processes: `poor-owners-words-lose-allowance`.

**How it showed.** The owner had $0.0002 left, and every `renew` succeeded. A lifetime later its words got back $0 of $5.

**Cause.** Upkeep took a page that nothing could pay for as done. Only the owner's pages have an allowance's key.

**Fix.** The owner takes the price of eight pages from its richest allowance (L8). The visitor splits that off, and takes it as it takes any lane back, so holders of 0.4.0 understand it.
Each allowance is asked once in an epoch, which bounds what a hostile one can waste. If none can pay, `renew` fails and says why.

Only failing was not chosen, since a wallet that only serves would never be told. Keeping more back at `allow` only puts the day off.

**Test.** `the_words_of_an_owner_who_has_allowed_everything_still_find_it`, over five lifetimes. It failed before the fix.

**Cost.** Holders of such an owner lose some tens of base fees in a period. The owner's history lists them as taken back.
