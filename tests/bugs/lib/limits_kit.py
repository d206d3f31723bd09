"""A cluster of the shipped program that the lab can load, with each node on cores of its own."""

import base64
import collections
import contextlib
import functools
import http.client
import http.server
import json
import operator
import os
import pathlib
import queue
import re
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import types
import urllib.request

from lib import stress_kit
from lib.bench_load import cpu
from lib.front_wire import metrics, resident
from lib.rig import DATA, binary, free_port, need

for _name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[_name]
_most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (_most, _most))

# So that no other user of the disk is the cause of anything.
MEMORY = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
CORES = sorted(os.sched_getaffinity(0))[: int(os.environ.get("MOST_CORES", 8))]
os.sched_setaffinity(0, CORES)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))


def cores(*at):
    return {CORES[it] for it in at}


def suits(ok, why):
    """For a control that shows whether this machine can carry the load."""
    if not ok:
        raise stress_kit.Unfit(why)


def judged(case, least_cores=8):
    """As `stress_kit.judged`, on a machine that has the cores."""
    stress_kit.judged(lambda: suits(len(CORES) >= least_cores, f"this needs {least_cores} cores") or case())


class Farm:
    """`top` goes into the topology. `each` maps a role to more settings of its nodes, and `on` a role or name to cores."""

    def __init__(self, gateways=1, relays=1, stores=3, top="", shards=12, store="", backend=None, tls=False,
                 http2=True, each=None, on=None, prefix=None, prices=None, one_region=True):  # fmt: skip
        vars(self).update(locals())
        self.each, self.on, self.prefix = each or {}, on or {}, prefix or {}
        self.nodes, self.children, self.count, self.loads = [], [], {}, 0

    def __enter__(self):
        self.temp = tempfile.TemporaryDirectory(
            prefix="quietmeter-limits-", dir=DATA or MEMORY, ignore_cleanup_errors=True
        )
        self.root = pathlib.Path(self.temp.name)
        self.dir = self.root / "cluster"
        try:
            self.dir.mkdir(mode=0o700)
            prices = self.prices or pathlib.Path("crates/meter/sample-prices.toml").read_text()
            (self.dir / "prices.toml").write_text(prices)
            if self.tls:
                subprocess.run(
                    ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "key.pem", "-out", "chain.pem", "-subj", "/CN=loopback", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE", "-days", "2"],
                    cwd=self.dir, check=True, capture_output=True,
                )  # fmt: skip
            counts = {"ledger": 3, "store": self.stores, "gateway": self.gateways, "relay": self.relays}
            for role, count in {**counts, "backend": int(not self.backend)}.items():
                for at in range(count):
                    is_spread = role in ("ledger", "store") or not self.one_region
                    self.list(role, f"r{at % 3 if is_spread else 0}")
            self.provision()
            self.up(*self.nodes)
            self.must("found")
            self.heal()
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for child in [it for it in self.children if it.poll() is None]:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        for child in self.children:
            child.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.rmtree(keep, ignore_errors=True)
            os.makedirs(keep)
            for log in self.root.glob("*.log"):
                shutil.copy(log, keep)
        self.temp.cleanup()

    def list(self, role, region):
        number = self.count[role] = self.count.get(role, -1) + 1
        name, port, admin = f"{role}-{number}", free_port(), free_port()
        scheme = "https" if self.tls and role in ("gateway", "relay") else "http"
        self.nodes.append(
            {"name": name, "role": role, "region": region, "port": port, "admin": admin,
             "billing": role == "ledger" and free_port(), "url": f"{scheme}://127.0.0.1:{port}",
             "admin_url": f"http://127.0.0.1:{admin}", "data_dir": self.root / "data" / name,
             "log": self.root / f"{name}.log"}
        )  # fmt: skip
        return self.nodes[-1]

    def provision(self):
        url = self.backend or f"{'h2c' if self.http2 else 'http'}://127.0.0.1:{self['backend-0']['port']}"
        text = f'version = 1\nprices = "prices.toml"\n[backend]\nurl = "{url}"\n{self.top}\n[store]\n{self.store}\n'
        text += f"shards = {self.shards}\n" if self.shards else ""
        for n in self.nodes:
            text += "[[nodes]]\n" + "".join(f'{it} = "{n[it]}"\n' for it in ("name", "role", "region"))
            text += f'address = "127.0.0.1:{n["port"]}"\nadmin = "127.0.0.1:{n["admin"]}"\n'
            text += f'billing = "127.0.0.1:{n["billing"]}"\n' if n["billing"] else ""
            text += 'tls = { chain = "chain.pem", key = "key.pem" }\n' * n["url"].startswith("https")
            text += self.each.get(n["name"], self.each.get(n["role"], "")) + "\n"
        (self.dir / "topology.toml").write_text(text)
        is_new = not (self.dir / "secrets").exists()
        if is_new:
            self.must("provision", program="quietmeter-lab")
        self.id = re.search("[0-9a-f]{64}", self.must("provision"))[0]

    def __getitem__(self, name):
        return next(n for n in self.nodes if n["name"] == name)

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def spawn(self, argv, log, on=None, out=None):
        where = ["taskset", "-c", ",".join(map(str, on or self.on.get("rest", CORES)))]
        with open(log, "a") as sink:
            child = subprocess.Popen(
                [*where, *map(str, argv)], stdout=out or sink, stderr=sink, start_new_session=True
            )
        self.children.append(child)
        return child

    def up(self, *nodes):
        for n in nodes:
            prefix = self.prefix.get(n["name"], self.prefix.get(n["role"], []))
            argv = [
                *prefix,
                binary(),
                "run",
                "--bundle",
                self.dir / "nodes" / n["name"],
                "--data",
                n["data_dir"],
            ]
            n["child"] = self.spawn(argv, n["log"], self.on.get(n["name"], self.on.get(n["role"])))
            n["pid"] = n["child"].pid

    def down(self, *nodes, how=signal.SIGKILL):
        for n in nodes:
            n["child"].send_signal(how)
        for n in nodes:
            n["child"].wait(200)

    def qm(self, *args, program="quietmeter", timeout=120):
        argv = [binary(program), *map(str, args), "--cluster", self.dir]
        return subprocess.run(argv, capture_output=True, text=True, timeout=timeout)

    def must(self, *args, **more):
        done = self.qm(*args, **more)
        need(done.returncode == 0, f"`{args[0]}` failed: {done.stdout[-200:]} {done.stderr[-400:]}")
        return done.stdout

    def status(self):
        return json.loads(self.qm("status", "--json").stdout or "{}")

    def problems(self):
        return [it["problem"] for it in self.status().get("attention", [])]

    def heals(self, seconds):
        ends = time.time() + seconds
        while not self.status().get("healthy"):
            if time.time() > ends:
                return False
            time.sleep(0.4)
        return True

    def heal(self, seconds=90):
        need(self.heals(seconds), f"the cluster did not become healthy: {self.problems()}")

    def audit(self):
        return json.loads(self.must("audit", "--json"))

    def load(self, workload, rate, flags="", on=None):
        self.loads += 1
        return Load(self, f"load-{self.loads}", workload, rate, flags, on)

    def wallet(self, name, dollars, relay=None):
        """A funded wallet's directory."""
        path = self.root / name
        trust = ["--ca", self.dir / "chain.pem"] * self.tls
        urls = (
            [self["gateway-0"]["url"], "--relay", relay] if relay else [n["url"] for n in self.role("relay")]
        )
        self.ask(path, "init", *urls, *trust, "--deployment", self.id)
        self.must("deposit", self.ask(path, "deposit-code"), dollars)
        return path

    def ask(self, wallet, *args, timeout=120):
        argv = [binary(), "wallet", "--dir", wallet, *map(str, args)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)
        need(done.returncode == 0, f"`wallet {args[0]}` failed: {done.stderr[-300:]}")
        return done.stdout.strip()

    def serve(self, wallet, *options, on=None):
        """Its proxy's port and process."""
        port, log = free_port(), self.root / f"{wallet.name}.log"
        log.write_text("")
        argv = [binary(), "wallet", "--dir", wallet, "serve", "--listen", f"127.0.0.1:{port}", *options]
        child, ends = self.spawn(argv, log, on), time.time() + 60
        while "ready" not in log.read_text():
            need(
                time.time() < ends and child.poll() is None,
                f"the proxy did not start: {log.read_text()[-200:]}",
            )
            time.sleep(0.1)
        return port, child


