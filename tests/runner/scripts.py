"""The scripts of tests/bugs. One in open.txt must fail for the reason given there. Any other must hold."""

import functools
import os
import pathlib
import re

import builds
from job import Job, Kind, Verdict
from schedule import HEAVY_CORES

SCRIPTS = pathlib.Path("tests/bugs")
NOT_BUGS = {"run", "promises"}
# On a slow machine the slowest scripts need over half of it.
MOST_SECONDS = 1200
HOLDS, SHOWS_THE_BUG, MACHINE_IS_UNFIT = 0, 1, 3


def names() -> set[str]:
    return {it.name for it in SCRIPTS.iterdir() if it.is_file() and not it.suffix} - NOT_BUGS


def lines_of(file: str) -> list[str]:
    lines = (SCRIPTS / file).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def open_bugs() -> dict[str, str]:
    """Each open bug's script, with a pattern that its last line must have."""
    return dict(line.split(": ", 1) for line in lines_of("open.txt"))


def mismatches() -> list[str]:
    """Where the lists, the scripts and the manual's limits and known issues disagree."""
    pages = "".join(pathlib.Path("docs", it).read_text() for it in ("promises.md", "known-issues.md"))
    scripts, listed, known = names(), set(open_bugs()), set(re.findall(r"`([a-z0-9-]+)`", pages))
    return [
        *(f"{name} is in open.txt, and is no known issue" for name in sorted(listed - known)),
        *(f"{name} is a known issue, and is not in open.txt" for name in sorted(known & scripts - listed)),
        *(
            f"{name} is listed, and is no script"
            for name in sorted({*listed, *lines_of("heavy.txt")} - scripts)
        ),
    ]


def judge(reason: str | None, is_heavy: bool, status: int, output: str) -> Verdict:
    last_line = (output.strip().splitlines() or [""])[-1]
    if is_heavy and status == MACHINE_IS_UNFIT and len(os.sched_getaffinity(0)) < HEAVY_CORES:
        return Verdict(True, f"not shown on this machine: {last_line}")
    if reason is None:
        return Verdict(status == HOLDS, last_line if status == HOLDS else f"exited with {status}")
    # Whether a given load is too much depends on the machine.
    if is_heavy and status in (HOLDS, MACHINE_IS_UNFIT):
        return Verdict(True, f"not shown on this machine: {last_line}")
    if status == HOLDS:
        return Verdict(False, "it holds, though it is in open.txt")
    if status == SHOWS_THE_BUG and re.search(reason, last_line):
        return Verdict(True, f"fails as expected: {last_line}")
    return Verdict(False, f"exited with {status}, for another reason than open.txt gives")


@functools.cache
def uses_javascript(path: pathlib.Path) -> bool:
    text = path.read_text()
    imports = " ".join(
        re.findall(r"^\s*(?:from|import) (?:lib|\.)(?:[^(\n]*\([^)]*\)|.*)", text, re.MULTILINE)
    )
    libraries = {SCRIPTS / "lib" / f"{word}.py" for word in re.findall(r"\w+", imports)} - {path}
    is_named = re.search(r"web/dist|js/dist|node_modules|tests/outside", text) is not None
    return is_named or any(uses_javascript(it) for it in libraries if it.exists())


def jobs() -> list[Job]:
    reasons, heavy = open_bugs(), lines_of("heavy.txt")
    return [
        Job(
            f"bugs/{name}",
            [str(SCRIPTS / name)],
            Kind.HEAVY if name in heavy else Kind.TIMED,
            needs=[builds.RELEASE, builds.TOOLS, *[builds.WEB] * uses_javascript(SCRIPTS / name)],
            most_seconds=MOST_SECONDS,
            shares_keys=True,
            judge=functools.partial(judge, reasons.get(name), name in heavy),
        )
        for name in sorted(names())
    ]


if __name__ == "__main__":
    raise SystemExit("\n".join(mismatches()) or None)
