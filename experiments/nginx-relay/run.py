#!/usr/bin/env python3
"""Runs the lab's bench with its relay, or with nginx in that one's place, and prints its CPU time for a call.

Usage: run.py relay|nginx QUIETMETER_LAB [OPTIONS OF BENCH]. The workload must be sealed, with TLS and a rate.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

SETTINGS = """
daemon off; worker_processes 4; worker_rlimit_nofile 20000; pid nginx.pid; error_log stderr emerg;
events {{ worker_connections 20000; }}
http {{
  access_log off; client_body_buffer_size 256k; keepalive_requests 1000000;
  upstream gateway {{ server {gateway}; keepalive 8000; keepalive_requests 1000000; }}
  server {{
    listen {relay} ssl http2 reuseport backlog=8192;
    ssl_certificate {chain}; ssl_certificate_key {key}; ssl_protocols TLSv1.3;
    location / {{
      proxy_pass https://gateway; proxy_ssl_protocols TLSv1.3; proxy_buffering off;
      proxy_http_version 1.1; proxy_set_header Connection "";
    }}
  }}
}}
"""


def children(pid: int) -> list[str]:
    return [child for it in Path(f"/proc/{pid}/task").glob("*/children") for child in it.read_text().split()]


def cluster_of(bench: int) -> Path:
    commands = (Path(f"/proc/{it}/cmdline").read_text().split("\0") for it in children(bench))
    return next(Path(it[it.index("--bundle") + 1]).parents[1] for it in commands if "--bundle" in it)


def cpu_seconds(pid: int) -> float:
    """Of a process and its children."""
    family = [str(pid), *children(pid)]
    ticks = (Path(f"/proc/{it}/stat").read_text().split()[13:15] for it in family)
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def calls_at(admin_url: str) -> int:
    with build_opener(ProxyHandler({})).open(admin_url + "/metrics", timeout=5) as reply:
        return sum(map(int, re.findall(rb"\nquietmeter_gateway_admissions_total (\d+)", reply.read())))


def start_nginx(cluster: Path) -> subprocess.Popen[bytes]:
    nodes = {it["role"]: it for it in tomllib.loads((cluster / "topology.toml").read_text())["nodes"]}
    addresses = {role: nodes[role]["address"] for role in ("relay", "gateway")}
    (cluster / "nginx.conf").write_text(SETTINGS.format(**addresses, **nodes["relay"]["tls"]))
    return subprocess.Popen(["nginx", "-e", "stderr", "-p", cluster, "-c", "nginx.conf"])


def main(proxy: str, lab: str, *options: str) -> None:
    with contextlib.ExitStack() as ending:
        command = [lab, "bench", "--json", "--set", "real_wallets=0", *options]
        pipe = subprocess.PIPE
        bench = subprocess.Popen(command, stdout=pipe, stderr=pipe)
        ending.callback(bench.terminate)
        assert bench.stderr and any(b"funding" in line for line in bench.stderr), "no cluster started"
        listing = cluster_of(bench.pid) / "cluster.json"
        nodes = {it["role"]: it for it in json.loads(listing.read_text())["nodes"]}
        pid = nodes["relay"]["pid"]
        if proxy == "nginx":
            os.kill(pid, signal.SIGKILL)
            time.sleep(0.5)
            nginx = ending.enter_context(start_nginx(listing.parent))
            ending.callback(nginx.terminate)
            pid = nginx.pid
        before, seconds, calls, output = 0.0, 0.0, 0, None
        while output is None:
            with contextlib.suppress(OSError):
                seconds, calls = cpu_seconds(pid), calls_at(nodes["gateway"]["admin_url"])
                before = before if calls else seconds
            with contextlib.suppress(subprocess.TimeoutExpired):
                output = bench.communicate(timeout=0.5)[0]
    report = json.loads(output)
    print(f"{proxy}: {1e6 * (seconds - before) / calls:.0f} µs for each of {calls} calls")
    shown = ("failed", "wrong", "void", "first_byte_overhead_p99_ms", "event_delay_p99_ms", "events")
    print({name: report[name] for name in shown})


main(*sys.argv[1:])