def read(node):
    """Its metrics, CPU time, MiB and descriptors, or what can be had of them."""
    found = {}
    with contextlib.suppress(Exception):
        found.update(
            cpu=cpu(node), mib=resident(node["pid"]), files=len(os.listdir(f"/proc/{node['pid']}/fd"))
        )
        found.update(metrics(node))
    return found


def total(nodes, name):
    return sum(value for n in nodes for key, value in read(n).items() if key.startswith(name))


class Load:
    """The lab's bench. It checks every answer and ticket."""

    def __init__(self, farm, name, workload, rate, flags, on):
        self.farm, file, self.out = farm, farm.root / f"{name}.toml", farm.root / f"{name}.json"
        self.log = farm.root / f"{name}.log"
        file.write_text(workload)
        self.before = total(farm.role("gateway"), "admissions_total")
        argv = [binary("quietmeter-lab"), "bench", "--json", "--cluster", farm.dir, "--workload", file]
        with self.out.open("w") as out:
            self.child = farm.spawn(
                [*argv, "--rate", rate, *flags.split()], self.log, on or farm.on.get("load"), out
            )

    def begun(self):
        ends = time.time() + 150
        while total(self.farm.role("gateway"), "admissions_total") < self.before + 20:
            need(time.time() < ends and self.child.poll() is None, f"no load: {self.log.read_text()[-300:]}")
            time.sleep(0.1)
        self.began = time.time()
        return self

    def at(self, second):
        time.sleep(max(0, self.began + second - time.time()))

    def report(self, seconds=200):
        self.child.wait(seconds)
        need(text := self.out.read_text(), f"the load gave no report: {self.log.read_text()[-300:]}")
        return json.loads(text)


