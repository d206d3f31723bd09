# Making the checks demand service, and not only safety

The checks passed while about 200 bugs were there. They demanded a charge, an answer or a deadline only when nothing at all was wrong,
though [Faults](../docs/spec/faults.md) promises those through single faults too. A model read them for such excuses, and a model made these changes.

## Chaos

`--faults survived` deals 24 single faults and counts the whole run as calm. It is a scope of its own so that the old seeds keep their faults, and because the usual
episodes almost never hold one survived fault alone. The rules are in [the lab](../crates/lab/README.md#chaos). Each has a test that doctors a sound history.
Its first run found [a bug](bugs/frozen-leader-hides-epoch.md).

- The nodes of 0.3.0 first passed a cut link, which is known to make their calls free. That takes a call that outlasts its lease and a replica that was never asked.
  With `--distance 40ms` and 500 lanes they failed in one run of two. So this scope makes a fifth of the calls long, and its test runs at that distance.
- A root was overdue only if a gateway refused it, but callers mostly prove under a root that some gateway has just shown. So the gateways' own lists are now checked.
  They are held against each other too, since the lab's own reads of the ledger stop for 10 s when its leader is frozen.
- A measured stall excuses the rules about time. It cannot see one starved core, and a gateway says `overloaded` after 250 ms, so that rule and the deadlines need `--alone`.

Still excused: the lab signs the newest head for `restore`, which no operator can. It presents every voucher, and rolls back only a minority of disks.

## tests/reconcile

Each call is now held against the faults that it overlapped, and so is each command that failed. The base fee for a call that never ran is no longer accepted.
Two pauses of 90 s show that calls end. A first limit of 20 s for every other call was wrong, since calls wait while their wallet crosses to a new key.
On 0.3.0 it now finds calls that hang at a frozen relay, final errors for calls that never ran, a `renew` that renews too little, and a command that gives a false reason.
It still has one route and no expiry, which `tests/bugs/promises` covers.

## tests/bugs/promises

A wallet's history does not say which request a charge was for, and a call that was charged as unrun is paid again and then does run. So that charge is checked by counting:
the wallet's other spends must account for all of its runs. For a signed spend the ticket shows it directly.

## The simulator

New weathers had thinned the storms with outdated disks and single cuts, from about one seed in eight to one in 27. Every fifth seed is now an extra one, half of them such storms, and the other seeds play the runs that they did.
The tests take 1,000 seeds in place of 800, and `planted` 40,000 in place of 32,000. [Orphans are timed strictly again](bugs/leases-after-pauses-and-repeats.md).

One seed of 80,000 filed a ticket twice on one disk. Its shard had been reopened from an outdated disk, and refunded a ticket whose first refund only a given-up disk held, under another epoch. That is the loss which `reopen` names,
and real disks keep epochs apart. So the simulated disk allows it, across epochs.

That excuse first covered every ticket of every shard. It now covers only a ticket of a reopened shard that neither ended before the window nor lay on a surviving disk, and its second settlement must be a full refund.
All other tickets are looked up and spent again after the reopening. Likewise a mere request for a waiver made a covered seat's damage count for the rest of the run, which spared the shard further faults.
Now only a given waiver does, until the cover ends. Neither change brought a violation in 20,000 seeds.

## Tests that had been loosened

A model that had written none of these changes read them.

| Check | What it let through | Now |
|---|---|---|
| The privacy scan | A root in any node's file `milestone`, also behind the signed part | Only the signed part, on a store node. A root is planted behind it |
| One claim for a call and a payout | It derived the number of calls from the audit, and so never checked the audit's count | It counts the calls itself |
| Reports of units | No job was repeated any more | Those that get 200 are the same again |
| A slow free call | It counted two wallets' calls together, and only at the backend | Three wallets are counted apart, one of them also at its hops |
| Chaos | Stalls could excuse a whole run | With `--alone` at most half of its calm. Without it any cap would fail on a busy machine, so the test demands judged requests only if nothing stalled |
| `tests/reconcile` | Four charges as unrun for each call that met a fault | One for each fault that it met |
| The recorder's rule 16 | Any `stale_root` whose gateway did not then give its held heads | A later head of that gateway judges it |

The recorder's rule 65 gave a false alarm with `--more prices`, whose rate for cache writes has the gateway [read on](../docs/spec/metering.md#when-the-caller-leaves). There it now demands just that.

## A healthy store node that was found down

A cluster test on a busy machine once saw that, and it has not been seen since. It did not come of freezing one, two or all ledger nodes for 5.5 s, nor of restarting them, nor in 254 runs of `status` beside twelve busy loops on three cores.
A store node that is frozen for 4.3 s is found down, and one that is frozen for 3.8 s is not. Its runtime also stands still during a sync on its serving thread, so a stall of the machine or its disk is the likely cause. Nothing was changed.

## Tests that new features had loosened

| Check | What it let through | Now |
|---|---|---|
| The privacy scan | A root anywhere in the signed part of a keeper's record | Only in its milestone. A root is planted behind both kinds of file |
| Cache salts | Any salt in a call's later offers | Each salt counts once for each call. A fixed one is planted in second offers |
| `false_relay`, `held_back` | They paid for a deposit's renewal before the relay misbehaved | A test in each lets the relay at that renewal |
| `backend-reload-fails-calls` | nginx answered each head at once, so no body was ever held back | nginx waits for the body. The script counts those that came on kept connections, and calls that ran twice. 0.3.1 fails 22 of 179 calls in it |

Two losses that had been suspected from reading the code were both shown, and are now known issues. An old copy of a wallet took $9 more for a reference of $8 at the last old gateway.
And the model's gateways of 0.3.0 had wrongly filed notes of further references. Without them a snapshot withdraws twice.

`tests/reconcile` then failed once: nobody was told `redeemed` for a voucher that was sent while three store nodes of four were paused. The ledger now waits for its keepers, so the command timed out, as the manual says it may.
The check excuses that fault too. In return it excuses no fault unless a command failed or reported a lost answer.
