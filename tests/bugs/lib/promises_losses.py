"""When the manual lets a paid answer be lost: "What is still lost" in docs/spec/calls.md, and "Answers that
resume" in docs/pay/apps.md. The cases that need nginx, a tunnel or a full gateway do not arise here."""

# Seconds: how long a stopping proxy gives its calls, a wallet asks for an answer whose ticket it has, and a
# gateway keeps an answer.
STOPPING, ASKING, KEPT = 55, 30, 600


def overlapping(check, began, ended):
    """The faults that were themselves in force, whatever effects others had left."""
    return [fault for fault in check.faults if fault["start"] < ended and began < fault["end"]]


def kills(fault, names):
    return fault.get("how") in ("kill", "wipe") and bool(fault["down"] & set(names))


def can_break_a_link(fault, wallet):
    """The one on which an answer goes from a gateway to that wallet."""

    def is_on_the_way(name):
        return name == wallet or name.startswith(("relay", "gateway"))

    nodes = {*fault["down"], *fault.get("stuttering", ())}
    links = {*fault["edges"], *fault.get("slowed", ())}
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
    for fault in faults:
        cut = [edge for edge in fault["edges"] if all(name.startswith("gateway") for name in edge)]
        lasted = min(fault["end"], call["ended"]) - fault["start"]
        if lasted >= ASKING and any(gateways & set(edge) for edge in cut):
            return "its gateway was out of the others' reach"
    if gateways & drained.keys():  # A11: any other may be the heir.
        gateways |= {name for name in check.r["regions"] if name.startswith("gateway")}
    for death in (fault for fault in faults if kills(fault, gateways)):
        died = death["held"] or death["end"]
        before = [it for it in faults if it is not death and it["start"] < died]
        if all(run["at"] > died for run in runs):
            continue
        if any(can_break_a_link(fault, wallet) for fault in before):
            return "its gateway died while its caller had no link"
        if any(death["start"] - 1 < (run["ended"] or 1e9) < died for run in runs):
            return "its gateway died between settling and ending it"
        if "kind" in call and any("rotation" in fault["kind"] for fault in before):
            return "its gateway died after a switch had settled it"
    return None


def require_delivery(check, promise, is_delivered, call, runs, detail):
    cause = None if is_delivered else cause_of_loss(check, call, runs)
    check.count[f"(charged and lost, as {cause})"] += bool(cause)
    check.require(promise, is_delivered or cause, detail)
