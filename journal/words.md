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
A closing stops a busy holder only at its next page, or when it wins one of its lanes. That is why a wrong choice of purse costs so much.

## Deposit codes

Two devices can draw the same code, once in 1,024 pairs of one epoch. Claiming each code on a page would end that, but needs money before the first deposit, costs ten fees, and ties the code to a page by time.
The ledger refuses the second payment, so none is lost.

A worse case was real. On a busy ledger a wallet looks only for its own codes, so a deposit to the code of a device that was then lost would have expired unseen. And a device that knew a deposit only from a page had no path for its gate.
A wallet that has met another device now searches every leaf.
