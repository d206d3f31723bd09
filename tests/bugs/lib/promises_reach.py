"""Which calls a fault has touched. It excuses no other.

A fault names the nodes and links that it harms, and one that names none harms nothing. It is felt while it is in
force and for a moment more. After that, only a node that is still not ready counts, until the cluster has healed.
"""

import collections

from lib.promises_world import ask, grouped, now

# Seconds: how long links take to be dialled again, and how long a call may be unsettled after its end.
REDIALLED, SETTLED = 3, 2
Harm = collections.namedtuple("Harm", "nodes links")


def nodes_of(fault):
    return {*fault["down"], *fault.get("ailing", ())}


def links_of(fault):
    return {*fault["edges"], *fault.get("slowed", ())}


def follow_readiness(run, name):
    sent, wallet = now(), run.wallets.get(name)
    if not (
        wallet.is_serving() if wallet else ask(run.w.at(name, 7001), "/readyz", patience=1)["status"] == 200
    ):
        run.r["unready"].append((name, sent, now()))
    run.done.wait(0.5)


class Reach:
    def __init__(self, check):
        self.check, self.r = check, check.r
        self.unready = grouped(self.r["unready"], lambda it: it[0])
        for fault in check.faults:
            fault["pairs"] = set(map(frozenset, links_of(fault)))
            fault["named"] = nodes_of(fault).union(*fault["pairs"])
        self.stores = set(self.r["stores"])
        self.gateways, self.relays, self.ledgers = (
            {name for name in self.r["regions"] if name.startswith(role)}
            for role in ("gateway", "relay", "ledger")
        )

    def harm(self, faults, began, ended):
        nodes, links, named = set(), set(), set()
        for fault in faults:
            named |= fault["named"]
            if fault.get("lingers") or began < fault["end"] + REDIALLED:
                nodes |= nodes_of(fault)
                links |= fault["pairs"]
        for name in named - nodes:
            if any(sent - 1 < ended and began < at + REDIALLED for _, sent, at in self.unready[name]):
                nodes.add(name)
        return Harm(nodes, links)

    def lacks_majority(self, harm, gateway):
        """The recorder cannot see a call's shard, so any stores may be its seats."""
        lost = {name for name in self.stores if name in harm.nodes or {name, gateway} in harm.links}
        return len(lost) > self.r["options"]["replicas"] // 2

    def may_make_free(self, faults, began, ended, runs):
        """By "What costs revenue" in docs/spec/faults.md, and A10. With no runs, any gateway may hold the call."""
        harm = self.harm(faults, began, ended + SETTLED)
        return any(
            gateway in harm.nodes
            or self.lacks_majority(harm, gateway)
            or all(
                {gateway, other} in harm.links or other in harm.nodes for other in self.gateways - {gateway}
            )
            and any({gateway, other} in harm.links for other in self.gateways)
            for gateway in self.holders(runs)
        )

    def holders(self, runs):
        return {run["gateway"] for run in runs} or self.gateways

    def what_touched(self, faults, call, runs=()):
        """The part of that call's way on which those faults were felt, if any."""
        wallet, harm = call["wallet"], self.harm(faults, call["sent"], call["ended"])
        is_direct = "gateway" in call or wallet in self.r["direct"]
        gateways, relays = self.holders(runs), set() if is_direct else self.relays
        # Without the ledger, nodes can differ in the roots, epochs and generations that they know.
        needs_ledger = call.get("is_fresh") or self.check.is_aging
        needs_ledger |= any("rotation" in it["kind"] for it in self.check.during(call["sent"], call["ended"]))

        def is_cut(these, those):
            return any({this, that} in harm.links for this in these for that in those)

        causes = {
            "its wallet": wallet in harm.nodes or is_cut([wallet], relays or gateways),
            "a relay": relays & harm.nodes or is_cut(relays, gateways),
            "a gateway": gateways & harm.nodes or is_cut(gateways, {"backend", *self.gateways}),
            "the store": any(self.lacks_majority(harm, gateway) for gateway in gateways),
            "the ledger": needs_ledger and self.ledgers & harm.nodes.union(*harm.links),
        }
        return next((name for name, is_felt in causes.items() if is_felt), None)
