"""Times paid calls on real processes while one store node turns slow. See README.md."""

import fcntl
import heapq
import json
import os
import random
import re
import select
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

# Store nodes listen on HERE and are dialled at THERE, which leads into the tunnel.
HERE, THERE = "192.0.2.1", "192.0.2.2"
ROUND_TRIPS = {"store-0": 0.001, "store-1": 0.012, "store-2": 0.024}
STRUCK = "store-1"
BEFORE, SETTLING, AFTER = 10, 2, 15
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


@dataclass
class Way:
    """The path to one node's port."""

    round_trip: float
    loss: float = 0.0


def carry(ways: dict[int, Way], tunnel: int) -> None:
    """Sends each packet back with its addresses swapped, which leaves its checksums right."""
    held: list[tuple[float, bytes]] = []
    while True:
        wait = max(held[0][0] - time.monotonic(), 0) if held else None
        if select.select([tunnel], [], [], wait)[0]:
            packet = os.read(tunnel, 1 << 16)
            way = next((ways[port] for port in struct.unpack("!HH", packet[20:24]) if port in ways), None)
            if way and packet[0] == 0x45 and random.random() >= way.loss:
                turned = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                heapq.heappush(held, (time.monotonic() + way.round_trip / 2, turned))
        while held and held[0][0] <= time.monotonic():
            os.write(tunnel, heapq.heappop(held)[1])


def open_tunnel() -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"slow", IFF_TUN_NO_PI))
    for command in ["link set lo up", f"address add {HERE}/24 dev slow", "link set slow up mtu 9000"]:
        subprocess.run(["ip", *command.split()], check=True)
    return tunnel


def launch(build: Path, cluster: Path, environment: dict[str, str]) -> "subprocess.Popen[str]":
    command = [f"{build}/quietmeter", "dev", "--dir", str(cluster), "--threads", "2"]
    dev = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | environment)
    assert dev.stdout and any(line.startswith("ready") for line in dev.stdout), "the cluster did not start"
    return dev


def behind_tunnel(node: str, ports: dict[str, int]) -> str:
    """One `[[nodes]]` table of a topology, changed if it is a store node's."""
    name = re.search(r'name = "(store-\d)"', node)
    port = re.search(r'\naddress = "[\d.]+:(\d+)"', node)
    if not (name and port):
        return node
    ports[name[1]] = int(port[1])
    node = node.replace(port[0], f'\naddress = "{THERE}:{port[1]}"\nbind = "{HERE}"')
    return re.sub(r'\nadmin = "[\d.]+:', f'\nadmin = "{HERE}:', node)


def measure(build: Path, work: Path, fault: str, rate: str) -> str:
    draft, cluster, shim = work / "draft", work / "cluster", work / "slow_sync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).parent / "slow_sync.c"], check=True)
    tunnel = open_tunnel()
    # Only the lab's keys can forge the load's proofs, so this first start just writes the topology.
    with launch(build, draft, {}) as dev:
        dev.terminate()
    cluster.mkdir()
    for file in ["prices.toml", "backend.key"]:
        (draft / file).rename(cluster / file)
    ports: dict[str, int] = {}
    tables = (draft / "topology.toml").read_text().split("[[")
    (cluster / "topology.toml").write_text("[[".join(behind_tunnel(table, ports) for table in tables))
    ways = {ports[name]: Way(round_trip) for name, round_trip in ROUND_TRIPS.items()}
    threading.Thread(target=carry, args=(ways, tunnel), daemon=True).start()
    lab = f"{build}/quietmeter-lab"
    subprocess.run([lab, "provision", "--cluster", cluster], check=True, stdout=subprocess.DEVNULL)

    with launch(build, cluster, {"LD_PRELOAD": str(shim), "SLOW_DISKS": str(work)}) as dev:
        try:
            start = int(time.time()) + 20
            load = [lab, "bench", "--json", "--cluster", str(cluster), "--load-threads", "2", "--rate", rate]
            load += ["--duration", f"{BEFORE + SETTLING + AFTER}s"]
            load += ["--start-at", datetime.fromtimestamp(start, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")]
            bench = subprocess.Popen(load, stdout=subprocess.PIPE, text=True)
            # The workload warms up for a second.
            time.sleep(start + 1 + BEFORE - time.time())
            if fault == "disk":
                (work / (cluster / "logs" / f"{STRUCK}.pid").read_text().strip()).touch()
            elif fault == "loss":
                ways[ports[STRUCK]].loss = 0.01
            elif fault == "delay":
                ways[ports[STRUCK]].round_trip += 0.150
            report = json.loads(bench.communicate()[0])
        finally:
            dev.terminate()
    p99s = [second["p99_ms"] for second in report["seconds"]]
    before, after = p99s[: BEFORE - 1], p99s[BEFORE + SETTLING :]
    summary = [f"median {statistics.median(part):.0f}, worst {max(part):.0f}" for part in (before, after)]
    failed = sum(second["failed"] for second in report["seconds"])
    each = " ".join(f"{p99:.0f}" for p99 in p99s)
    return (
        f"{fault}: before {summary[0]}; after {summary[1]}; {failed} failed, {report['wrong']} wrong ({each})"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(measure(Path(sys.argv[1]).resolve(), Path(scratch), sys.argv[2], sys.argv[3]))
