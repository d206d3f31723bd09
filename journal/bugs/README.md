# Bugs

One file for each bug, or for several with one cause: who found it, how it showed, its cause, the fix, its test and its cost.
[What they cost a call](../cost-of-fixes.md) was timed for all together.

- [Snapshots of a restore that was given up went on as the ledger](abandoned-restore-goes-on.md)
- [A request that can act was run twice](acting-request-runs-twice.md)
- [Private ports listened on every interface](admin-on-public-address.md)
- [An interrupted `allow` was repeated wrongly in three ways](allow-repeated-elsewhere.md)
- [An allowance expired before the date that its owner was shown](allowance-expires-before-the-date-shown.md)
- [A request with another allowed header got a lost answer](allowed-header-collects-another-requests-answer.md)
- [A wallet that only allowed or withdrew was lost to its words](allowing-files-no-signpost.md)
- [A provider could alter the state in another copy's refund ticket](altered-state-of-a-copys-spend.md)
- [One app of a proxy got another's answer](another-token-is-given-the-parked-answer.md)
- [A JSON-RPC answer that named its method was free](answer-that-names-its-method-is-free.md)
- [An HTTP/2 backend that answers an upload and reads no more holds it for ten minutes](answered-upload-hangs.md)
- [After 4,096 pruned epochs, an audit counted an ended generation's payouts again](audit-counts-lapsed-payouts.md)
- [The audit's days counted voided payouts](audits-days-keep-voids.md)
- [A second upgrade took true disks for outdated ones](back-then-upgrade-shuts-store.md)
- [A backend's reload failed calls that it never read](backend-reload-fails-calls.md)
- [A backend's comment ended a stream as if it were whole](backends-comment.md)
- [An old backup from before notes called the wallet's spending a loss](backup-before-notes-reports-a-loss.md)
- [A restored wallet withdrew again, or printed another payout's voucher](backup-withdraws-again.md)
- [Bad files on two nodes shut shards that had none](bad-files-shut-other-shards.md)
- [A mistyped port meant port 80](bad-port-means-80.md)
- [A page of a later epoch was read under an old head](balance-loses-a-purse-as-epoch-turns.md)
- [A restored snapshot missed calls of another size](balance-misses-calls-of-another-size.md)
- [`balance` said `current` of purses that it had not asked about](balance-says-current-unasked.md)
- [`balance` ties a wallet's first call to its deposit](balance-shows-first-ticket.md)
- [The shipped balancer dropped paid replies and listed headers](balancer-drops-listed-header.md)
- [`topup 5` paid USDC unasked](bare-topup-pays-usdc.md)
- [A running call's ticket was called barred, and then charged](barred-ticket-is-charged-later.md)
- [A batch of short prompts outgrew its reserve](batch-outgrows-its-reserve.md)
- [The billing node hid three troubles](billing-node-hides-its-troubles.md)
- [A ledger that had gone back moved money before it met a witness that knew](blank-witness-ends-the-hearing.md)
- [A stalled log reader hung calls](blocked-stderr-hangs-calls.md)
- [`balance` and `history` listed money twice, or blamed a copy](books-by-amounts.md)
- [A burst of deposits deposed healthy leaders](burst-of-deposits-deposes-leaders.md)
- [A busy gateway forgot answers that were in flight](busy-gateway-forgets-answer.md)
- [A backend that died during a long download was paid in full](backend-death-charges-long-download.md)
- [A few large uploads hold up their relay's long prompts](few-uploaders-stall-long-prompts.md). Open
- [A resume that went far back made a stopped download cheap](rewound-resume-makes-stopped-download-cheap.md)
- [A late stop destroyed an answer that had been charged](late-stop-destroys-answer.md)
- [A call that left just before an outage could not be collected](call-that-left-just-before-outage-cannot-be-collected.md)
- [A changed limit called a payment invalid that had been taken](changed-limit-disowns-a-payment.md)
- [A collected answer had the first try's JSON-RPC id](collected-answer-has-the-earlier-rpc-id.md)
- [`connect()` hung under gevent](connect-hangs-under-gevent.md)
- [`connect()` sent OpenAI's SDK to another route](connect-sends-openais-sdk-to-another-route.md)
- [A wallet and its copy each topped up](copied-wallet-tops-up-twice.md)
- [A date that was put right lost a paid answer](corrected-date-loses-answer-and-pays-twice.md)
- [A ledger node that was behind took gigabytes](lagging-ledger-node-grows.md)
- [A wallet that had just topped up was told to pay in](held-top-up-says-pay-in.md)
- [A dead gateway's many calls were refunded late](many-orphans-are-refunded-late.md)
- [An overloaded store served nothing](overloaded-store-serves-nothing.md)
- [The first reading of the chain had three faults](reading-the-chain-went-wrong.md)
- [A rush of long prompts stopped a gateway for good](rush-of-long-prompts.md)
- [`status` missed an interrupted rotation](interrupted-rotation-is-unseen.md)
- [The leader's clock alone turned the sealing key](leaders-clock-turns-sealing-key.md)
- [A lost deposit could not be sent again](lost-deposit-has-expired.md)
- [Another device's spending brought no top-up](other-devices-bring-no-top-up.md)
- [A power cut hid lost deposits](power-cut-hides-lost-deposits.md)
- [`reopen` called a loss lossless, and no loss a possible one](reopen-forgets-retired-gateway.md)
- [A silent store node counted as upgraded](silent-store-counts-as-upgraded.md)
- [A busy gateway threw paid images away, and charged for them](slow-line-at-peak-loses-charged-images.md)
- [A full gateway dropped bytes that were still on their way](full-gateway-drops-bytes-on-their-way.md)
- [A full disk made a paused download cost its price](full-gateway-disk-charges-paused-download.md)
- [A closed line made half a download cost its price](closed-line-makes-broken-download-cost-its-price.md)
- [With slow disks, the new bound on claims refused most of a light load](slow-store-disks-refuse-calls.md)
- [A small wallet failed a waiting call, after closing its purse in a circle](small-wallet-fails-waiting-call.md)
- [A call on a socket hung on a refusal with no id](socket-call-hangs-on-refusal-without-id.md)
- [A starved store node did little but its own upkeep](starved-node-does-only-upkeep.md)
- [A stall of the store failed jobs that never ran as "may have run"](store-stall-fails-unrun-jobs-with-homes.md)
- [Three more ways in which a repeat paid again](three-ways-round-the-one-record.md)
- [A reply that died with its backend's machine cost its price](vanished-server-makes-broken-reply-cost-its-price.md)
- [A download that broke after an hour cost its whole price](late-break-costs-whole-price.md)
- [A tool could be charged after a stream that its path names had ended](path-named-session-outlives-its-stream.md)
- [A full gateway threw finished answers away](full-gateway-throws-finished-answers-away.md)
- [Calls waited for a dead server beside an idle one](vanished-server-holds-and-charges-unsent-calls.md)
- [A caller that stalled on purpose got most of a download for the base fee](stalling-caller-gets-download-free.md)
- [A request that Node.js shed unrun cost the base fee](shed-request-costs-base-fee.md)
- [Waiting replies outgrew a gateway's memory](waiting-replies-outgrow-gateways-memory.md)
- [A model's stream was cut when its app paused](paused-models-stream-is-not-read-ahead.md)
- [`wallet call` threw a paid redirect away](call-throws-paid-redirect-away.md)
- [Setting the date ahead reset the package's daily cap](date-resets-packages-cap.md)
- [A delivered call left its answer to the next equal call](delivered-call-leaves-its-answer-to-the-next.md)
- [Several devices could fund more deposits than a page holds](devices-fund-more-than-a-page-holds.md)
- [One failed look-up kept a refund pending for five minutes](failed-look-up-hides-refund.md)
- [Gemini's stored context outran its reserve](geminis-cached-content-outruns-reserve.md)
- [A job that was a few seconds old when its only relay froze was not collected](job-before-a-freeze-is-not-collected.md)
- [A collection that was killed was paid for again](killed-collection-is-paid-again-unrefused.md)
- [A killed proxy reset a connection after a whole reply](killed-proxy-resets-after-whole-reply.md)
- [On Kubernetes, the steps for a theft gave the thief the new key](kubernetes-hands-thief-the-key.md)
- [With some tokens, every payment was taken and none deposited](log-before-transfer.md)
- [A narrow limit on searches stranded a payment](narrow-log-limit.md)
- [A repeat paid again once its route listed one more header](newly-listed-header-makes-repeat-pay-again.md)
- [The ledger disowned a payment if `once` differed](once-disowns-a-payment.md)
- [Three small figures that did not add up](one-fee-in-two-histories.md)
- [A killed proxy's call was forgotten before the store had decided it](orphan-ages-while-undecided.md)
- [A stock client paid again and again for a code that was owed](owed-code-is-paid-again.md)
- [A wallet's own resumes used up its patience](own-resumes-count-as-breaks.md)
- [The package's calls hung behind a silent relay](package-hangs-behind-silent-relay.md)
- [The web wallet lost paid answers, and told its user wrong things](page-loses-answers-and-says-wrong-things.md)
- [A paid `GET` was not collected after ten minutes](paid-download-is-not-collected-after-ten-minutes.md)
- [A charged call was told that its refund was safe](parked-answer-is-called-refunded.md)
- [The name of a top-up handed out an older allowance](order-of-a-top-up-hands-out-the-whole-allowance.md)
- [A stock client paid again and again for a code that was owed](owed-code-is-paid-again.md)
- [Prompts for one provider went to another](pinned-models-prompt-goes-to-default.md)
- [A pin took the prompts of another version of its model](pin-takes-another-models-prompt.md)
- [Pasted words were left for the shell](pasted-words-go-to-the-shell.md)
- [An upgrade refused the repeat of an order](upgrade-refuses-an-orders-repeat.md)
- [Another device's calls bring a top-up on the same day](todays-calls-elsewhere-set-off-top-up.md)
- [A restored wallet skips one day's top-up](restored-wallet-skips-low-days-top-up.md)
- [`spending` omits what open allowances have lately spent](spending-omits-open-allowances.md)
- [Prices rose without consent, by settings that are no rate](prices-rise-without-consent.md)
- [A query lost the id of what it asked for](query-loses-the-id-of-what-is-asked-for.md)
- [A second device's deposit expired beside a wallet that kept renewing](renew-lets-other-devices-deposit-expire.md)
- [A repaid debt was listed again after a restore](repaid-debt-is-listed-again.md)
- [A repeat paid again while the gateway with its answer was away](repeat-pays-again-while-parked-answer-is-away.md)
- [Vain collecting used up the minute in which a repeat is refused](repeat-within-a-minute-is-not-refused-after-outage.md)
- [Restoring a newer backup threw its deposits away](restore-discards-newer-deposits.md)
- [A restore threw the gateways' backlog away](restore-throws-backlog-away.md)
- [A restored billing node kept a payment](restored-billing-node-keeps-a-payment.md)
- [Equal calls hung for ten minutes, and then lost their answers](second-of-two-equal-calls-is-not-put-off.md)
- [A second provider replaced the first one's list of models](second-provider-replaces-defaults-models.md)
- [A top-up expired under a program that made one call at a time](short-package-runs-let-top-up-expire.md)
- [`spending` left allowances out, and counted money that had come back](spending-omits-what-agents-spent.md)
- [Two copies of a billing node funded one payment twice](two-billing-nodes-fund-twice.md)
- [A roll showed two price lists for one price file](roll-shows-two-price-lists.md)
- [A power cut lost an answer that only the gateway's kernel had](power-cut-charges-answer-in-kernel.md)
- [Behind nginx, answers were forgotten or cut short](nginx-hides-lost-answers.md)
- [A killed proxy destroyed a socket's reply](killed-proxy-destroys-socket-reply.md)
- [A busy backend or a slow caller was cut off long before the stated limit](busy-http2-backend.md)
- [A backend that said it was busy was paid for the prompt](busy-notice-charged-for-prompt.md)
- [Beside six streams, a call that never left waited as if it had](busy-package-hangs-at-stopping-relay.md)
- [Reported tokens were billed twice](cache-billed-twice.md)
- [After a restore, a cache served the lost tree](cache-keeps-lost-tiles.md)
- [A full refund was read as "did not run"](call-run-again.md)
- [Calls that reserved 15% of the balance locked all of it](calls-lock-the-whole-balance.md)
- [Accepted calls waited ten seconds for a backend that was idle](calls-queue-for-a-backends-ping.md)
- [`balance --catch-up` said that a wallet was from a backup when it was not](catch-up-blames-a-backup.md)
- [A wallet that had ever withdrawn could not catch up while the ledger was down](catch-up-needs-ledger.md)
- [Chaos stalled healthy links on a busy machine](chaos-cut-stalls-bystanders.md)
- [Failures were billed as work, and work as failure](charged-for-nothing.md)
- [The checkout both refunded and funded a payment, or did neither](checkout-old-orders.md)
- [A head said what only the reply's end could know](chunked-estimate-not-marked.md)
- [A running call was free when its home closed and its wallet cancelled it](closed-home-frees-running-call.md)
- [A call was offered a spent ticket of a closed purse](closed-purse-is-adopted.md)
- [An altered wallet can park credit past its lifetime](credit-outlives-its-lifetime.md). Not wholly fixed
- [Long messages both ways stalled a session](crossing-messages-stall-session.md)
- [A rotation had every wallet read the whole tree](crossing-reads-whole-tree.md)
- [A crossing waited a whole epoch for payouts that had been closed](crossing-stops-asking.md)
- [Ctrl-C missed a command with a process group of its own](ctrl-c-misses-command.md)
- [An upload that an HTTP/2 backend never had whole was charged as if it had run](cut-http2-upload-is-charged-as-run.md)
- [One cut link stalled a drain for five minutes](cut-link-stalls-drain.md)
- [Half a reply arrived as a whole one, and a 204 arrived with a body](cut-reply-looks-whole.md)
- [A damaged proving key left no page at all](damaged-key-cache-shuts-page.md)
- [Setting the date gave the package a new daily cap](date-resets-packages-daily-cap.md)
- [A reply that an orderly close had cut looked whole](dead-backend-stream-ends-well.md)
- [A cut event stream at one price stayed charged](dead-gateway-keeps-charge-of-feed.md)
- [A dead gateway's download stayed charged](dead-gateway-keeps-charge.md)
- [A killed gateway lost a paid result on MCP's older transport](dead-listener-loses-tool-result.md)
- [A tool ran and was charged for a stream that had gone](tool-runs-for-a-stream-that-has-gone.md)
- [A result on MCP's older transport was never parked behind a relay](older-tool-result-is-never-parked.md)
- [A dead gateway lost a WebSocket's charged messages](dead-gateway-loses-notifications.md)
- [A gateway that stood still for 30 s lost charged results](stalled-gateway-loses-results.md)
- [A batch on MCP's older transport was charged before its results](mcp-batch-is-charged-early.md)
- [A gateway that stopped charged its tools before their results](stopping-gateway-charges-tool.md)
- [A rotation that had stopped half-way looked done](half-done-rotation-looks-done.md)
- [A dead shard was a final error behind a relay](dead-shard-final-error.md)
- [Cheap calls starved a dear one](dear-call-starves.md)
- [A backend's death before its trailer cost the maximum](death-before-trailer.md)
- [`deposit` said "nothing changed" of what it had just done](deposit-says-nothing-changed.md)
- [A wallet that had gone direct signed spends for closed homes](direct-wallet-signs-for-closed-home.md)
- [A ledger disk from before a restore never caught up, and blamed the sound nodes](disk-from-before-restore-blames-others.md)
- [With 1.4 s between all regions, no deposit is funded](distant-regions-have-no-ledger.md)
- [A double click paid for an answer and stopped it](double-click-stops-paid-answer.md)
- [A draining relay cut the end off a paid answer](drain-cuts-slow-reader.md)
- [A proxy that was stopped forgot a reply that had not left](drain-forgets-unsent-reply.md)
- [A drain cut the middle out of a Realtime answer](drain-leaves-hole-in-realtime-answer.md)
- [A drain lost a tool's result on MCP's older transport](drain-loses-paid-tool-result.md)
- [A duplicated tab took the first tab's answer](duplicated-tab-cuts-paid-answer.md)
- [A call on a connection that had just died cost its whole price](dying-http2-link-charges-unrun-call.md)
- [An early success cut its upload off, and was charged in full](early-answer-cuts-upload.md)
- [A transcription was free if the app left before its report](early-close-makes-transcription-free.md)
- [A notification was taken for a subscription's answer](early-notification-hangs-subscription.md)
- [An unredeemed payout expired, though its wallet was renewed in time](early-renewal-loses-voucher.md)
- [A wallet that was renewed early lost its unredeemed payout](early-wallet-loses-voucher.md)
- [An emptied wallet never asked about its unredeemed voucher](emptied-wallet-loses-voucher.md)
- [An empty argument made an MCP tool fail](empty-argument-fails-mcp-tool.md)
- [Exact reserves linked a wallet's calls](exact-reserve-links-calls.md)
- [Expired credit kept calls waiting after a rotation, and was written off twice](expired-purse-stays-listed.md)
- [A failed `--instead-of`, repeated without the option, made a second payout](failed-instead-of-withdraws-again.md)
- [A failed job, or one that reported 3 units, cost the whole reserve](failed-job-costs-max-units.md)
- [A backend's failure reached the app as a normal close](failed-session-closes-as-normal.md)
- [One unsigned `paid_out` emptied the balance and linked the next calls](false-paid-out.md)
- [False proofs from a relay's users got its other users refused](false-proofs-crowd-relay.md)
- [Fixed waits that a slow link always missed](far-gateway-never-sees-roots.md)
- [A relay that was a second from its gateways never became ready](far-relay-is-never-ready.md)
- [Chaos found the audit one page's fee too high](fee-after-the-last-balance.md)
- [A healthy ledger refused deposits when over 32 came at once](few-deposits-at-once-refused.md)
- [A name whose first address was silent was never reached](first-address-silent.md)
- [A first response ran as audio before its session was set to text](first-response-outruns-text-setting.md)
- [With five replicas, shards stayed shut beside a working majority](five-replicas-two-benched-stay-shut.md)
- [A flood took the memory that was freed for a paid upload](flood-takes-the-room-that-is-made.md)
- [Calls went into a dead HTTP/2 connection, and were charged in full](forgotten-http2-link-charges-unrun-calls.md)
- [A ledger test failed one run in a hundred](founding-before-the-keepers.md)
- [A back-up answered the ping for a gateway that was cut off](free-call-hangs-behind-balancer.md)
- [An answer in an unexpected shape was nearly free](free-embeddings.md)
- [A job whose units were not reported cost the base fee](free-transcription.md)
- [A frozen ledger node hid new epochs from store nodes](frozen-leader-hides-epoch.md)
- [A GET with a body made one caller get another's answer](get-body-swaps-answers.md)
- [A sound compressed reply was lost, and charged in full](gzip-piece-breaks-reply.md)
- [An app that hung up on a draining proxy was refused twice](hang-up-in-drain-refuses-next-call.md)
- [A hang-up during an outage stopped nothing](hang-up-in-outage-stops-nothing.md)
- [A provider could tag an app in two steps, or have it send an uncleaned body](header-tag-in-two-steps.md)
- [A provider could tag a wallet with a header](header-tag.md)
- [A proxy called a provider inconsistent that had just caught up](healed-provider-called-inconsistent.md)
- [Followers deposed a healthy leader that had once restarted](healthy-leader-deposed.md)
- [Holding JSON timed apps out, and a 502 had curl pay twice](held-json-times-app-out.md)
- [The wallet gave calls up by the clock](hiccup-pays-for-nothing.md)
- [A hostile holder could hold up its owner, and can still keep the rest](holder-holds-up-its-owner.md)
- [Callers who paid nothing took a gateway past its memory](http2-memory.md)
- [A node whose disk hung counted as healthy](hung-disk-is-never-benched.md)
- [A store node whose sync hung did not end on SIGTERM](hung-store-never-stops.md)
- [A provider got an app's user ids past the wallet](identity-fields-by-other-path.md)
- [Gateways and relays said that they were ready when they could not serve](idle-gateway-ready-without-store.md)
- [`provision` took a PEM file with which the gateway could not start](indented-pem.md)
- [A lent instalment held a stopping gateway for five minutes](instalment-holds-up-drain.md)
- [`--instead-of` forgot the first voucher, paid twice, or took the whole balance](instead-of-pays-twice.md)
- [Invisible characters made a second payout, and split a recovery word](invisible-marks.md)
- [A pause for unsteady keys looked like a final error](key-breaks-look-final.md)
- [A caller could read the backend's key](key-shows-in-pieces.md)
- [A repeat after a kill of `wallet run` was paid for](killed-run-pays-twice.md)
- [A killed wallet paid for its whole stream](killed-wallet-pays-for-whole-stream.md)
- [LangChain and viem repeated a lost call unrecognised](langchain-retry-pays-twice.md)
- [A large request aborted a gateway that could start no thread](large-request-needs-a-thread.md)
- [A ledger node on a narrow link never got a large entry](large-request-strands-ledger-node.md)
- [The last offer in an outage had no wait of its own](last-offer-in-an-outage.md)
- [An audit was 56 calls above the load's tickets](late-calls-outrun-the-loads-count.md)
- [A call that a busy HTTP/2 backend turned away unread was reported as run](late-goaway-fails-call.md)
- [A relay that was 2 s behind threw away paid answers](late-relay-loses-calls.md)
- [A late void destroyed a good voucher](late-void-destroys-voucher.md)
- [A late wallet lost a voided voucher, after lost lists or a lost answer](late-wallet-loses-voided-voucher.md)
- [A pause could end a lease, and a repeat could prolong one](leases-after-pauses-and-repeats.md)
- [A ledger node with a new address never rejoined](ledger-address-change.md)
- [Nodes exited over a passing shortage](ledger-exits-on-failing-sync.md)
- [A few restarts of the ledger stopped every running wallet](ledger-restarts-stop-wallets.md)
- [A ledger that was put back from snapshots forked in silence](ledger-snapshots-lose-deposits.md)
- [Four suspects in the wallet's files](linked-state-has-no-locks.md)
- [An idle listener held a stopping relay up](listener-holds-up-relay.md)
- [An idle stream holds a stopping relay for ten minutes](listener-holds-up-relay.md)
- [A wallet with no copy showed too much, and listed money as found again](lone-wallets-books.md)
- [Headers that were too long looked like an outage](long-head-looks-like-outage.md)
- [One unpaid request cut everybody's running calls](long-path-breaks-others.md)
- [An app that paused for five minutes lost the end of a paid answer](long-pause-loses-answers-end.md)
- [A long recording held up the app's ping](long-recording-loses-response.md)
- [A look-up said `not_spent` of a call that was running at its home](look-up-denies-call-that-ran.md)
- [A look-up said `not_spent` where it could not know](look-ups-deny-what-they-cannot-know.md)
- [A lost region crowded out the other regions' calls](lost-region-crowds-out-the-others.md)
- [When a region lost power, refunds took over 10 s](lost-region-delays-refund.md)
- [A job that redirects was paid for again after its result was lost](lost-result-pays-redirected-job-twice.md)
- [A lost subscription dropped the paid calls on its socket](lost-subscription-drops-calls.md)
- [A voucher or code that was pasted from mail was refused](mail-wraps-voucher.md)
- [A request with 128 keys ended its gateway](many-keys-kill-gateways.md)
- [A funded session was closed for want of money](many-responses-close-session.md)
- [With 4,096 shards on three nodes, the store spun and refused everything](many-shards-stall-store.md)
- [A wallet's mark and a pool's tag reached the backend](marks-and-tags-left-on.md)
- [The day's cap let too much through, or nothing](max-day-processes.md)
- [A tool that asked for a visit to a page was charged twice](mcp-consent-charged-twice.md)
- [One MCP call got another's result](mcp-swaps-answers.md)
- [A copy of the wallet spent a merge's target](merge-lost.md)
- [The meter guessed whether a reply was a success](meter-guesses-success.md)
- [A strict backend lost its place in the list of models](model-list-lost-to-added-query.md)
- [A server's own certificate was taken for an authority](named-certificate-signs-others.md)
- [A node with a DNS name listened on IPv4 alone](named-node-not-on-ipv6.md)
- [A nearly full node never pruned](nearly-full-node-never-prunes.md)
- [The gateway and its backend read one request differently](nested-repeated-key.md)
- [A new allowance emptied an older one](new-allowance-empties-an-older-one.md)
- [A gateway that restarted with the ledger got the sealing keys replaced](new-gateway-spoils-key-return.md)
- [A new model's prompts went to the default backend](new-model-goes-to-wrong-backend.md)
- [A seat that is moving needed the ledger to vote again](newcomer-needs-ledger-to-vote.md). Not wholly fixed
- [A wallet could go back one root and no more](no-fallback-after-two-roots.md)
- [A stream's report was missed for how its lines were written](odd-line-ends.md)
- [A reply that no wallet could read was charged in full](odd-reply-head.md)
- [A crossing used up a gate that other money needed](old-backup-burns-gate.md)
- [An old backup counted one payout twice](old-backup-counts-payout-twice.md)
- [An old backup showed a voided payout as withdrawn](old-backup-shows-voided-payout.md)
- [A copy that still runs 0.3.0 destroys a new copy's merge](old-copy-destroys-new-merge.md)
- [An old `wallet` file brought back a relay that was dropped under 0.3.0](old-file-brings-dropped-relay.md)
- [An old `wallet` file changed or erased the owner's relay or proxy](old-file-drops-chosen-relay.md)
- [A call waited for a payout as if it were a running call](old-gateway-payout-hangs-call.md)
- [A wallet that had ever withdrawn could not cross a switch while the ledger was down](old-payout-needs-ledger.md)
- [A deposit that an old program found after the change to notes stopped the wallet](old-program-opens-lane-for-notes.md)
- [Half of an erased sealing key stayed in a gateway's memory](old-sealing-key-stays-in-memory.md)
- [A replaced store process took its name back](old-store-ousts-replacement.md)
- [One code number in two forms lost a deposit](one-code-in-two-forms.md)
- [One crash while a seat moved shut shards until that node returned](one-crash-during-drain-shuts-shards.md)
- [One cut link had a running call refunded](one-cut-link-makes-calls-free.md)
- [An open socket stalled its wallet after a rotation](open-socket-stalls-crossing.md)
- [Ordinary requests were refused for their characters](ordinary-characters-refused.md)
- [Another API's request was taken for a model's](other-api-taken-for-model.md)
- [A capped token hung after an outage](outage-hangs-capped-token.md)
- [An outage of 40 s lost a paid answer](outage-loses-paid-answer.md)
- [An outage of over 30 s lost a paid Realtime response or MCP result](outage-loses-realtime-response.md)
- [In an outage, calls took minutes to fail](outage-queues-calls.md)
- [New changes hid the ones that a ledger had lost](outnumbered-change-goes-unnoticed.md)
- [An overloaded gateway served too little, late, and stayed slow afterwards](overloaded-gateway-serves-too-little.md)
- [A stalled upload ignored its signal](package-ignores-abort-during-upload.md)
- [The package did not follow redirects](package-ignores-redirects.md)
- [A failed write ended every answer of the package](package-loses-answer-to-full-disk.md)
- [webpack could not bundle the package without viem](package-needs-viem-to-bundle.md)
- [The package paid for an SDK's probe](package-pays-for-sdks-probe.md)
- [The package reported a call that never left as lost](package-reports-unsent-call-as-lost.md)
- [viem polled a forgotten filter for ever](package-transport-stalls-event-watch.md)
- [Lost packets, a dead relay or a long pause cost a paid answer](packet-loss-loses-paid-answers.md)
- [The page accepted a price that it had not shown](page-accepts-unseen-price.md)
- [Recovering a wallet in the page cost fees](page-charges-for-recovery.md)
- [A page cost over a cent unasked](page-costs-over-a-cent.md)
- [The page did not say that an answer was cut, or that a stopped one had a cost](page-hides-how-an-answer-ended.md)
- [The web wallet was mute or misleading in trouble](page-is-mute-in-trouble.md)
- [One failed load of a prover stopped a page until a reload](page-keeps-failed-prover.md)
- [The Money card kept a reserve that had been settled](page-keeps-settled-reserve.md)
- [The page showed an expired code for good](page-offers-expired-code.md)
- [The page showed a lost wallet's deposit code](page-offers-lost-wallets-code.md)
- [Pay in never recovered from an outage](page-shows-no-code-after-outage.md)
- [The page showed an old rate, and reported no rise](page-shows-old-rate-after-rise.md)
- [A page reserved more than it can cost](pages-reserve-more-than-they-cost.md)
- [The fixes for slow readers and cut replies lost paused answers, and held streams back](paused-app-loses-answer.md)
- [A backup counted only part of a payout](payout-counted-before-its-merge.md)
- [An upload hung if its backend answered before it had read all of it](piped-upload-hangs.md)
- [Large piped uploads push each other out of a small gateway](piped-uploads-starve-each-other.md)
- [A pool took a caller's numbers for ids](pool-alters-callers-number.md)
- [A pool lost paid jobs by the shapes of their ids](pool-loses-jobs.md)
- [A pool left a tag on a container's id, and gave a task two ids](pool-misses-ids.md)
- [A pool sent most calls to the server that said 429](pool-sends-most-calls-to-a-server-that-says-429.md)
- [The words of an owner who had allowed everything lost the allowance](poor-owners-words-lose-allowance.md)
- [Gateways aborted on a prefetch](prefetch-overflows.md)
- [A cut in prices made a session pay thousands of fees](price-cut-ends-session.md)
- [The guard on redirects missed a kept POST, and stopped honest calls](price-guard-by-kept-post.md)
- [Prices counted as accepted that nobody had accepted](price-guard-by-later-table.md)
- [A provider got round the limit on price rises](price-guard-by-other-path.md)
- [Credit expired after a price rise, or was spent on pages](price-rise-expires-credit.md)
- [A running proxy paid a thirtyfold rise unseen](price-rise-paid-unseen.md)
- [Two commands took the wrong branch when run a second time](prices-differ-needs-secrets.md)
- [A prompt could escape its cache salt](prompt-escapes-its-salt.md)
- [Audio, and the start of a tool, came before the cache's line](prompt-precedes-its-salt.md)
- [`provision` took settings on which no gateway starts](provision-takes-unusable-settings.md)
- [How the proxy's connections ended](proxy-cut-reply-looks-whole.md)
- [A busy or restarted proxy lost a paid tool's result](proxy-forgets-mcp-calls.md)
- [A running proxy kept a lost renewal's fee pending](proxy-keeps-a-fee-pending.md)
- [A restarted proxy paid for the repeat of the call that it had dropped](proxy-restart-pays-twice.md)
- [One proof that was raced at dozens of gateways ran nowhere](race-runs-nowhere.md)
- [A socket passed an app's names, dropped its beta, and hid a cap](realtime-passes-apps-names.md)
- [Realtime sessions sold audio and models that had no price](realtime-sells-unpriced-work.md)
- [Realtime reports were misread](realtime-usage-misread.md)
- [A rebuilt directory let a restore turn payouts back on](rebuilt-directory-turns-payouts-on.md)
- [`redeem` said "nothing changed" of what it had just done](redeem-says-nothing-changed.md)
- [Across a rotation and a restore, a payout was neither paid nor returned](redemption-lost.md)
- [A job that answered 303 was paid twice](redirected-job-is-paid-twice.md)
- [A refill over a thin link fetched its pages again and again](refill-over-thin-link.md)
- [With every list lost, a refunded voucher was paid too](refunded-voucher-is-paid-too.md)
- [After a stall of the store, repeating `withdraw` took the money twice](refused-payout-made-twice.md)
- [A refused second step hid a paid job's redirect](refused-step-hides-paid-redirect.md)
- [A relay whose gateways were cut off from the ledger showed no new deposit](relay-keeps-stale-heads.md)
- [A stall between relay and gateway lost paid answers](relay-stall-loses-paid-answers.md)
- [A relay with a full line went on taking chat](relay-with-full-line-takes-all-chat.md)
- [Relayed calls used up a gateway's descriptors](relayed-calls-use-up-descriptors.md)
- [A ping did not say which call it was about](relayed-free-call-hangs-behind-balancer.md)
- [`renew` failed beside a healthy call](renew-fails-beside-running-call.md)
- [`renew` succeeded and left a due payout to expire](renew-skips-due-voucher.md)
- [`renew` spent a whole deposit on empty pages](renew-spends-a-deposit-on-pages.md)
- [`renew` succeeded without renewing](renew-succeeds-unrenewed.md)
- [A relay that was set up or renewed by the manual reached no gateway](renewal-strands-relay.md)
- [`reopen` emptied an allowance](reopen-empties-allowance.md)
- [After `reopen`, a payout that the store had forgotten never ended](reopen-strands-payout.md)
- [`reopen` forgot calls from before the time that it printed](reopen-window-too-short.md)
- [A ledger that had lost roots left wallets dead](repair-keeps-lost-tree.md)
- [The worse of two copies of the state won](repair-undoes-newer-state.md)
- [A repeat was known only by its bytes, and refused even if nothing had run](repeats-were-known-only-by-their-bytes.md)
- [A replay printed a number that `resume` refused](replay-counts-repeats.md)
- [A voucher was refunded and paid, if every gateway restarted during a restore](replay-without-gateways-pays-twice.md). Not wholly fixed
- [After a restore, a voucher was both refunded and paid](replayed-voucher-paid-twice.md)
- [The wallet guessed where a reply came from](reply-without-ticket-dropped.md)
- [A reset after half a close ran a call twice](reset-after-half-close-runs-twice.md)
- [After a cut that reset connections, a gateway dialled up to 1 s late](reset-links-redial-late.md)
- [An answer that one proxy lost was paid for again at the next](restart-pays-twice-for-cut-in-drain.md)
- [A call that waited for money at a draining proxy was paid twice](restart-pays-twice-for-queued-call.md)
- [A download that a kill cut in its tail was paid twice](restart-pays-twice-for-short-download.md)
- [After a restart, a call that no backend saw was reported as run](restart-says-unrun-call-ran.md)
- [`restore` as root left files that the node could not open](restore-as-root-locks-node-out.md)
- [A restore beside one benched seat and one empty disk left shards shut](restore-beside-bench-stays-shut.md)
- [A restored ledger took back retired sealing keys](restore-forks-sealing-keys.md)
- [A restore funded deposits that had been refused](restore-funds-refused.md)
- [After a restore in mid-upgrade, the ledger asked for another restore](restore-in-mid-upgrade-misleads.md)
- [A restore could keep a notice that was never committed](restore-keeps-uncommitted-notice.md)
- [A restore by the manual signed heads that contradicted earlier ones](restore-misses-held-head.md)
- [After a restore, a relay served the lost tree](restore-relay-old-tiles.md)
- [A restore took skipped epochs for time that had passed](restore-resets-daily-limit.md)
- [A restore turned payouts back on, and forgot a failed audit](restore-turns-payouts-on.md)
- [A third restore within 71 minutes never ended](restore-version-falls.md)
- [After a restore with payouts off, the audit said that credit was minted](restore-with-payouts-off-fails-audit.md)
- [Four restores in an hour stopped running wallets](restores-stop-wallets.md)
- [A repeated `allow` granted twice](retried-allow-grants-twice.md)
- [Retries starved a relay's running calls](retries-keep-relay-overloaded.md). Not wholly fixed
- [A payout that had come back locked a backup's money](returned-payout-locks-backup.md)
- [One `revoke` with a wrong date spoiled the name's next certificates](revoke-with-fast-clock.md)
- [`revoke` succeeded while the revoked gateway went on selling](revoked-gateway-goes-on.md)
- [A ledger that had gone back made store nodes delete spends](rolled-back-ledger-erases-shards.md)
- [A ledger that went back was noticed only if it had lost a head](rolled-back-ledger-redeems-again.md)
- [A private root with no basicConstraints was refused](root-without-constraints-refused.md)
- [The rotation after a theft could switch to the stolen seed](rotate-now-reuses-seed.md)
- [A rotation kept a client's answer from the tool that waited for it](rotation-loses-paid-tool-result.md)
- [A rotation kept a client from buying what a tool had asked for](rotation-loses-sampling-result.md)
- [A rotation stranded part of a very large balance](rotation-strands-large-balance.md)
- [Old generations and old deposits outgrew memory, or were forgotten](rotations-outgrow-memory.md)
- [Changes to `[[round_trips]]` never reached the ledger](round-trips-never-reach-ledger.md)
- [A route that became free ran again and again](route-made-free-runs-again.md)
- [A reply that was packed twice passed unread](rpc-batch-misanswered-gateway.md)
- [A JSON-RPC reply under the wrong type kept the wallet's ids](rpc-reply-mislabelled.md)
- [JSON-RPC answers reached the app under other calls' ids](rpc-wrong-ids.md)
- [An interrupt to a whole job reached the command twice](run-doubles-group-interrupt.md)
- [Any user of the machine could spend through `wallet run`](run-open-to-other-users.md)
- [A spend that ran was called `not_spent`](run-spend-called-unspent.md)
- [A cut reply had SDKs pay twice](sdk-pays-twice-for-cut-reply.md)
- [Under overload, calls queued without limit and were charged after their callers had left](sealed-overload-collapses.md)
- [Only one of several choices was billed](second-choice-is-free.md)
- [A test killed a node before the last move was over](second-fault-during-a-move.md)
- [The gateway's check of the rates was both too lax and too strict](second-price-rise-paid-unseen.md)
- [A restored wallet withdrew again for a reference from `--instead-of`](second-reference-withdraws-again.md)
- [A repeated `renew` passed over a lane whose call had long ended](second-renew-skips-lane.md)
- [The secret alone lost a young deposit that was merged into an old lane](secret-misses-young-deposit.md)
- [Any user could spend through `serve`, and a new model could cost anything](serve-and-new-prices-were-open.md)
- [`serve` exited if it started offline after a change of key](serve-exits-after-rotation.md)
- [A gateway opened a session for a caller that had left](session-opens-for-nobody.md)
- [A stream could not be resumed without a session](sessionless-resume-loses-result.md)
- [A page's seventh call failed where it used to wait](seventh-call-fails-in-browser.md)
- [Two machines with one bundle lost a paid answer](shared-bundle-loses-paid-answer.md)
- [A cut of one second lost a paid batch](short-cut-loses-batch.md)
- [A cut of 3.5 s cost a gateway its running calls' charges](short-cut-makes-calls-free.md)
- [A short outage let a busy proxy's credit expire](short-outage-expires-busy-proxys-credit.md)
- [`wallet run` with a short command never renewed](short-run-never-renews.md)
- [A busy gateway never gave up a stream whose backend fell silent](silent-backend-holds-a-busy-gateways-stream.md)
- [When open links fell silent, a deposit took 9 to 21 s](silent-links-hide-deposits.md)
- [A capped wallet hung after sleeping past midnight](sleep-hangs-capped-package.md)
- [Four commands of the operator's each overlooked a case](slips-in-operators-commands.md)
- [A slow app lost a funded subscription](slow-app-loses-funded-subscription.md)
- [A slow crossing gave up while it was getting on](slow-crossing-gives-up.md)
- [A slow free call ran twice, and a frozen gateway behind a balancer hung one](slow-free-call-runs-twice.md)
- [Three more ways to lose a paid answer by pausing or on a slow line](slow-json-cut-pays-twice.md)
- [A leader that was slow, or whose clock had stopped, kept the lead](slow-leader-stops-ledger.md)
- [Deposits failed when every ledger node's disk was slow](slow-ledger-disks-stop-deposits.md)
- [One paused download failed other callers' calls](slow-reader-fails-others-http2-calls.md)
- [A small price rise was reported up to 75 s after it was paid](small-rise-is-reported-late.md)
- [With notes, a restored snapshot called its balance current](snapshot-and-witness.md)
- [`balance` called a wrong figure current](snapshot-balance.md)
- [A snapshot missed a payout that 0.3.0 had made](snapshot-misses-old-payout.md)
- [A snapshot of a 0.3.0 wallet withdrew again for a second reference](snapshot-misses-old-second-reference.md)
- [A snapshot missed a payout from a lane that it took for expired](snapshot-with-expired-lane-withdraws-again.md)
- [A disk snapshot withdrew again](snapshot-withdraws-again.md)
- [Behind a proxy that buffers, a slow upload never arrived](socks-upload-never-arrives.md)
- [A request that had run was sent again, or the app was told to send it again](spend-sent-twice.md)
- [A stale spend was told that its ticket was unspent, after a later proof had spent it](spent-ticket-called-unspent.md)
- [A copy of the operator's directory took a reissued node for revoked](stale-list-of-certificates.md)
- [Store nodes that had been down ended the wait for a witness](stale-witness-ends-the-hearing.md)
- [A stalled gateway gives its running calls away](stalled-gateway-gives-call-away.md)
- [A stalled HTTP/2 backend used up a gateway's descriptors](stalled-http2-backend-uses-up-descriptors.md)
- [`status` and `node` went by the topology where the ledger knows better](status-dead-member.md)
- [`status` was healthy while calls were refused, or an audit had failed](status-healthy-on-full-disks.md)
- [A restore's pause of payouts did not show](status-hidden-pause.md)
- [One store node's certificate can mint credit](stolen-store-certificate.md). Not wholly fixed
- [A stopped call was charged too little or too much](stop-behind-backlog-underpays.md)
- [A stopped or broken call cost more than the finished one, or far less than its work](stop-costs-more.md)
- [A stopping proxy cut its sockets at once](stopping-proxy-cuts-sockets.md)
- [A stopping proxy still dropped charged notifications](stopping-proxy-drops-notifications.md)
- [The documented way back to 0.2.0 failed](store-cannot-go-back.md)
- [A store node exited on a passing disk fault](store-exits-when-volume-drops-out.md)
- [One message from a store node expired all credit, or spoilt every later restore](store-sets-epoch.md)
- [Stored amounts pair one wallet's calls](stored-amounts-pair-calls.md). Not wholly fixed
- [A stored prompt's tools ran twice](stored-prompts-tool-runs-twice.md)
- [A flood of HTTP/2 streams took a gateway past its memory](streams-outgrow-their-count.md)
- [A replaced store process came back and ousted its replacement](superseded-store-fights-back.md)
- [A suspended call kept its lane](suspended-call-blocks-wallet.md)
- [A call that was suspended in its proof kept its lane](suspended-proof-blocks-wallet.md)
- [A gateway that thawed ran calls that had been refunded](thawed-gateway-runs-cancelled-call.md)
- [A thief behind a relay could keep its other users from crossing](thief-uses-up-crossings.md)
- [A split that was answered without its ticket hung every call](ticketless-split-hangs-calls.md)
- [Stalled TLS callers, and a large tree, took a gateway past its memory](tls-outgrows-its-count.md)
- [A transcription model had the wrong rates](transcribers-rates.md)
- [Two copies sent to one gate](two-copies-one-gate.md). Not wholly fixed
- [Two dead nodes closed each new home of their region](two-dead-nodes-close-each-new-home.md)
- [A store node that died during the upgrade from 0.4.0 left shards short](dead-node-stalls-upgrade.md)
- [Two store nodes on outdated disks let spends run twice](two-old-disks-run-twice.md)
- [An allowance that two devices recalled at once was written off](two-recalls-write-off-an-allowance.md)
- [The wallet's model lost money in one seed, and overstated a balance in another](two-seeds-of-the-wallets-model.md)
- [A maintenance page cost a whole batch](unanswered-calls-charged.md)
- [Undoing a restore node by node discarded the true ledger](undone-restore-discards-the-ledger.md)
- [A repeat that did not finish threw the answer away](unfinished-repeat-throws-parked-answer-away.md)
- [A job with no report: failed and charged, or finished and free](unknown-failure-costs-max-units.md). Not wholly fixed
- [A copy destroyed the money in a merge that 0.3.0 made](unmarked-merge-lost.md). Not wholly fixed
- [A snapshot withdrew again when nobody said whom its payout had paid](unnamed-redemption-withdraws-again.md)
- [A client that did not number its tries paid twice for a cut reply](unnumbered-retry-pays-twice.md)
- [A home that no gateway could reach stayed open](unreachable-home-stays-open.md)
- [An unread answer kept its lane](unread-answer-blocks-wallet.md)
- [A body that the backend left unread failed the next caller's call](unread-post-fails-next-call.md)
- [Three replies that said too little were billed wrongly](unreported-realtime-and-mcp-work.md)
- [The app was told that a call ran which no backend saw](unrun-call-reported-as-run.md)
- [A rise of `max_units` was accepted unseen](unseen-max-units.md)
- [Unsettled downloads held their wallets up](unsettled-downloads-hold-wallets-up.md)
- [A restore demanded a rotation of a cluster that never had payouts](unused-payouts-force-rotation.md)
- [`provision` wrote a setting on which 0.2.0 could not start](upgrade-bundle-stops-old-ledger.md)
- [An upload silently lost its type](upload-loses-type.md)
- [Large uploads made a gateway close a relay's shared connection](uploads-drop-relay-link.md)
- [A void during an audit hid other payouts](void-during-audit.md)
- [A payout that billing voided, or that lapsed at a switch, came back expired](voided-payout-expires.md). Not wholly fixed
- [The money in a voucher that was never redeemed could not come back](voucher-lost.md)
- [The waits of a call, measured against the manual](waits-against-the-manual.md). Not wholly fixed
- [A wallet gave up answers that it could still have had](wallet-gives-paid-answers-up.md)
- [The web wallet stated what it did not know, and took fees in silence](web-wallet-states-wrong-figures.md)
- [A wide look-up missed a record that the home still had](wide-look-up-misses-the-homes-record.md)
- [`withdraw` took only a part, or gave a false reason for failing](withdraw-all.md)
- [A paid answer could not be collected once its model was withdrawn](withdrawn-model-strands-paid-answer.md)
- [`words` showed one wallet of several](words-show-one-wallet.md)
- [Lists of names mistook work for errors, and errors for work](work-after-error-is-free.md)
- [One node's wrong date went into the ledger for good](wrong-clock-sets-dates.md)
- [A test killed a proxy before its download was settled](repeat-is-refused-twice.md)
- [A charge that could never be filed kept its ticket from being cancelled](expired-charge-keeps-cancel-out.md)
- [A gateway with a fast clock refused spends that had a home](fast-clock-refuses-spends.md)
- [A gateway waited ten minutes for reports that could not come](gateway-waits-for-reports.md)
- [An heir waited for a seat that it had already](heir-outlives-its-move.md)
- [One reset between gateways made running tools free](reset-link-makes-tools-free.md)
- [A rotation dropped a new MCP session's id](rotation-drops-mcp-sessions-id.md)
- [A tool locked the money for its own answer](tool-locks-money-for-its-answer.md)
- [`balance` took 9 s with 400 lanes](balance-of-many-lanes-is-slow.md)
- [A balancer hid a killed wallet](balancer-hides-killed-wallet.md)
- [`balance --catch-up` looked up the ticket of a proxy's next call](catch-up-shows-next-calls-ticket.md)
- [A stopping gateway that was cut off dropped its answers](cut-in-drain-loses-paid-answer.md)
- [Devices that share a wallet starved each other](devices-starve-each-other.md)
- [A home on full disks stayed open](full-home-stays-open.md)
- [A lost code that was paid again brought only its old amount](lost-code-paid-again-keeps-old-amount.md)
- [A deposit that a restore had lost could still be withdrawn](lost-deposit-stays-spendable.md)
- [Calls that were offered to a lost home wait until it has closed](lost-home-holds-calls-up.md)
- [One cut-off machine closed a healthy home](one-machine-closes-everyones-home.md)
- [The books were wrong after part of a purse had expired](part-of-a-purse-expires.md)
- [A page's seventh call waited ten minutes, though it never left](queued-page-hangs-at-stopping-relay.md)
- [`take-back` counted an allowance twice](take-back-counts-twice.md)
- [After `reopen`, disks kept every charge in order, and audits counted spends twice](tills-outlive-a-reopening.md)
- [Paid answers were given up on a guess](answers-given-up-on-a-guess.md)
- [An idle gateway showed its marks too late, and a spend ran twice](idle-gateway-shows-its-mark-late.md)
- [`init` showed the provider the user's address, and warned afterwards](init-shows-address.md)
- [Past 2,048 lost answers, a repeat was paid for again](oldest-lost-call-is-paid-again.md)
- [The npm package paid nothing for minutes after a sudden rotation](package-waits-after-rotation.md)
- [A pruned spend was called unspent](pruned-spend-is-called-unspent.md)
- [The proxy's refusal of a bare quotation mark did not show the character](refusal-names-no-character.md)
- [A restore undid the changes of maintenance since its backup](restore-revives-ended-maintenance.md)
- [A download that breaks off after a rotation stays charged](rotation-charges-broken-download.md)
- [Rare seeds of the simulator](three-seeds-of-twenty-thousand.md)
- [An audit amid calls counted a call without its charge](audit-counts-a-call-without-its-charge.md)
- [A store node would not start on a volume that root owns](store-refuses-a-group-writable-volume.md)
- [Each `balance` asks for the same page](balance-is-a-pseudonym.md)
- [After `reopen`, a half-forgotten merge lost its money](reopen-forgets-half-a-merge.md)
- [`gather` blamed a running call for an unsent spend](unsent-sign-holds-up-gather.md)
- [Two devices that close one purse can lose a merge](two-closers-lose-a-merge.md)
- [Four gaps in withheld events and declared success](withheld-events-and-declared-success.md)
- [A request that arrived too slowly was called invalid](late-request-is-called-invalid.md)
- [Scripts that failed on a slow machine](scripts-that-needed-a-quick-machine.md)
- [An answer that began with `<think>` was free](tagged-answer-is-free.md)
- [An allowance locked a deposit made after a restore](allowance-locks-deposit-made-after-restore.md)
- [A crossing sent a new deposit to a lost deposit's gate](crossing-sends-new-deposit-to-lost-gate.md)
- [An open bracket in a job's log hid its report](open-bracket-hides-jobs-report.md)
- [`renew` called a repaired wallet damaged](renew-calls-repaired-wallet-damaged.md)
- [A reopening that forgets a payout leaves `status` unhealthy](reopen-leaves-status-unhealthy.md)
- [A rotation locked a deposit made after a restore](rotation-locks-deposit-made-after-restore.md)
- [A second restore left its lost deposit spendable](second-restore-leaves-lost-deposit-spendable.md)
- [Tests that assumed an order, or a quick proof](tests-that-assumed-an-order.md)
- [Upkeep with notes gave up on a proof that came too late](upkeep-gave-up-on-a-late-proof.md)
- [A voided payout locked a deposit made after a restore](voided-payout-locks-deposit-made-after-restore.md)
- [A lost job behind a free redirect was paid for twice](free-redirect-pays-twice.md)
- [A large paste left the web wallet's button at Stop](large-paste-jams-page.md)
- [The package never got the last bytes of a reply that broke off](package-hangs-on-broken-reply.md)
- [After `reopen`, a redeemed payout is not shown as withdrawn](reopen-forgets-a-payouts-draw.md)
- [Input that a report named was billed as output](input-billed-as-output.md)
- [A stream of single letters was cut within its cap](stream-cut-within-its-cap.md)
- [An MCP tool that could never answer was charged](tool-that-cannot-answer-is-charged.md)
- [An update of the tools was refused, with advice that let any tool through](tool-update-opened-a-hole.md)
- [A tag stayed on an id, and came off a number that was none](tag-stays-on-other-routes.md)
- [The cache's line changed answers and broke conversations](line-breaks-conversations.md)
- [The default cap ended Codex sessions](default-cap-ends-sessions.md)
- [Keys in a query, and ids below the top level, reached the provider](keys-in-queries.md)
- [Pings made an HTTP/2 server close a slow call](pings-end-slow-calls.md)
- [A job with no report was judged by its words](jobs-judged-by-words.md)
- [A call on a socket was paid for twice after a kill](socket-call-is-paid-twice.md)
- [`gather` called a voided payout's refund ticket altered](voided-payouts-ticket-called-altered.md)
- [After `reopen`, the words found no page](words-miss-a-forgotten-first-page.md)
- [`reopen` called shards shut that it had reopened](reopen-sent-twice-is-refused.md)
- [A call of a closed wallet was refused twice](closed-call-was-refused-twice.md)
- [A proxy stopped at 977 open calls, with $802 unused](proxy-stalls-with-money-free.md)
- [A gateway took calls before it had its links back](healed-gateway-lacks-links.md)
- [Each long message on a socket waited 50 ms](long-messages-pause-on-sockets.md)
- [A relay took a line that had been cut for a full one](cut-line-looks-full.md)
- [Relays refused short calls until only refusals filled their lines](refusals-fill-the-line.md)
- [A purse full of open calls held up a rotation, and could fail to close for good](full-purse-never-closes.md)
- [`renew` passed over every provider but one](renew-passes-over-other-providers.md)
- [A direct wallet waits 15 s to connect to a silent gateway](direct-wallet-waits-to-connect.md)
- [A rotation pauses an allowance's owner for 25 s](rotation-pauses-an-owner.md)
- [An answer was parked where nobody asked, and called gone](answer-parked-where-nobody-asks.md)
- [Replacing gateways by the manual lost what they had parked](replacing-gateways-loses-parked-answers.md)
- [A burst of answers was parked nowhere](burst-is-parked-nowhere.md)
- [A stopping gateway cancelled a running job, and charged for it](stopping-gateway-destroys-paid-job.md)
- [A tunnel's close confirmed an answer that it had not delivered](tunnels-close-confirms-answer.md)
- [A hung disk or a deleted directory stopped parking, unseen](troubled-disk-stops-parking.md)
- [`wallet run` aborted after its command had ended](run-aborts-as-it-ends.md)
