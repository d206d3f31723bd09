# `renew` called a repaired wallet damaged

**Found by** a tester (a model), with a script. After a restore had lost its only deposit, `renew` blamed the file `state` and advised `repair`, for ever.

**Cause.** With no leaf, no spend can be proved. Only calls checked for that, and the prover took a missing path for damage.

**Fix.** The prover says that the ledger has lost every deposit, and what to do. `renew` still fails, since the credit is not renewed. See [the rule](../old-and-new-money.md).

**Tests.** `renew_says_that_the_only_deposit_is_lost`.

**Cost.** None.
