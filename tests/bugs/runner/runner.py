"""Runs the scripts of tests/bugs against target/release, from the project's root.

A script in open.txt must fail, for the reason that is given there. Any other script must hold.
Each one's output is kept in target/bugs.
"""

import argparse
import collections
import concurrent.futures
import itertools
import os
import pathlib
import queue
import re
import signal
import subprocess
import sys
import time

SCRIPTS = pathlib.Path("tests/bugs")
LOGS = pathlib.Path("target/bugs")
NOT_BUGS = {"run", "promises"}
# It only ends a hang. On a slow machine the slowest scripts need over half of it.
SCRIPT_SECONDS = 1200
# A small machine would need hours for the open bugs, so none of them is begun later than this.
OPEN_BUGS_SECONDS = 30 * 60
HEAVY_CORES = 8
HOLDS, SHOWS_THE_BUG, MACHINE_IS_UNFIT = 0, 1, 3


def all_scripts() -> set[str]:
    return {it.name for it in SCRIPTS.iterdir() if it.is_file() and not it.suffix} - NOT_BUGS


def names_in(file: str) -> list[str]:
    lines = (SCRIPTS / file).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def open_bugs() -> dict[str, str]:
    """Each open bug's script, with a pattern that its last line must have."""
    return dict(line.split(": ", 1) for line in names_in("open.txt"))


def mismatches(scripts: set[str], listed: set[str]) -> list[str]:
    """Where open.txt, the scripts and the README's known issues disagree."""
    section = pathlib.Path("README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    known = set(re.findall(r"`([a-z0-9-]+)`", section))
    return [
        *(f"{name} is in open.txt, and is no known issue" for name in sorted(listed - known)),
        *(f"{name} is a known issue, and is not in open.txt" for name in sorted(known & scripts - listed)),
    ]


def execute(name: str, cores: list[int]) -> tuple[int, list[str]]:
    """The script's exit status, and its output."""
    log, argv = LOGS / f"{name}.log", ["taskset", "-c", ",".join(map(str, cores)), str(SCRIPTS / name)]
    with log.open("w") as out:
        script = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    # An interrupt lets a script stop its cluster.
    for seconds, stop in (SCRIPT_SECONDS, signal.SIGINT), (60, signal.SIGKILL):
        try:
            script.wait(seconds)
        except subprocess.TimeoutExpired:
            script.send_signal(stop)
    return script.wait(), log.read_text(errors="replace").strip().splitlines() or [""]


def judge(status: int, last_line: str, reason: str | None, is_heavy: bool) -> str:
    if reason is None:
        return "holds" if status == HOLDS else "FAILED"
    # Whether a given load is too much depends on the machine.
    if is_heavy and status in (HOLDS, MACHINE_IS_UNFIT):
        return "not shown on this machine"
    if status == HOLDS:
        return "FAILED by holding, though it is in open.txt"
    if status == SHOWS_THE_BUG and re.search(reason, last_line):
        return "fails as expected"
    return "FAILED for another reason than open.txt gives"


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-j", type=int, default=max(1, len(cores) // 2), help="at once")
    parser.add_argument("names", nargs="*")
    options = parser.parse_args()
    scripts, listed = all_scripts(), open_bugs()
    slow, heavy = names_in("slow.txt"), names_in("heavy.txt")
    chosen = set(options.names) or scripts
    problems = mismatches(scripts, set(listed)) + [
        f"{name} is no script" for name in {*chosen, *listed, *slow, *heavy} - scripts
    ]
    if problems:
        sys.exit("\n".join(problems))

    LOGS.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + OPEN_BUGS_SECONDS
    failures: list[str] = []

    def run(name: str, places: queue.SimpleQueue[list[int]]) -> str:
        if name in listed and (time.monotonic() > deadline or name in heavy and len(cores) < HEAVY_CORES):
            print(f"NOT RUN on so small a machine  {name}", flush=True)
            return "NOT RUN"
        place, began = places.get(), time.monotonic()
        status, output = execute(name, place)
        places.put(place)
        verdict = judge(status, output[-1], listed.get(name), name in heavy)
        print(f"{verdict}  {name} ({time.monotonic() - began:.0f} s): {output[-1][:200]}", flush=True)
        if verdict.startswith("FAILED"):
            failures.append("\n    ".join([f"{name} exited with {status} after:", *output[-30:]]))
        return verdict

    verdicts: collections.Counter[str] = collections.Counter()
    in_order = sorted(chosen, key=lambda it: (slow.index(it) if it in slow else len(slow), it))
    shares = max(1, min(options.j, len(cores) // HEAVY_CORES))
    for is_heavy, groups in (False, [cores] * options.j), (True, [cores[at::shares] for at in range(shares)]):
        places: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
        for group in groups:
            places.put(group)
        names = [it for it in in_order if (it in heavy) == is_heavy]
        with concurrent.futures.ThreadPoolExecutor(len(groups)) as pool:
            verdicts.update(pool.map(run, names, itertools.repeat(places)))
    # Last, since only the end of a long output may be kept.
    print(*failures, "; ".join(f"{it}: {count}" for it, count in sorted(verdicts.items())), sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
