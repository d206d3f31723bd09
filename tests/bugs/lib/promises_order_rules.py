"""Holds each order against the backend's work and its wallet's charges, and plants a breach of each rule."""

from lib.promises_goods import PIECE, RESULT
from lib.promises_losses import kills, overlapping, require_delivery
from lib.promises_orders import SOCKETS
from lib.promises_world import BASE_FEE, UNRUN, grouped, tag_in

DELIVERED = {
    "job": "a job that is charged arrives",
    "feed": "a stream at one price that is charged arrives",
    "render": "each unit that is charged arrives",
    "batch": "each call of a batch that is charged is answered",
    "tool": "a tool that is charged gives its result",
    "older_tool": "a tool of MCP's older transport that is charged gives its result",
    "subscription": "each notification and call of a socket that is charged arrives",
    "realtime": "each Realtime response that is charged arrives",
}
IN_ORDER = "messages arrive unaltered, once and in order"
NOT_WHOLE = "an order that is cut short never looks whole"
RUNS_ONCE = "a job that is no model's runs once"
METERED = "an order is charged for no more than the backend did"
HAS_ORDER = "a charge is in the history of the wallet that ordered"
KEPT = "what arrives keeps its charge"
REPEAT = "the repeat of a lost job is not paid for"
RETRY = "an order that may be retried has not run"
SERVED = "no order is refused"
FUNDED = "no order of a funded wallet lacks funds"
SESSIONS = {*SOCKETS, "older_tool"}


def is_whole(order):
    return (len(order["pieces"]), len(order["results"])) == order["wanted"]


def tallies(orders):
    """The counts of whole orders that these go to. A run in which one stays 0 has proved too little."""
    return sorted({f"(whole orders: {order[field]})" for order in orders for field in ("kind", "wallet")})


def worth(kind, pieces, results):
    """Those of them that have a price."""
    return pieces * (kind in ("render", "subscription")), results * (kind != "render")


def is_within(these, those):
    return all(this <= that for this, that in zip(these, those, strict=True))


