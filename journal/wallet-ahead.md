# Working ahead

In 0.2.0 each of an agent's calls waited for its proof, and 300 short calls opened 300 lanes on 400 threads. `quietmeter-lab wallet` plays such scenes with any
release's binary, and the [figures](figures-of-groth16.md#the-wallet) are in the manual.

## The statement stays

| Option | Gain in a prototype | Why not |
|---|---|---|
| Prove membership only at a deposit's first spend | 3,367 constraints for 10,753, and a lane's next proof in 60 ms for 141 without IFMA | Every spend must prove a funded commitment under one of the last 64 roots. It would also need new keys, so a new deployment id |
| Pari for Groth16 | Verifying costs a half to a fifth | A wallet's proof takes 388 ms for 169. We found no proof that it is non-malleable, and no treatment of a hostile setup |

So all that follows hides proofs or makes fewer, apart from one step.

## Precomputed bases, again

They were [removed once](prover.md#what-did-not-help), for taking 20 times the memory. But under one root only the quotient and the ticket's variables change. The prover now notes which
scalars have changed, and after 24 proofs stores multiples of those bases alone. On one busy Zen 5 core without IFMA, the fastest of nine proofs went from 164 to 130 ms, for about 1 s of
building. Leaving out the digest's sum when the request is known gave 5%, where we had expected 14%.

## Which lanes to open

| Option | Why not |
|---|---|
| One for each waiting call | That was 0.2.0. Each split is a proof, so it halves the rate of short calls |
| A fixed number | Long calls would queue behind each other |
| **Only while fewer than four spends wait for proofs, and no busy lane is about to return** | Chosen. It needs no guess at how long calls take: 300 short ones open 9 or 10 lanes, and 64 long ones 64 |

The work ahead asks the same planner what the expected calls would wait for, so it has no rules of its own to drift apart. It does only splits, refills and renewals. A look-up
would show a ticket before its spend. Such built-in calls do come just after the calls that prompted them, which tells the provider that some wallet expects more.

A worn lane used to be left, and merged when the money ran short: three fees for each lane of two reserves. It is now refilled, by a merge that leaves the rest in its source.

## What went wrong on the way

- Sizes were first set by the number of lanes being opened. 64 stuck calls on $0.30 then got lanes that were too large, and about 40 waited for good. Sizes now follow all who wait, unless calls keep ending.
- Alternating lanes broke the rule that a wallet at rest spends first from its largest small lane, which lets an old copy find itself out with one look-up. The lane that has just paid now gives
  way to another that could have. The first version renewed that other lane for ever if it was too small, and the model burned 6,669 fees.
- With refills, seed 9832 of the model lost money. The hole was older: catching up passes over a lane with a call out, and another copy may have merged from that very lane. A ticket that
  another copy was issued is now held until every lane has been checked, which narrows C12 and weakens nothing. 30,000 seeds pass.
- Lanes now differ in size. A snapshot from the middle of a burst, with no call after the burst, is missed by that one look-up in 197 of 300 seeds, against 7 before. One later call makes it 0, and
  `balance` says that it may be wrong, as before.
- Proofs in order of arrival put the first halves of 32 merges before any second half, so a wallet that was killed after every 24 spends never got further. Six jobs now run at a time.
- A low priority cannot be raised again, so a call that needs an unfinished proof could starve on a busy machine. It waits for twice a proof's time, and then makes its own.

## Memory

Bounding the proofs was not enough. Peaks for 300 calls at once, in the dev profile:

| | MB |
|---|---:|
| Two proofs at a time, and one thread for the state file | 360 |
| Without huge pages | 238 |
| And no thread for each request | 192 |
| Without huge pages, and with the allocator returning memory at once. Not built: it needs `unsafe` or a variable in the environment | 136 |

## The first call from afar

It is five round trips (TCP, TLS, heads, tiles, the call) and a cold proof, which cannot start before the root is known. Proving meanwhile under the stored root helps only if
nobody has deposited since, and reusing its sums under a new root would show the deposit's age. Through the proxy a new wallet also splits first, or one long call would lock all of its money.

## 10,000 calls amid kills

10,038 calls and 181 kills in 762 s, on a machine with a load of 90 to 185. None was refused, and the balance, the history and the audit agreed. There were 34 base fees and 15 lanes,
against [119 and 106](wallet-speed.md#10000-calls-amid-kills).
