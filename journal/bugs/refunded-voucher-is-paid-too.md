# With every list lost, a refunded voucher was paid too

It was [a known issue](replay-without-gateways-pays-twice.md). A model that tested 0.4.0 showed it on real processes, as `refunded-voucher-is-paid-too`.

**How it showed.** Billing sent a voucher that never arrived. A rotation made it lapse, and its wallet took the $15 back. The ledger and the keepers' lists were lost, and a backup from before the rotation was restored. Billing replayed what it had sent, and was told to pay.

**Cause.** The replay mixed two things that billing can tell apart: redemptions that were answered, and those that were only sent. The ledger took both.
By reading, the same happened with no rotation, where a gateway had voided the voucher for its age.

**Fix.** Two parts.

- A plain replay of a voucher that the lost ledger could have closed unpaid is refused as `in_doubt`. Billing confirms those that were answered. For the rest someone must choose, and payouts stay paused until then.
- Up to three more store nodes, the *spares*, sync the keepers' record, and nothing waits for them. A restore already went on from the best record that any node showed. With one from after the rotation it knows that generation in full, and nothing is in doubt.

**A wrong first design.** Only refusing was worse than the bug. Billing that follows the manual of 0.4.0 replays everything plainly, and resumes with the count that the command printed. Every voucher that it had really paid would then have lapsed, and been refunded too.
So the ledger remembers refused vouchers, and does not resume beside them. It remembers 32, since that state is in every keeper's record.

**What lost.** A fate in the store, for the reasons in [the neighbouring entry](late-wallet-loses-voided-voucher.md). Making spares count: every deposit would wait for six nodes in place of three.

**Tests.** The script, `a_replay_that_may_have_been_refunded_is_held_until_billing_decides_it`, and `a_spare_gives_a_restore_the_list_when_every_keepers_disk_is_wiped`. The simulator's keepers now include spares.
`with_every_list_lost_a_voucher_that_may_have_been_refunded_is_held_in_doubt` replaces the expected failure, and a test that had a plain replay of the *arrived* voucher taken. The ledger's state is the same for both vouchers, so the two could never have passed together.

**Cost.** The ledger's format 5, and one more step after lost lists. Three more disks hold the list of payouts, and sync once for each fact.
If no record survives, nothing can say whether an unanswered redemption arrived. Paying it may pay twice, and voiding it costs a customer whose wallet had already been told that it was redeemed. That choice is now the operator's, and is no longer made in silence.
