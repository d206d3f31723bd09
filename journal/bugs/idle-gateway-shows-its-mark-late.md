# An idle gateway showed its marks too late, and a spend ran twice

A model that tested the store suspected it by reading.

**How it showed.** Two store machines were reset onto earlier copies of their disks, so neither closed its links. The only gateway that had their later marks (S28) was idle.

**Cause.** A gateway shows a mark when it dials, and an idle link is pinged only every 12 s. The nodes wait 3 s.

**Fix.** A link is pinged as soon as the map shows that its node has started again. The machine answers with a reset, and the gateway dials. If a firewall swallows the ping, it dials after a second.
To close the link instead would also end one that had already reached the new process.

**Test.** `so_do_they_on_machines_that_were_reset_while_that_gateway_was_idle`, on real sockets and files, in which a spend ran twice before.
Its first two forms passed without the fix, because they let the stopping node's last bytes through.

**Cost.** One ping for each start.
