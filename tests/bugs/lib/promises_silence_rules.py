"""How soon a home is named and closed when its region falls silent, and no sooner (docs/spec/homes.md, H7 and H11)."""

from __future__ import annotations

from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from lib.promises_goods import SCARCE
from lib.promises_losses import overlapping
from lib.promises_reach import links_of, nodes_of
from lib.promises_world import both_ways

if TYPE_CHECKING:
    from lib.promises_checks import Check

Record = dict[str, Any]
# Seconds from a region's loss. The manual says "about 3" for the closing and "about 10" for a call. These leave room
# for an election at the ledger, and are passed if the closing takes the 10 s of a home that is only partly lost.
NAMED_BY, CLOSED_BY, STARTED_BY = 3, 7, 15
# H7's two waits, each less the time since a node was last heard.
QUICK, SLOW = 2.5 - 1, 10 - 2
CLOSES = "a silent region's home closes in seconds"
WAITS = "no home closes before its time"
NAMED = "relays name a silent home"
STARTS = "a call soon starts beside a lost region"


def nodes_in(r: Record, region: str) -> set[str]:
    return {
        name for name, place in r["regions"].items() if place == region and not name.startswith("billing")
    }


def silences(check: Check) -> Iterator[tuple[Record, Record]]:
    """Each fault that silenced the whole region of an open home, with no other fault beside it, and that home."""
    r = check.r
    for fault in (it for it in check.faults if it["held"] and (it["lifted"] or 0) > it["held"] + STARTED_BY):
        if any(it["kind"] != fault["kind"] for it in overlapping(check, fault["start"], fault["lifted"])):
            continue
        for home in r["openings"]:
            inside = nodes_in(r, home["region"])
            outside = {name for it in r["openings"] for name in nodes_in(r, it["region"])} - inside
            is_open = home["at"] < fault["start"] and not check.homes.is_closed(home["name"], fault["start"])
            if is_open and (inside <= fault["down"] or both_ways(inside, outside) <= fault["edges"]):
                yield fault, home


def lost_regions(check: Check) -> None:
    r = check.r
    for fault, home in silences(check):
        name, lost = home["name"], fault["held"]
        where = f"[{fault['kind']}] home {name} of {home['region']}, lost at {lost:.1f} s"
        took = check.homes.closed_at.get(name, 1e9) - lost
        check.require(CLOSES, took < CLOSED_BY, f"{where}, closed {took:.1f} s later")
        check.figures["a silent home was closed after"].append(took)
        for relay in check.reach.relays - nodes_in(r, home["region"]):
            heard = [it["at"] for it in r["warnings"] if it["relay"] == relay and name in it["homes"]]
            took = min((at for at in heard if at > fault["start"]), default=1e9) - lost
            check.require(NAMED, took < NAMED_BY, f"{where}, named by {relay} {took:.1f} s later")
            check.figures["a silent home was named after"].append(took)
        waits = [0]
        for call in r["calls"]:
            # The others may wait for a deposit or for their turn.
            is_plain = not call.get("is_fresh") and call["request"]["model"] != SCARCE
            runs = check.runs[call["tag"]]
            if is_plain and runs and fault["start"] - 1 < call["sent"] < fault["lifted"]:
                waits.append(took := runs[0]["at"] - call["sent"])
                detail = (
                    f"{where}: {call['wallet']} {call['tag']} of {call['sent']:.1f} s waited {took:.1f} s"
                )
                check.require(STARTS, took < STARTED_BY, detail)
        check.figures["the longest wait beside a lost region"].append(max(waits))


def early_closings(check: Check) -> None:
    r = check.r
    for home in (it for it in r["openings"] if it["name"] in check.homes.closed_at):
        at = check.homes.closed_at[home["name"]]
        faults = list(filter(check.homes.is_in_the_way, check.during(at - 1, at)))
        # A closing with no fault has a rule of its own.
        if (
            not faults
            or check.is_aging
            or any("closed home" in f["kind"] or "restored" in f["kind"] for f in faults)
        ):
            continue
        harmed = set().union(*(nodes_of(f).union(*links_of(f)) for f in faults))
        is_whole = nodes_in(r, home["region"]) & check.reach.stores <= harmed
        took = at - min(fault["start"] for fault in faults)
        detail = f"home {home['name']} after {took:.1f} s, {check.named(at - 1, at)}"
        check.require(WAITS, took > (QUICK if is_whole else SLOW), detail)


def plants(r: Record, base: Check) -> Iterator[tuple[str, Record]]:
    """Each tells of a home that is lost long before the first true fault."""
    if not r["openings"] or not r["calls"]:
        return
    region, name = r["openings"][0]["region"], 2**56 - 1
    inside = nodes_in(r, region)
    call = next(it for it in r["calls"] if it["whole"] and it["request"]["model"] != SCARCE)
    times = dict(start=-100, held=-100, lifted=-70, end=-70)

    def story(down: set[str] = inside, closed: int = 3, named: int = 1, **more: Any) -> Record:
        fault = dict(kind="planted", grace=None, late=set(), edges=set(), down=down, how="kill", **times)
        warnings = [dict(relay=relay, at=named - 100, homes={name}) for relay in base.reach.relays]
        return more | dict(
            faults=[*r["faults"], fault],
            lulls=[*r["lulls"], dict(after="planted", at=-70, ended=-60, healthy=1, paid={})],
            openings=[*r["openings"], dict(name=name, region=region, at=-200)],
            closings=[*r["closings"], dict(home=name, at=closed - 100, has_heir=False)],
            warnings=r["warnings"] + warnings,
        )

    yield CLOSES, story(closed=10)
    yield NAMED, story(named=NAMED_BY + 1)
    yield STARTS, story(calls=[*r["calls"], call | dict(sent=-99, is_fresh=False)])
    if not base.is_aging:
        yield WAITS, story(closed=1)
        yield WAITS, story(down=set(sorted(inside & base.reach.stores)[1:]))
