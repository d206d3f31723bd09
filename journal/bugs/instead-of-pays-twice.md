# `--instead-of` forgot the first voucher, paid twice, or took the whole balance

Covers `instead-of-pays-twice` and `instead-of-takes-everything`, found by a model that tested the wallet, and `fresh-payout-too-old`, found by a model in the
first independent check of 0.3.0.

**How it showed.** After any `--instead-of`, even one that failed, the first command made a second payout. After an unnoticed rotation, `all --instead-of` turned a
payout of $5 into one of $104.99. And a payout from a deposit near its end could get no second voucher days later, by when the first had been deleted.

**Cause.** The option was two steps: overwrite the payee and drop the voucher, then run a plain `withdraw`. The first step came before any check, and the second did not know
that it must not begin anything.

**Fix.** A payout keeps every reference that it has had, each with its voucher. `withdraw` carries which payout is meant, and chooses again in each round from the lanes as
they are then. A plan takes no step once the grounds of its choice have changed, so a lapse halfway costs no fee either.

A payout can be proved again only while its ticket lives. A lane that is past half of its lifetime is therefore split, and the new lane is paid out. We first meant to renew it, but that
costs the same fee and leaves an amount that is no longer whole cents. Whoever names the whole of an old deposit still gets it, since there is no fee to spare. That
payout's second voucher can be had only while the deposit would have lived, and its first is kept.

A reference whose `--instead-of` failed stays with the payout. Dropping it looked tidier, but the error says to run the command again with the same payee, and without the option that would withdraw twice.

**Tests.** `a_payout_keeps_every_reference_and_instead_of_never_makes_a_new_one`, and in the model `a_deposit_near_its_end_is_paid_out_from_a_new_ticket_if_the_amount_leaves_a_fee`.

**Cost.** `withdraw all` from an old, unused deposit gives a cent less, which stays in the wallet less one fee. The library's `change_payee` gave way to `withdraw_as`.
