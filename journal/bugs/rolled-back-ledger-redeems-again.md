# A ledger that went back was noticed only if it had lost a head

Scripts: `rolled-back-ledger-redeems-again`, `snapshot-from-before-restore-goes-on`, `far-witnesses-miss-a-rollback` and `backup-shrinks-after-rollback`. Found by a model that tested the operator's tools.
This goes on from [the first fix](ledger-snapshots-lose-deposits.md).

**How it showed.** All ledger disks went back to snapshots while every gateway ran, and nothing halted. A voucher was redeemed twice, `payouts off` was undone, and a confirmed deposit was lost.
And after a rollback that nobody could notice, the next `backup` cut its file from four deposits to one.

**Causes.**

- Gateways showed only heads, and a redemption or a setting makes none.
- A head of another history was ignored, since nothing said which of two histories is the later.
- A node that halted told nobody. If gateways reached it alone, the other two went on.
- A restored ledger skipped its 2 s hearing, and so did a snapshot of it.
- `backup` used the copier of a rejoin, for which a source that is behind is nothing to do, and then wrote the older state over the file's.

Reading showed one more. The history that came with a head was the gateway's own word, so a stolen gateway could halt a restored ledger with a head that `--forget-later-heads` had dropped.

**Fix.** The ledger signs a *milestone*: its history, head, tally of redemptions and voids, number of payout settings, notices and map version. Gateways and store nodes keep the newest and show it back.
A node that finds that a majority lacks any of it passes it to its peers, which judge for themselves, and halts. `backup` makes the same comparison with its file before it writes anything.

- A milestone is signed only once a majority has worked out the same state, or one damaged node could halt the rest. A new head goes in at once, as it is on its way to wallets anyway.
- The ledger holds a witness's request until there is news. With a poll alone, half a second of confirmed redemptions would have no witness.
- A milestone names its last redemption, so a witness that comes late still shows the loss after others have made up the count.
- A restore lists the histories that it descends from, and their ledgers give way to it. Two restores of one backup are ordered by map versions, and only once both have ended:
  the later has by then been shown the earlier one's versions by the store nodes.

**What lost.**

- Ordering histories by their first version alone, which is a date. The manual's cure for a restore with a wrong date is to restore again, and the first one's milestone would halt the second for good.
- The log's index as the milestone. It covers everything, but elections, ticks and disk marks make up the number within the hearing.
- Leaving a diverged backup to the copier's own check. That fails too, but only after it has indexed re-sent codes at their new positions, which spoils the file.

**Tests.** `crates/ledger/tests/cluster/rollback.rs` and the unit test in `milestone.rs`. The script `rolled-back-ledger-has-few-witnesses` has real processes with only store nodes left, with one node in reach, and with snapshots of an unstarted restore.
Four of the five cluster tests were seen to fail with only heads compared and `backup` unchecked. The fifth, of honest restores, fails if an earlier history's head counts.
Without the word to the peers, those that show one node fail. The script's first two cases moved money before the fix. The third did not in its one run, so the skipped hearing was closed on reading alone.

**After a power cut.** At first witnesses kept the milestone in memory alone, so a site that lost power and got its ledger back from snapshots had none. Store nodes now write it to their disks.

- They show it before they open their records, which can take longer than the hearing, and write it only once the directory is known to be theirs.
- They check its signature as they read it. The ledger refuses a damaged one and answers with nothing better, so that node would never have been a witness again.
- Writing the test showed that a forked ledger whose redemptions had outnumbered the lost one handed the witness a newer milestone as it halted. That replaced the only proof, and a restart ended the halt.
  A node now gives no news to a witness whose milestone it lacks. `a_late_witness_shows_a_lost_redemption_that_others_have_outnumbered` was seen to fail without that.

The test is `one_store_nodes_disk_halts_a_ledger_that_went_back_while_everything_was_off`, on real processes. It was seen to fail when the file is not read.
The privacy scan allowed no root on a store's disk. It now allows one in this file, if the ledger has signed the file's contents.

**Distant witnesses.** A model that tested the store put all witnesses 1 to 1.9 s from the ledger. Dialling took them longer than the hearing, and a voucher was redeemed again in four runs of four.
A node then refused money for up to 8 s more, until a store node had shown its milestone. Gateways do not end the wait, since one that has restarted shows what the rolled-back ledger gave it.

**What came after.** That left three cases, which have their own entries: [no witness in time](blank-witness-ends-the-hearing.md), [a loss that new changes outnumber](outnumbered-change-goes-unnoticed.md)
and [a snapshot of a restore that was given up](abandoned-restore-goes-on.md).

**Cost.** Within format 3, one request has changed, and there is one more between ledger nodes, one kind of signed document and two fields of state. Store nodes now send six small messages a second too.
Each ledger node makes a signature and compares states once for each change, and a redemption costs a message to each gateway. A restored ledger waits 2 s before its first deposit. Nothing is on a call's path.
A store node syncs one small file whenever the milestone changes, which it hears of twice a second at most. It lacks what came in the last half second before a power cut.