def workload(calls, phases, **settings):
    """`phases` are (seconds, multiple of the rate)."""
    listed = ", ".join(f'{{ duration = "{length}s", load = {float(load)} }}' for length, load in phases)
    settings = {"connections": '"sealed"', "real_wallets": 0, "calls_per_connection": 16, **settings}
    return "".join(f"{k} = {str(v).lower()}\n" for k, v in settings.items()) + f"phases = [{listed}]\n{calls}"


def brief(report, step=1):
    print({it: report[it] for it in ("paid", "failed", "wrong_causes", "void_cause", "events", "charged")})
    rows = report["seconds"]
    groups = [rows[at : at + step] for at in range(0, len(rows), step)]
    print(" offered/paid/failed/p99:", *(
        "/".join([*(str(sum(it[k] for it in g) // len(g)) for k in ("offered", "paid", "failed")),
                  f"{max(it['p99_ms'] for it in g):.0f}"]) for g in groups), flush=True)  # fmt: skip


def calls(lasts=None, weight=1, request=1024, tokens=186, more=""):
    """Whole replies, which the backend sends after `lasts` seconds."""
    delay = f'delay = ["{lasts[0]}s", "{lasts[1]}s"]\n' if lasts else ""
    sizes = f"request_bytes = [{request}, {request}]\nanswer_tokens = [{tokens}, {tokens}]\n"
    return f"[[calls]]\nweight = {weight}\n{sizes}{delay}{more}\n"


DEVICE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
static void wait_for_device(void) {
    char text[32] = {0};
    int file = open(getenv("SYNC_TIME_FILE"), O_RDONLY);
    if (file < 0) return;
    if (read(file, text, 31) > 0) usleep(1000 * atoi(text));
    close(file);
}
int fdatasync(int file) { wait_for_device(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file); }
int fsync(int file) { wait_for_device(); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file); }
"""


class Device:
    """A disk whose syncs can be made to take longer, for the nodes that start behind `prefix`."""

    def __init__(self):
        self.temp = tempfile.TemporaryDirectory()
        library, self.file = (pathlib.Path(self.temp.name, it) for it in ("device.so", "ms"))
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=DEVICE.encode(), check=True
        )
        self.prefix = ["env", f"LD_PRELOAD={library}", f"SYNC_TIME_FILE={self.file}"]

    def syncs_take(self, ms):
        self.file.with_suffix(".new").write_text(str(ms))
        self.file.with_suffix(".new").replace(self.file)


class App:
    """Calls through a wallet's proxy, each in a thread of its own. An outcome keeps only the end of its `body`."""

    def __init__(self, port):
        self.port, self.threads, self.outcomes = port, [], []
        threading.stack_size(256 << 10)

    def call(self, prompt, path="/v1/chat/completions", pause=0, **more):
        request = {
            "model": "sim",
            "max_tokens": 200,
            "messages": [{"role": "user", "content": prompt}],
            **more,
        }
        self.start(path, request, pause)

    def start(self, path, request, pause=0):
        self.threads.append(threading.Thread(target=self.send, args=(path, request, pause), daemon=True))
        self.threads[-1].start()

    def send(self, path, request, pause=0):
        began = time.time()
        outcome = types.SimpleNamespace(
            status=None, body=b"", length=0, is_whole=False, began=began, request=request
        )
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=200)
        try:
            link.request("POST", path, json.dumps(request), {"Content-Type": "application/json"})
            reply = link.getresponse()
            outcome.status = reply.status
            time.sleep(pause)
            while piece := reply.read(1 << 16):
                outcome.body, outcome.length = outcome.body[-600:] + piece, outcome.length + len(piece)
            outcome.body, outcome.is_whole = outcome.body[-600:], not reply.length
        except (OSError, http.client.HTTPException) as cause:
            outcome.body = getattr(cause, "partial", repr(cause).encode())
        link.close()
        outcome.took = time.time() - began
        self.outcomes.append(outcome)
        return outcome

    def wait(self, seconds=150):
        ends = time.time() + seconds
        for thread in self.threads:
            thread.join(max(0, ends - time.time()))
        return self.outcomes

    def tally(self):
        def kind(it):
            error = re.search(rb'"code": ?"(\w+)"', it.body[-600:])
            return f"{it.status}{'' if it.is_whole else ' cut'}{' ' + error[1].decode() if error else ''}"

        return dict(collections.Counter(map(kind, self.outcomes)))


