# Two dead nodes closed each new home of their region

Script: `two-dead-nodes-close-each-new-home`. Found by a model that tested the store.

**Cause.** A home is seated on dead nodes too, and the planner replaces them. Their old silence closed it first.

**Fix.** Only an open shard is judged by its nodes' silence. A new one has the usual 10 s. Seating it on live nodes would need a new command, since the map knows nothing of who is alive.

**Tests.** The script, and `a_home_opens_beside_nodes_that_have_long_been_dead`.

**Cost.** None.
