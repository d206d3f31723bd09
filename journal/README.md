# The journal

One file for each design decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
Each was written at the time, so its figures are of that day's build. The [manual](../README.md#manual) has today's.

## The protocol and its proofs

- [Prior work: what we take and what we leave](prior-work.md). Five designs for anonymous credit, held against parallel, metered calls.
- [The shape of the circuit](circuit.md). Each piece of the statement, and what it was chosen over.
- [Carrying credit from one refund key to the next](bridge.md). Old credit crosses through one gate for each deposit, which bounds a thief.
- [Crossing in parts](rooms.md). A gate leaves room for the money that open calls hold, so nothing waits for them.
- [Trying to mint with rooms](review-rooms.md). Eight attacks by a second reader, and what stops each.
- [Keeping Groth16, and keeping the statement](proof-system.md). Another proof system and another statement were prototyped, and both lost.
- [An independent check of the circuit and the wallet](review-circuit-and-wallet.md). No fault in the circuit, and nine elsewhere.
- [Verifying proofs](verifier.md). Batches on our own vector arithmetic, with blst as the oracle.
- [The verifier at the sizes that gateways use](verifier-small-batches.md). The cost is in each proof, and not in the batch.
- [Finding false proofs in a batch](floods.md). How to keep half the throughput when one proof in ten is false.
- [Reading the vector arithmetic](review-arithmetic.md). Its bounds, worked by hand, since random tests miss rare carries.
- [The prover's speed](prover.md). From a stock prover's 824 ms to our own.
- [The cost of a refund signature](signing.md). Signing many refund tickets at once.
- [Following the tree without showing one's leaf](tiles.md). Wallets read cacheable tiles, and never ask for a path.
- [A seam for a second scheme](a-seam-for-schemes.md). A generation names its scheme, and what is still Groth16's.
- [Spends from notes](notes.md). Three designs with their figures, and the holes that reviews found.

## Sealed calls and privacy

- [Sealing calls: the cipher, the padding and the keys](sealing.md). Chunked Oblivious HTTP, with keys that last hours.
- [The relay](relay.md). Our own relay, with a cache that shows every wallet the same.
- [The wallet's way to its relays](wallet-relays.md). A random relay for each request, so the choice shows nothing.
- [Handing an answer over before its ticket](answer-first.md). One far round trip less for every call.
- [Homes](homes.md). A call starts after a near round trip, and the money stays far away.
- [Homes by default](homes-by-default.md). What their last fault checks found, and where they are on unasked.
- [Staying near](near.md). The nearest region's relays, for those who do not mind showing it.
- [The key check in WebAssembly](key-check-in-webassembly.md). Clearing each proof in place of checking each point, and keeping such keys from older releases.
- [The wallet in JavaScript](javascript.md). One driver for Unix and WebAssembly, files over IndexedDB, and its size.
- [Paying from Python](python.md). The wheel's binary as a proxy that ends with the last forked worker.
- [Several providers behind one proxy](several-providers.md). Only the owner's names decide where a prompt goes.
- [A wallet in a web page](web-wallet.md). Relays without preflights, and the choices behind the page.
- [One simulation of an answer's whole way](journeys.md). The wallet's and the gateways' rules together, and two losses that it found.
- [What testers found after 0.5.0](testers-after-0.5.0.md). Seven testers, and new bugs in every batch of fixes.
- [The relay: spares, memory and threads](relay-under-strain.md). The nearest spare, true counts, and what a pause gains.
- [The relay's sweep, and a relay under a rush](relay-sweep.md). One line for steady pieces, and why retries starved the links.
- [A server says when repeats are of no use](rushes.md), so that a rush leaves no backlog.
- [A relay's spare threads stand by](relay-threads.md). Taken out, since noisy runs only suggest a gain.
- [The floor of a relay, and 5,200 chats a second](floor-of-a-relay.md). Its packets and profile, eight attempts that were not kept, and how the lab shares its cores.
- [What a sealed call costs a gateway](multiplexing.md). Many calls share one HTTP/2 connection and one write.
- [An independent check of sealed calls](review-sealed-calls.md). The faults that a second reader found.
- [An independent check of generations, payouts and units](review-money-and-leaks.md). Four faults, what held, and what remains.
- [Checking that nothing links calls](privacy-checks.md). Searching the servers, and comparing two wallets byte by byte.
- [Taking the order of arrival off the disk](arrival-order.md). Records are filed in large batches, in key order.
- [Consent to relays, and the first contact](relay-consent.md). With an `init` that contacts no gateway.
- [A prompt cache for each conversation](cache-salts.md). So that a cache confirms no guess at another's prompt.
- [Fair turns at a scarce model](fair-turns.md). Addresses are paced by a random clock, since every rule that follows replies links calls.
- [Keeping a conversation on its server](affinity.md). By its salt and by tags in its ids, with no shared state.
- [Paying for a WebSocket by instalments](sockets.md). Each is an ordinary call, which its gateway lends to the session.
- [MCP as a kind of route](mcp.md). A price for each tool, and streams that hold no money.
- [Harms that the defaults did, and how each ended](default-harms.md). Which are gone, which are limits, and which wait for a design.

## Bills

- [Bounding a call's cost, and charging when nobody counted](metering.md). Wallet and gateway work out the same reserve from the request alone.
- [Reading what real servers send, and refusing by cost](dialects.md). One module for each API, checked against recorded exchanges.
- [What a stopped call costs](stopped-calls.md). Cancel only when the work is known, and otherwise read on.
- [Selling by the unit](selling.md). Prices for images, audio and any unit that a backend reports.
- [What the wallet may change in a request](wallet-requests.md). Unknown fields are refused by name, and never dropped in silence.
- [Real SDKs and a real model server](real-clients.md). What broke when other people's software first called.
- [Billing what a report names](named-counts.md). Each count has a class, and an event is no token.
- [A backend gets what the app said](unchanged-requests.md). One setting names the server, and the line is a last resort.
- [Letting the operator declare what a meter cannot find out](declared-billing.md). Two kinds of backend send the same bytes.

## The wallet

- [Moving money between lanes without losing it](wallet-lanes.md). When a transfer's target is held, so that a backup loses nothing.
- [The wallet's core, and when money is in doubt](wallet-core.md). A call stays on one ticket until the store has decided it.
- [Paying under an older root](falling-back.md). What a wallet does when the newest root has vanished.
- [Transport has a crate of its own](client-crate.md), which knows nothing of money.
- [Going round machines that fall silent](silent-machines.md). Hedges, the relay's word of a silent gateway, and a ping before a job leaves.
- [Asking first only on suspicion](asking-first.md). Why that ping went, how wallets hear of a lost region, and closing its home sooner.
- [Long prompts, first calls and bursts](waits-with-no-fault.md). Where their round trips go, and what was tried.
- [How many connections a wallet keeps](connections-of-a-wallet.md), when idle and with thousands of calls open.
- [How long a wallet makes a call wait](wallet-speed.md). Proofs are made ahead of their calls.
- [Working ahead](wallet-ahead.md). Lanes and proofs are made ready for the calls that were lately seen.
- [The wallet pays by notes](wallet-by-notes.md). One seam for two kinds of money, one sync for many spends, and the figures.
- [A wallet that cannot know that it is old](old-wallets.md). `balance` asks about one ticket, to notice a restored snapshot.
- [A wallet that survives damage at any age](wallet-damage.md). A spare of the state, since the store forgets old spends.
- [What the wallet tells an app](telling-apps.md). Cost, balance and tokens, and who counts them.
- [Paying in by stablecoin, and gifts](paying-in.md). One file for each order, a nonce that pays once, and top-ups that date no call.
- [Every payment ends as a deposit or a debt](every-payment-ends.md). The billing node reads the chain, and keeps its place on its own disk.
- [Three changes of format that were not made](last-formats.md). Spend version 4 for calls, the end of page version 1, and the known losses.
- [Telling a customer where to pay, and taking the payment](checkout.md). A signed checkout link, and an example for Stripe.
- [Four suspected bugs that the manual describes](repeats-and-waits-as-documented.md). Each was run, and none breaks a promise.
- [Paying once: one machine, saved with the spend](paying-once.md). One state machine, saved with the spend.
- [One payout for a reference](payout-slips.md). Slips in place of witnesses, and why they are free.
- [One epoch for a returned payout](returned-payouts.md). The rule for generations of notes, checked in every order of events.
- [How the wallet resumes an answer](wallet-resume.md). Four holes in the first rules, and why a suspended caller needs no worker.
- [The wallet in three crates](layout.md). A core, a driver and the proxy.
- [Homes in the wallet](homes-in-the-wallet.md). Which tickets get one, lanes for calls with no pause, and losing a region.
- [Purses and pages](purses.md). The wallet's money with notes, where the plan changed, and what its model found.
- [Words and devices](words.md). An exact balance from the words, and why devices starved.
- [Allowances](allowances.md). An account that the owner visits, what hostile holders did to it, and caps for tokens.

## The gateway

- [The gateway's own HTTP/1.1, and what a stream costs](gateway-http.md). Our own framing, so that an open stream holds little.
- [Batches, pauses and handshakes in the gateway](gateway-cost.md). When to verify, and how long to wait for more.
- [One budget for each call](rounds.md). Calls go through the gateway in rounds, in place of a timer at each stage.
- [Notes by default](notes-by-default.md). What the older tests found in them, and the way from Groth16.
- [Serving notes](notes-at-the-gateway.md). Long tickets, the price of a lane, announced checkpoints, and who may change the scheme.
- [A busy gateway: handshakes, streams and stalls](busy-gateway.md). Where its time goes, and which changes were kept.
- [What a stream costs](gathering.md). Passing on several events in one write.
- [Fewer threads for a light load](io-threads.md). A busy thread costs less for each call, so use as few as will do.
- [A lost node, a dead gateway, and too much load](overload.md). What callers see in each case.
- [Bounding the work under way by its measured delay](bounding-work.md). Long uploads, first claims and deposits past their capacity.
- [Paying callers first](paying-callers-first.md). One memory budget, in which unpaid work gives way.
- [Several backends, and when a request may be sent again](backend-pools.md). A request moves on only if the first server cannot have had it.
- [Getting real clients to a sector's gateway](routing-clients.md). By balancer or by DNS name, and never by the wallet's list.
- [Keeping an answer past its connection](rows.md). Rows, tails, and the links between gateways.
- [What a resumed stream costs](resumed-streams.md). Its pieces now pass three tasks by.
- [Admitting streams](admitting-streams.md). A limit on open calls that lateness moves, and queues that shed once they stand.
- [A cheaper proof](cheaper-proofs.md). Ristretto in four slots, batches sized by the rate, and the shortcuts that are unsafe.
- [What notes cost a gateway](cost-of-notes.md). Signing on threads of its own, batches of four, and why the relay stays as it is.
- [What a chat costs](cost-of-a-chat.md). A cheaper load, the profile at thousands of chats a second, and what is left above the floor.
- [Events as differences](differences.md). A chat in a quarter of the bytes, with sizes that show no token.
- [Folding a stream's events](folding.md). Longer gathering, one match for each event, backends in HTTP/1.1, and what a chat still costs.
- [Stowing answers that have arrived](stowing.md). Where a busy gateway's memory was, why such rows move to a file and are not dropped, and the leads on cost that came to nothing.
- [The cost of a call with IFMA, and what a gateway's memory is](the-cost-with-ifma.md). Flat profiles, fewer copies, and the allocator's share.
- [A dead gateway's callers](a-dead-gateways-callers.md). Why new calls were late when its leases ended, and who signs the refunds.
- [Every other kind of call, timed](every-kind-of-call.md), near and far, and the window that held uploads back.
- [Steady streams in a table, and counting what they hold](table-of-streams.md). Counting what streams hold, and who gives way.

## The store

- [Raft for each shard, or no leader](store-raft-or-leaderless.md). Both were built and measured, and no leader stayed.
- [Where the store's rules left the plan](store-rules.md). Seven changes, each with its argument and its check.
- [Tills: an exact audit with no stored charges](tills.md). Each gateway numbers its charges, and replicas keep only sums.
- [The shard map](shard-map.md). Founding a shard, placing seats and moving them.
- [From three nodes to a thousand](growth.md). A thousand shards on a small node, heirs, and placing by room.
- [Homes in the map](homes-in-the-map.md). How a home is named, listed, tended and closed.
- [Getting each call to every seat](backlog.md). Gateways keep a backlog, so that `reopen` can lose nothing, and say so.
- [A rejoin that costs what was missed](catching-up.md). Cursors that totals can prove.
- [Restarting beside a dead node](benching.md). A dead node's peers cover for it, so another can restart.
- [A replica that is slow, not dead](slow-replicas.md). Gateways time their own questions, and ask the next replica early.
- [Wide searches](wide-searches.md). Rationing the look-ups that span many epochs.
- [Sectors: a cost that does not grow with the cluster](sectors.md). Each gateway writes to only a few store nodes.
- [Links between nodes](store-links.md). Mutual TLS, with the role in the certificate's host name.
- [What a call costs the store](store-cost.md). Socket writes, more than the disk.
- [A store node's cycle, once spends are routed by sector](store-cycle.md). When a node reads, syncs and replies.
- [The storage engine](storage-engine.md). Our own log and tables, for records that are written once and hardly read.
- [The sealed format](sealed-format.md). An old record in under 64 bytes, found with one read.
- [A store's disk that is full, flaky or forgetful](disk-mishaps.md). Four ordinary accidents, and their fixes.
- [Repair that destroys nothing](repair.md). A store node sets damaged files aside, and deletes them last.
- [Pages in the store](pages-in-the-store.md). Long states on disk, names that recur, and the page key.

## The ledger and operations

- [The ledger's storage](ledger-storage.md). Snapshots leave the deposits out.
- [A ledger that never goes back in time](ledger-rejoin.md). Every start copies from the others before it votes.
- [Epochs without a date](ledger-time.md). Nodes count elapsed time, so no wrong clock expires credit.
- [A ledger that one bad node cannot fool](ledger-damage.md). Checksums on every read, and a majority that agrees on the state.
- [Adding to the ledger while old nodes run](ledger-formats.md). A format number that rises once every member is upgraded.
- [Restoring the ledger](restore.md). The shard map comes back from the store nodes, so any backup will do.
- [Revoking certificates](revocation.md). Signed revocations that every node passes on.
- [Giving money back](payouts.md). Vouchers that the ledger redeems once.
- [Generations on the servers](generations.md). Where a new refund key comes from, and who sets the switch.
- [One way to start a node](deployment.md). One topology, one `provision` and one `run`, which `dev` uses too.
- [The ledger answers only what shard 0 has synced](keepers.md). A majority of shard 0 holds each fact first, and what that costs.
- [Keepers that run twice, accepted losses and abandoned restores](keepers-that-run-twice.md). Where two histories look alike, and what each rule refuses.
- [Old programs are refused, and old data is kept](old-programs.md). Old programs are refused, and old data is kept.
- [Recording Groth16 before it is retired](stored-deployments.md). Whole deployments as fixtures.
- [The importer](importer.md). Wallets pay by one scheme, and old credit only crosses.
- [A second deposit that names no payment is in doubt](unnamed-payments.md). Billing is told, and nothing is dropped in silence.
- [The shard map after a rollback](map-after-a-rollback.md). What of the map waits for the keepers, and what the simulator found.
- [The keepers hold the deposits](keepers-hold-deposits.md), so that a restore loses none.
- [Five keepers in five regions](five-keepers.md), whatever `replicas` is.
- [Why a clean stop needs every keeper](keepers-after-a-clean-stop.md).
- [Running on Kubernetes](kubernetes.md). Proving keys in ConfigMaps, and why applying restarts nothing.

## Testing and measuring

- [Testing the store's rules](simulator.md). A seeded simulator and exhaustive models, on the production rules.
- [Checking the promises from outside](chaos.md). Real processes under faults, judged by what clients saw.
- [What Quietmeter promises](promises.md). 125 promises, and which of them the last record checked.
- [Records of clients' requests, checked against the promises](record-against-promises.md). What held under a thousand faults, and what was not checked.
- [Checking the books from outside](reconciling.md). Real wallets through faults and rotations, reconciled to the nano-dollar.
- [Using the fixes of the losses together](testing-the-ended-losses.md). Scenes that mix the new parts, what they found, and whether the changed tests are as strict.
- [A recorder that knows the new parts, and excuses less](a-recorder-for-the-new-parts.md). Which calls a fault touches, the new scenes, and what they found.
- [The promises of 0.5.0](promises-of-0.5.0.md). What the brief and the manual promise, which check covers each, and which none does.
- [The last check of 0.5.0](last-check-of-0.5.0.md). Each run with its seed, and what each breach was traced to.
- [Using differences, hedges, turns and top-ups together](testing-the-new-parts.md). Odd streams and jobs amid faults, what that found, and whether the changed tests are as strict.
- [Fuzzing, bad input and installation](fuzzing.md). How the targets get past checksums, and what they found.
- [Running the tests side by side](overlapping-tests.md). Nextest, with one test for each core.
- [Tests that fail by chance](tests-that-fail-by-chance.md). How they were found, and the faults behind them.
- [Adoption, tried from the manual alone](adoption-from-the-manual.md). USDC, gifts, Python, two browsers, several providers, fair turns and Kubernetes, and what stopped each.
- [A newcomer's trial of the manual](newcomer.md). What a first deployment and the runbook stumbled on, and the words that were changed.
- [A specification with a reason for each rule](specification.md). What shortened it, and why it is three times its aim.
- [A specification for someone who has just arrived](rewriting-the-specification.md). Under half the words, with examples, and what went where.
- [Is the code shorter?](counting-the-code.md) The count against 1e89b94a, and a search for dead code that found none.
- [Four guides in place of 24 pages](guides.md). What shortened them, why they missed their aim, and the figures that left them.
- [Rewriting the guides](rewriting-the-guides.md) as tasks, and what went where.
- [Making the checks strict](stricter-checks.md). What chaos, the reconciliation and the outside checker no longer excuse.
- [Tests without their fixes](tests-without-fixes.md). Which tests were seen to fail once their fix was taken out.
- [Does anything keep growing?](soak.md). Real processes through many lifetimes of credit.
- [A load that reads most streams only now and then](dozing-load.md), and what a relay's cost still is.
- [A lab that can offer a gateway's whole share](lab-at-full-rate.md). Idle relays, kept answers and flattering tokens.
- [Getting the load tool out of its own figures](load-tool.md). Why the tool was late, and how that was removed.
- [The baseline, and how load is measured](baseline.md). Waits count from when a call was due.
- [Speed against `baseline`](speed-against-baseline.md). What was tried on the way to 0.1.0.
- [The figures of 0.2.0](figures-of-0.2.0.md). What that release published.
- [The figures of 0.4.0](figures-of-0.4.0.md), and of the work that followed it.
- [The figures of 0.5.0](figures-of-0.5.0.md). Every run beside 1e89b94a, the baseline and the peers.
- [Releasing 0.5.0](releasing-0.5.0.md). The upgrade as an operator meets it, the fixtures that were missing, and a search for dead code.
- [The figures of the first scheme](figures-of-groth16.md). Calls, proofs and wallets, while every spend was a Groth16 proof.
- [Earlier figures for capacity](earlier-capacity.md). Measurements of the store that the manual no longer shows.
- [0.4.0 at full size](full-size-of-0.4.0.md). Sealed calls and chat on many machines, and what gave way.
- [Where the time goes](where-the-time-goes.md). Each stage, machine and limit at full size, before the work on speed.
- [Rehearsing the full size](rehearsing-the-full-size.md). What a machine of each role carries, and a region cut off at peak.
- [0.5.0 at full size](full-size-of-0.5.0.md). 250,000 short calls a second with a region cut off, and one region's share of chat.
- [0.3.0 on many machines](full-size-of-0.3.0.md). Sealed calls at an eighth of the target.
- [0.2.0 at full size](full-size-of-0.2.0.md). Its figures on 255 machines, with direct calls.
- [Going to full size](full-size.md). 250,000 calls a second, and what broke on the way.
- [What ending the losses costs a call](cost-of-ending-losses.md). Short calls, chat and a real wallet, timed against 0.3.1.
- [Shorter runs of every check](faster-checks.md).
- [One queue for every test](one-queue-for-every-test.md). Where CI's time went, shared keys, and epochs on command.

## Bugs

- [The index of bugs](bugs/README.md) has one file for each.
- [What their fixes cost a call](cost-of-fixes.md), timed for all together.
- [What parking, the backlog and the other fixes cost a call](cost-of-parking-and-keeping.md). Nothing that shows, timed together.
- [A panic ends one call](confined-panics.md), and not its gateway.
- [Whose fault a break was](causes.md), and what each cause costs.
- [Short memory sends an answer to the disk](answers-on-disk.md), and never away.
- [Settling after delivery](settling-after-delivery.md), so that a lost answer is not charged.
- [Waybills](waybills.md), by which a gateway knows which answers to keep.
- [One machine](finality.md) that decides when a charge is final.
- [Parking answers on disks](parking.md), so that they outlive their gateways.
- [Finding a parked answer by its name](finding-parked-answers.md), through stops, bursts and replaced machines.
- [Settling only once an answer is confirmed or parked](settling-later.md): two attempts, and why neither was kept.
- [A repeat collects its answer](collecting.md), so that a call need not wait out an outage.
- [One record of a call](one-record.md), from which a repeat collects or is refused.
- [An expected failure must fail for its reason](expected-failures.md).
- [Old and new money](old-and-new-money.md). What a wallet holds back after a restore has lost a deposit.
- [How a socket ends](finishing.md). It finishes the work that it has charged for.
- [Knowing an MCP call again without remembering it](mcp-marks.md).
- [Keeping an MCP call's claim beside its reply](mcp-keepers.md), to settle it later or sooner.
- [Streams that other calls pay for](streams-that-others-pay-for.md) are kept and waited for like any paid answer.
- [The last rows of ranks 1 and 2](last-losses.md): three attempts, and why none is in the product.
- [A call that stays open locks little more than its price](calls-lock-little.md), so no tool is charged early to free its money.
- [Thousands of open calls in one proxy](thousands-of-open-calls.md). A purse has 256 lanes, so purses and lanes shrink as calls pile up.
- [Giving the purses' jobs their own states](states-of-the-purses.md). Lanes guard their money, and hashes of the model's traces check a rearrangement.
