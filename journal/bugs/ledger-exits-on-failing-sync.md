# Nodes exited over a passing shortage

Scripts: `ledger-exits-on-failing-sync` and `no-thread-aborts-nodes`, found by a model in stress tests.

**Failing syncs.** A ledger node closes its file after a failed sync and opens it a second later. A disk that still failed then was treated as at a first start, and the node exited. Now only the process's first opening is fatal.
Later ones are tried every 3 s, and the node meanwhile tells callers why it is halted. Those tries do not count as new damage. Test: `links::a_node_whose_file_cannot_be_opened_again_waits_until_it_can`.

**No thread.** Tokio ends a blocking thread after 10 idle seconds, and panics if it then needs one and cannot start it. At its limit of tasks, a gateway, relay or ledger node so died of one deposit. Tokio queues the work if any blocking thread exists, and its workers do not count as such.
The runtimes of `run`, of the relay and of the ledger now keep the threads that they have started, and each starts one before it is ready. The cost is the stacks of those that a burst left idle. Only the script shows this, since it needs root and a user for each node.
