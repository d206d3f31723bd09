# The first reading of the chain had three faults

A tester, which is a model, found these within half an hour of [that change](../every-payment-ends.md). None was released.

| Script | What happened | Cause | Fix |
|---|---|---|---|
| `upgrade-lists-a-repaid-debt-again` | An upgrade listed a debt that had been repaid under 0.5.0 | A disk with no place was taken for a lost one, and looked back. That release tells the ledger of no repayment | A disk that begins empty says so in `chain.json`. Any other begins with the present block |
| `lagging-chain-node-hides-payment` | After a restore, a chain's node that lagged by 40 s hid a payment for good | An empty answer was believed once a block was 15 s old | Each block is read again after ten minutes. A nonce that was used since the place and has no log gets a 503, not `used` |
| `pruned-chain-node-stops-the-reading-for-good` | A node with 12,000 blocks of logs was never read | The look back was subtracted twice | It is subtracted once. If blocks are gone all the same, `status` says so, and the runbook says how to skip them |

We had known of the first two, and had meant to mention them in the manual. The first took only an upgrade.

**Tests.** `only_a_disk_that_began_empty_looks_back`, and the till's model, whose searches for payments now lag, with `PlaceMovesAtOnce`.

**Cost.** Each block is read twice. A backup that 0.5.0 made, if it is restored after the upgrade, does not find the payments that it lacks.
