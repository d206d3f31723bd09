"""What a ticket with a home may do that no other may, and doctored records that go just beyond it."""

from lib.promises_reach import links_of, nodes_of
from lib.promises_world import b64, spend_of, ticket_of, unb64, with_refund

# Seconds: how old a second claim may be (H4), when a gateway heeds a closing (H7), and how late the recorder
# may notice one.
PROMPT, HEEDED, NOTICED = 1, 5, 1
COPIED = {"twin", "racer"}


class HomeRules:
    def __init__(self, check):
        self.check, self.r = check, check.r
        self.closed_at = {}
        for it in self.r["closings"]:
            self.closed_at.setdefault(it["home"], it["at"])

    def is_closed(self, home, at):
        return self.closed_at.get(home, 2e9) < at

    def may_be_unheeded(self, home, at):
        """A gateway counts its 5 s from when it hears of the closing, which a fault can put off or repeat."""
        ends = [fault["end"] for fault in self.check.faults if fault["start"] < at]
        return at < max(self.closed_at[home], *ends, -1e9) + HEEDED + NOTICED

    def may_be_barred(self, tries, at, by_any_spend=False):
        """H6: its home has closed, or a built-in call won that and a fault kept it from the spread shard."""
        check, first = self.check, min(it["sent"] for it in tries)
        # A fault can hold up the list that shows a closing.
        listed = max([at, *(fault["over"] for fault in check.during(at, at))]) + NOTICED
        # Nothing else makes a built-in call with a ticket that `sign` has used, until the last replay is over.
        is_contested = (
            by_any_spend
            or check.is_aging
            or tries[0]["wallet"] in COPIED
            or any("rotation" in fault["kind"] for fault in check.during(first, at))
        )
        return self.is_closed(spend_of(tries[0]["spend"]).home, listed) or (
            is_contested and any(self.is_in_the_way(fault) for fault in check.during(first, at))
        )

    def is_in_the_way(self, fault, gateway=None):
        """Whether it can keep a claim of that gateway, or of any, from a majority."""

        def matters(node):
            return node == gateway if gateway and node.startswith("gateway") else True

        nodes, links = set() if fault["kind"] == "clock" else nodes_of(fault), links_of(fault)
        return self.check.may_cost(fault) and (
            any(node.startswith(("store", "gateway")) and matters(node) for node in nodes)
            or any(all(map(matters, link)) and any(it.startswith("store") for it in link) for link in links)
            or fault["kind"] == "steps: closed home"
        )

    def may_be_hidden(self, run):
        """Whether a fault can have stopped the second claim of that run."""
        faults = self.check.during(run["at"], run["at"] + self.flight())
        return any(self.is_in_the_way(fault, run["gateway"]) for fault in faults)

    def flight(self):
        return PROMPT + self.r["options"].get("distance", 0) / 1000

    def may_seem_unspent(self, asked, run, tries):
        """H8: its second claim was stopped, and even then it is never called `not_spent`. If that claim still
        lacks once the faults are over, the call must never be charged."""
        tickets = [it for it in tries if it["ticket"]]
        if asked["code"] == "not_spent" or any(it["ended"] < asked["sent"] for it in tickets):
            return False
        faults = self.check.during(run["at"], run["at"] + self.flight())
        return self.may_be_hidden(run) and (
            any(asked["sent"] < fault["over"] for fault in faults)
            or not any(is_charge(it["ticket"], tries) for it in tickets[:1])
        )

    def may_be_overtaken(self, run, tries):
        """H6: a built-in call takes a ticket that has run only if the spread shard has nothing. While the home
        is open, the spend's own replay would have been refunded first."""
        settled = min(it["ended"] for it in tries if it["ticket"])
        return self.may_be_hidden(run) and self.may_be_barred(tries, settled)

    def closings(self):
        """Each excuses refusals, so each needs a cause: a fault, or a newer home in its region."""
        for it in {it["home"]: it for it in reversed(self.r["closings"])}.values():
            faults = self.check.during(it["at"] - NOTICED, it["at"])
            self.check.require(
                "a home closes only for a cause",
                any(map(self.is_in_the_way, faults)) or self.check.is_aging and it["has_heir"],
                f"home {it['home']}, {self.check.named(it['at'] - NOTICED, it['at'])}",
            )


