"""Small additions to the rig, for the wallet's scripts."""

import json
import shutil
import struct
import subprocess
import urllib.request

from lib.rig import DOLLAR, Wallet, need, run, until


def attempt(wallet, *args, timeout=90):
    """Runs a wallet command that may fail."""
    return subprocess.run(
        [wallet.program, "wallet", "--dir", str(wallet.path), *map(str, args)],
        capture_output=True,
        text=True,
        timeout=timeout,
    )


def start(wallet, *args):
    child = subprocess.Popen(
        [wallet.program, "wallet", "--dir", str(wallet.path), *map(str, args)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    wallet.cluster.children.append(child)
    return child


def figures(wallet, *more):
    """`balance --json`, also where it exits non-zero because money may be out of reach."""
    done = attempt(wallet, "balance", "--json", *more)
    need(done.stdout.strip(), f"set-up: balance printed nothing: {done.stderr[-200:]}")
    return json.loads(done.stdout)


def deposit(wallet, dollars):
    run("deposit", "--cluster", wallet.cluster.dir, wallet("deposit-code"), dollars)


def epoch(cluster):
    with urllib.request.urlopen(cluster.gateways[0] + "/quietmeter/v1/heads", timeout=10) as reply:
        heads = reply.read()
    return max(struct.unpack_from("<I", heads, at + 49)[0] for at in range(0, len(heads), 125))


def wait_for_epoch(cluster, wanted, seconds=120):
    until(lambda: epoch(cluster) >= wanted, seconds, f"set-up: epoch {wanted} never came")


def copy_of(wallet, name):
    shutil.copytree(wallet.path, wallet.cluster.root / name)
    return Wallet(wallet.cluster, wallet.cluster.root / name)


def dollars(nanos):
    return f"${nanos / DOLLAR:.6f}"
