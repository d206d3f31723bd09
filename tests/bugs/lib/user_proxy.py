"""A wallet's proxy with options of its own, and a slow line in front of a relay."""

import contextlib
import socket
import threading
import time
import urllib.parse

from lib.known_common import control
from lib.rig import CHAT, post


def serve(cluster, wallet, *options):
    """Returns the proxy's URL."""
    log = cluster.spawn(
        [cluster.program, "wallet", "--dir", str(wallet.path), "serve", "--listen", "127.0.0.1:0", *options]
    )
    deadline = time.time() + 40
    while not (
        ready := [line.split()[1] for line in log.read_text().splitlines() if line.startswith("ready ")]
    ):
        control(time.time() < deadline, "the wallet's proxy did not start")
        time.sleep(0.1)
    return ready[0]


def timed(url, body, timeout, path=CHAT):
    """The status, or None if there was no answer in time, and the seconds that it took."""
    began = time.time()
    try:
        return post(url, body, path=path, timeout=timeout)[0], time.time() - began
    except TimeoutError:
        return None, time.time() - began


def send_only(url, body, path=CHAT):
    """Sends a request and returns its open socket."""
    far, body = urllib.parse.urlsplit(url), body.encode()
    link = socket.create_connection((far.hostname, far.port))
    link.sendall(
        f"POST {path} HTTP/1.1\r\nHost: {far.netloc}\r\nContent-Type: application/json\r\n"
        f"Content-Length: {len(body)}\r\n\r\n".encode()
        + body
    )
    return link


class Uplink:
    """A TCP hop whose connections share `rate` bytes a second towards `url`. It counts those in `carried`."""

    def __init__(self, url, rate):
        self.far, self.rate, self.carried = urllib.parse.urlsplit(url), rate, 0
        self.lock, self.free_at = threading.Lock(), 0
        self.server = socket.create_server(("127.0.0.1", 0))
        self.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.server.accept()[0], socket.create_connection((self.far.hostname, self.far.port))
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(source, sink, source is near), daemon=True).start()

    def carry(self, source, sink, is_up):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if is_up:
                    with self.lock:
                        self.free_at = due = max(self.free_at, time.time()) + len(data) / self.rate
                        self.carried += len(data)
                    time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)
