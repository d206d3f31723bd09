# Generations on the servers

## The problem

On 0.2.0 one stolen gateway could mint credit for ever, and the runbook's remedy was a new deployment that voided every balance. [Gates](bridge.md) bound what
crosses into a new key. This entry is about the rest: where seeds come from, who sets a switch, and how every node comes to agree on it. The model of the gates
leaves all of that out, so it was checked on paper first, together with the rules for payouts.

One fact drove most choices. **If two servers ever disagree on a generation's first epoch, any depositor can spend twice,** with no theft at all. A ticket born between
the two opinions is provable under two store keys, and each leaf has two gates.

## What the paper check found

No way to mint under the rules as written. These are ways in which a plain implementation of them would have.

| Counterexample | What was built |
|---|---|
| A planned switch has put seed 1 on the gateways. One is stolen, and `rotate --now` hastens that switch. The thief has the new key | `--now` goes to a seed that never left `secrets/`, passing through the pending generation |
| The offline key signs a notice that names `E`, the epoch turns before it commits, and the retry signs another with the same number | Notices name no epoch. The ledger signs the switch, and shows it only once it is committed |
| A ledger is restored from before a switch, with no gateway left to ask. Its clock passes `E` in the old generation | Store nodes keep the chain on disk and hand it back before they show their epoch. Until all have, the ledger's time stands still |
| A directory from a backup provisions generation 2 again, with other keys | All is derived, so it makes the same bytes |
| A spend of the new generation in epoch `E` is looked up in epochs `E - 1` to `E`, so under the old store key, and is called unspent | The look-up behind a final refusal takes its generation from the spend's floor |
| A gateway that has not heard of the switch refuses the floor `E` as not on offer, which is final | An unseen epoch is checked first |
| A recovery decides another claim's settlement, filed under an epoch that this gateway has not seen, and it signs that unclamped | Every signature passes one check of the epoch, also that of a call's own settlement |

For payouts the same check asked for these. A repeated redemption must be answered before the checks of generation and limit, or a crash and a switch lose the money.
Billing must replay only what was answered `redeemed`, since an id that had lapsed has been refunded. Payouts must not resume while a restored ledger can still learn of a
switch. A flag that an old replica drops must leave a refund of nothing. And `--now` moves the ledger's time, which would have opened a new daily limit just when a thief is about.

## Where seeds come from

| Option | Why not |
|---|---|
| A random seed for each generation, made one ahead | Every rotation outdates the backup of `secrets/`. A directory from the older backup announces a rival generation, which the ledger refuses, and can never rotate again |
| One new master secret | The same for every backup from 0.2.0, which has no such file |
| A chain of hashes, each seed from the one before | The thief can work out the next |
| **Derived from the authority's key** | Chosen. It is the one secret that no node has, every backup has it, and whoever holds it can already act in any role |

The trapdoors are derived too, so notices come out the same byte for byte. That keeps a trapdoor within reach of whoever has `secrets/`, who has every seed anyway.
It also lets the lab forge in later generations with no special provisioning.

## How an epoch carries its generation

The ledger's `Head` has a frozen encoding, and every reader cuts lists of signed heads at 125 bytes. A longer head would have meant a second list format. A separate
signed pair of epoch and generation could be withheld. So a head of a later generation has version 2 and holds its generation in the upper half of the size, which never
passes 2^28. A 0.2.0 gateway or wallet cannot read it, whoever hands it over, and the ledger also refuses such a gateway outright, for the sake of the message.
Heads of generation 0 are unchanged, so nothing old notices until an operator rotates.

Heads and notices arrive by two watches, since a 0.2.0 ledger can answer only the first. A window is published only when its notices explain its head.

## At the gateway

A generation's refund key, store key and verifiers are one value, found by number in an array that is only ever added to. A spend carries that number, so the
call's path gains no lock and no reference count. A batch is split by key only while wallets cross. Hashing a nullifier into its slot moved from the store client's one
thread to the callers', since each handle now has its own key.

The first limit on an ended generation's spends peeked at a rate and charged it after the claim, so that false proofs could not use it up for a whole relay. But a
rate that is full took no charge, so everything that arrived during one claim's round trip passed for free. It now takes a debt.

K4 says that a gateway answers no look-up for an epoch that it has yet to see. A look-up that reaches into the future still returns a ticket from an epoch that has been seen,
since 0.2.0 allowed that and it cannot be wrong. Only "not spent" is withheld.

## Prices and certificates

Each `provision` issued every certificate anew and needed `secrets/`, so a change of price took the offline keys out and left dozens more valid certificates about. It now keeps a
certificate that has a year left, and without `secrets/` it copies the prices and says that it did nothing else. A separate command was the cleaner design, but every script
and page already says `provision`. Provisioning everything that needs no key was turned down too: putting back lost copies would have written secrets into the directory
from which they had just been taken.

## What was tried

| Run | Result |
|---|---|
| `chaos --faults rotations`, seed 2, 216 s on a busy machine | 7 rotations among 60 other faults, with 4 restores of the ledger and 3 revoked gateways. 6,262 spends and no violation. 6 calls of the real wallet failed, in a run that also killed every node three times |
| `tests/upgrade` from 0.2.0, with one gateway put back on it | A planned rotation refused, and one at once named that gateway. It stayed in the epoch before the switch, and did not start again. A wallet of 0.2.0 paid until the switch, and crossed twice once upgraded |
| Both runbook pages, on gateways that ran from copies of their bundles | As written. A wallet's first call after the switch took 2.8 s in the development profile, with two proving keys fetched and checked |
| Planted: one store key for all generations; store nodes that do not hand the chain back; a `--now` that stops at a seed that is out | Each fails its test |

A fourth planted mistake, an ended generation that still sells, made the thief's test run for ever, since he kept forging until he was refused. That wait now has a limit.

Sealed calls at 3,000 a second on Zen 3, six runs each in turn, cost 849 to 974 µs before generations reached the gateway, and 804 to 981 with them and with payouts.
The medians are 933 and 925. The host drifts by more than the 3% that was allowed, so this shows no cost and could not have shown a small one.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **K2 Revocation.** A thief could otherwise plant records that never expire.
- **K3 Kept apart.** Each ticket then counts in one generation only, no record of a thief's is signed with a newer key, and old credit ends one lifetime after the switch.
- **K6 Bridge.** Forged credit then passes only up to its owner's deposits. Between generations of notes, a gate can leave room for the rest of that (N20).
- **K7 Crossing.** A gate is used up by whatever passes, so money sent otherwise is lost.
