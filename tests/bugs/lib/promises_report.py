"""Judges a record: which rules of the manual it checked, which were broken, and whether each check can fail."""

import collections
import multiprocessing
import os
import re
from concurrent.futures import ProcessPoolExecutor

from lib import promises_account_rules as account_rules
from lib import promises_guard_rules as guard_rules
from lib import promises_home_rules as home_rules
from lib import promises_order_rules as order_rules
from lib import promises_part_rules as part_rules
from lib import promises_plants
from lib import promises_silence_rules as silence_rules
from lib.promises_checks import Check
from lib.promises_manual import RULES
from lib.promises_world import grouped

# Each copy of the record with the promise that it breaks. The processes that judge them inherit it.
DOCTORED = []


def planted(record, check):
    """For each promise, whether each breach of it was caught in a copy of the record."""
    known = collections.Counter((promise, str(detail)) for promise, detail in check.breaches)
    caught = collections.defaultdict(list)
    for source in (
        promises_plants,
        home_rules,
        silence_rules,
        order_rules,
        account_rules,
        part_rules,
        guard_rules,
    ):
        DOCTORED.extend((promise, record | changes) for promise, changes in source.plants(record, check))
    # A `Pool` ends its workers with SIGTERM, which the recorder's own handler can miss.
    with ProcessPoolExecutor(
        min(4, len(os.sched_getaffinity(0))), multiprocessing.get_context("fork")
    ) as pool:
        for (promise, _), found in zip(DOCTORED, pool.map(breaches_in, range(len(DOCTORED))), strict=True):
            caught[promise].append(bool(found - known))
    return caught


def breaches_in(number):
    promise, record = DOCTORED[number]
    breaches = Check(collections.defaultdict(list, record)).breaches
    return collections.Counter((name, str(detail)) for name, detail in breaches if name == promise)


def list_checks(check, caught):
    """Returns the checks that ran with no rule or no planted breach, or missed one."""
    rule_of = {name: rule for rule, names in RULES.items() for name in names}
    checked = {name for name in +check.count if name[0] != "("}
    print("  times  planted breaches caught")
    for name in filter(checked.__contains__, rule_of):
        print(f"{check.count[name]:7}  {sum(caught[name])} of {len(caught[name])}  {rule_of[name]}: {name}")
    print("not reached:", "; ".join(name for name in rule_of if name not in checked))
    unproven = {name for name in checked if name not in rule_of or not caught[name]}
    unproven |= {name for name in caught if not all(caught[name])}
    unproven and print("NOT SHOWN TO CATCH A BREACH OF A RULE:", "; ".join(sorted(unproven)))
    return unproven


def judge(record, evidence=None):
    check, options = Check(record), record["options"]
    caught = planted(record, check)
    print(
        f"{options['plan']}, seed {options['seed']}, {options['replicas']} replicas, epochs of {options['epoch']}, load average {record['load'][0]:.0f}:",
        f"{len(record['calls'])} chats, {len(record['orders'])} other orders, {len(record['spends'])} direct exchanges, {len(record['runs'])} runs, {len(record['switches'])} rotations",
    )
    print("faults:", dict(collections.Counter(fault["kind"] for fault in record["faults"])))
    print("seen:", {name[1:-1]: count for name, count in sorted((+check.count).items()) if name[0] == "("})
    print(
        "slowest call where none may be refused, s:",
        {kind: round(seconds, 1) for kind, seconds in check.slowest.items() if seconds > 2},
    )
    print(
        "slowest deposit, s:",
        {kind: round(seconds, 1) for kind, seconds in check.waits.items() if seconds > 4},
    )
    print(
        "longest lulls, s:",
        sorted(
            ((round(it.get("ended", 1e9) - it["at"]), it["after"]) for it in record["lulls"]), reverse=True
        )[:4],
        f"longest lag of a root: {max(check.lags, default=0):.1f} s",
    )
    for name, seconds in check.figures.items():
        print(f"{name}, s:", sorted(round(it, 1) for it in seconds))
    unproven = list_checks(check, caught)
    for promise, breaches in grouped(check.breaches, lambda breach: breach[0]).items():
        print(f"BROKEN {promise}: {len(breaches)} of {check.count[promise]}")
        for group in grouped(breaches, lambda breach: re.match(r"(\[.*?\])?", str(breach[1]))[0]).values():
            [print("    " + str(detail)[:1400]) for _, detail in group[:4]]
            len(group) > 4 and print(f"    and {len(group) - 4} more")
    is_void = bool(unproven) or len(record["runs"]) < 12
    is_void |= bool(options.get("homes")) and not check.count["(tickets with homes that ran)"]
    if unserved := [name for name in order_rules.tallies(record["orders"]) if not check.count[name]]:
        is_void = True
        print("none of:", *unserved)
    evidence and (check.breaches or is_void) and print("the evidence is in", evidence)
    print(
        f"FAIL: {len(check.breaches)} breaches"
        if check.breaches
        else "VOID: the run proved too little"
        if is_void
        else "PASS: every promise that was checked held"
    )
    return 1 if check.breaches else 2 if is_void else 0
