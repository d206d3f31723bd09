# A copy of the operator's directory took a reissued node for revoked

Covers `rotate-passes-by-a-reissued-gateway` and `observer-stays-unhealthy-after-a-renewal`, found by two models that tested the operator's tools.

**How it showed.** `rotate` switched while a running gateway had no key, and said that all had confirmed. An observer's `status` stayed unhealthy for good.

**Cause.** Both held the ledger's present revocations against their own `issued.toml`, which lacked the new certificate. So did `payouts resume`.

**Fix.** A listed certificate counts as replaced if its node shows a later expiry, and says that it is not revoked. A gateway is back on the roll only if the ledger also hears it.

**What lost.** The ledger's presences alone: it lists a gateway for 8 s after its revocation, which is just when `rotate --now` runs. The node's page alone: a stolen gateway could put itself back on the roll, and hold payouts up.

**Tests.** Both scripts, which failed before. None covers `payouts resume`.

**Cost.** `payouts resume` asks the ledger one more question.

**Left.** A stale copy still takes a reissued node for revoked while that node is down, since only its issuer knows of the certificate.
