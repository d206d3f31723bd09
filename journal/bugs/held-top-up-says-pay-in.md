# A wallet that had just topped up was told to pay in

A tester, which is a model, let a dry wallet top up by itself (`topped-up-wallet-says-pay-in`). For hours its calls then got 402 and advice to pay, beside a balance of $5.

**Cause.** `serve` holds that deposit back on purpose, since calls that followed it at once would point at the payer. Nothing said so.

**Fix.** The refusal says that a top-up is held back, `topup` says until when, and the manual explains it. The hold stays. With `--below` at three days' spending, as advised, it is over before the money is needed.

**Test.** On anvil, `an automatic top-up pays at its moment, lies unused for a while, and keeps to its cap`.

**Cost.** None.
