"""Faults between the nodes of a `dev` cluster, with no privileges."""

import contextlib
import os
import pathlib
import re
import select
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.request

from lib.rig import chat, free_port, need, pay, thread_states, until

for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[name]


def alive(node):
    """The first thread can be a zombie while others still hold the node's files."""
    return bool(thread_states(node["pid"]))


def end(node, how=signal.SIGKILL):
    """Ends a node, cleanly with SIGTERM, and waits until it is gone."""
    os.kill(node["pid"], how)
    until(lambda: not alive(node), 20, f"{node['name']} did not stop")


def healthy(c, seconds=40):
    deadline = time.time() + seconds
    while not c.status().get("healthy"):
        need(time.time() < deadline, f"set-up: the cluster did not become healthy: {problems(c)}")
        time.sleep(0.3)


def problems(c):
    return [item["problem"] for item in c.status().get("attention", [])]


class Network:
    """Puts a hop before each store node. Links for which `(caller, callee)` is in `cut` carry nothing."""

    def __init__(self, c, roles=("store",)):
        self.c, self.cut = c, set()
        for node in [n for n in c.nodes if n["role"] in roles]:
            settings = pathlib.Path(node["argv"][node["argv"].index("--bundle") + 1], "node.toml")
            text = settings.read_text()
            listed = int(re.search(r'(?m)^address = "127.0.0.1:(\d+)"', text).group(1))
            port = free_port()
            end(node, signal.SIGTERM)
            settings.write_text(
                text.replace(f'address = "127.0.0.1:{listed}"', f'address = "127.0.0.1:{port}"', 1)
            )
            server = socket.create_server(("127.0.0.1", listed), backlog=128)
            threading.Thread(target=self.accept, args=(server, node["name"], port), daemon=True).start()
            c.revive(node)
            healthy(c)

    def sever(self, one, other):
        self.cut |= {(one, other), (other, one)}

    def owner(self, near):
        """The node that opened this connection, found by its socket's inode."""
        home = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
        ports = struct.pack("!HH", near.getpeername()[1], near.getsockname()[1])
        query = (
            struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF)
            + ports
            + home * 2
            + struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
        )
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, 4) as diag:
            diag.send(struct.pack("=IHHII", 16 + len(query), 20, 1, 0, 0) + query)
            answer = diag.recv(4096)
        if struct.unpack_from("=H", answer, 4)[0] != 20:
            return None
        sockets = {f"socket:[{struct.unpack_from('=I', answer, 84)[0]}]"}
        for node in self.c.nodes:
            with contextlib.suppress(OSError):
                for file in os.scandir(f"/proc/{node['pid']}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(file.path) in sockets:
                            return node["name"]

    def accept(self, server, name, port):
        while True:
            threading.Thread(target=self.carry, args=(server.accept()[0], name, port), daemon=True).start()

    def carry(self, near, name, port):
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
            link, was_cut = (self.owner(near), name), False
            for end_ in near, far:
                end_.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                ready = select.select([near, far], [], [], 0.1)[0]
                if was_cut and link not in self.cut:
                    return  # bytes were dropped, so the link cannot go on
                for source in ready:
                    if not (data := source.recv(65536)):
                        return
                    if link in self.cut:
                        was_cut = True
                    else:
                        (far if source is near else near).sendall(data)


def spends(wallet, tag, count):
    """That many signed calls, as (prompt, body, spend)."""
    bodies = [(f"{tag}-{n}", chat(f"{tag}-{n}")) for n in range(count)]
    return [(prompt, body, wallet.sign(body)) for prompt, body in bodies]


def status_of(url, body, spend):
    try:
        return pay(url, body, spend)[0]
    except OSError:
        return None


@contextlib.contextmanager
def small_disks(c):
    """Moves each store node to a file system of 64 MiB. It needs a mount namespace."""
    mounted = []
    try:
        for node in c.role("store"):
            end(node)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", node["data_dir"]], check=True)
            mounted.append(node["data_dir"])
            c.revive(node)
            healthy(c)
        yield
    finally:
        for path in mounted:
            subprocess.run(["umount", "-l", path])


def leave_free(node, size):
    space = os.statvfs(node["data_dir"])
    with open(pathlib.Path(node["data_dir"], "ballast"), "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, space.f_bavail * space.f_frsize - size)


def gauge(node, name):
    """The sum of a store metric's series."""
    text = urllib.request.urlopen(node["admin_url"] + "/metrics", timeout=10).read().decode()
    return sum(
        float(line.split()[-1])
        for line in text.splitlines()
        if re.match(f"quietmeter_store_{name}[ {{]", line)
    )


def records(node):
    return gauge(node, "records")


DEVICE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int is(const char *state) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("DEVICE_STATES"), state);
    return access(path, F_OK) == 0;
}
int fdatasync(int file) {
    usleep(5000);
    while (is("hung")) usleep(20000);
    if (is("failing")) { errno = EIO; return -1; }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
ssize_t pread64(int file, void *into, size_t size, off64_t at) {
    if (is("slow")) usleep(50000);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(file, into, size, at);
}
"""


def on_device(c, node):
    """Restarts a node on a device whose syncs take 5 ms. A file `hung`, `failing` or `slow` in the returned directory makes it worse."""
    states = c.root / f"device-{node['name']}"
    states.mkdir()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", states / "device.so", "-ldl"],
        input=DEVICE.encode(),
        check=True,
    )
    end(node, signal.SIGTERM)
    node["argv"] = ["env", f"LD_PRELOAD={states}/device.so", f"DEVICE_STATES={states}", *node["argv"]]
    c.revive(node)
    healthy(c)
    return states