class OrderRules:
    def __init__(self, check):
        self.check, self.r, self.require = check, check.r, check.require
        self.works = grouped(self.r["works"], lambda work: work["tag"])
        entries = [it | dict(wallet=name) for name, history in self.r["histories"].items() for it in history]
        self.charges = grouped(entries, lambda entry: tag_in(entry.get("path", "")))
        self.charges.pop(None, None)

    def orders(self):
        payers = {order["tag"]: order["wallet"] for order in self.r["orders"]}
        for tag, entries in self.charges.items():
            is_open = tag not in payers and bool(self.r["hanging"])
            self.require(HAS_ORDER, is_open or {it["wallet"] for it in entries} == {payers.get(tag)}, entries)
        for order in self.r["orders"]:
            self.check.count.update(tallies([order]) * is_whole(order))
            for rule in self.messages, self.runs, self.bill, self.service:
                rule(order, lambda: self.story(order))

    def story(self, order):
        faults = overlapping(self.check, order["sent"], order["ended"])
        return (
            f"[{order['kind']}] {order['wallet']} {order['tag']} {order['sent']:.1f}-{order['ended']:.1f} s"
            f" got {len(order['pieces'])} pieces and results {order['results']},"
            f" for {[it['amount'] for it in self.charges[order['tag']]]}"
            f" at {sorted({it['gateway'] for it in self.works[order['tag']]})}."
            f" {[(it['status'], it['note'][:200] or it['problem']) for it in order['replies'][-2:]]}"
            f" {order['closed']} {order['problem']},"
            f" amid {[(it['kind'], *sorted(it['down'])[:3], round(it['start'], 1)) for it in faults]}"
        )

    def messages(self, order, story):
        works, pieces, results = self.works[order["tag"]], order["pieces"], order["results"]
        all_pieces, all_results = order["wanted"]
        due = len(results) * all_pieces // all_results * (order["kind"] != "subscription")
        self.require(
            IN_ORDER,
            not order["strays"]
            and pieces == list(range(len(pieces)))
            and due <= len(pieces) <= sum(work["sent"] for work in works)
            and len(set(results)) == len(results)
            and set(results) <= {work["number"] for work in works if work["is_done"]},
            story,
        )
        self.require(NOT_WHOLE, is_whole(order) or not order["looks_whole"], story)

    def may_pay_again(self, order):
        """A program that uses the package and ends has hung up (docs/pay/javascript.md)."""
        faults = overlapping(self.check, order["sent"], order["ended"])
        return order["wallet"] == "package" and any(kills(fault, ["package"]) for fault in faults)

    def runs(self, order, story):
        works, replies = self.works[order["tag"]], order["replies"]
        if order["kind"] == "job" and self.may_pay_again(order):
            return
        self.require(RUNS_ONCE, len({work["number"] for work in works}) == len(works), story)
        if order["kind"] == "job" and len(replies) > 1:
            self.check.count["(repeats that were refused)"] += replies[-1]["code"] == "answer_lost"
            self.require(REPEAT, sum(it["amount"] > RESULT for it in self.charges[order["tag"]]) <= 1, story)
        elif order["kind"] not in SESSIONS and replies[-1]["headers"].get("x-should-retry") == "true":
            # A relay can deliver a refused spend late.
            self.require(RETRY, all(work["at"] > order["ended"] for work in works), story)

    def bill(self, order, story):
        kind, works = order["kind"], self.works[order["tag"]]
        prices = [
            it["amount"] - BASE_FEE for it in self.charges[order["tag"]] if it["amount"] not in (0, UNRUN)
        ]
        paid = sum(it % RESULT // PIECE for it in prices), sum(it // RESULT for it in prices)
        got = worth(kind, len(order["pieces"]), len(order["results"]))
        # A job at one price is charged once it has begun, if its caller leaves.
        done = worth(kind, sum(work["sent"] for work in works), len(works))
        self.require(METERED, is_within(paid, done) and not any(it % PIECE for it in prices), story)
        if any(paid):
            require_delivery(self.check, DELIVERED[kind], is_within(paid, got), order, works, story)
        if any(got):
            # A session's instalments may be at any gateway.
            own = works * (kind not in SESSIONS)
            # The call of a killed wallet runs on, and is free if its gateway then dies.
            ended = max([order["ended"], *(work["ended"] or 0 for work in own)])
            is_costly = self.check.is_costly(order["sent"], ended, own)
            self.check.count["(orders that were partly free)"] += not is_within(got, paid)
            self.require(KEPT, is_within(got, paid) or is_costly, story)

    def service(self, order, story):
        said = str([order["problem"], order["closed"], *(it["code"] for it in order["replies"])])
        self.require(FUNDED, "insufficient_funds" not in said, story)
        faults = self.check.during(order["sent"], order["ended"])
        # T5, and docs/sell/other-apis.md on the older transport.
        is_finished = order["kind"] in SESSIONS and any(
            fault.get("how") == "drain" and gateway in fault["down"]
            for fault in faults
            for _, gateway in self.check.sessions[order["tag"]]
        )
        is_served = is_whole(order) and all(it["status"] < 300 for it in order["replies"])
        if not is_finished and not self.check.may_be_refused(order, is_served):
            self.require(SERVED, is_served, story)


def plants(r, base):
    """Each moves an order that was whole and paid for to before the first fault, and spoils it."""
    rules = base.orders

    def paid_for(kind):
        for order in r["orders"]:
            is_paid = any(it["amount"] > BASE_FEE for it in rules.charges[order["tag"]])
            if order["kind"] == kind and is_whole(order) and is_paid:
                return order
        return None

    def spoilt(order, **new):
        return {
            "orders": [it | dict(sent=-100, ended=-99) | new if it is order else it for it in r["orders"]]
        }

    def charged(order, wallet, amount):
        entry = dict(kind="call", path=f"/{order['tag']}", amount=amount)
        return {"histories": r["histories"] | {wallet: [*r["histories"][wallet], entry]}}

    def amid(*stops):
        times = dict(start=-99.5, held=-99.4, lifted=-98, end=-98, grace=None, late=set(), edges=set())
        return {"faults": r["faults"] + [times | dict(kind=how, how=how, down={it}) for how, it in stops]}

    for kind, promise in DELIVERED.items():
        if order := paid_for(kind):
            lost, gateway = spoilt(order, pieces=[], results=[]), rules.works[order["tag"]][0]["gateway"]
            yield promise, lost | amid(("drain", gateway), ("drain", order["wallet"]), ("kill", "relay-0"))
            # An answer that ended long before is parked.
            early = [it | dict(at=-120, ended=-110) if it["tag"] == order["tag"] else it for it in r["works"]]
            yield promise, lost | {"works": early} | amid(("kill", gateway), ("kill", "relay-0"))
    if order := paid_for("feed"):
        yield IN_ORDER, spoilt(order, pieces=order["pieces"][1:])
        yield IN_ORDER, spoilt(order, pieces=order["pieces"][:-1])
        yield IN_ORDER, spoilt(order, results=[0, 0])
        yield NOT_WHOLE, spoilt(order, results=[])
        yield SERVED, spoilt(order, results=[])
        stranger = next(name for name in r["users"] if name != order["wallet"])
        elsewhere = amid(
            ("kill", stranger), ("kill", r["stores"][0]), *[("kill", "ledger-0")] * (not base.is_aging)
        )
        yield SERVED, spoilt(order, results=[]) | elsewhere
        yield SERVED, spoilt(order, results=[], wallet="device") | amid(("kill", "relay-0"))
        # Its lull is still to come, but the gateway has long been back.
        yield SERVED, spoilt(order, results=[], sent=-90, ended=-89) | amid(("kill", "gateway-0"))
        yield FUNDED, spoilt(order, problem="insufficient_funds")
    if order := paid_for("job"):
        reply = order["replies"][-1]
        yield RUNS_ONCE, spoilt(order) | {"works": r["works"] + rules.works[order["tag"]]}
        yield METERED, charged(order, order["wallet"], BASE_FEE + 1)
        yield METERED, charged(order, order["wallet"], BASE_FEE + 9 * RESULT)
        yield HAS_ORDER, charged(order, "sleeper", BASE_FEE)
        rest = [it for it in r["histories"][order["wallet"]] if order["tag"] not in it.get("path", "")]
        early = [it | dict(at=-100, ended=-99) if it["tag"] == order["tag"] else it for it in r["works"]]
        free = spoilt(order) | {"works": early, "histories": r["histories"] | {order["wallet"]: rest}}
        own = {it["gateway"] for it in rules.works[order["tag"]]}
        other = next(name for name in r["regions"] if name.startswith("gateway") and name not in own)
        yield KEPT, free
        yield KEPT, free | spoilt(order, sent=-90, ended=-89) | amid(*(("kill", it) for it in own))
        yield KEPT, free | amid(("kill", other), ("kill", r["stores"][0]), ("kill", "ledger-0"))
        yield KEPT, free | {"faults": r["faults"] + [amid(("kill", other))["faults"][-1] | dict(down=set())]}
        yield REPEAT, spoilt(order, replies=[reply] * 2) | charged(order, order["wallet"], BASE_FEE + RESULT)
        refusal = reply | dict(headers={"x-should-retry": "true"})
        yield RETRY, spoilt(order, replies=[refusal]) | {"works": early}
