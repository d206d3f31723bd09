"""Verdicts, controls and small steps that several scripts share."""

import contextlib
import http.client
import json
import subprocess
import sys
import threading
import urllib.parse

from lib.rig import DOLLAR, Cluster, binary, run


def usd(nanos):
    return f"${nanos / DOLLAR:.6f}"


def attempt(*args, timeout=100):
    """A command that may fail."""
    return subprocess.run([binary(), *map(str, args)], capture_output=True, text=True, timeout=timeout)


def at(wallet, *args, timeout=100):
    return attempt("wallet", "--dir", wallet.path, *args, timeout=timeout)


def said(done):
    """The last thing that a command wrote to stderr."""
    return (done.stderr.strip().splitlines() or [""])[-1]


def control(ok, why):
    """Exit status 2 means that the set-up broke, and says nothing about the bug."""
    if not ok:
        print(f"SET-UP FAILED: {why}")
        sys.exit(2)


def verdict(ok, right, wrong):
    print(f"OK: {right}" if ok else f"BUG: {wrong}")
    sys.exit(0 if ok else 1)


def in_thread(work, *args, **more):
    """Returns the thread. Its `result` is what `work` returns or raises, as it does when a set-up gives up."""

    def body():
        try:
            thread.result = work(*args, **more)
        except (Exception, SystemExit) as cause:
            thread.result = cause

    thread = threading.Thread(target=body, daemon=True)
    thread.result = None
    thread.start()
    return thread


def stop(child):
    child.terminate()
    child.wait(70)


def audit(cluster):
    return json.loads(run("audit", "--cluster", cluster.dir, "--json"))


def metric(node, name):
    link = http.client.HTTPConnection(urllib.parse.urlsplit(node["admin_url"]).netloc, timeout=5)
    with contextlib.closing(link):
        link.request("GET", "/metrics")
        lines = link.getresponse().read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == name)


def epoch(cluster):
    return int(metric(cluster.role("gateway")[0], "quietmeter_gateway_epoch"))


class Selling(Cluster):
    """A `dev` cluster in front of a backend that answers with `handler`."""

    def __init__(self, handler, *flags):
        super().__init__(*flags)
        self.handler = handler

    def start(self):
        self.backend.RequestHandlerClass = self.handler
        return super().start()
