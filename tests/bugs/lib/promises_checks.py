"""Holds a record against the promises."""

import bisect
import collections
import functools
import itertools
import re
import socket

from lib import promises_account_rules as account_rules
from lib import promises_guard_rules as guard_rules
from lib import promises_part_rules as part_rules
from lib import promises_silence_rules as silence_rules
from lib.promises_goods import SCARCE
from lib.promises_home_rules import COPIED, HomeRules
from lib.promises_losses import require_delivery
from lib.promises_order_rules import OrderRules
from lib.promises_reach import SETTLED, Reach
from lib.promises_signature import is_signed
from lib.promises_world import (
    AGENT,
    BASE_FEE,
    DOLLAR,
    FORWARDED,
    TOKEN,
    UNRUN,
    b64,
    grouped,
    spend_of,
    tag_in,
    ticket_of,
    words,
)

ALWAYS, CAP = -1e9, 2 * DOLLAR
# A wallet pays again for a call that is charged as unrun, with so many spends at most.
SPENDS_PER_CALL = 4
# With notes a built-in call also pays for each note that it sends, and for each 62 bytes of a page.
LANE_FEE = BASE_FEE // 4
NOTE_FEES = {BASE_FEE + LANE_FEE * lanes for lanes in (0, 1, 2, 4, 8, 16, 32, 64)}
PAGE_FEES = {fee + BASE_FEE * -(-(512 << size) // 62) for fee in NOTE_FEES for size in range(8)}
RETRYABLE = {"shard_unavailable", "root_unknown", "overloaded", "in_progress", "rate_limited"}
UNSPENT = {"not_spent", "stale_root", "generation_ended", "payment_required"}


def commitment(code):
    letters = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
    return (int("".join(f"{letters.index(c):05b}" for c in code[3:-6]), 2) >> 2).to_bytes(41, "big")[5:37]


def price(run):
    return BASE_FEE if run["fail"] == "500" else BASE_FEE + run["number"] + TOKEN * run["tokens"]


def is_on_the_way(fault):
    """Whether it touches only relays, or the connections between wallets and gateways."""
    kind, down = fault["kind"], fault["down"]
    if down:
        return all(name.startswith("relay") for name in down)
    return bool(re.search(r"^relay|(from|to) relays|to wallets|silent: (wallets|relays)", kind))


def has_caught_up(copy, true):
    """The true wallet has gathered its purses, so a copy has nothing to count as being elsewhere."""
    return all(copy.get(part) == true.get(part) for part in ("balance", "pending", "elsewhere"))


class Check:
    def __init__(self, record):
        self.r, self.breaches, self.count = record, [], collections.Counter()
        self.figures = collections.defaultdict(list)
        self.faults = [f | dict(end=f["end"] or 1e9) for f in record["faults"]]
        for fault in self.faults:  # its effects may last until the next lull is over
            fault["over"] = min(
                [lull.get("ended", 1e9) for lull in record["lulls"] if lull["at"] >= fault["end"] - 0.01]
                or [fault["end"] + 10]
            )
            fault["over"] = fault["end"] if fault["kind"] == "snapshots" else fault["over"]
        self.runs, self.numbered = (
            grouped(record["runs"], lambda run: run["tag"]),
            {run["number"]: run for run in record["runs"]},
        )
        self.has_notes = record.get("has_notes", False)
        self.homes, self.orders, self.reach = HomeRules(self), OrderRules(self), Reach(self)
        self.sessions = grouped(record["sessions"], lambda session: session[0])
        self.is_aging = record["options"]["epoch"] != "1d"
        self.times, self.epochs = (
            [seen["at"] for seen in record["seen"]],
            list(itertools.accumulate((seen["epoch"] for seen in record["seen"]), max)),
        )
        self.epochs[-1] = max(
            self.epochs[-1], record["status"].get("epoch") or 0
        )  # heads are not followed during the last replays
        for part in (
            self.signed_spends,
            self.homes.closings,
            lambda: silence_rules.lost_regions(self),
            lambda: silence_rules.early_closings(self),
            self.majorities,
            self.bills,
            self.answers,
            self.availability,
            self.orders.orders,
            lambda: account_rules.allowances(self),
            lambda: part_rules.streams(self),
            lambda: part_rules.turns(self),
            self.deposits,
            self.vouchers,
            self.books,
            self.stored,
            lambda: guard_rules.caps(self),
            lambda: guard_rules.voids(self),
            lambda: guard_rules.traces(self),
            self.later,
        ):
            part()

    def require(self, promise, holds, detail=None):
        self.count[promise] += 1
        if not holds:
            self.breaches.append((promise, detail() if callable(detail) else detail))

    def during(self, began, ended):
        return [fault for fault in self.faults if fault["start"] < ended and began < fault["over"]]

    def named(self, began, ended):
        return f"{began:.1f}-{ended:.1f} s, amid {sorted({fault['kind'] for fault in self.during(began, ended)})[:5]}"

    def is_costly(self, began, ended, runs=()):
        """Whether a fault may have cost those runs their charge. With none, any gateway may hold it."""
        began = max(began, min((run["at"] for run in runs), default=began))
        faults = filter(self.may_cost, self.during(began, ended + SETTLED))
        return self.reach.may_make_free(faults, began, ended, runs)

    @staticmethod
    def may_cost(fault):
        return fault["grace"] != ALWAYS and not fault["kind"].startswith(("relay", "wallet", "rotation"))

    def is_touched(self, call, after=0):
        """By any fault, even one that must not fail it."""
        call = call | dict(ended=call["ended"] + after)
        return self.reach.what_touched(self.during(call["sent"], call["ended"]), call)

    def may_be_refused(self, it, is_served, runs=()):
        """A holder's wait for its owner after a rotation is a known issue."""
        faults = self.during(it["sent"], it["ended"])
        if it["wallet"].startswith(("poor", "capped", "guest")) or it.get("is_killed"):
            return True
        fresh = [
            f
            for f in faults
            if f["grace"] is None
            or it["sent"] < (f["held"] or f["start"]) + f["grace"]
            or (it["wallet"] in f["down"] and f["how"] != "freeze")
        ]
        cause = self.reach.what_touched(fresh, it, runs)
        if it["wallet"] == "holder" and any("rotation" in f["kind"] for f in faults):
            cause = "its owner's crossing"
        self.count[f"(refused, for a fault of {cause})"] += bool(cause) and not is_served
        self.count["(calls amid faults that did not excuse them)"] += bool(faults) and not cause
        return cause

    def is_kept(self, spend, at):
        """Whether the spend's record is still within the lifetime."""
        return (
            not self.is_aging
            or self.epochs[bisect.bisect(self.times, at + 10) - 1] + 4
            < spend.epoch + self.r["options"]["lifetime"]
        )

    def signed_spends(self):
        r, require = self.r, self.require
        honest = [it for it in r["spends"] if it["kind"] != "forged"]
        for it in (it for it in r["spends"] if it["kind"] == "forged"):
            require(
                "only true proofs run",
                it["status"] != 200 and not it["ticket"] or it["code"] == "already_spent",
                it,
            )
        known = {it["tag"] for it in honest + r["calls"]}
        for run in r["runs"]:
            require("only true proofs run", run["tag"] in known or bool(r["hanging"]), run)
        self.ticket_charges = collections.Counter()
        for nullifier, tries in grouped(honest, lambda it: spend_of(it["spend"]).nullifier).items():
            name, tags = nullifier.hex()[:12], {it["tag"] for it in tries} - {None}
            runs, tickets = (
                [run for tag in tags for run in self.runs[tag]],
                [it for it in tries if it["ticket"]],
            )
            require(
                "a spend runs once",
                len(runs) <= 1
                and sum(it["status"] == 200 and it["kind"] != "look-up" for it in tries) <= len(runs),
                f"{name} ran {len(runs)} times",
            )
            self.count["(tickets raced with two proofs)"] += (
                len({it["tag"] for it in tries if it["kind"] == "race"}) > 1
            )
            racers, home = [it for it in tries if it["kind"] == "race"], spend_of(tries[0]["spend"]).home
            final = {"already_spent", "backend_failed", *["ticket_barred"] * bool(home)}
            home and self.count_race(racers, runs)
            if (
                len(racers) > 2
                and not self.may_spoil(racers, home)
                and not any(it["code"] in UNSPENT for it in racers)
            ):
                self.race(name, racers, runs, tickets)
            for it in tries:
                if home and it["code"] == "ticket_barred":
                    require(
                        "a ticket is barred only for a cause",
                        self.homes.may_be_barred(tries, it["ended"], by_any_spend=it["kind"] == "look-up"),
                        lambda: f"{name} {it['kind']} of home {home} {self.named(it['sent'], it['ended'])}",
                    )
                if it["status"] >= 400:
                    require(
                        "refusals say whether to retry",
                        (it["code"] in RETRYABLE) == it["retryable"] == ("retry-after" in it["headers"])
                        and it["code"] in RETRYABLE | UNSPENT | final,
                        lambda: f"{name} {it['kind']}: {it['status']} {it['note']}",
                    )
                if it["code"] == "shard_unavailable" and not any(
                    it["gateway"] in f["down"] for f in self.during(it["sent"], it["ended"])
                ):
                    require(
                        "refuses in 3 s",
                        it["ended"] - it["sent"] < 4.5,
                        lambda: f"{name} {it['kind']} {self.named(it['sent'], it['ended'])}",
                    )
                if (
                    runs
                    and it["sent"] > runs[0]["at"]
                    and it["status"]
                    and self.is_kept(spend_of(it["spend"]), it["sent"])
                ):
                    is_own = spend_of(it["spend"]).epoch >= max(spend_of(x["spend"]).epoch for x in tries)
                    require(
                        "an accepted spend is never called unspent",
                        it["code"] not in UNSPENT | {"ticket_barred"}
                        or not is_own
                        or home
                        and self.homes.may_seem_unspent(it, runs[0], tries),
                        lambda: (
                            f"{name} {it['kind']} got {it['code']} at {it['gateway']} {self.named(it['sent'], it['ended'])}; it ran at {runs[0]['at']:.1f}"
                        ),
                    )
                if runs and it["code"] == "in_progress":
                    for fault in self.faults:
                        if (
                            fault.get("how") == "kill"
                            and runs[0]["gateway"] in fault["down"]
                            and runs[0]["at"] < fault["start"] < it["sent"]
                            and len(self.during(fault["start"], it["sent"])) == 1
                            and len(fault["down"]) == 1
                        ):
                            require(
                                "an orphan is refunded in 10 s",
                                it["sent"] - fault["start"] < 10,
                                f"{name} was in progress {it['sent'] - fault['start']:.1f} s after the kill",
                            )
            if runs and self.is_kept(spend_of(tries[0]["spend"]), tries[-1]["sent"]):
                require("a refund is obtainable", any(it["kind"] == "look-up" for it in tickets), name)
            elif runs:
                self.count["(spends replayed after their lifetime)"] += 1
                self.count["(of which pruned)"] += tries[-1]["code"] == "too_old"
            if not tickets:
                continue
            self.count["(ticket copies compared)"] += len(tickets)
            require("a spend has one refund ticket", len({it["ticket"] for it in tickets}) == 1, name)
            ticket = ticket_of(tickets[0]["ticket"])
            key = r["keys"][sum(epoch <= spend_of(tickets[0]["spend"]).floor for epoch in r["switches"])]
            require(
                "a ticket is signed",
                all(is_signed(text, key) for text in {it["ticket"] for it in tickets}),
                name,
            )
            own = [
                it for it in tries if it["tag"] and spend_of(it["spend"])[4:6] == (ticket.salt, ticket.state)
            ]
            if not own:  # the wallet took the spend back
                require(
                    "a ticket charges what was metered",
                    not runs or ticket.refund or home and self.homes.may_be_overtaken(runs[0], tries),
                    f"{name} ran, and was settled for another spend",
                )
                continue
            charge = spend_of(own[0]["spend"]).reserve - ticket.refund
            self.ticket_charges[own[0]["wallet"]] += charge
            if charge == UNRUN:
                require("a spend that is charged as unrun did not run", not runs, f"{name} ran as {runs}")
                continue
            require(
                "a ticket charges what was metered",
                charge in (0, BASE_FEE, *map(price, runs))
                or runs
                and BASE_FEE < charge < price(runs[0])
                and self.is_costly(runs[0]["at"], runs[0]["ended"] or 1e9, runs),
                f"{name} was charged {charge} for {runs}",
            )
            for it in (it for it in own if it["whole"]):
                require(
                    "a whole answer keeps its charge",
                    charge == price(runs[0]) or charge == 0 and self.is_costly(it["sent"], it["ended"], runs),
                    lambda: f"{name} was charged {charge} {self.named(it['sent'], it['ended'])}",
                )
        for age, gateway, verdict in r["roots"]:
            require(
                "the last 64 roots",
                verdict == (200 if age < 64 else "stale_root"),
                f"age {age} got {verdict} at {gateway}",
            )
        seen_at = grouped(r["seen"], lambda seen: seen["node"])
        for it in (it for it in honest if it["code"] == "stale_root"):
            # If it did not say which heads it held, it shows at least those once it has had time to recover.
            due = 3 + max([it["ended"], *(fault["over"] for fault in self.during(it["sent"], it["ended"]))])
            held = [("", height, epoch) for height, _, _, epoch, _ in it.get("held", [])]
            shown = (
                (", by a later head", seen["height"], seen["epoch"])
                for seen in seen_at[it["gateway"]]
                if seen["sent"] > due
            )
            how, height, epoch = next(itertools.chain(held, shown), (None, 0, 0))
            if how is None:
                self.count["(stale roots that no head judged)"] += 1
                continue
            spend = spend_of(it["spend"])
            require(
                f"no fresh root is called stale{how}",
                spend.height is not None and height - spend.height >= 64 or epoch - spend.epoch >= 2,
                f"{spend[:3]} was stale at {it['gateway']}, at height {height} of epoch {epoch}",
            )

    def may_spoil(self, racers, home):
        """A home may close, and be listed as closed, at any time until the cluster has healed."""
        race = racers[0] | dict(sent=racers[0]["sent"] - 1, ended=max(it["ended"] for it in racers))
        return self.during(race["sent"], race["ended"]) if home else self.is_touched(race)

    def race(self, name, racers, runs, tickets):
        """One that no fault has touched."""
        home, sent = spend_of(racers[0]["spend"]).home, min(it["sent"] for it in racers)
        detail = f"{name} at {sent:.1f} s: {[(it['status'], it['code']) for it in racers]}"
        if not self.homes.is_closed(home, sent):
            # A copy's own split may have taken the ticket before the race. Every racer is then shown that.
            was_split = racers[0]["wallet"] in COPIED and all(it.get("was_split") for it in racers)
            has_winner = len(runs) == 1 or not runs and (self.is_aging and bool(tickets) or was_split)
            return self.require("one racer wins", has_winner, detail)
        # Its wallet may have taken it back, which gives it a refund ticket.
        codes = {"ticket_barred"} | ({"already_spent", "in_progress"} if tickets else set())
        codes |= {"shard_unavailable"} if self.homes.may_be_unheeded(home, sent) else set()
        self.require(
            "a closed home bars every racer", not runs and all(it["code"] in codes for it in racers), detail
        )

    def count_race(self, racers, runs):
        """Of a ticket with a home. These show that a run has tried what it was meant to."""
        self.count["(tickets with homes that ran)"] += bool(runs)
        close = [(a, b) for a, b in itertools.permutations(racers, 2) if abs(a["sent"] - b["sent"]) < 0.001]
        self.count["(tickets with homes raced within 1 ms)"] += bool(close)
        self.count["(tickets with homes raced within 1 ms, across a cut)"] += any(
            (a["gateway"], b["gateway"]) in f["edges"] and f["held"] < a["sent"] < f["lifted"]
            for a, b in close
            for f in self.faults
        )

    def majorities(self):
        """Between a request's first leaving and its run, its gateway must have been able to ask, and hear from, a majority."""
        first = {}
        for it in self.r["spends"] + self.r["calls"]:
            first[it["tag"]] = min(first.get(it["tag"], 1e9), it["sent"])
        regions = {home["name"]: home["region"] for home in self.r["homes"]}
        region_of = {it["tag"]: regions.get(spend_of(it["spend"]).home) for it in self.r["spends"]}
        holding = [f for f in self.faults if f["held"] and (f["edges"] or f["down"])]
        for run in (run for run in self.r["runs"] if run["tag"] in first):
            firm, gateway = (
                [f for f in holding if f["held"] < first[run["tag"]] and run["at"] < (f["lifted"] or 1e9)],
                run["gateway"],
            )
            region = region_of.get(run["tag"])
            stores = [s for s in self.r["stores"] if not region or self.r["regions"][s] == region]
            lost = {
                s
                for s in stores
                for f in firm
                if s in f["down"] or (gateway, s) in f["edges"] or (s, gateway) in f["edges"]
            }
            self.count["(runs beside an unreachable store)"] += bool(lost)
            self.require(
                "no majority, no run",
                len(stores) - len(lost) > self.r["options"]["replicas"] // 2,
                f"{run} without {lost}",
            )
        self.count["(refusals for want of a majority)"] = sum(
            it["code"] == "shard_unavailable" for it in self.r["spends"]
        )

    def bills(self):
        """Each charge in a wallet's history names one run."""
        r, self.paid = self.r, collections.defaultdict(list)
        owner = {it["tag"]: it["wallet"] for it in r["calls"] + r["spends"]}
        for name, entries in r["histories"].items():
            fees_only, history = 0, [it for it in entries if not tag_in(it.get("path", ""))]
            for entry in history:
                amount = entry["amount"]
                if entry["kind"] == "fee":
                    self.require("a built-in call costs its fee", amount in self.fees(entry), entry)
                elif entry["kind"] == "call" and amount not in (0, UNRUN):
                    tokens, number = divmod(amount - BASE_FEE, TOKEN)
                    if number < 1000:  # a base fee, or an estimate with no count from the backend
                        fees_only += 1
                        self.count["(estimates without counts)"] += amount != BASE_FEE
                        continue
                    run = self.numbered.get(number)
                    self.require(
                        "a charge is one run's usage",
                        run
                        and owner.get(run["tag"], name) == name
                        and tokens <= run["sent"]
                        and (tokens == run["tokens"] or run["model"] == "live"),
                        f"{name}: {entry} for {run}",
                    )
                    run and self.paid[run["tag"]].append((run, amount))
            unbilled = {
                it["tag"] for it in r["calls"] + r["spends"] if it["wallet"] == name and it["tag"]
            } - {tag for tag in self.paid if self.paid[tag]}
            self.require(
                "a base fee has a call",
                fees_only <= len(unbilled),
                f"{name}: {fees_only} fees for {len(unbilled)} calls",
            )
            self.unrun_charges(name, history)
        for _tag, charges in list(self.paid.items()):
            self.require("a request is charged once", len(charges) <= 1, charges)

    def fees(self, entry):
        if not self.has_notes:
            return {0, BASE_FEE}
        may_file = entry.get("purpose") in ("page", "enter")
        return {0} | NOTE_FEES | (PAGE_FEES if may_file else set())

    def unrun_charges(self, name, history):
        """Such a charge names no run, and its call may run on the next spend. So the wallet's other
        spends must account for all of its runs."""
        unrun = sum(it["kind"] == "call" and it["amount"] == UNRUN for it in history)
        if not unrun:
            return
        sent = [it for it in self.r["calls"] + self.r["spends"] if it["wallet"] == name and it["tag"]]
        left = {it["tag"] for it in sent if not it["whole"] or self.is_touched(it)}
        self.require(
            "only a caller that left is charged as unrun",
            unrun <= SPENDS_PER_CALL * len(left),
            f"{name}: {unrun} such charges for {len(left)} calls",
        )
        # Its copy has a history of its own. Both only sign, so their tickets show the same.
        if name in COPIED:
            return
        runs = sum(len(self.runs[tag]) for tag in {it["tag"] for it in sent})
        # A run may also be refunded in full to the spend that was to take it back.
        spends = sum(it["kind"] == "call" or it["kind"] == "fee" and not it["amount"] for it in history)
        self.require(
            "a call that is charged as unrun did not run",
            runs <= spends - unrun,
            f"{name}: {runs} runs for {spends} spends, of which {unrun} were charged as unrun",
        )

    def answers(self):
        for it in self.r["calls"] + [it for it in self.r["spends"] if it["kind"] in ("race", "replay")]:
            runs, where = (
                self.runs[it["tag"]],
                lambda: (
                    f"{it['wallet']} {it['tag']} {it['status']} {it['code']} {self.named(it['sent'], it['ended'])}"
                ),
            )
            own = [run for run in runs if "".join(words(run, run["sent"])).startswith(it["text"])]
            if it["status"] == 200:
                self.require(
                    "the answer is the backend's",
                    own and (not it["whole"] or it["text"] == "".join(words(own[-1], own[-1]["tokens"]))),
                    where,
                )
                self.require(
                    "a cut answer never looks whole",
                    it["whole"] or it["erred"] or not it["clean"],
                    lambda: f"{where()} {it['note']!r}",
                )
            if "request" not in it:
                continue
            paid = self.paid.get(it["tag"], [])
            if it["status"] == 200 and it["text"] and own:
                self.require(
                    "a request is charged once",
                    all(run in own for run, _ in paid),
                    lambda: f"another run was charged: {where()}",
                )
            if it["whole"] and own:
                self.count["(whole answers that were free)"] += not paid
                self.require(
                    "an answered request never runs again",
                    all(run["at"] < it["ended"] for run in runs),
                    where,
                )
                self.require(
                    "a whole answer keeps its charge",
                    [amount for _, amount in paid] == [price(own[-1])]
                    or not paid
                    and self.is_costly(it["sent"], it["ended"], runs),
                    where,
                )
            if any(run["fail"] == "no" for run, _ in paid):
                tokens = sum(amount // TOKEN for _, amount in paid)
                require_delivery(
                    self,
                    "each token of a chat that is charged arrives",
                    tokens <= len(it["text"].split()),
                    it,
                    [run for run, _ in paid],
                    lambda: f"{where()} {paid} {it['problem'] or it['note']!r}",
                )
            if (
                any(amount and run["fail"] == "no" for run, amount in paid)
                and not (it["hung_up"] or it.get("is_killed"))
                and all(map(is_on_the_way, self.during(it["sent"], it["ended"])))
            ):
                self.require(
                    "a paid answer outlives its relay and its connections",
                    it["whole"] and len(paid) == 1,
                    lambda: f"{where()} {it['problem'] or it['note']!r}",
                )
            if it["hung_up"] and paid and not self.is_touched(it, after=SETTLED):
                self.require(
                    "a stopped call pays for its work",
                    paid[0][1] >= 0.8 * TOKEN * (paid[0][0]["sent"] - 3),
                    lambda: f"{where()} {paid}",
                )
            if "quietmeter-cost" in it["headers"] and it["status"] == 200:
                self.require(
                    "the app is told the cost",
                    int(it["headers"]["quietmeter-cost"]) == sum(amount for _, amount in paid),
                    lambda: f"{where()} {paid}",
                )
            if it["headers"].get("x-should-retry") == "true" and it["code"] != "backend_failed":
                self.require(
                    "a call that may be retried is free and over",
                    not paid and all(run["at"] < it["ended"] for run in runs),
                    where,
                )
            self.count["(requests that ran again)"] += len(runs) > 1
            self.require(
                "a request runs again only after a full refund",
                len(runs) <= 1 or self.is_costly(it["sent"], it["ended"], runs),
                where,
            )
            self.require(
                "no honest fault looks like a cheat",
                it["code"] != "provider_inconsistent" or it["headers"].get("x-should-retry") == "true",
                lambda: f"{where()} {it['note']}",
            )

    def availability(self):
        r, self.slowest = self.r, collections.defaultdict(float)
        for it in r["calls"]:
            _, tokens, pace, fail = it["request"]["messages"][0]["content"].split()
            faults = self.during(it["sent"], it["ended"])
            self.count[
                f"(apps got {it['status']} {it['code'] or ''}{'' if it['status'] != 200 or it['whole'] or it['hung_up'] or it['code'] else 'cut'})".replace(
                    " )", ")"
                )
            ] += 1
            if not it["wallet"].startswith(("poor", "guest")):
                self.require(
                    "a funded wallet is not told that it lacks funds",
                    it["code"] != "insufficient_funds",
                    lambda: f"{it['wallet']} {self.named(it['sent'], it['ended'])} {it['note']}",
                )
            is_served = (
                it["status"] == 500
                if fail == "500"
                else it["status"] == 200 and (it["whole"] or it["hung_up"] or fail == "break")
            )
            if self.may_be_refused(it, is_served, self.runs[it["tag"]]):
                continue
            kind, wait = faults[-1]["kind"] if faults else "no fault", it["ended"] - it["sent"]
            if it["request"]["model"] != SCARCE:
                self.slowest[kind] = max(self.slowest[kind], wait - int(tokens) * float(pace))
            self.require(
                "a new deposit pays at once" if it.get("is_fresh") else "no call is refused",
                is_served,
                lambda: (
                    f"[{kind}] {it['wallet']} {it['status']} {it['code']} retry={it['headers'].get('x-should-retry')} ran={len(self.runs[it['tag']])} "
                    f"{it['sent']:.1f}-{it['ended']:.1f} s (fault {faults and round(faults[-1]['start'], 1)}-{faults and round(faults[-1]['end'], 1)}) {it['problem'] or (it['note'] or '')[-200:]!r}"
                ),
            )
        for probe in r["probes"]:
            self.require(*probe)
        for lull in r["lulls"]:
            self.require("the cluster heals by itself", lull["healthy"] is not None, lull)
            self.require(
                "wallets pay again",
                not lull.get("unpaid") and max(lull["paid"].values(), default=0) < 60,
                lull,
            )
            self.require("calls end", not lull.get("hanging"), lull)
        self.require("calls end", not r["hanging"], r["hanging"])
        self.require("no process exits by itself", not r["deaths"], r["deaths"][:3])
        self.require("no process exits by itself", not r["trouble"], r["trouble"][:3])

    def deposits(self):
        r, seen_at = self.r, grouped(self.r["seen"], lambda seen: seen["node"])
        leaves = [
            (r["tiles"][i : i + 32], int.from_bytes(r["tiles"][i + 32 : i + 40], "little"))
            for i in range(0, len(r["tiles"]), 40)
        ]
        self.deposited, self.lags, self.waits = collections.Counter(), [], collections.defaultdict(float)
        last_seen = {node: {it["size"]: it["sent"] for it in sights} for node, sights in seen_at.items()}
        part_rules.purchases(self, leaves)
        for it in r["deposits"]:
            leaf, said = (
                (commitment(it["code"]), it["amount"]),
                collections.Counter(result["status"] for result in it["results"]),
            )
            self.deposited[it["wallet"]] += it["amount"] * (leaf in leaves)
            faults = self.during(it["offered"], it["answered"] or 1e9)
            if not any(f.get("no_deposits") or f["grace"] is None for f in faults):
                kind = faults[-1]["kind"] if faults else "no fault"
                self.waits[kind] = max(self.waits[kind], (it["answered"] or 1e9) - it["offered"])
                self.require(
                    "deposits go on beside one failed ledger node",
                    it["answered"] and it["answered"] - it["offered"] < 15 and not said["refused"],
                    lambda: f"{it['results']} {self.named(it['offered'], it['answered'] or 1e9)}",
                )
            if said["refused"] or not said:
                self.require("a deposit is where billing was told", leaf not in leaves or not said, it)
                continue
            index = it["results"][0]["index"]
            self.require(
                "a deposit is where billing was told",
                all(result["index"] == index for result in it["results"])
                and leaves[index : index + 1] == [leaf],
                it,
            )
            self.require(
                "a code is funded once",
                [c for c, _ in leaves].count(leaf[0]) == 1
                and said["funded"] <= 1
                and (not it["other"] or it["other"].get("reason") == "other_payment"),
                it,
            )
            for node in seen_at:
                if not any(node in f["late"] for f in self.during(it["answered"] - 1, it["answered"] + 3)):
                    lags = [sent - it["answered"] for size, sent in last_seen[node].items() if size <= index]
                    lag = max([0, *lags])
                    self.lags.append(lag)
                    self.require(
                        "a root is everywhere in 3 s",
                        lag <= 3,
                        lambda: (
                            f"{node} lacked it after {lag:.1f} s, {self.named(it['answered'], it['answered'] + lag)}"
                        ),
                    )
        for height, versions in r["heads"].items():
            self.require("one root for each height", len(versions) == 1, height)
        for node, sights in seen_at.items():
            for before, after in zip(sights, sights[1:], strict=False):
                if node.startswith("gateway"):
                    self.require(
                        "heads never go back",
                        after["height"] >= before["height"] and after["epoch"] >= before["epoch"],
                        (before, after),
                    )
                    self.require(
                        "a gateway shows 64 roots", after["roots"] == min(64, after["height"] + 1), after
                    )

    def vouchers(self):
        self.redeemed, self.unredeemed = collections.Counter(), collections.Counter()
        for it in self.r["vouchers"]:
            said = collections.Counter(verdict.get("reason", verdict["status"]) for verdict in it["verdicts"])
            is_paid = bool(said["redeemed"] + said["already_redeemed"])
            self.redeemed[it["wallet"]] += it["amount"] * is_paid
            self.count["(vouchers that lapsed)"] += bool(said["lapsed"])
            self.require(
                "a withdrawal gives one voucher",
                len({text for _, text in it["texts"]}) == 1 and bool(said),
                it,
            )
            self.require(
                "a voucher is redeemed once",
                said["redeemed"] <= 1
                and all(
                    (v["nano_dollars"], v["payee"]) == (it["amount"], it["payee"])
                    for v in it["verdicts"]
                    if v["status"] != "refused"
                ),
                it,
            )
            self.require(
                "a voucher is paid or lapses",
                said.keys() <= {"redeemed", "already_redeemed"} or said.keys() == {"lapsed"},
                it,
            )

    def books(self):
        r, gone, unit = self.r, account_rules.books(self), LANE_FEE if self.has_notes else BASE_FEE
        for name, balance in r["balances"].items():
            is_asleep = name in ("sleeper", "fresh", "poor") and self.is_aging
            self.require(
                "nothing stays pending",
                balance["passed"]
                and balance.get("collected", balance.get("current"))
                and not balance["pending"]
                and (is_asleep or not balance["unresolved"]),
                f"{name}: {balance}",
            )
            if "balance" not in balance:
                continue
            spent = sum(entry["amount"] for entry in r["histories"][name] if entry["kind"] in ("call", "fee"))
            missing = self.deposited[name] - sum(
                balance[part] for part in ("balance", "pending", "expired", "unresolved", "withdrawn")
            )
            gone += missing
            # A copy's fees are in no history that is kept.
            self.require(
                "a wallet adds up",
                missing == spent
                or name in COPIED
                and self.ticket_charges[name] <= missing
                and (self.is_aging or (missing - self.ticket_charges[name]) % unit == 0),
                f"{name} deposited {self.deposited[name]}, was charged {spent}, is off by {missing - spent}, and shows {balance}",
            )
            self.require(
                "charges stay within deposits", spent + self.redeemed[name] <= self.deposited[name], name
            )
            self.require(
                "withdrawn is what was redeemed",
                balance["withdrawn"] == self.redeemed[name],
                f"{name}: {balance}, redeemed {self.redeemed[name]}",
            )
            is_asleep or self.require_little_expired(name, balance)
            if name in r["copies"] and not self.is_aging:
                self.require(
                    "a backup catches up",
                    has_caught_up(r["copies"][name], balance),
                    f"{r['copies'][name]} against {balance}",
                )
        books = dict(
            deposited=self.deposited.total(),
            charged=gone,
            paid_out=self.redeemed.total(),
            redeemed=self.redeemed.total(),
            open_claims=0,
        )
        audit = {key: (r["audit"] or {}).get(key) for key in books}
        # Nothing excuses a gap. For one of a few merge fees, see journal/bugs/one-fee-in-two-histories.md.
        self.require("the audit is exact", audit == books, f"the audit says {audit}, and the wallets {books}")
        for before, after in zip(r["audits"], r["audits"][1:], strict=False):
            self.require(
                "an audit passes, and never falls",
                after["passed"] and after["charged"] >= before["charged"],
                lambda: f"{before} then {after} {self.named(after['sent'], after['ended'])}",
            )

    def require_little_expired(self, name, balance):
        self.require("no credit is left behind", balance["expired"] <= 100 * BASE_FEE, f"{name}: {balance}")

    def later(self):
        r = self.r
        first_seen = {(it["node"], it["generation"]): it["at"] for it in reversed(r["seen"])}
        if "capped" in r["histories"]:
            spent = sum(entry["amount"] for entry in r["histories"]["capped"] if entry["kind"] == "call")
            self.count["(refusals at the day's cap)"] = sum(
                "today's cap" in str(it["note"]) for it in r["calls"]
            )
            self.require("a day's cap holds", spent <= CAP, spent)
        for it in r["backups"] * (not self.is_aging):
            true = r["balances"][it["wallet"]]
            self.require(
                "a backup catches up",
                has_caught_up(it["balance"] or {}, true),
                f"{it} against {true}",
            )
        for it in r["recoveries"]:
            true = r["balances"][it["wallet"]]
            self.require(
                "the words recover the balance",
                has_caught_up(it["balance"], true),
                f"{it} against {true}",
            )
        for it in r["calls"]:
            paid, runs = self.paid.get(it["tag"], []), self.runs[it["tag"]]
            if it.get("receipt"):
                self.require(
                    "a receipt gives the cost",
                    it["receipt"].get("cost") == sum(amount for _, amount in paid),
                    lambda: f"{it['receipt']} {paid} {self.named(it['sent'], it['ended'])}",
                )
            if (
                it["hung_up"]
                and len(runs) == 1
                and runs[0]["model"] == "live"
                and runs[0]["ended"]
                and not self.during(it["sent"], it["ended"] + 2)
            ):
                self.hang_up(it, runs[0])
            if (
                it["code"] == "answer_lost"
                and "was charged" in (it["note"] or "")
                and "may" not in it["note"]
            ):
                self.require(
                    "a call that is said to have run did run",
                    bool(runs),
                    lambda: f"{it['wallet']} {it['note']} {self.named(it['sent'], it['ended'])}",
                )
        for it in (it for it in r["spends"] if it["kind"] in ("race", "replay")):
            generation = sum(epoch <= spend_of(it["spend"]).floor for epoch in r["switches"])
            if generation < len(r["switches"]) and any(
                node == it["gateway"] and shown > generation and at < it["sent"]
                for (node, shown), at in first_seen.items()
            ):
                self.require(
                    "no call is sold for old credit",
                    it["status"] != 200,
                    lambda: f"{it['gateway']} {self.named(it['sent'], it['ended'])}",
                )
        for verdict in (
            verdict for it in r["vouchers"] for verdict in it["verdicts"] if verdict["status"] == "redeemed"
        ):
            self.require(
                "nothing is redeemed while payouts are off",
                not any(
                    f["kind"] == "payouts off"
                    and f["held"]
                    and f["held"] < verdict["sent"]
                    and verdict["ended"] < (f["lifted"] or 0)
                    for f in self.faults
                ),
                verdict,
            )
        if self.is_aging and r["seen"]:
            length, first = float(r["options"]["epoch"].rstrip("s")), r["seen"][0]
            for seen in r["seen"][::20]:
                self.require(
                    "no epoch is hurried",
                    seen["epoch"] - first["epoch"]
                    <= (seen["at"] - first["at"] + 3) / length + 2 + 2 * len(r["switches"]),
                    seen,
                )

    def hang_up(self, call, run):
        """The rate for cache writes of `--more prices` leaves over a fifth of every price in doubt until the end."""
        options, detail = self.r["options"], f"{run} left at {call['ended']:.2f}"
        if "prices" not in options["more"]:
            limit = 0.5 + options.get("distance", 0) / 300
            self.require("hanging up stops the call", run["ended"] - call["ended"] < limit, detail)
        elif not self.during(call["sent"], run["ended"]):
            whole = run["tokens"] // 2 if run["fail"] == "break" else run["tokens"]
            self.require("a call whose price is in doubt is read on", run["sent"] == whole, detail)

    def stored(self):
        r = self.r

        def forms(raw):
            return [
                raw[:12],
                raw[::-1][:12],
                raw.hex()[:24].encode(),
                raw[::-1].hex()[:24].encode(),
                b64(raw)[:16].encode(),
            ]

        nullifiers = sorted({spend_of(it["spend"]).nullifier for it in r["spends"]})
        secrets = [
            FORWARDED.encode(),
            AGENT.encode(),
            *(form for n in nullifiers[:: len(nullifiers) // 30 + 1] for form in forms(n)),
        ]
        secrets += [
            form
            for address in r["addresses"]
            for form in (address.encode(), b"\0\0\xff\xff" + socket.inet_aton(address))
        ]
        commitments = tuple(
            form
            for it in r["deposits"][:10]
            for form in forms(commitment(it["code"])) + [it["code"].encode()]
        )
        for name, data in r["files"].items():
            self.require("no process panics", b"panicked" not in data, name)
            if name.split("/")[-1].removesuffix(".log") not in r["users"]:
                found = secrets_in(data, (*secrets, *(() if "ledger" in name else commitments)))
                self.require("nothing is stored", not found, f"{name} holds {found}")
                self.count["(ledger files with commitments, as a control)"] += "ledger" in name and bool(
                    secrets_in(data, commitments)
                )
        for run in r["runs"]:
            self.require(
                "the backend learns nothing",
                run["gateway"].startswith("gateway")
                and run["headers"] <= {"host", "content-type", "content-length", "accept-encoding", "expect"},
                run,
            )
        self.require("no wallet goes round its relays", not r["bypasses"], r["bypasses"])


@functools.cache
def secrets_in(data, secrets):
    return [secret for secret in secrets if secret in data] + re.findall(rb"tag[0-9a-f]{16}", data)[:1]
