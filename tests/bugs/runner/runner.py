"""Runs the scripts of tests/bugs against target/release, from the project's root.

A script in open.txt is expected to fail, and its result is only reported, since some depend on timing.
Any other script must hold. Each one's output is kept in target/bugs.
"""

import argparse
import collections
import concurrent.futures
import os
import pathlib
import re
import signal
import subprocess
import sys
import time

SCRIPTS = pathlib.Path("tests/bugs")
LOGS = pathlib.Path("target/bugs")
NOT_BUGS = {"run", "promises"}
SCRIPT_SECONDS = 600
# A small machine would need hours for the open bugs, so none of them is begun later than this.
OPEN_BUGS_SECONDS = 30 * 60
HOLDS, SET_UP_BROKE = 0, 2


def all_scripts() -> set[str]:
    return {it.name for it in SCRIPTS.iterdir() if it.is_file() and not it.suffix} - NOT_BUGS


def names_in(file: str) -> list[str]:
    lines = (SCRIPTS / file).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def mismatches(scripts: set[str], listed: set[str]) -> list[str]:
    """Where open.txt, the scripts and the README's known issues disagree."""
    section = pathlib.Path("README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    known = set(re.findall(r"`([a-z0-9-]+)`", section))
    return [
        *(f"{name} is in open.txt, and is no known issue" for name in sorted(listed - known)),
        *(f"{name} is a known issue, and is not in open.txt" for name in sorted(known & scripts - listed)),
    ]


def execute(name: str) -> tuple[int, str]:
    """The script's exit status, and a line about its run."""
    log, began = LOGS / f"{name}.log", time.monotonic()
    with log.open("w") as out:
        script = subprocess.Popen([SCRIPTS / name], stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    # An interrupt lets a script stop its cluster.
    for seconds, stop in (SCRIPT_SECONDS, signal.SIGINT), (60, signal.SIGKILL):
        try:
            script.wait(seconds)
        except subprocess.TimeoutExpired:
            script.send_signal(stop)
    status = script.wait()
    last = (log.read_text(errors="replace").strip().splitlines() or [""])[-1]
    if status < 0 or last.lower().startswith("set-up"):
        status = SET_UP_BROKE
    return status, f"{name} ({time.monotonic() - began:.0f} s): {last[:200]}"


def run_required(name: str) -> str:
    status, line = execute(name)
    verdict = "holds" if status == HOLDS else "FAILED"
    print(f"{verdict}  {line}", flush=True)
    return verdict


def run_open(name: str, deadline: float) -> str:
    verdict, line = "NOT RUN", name
    if time.monotonic() < deadline:
        status, line = execute(name)
        verdict = {HOLDS: "HELD THIS TIME", SET_UP_BROKE: "SET-UP BROKE"}.get(status, "fails as expected")
    print(f"{verdict}  {line}", flush=True)
    return verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="at once")
    parser.add_argument("names", nargs="*")
    options = parser.parse_args()
    scripts, listed = all_scripts(), names_in("open.txt")
    slow, heavy = names_in("slow.txt"), names_in("heavy.txt")
    chosen = set(options.names) or scripts
    problems = mismatches(scripts, set(listed)) + [
        f"{name} is no script" for name in {*chosen, *listed, *slow, *heavy} - scripts
    ]
    if problems:
        sys.exit("\n".join(problems))

    LOGS.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + OPEN_BUGS_SECONDS

    def run(name: str) -> str:
        return run_open(name, deadline) if name in listed else run_required(name)

    verdicts: collections.Counter[str] = collections.Counter()
    in_order = sorted(chosen, key=lambda it: (slow.index(it) if it in slow else len(slow), it))
    for is_heavy, at_once in (False, options.j), (True, max(1, options.j // 4)):
        names = [it for it in in_order if (it in heavy) == is_heavy]
        with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
            verdicts.update(pool.map(run, names))
    print("; ".join(f"{verdict}: {count}" for verdict, count in sorted(verdicts.items())))
    sys.exit(1 if verdicts["FAILED"] else 0)


if __name__ == "__main__":
    main()
