# A copy of the operator's directory took a reissued node for revoked

Covers `rotate-passes-by-a-reissued-gateway` and `observer-stays-unhealthy-after-a-renewal`, found by two models that tested the operator's tools.

**How it showed.** `rotate` switched while a running gateway had no key, and said that all had confirmed. An observer's `status` stayed unhealthy for good.

**Cause.** Both held the ledger's present revocations against their own `issued.toml`, which lacked the new certificate. So did `payouts resume`.

**Fix.** A listed certificate counts as replaced if its node shows a later expiry, and says that it is not revoked.

**What lost.** The ledger's presences alone: it lists a gateway for 8 s after its revocation, which is just when `rotate --now` runs. Both together, which we landed first for fear of a stolen gateway's page: that left out just the gateway that is cut off from the ledger and misses the switch. The next tester showed it, as `rotate-passes-by-a-cut-off-reissued-gateway`.

**Tests.** The three scripts, which failed before. None covers `payouts resume`.

**Cost.** A stolen gateway that forges its page is named by `rotate`, and holds up `payouts resume`, until it is deleted from the topology.

## While the node is down

A silent node has no page, so a stale copy still took it for revoked, and `rotate` passed it by. That was found by reading the fix above.

The ledger now records, for each revoked name, the time of issue of the newest certificate that has called it. Commands hold that against the revocations too, so a second revocation needs no further entry.
It is in the replicated state, since a ledger node's memory would not outlast a restart. The page still counts, for a gateway that has never reached the ledger.

`a_copy_of_the_directory_knows_of_a_new_certificate_whose_node_is_down` tests it. It costs one entry and one request in the ledger's format 5. A restore forgets what came after its backup, until that node calls again.
