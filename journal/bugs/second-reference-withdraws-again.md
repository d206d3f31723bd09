# A restored wallet withdrew again for a reference from `--instead-of`

`second-reference-withdraws-again` was found by a model that tested [the first fix](backup-withdraws-again.md).

**How it showed.** A payout got a second reference, and billing redeemed that voucher. A backup from before the payout then took another $8 for the used reference.
Reading the code gave three more cases: a backup from between the two references, one that had first fetched the voucher of the old reference, and any redeemed payout that a wallet of 0.3.0 had made.

**Cause.** All that a backup learnt of a payout was its salt, which is fixed when the payout is made and so names the first reference alone.

**Fix.** The ledger has always stored a hash of the payee whom it paid. A gateway now passes that on with a redeemed payout's refund ticket, and the wallet compares it with the reference in hand. It also tells a redeemed payout of 0.3.0 from
a call that used up its lane. The hash is not signed: a lie can only mislabel another copy's spend or get one reference refused, and the provider can refuse any payout anyway.

Where the payee is not known, `withdraw` stops and offers `--new` if the amount fits. That now holds for another copy's payout even after one of its references is known. The wallet first looks such a payout up, since it may have been redeemed meanwhile.

**What lost.** Asking about every redeemed payout of a fitting amount needs no change to the protocol. But `withdraw all` fits them all, so a wallet that was once restored would ask for ever.

**Tests.** `a_restored_wallet_knows_a_payout_by_its_second_reference`, which was seen to fail without the fix, and in the model `a_redeemed_payout_with_a_random_salt_is_known_by_whom_it_paid`.

**Cost.** An optional field in the look-up's reply, and optional fields in the wallet's state. A wallet that met a redeemed payout without that field, as behind gateways of 0.3.0, needs `--new` for `all` or for that amount.

**A backup from between the two references** took the payout for its own, and made a new one for the second reference while that voucher was unredeemed. A wallet that finds itself restored or moved now treats
its open payouts as another copy's. The first test above has that case, and was seen to fail without it. The cost is a `--new` for `all` or that amount while such a payout is open.
`balance --catch-up` does not do this, since every void calls for it.

**A disk snapshot from between the two references** still made a new payout, since a second reference spent nothing. We had taken that as given, but it can spend something: the same [witness](snapshot-withdraws-again.md) as a new payout.
The snapshot then meets that spend before its own payout, and any sign of another copy now puts the references of open payouts in doubt. `a_snapshot_from_between_two_references_withdraws_nothing_more` failed before this. It costs `--instead-of` a base fee.

**A payout that 0.3.0 made** was left out of both (`old-payout-second-reference`, found by a model that tested the last fix). A backup or snapshot of the upgraded wallet took another $8 for the second reference.
The doubt counted only if the payout's salt had a mark, since an unmarked candidate is taken as the one that is meant, and that would give a second reference to a payout without being asked.
Now the doubt always counts, and a candidate says whether it has a reference. Only one without is guessed, and one with a reference makes `withdraw` stop and offer `--new`.
Such a payout that turns out to be redeemed, behind gateways that do not say to whom, had the same gap and is now kept too.

`a_backup_asks_before_it_repeats_the_amount_of_its_unmarked_payout` was seen to fail without the fix. Simply asking whenever there are two candidates would have left a missed payout of the same amount with no way to its voucher,
which `a_backup_still_takes_the_one_unmarked_payout_that_it_has_missed` guards against. The cost is the same `--new` as for a marked payout.

**A snapshot that held nothing** has no ticket to spend. After a new deposit it repeated the amount without `--instead-of`, and made a second payout. We had argued that it cannot be told from an owner who wants one, so that the only cure was
to refuse him too. But the gateway sees the second proof, and can leave the trace that the wallet cannot: a note in the store, under a hash of the nullifier and the payee. The wallet looks for it if money has come in since an open payout of that amount.
`an_emptied_snapshot_from_between_two_references_withdraws_nothing_more` was an expected failure until then, and `an_emptied_wallet_withdraws_the_same_amount_again_unasked` has the honest owner.

A note is free, so each payout has only 256 keys for them. One time in 256, the owner of a payout that was proved twice is asked for `--new` without need. A second proof also needs the note's shard, and counts as a spend of nothing in the audit.
The look-up shows the provider that two payouts are one wallet's. Gateways of 0.3.0 leave no note.
