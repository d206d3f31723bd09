# Recording Groth16 before it is retired

Wallets are to pay by notes alone, and Groth16 is to shrink to an importer. All credit that any release stored must still reach notes. Once the old scheme cannot pay,
nothing can put a wallet into its awkward states, so those were recorded first, with commit 1e89b94a. [`tests/stored`](../tests/stored/README.md) lists them.

The earlier fixtures of wallets only show that a file parses. They have no cluster, so no test could move their money.

## What was chosen

| Problem | Options | Choice |
|---|---|---|
| A wallet's keys take 14 MB for a crossing, and generation 0's cannot be derived | Commit them; forge proofs; keep the trapdoor | The lab's `provision` keeps the trapdoor, and a setup is a function of it. Both deployments come to about 4 MB, of which half is the wallets' caches of codes |
| The ledger stores its members' addresses, and wallets their gateways' | Rewrite them; a network namespace; fixed addresses | Fixed loopback addresses and a lock. Rewriting would alter the stored data, and a namespace needs root |
| Certificates last two years | Fake the date; renew them | The test renews them, as an operator would. Epochs need nothing, since they count only the ledger's running time |
| A gateway will refuse to start in a generation of Groth16 | Rotate in the test; rotate while recording | While recording, since a later build may not be able to |
| What a wallet should hold | Its own `balance`; the provider's books | The audit's growth while that wallet alone ran. A wallet that had lost money would agree with itself |
| Whether credit has reached notes | Read the wallet's records; use the money | `withdraw all`, which only the current generation serves. The payout, the rest and the audited fees must add up exactly |

The sum is exact over all wallets, and each wallet's own loss is bounded by 500 base fees. One audit for each wallet would make them run in turn. With 1e89b94a, a wallet of the old scheme paid
48 to 101 base fees to settle, cross twice and withdraw, and the owner of the allowance 371.

Release 0.3.0 founded the cluster, because later gateways refuse its spends. It was given the lab's first keys, and made the rest itself.
Generation 1 is always announced with the first scheme, and `rotate --now` passes it at once. To have a wallet that lived there, the switch was planned, and a restore began the next epoch.

One guess was wrong: a wallet's key file is not the gateway's bytes. It has a header with its owner, so the fixture keeps that.

The tests pass with the date set six years ahead, and that of Groth16 a year back too. Leaving one voucher unvoided fails them, with the wallet's name and the $0.40 that it lacks.
Together they take about 155 s of CPU. Each wallet fetches and checks the later generations' keys by itself.

## What is not recorded

- A wallet that is upgraded in place. Any checkout gives `state` a new inode, so each fixture takes itself for a copy and catches up.
- Anything older than the credit's lifetime: a backup that cannot follow its lanes, the search for the source of a merge by 0.3.0, and credit that is `out_of_reach`.
- A common page of version 2 in a store, which takes over a thousand deposits and their crossing. Its sealed bytes are a fixture of their own.

The first two need no recording: `wallet/import.rs` funds old codes on a deployment that has left Groth16, and 1e89b94a can always be built again.

## Tests that ran only on Groth16

The gateway's tests now found their cluster with notes, and forge spends of those. A note's nullifier and state cannot be chosen, so the rig remembers the seed of each that it hands out, and tests
can still prove one ticket twice. Of about 160 tests, two needed a change beyond that: a spend of notes takes more of a head's limit, and a forged note has no second epoch to name.

The thieves' tests had twins for notes already, which lacked some checks: a record of an unseen epoch, the refusal during a rotation, the seed that a revoked gateway must not get, and the expected failure.
`likeness` for notes looked for 2 planted leaks, and now for 18.

`damage` now harms every file of a wallet of notes too. Its first run showed 28 base fees too few. The test had kept the wallet open, and purses go on with their upkeep in the background.
With commands alone the balance is exact.

The rest went [with the lanes](importer.md#tests).
