# Words and devices

## The problem

Tried as a new user would, the secret on paper recovered $0 of $20, and two busy copies of a wallet made 14 and 0 calls in 30 s.

## The words

They are BIP-39's words for the 32 stored bytes. Deriving a secret from a seed, as coin wallets do, would leave every existing wallet without words. The price is that the words cannot also say when the wallet was made.
So a recovery reads the whole tree, and works out 1,280 codes for each epoch of the deployment. Those now go through the processor's SIMD slots, with three hashes each in place of four.

Searching only the epochs that pages name was rejected. A deposit that no page lists can be in any epoch of the last lifetime, so it saves nothing in a deployment's first year.

## An exact balance

A restored wallet knew other devices' purses only by their last pages, and showed too much.

| Option | |
|---|---|
| Close them, as `gather` does | Costs fees, stops devices that are still in use, and waits for their calls. `balance` promises to spend nothing |
| **Follow their lanes by look-ups** (F15) | Free, and exact while the holder is idle. It also links each lane's next call, so only a restore or `--catch-up` does it |

Calls take the smallest lane that fits, so calls that are made in turn pile up on one lane, and must be looked up in turn. After a burst has left 64 lanes that can be 2,048 round trips. This is not fixed.

## Devices that starved

With small reserves, eight devices made as many calls as eight wallets at once. With 32 calls that each reserved $0.30 of $20, real processes made 0.65 times as many. The model showed two causes.
Each device drew up to two thirds of the common purse, to have money to spare. Those that came last then closed a purse chosen by its number, often a small one with every lane in a call.

Calls in the model, as a share of what eight wallets with $2.50 each make:

| Agents on each device, and their reserve | 32, $0.01 | 32, $0.03 | 8, $0.10 | 4, $0.30 | 16, $0.10 |
|---|---|---|---|---|---|
| Before | 0.71 | 0.36 | 0.45 | 0.42 | 0.39 |
| Draw nothing to spare while others have purses | 0.73 | 0.42 | 0.83 | 0.63 | 0.51 |
| **And close the richest purse of an epoch first** | 0.95 | 0.98 | 0.94 | 0.98 | 0.51 |
| And spare at most a quarter when alone | 0.99 | 0.95 | 0.99 | 0.99 | 0.93 |
| And spare nothing when alone | 0.99 | 0.99 | 0.99 | 0.99 | 0.99 |

The fourth made a lone wallet's burst of 300 wait for more spends, and one wallet's wait comes first. Not drawing ahead of calls changed nothing.

We then capped what a lone device draws at a multiple of its calls' bare need, or at a share of the common purse if that is more. Each column is the calls of the worst of eight devices, as a share of a lone wallet's.

| Cap | 16, $0.10 | 5, $0.30 | 32, $0.05 | 50, $0.03 | A lone wallet's bursts |
|---|---|---|---|---|---|
| None | 0.02 | 0.02 | 0.48 | 0.21 | |
| Twice, or a quarter | 0.50 | 0.02 | 0.02 | 0.06 | The burst of 300 waits longer |
| Twice, or an eighth | 0.98 | 0.02 | 0.02 | 0.02 | The same |
| 1.5 times, or an eighth | 0.98 | 0.20 | 0.02 | 0.32 | One of six uneven bursts waits for two spends, not one |
| 1.14 times for up to 56 calls, or an eighth | 0.98 | 0.20 | 0.02 | 0.02 | The burst of 300 waits longer |

None was kept. Our guess that the first device's greed is the whole cause was wrong: with these caps the last devices to come still starve at other loads. A lane holds 1.25 reserves and a purse an eighth more, so calls that reserve 70% need it all,
and splits by powers of two waste more. Whoever is left over closes a busy purse, and waits. The cure would be to stop a busy holder sooner, or to have it return what it has to spare. It would have to look at the common purse for that, and F1 forbids polling.

A closing stops a busy holder only at its next page, or when it wins one of its lanes. That is why a wrong choice of purse costs so much.

## On real processes

These figures are from `tests/devices`, with a release build on 32 idle cores, on loopback. Each scene ran once.

After 100,000 calls, 32 at once, and a kill, three recoveries took 1.5 s each, where the goal is 10. The last one's balance was compared with the wallet's own, and was exact.
That deployment was new and had one deposit. A recovery reads 40 bytes and takes about 20 µs for each deposit of any user, and makes 3,840 hashes for each epoch of the deployment's age.

Calls of 200 ms that were served in 15 s, with the worst of the eight in brackets. The goal for the ratio is 0.8.

| Agents on each, and `max_tokens` | Eight wallets with $2.50 each | Eight devices that share $20 | Ratio |
|---|---|---|---|
| 1, 200 | 562 (69) | 561 (69) | 0.998 |
| 8, 200 | 4,357 (537) | 4,366 (536) | 1.002 |
| 4, 30,000 | 2,219 (275) | 2,209 (271) | 0.995 |

No call was refused, and the slowest took 0.8 s. The last load reserves 48% of the balance, so none reaches the share at which the model's devices starve.

## Deposit codes

Two devices can draw the same code, once in 1,024 pairs of one epoch. Claiming each code on a page would end that, but needs money before the first deposit, costs ten fees, and ties the code to a page by time.
The ledger refuses the second payment, so none is lost. [Another note](bugs/one-code-in-two-forms.md) has the other options.

A worse case was real. On a busy ledger a wallet looks only for its own codes, so a deposit to the code of a device that was then lost would have expired unseen. And a device that knew a deposit only from a page had no path for its gate.
A wallet that has met another device now searches every leaf.
