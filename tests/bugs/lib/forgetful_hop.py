"""Paid jobs at a backend whose connections can be made to fall silent."""

import select
import socket
import time
import urllib.parse

from lib.known_common import in_thread
from lib.rig import post

PRICES = '[[routes]]\npath = "/job"\napi = "per-call"\nprice = "$1"\n'
HANDLER = '(req, res) => req.resume().on("end", () => res.end("done"))'
BASE_FEE = 1000


class Hop:
    """A TCP hop before a backend, as a firewall or a balancer is. It forgets its connections at a new `era`,
    and one that carries the word `forget` at once."""

    def __init__(self, url):
        self.far, self.era, self.passed = urllib.parse.urlsplit(url), 0, bytearray()
        self.server = socket.create_server(("127.0.0.1", 0))
        self.url = f"{self.far.scheme}://127.0.0.1:{self.server.getsockname()[1]}"
        in_thread(self.accept)

    def accept(self):
        while True:
            in_thread(self.carry, self.server.accept()[0])

    def carry(self, near):
        era = self.era
        with near, socket.create_connection((self.far.hostname, self.far.port)) as far:
            while True:
                source = select.select([near, far], [], [])[0][0]
                if era != self.era:
                    time.sleep(3600)
                if not (data := source.recv(65536)):
                    return
                if b"forget" in data:
                    time.sleep(3600)
                self.passed += data
                (far if source is near else near).sendall(data)


def job(wallet, word, patience=15):
    try:
        return post(wallet.proxy, word, {"Content-Type": "text/plain"}, "/job", timeout=patience)[0]
    except TimeoutError:
        return None
