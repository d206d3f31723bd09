"""A SOCKS5 proxy to loopback alone, which counts the bytes that it has `carried`."""

import contextlib
import select
import socket
import threading


class Socks:
    def __init__(self):
        self.server, self.carried = socket.create_server(("127.0.0.1", 0)), 0
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.one, args=(self.server.accept()[0],), daemon=True).start()

    def one(self, near):
        def take(count):
            return near.recv(count, socket.MSG_WAITALL)

        with near, contextlib.suppress(OSError, IndexError):
            if 2 in take(take(2)[1]):
                near.sendall(b"\5\2")
                take(take(2)[1]), take(take(1)[0])
                near.sendall(b"\1\0")
            else:
                near.sendall(b"\5\0")
            kind = take(4)[3]
            take({1: 4, 4: 16}.get(kind) or take(1)[0])
            with socket.create_connection(("127.0.0.1", int.from_bytes(take(2), "big"))) as far:
                near.sendall(b"\5\0\0\1" + bytes(6))
                while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
                    self.carried += len(data)
                    (far if source is near else near).sendall(data)
