# Old programs are refused, and old data is kept

## The problem

Two known losses had one root: a wallet of 0.3.0 could still spend. It ignores the hold on a merge's target, and marks none of its own merges, so
[one copy could destroy another's money](bugs/old-copy-destroys-new-merge.md). Two rounds of patches in the new wallet, which [ordered its suspects](bugs/unmarked-merge-lost.md) and
reversed the merges of a crossing, got the model's losses under one run in 100. A test showed that no rule could reach zero: a copy sees the same store whichever lane is the target.

Old programs were dear elsewhere too. 67 source files named an old release. The store spoke three protocols, its disk could still write down the order of calls, and the meter had two rules for a reserve.

## The rule now

A server speaks to the release before it, and to no earlier one. Gateways serve only today's wallets. Whatever any release stored still opens.

## Refusing a wallet

The spend's first byte is now 2. Nothing else about it changes, since payouts' salts hash the request's digest.

| Option | Result |
|---|---|
| A new error code | An old wallet's list of codes is closed. In a trial, 0.2.0's tried 61 times in 30 s and never showed the message |
| `invalid_spend`, with "upgrade" in the message. **Chosen** | The same wallet printed it in 0.8 s |
| Refuse while parsing | A spend that was accepted just before the upgrade would be told that nothing was spent. So the claim is read, and the store is asked first, as for a stale root |
| Close look-ups too | An old wallet could not collect its refunds, and they harm nobody |
| The new wallet falls back to version 1 | It would keep a branch for old gateways in every later feature. And a provider could sort wallets by who falls back |

The byte is not signed. Someone who changes it can use an old wallet, and risks only his own money.

While gateways are being upgraded, each takes only its own version. A new wallet that is refused for its version offers the same spend at every URL twice, since the second offer takes a detour
to another gateway behind a relay or balancer. It treats the refusal as an outage: it goes on for 12 s, and then gives a retryable 503 which says that the provider has yet to upgrade.
At first the refusal was final, so as to be quick. The upgrade test showed what was wrong with that. Apps got a 400 for a sound request, a relayed call was reported as one that "may yet run", and with three gateways both tries could miss.

The lab's fault test does switch versions, so that its load still reaches both builds during an upgrade.

## What could not go

| Kept | Why |
|---|---|
| `Command::Start`, and the map's `heeds_benching` | The plan was to delete the flag. But the ledger replays stored logs, and two builds apply one log during an upgrade. A command that the flag refused must be refused again. Nodes now always start with `Show`, which sets it, so nothing waits for it |
| Two empty variants of `Fetched` | Messages name a variant by its position |
| A flag at the end of a log's snapshot | It is part of format 3. It is never set, and ignored |
| The TLS protocol name on links | The last release swaps revocations only if it is offered |
| Suspects, and the hold while catching up | Unmarked merges stay in the store for a lifetime. Their second halves are there already or never will be, so only the ordering went |
| The layout of bundles | It was shaped for 0.2.0, but the last release reads it too |

## Tests

The model's test of unmarked merges had excused a loss in one run of 100, since an old copy kept spending. Now the old copy stops at the upgrade, and none of 500 runs may lose anything.
The case of two suspects that look alike, which was a known loss, holds too.

`tests/upgrade` runs the last release's real wallet, directly and through a relay. It pays until the gateways are upgraded, and is then told to upgrade. Two of its spends are pending at that moment, one accepted and one never sent, and the new wallet ends both.

## What it costs

Every user must upgrade when the provider does. The two losses end only once the last old gateway has stopped. An operator who skips a release must stop the whole cluster to upgrade it.
A backup that cannot follow the source of an unmarked merge still misses what it moved, for a lifetime after the upgrade.
