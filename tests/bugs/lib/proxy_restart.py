"""A job of $1 whose proxy is killed and started again on its port."""

import socket
import threading
import time

from lib.connectors_shop import Scripted
from lib.rig import post, until

PRICES = '[[routes]]\npath = "/job"\napi = "per-call"\nprice = "$1"\n'
MAY_ANSWER = threading.Event()


class Job(Scripted):
    def answer(self, request):
        MAY_ANSWER.wait(30)
        self.begin(request.get("kind", "audio/mpeg"), ("Content-Length", request.get("bytes", 2)))
        self.wfile.write(b"7" * request.get("bytes", 2))


def port(w):
    return int(w.proxy.rsplit(":", 1)[1].split("/")[0])


def is_listening(w):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port(w))) == 0


def kill(w):
    w.server.kill()
    w.server.wait()


def start(c, w, program=None):
    c.spawn([program or c.program, "wallet", "--dir", w.path, "serve", "--listen", f"127.0.0.1:{port(w)}"])
    w.server = c.children[-1]
    until(lambda: is_listening(w), 30, "the proxy did not come back")
    time.sleep(0.5)


def repeat(w, body):
    return post(w.proxy, body, {"x-stainless-retry-count": "1"}, "/job")[0]
