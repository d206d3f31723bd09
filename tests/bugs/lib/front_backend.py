"""A backend whose every byte, and whose way of closing, a test chooses."""

import re
import socket
import struct
import threading


def abort(link):
    """Closes with a reset."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()


class Scripted:
    """Calls `answer(link, body)` for each request that it has read whole. A true result keeps the connection."""

    def __init__(self, answer):
        self.answer, self.calls = answer, []
        self.server = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()

    def serve(self, link):
        unread = b""
        try:
            while True:
                while b"\r\n\r\n" not in unread or len(unread.split(b"\r\n\r\n", 1)[1]) < length(unread):
                    if not (data := link.recv(1 << 20)):
                        return link.close()
                    unread += data
                body, unread = unread.split(b"\r\n\r\n", 1)[1], b""
                self.calls.append(body)
                if not self.answer(link, body):
                    return link.close()
        except OSError:
            link.close()


def length(request):
    found = re.search(rb"(?i)\r\ncontent-length: *(\d+)", request.split(b"\r\n\r\n", 1)[0])
    return int(found[1]) if found else 0


def in_front_of(cluster, backend):
    """Starts a rig's cluster with this backend in place of the recording one."""
    import pathlib
    import tempfile

    cluster.temp = tempfile.TemporaryDirectory()
    cluster.root = pathlib.Path(cluster.temp.name)
    cluster.dir, cluster.backend = cluster.root / "cluster", backend
    import contextlib

    stack = contextlib.ExitStack()
    stack.push(cluster.start())
    return stack
