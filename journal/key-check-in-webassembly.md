# The key check in WebAssembly

## The problem

A new wallet of the npm package checked the provider's key for 22 s on two threads, and for over a minute on a busy machine. [A rotation](bugs/package-waits-after-rotation.md) brought two more keys. The aim was 5 s.
Most of it was the subgroup checks of 60,000 points. They are there because a part of small order on one point would carry a secret's low bits into every proof.

## What changed

| Change | Gain |
|---|---|
| The prover keeps only its proof's part in the subgroups, and the lists get no subgroup check. Weights have 127 bits, and the three sides are one sum | 26 s to 5 in a trial |
| Products in the base field with limbs of 29 bits, unrolled, in place of blst's loops over 32 | 354 ns to about 100, in Node.js 20. Proving gains too |
| Up to four workers check, and the further two then end | The parts run side by side where there are cores |

With the first two, `create` took 6.2 s on two threads of one shared Zen 5 core, where 1e89b94a's package took 22.8. The first call after `rotate --now` took 9.5 s there.
With all three, and that machine far busier, they took 4.8 to 6.2 s and 12 to 15 s. So **a rotation misses the aim on two threads.** Its four checks and two proofs are 15 s of CPU. More cores were not timed.

Forcing blst's own loops inline gave 311 ns, and unrolling them too 272. Its carry after each product is what costs.

## Older wallets

A key with marks passes the light check, and harms only a prover that does not clear. **An older release that trusted the verdict could be tagged,** which a test shows. So:

- Native builds keep the full check. With slots it is cheap, and their verdict is what `checkedKeys` lists.
- WebAssembly stores keys under other names and another kind, which is in the file's checksum. It still reads the old names. 1e89b94a's package, opened on such a wallet, fetched the key and checked it in full.
- Nothing stores `checkedKeys`, and the package gives no hash to put there.

## What review found

A second model read the trial, and another the change.

- The trial refused a marked sum in G2. The weights cancel a mark of order 13 once in 13 checks, so the verdict was by lot. The sum is now cleared.
- Clearing is right only if the sums are right for any points of the curve. Otherwise a provider could make only some secrets' proofs fail. A test now has lists of equal, opposite and purely small points, and ones with a part of order three.

## Starting a command

`wallet call` spent 26 ms while aws-lc gathered entropy from the processor's jitter. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` at build time makes it seed from the operating system and the processor's own generator. The wallet's secrets come from the former anyway.
