# A relay whose gateways were cut off from the ledger showed no new deposit

Script: `relay-keeps-stale-heads`. Found by a model that held a record of faults against the promises.

**How it showed.** A region's gateways were up, but revoked or cut off from the ledger. Their relay served the old heads for as long as that lasted, which breaks promise 3.

**Cause.** A relay asked a spare for heads only when none of its own gateways answered.

**Why spares were not simply asked.** A head has no date. After a restore that forgets later heads, a gateway that was cut off still has them, and they look like successors of the restored ones.
One such gateway anywhere would have held every relay to the lost tree.

| Option | Verdict |
|---|---|
| Take a spare's heads once they have been seen to move | A relay that starts after a quiet deployment's last deposit never sees them move |
| Take heads that most spares have | Most may be behind the same cut, and a small cluster has one spare |
| Let the ledger date its heads | A new format for every wallet, and a new head every few seconds |
| A gateway says whether its watch of the heads is being answered | A restored ledger answers "no news" to a gateway that is ahead of it |
| **A gateway asks the ledger's majority for the newest head every 5 s, and says whether that followed its own** | Chosen, as R8 |

**Heads alone would have made it worse.** Wallets would prove against roots that the relay's own gateways refuse, and a detour only reaches another of those. So a gateway that lacks a current head for 1.5 s gets calls only if no other can.
Gateways are now asked in turn, so that each is soon found to be behind or to have caught up. Heads that nobody calls current put no gateway behind, so an outage of the ledger moves no calls.

While nobody's heads are current, a spare may still confirm those that are shown. Otherwise a ledger that failed during the cut would send the relay back to older roots after 30 s.

**Tests.** The script, `heads_and_calls_go_by_a_spare_while_the_usual_gateway_is_cut_off_from_the_ledger`, `only_a_gateway_that_reaches_its_ledger_goes_on_calling_its_heads_current`, and two in the relay's `view.rs`.
Only the last have the restore. No test restores a real ledger beside a spare that is cut off.

**Cost.** Four more fetches of up to 8 kB a second for each relay, and 64 signatures at the ledger for each gateway every 5 s. A cut-off region's load moves to its spares, once a new head is out.

**A relay's own gateways** were at first believed with no mark, since those of 0.3.1 send none. So one that had missed a restore held its relay to the lost heads. Servers roll only from 0.4.0 now, so while any heads are current, an own gateway may only confirm those.
`nor_does_one_of_its_own_gateways_that_missed_a_restore` was an expected failure, and passes. It was not shown on real processes.

**Left.** Such a gateway still gets calls, and refuses them. A stolen spare that lies can hold a relay to lost heads.
