# After `reopen`, a redeemed payout is not shown as withdrawn

Rank 2, and open.

**Found by** the recorder (`promises reopen`), in two of three runs: billing had redeemed $1.68, and then $0.08, more than two devices showed.

**Cause.** The product's, and not the checker's. The $0.08 was withdrawn while the survivor was paused. The model shows how that goes: the store forgets the payout's draw and its pages, and another device spends the same common ticket and files other pages under those numbers.
The first device takes those over, and they list no payout. The amount is back in the balance, which is the doubling that the provider bears. The user loses nothing, but `withdrawn` is too low, and by reading the reference is free again.

**Fix.** None was tried. A device would have to tell a page of another branch from a later one, and put its own payouts back on it. Pages do not name their predecessors, so that needs a new format.

**Test.** `a_payout_stays_withdrawn_although_its_draw_and_pages_are_forgotten`, an expected failure.

**Also seen in that run,** and not traced. An allowance that was granted in the window was missing from `allowances` for some seconds, and was then taken back whole.
The books of the copied wallet `twin` failed too. That check wants its loss to match its tickets' charges, which a forgotten spend can break, so it may be the checker's fault.
