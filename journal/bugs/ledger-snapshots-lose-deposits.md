# A ledger that was put back from snapshots forked in silence

Script: `ledger-snapshots-lose-deposits`. Found by a tester of the operator's tools.

**How it showed.** All ledger machines went back to their disk snapshots while the gateways ran on. `status` was healthy, a confirmed deposit was gone,
the next one got its index, and two roots were signed for one height.

**Cause.** A starting node judges its disk only by its peers'. The gateways held the proof, a later signed head, and sent its contents with every watch,
but a watcher that is ahead was simply told that there was no news.

**Fix.** Twice a second, each gateway shows each ledger node its newest signed head. If a majority's state has not passed that head, the node halts until it is restarted, and says to restore.
The gateways then still have the heads and tiles that the restore needs.

- The head must be signed, or any stolen gateway could halt the ledger with a number.
- After `--forget-later-heads` a gateway rightly holds heads that the ledger lacks. So the ledger answers a head that it has passed with the name of its history,
  the gateway repeats that name, and only a head of the same history counts. A grace period after a restore was the first idea, but a gateway can be cut off for longer than any.
- The halt is not written to the log. A wrong one would then need a restore to undo it.

**Test.** `a_ledger_whose_disks_all_go_back_halts_and_is_restored_from_one_of_them`, seen to fail without the halt. The tests of `--forget-later-heads` show that a restore halts nothing.
The script cannot pass as written, since it expects a halted node to answer on its billing port.

**What is left.** If every gateway has restarted too, or no root, checkpoint or epoch came after the snapshot, no process holds anything that could show it.
A gateway that is cut off when the ledger starts halts it only later.

**A wrong guess**, shown by a later tester's `rolled-back-ledger-serves-before-halting`, was that the wait for the first root left the gateways time enough. Requests that wait at the door
are served at once. In 5 of 6 runs a voucher was redeemed again, and deposits took the lost indexes, after which `restore` refused the node's file. So a node now holds back
whatever moves or judges money until 2 s after it is first current, unless its history has only just begun. The test now has a deposit waiting, and restores from the halted node's own file.

**That was not whole either**, as the next tester's `rolled-back-ledger-outlasts-its-hearing` showed in 6 of 17 rollbacks. If the leader halted first, the others could not judge a head until
they had elected another, by when their 2 s were over. And one silent node held a gateway's next poll of the others back for 4 s. A node now remembers a head that it could not judge, and moves no money
until it has passed that head. Nor does it agree to a leader's state meanwhile, since one deposit in six runs still got through a leader that no gateway could reach. Gateways poll without waiting for answers. Only the script shows these.

Heads have since given way to [milestones](rolled-back-ledger-redeems-again.md), which show more.

**Cost.** One more request in the ledger's format 3, and six small messages a second for each gateway with three ledger nodes. A deposit or payout that reaches a node in its first 2 s waits for their end. Nothing is on a call's path.
