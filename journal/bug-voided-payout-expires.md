# A payout that billing voided, or that lapsed at a switch, came back expired

`voided-payout-expires` was found by a model that tested [the fix before](bug-early-renewal-loses-voucher.md), which had left the switch open.

**How it showed.** Billing voided a voucher of $15. Its wallet was renewed early, and again in time, when the payout was over a lifetime old. The $15 came back as credit that had expired. A change of key between the two renewals did the same.

**Cause.** A payout may have only one refund ticket, since two of different epochs could each be spent. So the ledger gave a new epoch only to an id that it closed there and then. For one that was closed earlier, it did not know whether a ticket had been signed.

**Fix.** It now knows. No gateway signs until it is told that the id is closed, so the ledger records the first telling, and that decides the epoch ([W9](../docs/payouts.md#the-rules)). The question of 0.3.0 counts as a telling of the payout's own epoch, so old gateways and wallets work as before.
Three objections had kept us from this.

| Objection | Answer |
|---|---|
| Gateways tell of lapses [while the ledger is down](bug-old-payout-needs-ledger.md) | The store is up whenever a wallet can cross. Such a telling and a renewal each file a note under one key first, and the first note wins. A renewal names the generation's last epoch, so the note outlasts it |
| A stolen gateway can make up lapses, and use up any limit on the records | At the limit the ledger stops recording and renewing that generation's lapses. No crossing waits |
| A ledger of 0.3.0, or a lost one, has told without a record | Nothing that was closed before the upgrade or a restore is renewed |

**What lost.**

- A second ticket whose epoch is that of the void or the switch. Both are signed later, so a spend of either would mostly find the other. But the store takes late records, so a gateway that lags files one too early for that, and credit is minted.
- Naming that epoch in every ticket. Wallets of 0.3.0 refuse it, and the store does not show which release made a payout.
- Having `renew` look up every payout. It names the customer each time, and misses a void that comes just after.

**Tests.** `a_voided_payout_comes_back_after_its_lifetime`, `a_payout_that_lapsed_at_a_switch_comes_back_after_its_lifetime` and `a_counterfoil_gets_the_ticket_that_was_given_before_with_or_without_the_ledger` were seen to fail without the fix.
The ledger's rules have `the_first_telling_of_a_void_or_a_lapse_decides_its_epoch` and `nothing_is_renewed_that_may_have_been_told_without_a_record`. The wallet needed no change, and its model's expected failure now passes.

**What the fix broke.** `renewed-void-is-replayed`, found by the next tester: after a restore from before the void, billing's replay redeemed a voucher whose wallet had been refunded.
The renewal of a void stands beside the payout's id, and gateways were given only that record to remind the ledger of. They now get the void too, under the same signature.
The script failed before. `a_reminder_of_a_renewed_void_closes_the_voucher_and_keeps_its_epoch` came with the fix.

**Cost.** An entry and a field in the ledger's format 3, and one write for each void or lapse. A note counts as a spend of nothing in the audit, and needs its shard. A wallet whose lapsed payout is a lifetime old waits for the ledger, where it used to take expired credit.

**Still open.** The money is lost if the wallet stays away until the payout is a lifetime old, and the ledger cannot rule out an earlier ticket.

- After a restore or the upgrade (`a_void_from_before_a_restore_comes_back_to_a_late_wallet`). The restored ledger is the same whether or not the lost one had told.
- After an answer that was lost (`a_void_whose_answer_was_lost_comes_back_to_a_late_wallet`). The provider sees the same as if the wallet had spent that ticket, since spends cannot be linked. A `renew` whose answer is lost fails, so its owner knows to repeat it.

So `balance` still gives the date.
