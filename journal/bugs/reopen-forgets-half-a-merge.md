# After `reopen`, a half-forgotten merge lost its money

**Found by** a tester, which is a model: 2 of 45 wallets that had run `gather` lost $0.31 or $2.50 of $20.

**Cause.** A transfer counts only beside the ticket that it was sent to. If the store forgets the spend that issued that ticket, or any before it, whoever follows the lanes sees the money leave and never arrive.
The device that made the merge still has the ticket, but dropped it at the next page that it read, or when another slot took it over.

The model's store could not show this, since it had one nullifier for each number. It now forks a lane whose spend is forgotten. Of 600 seeds, 24 then lost money, and 12 had a `gather` or `renew` that failed.

| Fix | For |
|---|---|
| `renew` files a page for each purse that was drawn or had a merge since the last one | The words, which then start behind the gap. A purse whose draw was forgotten could not be closed at all |
| Pages say how much is missing. Devices keep the last 48 lanes that they gave up, and take that much from those that are unspent (F23) | Other devices and slots that run first |
| A merge's memo has 15 bytes of its target's nullifier, and lanes are told apart by nullifier | A spend that is made again issues another ticket with the same number. The old transfer would make each of its proofs fail |
| New lanes' numbers are partly random | A draw that was made again gave two purses one name |
| The audit of pages runs beside the rest of `renew`, and a returned lane counts as listed as a deposit does | A closing that waited for a forgotten page |

| Not chosen | Why |
|---|---|
| Make the forgotten spend again with the same state | Its state depends on its epoch and a random salt, so no copy could read it later |
| Put the target's note into the second half | It does not fit the memo |
| Take every unspent lane that was given up | A forgotten spend doubles its lane, so honest wallets would mint nearly their whole balance |
| File no page while money is missing | The device that knows may be lost |

**A mistake on the way.** Money seemed missing in 248 of 300 ordinary storms, because a target that is already spent is followed without asking for its source. That now counts as the transfer's arrival, and about four are left. A false entry costs look-ups.

**Test.** `no_money_is_lost_whatever_a_reopened_store_has_forgotten`, with one to three devices. None of 6,000 seeds ends with too little, and two are stuck.
On real processes, 16 wallets ran `gather` just before two of six disks were lost. The words of one found $17.50 before `renew`, and those of all found $20.00 after it.

**Cost.** Up to 11 kB in the common purse's record. A `renew` in the epoch of a draw or a merge pays for one more page.

**What is left.**

- The money returns only when the device that made the merge runs, after a page has said that it is missing. A page by 0.4.0 drops that word.
- If a purse's draw is forgotten, and its holder gives it up before it has a page, no closing finds its lanes. `nor_is_a_purse_stuck_whose_closing_is_half_forgotten` is the expected failure. Seed 4796, in which a `renew` keeps failing, is not traced.
- The model forgets no crossing and no payout.
