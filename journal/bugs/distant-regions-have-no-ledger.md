# With 1.4 s between all regions, no deposit is funded

Scripts: `distant-regions-have-no-ledger` and `slow-spell-and-crash-stop-ledger`, found by testers of the core, and `distant-regions-refuse-payouts`, found while fixing it.

**How it showed.** All 21 tries at a deposit failed in 50 s, most with "not in touch with a majority". Paid calls went on.

**Cause.** The ledger's limits on waiting for another node were fixed, and so are two of openraft 0.10's once it has started. A vote waits 750 ms, the shortest election timeout.
Reads and writes need a majority to have answered something that was sent within the longest, 1.5 s.

**Fix.** Each node times a question to the others every 0.4 s. When the nearest majority has been 0.6 s away five times in a row, it starts again inside its process, as it does after trouble with its disk,
with those limits four times as long. It goes back after a longer, random span of short round trips, so that nodes do not all leave together.
`status` asks a ledger that says that it serves a second time, with 20 s in place of 3.

**What lost.** Long timers for everybody would slow every failover past the 3 s promised for roots. Timers from the topology's `round_trips` do nothing for a delay that nobody declared.

**What the fix broke.** At first the restart had a full rejoin, to leave the safety rules alone, and so was made only while every member answered. The next tester found `slow-spell-and-crash-stop-ledger`: one crash in the 3 s of that rejoin
left the other two waiting for it for good, at a distance that had worked before. Now a node that was voting vouches for itself across that one restart, so two nodes can also change their pace without the third.
The rejoin's model has that step, and catches a node that takes it before it has rejoined. An old copy that is put in the file's place in the second before such a restart would be trusted too.

**Wrong guesses.** The first reading gave this up, since a rejoin needs every member, and took heartbeats to be cut off after their interval. openraft only counts such a heartbeat as late, so that interval is unchanged.

**Test.** `links::nodes_that_are_all_far_apart_fund_deposits_and_replace_a_leader` saw no deposit in 120 s without the fix, and `two_nodes_change_their_pace_without_the_third` none without the vouching. On real processes, on a busy machine, the first deposit took 18 s at 1.4 s and 47 s at 1.9 s, counted from 10 s after the delay began.

**Cost.** Two and a half small messages a second between each pair of nodes. One restart of each node when the delay begins, and one when it ends. A leader on a slow link now often leaves by that restart before its followers depose it.

## Payouts

`withdraw` was still refused, since a gateway waited 2 s for the ledger, and an agreed answer takes up to four round trips. That wait is also on the path of calls whose wallet has a payout to look up, so simply raising it would slow those in every outage.

**Fix.** Once a second a gateway times a question that nodes answer from memory, and adds four of its round trips to the nearest majority. If no majority answers it adds nothing.
The same client asks for payouts' fates and copies the redemptions, which had the same fault.

**A trap.** A look-up asks the ledger twice, and its wallet waits 10 s. With the longer wait alone, a wallet that used to hear `paid_out` would have heard nothing, and could not have caught up.
So a look-up gives the ledger 6 s in all, which is what three silent nodes took before. The ledger finishes a void that the gateway has given up on, and the next look-up gets it.

**Test.** `links::a_client_that_allows_for_distance_is_answered_from_beyond_its_patience`, and the script. On real processes at 1.4 s, a `withdraw` took 15 s, and a void came back at the second `balance --catch-up`.

**Cost.** One small message a second from each gateway to each ledger node. At such distances a look-up's second question mostly comes too late, so the gateway keeps no reminder of that fate (W7), and does not say whom the payout paid.
