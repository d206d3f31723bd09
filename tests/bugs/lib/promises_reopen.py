"""A `reopen` that forgets the last calls, grants and payouts, and what docs/recover.md then no longer promises."""

import time

from lib.promises_world import together, until

KIND = "operations: reopened with a loss"
# A forgotten spend can run again or get a second refund ticket, and the audit may count it twice or not at all.
WAIVED = {
    "a spend runs once",
    "a spend has one refund ticket",
    "an accepted spend is never called unspent",
    "a ticket charges what was metered",
    "one racer wins",
    "the audit is exact",
    "an audit passes, and never falls",
}


def forget(run):
    """Most store nodes lose their disks while the rest, which were paused, have yet to copy a grant and a payout.
    The operator and the users then follow the manual, and the key is rotated."""
    w, r = run.w, run.r
    survivors = run.dice.sample(w.stores, w.replicas // 2)

    def counts():
        return len(r["allowances"]), sum(bool(it["texts"]) for it in r["vouchers"])

    def is_reopened():
        if "keepers vouch" in (said := str(w.status().get("attention"))):
            w.cli("keepers", "vouch", *["--accept-loss"] * ("--accept-loss" in said))
        return w.cli("reopen", "--accept-loss")[0]

    with run.fault(KIND, late=w.nodes, no_deposits=True):
        with run.stop(KIND, "freeze", survivors):
            before = counts()
            until(lambda: all(new > old for new, old in zip(counts(), before, strict=True)), 60, 0.01)
            with run.stop(KIND, "wipe", [name for name in w.stores if name not in survivors]):
                pass
        run.probe("a shard is reopened", until(is_reopened, 90, 1), w.status())
        until(w.is_healthy, 15, 1)
        run.resume_payouts("a shard is reopened")
        together(lambda wallet: wallet("renew"), run.wallets.values())
    if run.lull(KIND):
        run.rotate("--now")
        run.lull("rotation")
        time.sleep(5)
