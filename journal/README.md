# The journal

One file for each design decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
Each was written at the time, so its figures are of that day's build. The [manual](../README.md#manual) has today's.

## The protocol and its proofs

- [Prior work: what we take and what we leave](prior-work.md)
- [The shape of the circuit](circuit.md)
- [Carrying credit from one refund key to the next](bridge.md)
- [Keeping Groth16, and keeping the statement](proof-system.md)
- [An independent check of the circuit and the wallet](review-circuit-and-wallet.md)
- [Verifying proofs](verifier.md)
- [The verifier at the sizes that gateways use](verifier-small-batches.md)
- [Finding false proofs in a batch](floods.md)
- [Reading the vector arithmetic](review-arithmetic.md)
- [The prover's speed](prover.md)
- [The cost of a refund signature](signing.md)
- [Following the tree without showing one's leaf](tiles.md)

## Sealed calls and privacy

- [Sealing calls: the cipher, the padding and the keys](sealing.md)
- [The relay](relay.md)
- [The wallet's way to its relays](wallet-relays.md)
- [What a sealed call costs a gateway](multiplexing.md)
- [What a stream costs](gathering.md)
- [An independent check of sealed calls](review-sealed-calls.md)
- [Checking that nothing links calls](privacy-checks.md)
- [Taking the order of arrival off the disk](arrival-order.md)

## Bills

- [Bounding a call's cost, and charging when nobody counted](metering.md)
- [Reading what real servers send, and refusing by cost](dialects.md)
- [What a stopped call costs](stopped-calls.md)
- [What the wallet may change in a request](wallet-requests.md)
- [Real SDKs and a real model server](real-clients.md)

## The wallet

- [Moving money between lanes without losing it](wallet-lanes.md)
- [Paying under an older root](falling-back.md)
- [How long a wallet makes a call wait](wallet-speed.md)
- [A wallet that cannot know that it is old](old-wallets.md)
- [Repair that destroys nothing](repair.md)
- [A wallet that survives damage at any age](wallet-damage.md)
- [What the wallet tells an app](telling-apps.md)
- [Telling a customer where to pay, and taking the payment](checkout.md)

## The gateway

- [The gateway's own HTTP/1.1, and what a stream costs](gateway-http.md)
- [Batches, pauses and handshakes in the gateway](gateway-cost.md)
- [A busy gateway: handshakes, streams and stalls](busy-gateway.md)
- [Fewer threads for a light load](io-threads.md)
- [A lost node, a dead gateway, and too much load](overload.md)
- [Paying callers first](paying-callers-first.md)
- [Several backends, and when a request may be sent again](backend-pools.md)
- [Getting real clients to a sector's gateway](routing-clients.md)

## The store

- [Raft for each shard, or no leader](store-raft-or-leaderless.md)
- [Where the store's rules left the plan](store-rules.md)
- [The shard map](shard-map.md)
- [A rejoin that costs what was missed](catching-up.md)
- [Restarting beside a dead node](benching.md)
- [A replica that is slow, not dead](slow-replicas.md)
- [Wide searches](wide-searches.md)
- [Sectors: a cost that does not grow with the cluster](sectors.md)
- [Links between nodes](store-links.md)
- [What a call costs the store](store-cost.md)
- [A store node's cycle, once spends are routed by sector](store-cycle.md)
- [The storage engine](storage-engine.md)
- [The sealed format](sealed-format.md)
- [A store's disk that is full, flaky or forgetful](disk-mishaps.md)

## The ledger and operations

- [The ledger's storage](ledger-storage.md)
- [A ledger that never goes back in time](ledger-rejoin.md)
- [Epochs without a date](ledger-time.md)
- [A ledger that one bad node cannot fool](ledger-damage.md)
- [Adding to the ledger while old nodes run](ledger-formats.md)
- [Restoring the ledger](restore.md)
- [Revoking certificates](revocation.md)
- [Giving money back](payouts.md)
- [Generations on the servers](generations.md)
- [One way to start a node](deployment.md)

## Testing and measuring

- [Testing the store's rules](simulator.md)
- [Checking the promises from outside](chaos.md)
- [Fuzzing, bad input and installation](fuzzing.md)
- [Running the tests side by side](overlapping-tests.md)
- [Does anything keep growing?](soak.md)
- [Getting the load tool out of its own figures](load-tool.md)
- [The baseline, and how load is measured](baseline.md)
- [Speed against `baseline`](speed-against-baseline.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [Going to full size](full-size.md)
