"""What the cases made from reports about wallets and operators share."""

import contextlib
import glob
import http.client
import json
import os
import pathlib
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time

from lib.rig import CHAT, DOLLAR, Cluster, Wallet, binary, chat, need
from lib.tcp_hop import Splicing

NOBODY = 65534
for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[name]


def attempt(*args, env=None, timeout=40, program=None, **more):
    """Runs the product and never raises. `.said` is its stderr in one line; a run that hangs has `returncode` None."""
    argv = [program or binary(), *(a if isinstance(a, bytes) else str(a) for a in args)]
    try:
        done = subprocess.run(
            argv,
            capture_output=True,
            stdin=subprocess.DEVNULL,
            env={**os.environ, **(env or {})},
            timeout=timeout,
            **more,
        )
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(argv, None, late.stdout or b"", late.stderr or b"")
    done.out, done.said = (
        done.stdout.decode(errors="replace").strip(),
        " ".join(done.stderr.decode(errors="replace").split()),
    )
    done.ok = done.returncode == 0
    return done


def at(path, *args, **more):
    return attempt("wallet", "--dir", path, *args, **more)


def direct():
    return ["--direct"] if "--direct" in attempt("wallet", "init", "--help").out else []


def fresh(c, name, dollars=5, urls=None):
    """A funded wallet. With `urls`, it calls exactly those."""
    w = Wallet(c, c.root / name)
    w("init", *(direct() + urls if urls else c.gateways))
    if dollars:
        w.fund(dollars)
    return w


def held(path, *flags, **more):
    """Balance and pending together, or None if `balance` fails."""
    done = at(path, "balance", "--json", *flags, **more)
    return sum(json.loads(done.out)[key] for key in ("balance", "pending")) if done.ok else None


def recovered(path):
    """The money in reach after all that the manual offers, and what the first `balance` showed."""
    first = held(path)
    at(path, "repair")
    return held(path, "--catch-up"), first


def pays(path, **more):
    return at(path, "call", CHAT, "--data", chat("hello"), **more)


def usd(nanos):
    return "an error" if nanos is None else f"${nanos / DOLLAR:.2f}"


def survives(directory, content):
    return any(file.is_file() and file.read_bytes() == content for file in directory.rglob("*"))


def stop(child):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)
    child.wait()


def clock(offset):
    """The environment of a process whose date is off. Monotonic time and file times stay true."""
    home = pathlib.Path(tempfile.gettempdir(), f"bars-faketime-{os.getuid()}")

    def find():
        return os.environ.get("LIBFAKETIME") or next(
            (f for root in ("", home) for f in glob.glob(f"{root}/usr/lib/*/faketime/libfaketimeMT.so.1")),
            None,
        )

    if not find():
        home.mkdir(exist_ok=True)
        subprocess.run(
            "apt-get download libfaketime && dpkg-deb --extract ./*.deb .",
            shell=True,
            cwd=home,
            capture_output=True,
        )
    need(find(), "install libfaketime")
    return {
        "LD_PRELOAD": find(),
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


class Front(Splicing):
    """A hop before a gateway. Once `page` is set to (status, html), a web server answers in its place."""

    def __init__(self, url, host="127.0.0.1"):
        self.page, self.served = None, 0
        super().__init__(url, host)

    def serve(self, near):
        self.served += 1
        if not self.page:
            return self.splice(near)
        reader = near.makefile("rb")
        reader.readline()
        reader.read(int(http.client.parse_headers(reader)["Content-Length"] or 0))
        status, html = self.page
        near.sendall(
            f"HTTP/1.1 {status} X\r\nContent-Type: text/html\r\nContent-Length: {len(html)}\r\nConnection: close\r\n\r\n{html}".encode()
        )


def billing(c, path, body, node=0):
    import tomllib

    ledger = [n for n in tomllib.loads((c.dir / "topology.toml").read_text())["nodes"] if n.get("billing")][
        node
    ]
    tls = ssl.create_default_context(cafile=c.dir / "billing/authority.pem")
    tls.load_cert_chain(c.dir / "billing/identity.pem")
    host, port = ledger["billing"].rsplit(":", 1)
    link = http.client.HTTPConnection("ledger", timeout=30)
    link.sock = tls.wrap_socket(
        socket.create_connection((host, int(port))),
        server_hostname=f"{ledger['name']}.ledger.quietmeter.internal",
    )
    with contextlib.closing(link):
        link.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        reply = link.getresponse()
        return reply.status, json.loads(reply.read())


def hold(*cases):
    """Runs the cases in order on one cluster. Each returns whether it holds, and what it saw."""
    chosen, results = [case for case in cases if case.__name__ in sys.argv[1:]] or cases, []
    with Cluster() as cluster:
        for case in chosen:
            began = time.time()
            try:
                ok, line = case(cluster)
            except (SystemExit, Exception) as cause:
                ok, line = False, f"did not run to its end: {cause!r}"
            results.append((case.__name__, ok))
            if not ok or os.environ.get("VERBOSE"):
                print(
                    f"{case.__name__} ({'holds' if ok else 'fails'}, {time.time() - began:.0f} s): {line.replace(str(cluster.root), '')}",
                    flush=True,
                )
    failed = [name for name, ok in results if not ok]
    need(not failed, f"{len(failed)} of {len(results)} fail: {' '.join(failed)}")
    print(f"all {len(results)} hold")


def proxy_variable(c, names, scheme):
    """Whether `init` goes through the proxy that the environment names, or says that it does not."""

    class Counts(Front):
        def one(self, near):
            self.served += 1
            near.close()

    gateway, proxy = Front(c.gateways[0]), Counts(c.gateways[0])
    env = {name: proxy.url.replace("http", scheme) for upper in names for name in (upper, upper.lower())}
    # 127.1 is loopback, in a spelling that the usual exemption of loopback from proxies does not know.
    done = at(c.root / f"via-{scheme}", "init", *direct(), gateway.url.replace("127.0.0.1", "127.1"), env=env)
    ok = proxy.served > 0 and gateway.served == 0 or any(name in done.said.upper() for name in names)
    return (
        ok,
        f"with {'/'.join(names)}={scheme}://…, init exited {done.returncode} after {gateway.served} direct connections and {proxy.served} to the proxy, and did not name the variable",
    )


def as_user(c):
    """A directory and a copy of the binary for a user who is not root."""
    need(os.getuid() == 0, "run this as root")
    home = c.root / "plain"
    if not home.exists():
        (
            c.root.chmod(0o711),
            home.mkdir(),
            shutil.copy(binary(), home / "quietmeter"),
            os.chown(home, NOBODY, NOBODY),
        )
    return home, {"program": str(home / "quietmeter"), "user": NOBODY, "group": NOBODY, "extra_groups": []}


def code(deployment):
    """A deposit code that no wallet owns."""
    raw = b"\1" + bytes.fromhex(deployment)[:4] + os.urandom(31) + b"\0" + struct.pack("<I", 1)
    data, check = [int.from_bytes(raw, "big") << 2 >> 5 * i & 31 for i in reversed(range(66))], 1
    for value in [3, 3, 0, 17, 13] + data + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for bit, generator in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            check ^= generator * (top >> bit & 1)
    return "qm1" + "".join(
        "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[d]
        for d in data + [(check ^ 0x2BC830A3) >> 5 * i & 31 for i in reversed(range(6))]
    )
