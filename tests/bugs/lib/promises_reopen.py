"""A `reopen` whose survivors have missed the last calls, grants and payouts. The gateways hand those over, so every promise holds."""

import time

from lib.promises_world import until

KIND = "operations: reopened from the gateways' backlogs"
# By then each gateway is sure of every store node (S29).
ASSURED = 40


def forget(run):
    """Most store nodes lose their disks while the rest, which were paused, have yet to hear of a grant and a payout.
    The operator then follows the manual, and the key is rotated."""
    w, r = run.w, run.r
    survivors = run.dice.sample(w.stores, w.replicas // 2)

    def counts():
        return len(r["allowances"]), sum(bool(it["texts"]) for it in r["vouchers"])

    def is_reopened():
        if "keepers vouch" in (said := str(w.status().get("attention"))):
            w.cli("keepers", "vouch", *["--accept-loss"] * ("--accept-loss" in said))
        return "is lossless" in w.cli("reopen")[1] and w.cli("reopen", "--accept-loss")[0]

    time.sleep(ASSURED)
    with run.fault(KIND, late=w.nodes, ailing=w.stores, no_deposits=True):
        with run.stop(KIND, "freeze", survivors):
            before = counts()
            until(lambda: all(new > old for new, old in zip(counts(), before, strict=True)), 60, 0.01)
            with run.stop(KIND, "wipe", [name for name in w.stores if name not in survivors]):
                pass
        run.probe("a shard is reopened", until(is_reopened, 90, 1), w.status())
        until(w.is_healthy, 15, 1)
        run.resume_payouts("a shard is reopened")
    if run.lull(KIND):
        run.rotate("--now")
        run.lull("rotation")
        time.sleep(5)
