# Notes by default

Notes paid end to end, but only where an operator asked for them, and nearly every test of a cluster ran on Groth16. A model moved the tests over, and then the default.

## What a topology with no scheme means

A file from 0.3.1 names no scheme, and neither does a new one. Reading that as notes would have had the next routine rotation announce them, which cannot be taken back. Reading it as Groth16 would have left every new deployment on the slow scheme.

So the setting has three values. With none, a new deployment gets notes, and a rotation keeps the scheme of the last announced generation.
A flag on `rotate` would have done as well, but the topology is what the operator reviews and backs up.

## One command or two

Each generation is announced one ahead, so a deployment's next one is always Groth16 already.

| Option | |
|---|---|
| Sign another notice with that number | Every wallet would halt at the fork |
| Let the ledger hold two switches that are still to come | Its rules for restores and hurried epochs assume one. That is much risk for a step that each deployment takes once |
| Hurry the first switch, as `--now` does | Unredeemed vouchers lapse with no warning, and all credit expires an epoch sooner |
| **Go on by itself once the first switch has begun** | One command with `--now` or short epochs. With epochs of a day it says to run it again tomorrow |

## What the older tests found

64 of the wallet's 261 tests failed at the first try. Most counted fees, or read the lanes' part of the state. These were the product's faults:

| Fault | Fix |
|---|---|
| **A deposit was never found** if 0.3.1 had made its code after the switch. That release makes the direct form, and the wallet looked only for the stubbed one. It can read heads until the first checkpoint is announced | A deployment that began with Groth16 is searched in both forms |
| **Every call waited ten minutes** after a switch if a signed spend had never been sent. The purse waited for it, though no gateway would take it | A switch abandons it at once |
| A deposit that a restored ledger had lost counted in the balance | It is `unfunded`, and pays for no page until it is back |
| `balance` gave no dates for an unredeemed payout, and `renew` succeeded though it could not take one back | Purses give their own dates |
| `renew` printed its number of built-in calls as base fees | It divides what it paid by the base fee |
| A crossing of purses said nothing, and kept the ended generation's keys on disk and in memory | It reports and tidies as lanes do |
| A live process forgot that a payout had come back when it adopted a slot | The slot's news is kept until the page that lists the payout is read |
| `balance` never asked about a refused spend, which a relay may deliver later | It asks |

Three failures had been left untraced:

- `a_snapshot_from_before_a_void…` took its snapshot with a hard link. With notes the wallet appends to its state, so the snapshot went on with it, and three other tests passed for the same wrong reason. The helper now keeps the bytes too.
- `a_call_does_not_try_every_lane…` lost only `noop`. A page goes by another route, so the deposits entered, and the merges then began side by side. With every spend lost, the wallet tries two tickets at most.
- `ten_thousand_calls_with_kills` had run out of the 400 s that it was given. It was not run again. Its short form, `killing_the_wallet_loses_nothing`, passes.

## From the last release's data

`tests/upgrade OLD NEW wallets_into_notes` made six wallets with 0.3.1, rolled the nodes, and rotated three times while eight apps called. All 1,537 calls were answered and ran once, and the wallets held what the audit left, less dust.

By hand, a wallet of 0.3.1 slept for two thirds of its lifetime across both switches, and then crossed whole. A backup from before notes that was older than a lifetime found all of its money in the pages.

## What stays weaker with notes

- `balance` looks up only tickets that pay for no call. So it does not notice calls that a disk snapshot has missed, as the spot check of lanes did. `--catch-up` does.
- A whole deposit cannot be withdrawn, since a page must bind the reference first. The last $0.0002 or so buys no call either.
- That old backup calls what was spent since "out of reach", and `balance` fails until `repair --accept-loss`. It cannot tell that from a loss.
- A spend takes 2.5 kB of a request's 16 KiB head, where it took 0.6.
- If an old and a new copy of a wallet pick the same number for a code in one epoch, the ledger takes both, and only one can enter. It needs 0.3.1 in use after the switch.

## Cached keys for tests

The plan was to give tests cached keys "as Groth16 has". Groth16 has none: each cluster makes its own. CPU seconds of a test build, one run each on a busy machine:

| | Groth16 | Notes |
|---|---|---|
| `dev`, until it is ready | 3.1 | 4.9 |
| `wallet init` | 3.1 | 5.1 |
| The first call | 1.7 | 1.0 |

So a test with one call pays 3 s more, and one with many pays less. The wallet's half can be saved only by a way to skip its check of the key, which the shipped program must not have. Nothing was cached.

## Which scheme a test runs on

A test that names none runs on the default. One that is about lanes, slips or proofs made ahead names Groth16. `under_each_scheme!` runs the payouts, crossings and renewals on both, since each has two implementations.

These are on Groth16 only because nobody has moved them yet: the thieves of `rotation/`, the guessers on a real disk, the likeness of sealed calls, the harms to a wallet's files, and the gateway's own rig.
With that rig on notes, 141 of its 145 tests passed. Three assumed a larger deposit or a shorter spend. In the fourth a stream was closed for room where it should have been refused, on an overloaded machine, and that was not traced.

## Checks that came later

The thieves of a gateway's bundle and of a store's certificate, and the restore from before a switch, now run with real spends of notes too. They found no fault. A gateway's thief signs a fortune for himself as a returned payout, which may name any epoch.
A store's thief joins the state of a spend that reserves little to the refund of one that reserves much. After a rotation neither gets more than his deposits through the gates.

The two comparisons of an old and a young wallet, direct and sealed, were each run once with notes, after a wait for the checkpoint. No plain field of a paid or free call differed, the root included.
What differed is the names of pages, the shapes and fees of built-in calls, the floors of those and of look-ups, and the size of a sealed split into four or more.
They were not kept as tests, since which built-in calls a wallet makes depends on races. The test of a disk that is stolen a minute later never saw the records that it expected with notes. It had not allowed for pages. It now runs with notes, and so do both comparisons, for the apps' calls.
