"""When the manual lets a paid answer be lost: "What is still lost" in docs/spec/calls.md, and "Answers that
resume" in docs/pay/apps.md. The cases that need nginx, a tunnel, or a gateway that is full or loses its disk do not
arise here."""

from lib.promises_reach import links_of, nodes_of

# Seconds: how long a stopping proxy gives its calls, a gateway keeps a running call, and an answer that has
# left may be neither confirmed nor parked (A12).
STOPPING, KEPT, UNPARKED = 55, 600, 5 + 2
# After so long with no gateway, a call fails and leaves its answer to a repeat (U8). Only the apps of jobs make one.
PATIENT = 90


def overlapping(check, began, ended):
    """The faults that were themselves in force, whatever effects others had left."""
    return [fault for fault in check.faults if fault["start"] < ended and began < fault["end"]]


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
    lines = [fault for fault in faults if can_break_a_link(fault, wallet)]
    outage = max((min(it["end"], call["ended"]) - max(it["start"], call["sent"]) for it in lines), default=0)
    if outage > PATIENT - 5 and call.get("kind") != "job":
        return "its app did not collect it"
    drained = {name: fault for fault in faults if fault.get("how") == "drain" for name in fault["down"]}
    if wallet in drained and call["ended"] - drained[wallet]["start"] >= STOPPING:
        return "it outlasted a stopping proxy"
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
