"""A cluster deployed by docs/operate/cluster.md on loopback. Each node runs from its own copy of its bundle."""

import contextlib
import http.client
import json
import os
import pathlib
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import traceback

from lib.mishaps import attempt
from lib.rig import Cluster, free_port, need


def broke(why):
    print(f"set-up: {why}", flush=True)
    sys.exit(2)


def guarded(main):
    """Runs `main`, which returns whether the promise holds and a line. Anything else that goes wrong is exit 2."""
    try:
        ok, line = main()
    except SystemExit as cause:
        broke(cause.code) if cause.code != 2 else sys.exit(2)
    except Exception as cause:
        traceback.print_exc()
        broke(repr(cause))
    print(line, flush=True)
    sys.exit(0 if ok else 1)


class Site(Cluster):
    is_small = True  # It has 12 seats for each store node, and not the default for a cluster that may grow.

    def __init__(self, top="", ledgers="abc", stores="abc", gateways="ab", relay=True, program=None):
        super().__init__(program=program)
        self.top, self.layout = (
            top,
            [("ledger", ledgers), ("store", stores), ("gateway", gateways), ("relay", "a" * relay)],
        )
        self.nodes, self.count = [], {}

    def start(self):
        try:
            self.dir.mkdir()
            prices = pathlib.Path("crates/meter/sample-prices.toml").read_bytes()
            (self.dir / "prices.toml").write_bytes(prices)
            for role, regions in self.layout:
                for region in regions:
                    self.list(role, region)
            self.must("provision")
            for n in self.nodes:
                self.copy(n)
                self.up(n)
            self.must("found")
            self.heal()
            return self
        except BaseException:
            self.__exit__()
            raise

    @property
    def gateways(self):
        return [n["url"] for n in self.role("gateway")]

    def port(self):
        return free_port()

    def list(self, role, region, name=None):
        number = self.count[role] = self.count.get(role, -1) + 1
        name = name or f"{role}-{number}"
        home, port, admin = self.root / "machines" / name, self.port(), self.port()
        self.nodes.append(
            {
                "name": name,
                "role": role,
                "region": region,
                "port": port,
                "admin": admin,
                "billing": role == "ledger" and self.port(),
                "url": f"http://127.0.0.1:{port}",
                "admin_url": f"http://127.0.0.1:{admin}",
                "bundle": home / "bundle",
                "data_dir": home / "data",
                "program": self.program,
            }
        )
        self.write_topology()
        return self.nodes[-1]

    def unlist(self, n):
        self.nodes.remove(n)
        self.write_topology()

    def write_topology(self):
        text = f'version = 1\nprices = "prices.toml"\n[backend]\nurl = "{self.backend.url}"\n{self.top}\n'
        if self.is_small and "shards" not in text:
            shards = f"[store]\nshards = {4 * len(dict(self.layout)['store'])}\n"
            text = text.replace("[store]\n", shards) if "[store]\n" in text else text + shards
        for n in self.nodes:
            text += f'[[nodes]]\nname = "{n["name"]}"\nrole = "{n["role"]}"\nregion = "{n["region"]}"\naddress = "127.0.0.1:{n["port"]}"\nadmin = "127.0.0.1:{n["admin"]}"\n'
            text += (
                f'billing = "127.0.0.1:{n["billing"]}"\n'
                if n["billing"]
                else "threads = 1\n" * (n["role"] != "store")
            )
        (self.dir / "topology.new").write_text(text)
        os.replace(self.dir / "topology.new", self.dir / "topology.toml")

    def copy(self, *nodes):
        for n in nodes:
            n["bundle"].mkdir(parents=True, exist_ok=True)
            for file in (self.dir / "nodes" / n["name"]).iterdir():
                if not (to := n["bundle"] / file.name).exists() or to.read_bytes() != file.read_bytes():
                    shutil.copy(file, to)

    def up(self, *nodes):
        for n in nodes:
            n["log"] = n["bundle"].parent / "log"
            with n["log"].open("a") as out:
                n["child"] = subprocess.Popen(
                    [
                        *n.get("prefix", []),
                        n["program"],
                        "run",
                        "--bundle",
                        n["bundle"],
                        "--data",
                        n["data_dir"],
                    ],
                    stdout=out,
                    stderr=out,
                    start_new_session=True,
                )
            n["pid"] = n["child"].pid
            self.children.append(n["child"])

    def down(self, *nodes, how=signal.SIGKILL):
        for n in nodes:
            n["child"].send_signal(how)
        for n in nodes:
            n["child"].wait(60)

    def wipe(self, *nodes):
        for n in nodes:
            shutil.rmtree(n["data_dir"], ignore_errors=True)

    def qm(self, *args, timeout=120, **more):
        return attempt(
            *args, "--cluster", self.dir, timeout=timeout, program=more.pop("program", self.program), **more
        )

    def must(self, *args, **more):
        done = self.qm(*args, **more)
        need(done.ok, f"`{' '.join(map(str, args[:3]))}` failed: {done.out[-200:]} {done.said[-400:]}")
        return done.out

    def status(self):
        return json.loads(self.qm("status", "--json").out or "{}")

    def problems(self):
        return [it["problem"] for it in self.status().get("attention", [])]

    def heals(self, seconds=60, also=lambda status: True):
        deadline = time.time() + seconds
        while not ((status := self.status()).get("healthy") and also(status)):
            if time.time() > deadline:
                return False
            time.sleep(0.4)
        return True

    def heal(self, seconds=60, **more):
        if not self.heals(seconds, **more):
            for n in self.nodes:
                if "child" in n and n["child"].poll() is not None:
                    print(n["name"], "has ended:", *n["log"].read_text().splitlines()[-1:])
            need(False, f"the cluster did not become healthy: {self.problems()}")

    def audit(self):
        return json.loads(self.qm("audit", "--json").out or "null")

    def restore(self, file, *flags, at=None):
        at = at or self.role("ledger")[0]
        return attempt(
            "restore", "--bundle", at["bundle"], "--data", at["data_dir"], file, *flags, timeout=120
        )

    def bill(self, path, body, at=None, timeout=30):
        at = at or self.role("ledger")[0]
        tls = ssl.create_default_context(cafile=self.dir / "billing/authority.pem")
        tls.load_cert_chain(self.dir / "billing/identity.pem")
        link = http.client.HTTPConnection("ledger", timeout=timeout)
        link.sock = tls.wrap_socket(
            socket.create_connection(("127.0.0.1", at["billing"]), timeout),
            server_hostname=f"{at['name']}.ledger.quietmeter.internal",
        )
        with contextlib.closing(link):
            link.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
