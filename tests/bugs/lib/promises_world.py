"""A Quietmeter deployment in which every node and wallet has a network namespace of its own, behind one
router.

It needs root, `ip`, `nft`, `unshare` and `nsenter`. Nothing that it starts can reach the machine's own
network, and all of it ends with the script. It shares no code with the product, and drives it through its
commands and HTTP alone.
"""

import base64
import collections
import contextlib
import ctypes
import functools
import glob
import http.client
import http.server
import itertools
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import zlib

from lib import promises_notes as notes

BINARY = os.environ.get("QUIETMETER") or str(pathlib.Path("target/release/quietmeter").resolve())
CHAT, OWN = "/v1/chat/completions", "/quietmeter/v1/"
DOLLAR, BASE_FEE, TOKEN = (
    10**9,
    1000,
    10**6,
)  # An input token costs one nano-dollar, so a charge names the run that reported it.
UNRUN = BASE_FEE - 1  # The charge that says that no backend was called.
ROUTER, CALLER = "10.92.0.1", "10.92.0.59"
FORWARDED, AGENT = (
    "203.0.113.199",
    "marked-agent-7f3a",
)  # only ever sent as header values, and must be stored nowhere
PRICES = """base_fee = "$0.000001"
[[routes]]
path = "/v1/chat/completions"
api = "openai-chat"
""" + "".join(
    f'[models.{name}]\ninput = "$0.001"\noutput = "$1000"\ncontext_tokens = 1000000\nstream_usage = "{usage}"\n'
    for name, usage in (("sim", "at-end"), ("live", "continuous"))
)


def priced(rate):
    return PRICES.replace(
        "context_tokens", f'cache_write = "${rate}"\ncontext_tokens'
    )  # That rate moves reserves, and no charge.


