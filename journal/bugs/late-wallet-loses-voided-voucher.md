# A late wallet lost a voided voucher, after lost lists or a lost answer

It was [a known issue](voided-payout-expires.md). A model that tested 0.4.0 showed it on real processes, as `late-wallet-loses-voided-voucher`.

**Partly open.** See the end.

**How it showed.** A voucher of $15 was voided, and the ledger then lost its lists. The wallet had renewed in time, came back when the payout was a lifetime old, and got credit that had expired.

**Cause.** With notes there were three mistakes.

1. After lost lists, every payout without a record named its own epoch, as if the lost ledger could have told of it at any time.
2. That doubt lasted as long as the generation, so it also hit payouts that were made years after the loss.
3. Purses ignored `is_unsure`. If a slow ledger recorded a telling whose answer never came, a later `renew` succeeded without asking, and the money could expire before the rest. Only the first scheme had been mended.

**Fix.**

1. A ticket names the epoch before its telling, and only tellings after the surviving state are lost. So a second ticket can name two epochs before that state: its floor is still below any spend of the first. The resumption already makes sure of the other direction.
2. The ledger notes the epoch in which payouts resumed, and a later payout follows the usual rule. It does not know a payout's epoch, so in such a generation it asks the gateway for it.
3. The wallet saves that it has asked before a look-up leaves. `renew` asks again, and fails until the ledger has answered.

**The model came first.** `returns/model.rs` now also makes the payout in any epoch and upgrades the ledger at any step, with its check unchanged.

**What lost.**

| Option | Why |
|---|---|
| File each fate in the store | It needs a kind of record that is never pruned. With three store nodes, the disks that lose the lists lose that too |
| Trust billing's replay of voids, and doubt no payout that is still open | One void that billing forgot would mint |
| Give a late wallet new credit, and let the provider bear a double spend | An honest old backup would spend it twice too |
| Send the payout's epoch with every question | A gateway could then not ask a ledger of 0.4.0, and the ledger's log would date every returned payout |
| Have `renew` look up every open payout | It would name the customer at each renewal |

**Tests.** The script, and `wiped-disks-lose-voided-voucher`, which loses whole disks and reopens the shards. `a_late_wallet_has_until_a_lifetime_after_the_last_state_that_survived`, `lost_lists_cost_a_later_payout_nothing`, and `a_renewal_asks_about_a_young_payout_only_until_the_ledger_has_answered`, which now runs with notes too.

**Cost.** The ledger's format 5. After lost lists, a look-up of an open payout asks the ledger twice until the next rotation, and a gateway of 0.4.0 gets no answer about one. The wallet writes its state twice for each look-up of a payout, and `renew` fails while such a question is open and the ledger is down.

**Still open.**

- With notes: a payout of the resumption's epoch or earlier, whose wallet first asks over a lifetime after both the payout and the start of the gap (`a_void_from_before_lost_lists_comes_back_over_a_lifetime_after_them`). The first form of the script with wiped disks withdrew seconds after the resumption, and lost that payout: within one epoch the ledger cannot tell before from after. A generation whose lists were lost under 0.4.0 keeps the old rule until it is rotated. An unanswered question is known only to the directory that asked it.
- Before notes: all three cases of the earlier entry. There a first ticket has the payout's own epoch, so a gateway that lags can file its spend at any time since, and the bound above does not exist.

In each, a twin history got its ticket and spent it, and the store has pruned that spend. Whatever the provider signs in one it signs in the other, so a ticket that is still alive would mint.

## Can the keepers end it?

No. This was argued from the rules. Other rules were [later tried in the model](../last-losses.md).

The keepers already record each telling before anyone hears it (W7), so no restore or rollback loses one. That they now hold the deposits too adds nothing here.
With notes, what is left begins with the loss of those very lists, and the cases from before notes were told by ledgers that recorded nothing.

| Idea | Why not |
|---|---|
| The keepers record the spend of a returned payout's ticket, and never prune it | That record is lost with the lists too. And a gateway would have to know that ticket, which links the named customer to a call |
| Return the money as a new deposit | Gateways' tiles would outlive the lists. But a leaf has one epoch and expires like any credit, so a late wallet needs a second, and the twin has spent the first |
| Force a rotation after lost lists, and give late wallets new credit through their gates | A gate caps the double at the wallet's deposits, and does not prevent it. An honest old backup would take it twice |
| Let billing pay the named customer by hand | It works today and needs no code, but the provider bears the twin. That is a provider's choice for each case, since it knows the customer |

So the bound stays: the lists are lost, and the wallet then does not ask about that payout for a whole lifetime. Ordinary credit would have expired in that time too, unless it was renewed.
