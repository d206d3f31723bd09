# A seam for a second scheme

## The problem

A scheme of keyed signatures is planned, in which a wallet's spend takes about 4 ms and not 163. But the gateway's queue held the Groth16 verifier, its generations the Schnorr key, and five files of the wallet
the prover or those keys. A second scheme would have needed a branch in each.

## What was built

A generation names its scheme, so a switch migrates credit and no generation has two. `quietmeter-scheme` turns a generation's keys into `Verify`, `Issue`, `Check` and `Prove`, and one `match` picks the scheme.
Gateway and wallet no longer depend on the circuit or the verifier themselves.

| The second scheme needs | So |
|---|---|
| Verifying takes the issuer's secret | Verifiers come from `SecretKeys`, though Groth16's need no secret |
| A wallet checks a ticket with no secret and no proving key | `Check` is a fourth trait |
| Its bridge opens the first scheme's tickets | `PublicKeys` has the scheme of the generation before |
| Longer spends, with more public fields | `Proof` is an enum, which only its scheme reads |
| An annex in some records | [The store reads no state](pages-in-the-store.md) |

## Options

| Option | Why not |
|---|---|
| A gateway and a wallet that are generic over one scheme | Both serve two at once for a lifetime after a switch |
| A proof as boxed bytes | One more allocation for each call, and a spend that can disagree with its own version |
| `"scheme": "groth16"` in every new notice | Notices are made again from old backups of `secrets/`. Other bytes under one number are a fork, at which wallets halt |
| Refusing a notice with an unknown scheme | Notices come a generation ahead, so wallets would stop a whole generation early. They stop at the switch, and say to upgrade |

The seam costs one indirect call and two short vectors for each batch of proofs, and one call for each batch of tickets.

## What is still the first scheme's

`Claim` and `RefundTicket` have fixed sizes, and the wallet derives nullifiers and opens states itself. Their second forms depend on how the second scheme keeps a lane, so guessing them now would be
written twice. Setups and trapdoors, in `deploy` and the lab, name Groth16 outright.
