# A payout that billing voided, or that lapsed at a switch, came back expired

`voided-payout-expires` was found by a model that tested [the fix before](early-renewal-loses-voucher.md), which had left the switch open.

**How it showed.** Billing voided a voucher of $15. Its wallet was renewed early, and again in time, when the payout was over a lifetime old. The $15 came back as credit that had expired. A change of key between the two renewals did the same.

**Cause.** A payout may have only one refund ticket, since two of different epochs could each be spent. So the ledger gave a new epoch only to an id that it closed there and then. For one that was closed earlier, it did not know whether a ticket had been signed.

**Fix.** It now knows. No gateway signs until it is told that the id is closed, so the ledger records the first telling, and that decides the epoch ([W9](../../docs/spec/payouts.md)). The question of 0.3.0 counts as a telling of the payout's own epoch, so old gateways and wallets work as before.
Three objections had kept us from this.

| Objection | Answer |
|---|---|
| Gateways tell of lapses [while the ledger is down](old-payout-needs-ledger.md) | The store is up whenever a wallet can cross. Such a telling and a renewal each file a note under one key first, and the first note wins. A renewal names the generation's last epoch, so the note outlasts it |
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

**A lost answer.** We had written that a `renew` whose answer is lost fails, so that its owner knows to repeat it. A model that read the code again found two ways round that, for a payout in the first half of its lifetime.
A repeated `withdraw` whose look-up is lost prints the saved voucher and succeeds. And a gateway that waits in vain for a slow ledger says `paid_out`, although the ledger goes on to record the telling.
A later `renew` did not ask again and succeeded, and the money expired with the payout.

The wallet now saves that it has asked before the look-up leaves, and a gateway adds `is_unsure` to a `paid_out` that the ledger has not confirmed. `renew` asks again, and fails until it has a sure answer.
No ticket changes, so this cannot mint. Other commands do not ask early, since a provider that never answered could then have the customer named beside each call.
The tests are `a_renewal_fetches_a_void_whose_answer_was_lost` and `a_renewal_asks_about_a_young_payout_only_until_the_ledger_has_answered`.
It costs one write before each look-up of a payout, and an optional field in a refusal and in the wallet's state. While the ledger is down, `renew` fails for a wallet with such a question open.

**Still open.** The money is lost if the wallet stays away until the payout is a lifetime old, and the ledger cannot rule out an earlier ticket.

- After a restore (`a_void_from_before_a_restore_comes_back_to_a_late_wallet`). The restored ledger is the same whether or not the lost one had told.
- After the upgrade (`a_lapse_from_before_the_upgrade_comes_back_to_a_late_wallet`). A ledger of 0.3.0 tells of a lapse by a read, which leaves no trace.
- After an answer that was lost, if no `renew` of the copy that asked succeeds in time (`a_void_whose_answer_was_lost_comes_back_to_a_late_wallet`).

Each has a twin history, in which the wallet got the ticket and spent it. The provider cannot tell the two apart, since spends cannot be linked, so whatever it signs in one it signs in both.
A second ticket is safe only if its spend is sure to find a spend of the first, and by C5 that search reaches back only to the second ticket's epoch. These were worked through against the code, and not built:

| Idea | Why it fails |
|---|---|
| Name the present | The first spend is before that, so the payout is spent twice |
| Name the epoch of the first telling, or one shortly before | A gateway goes by the newest epoch that it has seen, and serves on while it is cut off from the ledger. The store takes its records back to the horizon. So the first spend can be filed in any epoch from the payout's on, and only that one is early enough |
| Have the wallet name its next nullifier, and look that up | Nothing proves that it is the next, and the store forgets it a lifetime after its spend |
| Give a new wallet's first ticket the epoch of the telling | A restored ledger, and a gateway that tells of a lapse without the ledger, would add a ticket of the payout's own epoch while that can be spent. And a copy that runs 0.3.0 refuses it |
| File a note in the store at every telling, to outlive a restore | Gateways of 0.3.0 file none, and a note can be pruned as soon as the payout is, which is when it would be needed |

So `balance` still gives the date.

[A later fix](late-wallet-loses-voided-voucher.md) mended most of this for generations of notes.
