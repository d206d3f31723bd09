# A specification for someone who has just arrived

**The problem.** The specification had 44,800 words and 185 rules. [The last attempt](specification.md) kept every fact and added a reason to each rule, and ended at three times its aim.
A newcomer could not use it. Rules were lists of exceptions, no page had an example, and each leaned on terms of its own: "keeper", "mark", "heir" and "roll" each meant several things.

| Option | Outcome |
|---|---|
| Pack the old pages more tightly | Not tried again. Packing is what had made them hard to read |
| Merge rules, and renumber them | Not done. The code cites nearly every label, and a changed comment makes its crate compile again |
| Write new pages. Keep every label, state each rule's main case, and link to the module for the rest | Done |

Each page now has a diagram, an invariant, an example and its rules. Most examples follow one call, whose numbers come from `quietmeter dev`: a price of 2,080,000 nano-dollars, a reserve of 3,000,000 and a charge of 67,000.

**A wrong guess** was that the wire formats alone would fill the aim of 19,500 words. The first draft of all pages had 17,100. The bulk had been accounts of how the code does something, which the module comments already gave, often better.
The room that was left went back to formats, and to the promises that the scripts in `tests/bugs` quote. The first draft had dropped a dozen of those, such as "a gateway that drains fails no call", which would have weakened them in silence.

## What went where

Paths are under `crates/`, without `src/`. Where a module is named, it had the fact already, in its comments or as a named constant. The old text is in commit b57ee147.

| What left | Where it is |
|---|---|
| The reasons of 121 rules | The section "Why each rule is there" of each decision's page. The other rules keep theirs |
| The odds that two keys meet | [The store's rules](store-rules.md) |
| Pinned claims, tills, cursors, waivers, and the steps of a horizon, an audit and a restore | `store-core/{record,till,rules}.rs`, `store-core/node/{waiver,horizon,audit}.rs`, `shardmap/muster.rs` |
| When a gateway is sure of a node, and a reopening's window | `store-core/coordinator/backlog.rs`, `store-core/reopening.rs` |
| A disk's margins, and each kind of damage | `disk/{room,recover,orphans,aside}.rs` |
| A slow leader, distant nodes, the ledger's own damage, and which seats move | `ledger/duties/{depose,pace,agree,scrub}.rs`, `ledger/recover.rs`, `shardmap/limits.rs` |
| Milestones, rolls and spares | `ledger-core/milestone.rs`, `ledger-core/keeping/` |
| Replays, untold payouts and gaps | `ledger-core/payouts/{replays,tellings,returns}.rs` |
| Where usage is read, the estimate's weights, the cap's ceiling, and which features pass | `meter/{usage,guess,cap,features}.rs`, `meter/dialect/counts.rs` |
| Reloads, unread bodies, pings and the check of a backend's key | `gateway/upstream/` |
| The steps by which memory is taken back, rounds, and a relay's sweep and line | `budget/`, `gateway/rows/table.rs`, `gateway/call/rounds.rs`, `relay/line/`, and each `limits.rs` |
| The pace of turns, and the sizes of padded replies | `turns/governor.rs`, `seal/padding.rs` |
| A parked record's cipher, and the file by which a repeat collects it | `gateway/rows/parking/record.rs`, `wallet/disk/claim_checks.rs` |
| What a device does when no lane fits, and the sizes of pages | `wallet-core/purses/{shortage,supply,limits}.rs` |
| Each timeout of a call | `client-core/resume/`, and the `limits.rs` of `client-core` and `client` |
| The old scheme's salts, slips, meetings and proving key | `wallet-import/{salts/,slips.rs,crossing.rs,meetings.rs}`, `circuit/groth16/key.rs` |
| How Poseidon's constants are drawn | `tests/outside/vectors/poseidon.py`. They are its authors' own |
| What earlier releases refuse | The changelog had it |
| Operators' steps for certificates and members | The guides |

## Terms

The glossary has only words that several pages need. The code still uses some that the manual has given up:

| In the code | In the manual |
|---|---|
| row, tail | kept answer |
| token, turn (of a resume) | resume token, attempt's number |
| heir, bequest (of a gateway) | a second gateway |
| sealed file | archive file |
| spread shard | usual shard |
| notice (S29) | backlog |
| head (of a purse) | first lane |
| switch | rotation |

## What was checked

A model read the new rules against the module comments and limits of the crates that keep them, and against the code that votes, admits a spend and makes a charge final. It read no other code line by line.
Two tests keep the pages current: every label that a comment cites is stated once, and every route, header and refusal of `protocol/api.rs` is named. The second at once found a header that the old pages had left to the guides, `Quietmeter-Units`.
The tables of limits are not generated. Most of their rows join several constants, and each page links to its `limits.rs`.
One old sentence was loose: S9's "a majority is whole" counts only the peers, and never the starting node's own disk.
