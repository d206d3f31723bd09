"""Small steps for scripts about a wallet's money: holders, other devices, epochs, prices and the books."""

import collections
import contextlib
import json
import os
import pathlib
import re
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from lib import ledger_ops as ops
from lib.known_common import at, audit, epoch, metric, said
from lib.rig import CHAT, DOLLAR, Cluster, Wallet, binary, chat, freeze, need, run, until
from lib.tcp_hop import Hop, background

# For a command that makes a proof for each of some hundred deposits. It only ends a hang.
LONG_WORK = 600


def call(wallet, *flags, **more):
    return at(wallet, "call", CHAT, "--data", chat("hello", **more), *flags)


def holder(owner, name, dollars):
    """A wallet that has accepted a new allowance of `owner`'s."""
    file = owner.cluster.root / f"{name}.allowance"
    owner("allow", dollars, "--out", file)
    wallet = Wallet(owner.cluster, owner.cluster.root / name)
    wallet("accept", file)
    return wallet


def device(wallet, name):
    """Another wallet with the same words."""
    other = Wallet(wallet.cluster, wallet.cluster.root / name)
    argv = [binary(), "wallet", "--dir", str(other.path), "recover", *wallet.cluster.gateways]
    done = subprocess.run(argv, input=wallet("words"), capture_output=True, text=True, timeout=100)
    need(done.returncode == 0, f"recover failed: {done.stderr[-200:]}")
    return other


def exact(wallet):
    return json.loads(at(wallet, "balance", "--json", "--catch-up").stdout)


def history(wallet):
    return json.loads(wallet("history", "--json"))


def nanos(text):
    """The first amount of dollars in `text`."""
    return int(Decimal(re.search(r"\$([0-9,]+(?:\.[0-9]+)?)", text)[1].replace(",", "")) * DOLLAR)


class Stepped(Cluster):
    """A `dev` cluster whose epochs turn only in `reach`, however slow a step between them is."""

    def start(self):
        super().start()
        reach(self, 0)
        return self


def reach(cluster, number, seconds=170):
    if isinstance(cluster, Stepped):
        number = int(run("step", "--cluster", cluster.dir, number, name="quietmeter-lab", timeout=seconds))
        for node in cluster.role("gateway"):
            until(lambda: metric(node, "quietmeter_gateway_epoch") >= number, seconds, "a gateway is behind")
        time.sleep(1)  # For the relay and running wallets.
    until(lambda: epoch(cluster) >= number, seconds, f"epoch {number} did not come")


@contextlib.contextmanager
def during(cluster, number):
    """Awaits that epoch, and pauses the ledger so that it lasts however slow the steps are. They cannot deposit or withdraw."""
    reach(cluster, number)
    freeze(*(node["pid"] for node in cluster.role("ledger")))
    try:
        yield
    finally:
        for node in cluster.role("ledger"):
            os.kill(node["pid"], signal.SIGCONT)


def rotate(cluster):
    run("rotate", "--cluster", cluster.dir, "--now", timeout=120)


def unspent(cluster):
    """What the provider's own books say that all wallets together have left."""
    books = audit(cluster)
    return books["deposited"] - books["charged"] - books.get("paid_out", 0)


class Line(Hop):
    """A hop to a gateway. It goes down as it passes on the POST numbered `fails_at`, whose reply is lost."""

    def __init__(self, url):
        self.posts, self.fails_at, self.is_down = 0, None, False
        super().__init__(url)

    def take(self, near):
        if self.is_down:
            raise ConnectionError
        background(self.carry, near, far := self.connect(), True)
        background(self.carry, far, near, False)

    def carry(self, source, sink, is_outward):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and (is_outward or not self.is_down):
                if is_outward and data.startswith(b"POST "):
                    self.posts += 1
                    self.is_down |= self.posts == self.fails_at
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def saver(cluster, name, count, dollars):
    """A wallet with `count` deposits of so many `dollars` each, which has made no call."""
    wallet = Wallet(cluster, cluster.root / name)
    wallet("init", *cluster.gateways)
    for done in range(0, count, 200):
        codes = [wallet("deposit-code") for _ in range(min(200, count - done))]
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda code: run("deposit", "--cluster", cluster.dir, code, dollars), codes))
        time.sleep(3)
        wallet.balance()
    return wallet


def within(seconds, wallet, *args):
    """The command's exit status and its last words, or `None` if it had to be killed."""
    try:
        done = at(wallet, *args, timeout=seconds)
    except subprocess.TimeoutExpired:
        return None, f"killed after {seconds} s"
    return done.returncode, said(done) if done.returncode else done.stdout.strip()[:60]


def fees(wallet):
    """The amounts of the wallet's own fees, by their purpose."""
    paid = collections.defaultdict(list)
    for entry in history(wallet):
        if entry["kind"] == "fee":
            paid[entry["purpose"]].append(entry["amount"])
    return paid


def restore_without_lists(c, backup):
    """Loses the ledger and the keepers' records, and follows docs/recover.md up to the replay of payouts."""
    others = c.role("store") + c.role("gateway")
    ops.lose_ledger(c)
    ops.end(*c.role("store"))
    for n in c.role("store"):
        for file in pathlib.Path(n["data_dir"]).glob("keeper-record-*"):
            file.unlink()
    done = ops.restore(c, backup)
    need(done.ok, f"the restore failed: {done.said}")
    ops.end(*c.role("gateway"))
    for n in c.role("ledger") + others:
        c.revive(n)
    until(lambda: ops.qm(c, "keepers", "vouch", "--accept-loss").ok, 60, "the ledger took no vouching")
    ops.heal(c, 90)


def set_base_fee(c, fee):
    file = c.dir / "prices.toml"
    need('"$0.000001"' in file.read_text(), "the base fee is not the sample's")
    file.write_text(file.read_text().replace('"$0.000001"', f'"{fee}"', 1))
    ops.must(c, "provision")
    time.sleep(5)
