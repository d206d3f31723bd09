# A wallet with no copy showed too much, and listed money as found again

Three tests met this by chance: a subscription whose instalment needed most of the balance, 64 stuck calls beside a command, and a recorder's storm whose `expired` was one fee too high.

**First cause.** A proxy closes its purse for a large call while a small one runs there. The common page lists that lane as the purse's rest, at its full value, and the closing ended there.
The rest then counted as another device's. The call's charge went into the history and never came off the rest, so the next check found it "again".

| Option | |
|---|---|
| Take each charge off the rest's bound | The next page that is read puts the old bound back, and the money stays "elsewhere" |
| File no page until the calls end | The large call would wait for a stream of hours |
| Close the rest anew, as a stranger would | It looks up the holder's own running calls together. Kept only for when a page's answer is lost and the lanes have moved since |
| The closing goes on under the new listing. **Chosen** | No look-up. Unless somebody waits, the rest's lanes share one more page |

The first draft had a hole, found by reading. An own closing with an expired lane searches the purse's pages, which for a rest lead to money that has already left. Such a closing is now dropped.
A second hole lost money in one storm of 1,000, and in none of the usual 300. After a lost answer, a closing went on although it had made a move that the page lacked.
It had looked for such a move by a lane's number, and never found one. It now goes on only if the page lists every lane that it has moved.
When a command closes the proxy's purse, nobody follows the rest. `balance` now counts it, which shows nothing that its closing will not.

**The kind.** The model had never kept books. A new storm has a proxy and commands on one history, with kills, adoptions, lost answers and refunded fees. No entry may name another copy or found money.
With the first cause mended, and with upper bounds and open spends already excused, 31 of 200 seeds still failed.

| Cause | Mended by |
|---|---|
| Totals come from the slot that has followed most spends since the page. Readers of a page counted the spend that paid for it, and its filer did not. So a slot that was halfway won, and was off by up to $5 of $20 | All count alike |
| Two slots had each followed spends that the other had not, or the furthest was in mid-merge | A check books nothing if another slot has moved the common purse meanwhile, and is made up to three times |
| One slot had dropped a lane as dust, and another still listed it | It is left out of the balance, up to what the history has written off |
| Pages counted dust that its holder had reported, or from which another slot then paid a fee | Dust is booked only up to what is missing |

The first two left 6 seeds, one of them the storm's own mistake. Comparing the slots' lanes after the check, in place of the second rule, left 11 of 4,000: a slot can file a page without having caught up.
A wrong guess: forgiving the pages' excess dust for good. Their count can fall again when another slot's page wins, and real dust was then called another copy's spending.

The books now hold on 4,000 seeds. Seed 2041 fails another check: a slot adopts a purse that it has itself closed, and offers a spent ticket for a call. That links the call to the closing, as any old copy's does.

**The fee in `expired`.** Its files were gone, so this is by reading. A refunded move leaves 1,250 nano-dollars in a head. One slot's page counts them, while another slot's closing spends 1,000 of them to stop the holder.
That gives the very figures that were seen. A head too small to be refilled is now left alone. If a fee is still paid from booked dust, it comes off `expired` again.

**A test that was thought flaky.** `renewals_go_on_under_their_cap_when_the_base_fee_has_risen` had failed once with notes, and load was blamed. It could never pass: it expected upkeep to cost one base fee, and a page costs ten.
The cap is on the base fee, so upkeep with notes can cost ten cents and more without consent. The first half of a merge is not excused from consent, so a closing may wait for `prices --accept`. Neither was changed.
