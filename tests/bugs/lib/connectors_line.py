"""A slow line in front of a server. All connections over it share its rate, in turns."""

import contextlib
import socket
import threading
import time
import urllib.parse


class Lane:
    def __init__(self, rate):
        self.rate, self.free_at, self.lock, self.open = rate, 0, threading.Lock(), threading.Event()
        self.open.set()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(4096 if self.rate else 1 << 16):
                self.open.wait()
                if self.rate:
                    with self.lock:
                        self.free_at = arrives = max(self.free_at, time.time() - 0.01) + len(data) / self.rate
                    time.sleep(max(0, arrives - time.time()))
                sink.sendall(data)
        for end, how in (sink, socket.SHUT_WR), (source, socket.SHUT_RD):
            with contextlib.suppress(OSError):
                end.shutdown(how)


class Line:
    """Set `up.rate` and `down.rate` in bytes a second. None is no limit."""

    def __init__(self, url):
        self.far, self.up, self.down = urllib.parse.urlsplit(url), Lane(None), Lane(None)
        self.server = self.narrow()
        self.server.bind(("127.0.0.1", 0))
        self.server.listen(128)
        self.url = self.far._replace(netloc=f"127.0.0.1:{self.server.getsockname()[1]}").geturl()
        threading.Thread(target=self.accept, daemon=True).start()

    def stall(self, seconds):
        """Holds all bytes back for so long, and loses none."""
        for lane in self.up, self.down:
            lane.open.clear()
            threading.Timer(seconds, lane.open.set).start()

    @staticmethod
    def narrow():
        """A socket that holds little, with packets of the usual size."""
        end = socket.socket()
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return end

    def accept(self):
        while True:
            near, far = self.server.accept()[0], self.narrow()
            if far.connect_ex((self.far.hostname, self.far.port)):
                near.close()
                continue
            for lane, source, sink in (self.up, near, far), (self.down, far, near):
                threading.Thread(target=lane.carry, args=(source, sink), daemon=True).start()
