# The journal

One file for each design decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
Each was written at the time, so its figures are of that day's build. The [manual](../README.md#manual) has today's.

## The protocol and its proofs

- [Prior work: what we take and what we leave](prior-work.md). Five designs for anonymous credit, held against parallel, metered calls.
- [The shape of the circuit](circuit.md). Each piece of the statement, and what it was chosen over.
- [Carrying credit from one refund key to the next](bridge.md). Old credit crosses through one gate for each deposit, which bounds a thief.
- [Keeping Groth16, and keeping the statement](proof-system.md). Another proof system and another statement were prototyped, and both lost.
- [An independent check of the circuit and the wallet](review-circuit-and-wallet.md). No fault in the circuit, and nine elsewhere.
- [Verifying proofs](verifier.md). Batches on our own vector arithmetic, with blst as the oracle.
- [The verifier at the sizes that gateways use](verifier-small-batches.md). The cost is in each proof, and not in the batch.
- [Finding false proofs in a batch](floods.md). How to keep half the throughput when one proof in ten is false.
- [Reading the vector arithmetic](review-arithmetic.md). Its bounds, worked by hand, since random tests miss rare carries.
- [The prover's speed](prover.md). From a stock prover's 824 ms to our own.
- [The cost of a refund signature](signing.md). Signing many refund tickets at once.
- [Following the tree without showing one's leaf](tiles.md). Wallets read cacheable tiles, and never ask for a path.

## Sealed calls and privacy

- [Sealing calls: the cipher, the padding and the keys](sealing.md). Chunked Oblivious HTTP, with keys that last hours.
- [The relay](relay.md). Our own relay, with a cache that shows every wallet the same.
- [The wallet's way to its relays](wallet-relays.md). A random relay for each request, so the choice shows nothing.
- [What a sealed call costs a gateway](multiplexing.md). Many calls share one HTTP/2 connection and one write.
- [An independent check of sealed calls](review-sealed-calls.md). The faults that a second reader found.
- [An independent check of generations, payouts and units](review-money-and-leaks.md). Four faults, what held, and what remains.
- [Checking that nothing links calls](privacy-checks.md). Searching the servers, and comparing two wallets byte by byte.
- [Taking the order of arrival off the disk](arrival-order.md). Records are filed in large batches, in key order.

## Bills

- [Bounding a call's cost, and charging when nobody counted](metering.md). Wallet and gateway work out the same reserve from the request alone.
- [Reading what real servers send, and refusing by cost](dialects.md). One module for each API, checked against recorded exchanges.
- [What a stopped call costs](stopped-calls.md). Cancel only when the work is known, and otherwise read on.
- [Selling by the unit](selling.md). Prices for images, audio and any unit that a backend reports.
- [What the wallet may change in a request](wallet-requests.md). Unknown fields are refused by name, and never dropped in silence.
- [Real SDKs and a real model server](real-clients.md). What broke when other people's software first called.

## The wallet

- [Moving money between lanes without losing it](wallet-lanes.md). When a transfer's target is held, so that a backup loses nothing.
- [The wallet's core, and when money is in doubt](wallet-core.md). A call stays on one ticket until the store has decided it.
- [Paying under an older root](falling-back.md). What a wallet does when the newest root has vanished.
- [How long a wallet makes a call wait](wallet-speed.md). Proofs are made ahead of their calls.
- [Working ahead](wallet-ahead.md). Lanes and proofs are made ready for the calls that were lately seen.
- [A wallet that cannot know that it is old](old-wallets.md). `balance` asks about one ticket, to notice a restored snapshot.
- [A wallet that survives damage at any age](wallet-damage.md). A spare of the state, since the store forgets old spends.
- [What the wallet tells an app](telling-apps.md). Cost, balance and tokens, and who counts them.
- [Telling a customer where to pay, and taking the payment](checkout.md). A signed checkout link, and an example for Stripe.
- [Four suspected bugs that the manual describes](repeats-and-waits-as-documented.md). Each was run, and none breaks a promise.

## The gateway

- [The gateway's own HTTP/1.1, and what a stream costs](gateway-http.md). Our own framing, so that an open stream holds little.
- [Batches, pauses and handshakes in the gateway](gateway-cost.md). When to verify, and how long to wait for more.
- [One budget for each call](rounds.md). Calls go through the gateway in rounds, in place of a timer at each stage.
- [A busy gateway: handshakes, streams and stalls](busy-gateway.md). Where its time goes, and which changes were kept.
- [What a stream costs](gathering.md). Passing on several events in one write.
- [Fewer threads for a light load](io-threads.md). A busy thread costs less for each call, so use as few as will do.
- [A lost node, a dead gateway, and too much load](overload.md). What callers see in each case.
- [Paying callers first](paying-callers-first.md). One memory budget, in which unpaid work gives way.
- [Several backends, and when a request may be sent again](backend-pools.md). A request moves on only if the first server cannot have had it.
- [Getting real clients to a sector's gateway](routing-clients.md). By balancer or by DNS name, and never by the wallet's list.

## The store

- [Raft for each shard, or no leader](store-raft-or-leaderless.md). Both were built and measured, and no leader stayed.
- [Where the store's rules left the plan](store-rules.md). Seven changes, each with its argument and its check.
- [The shard map](shard-map.md). Founding a shard, placing seats and moving them.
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

## Testing and measuring

- [Testing the store's rules](simulator.md). A seeded simulator and exhaustive models, on the production rules.
- [Checking the promises from outside](chaos.md). Real processes under faults, judged by what clients saw.
- [Records of clients' requests, checked against the promises](record-against-promises.md). What held under a thousand faults, and what was not checked.
- [Checking the books from outside](reconciling.md). Real wallets through faults and rotations, reconciled to the nano-dollar.
- [Fuzzing, bad input and installation](fuzzing.md). How the targets get past checksums, and what they found.
- [Running the tests side by side](overlapping-tests.md). Nextest, with one test for each core.
- [A newcomer's trial of the manual](newcomer.md). What a first deployment and the runbook stumbled on, and the words that were changed.
- [Making the checks strict](stricter-checks.md). What chaos, the reconciliation and the outside checker no longer excuse.
- [Tests without their fixes](tests-without-fixes.md). Which tests were seen to fail once their fix was taken out.
- [Does anything keep growing?](soak.md). Real processes through many lifetimes of credit.
- [Getting the load tool out of its own figures](load-tool.md). Why the tool was late, and how that was removed.
- [The baseline, and how load is measured](baseline.md). Waits count from when a call was due.
- [Speed against `baseline`](speed-against-baseline.md). What was tried on the way to 0.1.0.
- [The figures of 0.2.0](figures-of-0.2.0.md). What that release published.
- [Earlier figures for capacity](earlier-capacity.md). Measurements of the store that the manual no longer shows.
- [0.2.0 at full size](full-size-of-0.2.0.md). Its figures on 255 machines, with direct calls.
- [Going to full size](full-size.md). 250,000 calls a second, and what broke on the way.

## Bugs

One file for each bug, or for several with one cause: who found it, how it showed, its cause, the fix, its test and its cost.
[What they cost a call](cost-of-fixes.md) was timed for all together.

- [Snapshots of a restore that was given up went on as the ledger](bug-abandoned-restore-goes-on.md)
- [Private ports listened on every interface](bug-admin-on-public-address.md)
- [A provider could alter the state in another copy's refund ticket](bug-altered-state-of-a-copys-spend.md)
- [An HTTP/2 backend that answers an upload and reads no more holds it for ten minutes](bug-answered-upload-hangs.md). Not wholly fixed
- [After 4,096 pruned epochs, an audit counted an ended generation's payouts again](bug-audit-counts-lapsed-payouts.md)
- [A second upgrade took true disks for outdated ones](bug-back-then-upgrade-shuts-store.md)
- [A backend's reload failed calls that it never read](bug-backend-reload-fails-calls.md). Not wholly fixed
- [A restored wallet withdrew again, or printed another payout's voucher](bug-backup-withdraws-again.md)
- [Bad files on two nodes shut shards that had none](bug-bad-files-shut-other-shards.md)
- [A mistyped port meant port 80](bug-bad-port-means-80.md)
- [`balance` ties a wallet's first call to its deposit](bug-balance-shows-first-ticket.md). Not wholly fixed
- [The shipped balancer dropped paid replies and listed headers](bug-balancer-drops-listed-header.md)
- [A ledger that had gone back moved money before it met a witness that knew](bug-blank-witness-ends-the-hearing.md). Not wholly fixed
- [Store nodes that had been down ended the wait for a witness](bug-stale-witness-ends-the-hearing.md). Not fixed
- [A stalled log reader hung calls](bug-blocked-stderr-hangs-calls.md)
- [A busy backend or a slow caller was cut off long before the stated limit](bug-busy-http2-backend.md)
- [A backend that said it was busy was paid for the prompt](bug-busy-notice-charged-for-prompt.md)
- [Reported tokens were billed twice](bug-cache-billed-twice.md)
- [After a restore, a cache served the lost tree](bug-cache-keeps-lost-tiles.md)
- [A full refund was read as "did not run"](bug-call-run-again.md)
- [`balance --catch-up` said that a wallet was from a backup when it was not](bug-catch-up-blames-a-backup.md)
- [A wallet that had ever withdrawn could not catch up while the ledger was down](bug-catch-up-needs-ledger.md)
- [Chaos stalled healthy links on a busy machine](bug-chaos-cut-stalls-bystanders.md)
- [Failures were billed as work, and work as failure](bug-charged-for-nothing.md)
- [The checkout both refunded and funded a payment, or did neither](bug-checkout-old-orders.md)
- [A head said what only the reply's end could know](bug-chunked-estimate-not-marked.md)
- [An altered wallet can park credit past its lifetime](bug-credit-outlives-its-lifetime.md). Not wholly fixed
- [A rotation had every wallet read the whole tree](bug-crossing-reads-whole-tree.md)
- [Ctrl-C missed a command with a process group of its own](bug-ctrl-c-misses-command.md)
- [One cut link stalled a drain for five minutes](bug-cut-link-stalls-drain.md)
- [Half a reply arrived as a whole one, and a 204 arrived with a body](bug-cut-reply-looks-whole.md)
- [A reply that an orderly close had cut looked whole](bug-dead-backend-stream-ends-well.md)
- [A dead shard was a final error behind a relay](bug-dead-shard-final-error.md)
- [Cheap calls starved a dear one](bug-dear-call-starves.md)
- [`deposit` said "nothing changed" of what it had just done](bug-deposit-says-nothing-changed.md)
- [A ledger disk from before a restore never caught up, and blamed the sound nodes](bug-disk-from-before-restore-blames-others.md)
- [Undoing a restore node by node discarded the true ledger](bug-undone-restore-discards-the-ledger.md)
- [With 1.4 s between all regions, no deposit is funded](bug-distant-regions-have-no-ledger.md)
- [A draining relay cut the end off a paid answer](bug-drain-cuts-slow-reader.md)
- [An early success cut its upload off, and was charged in full](bug-early-answer-cuts-upload.md)
- [An unredeemed payout expired, though its wallet was renewed in time](bug-early-renewal-loses-voucher.md)
- [A wallet that was renewed early lost its unredeemed payout](bug-early-wallet-loses-voucher.md)
- [An emptied wallet never asked about its unredeemed voucher](bug-emptied-wallet-loses-voucher.md)
- [Exact reserves linked a wallet's calls](bug-exact-reserve-links-calls.md)
- [A failed job, or one that reported 3 units, cost the whole reserve](bug-failed-job-costs-max-units.md)
- [One unsigned `paid_out` emptied the balance and linked the next calls](bug-false-paid-out.md)
- [False proofs from a relay's users got its other users refused](bug-false-proofs-crowd-relay.md)
- [Fixed waits that a slow link always missed](bug-far-gateway-never-sees-roots.md)
- [A relay that was a second from its gateways never became ready](bug-far-relay-is-never-ready.md)
- [A healthy ledger refused deposits when over 32 came at once](bug-few-deposits-at-once-refused.md)
- [A name whose first address was silent was never reached](bug-first-address-silent.md)
- [With five replicas, shards stayed shut beside a working majority](bug-five-replicas-two-benched-stay-shut.md)
- [A flood took the memory that was freed for a paid upload](bug-flood-takes-the-room-that-is-made.md)
- [A back-up answered the ping for a gateway that was cut off](bug-free-call-hangs-behind-balancer.md)
- [An answer in an unexpected shape was nearly free](bug-free-embeddings.md)
- [A job whose units were not reported cost the base fee](bug-free-transcription.md)
- [A frozen ledger node hid new epochs from store nodes](bug-frozen-leader-hides-epoch.md)
- [A GET with a body made one caller get another's answer](bug-get-body-swaps-answers.md)
- [A sound compressed reply was lost, and charged in full](bug-gzip-piece-breaks-reply.md)
- [An app that hung up on a draining proxy was refused twice](bug-hang-up-in-drain-refuses-next-call.md)
- [A provider could tag an app in two steps, or have it send an uncleaned body](bug-header-tag-in-two-steps.md)
- [A provider could tag a wallet with a header](bug-header-tag.md)
- [A proxy called a provider inconsistent that had just caught up](bug-healed-provider-called-inconsistent.md)
- [Followers deposed a healthy leader that had once restarted](bug-healthy-leader-deposed.md)
- [Holding JSON timed apps out, and a 502 had curl pay twice](bug-held-json-times-app-out.md)
- [The wallet gave calls up by the clock](bug-hiccup-pays-for-nothing.md)
- [Callers who paid nothing took a gateway past its memory](bug-http2-memory.md)
- [A node whose disk hung counted as healthy](bug-hung-disk-is-never-benched.md)
- [A store node whose sync hung did not end on SIGTERM](bug-hung-store-never-stops.md)
- [A provider got an app's user ids past the wallet](bug-identity-fields-by-other-path.md)
- [Gateways and relays said that they were ready when they could not serve](bug-idle-gateway-ready-without-store.md)
- [`provision` took a PEM file with which the gateway could not start](bug-indented-pem.md)
- [`--instead-of` forgot the first voucher, paid twice, or took the whole balance](bug-instead-of-pays-twice.md)
- [A pause for unsteady keys looked like a final error](bug-key-breaks-look-final.md)
- [A caller could read the backend's key](bug-key-shows-in-pieces.md)
- [LangChain and viem repeated a lost call unrecognised](bug-langchain-retry-pays-twice.md)
- [A large request aborted a gateway that could start no thread](bug-large-request-needs-a-thread.md)
- [A ledger node on a narrow link never got a large entry](bug-large-request-strands-ledger-node.md)
- [A call that a busy HTTP/2 backend turned away unread was reported as run](bug-late-goaway-fails-call.md)
- [A relay that was 2 s behind threw away paid answers](bug-late-relay-loses-calls.md)
- [A late void destroyed a good voucher](bug-late-void-destroys-voucher.md)
- [A pause could end a lease, and a repeat could prolong one](bug-leases-after-pauses-and-repeats.md)
- [A ledger node with a new address never rejoined](bug-ledger-address-change.md)
- [Nodes exited over a passing shortage](bug-ledger-exits-on-failing-sync.md)
- [A few restarts of the ledger stopped every running wallet](bug-ledger-restarts-stop-wallets.md)
- [A ledger that was put back from snapshots forked in silence](bug-ledger-snapshots-lose-deposits.md)
- [Four suspects in the wallet's files](bug-linked-state-has-no-locks.md)
- [Headers that were too long looked like an outage](bug-long-head-looks-like-outage.md)
- [One unpaid request cut everybody's running calls](bug-long-path-breaks-others.md)
- [An app that paused for five minutes lost the end of a paid answer](bug-long-pause-loses-answers-end.md)
- [When a region lost power, refunds took over 10 s](bug-lost-region-delays-refund.md)
- [A voucher or code that was pasted from mail was refused](bug-mail-wraps-voucher.md)
- [With 4,096 shards on three nodes, the store spun and refused everything](bug-many-shards-stall-store.md)
- [The day's cap let too much through, or nothing](bug-max-day-processes.md)
- [A copy of the wallet spent a merge's target](bug-merge-lost.md)
- [A strict backend lost its place in the list of models](bug-model-list-lost-to-added-query.md)
- [A server's own certificate was taken for an authority](bug-named-certificate-signs-others.md)
- [A node with a DNS name listened on IPv4 alone](bug-named-node-not-on-ipv6.md)
- [A nearly full node never pruned](bug-nearly-full-node-never-prunes.md)
- [The gateway and its backend read one request differently](bug-nested-repeated-key.md)
- [A gateway that restarted with the ledger got the sealing keys replaced](bug-new-gateway-spoils-key-return.md)
- [A new model's prompts went to the default backend](bug-new-model-goes-to-wrong-backend.md)
- [A seat that is moving needed the ledger to vote again](bug-newcomer-needs-ledger-to-vote.md). Not wholly fixed
- [A wallet could go back one root and no more](bug-no-fallback-after-two-roots.md)
- [A crossing used up a gate that other money needed](bug-old-backup-burns-gate.md)
- [An old backup counted one payout twice](bug-old-backup-counts-payout-twice.md)
- [An old backup showed a voided payout as withdrawn](bug-old-backup-shows-voided-payout.md)
- [A copy that still runs 0.3.0 destroys a new copy's merge](bug-old-copy-destroys-new-merge.md). Not wholly fixed
- [An old `wallet` file brought back a relay that was dropped under 0.3.0](bug-old-file-brings-dropped-relay.md)
- [An old `wallet` file changed or erased the owner's relay or proxy](bug-old-file-drops-chosen-relay.md)
- [A call waited for a payout as if it were a running call](bug-old-gateway-payout-hangs-call.md)
- [A wallet that had ever withdrawn could not cross a switch while the ledger was down](bug-old-payout-needs-ledger.md)
- [Half of an erased sealing key stayed in a gateway's memory](bug-old-sealing-key-stays-in-memory.md)
- [A replaced store process took its name back](bug-old-store-ousts-replacement.md)
- [One crash while a seat moved shut shards until that node returned](bug-one-crash-during-drain-shuts-shards.md)
- [One cut link had a running call refunded](bug-one-cut-link-makes-calls-free.md)
- [Another API's request was taken for a model's](bug-other-api-taken-for-model.md)
- [In an outage, calls took minutes to fail](bug-outage-queues-calls.md)
- [New changes hid the ones that a ledger had lost](bug-outnumbered-change-goes-unnoticed.md)
- [The fixes for slow readers and cut replies lost paused answers, and held streams back](bug-paused-app-loses-answer.md)
- [An upload hung if its backend answered before it had read all of it](bug-piped-upload-hangs.md)
- [Large piped uploads push each other out of a small gateway](bug-piped-uploads-starve-each-other.md). Not wholly fixed
- [The guard on redirects missed a kept POST, and stopped honest calls](bug-price-guard-by-kept-post.md)
- [Prices counted as accepted that nobody had accepted](bug-price-guard-by-later-table.md)
- [A provider got round the limit on price rises](bug-price-guard-by-other-path.md)
- [A running proxy paid a thirtyfold rise unseen](bug-price-rise-paid-unseen.md)
- [Two commands took the wrong branch when run a second time](bug-prices-differ-needs-secrets.md)
- [`provision` took settings on which no gateway starts](bug-provision-takes-unusable-settings.md)
- [How the proxy's connections ended](bug-proxy-cut-reply-looks-whole.md)
- [A restarted proxy paid for the repeat of the call that it had dropped](bug-proxy-restart-pays-twice.md)
- [One proof that was raced at dozens of gateways ran nowhere](bug-race-runs-nowhere.md)
- [A rebuilt directory let a restore turn payouts back on](bug-rebuilt-directory-turns-payouts-on.md)
- [`redeem` said "nothing changed" of what it had just done](bug-redeem-says-nothing-changed.md)
- [Across a rotation and a restore, a payout was neither paid nor returned](bug-redemption-lost.md)
- [A refill over a thin link fetched its pages again and again](bug-refill-over-thin-link.md)
- [After a stall of the store, repeating `withdraw` took the money twice](bug-refused-payout-made-twice.md)
- [A stall between relay and gateway lost paid answers](bug-relay-stall-loses-paid-answers.md)
- [Relayed calls used up a gateway's descriptors](bug-relayed-calls-use-up-descriptors.md)
- [A ping did not say which call it was about](bug-relayed-free-call-hangs-behind-balancer.md). Not wholly fixed
- [`renew` failed beside a healthy call](bug-renew-fails-beside-running-call.md)
- [`renew` succeeded and left a due payout to expire](bug-renew-skips-due-voucher.md)
- [`renew` succeeded without renewing](bug-renew-succeeds-unrenewed.md)
- [A relay that was set up or renewed by the manual reached no gateway](bug-renewal-strands-relay.md)
- [`reopen` forgot calls from before the time that it printed](bug-reopen-window-too-short.md)
- [A ledger that had lost roots left wallets dead](bug-repair-keeps-lost-tree.md)
- [The worse of two copies of the state won](bug-repair-undoes-newer-state.md)
- [A replay printed a number that `resume` refused](bug-replay-counts-repeats.md)
- [A voucher was refunded and paid, if every gateway restarted during a restore](bug-replay-without-gateways-pays-twice.md). Not wholly fixed
- [After a restore, a voucher was both refunded and paid](bug-replayed-voucher-paid-twice.md)
- [The wallet guessed where a reply came from](bug-reply-without-ticket-dropped.md)
- [A reset after half a close ran a call twice](bug-reset-after-half-close-runs-twice.md)
- [After a cut that reset connections, a gateway dialled up to 1 s late](bug-reset-links-redial-late.md)
- [An answer that one proxy lost was paid for again at the next](bug-restart-pays-twice-for-cut-in-drain.md)
- [A call that waited for money at a draining proxy was paid twice](bug-restart-pays-twice-for-queued-call.md). Not wholly fixed
- [A download that a kill cut in its tail was paid twice](bug-restart-pays-twice-for-short-download.md). Not wholly fixed
- [After a restart, a call that no backend saw was reported as run](bug-restart-says-unrun-call-ran.md)
- [`restore` as root left files that the node could not open](bug-restore-as-root-locks-node-out.md)
- [A restore beside one benched seat and one empty disk left shards shut](bug-restore-beside-bench-stays-shut.md)
- [A restored ledger took back retired sealing keys](bug-restore-forks-sealing-keys.md)
- [A restore funded deposits that had been refused](bug-restore-funds-refused.md)
- [After a restore in mid-upgrade, the ledger asked for another restore](bug-restore-in-mid-upgrade-misleads.md)
- [A restore could keep a notice that was never committed](bug-restore-keeps-uncommitted-notice.md)
- [A restore by the manual signed heads that contradicted earlier ones](bug-restore-misses-held-head.md)
- [After a restore, a relay served the lost tree](bug-restore-relay-old-tiles.md)
- [A restore took skipped epochs for time that had passed](bug-restore-resets-daily-limit.md)
- [A restore turned payouts back on, and forgot a failed audit](bug-restore-turns-payouts-on.md)
- [A third restore within 71 minutes never ended](bug-restore-version-falls.md)
- [After a restore with payouts off, the audit said that credit was minted](bug-restore-with-payouts-off-fails-audit.md)
- [Four restores in an hour stopped running wallets](bug-restores-stop-wallets.md)
- [A payout that had come back locked a backup's money](bug-returned-payout-locks-backup.md)
- [One `revoke` with a wrong date spoiled the name's next certificates](bug-revoke-with-fast-clock.md)
- [`revoke` succeeded while the revoked gateway went on selling](bug-revoked-gateway-goes-on.md)
- [A ledger that went back was noticed only if it had lost a head](bug-rolled-back-ledger-redeems-again.md)
- [A private root with no basicConstraints was refused](bug-root-without-constraints-refused.md)
- [The rotation after a theft could switch to the stolen seed](bug-rotate-now-reuses-seed.md)
- [Old generations and old deposits outgrew memory, or were forgotten](bug-rotations-outgrow-memory.md)
- [Changes to `[[round_trips]]` never reached the ledger](bug-round-trips-never-reach-ledger.md)
- [A route that became free ran again and again](bug-route-made-free-runs-again.md)
- [A reply that was packed twice passed unread](bug-rpc-batch-misanswered-gateway.md)
- [A JSON-RPC reply under the wrong type kept the wallet's ids](bug-rpc-reply-mislabelled.md)
- [JSON-RPC answers reached the app under other calls' ids](bug-rpc-wrong-ids.md)
- [An interrupt to a whole job reached the command twice](bug-run-doubles-group-interrupt.md)
- [Any user of the machine could spend through `wallet run`](bug-run-open-to-other-users.md)
- [A spend that ran was called `not_spent`](bug-run-spend-called-unspent.md)
- [A cut reply had SDKs pay twice](bug-sdk-pays-twice-for-cut-reply.md)
- [Under overload, calls queued without limit and were charged after their callers had left](bug-sealed-overload-collapses.md)
- [Only one of several choices was billed](bug-second-choice-is-free.md). Not wholly fixed
- [The gateway's check of the rates was both too lax and too strict](bug-second-price-rise-paid-unseen.md)
- [A restored wallet withdrew again for a reference from `--instead-of`](bug-second-reference-withdraws-again.md)
- [A repeated `renew` passed over a lane whose call had long ended](bug-second-renew-skips-lane.md)
- [The secret alone lost a young deposit that was merged into an old lane](bug-secret-misses-young-deposit.md)
- [`serve` exited if it started offline after a change of key](bug-serve-exits-after-rotation.md)
- [A cut of 3.5 s cost a gateway its running calls' charges](bug-short-cut-makes-calls-free.md)
- [`wallet run` with a short command never renewed](bug-short-run-never-renews.md)
- [When open links fell silent, a deposit took 9 to 21 s](bug-silent-links-hide-deposits.md)
- [A slow free call ran twice, and a frozen gateway behind a balancer hung one](bug-slow-free-call-runs-twice.md)
- [Three more ways to lose a paid answer by pausing or on a slow line](bug-slow-json-cut-pays-twice.md)
- [A leader that was slow, or whose clock had stopped, kept the lead](bug-slow-leader-stops-ledger.md)
- [Deposits failed when every ledger node's disk was slow](bug-slow-ledger-disks-stop-deposits.md)
- [`balance` called a wrong figure current](bug-snapshot-balance.md)
- [A snapshot missed a payout that 0.3.0 had made](bug-snapshot-misses-old-payout.md)
- [A snapshot of a 0.3.0 wallet withdrew again for a second reference](bug-snapshot-misses-old-second-reference.md)
- [A snapshot withdrew again when nobody said whom its payout had paid](bug-unnamed-redemption-withdraws-again.md)
- [A snapshot missed a payout from a lane that it took for expired](bug-snapshot-with-expired-lane-withdraws-again.md)
- [A disk snapshot withdrew again](bug-snapshot-withdraws-again.md)
- [Behind a proxy that buffers, a slow upload never arrived](bug-socks-upload-never-arrives.md)
- [A request that had run was sent again, or the app was told to send it again](bug-spend-sent-twice.md)
- [A stale spend was told that its ticket was unspent, after a later proof had spent it](bug-spent-ticket-called-unspent.md)
- [`status` and `node` went by the topology where the ledger knows better](bug-status-dead-member.md)
- [`status` was healthy while calls were refused, or an audit had failed](bug-status-healthy-on-full-disks.md)
- [A restore's pause of payouts did not show](bug-status-hidden-pause.md)
- [One store node's certificate can mint credit](bug-stolen-store-certificate.md). Not wholly fixed
- [A stopped call was charged too little or too much](bug-stop-behind-backlog-underpays.md)
- [A stopped or broken call cost more than the finished one, or far less than its work](bug-stop-costs-more.md)
- [The documented way back to 0.2.0 failed](bug-store-cannot-go-back.md)
- [A store node exited on a passing disk fault](bug-store-exits-when-volume-drops-out.md)
- [One message from a store node expired all credit, or spoilt every later restore](bug-store-sets-epoch.md)
- [Stored amounts pair one wallet's calls](bug-stored-amounts-pair-calls.md). Not wholly fixed
- [A flood of HTTP/2 streams took a gateway past its memory](bug-streams-outgrow-their-count.md)
- [A replaced store process came back and ousted its replacement](bug-superseded-store-fights-back.md)
- [A suspended call kept its lane](bug-suspended-call-blocks-wallet.md). Not wholly fixed
- [A call that was suspended in its proof kept its lane](bug-suspended-proof-blocks-wallet.md)
- [A gateway that thawed ran calls that had been refunded](bug-thawed-gateway-runs-cancelled-call.md)
- [A thief behind a relay could keep its other users from crossing](bug-thief-uses-up-crossings.md)
- [Stalled TLS callers, and a large tree, took a gateway past its memory](bug-tls-outgrows-its-count.md)
- [Two copies sent to one gate](bug-two-copies-one-gate.md). Not wholly fixed
- [Two store nodes on outdated disks let spends run twice](bug-two-old-disks-run-twice.md)
- [A job with no report: failed and charged, or finished and free](bug-unknown-failure-costs-max-units.md). Not wholly fixed
- [A copy destroyed the money in a merge that 0.3.0 made](bug-unmarked-merge-lost.md). Not wholly fixed
- [A client that did not number its tries paid twice for a cut reply](bug-unnumbered-retry-pays-twice.md)
- [An unread answer kept its lane](bug-unread-answer-blocks-wallet.md)
- [A body that the backend left unread failed the next caller's call](bug-unread-post-fails-next-call.md)
- [The app was told that a call ran which no backend saw](bug-unrun-call-reported-as-run.md)
- [A restore demanded a rotation of a cluster that never had payouts](bug-unused-payouts-force-rotation.md)
- [`provision` wrote a setting on which 0.2.0 could not start](bug-upgrade-bundle-stops-old-ledger.md)
- [An upload silently lost its type](bug-upload-loses-type.md)
- [Large uploads made a gateway close a relay's shared connection](bug-uploads-drop-relay-link.md)
- [A payout that billing voided, or that lapsed at a switch, came back expired](bug-voided-payout-expires.md). Not wholly fixed
- [The money in a voucher that was never redeemed could not come back](bug-voucher-lost.md)
- [The waits of a call, measured against the manual](bug-waits-against-the-manual.md). Not wholly fixed
- [`withdraw` took only a part, or gave a false reason for failing](bug-withdraw-all.md)
- [Lists of names mistook work for errors, and errors for work](bug-work-after-error-is-free.md)
