"""Builds the tests, and runs them from one queue. A failure stops nothing, and no test is tried twice."""

import argparse
import contextlib
import os
import pathlib
import re
import shlex
import signal
import sys
import tempfile
import time
import typing
from collections.abc import Iterator

import catalogue
import costs
import machine
import warden
from job import LOGS, Cost, Job, Kind, Verdict
from schedule import Schedule

POLL_SECONDS = 0.05
LINES_OF_A_FAILURE = 30
FAILURE = re.compile(r"^\s*not ok |panicked at |^(FAIL|ERROR): ")


def telling_lines(output: str) -> list[str]:
    """The first failure in a log, which later ones may only follow from, and the log's end."""
    lines = [it[:400] for it in output.splitlines() if it.strip() and not it.startswith('{"reason"')]
    end = max(len(lines) - LINES_OF_A_FAILURE, 0)
    first = next((at for at, line in enumerate(lines[:end]) if FAILURE.search(line)), None)
    if first is None:
        return lines[end:]
    if first + LINES_OF_A_FAILURE >= end:
        return lines[first:]
    return [*lines[first : first + LINES_OF_A_FAILURE], "[...]", *lines[end:]]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("tests/run", description=__doc__)
    parser.add_argument(
        "patterns",
        nargs="*",
        metavar="JOB",
        help="bugs/NAME, outside/NAME, a crate or part of a Rust test's name, with * for anything",
    )
    parser.add_argument("-j", type=int, metavar="N", help="run at most this many at once")
    parser.add_argument(
        "--keep-costs",
        action="store_true",
        help=f"run nothing, and put the last run's times into {costs.KNOWN}",
    )
    parser.add_argument(
        "--lint",
        nargs=2,
        action="append",
        default=[],
        metavar=("NAME", "COMMAND"),
        help="run this too, beside the tests",
    )
    options = parser.parse_intermixed_args()
    if options.j is not None and options.j < 1:
        parser.error("-j must be at least 1")
    return options


class Run:
    def __init__(self, schedule: Schedule, record: typing.TextIO) -> None:
        self.schedule, self.record, self.began = schedule, record, time.monotonic()
        self.wardens: dict[int, Job] = {}
        self.passed = 0
        self.failures: list[str] = []

    def work_through(self, shared: pathlib.Path) -> None:
        gauge = machine.Gauge()
        while True:
            now = time.monotonic()
            for job, cores in self.schedule.starts(now, gauge.busy(now), machine.is_crowded()):
                self.wardens[warden.start(job, cores, shared)] = job
            if not self.wardens:
                break
            time.sleep(POLL_SECONDS)
            while self.wardens and (ended := os.wait4(-1, os.WNOHANG))[0]:
                pid, status, usage = ended
                self.end(
                    self.wardens.pop(pid), os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime
                )
        if left := len(self.schedule.waiting):
            self.failures.append(f"{left} jobs did not run, since a build failed")

    def end(self, job: Job, status: int, cpu: float) -> None:
        now, output = time.monotonic(), job.log.read_text(errors="replace")
        cost, verdict = Cost(now - self.schedule.running[job].at, cpu), job.judge(status, output)
        self.schedule.end(job, verdict.has_passed)
        self.report(job, verdict, cost, output)
        if verdict.has_passed:
            print(costs.row(job.name, cost), file=self.record, flush=True)
            self.schedule.add(job.brings(output))

    def report(self, job: Job, verdict: Verdict, cost: Cost, output: str) -> None:
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        word, remark = (
            "passed" if verdict.has_passed else "FAILED",
            verdict.remark and f": {verdict.remark[:200]}",
        )
        print(
            f"{minutes:2}:{seconds:02} {word} {job.name} ({cost.wall:.0f} s, {cost.cpu:.0f} s of CPU){remark}"
        )
        if verdict.has_passed:
            self.passed += job.kind != Kind.BUILD
        else:
            details = "\n    ".join([f"    {job.log}", *telling_lines(output)])
            self.failures.append(f"{job.name}{remark}\n{details}")
            print(details)
        sys.stdout.flush()

    def stop(self) -> None:
        for pid in self.wardens:
            os.kill(pid, signal.SIGTERM)
        for pid in self.wardens:
            os.waitpid(pid, 0)
        self.failures.append("the run was interrupted")


@contextlib.contextmanager
def shared_directory(cores: int) -> Iterator[pathlib.Path]:
    """For the clusters' files and shared keys. Fifty clusters saturate a disk, and miss their deadlines."""
    with tempfile.TemporaryDirectory(prefix="quietmeter-tests-", dir=machine.memory_for_files(cores)) as name:
        shared = pathlib.Path(name)
        # Some scripts run a node as another user.
        shared.chmod(0o711)
        (shared / "keys").mkdir(0o700)
        (shared / "keys/secret").write_bytes(os.urandom(32))
        yield shared


def main() -> None:
    options, cores = arguments(), os.sched_getaffinity(0)
    os.chdir(pathlib.Path(__file__).resolve().parents[2])
    if options.keep_costs:
        return costs.keep()
    choice = catalogue.Choice(options.patterns)
    lints = [Job(f"lint/{name}", shlex.split(command), Kind.PURE) for name, command in options.lint]
    jobs, skipped = catalogue.jobs(choice, lints, len(cores))
    schedule = Schedule(cores, costs.read(costs.KNOWN), options.j)
    schedule.add(jobs)

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    LOGS.mkdir(parents=True, exist_ok=True)
    with costs.LAST_RUN.open("w") as record, shared_directory(len(cores)) as shared:
        print(costs.HEADING, file=record, flush=True)
        run = Run(schedule, record)
        try:
            run.work_through(shared)
        except KeyboardInterrupt:
            run.stop()

    if not options.patterns:
        skipped += [
            f"every test of the {it} arithmetic, which this processor lacks"
            for it in machine.lacking_arithmetic()
        ]
    failures = run.failures or [f"no job is called {it}" for it in sorted(choice.unmatched)]
    # Again, since only the end of a long output may be kept.
    print("", *(f"SKIPPED: {it}" for it in skipped), *(f"FAILED: {it}" for it in failures), sep="\n")
    print(
        f"It took {time.monotonic() - run.began:.0f} s on {len(cores)} cores. Logs and times are in {LOGS}."
    )
    print(f"{run.passed} passed, {len(failures)} failed")
    sys.exit(bool(failures))


main()
