"""Drives the product from outside, through the names in its manual.

Scripts run in the project's root, after `cargo build --release --workspace`.
"""

import contextlib
import http.client
import http.server
import json
import os
import pathlib
import queue
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from collections.abc import Collection

from lib.tcp_hop import Hop, background

CHAT = "/v1/chat/completions"
DOLLAR = 10**9
# Where clusters keep their files, if not in the usual temporary directory.
DATA = os.environ.get("QUIETMETER_TEST_DATA")

if "SCRIPT_SEED" not in os.environ:
    os.environ["SCRIPT_SEED"] = str(random.randrange(10**9))
    print(f"SCRIPT_SEED={os.environ['SCRIPT_SEED']}", file=sys.stderr)
random.seed(os.environ["SCRIPT_SEED"])


give_up = sys.exit  # Helpers that tell a broken set-up from the bug replace this.


def need(ok, why):
    if not ok:
        give_up(why)


def free_port():
    """One that stays this script's own: below those of the system and of `dev`, and claimed by name."""
    # Browsers and Node.js refuse to fetch from these.
    barred = {2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, *range(6665, 6670), 6679, 6697}
    for port in random.SystemRandom().sample([it for it in range(2000, 10_000) if it not in barred], 2000):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as claim:
            claim.bind(f"\0quietmeter-port-{port}")
            socket.create_server(("127.0.0.1", port)).close()
            claim.detach()
            return port
    give_up("no free port")


def binary(name="quietmeter"):
    path = pathlib.Path("target/release", name).resolve()
    need(path.exists(), f"no release build of {name}")
    return str(path)


def run(*args, name="quietmeter", timeout=50, program=None):
    done = subprocess.run(
        [program or binary(name), *map(str, args)], capture_output=True, text=True, timeout=timeout
    )
    need(done.returncode == 0, f"{name} {args[0]} failed: {' '.join(done.stderr.split())[-150:]}")
    return done.stdout.strip()


def lab(*args):
    return json.loads(run(*args, "--json", name="quietmeter-lab", timeout=55))


def priced(cost, prompt, completion):
    """Whether `cost` is the `sim` price of that usage, allowing five base fees."""
    return 1000 <= cost - 1000 * prompt - 4000 * completion <= 5000


def until(check, seconds, why):
    deadline = time.time() + seconds
    while not (value := check()):
        need(time.time() < deadline, why)
        time.sleep(0.1)
    return value


def thread_states(pid: int) -> set[str]:
    """The letters that `ps` shows, of the threads that have not ended."""
    states = set()
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                states.add(pathlib.Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(") ")[2][0])
    return states - {"Z", "X"}


def signal_and_wait(pids: Collection[int], how: signal.Signals, states: set[str]) -> None:
    for pid in pids:
        os.kill(pid, how)
    deadline = time.time() + 60
    for pid in pids:
        while thread_states(pid) - states:
            need(time.time() < deadline, f"a process did not take {how.name}")
            time.sleep(0.001)


def freeze(*pids: int) -> None:
    """Returns once they have stopped. On a crowded machine, threads work on for a while after the signal."""
    signal_and_wait(pids, signal.SIGSTOP, {"T"})


def slay(*pids: int) -> None:
    """Returns once they have ended. Until then they keep their ports and locks from a successor."""
    signal_and_wait(pids, signal.SIGKILL, set())


def chat(tag, **more):
    return json.dumps(
        {"model": "sim", "max_tokens": 200, "messages": [{"role": "user", "content": tag}], **more}
    )


def post(url, body, headers=None, path=CHAT, source=None, timeout=40):
    link = http.client.HTTPConnection(
        urllib.parse.urlsplit(url).netloc, timeout=timeout, source_address=source
    )
    with contextlib.closing(link):
        link.request("POST", path, body, {"Content-Type": "application/json", **(headers or {})})
        reply = link.getresponse()
        return reply.status, reply.headers, reply.read()


def pay(url, body, spend):
    return post(url, body, {"Authorization": spend})


class Backend(http.server.ThreadingHTTPServer):
    """Records each call by its prompt. `usage` maps a prompt to the usage to report, `hold` delays answers."""

    request_queue_size = 256
    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Answer)
        self.calls, self.raw, self.usage, self.delay = [], [], {}, 0
        self.hold = threading.Event()
        self.hold.set()
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass  # a killed gateway resets its connection


class Answer(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        raw = self.rfile.read(int(self.headers["Content-Length"]))
        request = json.loads(raw)
        tag = request["messages"][0]["content"]
        self.server.calls.append(tag)
        self.server.raw.append(bytes(self.headers) + raw)
        self.server.hold.wait(40)
        time.sleep(self.server.delay)
        usage = self.server.usage.get(tag, {"prompt_tokens": 10, "completion_tokens": 20, "total_tokens": 30})
        head, said = {"id": "x", "model": "sim", "created": 1}, {"role": "assistant", "content": "ok"}
        if request.get("stream"):
            events = [
                {**head, "choices": [{"index": 0, "delta": said, "finish_reason": "stop"}]},
                {**head, "choices": [], "usage": usage},
            ]
            kind = "text/event-stream"
            body = "".join(f"data: {json.dumps(e)}\n\n" for e in events) + "data: [DONE]\n\n"
        else:
            kind = "application/json"
            body = json.dumps(
                {**head, "choices": [{"index": 0, "message": said, "finish_reason": "stop"}], "usage": usage}
            )
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())


