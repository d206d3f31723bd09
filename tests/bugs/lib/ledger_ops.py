"""An operator's steps on a `dev` cluster, as the manual gives them."""

import contextlib
import http.client
import json
import shutil
import sys
import time
import tomllib
import urllib.parse

from lib.mishaps import attempt
from lib.rig import binary, free_port, need, slay, thread_states, until
from lib.tcp_hop import Splicing


def qm(c, *args, **more):
    """A `--cluster` command. It never raises."""
    return attempt(*args, "--cluster", c.dir, **more)


def must(c, *args, **more):
    done = qm(c, *args, **more)
    need(done.ok, f"set-up: {' '.join(map(str, args[:2]))} failed: {done.said[-300:]}")
    return done.out


def node(c, name):
    return next(n for n in c.nodes if n["name"] == name)


def end(*nodes):
    slay(*(pid for n in nodes if (pid := n.pop("pid", None)) and thread_states(pid)))
    time.sleep(1)


def heal(c, seconds=60):
    until(lambda: c.status().get("healthy"), seconds, "set-up: the cluster did not become healthy")


def get(url, path):
    with contextlib.closing(
        http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=20)
    ) as link:
        link.request("GET", path)
        reply = link.getresponse()
        return reply.status, reply.read()


def figure(n, name):
    with contextlib.suppress(OSError):
        lines = get(n["admin_url"], "/metrics")[1].decode().splitlines()
        return next(
            (float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{"))), None
        )


def leader(c):
    return until(
        lambda: next((n for n in c.role("ledger") if figure(n, "quietmeter_ledger_leader") == 1), None),
        20,
        "set-up: no leader",
    )


def lose_ledger(c):
    end(*c.role("ledger"))
    for n in c.role("ledger"):
        shutil.rmtree(n["data_dir"], ignore_errors=True)


def restore(c, file, *flags):
    """Step 4 of a restore (docs/recover.md), up to the command."""
    first = c.role("ledger")[0]
    return attempt(
        "restore", *first["argv"][2:6], file, *(flags or ("--topology", c.dir / "topology.toml")), timeout=90
    )


def start_restored(c, wait=True):
    """The rest of step 4, and steps 5 and 6."""
    for n in c.role("ledger"):
        c.revive(n)
    end(*c.role("store"))
    for n in c.role("store"):
        c.revive(n)
    if wait:
        heal(c)


def audit(c):
    return json.loads(qm(c, "audit", "--json").out)


def list_node(c, name, role, region):
    """Adds a node to the topology. It is not provisioned or started."""
    admin, file = free_port(), c.dir / "topology.toml"
    extra = f'billing = "127.0.0.1:{free_port()}"\n' if role == "ledger" else ""
    file.write_text(
        file.read_text() + f'\n[[nodes]]\nname = "{name}"\nrole = "{role}"\nregion = "{region}"\n'
        f'address = "127.0.0.1:{free_port()}"\nadmin = "127.0.0.1:{admin}"\n{extra}'
    )
    data = str(c.dir / "data" / name)
    c.nodes.append(
        {
            "name": name,
            "role": role,
            "admin_url": f"http://127.0.0.1:{admin}",
            "data_dir": data,
            "argv": [binary(), "run", "--bundle", str(c.dir / "nodes" / name), "--data", data],
        }
    )
    return c.nodes[-1]


def unlist_node(c, name):
    file = c.dir / "topology.toml"
    file.write_text(
        "[[nodes]]".join(
            part for part in file.read_text().split("[[nodes]]") if f'name = "{name}"\n' not in part
        )
    )
    c.nodes = [n for n in c.nodes if n["name"] != name]


class Switch(Splicing):
    """A hop on loopback that can be cut and mended."""

    def __init__(self, port):
        self.is_cut = False
        super().__init__(f"tcp://127.0.0.1:{port}")

    def serve(self, near):
        if not self.is_cut:
            self.splice(near, lambda: not self.is_cut)


def behind_switches(c, gateway):
    """Restarts a gateway so that it reaches the ledger through hops, and returns those."""
    end(gateway)
    file, hops = c.dir / "nodes" / gateway["name"] / "node.toml", []
    text = file.read_text()
    for peer in tomllib.loads(text)["ledger"]:
        hops.append(Switch(int(peer["address"].rsplit(":", 1)[1])))
        text = text.replace(f'"{peer["address"]}"', f'"127.0.0.1:{hops[-1].port}"')
    file.write_text(text)
    c.revive(gateway)
    heal(c)
    return hops


def cut(hops, is_cut=True):
    for hop in hops:
        hop.is_cut = is_cut
    time.sleep(0.3)


def verdict(ok, good, bad):
    print(good if ok else bad, flush=True)
    sys.exit(0 if ok else 1)
