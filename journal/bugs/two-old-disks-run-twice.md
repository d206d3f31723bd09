# Two store nodes on outdated disks let spends run twice

Found by a model, in the first independent check of 0.3.0. The fault budget excused it, but the rule is that a node with an old disk catches up before it votes.

**How it showed.** Two of three nodes were started from backups. They took each other for whole, `status` was healthy, and spends that the third had missed ran again.

**Cause.** A disk that had ever caught up in its seat counted as a source, whatever had run since. Nothing on a disk can say that it is the latest, so something outside must.

**Fix.** The ledger keeps a mark for each node's disk (S18). A disk with a lower one counts as empty until it has rejoined, so two of them shut the shard.
Marks follow votes and not a timer. An idle cluster writes none, and a copy is shown up within a second of the first vote that it lacks.

Each simpler version breaks:

| Version | What goes wrong |
|---|---|
| Mark at every start | One start on a wrong, empty mount condemns the true disk. With all three the shard is shut for ever |
| Mark once any shard has caught up | An old disk that then restarts looks whole in all the others |
| Forget, at a restart, which shards an unmarked disk has rejoined | A wiped node that crashes halfway is empty again in shards where the budget counts it as mended |
| A bare counter | It starts again on a wiped disk |
| The mark in the map, confirmed by any process | Nodes of 0.3.0 would confirm marks that they never wrote, and its gateways could not read the map |
| Erase an outdated disk | It may be the best that is left. `reopen --accept-loss` can use one when no disk is whole |

**What remains.** Two disks that both go back to after their last recorded marks look exactly like a power cut. That window is about a second, 100 ms for each node in a large cluster, and
as long as the ledger is down. Closing it would put the ledger on the path of every call, which must go on without it.

**Tests.** The simulator's over-budget weather now has any number of outdated disks. `crates/sim/tests/scenes/marks.rs` has the case and the traps, and
`two_earlier_copies_make_the_shard_refuse_and_say_what_they_are` runs it on real sockets and files. `planted.toml` puts back the bug and three of the mistakes.

**Cost.** A start asks the ledger one more question. A busy cluster adds up to ten small entries a second to the ledger's log, which show in which seconds a node voted.
The store's log has format 3, so going back needs an empty directory. A node is protected once it and every ledger node are upgraded.

**Checked again.** `two_copies_from_after_their_last_marks_grant_no_second_claim` now shows what remains, and is expected to fail. A grant is on two disks of three, and if both go back before any peer or the ledger has heard of it, no node holds a trace.
So only a third write before the backend runs can close the window: all three replicas, or [four of five](stolen-store-certificate.md#a-further-design-checked-against-the-code). The first refuses calls whenever a node is down. Neither was built.
A cheaper step would have each reply carry the replica's count of votes, and running gateways show the highest that they have seen at a rejoin. It would fail only if those gateways restart too, but needs a new version of the store's protocol.

## Gateways as witnesses

**How it showed.** On real processes of 0.4.0, a model killed the ledger, copied all three disks, paid for a call, and put the copies back. Once the ledger was up, the same spend ran again at another gateway.

**Fix (S28).** That cheaper step is built. A node ends each sync that has a vote with a new mark, and sends it to the gateway ahead of the vote. The gateway begins each link by showing its highest.
It does not matter whether the ledger was up, how young the copies are, or how many went back.

| Simpler version | What goes wrong |
|---|---|
| Gateways report to the ledger | After a ledger outage they race the node's own start, and the ledger rightly ignores a replaced process |
| Heed a gateway whenever it comes | Two copies rejoin from each other in 200 ms, and a wiped node that has read one of them cannot be told. So a disk that has not caught up is no source for 3 s |
| Mark as usual in those 3 s | The new process's mark is higher than any that a gateway can show |
| Keep the shown mark in memory | An operator who restarts everything to open the shard would succeed |
| Hear store nodes too | One stolen certificate could condemn disks of other shards |

**Tests.** `so_do_two_copies_from_while_the_ledger_was_down` on sockets and files, and `a_gateway_shows_up_two_copies_that_the_ledger_cannot`. The simulator's over-budget weather now also puts back any copy that only a gateway can tell.
Both tests fail if a node ignores the shown mark. The simulator did not notice that in 50 s.

**Cost.** When most of a shard's nodes crash at once, it opens 3 s later. A lone restart and a clean stop do not wait. Each sync with a vote logs about 15 more bytes, and sends as many to each gateway that it answers.
A stolen gateway can make a starting node take its disk for outdated. That erases nothing, but after a power cut it would take `reopen`.

**What no design closes.** Say that the third replica is cut off, the ledger is down, and the gateway dies as both disks go back. The manual promises that the call runs in spite of the first two, and gateways store nothing.
Every process and disk is then just as after a power cut before the call, after which the shard must serve that spend. So any store that keeps those promises runs it twice.
[Waiting for all three](../../experiments/wider-quorums/README.md) gives up the first promise, and still fails if all three go back. `two_copies_from_after_their_last_marks_grant_no_second_claim` is that case, unchanged, and is still expected to fail.

**A hole in that fix.** A model that tested it started the copies at new addresses, and spends ran twice (`readdressed-copies-run-spends-twice`). A gateway dropped a node's mark with its old address, and the 3 s could pass before `node add`.
The mark now stays with the name, and the wait begins once the map has the address. So a shard whose nodes crash and move together stays shut until they are added.
