#!/usr/bin/env python3
"""What billing waits for, by the round trip between three regions, and while store nodes are down.

Run it as root, where target/release has the build to measure, with tests/bugs in PYTHONPATH.
"""

import statistics
import time

from lib.core_distance import far_apart
from lib.core_steps import scratch
from lib.promises_world import DOLLAR, Wallet, World, until

root = scratch()
far_apart(root, {})
w = World(root / "world", gateways=1, relays=0, root_interval="100ms")
wallet = Wallet(w, "w", "--direct").init().fund(8)
vouchers = [wallet("withdraw", "0.01", "--payee", f"r-{n}")[1] for n in range(14)]


def timed(path: str, body: object, patience: float = 10) -> float | None:
    """Milliseconds at the leader, or None if it fails."""
    leader = w.leader()
    time.sleep(0.8)
    began = time.monotonic()
    reply = w.billing(leader, path, body, patience=patience)[1]
    return 1000 * (time.monotonic() - began) if reply else None


def order() -> object:
    return {"deposits": [{"code": wallet("deposit-code")[1], "nano_dollars": DOLLAR}]}


def report(what: str, times: list[float | None]) -> None:
    good = sorted(it for it in times if it is not None)
    print(f"{what}: median {statistics.median(good):.0f} ms, {good[0]:.0f} to {good[-1]:.0f}, of {len(good)}")


for trip in (1, 100):
    w.net.spread(dict.fromkeys([(0, 1), (0, 2), (1, 2)], trip))
    report(f"{trip} ms apart, a deposit", [timed("/v1/deposits", order()) for _ in range(7)])
    redeemed = [timed("/v1/vouchers/redeem", {"voucher": vouchers.pop()}) for _ in range(7)]
    report(f"{trip} ms apart, a redemption", redeemed)

body = order()
for name in w.ledgers:
    w.kill(name)
began = time.monotonic()
for name in w.ledgers:
    w.start(name)
until(lambda: w.billing(w.ledgers[0], "/v1/deposits", body, patience=10)[1], 60, 0.1)
print(f"first deposit after a restart of the ledger: {time.monotonic() - began:.1f} s")
for count, (name, body) in enumerate([(it, order()) for it in w.stores[:2]], 1):
    w.kill(name)
    print(f"a deposit with {count} store nodes down:", timed("/v1/deposits", body))
began = time.monotonic()
w.start(w.stores[1])
until(lambda: w.billing(w.ledgers[0], "/v1/deposits", body, patience=10)[1], 60, 0.1)
print(f"its repeat after one has started again: {time.monotonic() - began:.1f} s")
