"""Paid jobs at a backend whose connections can be made to fall silent."""

import time

from lib.rig import post
from lib.tcp_hop import Splicing

PRICES = '[[routes]]\npath = "/job"\napi = "per-call"\nprice = "$1"\n'
HANDLER = '(req, res) => req.resume().on("end", () => res.end("done"))'
BASE_FEE = 1000


class Hop(Splicing):
    """A hop before a backend, as a firewall or a balancer is. It forgets its connections at a new `era`,
    and one that carries the word `forget` at once."""

    def __init__(self, url):
        self.era, self.passed = 0, bytearray()
        super().__init__(url)

    def serve(self, near):
        era = self.era
        self.splice(near, lambda: era == self.era or time.sleep(3600), self.passes)

    def passes(self, data):
        if b"forget" in data:
            time.sleep(3600)
        self.passed += data
        return True


def job(wallet, word, patience=15):
    try:
        return post(wallet.proxy, word, {"Content-Type": "text/plain"}, "/job", timeout=patience)[0]
    except TimeoutError:
        return None
