"""Scenes that make sure of meeting parked answers, hedges, a rush and a crossing in parts, and the load that meets turns."""

import contextlib
import json
import random
import re
import threading
import time

from lib.promises_checks import ALWAYS
from lib.promises_goods import SCARCE, SLOTS
from lib.promises_losses import PATIENT, UNPARKED
from lib.promises_order_rules import is_whole
from lib.promises_orders import Order
from lib.promises_world import ROUTER, ask, both_ways, chat, now, spawn, tag_in, together, until

POOL = f'[[pools]]\nname = "{SCARCE}"\nmodels = ["{SCARCE}"]\nurl = "http://{ROUTER}:8000"\nmax_calls = {SLOTS}\n'
HOG, LIGHT, HOGS_CALLS = "bob", "cy", 8 * SLOTS


def open_pool(run):
    """The last release, which may have founded the cluster, has no turns."""
    w = run.w
    w.head += POOL
    w.write_topology()
    w.must("provision")
    for name in w.gateways:
        w.process[name].terminate()
        w.process[name].wait()
        w.start(name)
        assert until(lambda: ask(w.at(name, 7001), "/readyz")["status"] == 200, 60)


def take_turns(run):
    """One wallet wants eight times what a model can serve, and another calls it now and then."""

    def app(name):
        run.ask(run.wallets[name], chat(10, 0.1, model=SCARCE))
        run.done.wait(2 if name == LIGHT else 0.2)

    return [run.loop(app, name, host=name) for name in [HOG] * HOGS_CALLS + [LIGHT]]


def counted(world, metric):
    rows = re.findall(
        rf"^quietmeter_gateway_{metric}\S* (\d+)", "".join(map(world.metrics, world.gateways)), re.M
    )
    return sum(map(int, rows))


class Held:
    """Calls that have begun, and that the backend does not answer until `release`."""

    def __init__(self, run, jobs, chats=()):
        self.run, self.results = run, {}
        orders = [Order("job", name) for name in jobs]
        bodies = [(name, chat(20, 0.01, stream)) for name in chats for stream in (False, True)]
        self.tags = {order.tag for order in orders} | {tag_in(body) for _, body in bodies}
        run.w.backend.held |= self.tags
        self.threads = [spawn(self.place, it.note["wallet"], run.accounts.place, it) for it in orders]
        self.threads += [spawn(self.place, name, run.ask, run.wallets[name], body) for name, body in bodies]
        assert until(lambda: len(self.works()) >= len(self.tags), 200), "some calls did not begin"

    def place(self, host, work, *args):
        self.run.w.net.enter(host)
        result = work(*args)
        self.results[result["tag"]] = result

    def works(self):
        return [it for it in self.run.r["works"] + self.run.r["runs"] if it["tag"] in self.tags]

    def release(self):
        self.run.w.backend.held -= self.tags
        until(lambda: all(it["ended"] for it in self.works()), 60)

    def require_answers(self, promise):
        [thread.join(400) for thread in self.threads]
        for tag in self.tags:
            it, runs = self.results.get(tag), [work for work in self.works() if work["tag"] == tag]
            has_come = it and (is_whole(it) if "kind" in it else it["whole"])
            self.run.probe(promise, has_come and len(runs) == 1, json.dumps([it, runs], default=str))


@contextlib.contextmanager
def parked(run, kind, how):
    """Answers end while their wallets are cut off. Then all that had them in memory die, and one may lose its disk."""
    w, jobs, chats = run.w, ["eve", "device", "holder", "package"], ["ann", "direct"]
    is_long = how == "collected"
    held = Held(run, jobs * 2, chats * (not is_long))
    with run.cut(kind, both_ways(jobs + chats, w.nodes), "reset"):
        time.sleep(2)
        held.release()
        time.sleep(UNPARKED + 3)
        wiped = [run.dice.choice(held.works())["gateway"]] * (how == "a disk is lost")
        others = [name for name in w.gateways + w.relays if name not in wiped]
        with run.stop(kind, "kill", others, late=w.nodes), run.stop(kind, "wipe", wiped, late=w.nodes):
            pass
        time.sleep(PATIENT if is_long else 3)
    held.require_answers(
        "a repeat collects its answer" if is_long else "a parked answer outlives its gateway"
    )
    yield


@contextlib.contextmanager
def hedged(run, kind, nodes):
    """A node stalls again and again, too briefly to be given up. So only a hedge takes an answer over."""
    before = counted(run.w, "resumes_total")
    with run.stutter(kind, [run.dice.choice(nodes)], 0.7, 1.3, grace=ALWAYS, late=run.w.nodes):
        yield
    run.probe("calls are hedged", counted(run.w, "resumes_total") > before, f"{kind}, until {now():.1f} s")


@contextlib.contextmanager
def rushed(run, kind, nodes):
    """Hundreds of apps call without a pause, while every such node has a tenth of its time."""
    over = threading.Event()

    def app(name):
        run.w.net.enter(name)
        while not over.wait(random.uniform(0, 1)):
            if name in run.accounts.wallets:
                run.accounts.place(Order(random.choice(["job", "feed"]), name))
            else:
                run.ask(run.wallets[name], chat(2, 0, random.random() < 0.5, cap=2))

    with run.stutter(kind, nodes, 0.45, 0.05, late=run.w.nodes):
        apps = [spawn(app, name) for name in ["ann", "bob", "cy", "direct"] * 200 + ["eve", "owner"] * 30]
        yield
        over.set()
    [thread.join() for thread in apps]


@contextlib.contextmanager
def crossed(run):
    """Each wallet has a call open with its old credit, which ends only once the wallet has paid with the new."""
    names = list(run.accounts.wallets)
    held = Held(run, names)
    run.rotate("--now")

    def pay(name):
        run.w.net.enter(name)
        return is_whole(run.accounts.place(Order("job", name)))

    paid = []
    spawn(lambda: paid.extend(together(pay, names))).join(240)
    run.probe("a wallet crosses beside its open call", paid == [True] * len(names), f"{names}: {paid}")
    held.release()
    held.require_answers("a call outlasts its generation")
    yield


def plans(run):
    """As in the recorder's catalogue."""
    for how in "all restart", "a disk is lost", "collected":
        kind = f"parts: parked answers, {how}"
        yield kind, 0, lambda kind=kind, how=how: parked(run, kind, how)
    for role, nodes in ("relay", run.w.relays), ("gateway", run.w.gateways):
        kind = f"parts: hedges round a {role}"
        yield kind, 25, lambda kind=kind, nodes=nodes: hedged(run, kind, nodes)
        kind = f"parts: a rush at each {role}"
        yield kind, 25, lambda kind=kind, nodes=nodes: rushed(run, kind, nodes)
    yield "parts: crossing", 0, lambda: crossed(run)
    for how in "kill", "freeze", "drain":
        kind = f"parts: billing, {how}"
        yield kind, 4, lambda kind=kind, how=how: run.stop(kind, how, run.billing.nodes[:1], grace=ALWAYS)