def is_charge(text, tries):
    ticket = ticket_of(text)
    spends = {spend_of(it["spend"]) for it in tries}
    return any(
        (it.salt, it.state) == (ticket.salt, ticket.state) and it.reserve > ticket.refund for it in spends
    )


def plants(r, base):
    """Each tells a new story of one ticket, in a home of its own and long before the first true fault."""
    homed = [it for it in r["spends"] if it["whole"] and it["ticket"] and spend_of(it["spend"]).home]
    if not homed:
        return
    raw = bytearray(unb64(homed[-1]["spend"].split()[1]))
    raw[51:58] = b"\xff" * 7
    served = homed[-1] | dict(spend="Quietmeter " + b64(raw), wallet="signer", sent=-100.1, ended=-50)
    spend, ran = spend_of(served["spend"]), base.runs[served["tag"]][0]
    anothers = next(
        with_refund(it["ticket"], 0)
        for it in reversed(r["spends"])
        if it["ticket"] and ticket_of(it["ticket"]).salt != spend.salt
    )
    gateway = ran["gateway"]

    def reply(kind, at, status, code, ticket=None):
        retry = code == "shard_unavailable"
        said = dict(status=status, code=code, retryable=retry, headers={"retry-after": "1"} if retry else {})
        return served | said | dict(kind=kind, sent=at, ended=at + 0.1, ticket=ticket, whole=False)

    def fault(**what):
        times = dict(start=-101, held=None, lifted=None, end=-99)
        return dict(kind="planted", grace=None, late=set(), edges=set(), down=set(), **times) | what

    def story(*tries, runs=True, amid=(), closed_at=None):
        others = [it for it in r["spends"] if spend_of(it["spend"]).nullifier != spend.nullifier]
        closing = [dict(home=spend.home, at=closed_at, has_heir=False)] * (closed_at is not None)
        return dict(
            spends=[*others, *tries],
            runs=[it for it in r["runs"] if it is not ran] + [ran | dict(at=-100, ended=-99.9)] * runs,
            faults=[*r["faults"], *amid],
            lulls=[*r["lulls"], dict(after="planted", at=-99, ended=-90, healthy=1, paid={})],
            closings=r["closings"] + closing,
        )

    def race(status, code):
        return [reply("race", -100, status, code)] * 3

    def not_spent(at):
        return reply("look-up", at, 404, "not_spent")

    killed, cancelled = fault(down={gateway}), reply("look-up", -60, 200, None, anothers)
    barred = reply("replay", -100, 409, "ticket_barred")
    elsewhere = [fault(down={"ledger-0", "gateway-9"}), fault(edges={("gateway-9", "store-0")})]
    for promise, stories in {
        "one racer wins": [story(*race(503, "shard_unavailable"), runs=False, closed_at=-70)],
        "a closed home bars every racer": [
            story(*race(503, "shard_unavailable"), runs=False, closed_at=-110),
            story(served | dict(kind="race"), *race(409, "ticket_barred"), closed_at=-110),
            story(*race(409, "in_progress"), runs=False, closed_at=-110),
        ],
        "a ticket is barred only for a cause": [
            story(barred, runs=False, closed_at=-70),
            *[story(barred, runs=False, amid=[killed])] * (not base.is_aging),
            story(reply("look-up", -100, 409, "ticket_barred"), runs=False, closed_at=-70),
        ],
        "an accepted spend is never called unspent": [
            story(not_spent(-99.95), served),
            story(not_spent(-99.5), served, amid=[killed]),
            story(not_spent(-95), served, amid=elsewhere),
            story(not_spent(-80), served, amid=[killed]),
            story(served, reply("replay", -40, 409, "ticket_barred"), closed_at=-48),
        ],
        "a ticket charges what was metered": [
            story(served | dict(ticket=None), cancelled, amid=elsewhere, closed_at=-95),
            *[story(served | dict(ticket=None), cancelled, amid=[killed])] * (not base.is_aging),
        ],
        "a home closes only for a cause": [story(served, closed_at=-40)],
    }.items():
        yield from ((promise, it) for it in stories)