class Distance(Hop):
    """It adds a round trip, also to connecting, and keeps the bytes that it has `seen`."""

    def __init__(self, url, round_trip, *where):
        self.round_trip, self.seen = round_trip, bytearray()
        super().__init__(url, *where)

    def carry(self, source, sink):
        line = queue.Queue()
        background(self.write, sink, line)
        self.read(source, line)

    def read(self, source, line):
        time.sleep(self.round_trip)
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.seen += data
                line.put((time.time() + self.round_trip / 2, data))
        line.put(None)

    def write(self, sink, line):
        with contextlib.suppress(OSError):
            while item := line.get():
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)


class Wallet:
    def __init__(self, cluster, path, program=None):
        self.cluster, self.path, self.codes, self.program = cluster, path, [], program or cluster.program

    def __call__(self, *args, **options):
        return run("wallet", "--dir", self.path, *args, program=self.program, **options)

    def deposit(self, dollars):
        self.codes.append(self("deposit-code"))
        run("deposit", "--cluster", self.cluster.dir, self.codes[-1], dollars, program=self.cluster.program)

    def fund(self, dollars):
        self.deposit(dollars)
        time.sleep(3)  # the promised bound

    def sign(self, body):
        return self("sign", CHAT, "--data", body)

    def balance(self):
        return json.loads(self("balance", "--json"))

    def settled(self, seconds=15):
        return until(lambda: (b := self.balance())["pending"] == 0 and b, seconds, "money is still pending")[
            "balance"
        ]

    def serve(self, *prefix):
        port = free_port()
        self.cluster.spawn(
            [
                *prefix,
                self.program,
                "wallet",
                "--dir",
                str(self.path),
                "serve",
                "--listen",
                f"127.0.0.1:{port}",
            ]
        )

        def listening():
            with socket.socket() as client:
                return client.connect_ex(("127.0.0.1", port)) == 0

        until(listening, 15, "the wallet's proxy did not start")
        return f"http://127.0.0.1:{port}"


class Cluster:
    """A `dev` cluster in front of a recording backend."""

    def __init__(self, *flags, program=None):
        self.flags, self.children, self.program = flags, [], program or binary()

    def __enter__(self):
        # Nodes that outlive a killed `dev` still write as they stop.
        self.temp = tempfile.TemporaryDirectory(dir=DATA, ignore_cleanup_errors=True)
        self.root = pathlib.Path(self.temp.name)
        self.dir, self.backend = self.root / "cluster", Backend()
        return self.start()

    def start(self):
        log = self.spawn(
            [self.program, "dev", "--dir", str(self.dir), "--backend", self.backend.url, *self.flags]
        )
        try:
            until(
                lambda: any(row.startswith("ready") for row in log.read_text().splitlines()),
                90,
                "dev never got ready",
            )
        except SystemExit:
            self.__exit__()
            raise
        self.nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        self.gateways = [n["url"] for n in self.role("gateway")]
        return self

    def __exit__(self, *_):
        # The id of a child that was waited for long ago may be another process's by now.
        children = [child for child in self.children if child.returncode is None]
        for child in children:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGTERM)
        for child in children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(3)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        self.temp.cleanup()

    def spawn(self, argv):
        log = self.root / f"child-{len(self.children)}.log"
        with log.open("w") as out:
            self.children.append(subprocess.Popen(argv, stdout=out, stderr=out, start_new_session=True))
        return log

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def kill(self, node):
        slay(node["pid"])
        time.sleep(0.3)

    def revive(self, node):
        self.spawn(node["argv"])
        node["pid"] = self.children[-1].pid

    def status(self):
        done = subprocess.run(
            [binary(), "status", "--cluster", self.dir, "--json"], capture_output=True, text=True
        )
        return json.loads(done.stdout or "{}")

    def heal(self):
        until(lambda: self.status().get("healthy"), 20, "the cluster did not become healthy")

    def charged(self):
        return json.loads(run("audit", "--cluster", self.dir, "--json"))["charged"]

    def wallet(self, name="wallet", dollars=20, program=None):
        return self.new_wallets(name, dollars=dollars, program=program)[0]

    def new_wallets(self, *names, dollars=20, program=None):
        """All are made before any is funded, or short-lived credit would age while later ones check the keys."""
        *others, last = wallets = [Wallet(self, self.root / name, program) for name in names]
        for wallet in wallets:
            wallet("init", *self.gateways)
        for wallet in others:
            wallet.deposit(dollars)
        last.fund(dollars)
        return wallets
