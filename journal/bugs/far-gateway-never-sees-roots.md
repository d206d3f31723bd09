# Fixed waits that a slow link always missed

Scripts: `far-gateway-never-sees-roots`, `lossy-link-ledger-never-rejoins`, `slow-link-freezes-relay` and `distant-regions-have-no-ledger`, found by models that tested the core and put it under stress.

In each, an answer was given up just before it came, and the same question was asked again for ever.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `far-gateway-never-sees-roots` | Every watch was dropped after 1.5 s, so a gateway 1.6 s away never heard of a root | Heads are watched at all nodes at once, so a frozen one hides nothing and the wait can be 4 s. The map and the notices had the same fault. They keep the short wait until every node has missed it | `links::a_watcher_that_is_far_away_hears_of_roots_and_maps` |
| `lossy-link-ledger-never-rejoins` | A page of 655 kB had 3 s, and each retry queued behind the last | A page of deposits, redemptions or log has 60 s. The link's heartbeat still finds a dead peer | `links::an_empty_node_copies_the_deposits_over_a_narrow_link` |
| `slow-link-freezes-relay` | 64 tiles were asked for at once, with a second for each, and one late tile dropped all | The mirror halves the number at once after a failure, and raises it with each quick tile. The second stays, so a frozen gateway is left as soon as before | `a_large_root_gets_through_a_slow_link` |

The watcher's test then failed again, once links were dialled anew after a call that timed out. On a long link each short call began a handshake of three round trips, behind which the patient calls timed out too.
A late answer on the old link now ends that dial.

**Cost.** A rejoin from a peer whose disk hangs waits 60 s before it tries again. After an outage, a mirror's first large fetch takes a few more round trips.

`distant-regions-have-no-ledger` needed Raft's own timers to change, and has [its own entry](distant-regions-have-no-ledger.md).
