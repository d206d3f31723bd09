# Why a clean stop still needs every keeper

**The problem.** After a clean stop of every node, nothing starts while one store node of shard 0 stays away. Release 0.3.1 needed a majority. The aim was to have that again, with none of the losses that [keepers](keepers.md) prevent.
`clean-stop-needs-every-keeper` shows the wait.

## No design has both

Call the keepers A, B and C. Every node stops cleanly, and each may write down whatever it likes.

| Run | Then |
|---|---|
| 1 | The ledger, A and B start. They must serve |
| 2 | The ledger, A and C start, and must serve too. They run a spend and redeem a voucher. The ledger's disks and A's are put back to the stop. The ledger, A and B start |

At the last start, both runs have the same disks and the same messages. So whatever serves in run 1 runs the spend again in run 2, and pays the voucher twice. Run 2 has one damaged keeper and a ledger that has gone back, which is what keepers are for.
Release 0.3.1 served in both. Serving only calls does not help, since the spend is lost too. Nor does a clock, since run 1 may begin at any time.

`keepers_that_lack_a_kept_fact_can_show_just_what_they_did_after_a_clean_stop` builds both runs on the production rules, with three keepers and with five, and fails for any rule that ends the wait there.

## Options that lost

None was built.

| Option | Why |
|---|---|
| *Seals*: a stopping node notes the inode and change time of its files, and a majority of untouched ledger nodes and keepers ends the wait | It notices every copy of files, but no snapshot of a volume, nor an original that was set aside. Run 2 would be rare, and would lose money where today there is only a wait |
| Bind the seal to the machine's boot as well | Most clean stops are for a reboot |
| Let the successors of a [roll's](keepers-that-run-twice.md) processes stand for them | A clean stop releases the roll, so A and C can go on, and run 2 is back. Without that release it helps for one absent node of three, chosen beforehand |
| Four of five keepers | Three keep a fact, and two of those may be damaged. The four that are heard can be those two and the two that never had it |
| The same, or other store nodes as witnesses, with a wider quorum for the first fact after a stop | This can be safe, since two such quorums share more nodes than may be damaged. It does nothing for three store nodes. It needs a last kept entry of a ledger whose nodes stop one by one, after its keepers have perhaps gone, and a damage budget for nodes outside shard 0 |

## What the operator has

Only the operator knows which run it is. `status` and the ledger's log name the silent node and `quietmeter keepers vouch`, which loses nothing in run 1. The script checks that `status` does.