def charges(farm, wallet, seconds=60):
    """What the wallet's history says that its calls cost, once none is pending."""
    ends = time.time() + seconds
    while json.loads(farm.ask(wallet, "balance", "--json"))["pending"]:
        need(time.time() < ends, "money is still pending")
        time.sleep(0.5)
    listed = [it for it in json.loads(farm.ask(wallet, "history", "--json")) if "path" in it]
    return [it["amount"] for it in listed if not it["path"].startswith("/quietmeter/")]


def backend_calls(farm, query=""):
    with urllib.request.urlopen(
        f"http://127.0.0.1:{farm['backend-0']['port']}/sim/calls{query}", timeout=20
    ) as reply:
        return json.load(reply)


def codes(farm, count):
    """Deposit codes that nobody owns."""
    sample = farm.__dict__.get("sample_code") or farm.ask(farm.wallet("sample", 1), "deposit-code")
    farm.sample_code, letters = sample, "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
    text = (int("".join(f"{letters.index(it):05b}" for it in sample[3:-6]), 2) >> 2).to_bytes(41, "big")
    terms = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
    table = [
        functools.reduce(operator.xor, (t for i, t in enumerate(terms) if top >> i & 1), 0)
        for top in range(32)
    ]
    for _ in range(count):
        number = int.from_bytes(text[:5] + b"\0" + os.urandom(30) + b"\0" + text[37:], "big") << 2
        values, check = [number >> at & 31 for at in range(325, -1, -5)], 1
        for value in (3, 3, 0, 17, 13, *values, 0, 0, 0, 0, 0, 0):
            check = (check & 0x1FFFFFF) << 5 ^ value ^ table[check >> 25]
        check ^= 0x2BC830A3
        yield "qm1" + "".join(
            letters[it] for it in (*values, *(check >> at & 31 for at in range(25, -1, -5)))
        )


def bill(farm, node, deposits, timeout=120):
    """Posts to a ledger node's billing API."""
    tls = ssl.create_default_context(cafile=farm.dir / "billing/authority.pem")
    tls.load_cert_chain(farm.dir / "billing/identity.pem")
    link = http.client.HTTPConnection("ledger", timeout=timeout)
    plain = socket.create_connection(("127.0.0.1", node["billing"]), timeout)
    link.sock = tls.wrap_socket(plain, server_hostname=f"{node['name']}.ledger.quietmeter.internal")
    with contextlib.closing(link):
        body = json.dumps({"deposits": [{"code": it, "nano_dollars": 10**9} for it in deposits]})
        link.request("POST", "/v1/deposits", body, {"Content-Type": "application/json"})
        reply = link.getresponse()
        return reply.status, json.loads(reply.read())


