"""A delay line for the router of promises_world: packets between hosts can be late, jittered, reordered,
repeated, slow or too large.

It reads and writes a TUN device inside the script's own network namespace, so it needs no netem.
"""

import fcntl
import heapq
import itertools
import json
import os
import pathlib
import random
import select
import socket
import struct
import subprocess
import sys
import threading
import time


class Line:
    def __init__(self, net):
        self.net, self.rules, self.lock = net, {}, threading.Lock()
        self.process = subprocess.Popen(
            [sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert self.process.stdout.readline(), "no TUN device"
        for name in "all", "default", "line":
            pathlib.Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text(
                "0"
            )  # of this namespace alone
        net.ip(
            None,
            "link set line up txqueuelen 20000",
            "route add default dev line table 100",
            "rule add pref 100 iif line lookup main",
            "rule add pref 101 iif lo lookup main",
            "rule add pref 102 lookup 100",
        )

    def set(self, key, edges=None, **terms):
        """`delay` and `jitter` are seconds, `rate` is bytes a second, `largest` is bytes, and `reorder`, `repeat` and `loss` are shares.
        Each pair has the `rate` to itself, unless they name one `wire`. It queues packets for up to `buffer` seconds."""
        with self.lock:
            self.rules.pop(key, None)
            if edges:
                self.rules[key] = ([(self.net.address[a], self.net.address[b]) for a, b in edges], terms)
            self.process.stdin.write(json.dumps(list(self.rules.values())).encode() + b"\n")
            self.process.stdin.flush()


def carry():
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(
        tun, 0x400454CA, struct.pack("16sH", b"line", 0x1001)
    )  # TUNSETIFF: a TUN device with no packet header
    print("ready", flush=True)
    queue, order, paths, last, busy, unread = [], itertools.count(), {}, {}, {}, b""
    while True:
        ready = select.select(
            [tun, 0], [], [], max(0.0005, queue[0][0] - time.monotonic()) if queue else None
        )[0]
        if 0 in ready:
            if not (more := os.read(0, 1 << 22)):
                return
            *lines, unread = (unread + more).split(b"\n")
            if lines:
                paths = {}
                for pairs, terms in json.loads(lines[-1]):
                    for a, b in pairs:
                        path = paths.setdefault(socket.inet_aton(a) + socket.inet_aton(b), {})
                        path.update(terms | dict(delay=path.get("delay", 0) + terms.get("delay", 0)))
        now = time.monotonic()
        for _ in range(500):
            try:
                packet = os.read(tun, 65536)
            except BlockingIOError:
                break
            pair = packet[12:20]
            if packet[0] >> 4 != 4:
                continue
            if not (path := paths.get(pair)):
                os.write(tun, packet)
                continue
            if len(packet) > path.get("largest", 65536) or random.random() < path.get("loss", 0):
                continue
            leaves = now
            if "rate" in path:
                wire = path.get("wire", pair)
                if busy.get(wire, 0) > now + path.get("buffer", 0.3):
                    continue
                leaves = busy[wire] = max(now, busy.get(wire, 0)) + len(packet) / path["rate"]
            due = leaves + path["delay"] + random.random() * path.get("jitter", 0)
            if random.random() >= path.get("reorder", 0):
                due = last[pair] = max(due, last.get(pair, 0))
            for _ in range(1 + (random.random() < path.get("repeat", 0))):
                heapq.heappush(queue, (due, next(order), packet))
        while queue and queue[0][0] <= now:
            os.write(tun, heapq.heappop(queue)[2])


if __name__ == "__main__":
    carry()
