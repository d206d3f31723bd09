# A ledger node on a narrow link never got a large entry

Script: `large-request-strands-ledger-node`. Found by a tester of the core, and again by a test that failed by chance.

**How it showed.** One request of 50,000 deposits left a follower on a lossy link behind for good, so the ledger had no spare node.
`an_empty_node_copies_the_deposits_over_a_narrow_link` failed once on a busy machine, and passed 16 of 16 times alone.

**Cause.** Every append had 3 s, whatever its size. One that needed longer was given up, and sent again behind itself. The test met this only if the node
had not yet confirmed the deposits when it was stopped, since the leader then sends them even to a node that has copied them meanwhile.

**Fix.** An append of over 16 KiB has the 60 s of a page of a copy.

**Test.** `large_entries_reach_a_node_over_a_narrow_link` stops the node first, so it always takes that path. On an idle machine the old code passes it too,
in 8 to 21 s, since a repeat gets through by luck. With 14 copies of both tests on one core, the old code hung in 3 and the new in none. The script failed before, and holds.

**Cost.** A large append to a frozen follower waits until the link's heartbeats end it, and not 3 s. The other followers are not held up.