class Painter(http.server.ThreadingHTTPServer):
    """An image server. A prompt's number says how many seconds after `go` its answer comes."""

    request_queue_size, daemon_threads = 4096, True

    def __init__(self, image_bytes):
        super().__init__(("127.0.0.1", 0), Painting)
        image = base64.b64encode(os.urandom(image_bytes // 4 * 3)).decode()
        self.answer = json.dumps({"created": 1, "data": [{"b64_json": image}]}).encode()
        self.url, self.go, self.prompts = f"http://127.0.0.1:{self.server_port}", threading.Event(), []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class Painting(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_POST(self):
        prompt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["prompt"]
        self.server.prompts.append(prompt)
        self.server.go.wait(120)
        time.sleep(float(prompt))
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(self.server.answer)))
        self.end_headers()
        self.wfile.write(self.server.answer)


def order_images(app, painter, count, spread):
    """Returns once the server has them all. It answers them within `spread` seconds of `painter.go.set()`."""
    painter.go.clear(), painter.prompts.clear()
    for at in range(count):
        app.start("/v1/images/generations", {"prompt": f"{at * spread / count:.6f}", "n": 1})
    ends = time.time() + 60
    while len(painter.prompts) < count:
        need(time.time() < ends, f"only {len(painter.prompts)} of {count} calls began: {app.tally()}")
        time.sleep(0.1)


class Line:
    """A TCP hop whose connections share so many bytes a second towards their callers."""

    def __init__(self, port, bytes_per_second):
        self.to, self.rate, self.free_at, self.lock = port, bytes_per_second, 0, threading.Lock()
        self.server = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.server.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
            if far.connect_ex(("127.0.0.1", self.to)):
                near.close()
                continue
            for ends in (near, far, False), (far, near, True):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_limited):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 17):
                if is_limited and self.rate:
                    with self.lock:
                        due = self.free_at = max(self.free_at, time.time() - 0.02) + len(data) / self.rate
                    time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def peak_mib(node):
    return (
        int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{node['pid']}/status").read_text())[1]) // 1024
    )


def small_relay():
    """A cluster whose relay has the first core to itself, or shares it with `neighbours`."""
    each = {"gateway": "threads = 3", "backend": "threads = 1", "relay": "threads = 1"}
    return Farm(
        tls=True, each=each, on={"relay": cores(0), "gateway": cores(1, 2, 3), "rest": cores(3, 4, 5, 6, 7)}
    )


def short_calls(farm, rate, phases, calls_per_connection):
    """Sealed, from callers who retry as wallets do."""
    settings = {
        "persistent": True,
        "tls": True,
        "wallets": 60_000,
        "calls_per_connection": calls_per_connection,
    }
    return farm.load(workload(calls(), phases, **settings), rate, "--load-threads 3").begun()


def follow(load, seconds):
    """The calls that gateways have admitted in each of the load's first seconds."""
    counts = []
    for second in range(1, seconds + 2):
        load.at(second)
        counts.append(total(load.farm.role("gateway"), "admissions_total"))
    return [round(new - old) for old, new in zip(counts, counts[1:], strict=False)]


def mean(values):
    return sum(values) / len(values)


class Distance:
    """Puts a hop before each store node, which delays every byte by `one_way` seconds once that is set."""

    def __init__(self, farm):
        self.one_way = 0
        for node in farm.role("store"):
            settings, port = farm.dir / "nodes" / node["name"] / "node.toml", free_port()
            farm.down(node, how=signal.SIGTERM)
            listed = f'address = "127.0.0.1:{node["port"]}"'
            settings.write_text(
                re.sub(f"(?m)^{listed}", f'address = "127.0.0.1:{port}"', settings.read_text(), count=1)
            )
            server = socket.create_server(("127.0.0.1", node["port"]), backlog=128)
            threading.Thread(target=self.accept, args=(server, port), daemon=True).start()
            farm.up(node)
            farm.heal()

    def accept(self, server, port):
        while True:
            near, far = server.accept()[0], socket.socket()
            if far.connect_ex(("127.0.0.1", port)):
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                for work, end in (self.take, source), (self.give, sink):
                    threading.Thread(target=work, args=(end, line), daemon=True).start()

    def take(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                line.put((time.time() + self.one_way, data))
        line.put(None)

    def give(self, sink, line):
        with contextlib.suppress(OSError):
            while item := line.get():
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
