# With 1.4 s between all regions, no deposit is funded

**Still open.** Script: `distant-regions-have-no-ledger`. Found by a tester of the core.

**How it shows.** All 21 tries at a deposit fail in 50 s, most with "not in touch with a majority". Paid calls go on.

**Cause.** Beside the ledger's own limits, which could follow a measured round trip as they now follow the disk, openraft 0.10 has three that are fixed when it starts.
A vote waits 750 ms, the shortest election timeout. A read waits for the leader's lease, which is the longest, 1.5 s. Its heartbeats are timed by their interval.

**What was considered.** Timers that allow for 2 s would make every failover several times longer, on every cluster, and roots must arrive within 3 s with a ledger node dead.
Timers from the topology's `round_trips` need a new setting in the ledger's bundle, and do nothing for a delay that nobody declared, as in the script.
Restarting Raft with longer timers is a rejoin, which needs every member. None of these was built.
