# A ledger that had lost roots left wallets dead

`repair-keeps-lost-tree` and `lost-deposit-stops-wallet` were found by testing of the wallet. The testers were models.

## How it showed

After `restore --forget-later-heads`:

- A wallet that was made after the ledger's backup could neither pay nor be repaired, even from its secret, although billing had entered its $20 again.
- A wallet with $100 that the ledger kept, and $5 that it lost, chose the $5 for every call, and failed with "state is damaged".

## Cause

The file `wallet` holds the tree as it stood at `init`, since no deposit of the wallet can be older. `repair` started again from that tree,
which was one of the lost ones. And it kept the lane of a deposit that had no leaf any more.

A third case had the same root. Heads contradict each other only while they are close. A wallet that woke later saw a head that could follow its
own and a tree that did not, failed on every command, and was not halted, so `repair` found nothing to do.

## Fix

When a tree does not fit, the wallet fetches the edge of the ledger's tree at its own size. If the newest root extends that edge, and it differs
from the wallet's, the two are proved to contradict each other. One gateway's bad tile cannot bring that about. A wallet that holds a head
then halts with both heads as evidence. One that was repaired starts from the empty tree. The file `wallet` is left as it is, so old copies of it work too.

A lane with no leaf to be proved under is set aside, after any spend of it has been looked up. `balance` shows it as `unfunded`, and it returns when the
leaf does. Moving it out of the lanes was simpler than a new status, which each plan would have had to know. Starting over also dropped a search for
other copies' deposits that was due, and now keeps it.

Two existing tests caught wrong guesses. A smaller tree is no proof, since a gateway may lag, so it counts only in a later epoch or after `repair`
has forgotten a fork. And a deposit with no path is not always lost, since 0.2.0 dropped paths.

The secret alone therefore failed until the next epoch, if the new tree was still smaller than the one at `init`. A deposit of its own in that tree is proof too,
since none can be older than the wallet. So such a wallet now reads the smaller tree. `the_secret_alone_finds_its_deposit_in_a_tree_smaller_than_the_one_it_was_made_at` fails without that.

## Tests

`wallets_that_saw_lost_roots_halt_and_then_pay_from_the_deposits_that_are_left` in `quietmeter/tests/restore.rs` has all three cases, and the secret alone.

## Cost

Such a wallet reads the tree from its start once. One that lacks a deposit reads every new leaf while it waits for it.
