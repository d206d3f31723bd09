# A split that was answered without its ticket hung every call

One proxy of six waited 467 s for money that it had, in a recorder's storm with notes, payouts and a rotation.

**Wrong guesses.** Killed `withdraw` processes, the rotation and the check of a proving key were each suspected, since they were what the log showed. None had a part.
Two readings of the purses found nothing, because the fault was below them, in code that lanes share.

**How it was found.** The state file still held the proxy's slot as it was during the hang, before its appended steps. Decoded by hand, it had one lane with one open draw.
The history lacked that draw's fee, yet another process had later closed the purse that it opened. So the draw was accepted, and its job never ended. A partition of the store began one second after it left.

**Cause.** A gateway that cannot settle in time answers a built-in call with 200 and no ticket. For a split or a page, the wallet read that body whole, found no ticket, and took the reply for a stranger's.
But its head had marked the link as carrying an answer, and nothing closed that link. The next offer heard `in_progress` or `already_spent`, and waited until no link could bring the answer, which was never.
A body that broke off did the same. Behind a stand-in that took the ticket out of one draw's answer, the old build was still waiting after 70 s, and the new one paid in 0.5 s.

**Fixes.**

- Such a reply now counts as an answer, whose ticket is looked up. Any reply that is not followed closes its link.
- Every chore has a deadline in the purses (F14), so the next bug of this kind costs 45 s. The model's drivers now hang at every stage, and report late.
  A deadline in the driver alone would have been shorter, but no model runs that. A call's own cancel is exempt, and has a timeout in the call: if the purses ended it, the call would read "another copy spent it" and pay again.
- A waiting call says what for.

Three other proxies took 57 to 114 s. They were fetching and checking 12.5 MB of new keys, one after the other, on a machine with a load of 200. A proxy now fetches both at once.

## Two more from the same night

- **A restored copy's history was $3.89 short.** The test copied the state without the `history` file. With lanes it had never made 32 entries, so none had been filed away. The first guess, a half-followed merge, came from
  reading the gap as twice some amount. The sum itself, -$2.1007, was plainly the last two payouts and their fees. A history that lacks entries now begins with `carried_over`.
- **A redeemed reference was refused after a rotation.** That run was not traced. By the code, a slot that adopted another dropped its vouchers if it reviewed its payouts before it had read the page that lists them. It now keeps them for a lifetime,
  and `withdraw` also looks in other processes' slots. References from before notes are decided by the lanes' own rules, up to the point where those would make a new payout.
