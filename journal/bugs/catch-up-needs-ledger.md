# A wallet that had ever withdrawn could not catch up while the ledger was down

Found by a model that tested the wallet.

**How it showed.** With the ledger down, `balance --catch-up` or a restore left such a wallet unable to pay until the ledger was back.

**Cause.** Catching up looks up every lane, and a gateway asked the ledger before it said anything of a payout.

**Fix.** While the payout's generation is current, a gateway that cannot reach the ledger says `paid_out`. That is true whatever the ledger knows, and the wallet asks again when it matters.

**Test.** `a_wallet_with_a_payout_catches_up_and_pays_while_the_ledger_is_down`.

**Cost.** None. Such a look-up takes the 2 s for which the gateway tries the ledger.
