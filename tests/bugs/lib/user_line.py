"""A network of the script's own, in which the kernel slows the packets of some ports. It needs `unshare -rn`
and iproute2.
"""

import os
import subprocess
import sys
import urllib.parse


def own_network():
    if not os.environ.get("IN_OWN_NETWORK"):
        os.execvpe(
            "unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"}
        )
    shell("ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1")


def shell(line):
    if subprocess.run(line.split()).returncode:
        print(f"SET-UP FAILED: {line}")
        sys.exit(2)


def slow_line(urls, kbit, side="dport", queue_ms=200):
    """Packets to these servers, or with `sport` from them, share `kbit` a second. It replaces any earlier line."""
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)
    shell("tc qdisc add dev lo root handle 1: htb")
    shell(f"tc class add dev lo parent 1: classid 1:2 htb rate {kbit}kbit quantum 1500")
    shell(f"tc qdisc add dev lo parent 1:2 bfifo limit {kbit * queue_ms // 8}")
    for url in urls:
        shell(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip {side} {urllib.parse.urlsplit(url).port} 0xffff flowid 1:2"
        )
