# A copy of the operator's directory took a reissued node for revoked

Covers `rotate-passes-by-a-reissued-gateway` and `observer-stays-unhealthy-after-a-renewal`, found by two models that tested the operator's tools.

**How it showed.** `rotate` switched while a running gateway had no key, and said that all had confirmed. An observer's `status` stayed unhealthy for good.

**Cause.** Both held the ledger's present revocations against their own `issued.toml`, which lacked the new certificate. So did `payouts resume`.

**Fix.** A listed certificate counts as replaced if its node shows a later expiry, and says that it is not revoked.

**What lost.** The ledger's presences alone: it lists a gateway for 8 s after its revocation, which is just when `rotate --now` runs. Both together, which we landed first for fear of a stolen gateway's page: that left out just the gateway that is cut off from the ledger and misses the switch. The next tester showed it, as `rotate-passes-by-a-cut-off-reissued-gateway`.

**Tests.** The three scripts, which failed before. None covers `payouts resume`.

**Cost.** A stolen gateway that forges its page is named by `rotate`, and holds up `payouts resume`, until it is deleted from the topology.

**Left.** A stale copy still takes a reissued node for revoked while that node is down, since only its issuer knows of the certificate.
