"""When the manual lets a paid answer be lost: "What is still lost" in docs/spec/calls.md, and "Answers that
resume" in docs/pay/apps.md. The cases that need nginx, a tunnel, or a gateway that is full or loses its disk do not
arise here."""

# Seconds: how long a stopping proxy gives its calls, a gateway keeps a running call, and an answer that has
# left may be neither confirmed nor parked (A12).
STOPPING, KEPT, UNPARKED = 55, 600, 5 + 2


def overlapping(check, began, ended):
    """The faults that were themselves in force, whatever effects others had left."""
    return [fault for fault in check.faults if fault["start"] < ended and began < fault["end"]]


def nodes_of(fault):
    return {*fault["down"], *fault.get("stuttering", ())}


def links_of(fault):
    return {*fault["edges"], *fault.get("slowed", ())}


def may_make_free(check, faults, gateways):
    """By "What costs revenue" in docs/spec/faults.md: one of those gateways failed, or lost a majority of a shard.
    A fault that names no node or link, such as a loss of packets everywhere, may have touched any."""
    stores, lost = set(check.r["stores"]), set()
    for fault in faults:
        if gateways & nodes_of(fault) or not (nodes_of(fault) or links_of(fault)):
            return True
        lost |= stores & nodes_of(fault)
        for link in map(set, links_of(fault)):
            if link & gateways and all(name.startswith("gateway") for name in link):
                return True  # A10
            if link & gateways or link <= stores:
                lost |= link & stores
    return len(lost) > check.r["options"]["replicas"] // 2


def kills(fault, names):
    return fault.get("how") in ("kill", "wipe") and bool(fault["down"] & set(names))


def can_break_a_link(fault, wallet):
    """The one on which an answer goes from a gateway to that wallet."""

    def is_on_the_way(name):
        return name == wallet or name.startswith(("relay", "gateway"))

    nodes, links = nodes_of(fault), links_of(fault)
    return any(map(is_on_the_way, nodes)) or any(all(map(is_on_the_way, link)) for link in links)


def cause_of_loss(check, call, runs):
    """The manual's reason why that call or order may be charged for what it never got, if there is one."""
    wallet, faults = call["wallet"], overlapping(check, call["sent"], call["ended"])
    gateways = {run["gateway"] for run in runs} | {it[1] for it in check.sessions[call["tag"]]}
    if call.get("hung_up") or call.get("is_killed"):
        return "its app left"
    if any(kills(fault, [wallet]) for fault in faults):
        return "its wallet was killed"
    if call["ended"] - call["sent"] > KEPT:
        return "nothing reached it for ten minutes"
    drained = {name: fault for fault in faults if fault.get("how") == "drain" for name in fault["down"]}
    if wallet in drained and call["ended"] - drained[wallet]["start"] >= STOPPING:
        return "it outlasted a stopping proxy"
    if gateways & drained.keys():  # A11: any other may be the heir.
        gateways |= {name for name in check.r["regions"] if name.startswith("gateway")}
    for death in (fault for fault in faults if kills(fault, gateways)):
        died = death["held"] or death["end"]
        has_just_ended = any(death["start"] - UNPARKED < (run["ended"] or 1e9) < died for run in runs)
        others = [it for it in overlapping(check, death["start"] - UNPARKED, died + 1) if it is not death]
        if has_just_ended and any(can_break_a_link(fault, wallet) for fault in others):
            return "its gateway died just after its end, and its line failed too"
    return None


def require_delivery(check, promise, is_delivered, call, runs, detail):
    cause = None if is_delivered else cause_of_loss(check, call, runs)
    check.count[f"(charged and lost, as {cause})"] += bool(cause)
    check.require(promise, is_delivered or cause, detail)
