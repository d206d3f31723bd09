# `topup 5` paid USDC unasked

A tester, which is a model, found this by reading the manual. It gives `topup 5` as the command for a card, and so do errors and a gateway's 402. But after any `--key-file` the wallet remembered the key, and that command paid from it at once.
An allowance's wallet also accepted an automatic top-up that it could never make (`agent-accepts-top-up-that-never-runs`).

**Fix.** A stablecoin is paid only by a command that names the key or the token, or by the automatic top-up. A bare `topup` reports an unfinished payment, and signs nothing. An allowance's wallet refuses every top-up.

**Tests.** On anvil, `with no key named, it prints the link and waits, though it has paid with one`. The test of an allowance's refusals has `topup` too.

**Cost.** A script that relied on the remembered key must name it.
