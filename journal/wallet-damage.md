# A wallet that survives damage at any age

In 0.2.0, `repair` rebuilt a damaged `state` by following every spend from the wallet's first deposit. The store forgets a spend after
the credit lifetime, so in an older wallet the trail began nowhere. It did not even look for deposits that old. One bad byte gave a balance of $0
and exit status 0. Our test of `repair` had only ever used a wallet a few seconds old.

## Where the second copy comes from

| Option | Outcome |
|---|---|
| Find the money from the secret, by trying ticket numbers upwards | Lanes made by splits have random ids, and a lane's index can be in the millions. Each try is a look-up that the provider sees |
| Keep the previous `state` by a hard link | No extra sync, but FAT and exFAT have no links. By two renames, there is a moment with no `state`, and a copy taken then is no backup |
| A snapshot once an epoch | Enough for the money. But recovery would then look up a whole day's spends in a row, which links them |
| A spare at every write | Doubles the write that a call waits for |
| **A spare at every write but those that change only the lanes, within one epoch** | Taken. Recording a spend stays one write. Its settlement, which follows the answer, is two |

The spare may lag by the spends in flight, so it always counts as a backup and catches up. Recovery is not automatic: catching up lets the provider
link each lane's next call, and a failing disk is worth hearing about.

A wallet damaged before its upgrade has no spare. For those, `repair` tries every one-byte change against the checksum: 8 hashes of the
file for each byte, and then 96. It tries the `state.damaged` that 0.2.0 left behind too.

The secret has no spare. Someone who moves `wallet` to an encrypted drive would leave the spare in the clear. The rest of that file,
98% of it, is copied to `wallet.public`, whose owner line also tells which 64 digits of a wreck are the secret.

## Which copy wins

Our first idea was a serial number, and the second was the newest epoch seen. Both choose wrongly in the case that matters most. A state rebuilt from the
secret has the highest of each and none of the money, so it would beat the good backup that its owner then finds. Copies are ranked by the
epoch of the newest *spend* that they know, since that is what the store forgets by. A spare that has ever lost track of money never
overrules a file that was put back.

## Saying that money may be gone

A lane that is past its lifetime and has no spend on record either expired, or was moved by a newer copy longer ago than the store remembers. A wallet
that has been in use all along knows that it is the first. One that is catching up cannot tell, and now says so and exits non-zero. The price
is a false alarm for a wallet that was moved to another disk and had really expired, which `--accept-loss` ends. Dust is left out, since no copy renews it.

The same holds in small for a reserve whose refund was never collected: 0.2.0 called it expired though it may have been charged. The charge cannot be
known once the record is pruned, so the reserve is reported as a figure of its own.

## Deposit codes

Codes were numbered upwards, so a restored backup was certain to repeat the code that was being paid.

| Option | Odds of a repeat | Search from the secret, for each year of daily epochs |
|---|---|---|
| A random lane | None | Impossible |
| A number from the clock | Small, until a clock is wrong or a snapshot brings its time back | Grows with the clock's resolution |
| Random only in a wallet that knows itself to be a copy | Certain after a disk snapshot | As below |
| **Random among 1,024** | 1 in 1,024 | 15 s of one core, measured |
| Random among 4,096 | 1 in 4,096 | About 50 s, and over 250 MB |

We had guessed 25 µs for a code, and measured 32. The routine look for another copy's deposits went from 16 codes an epoch to 1,280, over
a second of one core for each command in a month-old wallet, so their commitments are cached in a file. Grinding codes to carry a tag, so that a leaf could be tested
without that table, gains nothing: the tag thins the window by just the factor that it saves.

## A slow link

890 deposits a second are 35.6 kB/s of leaves. With an unfunded code, following the tree meant reading them all, so on 32 kB/s the wallet
never reached a root that gateways still took. Following needs only eight tiles, and is now apart from reading, which has a position of its own.
Through a proxy held to 32 kB/s, with 49,841 deposits in 56 s, three `call`s took 1.4, 1.1 and 0.3 s. Eight calls through `serve`, which was reading the leaves meanwhile,
took 0.5 to 0.8 s. The reading itself still falls behind on such a link.

## Clocks

Timers were dates, compared by their absolute difference. `cancel` skipped a spend signed "in the future", and each change of the date began a new day for `--max-day`.

| Option | Why not |
|---|---|
| Shift all saved times when the date goes back | Does nothing about a jump forward, or about times that a running command holds |
| A steady clock for each process | Two processes on one directory disagree for good |
| The ledger's epoch | A day is too coarse for a timer of ten minutes |
| The time since boot, with no date at all | After a night switched off, the daily cap would not be reset |
| **The time since boot, and the date only across a change of boot id** | Taken |

## A changed state behind a repeated proof

A sealed state is a pad plus a number, so a provider can add to it blindly, and the wallet's only defence is to compare it with the one that it sent.
After 16 proofs of a ticket, older ones were folded down to their salt, and the charge was taken to be whatever was missing: $0.91 on a reserve of $0.01.
A folded proof now keeps its state, reserve and epoch, about 110 bytes in place of 20. Salts that 0.2.0 folded are believed only up to a reserve.

## A proof made ahead, under a checkpoint that was then held back

On a very busy machine `a_checkpoint_that_is_held_back_is_not_used` failed once. It was no fault of the test. A call took any ready proof whose
root the head named as its checkpoint, and relied on the background task to have dropped a stale one first. With that task stopped, a spend
named root 1 under a head of 18. A call now takes only the checkpoint that passed the wallet's own checks.

## Credit that does not expire

A ticket 0 is born in the epoch that its number names, and nothing bounds the age of the refund ticket that sends to it. So an altered wallet
can send money to a lane that opens in ten years. The gateway cannot see the target, so only the statement could forbid it, and a new statement means new keys for
every deployment. It creates no money, so it is stated in the threat model and left.
