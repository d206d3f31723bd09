# `balance` and `history` listed money twice, or blamed a copy

**Found by** testers, which are models, on real processes, and then by a new test of the wallet's model.

| Script | Cause | Fix |
|---|---|---|
| `history-books-expiry-twice` | Each slot entered its own view's loss | A report only explains. The amount is what all slots together lack |
| `expired-purse-is-blamed-on-a-copy` | In the epoch after its lifetime, a lane was struck out with no report | It is reported, and after a lifetime with no page all that is gone has expired |
| `holder-books-a-recall-as-a-copys-spending` | Nothing entered what the owner took | Each taken note is entered once, by its ticket |
| `voided-payout-counts-as-elsewhere` | A returned payout is listed as a purse that no slot holds | No device can pay from one, so it is the wallet's own |
| `take-back-counts-other-allowances` | It printed the rise of all receipts, and what was owed counted as free | It counts its own visit's notes. What is owed is `allowed`, and is granted again before the command ends |
| `expired-allowance-is-not-counted` | A visit only lowered what was left | The visit reports it, and `balance` visits an allowance that is past its date |

**The design.** The plan was a table of postings, each with an id. But two slots do not agree on what a loss is called: a stale one loses one large ticket, and a newer one three smaller ones that came of it.
In the first script they reported $4.38 and $3.83 for the same money. Ids work for taken notes and for allowances, and are used there. For expiry the one source is the sum over all slots, and `expired` is now read from the books that `history` is.

**What the model found.** `each_figure_is_right_after_every_step` has an owner with two slots and a holder. It deposits, calls, allows, takes back, withdraws, voids, rotates, changes the fee and sleeps past lifetimes, and holds each figure against the store's.
With the six fixes in their first form, 224 of 300 seeds still failed.

| Cause | Seeds left, of 300 |
|---|---|
| A slot that had found no page ranked behind one that had not looked, and a slot's count of an allowance was ignored | 71 |
| Reports of expiry were missing on several more paths, and the pages' sums begin again after a lifetime with none. Mending each path was a wrong guess: the lack of any page is the evidence | 18 |
| [Some commands filed no signpost](allowing-files-no-signpost.md), and `take-back` first granted what it was about to take | 8 |
| A process began from a stale slot after the pages were gone, and dropped a newer slot's payouts and allowances. A page undid a void that one slot had seen. Adoption preferred an empty closing to the holder's lanes | 0 |

A tester then found that a holder which upgraded from 0.4.0 entered a recall that it already had as a copy's spending. Its first reading now enters only what is still missing.

**Cost.** The state has five new optional fields, which 0.4.0 passes over. A write with an expiry adds up all slots. `history` has a new kind, `recalled`, for holders.

**What is left.** Eight of 2,000 lives still fail. In five a holder calls a recall a copy's spending: the one that was traced had slept until the taken note was a lifetime old, and no page named it.
In one a partly expired purse counts as elsewhere, which is `so_it_is_after_part_of_a_purse_has_expired`. One balance is a fee too high, and one `allowed` differs from the list.
Once an allowance's pages are gone, its owner cannot know what the holder had spent, so `expired` has the last upper bound. The fees of the owner's visits are another copy's spending to the holder.
