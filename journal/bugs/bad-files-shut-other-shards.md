# Bad files on two nodes shut shards that had none

Suspected by a model that read the code, and then shown on real processes.

**Cause.** A node that found damage gave up all its seats at once, and then waited for up to 64 s before it asked to start again. Two such waits shut every shard that the nodes shared.

**Fix.** Only the damaged shard loses the seat at once. The wait stays, because each start changes every view.

That alone only moves the outage. The first node to restart needs the other as a source, also in the other's damaged shard, which would have one voter until the second wait ended. So a node stops waiting when the map shows no majority there without it.

**Tests.** `crates/sim/tests/scenes/repairs.rs`. `planted.toml` takes out each half, which fails them or the simulator.

**Cost.** A node whose damaged shard has no majority may start again once a second.
