"""The lab's bench as a load that a script can strike, confine and follow second by second."""

import contextlib
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

from lib.front_wire import metrics
from lib.rig import binary, freeze, need
from lib.stress_kit import Unfit


def descendants(pid):
    found = []
    for listed in pathlib.Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += map(int, listed.read_text().split())
    return found + [grandchild for child in found for grandchild in descendants(child)]


def nodes_under_load(bench):
    """The bench's nodes, once its first gateway has served some calls."""
    # It only ends a hang. The set-up makes hundreds of syncs in turn, on a disk that other tests may keep busy.
    ends, funded = time.time() + 400, 0
    while time.time() < ends and bench.poll() is None:
        for pid in descendants(bench.pid):
            with contextlib.suppress(OSError, ValueError, KeyError):
                argv = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                home = pathlib.Path(argv[argv.index("--bundle") + 1]).parents[1]
                nodes = json.loads((home / "cluster.json").read_text())["nodes"]
                if metrics(role(nodes, "gateway")[0]).get("admissions_total", 0) > 100:
                    return nodes
                funded = metrics(role(nodes, "ledger")[0]).get("deposits", 0)
                break
        time.sleep(0.1)
    raise RuntimeError(f"the load did not begin, after {funded:.0f} deposits")


def cpu(node):
    fields = pathlib.Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pin(pid, cores):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def bench(workload, flags):
    """Yields the nodes under load, and a function that waits for the report."""
    with tempfile.TemporaryDirectory() as home:
        file, out = pathlib.Path(home, "workload.toml"), pathlib.Path(home, "report.json")
        file.write_text(workload)
        command = [binary("quietmeter-lab"), "bench", "--json", "--workload", file, *flags.split()]
        with out.open("w") as sink:
            process = subprocess.Popen(command, stdout=sink, start_new_session=True)

        def report():
            process.wait(120)
            return json.loads(out.read_text())

        try:
            yield process, nodes_under_load(process), report
        finally:
            for pid in [*descendants(process.pid), process.pid] if process.poll() is None else []:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)


SHORT_CALLS = "[[calls]]\nrequest_bytes = [1024, 1024]\nanswer_tokens = [186, 186]\n"


def chats(longest_prompt):
    """Paced streams of 3 to 6 s."""
    return (
        f"[[calls]]\nstream = true\nrequest_bytes = [1000, {longest_prompt}]\n"
        'delay = "200ms"\npace = "25ms"\nlasts = ["3s", "6s"]\n'
    )


def workload(calls, **settings):
    settings = {"connections": '"sealed"', "real_wallets": 0, "calls_per_connection": 16, **settings}
    return "".join(f"{name} = {str(value).lower()}\n" for name, value in settings.items()) + calls


def role(nodes, name):
    return [node for node in nodes if node["role"] == name]


def confine(process, nodes, *groups):
    """Gives each group of nodes one core, and the other nodes and the load the rest. Returns the former."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < len(groups) + 3:
        raise Unfit(f"this needs {len(groups) + 3} cores")
    for pid in [process.pid, *(node["pid"] for node in nodes)]:
        pin(pid, set(cores[len(groups) :]))
    for core, group in zip(cores, groups, strict=False):
        for node in group:
            pin(node["pid"], {core})
    return cores[: len(groups)]


@contextlib.contextmanager
def frozen(nodes):
    freeze(*(node["pid"] for node in nodes))
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def neighbours(core, count, seconds):
    """So many busy processes on one core, for at most so long."""
    spin = f"import os, time\nos.sched_setaffinity(0, [{core}])\nwhile time.time() < {time.time() + seconds}: pass"
    spinners = [
        subprocess.Popen([sys.executable, "-S", "-c", spin], start_new_session=True) for _ in range(count)
    ]
    try:
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
        for spinner in spinners:
            spinner.wait()


class Span:
    """What some nodes' counters did in the next `seconds`."""

    def __init__(self, nodes, seconds):
        def read():
            return time.time(), [{**metrics(node), "cpu": cpu(node)} for node in nodes]

        began, self.before = read()
        time.sleep(max(0, began + seconds - time.time()))
        ended, self.after = read()
        self.nodes, self.seconds = nodes, ended - began

    def rate(self, name, of="gateway"):
        """A second, over all nodes of that role and all counters that begin with `name`."""
        gains = (
            value - before.get(key, 0)
            for node, before, after in zip(self.nodes, self.before, self.after, strict=False)
            for key, value in after.items()
            if node["role"] == of and key.startswith(name)
        )
        return sum(gains) / self.seconds

    def refused(self, code="overloaded", of="gateway"):
        return self.rate(f'refusals_total{{code="{code}"}}', of)


def events(report, *words):
    return sum(count for event, count in report["events"].items() if any(word in event for word in words))


def check_load(report, most_lag_ms):
    need(not report["wrong"], f"the load got wrong answers: {report['wrong_causes']}")
    if report["schedule_lag_p99_ms"] > most_lag_ms:
        raise Unfit("the load was late")