DEVICE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int is(const char *state) {
    char path[4096];
    snprintf(path, sizeof path, "%s%s", getenv("DEVICE_STATE"), state);
    return access(path, F_OK) == 0;
}
static int synced(const char *call, int file) {
    while (is("hung")) usleep(20000);
    if (is("slow")) usleep(400000);
    if (is("crawling")) usleep(1200000);
    if (is("failing")) { errno = EIO; return -1; }
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(file);
}
int fdatasync(int file) { return synced("fdatasync", file); }
int fsync(int file) { return synced("fsync", file); }
"""
BEGAN, BEGAN_UNIX = time.monotonic(), time.time()


def now():
    return time.monotonic() - BEGAN


def unb64(text):
    return base64.urlsafe_b64decode(text + "==")


def b64(raw):
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


Spend = collections.namedtuple("Spend", "height epoch floor nullifier salt state reserve home", defaults=[0])
Ticket = collections.namedtuple("Ticket", "nullifier salt state refund epoch signature")
SPEND_OF_NOTES, TICKET_OF_NOTES = 3, 2


@functools.cache
def spend_of(header):
    """Of a paid call. One that names no root has no height."""
    raw = unb64(header.split()[1])
    if raw[0] != SPEND_OF_NOTES:
        return Spend(*struct.unpack_from("<xQII32sQ32sQ", raw))
    salt, epoch, floor, name, shape, reserve = struct.unpack_from("<xQII32sB8xQ", raw)
    height, state = struct.unpack_from("<Q32s", raw, 66) if shape & 4 else (None, raw[66:98])
    return Spend(
        height, epoch, floor, notes.nullifier(name, shape & 3), salt, state, reserve, notes.number(raw[51:58])
    )


@functools.cache
def ticket_of(text):
    raw = unb64(text)
    start = 1 + (raw[0] == TICKET_OF_NOTES)
    return Ticket(*struct.unpack_from("<32sQ32sQI", raw, start), raw[start + 84 :])


def with_refund(text, refund):
    """That ticket with another amount, and its old signature."""
    raw = unb64(text)
    at = 73 + (raw[0] == TICKET_OF_NOTES)
    return b64(raw[:at] + refund.to_bytes(8, "little") + raw[at + 8 :])


def isolate():
    """Starts this script again in new network and process namespaces."""
    if os.environ.get("PROMISES_ISOLATED"):
        signal.signal(signal.SIGTERM, lambda *_: os._exit(2))
        return
    if missing := [tool for tool in ("ip", "nft", "unshare", "nsenter") if not shutil.which(tool)]:
        print(f"SET-UP FAILED: install iproute2, nftables and util-linux (no {missing})")
        sys.exit(2)
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {
        "PROMISES_ISOLATED": "1"
    }
    os.execvpe(
        "unshare",
        [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-u",
            *sys.argv,
        ],
        env,
    )


def spawn(work, *args, **more):
    thread = threading.Thread(target=work, args=args, kwargs=more, daemon=True)
    thread.start()
    return thread


def until(check, seconds, pause=0.1):
    deadline = now() + seconds
    while not (value := check()) and now() < deadline:
        time.sleep(pause)
    return value


def grouped(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def together(work, items):
    results = {}
    [
        t.join()
        for t in [
            spawn(lambda i=i, item=item: results.update({i: work(item)})) for i, item in enumerate(items)
        ]
    ]
    return [results.get(i) for i in range(len(results))]


class Net:
    """Hosts, and the router's rules about who can hear whom."""

    def __init__(self):
        self.hosts, self.address, self.rules, self.lock = (
            {},
            {"backend": ROUTER, "operator": ROUTER},
            {},
            threading.Lock(),
        )
        self.ip(None, "link set lo up", f"addr add {ROUTER}/32 dev lo", f"addr add {CALLER}/32 dev lo")
        pathlib.Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # of this namespace alone
        self.nft(
            "add table ip t",
            *(
                f"add chain ip t {hook} {{ type filter hook {hook} priority 0; }}"
                for hook in ("forward", "input")
            ),
            "add chain ip t watch { type filter hook forward priority -1; }",
        )

    def ip(self, host, *lines):
        subprocess.run([*self.on(host), "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)

    def nft(self, *lines):
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)

    def on(self, host):
        return ["nsenter", "-t", str(self.hosts[host]), "-n"] if host else []

    def enter(self, host):
        """Moves the calling thread to that host."""
        with open(f"/proc/{self.hosts[host]}/ns/net") as there:
            assert ctypes.CDLL(None).setns(there.fileno(), 0) == 0

    def add(self, name):
        pid, n = subprocess.Popen(["unshare", "--net", "sleep", "86400"]).pid, len(self.hosts) + 101
        until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/1/ns/net"), 5, 0.005)
        self.hosts[name], self.address[name] = pid, f"10.92.{n}.234"
        self.ip(
            None,
            f"link add name v{n} type veth peer name eth0 netns {pid}",
            f"addr add 10.92.{n}.1/24 dev v{n}",
            f"link set v{n} up",
        )
        self.ip(
            name,
            "link set lo up",
            f"addr add 10.92.{n}.234/24 dev eth0",
            "link set eth0 up",
            f"route add default via 10.92.{n}.1",
        )
        return self.address[name]

    def group(self, names):
        return "{ " + ", ".join(sorted({self.address[name] for name in names})) + " }"

    def set(self, key, edges=None, how="drop"):
        """Packets from the first of each pair to the second meet that fate. With no pairs, the rule of that key ends."""
        with self.lock:
            self.rules.pop(key, None)
            if edges:
                pairs = ", ".join(f"{self.address[a]} . {self.address[b]}" for a, b in edges)
                fate = {"drop": "drop", "reset": "meta l4proto tcp reject with tcp reset"}.get(how) or how
                self.rules[key] = [f"add rule ip t forward ip saddr . ip daddr {{ {pairs} }} {fate}"]
                self.rules[key] += [
                    f"add rule ip t input ip saddr {self.address[a]} tcp dport 8000 {fate}"
                    for a, b in edges
                    if b == "backend"
                ]
                self.rules[key] += [
                    f"add rule ip t input ip saddr {self.address[a]} {fate}"
                    for a, b in edges
                    if b == "operator"
                ]
            self.nft(
                "flush chain ip t forward", "flush chain ip t input", *itertools.chain(*self.rules.values())
            )

    def sever(self, key, these, those):
        """The connections that are open between those hosts fall silent, as when a firewall forgets them. New ones work."""

        def end(text):
            return (socket.inet_ntoa(bytes.fromhex(text[-13:-5])[::-1]), int(text[-4:], 16))

        rows = [
            row.split()
            for name in these
            for table in ("tcp", "tcp6")
            for row in pathlib.Path(f"/proc/{self.hosts[name]}/net/{table}").read_text().splitlines()[1:]
        ]
        links = {
            (end(row[1]), end(row[2]))
            for row in rows
            if row[3] == "01" and end(row[2])[0] in {self.address[name] for name in those}
        }
        links = {(a, b) for a, b in links if b[0] != ROUTER or b[1] == 8000}
        flows = ", ".join({" . ".join(map(str, (*a, *b))) for link in links for a, b in (link, link[::-1])})
        with self.lock:
            self.rules[key] = [
                f"add rule ip t {hook} ip saddr . tcp sport . ip daddr . tcp dport {{ {flows} }} drop"
                for hook in ("forward", "input")
                if flows
            ]
        self.set(None)
        return len(links)

    def watch(self, sources, targets):
        self.nft(
            f"add rule ip t watch ip saddr {self.group(sources)} ip daddr {self.group(targets)} tcp flags & (syn|ack) == syn counter"
        )

    def watched(self):
        listing = subprocess.run(
            ["nft", "list", "chain", "ip", "t", "watch"], capture_output=True, text=True
        ).stdout
        return sum(map(int, re.findall(r"packets (\d+)", listing)))


def one_way(sources, targets):
    return {(a, b) for a in sources for b in targets if a != b}


def both_ways(these, those):
    return one_way(these, those) | one_way(those, these)


def chat(tokens=8, pace=0.0, stream=False, fail="no", model="sim", cap=100):
    """A request whose prompt is a random tag, and tells the backend how to behave."""
    prompt = f"tag{os.urandom(8).hex()} {tokens} {pace} {fail}"
    return json.dumps(
        {
            "model": model,
            "max_tokens": cap,
            "stream": stream,
            "messages": [{"role": "user", "content": prompt}],
        }
    )


def tag_in(text):
    return (found := re.search(r"tag[0-9a-f]{16}", text)) and found[0]


def text_in(reply):
    return "".join(re.findall(r'"content": ?"([^"]*)"', reply))


def events_in(reply):
    """A checksum of each whole event of a chat's text, up to the counts that the gateway has asked for and removes."""
    lines = re.findall(rb'^data: .*"delta".*\n', reply, re.M)
    return [zlib.crc32(line.split(b'"usage"')[0].rstrip(b", }\n")) for line in lines]


def words(run, count):
    return [f"{run['tag']}.{run['number']}.{i} " for i in range(count)]


class Backend(http.server.BaseHTTPRequestHandler):
    """Numbers its runs from 1,000, and reports that number as the input tokens."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def piece(self, data):
        self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))

    def spell(self, run, event):
        return b"data: %s\n\n" % json.dumps(event).encode()

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        # The gateway begins each prompt with a line of salt.
        tag, tokens, pace, fail = request["messages"][0]["content"].splitlines()[-1].split()
        run = dict(
            at=now(),
            tag=tag,
            number=next(self.server.numbers),
            tokens=int(tokens),
            fail=fail,
            sent=0,
            ended=None,
            model=request["model"],
            gateway=self.server.names.get(self.client_address[0], self.client_address[0]),
            headers={k.lower() for k in self.headers},
        )
        self.server.runs.append(run)
        self.server.on_run(run)
        try:
            self.answer(request, run, float(pace))
        finally:
            run["ended"] = now()

    def answer(self, request, run, pace):
        usage, said = (
            lambda count: {"prompt_tokens": run["number"], "completion_tokens": count},
            words(run, run["tokens"]),
        )
        if not request["stream"] or run["fail"] == "500":
            time.sleep(pace * len(said))
            body = {
                "choices": [{"index": 0, "message": {"content": "".join(said)}, "finish_reason": "stop"}],
                "usage": usage(len(said)),
            }
            body = json.dumps(
                {"error": {"message": "planned failure"}} if run["fail"] == "500" else body
            ).encode()
            run["sent"] = len(said) * (run["fail"] != "500")
            status = b"500 Failed" if run["fail"] == "500" else b"200 OK"
            return self.wfile.write(
                b"HTTP/1.1 %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                % (status, len(body), body)
            )
        self.wfile.write(
            b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
        )
        for word in said:
            if run["fail"] == "break" and run["sent"] == len(said) // 2:
                self.close_connection = True
                return
            event = {"choices": [{"index": 0, "delta": {"content": word}}]} | (
                {"usage": usage(run["sent"] + 1)} if run["model"] == "live" else {}
            )
            run["sent"] += 1
            self.piece(self.spell(run, event))
            time.sleep(pace)
        self.piece(
            b"data: %s\n\ndata: [DONE]\n\n" % json.dumps({"choices": [], "usage": usage(len(said))}).encode()
        )
        self.piece(b"")


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def server_bind(self):
        self.socket.bind(self.server_address)

    def handle_error(self, *_):
        pass  # killed gateways reset their connections


def ask(address, path, body=None, headers=(), patience=20, source=None, barrier=None, hang_up=None, tls=None):
    """One exchange, as far as it came. `clean` says that the reply ended as HTTP says a whole one does."""
    got, data = (
        dict(sent=now(), status=0, headers={}, clean=False, hung_up=False, problem=None, first=None),
        b"",
    )
    source = source and (source, 0)
    link = (
        http.client.HTTPSConnection(address, timeout=patience, context=tls)
        if tls
        else http.client.HTTPConnection(address, timeout=patience, source_address=source)
    )
    try:
        link.putrequest("GET" if body is None else "POST", path, skip_accept_encoding=True)
        for name, value in {
            **({} if body is None else {"Content-Type": "application/json", "Content-Length": len(body)}),
            **dict(headers),
        }.items():
            link.putheader(name, value)
        link.endheaders(body and body[:-1].encode())
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier and barrier.wait(1)
        got["sent"] = now()
        body and link.send(body[-1:].encode())
        reply = link.getresponse()
        got.update(status=reply.status, headers={k.lower(): v for k, v in reply.getheaders()}, first=now())
        while piece := reply.read1(1 << 16):
            data += piece
            if hang_up and data.count(b"data: ") >= hang_up:
                got["hung_up"] = True
                break
        got["clean"] = not got["hung_up"] and not reply.length
    except (OSError, http.client.HTTPException) as cause:
        got["problem"] = repr(cause)[:80]
    finally:
        link.close()
    return got | dict(ended=now(), raw=data)


def summary(got, body):
    """What the checker needs of an exchange about that request."""
    text = got.pop("raw").decode("latin1")
    code, ticket = (
        re.search(r'"code": ?"(\w+)"', text),
        re.search(r"quietmeter-refund ([\w-]{286}|[\w-]{199})", text),
    )
    is_whole = (
        got["status"] == 200
        and ("data: [DONE]" in text or '"finish_reason": "stop"' in text)
        and '"error"' not in text
    )
    return got | dict(
        tag=body and tag_in(body),
        code=code and code[1],
        text=text_in(text),
        events=events_in(text.encode("latin1")),
        whole=is_whole,
        erred='"error"' in text,
        was_split='"refund_ticket"' in text,
        retryable='"retryable":true' in text,
        note=None if is_whole else text[-330:],
        ticket=got["headers"].get("quietmeter-refund") or ticket and ticket[1],
    )


class World:
    def __init__(
        self,
        root,
        gateways=3,
        stores=3,
        replicas=3,
        relays=2,
        epoch="1d",
        lifetime=365,
        root_interval="2s",
        replace_after="5m",
        ledgers=3,
        clocks=False,
        disks=False,
        prices=PRICES,
        credit="",
        store="",
        program=BINARY,
    ):
        self.program = program
        self.root, self.dir, self.net, self.process, self.runs, self.frozen = (
            root,
            root / "cluster",
            Net(),
            {},
            [],
            set(),
        )
        self.replicas, regions, self.clocks, self.tables, self.retired, self.editing = (
            replicas,
            3,
            clocks,
            {},
            set(),
            threading.Lock(),
        )
        for path in (self.dir, root / "data", root / "logs"):
            path.mkdir(parents=True)
        counts = dict(gateway=gateways, store=stores, ledger=ledgers, relay=relays)
        self.gateways, self.stores, self.ledgers, self.relays = (
            [f"{role}-{i}" for i in range(n)] for role, n in counts.items()
        )
        self.nodes = self.gateways + self.stores + self.ledgers + self.relays
        self.region = {name: f"r{int(name.split('-')[1]) % regions}" for name in self.nodes}
        text = (
            f'version = 1\nprices = "prices.toml"\n[backend]\nurl = "http://{ROUTER}:8000"\n[credit]\nepoch = "{epoch}"\nlifetime = {lifetime}\n'
            f'root_interval = "{root_interval}"\n{credit}[store]\nreplicas = {replicas}\nreplace_after = "{replace_after}"\n{store}'
        )
        self.head, self.device = text, disks and root / "device.so"
        disks and subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.device, "-ldl"],
            input=DEVICE.encode(),
            check=True,
        )
        [self.list(name) for name in self.nodes]
        (self.dir / "prices.toml").write_text(prices)
        self.backend = Server((ROUTER, 8000), Backend)
        self.backend.__dict__.update(
            runs=self.runs,
            numbers=itertools.count(1000),
            on_run=lambda run: None,
            names={address: name for name, address in self.net.address.items()},
        )
        spawn(self.backend.serve_forever)
        self.must("provision")
        [self.start(name) for name in self.nodes]
        until(lambda: self.cli("found")[0], 30, 0.5)
        if not until(self.is_healthy, 60, 0.5):
            raise RuntimeError(f"the cluster never became healthy: {self.status()}")
        self.must("payouts", "on", "--daily-limit", 100000)
        self.tls = ssl.create_default_context(cafile=self.dir / "billing/authority.pem")
        self.tls.load_cert_chain(self.dir / "billing/identity.pem")

    def list(self, name, is_listed=True):
        """Puts a node into the topology, on a new host, or takes it out."""
        if is_listed:
            address, role = self.net.add(name), name.split("-")[0]
            self.tables[name] = (
                f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nregion = "{self.region[name]}"\naddress = "{address}:7000"\nadmin = "{address}:7001"\n'
            )
            self.tables[name] += {
                "ledger": f'billing = "{address}:7002"\n',
                "gateway": "threads = 2\n",
                "relay": "threads = 1\n",
            }.get(role, "")
        else:
            del self.tables[name]
        self.write_topology()

    def write_topology(self):
        (self.dir / "topology.toml").write_text(self.head + "".join(self.tables.values()))

    def set_clock(self, name, seconds):
        """Of the date alone, and only with `clocks`."""
        (draft := self.root / f"clock-{name}.new").write_text(f"{seconds:+d}\n")
        draft.rename(self.root / f"clock-{name}")

    def command(self, *args, host=None, timeout=120, program=None, typed=""):
        """Whether it succeeded, its output and its errors."""
        try:
            done = subprocess.run(
                [*self.net.on(host), program or self.program, *map(str, args)],
                capture_output=True,
                text=True,
                timeout=timeout,
                input=typed,
            )
            return done.returncode == 0, done.stdout.strip(), done.stderr.strip()
        except subprocess.TimeoutExpired:
            return False, "", "killed"

    def cli(self, *args, **options):
        return self.command(*args, "--cluster", self.dir, **options)

    def must(self, *args):
        done, out, errors = self.cli(*args)
        assert done, f"{args}: {errors}"
        return out

    def status(self):
        return json.loads(self.cli("status", "--json")[1] or "{}")

    def audit(self):
        return json.loads(self.cli("audit", "--json")[1] or "null")

    def is_healthy(self):
        return self.status().get("healthy")

    def at(self, name, port=7000):
        return f"{self.net.address[name]}:{port}"

    def url(self, name):
        return f"http://{self.at(name)}"

    def launch(self, name, *args, env=None, program=None):
        with open(self.root / "logs" / f"{name}.log", "a") as log:
            self.process[name] = subprocess.Popen(
                [*self.net.on(name), program or self.program, *map(str, args)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=env,
                # Linux shares busy cores among sessions, and each node stands for a machine of its own.
                start_new_session=True,
            )

    def start(self, name):
        env = None
        if self.clocks:
            (self.root / f"clock-{name}").exists() or self.set_clock(name, 0)
            env = os.environ | dict(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_TIMESTAMP_FILE=str(self.root / f"clock-{name}"),
                FAKETIME_DISABLE_SHM="1",
                NO_FAKE_STAT="1",
            )
        if self.device:
            env = (env or os.environ) | dict(
                LD_PRELOAD=f"{self.device} {(env or {}).get('LD_PRELOAD', '')}".strip(),
                DEVICE_STATE=str(self.root / f"disk-{name}-"),
            )
        name in self.retired or self.launch(
            name, "run", "--bundle", self.dir / "nodes" / name, "--data", self.data(name), env=env
        )

    def data(self, name):
        return self.root / "data" / name

    def kill(self, name):
        self.process[name].kill()
        self.process[name].wait()

    def freeze(self, name):
        self.process[name].send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):

            def tasks():
                return pathlib.Path(f"/proc/{self.process[name].pid}/task").glob("*/stat")

            until(lambda: all(task.read_text().rsplit(") ", 1)[1][0] in "TZ" for task in tasks()), 2, 0.002)

    def thaw(self, name):
        self.process[name].send_signal(signal.SIGCONT)

    def effort(self):
        """For each thread of each process, the seconds that it has run, and that it has waited for a core."""
        times = {}
        for name, process in list(self.process.items()):
            with contextlib.suppress(OSError):
                for task in pathlib.Path(f"/proc/{process.pid}/task").iterdir():
                    with contextlib.suppress(OSError):
                        ran, waited, _ = (task / "schedstat").read_text().split()
                        times[name, task.name] = int(ran) / 1e9, int(waited) / 1e9
        return times

    def metrics(self, name):
        return ask(self.at(name, 7001), "/metrics", patience=1)["raw"].decode()

    def leader(self):
        return next(
            (
                name
                for name in self.ledgers
                if re.search(r"^quietmeter_ledger_leader 1", self.metrics(name), re.M)
            ),
            None,
        )

    def heads(self, name, which="heads"):
        """Each as (height, root, size, epoch, generation), oldest first."""
        got = ask(self.at(name), OWN + which, patience=1)
        raw = got["raw"] if got["status"] == 200 and got["clean"] else b""
        return [
            (h, r, s, e, g)
            for h, r, s, g, e in (struct.unpack_from("<xQ32sIII", raw, i) for i in range(0, len(raw), 125))
        ]

    def homes(self, name=None):
        """All that were ever listed, as a gateway or relay has them."""
        got = ask(self.at(name or self.gateways[0]), OWN + "homes", patience=2)
        return json.loads(got["raw"][1:-64])["homes"] if got["status"] == 200 and got["clean"] else []

    def billing(self, ledger, path, content, patience=10):
        got = ask(self.at(ledger, 7002), path, json.dumps(content), tls=self.tls, patience=patience)
        return got, json.loads(got["raw"]) if got["status"] == 200 and got["clean"] else None

    def spend(self, gateway, body, header, **options):
        marks = {
            "Authorization": header,
            "X-Forwarded-For": FORWARDED,
            "User-Agent": AGENT,
            "Cookie": f"id={AGENT}",
        }
        return summary(ask(self.at(gateway), CHAT, body, marks, source=CALLER, **options), body) | dict(
            gateway=gateway, spend=header
        )


class Wallet:
    def __init__(self, world, name, *options):
        self.world, self.name, self.options, self.dir = world, name, options, world.root / "wallets" / name
        self.caps, self.program = [], None
        world.net.add(name)

    def init(self):
        done, _, errors = self("init", *self.options, *map(self.world.url, self.world.gateways))
        assert done, errors
        return self

    def __call__(self, *args, copy=None, **options):
        return self.world.command(
            "wallet", "--dir", copy or self.dir, *args, host=self.name, program=self.program, **options
        )

    def fund(self, dollars):
        self.world.must("deposit", self("deposit-code")[1], dollars)
        return self

    def sign(self, body, **options):
        done, header, _ = self("sign", CHAT, "--data", body, **options)
        return done and header

    def serve(self):
        self.world.launch(self.name, "wallet", "--dir", self.dir, "serve", *self.caps, program=self.program)
        return self

    def is_serving(self):
        listening = pathlib.Path(f"/proc/{self.world.net.hosts[self.name]}/net/tcp").read_text()
        return ":20D2 00000000:0000 0A" in listening

    def call(self, body, **options):
        """Through the proxy, as an app. The calling thread must have entered this wallet's host."""
        return summary(ask("127.0.0.1:8402", CHAT, body, **{"patience": 700, **options}), body) | dict(
            wallet=self.name
        )

    def app(self, body, **options):
        """The same from any thread."""
        return together(lambda _: (self.world.net.enter(self.name), self.call(body, **options))[1], [0])[0]
