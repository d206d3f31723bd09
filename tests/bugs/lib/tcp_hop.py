"""The TCP proxy that scripts put between two programs. Each fault is a subclass, which says what becomes of the bytes."""

import contextlib
import select
import socket
import threading
import urllib.parse


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


class Hop:
    """It listens at its own `url`, and gives each direction of a connection to `far` a thread that runs `carry`."""

    def __init__(self, far, host="127.0.0.1", port=0):
        self.far, is_ipv6 = urllib.parse.urlsplit(far), ":" in host
        family = socket.AF_INET6 if is_ipv6 else socket.AF_INET
        self.server = socket.create_server((host, port), family=family, backlog=512)
        self.port = self.server.getsockname()[1]
        self.url = self.far._replace(netloc=f"{f'[{host}]' if is_ipv6 else host}:{self.port}").geturl()
        background(self.accept)

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                self.take(near)
            except OSError:
                near.close()

    def connect(self):
        """To refuse the caller, raise an `OSError`."""
        return socket.create_connection((self.far.hostname, self.far.port))

    def take(self, near):
        self.join(near, self.connect())

    def join(self, near, far):
        for source, sink in (near, far), (far, near):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(self.carry, source, sink)

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Splicing(Hop):
    """For a fault that strikes both directions at once. Each connection has one thread, and closes when `serve` returns."""

    def take(self, near):
        def serve_and_close():
            with near, contextlib.suppress(OSError):
                self.serve(near)

        background(serve_and_close)

    def serve(self, near):
        self.splice(near)

    def splice(self, near, lasts=lambda: True, passes=lambda data: True):
        with self.connect() as far:
            while lasts():
                for source in select.select([near, far], [], [], 0.05)[0]:
                    if not (lasts() and (data := source.recv(1 << 16)) and passes(data)):
                        return
                    (far if source is near else near).sendall(data)
