"""The workspace's tests, each in a process of its own."""

import json
import pathlib
import re
import subprocess
from collections.abc import Iterator

from job import Job, Kind, Verdict, by_status

# No test of these has a deadline.
PURE = re.compile(
    r"(circuit|client-core|credit|curve|forge|ledger-core|notes|protocol|scheme|seal|shardmap|sim|store-core|turns|verifier|wallet-core|wallet-import)::"
)
# The cores that a test may need at once, where its average says too little.
LEAST_CORES = {
    # A flood, the gateway and the paying callers all run at once, and a starved gateway refuses calls.
    r"quietmeter::cluster::floods::": 4,
    r"lab::(bench|chaos|machines|soak)::": 3,
    # Credit lasts only seconds in these, and expires if their proofs must wait for a core.
    r"quietmeter::wallet::(payout_(accidents|lapses|restores)|renewal)::": 1,
    r"quietmeter::wallet::.*(lifetime|renewals_go_on|credit_alive)": 1,
}
# A proof that takes two seconds is stale in these. So they are marked as ignored, and get cores of their own.
APART = "quietmeter::wallet::damage"
MOST_SECONDS = {Kind.TIMED: 720, Kind.HEAVY: 1800, Kind.PURE: 3600}


def judge(status: int, output: str) -> Verdict:
    # The counts are one write. A node that is still stopping can log between them and the words before.
    if status == 0 and not re.search(r"\. [1-9]\d* passed; 0 failed;", output):
        return Verdict(False, "it ended without a result")
    return by_status(status, output)


def listed(program: str, *options: str) -> set[str]:
    text = subprocess.check_output([program, "--list", "--format", "terse", *options], text=True)
    return {line.removesuffix(": test") for line in text.splitlines() if line.endswith(": test")}


def jobs(build_output: str) -> Iterator[Job]:
    """A test's name is its crate's directory, its binary if that is in tests/, and its path."""
    for message in (json.loads(it) for it in build_output.splitlines() if it.startswith('{"reason"')):
        if not (message.get("executable") and message["profile"]["test"]):
            continue
        program, target = message["executable"], message["target"]
        crate = pathlib.Path(message["manifest_path"]).parent
        prefix = f"{crate.name}::{target['name']}::" if target["kind"] == ["test"] else f"{crate.name}::"
        shares_keys = crate.name in ("quietmeter", "lab") and target["kind"] == ["test"]
        ignored = listed(program, "--ignored")
        for test in sorted(listed(program) - ignored):
            name = prefix + test
            kind = Kind.PURE if PURE.match(name) else Kind.TIMED
            least = max(
                (cores for pattern, cores in LEAST_CORES.items() if re.match(pattern, name)), default=0
            )
            argv = [program, "--exact", test, "--nocapture"]
            yield Job(name, argv, kind, (), MOST_SECONDS[kind], least, crate, shares_keys, judge)
        if apart := [it for it in ignored if (prefix + it).startswith(APART)]:
            argv = [program, "--ignored", "--exact", *sorted(apart)]
            yield Job(APART, argv, Kind.HEAVY, (), MOST_SECONDS[Kind.HEAVY], directory=crate, judge=judge)
