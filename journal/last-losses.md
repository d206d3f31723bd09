# The last rows of ranks 1 and 2

Seven rows are left. Three are limits of the design: a thief with an allowance, a store node's stolen certificate, and records from before notes. The other four each have an attempt in code.
That of [the very old backup](bugs/unmarked-merge-lost.md#searching-for-the-source) is in the product, and ended a part of its row. The three below had only been argued about. Their patches are in [experiments/last-losses](../experiments/last-losses/README.md), and none is in the product.

## A long reply that is charged before its end

[The argument](finality.md#when-a-reply-at-one-price-is-overdue) was that some limit must remain. Two other rules were built into the gateway, with the limit cut to 2 s. A backend then broke off after 4 s, on real sockets.
The table has the part of the price that was charged, from one run of each.

| When the backend breaks off | Today | No limit | After the limit, a break costs the share that was sent |
|---|--:|--:|--:|
| Half of a film has come | 100% | 0 | 50% |
| All but its last byte has | 100% | 0 | 99.99995% |
| A feed has run, or a job's progress with no result | 100% | 0 | 100% |
| Is the call still open, so that its gateway's death would be free? | No | Yes | Yes |

**No limit** ends the row, but for clients that need their ticket first. It also gives away every endless feed whose caller waits for the next restart of a backend or gateway, and any film to whoever reads slowly enough.

**The share** is better than the argument had allowed, which assumed that a share must be settled at the limit. It need only be worked out at the break. It is fair for a download of known length, and leaves a cheat only a gateway's crash.
But the third line is the common case, and there a feed that has been served and a job that has lost its result are the same bytes. Only an operator could say which a route sells, by a new setting.
The patch also lacks a charge for a gateway that stops, whose open calls are refunded, so each upgrade would give all feeds away. And a feed would hold its reserve, and its request's repeat, for as long as it runs.

So neither is whole. The share, with such a setting, is where to begin again.

## A voided voucher, after lost lists

[The argument](bugs/late-wallet-loses-voided-voucher.md#can-the-keepers-end-it) was that a twin history has spent the ticket. Five rules were put into the exhaustive model of `returns.rs`, with its check for minting unchanged.
Each applies where the ledger is in doubt, and today's ticket would have expired.

| Rule | The late wallet gets its money | The search |
|---|---|---|
| Today's | No | 188,950 states, and none mints |
| Date the ticket anew | Yes | Mints: a ticket of epoch 1 is signed in 1, and one of epoch 2 in 5 |
| File a note in the store with each ticket, and date anew if there is none. Notes stay for ever | Yes | 157,284 states, and none mints |
| The same, but the disks that lose the lists can lose the note | Yes | Mints |
| The same, but the note is pruned after a lifetime, as every record is | Yes | Mints |
| Pruned, and a missing note is believed only while it could not have been pruned | No | 166,732 states, and none mints |

So one rule works. It needs a kind of record that is never pruned, which is a new stored format, on disks that the keepers do not share, which a store of three nodes does not have.
It would not help the three cases from before notes either, whose tickets were signed by releases that filed no note.

**A mistake in the trial.** Its first form also dated anew a ticket that the ledger knew it had given. The last rule then minted, and the other three could have for that reason alone.

## One fee in two histories

[The earlier entry](bugs/one-fee-in-two-histories.md) rejected chance in the reserve, since a merge would leave dust. That does not hold for a cancel or a page, whose refund comes back to the same lane.
What a spend leaves is in its salt, so a reserve that is up to 65,535 nano-dollars higher, at random, adds 16 bits that every released wallet can read.

It takes five lines. The expected failure then passes, and so do the purses' other 151 tests. It was not run on real processes.

| | Today | With the patch |
|---|---|---|
| Two racing devices make the same spend | Once in 60,000 | Once in 4 billion (derived), but as today in a lane that has only the fee |
| The most that a provider can charge for a cancel, at the sample prices | 1 base fee | 66 |
| What such a spend shows of its lane | Nothing | Its reserve is low if the lane is nearly empty |

The bug lists one fee in the wrong place, and moves no money. That is not worth a leak and a higher reserve for every wallet, with one device or many.
