"""Distance between the hosts of a `promises_world` deployment. Every packet that the router forwards waits in
a tunnel for its one-way time.

It needs /dev/net/tun and a C compiler, beside what `promises_world` needs.
"""

import itertools
import pathlib
import re
import struct
import subprocess

from lib import promises_world
from lib.promises_world import Net

TUNNEL = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
/* The file holds one byte pair for each two hosts: the one-way time in milliseconds. A host is the third byte of its address. */
typedef struct { long due, order; int size; unsigned char *bytes; } Packet;
static Packet heap[1 << 20];
static int count;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static int before(Packet *a, Packet *b) { return a->due < b->due || (a->due == b->due && a->order < b->order); }
static void push(Packet p) { int i = count++; for (; i && before(&p, &heap[(i - 1) / 2]); i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2]; heap[i] = p; }
static void pop(void) {
    Packet last = heap[--count];
    int i = 0;
    for (int c; (c = 2 * i + 1) < count; i = c) {
        if (c + 1 < count && before(&heap[c + 1], &heap[c])) c++;
        if (!before(&heap[c], &last)) break;
        heap[i] = heap[c];
    }
    heap[i] = last;
}
int main(int argc, char **argv) {
    volatile unsigned short *times = mmap(0, 2 << 16, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (ioctl(tun, TUNSETIFF, &request)) return 1;
    unsigned char bytes[65536];
    for (long order = 0;;) {
        long wait = count ? heap[0].due - now() : 1000000000L;
        wait = wait < 0 ? 0 : wait;
        ppoll(&(struct pollfd){tun, POLLIN}, 1, &(struct timespec){wait / 1000000000L, wait % 1000000000L}, 0);
        for (int size; count < (1 << 20) && (size = read(tun, bytes, sizeof bytes)) > 0;)
            if (size >= 20 && bytes[0] >> 4 == 4)
                push((Packet){now() + times[bytes[14] << 8 | bytes[18]] * 1000000L, order++, size, memcpy(malloc(size), bytes, size)});
        for (long t = now(); count && heap[0].due <= t; pop()) { if (write(tun, heap[0].bytes, heap[0].size)) {} free(heap[0].bytes); }
    }
}
"""


class FarNet(Net):
    """`round_trips` maps a pair of region numbers to milliseconds. A node is in the region of its number modulo 3, and any other host in region 0."""

    round_trips, home = {}, None

    def __init__(self):
        super().__init__()
        self.times, program = self.home / "one-way-times", self.home / "tunnel"
        self.times.write_bytes(bytes(2 << 16))
        subprocess.run(["cc", "-O2", "-xc", "-", "-o", program], input=TUNNEL.encode(), check=True)
        for name in "all", "default":
            pathlib.Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text(
                "0"
            )  # of this namespace alone
        self.ip(
            None,
            "tuntap add dev far mode tun",
            "link set far txqueuelen 20000 up",
            "route add default dev far table 7",
        )
        subprocess.Popen([program, self.times])

    def add(self, name):
        address = super().add(name)
        self.ip(None, f"rule add iif v{address.split('.')[2]} lookup 7 pref 100")
        self.spread(self.round_trips)
        return address

    def spread(self, round_trips, slow=None):
        """`slow` adds so many milliseconds to every round trip of those hosts."""
        self.round_trips, slow = round_trips, slow or {}

        def region(name):
            return int(found[1]) % 3 if (found := re.search(r"-(\d+)$", name)) else 0

        with open(self.times, "r+b") as times:
            for a, b in itertools.product(self.hosts, self.hosts):
                trip = (
                    round_trips.get(tuple(sorted((region(a), region(b)))), 0)
                    + slow.get(a, 0)
                    + slow.get(b, 0)
                )
                times.seek(2 * (int(self.address[a].split(".")[2]) << 8 | int(self.address[b].split(".")[2])))
                times.write(struct.pack("=H", trip // 2))


def far_apart(home, round_trips):
    """The next `World` has those round trips between its regions."""
    FarNet.home, FarNet.round_trips, promises_world.Net = home, round_trips, FarNet
