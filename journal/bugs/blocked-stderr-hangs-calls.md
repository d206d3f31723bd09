# A stalled log reader hung calls

Script: `blocked-stderr-hangs-calls`. Found by a model, in stress testing.

**How it showed.** With standard error in a pipe that nobody read, the line about a lost store link blocked the one thread that carries a gateway's claims. Store nodes froze in the same way.

**Cause.** Each line was written by the thread that had something to say. The wallet's proxy did the same with its news.

**Fix.** Nodes, relays, `wallet serve` and `wallet run` hand their lines to `tracing-appender`'s thread, through a queue of fixed length. A full queue drops lines, and nodes count them.
The error with which a node ends, and a panic's report, are still written directly. Either could have kept a dying node alive for good, so a node that is ending writes its queue out and exits within 5 s whatever its reader does.
Other commands still wait for their reader, as a pager expects.

**Test.** `a_node_serves_and_ends_though_nobody_reads_its_log` failed with the earlier binary. The proxy's part has no test.

**Cost.** One thread. A process that is killed outright can lose the lines of its last moment.
