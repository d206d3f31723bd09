"""Every job, and those that the command line picks."""

import fnmatch
import os
import pathlib
from collections.abc import Iterable, Sequence

import builds
import rust
import scripts
from job import Job, Kind
from schedule import HEAVY_CORES

GROUPS = ("bugs/", "outside/", "lint/", "doc/")
# These use neither the binary nor a clock.
PURE_CHECKS = {"algebra", "vectors"}
CHECKS_OF_THE_PACKAGE = {"browser", "package"}


def outside_check(path: pathlib.Path) -> Job:
    name = path.parent.name
    if name in PURE_CHECKS:
        return Job(f"outside/{name}", [str(path)], Kind.PURE)
    needs = [builds.TOOLS, builds.TESTS, *[builds.WEB] * (name in CHECKS_OF_THE_PACKAGE)]
    return Job(f"outside/{name}", [str(path)], Kind.TIMED, needs, least_cores=1)


def glob(pattern: str) -> str:
    """A pattern names a job in one of `GROUPS`, a crate, or any part of a Rust test. It may have `*`."""
    if pattern.startswith("quietmeter-"):
        return f"{pattern.removeprefix('quietmeter-')}::*"
    return pattern if pattern.startswith(GROUPS) else f"*{pattern}*"


class Choice:
    def __init__(self, patterns: Sequence[str]) -> None:
        self.globs = {it: glob(it) for it in patterns}
        self.unmatched = set(patterns)
        self.wants_rust = not patterns or not all(it.startswith(GROUPS) for it in patterns)

    def among(self, jobs: Iterable[Job]) -> list[Job]:
        return [job for job in jobs if not self.globs or self.picks(job.name)]

    def picks(self, name: str) -> bool:
        alike = (it for it in self.globs if it.startswith(GROUPS) == name.startswith(GROUPS))
        matching = {it for it in alike if fnmatch.fnmatchcase(name, self.globs[it])}
        self.unmatched -= matching
        return bool(matching)


def jobs(choice: Choice, lints: Sequence[Job], cores: int) -> tuple[list[Job], list[str]]:
    """The chosen jobs with the builds that they need, and what has to be left out on this machine."""
    chosen = choice.among(
        [
            *lints,
            Job("lint/scripts", ["tests/runner/lint"], Kind.PURE),
            Job("lint/wasm", ["tests/wasm"], Kind.PURE, [builds.WEB]),
            Job("doc/tests", ["cargo", "test", *builds.CARGO, "--doc"], Kind.PURE, [builds.TESTS]),
            *map(outside_check, sorted(pathlib.Path("tests/outside").glob("*/run"))),
            *scripts.jobs(),
        ]
    )
    skipped = []
    if os.geteuid() != 0 and not choice.globs:
        chosen = [it for it in chosen if not it.name.startswith("bugs/")]
        skipped.append("the scripts of tests/bugs, since some need root. tests/bugs/run runs them")
    if cores < HEAVY_CORES:
        open_bugs = {f"bugs/{it}" for it in scripts.open_bugs()}
        unfit = [it for it in chosen if it.kind == Kind.HEAVY and it.name in open_bugs]
        chosen = [it for it in chosen if it not in unfit]
        skipped += [f"{it.name}, an open bug that takes {HEAVY_CORES} cores to show" for it in unfit]

    needed = {need for job in chosen for need in job.needs} | ({builds.TESTS} if choice.wants_rust else set())
    steps = [it for it in builds.jobs() if it.name in needed or it.name == builds.TOOLS]
    for step in steps:
        if step.name == builds.TESTS and choice.wants_rust:
            step.brings = lambda output: choice.among(rust.jobs(output))
    return steps + chosen, skipped
