"""The rules of streams' bytes, of turns and of paying in, and a planted breach of each."""

import collections
import statistics

from lib.promises_goods import SCARCE, SLOTS
from lib.promises_world import grouped

BYTES = "a stream's events arrive byte for byte"
TURNS = "a light caller finds a short queue"
BUSY = "turns keep a model busy"
FUNDS = "a payment or gift funds one wallet once"
PAYS = "a top-up pays once, and nothing else pays"


def streams(check):
    for it in check.r["calls"] + check.r["spends"]:
        if events := it.get("events"):
            sent = [run.get("events", []) for run in check.runs[it["tag"]]]
            is_same = any(events == (whole if it["whole"] else whole[: len(events)]) for whole in sent)
            check.require(BYTES, is_same, lambda: f"{it['wallet']} {it['tag']}: {events} of {sent}")


def turns(check):
    """Both go by what the model had before it when a call came, and not by the clock."""
    calls = [it for it in check.r["calls"] if it["request"]["model"] == SCARCE]
    calm = [it for it in calls if it["whole"] and not check.is_touched(it)]
    found = {
        wallet: [check.runs[it["tag"]][-1]["found"] for it in own]
        for wallet, own in grouped(calm, lambda it: it["wallet"]).items()
    }
    if len(found) == 2 and min(map(len, found.values())) >= 8:
        light, hog = sorted(found.values(), key=len)
        check.require(TURNS, statistics.median(light) <= 3 * SLOTS, light)
        check.require(BUSY, statistics.median(hog) >= SLOTS - 1, hog)


def purchases(check, leaves):
    """Each has an amount of its own. Adds them to their wallets' deposits."""
    r, funded = check.r, collections.Counter(amount for _, amount in leaves)
    for it in r["purchases"]:
        gainers = [
            name
            for name, history in r["histories"].items()
            for entry in history
            if (entry["kind"], entry["amount"]) == ("deposit", it["amount"])
        ]
        check.count[f"(purchases by {it['kind']})"] += 1
        check.require(
            FUNDS,
            funded[it["amount"]] == len(gainers) == 1 and it["told"] == gainers,
            f"{funded[it['amount']]} deposits, listed by {gainers}: {it}",
        )
        for name in gainers:
            check.deposited[name] += it["amount"]
    if due := sorted(it["amount"] for it in r["purchases"] if it["kind"] == "payment"):
        check.require(PAYS, sorted(r["transfers"]) == due, f"{sorted(r['transfers'])} for {due}")


def plants(r, base):
    def with_queues(length):
        return {"runs": [run | dict(found=length) for run in r["runs"]]}

    for field in "calls", "spends":
        if stream := next((it for it in r[field] if it.get("events") and it["whole"]), None):
            for events in stream["events"][:-1], [0, *stream["events"][1:]]:
                yield BYTES, {field: [it | dict(events=events) if it is stream else it for it in r[field]]}
    if base.count[TURNS]:
        yield TURNS, with_queues(3 * SLOTS + 1)
        yield BUSY, with_queues(0)
    if r["purchases"]:
        first = r["purchases"][0]
        yield FUNDS, {"tiles": r["tiles"] + bytes(32) + first["amount"].to_bytes(8, "little")}
        yield FUNDS, {"purchases": [first | dict(told=first["told"] * 2)]}
        yield FUNDS, {"purchases": [first | dict(amount=1)]}
        yield PAYS, {"transfers": r["transfers"] + [first["amount"]]}
        yield PAYS, {"transfers": r["transfers"][1:]}
