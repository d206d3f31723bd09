# An interrupted `allow` was repeated wrongly in three ways

**Found by** testers, which are models, in [the first fix](retried-allow-grants-twice.md).

| How it showed | Cause | Script |
|---|---|---|
| A repeat on another device granted again, and so did one after 0.4.0 had saved the wallet | Only one field of one state knew of the order | `allow-repeated-elsewhere-grants-twice` |
| Long after an interruption, an equal top-up said "added" and added nothing | The order was kept for ever, and a repeat printed what a new order does | `old-interrupted-top-up-swallows-a-new-one` |
| A repeat after a rotation left the allowance empty | It knew its outcome at once, and ended between the recall and the new grant | `repeated-allow-after-rotation-leaves-allowance-empty` |

**Where to keep the order.**

| Option | |
|---|---|
| A name that the owner gives | It protects only those who think of it beforehand |
| Take an undelivered grant for an interrupted one | Any device's upkeep delivers it |
| A new field of the common page | 0.4.0 drops it with its next page |
| A page of its own that says "told" | Every grant by 0.4.0 would lack one |
| A reference in the binding page, like a payout's. **Chosen** | It is filed with the grant, and 0.4.0 copies it |

**Fix.** One more page takes the reference off once the owner has been told. An equal order that finds it waits 10 s, since the first may still be running, and is then its repeat.
An allowance has one reference, so another amount closes the earlier order. A repeat that adds nothing says so. An order ends only once nothing is owed to any allowance.

Listing the allowances does not close an order. Someone who looks, and then repeats as the error told them to, would grant twice.

**Tests.** The scripts, `an_order_that_is_repeated_after_a_kill_at_any_step_grants_once`, which now also repeats from the words alone and across rotations, and the two `an_equal_order_…` tests.

**Cost.** One page, of 10 base fees or more, and about three round trips for each `allow`. The state has a new optional field.

**Two holes in that fix,** which a tester, also a model, found. In both a new order got an earlier order's allowance.

| Script | Cause | Fix |
|---|---|---|
| `finished-allow-swallows-the-next` | The first wallet still had the order that another device had finished | Its record counts without the reference only if it was itself taking that off |
| `renew-leaves-a-told-allow-open` | If the last page failed, only a further `allow` filed it | Every process hears of such grants, so any upkeep does |

**A third hole,** from another tester: `successful-allow-swallows-another-devices`. Until that upkeep, another device still took its own order for a repeat of the one that had exited 0. It cannot tell the two apart,
so an order whose last page fails now fails too, and says to repeat it. That made the saved list of told grants needless. The new script replaces `renew-leaves-a-told-allow-open`, which required the exit status 0.

**What no rule can mend.** Filing that page and exiting are two steps. If the page is filed and the command still fails or is killed, only the same wallet knows a repeat for one: `killed-allow-is-granted-twice-elsewhere`. Orders would need names.
An order is taken for a repeat if it starts beside an equal order which needs over 10 s more. An order that 0.4.0 itself makes or repeats is not protected.

**Names.** Orders have them now (L9). One that the owner names needs no closing page and no wait. Any other is named by its grant, and the command says that name before its last page leaves.
We meant to delete the reference and the wait of 10 s with that. But a repeat with no name on another device would then grant twice after any interruption, where it now does so only against the command's last words.
Taking every equal order for a repeat until its first device files another page lost too: two devices that top up in turn would silently grant once.
The names are kept among the references, since a new field would have needed a page version that the last release stops at. 64 of them take 2.3 kB.
