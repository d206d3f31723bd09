"""The faults that the recorder adds where each region has a home (docs/spec/homes.md)."""

import contextlib
import itertools
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from typing import Any

from lib.promises_world import OWN, ask, both_ways, chat, now, one_way, spawn, spend_of, together, until

REGIONS = ["r0", "r1", "r2"]
SHAPES = {"both ways": both_ways, "mute": one_way, "deaf": lambda these, those: one_way(those, these)}


def nodes_of(world, region):
    return [name for name in world.nodes if world.region[name] == region]


def sign_many(run, count):
    """Lists of proofs, each for one ticket. Every other ticket has a second proof, from a copy of its wallet."""
    wallet, tickets = run.wallets["racer"], []
    copy = wallet.dir.with_name("racer-copy")
    for number in range(count):
        number % 2 and subprocess.run(["cp", "-a", wallet.dir, copy], check=True)
        proofs = [
            dict(wallet=wallet.name, body=body, spend=spend)
            for where in [None, copy][: 1 + number % 2]
            if (spend := wallet.sign(body := chat(6, 0.3 * (number % 3)), copy=where))
        ]
        shutil.rmtree(copy, ignore_errors=True)
        run.signed += proofs
        tickets += [proofs] * bool(proofs)
    return tickets


@contextlib.contextmanager
def raced_across(run, kind, shape):
    """Proofs reach all regions at one moment. Most do so just as a region is cut off, while its gateways still
    start calls early, and the rest while its home is being closed. Each is then sent everywhere again and again."""
    w, tickets, over = run.w, sign_many(run, 24), threading.Event()
    regions = {home["name"]: home["region"] for home in w.homes()}
    used = [regions.get(spend_of(proofs[0]["spend"]).home) for proofs in tickets]
    inside = nodes_of(w, max(REGIONS, key=used.count))

    def race(proofs, delay):
        time.sleep(delay)
        for how in itertools.chain(["race"], itertools.repeat("replay")):
            barrier = threading.Barrier(len(w.gateways))
            together(
                lambda pair: run.send(pair[1], how, pair[0], barrier=barrier),
                zip(w.gateways, itertools.cycle(proofs)),
            )
            if over.wait(3):
                return

    delays = [0.9 + 0.1 * i for i in range(16)] + [3 + 2.5 * i for i in range(8)]
    racers = [spawn(race, *pair) for pair in zip(tickets, run.dice.sample(delays, 24), strict=False)]
    with run.fault(kind, grace=4, late=inside):
        time.sleep(1)
        with run.cut(kind, shape(inside, set(w.nodes) - set(inside)), grace=3, late=inside):
            yield
        time.sleep(4)
    over.set()
    [racer.join() for racer in racers]


@contextlib.contextmanager
def destroyed(run, kind, region):
    """Its nodes die, and come back much later with empty disks."""
    w, inside = run.w, nodes_of(run.w, region)
    with run.stop(kind, "wipe", inside, grace=3, late=inside):
        began, other = now(), next(name for name in w.gateways if name not in inside)
        yield
        run.probe(
            "a lost region's home is closed",
            all(home["is_closed"] for home in w.homes(other) if home["region"] == region),
            f"{region}, {now() - began:.0f} s after its loss at {began:.1f} s",
        )


@contextlib.contextmanager
def blip(run: Any, kind: str, how: str) -> Iterator[None]:
    """Too short to cost a home. After a cut, TCP takes about as long again to resend."""
    w, region = run.w, run.dice.choice(REGIONS)
    inside, before = nodes_of(w, region), [it for it in w.homes() if not it["is_closed"]]
    with (
        run.stop(kind, "freeze", inside, grace=0, late=inside)
        if how == "frozen"
        else run.cut(kind, both_ways(inside, set(w.nodes) - set(inside)), grace=0, late=inside)
    ):
        time.sleep(1.5 if how == "frozen" else 0.7)
    yield
    is_open = all(home in w.homes() for home in before)
    run.probe("a home outlasts a blip of its region", is_open, f"{region} {how}, before {now():.1f} s")


@contextlib.contextmanager
def crippled(run: Any, kind: str) -> Iterator[None]:
    """A home lacks its majority, and the rest of its region is there."""
    w, region = run.w, run.dice.choice(REGIONS)
    stores = [name for name in w.stores if w.region[name] == region]
    with run.stop(kind, "freeze", run.dice.sample(stores, len(stores) - w.replicas // 2), grace=2.5):
        yield


def follow_warnings(run: Any, relay: str) -> None:
    got = ask(run.w.at(relay), OWN + "silent-homes", patience=2)
    if got["status"] == 200 and got["raw"]:
        run.r["warnings"].append(dict(relay=relay, at=now(), homes=set(map(int, got["raw"].split(b",")))))
    run.done.wait(0.3)


def follow_closings(run, gateway):
    """Notes when any gateway first lists each home, and first lists it as closed."""
    listed, known = run.w.homes(gateway), {it["home"] for it in run.r["closings"]}
    for home in listed:
        if all(it["name"] != home["name"] for it in run.r["openings"]):
            run.r["openings"].append(dict(name=home["name"], region=home["region"], at=now()))
        if home["is_closed"] and home["name"] not in known:
            has_heir = any(it["region"] == home["region"] and it["name"] > home["name"] for it in listed)
            run.r["closings"].append(dict(home=home["name"], at=now(), has_heir=has_heir))
    run.done.wait(0.3)


def found_again(run):
    """A region would otherwise wait ten minutes, and later faults would meet no home there."""
    w = run.w

    def lacking():
        return set(REGIONS) - {home["region"] for home in w.homes() if not home["is_closed"]}

    [w.cli("home", "found", region) for region in lacking()]
    run.probe("a region gets a new home", until(lambda: not lacking(), 60), f"at {now():.1f} s")


def plans(run):
    """As in the recorder's catalogue."""
    for name, shape in SHAPES.items():
        kind = f"homes: proofs raced across a cut, {name}"
        yield kind, 22, lambda kind=kind, shape=shape: raced_across(run, kind, shape)
    for how in "frozen", "cut off":
        kind = f"homes: region {how} for a moment"
        yield kind, 8, lambda kind=kind, how=how: blip(run, kind, how)
    kind = "homes: most of a region's store frozen"
    yield kind, 20, lambda kind=kind: crippled(run, kind)
    kind = "homes: region destroyed"
    yield kind, 30, lambda: destroyed(run, kind, run.dice.choice(REGIONS))


def partition(run):
    """For a storm: a region is cut from the others, or from everything."""
    w, inside = run.w, nodes_of(run.w, run.dice.choice(REGIONS))
    others = set(w.nodes + run.dice.choice([[], list(run.wallets)])) - set(inside)
    shape = run.dice.choice(list(SHAPES.values()))
    return run.cut("network: region", shape(inside, others), late=w.nodes, no_deposits=True)
