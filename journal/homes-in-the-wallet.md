# Homes in the wallet

A call by the nearest relay still waited 98 ms for a claim in a far region. A [home](../docs/spec/homes.md) removes that wait, but only for a ticket that was given it one spend earlier.
So the wallet's problem is to have such a ticket ready for every call, and to lose little when a region goes. The rules are F16 to F18 in [Purses](../docs/spec/wallet.md#purses).

## Where the plan changed

| The plan | What was built | Why |
|---|---|---|
| The largest lane of a purse has no home | Only half of its balance has none | A draw's lanes are equal, and the head splits in one round trip. A lane with over half of the purse has no home anyway. A sum can be kept in the index, and a largest lane would need a scan for each call |
| No lane is preferred for its home | Any home is preferred to none | The smallest lane that fits was often one of the draw's, so warm calls went far. All wallets do the same, and none chooses among homes |
| Both lanes of a merge are first renewed to no home | Only the source is | The target's own spend gives its next ticket none, and nothing is held before that |
| A home is set aside after 2 s of silence | After an unanswered ping, a failed connection or a 503 | A model may be silent for a minute |
| A spend goes by any relay once its region's have failed | Only if it has left already | Otherwise the wallet itself bound a new call to the lost home for 15 s |
| | A renewal, not a call, tests a home that has failed | With a timer alone, one call in each 10 s would wait until the ledger closes the home |
| | A home is used only by a relay in its region | By any other, its claim crosses the world, and then the spread shard's does too |

We also considered counting a silent home's lanes as blocked, like those of running calls. Then nothing would ever spend them if only the region's relay had gone for good. They stay free, and come last.

## Lanes for calls with no pause

An answer comes in about 15 ms, and its ticket up to two far round trips later. So one caller locks 10 to 30 lanes. A wallet that stays near opens 16 at a time, when fewer than nine are ready.
In the model, with five calls to a far round trip, 1,000 calls all start at the home and wait for no spend. Two lanes get homes when `serve` starts, since the first call's reserve is unknown until it comes.

## The model

Two storms in three have homes, which fall silent, close and are founded. A gateway can die between its two claims, before or after the call has run. Half of the calls are jobs that must not run twice, even for nothing.
Five planted mistakes are caught: trusting any cancel, trusting a long lookback, holding for a source with a home, giving all the money homes, and keeping to a failed home.

The first run passed every storm and proved nothing, since the model's store dropped the home from each note. The planted mistakes showed that.

## Losing a region

`tests/far-wait --homes loss` found what the model has no time for. Calls that had been sent to the lost region took 37 s, where the plan says 15. They went on hoping for an answer on the dead connection for 30 s,
and each round of offers waited up to 17 s to connect to the dead relay. `ticket_barred` now ends the first, and a round leaves that relay out.
They now take 25 to 28 s. The other 10 s were not traced, and the two figures come from different machines.

## Figures

Milliseconds beyond a direct call, as the range of three runs of `tests/far-wait --homes lone flow loss --calls 24`, on 32 idle cores. With so few calls, p99 is about the longest.

| | Calls | Most central region: p50 | p99 | Remotest: p50 | p99 |
|---|---|---|---|---|---|
| A lone call, near | 24 | 11 to 14 | 13 to 18 | 11 to 13 | 14 |
| A stream's first byte | 24 | 12 to 13 | 13 to 15 | 12 to 14 | 14 to 17 |
| Calls with no pause | 120 | 11 to 14 | 14 to 15 | 11 to 14 | 14 to 17 |
| Begun over 3 s after the user's region is lost, near | 105 | 76 to 79 | 80 to 249 | 83 to 84 | 289 to 307 |
| The same by default | 105 | 100 to 102 | 163 to 233 | 174 to 181 | 189 to 215 |

None of the 1,440 calls around a loss failed. Drafting spends ahead could save about 2 ms of these 12, and was not built.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **F17 Detours.** A spend that has left must wait until its home answers or is closed.
- **F18 Hidden runs.** The call may have won the home, run, and lost the spread shard.
